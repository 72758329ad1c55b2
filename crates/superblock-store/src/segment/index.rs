//! A segment's static hash table from block hashes or transaction ids to blocks.
//!
//! A bucket has 15 slots. A slot holds a 14-bit fingerprint of the key and the 18-bit index of a
//! block in the segment, or zero. A full bucket overflows into the next, so a miss usually reads one.

use serde::{Deserialize, Serialize};
use superblock_chain::{Hash, ReadError};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::entry::get_stride;

const BLOCK_INDEX_BITS: u32 = 18;
/// The number of blocks that a slot can address.
pub(crate) const MAXIMUM_BLOCK_COUNT: u64 = 1 << BLOCK_INDEX_BITS;
const BLOCK_INDEX_MASK: u32 = (1 << BLOCK_INDEX_BITS) - 1;
const SLOT_COUNT: usize = 15;
pub(super) const KEYS_PER_BUCKET: usize = 10;
pub(super) const BUCKET_LENGTH: usize = SLOT_COUNT * size_of::<Slot>();

type Slot = [u8; 4];
const EMPTY_SLOT: Slot = [0; 4];

/// The random seed keeps miners from choosing keys that crowd one bucket.
pub(super) fn compute_digest(segment_id: u64, key: &Hash) -> u64 {
    xxh3_64_with_seed(&key.0, segment_id)
}

/// Returns the upper bits of a slot, which are never all zero.
fn get_fingerprint(digest: u64) -> u32 {
    (digest as u32 & !BLOCK_INDEX_MASK).max(1 << BLOCK_INDEX_BITS)
}

fn list_probes(digest: u64, bucket_count: u32) -> impl Iterator<Item = u32> {
    let first_index = (((digest >> 32) * u64::from(bucket_count)) >> 32) as u32;
    (first_index..bucket_count).chain(0..first_index)
}

/// Returns the buckets for `keys`, which are pairs of a digest and a block index.
pub(super) fn build_buckets(keys: &[(u64, u32)]) -> Vec<[Slot; SLOT_COUNT]> {
    let mut buckets = vec![[EMPTY_SLOT; SLOT_COUNT]; keys.len().div_ceil(KEYS_PER_BUCKET)];
    let mut used_counts = vec![0u8; buckets.len()];
    for &(digest, block_index) in keys {
        let bucket_index = list_probes(digest, buckets.len() as u32)
            .map(|bucket_index| bucket_index as usize)
            .find(|bucket_index| usize::from(used_counts[*bucket_index]) < SLOT_COUNT)
            .expect("the table has more slots than keys");
        let slot = (get_fingerprint(digest) | block_index).to_le_bytes();
        buckets[bucket_index][usize::from(used_counts[bucket_index])] = slot;
        used_counts[bucket_index] += 1;
    }
    buckets
}

/// The position of one table in its segment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct IndexLocation {
    pub(super) offset: u64,
    pub(super) bucket_count: u32,
}

impl IndexLocation {
    pub(super) fn get_bucket_offset(self, bucket_index: u32) -> u64 {
        self.offset + u64::from(bucket_index) * get_stride(BUCKET_LENGTH)
    }

    /// Returns the ascending indexes of the blocks whose slots match `digest`.
    pub(super) fn find_candidates(
        self,
        digest: u64,
        read_bucket: impl Fn(u32) -> Result<[u8; BUCKET_LENGTH], ReadError>,
    ) -> Result<Vec<u32>, ReadError> {
        let mut block_indexes = Vec::new();
        for bucket_index in list_probes(digest, self.bucket_count) {
            let bucket = read_bucket(bucket_index)?;
            let (slots, _) = bucket.as_chunks();
            let values = slots.iter().map(|slot| u32::from_le_bytes(*slot) ^ get_fingerprint(digest));
            block_indexes.extend(values.filter(|value| *value <= BLOCK_INDEX_MASK));
            if slots.last() == Some(&EMPTY_SLOT) {
                break;
            }
        }
        block_indexes.sort_unstable();
        Ok(block_indexes)
    }
}
