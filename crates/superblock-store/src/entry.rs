//! The unit of segments and index files: an *entry* of bytes, followed by its own checksum.

use std::hint::black_box;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{StoreError, directory::AppendFile};

pub(crate) const CHECKSUM_LENGTH: usize = 4;
const WRITE_BUFFER_LENGTH: usize = 1 << 20;

/// Returns the size of an entry of `length` bytes with its checksum.
pub(crate) const fn get_stride(length: usize) -> u64 {
    (length + CHECKSUM_LENGTH) as u64
}

/// The seed binds an entry to its file and offset, which detects misdirected writes.
#[inline]
fn compute_checksum(file_id: u64, offset: u64, entry: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    (xxh3_64_with_seed(entry, file_id ^ offset) as u32).to_le_bytes()
}

/// Returns `copy_bytes` of the entry of `length` bytes at `offset` of the file `bytes`, or what is
/// wrong with it. The copy is what is verified, because a mapped file can change after the check.
#[inline]
fn copy_entry<T: AsRef<[u8]>>(
    bytes: &[u8],
    file_id: u64,
    offset: u64,
    length: usize,
    copy_bytes: impl FnOnce(&[u8]) -> T,
) -> Result<T, &'static str> {
    let rest = usize::try_from(offset).ok().and_then(|offset| bytes.get(offset..));
    let (entry, checksum) = rest
        .and_then(|rest| rest.get(..length + CHECKSUM_LENGTH))
        .ok_or("is absent: the file is missing or truncated")?
        .split_at(length);
    let mut entry = copy_bytes(entry);
    // Prevents the compiler from reading the mapping again instead of the copy.
    black_box(&mut entry);
    let is_intact = checksum == compute_checksum(file_id, offset, entry.as_ref());
    if is_intact { Ok(entry) } else { Err("has a wrong checksum") }
}

/// Returns the verified entry of `LENGTH` bytes at `offset` of the file `bytes`.
#[inline]
pub(crate) fn read_entry<const LENGTH: usize>(
    bytes: &[u8],
    file_id: u64,
    offset: u64,
) -> Result<[u8; LENGTH], &'static str> {
    copy_entry(bytes, file_id, offset, LENGTH, |entry| entry.try_into().expect("the entry has LENGTH bytes"))
}

/// Like [`read_entry`], for a `length` that varies.
pub(crate) fn read_variable_entry(
    bytes: &[u8],
    file_id: u64,
    offset: u64,
    length: usize,
) -> Result<Vec<u8>, &'static str> {
    copy_entry(bytes, file_id, offset, length, <[u8]>::to_vec)
}

/// Appends entries to a new file through a buffer.
pub(crate) struct EntryWriter {
    file: Box<dyn AppendFile>,
    file_id: u64,
    buffer: Vec<u8>,
    offset: u64,
}

impl EntryWriter {
    pub(crate) fn new(file: Box<dyn AppendFile>, file_id: u64) -> Self {
        Self { file, file_id, buffer: Vec::new(), offset: 0 }
    }

    /// Returns the file offset of the next entry.
    pub(crate) fn offset(&self) -> u64 {
        self.offset
    }

    #[inline]
    pub(crate) fn write_entry(&mut self, entry: &[u8]) -> Result<(), StoreError> {
        if self.buffer.len() + entry.len() + CHECKSUM_LENGTH > WRITE_BUFFER_LENGTH {
            self.write_buffer()?;
        }
        self.buffer.extend_from_slice(entry);
        self.buffer.extend_from_slice(&compute_checksum(self.file_id, self.offset, entry));
        self.offset += get_stride(entry.len());
        Ok(())
    }

    fn write_buffer(&mut self) -> Result<(), StoreError> {
        self.file.append(&self.buffer)?;
        self.buffer.clear();
        Ok(())
    }

    /// Makes all entries durable, but not the file's directory entry.
    pub(crate) fn flush(&mut self) -> Result<(), StoreError> {
        self.write_buffer()?;
        self.file.flush()
    }
}
