//! Writes one segment sequentially.

use std::{collections::HashSet, sync::Arc};

use superblock_chain::{Hash, Transaction};

use super::{
    Descriptor, Segment,
    index::{self, IndexLocation},
    layout::{self, StoredRecord},
};
use crate::{
    Block, StoreError,
    directory::Directory,
    entry::{EntryWriter, get_stride},
};

/// The memory that the writer needs to index one transaction, rounded.
pub(super) const INDEXED_TRANSACTION_BYTES: u64 = 64;

/// An unfinished segment. Dropping it removes its file.
pub(crate) struct SegmentWriter {
    directory: Arc<dyn Directory>,
    file: EntryWriter,
    is_finished: bool,
    descriptor: Descriptor,
    payloads: Vec<Vec<u8>>,
    payload_byte_count: u64,
    block_keys: Vec<(u64, u32)>,
    transaction_keys: Vec<(u64, u32)>,
    /// Only the oldest occurrence of a transaction is indexed.
    transaction_ids: HashSet<Hash>,
}

impl SegmentWriter {
    pub(crate) fn create(directory: &Arc<dyn Directory>, first_height: u64) -> Result<Self, StoreError> {
        let descriptor = Descriptor {
            id: rand::random(),
            first_height,
            end_height: first_height,
            ..Descriptor::default()
        };
        let mut writer = Self {
            directory: directory.clone(),
            file: EntryWriter::new(directory.create_file(&descriptor.format_file_name())?, descriptor.id),
            is_finished: false,
            descriptor,
            payloads: Vec::new(),
            payload_byte_count: 0,
            block_keys: Vec::new(),
            transaction_keys: Vec::new(),
            transaction_ids: HashSet::new(),
        };
        writer.file.write_entry(&layout::encode_file_header())?;
        Ok(writer)
    }

    pub(crate) fn block_count(&self) -> u64 {
        self.block_keys.len() as u64
    }

    /// Returns the memory that transactions occupy until [`Self::finish`].
    pub(crate) fn count_transaction_bytes(&self) -> u64 {
        self.payload_byte_count + self.transaction_keys.len() as u64 * INDEXED_TRANSACTION_BYTES
    }

    /// Adds the next block. The caller keeps the count within [`index::MAXIMUM_BLOCK_COUNT`].
    pub(crate) fn append_block(&mut self, block: &Block) -> Result<(), StoreError> {
        let (record, block_index) = (block.connected.record, self.block_keys.len() as u32);
        let mut stored = StoredRecord { record, payload_offset: self.payload_byte_count, payload_length: 0 };
        if !block.transactions.is_empty() {
            let payload = postcard::to_stdvec(&block.transactions).expect("a slice has a known length");
            stored.payload_length = payload.len() as u32;
            self.payload_byte_count += get_stride(payload.len());
            self.payloads.push(payload);
        }
        for id in block.transactions.iter().map(Transaction::compute_id) {
            if self.transaction_ids.insert(id) {
                self.transaction_keys.push((index::compute_digest(self.descriptor.id, &id), block_index));
            }
        }
        self.block_keys.push((index::compute_digest(self.descriptor.id, &record.hash), block_index));
        self.descriptor.end_height += 1;
        self.descriptor.last_hash = record.hash;
        self.file.write_entry(&stored.encode())?;
        block.connected.inner_nodes.iter().try_for_each(|node| self.file.write_entry(&node.0))
    }

    /// Writes the remaining sections and flushes the file, but not its directory entry.
    pub(crate) fn finish(mut self) -> Result<Segment, StoreError> {
        self.descriptor.payloads_offset = self.file.offset();
        std::mem::take(&mut self.payloads).iter().try_for_each(|payload| self.file.write_entry(payload))?;
        let block_keys = std::mem::take(&mut self.block_keys);
        self.descriptor.block_index = self.write_index(&block_keys)?;
        let transaction_keys = std::mem::take(&mut self.transaction_keys);
        self.descriptor.transaction_index = self.write_index(&transaction_keys)?;
        self.file.flush()?;
        let segment = Segment::open(&*self.directory, self.descriptor)?;
        self.is_finished = true;
        Ok(segment)
    }

    fn write_index(&mut self, keys: &[(u64, u32)]) -> Result<IndexLocation, StoreError> {
        let buckets = index::build_buckets(keys);
        let location = IndexLocation { offset: self.file.offset(), bucket_count: buckets.len() as u32 };
        buckets.iter().try_for_each(|bucket| self.file.write_entry(bucket.as_flattened()))?;
        Ok(location)
    }
}

impl Drop for SegmentWriter {
    fn drop(&mut self) {
        if !self.is_finished {
            self.directory.remove_unused_file(&self.descriptor.format_file_name());
        }
    }
}
