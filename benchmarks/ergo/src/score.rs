//! Checks the best-argument score against Ergo's `best_arg` at constant difficulty.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{ChainView, Consensus, MemoryChain, Parameters, Transaction};
use superblock_proof::{Prover, compare_proofs};

use crate::ergo;

const SEED_COUNT: u64 = 2000;
/// Each part of a fork has up to `2^MAXIMUM_LENGTH_BITS` blocks.
const MAXIMUM_LENGTH_BITS: u32 = 15;

/// Mines a random number of blocks exactly on schedule, so that the difficulty never changes.
fn mine_blocks(mut chain: MemoryChain, random: &mut StdRng) -> Arc<MemoryChain> {
    let maximum_count = 1u64 << random.random_range(0..=MAXIMUM_LENGTH_BITS);
    let block_interval = chain.consensus().parameters().block_interval;
    let mut transactions = vec![Transaction(random.random::<[u8; 8]>().to_vec())];
    for _ in 0..random.random_range(1..=maximum_count) {
        let timestamp = chain.state().tip().header.timestamp + block_interval;
        chain.mine_block(timestamp, std::mem::take(&mut transactions));
    }
    Arc::new(chain)
}

/// Scores both branches of seeded forks. Ours counts hashes and Ergo's counts blocks, so they must
/// differ by exactly the difficulty, also where that is above the network's minimum.
pub fn compare_scores() -> Result<()> {
    let mut levels = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let minimum_difficulty = random.random_range(1..=3);
        let difficulty = minimum_difficulty << random.random_range(0..=2);
        let consensus = Consensus::new(Parameters {
            minimum_difficulty,
            initial_difficulty: difficulty,
            m: [1, 3, 6, 15, 40][random.random_range(0..5)],
            ..Parameters::default()
        })?;
        let base = mine_blocks(MemoryChain::new(consensus.clone()), &mut random);
        let mut build_prover = || -> Result<_> {
            Ok(Prover::new(mine_blocks(MemoryChain::fork(base.clone(), base.tip_height())?, &mut random))?)
        };
        let mut provers = [build_prover()?, build_prover()?];
        provers.sort_by_key(|prover| prover.tip().work);
        let [rival, leader] = provers.each_ref().map(Prover::proof);
        let comparison = compare_proofs(&consensus, leader, rival);
        for (proof, score) in [(leader, comparison.leader), (rival, comparison.rival)] {
            let expected_weight =
                ergo::compute_score(&consensus, proof, comparison.fork_point.height)? * difficulty;
            ensure!(
                score.weight == expected_weight,
                "seed {seed}: {score:?}, expected weight {expected_weight}"
            );
            levels.insert(score.level);
        }
    }
    println!("All {} scores equal best_arg. Their best levels: {levels:?}.\n", 2 * SEED_COUNT);
    Ok(())
}
