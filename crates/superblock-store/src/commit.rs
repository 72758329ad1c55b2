//! One change of the chain, as the log stores it.

use serde::{Deserialize, Serialize};
use superblock_chain::{Hash, Work};

use crate::Block;

/// Replaces all blocks from `first_height` on with `blocks`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Commit {
    pub(crate) first_height: u64,
    /// The hash of the last block that is kept.
    pub(crate) parent_hash: Hash,
    pub(crate) blocks: Vec<Block>,
    /// The work of the resulting tip. It follows a commit without blocks in its frame, where
    /// releases before 0.4 neither write nor read it.
    #[serde(skip)]
    pub(crate) tip_work: Option<Work>,
}

impl Commit {
    /// Returns whether this leaves a chain without gaps when applied to the blocks below `end_height`.
    pub(crate) fn is_well_formed(&self, end_height: u64) -> bool {
        let is_complete = |(block, height): (&Block, u64)| {
            block.height() == height && block.connected.inner_nodes.len() == height.trailing_ones() as usize
        };
        self.first_height <= end_height
            && (self.first_height > 0 || !self.blocks.is_empty())
            && self.blocks.iter().zip(self.first_height..).all(is_complete)
    }
}
