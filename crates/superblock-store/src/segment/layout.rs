//! The byte layout of a segment. Integers are little-endian.

use std::ops::Range;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use superblock_chain::{BlockRecord, Hash, Header, history::count_inner_nodes};

use super::{
    index::{IndexLocation, KEYS_PER_BUCKET, MAXIMUM_BLOCK_COUNT},
    writer::INDEXED_TRANSACTION_BYTES,
};
use crate::{FORMAT_VERSION, entry::get_stride};

const FILE_EXTENSION: &str = ".segment";
/// Lets an operator add a backup's copy of a segment without replacing the file of that name.
const BACKUP_PREFIX: &str = "backup-";
pub(super) const FILE_HEADER_LENGTH: usize = 12;
pub(super) const RECORD_LENGTH: usize = 156;
pub(super) const NODE_LENGTH: usize = 32;
/// Far above any real file size, and low enough that sums of offsets cannot overflow.
const MAXIMUM_OFFSET: u64 = 1 << 50;

/// What the log knows about one segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Descriptor {
    /// Random. It names the file and seeds its checksums and indexes.
    pub(crate) id: u64,
    pub(crate) first_height: u64,
    /// The height after the last block that is on the chain. After a reorg the file holds more.
    pub(crate) end_height: u64,
    /// The hash of the block before `end_height`, which authenticates the blocks of a repair.
    pub(crate) last_hash: Hash,
    pub(super) payloads_offset: u64,
    pub(super) block_index: IndexLocation,
    pub(super) transaction_index: IndexLocation,
}

impl Descriptor {
    pub(crate) fn heights(&self) -> Range<u64> {
        self.first_height..self.end_height
    }

    /// Returns whether this can describe a segment that starts at `first_height`.
    pub(crate) fn is_well_formed(&self, first_height: u64) -> bool {
        self.first_height == first_height
            && (first_height + 1..=first_height + MAXIMUM_BLOCK_COUNT).contains(&self.end_height)
            && [self.payloads_offset, self.block_index.offset, self.transaction_index.offset, MAXIMUM_OFFSET]
                .is_sorted()
    }

    pub(crate) fn format_file_name(&self) -> String {
        format!("{:012}-{:016x}{FILE_EXTENSION}", self.first_height, self.id)
    }

    /// Returns an upper bound on [`super::SegmentWriter::count_transaction_bytes`] for the file's blocks.
    pub(crate) fn count_transaction_bytes(&self) -> u64 {
        let key_count = u64::from(self.transaction_index.bucket_count) * KEYS_PER_BUCKET as u64;
        self.block_index.offset - self.payloads_offset + key_count * INDEXED_TRANSACTION_BYTES
    }

    pub(crate) fn get_file_length(&self) -> u64 {
        self.transaction_index.get_bucket_offset(self.transaction_index.bucket_count)
    }

    pub(crate) fn has_transactions(&self) -> bool {
        self.transaction_index.bucket_count > 0
    }

    /// Saturates, so that reading a corrupt record's payload fails like any read past the end.
    pub(super) fn get_payload_offset(&self, stored: &StoredRecord) -> u64 {
        self.payloads_offset.saturating_add(stored.payload_offset)
    }

    pub(super) fn get_record_offset(&self, height: u64) -> u64 {
        let node_count = count_inner_nodes(height) - count_inner_nodes(self.first_height);
        get_stride(FILE_HEADER_LENGTH)
            + (height - self.first_height) * get_stride(RECORD_LENGTH)
            + node_count * get_stride(NODE_LENGTH)
    }

    pub(super) fn get_node_offset(&self, height: u64, node_index: u32) -> u64 {
        self.get_record_offset(height)
            + get_stride(RECORD_LENGTH)
            + u64::from(node_index) * get_stride(NODE_LENGTH)
    }
}

pub(crate) fn is_segment_file(name: &str) -> bool {
    parse_file_name(name).is_some()
}

/// Returns the first height and the id.
pub(super) fn parse_file_name(name: &str) -> Option<(u64, u64)> {
    let name = name.strip_prefix(BACKUP_PREFIX).unwrap_or(name);
    let (height, id) = name.strip_suffix(FILE_EXTENSION)?.split_once('-').filter(|(_, id)| id.len() == 16)?;
    Some((height.parse().ok()?, u64::from_str_radix(id, 16).ok()?))
}

pub(super) fn encode_file_header() -> Vec<u8> {
    [b"SBSEGMNT".as_slice(), &FORMAT_VERSION.to_le_bytes()].concat()
}

/// Unlike `Buf::copy_to_slice`, this compiles to one move and no call.
fn decode_hash(bytes: &mut &[u8]) -> Hash {
    let (hash, rest) = bytes.split_first_chunk().expect("the entry has a fixed length");
    *bytes = rest;
    Hash(*hash)
}

/// A block record with the location of its payload.
pub(super) struct StoredRecord {
    pub(super) record: BlockRecord,
    /// Relative to the payload section.
    pub(super) payload_offset: u64,
    /// Zero for a block without transactions.
    pub(super) payload_length: u32,
}

impl StoredRecord {
    pub(super) fn encode(&self) -> [u8; RECORD_LENGTH] {
        let BlockRecord { header, hash, payload_root, content_hash, higher_level_height } = &self.record;
        let mut entry = [0; RECORD_LENGTH];
        let mut bytes = entry.as_mut_slice();
        bytes.put_u64_le(header.timestamp);
        bytes.put_u64_le(header.parent_timestamp);
        bytes.put_u128_le(header.work);
        bytes.put_u64_le(header.nonce);
        bytes.put_slice(&hash.0);
        bytes.put_slice(&payload_root.0);
        bytes.put_slice(&content_hash.0);
        bytes.put_u64_le(*higher_level_height);
        bytes.put_u64_le(self.payload_offset);
        bytes.put_u32_le(self.payload_length);
        entry
    }

    /// `bytes` must have [`RECORD_LENGTH`].
    #[inline]
    pub(super) fn decode(height: u64, mut bytes: &[u8]) -> Self {
        let header = Header {
            height,
            timestamp: bytes.get_u64_le(),
            parent_timestamp: bytes.get_u64_le(),
            work: bytes.get_u128_le(),
            nonce: bytes.get_u64_le(),
        };
        let record = BlockRecord {
            header,
            hash: decode_hash(&mut bytes),
            payload_root: decode_hash(&mut bytes),
            content_hash: decode_hash(&mut bytes),
            higher_level_height: bytes.get_u64_le(),
        };
        Self { record, payload_offset: bytes.get_u64_le(), payload_length: bytes.get_u32_le() }
    }
}
