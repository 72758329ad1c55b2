//! The fields that an opening reads of the newest blocks, in contiguous memory.

use std::{hint::black_box, ops::Range};

use superblock_chain::{
    ChainView, Hash, ReadError, Work,
    history::{NodePosition, count_inner_nodes},
};

/// A copy of consecutive blocks. It needs no segment lookup and no checksum, and has under half their size.
#[derive(Default)]
pub(super) struct RecentHistory {
    heights: Range<u64>,
    works: Vec<Work>,
    /// Each block's hash and `higher_level_height`.
    links: Vec<(Hash, u64)>,
    /// The inner nodes that these blocks complete, in that order.
    inner_nodes: Vec<Hash>,
}

impl RecentHistory {
    pub(super) fn read_blocks(view: &dyn ChainView, heights: Range<u64>) -> Result<Self, ReadError> {
        let mut history = Self { heights: heights.clone(), ..Self::default() };
        for height in heights {
            let record = view.read_record(height)?;
            history.works.push(record.header.work);
            history.links.push((record.hash, record.higher_level_height));
            for depth in 1..=height.trailing_ones() {
                history
                    .inner_nodes
                    .push(view.read_history_node(NodePosition { depth, index: height >> depth })?);
            }
        }
        Ok(history)
    }

    pub(super) fn get_end_height(&self) -> u64 {
        self.heights.end
    }

    /// Returns whether the chain of `view` contains these blocks, and they are not none.
    pub(super) fn is_part_of(&self, view: &dyn ChainView) -> bool {
        self.links.last().is_some_and(|link| view.read_link(self.heights.end - 1) == Ok(*link))
    }

    pub(super) fn find_link(&self, height: u64) -> Option<&(Hash, u64)> {
        self.heights.contains(&height).then(|| &self.links[(height - self.heights.start) as usize])
    }

    pub(super) fn find_node(&self, position: NodePosition) -> Option<&Hash> {
        let (leaf, _) = self.find_link(position.get_last_height())?;
        let get_inner_node =
            |index| &self.inner_nodes[(index - count_inner_nodes(self.heights.start)) as usize];
        Some(position.get_inner_index().map_or(leaf, get_inner_node))
    }

    /// Starts to load the node at `position` into the CPU's cache. Returns false if this lacks it.
    pub(super) fn preload_node(&self, position: NodePosition) -> bool {
        self.find_node(position).map(|Hash([first, .., last])| black_box(first ^ last)).is_some()
    }

    /// Returns [`ChainView::find_height_by_work`], if that block and its parent are among these.
    pub(super) fn find_height(&self, work: Work) -> Option<u64> {
        (*self.works.first()? < work && work <= *self.works.last()?)
            .then(|| self.heights.start + self.works.partition_point(|other| *other < work) as u64)
    }
}
