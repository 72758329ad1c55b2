//! Hostile chains that are built step by step, with no hash budget.

use std::sync::Arc;

use superblock_chain::{ChainView, Consensus, Header, Level, MemoryChain, ReadError, Transaction, Work};

use super::{context::Fork, miner::Miner, spliced_forks::splice_blocks, spliced_view::SplicedView};

/// Honest blocks up to a fork point, followed by unmined and mined ones.
/// [`super::Adversary::from_chain`] serves it.
#[derive(Clone)]
pub struct ForgedChain {
    pub(super) miner: Miner,
    pub(super) fork_height: u64,
    /// The blocks of the history tree up to `fork_height`, if they are not the honest ones.
    history: Option<Arc<dyn ChainView>>,
    /// The blocks to skip after the next unmined block.
    skipped_depth: u64,
    expected_hash_count: Work,
}

impl ForgedChain {
    /// Starts after the block of `honest` at `fork_height`. With `skips_interlink`, the interlinks after
    /// the first unmined block omit every block between it and the highest superblock. The history has them.
    pub fn new(
        honest: Arc<dyn ChainView>,
        fork_height: u64,
        skips_interlink: bool,
    ) -> Result<Self, ReadError> {
        Self::with_skipped_depth(honest, fork_height, if skips_interlink { fork_height } else { 0 }, 0)
    }

    /// Like [`Self::new`], with interlinks that omit only the newest `skipped_depth` honest blocks.
    /// `seed` selects the fork.
    pub fn with_skipped_depth(
        honest: Arc<dyn ChainView>,
        fork_height: u64,
        skipped_depth: u64,
        seed: u64,
    ) -> Result<Self, ReadError> {
        let miner = Miner::new(MemoryChain::fork(honest, fork_height)?, u64::MAX, 0, seed);
        Ok(Self { miner, fork_height, history: None, skipped_depth, expected_hash_count: 0 })
    }

    /// Starts after the block of `honest` at `fork_height`, with the honest interlink and a history
    /// in which a mined block with `payment` replaces the one at `payment_height`.
    pub fn with_forged_history(
        honest: Arc<dyn ChainView>,
        fork_height: u64,
        payment_height: u64,
        payment: Transaction,
        seed: u64,
    ) -> Result<Self, ReadError> {
        let mut forged = Self::with_skipped_depth(honest.clone(), payment_height - 1, 0, seed)?;
        forged.add_transaction(payment);
        forged.mine_blocks(1, 1);
        splice_blocks(&mut forged.miner, &*honest, fork_height)?;
        let history: Arc<dyn ChainView> = Arc::new(forged.miner.chain.clone());
        forged.miner.switch_chain(SplicedView::new(honest, u64::MAX, history.clone()), fork_height)?;
        Ok(Self { history: Some(history), fork_height, expected_hash_count: 0, ..forged })
    }

    /// Returns the rules of the chain.
    pub fn consensus(&self) -> &Consensus {
        self.miner.consensus()
    }

    /// Returns the difficulty that the next block needs to be valid.
    pub fn compute_next_difficulty(&self) -> Work {
        self.miner.compute_next_difficulty()
    }

    /// Returns the last block's header.
    pub fn tip(&self) -> Header {
        self.miner.tip()
    }

    /// Returns the expected cost of the blocks that were mined after the fork point.
    pub fn get_expected_hash_count(&self) -> Work {
        self.expected_hash_count
    }

    /// Adds `transaction` to the next block.
    pub fn add_transaction(&mut self, transaction: Transaction) {
        self.miner.transactions.push(transaction);
    }

    /// Appends `block_count` unmined blocks, `step_seconds` apart. Each commits to the cumulative
    /// work `work`, or with `None` to the work that a valid block would.
    pub fn append_padding(&mut self, block_count: u64, step_seconds: u64, work: Option<Work>) {
        for _ in 0..block_count {
            let valid_work = self.tip().work + self.miner.compute_next_difficulty();
            self.miner.pad_to_work(work.unwrap_or(valid_work), step_seconds);
            if let depth @ 1.. = std::mem::take(&mut self.skipped_depth) {
                let base = SplicedView::with_skipped_depth(Arc::new(self.miner.chain.clone()), depth);
                self.miner.switch_chain(base, self.tip().height).expect("a chain in memory has its tip");
            }
        }
    }

    /// Mines `block_count` blocks, `step_seconds` apart, and returns their work.
    pub fn mine_blocks(&mut self, block_count: u64, step_seconds: u64) -> Work {
        let start_work = self.tip().work;
        for _ in 0..block_count {
            self.miner.solve_metered(self.miner.build_template(self.tip().timestamp + step_seconds));
        }
        self.expected_hash_count += self.tip().work - start_work;
        self.tip().work - start_work
    }

    /// Mines `block_count` blocks of at least `level`, one block interval apart.
    pub fn mine_superblocks(&mut self, block_count: u64, level: Level) {
        for _ in 0..block_count {
            let level_work = self.miner.consensus().compute_level_work(level);
            self.expected_hash_count += level_work.max(self.miner.compute_next_difficulty());
            self.miner.mine_block_of_level(level..=Level::MAX);
        }
    }
}

impl From<ForgedChain> for Fork {
    fn from(ForgedChain { mut miner, fork_height, history, .. }: ForgedChain) -> Self {
        miner.meter.budget = miner.meter.spent_count;
        let fork = Self::from(miner);
        let history = history.map(|older| SplicedView::new(older, fork_height, fork.chain.clone()) as _);
        Self { history, ..fork }
    }
}
