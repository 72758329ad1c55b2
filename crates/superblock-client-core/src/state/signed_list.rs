//! A stored list, and which of two is the newer.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;
use superblock_wire::{NetworkFile, SignedPeerList, SigningKey};

/// A signed list as it was received. Each use verifies it, because the network file's publisher can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedList {
    /// The version that `bytes` state.
    pub version: u64,
    /// The list with its signatures.
    pub bytes: Vec<u8>,
}

impl SignedList {
    /// Returns the number of rotations since `publisher`, or `None` if the list does not verify, then the version, and
    /// whether it has its roles. A list of a retired key never replaces one of its successor, whatever its version.
    pub fn get_rank(&self, publisher: Option<ListPublisher>) -> (Option<usize>, u64, bool) {
        let list = SignedPeerList::parse(&self.bytes).ok();
        let has_roles = list.as_ref().is_some_and(|list| !list.lacks_roles());
        let rotation_count = list.and_then(|list| {
            let Some(ListPublisher { genesis_hash, key }) = publisher else {
                return Some(list.rotations().len());
            };
            list.verify_any_format(&genesis_hash, &key).ok()?;
            Some(list.list_publishers().iter().rev().position(|signer| *signer == key).unwrap_or(0))
        });
        (rotation_count, self.version, has_roles)
    }
}

/// The publisher of a network file, with the network for which it signs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListPublisher {
    genesis_hash: Hash,
    key: SigningKey,
}

impl ListPublisher {
    /// Returns `None` if `network` has no publisher.
    pub fn from_network(network: &NetworkFile) -> Option<Self> {
        Some(Self { genesis_hash: network.genesis_hash(), key: network.publisher? })
    }
}
