//! Detection and recording of damage to one segment's file.

use superblock_chain::ReadError;

use super::{
    Segment,
    index::BUCKET_LENGTH,
    layout::{FILE_HEADER_LENGTH, NODE_LENGTH, RECORD_LENGTH},
};
use crate::{
    directory::{Directory, FileStamp},
    entry::get_stride,
};

/// The next block of a segment to verify, and then the next bucket. Both count from zero.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ScrubPosition {
    block_index: u64,
    bucket_index: u64,
}

impl Segment {
    /// Returns the first damage that any read or check of this file has found.
    pub(crate) fn get_damage(&self) -> Option<&str> {
        self.damage.get().map(String::as_str)
    }

    pub(crate) fn record_damage(&self, cause: String) {
        self.damage.get_or_init(|| cause);
    }

    /// Returns that time of the file when it was mapped, or `None` if it was missing.
    pub(crate) fn get_modification_time(&self) -> Option<(i64, i64)> {
        self.stamp.map(|stamp| stamp.modification_time)
    }

    /// Returns how the file in `directory` differs from the complete file that was mapped.
    pub(crate) fn find_file_change(&self, directory: &dyn Directory) -> Option<String> {
        match directory.read_stamp(&self.descriptor.format_file_name()) {
            Err(error) => Some(error.to_string()),
            Ok(stamp) => self.describe_file_change(stamp),
        }
    }

    pub(super) fn describe_file_change(&self, stamp: Option<FileStamp>) -> Option<String> {
        let expected_length = self.descriptor.get_file_length();
        let problem = match (stamp, self.stamp) {
            (None, _) => "is missing".to_owned(),
            (Some(stamp), _) if stamp.length < expected_length => {
                format!("has {} bytes, expected {expected_length}", stamp.length)
            }
            (Some(stamp), Some(mapped)) if stamp == mapped => return None,
            (Some(stamp), Some(mapped)) if stamp.id == mapped.id => "was modified".to_owned(),
            _ => "was replaced".to_owned(),
        };
        Some(format!("{} {problem}", self.descriptor.format_file_name()))
    }

    /// Verifies at least one entry, and about `byte_limit` bytes, from `position` on. Returns the
    /// bytes read, and the next position unless every entry on the chain is verified.
    pub(crate) fn scrub_entries(
        &self,
        mut position: ScrubPosition,
        byte_limit: u64,
    ) -> Result<(u64, Option<ScrubPosition>), ReadError> {
        let descriptor = &self.descriptor;
        let prefetch_step = |offset: u64| self.prefetch_bytes(offset..offset.saturating_add(byte_limit));
        let (mut byte_count, start_height) = (0, descriptor.first_height + position.block_index);
        if start_height < descriptor.end_height {
            prefetch_step(descriptor.get_record_offset(start_height));
            prefetch_step(descriptor.get_payload_offset(&self.read_stored_record(start_height)?));
        }
        for height in start_height..descriptor.end_height {
            let stored = self.read_stored_record(height)?;
            for node_index in 0..height.trailing_ones() {
                self.read_inner_node(height, node_index)?;
            }
            self.read_payload(&stored)?;
            byte_count += get_stride(RECORD_LENGTH)
                + u64::from(height.trailing_ones()) * get_stride(NODE_LENGTH)
                + u64::from(stored.payload_length);
            position.block_index += 1;
            if byte_count >= byte_limit {
                return Ok((byte_count, Some(position)));
            }
        }
        // The two indexes are adjacent, and end the file.
        let start_offset = descriptor.block_index.offset + position.bucket_index * get_stride(BUCKET_LENGTH);
        prefetch_step(start_offset);
        for offset in (start_offset..descriptor.get_file_length()).step_by(get_stride(BUCKET_LENGTH) as usize)
        {
            self.read_entry::<BUCKET_LENGTH>(descriptor.first_height, offset)?;
            byte_count += get_stride(BUCKET_LENGTH);
            position.bucket_index += 1;
            if byte_count >= byte_limit {
                return Ok((byte_count, Some(position)));
            }
        }
        self.read_entry::<FILE_HEADER_LENGTH>(descriptor.first_height, 0)?;
        Ok((byte_count, None))
    }
}
