//! One fault or ordinary event on a loaded network. A third of all syncs draw the affected peer, so none may turn to it.

use std::time::Duration;

use superblock_simulator::{PeerRecord, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{adversary::RelayFault, chains::build_stored_chain};
use superblock_wire::datagram::{DatagramRequest, Tag};

use crate::fixture::*;

const LIST_LENGTH: usize = 24;
/// After the relays' last probes, and before the sync's request.
const FAULT_TIME: Duration = Duration::from_millis(50);

fn mark_busy(peer: SimulatedPeer) -> SimulatedPeer {
    peer.add_overload_marks()
}

fn create_busy_node() -> SimulatedPeer {
    mark_busy(SimulatedPeer::from_prover(&HONEST))
}

/// Returns syncs of new and returning phones, with and without monitors, that draw `first_peers` and have `entries`.
fn set_up_syncs(first_peers: &[SimulatedPeer], entries: &[SimulatedPeer]) -> Vec<SyncSetup> {
    let peers = [first_peers, &list_peers(&HONEST, LIST_LENGTH - first_peers.len())].concat();
    let stored = build_stored_chain(&build_fork(100, 0));
    let set_up_sync = |seed: u64| {
        let mut setup =
            SyncSetup { seed, entries: entries.to_vec(), ..SyncSetup::new(&HONEST, peers.clone()) };
        (setup.stored, setup.options.has_used_datagrams) =
            (seed.is_multiple_of(2).then(|| stored.clone()), true);
        if seed % 4 < 2 { setup } else { setup.with_monitors(&HONEST) }
    };
    (0..12).map(set_up_sync).collect()
}

fn run_syncs(first_peers: &[SimulatedPeer], entries: &[SimulatedPeer]) -> Vec<SyncRecord> {
    set_up_syncs(first_peers, entries).iter().map(SyncSetup::run_sync).collect()
}

fn count_requests(peers: &[PeerRecord]) -> usize {
    peers.iter().map(|peer| peer.datagrams.len() + peer.connection_count).sum()
}

#[test]
fn a_peer_that_pauses_or_restarts_is_asked_only_through_the_entries() {
    let (peer, fault) = (SimulatedPeer::from_prover(&HONEST), FAULT_TIME..to_duration(3000));
    for peer in [
        peer.clone().add_pause(fault.clone()),
        peer.clone().add_outage(fault.clone()),
        peer.add_partition(fault),
    ] {
        for entry in [create_busy_node(), SimulatedPeer::from_prover(&HONEST)] {
            for record in run_syncs(std::slice::from_ref(&peer), &vec![entry; 3]) {
                assert_adopts_honest_tip(&record);
                assert_ends_within(&record, 4700);
                assert_eq!(count_requests(&record.peers), 0);
                assert!(count_requests(&record.entries) <= 12, "{:?}", record.entries);
            }
        }
    }
}

#[test]
fn a_peer_that_has_died_gets_its_whole_window_also_before_a_short_deadline() {
    let peer = SimulatedPeer::from_prover(&HONEST).add_partition(FAULT_TIME..to_duration(100_000));
    for (deadline, limit) in [(45_000, 15_000), (8000, 8000)] {
        for mut setup in set_up_syncs(std::slice::from_ref(&peer), &vec![create_busy_node(); 3]) {
            setup.options.deadline = to_duration(deadline);
            let record = setup.run_sync();
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, limit);
            let datagrams = &record.peers[0].datagrams;
            assert!(datagrams.len() >= 3 && datagrams[0].0 + WINDOW <= record.elapsed, "{datagrams:?}");
        }
    }
}

/// Each entry omits the only honest peer's claim, and says that it is pending.
#[test]
fn false_pending_marks_hide_no_peer_and_cause_a_bounded_delay() {
    let liar = SimulatedPeer {
        relay_fault: RelayFault::OmitOtherTips,
        marks_all_pending: true,
        ..mark_busy(SimulatedPeer::from_prover(&LIGHTER))
    };
    let peers = [list_peers(&HONEST, 1), vec![liar.clone(); LIST_LENGTH - 1]].concat();
    for setup in set_up_syncs(&peers, &vec![liar; 3]) {
        let record = SyncSetup { monitors: Vec::new(), stored: None, ..setup }.run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 13_000);
    }
}

#[test]
fn one_entry_does_not_decide_how_long_a_claim_is_held() {
    let liar =
        SimulatedPeer { relay_fault: RelayFault::OmitAll, marks_all_pending: true, ..create_busy_node() };
    let records = run_syncs(&[], &[liar, create_busy_node()]);
    assert!(
        records.iter().any(|record| record.entries[0].datagrams.len() > 2),
        "no sync had the liar as its entry"
    );
    for record in records {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 1800);
    }
}

#[test]
fn a_tie_needs_no_request_to_a_peer() {
    let sibling = build_fork(1, 1);
    assert_eq!(sibling.tip().work, HONEST.tip().work);
    for sibling_count in [1, 4, 7] {
        for record in run_syncs(&list_peers(&sibling, sibling_count), &[create_busy_node()]) {
            assert_adopts_honest_tip(&record);
            assert_eq!(count_requests(&record.peers), 0, "{sibling_count} peers have the sibling");
        }
    }
}

#[test]
fn a_block_that_only_its_miner_has_is_awaited_at_the_entry() {
    for depth in [0, 6] {
        let new_tip = build_fork(depth, depth + 1);
        let late_node = SimulatedPeer::from_tip_change(&HONEST, to_duration(2000), &new_tip);
        let peers = [list_peers(&new_tip, 1), vec![late_node.clone(); LIST_LENGTH - 1]].concat();
        for record in run_syncs(&peers, &[mark_busy(late_node)]) {
            assert_adopts(&record, &new_tip);
            assert_ends_within(&record, 4000);
            assert_eq!(count_requests(&record.peers), 0, "depth {depth}");
        }
    }
}

#[test]
fn a_block_that_never_reaches_the_entry_is_fetched_from_its_miner() {
    let new_tip = build_fork(6, 7);
    for record in run_syncs(&list_peers(&new_tip, 1), &[create_busy_node()]) {
        assert_adopts(&record, &new_tip);
        assert_ends_within(&record, 12_000);
    }
}

/// Every sync asks the *down* peers for their tips.
#[test]
fn a_down_peer_that_has_returned_is_asked_only_through_the_entry() {
    for mut setup in
        set_up_syncs(&[], &[create_busy_node()]).into_iter().filter(|own| !own.monitors.is_empty())
    {
        setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys.extend([0, 9]));
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert!([0, 9].iter().all(|peer| !record.peers[*peer].claims.is_empty()));
        assert_eq!(count_requests(&record.peers), 0);
    }
}

#[test]
fn a_sync_whose_peers_are_all_marked_and_whose_entry_fails_still_asks_them() {
    for relay_fault in [RelayFault::OmitAll, RelayFault::Ignore] {
        let node = SimulatedPeer { relay_fault, ..create_busy_node() };
        for mut setup in set_up_syncs(&vec![node.clone(); LIST_LENGTH], &[node]) {
            setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys.extend(0..LIST_LENGTH));
            let record = SyncSetup { loss_probability: 0.1, ..setup }.run_sync();
            assert_adopts_honest_tip(&record);
        }
    }
}

/// Its relayed claim is too light to answer for it, and it drops the wallets' requests for 3 s.
#[test]
fn a_live_peer_that_must_answer_directly_gets_no_full_attempt_at_first() {
    let peer = SimulatedPeer::from_prover(&build_fork(5, 0)).alter_datagrams(|context, request, actions| {
        let is_relayed = matches!(request, DatagramRequest::Claim { tag, .. } if *tag == Tag::default());
        if is_relayed || context.now >= to_duration(3000) { actions } else { Vec::new() }
    });
    for record in run_syncs(&[peer], &[create_busy_node()]) {
        assert_adopts_honest_tip(&record);
        let PeerRecord { datagrams, connection_count, .. } = &record.peers[0];
        assert!(datagrams.len() <= 6 && *connection_count == 0, "{datagrams:?}, {connection_count} connects");
    }
}

/// Only the answers of peers show that the link to the peers works.
#[test]
fn control_requests_go_to_the_peers_and_need_no_connect() {
    let peer = SimulatedPeer::from_prover(&HONEST).add_partition(FAULT_TIME..to_duration(100_000));
    for entry in [create_busy_node(), SimulatedPeer::from_prover(&HONEST)] {
        for setup in set_up_syncs(std::slice::from_ref(&peer), &vec![entry; 3]) {
            let record = setup.run_sync();
            assert_adopts_honest_tip(&record);
            let others = &record.peers[1..];
            assert!(count_requests(others) > 0, "seed {}", setup.seed);
            assert!(others.iter().all(|peer| peer.connection_count == 0), "seed {}", setup.seed);
        }
    }
}

/// They are not admitted, and a third of all syncs send them.
#[test]
#[should_panic(expected = "L19: ")]
fn a_crashed_peer_causes_no_request_to_the_other_peers() {
    let peer = SimulatedPeer::from_prover(&HONEST).add_partition(FAULT_TIME..to_duration(100_000));
    let records = run_syncs(&[peer], &vec![create_busy_node(); 3]);
    records.iter().for_each(assert_adopts_honest_tip);
    let request_count: usize = records.iter().map(|record| count_requests(&record.peers[1..])).sum();
    assert_eq!(request_count, 0, "L19: the other peers got requests");
}

/// A relayed claim has no known tips. The requests for those fill the peer's link, and it then looks like a crashed one.
#[test]
#[should_panic(expected = "L35: ")]
fn a_draining_peer_is_asked_only_through_the_entries() {
    let records = run_syncs(&[SimulatedPeer::from_syncing_prover(&HONEST)], &vec![create_busy_node(); 3]);
    records.iter().for_each(assert_adopts_honest_tip);
    let request_count: usize = records.iter().map(|record| count_requests(&record.peers)).sum();
    assert!(request_count <= records.len(), "request_count is {request_count}, above its ceiling");
    assert_eq!(request_count, 0, "L35: the draining peer got requests");
}

/// The window of the dead machine protects an honest one that is merely slow.
#[test]
#[should_panic(expected = "L15: ")]
fn a_dead_replica_does_not_delay_a_sync() {
    let peer = SimulatedPeer { replicas: list_silent_peers(1), ..SimulatedPeer::from_prover(&HONEST) };
    let records = run_syncs(&[peer], &[]);
    records.iter().for_each(assert_adopts_honest_tip);
    records.iter().for_each(|record| assert_ends_within(record, 6000));
    let longest_time = records.iter().map(|record| record.elapsed).max().unwrap();
    assert!(longest_time <= to_duration(2000), "L15: longest_time is {longest_time:?}, expected at most 2 s");
}

/// The entry and the monitors are on the lighter side of a partition, and the only heavier peer is drawn.
#[test]
fn an_outage_of_every_path_but_that_to_the_entry_closes_no_window() {
    for (is_busy, outage_end) in [(false, 6000), (false, 12_000), (true, 6000), (true, 12_000)] {
        let outage = Duration::ZERO..to_duration(outage_end);
        let node = SimulatedPeer::from_prover(&LIGHTER);
        let lighter = node.clone().alter_datagrams(move |context, request, actions| {
            let is_relayed = matches!(request, DatagramRequest::Claim { tag, .. } if *tag == Tag::default());
            if is_relayed || context.now >= to_duration(outage_end) { actions } else { Vec::new() }
        });
        let lighter = SimulatedPeer { connect_delay: outage.end, ..lighter };
        let heavier = SimulatedPeer { side: 1, ..SimulatedPeer::from_prover(&HONEST).add_partition(outage) };
        let peers = [vec![heavier], vec![lighter; LIST_LENGTH - 1]].concat();
        for setup in set_up_syncs(&peers, &[if is_busy { mark_busy(node) } else { node }]) {
            assert_adopts_honest_tip(&SyncSetup { stored: None, ..setup.with_monitors(&LIGHTER) }.run_sync());
        }
    }
}

/// The only honest peer returns during its window, and its link then passes only the relays' requests.
#[test]
fn a_full_attempt_asks_the_entry_again_for_the_claim() {
    let honest = SimulatedPeer::from_prover(&HONEST).alter_datagrams(|context, request, actions| {
        let is_relayed = matches!(request, DatagramRequest::Claim { tag, .. } if *tag == Tag::default());
        if is_relayed && context.now >= to_duration(2000) { actions } else { Vec::new() }
    });
    let honest = SimulatedPeer { connect_delay: Duration::from_secs(60), ..honest };
    for setup in set_up_syncs(&[honest], &[create_busy_node()]) {
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert!(!record.peers[0].claims.is_empty(), "seed {}", setup.seed);
    }
}

/// The relay says that the claim is pending until 8 s and from 10.5 s on. The peer's first window would close before it answers.
#[test]
fn a_peer_that_returns_during_its_full_attempt_is_held_again() {
    let peer = SimulatedPeer::from_prover(&HONEST).alter_datagrams(|context, request, actions| {
        // The simulated relay finds the marks with this nonce, for a time 8 s earlier.
        let is_probe = matches!(request, DatagramRequest::Claim { nonce, .. } if *nonce == [0; 16]);
        let end = to_duration(if is_probe { 2500 } else { 15_000 });
        if (FAULT_TIME..end).contains(&context.now) { Vec::new() } else { actions }
    });
    let peer = SimulatedPeer { connect_delay: Duration::from_secs(60), ..peer };
    for setup in set_up_syncs(&[peer], &[create_busy_node()]) {
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert!(!record.peers[0].claims.is_empty(), "seed {}", setup.seed);
    }
}

/// The peer completes connects, so its window lasts for half of the deadline. The relay says that its claim is pending from 8.5 s on.
#[test]
fn a_late_pending_mark_restarts_no_attempt_that_would_miss_the_deadline() {
    let peer = SimulatedPeer::from_prover(&HONEST).delay_messages(|_, _| Duration::from_secs(100));
    let peer = peer.alter_datagrams(|context, request, actions| {
        let is_probe = matches!(request, DatagramRequest::Claim { nonce, .. } if *nonce == [0; 16]);
        if is_probe && context.now >= to_duration(500) { actions } else { Vec::new() }
    });
    for mut setup in set_up_syncs(&[peer], &[create_busy_node()]) {
        setup.options.deadline = Duration::from_secs(20);
        assert_adopts_honest_tip(&setup.run_sync());
    }
}
