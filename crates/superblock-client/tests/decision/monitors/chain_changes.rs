//! New blocks and reorgs between the attestations and the claims.

use std::sync::Arc;

use superblock_proof::Prover;
use superblock_simulator::{SimulatedMonitor, SimulatedPeer};
use superblock_testkit::chains::{build_branch, build_stored_chain};

use super::{LIST_LENGTH, set_up_clients};
use crate::fixture::*;

/// The monitors and the peers change from `old` to `new` at each pair of times. The sync must adopt one of them within
/// `limit_milliseconds` of the last change, and `new` if the monitors had it from the start.
#[track_caller]
fn assert_follows_change(old: &Arc<Prover>, new: &Arc<Prover>, limit_milliseconds: u64) {
    let mut failures = Vec::new();
    for (monitor_time, peer_time) in
        [(0, 300), (0, 500), (0, 1500), (0, 4000), (300, 0), (3000, 0), (200, 350), (400, 400)]
    {
        let change_tip = |time| SimulatedPeer::from_tip_change(old, to_duration(time), new);
        for (index, mut setup) in
            set_up_clients(&vec![change_tip(peer_time); LIST_LENGTH]).into_iter().enumerate()
        {
            setup.monitors.fill(SimulatedMonitor::new(change_tip(monitor_time)));
            let record = setup.run_sync();
            let result = record.outcome.result.map(|chain| chain.tip());
            let is_expected = result == Ok(new.tip()) || (result == Ok(old.tip()) && monitor_time > 0);
            if !is_expected || record.elapsed > to_duration(peer_time.max(monitor_time) + limit_milliseconds)
            {
                failures.push((
                    monitor_time,
                    peer_time,
                    index,
                    record.elapsed,
                    result.err().map(|reason| reason.get_code()),
                ));
            }
        }
    }
    assert_eq!(failures, [], "(monitor_time, peer_time, client index, elapsed, reason)");
}

/// The monitors are with the majority of a partition, and have marked the minority, whose chain is heavier.
#[test]
fn marked_peers_are_drawn_if_only_they_have_the_stored_work() {
    let minority = build_branch(&HONEST, HONEST_HEIGHT - 5, 20, 1);
    for (list_length, first_index) in [(LIST_LENGTH, 0), (LIST_LENGTH, 17), (60, 20)] {
        let mut peers = list_peers(&HONEST, list_length);
        peers[first_index..][..7].fill(SimulatedPeer::from_prover(&minority));
        for mut setup in set_up_clients(&peers) {
            setup
                .monitors
                .iter_mut()
                .for_each(|monitor| monitor.down_keys = (first_index..).take(7).collect());
            setup.stored =
                Some(build_stored_chain(&build_branch(&minority, minority.tip().height - 3, 0, 1)));
            let record = setup.run_sync();
            assert_adopts(&record, &minority);
            assert_ends_within(&record, 3000);
        }
    }
}

#[test]
fn a_sync_follows_new_blocks() {
    for block_count in [1, 5, 100] {
        assert_follows_change(&HONEST, &build_branch(&HONEST, HONEST_HEIGHT, block_count, 1), 3000);
    }
}

#[test]
fn a_sync_follows_a_shallow_reorg() {
    for depth in [2, 6, 20] {
        assert_follows_change(&build_fork(depth, depth - 1), &HONEST, 3000);
    }
}

#[test]
fn a_sync_follows_a_deep_reorg() {
    assert_follows_change(&build_fork(200, 100), &HONEST, 3000);
}

/// The new branch is in a close race with the old one.
#[test]
fn a_sync_follows_a_deep_reorg_by_one_block() {
    assert_follows_change(&build_fork(51, 50), &HONEST, 5000);
}

/// An attestation names no fork point deeper than k, and an audit from genesis is too large.
#[test]
fn a_sync_follows_a_very_deep_reorg_once_the_monitors_have() {
    let old = build_fork(3000, 2900);
    assert!(old.tip().work < HONEST.tip().work);
    for mut setup in set_up_clients(&list_peers(&HONEST, LIST_LENGTH)) {
        setup.monitors.fill(SimulatedMonitor::new(SimulatedPeer::from_tip_change(
            &old,
            to_duration(1000),
            &HONEST,
        )));
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 4000);
    }
}

#[test]
fn monitors_that_lag_cost_at_most_one_audit() {
    for depth in [1, 31, 33, 500, HONEST_HEIGHT] {
        for mut setup in set_up_clients(&list_peers(&HONEST, LIST_LENGTH)) {
            setup.monitors.fill(SimulatedMonitor::from_prover(&build_fork(depth, 0)));
            let record = setup.run_sync();
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, 1500);
        }
    }
}

#[test]
fn a_sync_waits_for_the_only_peer_with_the_attested_block_while_it_answers_in_time() {
    let next = build_branch(&HONEST, HONEST_HEIGHT, 1, 1);
    let slow = delay_rounds(&next, to_duration(4700)).add_pause(to_duration(0)..to_duration(3500));
    for setup in
        set_up_clients(&[vec![slow], list_peers(&build_fork(1000, 600), 1), list_peers(&HONEST, 6)].concat())
    {
        assert_adopts(&setup.with_monitors(&next).run_sync(), &next);
    }
    for setup in set_up_clients(&[vec![stop_after_claim(&next)], list_peers(&HONEST, 7)].concat()) {
        let record = setup.with_monitors(&next).run_sync();
        assert_refuses(&record, "below_attested_work");
        assert_ends_within(&record, 16_000);
    }
}
