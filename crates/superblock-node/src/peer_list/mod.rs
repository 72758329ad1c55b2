//! The newest list of peers that the network's publisher has signed.

mod exchange;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use superblock_wire::{
    FileAccess, MAXIMUM_PEER_LIST_BYTES, PeerList, PeerListError, SigningKey, read_bounded_file,
    write_atomically,
};

pub(crate) use exchange::exchange_lists;

const FILE_NAME: &str = "peer-list.toml";

/// The node keeps the list that it has.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum AdoptListError {
    #[error("the network file names no publisher; add one with `superblock network-file --publisher`")]
    NoPublisher,
    #[error(transparent)]
    Invalid(#[from] PeerListError),
    #[error("the peer list has version {version}, but the node has version {current_version}")]
    Stale { version: u64, current_version: u64 },
    #[error("cannot save the peer list in {}: {cause}", path.display())]
    Save { path: PathBuf, cause: io::Error },
}

struct SignedList {
    list: PeerList,
    bytes: Vec<u8>,
}

/// The list that a node serves. It holds only what the publisher signed, and its version only rises.
#[derive(Default)]
pub struct PeerListStore {
    publisher_and_path: OnceLock<(SigningKey, PathBuf)>,
    current: ArcSwapOption<SignedList>,
    /// Makes the comparison of versions, the write and the publication one step.
    write_lock: Mutex<()>,
}

impl PeerListStore {
    /// Loads the saved list. One that is damaged or has another publisher is replaced from peers.
    pub(crate) fn open(&self, publisher: SigningKey, data_directory: &Path) {
        let (_, path) = self.publisher_and_path.get_or_init(|| (publisher, data_directory.join(FILE_NAME)));
        let Ok(bytes) = read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES) else { return };
        match PeerList::verify(&bytes, &publisher) {
            Ok(list) => self.current.store(Some(Arc::new(SignedList { list, bytes }))),
            Err(error) => tracing::warn!(path = %path.display(), %error, "ignored the saved peer list"),
        }
    }

    /// Returns the version of the list, or 0 without one.
    pub fn get_version(&self) -> u64 {
        self.current.load().as_ref().map_or(0, |signed| signed.list.version)
    }

    /// Returns the signed list.
    pub fn get_bytes(&self) -> Option<Vec<u8>> {
        self.current.load().as_ref().map(|signed| signed.bytes.clone())
    }

    /// Saves and then serves the signed list in `bytes`, if it is newer. It waits for the disk.
    pub fn adopt_list(&self, bytes: Vec<u8>) -> Result<(), AdoptListError> {
        let (publisher, path) = self.publisher_and_path.get().ok_or(AdoptListError::NoPublisher)?;
        let list = PeerList::verify(&bytes, publisher)?;
        let _guard = self.write_lock.lock();
        let (version, current_version) = (list.version, self.get_version());
        if version <= current_version {
            return Err(AdoptListError::Stale { version, current_version });
        }
        // The signature does not cover comments, which a node must not pass on.
        let bytes = PeerList::normalize(&bytes)?;
        write_atomically(path, &bytes, FileAccess::Public)
            .map_err(|cause| AdoptListError::Save { path: path.clone(), cause })?;
        tracing::info!(version, peer_count = list.peers.len(), "adopted a peer list");
        self.current.store(Some(Arc::new(SignedList { list, bytes })));
        Ok(())
    }
}
