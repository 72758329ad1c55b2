//! A link of the client that delays or drops the requests to an honest peer.

use std::{ops::Range, time::Duration};

use superblock_client_core::sync::UndecidedReason;
use superblock_simulator::{DatagramService, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::{Action, RelayFault},
    chains::{build_false_claim, build_stored_chain},
};
use superblock_wire::datagram::DatagramRequest;

use crate::fixture::*;

#[test]
fn a_slow_uplink_with_31_hostile_peers_causes_no_lighter_tip() {
    let stallers = Vec::from_iter(
        (0..11).map(|index| stop_after_claim(&build_false_claim(&HONEST, 3000 + 100 * index, 2.0))),
    );
    let lists = [
        [stallers, list_peers(&LIGHTER, 20), list_peers(&HONEST, 1)].concat(),
        [list_peers(&LIGHTER, 5), list_silent_peers(14), list_peers(&LIGHTER, 12), list_peers(&HONEST, 1)]
            .concat(),
    ];
    let (stored, mut failures) = (build_stored_chain(&LIGHTER), Vec::new());
    for (index, peers) in lists.iter().enumerate() {
        for link_bits_per_second in [16_000, 32_000, 64_000] {
            let setup = SyncSetup {
                link_bits_per_second,
                stored: Some(stored.clone()),
                ..create_setup(&HONEST, peers.clone())
            };
            let record = setup.run_sync();
            if record.outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                failures.push((index, link_bits_per_second));
            }
        }
    }
    assert_eq!(failures, [], "(list index, link_bits_per_second) of the syncs that adopted the lighter fork");
}

/// Returns a sync with 7 near peers on a fork and a distant honest one. During `outage` the link drops every packet without an error,
/// or with `is_queued` delays it.
fn set_up_outage(outage: Range<Duration>, is_queued: bool, blocks_udp: bool) -> SyncSetup {
    let mut peers = [list_peers(&LIGHTER, 7), list_peers(&HONEST, 1)].concat();
    peers[7].round_trip = Duration::from_millis(1200);
    for peer in &mut peers {
        peer.relay_fault = RelayFault::OmitAll;
        if is_queued { &mut peer.pauses } else { &mut peer.partitions }.push(outage.clone());
    }
    SyncSetup { blocks_udp, ..create_setup(&HONEST, peers) }
}

pub fn sync_during_outage(outage: Range<Duration>, is_queued: bool, blocks_udp: bool) -> SyncRecord {
    set_up_outage(outage, is_queued, blocks_udp).run_sync()
}

#[test]
fn a_silent_outage_after_the_first_answer_causes_no_lighter_tip() {
    let mut failures = Vec::new();
    for (is_queued, blocks_udp) in [(false, false), (false, true), (true, false), (true, true)] {
        for start in [500, 1000, 2000, 3000].map(Duration::from_millis) {
            for seconds in [5, 8, 15] {
                let record =
                    sync_during_outage(start..start + Duration::from_secs(seconds), is_queued, blocks_udp);
                let result = record.outcome.result.map(|chain| chain.tip() == HONEST.tip());
                // A claim that precedes a long outage stalls.
                if result == Ok(false) || (result.is_err() && seconds == 5) {
                    failures.push((is_queued, blocks_udp, start, seconds, result));
                }
            }
        }
    }
    assert_eq!(failures, [], "(is_queued, blocks_udp, start, seconds, is_honest_tip)");
}

#[test]
fn an_outage_in_any_part_of_a_window_lets_no_lighter_fork_win() {
    let mut failures = Vec::new();
    for (is_queued, blocks_udp) in [(false, false), (false, true), (true, false), (true, true)] {
        for start in [0, 150, 500, 1000, 1700, 2500] {
            for duration in [400, 1100, 1700, 2300, 2700, 3200, 3800] {
                let record = sync_during_outage(
                    to_duration(start)..to_duration(start + duration),
                    is_queued,
                    blocks_udp,
                );
                if record.outcome.result.map(|chain| chain.tip()) != Ok(HONEST.tip()) {
                    failures.push((is_queued, blocks_udp, start, duration));
                }
            }
        }
    }
    assert_eq!(failures, [], "(is_queued, blocks_udp, start, duration)");
}

#[test]
fn no_outage_lets_a_lighter_fork_win_with_a_random_policy() {
    let mut honest_count = 0;
    for seed in 0..240 {
        let start = to_duration(seed * 37 % 1500);
        let setup =
            set_up_outage(start..start + to_duration(2500 + seed * 61 % 9000), seed % 2 == 1, seed % 4 > 1);
        if let Ok(chain) = (SyncSetup { seed, uses_random_policy: true, ..setup }).run_sync().outcome.result {
            assert_eq!(chain.tip(), HONEST.tip(), "seed {seed}");
            honest_count += 1;
        }
    }
    assert!(honest_count >= 120, "honest_count is {honest_count}");
}

#[test]
fn a_dead_peer_costs_four_control_requests_and_a_healthy_sync_none() {
    for (dead_count, expected_count) in [(0, 0), (1, 4)] {
        let record = create_setup(
            &HONEST,
            [list_silent_peers(dead_count), list_peers(&HONEST, 8 - dead_count)].concat(),
        )
        .run_sync();
        assert_adopts_honest_tip(&record);
        let datagrams = record.peers[dead_count..].iter().flat_map(|peer| &peer.datagrams);
        let claim_count =
            datagrams.filter(|(_, request)| matches!(request, DatagramRequest::Claim { .. })).count();
        assert_eq!(claim_count - (8 - dead_count), expected_count);
        assert!(record.peers[dead_count..].iter().all(|peer| peer.connection_count == 0));
    }
}

#[test]
fn no_outage_lets_a_lighter_fork_win_with_monitors() {
    for (is_queued, blocks_udp) in [(false, false), (false, true), (true, false), (true, true)] {
        for (start, end) in [0, 150, 500, 1500]
            .into_iter()
            .flat_map(|start| [2500, 3200, 3600, 4400, 6000].map(|end| (start, end)))
        {
            let setup = set_up_outage(to_duration(start)..to_duration(end), is_queued, blocks_udp);
            let result = setup.with_monitors(&HONEST).run_sync().outcome.result.map(|chain| chain.tip());
            assert_eq!(
                result,
                Ok(HONEST.tip()),
                "{start}..{end} ms, is_queued {is_queued}, blocks_udp {blocks_udp}"
            );
        }
    }
}

/// The honest peer's first connection is in the kernel's retransmission backoff when the link returns.
#[test]
fn a_connection_from_before_an_outage_is_replaced() {
    let honest = SimulatedPeer::from_prover(&HONEST).alter_responses(|context, _, mut actions| {
        if context.now < to_duration(4000) {
            actions.insert(0, Action::Delay(to_duration(40_000)));
        }
        actions
    });
    let mut peers = list_peers(&LIGHTER, 7);
    for peer in &mut peers {
        peer.relay_fault = RelayFault::OmitAll;
        peer.partitions.push(to_duration(3000)..to_duration(18_000));
    }
    peers.insert(0, honest);
    assert_adopts_honest_tip(&SyncSetup { blocks_udp: true, ..create_setup(&HONEST, peers) }.run_sync());
}

#[test]
fn a_rising_delay_of_the_link_does_not_keep_a_dead_peer_from_timing_out() {
    for delay in [1000, 1300, 2000, 3000].map(to_duration) {
        let add_delay = move |now, mut actions: Vec<Action>| {
            if now > to_duration(1000) {
                actions.insert(0, Action::Delay(delay));
            }
            actions
        };
        let live = SimulatedPeer::from_prover(&HONEST)
            .alter_responses(move |context, _, actions| add_delay(context.now, actions))
            .alter_datagrams(move |context, _, actions| add_delay(context.now, actions));
        let record = create_setup(&HONEST, [list_silent_peers(1), vec![live; 7]].concat()).run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 15_000);
    }
}

/// At 2.5 s a NAT forgets the open connections, and drops their packets.
#[test]
fn stale_connections_do_not_keep_a_dead_peer_from_timing_out() {
    let (fresh, loss_time) = (SimulatedPeer::from_prover(&HONEST), to_duration(2500));
    let stale = fresh.clone().alter_responses(move |context, _, mut actions| {
        if context.now >= loss_time {
            actions.insert(0, Action::Delay(to_duration(100_000)));
        }
        actions
    });
    let live = SimulatedPeer::new(
        move |context| (if context.now < loss_time { &stale } else { &fresh }.accept_connection)(context),
        |_, _| Vec::new(),
    );
    let mut setup = create_setup(&HONEST, [vec![live; 7], list_silent_peers(1)].concat());
    (setup.blocks_udp, setup.options.transport) = (true, superblock_client_core::sync::Transport::Streams);
    assert_adopts_honest_tip(&setup.run_sync());
}

/// Hostile peers that report a load make the client hold back its full attempt. That wait exists only without a quorum.
#[test]
fn a_late_attempt_does_not_shorten_the_wait_for_an_overloaded_honest_peer() {
    let honest = SimulatedPeer {
        response_delay: to_duration(10_000),
        datagrams: DatagramService::Dropped,
        ..SimulatedPeer::from_prover(&HONEST)
    };
    let hostile = SimulatedPeer::from_prover(&LIGHTER).add_overload_marks().alter_datagrams(
        |context, request, actions| {
            let is_held = matches!(request, DatagramRequest::Relay { .. }) && context.now < WINDOW;
            if is_held { Vec::new() } else { actions }
        },
    );
    for seed in 0..10 {
        let setup = SyncSetup {
            seed,
            ..SyncSetup::new(&HONEST, [vec![honest.clone()], vec![hostile.clone(); 7]].concat())
                .with_supporter_count(None)
        };
        assert_ne!(
            setup.run_sync().outcome.result.map(|chain| chain.tip()),
            Ok(LIGHTER.tip()),
            "seed {seed}"
        );
    }
}

#[test]
fn a_slow_uplink_causes_no_lighter_tip_if_one_hostile_peer_reports_a_load() {
    let stallers = Vec::from_iter(
        (0..11).map(|index| stop_after_claim(&build_false_claim(&HONEST, 3000 + 100 * index, 2.0))),
    );
    let lists = [
        [stallers, list_peers(&LIGHTER, 20)].concat(),
        [list_peers(&LIGHTER, 5), list_silent_peers(14), list_peers(&LIGHTER, 12)].concat(),
        [list_peers(&LIGHTER, 5), list_silent_peers(8), list_peers(&LIGHTER, 10)].concat(),
    ];
    let (stored, mut failures) = (build_stored_chain(&LIGHTER), Vec::new());
    for (index, hostile) in lists.iter().enumerate() {
        for link_bits_per_second in [16_000, 32_000] {
            for (round_trip_ms, datagrams) in [100, 1200].into_iter().flat_map(|milliseconds| {
                [DatagramService::Answered, DatagramService::Dropped].map(|service| (milliseconds, service))
            }) {
                for busy_count in [0, 1] {
                    let mut peers = hostile.clone();
                    peers.iter_mut().for_each(|peer| peer.relay_fault = RelayFault::OmitOtherTips);
                    peers[..busy_count].iter_mut().for_each(|peer| *peer = peer.clone().add_overload_marks());
                    let round_trip = to_duration(round_trip_ms);
                    peers.push(SimulatedPeer {
                        round_trip,
                        datagrams,
                        ..SimulatedPeer::from_prover(&HONEST)
                    });
                    let setup = SyncSetup {
                        link_bits_per_second,
                        stored: Some(stored.clone()),
                        ..create_setup(&HONEST, peers)
                    };
                    let record = setup.run_sync();
                    let is_asked = record.peers[hostile.len()].datagrams.len()
                        + record.peers[hostile.len()].connection_count
                        > 0;
                    if is_asked && record.outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                        failures.push((index, link_bits_per_second, round_trip_ms, datagrams, busy_count));
                    }
                }
            }
        }
    }
    assert_eq!(failures, [], "(list index, link_bits_per_second, round_trip_ms, datagrams, busy_count)");
}

#[test]
fn a_queue_in_the_uplink_lets_no_lighter_fork_win_if_one_hostile_peer_reports_a_load() {
    let (mut failures, mut count) = (Vec::new(), 0);
    for (is_queued, blocks_udp) in [(false, false), (false, true), (true, false), (true, true)] {
        for start in [150, 500, 1000] {
            for duration in [1700, 2300, 2700, 3200, 3800, 5000, 8000] {
                let mut setup =
                    set_up_outage(to_duration(start)..to_duration(start + duration), is_queued, blocks_udp);
                setup.peers[0] = setup.peers[0].clone().add_overload_marks();
                count += 1;
                if setup.run_sync().outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                    failures.push((is_queued, blocks_udp, start, duration));
                }
            }
        }
    }
    assert_eq!(failures, [], "of {count}: (is_queued, blocks_udp, start, duration)");
}

#[test]
fn an_outage_causes_no_lighter_tip_and_names_no_peer_if_hostile_peers_report_a_load() {
    let mut failures = Vec::new();
    for (busy_count, blocks_udp) in [(1, false), (1, true), (7, false), (7, true)] {
        for start in [150, 500, 1000, 2000, 3000, 4500] {
            for duration in [1100, 2300, 2700, 3200, 5000, 15_000, 28_000, 60_000] {
                let mut setup =
                    set_up_outage(to_duration(start)..to_duration(start + duration), false, blocks_udp);
                setup.peers[..busy_count]
                    .iter_mut()
                    .for_each(|peer| *peer = peer.clone().add_overload_marks());
                let result = setup.run_sync().outcome.result.map(|chain| chain.tip() == HONEST.tip());
                if matches!(result, Ok(false) | Err(UndecidedReason::SilentHigherClaim { .. })) {
                    failures.push((busy_count, blocks_udp, start, duration, result));
                }
            }
        }
    }
    assert_eq!(failures, [], "(busy_count, blocks_udp, start, duration, is_honest_tip)");
}

/// The hostile peers are silent until the sync pauses, and for some seconds more.
#[test]
fn a_pause_does_not_shorten_the_wait_for_an_overloaded_honest_peer() {
    let honest = SimulatedPeer {
        response_delay: to_duration(9000),
        datagrams: DatagramService::Dropped,
        ..SimulatedPeer::from_prover(&HONEST)
    };
    for (seed, end) in (0..).zip((4000..12_000).step_by(500)) {
        let hostile = SimulatedPeer::from_prover(&LIGHTER).add_overload_marks();
        let hostile = hostile.add_partition(to_duration(1500)..to_duration(end));
        let setup = SyncSetup::new(&HONEST, [vec![honest.clone()], vec![hostile; 7]].concat());
        let result = SyncSetup { seed, ..setup.with_supporter_count(None) }.run_sync().outcome.result;
        assert_ne!(result.map(|chain| chain.tip()), Ok(LIGHTER.tip()), "a pause until {end} ms");
    }
}

/// Returns a sync with a dead peer whose other peers are busy.
fn set_up_loaded_sync(mut busy_peers: Vec<SimulatedPeer>, seed: u64) -> SyncSetup {
    busy_peers.iter_mut().for_each(|peer| *peer = peer.clone().add_overload_marks());
    busy_peers.insert(7, SimulatedPeer::new_silent());
    let mut setup = SyncSetup { seed, ..SyncSetup::new(&HONEST, busy_peers).with_supporter_count(None) };
    setup.options.has_used_datagrams = true;
    setup
}

#[test]
fn a_dead_peer_costs_three_control_requests_on_a_loaded_network() {
    for seed in 0..20 {
        let record = set_up_loaded_sync(list_peers(&HONEST, 7), seed).run_sync();
        assert_adopts_honest_tip(&record);
        let datagrams = record.peers[..7].iter().flat_map(|peer| &peer.datagrams);
        let claims = datagrams.filter(|(_, request)| matches!(request, DatagramRequest::Claim { .. }));
        assert_eq!(claims.count(), 3, "seed {seed}");
    }
}

#[test]
fn distant_peers_keep_no_sync_paused() {
    for (seed, has_near_peer) in (0..20).zip([false, true].into_iter().cycle()) {
        let near = SimulatedPeer::from_prover(&HONEST).add_overload_marks();
        let distant = SimulatedPeer { round_trip: to_duration(400), ..SimulatedPeer::from_prover(&HONEST) };
        let mut setup = set_up_loaded_sync(vec![distant; 7], seed);
        match has_near_peer {
            true => setup.peers[0] = near,
            false => setup.entries.push(near),
        }
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 35_000);
    }
}

#[test]
fn a_queue_lets_no_lighter_fork_win_against_a_distant_peer_with_one_carrier() {
    let mut failures = Vec::new();
    for (round_trip, datagrams) in [1600, 2500]
        .into_iter()
        .flat_map(|time| [(time, DatagramService::Answered), (time, DatagramService::Dropped)])
    {
        for (start, duration) in
            (500..5000).step_by(500).flat_map(|start| [2100, 2700, 3800].map(|duration| (start, duration)))
        {
            let mut setup = set_up_outage(to_duration(start)..to_duration(start + duration), true, false);
            (setup.peers[7].round_trip, setup.peers[7].datagrams) = (to_duration(round_trip), datagrams);
            if setup.run_sync().outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                failures.push((round_trip, datagrams, start, duration));
            }
        }
    }
    assert_eq!(failures, [], "(round_trip, datagrams, start, duration)");
}
