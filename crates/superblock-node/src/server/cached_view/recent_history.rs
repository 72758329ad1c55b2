//! The fields that an opening reads of the newest blocks, in contiguous memory.

use std::ops::Range;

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

    /// Returns [`ChainView::find_height_by_work`] for each of `works` whose block and its parent are among these.
    ///
    /// All binary searches advance together, so that their cache misses overlap.
    pub(super) fn find_heights(&self, works: &[Work]) -> Vec<Option<u64>> {
        let (mut indexes, mut length) = (vec![0; works.len()], self.works.len());
        while length > 1 {
            let step = length / 2;
            for (index, work) in indexes.iter_mut().zip(works) {
                *index += step * usize::from(self.works[*index + step] < *work);
            }
            length -= step;
        }
        let find_height = |(index, work): (usize, &Work)| {
            (self.works.get(index)? < work && work <= self.works.get(index + 1)?)
                .then_some(self.heights.start + index as u64 + 1)
        };
        indexes.into_iter().zip(works).map(find_height).collect()
    }
}
