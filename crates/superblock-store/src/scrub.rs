//! Finds damage before a read does: by the files' metadata, and by verifying their content in steps.
//!
//! The scrub reads through the page cache, so it finds damage below a cached page only after its eviction.

use std::sync::PoisonError;

use crate::{
    Store, StoreError,
    chain_index::resolve_key,
    directory::FileStamp,
    segment::{ScrubPosition, Segment, SegmentKey},
};

/// Returns those of `segments` that were written after the log with `log_stamp`, by ascending time. A store
/// writes its log last, so another program has copied or changed them, unless the two times are equal.
pub(crate) fn list_changed_segments(
    segments: &[Segment],
    log_stamp: Option<FileStamp>,
) -> Vec<(SegmentKey, ScrubPosition)> {
    let log_time = log_stamp.map(|stamp| stamp.modification_time);
    let mut changed =
        Vec::from_iter(segments.iter().filter(|segment| segment.get_modification_time() >= log_time));
    changed.sort_by_key(|segment| segment.get_modification_time());
    changed.into_iter().map(|segment| (segment.to_key(), ScrubPosition::default())).collect()
}

/// The progress of one pass of [`Store::scrub_next`]. The default is the start of the chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScrubCursor {
    height: u64,
    /// The id of the segment at `height`, with the first entry of it that is not verified yet.
    position: Option<(u64, ScrubPosition)>,
    /// The number of index files that are verified, and the next bucket of the one after them.
    index_position: (usize, u64),
}

impl ScrubCursor {
    /// Returns whether the next step on `view` verifies the log, during which commits wait.
    pub fn is_at_log(&self, view: &crate::StoreView) -> bool {
        view.find_segment(self.height).is_none() && self.index_position.0 >= view.index.files.len()
    }
}

/// The result of [`Store::scrub_next`].
#[derive(Clone, Copy, Debug)]
pub struct ScrubStep {
    /// The bytes that were read.
    pub byte_count: u64,
    /// Whether this step ended a pass. The cursor is then at the start again.
    pub is_pass_complete: bool,
}

impl Store {
    /// Compares each file's identity, length and modification time with those that the store knows,
    /// at one `stat` per file. A changed segment appears in [`crate::StoreView::list_damage`]. A
    /// changed log is written again.
    ///
    /// # Errors
    /// [`StoreError::Io`] if the lock is lost or the log cannot be written again, which fails the store.
    pub fn check_files(&self) -> Result<(), StoreError> {
        // Under a mount, the segments are only hidden.
        self.context.record_failure(self.context.directory.check_lock())?;
        for segment in self.view().segments.iter().filter(|segment| segment.get_damage().is_none()) {
            if let Some(cause) = segment.find_file_change(&*self.context.directory) {
                self.record_damage(segment, cause);
            }
        }
        let mut log = self.lock_log()?;
        self.context.record_failure(log.restore_file(&*self.context.directory, &self.view()))
    }

    /// Writes the log again if its file has changed in any way, and returns its length.
    ///
    /// # Errors
    /// As for [`Self::check_files`].
    pub fn scrub_log(&self) -> Result<u64, StoreError> {
        let mut log = self.lock_log()?;
        let byte_count = log.verify_content();
        self.context.record_failure(log.restore_file(&*self.context.directory, &self.view()))?;
        Ok(byte_count)
    }

    /// Verifies the checksums of about `byte_limit` bytes from `cursor` on, and advances it. A pass
    /// covers the segments by ascending height, the index files, and then the log. Damage has the same results
    /// as in [`Self::check_files`], and [`Self::index_segments`] replaces a damaged index file.
    ///
    /// # Errors
    /// As for [`Self::check_files`].
    pub fn scrub_next(&self, cursor: &mut ScrubCursor, byte_limit: u64) -> Result<ScrubStep, StoreError> {
        let view = self.view();
        let Some(segment) = view.find_segment(cursor.height) else {
            let (file_index, bucket_index) = cursor.index_position;
            if let Some(file) = view.index.files.get(file_index) {
                let (byte_count, next_index) = file.scrub_buckets(bucket_index, byte_limit);
                cursor.index_position = next_index.map_or((file_index + 1, 0), |index| (file_index, index));
                return Ok(ScrubStep { byte_count, is_pass_complete: false });
            }
            *cursor = ScrubCursor::default();
            return Ok(ScrubStep { byte_count: self.scrub_log()?, is_pass_complete: true });
        };
        let descriptor = segment.descriptor;
        let position = cursor.position.filter(|(id, _)| *id == descriptor.id).map(|(_, position)| position);
        let (byte_count, next_position) =
            self.scrub_segment(segment, position.unwrap_or_default(), byte_limit);
        *cursor = match next_position {
            Some(position) => ScrubCursor { position: Some((descriptor.id, position)), ..*cursor },
            None => ScrubCursor { height: descriptor.end_height, position: None, ..*cursor },
        };
        Ok(ScrubStep { byte_count, is_pass_complete: false })
    }

    /// Verifies about `byte_limit` bytes of the segments that another program wrote while the store was closed,
    /// the latest first. Returns the bytes read, or `None` once all are verified.
    pub fn scrub_changed_segments(&self, byte_limit: u64) -> Option<u64> {
        let (view, mut pending) =
            (self.view(), self.changed_segments.lock().unwrap_or_else(PoisonError::into_inner));
        let (key, position) = pending.pop()?;
        let Some(segment) = resolve_key(key, &view.segments) else { return Some(0) };
        let (byte_count, next_position) = self.scrub_segment(segment, position, byte_limit);
        pending.extend(next_position.map(|position| (key, position)));
        Some(byte_count)
    }

    /// Returns the bytes read, and the next position unless the segment is finished.
    fn scrub_segment(
        &self,
        segment: &Segment,
        position: ScrubPosition,
        byte_limit: u64,
    ) -> (u64, Option<ScrubPosition>) {
        if segment.get_damage().is_some() {
            return (0, None);
        }
        // A temporary mapping keeps the scrubbed pages out of the process's resident memory.
        // Without a free descriptor, the segment's own mapping serves.
        let temporary = Segment::open(&*self.context.directory, segment.descriptor);
        temporary.as_ref().unwrap_or(segment).scrub_entries(position, byte_limit).unwrap_or_else(|error| {
            self.record_damage(segment, error.to_string());
            (byte_limit, None)
        })
    }

    /// Ignores a `segment` that has left the chain, since the store itself then removes its file.
    fn record_damage(&self, segment: &Segment, cause: String) {
        let view = self.view();
        let current = view.find_segment(segment.descriptor.first_height);
        if current.is_some_and(|current| current.to_key() == segment.to_key()) {
            segment.record_damage(cause);
        }
    }
}
