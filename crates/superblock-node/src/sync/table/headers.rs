//! The ranges of headers that one download lacks or has not passed on.
//!
//! Blocks are *released* for their bodies and the disk only once headers have proved that their chain is worth storing.
//! Until then each range is *held*: it keeps its last hash, and its headers while they fit the memory. The validation then
//! returns to the first held range. A low-work flood therefore costs no disk and little memory.

use std::{collections::VecDeque, sync::Arc};

use superblock_chain::{BlockReference, ChainState, CompactHeader, Hash};
use superblock_store::Block;

use crate::{
    peer::protocol::{HeaderRange, MAXIMUM_BATCH_LENGTH, MAXIMUM_HASH_COUNT},
    sync::validate::{PendingBatch, ValidatedBatch},
};

pub(super) const BATCH_LENGTH: u64 = MAXIMUM_BATCH_LENGTH as u64;
const HELD_HEADER_BYTES: u64 = (size_of::<CompactHeader>() + size_of::<Hash>()) as u64;
/// The encoded size of a header without a payload root.
const EMPTY_HEADER_BYTES: u64 = 7;
/// The parts into which a range is split when no source has all of it.
const PART_COUNT: u64 = 32;

struct Entry {
    range: HeaderRange,
    batch: Option<Arc<PendingBatch>>,
    is_requested: bool,
}

pub(super) struct HeaderQueue {
    /// The state before the first range that is not held.
    pub state: ChainState,
    /// The state before the held ranges.
    first_state: Option<ChainState>,
    /// Consecutive ranges, the first `held_count` of them held.
    entries: VecDeque<Entry>,
    held_count: usize,
    /// The parent of the first range.
    pub fork: BlockReference,
    /// The highest validated block, or else `fork`.
    pub validated_tip: BlockReference,
    /// The block up to which all are released.
    pub proven_tip: BlockReference,
    /// The mean encoded size of a header in the last response.
    pub header_byte_count: u64,
}

impl HeaderQueue {
    pub fn new(state: ChainState) -> Self {
        let tip = state.tip().to_reference();
        Self {
            state,
            first_state: None,
            entries: VecDeque::new(),
            held_count: 0,
            fork: tip,
            validated_tip: tip,
            proven_tip: tip,
            header_byte_count: EMPTY_HEADER_BYTES,
        }
    }

    /// Returns the last height of the last range.
    pub fn get_planned_height(&self) -> u64 {
        self.entries.back().map_or(self.state.tip().header.height, |entry| entry.range.last_height)
    }

    /// Returns the number of ranges that await validation.
    pub fn count_ranges(&self) -> usize {
        self.entries.len() - self.held_count
    }

    pub fn push_range(&mut self, last_height: u64, last_hash: Option<Hash>, batch: Option<PendingBatch>) {
        let range = HeaderRange { parent_height: self.get_planned_height(), last_height, last_hash };
        self.entries.push_back(Entry { range, batch: batch.map(Arc::new), is_requested: false });
    }

    /// Returns the last heights of the next ranges towards `goal_height`, whose hashes are needed to plan them.
    pub fn list_checkpoint_heights(&self, goal_height: u64) -> Vec<u64> {
        let heights = self.get_planned_height() + BATCH_LENGTH..goal_height;
        heights.step_by(MAXIMUM_BATCH_LENGTH).take(MAXIMUM_HASH_COUNT).collect()
    }

    /// Forgets the ranges above the validated tip.
    pub fn discard_plan(&mut self) {
        self.entries.retain(|entry| entry.range.parent_height < self.validated_tip.height);
        self.held_count = self.held_count.min(self.entries.len());
    }

    /// Returns the next range to validate, unless its headers have arrived.
    pub fn get_missing_range(&self) -> Option<HeaderRange> {
        self.entries.get(self.held_count).filter(|entry| entry.batch.is_none()).map(|entry| entry.range)
    }

    /// Returns the first of the next `range_count` ranges that needs a request.
    pub fn find_unrequested_range(&self, range_count: usize) -> Option<HeaderRange> {
        let mut entries = self.entries.range(self.held_count..).take(range_count);
        entries.find(|entry| entry.batch.is_none() && !entry.is_requested).map(|entry| entry.range)
    }

    fn find_missing_entry(&mut self, range: HeaderRange) -> Option<&mut Entry> {
        let index = self.entries.partition_point(|entry| entry.range.last_height < range.last_height);
        self.entries.get_mut(index).filter(|entry| entry.range == range && entry.batch.is_none())
    }

    pub fn set_requested(&mut self, range: HeaderRange, is_requested: bool) {
        if let Some(entry) = self.find_missing_entry(range) {
            entry.is_requested = is_requested;
        }
    }

    /// Returns whether `pending` was still missing.
    pub fn insert_batch(&mut self, range: HeaderRange, pending: PendingBatch) -> bool {
        let batch = &pending.batch;
        let root_count = batch.headers.iter().filter(|header| header.payload_root != Hash::ZERO).count();
        self.header_byte_count =
            EMPTY_HEADER_BYTES + (root_count * size_of::<Hash>() / batch.headers.len()) as u64;

        self.find_missing_entry(range).map(|entry| entry.batch = Some(Arc::new(pending))).is_some()
    }

    /// Splits the next range, unless it has only one header.
    pub fn split_next_range(&mut self) {
        let Some(whole) =
            self.get_missing_range().filter(|range| range.last_height > range.parent_height + 1)
        else {
            return;
        };
        self.entries.remove(self.held_count);
        let part_length = (whole.last_height - whole.parent_height).div_ceil(PART_COUNT);
        for (index, parent_height) in
            (whole.parent_height..whole.last_height).step_by(part_length as usize).enumerate()
        {
            let range = HeaderRange {
                parent_height,
                last_height: whole.last_height.min(parent_height + part_length),
                last_hash: None,
            };
            self.entries.insert(self.held_count + index, Entry { range, batch: None, is_requested: false });
        }
    }

    /// Returns the batches that can be validated now.
    pub fn list_ready_batches(&self) -> impl Iterator<Item = Arc<PendingBatch>> {
        self.entries.range(self.held_count..).map_while(|entry| entry.batch.clone())
    }

    /// Removes the headers of the next range, which then needs a request again.
    pub fn take_next_batch(&mut self) -> (HeaderRange, Arc<PendingBatch>) {
        let entry = &mut self.entries[self.held_count];
        entry.is_requested = false;
        (entry.range, entry.batch.take().expect("only a range with headers is validated"))
    }

    /// Records the validation of `pending`, the next batch, and returns its blocks if they are released.
    /// `is_proof` says whether its last block is worth storing. Held headers may take `held_byte_limit`.
    pub fn record_validation(
        &mut self,
        pending: Arc<PendingBatch>,
        validated: ValidatedBatch,
        is_proof: bool,
        held_byte_limit: u64,
    ) -> Option<Vec<Block>> {
        let ValidatedBatch { state, blocks, .. } = validated;
        let tip = blocks.last().map_or(self.state.tip(), |block| &block.connected.record).to_reference();
        let parent_state = std::mem::replace(&mut self.state, state);
        if tip.height > self.validated_tip.height {
            self.validated_tip = tip;
            self.proven_tip = if is_proof { tip } else { self.proven_tip };
        }
        if self.held_count == 0 && tip.height <= self.proven_tip.height {
            self.entries.pop_front();
            return Some(blocks);
        }
        let first_height = self.first_state.get_or_insert(parent_state).tip().header.height;
        let entry = &mut self.entries[self.held_count];
        entry.range.last_hash = Some(pending.batch.last_hash);
        entry.batch = ((tip.height - first_height) * HELD_HEADER_BYTES <= held_byte_limit).then(|| {
            let hashes = blocks.iter().map(|block| block.connected.record.hash).collect();
            Arc::new(PendingBatch {
                batch: pending.batch.clone(),
                hashes,
                summary: pending.summary.clone(),
                ..*pending
            })
        });
        self.held_count += 1;
        if let Some(state) = self.first_state.take_if(|_| tip.height <= self.proven_tip.height) {
            (self.state, self.held_count) = (state, 0);
        }
        None
    }
}
