//! Extension of the chain's transaction index to new segments.

use std::sync::Arc;

use itertools::Itertools;

use super::{
    ChainIndex, IndexFile,
    file::{DamagedBucket, SEGMENT_INDEX_MASK, compute_digest},
    resolve_key,
};
use crate::{
    Store, StoreError, StoreView,
    context::Context,
    segment::{Segment, SegmentKey},
    space::SpaceReservation,
};

/// Fewer segments are probed directly.
const MINIMUM_UNINDEXED_SEGMENT_COUNT: usize = 4;
/// A batch takes no further segment above this many slots, which occupy 8 MiB of memory.
const BATCH_SLOT_COUNT: usize = 1 << 20;
/// A new file absorbs each file that has at most this many times its slots, so the number of files
/// and of rewrites of a slot are logarithmic.
const MERGE_RATIO: u64 = 4;
/// Includes empty slots and checksums, rounded up.
const FILE_BYTES_PER_SLOT: u64 = 13;

impl Store {
    /// Adds the segments that the chain's transaction index lacks, replaces index files in which a
    /// read found damage, and returns whether it changed anything. Commits continue meanwhile.
    /// Each unindexed segment costs a probe per lookup, so a long-running writer calls this now
    /// and then on a background thread.
    ///
    /// # Errors
    /// [`StoreError::Read`] names a damaged segment, which the next call skips. No
    /// error affects lookups or later commits.
    pub fn index_segments(&self) -> Result<bool, StoreError> {
        let mut is_changed = false;
        loop {
            self.context.check_health()?;
            let view = self.view();
            if view.index.files.iter().any(|file| file.is_damaged()) {
                self.replace_index_files(|file| file.is_damaged(), None)?;
            } else if list_indexable_segments(&view).count() >= MINIMUM_UNINDEXED_SEGMENT_COUNT {
                let batch = Batch::read(&view)?;
                let merged_files = batch.select_merged_files(&view.index);
                match batch.write_file(&self.context, &view, &merged_files)? {
                    Some(new_file) => {
                        let is_merged = |file: &_| merged_files.iter().any(|other| Arc::ptr_eq(other, file));
                        self.replace_index_files(is_merged, Some(new_file))?;
                    }
                    None if merged_files.iter().any(|file| file.is_damaged()) => continue,
                    None => return Ok(is_changed),
                }
            } else {
                return Ok(is_changed);
            }
            is_changed = true;
        }
    }

    fn replace_index_files(
        &self,
        is_replaced: impl Fn(&Arc<IndexFile>) -> bool,
        new_file: Option<Arc<IndexFile>>,
    ) -> Result<(), StoreError> {
        let new_name = new_file.as_ref().map(|file| file.format_file_name());
        let view = self.change_chain(|_, mut view| {
            let files = view.index.files.iter().filter(|file| !is_replaced(file)).cloned().chain(new_file);
            view.index = Arc::new(ChainIndex::new(files.collect(), &view.segments));
            Ok(view)
        })?;
        // A concurrent merge or reorg can remove all segments of the new file.
        if let Some(name) = new_name.filter(|name| !view.list_file_names().contains(name)) {
            self.context.directory.remove_unused_file(&name);
        }
        Ok(())
    }
}

/// Returns the unindexed segments in which no damage is known.
fn list_indexable_segments(view: &StoreView) -> impl Iterator<Item = &Segment> {
    let segments = view.index.unindexed_segments.iter().filter_map(|key| resolve_key(*key, &view.segments));
    segments.filter(|segment| segment.get_damage().is_none())
}

/// The ascending slots of the oldest unindexed segments.
struct Batch {
    seed: u64,
    segments: Vec<SegmentKey>,
    slots: Vec<u64>,
}

impl Batch {
    fn read(view: &StoreView) -> Result<Self, StoreError> {
        let seed = view.index.files.first().map_or_else(rand::random, |file| file.seed());
        let (mut segments, mut slots) = (Vec::new(), Vec::new());
        for segment in list_indexable_segments(view) {
            if slots.len() < BATCH_SLOT_COUNT {
                segment.visit_transaction_ids(|id| {
                    slots.push(compute_digest(seed, id) | segments.len() as u64)
                })?;
                segments.push(segment.to_key());
            }
        }
        slots.sort_unstable();
        slots.dedup();
        Ok(Self { seed, segments, slots })
    }

    fn select_merged_files(&self, index: &ChainIndex) -> Vec<Arc<IndexFile>> {
        let mut slot_count = self.slots.len() as u64;
        let files = index.files.iter().filter(|file| file.seed() == self.seed);
        let is_small = |file: &&Arc<IndexFile>| {
            let is_small = file.slot_count() <= MERGE_RATIO * slot_count;
            slot_count += file.slot_count();
            is_small
        };
        files.sorted_by_key(|file| file.slot_count()).take_while(is_small).cloned().collect()
    }

    /// Writes this batch together with the slots of `merged_files` whose segments are in `view`.
    /// Returns `None` if one of those files, or the result, is damaged.
    fn write_file(
        self,
        context: &Arc<Context>,
        view: &StoreView,
        merged_files: &[Arc<IndexFile>],
    ) -> Result<Option<Arc<IndexFile>>, StoreError> {
        let Self { seed, mut segments, slots } = self;
        let slot_count = slots.len() as u64 + merged_files.iter().map(|file| file.slot_count()).sum::<u64>();
        let mut sources: Vec<Box<dyn Iterator<Item = Result<u64, DamagedBucket>>>> =
            vec![Box::new(slots.into_iter().map(Ok))];
        for file in merged_files {
            let add_segment = |key: &SegmentKey| {
                resolve_key(*key, &view.segments)?;
                segments.push(*key);
                Some(segments.len() as u64 - 1)
            };
            let new_indexes: Vec<_> = file.segments().iter().map(add_segment).collect();
            sources.push(Box::new(file.read_buckets().flatten_ok().filter_map_ok(move |slot| {
                Some(slot & !SEGMENT_INDEX_MASK | (*new_indexes.get((slot & SEGMENT_INDEX_MASK) as usize)?)?)
            })));
        }
        // An error sorts first, which ends the write.
        let slots = sources.into_iter().kmerge_by(|left, right| left.as_ref().ok() < right.as_ref().ok());
        let reservation = SpaceReservation::new(context, slot_count * FILE_BYTES_PER_SLOT)?;
        IndexFile::create(&*context.directory, seed, segments, slots, slot_count)
            .map_err(|error| reservation.convert_error(error))
    }
}
