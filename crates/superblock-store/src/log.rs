//! The log: a checkpoint of the whole chain, followed by one frame per later commit.

use std::{collections::HashSet, io, sync::Arc};

use serde::{Deserialize, Serialize};
use superblock_chain::{Consensus, Hash, Parameters};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::{
    Block, FORMAT_VERSION, StoreError, StoreView,
    commit::Commit,
    directory::{AppendFile, Directory, FileStamp, add_context},
    format::{LOG_FILE_NAME, TEMPORARY_LOG_FILE_NAME},
    frame::{Frame, decode_frames},
    segment::{Descriptor, Segment},
};

const EMPTY_COMMIT_BYTES: usize = 64;
/// The unit of the reserved space. One more covers the bytes by which a new log can exceed the one that it replaces.
const RESERVATION_UNIT_BYTES: u64 = 4096;

/// The first frame. The format version precedes it.
#[derive(Serialize, Deserialize)]
struct Checkpoint {
    parameters: Parameters,
    segments: Vec<Descriptor>,
}

/// The open log of a store.
pub(crate) struct Log {
    file: Box<dyn AppendFile>,
    id: u64,
    frame_count: u32,
    byte_count: usize,
    /// The length and the checksum of all bytes that were written.
    file_length: u64,
    hasher: Xxh3,
    /// The file after the last flush, or `None` if its content is wrong.
    stamp: Option<FileStamp>,
}

impl Log {
    /// Atomically and durably replaces the log of `directory` with one that describes `view`.
    pub(crate) fn create(directory: &dyn Directory, view: &StoreView) -> Result<Self, StoreError> {
        Self::write_file(directory, directory.create_file(TEMPORARY_LOG_FILE_NAME)?, view)
    }

    fn write_file(
        directory: &dyn Directory,
        file: Box<dyn AppendFile>,
        view: &StoreView,
    ) -> Result<Self, StoreError> {
        let mut log = Self {
            file,
            id: rand::random(),
            frame_count: 0,
            byte_count: 0,
            file_length: 0,
            hasher: Xxh3::new(),
            stamp: None,
        };
        let parameters = view.consensus.parameters().clone();
        let segments: Vec<_> = view.segments.iter().map(|segment| segment.descriptor).collect();
        let parent_hash = segments.last().map_or(Hash::ZERO, |descriptor| descriptor.last_hash);
        log.append_frame(&(FORMAT_VERSION, Checkpoint { parameters, segments }))?;
        let blocks = view.tail.iter_blocks().cloned().collect();
        log.write_commit(&Commit {
            first_height: view.tail.first_height(),
            parent_hash,
            blocks,
            tip_work: view.tip_work,
        })?;
        // The entries of new segments must be durable before the log that names them.
        directory.flush()?;
        directory.rename_file(TEMPORARY_LOG_FILE_NAME, LOG_FILE_NAME)?;
        directory.flush()?;
        Ok(log)
    }

    /// Returns whether the next open of `directory` would read exactly what this log has written.
    fn is_intact(&self, directory: &dyn Directory) -> bool {
        let stamp = directory.read_stamp(LOG_FILE_NAME).ok().flatten();
        stamp.is_some_and(|stamp| Some(stamp) == self.stamp && stamp.length == self.file_length)
    }

    /// Reserves the space with which [`Self::restore_file`] succeeds on a full disk, also after `added_byte_count` more bytes.
    pub(crate) fn reserve_space(
        &self,
        directory: &dyn Directory,
        added_byte_count: usize,
    ) -> Result<(), StoreError> {
        let byte_count = self.file_length + added_byte_count as u64 + RESERVATION_UNIT_BYTES;
        directory.reserve_space(byte_count.next_multiple_of(RESERVATION_UNIT_BYTES))
    }

    /// Writes a new log for `view` if another program removed, replaced or changed the file. Fails without the lock.
    pub(crate) fn restore_file(
        &mut self,
        directory: &dyn Directory,
        view: &StoreView,
    ) -> Result<(), StoreError> {
        directory.check_lock()?;
        if self.is_intact(directory) {
            // Only a commit fails without the space.
            self.reserve_space(directory, 0).ok();
            return Ok(());
        }
        let path = directory.path().join(LOG_FILE_NAME);
        tracing::error!(path = %path.display(), "the log was removed, replaced or damaged; writing it again");
        directory.remove_file(TEMPORARY_LOG_FILE_NAME)?;
        *self = Self::write_file(directory, directory.create_reserved_file(TEMPORARY_LOG_FILE_NAME)?, view)?;
        let make_error =
            || add_context("restore", &path)(io::Error::other("another program keeps changing it"));
        self.is_intact(directory).then_some(()).ok_or_else(make_error)
    }

    /// Reads the file and returns its length. After a mismatch, [`Self::restore_file`] replaces it.
    pub(crate) fn verify_content(&mut self) -> u64 {
        let bytes = self.file.read_bytes(self.file_length as usize);
        if !bytes.is_ok_and(|bytes| xxh3_64(&bytes) == self.hasher.digest()) {
            self.stamp = None;
        }
        self.file_length
    }

    /// Returns the size of the commits, orphaned blocks included, as [`Block::estimate_size`] counts it.
    pub(crate) fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Appends `commit` and flushes it.
    pub(crate) fn append_commit(&mut self, commit: &Commit) -> Result<(), StoreError> {
        self.write_commit(commit).map_err(|mut error| {
            // The open file still reports the name under which it was created.
            if let StoreError::Io { path, .. } = &mut error {
                path.set_file_name(LOG_FILE_NAME);
            }
            error
        })
    }

    fn write_commit(&mut self, commit: &Commit) -> Result<(), StoreError> {
        self.byte_count +=
            commit.blocks.iter().map(Block::estimate_size).sum::<usize>().max(EMPTY_COMMIT_BYTES);
        match commit.tip_work.filter(|_| commit.blocks.is_empty()) {
            Some(tip_work) => self.append_frame(&(commit, tip_work))?,
            None => self.append_frame(commit)?,
        }
        // The first commit completes a new log. The next reservation needs the rest of its space.
        if self.frame_count == 2 {
            self.file.release_excess_space();
        }
        self.file.flush()?;
        self.stamp = Some(self.file.read_stamp()?);
        Ok(())
    }

    fn append_frame(&mut self, value: &impl Serialize) -> Result<(), StoreError> {
        let body = postcard::to_stdvec(value).expect("every sequence in a frame has a known length");
        let frame = Frame { log_id: self.id, sequence_number: self.frame_count, body: &body };
        self.frame_count += 1;
        let bytes = frame.encode();
        self.file_length += bytes.len() as u64;
        self.hasher.update(&bytes);
        self.file.append(&bytes)
    }
}

/// Returns the names of the segments in the checkpoint of `directory`, including any that a later commit has cut off.
pub(crate) fn list_checkpoint_files(directory: &dyn Directory) -> Result<HashSet<String>, StoreError> {
    let Some(bytes) = directory.read_file(LOG_FILE_NAME)? else { return Ok(HashSet::new()) };
    let decode_checkpoint = || postcard::from_bytes(decode_frames(&bytes).ok()?.bodies.first()?).ok();
    let (_, Checkpoint { segments, .. }): (u32, _) =
        decode_checkpoint().ok_or_else(|| StoreError::CorruptLog {
            path: directory.path().join(LOG_FILE_NAME),
            cause: "cannot decode the checkpoint".to_owned(),
        })?;
    Ok(segments.iter().map(Descriptor::format_file_name).collect())
}

/// Returns the chain that the log `bytes` of `directory` describe, without its files.
pub(crate) fn replay_log(directory: &dyn Directory, bytes: &[u8]) -> Result<StoreView, StoreError> {
    let path = directory.path().join(LOG_FILE_NAME);
    let make_error = |cause: String| StoreError::CorruptLog { path: path.clone(), cause };
    let make_frame_error =
        |number: usize| make_error(format!("both copies of frame {number} are unreadable"));
    let make_decode_error = |error: postcard::Error| make_error(format!("cannot decode a frame: {error}"));

    let frames = decode_frames(bytes).map_err(make_frame_error)?;
    let (first_body, commit_bodies) = frames.bodies.split_first().ok_or_else(|| make_frame_error(0))?;
    let (version, checkpoint_bytes) = postcard::take_from_bytes(first_body).map_err(make_decode_error)?;
    if version > FORMAT_VERSION {
        return Err(StoreError::NewerFormat { path, version });
    }
    // The first commit was flushed together with the checkpoint, so it cannot be a torn write.
    if commit_bodies.is_empty() {
        return Err(make_frame_error(1));
    }
    if frames.skipped_byte_count > 0 {
        let byte_count = frames.skipped_byte_count;
        tracing::warn!(path = %path.display(), byte_count, "skipped an incomplete write or a damaged frame copy");
    }

    let checkpoint: Checkpoint = postcard::from_bytes(checkpoint_bytes).map_err(make_decode_error)?;
    let consensus = Consensus::new(checkpoint.parameters).map_err(|error| make_error(error.to_string()))?;
    let mut end_height = 0;
    for descriptor in &checkpoint.segments {
        if !descriptor.is_well_formed(end_height) {
            return Err(make_error(format!(
                "the segment from height {end_height} is malformed: {descriptor:?}"
            )));
        }
        end_height = descriptor.end_height;
    }
    let segments = checkpoint.segments.into_iter().map(Segment::without_file);
    let mut view = StoreView::from_segments(Arc::new(consensus), segments.collect());
    for body in commit_bodies {
        let (commit, rest) = postcard::take_from_bytes(body).map_err(make_decode_error)?;
        let commit = Commit { tip_work: postcard::from_bytes(rest).ok(), ..commit };
        if !commit.is_well_formed(view.tail.end_height()) {
            return Err(make_error(format!("the commit from height {} is malformed", commit.first_height)));
        }
        view.apply_commit(commit);
    }
    Ok(view)
}
