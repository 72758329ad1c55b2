//! Replacement of sealed segments by new files with the same blocks: repair and merging.
//!
//! The new files are written without the writer's lock, so commits continue in the meantime.

use std::{ops::Range, sync::Arc};

use superblock_chain::{CompactHeader, Transaction, payload};

use crate::{Block, Limits, Store, StoreError, StoreView, log::Log, sealer::Sealer, segment::Segment};

/// The number of adjacent segments that one merge replaces.
const MERGED_SEGMENT_COUNT: usize = 8;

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
        let view = self.view();
        let segment = view.find_segment(height).ok_or(StoreError::NotSealed { height })?;
        let descriptor = segment.descriptor;
        let mut state = view.load_parent_state(descriptor.first_height)?;
        let block_count = descriptor.end_height - descriptor.first_height.max(1);
        let mut sealer = Sealer::new(&self.context);
        if descriptor.first_height == 0 {
            sealer.append_block(&Block::from_genesis(&view.consensus))?;
        }
        for (header, transactions) in blocks.into_iter().take(block_count as usize) {
            payload::check_payload(&transactions, header.payload_root)?;
            sealer.append_block(&Block { connected: state.connect_header(&header, None)?, transactions })?;
        }
        let tip = state.tip();
        if tip.hash != descriptor.last_hash {
            return Err(StoreError::WrongBlocks {
                height: tip.header.height,
                hash: tip.hash,
                expected_height: descriptor.end_height - 1,
                expected_hash: descriptor.last_hash,
            });
        }
        self.replace_segments(std::slice::from_ref(segment), sealer)
    }

    /// Merges one run of small segments if there are more than [`Limits::segment_count`], and
    /// returns whether it did. Each segment costs a mapping, and a probe per lookup by hash, so a
    /// long-running writer calls this now and then on a background thread.
    pub fn merge_segments(&self) -> Result<bool, StoreError> {
        let view = self.view();
        let Some((old_segments, heights)) = select_merge(&view.segments, &self.context.limits) else {
            return Ok(false);
        };
        let mut sealer = Sealer::new(&self.context);
        view.prefetch_blocks(heights.clone());
        for height in heights {
            sealer.append_block(&view.read_block(height)?)?;
        }
        Ok(self.replace_segments(old_segments, sealer)?.segment_count() < view.segment_count())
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

/// Returns the run with the fewest blocks that fits one segment, and its heights. No member holds
/// more than half of the blocks, so a block is rewritten at most a logarithmic number of times.
fn select_merge<'a>(segments: &'a [Segment], limits: &Limits) -> Option<(&'a [Segment], Range<u64>)> {
    if segments.len() <= limits.segment_count {
        return None;
    }
    let count_blocks = |heights: &Range<u64>| heights.end - heights.start;
    segments
        .windows(MERGED_SEGMENT_COUNT)
        .map(|run| (run, run[0].descriptor.first_height..run[run.len() - 1].descriptor.end_height))
        .filter(|(run, heights)| {
            let byte_count: u64 =
                run.iter().map(|segment| segment.descriptor.count_transaction_bytes()).sum();
            count_blocks(heights) <= limits.segment_block_count
                && byte_count <= limits.segment_transaction_byte_count
                && run
                    .iter()
                    .all(|segment| 2 * count_blocks(&segment.descriptor.heights()) <= count_blocks(heights))
        })
        .min_by_key(|(_, heights)| count_blocks(heights))
}
