//! Detects that the data directory may lack blocks that this node has served.

use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use superblock_chain::{ChainView, Hash};
use superblock_net::{FileAccess, read_bounded_file};
use superblock_store::{DataDirectory, LOCK_FILE_NAME, StoreError, StoreView};

use crate::{NodeConfig, proof_cache::ProofCache, replace_data_file};

/// A file with this name marks a data directory that is from a backup, is a copy, or has lost its chain. It is empty until the
/// node has started. The node deletes it once it is ready with a recent tip.
pub const RESTORE_MARKER_NAME: &str = "node.restored";
const STARTED_TEXT: &str = "started\n";
/// No backup has this file.
const RECORD_NAME: &str = "last-start.json";
const MAXIMUM_RECORD_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct StartRecord {
    /// The creation time of the lock file, if the file system has one. A copy of the directory has another.
    lock_time: Option<SystemTime>,
    /// The value of `trusted_tip`, if it has not changed since the first start with this directory.
    ignored_tip: Option<Hash>,
}

/// Marks `directory` if it is a copy, or `view` has less work than its last run had, or is a miner's and has no blocks: such a node
/// takes its tip from a peer, and must not vote for it. Call this before the cached proof is replaced.
///
/// Returns the `trusted_tip` of `config` if that may be older than `directory`. The node may since have extended that tip.
pub(crate) fn update_restore_marker(
    directory: &DataDirectory,
    view: &StoreView,
    config: &NodeConfig,
) -> Result<Option<Hash>, StoreError> {
    let path = directory.path().join(RESTORE_MARKER_NAME);
    let length = path.metadata().ok().map(|metadata| metadata.len());
    let last_record = read_bounded_file(&directory.path().join(RECORD_NAME), MAXIMUM_RECORD_BYTES)
        .ok()
        .and_then(|bytes| serde_json::from_slice::<StartRecord>(&bytes).ok());
    let lock_time = directory.path().join(LOCK_FILE_NAME).metadata().and_then(|file| file.created()).ok();
    let cached_proof = ProofCache::new(directory.clone()).load_proof(view.consensus());
    let is_replaced = last_record.is_some_and(|record| record.lock_time != lock_time)
        || cached_proof.is_some_and(|proof| proof.tip().header.work > view.get_tip().work);
    let ignored_tip = match last_record {
        Some(record) if !is_replaced && length != Some(0) => {
            config.trusted_tip.filter(|hash| record.ignored_tip == Some(*hash))
        }
        _ => config.trusted_tip,
    };
    if let Some(hash) = ignored_tip {
        tracing::warn!(%hash, "ignoring `trusted_tip`, which may be older than the data directory; to use it, unset it, reload, and set it again");
    }
    // The marker is empty while the record changes, so that an interrupted start remains a first one.
    let is_new = length.is_none() && (is_replaced || (config.miner.is_some() && view.tip_height() == 0));
    let write_file = |name, bytes: &[u8]| {
        replace_data_file(directory, name, bytes, FileAccess::Private)
            .inspect_err(|error| tracing::warn!(file = name, %error, "cannot record the start"))
    };
    if is_new && let Err(cause) = write_file(RESTORE_MARKER_NAME, &[]) {
        return config
            .miner
            .map_or(Ok(ignored_tip), |_| Err(StoreError::Io { operation: "create", path, cause }));
    }
    let record = StartRecord { lock_time, ignored_tip };
    let write_record = || write_file(RECORD_NAME, &serde_json::to_vec(&record)?);
    if (last_record == Some(record) || write_record().is_ok()) && (is_new || length == Some(0)) {
        write_file(RESTORE_MARKER_NAME, STARTED_TEXT.as_bytes()).ok();
    }
    Ok(ignored_tip)
}
