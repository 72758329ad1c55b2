//! The ids of the sends that a full state has dropped.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

/// With 4 bits for each id, about 1% of other ids match after 50,000 evictions.
const FILTER_BYTES: usize = 64 * 1024;
const BITS_PER_ID: usize = 4;

/// A Bloom filter, which is empty until the first eviction. A false match turns "not sent" into "unknown".
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EvictedIds(Vec<u8>);

/// Returns a byte index and a mask for each bit. An id is a hash, so its own bytes select them.
fn list_bits(id: &Hash) -> impl Iterator<Item = (usize, u8)> {
    let chunks = id.0.as_chunks().0.iter().take(BITS_PER_ID);
    chunks.map(|&[high, low, bit]| (usize::from(u16::from_be_bytes([high, low])), 1 << (bit % 8)))
}

impl EvictedIds {
    pub(super) fn insert(&mut self, id: Hash) {
        self.0.resize(FILTER_BYTES, 0);
        list_bits(&id).for_each(|(index, mask)| self.0[index] |= mask);
    }

    pub(super) fn may_contain(&self, id: Hash) -> bool {
        list_bits(&id).all(|(index, mask)| self.0.get(index).is_some_and(|byte| byte & mask != 0))
    }
}
