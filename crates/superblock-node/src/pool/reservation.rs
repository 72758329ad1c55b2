//! Disk space and a descriptor that are allocated in advance, so that a node that lacks either can still save its pool.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::PathBuf,
};

use rustix::{
    fs::{FallocateFlags, fallocate},
    io::Errno,
};
use superblock_chain::{Hash, Transaction};
use superblock_net::FileAccess;

use super::{format::PoolDirectory, queues::count_entry_bytes};

pub(super) const FILE_NAME: &str = "pool.reserved";
/// The unit of allocation, and the margin for concurrent insertions.
const STEP_BYTES: usize = 512 << 10;

pub(super) struct FileReservation {
    directory: PoolDirectory,
    file: Option<File>,
    byte_count: usize,
    has_failed: bool,
    /// The offsets of the flushed records, by transaction id.
    records: HashMap<Hash, Range<usize>>,
}

impl FileReservation {
    /// Replaces the file of a killed run. Each later call repeats a failed attempt.
    pub fn new(directory: PoolDirectory) -> Self {
        let mut reservation =
            Self { directory, file: None, byte_count: 0, has_failed: false, records: HashMap::new() };
        reservation.open_file().ok();
        reservation
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.get_path(FILE_NAME)
    }

    fn open_file(&mut self) -> io::Result<&File> {
        match &mut self.file {
            Some(file) => Ok(file),
            empty => Ok(empty
                .insert(self.directory.directory.recreate_file(FILE_NAME, FileAccess::Private.to_mode())?)),
        }
    }

    /// Allocates more than `byte_count` bytes. The error is the size that remains allocated.
    pub fn reserve_bytes(&mut self, byte_count: usize) -> Result<(), usize> {
        let (old_byte_count, required_byte_count) =
            (self.byte_count, (byte_count + STEP_BYTES).next_multiple_of(STEP_BYTES));
        if required_byte_count <= old_byte_count {
            return Ok(());
        }
        let result = self.directory.directory.check_lock().and_then(|()| self.open_file()).and_then(|file| {
            // A failed call can keep a partial allocation, which commits may need.
            extend_file(file, old_byte_count, required_byte_count)
                .inspect_err(|_| drop(file.set_len(old_byte_count as u64)))
        });
        if let Err(error) = result {
            if !std::mem::replace(&mut self.has_failed, true) {
                tracing::warn!(path = ?self.get_path(), %error, "cannot reserve disk space for the pool");
            }
            return Err(old_byte_count);
        }
        (self.byte_count, self.has_failed) = (required_byte_count, false);
        Ok(())
    }

    /// Fails without the lock. Closes a file that another program has removed, which frees its space and its descriptor.
    fn check_file(&mut self) -> io::Result<()> {
        self.directory.directory.check_lock()?;
        if self
            .file
            .take_if(|file| matches!(self.directory.directory.contains_file(FILE_NAME, file), Ok(false)))
            .is_some()
        {
            (self.byte_count, self.records) = (0, HashMap::new());
        }
        Ok(())
    }

    pub fn has_records(&self) -> bool {
        !self.records.is_empty()
    }

    /// Makes `transactions` durable in the reserved space, where the next start finds them after a crash. Only the records of
    /// other transactions are overwritten, unless the gaps are too small and the file cannot grow.
    pub fn write_records(&mut self, transactions: &[Transaction]) -> io::Result<()> {
        self.check_file()?;
        let ids = Vec::from_iter(transactions.iter().map(Transaction::compute_id));
        let id_set = HashSet::<_>::from_iter(&ids);
        self.records.retain(|id, _| id_set.contains(id));
        let new_records = Vec::from_iter(
            (ids.into_iter().zip(transactions.chunks(1)))
                .filter(|(id, _)| !self.records.contains_key(id))
                .map(|(id, batch)| (id, self.directory.encode_file(batch))),
        );
        let ranges = allocate_ranges(self.records.values(), new_records.iter().map(|(_, bytes)| bytes.len()));
        let end_offset = ranges.iter().map(|range| range.end).max().unwrap_or(0);
        if end_offset > self.byte_count && self.reserve_bytes(end_offset).is_err() {
            return match transactions.iter().map(count_entry_bytes).sum::<usize>() <= self.byte_count
                && !std::mem::take(&mut self.records).is_empty()
            {
                true => self.write_records(transactions),
                false => Err(io::ErrorKind::StorageFull.into()),
            };
        }
        let file = self.open_file()?;
        for ((_, bytes), range) in new_records.iter().zip(&ranges) {
            file.write_all_at(bytes, range.start as u64)?;
        }
        file.sync_data()?;
        self.directory.directory.flush()?;
        self.records.extend(new_records.into_iter().map(|(id, _)| id).zip(ranges));
        Ok(())
    }

    /// Writes `bytes` into the reserved space, which then atomically and durably replaces the file `name`.
    /// It can be repeated after a failure. A crash during it loses the records of [`Self::write_records`].
    pub fn replace_file(&mut self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.check_file()?;
        let file = self.open_file()?;
        file.write_all_at(bytes, 0)?;
        // The format permits unused space at the end.
        file.set_len(bytes.len() as u64).ok();
        file.sync_all()?;
        self.directory.directory.rename_file(FILE_NAME, name)?;
        self.directory.directory.flush()
    }

    pub fn remove_file(self) {
        self.directory.directory.remove_file(FILE_NAME).ok();
    }
}

/// Returns a range for each of `lengths`, in the smallest gap of `used_ranges` that fits it, or else after them.
fn allocate_ranges<'a>(
    used_ranges: impl Iterator<Item = &'a Range<usize>>,
    lengths: impl Iterator<Item = usize>,
) -> Vec<Range<usize>> {
    let (mut gaps, mut end_offset) = (BTreeSet::new(), 0);
    for (start, end) in BTreeSet::from_iter(used_ranges.map(|range| (range.start, range.end))) {
        gaps.insert((start - end_offset, end_offset));
        end_offset = end;
    }
    gaps.insert((usize::MAX, end_offset));
    let allocate_range = |length| {
        let (gap_length, start) = *gaps.range((length, 0)..).next().expect("the last gap has no end");
        gaps.remove(&(gap_length, start));
        gaps.insert((gap_length - length, start + length));
        start..start + length
    };
    lengths.map(allocate_range).collect()
}

/// Allocates the bytes from `old_length` to `length`. Without `fallocate` it writes them, as `posix_fallocate` does.
fn extend_file(file: &File, old_length: usize, length: usize) -> io::Result<()> {
    match fallocate(file, FallocateFlags::empty(), 0, length as u64) {
        Ok(()) => Ok(()),
        Err(errno @ (Errno::NOSPC | Errno::DQUOT | Errno::FBIG)) => Err(errno.into()),
        Err(_) => {
            // Zeros would take no space on a file system that compresses.
            let mut bytes = vec![0u8; length - old_length];
            rand::fill(&mut bytes[..]);
            file.write_all_at(&bytes, old_length as u64)?;
            // A network file system reports a full disk only now.
            file.sync_data()
        }
    }
}
