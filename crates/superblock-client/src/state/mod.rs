//! Loads and stores the state, whose logic is in [`superblock_client_core::state`].

mod file_storage;
mod store;

use std::{io, path::Path};

pub(crate) use store::{FileContents, StateFile};
use superblock_chain::Consensus;
pub(crate) use superblock_client_core::state::{
    LedgerChanges, ListPublisher, SendLedger, Sends, SignedList, State, StoredSend, TipNotice,
};
use superblock_client_core::sync::StoredChain;

use crate::ClientError;

/// One byte string that several processes share. Any of them can be suspended or killed at any time, so no call may
/// wait for another process.
pub(crate) trait Storage: Send + Sync {
    /// Returns `None` if nothing is stored.
    fn load(&self) -> io::Result<Option<Vec<u8>>>;

    /// Stores `bytes` atomically and durably if [`Self::load`] would return `expected`. Otherwise, and possibly during
    /// another swap, it returns false and changes nothing. After an error, either version may be stored.
    fn compare_and_swap(&self, expected: Option<&[u8]>, bytes: &[u8]) -> io::Result<bool>;

    /// Keeps a copy of the stored bytes if they are still `corrupt_bytes`. They may be other data, named by mistake.
    fn back_up_corruption(&self, corrupt_bytes: &[u8]) -> io::Result<()>;
}

/// Stores `chain` at `path` as if a client had adopted and reported it, unless the file holds a heavier chain.
/// No later sync adopts less work, so `chain` must come from a trusted source.
pub fn import_chain(path: &Path, consensus: &Consensus, chain: StoredChain) -> Result<(), ClientError> {
    StateFile::open(path, consensus.clone(), None)?.update_contents(None, |state, ledger| {
        if !ledger.is_heavier_than(Some(&chain)) {
            ledger.replace_chain(&chain, None);
            (state.chain, ledger.tip_notice) = (Some(chain.clone()), None);
        }
    })
}
