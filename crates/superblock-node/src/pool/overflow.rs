//! Orphaned transactions return to the pool, and wait in files while it has no space for them.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use superblock_chain::{ChainView, Transaction};
use superblock_net::{FileAccess, write_atomically};
use superblock_store::StoreError;

use super::{
    Origin, RankClass, SubmitError, TransactionPool,
    file::{encode_transactions, load_transactions},
    queues::count_entry_bytes,
    reservation::FileReservation,
};

const FILE_EXTENSION: &str = ".overflow";
/// The pool space of one file's transactions, which the last of them may exceed.
const BATCH_BYTES: usize = 1 << 20;
/// With [`BATCH_BYTES`], a limit of 1 GiB. Further transactions are evicted.
const MAXIMUM_FILE_COUNT: usize = 1024;

/// The sequence number and the transaction count of a file, which form its name.
type FileKey = (u64, usize);

/// A first-in, first-out queue of files in the format of [`super::PoolFile`].
pub(super) struct OverflowFiles {
    directory: PathBuf,
    keys: BTreeSet<FileKey>,
}

impl OverflowFiles {
    pub fn open(directory: &Path) -> Self {
        let parse_name = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (sequence, count) = name.to_str()?.strip_suffix(FILE_EXTENSION)?.split_once('-')?;
            Some((sequence.parse().ok()?, count.parse().ok()?))
        };
        let entries = fs::read_dir(directory).inspect_err(
            |error| tracing::error!(?directory, %error, "cannot list the pool's overflow files"),
        );
        Self {
            directory: directory.to_owned(),
            keys: entries.into_iter().flatten().flatten().filter_map(parse_name).collect(),
        }
    }

    fn get_path(&self, (sequence, transaction_count): FileKey) -> PathBuf {
        self.directory.join(format!("{sequence}-{transaction_count}{FILE_EXTENSION}"))
    }

    pub fn count_transactions(&self) -> usize {
        self.keys.iter().map(|(_, transaction_count)| transaction_count).sum()
    }

    fn append_file(&mut self, transactions: &[Transaction]) -> Result<(), String> {
        if self.keys.len() >= MAXIMUM_FILE_COUNT {
            return Err(format!("the limit of {MAXIMUM_FILE_COUNT} overflow files is reached"));
        }
        let key = (self.keys.last().map_or(0, |(sequence, _)| sequence + 1), transactions.len());
        let path = self.get_path(key);
        write_atomically(&path, &encode_transactions(transactions), FileAccess::Private)
            .map_err(|error| format!("cannot write {}: {error}", path.display()))?;
        self.keys.insert(key);
        Ok(())
    }
}

impl TransactionPool {
    /// Reserves the disk space to save the pool with as many of `transactions` as it can hold, and passes
    /// the size of the others' overflow files to `reserve_overflow_space`.
    pub fn reserve_recovery_space(
        &self,
        transactions: impl Iterator<Item = Transaction>,
        reserve_overflow_space: impl FnOnce(u64) -> bool,
    ) -> Result<(), StoreError> {
        let (pool_limit, mut byte_count) = (self.state.lock().queues.count_free_recovered_bytes(), 0);
        for transaction in transactions {
            byte_count += count_entry_bytes(&transaction);
            if byte_count >= pool_limit + MAXIMUM_FILE_COUNT * BATCH_BYTES {
                break;
            }
        }
        let overflow_byte_count = byte_count.saturating_sub(pool_limit) as u64;
        if byte_count == 0
            || (self.reserve_disk_space(byte_count.min(pool_limit)).is_ok()
                && (overflow_byte_count == 0 || reserve_overflow_space(overflow_byte_count)))
        {
            return Ok(());
        }
        Err(StoreError::Io {
            operation: "reserve space for the transactions of replaced blocks in",
            path: self.reservation.lock().as_ref().map(FileReservation::get_path).unwrap_or_default(),
            cause: io::ErrorKind::StorageFull.into(),
        })
    }

    /// Queues the `transactions` that the chain from `load_view` does not hold. If damage prevents the
    /// search, [`Self::remove_confirmed`] must follow the repair.
    pub fn recover_transactions(
        &self,
        transactions: impl IntoIterator<Item = Transaction>,
        load_view: impl Fn() -> Arc<dyn ChainView>,
    ) {
        let (origin, class) = (Origin::Recovered, RankClass::default());
        self.spill_transactions(transactions.into_iter().filter(|transaction| {
            let result = match self.insert(transaction.clone(), origin, class, &load_view) {
                Err(SubmitError::Read(_)) => self.change_state(|state| {
                    let id = transaction.compute_id();
                    state.queues.insert(id, transaction.clone(), origin.into(), class).map(|()| id)
                }),
                result => result,
            };
            matches!(result, Err(SubmitError::PoolFull { .. }))
        }));
    }

    /// Writes `transactions` to overflow files, and evicts those that it cannot write.
    pub(super) fn spill_transactions(&self, transactions: impl IntoIterator<Item = Transaction>) {
        let (mut transactions, mut batch, mut byte_count) =
            (transactions.into_iter().peekable(), Vec::new(), 0);
        while let Some(transaction) = transactions.next() {
            byte_count += count_entry_bytes(&transaction);
            batch.push(transaction);
            if byte_count < BATCH_BYTES && transactions.peek().is_some() {
                continue;
            }
            let mut files = self.overflow_files.lock();
            match files.as_mut().map_or_else(
                || Err("the pool has no directory".to_owned()),
                |files| files.append_file(&batch),
            ) {
                Ok(()) => self.change_state(|state| state.overflow_transaction_count += batch.len()),
                Err(error) => {
                    self.eviction_counter.inc_by(batch.len() as u64);
                    tracing::error!(error, transaction_count = batch.len(), "evicted transactions");
                }
            }
            (batch, byte_count) = (Vec::new(), 0);
        }
    }

    /// Queues the transactions of the oldest readable overflow file if they fit, and returns whether it did.
    /// Calls must not overlap.
    pub fn load_overflow_file(&self, load_view: impl Fn() -> Arc<dyn ChainView>) -> bool {
        let paths = self.overflow_files.lock().as_ref().map_or_else(Vec::new, |files| {
            files.keys.iter().map(|key| (*key, files.get_path(*key))).collect()
        });
        let has_space = self.state.lock().queues.count_free_recovered_bytes() >= 2 * BATCH_BYTES;
        if paths.is_empty() || !has_space || self.reserve_disk_space(2 * BATCH_BYTES).is_err() {
            return false;
        }
        let mut last_error = None;
        let loaded_file = paths.into_iter().find_map(|(key, path)| {
            let transactions = load_transactions(&path).map_err(|error| last_error = Some(error)).ok()?;
            Some((key, path, transactions))
        });
        if let Some(error) = last_error {
            tracing::warn!(%error, "cannot load an overflow file yet");
        }
        let Some((key, path, transactions)) = loaded_file else { return false };
        self.recover_transactions(transactions, load_view);
        let mut files = self.overflow_files.lock();
        // The next start loads a file that remains, and discards its confirmed transactions.
        fs::remove_file(&path).ok();
        files.as_mut().map(|files| files.keys.remove(&key));
        self.change_state(|state| state.overflow_transaction_count -= key.1);
        true
    }
}
