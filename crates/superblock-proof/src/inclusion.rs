//! Proofs that a block or a transaction is in an adopted chain.
//!
//! Both use the history of a block at least k deep, because one hostile block can put any history
//! root in the tip.

use serde::{Deserialize, Serialize};
use superblock_chain::{
    BlockReference, ChainView, Consensus, Hash, ReadError,
    history::Accumulator,
    interlink::compute_content_hash,
    payload::{self, PathStep},
};

use crate::{Interlink, OpenedBlock, Proof, ProofError, ProofHeader, multiproof::Cuts};

/// The path from a leaf to the content hash of a later block, the root block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPath {
    /// The root block's height.
    pub root_height: u64,
    /// The root block's payload root.
    pub root_payload_root: Hash,
    /// The subtrees before and after the leaf.
    pub nodes: Vec<Hash>,
}

impl HistoryPath {
    fn build(view: &dyn ChainView, root_height: u64, height: u64) -> Result<Self, ReadError> {
        let root_payload_root = view.read_record(root_height)?.payload_root;
        Ok(Self {
            root_height,
            root_payload_root,
            nodes: Cuts::new(root_height, &[], [height]).read_nodes(view)?,
        })
    }

    /// Checks the path against `proof` and returns the leaf, which `compute_leaf` derives from the
    /// history before `height`.
    fn verify(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        height: u64,
        mut compute_leaf: impl FnMut(&mut Accumulator) -> Result<Hash, ProofError>,
    ) -> Result<Hash, ProofError> {
        let stable_height = consensus.get_stable_height(proof.tip().header.height);
        let root = proof
            .find_header(self.root_height)
            .filter(|_| height < self.root_height && self.root_height <= stable_height)
            .ok_or(ProofError::WrongInclusion { height })?;
        let mut leaf = Hash::ZERO;
        let mut tree =
            Cuts::new(self.root_height, &[], [height]).rebuild_tree(&self.nodes, |tree, is_leaf| {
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
        let stable_height = view.consensus().get_stable_height(view.tip_height());
        if height >= stable_height {
            return Ok(None);
        }
        let record = view.read_record(height)?;
        let path = HistoryPath::build(view, stable_height, height)?;
        Ok(Some(Self { hash: record.hash, payload_root: record.payload_root, path }))
    }

    /// Returns whether the chain of `proof` contains `stored_tip` and that block's history.
    pub fn verify(
        &self,
        consensus: &Consensus,
        proof: &Proof,
        stored_tip: &ProofHeader,
    ) -> Result<bool, ProofError> {
        let mut content_hash = None;
        let hash = self.path.verify(consensus, proof, stored_tip.header.height, |tree| {
            content_hash = Some(compute_content_hash(&self.payload_root, &tree.compute_root()));
            Ok(self.hash)
        })?;
        match hash == stored_tip.hash {
            true if content_hash != stored_tip.get_content_hash() => Err(ProofError::WrongHistory { hash }),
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
        let Some(payload_path) = payload::build_path(&view.read_transactions(height)?, id) else {
            return Ok(None);
        };
        let root_height = stable_height.min(view.tip_height());
        let location = if height < root_height {
            BlockLocation::History {
                block: OpenedBlock::read(view, height, 0)?,
                path: HistoryPath::build(view, root_height, height)?,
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
                let hash = path.verify(consensus, proof, header.height, |tree| {
                    content.compute_hash(consensus, header, tree, &mut Interlink::from_genesis(consensus))
                })?;
                consensus.check_header(header, &hash)?;
                Ok(header.to_reference(hash))
            }
        }
    }
}
