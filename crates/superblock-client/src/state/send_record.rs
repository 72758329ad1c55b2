//! The contents of the lock file, which outlive a lost state file.
//!
//! The file is empty until the state has held a send. It then has a zero byte and the ids of the last withdrawn
//! sends. It is written after the state and never flushed, so a missing entry proves nothing.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Read, Write},
    path::Path,
};

use superblock_chain::Hash;

use super::{Sends, sends::MAXIMUM_SEND_COUNT};

const MAXIMUM_RECORD_BYTES: usize = 1 + MAXIMUM_SEND_COUNT * size_of::<Hash>();

/// Returns the withdrawn ids, the oldest first, or `None` if the state at `state_path` is not known to have held a send.
pub(super) fn read_send_record(state_path: &Path) -> Option<Vec<Hash>> {
    let (file, mut bytes) = (File::open(state_path.with_added_extension("lock")).ok()?, Vec::new());
    file.take(MAXIMUM_RECORD_BYTES as u64).read_to_end(&mut bytes).ok()?;
    Some(bytes.strip_prefix(&[0])?.as_chunks().0.iter().copied().map(Hash).collect())
}

/// Records the `sends` that the state at `state_path` now has. The caller holds the lock on `lock_file`, which is
/// open for appending.
pub(super) fn write_send_record(state_path: &Path, mut lock_file: &File, sends: &Sends) -> io::Result<()> {
    let (stored_ids, withdrawn_ids) =
        (HashSet::<_>::from_iter(sends.iter().map(|send| send.payment.id)), sends.list_withdrawn_ids());
    if stored_ids.is_empty() && withdrawn_ids.is_empty() {
        return Ok(());
    }
    let old_ids = read_send_record(state_path);
    let mut excluded_ids = stored_ids;
    let mut ids = Vec::from_iter(
        old_ids.iter().flatten().copied().chain(withdrawn_ids).filter(|id| excluded_ids.insert(*id)),
    );
    ids.drain(..ids.len().saturating_sub(MAXIMUM_SEND_COUNT));
    // The ids must have no more readers than the state.
    if !ids.is_empty() && lock_file.metadata()?.permissions() != fs::metadata(state_path)?.permissions() {
        ids.clear();
    }
    if old_ids.as_ref() != Some(&ids) {
        lock_file.set_len(1)?;
        lock_file.write_all(&Vec::from_iter(ids.iter().flat_map(|id| id.0)))?;
    }
    Ok(())
}
