//! Seeded valid chains in memory.

use std::sync::Arc;

use superblock_chain::{ChainView, MemoryChain, Transaction, Work};
use superblock_client_core::sync::StoredChain;
use superblock_proof::Prover;

use crate::{
    adversary::{Adversary, AdversaryOptions, Fault, ForgedChain, Strategy},
    generator::{BlockTimeModel, HistoryOptions, HistoryPlan},
};

/// The Unix time of the tip of every simulated history.
pub const HISTORY_END_TIME: u64 = 1_800_000_000;

/// The `expect` message for a read from a chain in memory.
pub const READABLE: &str = "a chain in memory has every block up to its tip";

/// Returns the prover of a chain in memory.
pub fn build_prover(chain: impl ChainView + 'static) -> Arc<Prover> {
    Arc::new(Prover::new(Arc::new(chain)).expect(READABLE))
}

/// Returns the options of a history with the default parameters and the default, varying hash rate.
pub fn build_history_options(block_count: u64, seed: u64) -> HistoryOptions {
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

/// Returns a fork of `honest`, `depth` blocks deep, that has one mined block and commits to `work_ratio`
/// times the honest work after the fork point.
///
/// # Panics
///
/// Panics if `depth` exceeds the height of `honest`.
pub fn build_false_claim(honest: &Prover, depth: u64, work_ratio: f64) -> Arc<Prover> {
    let fork = honest.view().read_record(honest.tip().height - depth).expect(READABLE).header;
    let work = fork.work + ((honest.tip().work - fork.work) as f64 * work_ratio) as Work;
    let consensus = honest.view().consensus();
    let mut chain = ForgedChain::new(honest.view().clone(), fork.height, false).expect(READABLE);
    chain.append_padding((depth / 2).min(300), consensus.maximum_timestamp_step(), Some(work));
    chain.mine_blocks(1, consensus.parameters().block_interval);
    build_forged_prover(honest, chain)
}

/// Returns two tips that share a fork of `honest`, `depth` blocks deep, whose unmined blocks commit to twice the
/// honest work. They then race each other with about 40 blocks of the lowest difficulty.
pub fn build_forged_race(honest: &Prover, depth: u64) -> [Arc<Prover>; 2] {
    let mut base =
        ForgedChain::new(honest.view().clone(), honest.tip().height - depth, false).expect(READABLE);
    base.append_padding(400, honest.view().consensus().maximum_timestamp_step(), Some(2 * honest.tip().work));
    base.mine_blocks(40, 60);
    [(40, 60), (38, 61)].map(|(block_count, step_seconds)| {
        let mut chain = base.clone();
        chain.mine_blocks(block_count, step_seconds);
        build_forged_prover(honest, chain)
    })
}

fn build_forged_prover(honest: &Prover, chain: ForgedChain) -> Arc<Prover> {
    let options =
        AdversaryOptions { fault: Some(Fault::None), ..AdversaryOptions::new(Strategy::InflatedWork, 0) };
    let adversary = Adversary::from_chain(options, honest.view().clone(), chain).expect(READABLE);
    Arc::new(Prover::new(adversary.prover().view().clone()).expect(READABLE))
}

/// Returns the state of a client that adopted the tip of `prover` with all its work shown.
pub fn build_stored_chain(prover: &Prover) -> StoredChain {
    StoredChain {
        shown_work: prover.tip().work,
        ..StoredChain::new(prover.view().consensus(), prover.proof().clone())
    }
}
