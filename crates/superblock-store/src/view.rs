//! An immutable chain: sealed segments followed by the tail.

use std::{fmt, hint::black_box, ops::Range, sync::Arc};

use superblock_chain::{
    BlockRecord, BlockReference, ChainState, ChainView, Consensus, Hash, ReadError, Transaction, Work,
    history::NodePosition,
};

use crate::{
    Block, Defect,
    chain_index::ChainIndex,
    commit::Commit,
    segment::{Segment, find_segment},
    tail::Tail,
    work_search::search_works,
};

/// The stored chain at one moment. Later reorgs, seals and file removals do not affect it.
#[derive(Clone)]
pub struct StoreView {
    pub(crate) consensus: Arc<Consensus>,
    /// Covers the heights below the tail without gaps, in ascending order.
    pub(crate) segments: Arc<Vec<Segment>>,
    /// Was built for `segments`, or for a list that was truncated to them.
    pub(crate) index: Arc<ChainIndex>,
    pub(crate) tail: Tail,
    /// The tip's work, if the last commit stated it.
    pub(crate) tip_work: Option<Work>,
}

enum Location<'a> {
    Tail(&'a Block),
    Segment(&'a Segment),
}

impl StoreView {
    /// Returns the names of the segments and index files.
    pub(crate) fn list_file_names(&self) -> impl Iterator<Item = String> {
        let segment_names = self.segments.iter().map(|segment| segment.descriptor.format_file_name());
        segment_names.chain(self.index.files.iter().map(|file| file.format_file_name()))
    }

    pub(crate) fn from_segments(consensus: Arc<Consensus>, segments: Vec<Segment>) -> Self {
        let tail = Tail::new(segments.last().map_or(0, |segment| segment.descriptor.end_height));
        let index = Arc::new(ChainIndex::new(Vec::new(), &segments));
        Self { consensus, segments: Arc::new(segments), index, tail, tip_work: None }
    }

    /// Returns the chain that holds only the genesis block, in memory.
    pub fn from_genesis(consensus: &Consensus) -> Self {
        let mut view = Self::from_segments(Arc::new(consensus.clone()), Vec::new());
        view.tail.push_block(Block::from_genesis(consensus));
        view
    }

    /// Returns the tip, even if its segment is lost. If the log does not state the work either, as
    /// before release 0.4, the result has that of a readable ancestor.
    pub fn get_tip(&self) -> BlockReference {
        let height = self.tip_height();
        self.read_tip().map(|record| record.to_reference()).unwrap_or_else(|_| {
            let read_ancestor_work = || {
                let mut heights = (0..u64::BITS).filter_map(|exponent| height.checked_sub(1 << exponent));
                heights
                    .find_map(|height| self.read_record(height).ok())
                    .map_or(0, |record| record.header.work)
            };
            let hash = self.segments.last().map_or(Hash::ZERO, |segment| segment.descriptor.last_hash);
            BlockReference { hash, height, work: self.tip_work.unwrap_or_else(read_ancestor_work) }
        })
    }

    /// Returns the height of the block with `hash`, if it is on this chain.
    pub fn find_height(&self, hash: &Hash) -> Result<Option<u64>, ReadError> {
        if let Some(height) = self.tail.find_height(hash) {
            return Ok(Some(height));
        }
        self.segments.iter().rev().find_map(|segment| segment.find_height(hash).transpose()).transpose()
    }

    /// Like [`ChainView::find_transaction`], but `contains_id` decides for each sealed block that the index names.
    pub fn find_transaction_with(
        &self,
        id: &Hash,
        contains_id: impl Fn(u64) -> Result<bool, ReadError>,
    ) -> Result<Option<u64>, ReadError> {
        let search_segment = |segment: &Segment| segment.find_transaction(id, &contains_id).transpose();
        let sealed_height = self.index.find_candidates(id, &self.segments).find_map(search_segment);
        Ok(sealed_height.transpose()?.or_else(|| self.tail.find_transaction(id)))
    }

    /// Returns the block at `height` with its history nodes and transactions.
    pub fn read_block(&self, height: u64) -> Result<Block, ReadError> {
        match self.locate_height(height)? {
            Location::Tail(block) => Ok(block.clone()),
            Location::Segment(segment) => segment.read_block(height),
        }
    }

    /// Starts to read the blocks at `heights` into the page cache. Mappings have no read-ahead, so
    /// call this before reading a long run that may be cold.
    pub fn prefetch_blocks(&self, heights: Range<u64>) {
        self.prefetch_prefix(heights, u64::MAX);
    }

    /// Like [`Self::prefetch_blocks`], but reads at most `payload_byte_limit` bytes of transactions.
    pub fn prefetch_prefix(&self, heights: Range<u64>, payload_byte_limit: u64) {
        self.segments
            .iter()
            .fold(payload_byte_limit, |limit, segment| segment.prefetch_prefix(&heights, limit));
    }

    /// Returns the state before the block at `height`; for genesis, the state after it.
    pub fn load_parent_state(&self, height: u64) -> Result<ChainState, ReadError> {
        match height.checked_sub(1) {
            Some(parent_height @ 1..) => ChainState::load(self, parent_height),
            _ => Ok(ChainState::new((*self.consensus).clone())),
        }
    }

    /// Returns the record at `height`, on which a branch starts. A lost genesis block prevents no reorg.
    pub(crate) fn read_fork_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        if height == 0 { Ok(*self.consensus.genesis()) } else { self.read_record(height) }
    }

    /// Returns the number of sealed segments.
    pub fn segment_count(&self) -> usize {
        self.segments.len()
    }

    /// Returns the segments that are missing, were changed or have failed a read, by ascending
    /// height. It performs no I/O: reads, [`crate::Store::check_files`] and
    /// [`crate::Store::scrub_next`] find the damage.
    pub fn list_damage(&self) -> Vec<Defect> {
        let describe_damage =
            |segment: &Segment| Some(Defect::from_segment(segment, segment.get_damage()?.to_owned()));
        self.segments.iter().filter_map(describe_damage).collect()
    }

    /// Returns whether `height` is in a segment of [`Self::list_damage`].
    pub fn is_in_damaged_segment(&self, height: u64) -> bool {
        self.find_segment(height).is_some_and(|segment| segment.get_damage().is_some())
    }

    /// Returns whether `height` is in a segment whose file was missing when the store was opened.
    pub fn is_in_missing_segment(&self, height: u64) -> bool {
        self.find_segment(height).is_some_and(|segment| segment.get_modification_time().is_none())
    }

    /// Returns the heights of the sealed segment that holds `height`, or `None` above the last one.
    pub fn find_segment_heights(&self, height: u64) -> Option<Range<u64>> {
        self.find_segment(height).map(|segment| segment.descriptor.heights())
    }

    /// Returns the hash that the log records for the last block of the segment that holds `height`.
    pub fn find_segment_last_hash(&self, height: u64) -> Option<Hash> {
        self.find_segment(height).map(|segment| segment.descriptor.last_hash)
    }

    pub(crate) fn find_segment(&self, height: u64) -> Option<&Segment> {
        find_segment(&self.segments, height)
    }

    fn locate_height(&self, height: u64) -> Result<Location<'_>, ReadError> {
        let location = self.tail.get_block(height).map(Location::Tail);
        location
            .or_else(|| self.find_segment(height).map(Location::Segment))
            .ok_or_else(|| ReadError::AboveTip { height, tip_height: self.tip_height() })
    }

    /// Returns this chain up to the block at `height`.
    pub fn to_prefix(&self, height: u64) -> Result<Self, ReadError> {
        let mut view = self.clone();
        view.truncate(height + 1, self.read_record(height)?.hash);
        Ok(view)
    }

    /// Removes the blocks from `end_height` on. A segment that is cut keeps its file.
    pub(crate) fn truncate(&mut self, end_height: u64, last_hash: Hash) {
        if end_height < self.tail.first_height() {
            let segments = Arc::make_mut(&mut self.segments);
            segments.retain(|segment| segment.descriptor.first_height < end_height);
            if let Some(segment) = segments.last_mut() {
                segment.descriptor.end_height = end_height;
                segment.descriptor.last_hash = last_hash;
            }
        }
        self.tail.truncate(end_height);
        self.tip_work = None;
    }

    pub(crate) fn apply_commit(&mut self, commit: Commit) {
        self.truncate(commit.first_height, commit.parent_hash);
        commit.blocks.into_iter().for_each(|block| self.tail.push_block(block));
        self.tip_work = commit.tip_work;
    }
}

impl fmt::Debug for StoreView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("StoreView").field("tip_height", &self.tip_height()).finish_non_exhaustive()
    }
}

impl ChainView for StoreView {
    fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    fn tip_height(&self) -> u64 {
        self.tail.end_height() - 1
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        let record = match self.locate_height(height)? {
            Location::Tail(block) => block.connected.record,
            Location::Segment(segment) => segment.read_record(height)?,
        };
        // A walk along `higher_level_height` ends only if it descends and then finds genesis.
        let cause = match height {
            0 if record.hash != self.consensus.genesis().hash => "the block is not the network's genesis",
            1.. if record.higher_level_height >= height => "higher_level_height is not below the height",
            _ => return Ok(record),
        };
        if let Some(segment) = self.find_segment(height) {
            segment.record_damage(format!("at height {height}, {cause}"));
        }
        Err(ReadError::Corrupt { height, cause: cause.to_owned() })
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        let height = position.get_last_height();
        let Some(node_index) = position.depth.checked_sub(1) else {
            return Ok(self.read_record(height)?.hash);
        };
        match self.locate_height(height)? {
            Location::Tail(block) => Ok(block.connected.inner_nodes[node_index as usize]),
            Location::Segment(segment) => segment.read_inner_node(height, node_index),
        }
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        match self.locate_height(height)? {
            Location::Tail(block) => Ok(block.transactions.clone()),
            Location::Segment(segment) => segment.read_transactions(height),
        }
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.find_transaction_with(id, |height| {
            Ok(self.read_transactions(height)?.iter().any(|transaction| transaction.compute_id() == *id))
        })
    }

    fn find_height_by_work(&self, work: Work) -> Result<u64, ReadError> {
        Ok(search_works(self, &[work])?[0])
    }

    fn find_heights_by_work(&self, works: &[Work]) -> Result<Vec<u64>, ReadError> {
        search_works(self, works)
    }

    fn preload_nodes(&self, positions: &mut dyn Iterator<Item = NodePosition>) {
        let locate_node =
            |position: NodePosition| self.find_segment(position.get_last_height())?.locate_node(position);
        let mut entries = Vec::with_capacity(positions.size_hint().0);
        entries.extend(positions.filter_map(locate_node));
        // A loop of nothing but independent loads lets the CPU keep many misses in flight.
        let load_entry = |entry: &[u8]| entry[0] ^ entry[entry.len() / 2] ^ entry[entry.len() - 1];
        black_box(entries.into_iter().fold(0, |sum, entry| sum ^ load_entry(entry)));
    }
}
