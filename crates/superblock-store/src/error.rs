//! Failures of a data directory.

use std::{io, path::PathBuf};

use superblock_chain::{Hash, ReadError, ValidationError};

use crate::FORMAT_VERSION;

/// A data directory could not be opened, changed or verified.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum StoreError {
    #[error("data directory {directory} is in use by another process")]
    InUse { directory: PathBuf },
    #[error("data directory {directory} belongs to {network}, expected {expected_network}")]
    OtherNetwork { directory: PathBuf, network: String, expected_network: String },
    #[error(
        "{path} has format version {version}, but this release reads versions up to {FORMAT_VERSION}: upgrade superblock"
    )]
    NewerFormat { path: PathBuf, version: u32 },
    #[error("{directory} is not a data directory: it has no chain.log")]
    NotFound { directory: PathBuf },
    #[error("data directory {directory} already holds a chain")]
    AlreadyExists { directory: PathBuf },
    #[error(
        "{path} is corrupt: {cause}; restore the data directory from a backup, or remove chain.log and the segment files to download the chain again"
    )]
    CorruptLog { path: PathBuf, cause: String },
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error("a repair, merge or index update needs {byte_count} free bytes in {directory}")]
    NoSpace { directory: PathBuf, byte_count: u64 },
    #[error("a heavier fork does not fit into {directory}")]
    NoSpaceForFork { directory: PathBuf },
    #[error("a repair, merge or index update cannot {operation} a new file in {directory}: {cause}")]
    MaintenanceWrite { operation: &'static str, directory: PathBuf, cause: io::Error },
    #[error("the store refuses changes after an earlier failure, until it is opened again: {cause}")]
    Failed { cause: String },
    #[error("the block at height {height} is not a child of the block at height {parent_height}")]
    Disconnected { height: u64, parent_height: u64 },
    #[error(
        "the supplied blocks end in {hash} at height {height}, expected {expected_hash} at height {expected_height}"
    )]
    WrongBlocks { height: u64, hash: Hash, expected_height: u64, expected_hash: Hash },
    #[error("the branch forks from block {hash:.16} at height {height}, which is no longer on the chain")]
    StaleBranch { height: u64, hash: Hash },
    #[error("height {height} is not in a sealed segment")]
    NotSealed { height: u64 },
    #[error(transparent)]
    Invalid(#[from] ValidationError),
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl StoreError {
    /// Returns whether a write failed because the disk or a quota is full.
    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }
}

/// Returns whether `error` says nothing about a file's contents, because the process lacks a permission or a resource.
pub fn is_access_or_resource_error(error: &io::Error) -> bool {
    use libc::{EACCES, EMFILE, ENFILE, ENODEV, ENOMEM, EPERM};
    matches!(error.raw_os_error(), Some(EACCES | EPERM | EMFILE | ENFILE | ENOMEM | ENODEV))
}
