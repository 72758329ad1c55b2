//! Proofs that a block or a transaction is in an adopted chain.
//!
//! Both use the history of a block at least k deep, because one hostile block can put any history
//! root in the tip.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use superblock_chain::{
    BlockReference, ChainView, Consensus, Hash, ReadError,
    history::{Accumulator, NodePosition},
    interlink::compute_content_hash,
    payload::{self, PathStep},
};

use crate::{Interlink, OpenedBlock, Proof, ProofError, ProofHeader, multiproof::Cuts};

/// The path from consecutive leaves to the content hash of a later block, the root block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPath {
    /// The root block's height.
    pub root_height: u64,
    /// The root block's payload root.
    pub root_payload_root: Hash,
    /// The subtrees before and after the leaves.
    pub nodes: Vec<Hash>,
}

impl HistoryPath {
    fn build(view: &dyn ChainView, root_height: u64, heights: Range<u64>) -> Result<Self, ReadError> {
        let root_payload_root = view.read_record(root_height)?.payload_root;
        Ok(Self {
            root_height,
            root_payload_root,
            nodes: Cuts::new(root_height, &[], heights).read_nodes(view)?,
        })
    }

    /// Checks the path against `proof` and returns the last leaf. `compute_leaf` derives each leaf
    /// at `heights` from the history before it.
    fn verify(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        heights: Range<u64>,
        mut compute_leaf: impl FnMut(&mut Accumulator) -> Result<Hash, ProofError>,
    ) -> Result<Hash, ProofError> {
        let stable_height = consensus.get_stable_height(proof.tip().header.height);
        let root = proof
            .find_header(self.root_height)
            .filter(|_| heights.end <= self.root_height && self.root_height <= stable_height)
            .ok_or(ProofError::WrongInclusion { height: heights.start })?;
        let mut leaf = Hash::ZERO;
        let mut tree =
            Cuts::new(self.root_height, &[], heights).rebuild_tree(&self.nodes, |tree, is_leaf| {
                if is_leaf {
                    leaf = compute_leaf(tree)?;
                    tree.append_subtree(0, leaf);
                }
                Ok(())
            })?;
        let content_hash = compute_content_hash(&self.root_payload_root, &tree.compute_root());
        if root.get_content_hash() == Some(content_hash) {
            Ok(leaf)
        } else {
            Err(ProofError::WrongHistory { hash: root.hash })
        }
    }
}

/// Shows which block a chain has at the height of a client's stored tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AncestryProof {
    /// The block's hash.
    pub hash: Hash,
    /// The block's payload root.
    pub payload_root: Hash,
    /// The path to the block k deep.
    pub path: HistoryPath,
}

impl AncestryProof {
    /// Returns the proof for `height`, or `None` if that is not below the block k deep.
    pub fn build(view: &dyn ChainView, height: u64) -> Result<Option<Self>, ReadError> {
        Ok(Self::build_window(view, height, 1)?.map(|(ancestry, _)| ancestry))
    }

    /// Returns the proof for `height` and the hashes of the blocks after it: together `block_count`
    /// blocks, or as many as are below the block k deep.
    pub(crate) fn build_window(
        view: &dyn ChainView,
        height: u64,
        block_count: u64,
    ) -> Result<Option<(Self, Vec<Hash>)>, ReadError> {
        let stable_height = view.consensus().get_stable_height(view.tip_height());
        if height >= stable_height {
            return Ok(None);
        }
        let end_height = (height + block_count).min(stable_height);
        let record = view.read_record(height)?;
        let path = HistoryPath::build(view, stable_height, height..end_height)?;
        let later_hashes = (height + 1..end_height)
            .map(|height| view.read_history_node(NodePosition::from_height(height)))
            .collect::<Result<_, _>>()?;
        Ok(Some((Self { hash: record.hash, payload_root: record.payload_root, path }, later_hashes)))
    }

    /// Returns whether the chain of `proof` contains `stored_tip` and that block's history.
    pub fn verify(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        stored_tip: &ProofHeader,
    ) -> Result<bool, ProofError> {
        self.verify_headers(consensus, proof, std::slice::from_ref(stored_tip), &[])
    }

    /// Returns whether the chain of `proof` contains the tip of `stored` and its history, given the
    /// parts of an [`Update`](crate::Update) for `rounded_height`.
    ///
    /// The stored tip must be below the block k deep of `proof`. Otherwise `proof` itself has the
    /// answer, and this returns an error.
    pub fn verify_window(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        stored: &Proof,
        rounded_height: u64,
        later_hashes: &[Hash],
    ) -> Result<bool, ProofError> {
        let stored_headers = &stored.headers()[stored.count_up_to(rounded_height) - 1..];
        let stored_height = stored.tip().header.height;
        let is_contiguous = stored_headers[0].header.height == rounded_height
            && stored_headers.len() as u64 - 1 == stored_height - rounded_height;
        if !is_contiguous || stored_headers.len() > later_hashes.len() + 1 {
            return Err(ProofError::WrongInclusion { height: stored_height });
        }
        self.verify_headers(consensus, proof, stored_headers, later_hashes)
    }

    /// `stored_headers` are consecutive, start at this proof's block and end within `later_hashes`.
    fn verify_headers(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        stored_headers: &[ProofHeader],
        later_hashes: &[Hash],
    ) -> Result<bool, ProofError> {
        let leaves = [&[self.hash], later_hashes].concat();
        let (first, last_index) = (&stored_headers[0], stored_headers.len() - 1);
        let height = first.header.height;
        let mut content_hash = None;
        self.path.verify(consensus, proof, height..height.saturating_add(leaves.len() as u64), |tree| {
            content_hash
                .get_or_insert_with(|| compute_content_hash(&self.payload_root, &tree.compute_root()));
            Ok(leaves[(tree.leaf_count() - height) as usize])
        })?;
        let hash = stored_headers[last_index].hash;
        let has_same_history = content_hash == first.get_content_hash()
            && stored_headers.iter().zip(&leaves).all(|(header, leaf)| header.hash == *leaf);
        match leaves[last_index] == hash {
            true if !has_same_history => Err(ProofError::WrongHistory { hash }),
            is_ancestor => Ok(is_ancestor),
        }
    }
}

/// Links a payload root to an adopted chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockLocation {
    /// The block is one of the proof's contiguous headers.
    Suffix {
        /// The block's height.
        height: u64,
        /// The block's history root.
        history_root: Hash,
    },
    /// The block is in the history of a block at least k deep.
    History {
        /// The block.
        block: OpenedBlock,
        /// Its path.
        path: HistoryPath,
    },
}

/// Shows that a transaction is in a block of an adopted chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InclusionProof {
    /// The path from the transaction to its block's payload root.
    pub payload_path: Vec<PathStep>,
    /// The block.
    pub location: BlockLocation,
}

impl InclusionProof {
    /// Returns the proof for a client whose block k deep is at `stable_height`, or `None` if the
    /// chain of `view` lacks the transaction with `id`.
    pub fn build(view: &dyn ChainView, id: &Hash, stable_height: u64) -> Result<Option<Self>, ReadError> {
        let Some(height) = view.find_transaction(id)? else { return Ok(None) };
        let Some(payload_path) = view.read_payload_tree(height)?.build_path(id) else {
            return Ok(None);
        };
        let root_height = stable_height.min(view.tip_height());
        let location = if height < root_height {
            BlockLocation::History {
                block: OpenedBlock::read(view, height, 0)?,
                path: HistoryPath::build(view, root_height, height..height + 1)?,
            }
        } else {
            let cuts = Cuts::new(height, &[], []);
            let mut tree = cuts
                .rebuild_tree(&cuts.read_nodes(view)?, |_, _| Ok(()))
                .expect("the nodes were read for these cuts");
            BlockLocation::Suffix { height, history_root: tree.compute_root() }
        };
        Ok(Some(Self { payload_path, location }))
    }

    /// Returns the block in the chain of `proof` that contains the transaction with `id`.
    pub fn verify(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        id: &Hash,
    ) -> Result<BlockReference, ProofError> {
        let payload_root = payload::compute_path_root(id, &self.payload_path);
        match &self.location {
            BlockLocation::Suffix { height, history_root } => {
                let content_hash = compute_content_hash(&payload_root, history_root);
                let header = proof
                    .find_header(*height)
                    .filter(|header| header.get_content_hash() == Some(content_hash));
                header.map(ProofHeader::to_reference).ok_or(ProofError::WrongInclusion { height: *height })
            }
            BlockLocation::History { block: OpenedBlock { header, content }, path } => {
                if content.payload_root != payload_root {
                    return Err(ProofError::WrongInclusion { height: header.height });
                }
                let heights = header.height..header.height.saturating_add(1);
                let hash = path.verify(consensus, proof, heights, |tree| {
                    content.compute_hash(consensus, header, tree, &mut Interlink::from_genesis(consensus))
                })?;
                consensus.check_header(header, &hash)?;
                Ok(header.to_reference(hash))
            }
        }
    }
}
