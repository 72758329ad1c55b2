//! Proofs of leaves and prefixes of one history tree.
//!
//! The tree is cut at each requested boundary, and the proof is the fewest complete subtrees
//! between consecutive cuts. The verifier appends them in order and so passes through the root of
//! every requested prefix. The leaves themselves are computed by the verifier.

use std::collections::BTreeMap;

use superblock_chain::{
    ChainView, Hash, ReadError,
    history::{Accumulator, NodePosition, cover_range},
};

use crate::ProofError;

/// The prefix sizes at which a tree is cut, each with whether the next leaf is opened.
pub(crate) struct Cuts(BTreeMap<u64, bool>);

impl Cuts {
    /// Values outside a tree of `leaf_count` leaves are ignored.
    pub(crate) fn new(
        leaf_count: u64,
        prefix_sizes: &[u64],
        leaf_heights: impl IntoIterator<Item = u64>,
    ) -> Self {
        let prefixes = prefix_sizes.iter().map(|size| (*size, false));
        let leaves = leaf_heights.into_iter().map(|height| (height, true));
        let mut cuts = BTreeMap::from([(leaf_count, false)]);
        cuts.extend(prefixes.chain(leaves).filter(|(size, _)| *size < leaf_count));
        Self(cuts)
    }

    /// Returns the subtrees between the cuts, from oldest to newest.
    pub(crate) fn list_positions(&self) -> impl Iterator<Item = NodePosition> {
        let starts =
            std::iter::once(0).chain(self.0.iter().map(|(size, is_leaf)| size + u64::from(*is_leaf)));
        starts.zip(self.0.keys()).flat_map(|(start, end)| cover_range(start..*end))
    }

    pub(crate) fn read_nodes(&self, view: &dyn ChainView) -> Result<Vec<Hash>, ReadError> {
        let mut positions = Vec::with_capacity(16 * self.0.len());
        self.list_positions().for_each(|position| positions.push(position));
        view.preload_nodes(&mut positions.iter().copied());
        let mut nodes = Vec::with_capacity(positions.len());
        for position in positions {
            nodes.push(view.read_history_node(position)?);
        }
        Ok(nodes)
    }

    /// Rebuilds the tree from `nodes`. `visit_cut` receives the prefix at each cut, the whole tree
    /// last, and must append one leaf if its second argument is true.
    pub(crate) fn rebuild_tree(
        &self,
        nodes: &[Hash],
        mut visit_cut: impl FnMut(&mut Accumulator, bool) -> Result<(), ProofError>,
    ) -> Result<Accumulator, ProofError> {
        let make_error =
            || ProofError::Encoding(format!("{} history nodes do not fit the request", nodes.len()));
        let mut tree = Accumulator::default();
        let mut remaining_nodes = nodes.iter();
        for (&size, &is_leaf) in &self.0 {
            for position in cover_range(tree.leaf_count()..size) {
                tree.append_subtree(position.depth, *remaining_nodes.next().ok_or_else(make_error)?);
            }
            visit_cut(&mut tree, is_leaf)?;
        }
        if remaining_nodes.len() == 0 { Ok(tree) } else { Err(make_error()) }
    }
}
