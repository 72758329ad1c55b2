//! Block times of a miner with a given hash rate.

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_chain::{Consensus, Header};

/// A Poisson process whose rate is the hash rate divided by the consensus difficulty.
///
/// Hash rates are in hashes per block interval, so the difficulty converges to the hash rate.
#[derive(Clone, Debug)]
pub struct BlockTimeModel {
    random: Pcg64Mcg,
    start_timestamp: u64,
    /// The miner's clock. Timestamps lag it while the step limit applies.
    elapsed_seconds: f64,
}

impl BlockTimeModel {
    /// Returns the model of a miner that starts at `start_timestamp`, usually its first parent's.
    pub fn new(seed: u64, start_timestamp: u64) -> Self {
        Self { random: Pcg64Mcg::seed_from_u64(seed), start_timestamp, elapsed_seconds: 0.0 }
    }

    /// Returns a valid timestamp for the child of `parent`, mined at the positive `hash_rate`.
    pub fn draw_timestamp(&mut self, consensus: &Consensus, parent: &Header, hash_rate: f64) -> u64 {
        let difficulty = consensus.compute_difficulty(parent.height + 1, parent.timestamp);
        let mean_seconds = consensus.parameters().block_interval as f64 * difficulty as f64 / hash_rate;
        // Unlike `f64::ln`, `libm::log` returns the same bits on every platform.
        self.elapsed_seconds -= mean_seconds * libm::log(1.0 - self.random.random::<f64>());
        let clock = self.start_timestamp.saturating_add(self.elapsed_seconds as u64);
        clock.clamp(parent.timestamp + 1, parent.timestamp + consensus.maximum_timestamp_step())
    }
}
