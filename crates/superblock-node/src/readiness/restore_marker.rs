//! Detects that the data directory may lack blocks that this node has served.

use std::{
    io::{self, Write},
    time::SystemTime,
};

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, ChainView, Hash};
use superblock_net::{FileAccess, read_bounded_file};
use superblock_store::{BACKUP_RECORD_FILE_NAMES, DataDirectory, StoreError, StoreView};

use crate::{NodeConfig, data_files::replace_data_file_with, proof_cache::ProofCache, replace_data_file};

/// A file with this name marks a data directory that is from a backup, is a copy, has lost its chain, or is a miner's and has
/// lacked over k old blocks. It is empty until the node has started. The node deletes it once it is ready with a recent tip.
pub const RESTORE_MARKER_NAME: &str = "node.restored";
const STARTED_TEXT: &str = "started\n";
/// No backup has this file.
const RECORD_NAME: &str = "last-start.json";
const MAXIMUM_RECORD_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct StartRecord {
    /// The creation time of the record's own file, if the file system has one. A copy of the record is in another file, even if it
    /// was written in place. A change of the owner or the mode keeps that time.
    creation_time: Option<SystemTime>,
    /// The stored tip at that time.
    tip: BlockReference,
    /// The value of `trusted_tip`, if it has not changed since the first start with this directory.
    ignored_tip: Option<Hash>,
}

/// Returns the record in `directory`, and whether it is a copy.
fn read_record(directory: &DataDirectory) -> Option<(StartRecord, bool)> {
    let path = directory.path().join(RECORD_NAME);
    let record: StartRecord =
        serde_json::from_slice(&read_bounded_file(&path, MAXIMUM_RECORD_BYTES).ok()?).ok()?;
    Some((record, record.creation_time != path.metadata().and_then(|file| file.created()).ok()))
}

fn write_record(directory: &DataDirectory, tip: BlockReference, ignored_tip: Option<Hash>) -> io::Result<()> {
    replace_data_file_with(directory, RECORD_NAME, FileAccess::Private, |file| {
        let record = StartRecord { creation_time: file.metadata()?.created().ok(), tip, ignored_tip };
        file.write_all(&serde_json::to_vec(&record)?)
    })
    .inspect_err(|error| tracing::warn!(file = RECORD_NAME, %error, "cannot record the start"))
}

/// Moves the record to a new file if the stored tip has changed, so that an earlier copy of the running node's directory is detected too.
pub(crate) fn renew_start_record(directory: &DataDirectory, tip: BlockReference) {
    if let Some((record, false)) = read_record(directory)
        && record.tip != tip
    {
        write_record(directory, tip, record.ignored_tip).ok();
    }
}

/// Writes or removes the marker of a running node.
pub(super) fn set_restore_marker(directory: &DataDirectory, is_restored: bool) {
    let result = match is_restored {
        true => {
            replace_data_file(directory, RESTORE_MARKER_NAME, STARTED_TEXT.as_bytes(), FileAccess::Private)
        }
        false => directory.remove_file(RESTORE_MARKER_NAME),
    };
    if let Err(error) = result {
        tracing::warn!(file = RESTORE_MARKER_NAME, is_restored, %error, "cannot change the marker of a restore");
    }
}

/// Marks `directory` if it has the files that describe a backup. Call this before the store is opened, which removes them.
pub(crate) fn mark_backup(directory: &DataDirectory) -> Result<(), StoreError> {
    let is_absent = |name| matches!(directory.path().join(name).try_exists(), Ok(false));
    if BACKUP_RECORD_FILE_NAMES.into_iter().all(is_absent) {
        return Ok(());
    }
    replace_data_file(directory, RESTORE_MARKER_NAME, &[], FileAccess::Private).map_err(|cause| {
        StoreError::Io { operation: "create", path: directory.path().join(RESTORE_MARKER_NAME), cause }
    })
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
    let last_record = read_record(directory);
    let cached_proof = ProofCache::new(directory.clone()).load_proof(view.consensus());
    let is_replaced = last_record
        .is_some_and(|(record, is_copy)| is_copy || record.tip.work > view.get_tip().work)
        || cached_proof.is_some_and(|proof| proof.tip().header.work > view.get_tip().work);
    let is_new = length.is_none() && (is_replaced || (config.miner.is_some() && view.tip_height() == 0));
    let ignored_tip = match last_record {
        Some((record, _)) if !is_replaced && !is_new && length != Some(0) => {
            config.trusted_tip.filter(|hash| record.ignored_tip == Some(*hash))
        }
        _ => config.trusted_tip,
    };
    if let Some(hash) = ignored_tip {
        tracing::warn!(%hash, "ignoring `trusted_tip`, which may be older than the data directory; to use it, unset it, reload, and set it again");
    }
    // The marker is empty while the record changes, so that an interrupted start remains a first one.
    let write_marker = |bytes: &[u8]| {
        replace_data_file(directory, RESTORE_MARKER_NAME, bytes, FileAccess::Private).inspect_err(
            |error| tracing::warn!(file = RESTORE_MARKER_NAME, %error, "cannot record the start"),
        )
    };
    if is_new && let Err(cause) = write_marker(&[]) {
        return config
            .miner
            .map_or(Ok(ignored_tip), |_| Err(StoreError::Io { operation: "create", path, cause }));
    }
    if write_record(directory, view.get_tip(), ignored_tip).is_ok() && (is_new || length == Some(0)) {
        write_marker(STARTED_TEXT.as_bytes()).ok();
    }
    Ok(ignored_tip)
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::PermissionsExt};

    use superblock_chain::{Consensus, Parameters};
    use superblock_store::{DirectoryLock, LOCK_FILE_NAME};
    use superblock_wire::NetworkFile;

    use super::*;
    use crate::MinerConfig;

    struct Fixture {
        directory: tempfile::TempDir,
        config: NodeConfig,
    }

    impl Fixture {
        /// Returns a node that has started once.
        fn new() -> Self {
            let (directory, consensus) =
                (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
            let fixture =
                Self { config: NodeConfig::new(NetworkFile::new(consensus), directory.path()), directory };
            assert_eq!(fixture.start_node(), (false, None));
            fixture
        }

        fn lock_directory(&self) -> DirectoryLock {
            // Creation times have the resolution of the kernel's tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            DirectoryLock::acquire(self.directory.path()).unwrap()
        }

        /// Records another tip, which has `added_work` more than the stored one.
        fn renew_record(&self, added_work: u128) {
            let genesis = self.config.network.consensus.genesis().to_reference();
            let tip = BlockReference { hash: Hash([1; 32]), work: genesis.work + added_work, ..genesis };
            renew_start_record(&self.lock_directory().to_directory(), tip);
        }

        /// Returns whether the directory is marked, and the ignored tip.
        fn start_node(&self) -> (bool, Option<Hash>) {
            let (lock, view) =
                (self.lock_directory(), StoreView::from_genesis(&self.config.network.consensus));
            let ignored_tip = update_restore_marker(&lock.to_directory(), &view, &self.config).unwrap();
            (self.directory.path().join(RESTORE_MARKER_NAME).exists(), ignored_tip)
        }
    }

    #[test]
    fn earlier_copy_that_is_written_over_the_directory_is_marked() {
        for is_restarted in [true, false] {
            let fixture = Fixture::new();
            let path = fixture.directory.path().join(RECORD_NAME);
            let bytes = fs::read(&path).unwrap();
            match is_restarted {
                true => assert_eq!(fixture.start_node(), (false, None)),
                false => fixture.renew_record(0),
            }
            fs::write(&path, bytes).unwrap();
            assert_eq!(fixture.start_node(), (true, None), "{is_restarted}");
        }
    }

    /// A copy from before the upgrade has no record that could replace the present one.
    #[test]
    fn chain_with_less_work_than_the_record_is_marked() {
        let fixture = Fixture::new();
        fixture.renew_record(1);
        assert_eq!(fixture.start_node(), (true, None));
    }

    #[test]
    fn renewed_record_new_mode_or_new_lock_file_is_no_copy() {
        let fixture = Fixture::new();
        fixture.renew_record(0);
        fs::set_permissions(fixture.directory.path().join(RECORD_NAME), fs::Permissions::from_mode(0o660))
            .unwrap();
        fs::remove_file(fixture.directory.path().join(LOCK_FILE_NAME)).unwrap();
        assert_eq!(fixture.start_node(), (false, None));
    }

    #[test]
    fn miner_without_its_chain_and_cached_proof_ignores_its_trusted_tip() {
        let (mut fixture, hash) = (Fixture::new(), Some(Hash([1; 32])));
        fixture.config.trusted_tip = hash;
        assert_eq!(fixture.start_node(), (false, None));
        fixture.config.miner = Some(MinerConfig { block_interval: None });
        assert_eq!(fixture.start_node(), (true, hash));
    }
}
