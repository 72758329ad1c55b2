//! The format of `pool.transactions` and of the overflow files.
//!
//! A record holds [`MAGIC`], its network's genesis hash, the transactions' Merkle root as a checksum, and the transactions.
//! A file has one or more records, and then perhaps an incomplete one or unused reserved space.
//! Releases before 0.5 wrote only the root and the transactions.

use std::{
    error::Error,
    io::{self, Read},
    path::PathBuf,
};

use superblock_chain::{Hash, Transaction, payload};
use superblock_net::{FileAccess, read_opened_file};
use superblock_store::{DataDirectory, open_regular_file};
use superblock_wire::{FileError, decode, encode};

use super::source::TOTAL_BYTE_LIMIT;
use crate::replace_data_file;

const MAGIC: &[u8; 16] = b"superblock pool\x01";
const HEADER_LENGTH: usize = MAGIC.len() + size_of::<Hash>();
/// Above the reservation of the largest pool, which is a restored one that was filled again.
const MAXIMUM_FILE_LENGTH: usize = 2 * TOTAL_BYTE_LIMIT;

/// The contents of one file.
#[derive(Default)]
pub(super) struct SavedTransactions {
    /// `None` in a file of a release before 0.5, which counts as the network of the last run.
    pub genesis_hash: Option<Hash>,
    pub transactions: Vec<Transaction>,
    /// The offset after the record of each transaction, if the file has records.
    pub end_offsets: Vec<u64>,
}

/// The data directory of the pool of one network.
#[derive(Clone)]
pub(super) struct PoolDirectory {
    pub directory: DataDirectory,
    pub genesis_hash: Hash,
}

impl PoolDirectory {
    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns false only if the file system reports less than `byte_count` free bytes.
    pub fn has_free_space(&self, byte_count: u64) -> bool {
        !rustix::fs::statvfs(self.directory.path()).is_ok_and(|status| {
            status.f_blocks > 0 && status.f_bavail.saturating_mul(status.f_frsize) < byte_count
        })
    }

    pub fn encode_file(&self, transactions: &[Transaction]) -> Vec<u8> {
        [encode(&(MAGIC, self.genesis_hash)), encode_batch(transactions)].concat()
    }

    /// Returns one record for each of `transactions`, so that damage to one loses no other.
    pub fn encode_records(&self, transactions: &[Transaction]) -> Vec<u8> {
        transactions.chunks(1).flat_map(|batch| self.encode_file(batch)).collect()
    }

    pub fn write_file(&self, name: &str, transactions: &[Transaction]) -> Result<(), FileError> {
        self.write_bytes(name, &self.encode_file(transactions))
    }

    /// Writes the format of the releases before 0.5, which later ones read too.
    pub fn write_unnamed_file(&self, name: &str, transactions: &[Transaction]) -> Result<(), FileError> {
        self.write_bytes(name, &encode_batch(transactions))
    }

    fn write_bytes(&self, name: &str, bytes: &[u8]) -> Result<(), FileError> {
        replace_data_file(&self.directory, name, bytes, FileAccess::Private)
            .map_err(|cause| FileError::Write { path: self.get_path(name), cause })
    }

    /// Returns the network in the header of the file `name`.
    pub fn read_genesis_hash(&self, name: &str) -> io::Result<Option<Hash>> {
        let mut header = Vec::new();
        open_regular_file(&self.get_path(name))?.take(HEADER_LENGTH as u64).read_to_end(&mut header)?;
        Ok(header.strip_prefix(MAGIC).and_then(|bytes| decode(bytes).ok()))
    }

    /// Returns whether `genesis_hash`, from the file `name`, is another network's, and logs that.
    pub fn is_other_network(&self, name: &str, genesis_hash: Option<Hash>) -> bool {
        let Some(genesis_hash) = genesis_hash.filter(|hash| *hash != self.genesis_hash) else { return false };
        tracing::warn!(path = ?self.get_path(name), %genesis_hash, "ignored the transactions of another network");
        true
    }

    /// Returns the contents of the file `name`, which are empty if it is missing. It adds the network to a file of
    /// an earlier release.
    pub fn load_file(&self, name: &str) -> Result<SavedTransactions, FileError> {
        let path = self.get_path(name);
        let read_result = read_opened_file(open_regular_file(&path), &path, MAXIMUM_FILE_LENGTH);
        let saved = self.decode_or_rename_file(name, read_result)?;
        if saved.genesis_hash.is_none()
            && !saved.transactions.is_empty()
            && let Err(error) = self.write_file(name, &saved.transactions)
        {
            tracing::warn!(%error, "a file of queued transactions does not name its network yet");
        }
        Ok(saved)
    }

    /// Like [`Self::load_file`], for a file that has only reserved space unless records were written to it.
    pub fn load_reserved_file(&self, name: &str) -> Result<SavedTransactions, FileError> {
        let path = self.get_path(name);
        if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file() || metadata.len() == 0) {
            return Ok(SavedTransactions::default());
        }
        match read_opened_file(open_regular_file(&path), &path, MAXIMUM_FILE_LENGTH) {
            Ok(bytes) if !bytes.windows(MAGIC.len()).any(|window| window == MAGIC) => {
                Ok(SavedTransactions::default())
            }
            read_result => self.decode_or_rename_file(name, read_result),
        }
    }

    /// Like [`Self::load_file`], but fails unless the file names a network afterwards.
    pub fn name_network(&self, name: &str) -> Result<(), FileError> {
        let saved = self.load_file(name)?;
        if saved.transactions.is_empty() || self.read_genesis_hash(name).is_ok_and(|hash| hash.is_some()) {
            return Ok(());
        }
        self.write_file(name, &saved.transactions)
    }

    /// A corrupt file is renamed, so that nothing replaces it. After an error, the file is unchanged and may be intact.
    pub fn decode_or_rename_file(
        &self,
        name: &str,
        read_result: Result<Vec<u8>, FileError>,
    ) -> Result<SavedTransactions, FileError> {
        let result = match read_result {
            Err(FileError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                Ok(SavedTransactions::default())
            }
            // Even an I/O error can be transient, so only the contents show that a file is corrupt.
            Err(FileError::Read { path, cause }) if cause.kind() != io::ErrorKind::FileTooLarge => {
                return Err(FileError::Read { path, cause });
            }
            Err(error) => Err(error.into()),
            Ok(bytes) => decode_file(&bytes, self.genesis_hash),
        };
        Ok(result.unwrap_or_else(|error| {
            let new_name = format!("{}.corrupt", name.rsplit_once('.').map_or(name, |(stem, _)| stem));
            let is_renamed = self.directory.rename_file(name, &new_name).is_ok();
            let new_path = self.get_path(&new_name);
            tracing::error!(%error, ?new_path, is_renamed, "cannot restore the queued transactions");
            SavedTransactions::default()
        }))
    }
}

fn encode_batch(transactions: &[Transaction]) -> Vec<u8> {
    encode(&(payload::compute_root(transactions), transactions))
}

fn check_batch(
    (expected_root, transactions): (Hash, Vec<Transaction>),
) -> Result<Vec<Transaction>, Box<dyn Error>> {
    let root = payload::compute_root(&transactions);
    if root != expected_root {
        return Err(format!("the transactions have the root {root}, expected {expected_root}").into());
    }
    transactions.iter().try_for_each(Transaction::check_size)?;
    Ok(transactions)
}

/// A genesis hash and transactions.
type Record = (Hash, Vec<Transaction>);

/// Returns the record at the start of `bytes`, and the bytes after it.
fn decode_record(bytes: &[u8]) -> Result<(Record, &[u8]), Box<dyn Error>> {
    let ((genesis_hash, batch), rest) =
        postcard::take_from_bytes(bytes.strip_prefix(MAGIC).ok_or("no header")?)?;
    Ok(((genesis_hash, check_batch(batch)?), rest))
}

/// Skips damaged records. The file belongs to the network with `own_hash` if any record names that.
fn decode_file(bytes: &[u8], own_hash: Hash) -> Result<SavedTransactions, Box<dyn Error>> {
    let mut first_error = None;
    if !bytes.starts_with(MAGIC) {
        match decode(bytes).map_err(Into::into).and_then(check_batch) {
            Ok(transactions) => {
                return Ok(SavedTransactions { transactions, ..SavedTransactions::default() });
            }
            Err(error) => first_error = Some(error),
        }
    }
    let (mut saved, mut rest, mut lost_byte_count) = (SavedTransactions::default(), bytes, 0);
    while !rest.is_empty() {
        match decode_record(rest) {
            Ok(((genesis_hash, transactions), later_bytes)) => {
                if saved.genesis_hash.is_none() || genesis_hash == own_hash {
                    saved.genesis_hash = Some(genesis_hash);
                }
                saved.transactions.extend(transactions);
                saved.end_offsets.resize(saved.transactions.len(), (bytes.len() - later_bytes.len()) as u64);
                rest = later_bytes;
            }
            Err(error) => {
                first_error.get_or_insert(error);
                let next_index = rest[1..].windows(MAGIC.len()).position(|window| window == MAGIC);
                let (lost_bytes, later_bytes) =
                    rest.split_at(next_index.map_or(rest.len(), |index| index + 1));
                // Reserved space has only zeros.
                lost_byte_count +=
                    lost_bytes.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
                rest = later_bytes;
            }
        }
    }
    if let Some(error) = first_error.filter(|_| saved.genesis_hash.is_none()) {
        return Err(error);
    }
    if lost_byte_count > 0 {
        tracing::warn!(lost_byte_count, "skipped a damaged or incomplete part of the queued transactions");
    }
    Ok(saved)
}
