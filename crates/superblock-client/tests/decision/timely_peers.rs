//! Promise 1: no number of supporters overrules an honest peer that answers each request in time.

use std::{ops::RangeInclusive, sync::Arc};

use superblock_chain::{MemoryChain, Transaction, payload};
use superblock_proof::Prover;
use superblock_simulator::{SimulatedPeer, SyncSetup};

use crate::fixture::*;

/// Asserts that a sync of `setup` refuses, or adopts at least the work of `honest`.
#[track_caller]
fn assert_no_lighter_tip(setup: &SyncSetup, honest: &Prover) {
    let outcome = setup.run_sync().outcome;
    let is_lighter = outcome.result.is_ok_and(|adopted| adopted.tip().work < honest.tip().work);
    assert!(!is_lighter, "the honest peer's report is {:?}", outcome.peers[0]);
}

/// Returns the honest chain, followed by 3m valid blocks of each of `levels`, the highest first.
fn fill_windows(levels: RangeInclusive<u8>) -> Arc<Prover> {
    let consensus = HONEST.view().consensus();
    let parameters = consensus.parameters();
    let mut chain = MemoryChain::fork(HONEST.view().clone(), HONEST_HEIGHT).unwrap();
    for level in levels.rev().flat_map(|level| vec![level; 3 * parameters.m as usize]) {
        let timestamp = chain.state().tip().header.timestamp + parameters.block_interval;
        let build_block = |attempt: u32| vec![Transaction(attempt.to_be_bytes().to_vec())];
        let has_level = |transactions: &Vec<Transaction>| {
            let mut state = chain.state().clone();
            state.mine_block(timestamp, payload::compute_root(transactions));
            consensus.compute_level(&state.tip().hash) == level
        };
        let transactions = (0..).map(build_block).find(has_level).unwrap();
        chain.mine_block(timestamp, transactions);
    }
    Arc::new(Prover::new(Arc::new(chain)).unwrap())
}

#[test]
fn a_valid_chain_with_a_proof_above_the_allowance_is_not_overruled() {
    let honest = fill_windows(4..=17);
    assert!(honest.proof().headers().len() > 600, "{} headers", honest.proof().headers().len());
    let setup = create_setup(&HONEST, oppose_peer(SimulatedPeer::from_prover(&honest), 19));
    assert_no_lighter_tip(&setup, &honest);
}

#[test]
fn a_slow_clock_does_not_overrule_an_unready_peer() {
    let setup = create_setup(&HONEST, oppose_peer(SimulatedPeer::from_syncing_prover(&HONEST), 19));
    assert_no_lighter_tip(&SyncSetup { clock_offset_seconds: -3 * 60 * 60, ..setup }, &HONEST);
}

#[test]
fn a_peer_that_drops_connects_is_not_overruled_after_a_partition_of_500_ms() {
    let honest = SimulatedPeer {
        connect_delay: superblock_simulator::FOREVER,
        round_trip: to_duration(700),
        ..SimulatedPeer::from_prover(&HONEST)
    };
    assert_adopts_honest_tip(&create_setup(&HONEST, oppose_peer(honest.clone(), 12)).run_sync());
    for start in (0..6000).step_by(100) {
        let honest = honest.clone().add_partition(to_duration(start)..to_duration(start + 500));
        assert_no_lighter_tip(&create_setup(&HONEST, oppose_peer(honest, 12)), &HONEST);
    }
}
