//! Peers whose claims have the overload mark.

use std::time::Duration;

use superblock_client_core::sync::Transport;
use superblock_simulator::{ReplyFilter, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{adversary::Action, chains::build_false_claim};
use superblock_verifier::UndecidedReason;
use superblock_wire::datagram::DatagramRequest;

use crate::{
    datagrams::setup::{run_both_clients, set_up_both_clients},
    fixture::*,
};

fn list_marking_peers(count: usize) -> Vec<SimulatedPeer> {
    vec![SimulatedPeer::from_prover(&HONEST).add_overload_marks(); count]
}

fn count_connects(record: &SyncRecord) -> usize {
    record.peers.iter().map(|peer| peer.connection_count).sum()
}

/// Starved nodes answer claims and drop data. The connects of waiting phones would keep them starved.
#[test]
#[should_panic(expected = "L1: ")]
fn a_sync_whose_data_is_dropped_makes_few_connects() {
    let (mut maximum_connect_count, mut maximum_datagram_count) = (0, 0);
    let peer = SimulatedPeer::from_tip_change(&build_fork(1, 0), to_duration(1000), &HONEST);
    for record in run_both_clients(vec![peer.withhold_data_from(Duration::ZERO).add_overload_marks(); 20]) {
        let datagram_count: usize = record.peers.iter().map(|peer| peer.datagrams.len()).sum();
        let connect_count = count_connects(&record);
        assert!(
            connect_count <= 5 && datagram_count <= 48,
            "{connect_count} connects and {datagram_count} datagrams"
        );
        assert!(record.outcome.retry_after.is_some());
        maximum_connect_count = maximum_connect_count.max(connect_count);
        maximum_datagram_count = maximum_datagram_count.max(datagram_count);
    }
    assert!(
        maximum_connect_count <= 4 && maximum_datagram_count <= 30,
        "L1: {maximum_connect_count} connects and {maximum_datagram_count} datagrams, expected at most 4 and 30"
    );
}

/// If the first entry is dead, the next hello follows after 0.3 s, and the windows of the dead peers start that much later.
#[test]
#[should_panic(expected = "T67: ")]
fn marks_without_loss_cost_only_the_delay_of_a_relay() {
    let mut longest_time = Duration::ZERO;
    for (dead_count, limit_milliseconds) in [(0, 270), (1, 5000), (3, 5400)] {
        for record in run_both_clients([list_silent_peers(dead_count), list_marking_peers(20)].concat()) {
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, limit_milliseconds);
            longest_time = longest_time.max(record.elapsed);
        }
    }
    assert_meets_released_limit(longest_time, 5000);
}

#[test]
fn a_congested_sync_ends_the_window_of_a_dead_replica() {
    let mut peers = list_marking_peers(20);
    peers[0].replicas = list_silent_peers(1);
    for record in run_both_clients(peers) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 10_000);
    }
}

#[test]
fn false_marks_do_not_hide_an_honest_peer() {
    let hostile = SimulatedPeer::from_prover(&LIGHTER).add_overload_marks();
    let without_udp = SimulatedPeer::from_prover(&HONEST).alter_datagrams(|_, _, _| Vec::new());
    let mut adoption_count = 0;
    for honest in [without_udp, start_late(&HONEST, to_duration(3000)), stop_after_claim(&HONEST)] {
        for honest_count in 1..=3 {
            let peers = [vec![honest.clone(); honest_count], vec![hostile.clone(); 19]].concat();
            for record in run_both_clients(peers).iter().filter(|record| record.outcome.result.is_ok()) {
                assert_adopts_honest_tip(record);
                adoption_count += 1;
            }
        }
    }
    assert!(adoption_count > 0, "every sync refused");
}

/// While only busy machines have answered, the sync asks one further peer at a time, 3 to 9 s apart.
#[test]
#[should_panic(expected = "T67: ")]
fn false_marks_of_peers_that_withhold_data_cause_no_refusal_and_little_delay() {
    let mut longest_time = Duration::ZERO;
    for (prover, maximum_count) in [(&*HONEST, 7), (&build_fork(100, 2), 5)] {
        let hostile = stop_after_claim(prover).add_overload_marks();
        for hostile_count in 1..=maximum_count {
            let peers = [vec![hostile.clone(); hostile_count], list_peers(&HONEST, 13)].concat();
            for record in run_both_clients(peers) {
                assert_adopts_honest_tip(&record);
                longest_time = longest_time.max(record.elapsed);
            }
        }
    }
    assert!(longest_time < to_duration(42_000), "longest_time is {longest_time:?}, above its ceiling");
    assert_meets_released_limit(longest_time, 7000);
}

/// Three or more look like overloaded honest nodes beside a lighter fork, so by default they get no full attempt.
#[test]
fn stallers_with_false_marks_are_named_or_overruled() {
    let staller = stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0)).add_overload_marks();
    for staller_count in 1..=7 {
        let peers = [vec![staller.clone(); staller_count], list_peers(&HONEST, 17)].concat();
        for setup in set_up_both_clients(peers) {
            assert_blocked_by(&setup.run_sync(), 0..staller_count);
            assert_adopts_honest_tip(&setup.with_quorum().run_sync());
        }
    }
}

#[test]
fn lossy_slow_and_filtering_links_sync_although_all_nodes_mark() {
    for (setup, seed) in set_up_both_clients(list_marking_peers(20)).iter().cycle().zip(0..40) {
        let setup = SyncSetup { seed, ..setup.clone() };
        for setup in [
            SyncSetup { loss_probability: 0.2, ..setup.clone() },
            SyncSetup { link_bits_per_second: 50_000, ..setup.clone() },
            SyncSetup { blocks_udp: true, ..setup.clone() },
            SyncSetup { reply_filter: ReplyFilter::First(4), ..setup.clone() },
            SyncSetup { reply_filter: ReplyFilter::OneIn(4), ..setup.clone() },
        ] {
            assert_adopts_honest_tip(&setup.run_sync());
        }
    }
}

/// Nodes of earlier releases send no mark.
#[test]
fn a_sync_whose_data_is_dropped_without_a_mark_makes_few_connects() {
    let peer = SimulatedPeer::from_tip_change(&build_fork(1, 0), to_duration(1000), &HONEST);
    let [record, _] = run_both_clients(vec![peer.withhold_data_from(Duration::ZERO); 20]);
    let connect_count = count_connects(&record);
    assert!(connect_count <= 4, "L1: a sync whose data is dropped makes many connects: {connect_count}");
}

#[test]
fn a_marking_staller_with_replicas_or_beside_dead_peers_is_named() {
    let staller = stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0)).add_overload_marks();
    let replicated = SimulatedPeer { replicas: vec![staller.clone(); 3], ..staller.clone() };
    for (first_peers, limit_milliseconds) in
        [(vec![replicated], 20_000), ([vec![staller], list_silent_peers(2)].concat(), 46_000)]
    {
        for record in run_both_clients([first_peers, list_peers(&HONEST, 7)].concat()) {
            assert_blocked_by(&record, [0]);
            assert_ends_within(&record, limit_milliseconds);
        }
    }
}

#[test]
fn one_marking_peer_does_not_keep_a_sync_from_peers_without_udp() {
    let hostile =
        SimulatedPeer::from_prover(&HONEST).add_overload_marks().alter_datagrams(|_, request, actions| {
            if matches!(request, DatagramRequest::Relay { .. }) { Vec::new() } else { actions }
        });
    let without_udp = SimulatedPeer::from_prover(&HONEST).alter_datagrams(|_, _, _| Vec::new());
    run_both_clients([vec![hostile], vec![without_udp; 7]].concat())
        .iter()
        .for_each(assert_adopts_honest_tip);
}

#[test]
fn a_filtering_link_syncs_past_a_dead_peer_although_all_nodes_mark() {
    let setups = set_up_both_clients([list_silent_peers(1), list_marking_peers(7)].concat());
    for (setup, seed) in setups.iter().cycle().zip(0..20) {
        assert_adopts_honest_tip(
            &SyncSetup { seed, reply_filter: ReplyFilter::First(7), ..setup.clone() }.run_sync(),
        );
    }
}

#[test]
fn a_lossy_link_makes_no_marking_honest_peer_a_staller() {
    let stale = SimulatedPeer::from_prover(&LIGHTER).add_overload_marks();
    let setups = set_up_both_clients([list_marking_peers(7), vec![stale]].concat());
    for (setup, seed) in setups.iter().cycle().zip(0..200) {
        let record = SyncSetup { seed, loss_probability: 0.25, ..setup.clone() }.run_sync();
        assert!(
            !matches!(record.outcome.result, Err(UndecidedReason::SilentHigherClaim { .. })),
            "L4: a congested sync named honest peers as stalled, with seed {seed}"
        );
    }
}

/// Returns honest peers that mark, answer their first claim request, and then drop three datagrams of four.
fn list_overloaded_peers(count: usize) -> Vec<SimulatedPeer> {
    let peer = list_marking_peers(1).remove(0).alter_datagrams(|context, _, actions| {
        if context.index == 0 || context.seed.is_multiple_of(4) { actions } else { Vec::new() }
    });
    vec![peer; count]
}

#[test]
fn overloaded_peers_beside_a_fork_get_few_requests_with_a_quorum_too() {
    let setups = set_up_both_clients(
        [list_peers(&LIGHTER, 3), list_overloaded_peers(13), list_peers(&LIGHTER, 4)].concat(),
    );
    for supporter_count in [None, Some(12)] {
        let (sync_count, mut early_datagram_count) = (40, 0);
        for (setup, seed) in setups.iter().cycle().zip(0..sync_count) {
            let record = SyncSetup { seed, ..setup.clone() }.with_supporter_count(supporter_count).run_sync();
            if record.outcome.result.is_ok() {
                assert_adopts_honest_tip(&record);
            }
            let datagrams = record.peers[3..16].iter().flat_map(|peer| &peer.datagrams);
            early_datagram_count += datagrams.filter(|(time, _)| *time < to_duration(10_000)).count() as u64;
            let asked_peers = record
                .peers
                .iter()
                .filter(|peer| peer.asked_time.is_some_and(|time| time < to_duration(2000)));
            assert!(asked_peers.count() <= 8, "seed {seed}, supporter_count {supporter_count:?}");
        }
        assert!(
            early_datagram_count < 16 * sync_count,
            "{early_datagram_count} datagrams, supporter_count {supporter_count:?}"
        );
    }
}

#[test]
fn a_congested_sync_asks_no_second_relay_for_the_replica_of_a_peer_that_has_answered() {
    let peer = SimulatedPeer { replicas: list_silent_peers(1), ..list_marking_peers(1).remove(0) };
    for record in run_both_clients(vec![peer; 20]) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 10_000);
        assert_eq!(count_requests(&record, |request| matches!(request, DatagramRequest::Relay { .. })), 1);
    }
}

/// Runs the syncs of phones that remember blocked UDP. Each connect takes as long as one that has lost its first packet.
fn run_with_connect_losses(mut peers: Vec<SimulatedPeer>) -> [SyncRecord; 2] {
    peers.iter_mut().for_each(|peer| peer.connect_delay += to_duration(300));
    set_up_both_clients(peers).map(|mut setup| {
        (setup.options.transport, setup.options.direct_peer_count) = (Transport::Streams, 1);
        setup.run_sync()
    })
}

#[test]
#[should_panic(expected = "L2: ")]
fn a_sync_without_udp_whose_packets_are_lost_makes_few_connects() {
    let mut maximum_connect_count = 0;
    for record in run_with_connect_losses(vec![delay_rounds(&HONEST, to_duration(3000)); 20]) {
        assert_adopts_honest_tip(&record);
        assert!(count_connects(&record) <= 5, "{} connects", count_connects(&record));
        maximum_connect_count = maximum_connect_count.max(count_connects(&record));
    }
    assert!(maximum_connect_count <= 3, "L2: {maximum_connect_count} connects, expected at most 3");
}

#[test]
fn held_connects_hide_no_honest_peer_and_no_staller() {
    let staller = stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0));
    for index in [0, 3, 7] {
        let mut peers = list_peers(&LIGHTER, 20);
        peers[index] = SimulatedPeer::from_prover(&HONEST);
        run_with_connect_losses(peers).iter().for_each(assert_adopts_honest_tip);
        let mut peers = list_peers(&HONEST, 20);
        peers[index] = staller.clone();
        run_with_connect_losses(peers).iter().for_each(|record| assert_blocked_by(record, [index]));
    }
}

/// A sync whose first connect loses nothing cannot tell lost requests from stalls.
#[test]
#[should_panic(expected = "L2: a sync without UDP makes many connects")]
fn a_sync_without_udp_whose_requests_are_delayed_makes_few_connects() {
    let [mut setup, _] = set_up_both_clients(vec![delay_rounds(&HONEST, to_duration(3000)); 20]);
    (setup.options.transport, setup.options.direct_peer_count) = (Transport::Streams, 1);
    let connect_count = count_connects(&setup.run_sync());
    assert!(connect_count <= 8, "connect_count is {connect_count}, above its ceiling");
    assert!(connect_count <= 3, "L2: a sync without UDP makes many connects: {connect_count}");
}

#[test]
fn an_outage_at_the_start_does_not_shorten_the_window_of_an_overloaded_node() {
    let peers = oppose_peer(start_late(&HONEST, to_duration(22_000)), 7).into_iter();
    let peers = peers.map(|peer| peer.add_partition(to_duration(0)..to_duration(10_000)));
    let result = create_setup(&HONEST, peers.collect()).run_sync().outcome.result;
    assert!(
        !result.is_ok_and(|chain| chain.tip() == LIGHTER.tip()),
        "T8: an outage shortened the window of an overloaded node"
    );
}

fn count_requests(record: &SyncRecord, is_counted: fn(&DatagramRequest) -> bool) -> usize {
    record.peers.iter().flat_map(|peer| &peer.datagrams).filter(|(_, request)| is_counted(request)).count()
}

fn count_downloads(record: &SyncRecord) -> usize {
    count_requests(record, |request| matches!(request, DatagramRequest::Data { .. }))
}

#[test]
fn a_congested_sync_repeats_no_request_that_a_node_may_still_have_queued() {
    let peer = list_marking_peers(1).remove(0).alter_datagrams(|_, request, actions| {
        let delay = to_duration(490) * u32::from(request.get_cookie().is_some());
        [vec![Action::Delay(delay)], actions].concat()
    });
    for (setup, seed) in set_up_both_clients(vec![peer; 20]).iter().cycle().zip(0..10) {
        let record = SyncSetup { seed, ..setup.clone() }.run_sync();
        assert_adopts_honest_tip(&record);
        assert_eq!(count_downloads(&record), 1, "seed {seed}");
    }
}

#[test]
fn a_congested_sync_downloads_no_tip_that_an_imminent_claim_replaces() {
    let mut peers = list_marking_peers(20);
    let parent_peer = SimulatedPeer::from_prover(&build_fork(1, 0)).add_overload_marks();
    peers[0] = SimulatedPeer { round_trip: to_duration(80), ..parent_peer };
    for record in run_both_clients(peers) {
        assert_adopts_honest_tip(&record);
        assert_eq!(count_downloads(&record), 1);
    }
}

/// A relay can only repeat the live machine's claim.
#[test]
fn dead_replicas_add_no_requests_to_live_machines() {
    let peer = SimulatedPeer { replicas: list_silent_peers(1), ..SimulatedPeer::from_prover(&HONEST) };
    let [record, _] = run_both_clients(vec![peer; 20]);
    assert_adopts_honest_tip(&record);
    let relay_count = count_requests(&record, |request| matches!(request, DatagramRequest::Relay { .. }));
    assert_eq!(relay_count, 0);
}

/// Starved nodes drop many first claim requests and nearly all others, and each dropped packet still costs them CPU time. A
/// failing sync that sends twice the packets of a healthy one therefore sustains the overload of a network at half of its capacity.
#[test]
#[should_panic(expected = "L1: a failing sync sends over twice the packets of a healthy one")]
fn a_sync_with_starved_nodes_sends_at_most_twice_the_packets_of_a_healthy_one() {
    // From 18 s on, the sync also draws further peers and connects.
    let count_packets = |record: &SyncRecord| {
        let datagrams = record.peers.iter().flat_map(|peer| &peer.datagrams);
        datagrams.filter(|(time, _)| *time < to_duration(18_000)).count()
    };
    let create_peer = |index: usize| {
        let peer =
            SimulatedPeer { connect_delay: Duration::from_secs(60), ..list_marking_peers(1).remove(0) };
        peer.withhold_data_from(Duration::ZERO)
            .alter_datagrams(move |context, request, actions| {
                let is_served = request.get_cookie().is_none() && (index % 3 != 1 || context.index > 0);
                if is_served { actions } else { Vec::new() }
            })
            .add_overload_marks()
    };
    let [healthy, _] = run_both_clients(list_marking_peers(20));
    let [failing, _] = run_both_clients((0..20).map(create_peer).collect());
    assert_adopts_honest_tip(&healthy);
    assert!(failing.outcome.result.is_err());
    let (healthy_count, failing_count) = (count_packets(&healthy), count_packets(&failing));
    assert!(failing_count <= 30, "failing_count is {failing_count}, above its ceiling");
    assert!(
        failing_count <= 2 * healthy_count,
        "L1: a failing sync sends over twice the packets of a healthy one: {failing_count} against {healthy_count}"
    );
}

/// The nodes are starved from 1 s to 20 s, while the sync waits for the only honest peer, which is silent until 23 s.
#[test]
fn a_sync_pauses_its_full_attempts_while_busy_nodes_are_starved_and_then_repeats_them() {
    let starved = SimulatedPeer::from_prover(&LIGHTER).add_overload_marks();
    let starved = starved.add_pause(to_duration(1000)..to_duration(20_000));
    let honest = SimulatedPeer::from_prover(&HONEST).add_partition(to_duration(0)..to_duration(23_000));
    for (setup, seed) in
        set_up_both_clients([vec![honest], vec![starved; 7]].concat()).iter().cycle().zip(0..20)
    {
        let record = SyncSetup { seed, ..setup.clone() }.run_sync();
        assert_adopts_honest_tip(&record);
        let times = record.peers.iter().flat_map(|peer| &peer.datagrams).map(|(time, _)| *time);
        let count = times.filter(|time| (to_duration(5000)..to_duration(20_000)).contains(time)).count();
        assert!(count <= 8, "seed {seed}: {count} datagrams from 5 s to 20 s");
    }
}
