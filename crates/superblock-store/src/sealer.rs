//! Writes a run of blocks to as many segments as the limits require.

use std::sync::Arc;

use superblock_chain::ReadError;

use crate::{
    Block, StoreError,
    segment::{MAXIMUM_BLOCK_COUNT, Segment, SegmentWriter},
    store::Context,
};

/// New segments that no log names yet. Dropping it removes their files.
pub(crate) struct Sealer {
    context: Arc<Context>,
    segments: Vec<Segment>,
    writer: Option<SegmentWriter>,
}

impl Sealer {
    pub(crate) fn new(context: &Arc<Context>) -> Self {
        Self { context: context.clone(), segments: Vec::new(), writer: None }
    }

    pub(crate) fn append_block(&mut self, block: &Block) -> Result<(), StoreError> {
        let Context { directory, limits, .. } = &*self.context;
        let writer = match &mut self.writer {
            Some(writer) => writer,
            empty => {
                empty.insert(self.context.record_failure(SegmentWriter::create(directory, block.height()))?)
            }
        };
        self.context.record_failure(writer.append_block(block))?;
        let is_full = writer.block_count() >= limits.segment_block_count.min(MAXIMUM_BLOCK_COUNT)
            || writer.count_transaction_bytes() >= limits.segment_transaction_byte_count;
        if is_full { self.flush() } else { Ok(()) }
    }

    /// Finishes the current segment, which makes the content of all files durable. Fails if another
    /// program has changed one of them.
    pub(crate) fn flush(&mut self) -> Result<(), StoreError> {
        self.context.check_health()?;
        self.segments
            .extend(self.context.record_failure(self.writer.take().map(SegmentWriter::finish).transpose())?);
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
        for segment in &self.segments {
            self.context.directory.remove_unused_file(&segment.descriptor.format_file_name());
        }
    }
}
