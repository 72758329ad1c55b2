//! Derives a network's genesis block from a history's end time, and mines that history.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use superblock_chain::{
    BlockTemplate, ChainState, ConnectedBlock, Consensus, Header, Level, MemoryChain, ParameterError,
    Parameters, Transaction, Work, payload,
};

use super::{BlockTimeModel, HashRateSchedule, ScheduleError, transactions::build_transactions};

/// The longest history. It takes about 20 minutes to mine.
const MAXIMUM_BLOCK_COUNT: u64 = 400_000_000;

/// Returns the system clock as Unix time in seconds.
pub fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// Describes a history. Equal options with an `end_time` give the same blocks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HistoryOptions {
    /// The number of blocks after genesis, which is the tip's height.
    pub block_count: u64,
    /// Seeds the block times and the transactions.
    pub seed: u64,
    /// The tip's Unix time in seconds; the current time when `None`.
    pub end_time: Option<u64>,
    /// The hash rate over the history.
    pub schedule: HashRateSchedule,
    /// The network parameters. The plan replaces `genesis_timestamp` and `initial_difficulty`, and
    /// halves `block_interval` while the history would begin before 1970.
    pub parameters: Parameters,
}

impl HistoryOptions {
    /// Returns a history that ends now, with the default schedule and parameters.
    pub fn new(block_count: u64, seed: u64) -> Self {
        let (schedule, parameters) = Default::default();
        Self { block_count, seed, end_time: None, schedule, parameters }
    }

    /// Returns the timestamps of heights 1 to `block_count`. They do not depend on any hash.
    fn draw_timestamps(&self, consensus: &Consensus) -> impl Iterator<Item = u64> {
        let mut parent = consensus.genesis().header;
        let mut model = BlockTimeModel::new(self.seed, parent.timestamp);
        (1..=self.block_count).map(move |height| {
            let hash_rate = self.schedule.compute_hash_rate(height, self.block_count);
            let timestamp = model.draw_timestamp(consensus, &parent, hash_rate);
            parent = Header { height, timestamp, ..parent };
            timestamp
        })
    }
}

/// [`HistoryOptions`] describe no valid history.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum PlanError {
    #[error(transparent)]
    Schedule(#[from] ScheduleError),
    #[error(transparent)]
    Parameter(#[from] ParameterError),
    #[error("block count is {block_count}, expected at most {MAXIMUM_BLOCK_COUNT}")]
    BlockCount { block_count: u64 },
    #[error("{block_count} blocks do not fit between 1970 and the end time {end_time}")]
    EndTime { block_count: u64, end_time: u64 },
}

/// One mined block of a history.
#[derive(Clone, Debug)]
pub struct GeneratedBlock {
    /// The block's record and history nodes.
    pub block: ConnectedBlock,
    /// The block's payload.
    pub transactions: Vec<Transaction>,
    /// The solved template.
    template: BlockTemplate,
}

/// [`HistoryOptions`] with the network whose history ends at the requested time.
#[derive(Clone, Debug)]
pub struct HistoryPlan {
    options: HistoryOptions,
    consensus: Consensus,
}

impl HistoryPlan {
    /// Validates `options` and draws the block times once, to date the genesis block.
    pub fn new(options: HistoryOptions) -> Result<Self, PlanError> {
        let block_count = options.block_count;
        if block_count > MAXIMUM_BLOCK_COUNT {
            return Err(PlanError::BlockCount { block_count });
        }
        options.schedule.check_ranges()?;
        let end_time = options.end_time.unwrap_or_else(get_unix_time);
        let mut parameters = Parameters { genesis_timestamp: 0, ..options.parameters.clone() };
        let initial_hash_rate = options.schedule.compute_hash_rate(0, block_count);
        parameters.initial_difficulty = parameters.minimum_difficulty.max(initial_hash_rate.round() as Work);
        loop {
            // Difficulty depends on the time since genesis, so the duration is independent of its date.
            let duration = options.draw_timestamps(&Consensus::new(parameters.clone())?).last().unwrap_or(0);
            if let Some(genesis_timestamp) = end_time.checked_sub(duration) {
                let consensus = Consensus::new(Parameters { genesis_timestamp, ..parameters })?;
                return Ok(Self { options, consensus });
            }
            parameters.block_interval /= 2;
            if parameters.block_interval < 2 {
                return Err(PlanError::EndTime { block_count, end_time });
            }
        }
    }

    /// Returns the options that this plan was made from.
    pub fn options(&self) -> &HistoryOptions {
        &self.options
    }

    /// Returns the network's rules.
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    /// Mines the blocks after genesis, lazily.
    ///
    /// `is_kept` receives the height and level of each solution. A solution that it rejects is
    /// orphaned and the height is mined again, which models superblock suppression.
    pub fn mine_blocks(
        &self,
        mut is_kept: impl FnMut(u64, Level) -> bool,
    ) -> impl Iterator<Item = GeneratedBlock> {
        let mut state = ChainState::new(self.consensus.clone());
        self.options.draw_timestamps(&self.consensus).zip(1..).map(move |(timestamp, height)| {
            let transactions = build_transactions(self.options.seed, height, self.options.block_count);
            let mut template = state.build_template(timestamp, payload::compute_root(&transactions));
            let difficulty = template.header.work - state.tip().header.work;
            let hash = template
                .find_nonce(0..u64::MAX, |hash| {
                    hash.meets_difficulty(difficulty) && is_kept(height, self.consensus.compute_level(hash))
                })
                .expect("searching 2^64 nonces takes centuries");
            GeneratedBlock { block: state.connect_unchecked(&template, hash), transactions, template }
        })
    }

    /// Mines the history into memory. `is_kept` is as in [`Self::mine_blocks`].
    pub fn build_memory_chain(&self, is_kept: impl FnMut(u64, Level) -> bool) -> MemoryChain {
        let mut chain = MemoryChain::new(self.consensus.clone());
        for generated in self.mine_blocks(is_kept) {
            chain.append_unchecked(&generated.template, generated.transactions);
        }
        chain
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::ChainView;

    use super::*;
    use crate::generator::build_payment;

    const END_TIME: u64 = 1_800_000_000;

    fn build_options(block_count: u64, seed: u64) -> HistoryOptions {
        HistoryOptions { end_time: Some(END_TIME), ..HistoryOptions::new(block_count, seed) }
    }

    fn build_chain(options: HistoryOptions) -> MemoryChain {
        HistoryPlan::new(options).unwrap().build_memory_chain(|_, _| true)
    }

    #[test]
    fn history_passes_full_validation_and_ends_on_time() {
        for block_count in [0, 1, 5000] {
            let chain = build_chain(build_options(block_count, 1));
            let mut state = ChainState::new(chain.consensus().clone());
            for height in 1..=block_count {
                let record = chain.read_record(height).unwrap();
                state.connect_header(&record.to_compact_header(), Some(record.hash)).unwrap();
                payload::check_payload(&chain.read_transactions(height).unwrap(), record.payload_root)
                    .unwrap();
            }
            assert_eq!(state.tip().header.timestamp, END_TIME);
        }
    }

    #[test]
    fn seed_and_end_time_determine_the_tip() {
        let compute_tip = |seed| build_chain(build_options(500, seed)).read_tip().unwrap().hash;
        assert_eq!(compute_tip(1), compute_tip(1));
        assert_ne!(compute_tip(1), compute_tip(2));
    }

    #[test]
    fn payments_are_derivable_from_seed_and_height() {
        let chain = build_chain(build_options(1000, 7));
        let find_payment =
            |height| chain.find_transaction(&build_payment(7, height, 0).compute_id()).unwrap();
        assert_eq!([100, 101, 977, 1000].map(find_payment), [Some(100), None, Some(977), Some(1000)]);
    }

    #[test]
    fn difficulty_follows_a_hundredfold_rise_and_fall() {
        let schedule = "0.3:4,0.3:400,0.6:400,0.6:4".parse().unwrap();
        let chain = build_chain(HistoryOptions { schedule, ..build_options(20_000, 3) });
        for (height, expected_range) in [(5900, 3..=5), (11_900, 340..=460), (20_000, 3..=5)] {
            let difficulty = chain.consensus().compute_block_work(&chain.read_record(height).unwrap().header);
            assert!(expected_range.contains(&difficulty), "difficulty {difficulty} at height {height}");
        }
    }

    #[test]
    fn rejected_solutions_are_orphaned() {
        let plan = HistoryPlan::new(build_options(2000, 1)).unwrap();
        let levels = plan.mine_blocks(|_, level| level < 6);
        let levels = levels.map(|generated| plan.consensus().compute_level(&generated.block.record.hash));
        assert_eq!(levels.max(), Some(5));
    }

    #[test]
    fn block_interval_shrinks_until_the_history_fits_after_1970() {
        let build_plan = |end_time| {
            HistoryPlan::new(HistoryOptions { end_time: Some(end_time), ..HistoryOptions::new(10_000, 1) })
        };
        assert_eq!(build_plan(400_000).unwrap().consensus().parameters().block_interval, 30);
        assert_eq!(build_plan(5000).unwrap_err(), PlanError::EndTime { block_count: 10_000, end_time: 5000 });
    }
}
