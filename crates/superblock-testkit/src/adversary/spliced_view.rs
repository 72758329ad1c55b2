//! A view whose interlinks and history tree lead to different blocks.

use std::sync::Arc;

use superblock_chain::{
    BlockRecord, ChainView, Consensus, Hash, ReadError, Transaction, history::NodePosition,
};

/// The blocks of `older` up to `last_older_height`, then those of `newer`, with the history tree of
/// `newer`. Each block keeps the interlink that it has in its own chain.
pub(super) struct SplicedView {
    older: Arc<dyn ChainView>,
    last_older_height: u64,
    newer: Arc<dyn ChainView>,
    /// If set, the interlink continues at this height after the tip.
    skip_height: Option<u64>,
}

impl SplicedView {
    pub fn new(older: Arc<dyn ChainView>, last_older_height: u64, newer: Arc<dyn ChainView>) -> Arc<Self> {
        Arc::new(Self { older, last_older_height, newer, skip_height: None })
    }

    /// Returns `base` with a next interlink that omits the `skipped_depth` blocks before the tip, but
    /// not the highest superblock.
    pub fn with_skipped_depth(base: Arc<dyn ChainView>, skipped_depth: u64) -> Arc<Self> {
        let tip_height = base.tip_height();
        let records = base.read_interlink(tip_height + 1).expect("a chain in memory has its interlink");
        let mut heights = records
            .iter()
            .map(|record| record.header.height)
            .filter(|height| (1..tip_height).contains(height));
        let skip_height =
            heights.clone().find(|height| height + skipped_depth < tip_height).or(heights.next_back());
        Arc::new(Self { older: base.clone(), last_older_height: u64::MAX, newer: base, skip_height })
    }

    fn select_chain(&self, height: u64) -> &dyn ChainView {
        if height <= self.last_older_height { &*self.older } else { &*self.newer }
    }
}

impl ChainView for SplicedView {
    fn consensus(&self) -> &Consensus {
        self.newer.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.newer.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        let record = self.select_chain(height).read_record(height)?;
        let skip_height = self.skip_height.filter(|_| height == self.tip_height());
        Ok(BlockRecord { higher_level_height: skip_height.unwrap_or(record.higher_level_height), ..record })
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.newer.read_history_node(position)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.select_chain(height).read_transactions(height)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.newer.find_transaction(id)
    }

    fn read_interlink(&self, height: u64) -> Result<Vec<BlockRecord>, ReadError> {
        match self.skip_height {
            Some(_) => self.read_partial_interlink(height, 0),
            None => self.select_chain(height).read_interlink(height),
        }
    }
}
