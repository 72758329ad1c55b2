//! Partitions between honest nodes, with each position of the monitors and the entries. The client reaches both sides.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use superblock_client_core::sync::Transport;
use superblock_proof::Prover;
use superblock_responder::AdmissionStage;
use superblock_simulator::{ReplyFilter, SimulatedMonitor, SimulatedPeer, SyncSetup, is_round};
use superblock_testkit::{
    adversary::{Action, RelayFault},
    chains::{build_branch, build_stored_chain},
};

use superblock_wire::{datagram::DatagramRequest, message::shorten_hash};

use super::{LIST_LENGTH, set_up_clients};
use crate::{
    entries::{FIREWALLS, add_firewall},
    fixture::*,
};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Load {
    Idle,
    /// Each node says that it is busy, and admits at once.
    Busy,
    /// The same, but the heavier side admits only from this second on.
    Queued(u64),
    /// Only the nodes of this side say that they are busy, and the heavier side takes 2 s for each round.
    Swamped(Side),
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Side {
    Heavier,
    Lighter,
}

#[derive(Clone, Copy, Debug)]
struct Partition {
    /// The last peers of the draw's order, so that no draw of 8 has one.
    heavier_peer_count: usize,
    /// Of three, or `None` for a list without monitors.
    heavier_monitor_count: Option<usize>,
    entry: Option<Side>,
    load: Load,
}

fn build_node(prover: &Arc<Prover>, side: Side, load: Load) -> SimulatedPeer {
    let node = match (load, side) {
        (Load::Idle, _) => SimulatedPeer::from_prover(prover),
        (Load::Swamped(busy_side), _) => {
            let delay = to_duration(2000) * u32::from(side == Side::Heavier);
            let node = match side == busy_side {
                true => SimulatedPeer::from_queue(prover, |_, _| Duration::ZERO),
                false => SimulatedPeer::from_prover(prover),
            };
            delay_node_rounds(node, delay)
        }
        (Load::Queued(seconds), Side::Heavier) => {
            SimulatedPeer::from_queue(prover, move |now, _: AdmissionStage| {
                Duration::from_secs(seconds).saturating_sub(now)
            })
        }
        _ => SimulatedPeer::from_queue(prover, |_, _| Duration::ZERO),
    };
    SimulatedPeer { relay_fault: RelayFault::OmitOtherTips, ..node }
}

impl Partition {
    /// Each monitor marks the peers of the other side as down.
    fn set_up_syncs(self, heavier: &Arc<Prover>, lighter: &Arc<Prover>) -> Vec<SyncSetup> {
        let select_prover = |side| if side == Side::Heavier { heavier } else { lighter };
        let create_node = |side| build_node(select_prover(side), side, self.load);
        let lighter_count = LIST_LENGTH - self.heavier_peer_count;
        let peers = [
            vec![create_node(Side::Lighter); lighter_count],
            vec![create_node(Side::Heavier); self.heavier_peer_count],
        ];
        let create_monitor = |is_heavier| match is_heavier {
            true => SimulatedMonitor {
                down_keys: (0..lighter_count).collect(),
                ..SimulatedMonitor::from_prover(heavier)
            },
            false => SimulatedMonitor {
                down_keys: (lighter_count..LIST_LENGTH).collect(),
                ..SimulatedMonitor::from_prover(lighter)
            },
        };
        let monitors =
            self.heavier_monitor_count.into_iter().flat_map(|count| (0..3).map(move |index| index < count));
        let (monitors, entries) =
            (Vec::from_iter(monitors.map(create_monitor)), Vec::from_iter(self.entry.map(create_node)));
        let setups = set_up_clients(&peers.concat()).into_iter().zip(0..);
        setups
            .map(|(setup, seed)| SyncSetup {
                monitors: monitors.clone(),
                entries: entries.clone(),
                seed,
                ..setup
            })
            .collect()
    }
}

/// Without monitors, only an entry can lead a draw to the heavier side.
fn list_partitions(load: Load) -> Vec<Partition> {
    let mut partitions = Vec::new();
    for heavier_peer_count in [2, 9] {
        for heavier_monitor_count in [None, Some(0), Some(1), Some(2), Some(3)] {
            for entry in [Some(Side::Heavier), Some(Side::Lighter), None] {
                if heavier_monitor_count.is_some() || entry == Some(Side::Heavier) {
                    partitions.push(Partition { heavier_peer_count, heavier_monitor_count, entry, load });
                }
            }
        }
    }
    partitions
}

/// Asserts that each sync adopts `heavier`, or else refuses if that `is_refusal_expected`.
#[track_caller]
fn assert_no_lighter_tip(
    load: Load,
    heavier: &Arc<Prover>,
    lighter: &Arc<Prover>,
    is_refusal_expected: bool,
) {
    let mut failures = Vec::new();
    for partition in list_partitions(load) {
        for (index, setup) in partition.set_up_syncs(heavier, lighter).iter().enumerate() {
            let record = setup.run_sync();
            let result = record.outcome.result.map(|chain| chain.tip()).map_err(|reason| reason.get_code());
            if result.map_or(!is_refusal_expected, |tip| tip != heavier.tip()) {
                let result = result.map(|tip| tip.height);
                failures
                    .push(format!("{partition:?}, client {index}: {result:?} after {:?}", record.elapsed));
            }
        }
    }
    assert!(failures.is_empty(), "{} syncs failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn an_idle_partition_with_a_wide_ratio_gives_the_heavier_tip() {
    assert_no_lighter_tip(Load::Idle, &HONEST, &LIGHTER, false);
}

#[test]
fn a_busy_partition_with_a_wide_ratio_gives_the_heavier_tip() {
    assert_no_lighter_tip(Load::Busy, &HONEST, &LIGHTER, false);
}

#[test]
fn a_young_partition_gives_the_heavier_tip() {
    assert_no_lighter_tip(Load::Idle, &HONEST, &build_fork(6, 5), false);
}

#[test]
fn a_side_without_a_miner_gives_no_stale_tip() {
    assert_no_lighter_tip(Load::Idle, &HONEST, &build_fork(50, 0), false);
}

#[test]
fn a_close_partition_gives_no_lighter_tip() {
    for load in [Load::Idle, Load::Busy] {
        assert_no_lighter_tip(load, &HONEST, &build_fork(1000, 950), true);
    }
}

#[test]
fn a_queue_at_the_heavier_side_gives_no_lighter_tip() {
    for seconds in [5, 600] {
        assert_no_lighter_tip(Load::Queued(seconds), &HONEST, &LIGHTER, true);
    }
}

/// Its few nodes get the audits of all clients.
#[test]
fn a_swamped_heavier_side_gives_no_lighter_tip() {
    let mut failures = Vec::new();
    for partition in [Side::Heavier, Side::Lighter].map(Load::Swamped).into_iter().flat_map(list_partitions) {
        // Over Noise only a hello's reply reports a load, so the entry must be on the busy side.
        let has_busy_entry = partition.entry.map(Load::Swamped) == Some(partition.load);
        for (index, setup) in partition.set_up_syncs(&HONEST, &LIGHTER).iter().enumerate() {
            let is_reported = has_busy_entry
                || (partition.load == Load::Swamped(Side::Heavier)
                    && setup.options.transport == Transport::Datagrams);
            if is_reported && setup.run_sync().outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                failures.push((partition, index));
            }
        }
    }
    assert!(failures.is_empty(), "{} syncs failed: {failures:?}", failures.len());
}

#[test]
fn a_websocket_entry_on_the_heavier_side_gives_no_lighter_tip() {
    let partitions = [Load::Idle, Load::Busy].into_iter().flat_map(list_partitions);
    for partition in partitions.filter(|partition| partition.entry == Some(Side::Heavier)) {
        for (firewall, mut setup) in FIREWALLS.into_iter().zip(partition.set_up_syncs(&HONEST, &LIGHTER)) {
            // Only the peer protocol is cut, so the entry relays the claims of the lighter side.
            setup.entries[0].relay_fault = RelayFault::None;
            if let Ok(chain) = add_firewall(setup, firewall).run_sync().outcome.result {
                assert_eq!(chain.tip(), HONEST.tip(), "{partition:?}, {firewall:?}");
            }
        }
    }
}

#[test]
fn a_sync_that_starts_at_the_lighter_sides_websocket_asks_the_other_entry() {
    for (load, heavier_peer_count) in [(Load::Idle, 2), (Load::Idle, 9), (Load::Busy, 9)] {
        let partition = Partition {
            heavier_peer_count,
            heavier_monitor_count: Some(0),
            entry: Some(Side::Lighter),
            load,
        };
        for (firewall, mut setup) in FIREWALLS.into_iter().zip(partition.set_up_syncs(&HONEST, &LIGHTER)) {
            setup.entries.push(build_node(&HONEST, Side::Heavier, load));
            for _ in 0..2 {
                setup.entries.reverse();
                if let Ok(chain) = add_firewall(setup.clone(), firewall).run_sync().outcome.result {
                    assert_eq!(chain.tip(), HONEST.tip(), "W101: {partition:?}, {firewall:?}");
                }
            }
        }
    }
}

/// TCP reaches every node.
#[test]
fn a_phone_that_has_lost_udp_asks_the_marked_peers_despite_a_websocket_entry() {
    let (entry, load) = (Some(Side::Lighter), Load::Idle);
    let partition = Partition { heavier_peer_count: 2, heavier_monitor_count: Some(0), entry, load };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        (setup.websocket_count, setup.blocks_udp, setup.options.has_used_datagrams) = (1, true, true);
        setup.entries[0].connect_delay = setup.entries[0].round_trip;
        assert_eq!(setup.run_sync().outcome.result.map(|chain| chain.tip()), Ok(HONEST.tip()), "W104");
    }
}

#[test]
fn a_distant_websocket_entry_is_not_late_during_its_upgrade() {
    let (entry, load) = (Some(Side::Lighter), Load::Idle);
    let partition = Partition { heavier_peer_count: 2, heavier_monitor_count: Some(0), entry, load };
    for (firewall, mut setup) in FIREWALLS.into_iter().zip(partition.set_up_syncs(&HONEST, &LIGHTER)) {
        setup.entries[0].round_trip = to_duration(40);
        setup.entries.push(build_node(&HONEST, Side::Heavier, load));
        for round_trip in [150, 240, 450].map(to_duration) {
            let mut setup = setup.clone();
            setup.entries[1].round_trip = round_trip;
            for _ in 0..2 {
                setup.entries.reverse();
                let result = add_firewall(setup.clone(), firewall).run_sync().outcome.result;
                let result = result.map(|chain| chain.tip());
                assert_ne!(result, Ok(LIGHTER.tip()), "W106: {firewall:?}, round_trip {round_trip:?}");
            }
        }
    }
}

/// After the outage, TCP reaches every node. If the entry's outage ends first, only the WebSocket's connect passes.
#[test]
fn a_phone_that_loses_udp_in_an_outage_asks_the_marked_peers_despite_a_websocket_entry() {
    let (entry, load) = (Some(Side::Lighter), Load::Idle);
    let partition = Partition { heavier_peer_count: 2, heavier_monitor_count: Some(0), entry, load };
    for (end, lead) in
        (1000..9000).step_by(500).flat_map(|end| [0, 150].map(|lead| (to_duration(end), to_duration(lead))))
    {
        for (index, mut setup) in partition.set_up_syncs(&HONEST, &LIGHTER).into_iter().enumerate() {
            (setup.websocket_count, setup.blocks_udp, setup.options.has_used_datagrams) = (1, true, true);
            setup.entries[0].connect_delay = setup.entries[0].round_trip;
            setup.peers.iter_mut().for_each(|node| node.partitions.push(Duration::ZERO..end));
            setup.entries[0].partitions.push(Duration::ZERO..end - lead);
            let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
            assert_eq!(result, Ok(HONEST.tip()), "W107: client {index}, outage until {end:?}, lead {lead:?}");
        }
    }
}

/// Only the heavier peer has a queue. The phone is offline for 4 s.
#[test]
#[should_panic(expected = "T104")]
fn an_outage_after_a_ticket_does_not_hide_a_heavier_down_peer() {
    let (entry, load) = (Some(Side::Lighter), Load::Idle);
    let partition = Partition { heavier_peer_count: 1, heavier_monitor_count: Some(0), entry, load };
    let heavier = build_node(&HONEST, Side::Heavier, Load::Queued(1));
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        setup.peers[LIST_LENGTH - 1] = SimulatedPeer { round_trip: to_duration(280), ..heavier.clone() };
        assert_eq!(setup.run_sync().outcome.result.map(|chain| chain.tip()), Ok(HONEST.tip()), "no outage");
        for start in (700..3000).step_by(100).map(to_duration) {
            let mut setup = setup.clone();
            let nodes = setup.peers.iter_mut().chain(&mut setup.entries);
            nodes.for_each(|node| node.partitions.push(start..start + to_duration(4000)));
            let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
            assert_ne!(result, Ok(LIGHTER.tip()), "T104: outage from {start:?}");
        }
    }
}

#[test]
fn a_client_with_the_lighter_sides_chain_follows_the_heavier_side() {
    let stored = build_stored_chain(&build_branch(&LIGHTER, LIGHTER.tip().height - 3, 0, 0));
    for entry in [Side::Heavier, Side::Lighter] {
        let partition = Partition {
            heavier_peer_count: 2,
            heavier_monitor_count: Some(0),
            entry: Some(entry),
            load: Load::Idle,
        };
        for setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
            assert_adopts_honest_tip(&SyncSetup { stored: Some(stored.clone()), ..setup }.run_sync());
        }
    }
}

#[test]
fn dead_peers_distance_and_a_missing_signing_key_do_not_hide_the_heavier_side() {
    let partition = Partition {
        heavier_peer_count: 7,
        heavier_monitor_count: Some(0),
        entry: Some(Side::Lighter),
        load: Load::Idle,
    };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        setup.peers[LIST_LENGTH - 7..LIST_LENGTH - 1].fill(SimulatedPeer::new_silent());
        setup.peers[LIST_LENGTH - 1].round_trip = to_duration(300);
        assert_adopts_honest_tip(&setup.run_sync());
    }
    let partition = Partition { heavier_peer_count: 0, entry: Some(Side::Heavier), ..partition };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        setup.entries[0].is_signing_key_known = false;
        assert_adopts_honest_tip(&setup.run_sync());
    }
}

/// Only the peer protocol is cut. A direct claim request has 400 ms.
#[test]
fn a_relayed_claim_shortens_no_deadline_of_a_distant_down_peer() {
    let partition = Partition {
        heavier_peer_count: 1,
        heavier_monitor_count: Some(0),
        entry: Some(Side::Lighter),
        load: Load::Idle,
    };
    for round_trip in [200, 320, 380] {
        for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
            let peers = setup.peers.iter_mut().chain(&mut setup.entries);
            peers.for_each(|node| (node.relay_fault, node.round_trip) = (RelayFault::None, to_duration(40)));
            setup.peers[LIST_LENGTH - 1].round_trip = to_duration(round_trip);
            setup.options.has_used_datagrams = true;
            let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
            assert_eq!(result, Ok(HONEST.tip()), "{round_trip} ms, seed {}", setup.seed);
        }
    }
}

/// The link between the sides passes the monitors' probes, but no audit. Hostile faulty peers precede the honest ones.
#[test]
fn a_heavier_side_that_is_attested_faulty_gives_its_tip() {
    for load in [Load::Idle, Load::Busy, Load::Swamped(Side::Heavier), Load::Queued(5)] {
        for entry in [Some(Side::Lighter), None] {
            let partition = Partition { heavier_peer_count: 3, entry, load, ..HEAVIER_ENTRY };
            for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
                // Over Noise, a claim reports no load.
                if load == Load::Swamped(Side::Heavier) && setup.options.transport == Transport::Streams {
                    continue;
                }
                setup.peers[LIST_LENGTH - 3..LIST_LENGTH - 1].fill(SimulatedPeer::new_silent());
                for monitor in &mut setup.monitors {
                    monitor.faulty_keys = std::mem::take(&mut monitor.down_keys);
                }
                let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
                assert_eq!(result, Ok(HONEST.tip()), "{partition:?}, seed {}", setup.seed);
            }
        }
    }
}

/// It answers like the stallers of `an_entry_that_corrupts_its_data_on_a_busy_network_causes_no_refusal`.
#[test]
#[should_panic(expected = "T83: ")]
fn a_slow_faulty_peer_that_reports_no_load_gives_no_lighter_tip_among_busy_nodes() {
    let partition =
        Partition { load: Load::Swamped(Side::Lighter), entry: Some(Side::Lighter), ..HEAVIER_DOWN_PEER };
    let mut setup = partition.set_up_syncs(&HONEST, &LIGHTER).swap_remove(0);
    assert_adopts_honest_tip(&setup.run_sync());
    setup
        .monitors
        .iter_mut()
        .for_each(|monitor| monitor.faulty_keys = std::mem::take(&mut monitor.down_keys));
    let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
    assert!(result != Ok(LIGHTER.tip()), "T83: a faulty mark has made a slow honest peer late");
}

/// It answers like a hung peer, which may cost a sync less than 1 s.
#[test]
#[should_panic(expected = "T69: ")]
fn a_heavier_down_peer_that_does_not_run_for_2_s_on_an_idle_network_gives_no_lighter_tip() {
    let mut setup = HEAVIER_DOWN_PEER.set_up_syncs(&HONEST, &LIGHTER).swap_remove(0);
    setup.peers[LIST_LENGTH - 1].pauses.push(Duration::ZERO..to_duration(2000));
    let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
    assert!(result != Ok(LIGHTER.tip()), "T69: a pause has made an honest peer late");
}

/// A node without CPU time cannot say that it is busy.
#[test]
fn a_heavier_down_peer_that_does_not_run_under_load_gives_its_tip() {
    for (queue_milliseconds, pause_milliseconds) in [(0, 1500), (800, 4500)] {
        let node = SimulatedPeer::from_queue(&LIGHTER, move |now, _| {
            to_duration(queue_milliseconds).saturating_sub(now)
        });
        for entry in [Some(Side::Lighter), None] {
            let partition = Partition { entry, ..HEAVIER_DOWN_PEER };
            for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
                let lighter_nodes = setup.peers[..LIST_LENGTH - 1].iter_mut().chain(&mut setup.entries);
                lighter_nodes
                    .for_each(|own| *own = SimulatedPeer { relay_fault: own.relay_fault, ..node.clone() });
                setup.peers[LIST_LENGTH - 1].pauses.push(Duration::ZERO..to_duration(pause_milliseconds));
                let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
                assert_eq!(
                    result,
                    Ok(HONEST.tip()),
                    "{partition:?}, seed {}, {pause_milliseconds} ms",
                    setup.seed
                );
            }
        }
    }
}

#[test]
fn a_busy_heavier_entry_that_does_not_run_for_3_s_after_its_hello_gives_its_tip() {
    for mut setup in (Partition { load: Load::Busy, ..HEAVIER_ENTRY }).set_up_syncs(&HONEST, &LIGHTER) {
        for start in (200..1000).step_by(100) {
            setup.entries[0].pauses = Vec::from_iter(Some(to_duration(start)..to_duration(start + 3000)));
            let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
            assert_eq!(result, Ok(HONEST.tip()), "seed {}, pause from {start} ms", setup.seed);
        }
    }
}

/// Each of the rounds of `node` takes `delay`.
fn delay_node_rounds(node: SimulatedPeer, delay: Duration) -> SimulatedPeer {
    let node = node.delay_messages(move |message, _| delay * u32::from(is_round(message)));
    node.alter_datagrams(move |_, request, actions| {
        let is_data = matches!(request, DatagramRequest::Data { .. } | DatagramRequest::Query { .. });
        [vec![Action::Delay(delay * u32::from(is_data))], actions].concat()
    })
}

#[test]
fn the_rounds_of_a_slow_heavier_entry_may_exceed_5_s_in_an_unattested_sync() {
    for mut setup in HEAVIER_ENTRY.set_up_syncs(&HONEST, &LIGHTER) {
        setup.monitors.fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
        setup.entries[0] = delay_node_rounds(setup.entries[0].clone(), to_duration(2000));
        let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
        assert_eq!(result, Ok(HONEST.tip()), "seed {}", setup.seed);
    }
}

/// It has answered its samples, and its proof takes 3 s.
#[test]
fn a_short_heavier_fork_gets_5_s_for_its_proof() {
    let mut setup = HEAVIER_DOWN_PEER.set_up_syncs(&HONEST, &build_fork(20, 10)).swap_remove(0);
    let node = SimulatedPeer { accepts_streams: false, ..setup.peers[LIST_LENGTH - 1].clone() };
    setup.peers[LIST_LENGTH - 1] = node.alter_datagrams(|_, request, actions| {
        let delay = to_duration(3000) * u32::from(matches!(request, DatagramRequest::Data { .. }));
        [vec![Action::Delay(delay)], actions].concat()
    });
    assert_adopts_honest_tip(&setup.run_sync());
}

/// No relay of the lighter side reaches a monitor of the heavier one, so those syncs are not attested.
#[test]
fn an_unattested_sync_follows_the_marks_of_one_monitor_or_asks_the_monitors() {
    for (heavier_monitor_count, load) in
        [2, 3].into_iter().flat_map(|count| [(count, Load::Idle), (count, Load::Busy)])
    {
        let partition = Partition {
            heavier_peer_count: 2,
            heavier_monitor_count: Some(heavier_monitor_count),
            entry: Some(Side::Lighter),
            load,
        };
        for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
            for monitor in &mut setup.monitors[..heavier_monitor_count] {
                // The simulated relays have the default tag.
                monitor.node = monitor.node.clone().alter_datagrams(|_, request, actions| {
                    if request.get_tag() == Default::default() { Vec::new() } else { actions }
                });
            }
            let record = setup.run_sync();
            assert!(!record.outcome.is_attested, "{partition:?}");
            assert_adopts_honest_tip(&record);
        }
    }
}

#[test]
fn one_monitor_on_the_heavier_side_is_followed() {
    let partition =
        Partition { heavier_peer_count: 0, heavier_monitor_count: Some(1), entry: None, load: Load::Idle };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        assert_adopts_honest_tip(&setup.run_sync());
        setup.monitors[1..].fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
        assert_adopts_honest_tip(&setup.run_sync());
    }
}

#[test]
fn the_last_address_of_a_down_peer_is_asked() {
    let partition = Partition {
        heavier_peer_count: 1,
        heavier_monitor_count: Some(0),
        entry: Some(Side::Lighter),
        load: Load::Idle,
    };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        let replicas = vec![SimulatedPeer::new_silent(), setup.peers[LIST_LENGTH - 1].clone()];
        setup.peers[LIST_LENGTH - 1] = SimulatedPeer { replicas, ..SimulatedPeer::new_silent() };
        assert_adopts_honest_tip(&setup.run_sync());
    }
}

/// The simulated relays have the default tag.
fn serve_only_relays(node: &SimulatedPeer) -> SimulatedPeer {
    SimulatedPeer { accepts_streams: false, ..node.clone() }.alter_datagrams(|_, request, actions| {
        if request.get_tag() == Default::default() { actions } else { Vec::new() }
    })
}

/// Only an entry is on the heavier side.
const HEAVIER_ENTRY: Partition = Partition {
    heavier_peer_count: 0,
    heavier_monitor_count: Some(0),
    entry: Some(Side::Heavier),
    load: Load::Idle,
};

const HEAVIER_DOWN_PEER: Partition = Partition { heavier_peer_count: 1, entry: None, ..HEAVIER_ENTRY };

#[test]
fn the_last_address_of_a_heavier_monitor_is_asked() {
    let partition = Partition { heavier_monitor_count: Some(1), entry: None, ..HEAVIER_ENTRY };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
        let node = setup.monitors[0].node.clone();
        setup.monitors[0].node = SimulatedPeer { replicas: vec![node.clone()], ..serve_only_relays(&node) };
        assert_adopts_honest_tip(&setup.run_sync());
    }
}

#[test]
fn an_entry_that_misses_its_hello_is_asked_for_its_claim() {
    for (heavier_monitor_count, load) in [(Some(0), Load::Idle), (None, Load::Idle), (Some(0), Load::Busy)] {
        for setup in
            (Partition { heavier_monitor_count, load, ..HEAVIER_ENTRY }).set_up_syncs(&HONEST, &LIGHTER)
        {
            assert_adopts_honest_tip(&SyncSetup { blocks_udp: true, ..setup.clone() }.run_sync());
            let entry = setup.entries[0]
                .clone()
                .alter_datagrams(|context, _, actions| if context.index == 0 { Vec::new() } else { actions });
            assert_adopts_honest_tip(&SyncSetup { entries: vec![entry], ..setup }.run_sync());
        }
    }
}

#[test]
fn a_client_with_the_heavier_sides_chain_keeps_following_it() {
    let heavier_monitor = Partition { heavier_monitor_count: Some(1), entry: None, ..HEAVIER_ENTRY };
    for partition in
        [HEAVIER_ENTRY, Partition { heavier_monitor_count: None, ..HEAVIER_ENTRY }, heavier_monitor]
    {
        for (setup, depth) in partition.set_up_syncs(&HONEST, &LIGHTER).into_iter().zip([0, 0, 3, 3]) {
            let stored = build_stored_chain(&build_branch(&HONEST, HONEST_HEIGHT - depth, 0, 0));
            assert_adopts_honest_tip(&SyncSetup { stored: Some(stored), ..setup }.run_sync());
        }
    }
}

/// No peer is marked yet, and the client reaches no monitor. So only the floor stands against the lighter draw.
#[test]
fn the_floor_holds_whichever_side_has_most_monitors_and_no_entry() {
    for (heavier_monitor_count, entry) in [(2, Side::Lighter), (1, Side::Heavier)] {
        let partition = Partition {
            heavier_monitor_count: Some(heavier_monitor_count),
            entry: Some(entry),
            ..HEAVIER_ENTRY
        };
        for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER) {
            for monitor in &mut setup.monitors {
                *monitor = SimulatedMonitor::new(serve_only_relays(&monitor.node));
            }
            let outcome = setup.run_sync().outcome;
            assert!(outcome.is_attested, "{partition:?}");
            let result = outcome.result.map(|chain| chain.tip()).map_err(|reason| reason.get_code());
            assert_eq!(
                result,
                if entry == Side::Heavier { Ok(HONEST.tip()) } else { Err("below_attested_work") }
            );
        }
    }
}

/// The time after the claims, and before the hello with which a dead peer makes a sync check its link.
const CHANGE_TIME: Duration = Duration::from_millis(330);

#[test]
fn a_drawn_peer_whose_hello_states_a_heavier_tip_than_its_claim_is_asked_again() {
    let peer = SimulatedPeer::from_tip_change(&LIGHTER, CHANGE_TIME, &HONEST);
    assert_follows_hello(&vec![peer.clone(); LIST_LENGTH], peer);
}

#[test]
fn a_drawn_peer_that_has_caught_up_with_a_near_tip_since_its_claim_is_asked_again() {
    let (sibling, answer_datagram) = (build_fork(3, 1), SimulatedPeer::from_prover(&HONEST).answer_datagram);
    let peer = SimulatedPeer::from_syncing_prover(&build_fork(3, 0)).alter_datagrams(
        move |context, request, actions| {
            if context.now < CHANGE_TIME { actions } else { answer_datagram(context, &request.encode()) }
        },
    );
    let peers = [vec![peer; 6], list_peers(&sibling, LIST_LENGTH - 6)].concat();
    assert_follows_hello(&peers, SimulatedPeer::from_prover(&sibling));
}

/// Asserts that each sync adopts [`HONEST`] in which one of `peers` states it.
#[track_caller]
fn assert_follows_hello(peers: &[SimulatedPeer], monitor: SimulatedPeer) {
    let mut setup = set_up_clients(peers).swap_remove(0);
    setup.monitors.fill(SimulatedMonitor::new(monitor));
    setup.peers[LIST_LENGTH - 1] = SimulatedPeer::new_silent();
    setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys = vec![LIST_LENGTH - 1]);
    let mut stated_count = 0;
    for seed in 0..40 {
        let record = SyncSetup { seed, ..setup.clone() }.run_sync();
        let mut answers = record.peers.iter().flat_map(|peer| &peer.answers);
        if answers.any(|answer| answer.tip == shorten_hash(&HONEST.tip().hash)) {
            stated_count += 1;
            assert_adopts_honest_tip(&record);
        }
    }
    assert!(stated_count >= 10, "{stated_count}");
}

/// Returns the seeds of those of 300 syncs of the client `client_index` that have a claim of the heavier side and adopt another tip.
fn list_lighter_seeds_with_loss(partition: Partition, client_index: usize) -> Vec<u64> {
    let setup = partition.set_up_syncs(&HONEST, &LIGHTER).swap_remove(client_index);
    let is_lighter = |&seed: &u64| {
        let record = SyncSetup { seed, loss_probability: 0.1, ..setup.clone() }.run_sync();
        let mut nodes =
            record.peers[LIST_LENGTH - partition.heavier_peer_count..].iter().chain(&record.entries);
        nodes.any(|node| !node.claims.is_empty())
            && record.outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip())
    };
    (0..300).filter(is_lighter).collect()
}

#[test]
fn a_loss_of_10_percent_does_not_hide_a_heavier_entry() {
    assert_eq!([0, 1].map(|index| list_lighter_seeds_with_loss(HEAVIER_ENTRY, index)), [[0; 0]; 2]);
}

#[test]
fn a_loss_of_10_percent_does_not_hide_a_heavier_down_peer() {
    assert_eq!(list_lighter_seeds_with_loss(HEAVIER_DOWN_PEER, 0), [0; 0]);
}

/// Asserts that each sync by datagram adopts the tip of a heavier *down* peer, to which its first `lost_count` datagrams are lost.
#[track_caller]
fn assert_losses_hide_no_down_peer(load: Load, entry: Option<Side>, lost_count: usize) {
    let partition = Partition { load, entry, ..HEAVIER_DOWN_PEER };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER).into_iter().step_by(2) {
        let request_count = AtomicUsize::new(0);
        setup.peers[LIST_LENGTH - 1] =
            build_node(&HONEST, Side::Heavier, load).alter_datagrams(move |_, request, actions| {
                let is_direct = request.get_tag() != Default::default();
                if is_direct && request_count.fetch_add(1, Ordering::Relaxed) < lost_count {
                    Vec::new()
                } else {
                    actions
                }
            });
        let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
        assert_eq!(
            result,
            Ok(HONEST.tip()),
            "T69: {lost_count} lost datagrams have made an honest peer late"
        );
    }
}

#[test]
fn four_lost_datagrams_do_not_hide_a_heavier_down_peer() {
    for entry in [Some(Side::Lighter), None] {
        (1..=4).for_each(|lost_count| assert_losses_hide_no_down_peer(Load::Idle, entry, lost_count));
    }
}

#[test]
fn one_lost_datagram_does_not_hide_a_heavier_down_peer_under_load() {
    assert_losses_hide_no_down_peer(Load::Busy, Some(Side::Lighter), 1);
}

/// With a second datagram, `a_crash_is_contained_with_monitors` of the population model fails.
#[test]
#[should_panic(expected = "T69: ")]
fn one_lost_datagram_does_not_hide_a_heavier_down_peer_under_load_without_a_listed_entry() {
    assert_losses_hide_no_down_peer(Load::Busy, None, 1);
}

#[test]
#[should_panic(expected = "T69: ")]
fn two_lost_datagrams_do_not_hide_a_heavier_down_peer_under_load() {
    assert_losses_hide_no_down_peer(Load::Busy, Some(Side::Lighter), 2);
}

#[test]
fn four_lost_claims_do_not_hide_an_idle_heavier_entry_among_busy_nodes() {
    let partition = Partition { load: Load::Busy, ..HEAVIER_ENTRY };
    for mut setup in partition.set_up_syncs(&HONEST, &LIGHTER).into_iter().step_by(2) {
        let claim_count = AtomicUsize::new(0);
        setup.entries[0] =
            build_node(&HONEST, Side::Heavier, Load::Idle).alter_datagrams(move |_, request, actions| {
                let is_claim =
                    matches!(request, DatagramRequest::Claim { tag, .. } if *tag != Default::default());
                if is_claim && claim_count.fetch_add(1, Ordering::Relaxed) < 4 { Vec::new() } else { actions }
            });
        assert_adopts_honest_tip(&setup.run_sync());
    }
}

/// TCP's retransmissions take longer than a marked staller may delay a sync.
#[test]
#[should_panic(expected = "T69: ")]
fn a_loss_of_10_percent_does_not_hide_a_heavier_down_peer_without_udp() {
    let seeds = list_lighter_seeds_with_loss(HEAVIER_DOWN_PEER, 1);
    assert!(seeds.len() <= 15, "{seeds:?}");
    assert!(seeds.is_empty(), "T69: packet loss has made an honest peer late: {seeds:?}");
}

/// Until its ticket is due, it answers exactly like the hostile peer "tickets" of `undrawn_machines`, which must have no veto.
#[test]
#[should_panic(expected = "T69: ")]
fn a_long_queue_at_only_the_heavier_side_gives_no_lighter_tip() {
    for mut setup in HEAVIER_DOWN_PEER.set_up_syncs(&HONEST, &LIGHTER) {
        setup.peers[LIST_LENGTH - 1] = build_node(&HONEST, Side::Heavier, Load::Queued(20));
        let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
        assert!(result != Ok(LIGHTER.tip()), "T69: a queue of 20 s has made an honest peer late");
    }
}

/// Returns the syncs that adopt the lighter tip, each with whether it has a claim of the heavier side. The client's link passes no
/// datagram over 1,000 bytes, or none after its first ones. TCP works throughout.
fn list_lighter_syncs_with_failing_udp(load: Load) -> Vec<(bool, String)> {
    let drop_large_replies = |node: &mut SimulatedPeer| {
        *node = node.clone().alter_datagrams(|_, _, mut actions| {
            actions.retain(|action| !matches!(action, Action::Send(bytes) if bytes.len() > 1000));
            actions
        })
    };
    let mut failures = Vec::new();
    for partition in
        [HEAVIER_ENTRY, HEAVIER_DOWN_PEER, Partition { entry: Some(Side::Lighter), ..HEAVIER_DOWN_PEER }]
    {
        for setup in (Partition { load, ..partition }).set_up_syncs(&HONEST, &LIGHTER).into_iter().step_by(2)
        {
            let mut narrow_setup = setup.clone();
            narrow_setup.peers.iter_mut().chain(&mut narrow_setup.entries).for_each(drop_large_replies);
            let setups =
                (1..40).map(|count| SyncSetup { reply_filter: ReplyFilter::First(count), ..setup.clone() });
            for setup in setups.chain([narrow_setup]) {
                let record = setup.run_sync();
                let is_heard =
                    partition.heavier_peer_count == 0 || !record.peers[LIST_LENGTH - 1].claims.is_empty();
                if record.outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                    failures.push((
                        is_heard,
                        format!("{partition:?}, seed {}, {:?}", setup.seed, setup.reply_filter),
                    ));
                }
            }
        }
    }
    failures
}

#[test]
fn a_failure_of_the_clients_udp_does_not_hide_the_heavier_side() {
    assert_eq!(list_lighter_syncs_with_failing_udp(Load::Idle), []);
}

/// Under load no link check runs, so UDP that stops just before the request for a *down* peer's claim is not noticed.
#[test]
#[should_panic(expected = "T69: ")]
fn a_failure_of_the_clients_udp_does_not_hide_the_heavier_side_under_load() {
    let failures = list_lighter_syncs_with_failing_udp(Load::Busy);
    assert!(failures.iter().all(|(is_heard, _)| !is_heard), "{failures:?}");
    assert!(failures.is_empty(), "T69: the client's own link has made an honest peer late: {failures:?}");
}

#[test]
fn an_outage_of_the_clients_link_does_not_hide_the_heavier_side() {
    let partition =
        Partition { heavier_peer_count: 2, heavier_monitor_count: Some(0), entry: None, load: Load::Idle };
    let mut failures = Vec::new();
    for entry in [Side::Heavier, Side::Lighter] {
        for (index, setup) in
            (Partition { entry: Some(entry), ..partition }).set_up_syncs(&HONEST, &LIGHTER).iter().enumerate()
        {
            for (start, length) in (200..1400).step_by(100).flat_map(|start| [(start, 500), (start, 3000)]) {
                let mut setup = setup.clone();
                for node in setup.peers.iter_mut().chain(&mut setup.entries) {
                    *node = node.clone().add_partition(to_duration(start)..to_duration(start + length));
                }
                if setup.run_sync().outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                    failures.push((entry, index, start, length));
                }
            }
        }
    }
    assert_eq!(failures, [], "(entry, client index, start, length)");
}
