//! The ancestry of the valid blocks that a history names.

use std::collections::HashMap;

use superblock_chain::{BlockReference, Hash};

use crate::recording::{BlockRecord, HeaderId};

/// Consecutive blocks, each the child of the one before.
struct Branch {
    parent: HeaderId,
    hashes: Vec<Hash>,
}

/// A sparse reference chain with the branches that grow from it.
pub(super) struct BlockTree {
    reference_chain: HashMap<u64, Hash>,
    branches: Vec<Branch>,
    branch_indexes: HashMap<HeaderId, usize>,
}

impl BlockTree {
    pub(super) fn new(reference_chain: HashMap<u64, Hash>, mut blocks: Vec<BlockRecord>) -> Self {
        let mut tree = Self { reference_chain, branches: Vec::new(), branch_indexes: HashMap::new() };
        blocks.retain(|record| record.block.height > 0);
        blocks.sort_by_key(|record| (record.block.height, record.block.hash.0));
        blocks.dedup_by_key(|record| record.block);
        for BlockRecord { block, parent_hash, .. } in blocks {
            let parent = (block.height - 1, parent_hash);
            let is_extended = |index: &usize| tree.branches[*index].hashes.last() == Some(&parent_hash);
            let index = tree.branch_indexes.get(&parent).copied().filter(is_extended).unwrap_or_else(|| {
                tree.branches.push(Branch { parent, hashes: Vec::new() });
                tree.branches.len() - 1
            });
            tree.branches[index].hashes.push(block.hash);
            tree.branch_indexes.insert((block.height, block.hash), index);
        }
        tree
    }

    /// Returns whether `block` is known to be valid.
    pub(super) fn contains_block(&self, block: &BlockReference) -> bool {
        let id = (block.height, block.hash);
        self.is_on_reference_chain(id) || self.branch_indexes.contains_key(&id)
    }

    fn is_on_reference_chain(&self, (height, hash): HeaderId) -> bool {
        self.reference_chain.get(&height) == Some(&hash)
    }

    /// Returns whether `header` is `tip` or its ancestor, or `None` if the tree lacks a link.
    pub(super) fn is_on_chain(&self, (height, hash): HeaderId, tip: &BlockReference) -> Option<bool> {
        let mut block = (tip.height, tip.hash);
        while block.0 > height {
            if self.is_on_reference_chain(block) {
                return Some(*self.reference_chain.get(&height)? == hash);
            }
            let branch = &self.branches[*self.branch_indexes.get(&block)?];
            block = match height.checked_sub(branch.parent.0 + 1) {
                Some(offset) => (height, branch.hashes[offset as usize]),
                None => branch.parent,
            };
        }
        Some(block == (height, hash))
    }

    /// Returns whether all `headers` are on the chain of `tip`.
    pub(super) fn check_headers(&self, headers: &[HeaderId], tip: &BlockReference) -> ChainCheck {
        let mut check = ChainCheck::OnChain;
        for header in headers {
            match self.is_on_chain(*header, tip) {
                Some(true) => {}
                Some(false) => return ChainCheck::Foreign(*header),
                None => check = ChainCheck::Unknown,
            }
        }
        check
    }
}

/// Whether headers are on one chain.
#[derive(Clone, Copy, Debug)]
pub(super) enum ChainCheck {
    OnChain,
    /// The first header that is not.
    Foreign(HeaderId),
    /// The history lacks a link.
    Unknown,
}

impl ChainCheck {
    pub(super) fn is_on_chain(self) -> Option<bool> {
        match self {
            Self::OnChain => Some(true),
            Self::Foreign(_) => Some(false),
            Self::Unknown => None,
        }
    }

    pub(super) fn describe_header(self) -> String {
        match self {
            Self::Foreign((height, hash)) => format!("header {height}/{hash}"),
            Self::OnChain | Self::Unknown => "no header".to_owned(),
        }
    }
}
