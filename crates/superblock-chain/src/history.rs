//! The history tree: a Merkle mountain range over the hashes of all earlier blocks.
//!
//! The root folds the peaks from oldest to newest, so an append costs two hashes on average.

use std::ops::Range;

use smallvec::SmallVec;

use crate::{Hash, hash::Domain};

/// The inner nodes that one leaf completes, by ascending depth.
pub type InnerNodes = SmallVec<[Hash; 3]>;

/// A complete subtree over the leaves from `index << depth` up to `(index + 1) << depth`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodePosition {
    /// The subtree's height; 0 for a leaf, whose value is the block hash.
    pub depth: u32,
    /// The index among the subtrees of that depth.
    pub index: u64,
}

impl NodePosition {
    /// Returns the leaf of the block at `height`.
    pub fn from_height(height: u64) -> Self {
        Self { depth: 0, index: height }
    }

    /// Returns the height of the block that completes this subtree.
    pub fn get_last_height(self) -> u64 {
        ((self.index + 1) << self.depth) - 1
    }

    /// Returns the index among all inner nodes in order of completion, or `None` for a leaf.
    pub fn get_inner_index(self) -> Option<u64> {
        Some(count_inner_nodes(self.get_last_height()) + u64::from(self.depth.checked_sub(1)?))
    }
}

/// Returns the number of inner nodes in a tree of `leaf_count` leaves.
pub fn count_inner_nodes(leaf_count: u64) -> u64 {
    leaf_count - u64::from(leaf_count.count_ones())
}

/// Returns the fewest complete subtrees that cover `leaves`, from oldest to newest.
pub fn cover_range(mut leaves: Range<u64>) -> impl Iterator<Item = NodePosition> {
    std::iter::from_fn(move || {
        let length = leaves.end.checked_sub(leaves.start)?;
        let depth = length.checked_ilog2()?.min(leaves.start.trailing_zeros());
        let position = NodePosition { depth, index: leaves.start >> depth };
        leaves.start += 1 << depth;
        Some(position)
    })
}

/// The peaks of a history tree, which suffice to append to it and to compute its root.
#[derive(Clone, Debug, Default)]
pub struct Accumulator {
    leaf_count: u64,
    peaks: Vec<Hash>,
    /// `folds[i]` is the root over `peaks[..=i]`. Missing elements are computed on demand.
    folds: Vec<Hash>,
}

impl Accumulator {
    /// Returns the number of leaves.
    pub fn leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Returns the roots of the complete subtrees, from oldest to newest.
    pub fn peaks(&self) -> &[Hash] {
        &self.peaks
    }

    /// Appends a subtree of `2^depth` leaves and returns the inner nodes that this completes.
    ///
    /// The leaf count must be a multiple of `2^depth`, as [`cover_range`] guarantees.
    pub fn append_subtree(&mut self, depth: u32, mut node: Hash) -> InnerNodes {
        let kept_count = self.peaks.len() - (self.leaf_count >> depth).trailing_ones() as usize;
        let mut inner_nodes = InnerNodes::new();
        for left in self.peaks.drain(kept_count..).rev() {
            node = Hash::compute(Domain::HistoryNode, &[&left.0, &node.0]);
            inner_nodes.push(node);
        }
        self.folds.truncate(kept_count);
        self.peaks.push(node);
        self.leaf_count += 1 << depth;
        inner_nodes
    }

    /// Returns the root, which is zero for an empty tree.
    pub fn compute_root(&mut self) -> Hash {
        let mut root = self.folds.last().copied().unwrap_or(Hash::ZERO);
        for peak in &self.peaks[self.folds.len()..] {
            root = Hash::compute(Domain::HistoryPeak, &[&root.0, &peak.0]);
            self.folds.push(root);
        }
        root
    }
}
