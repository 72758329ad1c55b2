//! Reading and writing the files that [`superblock_wire`] parses.

use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

use superblock_wire::{FileError, KeyPair, NetworkFile, TextFile};
use zeroize::Zeroizing;

use crate::{FileAccess, create_atomically, write_atomically};

/// The size limit of a [`TextFile`], which holds about 40,000 peers.
pub const MAXIMUM_TEXT_BYTES: usize = 4 << 20;

/// Reads the file at `path`, which may be a pipe or a device, unless it exceeds `byte_limit`.
pub fn read_bounded_file(path: &Path, byte_limit: usize) -> Result<Vec<u8>, FileError> {
    read_opened_file(File::open(path), path, byte_limit)
}

/// Like [`read_bounded_file`], for `open_result`, the result of the caller's own open of `path`.
pub fn read_opened_file(
    open_result: io::Result<impl Read>,
    path: &Path,
    byte_limit: usize,
) -> Result<Vec<u8>, FileError> {
    // A key file fits without a reallocation, which would leave a copy behind.
    let mut bytes = Vec::with_capacity(256);
    let cause = match open_result.and_then(|file| file.take(byte_limit as u64 + 1).read_to_end(&mut bytes)) {
        Ok(byte_count) if byte_count <= byte_limit => return Ok(bytes),
        Ok(_) => {
            io::Error::new(io::ErrorKind::FileTooLarge, format!("it exceeds the limit of {byte_limit} bytes"))
        }
        Err(cause) => cause,
    };
    Err(FileError::Read { path: path.to_owned(), cause })
}

/// Reads the UTF-8 file at `path`, of at most 4 MiB.
pub fn read_text_file(path: &Path) -> Result<TextFile, FileError> {
    decode_text_file(path, &Zeroizing::new(read_bounded_file(path, MAXIMUM_TEXT_BYTES)?))
}

/// Decodes `bytes`, the UTF-8 contents of the file at `path`.
pub fn decode_text_file(path: &Path, bytes: &[u8]) -> Result<TextFile, FileError> {
    match io::read_to_string(bytes) {
        Ok(text) => Ok(TextFile::new(path, text)),
        Err(cause) => Err(FileError::Read { path: path.to_owned(), cause }),
    }
}

/// A value with a file of its own.
pub trait StoredFile: Sized {
    /// Reads and validates the file at `path`.
    fn load(path: &Path) -> Result<Self, FileError>;

    /// Writes the file at `path` atomically.
    fn save(&self, path: &Path) -> Result<(), FileError>;
}

impl StoredFile for NetworkFile {
    fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(&read_text_file(path)?)
    }

    fn save(&self, path: &Path) -> Result<(), FileError> {
        write_atomically(path, self.to_toml().as_bytes(), FileAccess::Public)
            .map_err(|cause| FileError::Write { path: path.to_owned(), cause })
    }
}

impl StoredFile for KeyPair {
    fn load(path: &Path) -> Result<Self, FileError> {
        Self::parse(&read_text_file(path)?)
    }

    /// Only the owner can read the file. An existing one is never replaced.
    fn save(&self, path: &Path) -> Result<(), FileError> {
        create_atomically(path, self.to_key_file().as_slice(), FileAccess::Private, |_| Ok(()))
            .map_err(|cause| FileError::Write { path: path.to_owned(), cause })
    }
}

/// Reads the key file at `path`, or creates it with a new key if it does not exist.
pub fn load_or_generate_key(path: &Path) -> Result<KeyPair, FileError> {
    match KeyPair::load(path) {
        Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
            let key_pair = KeyPair::generate();
            key_pair.save(path).map(|()| key_pair)
        }
        result => result,
    }
}
