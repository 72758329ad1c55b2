//! Writes a run of blocks to as many segments as the limits require.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use superblock_chain::ReadError;

use crate::{
    Block, StoreError,
    context::Context,
    segment::{MAXIMUM_BLOCK_COUNT, Segment, SegmentWriter},
    space::SpaceReservation,
};

/// A writer holds its segment's transactions in memory. Repairs run beside each other and beside a catch-up, so they
/// write smaller segments, which merges can join later.
const REPAIR_TRANSACTION_BYTES: u64 = 16 << 20;
/// While all writers together hold the limit for one segment, a branch ends its segments at this fraction of it.
const SHARED_LIMIT_DIVISOR: u64 = 16;

/// New segments that no log names yet. Dropping it removes their files.
pub(crate) struct Sealer {
    context: Arc<Context>,
    segments: Vec<Segment>,
    writer: Option<SegmentWriter>,
    transaction_byte_limit: u64,
    /// Its part of [`Context::buffered_byte_count`].
    buffered_byte_count: u64,
    /// Set if no commit depends on the segments.
    reservation: Option<SpaceReservation>,
    /// See [`crate::Branch::tolerate_full_disk`].
    pub(crate) tolerates_full_disk: bool,
}

impl Sealer {
    pub(crate) fn new(context: &Arc<Context>) -> Self {
        Self {
            context: context.clone(),
            segments: Vec::new(),
            writer: None,
            transaction_byte_limit: context.limits.segment_transaction_byte_count,
            buffered_byte_count: 0,
            reservation: None,
            tolerates_full_disk: false,
        }
    }

    /// Returns a sealer for the blocks of `old_segments`. A failed write fails only the sealer.
    pub(crate) fn for_replacement(
        context: &Arc<Context>,
        old_segments: &[Segment],
    ) -> Result<Self, StoreError> {
        let byte_count = old_segments.iter().map(|segment| segment.descriptor.get_file_length()).sum();
        let mut sealer = Self::new(context);
        // A merge replaces at least two segments.
        if old_segments.len() == 1 {
            sealer.transaction_byte_limit = sealer.transaction_byte_limit.min(REPAIR_TRANSACTION_BYTES);
        }
        sealer.reservation = Some(SpaceReservation::new(context, byte_count)?);
        Ok(sealer)
    }

    pub(crate) fn append_block(&mut self, block: &Block) -> Result<(), StoreError> {
        let result = self.write_block(block);
        if self.record_failure(result)? { self.flush() } else { Ok(()) }
    }

    /// Returns whether the current segment is full.
    fn write_block(&mut self, block: &Block) -> Result<bool, StoreError> {
        let Context { directory, limits, .. } = &*self.context;
        let writer = match &mut self.writer {
            Some(writer) => writer,
            empty => empty.insert(SegmentWriter::create(directory, block.height())?),
        };
        writer.append_block(block)?;
        let (byte_count, byte_limit) = (writer.count_transaction_bytes(), self.transaction_byte_limit);
        let is_full = writer.block_count() >= limits.segment_block_count.min(MAXIMUM_BLOCK_COUNT)
            || byte_count >= byte_limit;
        let total_byte_count = self.set_buffered_bytes(byte_count);
        Ok(is_full
            || (self.reservation.is_none()
                && total_byte_count >= byte_limit
                && byte_count >= byte_limit / SHARED_LIMIT_DIVISOR))
    }

    /// Returns the bytes that all writers hold, after this one has changed to `byte_count`.
    fn set_buffered_bytes(&mut self, byte_count: u64) -> u64 {
        let change = byte_count.wrapping_sub(std::mem::replace(&mut self.buffered_byte_count, byte_count));
        self.context.buffered_byte_count.fetch_add(change, Relaxed).wrapping_add(change)
    }

    fn record_failure<T>(&self, result: Result<T, StoreError>) -> Result<T, StoreError> {
        self.context.record_failure(match &self.reservation {
            Some(reservation) => result.map_err(|error| reservation.convert_error(error)),
            None if self.tolerates_full_disk && result.as_ref().is_err_and(StoreError::is_disk_full) => {
                Err(StoreError::NoSpaceForFork { directory: self.context.directory.path().to_owned() })
            }
            None => result,
        })
    }

    /// Finishes the current segment, which makes the content of all files durable. Fails if another
    /// program has changed one of them.
    pub(crate) fn flush(&mut self) -> Result<(), StoreError> {
        self.context.check_health()?;
        let result = self.writer.take().map(SegmentWriter::finish).transpose();
        self.set_buffered_bytes(0);
        self.segments.extend(self.record_failure(result)?);
        for segment in &self.segments {
            if let Some(cause) = segment.find_file_change(&*self.context.directory) {
                return Err(ReadError::Corrupt { height: segment.descriptor.first_height, cause }.into());
            }
        }
        Ok(())
    }

    /// Returns the segments, whose files now outlive this value.
    pub(crate) fn finish(mut self) -> Result<Vec<Segment>, StoreError> {
        self.flush()?;
        Ok(std::mem::take(&mut self.segments))
    }
}

impl Drop for Sealer {
    fn drop(&mut self) {
        self.set_buffered_bytes(0);
        for segment in &self.segments {
            self.context.directory.remove_unused_file(&segment.descriptor.format_file_name());
        }
    }
}
