//! The contents of the lock file, which outlive a lost state file and tell it from a restored copy.
//!
//! The file has a tag byte, two stamps, the id of the last send, and the ids of the last withdrawn sends. It is flushed
//! only when those ids change, so a missing entry proves nothing, and a state without a stamp counts as a copy.

use std::{
    collections::HashSet,
    fs::{self, File, Metadata},
    io::{self, Read, Seek, Write},
    path::Path,
    time::UNIX_EPOCH,
};

use superblock_chain::Hash;

use super::{Sends, sends::MAXIMUM_SEND_COUNT};

const MAXIMUM_RECORD_BYTES: u64 = (1 + (3 + MAXIMUM_SEND_COUNT) * size_of::<Hash>()) as u64;
/// The state has held a send, and only withdrawn ids follow. Earlier builds wrote this.
const UNSTAMPED_TAG: u8 = 0;
pub(super) const NO_SEND_TAG: u8 = 1;
const SEND_TAG: u8 = 2;

/// Identifies a file with its contents. No copy has the same stamp, because no program can set a file's change time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct FileStamp([u8; 32]);

impl FileStamp {
    /// Returns the stamp of the file with `contents` and `metadata`.
    pub(super) fn new(contents: &[u8], metadata: &Metadata) -> Self {
        Self::from_fields(contents, get_inode_and_change_time(metadata))
    }

    /// Returns a stamp that writing and renaming the file do not change. Without a creation time it is weaker.
    pub(super) fn new_provisional(contents: &[u8], metadata: &Metadata) -> Self {
        let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let ([inode, ..], time) = (get_inode_and_change_time(metadata), time.unwrap_or_default());
        Self::from_fields(contents, [inode, time.as_secs(), time.subsec_nanos().into()])
    }

    /// A state's `contents` end with their checksum.
    fn from_fields(contents: &[u8], fields: [u64; 3]) -> Self {
        let mut bytes = [0; 32];
        bytes[..8].copy_from_slice(contents.last_chunk().unwrap_or(&[0; 8]));
        bytes[8..].copy_from_slice(fields.map(u64::to_le_bytes).as_flattened());
        Self(bytes)
    }
}

#[cfg(unix)]
pub(super) fn get_inode_and_change_time(metadata: &Metadata) -> [u64; 3] {
    use std::os::unix::fs::MetadataExt;
    [metadata.ino(), metadata.ctime() as u64, metadata.ctime_nsec() as u64]
}

#[cfg(not(unix))]
pub(super) fn get_inode_and_change_time(metadata: &Metadata) -> [u64; 3] {
    let time = metadata.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    time.map_or([0; 3], |time| [0, time.as_secs(), time.subsec_nanos().into()])
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct SendRecord {
    pub(super) has_held_send: bool,
    /// That of the file that the last write has left.
    pub(super) stamp: Option<FileStamp>,
    /// That of the file that a write is about to rename, in case its process is then killed.
    pub(super) provisional_stamp: Option<FileStamp>,
    /// The newest send.
    pub(super) last_id: Option<Hash>,
    /// The oldest first.
    pub(super) withdrawn_ids: Vec<Hash>,
}

impl SendRecord {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (&tag, body) = bytes.split_first()?;
        let (header, ids) = match tag {
            UNSTAMPED_TAG => (&[[0; 32]; 3], body.as_chunks().0),
            _ => body.as_chunks().0.split_first_chunk().unwrap_or((&[[0; 32]; 3], &[])),
        };
        let [stamp, provisional_stamp, last_id] = header.map(|field| (field != [0; 32]).then_some(field));
        Some(Self {
            has_held_send: tag != NO_SEND_TAG,
            stamp: stamp.map(FileStamp),
            provisional_stamp: provisional_stamp.map(FileStamp),
            last_id: last_id.map(Hash),
            withdrawn_ids: ids.iter().copied().map(Hash).collect(),
        })
    }

    fn encode(&self) -> Vec<u8> {
        let [stamp, provisional_stamp] = [self.stamp, self.provisional_stamp].map(|stamp| Some(stamp?.0));
        let header = [stamp, provisional_stamp, self.last_id.map(|id| id.0)].map(Option::unwrap_or_default);
        let fields = header.into_iter().chain(self.withdrawn_ids.iter().map(|id| id.0));
        let tag = if self.has_held_send { SEND_TAG } else { NO_SEND_TAG };
        [tag].into_iter().chain(fields.flatten()).collect()
    }

    /// Records the `sends` that the state at `state_path` now has, for its `lock_file`.
    pub(super) fn record_sends(&mut self, state_path: &Path, lock_file: &File, sends: &Sends) {
        let mut excluded_ids = HashSet::<_>::from_iter(sends.iter().map(|send| send.payment.id));
        let ids = &mut self.withdrawn_ids;
        ids.extend(sends.list_withdrawn_ids());
        ids.retain(|id| excluded_ids.insert(*id));
        ids.drain(..ids.len().saturating_sub(MAXIMUM_SEND_COUNT));
        self.has_held_send |= !excluded_ids.is_empty();
        self.last_id = sends.get_last_id();
        // The ids must have no more readers than the state.
        let metadata = lock_file.metadata().ok().zip(fs::metadata(state_path).ok());
        if metadata.is_none_or(|(lock, state)| lock.permissions() != state.permissions()) {
            (self.last_id, self.withdrawn_ids) = (None, Vec::new());
        }
    }
}

/// Returns an empty record if the lock file of the state at `state_path` is missing or unreadable.
pub(super) fn read_send_record(state_path: &Path) -> SendRecord {
    read_record_bytes(state_path).ok().and_then(|bytes| SendRecord::decode(&bytes)).unwrap_or_default()
}

/// Returns whether the lock file is empty, as those of formats 1 to 3 are whatever their state has held.
pub(super) fn has_empty_record(state_path: &Path) -> bool {
    fs::metadata(state_path.with_added_extension("lock")).is_ok_and(|metadata| metadata.len() == 0)
}

pub(super) fn read_record_bytes(state_path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(state_path.with_added_extension("lock"))?
        .take(MAXIMUM_RECORD_BYTES)
        .read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// The caller holds the lock on `lock_file`. Readers take none, so the file is overwritten before it is truncated.
pub(super) fn write_send_record(mut lock_file: &File, record: &SendRecord) -> io::Result<()> {
    let bytes = record.encode();
    lock_file.rewind()?;
    lock_file.write_all(&bytes)?;
    lock_file.set_len(bytes.len() as u64)
}
