//! What a client keeps between syncs.

mod chain_fields;
mod evicted_ids;
mod file;
mod format;
mod ledger;
mod migration;
mod replacement;
mod send_record;
mod sends;

use std::path::Path;

pub(crate) use file::{FileContents, StateFile};
pub(crate) use ledger::{LedgerChanges, SendLedger};
pub(crate) use sends::{Sends, StoredSend};
use serde::{Deserialize, Serialize};
use superblock_chain::{Consensus, Hash};
use superblock_client_core::{peers::PeerMemory, sync::StoredChain};
use superblock_wire::{NetworkFile, SignedPeerList, SigningKey};

use crate::ClientError;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) chain: Option<StoredChain>,
    pub(crate) peer_memory: PeerMemory,
    pub(crate) peer_list: Option<SignedList>,
    /// Whether the last sync that sent datagrams was verified although none was answered.
    pub(crate) is_udp_blocked: bool,
}

/// A signed list as it was received. Each use verifies it, because the network file's publisher can change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedList {
    pub(crate) version: u64,
    pub(crate) bytes: Vec<u8>,
}

impl SignedList {
    /// Returns the number of rotations since `publisher`, or `None` if the list does not verify, and then the version.
    /// A list of a retired key never replaces one of its successor, whatever its version.
    fn get_rank(&self, publisher: Option<ListPublisher>) -> (Option<usize>, u64) {
        let rotation_count = SignedPeerList::parse(&self.bytes).ok().and_then(|list| {
            let Some(ListPublisher { genesis_hash, key }) = publisher else {
                return Some(list.rotations().len());
            };
            list.verify_any_format(&genesis_hash, &key).ok()?;
            Some(list.list_publishers().iter().rev().position(|signer| *signer == key).unwrap_or(0))
        });
        (rotation_count, self.version)
    }
}

/// The publisher of a network file, with the network for which it signs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListPublisher {
    genesis_hash: Hash,
    key: SigningKey,
}

impl ListPublisher {
    pub(crate) fn from_network(network: &NetworkFile) -> Option<Self> {
        Some(Self { genesis_hash: network.genesis_hash(), key: network.publisher? })
    }
}

/// Takes `theirs` if only it differs from `base`. If both differ, `ours` remains.
fn merge_field<T: Clone + PartialEq>(ours: &mut T, base: &T, theirs: &T) {
    if ours == base {
        ours.clone_from(theirs);
    }
}

impl State {
    /// Takes the changes that other processes made to the file between `base` and `current`, but no
    /// lighter chain and no older list. What the file held before, only a sync of this client replaces.
    pub(crate) fn merge_changes(&mut self, base: &Self, current: &Self, publisher: Option<ListPublisher>) {
        let get_work = |state: &Self| state.chain.as_ref().map(|chain| chain.shown_work);
        let get_rank = |state: &Self| state.peer_list.as_ref().map(|list| list.get_rank(publisher));
        let is_heavier = get_work(current) > get_work(self)
            || (get_work(current) == get_work(self) && self.chain == base.chain);
        if current.chain != base.chain && is_heavier {
            self.chain.clone_from(&current.chain);
        }
        if current.peer_list != base.peer_list && get_rank(current) > get_rank(self) {
            self.peer_list.clone_from(&current.peer_list);
        }
        merge_field(&mut self.peer_memory, &base.peer_memory, &current.peer_memory);
        merge_field(&mut self.is_udp_blocked, &base.is_udp_blocked, &current.is_udp_blocked);
    }
}

/// Stores `chain` at `path` as if a client had adopted it, unless the file holds a heavier chain.
/// No later sync adopts less work, so `chain` must come from a trusted source.
pub fn import_chain(path: &Path, consensus: &Consensus, chain: StoredChain) -> Result<(), ClientError> {
    let state = State { chain: Some(chain), ..State::default() };
    StateFile::open(path, consensus.clone(), None)?.save_state(state, &State::default(), None).map(drop)
}

#[cfg(test)]
mod tests;
