//! The version and the fixed file names of a data directory.
//!
//! Every release must open the directories in `tests/fixtures`. After raising [`FORMAT_VERSION`], add one with
//! `cargo test -p superblock-store write_current_fixture -- --ignored`.

/// The version of the files that this release writes, and the newest that it reads.
pub const FORMAT_VERSION: u32 = 1;

/// The file that every data directory has.
pub const LOG_FILE_NAME: &str = "chain.log";
pub(crate) const TEMPORARY_LOG_FILE_NAME: &str = "chain.log.tmp";
/// The file that the directory's only writer locks.
pub const LOCK_FILE_NAME: &str = "chain.lock";
/// Lists the files of a backup. Without it, a log that is cut between two commits equals an earlier one.
pub const MANIFEST_FILE_NAME: &str = "manifest.json";
/// The digests of a backup's files and of its manifest.
pub const CHECKSUMS_FILE_NAME: &str = "manifest.sha256";
/// Exists while a backup is written, and after its interruption.
pub const INCOMPLETE_BACKUP_FILE_NAME: &str = "backup.incomplete";
/// The length of the log in a backup of release 0.4.0, in decimal.
pub const LOG_LENGTH_FILE_NAME: &str = "chain.log.length";
/// The files that describe a backup. A store removes them, because it changes the directory.
pub const BACKUP_RECORD_FILE_NAMES: [&str; 4] =
    [INCOMPLETE_BACKUP_FILE_NAME, MANIFEST_FILE_NAME, CHECKSUMS_FILE_NAME, LOG_LENGTH_FILE_NAME];
