//! The listed peers, monitors and entries, which are the only ones that the relay probes or gives priority.
//!
//! It also relays the claims of *delisted* peers. Wallets with an earlier list still draw those, and would all ask them directly.

use std::{collections::BTreeMap, sync::Arc};

use superblock_wire::{
    PublicKey,
    datagram::WitnessId,
    relay::{KeyPrefix, shorten_key},
};

use super::{
    peer::Peer,
    probes::{ProbeRequests, run_probes},
};
use crate::{
    peer_list::{ActiveList, Role},
    server::Server,
};

/// The most delisted peers that are kept. Those of the latest lists come first.
const MAXIMUM_DELISTED_COUNT: usize = 64;

#[derive(Default)]
pub(in crate::server) struct Directory {
    pub local_key: Option<PublicKey>,
    /// The role of the local key in the list. Only with one do wallets ask this node, and peers open links for it.
    pub local_role: Option<Role>,
    /// The sorted key prefixes of the listed `peers`, which the delisted ones follow.
    prefixes: Vec<u64>,
    peers: Vec<Arc<Peer>>,
    pub(super) probe_requests: ProbeRequests,
}

impl Directory {
    pub(super) fn get_peers(&self) -> &[Arc<Peer>] {
        &self.peers[..self.prefixes.len()]
    }

    /// Returns [`Self::get_peers`], followed by the delisted peers.
    pub(super) fn get_relayed_peers(&self) -> &[Arc<Peer>] {
        &self.peers
    }

    fn get_delisted_peers(&self) -> &[Arc<Peer>] {
        &self.peers[self.prefixes.len()..]
    }

    /// Returns the index of `prefix` in [`Self::get_relayed_peers`].
    pub(super) fn find_relayed_index(&self, prefix: &KeyPrefix) -> Option<usize> {
        self.find_index(prefix).or_else(|| {
            let index =
                self.get_delisted_peers().iter().position(|peer| shorten_key(&peer.key) == *prefix)?;
            Some(self.prefixes.len() + index)
        })
    }

    pub(super) fn list_role(&self, role: Role) -> impl Iterator<Item = &Arc<Peer>> {
        self.get_peers().iter().filter(move |peer| peer.role == role)
    }

    fn find_index(&self, prefix: &KeyPrefix) -> Option<usize> {
        self.prefixes.binary_search(&u64::from_be_bytes(*prefix)).ok()
    }

    pub(super) fn find_witness(&self, id: &WitnessId) -> Option<&Arc<Peer>> {
        let index =
            self.prefixes.binary_search_by_key(&u32::from_be_bytes(*id), |prefix| (prefix >> 32) as u32);
        index.ok().map(|index| &self.peers[index])
    }

    pub(super) fn find_peer(&self, prefix: &KeyPrefix) -> Option<&Arc<Peer>> {
        self.find_index(prefix).map(|index| &self.peers[index])
    }
}

/// A peer with unchanged addresses keeps its sockets and its state.
fn update_directory(server: &Server, list: &ActiveList) {
    let (previous, mut groups) = (server.relay.directory.load(), BTreeMap::new());
    for (role, address) in list.list_addresses() {
        groups.entry(address.key).or_insert((role, Vec::new())).1.push(address.clone());
    }
    let local_key = server.key_pair.public_key();
    let local_role = groups.remove(&local_key).map(|(role, _)| role);
    let is_delisted = |peer: &&Arc<Peer>| !groups.contains_key(&peer.key);
    let delisted_peers = (previous.list_role(Role::Peer).filter(is_delisted))
        .map(|peer| Arc::new(peer.create_delisted()))
        .chain(previous.get_delisted_peers().iter().filter(is_delisted).cloned());
    let delisted_peers = Vec::from_iter(delisted_peers.take(MAXIMUM_DELISTED_COUNT));
    let peers = groups.into_iter().map(|(key, (role, addresses))| {
        let prefix = shorten_key(&key);
        let unchanged_peer = previous
            .find_peer(&prefix)
            .filter(|peer| peer.role == role && peer.addresses == addresses)
            .cloned();
        let peer = unchanged_peer.unwrap_or_else(|| Arc::new(Peer::new(server, key, role, addresses)));
        if local_role.is_some() {
            peer.start_resolvers(&server.relay);
        }
        (u64::from_be_bytes(prefix), peer)
    });
    let (prefixes, mut peers): (_, Vec<_>) = peers.unzip();
    peers.extend(delisted_peers);
    let directory = Arc::new(Directory {
        local_key: Some(local_key),
        local_role,
        prefixes,
        peers,
        probe_requests: ProbeRequests::default(),
    });
    server.relay.directory.store(directory.clone());
    server.metrics.record_directory(&directory);
    let metrics = server.metrics.relay();
    metrics.is_entry.set((local_role == Some(Role::Entry)).into());
    metrics.peer_count.set(directory.list_role(Role::Peer).count() as i64);
    metrics.monitor_count.set(directory.list_role(Role::Monitor).count() as i64);
}

/// Adopts the node's list at once. The result follows its changes, and probes its machines.
pub(in crate::server) fn maintain_directory(server: Arc<Server>) -> impl Future<Output = ()> {
    let mut lists = server.node.peer_list().subscribe_active_list();
    update_directory(&server, &lists.borrow_and_update());
    async move {
        loop {
            tokio::select! {
                Ok(()) = lists.changed() => {}
                () = run_probes(&server) => {}
            }
            let list = lists.borrow_and_update().clone();
            update_directory(&server, &list);
        }
    }
}
