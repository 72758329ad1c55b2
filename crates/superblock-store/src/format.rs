//! The version and the fixed file names of a data directory.
//!
//! Every release must open the directories in `tests/fixtures`. After raising [`FORMAT_VERSION`], add one with
//! `cargo test -p superblock-store write_current_fixture -- --ignored`.

/// The version of the files that this release writes, and the newest that it reads.
pub const FORMAT_VERSION: u32 = 1;

/// The file that every data directory has.
pub const LOG_FILE_NAME: &str = "chain.log";
pub(crate) const TEMPORARY_LOG_FILE_NAME: &str = "chain.log.tmp";
pub(crate) const LOCK_FILE_NAME: &str = "chain.lock";
/// The length of a backup's log, in decimal. Without it, a log that is cut between two commits equals an earlier one.
pub(crate) const LOG_LENGTH_FILE_NAME: &str = "chain.log.length";
/// The id and the length of the log at the last clean stop, in decimal. The backup commands of all releases copy `node.*`.
pub(crate) const FINAL_LENGTH_FILE_NAME: &str = "node.log-length";
