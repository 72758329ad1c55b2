//! Listed entries, honest and hostile, with direct and with WebSocket addresses.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use strum::VariantArray;
use superblock_client_core::sync::{Transport, WebSocketUse};
use superblock_simulator::{FOREVER, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::{AttestationFault, RelayFault},
    chains::{build_branch, build_false_claim},
};

use superblock_wire::datagram::{DatagramRequest, Tag};

use crate::{datagrams::setup::set_up_both_clients, fixture::*};

const LIST_LENGTH: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Firewall {
    Dropping,
    Rejecting,
    Browser,
}

pub const FIREWALLS: [Firewall; 3] = [Firewall::Dropping, Firewall::Rejecting, Firewall::Browser];

/// Returns the syncs of a new and of a returning client, with and without monitors, each with several seeds.
fn set_up_syncs(peers: Vec<SimulatedPeer>, entries: &[SimulatedPeer]) -> Vec<SyncSetup> {
    let setups = set_up_both_clients(peers).into_iter();
    let setups = setups.flat_map(|setup| [setup.clone(), setup.with_monitors(&HONEST)]);
    let seeded = setups.flat_map(|setup| (0..4).map(move |seed| SyncSetup { seed, ..setup.clone() }));
    seeded.map(|setup| SyncSetup { entries: entries.to_vec(), ..setup }).collect()
}

/// Lists each entry only by a `wss://` address. TLS and the upgrade take two round trips.
fn use_websockets(mut setup: SyncSetup) -> SyncSetup {
    setup.websocket_count = setup.entries.len();
    setup.entries.iter_mut().for_each(|entry| entry.connect_delay += 2 * entry.round_trip);
    setup
}

pub fn add_firewall(setup: SyncSetup, firewall: Firewall) -> SyncSetup {
    let mut setup = SyncSetup { blocks_udp: true, ..use_websockets(setup) };
    for node in setup.peers.iter_mut().chain(setup.monitors.iter_mut().map(|monitor| &mut monitor.node)) {
        match firewall {
            Firewall::Dropping => node.connect_delay = FOREVER,
            Firewall::Rejecting => node.accepts_streams = false,
            Firewall::Browser => node.has_address = false,
        }
    }
    if firewall == Firewall::Browser {
        (setup.options.transport, setup.options.websocket_use) =
            (Transport::Streams, WebSocketUse::Exclusive);
    }
    setup
}

fn remember_websocket(mut setup: SyncSetup) -> SyncSetup {
    (setup.options.transport, setup.options.direct_peer_count) = (Transport::Streams, 1);
    (setup.options.defers_datagrams, setup.options.websocket_use) = (true, WebSocketUse::Preferred);
    setup
}

#[track_caller]
fn assert_adopts_within(setup: &SyncSetup, milliseconds: u64, label: &str) -> SyncRecord {
    let record = setup.run_sync();
    let (seed, monitor_count, is_new) = (setup.seed, setup.monitors.len(), setup.stored.is_none());
    assert!(
        record.outcome.result.is_ok() && record.elapsed <= Duration::from_millis(milliseconds),
        "{label}, seed {seed}, {monitor_count} monitors, is_new {is_new}: {:?} after {:?}",
        record.outcome.result.as_ref().map(|chain| chain.tip().height),
        record.elapsed
    );
    assert_adopts_honest_tip(&record);
    record
}

/// Returns entries that lie about the tip, omit, replay or forge what they relay, or stall.
fn list_hostile_entries() -> Vec<(String, SimulatedPeer)> {
    let [honest, liar] = [&HONEST, &LIGHTER].map(|prover| SimulatedPeer::from_prover(prover));
    let mut entries = vec![
        ("lighter".to_owned(), liar.clone()),
        ("staller".to_owned(), stop_after_claim(&build_false_claim(&HONEST, 1000, 2.0))),
        ("silent".to_owned(), SimulatedPeer::new_silent()),
        ("closed".to_owned(), SimulatedPeer::new_unreachable()),
        ("hung".to_owned(), start_late(&HONEST, FOREVER)),
    ];
    for &relay_fault in RelayFault::VARIANTS {
        entries.push((format!("relay {relay_fault}"), SimulatedPeer { relay_fault, ..liar.clone() }));
    }
    for &attestation_fault in AttestationFault::VARIANTS {
        let entry = SimulatedPeer { attestation_fault, ..honest.clone() };
        entries.push((format!("attestations {attestation_fault}"), entry));
    }
    entries
}

/// Returns 7 peers on a lighter fork, and honest ones. So a draw has one honest peer.
fn list_mixed_peers() -> Vec<SimulatedPeer> {
    [list_peers(&LIGHTER, 7), list_peers(&HONEST, LIST_LENGTH - 7)].concat()
}

#[test]
fn wallets_fall_back_to_the_peers_if_every_listed_entry_is_hostile() {
    for (name, entry) in list_hostile_entries() {
        let machines = SimulatedPeer { replicas: vec![entry.clone(); 7], ..entry };
        for setup in set_up_syncs(list_mixed_peers(), &[machines]) {
            assert_adopts_within(&setup, 5000, &name);
        }
    }
}

#[test]
fn a_sync_leaves_a_dead_or_unready_machine_for_another_of_the_same_entry() {
    for machine in [SimulatedPeer::new_silent(), SimulatedPeer::from_syncing_prover(&LIGHTER)] {
        let entry = SimulatedPeer { replicas: vec![machine], ..SimulatedPeer::from_prover(&HONEST) };
        for mut setup in set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &[entry]) {
            // A new phone's first hedge also asks a peer.
            setup.options.has_used_datagrams = true;
            let endpoint = assert_adopts_within(&setup, 1000, "one bad machine").outcome.entry.unwrap();
            assert!(endpoint.peer >= LIST_LENGTH && endpoint.replica == 0, "{endpoint:?}");
        }
    }
}

#[test]
fn an_open_network_needs_no_websocket() {
    for setup in set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &list_peers(&HONEST, 2)) {
        let record = assert_adopts_within(&use_websockets(setup.clone()), 500, "open");
        assert!(record.entries.iter().all(|entry| entry.connection_count == 0));
        // A wallet that has left the firewall notices that.
        let remembered = assert_adopts_within(&remember_websocket(use_websockets(setup)), 1000, "remembered");
        assert!(record.outcome.query_entries.is_empty() && remembered.outcome.query_entries.is_empty());
    }
}

#[test]
fn a_sync_behind_a_firewall_takes_3_seconds_at_first_and_then_1() {
    for firewall in FIREWALLS {
        for setup in set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &list_peers(&HONEST, 1)) {
            let (mut setup, label) = (add_firewall(setup, firewall), format!("{firewall:?}"));
            setup.options.has_used_datagrams = setup.stored.is_some();
            if firewall != Firewall::Browser {
                assert_adopts_within(&setup, 3000, &label);
                setup = remember_websocket(setup);
            }
            let record = assert_adopts_within(&setup, 1000, &label);
            assert_eq!(record.outcome.is_attested, !setup.monitors.is_empty());
            assert_eq!((record.outcome.query_entries.len(), record.entries[0].datagrams.len()), (1, 0));
        }
    }
}

/// Only its claimants can show where a fork begins, so one that cannot be reached is like a staller.
#[test]
fn a_sync_behind_a_firewall_needs_the_marks_against_a_fork() {
    for firewall in FIREWALLS {
        for setup in set_up_syncs(list_mixed_peers(), &list_peers(&HONEST, 1)) {
            if setup.monitors.is_empty() {
                let record = add_firewall(setup, firewall).run_sync();
                match firewall {
                    Firewall::Browser => _ = assert_refuses(&record, "unresolved_name"),
                    _ => assert_blocked_by(&record, 0..7),
                }
            } else {
                let setup = add_firewall(setup.with_probing_monitors(&HONEST), firewall);
                assert_adopts_within(&setup, 3000, &format!("{firewall:?}"));
            }
        }
    }
}

/// Only `peers[sibling_index]` claims a sibling of the other peers' tip. The entry has either tip, or only their parent, until
/// a block extends one of them.
#[test]
fn a_sync_behind_a_firewall_asks_the_entry_again_if_it_lacks_a_claimed_tip() {
    let height = HONEST.tip().height;
    let provers =
        [HONEST.clone(), build_branch(&HONEST, height - 1, 1, 0), build_branch(&HONEST, height - 1, 0, 0)];
    assert!(provers[1].tip().work == HONEST.tip().work && provers[1].tip() != HONEST.tip());
    // Behind a proxy, a dropping firewall delays the first claims by 5 s.
    let links = [
        (Transport::Datagrams, Firewall::Rejecting, 2000, 8000),
        (Transport::Datagrams, Firewall::Dropping, 2000, 8000),
        (Transport::Proxy, Firewall::Rejecting, 2000, 25_000),
        (Transport::Proxy, Firewall::Dropping, 7500, 40_000),
    ];
    for (transport, firewall, block_milliseconds, limit_milliseconds) in links {
        for (sibling_index, winner_index) in [(0, 0), (0, 1), (3, 0), (3, 1)] {
            let extension = build_branch(&provers[winner_index], height, 1, 77);
            let nodes = provers.each_ref().map(|prover| {
                SimulatedPeer::from_tip_change(prover, to_duration(block_milliseconds), &extension)
            });
            for (entry_index, entry) in nodes.iter().enumerate() {
                let mut setup = SyncSetup::new(&HONEST, vec![nodes[0].clone(); 10]).with_monitors(&HONEST);
                (setup.peers[sibling_index], setup.entries) = (nodes[1].clone(), vec![entry.clone()]);
                setup.monitors.iter_mut().for_each(|monitor| monitor.node = nodes[0].clone());
                setup.options.transport = transport;
                let record = add_firewall(setup, firewall).run_sync();
                let result = record.outcome.result.as_ref().map(|chain| chain.tip());
                let expected_tips = [&provers[0], &provers[1], &extension].map(|prover| prover.tip());
                assert!(
                    result.is_ok_and(|tip| expected_tips.contains(&tip))
                        && record.elapsed <= to_duration(limit_milliseconds),
                    "{transport:?}, {firewall:?}, sibling_index {sibling_index}, winner_index {winner_index}, \
                     entry_index {entry_index}: {result:?} after {:?}",
                    record.elapsed
                );
            }
        }
    }
}

#[test]
fn a_hostile_websocket_entry_causes_no_wrong_tip_and_an_honest_one_replaces_it() {
    for (name, entry) in list_hostile_entries() {
        for firewall in FIREWALLS {
            let label = format!("{name}, {firewall:?}");
            for setup in set_up_syncs(list_mixed_peers(), std::slice::from_ref(&entry)).into_iter().step_by(4)
            {
                let record = add_firewall(setup, firewall).run_sync();
                if record.outcome.result.is_ok() {
                    assert_adopts_honest_tip(&record);
                }
            }
            let entries = [entry.clone(), SimulatedPeer::from_prover(&HONEST)];
            for setup in set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &entries) {
                assert_adopts_within(&add_firewall(setup, firewall), 5000, &label);
            }
        }
    }
}

/// The entry, the monitors and 7 peers are on a fork, and those peers answer only the entry's first relay.
#[test]
fn an_outage_after_a_direct_entry_has_answered_lets_no_floor_replace_a_window() {
    let (hostile, outage) = (SimulatedPeer::from_prover(&LIGHTER), to_duration(500)..to_duration(8000));
    let mut peers = vec![hostile.clone().add_partition(to_duration(400)..FOREVER); 7];
    let honest = SimulatedPeer::from_prover(&HONEST).add_partition(outage.clone());
    peers.push(SimulatedPeer { round_trip: to_duration(1200), ..honest });
    let mut setup = SyncSetup::new(&HONEST, peers).with_monitors(&LIGHTER);
    setup.monitors.iter_mut().for_each(|monitor| monitor.is_compromised = true);
    setup
        .entries
        .push(SimulatedPeer { relay_fault: RelayFault::OmitOtherTips, ..hostile.add_partition(outage) });
    let record = setup.run_sync();
    assert_ne!(record.outcome.result.map(|chain| chain.tip()), Ok(LIGHTER.tip()));
}

/// Returns `peer`, which until `end` answers only the relays.
fn block_client(peer: SimulatedPeer, end: Duration) -> SimulatedPeer {
    let peer = peer.alter_datagrams(move |context, request, actions| {
        let is_relayed = matches!(request, DatagramRequest::Claim { tag, .. } if *tag == Tag::default());
        if is_relayed || context.now >= end { actions } else { Vec::new() }
    });
    SimulatedPeer { connect_delay: end, ..peer }
}

#[test]
#[should_panic(expected = "W71")]
fn a_sync_that_reaches_only_a_direct_entry_adopts_despite_a_peer_with_two_machines() {
    let mut peers = vec![block_client(SimulatedPeer::from_prover(&HONEST), FOREVER); LIST_LENGTH];
    peers[0].replicas = vec![peers[1].clone()];
    for setup in set_up_syncs(peers, &list_peers(&HONEST, 1)).iter().filter(|own| !own.monitors.is_empty()) {
        assert_adopts_within(setup, 15_000, "W71");
    }
}

/// The entry, the monitors and the relayed machine of the first peer are on the lighter side.
#[test]
fn an_outage_of_the_paths_to_the_peers_hides_no_heavier_machine_behind_a_relayed_one() {
    let end = to_duration(9000);
    let mut peers = vec![block_client(SimulatedPeer::from_prover(&LIGHTER), end); LIST_LENGTH];
    let heavier = SimulatedPeer::from_prover(&HONEST).add_partition(Duration::ZERO..end);
    peers[0].replicas = vec![SimulatedPeer { side: 1, ..heavier }];
    for setup in
        set_up_syncs(peers, &list_peers(&LIGHTER, 1)).into_iter().filter(|own| own.monitors.is_empty())
    {
        assert_adopts_honest_tip(&SyncSetup { stored: None, ..setup.with_monitors(&LIGHTER) }.run_sync());
    }
}

/// The phone is offline for 16 s. One machine of a drawn peer is on the heavier side, and relays hear only the other.
#[test]
fn an_outage_after_the_relayed_claims_hides_no_heavier_machine() {
    for start in (100..600).step_by(25).map(to_duration) {
        let outage = start..start + to_duration(16_000);
        let [lighter, heavier] = [&LIGHTER, &HONEST]
            .map(|prover| SimulatedPeer::from_prover(prover).add_partition(outage.clone()));
        let mut peers = vec![lighter.clone(); 8];
        peers[0].replicas = vec![SimulatedPeer { side: 1, ..heavier }];
        let mut setup = SyncSetup::new(&HONEST, peers).with_monitors(&LIGHTER);
        setup.monitors.iter_mut().for_each(|monitor| monitor.node = lighter.clone());
        setup.entries.push(lighter);
        let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
        assert_ne!(result, Ok(LIGHTER.tip()), "W105: outage {outage:?}");
    }
}

/// The reply to the hello arrives without its attestations, and the link returns 19 s before the timeout.
#[test]
#[should_panic(expected = "W108")]
fn a_sync_resumes_after_an_outage_that_follows_its_first_hello() {
    let outage = to_duration(60)..to_duration(16_000);
    let node = SimulatedPeer::from_prover(&HONEST).add_partition(outage.clone());
    let entry = node.clone().alter_datagrams(move |context, _, mut actions| {
        actions.truncate(if context.now < outage.end { 1 } else { usize::MAX });
        actions
    });
    for seed in 0..40 {
        let mut setup = SyncSetup::new(&HONEST, vec![node.clone(); 8]).with_monitors(&HONEST);
        setup.monitors.iter_mut().for_each(|monitor| monitor.node = node.clone());
        (setup.seed, setup.entries, setup.options.deadline) =
            (seed, vec![entry.clone()], to_duration(35_000));
        // The simulator itself panics if a sync has long been idle at its deadline.
        let result = catch_unwind(AssertUnwindSafe(|| setup.run_sync().outcome.result.is_ok()));
        assert!(result.unwrap_or(false), "W108: seed {seed}");
    }
}

/// The process runs once a second.
#[test]
fn a_hidden_tab_leaves_a_dead_or_hung_entry() {
    let faulty_entries = [SimulatedPeer::new_unreachable(), start_late(&HONEST, FOREVER)];
    for (entry, index) in faulty_entries.iter().flat_map(|entry| [(entry, 0), (entry, 1)]) {
        let mut entries = list_peers(&HONEST, 2);
        entries[index] = entry.clone();
        for setup in set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &entries) {
            let mut setup = add_firewall(setup, Firewall::Browser);
            setup.options.timer_resolution = Duration::from_secs(1);
            setup.suspensions = Vec::from_iter(
                (0..45).map(|second| to_duration(1000 * second + 1)..to_duration(1000 * (second + 1))),
            );
            assert_adopts_within(&setup, 15_000, "W76");
        }
    }
}

/// A false heavier tip gets the time for TCP's retransmissions, from the quorum that the honest entry brings.
#[test]
fn an_honest_websocket_entry_replaces_a_hostile_one_in_either_order() {
    for (name, entry) in list_hostile_entries() {
        let mut entries = [entry, SimulatedPeer::from_prover(&HONEST)];
        for firewall in FIREWALLS.into_iter().flat_map(|firewall| [firewall; 2]) {
            entries.reverse();
            for setup in set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &entries).into_iter().step_by(4) {
                let milliseconds = if name == "staller" { 6500 } else { 5000 };
                assert_adopts_within(
                    &add_firewall(setup, firewall),
                    milliseconds,
                    &format!("{name}, {firewall:?}"),
                );
            }
        }
    }
}

#[test]
#[should_panic(expected = "W100")]
fn an_honest_websocket_entry_replaces_a_staller_within_5_seconds() {
    let staller = stop_after_claim(&build_false_claim(&HONEST, 1000, 2.0));
    let mut entries = [staller, SimulatedPeer::from_prover(&HONEST)];
    for _ in 0..2 {
        entries.reverse();
        let setup = set_up_syncs(list_peers(&HONEST, LIST_LENGTH), &entries).remove(0);
        assert_adopts_within(&add_firewall(setup, Firewall::Dropping), 5000, "W100");
    }
}
