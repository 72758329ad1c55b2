//! The forgeries among which the adversary searches.

use std::sync::Arc;

use rand::{Rng, seq::IndexedRandom};
use serde::Serialize;
use superblock_chain::{ChainView, Level, ReadError, Transaction, Work};
use superblock_testkit::{
    adversary::{ForgedChain, count_future_steps},
    client_state::OFFLINE_BLOCK_COUNT,
};

/// A group of plans. All but the last add one technique to plain mining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, strum::Display, strum::VariantArray)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Technique {
    Timestamps,
    UnminedPadding,
    InflatedWork,
    SuperblockGrinding,
    ForgedHistory,
    Combined,
}

/// Where the forged payment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
enum PaymentPosition {
    /// In a block that replaces an honest one in the history, this far below the fork point.
    History(u64),
    /// In the first block of the first stage.
    BeforePadding,
    /// In the first steady block of the last stage.
    AfterPadding,
}

/// One forgery. Its parts are appended in the order of the fields.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub(super) struct Plan {
    fork_depth: u64,
    skipped_depth: u64,
    payment_position: PaymentPosition,
    /// Unmined blocks with maximal timestamp steps.
    padding_count: u64,
    /// Mined blocks with maximal timestamp steps.
    late_count: u64,
    /// The work that unmined blocks add, as a multiple of the hashes of the following blocks.
    inflation: f64,
    /// The number of unmined blocks among which that work is divided.
    inflation_part_count: u64,
    /// If above 0, each part is followed by its share of 2m blocks of this many levels above their difficulty.
    extra_level_count: Level,
    /// Mined blocks at the block interval.
    steady_count: u64,
    /// The phone syncs after each stage. A later stage repeats the parts from `inflation` on.
    stage_count: u64,
}

pub(super) fn create_payment() -> Transaction {
    Transaction(b"a payment that the network never mined".to_vec())
}

impl Plan {
    pub fn draw(technique: Technique, honest: &dyn ChainView, random: &mut impl Rng) -> Self {
        use Technique::*;
        let consensus = honest.consensus();
        let mut uses = |used| technique == used || (technique == Combined && random.random_bool(0.5));
        let [has_timestamps, has_padding, has_inflation, has_grinding, has_history] =
            [Timestamps, UnminedPadding, InflatedWork, SuperblockGrinding, ForgedHistory].map(&mut uses);
        let has_inflation = has_inflation || has_grinding;
        let inflation = if has_inflation { 2f64.powf(random.random_range(-1.5..3.5)) } else { 0.0 };
        let mut choose = |is_used: bool, values: &[u64]| {
            if is_used { *values.choose(random).expect("each list has a value") } else { 0 }
        };
        let k = consensus.suffix_length();
        let fork_depth = choose(true, &[0, 0, 0, 1, k, 1440, OFFLINE_BLOCK_COUNT]);
        let step_count = count_future_steps(consensus) + fork_depth / 10;
        let step_counts = [1, 4, 16, k + 1, step_count / 2, step_count];
        let padding_count = choose(has_padding, &step_counts);
        let late_count = choose(has_timestamps, &step_counts).min(step_count - padding_count.min(step_count));
        let has_unmined_block = has_padding || has_inflation;
        let payment_position = match choose(has_history, &[1, 100, 2000]) {
            0 if choose(true, &[0, 1]) == 1 => PaymentPosition::BeforePadding,
            0 => PaymentPosition::AfterPadding,
            depth => PaymentPosition::History(depth),
        };
        let may_skip = has_unmined_block && !has_history;
        let skipped_depth = choose(may_skip, &[0, 0, 100, 2000, honest.tip_height()]);
        Self {
            fork_depth,
            skipped_depth,
            payment_position,
            padding_count,
            late_count,
            inflation,
            inflation_part_count: choose(has_inflation, &[1, 3, 15]),
            extra_level_count: choose(has_grinding, &[1, 2, 3, 4, 5]) as Level,
            steady_count: choose(true, &[1, 8, k / 2, k + 1, 3 * k / 2, 2 * k, 3 * k, 6 * k, 16 * k, 32 * k]),
            stage_count: choose(true, &[1, 1, 2, 3]),
        }
    }

    /// Returns this plan with about a quarter of its parts taken from `other`.
    pub fn apply_crossover(mut self, other: Self, random: &mut impl Rng) -> Self {
        let factor = random.random_range(0.7..1.4);
        for part in (0..8).filter(|_| random.random_bool(0.25)) {
            match part {
                0 => self.fork_depth = other.fork_depth,
                1 => self.padding_count = other.padding_count,
                6 => {
                    (self.skipped_depth, self.payment_position) =
                        (other.skipped_depth, other.payment_position)
                }
                2 => self.late_count = other.late_count,
                3 => self.inflation *= factor,
                4 => {
                    (self.inflation_part_count, self.extra_level_count) =
                        (other.inflation_part_count, other.extra_level_count)
                }
                5 => self.steady_count = other.steady_count,
                _ => self.stage_count = other.stage_count,
            }
        }
        self
    }

    /// Returns the chain after each stage.
    pub fn mine_stages(&self, honest: &Arc<dyn ChainView>, seed: u64) -> Result<Vec<ForgedChain>, ReadError> {
        let fork_height = honest.tip_height() - self.fork_depth;
        let mut chain = match self.payment_position {
            PaymentPosition::History(depth) => ForgedChain::with_forged_history(
                honest.clone(),
                fork_height,
                fork_height - depth,
                create_payment(),
                seed,
            )?,
            _ => ForgedChain::with_skipped_depth(honest.clone(), fork_height, self.skipped_depth, seed)?,
        };
        let long_step = honest.consensus().maximum_timestamp_step();
        let mut stages = Vec::new();
        for stage in 1..=self.stage_count {
            let is_last = stage == self.stage_count;
            if stage == 1 && self.payment_position == PaymentPosition::BeforePadding {
                chain.add_transaction(create_payment());
                chain.mine_blocks(1, long_step);
            }
            if stage == 1 {
                chain.append_padding(self.padding_count, long_step, None);
                chain.mine_blocks(self.late_count, long_step);
            }
            self.append_inflation(&mut chain);
            if is_last && self.payment_position == PaymentPosition::AfterPadding {
                chain.add_transaction(create_payment());
            }
            chain.mine_blocks(self.steady_count, honest.consensus().parameters().block_interval);
            stages.push(chain.clone());
        }
        Ok(stages)
    }

    fn append_inflation(&self, chain: &mut ForgedChain) {
        let parameters = chain.consensus().parameters().clone();
        let difficulty = chain.compute_next_difficulty();
        let level = (difficulty / parameters.minimum_difficulty).ilog2() as Level + self.extra_level_count;
        let superblock_count = if self.extra_level_count > 0 { 2 * u64::from(parameters.m) } else { 0 };
        let hash_count = Work::from(self.steady_count) * difficulty
            + Work::from(superblock_count) * chain.consensus().compute_level_work(level);
        for _ in 0..self.inflation_part_count {
            let work = (hash_count as f64 * self.inflation / self.inflation_part_count as f64) as Work;
            let valid_work = chain.tip().work + 2 * chain.compute_next_difficulty();
            chain.append_padding(1, parameters.block_interval, Some(valid_work.max(chain.tip().work + work)));
            chain.mine_superblocks(superblock_count / self.inflation_part_count, level);
        }
    }
}
