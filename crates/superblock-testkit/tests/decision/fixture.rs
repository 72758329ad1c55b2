//! The honest chain, its forks and peers that serve them.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use superblock_client::decision::{AdoptedChain, PeerOutcome, UndecidedReason};
use superblock_proof::Prover;
use superblock_testkit::{
    adversary::{Action, Adversary, AdversaryOptions, Fault, Strategy},
    simulator::{SimulatedPeer, SyncRecord, build_branch, build_history, build_honest_actions},
};
use superblock_wire::Request;

pub const HONEST_HEIGHT: u64 = 30_000;
pub const FORK_DEPTH: u64 = 5000;

pub static HONEST: LazyLock<Arc<Prover>> = LazyLock::new(|| build_history(HONEST_HEIGHT, 1));

/// Returns a valid chain that has `block_count` other blocks in place of the last `depth` honest ones.
pub fn build_fork(depth: u64, block_count: u64) -> Arc<Prover> {
    build_branch(&HONEST, HONEST.tip().height - depth, block_count, depth + block_count)
}

pub fn build_adversary(strategy: Strategy, fault: Fault, seed: u64) -> Arc<Adversary> {
    let options = AdversaryOptions {
        fork_depth: FORK_DEPTH,
        fault: Some(fault),
        ..AdversaryOptions::new(strategy, seed)
    };
    Adversary::build(options, HONEST.view().clone()).unwrap()
}

pub fn list_peers(prover: &Arc<Prover>, count: usize) -> Vec<SimulatedPeer> {
    vec![SimulatedPeer::from_prover(prover); count]
}

/// Returns seven copies of `peer`, then one honest peer.
pub fn outnumber_honest_peer(peer: SimulatedPeer) -> Vec<SimulatedPeer> {
    [vec![peer; 7], list_peers(&HONEST, 1)].concat()
}

/// Returns a peer that serves `prover`, but runs `actions` for each request that `is_selected`.
pub fn replace_responses(
    prover: &Arc<Prover>,
    is_selected: fn(&Request) -> bool,
    actions: Vec<Action>,
) -> SimulatedPeer {
    let prover = prover.clone();
    SimulatedPeer::from_function(move |_, request| {
        if is_selected(request) { actions.clone() } else { build_honest_actions(&prover, true, request) }
    })
}

/// Returns a peer that serves `prover` and waits for `delay` before each answer.
pub fn delay_responses(prover: &Arc<Prover>, delay: Duration) -> SimulatedPeer {
    let prover = prover.clone();
    SimulatedPeer::from_function(move |_, request| {
        [vec![Action::Delay(delay)], build_honest_actions(&prover, true, request)].concat()
    })
}

#[track_caller]
pub fn assert_adopts<'a>(record: &'a SyncRecord, expected: &Prover) -> &'a AdoptedChain {
    let adopted = record.outcome.result.as_ref();
    let adopted = adopted.unwrap_or_else(|reason| panic!("{reason}: {:#?}", record.outcome.peers));
    assert_eq!(&adopted.chain.proof, expected.proof());
    adopted
}

#[track_caller]
pub fn assert_adopts_honest_tip(record: &SyncRecord) {
    assert_eq!(
        record.outcome.result.as_ref().map(|adopted| adopted.tip),
        Ok(HONEST.tip()),
        "after {:?} and {} headers",
        record.elapsed,
        record.outcome.header_count
    );
}

#[track_caller]
pub fn get_reason(record: &SyncRecord) -> &UndecidedReason {
    record.outcome.result.as_ref().map(|adopted| adopted.tip).unwrap_err()
}

pub fn list_outcomes(record: &SyncRecord) -> Vec<PeerOutcome> {
    record.outcome.peers.iter().map(|peer| peer.outcome).collect()
}
