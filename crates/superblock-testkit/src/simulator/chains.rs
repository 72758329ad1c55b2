//! Seeded valid chains for simulated syncs.

use std::sync::Arc;

use superblock_chain::{ChainView, MemoryChain, Transaction};
use superblock_client::decision::StoredChain;
use superblock_proof::Prover;

use crate::generator::{BlockTimeModel, HistoryOptions, HistoryPlan};

/// The Unix time of the tip of every simulated history.
pub const HISTORY_END_TIME: u64 = 1_800_000_000;

pub(super) const READABLE: &str = "a chain in memory has every block up to its tip";

pub(super) fn build_prover(chain: impl ChainView + 'static) -> Arc<Prover> {
    Arc::new(Prover::new(Arc::new(chain)).expect(READABLE))
}

/// Returns the options of a history with the default parameters and the default, varying hash rate.
pub(super) fn build_history_options(block_count: u64, seed: u64) -> HistoryOptions {
    HistoryOptions { end_time: Some(HISTORY_END_TIME), ..HistoryOptions::new(block_count, seed) }
}

/// Mines a history with the default parameters and the default, varying hash rate.
///
/// # Panics
///
/// Panics if `block_count` exceeds the generator's limit.
pub fn build_history(block_count: u64, seed: u64) -> Arc<Prover> {
    let plan = HistoryPlan::new(build_history_options(block_count, seed)).expect("block_count is in range");
    build_prover(plan.build_memory_chain(|_, _| true))
}

/// Returns the chain of `base` up to `fork_height`, followed by `block_count` new valid blocks at
/// the hash rate that the difficulty there implies. With no blocks it is an earlier state of `base`.
///
/// # Panics
///
/// Panics if `fork_height` is above the tip of `base`.
pub fn build_branch(base: &Prover, fork_height: u64, block_count: u64, seed: u64) -> Arc<Prover> {
    let mut chain = MemoryChain::fork(base.view().clone(), fork_height).expect("fork_height is on the chain");
    let fork_time = chain.state().tip().header.timestamp;
    let hash_rate = chain.consensus().compute_difficulty(fork_height + 1, fork_time) as f64;
    let mut model = BlockTimeModel::new(seed, fork_time);
    let mut transactions = vec![Transaction(format!("branch seed={seed}").into_bytes())];
    for _ in 0..block_count {
        let timestamp = model.draw_timestamp(chain.consensus(), &chain.state().tip().header, hash_rate);
        chain.mine_block(timestamp, std::mem::take(&mut transactions));
    }
    build_prover(chain)
}

/// Returns the state of a client that adopted the tip of `prover` with all its work shown.
pub fn build_stored_chain(prover: &Prover) -> StoredChain {
    StoredChain { proof: prover.proof().clone(), shown_work: prover.tip().work }
}
