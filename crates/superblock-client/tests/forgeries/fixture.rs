//! The honest chain, the forgeries and the assertions that the tests share.

use std::sync::{Arc, LazyLock};

use superblock_chain::Work;
use superblock_client::PeerOutcome;
use superblock_client_core::sync::StoredChain;
use superblock_proof::Prover;
use superblock_simulator::{SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Fault, ForgedChain, Strategy},
    chains::{build_branch, build_history, build_stored_chain},
};

pub const HEIGHT: u64 = 30_000;
/// The honest chain with its future.
static FUTURE: LazyLock<Arc<Prover>> = LazyLock::new(|| build_history(HEIGHT + 5000, 1));
pub static HONEST: LazyLock<Arc<Prover>> = LazyLock::new(|| build_honest_chain(HEIGHT));

pub fn build_honest_chain(height: u64) -> Arc<Prover> {
    build_branch(&FUTURE, height, 0, 0)
}

pub fn build_state(age: u64) -> StoredChain {
    build_stored_chain(&build_honest_chain(HEIGHT - age))
}

pub fn list_honest_peers(prover: &Arc<Prover>, count: usize) -> Vec<SimulatedPeer> {
    vec![SimulatedPeer::from_prover(prover); count]
}

pub fn list_hostile_peers(adversary: &Arc<Adversary>, count: usize) -> Vec<SimulatedPeer> {
    vec![SimulatedPeer::from_adversary(adversary); count]
}

pub fn build_options(strategy: Strategy, seed: u64, fault: Fault) -> AdversaryOptions {
    AdversaryOptions { fork_depth: 3000, fault: Some(fault), ..AdversaryOptions::new(strategy, seed) }
}

/// Returns 22 hours of unmined blocks, which commit to `padding_work` or to valid work, and 64 cheap
/// blocks, with the work of those.
pub fn build_cheap_extension(
    fork_depth: u64,
    skips_interlink: bool,
    padding_work: Option<Work>,
) -> (ForgedChain, Work) {
    let mut chain = ForgedChain::new(HONEST.view().clone(), HEIGHT - fork_depth, skips_interlink).unwrap();
    chain.append_padding(132, 600, padding_work);
    let mined_work = chain.mine_blocks(64, 60);
    (chain, mined_work)
}

/// Returns a forger whose claim names its true ancestors.
pub fn build_forger(chain: ForgedChain, fault: Fault) -> Arc<Adversary> {
    let build = |seed| {
        let options = build_options(Strategy::CheapExtension, seed, fault);
        Adversary::from_chain(options, HONEST.view().clone(), chain.clone()).unwrap()
    };
    (0..).map(build).find(|forger| forger.variant().contains("forged_ancestors=false")).unwrap()
}

pub fn set_up_sync(
    now: &Prover,
    peers: &[SimulatedPeer],
    stored: Option<&StoredChain>,
    seed: u64,
) -> SyncSetup {
    SyncSetup { stored: stored.cloned(), seed, ..SyncSetup::new(now, peers.to_vec()) }
}

/// Runs the sync with default settings. With a `supporter_count`, it must have the same result.
pub fn run_sync(
    now: &Prover,
    peers: &[SimulatedPeer],
    stored: Option<&StoredChain>,
    seed: u64,
) -> SyncRecord {
    let setup = set_up_sync(now, peers, stored, seed);
    let [record, quorum_record] = [setup.run_sync(), setup.with_quorum().run_sync()];
    let get_result = |record: &SyncRecord| record.outcome.result.clone().map(|chain| chain.proof().clone());
    assert_eq!(get_result(&quorum_record), get_result(&record), "with and without a supporter_count");
    record
}

#[track_caller]
pub fn assert_adopts(record: &SyncRecord, expected: &Prover) {
    let result = record.outcome.result.as_ref().map(|verified| verified.tip());
    assert_eq!(result, Ok(expected.tip()), "after {:?}: {:?}", record.elapsed, record.outcome.peers[0]);
}

/// Asserts that the peer with `index` is refuted with one of `expected_causes`, and returns that one.
#[track_caller]
pub fn assert_refuted<'a>(record: &SyncRecord, index: usize, expected_causes: &[&'a str]) -> &'a str {
    let report = record.outcome.peers.iter().find(|report| report.peer == index).unwrap();
    assert_eq!(report.outcome, PeerOutcome::WrongReply, "{report:?}");
    let cause = report.cause.as_deref().unwrap();
    let expected_cause = expected_causes.iter().find(|expected_cause| cause.contains(*expected_cause));
    expected_cause.unwrap_or_else(|| panic!("the cause is {cause:?}, expected one of {expected_causes:?}"))
}
