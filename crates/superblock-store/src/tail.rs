//! The unsealed blocks in memory. The collections are persistent, so a clone costs O(1).

use std::ops::Range;

use rpds::{HashTrieMapSync, VectorSync};
use superblock_chain::{Hash, Transaction};

use crate::Block;

/// Consecutive blocks from `first_height` on, with their indexes.
#[derive(Clone, Default)]
pub(crate) struct Tail {
    first_height: u64,
    blocks: VectorSync<Block>,
    block_heights: HashTrieMapSync<Hash, u64>,
    /// The oldest block of the tail that contains each transaction.
    transaction_heights: HashTrieMapSync<Hash, u64>,
}

impl Tail {
    pub(crate) fn new(first_height: u64) -> Self {
        Self { first_height, ..Self::default() }
    }

    pub(crate) fn first_height(&self) -> u64 {
        self.first_height
    }

    /// Returns the height after the last block.
    pub(crate) fn end_height(&self) -> u64 {
        self.first_height + self.blocks.len() as u64
    }

    pub(crate) fn heights(&self) -> Range<u64> {
        self.first_height..self.end_height()
    }

    pub(crate) fn get_block(&self, height: u64) -> Option<&Block> {
        self.blocks.get(usize::try_from(height.checked_sub(self.first_height)?).ok()?)
    }

    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter()
    }

    pub(crate) fn find_height(&self, hash: &Hash) -> Option<u64> {
        self.block_heights.get(hash).copied()
    }

    pub(crate) fn find_transaction(&self, id: &Hash) -> Option<u64> {
        self.transaction_heights.get(id).copied()
    }

    pub(crate) fn push_block(&mut self, block: Block) {
        self.block_heights.insert_mut(block.connected.record.hash, block.height());
        for id in block.transactions.iter().map(Transaction::compute_id) {
            if !self.transaction_heights.contains_key(&id) {
                self.transaction_heights.insert_mut(id, block.height());
            }
        }
        self.blocks.push_back_mut(block);
    }

    /// Removes the blocks from `end_height` on.
    pub(crate) fn truncate(&mut self, end_height: u64) {
        if end_height <= self.first_height {
            *self = Self::new(end_height);
        }
        while let Some(block) = self.blocks.last().filter(|block| block.height() >= end_height) {
            self.block_heights.remove_mut(&block.connected.record.hash);
            for id in block.transactions.iter().map(Transaction::compute_id) {
                if self.transaction_heights.get(&id) == Some(&block.height()) {
                    self.transaction_heights.remove_mut(&id);
                }
            }
            self.blocks.drop_last_mut();
        }
    }
}
