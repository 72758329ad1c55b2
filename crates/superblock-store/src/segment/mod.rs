//! Sealed segments: immutable files of consecutive blocks.
//!
//! A file is a sequence of *entries*, each followed by its own checksum, in five sections: the file
//! header, each block's record followed by the history nodes that it completes, the payloads, the
//! block index and the transaction index. The section offsets are in the log's [`Descriptor`].

mod check;
mod damage;
mod index;
mod layout;
mod unlisted;
mod writer;

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockRecord, ConnectedBlock, Hash, ReadError, Transaction, history::NodePosition};

pub(crate) use self::{
    damage::ScrubPosition,
    index::MAXIMUM_BLOCK_COUNT,
    layout::{Descriptor, is_segment_file},
    writer::SegmentWriter,
};
use self::{
    index::{BUCKET_LENGTH, IndexLocation},
    layout::{NODE_LENGTH, RECORD_LENGTH, StoredRecord},
};
use crate::{
    Block, StoreError,
    directory::{Directory, FileStamp, MappedFile},
    entry,
};

const READ_AHEAD_BYTES: usize = 8 << 20;

/// Identifies a segment's file, also after a reorg has cut the segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentKey {
    pub(crate) first_height: u64,
    id: u64,
}

/// Read access to one segment. Every method verifies the checksum of each entry that it reads.
#[derive(Clone)]
pub(crate) struct Segment {
    pub(crate) descriptor: Descriptor,
    /// Empty if the file is missing, so that its reads fail like any other corrupt ones.
    file: Arc<dyn MappedFile>,
    /// The file just before it was mapped.
    stamp: Option<FileStamp>,
    /// Shared by all views of the file, so that a failed read in any of them leads to its repair.
    damage: Arc<OnceLock<String>>,
}

impl Segment {
    /// Returns a segment that reads as if its file were missing.
    pub(crate) fn without_file(descriptor: Descriptor) -> Self {
        Self { descriptor, file: Arc::new(Vec::new()), stamp: None, damage: Arc::default() }
    }

    pub(crate) fn open(directory: &dyn Directory, descriptor: Descriptor) -> Result<Self, StoreError> {
        Self::open_file(directory, &descriptor.format_file_name(), descriptor)
    }

    fn open_file(directory: &dyn Directory, name: &str, descriptor: Descriptor) -> Result<Self, StoreError> {
        let mut segment = Self::without_file(descriptor);
        let stamp = directory.read_stamp(name)?;
        if let Some(file) = directory.map_file(name)? {
            (segment.file, segment.stamp) = (file, stamp);
        }
        if let Some(cause) = segment.describe_file_change(segment.stamp) {
            segment.record_damage(cause);
        }
        Ok(segment)
    }

    pub(crate) fn to_key(&self) -> SegmentKey {
        SegmentKey { first_height: self.descriptor.first_height, id: self.descriptor.id }
    }

    fn bytes(&self) -> &[u8] {
        (*self.file).as_ref()
    }

    pub(crate) fn is_missing(&self) -> bool {
        self.bytes().is_empty()
    }

    fn prefetch_bytes(&self, offsets: Range<u64>) {
        let clamp_offset = |offset: u64| offset.min(self.bytes().len() as u64) as usize;
        self.file.prefetch_bytes(clamp_offset(offsets.start)..clamp_offset(offsets.end));
    }

    /// Copies the unverified bytes from `offset` on to `buffer`, and returns their count. Starts to read the next ones.
    pub(crate) fn read_sequentially(&self, offset: usize, buffer: &mut [u8]) -> usize {
        let byte_count = buffer.len().min(self.bytes().len() - offset);
        let start_offset = if offset == 0 { 0 } else { offset + READ_AHEAD_BYTES };
        self.prefetch_bytes(start_offset as u64..(offset + byte_count + READ_AHEAD_BYTES) as u64);
        buffer[..byte_count].copy_from_slice(&self.bytes()[offset..][..byte_count]);
        if byte_count == 0 {
            self.file.release_pages();
        }
        byte_count
    }

    /// Starts to read the records and payloads of those `heights` that this segment holds.
    pub(crate) fn prefetch_blocks(&self, heights: &Range<u64>) {
        self.prefetch_prefix(heights, u64::MAX);
    }

    /// Limits the payloads to their first `payload_byte_limit` bytes, and returns the unused part of that limit.
    pub(crate) fn prefetch_prefix(&self, heights: &Range<u64>, payload_byte_limit: u64) -> u64 {
        let descriptor = &self.descriptor;
        let (start, end) =
            (heights.start.max(descriptor.first_height), heights.end.min(descriptor.end_height));
        if start >= end {
            return payload_byte_limit;
        }
        self.prefetch_bytes(descriptor.get_record_offset(start)..descriptor.get_record_offset(end));
        let (Ok(first), Ok(last)) = (self.read_stored_record(start), self.read_stored_record(end - 1)) else {
            return payload_byte_limit;
        };
        let start_offset = descriptor.get_payload_offset(&first);
        let end_offset = descriptor.get_payload_offset(&last).saturating_add(last.payload_length.into());
        let byte_count = end_offset.saturating_sub(start_offset).min(payload_byte_limit);
        self.prefetch_bytes(start_offset..start_offset + byte_count);
        payload_byte_limit - byte_count
    }

    #[cold]
    fn make_error(&self, height: u64, offset: u64, problem: &str) -> ReadError {
        let file_name = self.descriptor.format_file_name();
        let cause = format!("the entry at offset {offset} of {file_name} {problem}");
        self.record_damage(cause.clone());
        ReadError::Corrupt { height, cause }
    }

    /// Returns the entry at `offset`. Errors name `height`.
    #[inline]
    fn read_entry<const LENGTH: usize>(&self, height: u64, offset: u64) -> Result<[u8; LENGTH], ReadError> {
        entry::read_entry(self.bytes(), self.descriptor.id, offset)
            .map_err(|problem| self.make_error(height, offset, problem))
    }

    fn read_variable_entry(&self, height: u64, offset: u64, length: usize) -> Result<Vec<u8>, ReadError> {
        entry::read_variable_entry(self.bytes(), self.descriptor.id, offset, length)
            .map_err(|problem| self.make_error(height, offset, problem))
    }

    #[inline(always)]
    fn read_stored_record(&self, height: u64) -> Result<StoredRecord, ReadError> {
        let entry = self.read_entry::<RECORD_LENGTH>(height, self.descriptor.get_record_offset(height))?;
        Ok(StoredRecord::decode(height, &entry))
    }

    #[inline]
    pub(crate) fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        Ok(self.read_stored_record(height)?.record)
    }

    /// Returns the history node of depth `node_index + 1` that the block at `height` completes.
    pub(crate) fn read_inner_node(&self, height: u64, node_index: u32) -> Result<Hash, ReadError> {
        let offset = self.descriptor.get_node_offset(height, node_index);
        self.read_entry(height, offset).map(Hash)
    }

    /// Returns the unverified bytes of the node at `position`, or of the record for a leaf.
    pub(crate) fn locate_node(&self, position: NodePosition) -> Option<&[u8]> {
        let height = position.get_last_height();
        let (offset, length) = match position.depth.checked_sub(1) {
            Some(node_index) => (self.descriptor.get_node_offset(height, node_index), NODE_LENGTH),
            None => (self.descriptor.get_record_offset(height), RECORD_LENGTH),
        };
        self.bytes().get(offset as usize..)?.get(..entry::get_stride(length) as usize)
    }

    fn read_payload(&self, stored: &StoredRecord) -> Result<Vec<Transaction>, ReadError> {
        if stored.payload_length == 0 {
            return Ok(Vec::new());
        }
        let height = stored.record.header.height;
        let offset = self.descriptor.get_payload_offset(stored);
        postcard::from_bytes(&self.read_variable_entry(height, offset, stored.payload_length as usize)?)
            .map_err(|_| self.make_error(height, offset, "is not a list of transactions"))
    }

    pub(crate) fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.read_payload(&self.read_stored_record(height)?)
    }

    /// Calls `visit_id` for each transaction in the file. Reads only the payload section.
    pub(crate) fn visit_transaction_ids(&self, mut visit_id: impl FnMut(&Hash)) -> Result<(), ReadError> {
        let Descriptor { first_height, payloads_offset: mut offset, block_index, .. } = self.descriptor;
        self.prefetch_bytes(offset..block_index.offset);
        while offset < block_index.offset {
            let bytes = self.bytes().get(offset as usize..block_index.offset as usize).unwrap_or_default();
            let (transactions, rest) = postcard::take_from_bytes::<Vec<Transaction>>(bytes)
                .map_err(|_| self.make_error(first_height, offset, "is not a list of transactions"))?;
            offset += entry::get_stride(
                self.read_variable_entry(first_height, offset, bytes.len() - rest.len())?.len(),
            );
            transactions.iter().for_each(|transaction| visit_id(&transaction.compute_id()));
        }
        // Otherwise indexing would keep every payload of the chain resident.
        self.file.release_pages();
        Ok(())
    }

    pub(crate) fn read_block(&self, height: u64) -> Result<Block, ReadError> {
        let stored = self.read_stored_record(height)?;
        let nodes = (0..height.trailing_ones()).map(|node_index| self.read_inner_node(height, node_index));
        let connected =
            ConnectedBlock { record: stored.record, inner_nodes: nodes.collect::<Result<_, _>>()? };
        Ok(Block { connected, transactions: self.read_payload(&stored)? })
    }

    pub(crate) fn find_height(&self, hash: &Hash) -> Result<Option<u64>, ReadError> {
        self.search_index(self.descriptor.block_index, hash, |height| {
            Ok(self.read_record(height)?.hash == *hash)
        })
    }

    pub(crate) fn find_transaction(
        &self,
        id: &Hash,
        contains_id: impl Fn(u64) -> Result<bool, ReadError>,
    ) -> Result<Option<u64>, ReadError> {
        self.search_index(self.descriptor.transaction_index, id, contains_id)
    }

    fn read_bucket(&self, index: IndexLocation, bucket_index: u32) -> Result<[u8; BUCKET_LENGTH], ReadError> {
        self.read_entry(self.descriptor.first_height, index.get_bucket_offset(bucket_index))
    }

    /// Returns the lowest height that `index` holds for `key` and that satisfies `contains_key`.
    fn search_index(
        &self,
        index: IndexLocation,
        key: &Hash,
        contains_key: impl Fn(u64) -> Result<bool, ReadError>,
    ) -> Result<Option<u64>, ReadError> {
        let read_bucket = |bucket_index| self.read_bucket(index, bucket_index);
        for block_index in
            index.find_candidates(index::compute_digest(self.descriptor.id, key), read_bucket)?
        {
            let height = self.descriptor.first_height + u64::from(block_index);
            if height < self.descriptor.end_height && contains_key(height)? {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }
}

/// Returns the one of the consecutive `segments` that holds `height`.
pub(crate) fn find_segment(segments: &[Segment], height: u64) -> Option<&Segment> {
    segments.get(segments.partition_point(|segment| segment.descriptor.end_height <= height))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use superblock_chain::{Consensus, MemoryChain, Parameters};

    use super::*;
    use crate::{Limits, Store, StoreView};

    struct CountingFile(Arc<dyn MappedFile>, Arc<AtomicUsize>);

    impl AsRef<[u8]> for CountingFile {
        fn as_ref(&self) -> &[u8] {
            (*self.0).as_ref()
        }
    }

    impl MappedFile for CountingFile {
        fn prefetch_bytes(&self, offsets: Range<usize>) {
            self.1.fetch_add(offsets.len(), Relaxed);
        }
    }

    #[test]
    fn prefetch_of_several_segments_shares_one_payload_limit() {
        let (directory, consensus) =
            (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
        let limits = Limits { tail_byte_count: 0, segment_block_count: 4, ..Limits::default() };
        let store = Store::open_with_limits(&directory, &consensus, limits).unwrap();
        let mut chain = MemoryChain::new(consensus);
        let blocks = (0..16).map(|index| {
            let (mut state, transactions) = (chain.state().clone(), vec![Transaction(vec![index; 16_000])]);
            let record = chain.mine_block(state.tip().header.timestamp + 60, transactions.clone());
            Block {
                connected: state.connect_header(&record.to_compact_header(), None).unwrap(),
                transactions,
            }
        });
        let (view, byte_count) = (store.commit(0, blocks).unwrap(), Arc::new(AtomicUsize::new(0)));
        let segments = view.segments.iter().map(|segment| Segment {
            file: Arc::new(CountingFile(segment.file.clone(), byte_count.clone())),
            ..segment.clone()
        });
        StoreView::from_segments(view.consensus.clone(), segments.collect()).prefetch_prefix(1..17, 100_000);
        assert!((100_000..104_000).contains(&byte_count.load(Relaxed)), "{byte_count:?} bytes");
    }
}
