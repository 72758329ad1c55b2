//! Finds damage before a read does: by the files' metadata, and by verifying their content in steps.
//!
//! The scrub reads through the page cache, so it finds damage below a cached page only after its eviction.

use crate::{
    Store, StoreError,
    segment::{ScrubPosition, Segment},
};

/// The progress of one pass of [`Store::scrub_next`]. The default is the start of the chain.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScrubCursor {
    height: u64,
    /// The id of the segment at `height`, with the first entry of it that is not verified yet.
    position: Option<(u64, ScrubPosition)>,
}

impl ScrubCursor {
    /// Returns whether the next step on `view` verifies the log, during which commits wait.
    pub fn is_at_log(&self, view: &crate::StoreView) -> bool {
        view.find_segment(self.height).is_none()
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
    /// [`StoreError::Io`] if the log cannot be written again, which fails the store.
    pub fn check_files(&self) -> Result<(), StoreError> {
        for segment in self.view().segments.iter().filter(|segment| segment.get_damage().is_none()) {
            if let Some(cause) = segment.find_file_change(&*self.context.directory) {
                self.record_damage(segment, cause);
            }
        }
        let mut log = self.lock_log()?;
        self.context.record_failure(log.restore_file(&*self.context.directory, &self.view()))
    }

    /// Verifies the checksums of about `byte_limit` bytes from `cursor` on, and advances it. A pass
    /// covers the segments by ascending height, and then the log. Damage has the same results as in
    /// [`Self::check_files`].
    ///
    /// # Errors
    /// As for [`Self::check_files`].
    pub fn scrub_next(&self, cursor: &mut ScrubCursor, byte_limit: u64) -> Result<ScrubStep, StoreError> {
        let view = self.view();
        let Some(segment) = view.find_segment(cursor.height) else {
            *cursor = ScrubCursor::default();
            let mut log = self.lock_log()?;
            let byte_count = log.verify_content();
            self.context.record_failure(log.restore_file(&*self.context.directory, &self.view()))?;
            return Ok(ScrubStep { byte_count, is_pass_complete: true });
        };
        let descriptor = segment.descriptor;
        let position = cursor.position.filter(|(id, _)| *id == descriptor.id).map(|(_, position)| position);
        let (byte_count, next_position) =
            self.scrub_segment(segment, position.unwrap_or_default(), byte_limit);
        *cursor = match next_position {
            Some(position) => ScrubCursor { position: Some((descriptor.id, position)), ..*cursor },
            None => ScrubCursor { height: descriptor.end_height, position: None },
        };
        Ok(ScrubStep { byte_count, is_pass_complete: false })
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
