//! Tests of the consensus rules.

mod commitments;
mod difficulty;
mod pair_check;
mod payload;
mod puzzle;
mod validation;
mod view;

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Consensus, MemoryChain, Parameters, Work};

const MAXIMUM_DIFFICULTY: Work = 1 << 87;

fn create_consensus(initial_difficulty: Work, minimum_difficulty: Work, half_life: u64) -> Consensus {
    Consensus::new(Parameters { initial_difficulty, minimum_difficulty, half_life, ..Parameters::default() })
        .unwrap()
}

fn create_chain() -> MemoryChain {
    MemoryChain::new(create_consensus(16, 2, 288))
}

fn extend_chain(mut chain: MemoryChain, block_count: u64, seed: u64) -> MemoryChain {
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..block_count {
        chain.mine_block(chain.state().tip().header.timestamp + rng.random_range(1..120), Vec::new());
    }
    chain
}
