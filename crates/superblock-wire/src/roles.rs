//! The nodes that a list names beside its peers.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{EntryAddress, PeerAddress, PublicKey, count_peers, relay::shorten_key};

/// The most monitor keys of one list.
pub const MAXIMUM_MONITOR_COUNT: usize = 7;

/// The monitors and entries of a signed list or a network file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Roles {
    /// Their majority gives a wallet a floor on the work, and the peers not to draw.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub monitors: Vec<PeerAddress>,
    /// Wallets ask them first for attestations. They are trusted for nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub entries: Vec<EntryAddress>,
}

/// The roles of a list contradict each other or its peers.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum RoleError {
    #[error("{0} monitors are listed, but the limit is {MAXIMUM_MONITOR_COUNT}")]
    TooManyMonitors(usize),
    #[error("the key {0} is listed in two roles, but a key can be only a peer, a monitor or an entry")]
    SeveralRoles(PublicKey),
    #[error(
        "{0} has a key of 64 digits, but with monitors every peer and monitor needs the 128 that `superblock key` prints"
    )]
    MissingSigningKey(Box<PeerAddress>),
    #[error("the keys {0} and {1} have the same first 8 bytes, so a monitor's mark would name both")]
    SharedPrefix(PublicKey, PublicKey),
}

impl Roles {
    /// Returns whether the list has only peers.
    pub fn is_empty(&self) -> bool {
        self.monitors.is_empty() && self.entries.is_empty()
    }

    /// Returns the keys of all entries, also of those that have only a WebSocket.
    pub fn list_entry_keys(&self) -> BTreeSet<PublicKey> {
        self.entries.iter().map(|entry| entry.node.key).collect()
    }

    /// Returns the addresses at which entries serve TCP and UDP.
    pub fn list_direct_entries(&self) -> Vec<PeerAddress> {
        self.entries.iter().filter_map(EntryAddress::as_direct_address).cloned().collect()
    }

    /// Returns the entries' `ws://` and `wss://` addresses.
    pub fn list_websocket_entries(&self) -> Vec<EntryAddress> {
        self.entries.iter().filter(|entry| entry.websocket.is_some()).cloned().collect()
    }

    /// Removes the monitors and entries that have the key of one of `peers`.
    pub fn remove_peers(&mut self, peers: &[PeerAddress]) {
        let is_kept = |address: &PeerAddress| peers.iter().all(|peer| peer.key != address.key);
        self.monitors.retain(is_kept);
        self.entries.retain(|entry| is_kept(&entry.node));
    }

    /// Checks the roles of a list with `peers`.
    pub fn check(&self, peers: &[PeerAddress]) -> Result<(), RoleError> {
        let monitor_count = count_peers(&self.monitors);
        if monitor_count > MAXIMUM_MONITOR_COUNT {
            return Err(RoleError::TooManyMonitors(monitor_count));
        }
        let [peer_keys, monitor_keys] = [peers, &self.monitors]
            .map(|addresses| BTreeSet::from_iter(addresses.iter().map(|address| address.key)));
        let keys = [peer_keys, monitor_keys, self.list_entry_keys()];
        let mut keys_by_prefix = BTreeMap::new();
        for &key in keys.iter().flatten() {
            match keys_by_prefix.insert(shorten_key(&key), key) {
                Some(other) if other == key => return Err(RoleError::SeveralRoles(key)),
                Some(other) if monitor_count > 0 => return Err(RoleError::SharedPrefix(other, key)),
                _ => {}
            }
        }
        match peers.iter().chain(&self.monitors).find(|address| address.signing_key.is_none()) {
            Some(address) if monitor_count > 0 => Err(RoleError::MissingSigningKey(address.clone().into())),
            _ => Ok(()),
        }
    }
}
