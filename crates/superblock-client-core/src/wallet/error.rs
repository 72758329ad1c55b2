//! Errors of the wallet API.

use std::{io, path::PathBuf};

use superblock_chain::{Hash, ValidationError};
use superblock_wire::{FileError, PeerListError};

use crate::state::{CapacityError, MAXIMUM_SEND_BYTES, MAXIMUM_SEND_COUNT};

/// A mistake in the setup or in an argument. What peers do never causes one: that is an undecided sync.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum ClientError {
    #[error(transparent)]
    NetworkFile(#[from] FileError),
    #[error(transparent)]
    Transaction(ValidationError),
    #[error("the network file lists no peers, and none were given")]
    NoPeers,
    #[error(transparent)]
    PeerList(#[from] PeerListError),
    #[error("no signed list applies: the network file names no publisher, or the options name the peers")]
    NoPublisher,
    #[error("the peer list is in use, but it could not be saved: {0}")]
    UnsavedList(String),
    #[error(
        "the state is full of sends that no result has shown as stable (at most {maximum_count}, with {maximum_byte_count} bytes): sync, or withdraw some"
    )]
    TooManySends { maximum_count: usize, maximum_byte_count: usize },
    #[error("the state path {} is the network file", path.display())]
    StateIsNetworkFile { path: PathBuf },
    #[error("cannot access state file {}: {cause}", path.display())]
    StateAccess { path: PathBuf, cause: io::Error },
    #[error(
        "state file {} is corrupt, so its sends are unknown: {cause}. The next sync or send replaces it",
        path.display()
    )]
    StateCorrupt { path: PathBuf, cause: String },
    #[error(
        "state file {} has format version {version}, but this release reads only versions up to {supported_version}",
        path.display()
    )]
    StateVersion { path: PathBuf, version: u8, supported_version: u8 },
    #[error(
        "state file {} belongs to another network: its genesis block is {genesis_hash}, not {expected_genesis_hash}",
        path.display()
    )]
    StateNetwork { path: PathBuf, genesis_hash: Hash, expected_genesis_hash: Hash },
}

impl From<CapacityError> for ClientError {
    fn from(_: CapacityError) -> Self {
        Self::TooManySends { maximum_count: MAXIMUM_SEND_COUNT, maximum_byte_count: MAXIMUM_SEND_BYTES }
    }
}
