//! Replacement of sealed segments by new files with the same blocks: repair and merging.
//!
//! The new files are written without the writer's lock, so commits continue in the meantime.
//! [`StoreError::NoSpace`] and [`StoreError::MaintenanceWrite`] change nothing, and the call can be repeated.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use superblock_chain::{ChainView, CompactHeader, Hash, Transaction, payload};

use crate::{
    Block, Limits, Store, StoreError, StoreView,
    log::Log,
    sealer::Sealer,
    segment::{MAXIMUM_BLOCK_COUNT, Segment},
    space::SpaceReservation,
};

/// The most adjacent segments that one merge replaces.
const MAXIMUM_RUN_LENGTH: usize = 8;

/// The replacement of one segment, for [`Store::finish_repair`]. Dropping it removes its files.
pub struct SegmentRepair {
    segment: Segment,
    sealer: Sealer,
    end_height: u64,
    last_hash: Hash,
}

impl SegmentRepair {
    /// Adds `block`, which the caller has validated as the child of the previous one.
    ///
    /// # Errors
    /// [`StoreError::Disconnected`] unless it has the segment's next height.
    pub fn append_block(&mut self, block: &Block) -> Result<(), StoreError> {
        let height = block.height();
        if height != self.end_height || height >= self.segment.descriptor.end_height {
            return Err(StoreError::Disconnected { height, parent_height: self.end_height - 1 });
        }
        (self.end_height, self.last_hash) = (height + 1, block.connected.record.hash);
        self.sealer.append_block(block)
    }
}

impl Store {
    /// Replaces the segment that holds `height`, for which a read returned
    /// [`superblock_chain::ReadError::Corrupt`], and returns the repaired chain with the current tip.
    ///
    /// `blocks` are untrusted and start at the first height of [`StoreView::find_segment_heights`],
    /// or at height 1 in the first segment; any beyond its end are ignored. They are fully validated
    /// and must end in the hash that the log records. The old file is unlinked, never written, so
    /// other directories and older views keep it. If a reorg cuts the segment meanwhile, nothing is
    /// replaced.
    ///
    /// # Errors
    /// [`StoreError::Invalid`] and [`StoreError::WrongBlocks`] mean that `blocks` are not this
    /// chain's. [`StoreError::Read`] names an older segment that must be repaired first.
    pub fn repair_segment(
        &self,
        height: u64,
        blocks: impl IntoIterator<Item = (CompactHeader, Vec<Transaction>)>,
    ) -> Result<Arc<StoreView>, StoreError> {
        let mut repair = self.begin_repair(height)?;
        let descriptor = repair.segment.descriptor;
        let mut state = self.view().load_parent_state(descriptor.first_height)?;
        let block_count = descriptor.end_height - descriptor.first_height.max(1);
        for (header, transactions) in blocks.into_iter().take(block_count as usize) {
            payload::check_payload(&transactions, header.payload_root)?;
            repair.append_block(&Block { connected: state.connect_header(&header, None)?, transactions })?;
        }
        self.finish_repair(repair)
    }

    /// Begins what [`Self::repair_segment`] does, for a caller that validates the blocks itself.
    pub fn begin_repair(&self, height: u64) -> Result<SegmentRepair, StoreError> {
        let view = self.view();
        let segment = view.find_segment(height).ok_or(StoreError::NotSealed { height })?.clone();
        let sealer = Sealer::for_replacement(&self.context, std::slice::from_ref(&segment))?;
        let mut repair = SegmentRepair {
            end_height: segment.descriptor.first_height,
            last_hash: Hash::ZERO,
            segment,
            sealer,
        };
        if repair.end_height == 0 {
            repair.append_block(&Block::from_genesis(&view.consensus))?;
        }
        Ok(repair)
    }

    /// Replaces the segment of `repair`, and returns the repaired chain.
    ///
    /// # Errors
    /// [`StoreError::WrongBlocks`] unless the blocks end in the hash that the log records.
    pub fn finish_repair(&self, repair: SegmentRepair) -> Result<Arc<StoreView>, StoreError> {
        let descriptor = repair.segment.descriptor;
        if repair.last_hash != descriptor.last_hash {
            return Err(StoreError::WrongBlocks {
                height: repair.end_height - 1,
                hash: repair.last_hash,
                expected_height: descriptor.end_height - 1,
                expected_hash: descriptor.last_hash,
            });
        }
        self.replace_segments(&[repair.segment], repair.sealer)
    }

    /// Repairs the segment that holds `height` without peers, from its mapping or else from the file
    /// that now has its name. This succeeds after a removal, after damage only to its indexes, and
    /// once an intact copy of the file is restored. Otherwise it takes the unreadable blocks from segment
    /// files that the log does not name, because a merge or a repair since a backup changes the names.
    ///
    /// # Errors
    /// [`StoreError::Read`] if no source has all blocks; nothing is written then.
    pub fn rewrite_segment(&self, height: u64) -> Result<Arc<StoreView>, StoreError> {
        let view = self.view();
        let segment = view.find_segment(height).ok_or(StoreError::NotSealed { height })?;
        // Without space, a repeated call must not read the whole segment each time.
        SpaceReservation::new(&self.context, segment.descriptor.get_file_length())?;
        let verify_source = |source: Segment| {
            let source = StoreView::from_segments(view.consensus.clone(), vec![source]);
            source.prefetch_blocks(segment.descriptor.heights());
            for height in segment.descriptor.heights() {
                source.read_record(height).and_then(|_| source.read_block(height))?;
            }
            Ok(source)
        };
        let source = verify_source(segment.clone()).or_else(|error: StoreError| {
            verify_source(Segment::open(&*self.context.directory, segment.descriptor).map_err(|_| error)?)
        });
        match source {
            Ok(source) => self.copy_segments(&source, std::slice::from_ref(segment)),
            Err(error) => self.repair_from_unlisted_files(&view, segment).unwrap_or(Err(error)),
        }
    }

    /// Returns `None` unless `segment` and the files that `view` does not use have all its blocks between them.
    fn repair_from_unlisted_files(
        &self,
        view: &StoreView,
        segment: &Segment,
    ) -> Option<Result<Arc<StoreView>, StoreError>> {
        let (directory, heights) = (&*self.context.directory, segment.descriptor.heights());
        let used_names: HashSet<_> = view.list_file_names().collect();
        let names = directory.list_files().ok()?.into_iter().filter(|name| !used_names.contains(name));
        let mut sources =
            Vec::from_iter(names.filter_map(|name| Segment::open_unlisted(directory, &name, &heights)));
        if sources.is_empty() {
            return None;
        }
        // A file that a reorg has cut keeps orphaned blocks at the heights of the next file.
        sources.sort_by_key(|source| Reverse(source.descriptor.first_height));
        sources.insert(0, segment.clone());
        sources.iter().for_each(|source| source.prefetch_blocks(&heights));
        let read_block = |height| {
            let mut holders = sources.iter().filter(|source| source.descriptor.heights().contains(&height));
            let Block { connected, transactions } =
                holders.find_map(|source| source.read_block(height).ok())?;
            Some((connected.record.to_compact_header(), transactions))
        };
        let blocks = (heights.start.max(1)..heights.end).map(read_block);
        if blocks.clone().any(|block| block.is_none()) {
            return None;
        }
        let result = self.repair_segment(heights.start, blocks.flatten());
        (!matches!(result, Err(StoreError::Invalid(_) | StoreError::WrongBlocks { .. }))).then_some(result)
    }

    /// Merges one run of small segments if there are more than [`Limits::segment_count`], and
    /// returns whether it did. Each segment costs a mapping, and a probe per lookup by hash, so a
    /// long-running writer repeats this on a background thread until it returns `false`.
    ///
    /// # Errors
    /// [`StoreError::Read`] names a damaged segment, which the next call skips.
    pub fn merge_segments(&self) -> Result<bool, StoreError> {
        let view = self.view();
        let Some(old_segments) = select_merge(&view.segments, &self.context.limits) else {
            return Ok(false);
        };
        let new_view = self.copy_segments(&view, old_segments)?;
        let first = &old_segments[0];
        Ok(new_view
            .find_segment(first.descriptor.first_height)
            .is_some_and(|new| new.to_key() != first.to_key()))
    }

    /// Replaces the adjacent `old_segments` with new files that hold the same blocks of `source`.
    fn copy_segments(
        &self,
        source: &StoreView,
        old_segments: &[Segment],
    ) -> Result<Arc<StoreView>, StoreError> {
        let mut sealer = Sealer::for_replacement(&self.context, old_segments)?;
        for heights in old_segments.iter().map(|segment| segment.descriptor.heights()) {
            source.prefetch_blocks(heights.clone());
            for height in heights {
                sealer.append_block(&source.read_block(height)?)?;
            }
        }
        self.replace_segments(old_segments, sealer)
    }

    /// Substitutes the segments of `sealer` for the adjacent `old_segments`, if the chain still has those.
    fn replace_segments(
        &self,
        old_segments: &[Segment],
        mut sealer: Sealer,
    ) -> Result<Arc<StoreView>, StoreError> {
        sealer.flush()?;
        self.change_chain(|log, mut view| {
            let start_index = view.segments.windows(old_segments.len()).position(|window| {
                window.iter().zip(old_segments).all(|(current, old)| current.descriptor == old.descriptor)
            });
            if let Some(start_index) = start_index {
                let indexes = start_index..start_index + old_segments.len();
                Arc::make_mut(&mut view.segments).splice(indexes, sealer.finish()?);
                *log = Log::create(&*self.context.directory, &view)?;
            }
            Ok(view)
        })
    }
}

/// Returns the intact run that fits one segment and copies the fewest blocks per removed segment.
/// No member holds more than two thirds of the blocks, so a block is rewritten at most a logarithmic
/// number of times. The limits are those of [`Sealer`]: a run that it split would be selected again.
fn select_merge<'a>(segments: &'a [Segment], limits: &Limits) -> Option<&'a [Segment]> {
    if segments.len() <= limits.segment_count {
        return None;
    }
    let count_blocks =
        |run: &[Segment]| run[run.len() - 1].descriptor.end_height - run[0].descriptor.first_height;
    let is_mergeable = |run: &&[Segment]| {
        let byte_count: u64 = run.iter().map(|segment| segment.descriptor.count_transaction_bytes()).sum();
        count_blocks(run) <= limits.segment_block_count.min(MAXIMUM_BLOCK_COUNT)
            && byte_count < limits.segment_transaction_byte_count
            && run.iter().all(|segment| segment.get_damage().is_none())
            && run.chunks(1).all(|member| 3 * count_blocks(member) <= 2 * count_blocks(run))
    };
    (2..=MAXIMUM_RUN_LENGTH)
        .rev()
        .flat_map(|length| segments.windows(length))
        .filter(is_mergeable)
        .min_by_key(|run| count_blocks(run) / (run.len() as u64 - 1))
}
