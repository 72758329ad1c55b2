//! Read access to one chain.

use std::sync::Arc;

use crate::{
    BlockRecord, Consensus, Hash, SealedHeader, Transaction, Work,
    history::NodePosition,
    interlink::{InterlinkEntry, Witness},
    payload::PayloadTree,
};

impl BlockRecord {
    /// Returns the entry that points to this block.
    pub fn to_interlink_entry(&self, consensus: &Consensus) -> InterlinkEntry {
        InterlinkEntry { hash: self.hash, level: consensus.compute_level(&self.hash) }
    }
}

/// A chain could not be read.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum ReadError {
    #[error("height {height} is above the tip at height {tip_height}")]
    AboveTip { height: u64, tip_height: u64 },
    #[error("stored data for height {height} is corrupt: {cause}")]
    Corrupt { height: u64, cause: String },
}

/// An immutable chain from genesis to a tip.
pub trait ChainView: Send + Sync {
    /// Returns the rules of this chain's network.
    fn consensus(&self) -> &Consensus;

    /// Returns the height of the tip.
    fn tip_height(&self) -> u64;

    /// Returns the block at `height`.
    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError>;

    /// Returns a node of the tree over all block hashes, the tip's included.
    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError>;

    /// Returns the transactions of the block at `height`.
    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError>;

    /// Returns the height of the oldest block that contains the transaction with `id`.
    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError>;

    /// Announces reads of the nodes at `positions`, so that their cache misses can overlap. A leaf
    /// stands for its block's record. It has no effect on any result.
    fn preload_nodes(&self, _positions: &mut dyn Iterator<Item = NodePosition>) {}

    /// Returns the hash and the `higher_level_height` of the block at `height`.
    fn read_link(&self, height: u64) -> Result<(Hash, u64), ReadError> {
        self.read_record(height).map(|record| (record.hash, record.higher_level_height))
    }

    /// Returns the tree of the transactions of the block at `height`.
    fn read_payload_tree(&self, height: u64) -> Result<Arc<PayloadTree>, ReadError> {
        Ok(Arc::new(PayloadTree::new(&self.read_transactions(height)?)))
    }

    /// Returns the tip.
    fn read_tip(&self) -> Result<BlockRecord, ReadError> {
        self.read_record(self.tip_height())
    }

    /// Returns the blocks in the interlink of a block at `height`, from its parent to genesis.
    /// `height` may be one above the tip.
    fn read_interlink(&self, height: u64) -> Result<Vec<BlockRecord>, ReadError> {
        self.read_partial_interlink(height, 0)
    }

    /// Returns the entries of [`Self::read_interlink`] from `minimum_height` up.
    fn read_partial_interlink(
        &self,
        height: u64,
        minimum_height: u64,
    ) -> Result<Vec<BlockRecord>, ReadError> {
        let mut records = Vec::with_capacity(16);
        let mut next_height = height.checked_sub(1);
        while let Some(height) = next_height.filter(|height| *height >= minimum_height) {
            let record = self.read_record(height)?;
            next_height = (height > 0).then(|| record.higher_level_height.min(height - 1));
            records.push(record);
        }
        Ok(records)
    }

    /// Returns the complete header at `height`.
    fn read_sealed_header(&self, height: u64) -> Result<SealedHeader, ReadError> {
        let record = self.read_record(height)?;
        let interlink = self.read_interlink(height)?;
        let entries = interlink.iter().map(|ancestor| ancestor.to_interlink_entry(self.consensus()));
        Ok(SealedHeader {
            header: record.header,
            interlink_root: Witness::new(record.content_hash).absorb(entries).hash,
        })
    }

    /// Returns [`Self::find_height_by_work`] for each of `works`.
    fn find_heights_by_work(&self, works: &[Work]) -> Result<Vec<u64>, ReadError> {
        works.iter().map(|work| self.find_height_by_work(*work)).collect()
    }

    /// Returns the lowest height whose cumulative work reaches `work`, or else the tip's height.
    fn find_height_by_work(&self, work: Work) -> Result<u64, ReadError> {
        let (mut low, mut high) = (0, self.tip_height());
        while low < high {
            let middle = low.midpoint(high);
            if self.read_record(middle)?.header.work < work {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        Ok(low)
    }
}
