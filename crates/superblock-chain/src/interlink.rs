//! The interlink: a stack of the latest superblock at each level, committed as a hash chain.
//!
//! The chain starts at the content hash and absorbs the entries from the parent to genesis. Each
//! entry is tagged with the lowest level that it serves: one above the previous entry's level.

use crate::{Hash, hash::Domain};

/// The number of factors of two by which a hash beats the network's easiest target.
pub type Level = u8;

/// One distinct superblock in an interlink.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InterlinkEntry {
    /// The superblock's hash.
    pub hash: Hash,
    /// The superblock's level.
    pub level: Level,
}

/// An intermediate value of the hash chain. It stands for all entries below level `tag`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witness {
    /// The hash chain's value.
    pub hash: Hash,
    /// The tag of the next entry.
    pub tag: Level,
}

impl Witness {
    /// Returns the start of the hash chain.
    pub fn new(content_hash: Hash) -> Self {
        Self { hash: content_hash, tag: 0 }
    }

    /// Returns the value after `entries`, which are ordered from newest to oldest.
    pub fn absorb(self, entries: impl IntoIterator<Item = InterlinkEntry>) -> Self {
        entries.into_iter().fold(self, |witness, entry| Self {
            hash: Hash::compute(Domain::InterlinkEntry, &[&[witness.tag], &witness.hash.0, &entry.hash.0]),
            tag: entry.level.saturating_add(1),
        })
    }
}

/// Returns the commitment to a block's payload and history.
pub fn compute_content_hash(payload_root: &Hash, history_root: &Hash) -> Hash {
    Hash::compute(Domain::Content, &[&payload_root.0, &history_root.0])
}
