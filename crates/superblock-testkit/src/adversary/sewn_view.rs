//! A view whose interlinks and history tree lead to different blocks.

use std::sync::Arc;

use superblock_chain::{
    BlockRecord, ChainView, Consensus, Hash, ReadError, Transaction, history::NodePosition,
};

/// The blocks of `older` up to `last_older_height`, then those of `newer`, with the history tree of
/// `newer`. Each block keeps the interlink that it has in its own chain.
pub(super) struct SewnView {
    older: Arc<dyn ChainView>,
    last_older_height: u64,
    newer: Arc<dyn ChainView>,
    /// An interlink omits the entries among this many preceding blocks, except the highest superblock.
    skipped_depth: u64,
}

impl SewnView {
    pub fn new(older: Arc<dyn ChainView>, last_older_height: u64, newer: Arc<dyn ChainView>) -> Arc<Self> {
        Arc::new(Self { older, last_older_height, newer, skipped_depth: 0 })
    }

    /// Returns `base` with interlinks that skip its newest `skipped_depth` blocks.
    pub fn with_skipped_depth(base: Arc<dyn ChainView>, skipped_depth: u64) -> Arc<Self> {
        Arc::new(Self { older: base.clone(), last_older_height: u64::MAX, newer: base, skipped_depth })
    }

    fn select_chain(&self, height: u64) -> &dyn ChainView {
        if height <= self.last_older_height { &*self.older } else { &*self.newer }
    }
}

impl ChainView for SewnView {
    fn consensus(&self) -> &Consensus {
        self.newer.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.newer.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        self.select_chain(height).read_record(height)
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
        let mut records = self.select_chain(height).read_interlink(height)?;
        let skipped = records.iter().take_while(|record| record.header.height + self.skipped_depth >= height);
        records.drain(..skipped.count().min(records.len().saturating_sub(2)));
        Ok(records)
    }
}
