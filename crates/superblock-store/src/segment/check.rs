//! Checks of the parts of a segment that reading its blocks does not cover.

use std::ops::Range;

use superblock_chain::{BlockRecord, Hash, ReadError, Transaction};

use super::{Segment, index::IndexLocation, layout::FILE_HEADER_LENGTH};

impl Segment {
    /// Returns whether both have the same descriptor and the same bytes.
    pub(crate) fn is_identical(&self, other: &Self) -> bool {
        self.descriptor == other.descriptor && self.bytes() == other.bytes()
    }

    /// Verifies the checksums of the file header and of all buckets, if `heights` is the first part
    /// of the segment.
    pub(crate) fn check_sections(&self, heights: &Range<u64>) -> Result<(), ReadError> {
        if heights.start != self.descriptor.first_height {
            return Ok(());
        }
        self.prefetch_bytes(self.descriptor.block_index.offset..u64::MAX);
        self.read_entry::<FILE_HEADER_LENGTH>(heights.start, 0)?;
        for index in [self.descriptor.block_index, self.descriptor.transaction_index] {
            (0..index.bucket_count)
                .try_for_each(|bucket_index| self.read_bucket(index, bucket_index).map(drop))?;
        }
        Ok(())
    }

    /// Checks that the indexes find the block of `record` and its `transactions`, and that the
    /// descriptor agrees with it.
    pub(crate) fn check_index_entries(
        &self,
        record: &BlockRecord,
        transactions: &[Transaction],
    ) -> Result<(), ReadError> {
        let height = record.header.height;
        let check_key = |index: IndexLocation, key: Hash, lowest_height: u64| {
            // A repeated transaction is indexed at its oldest block only.
            let found_height = self
                .search_index(index, &key, |candidate| Ok((lowest_height..=height).contains(&candidate)))?;
            let make_error = || ReadError::Corrupt { height, cause: format!("the index lacks {key}") };
            found_height.map(drop).ok_or_else(make_error)
        };
        check_key(self.descriptor.block_index, record.hash, height)?;
        for transaction in transactions {
            check_key(self.descriptor.transaction_index, transaction.compute_id(), 0)?;
        }
        if height + 1 == self.descriptor.end_height && record.hash != self.descriptor.last_hash {
            let cause =
                format!("the block is {}, but the log records {}", record.hash, self.descriptor.last_hash);
            return Err(ReadError::Corrupt { height, cause });
        }
        Ok(())
    }
}
