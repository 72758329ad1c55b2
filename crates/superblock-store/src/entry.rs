//! The unit of segments and index files: an *entry* of bytes, followed by its own checksum.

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

/// Returns the entry of `length` bytes at `offset` of the file `bytes`, or what is wrong with it.
#[inline]
pub(crate) fn read_entry(
    bytes: &[u8],
    file_id: u64,
    offset: u64,
    length: usize,
) -> Result<&[u8], &'static str> {
    let rest = usize::try_from(offset).ok().and_then(|offset| bytes.get(offset..));
    let (entry, checksum) = rest
        .and_then(|rest| rest.get(..length + CHECKSUM_LENGTH))
        .ok_or("is absent: the file is missing or truncated")?
        .split_at(length);
    if checksum == compute_checksum(file_id, offset, entry) { Ok(entry) } else { Err("has a wrong checksum") }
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
