//! The chain's transaction index, which tells a lookup which segments to probe.
//!
//! It is derived data: the log does not name its files, and a segment that no intact file covers
//! is probed directly. A file names segments by their ids, so reorgs, repairs and merges cannot
//! make it wrong.

mod file;
mod update;

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use superblock_chain::Hash;

pub(crate) use self::file::{IndexFile, is_index_file};
use crate::segment::{Segment, SegmentKey, find_segment};

/// The index files of one list of segments.
pub(crate) struct ChainIndex {
    pub(crate) files: Vec<Arc<IndexFile>>,
    /// The segments that have transactions and are in no file, by ascending height.
    unindexed_segments: Vec<SegmentKey>,
}

impl ChainIndex {
    /// Keeps those of `files` that are needed to cover `segments`.
    pub(crate) fn new(mut files: Vec<Arc<IndexFile>>, segments: &[Segment]) -> Self {
        let keys =
            segments.iter().filter(|segment| segment.descriptor.has_transactions()).map(Segment::to_key);
        let mut unindexed_keys: HashSet<_> = keys.clone().collect();
        files.sort_by_key(|file| Reverse(file.segments().len()));
        files.retain(|file| file.segments().iter().filter(|key| unindexed_keys.remove(key)).count() > 0);
        Self { files, unindexed_segments: keys.filter(|key| unindexed_keys.contains(key)).collect() }
    }

    /// Returns those of `segments` that can hold the transaction with `id`, by ascending height.
    pub(crate) fn find_candidates<'a>(
        &self,
        id: &Hash,
        segments: &'a [Segment],
    ) -> impl Iterator<Item = &'a Segment> {
        let mut keys = self.unindexed_segments.clone();
        for file in &self.files {
            keys.extend(file.find_segments(id).unwrap_or_else(|_| file.segments().to_vec()));
        }
        keys.sort_unstable();
        keys.into_iter().filter_map(|key| resolve_key(key, segments))
    }
}

/// Returns the one of `segments` that has `key`, or `None` if it has left the chain.
pub(crate) fn resolve_key(key: SegmentKey, segments: &[Segment]) -> Option<&Segment> {
    find_segment(segments, key.first_height).filter(|segment| segment.to_key() == key)
}
