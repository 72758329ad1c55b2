//! The listed peers, monitors and entries, which are the only ones that the relay asks or gives priority.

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

#[derive(Default)]
pub(in crate::server) struct Directory {
    pub local_key: Option<PublicKey>,
    /// The role of the local key in the list. Only with one do wallets ask this node, and peers open links for it.
    pub local_role: Option<Role>,
    /// The sorted key prefixes of `peers`.
    prefixes: Vec<u64>,
    peers: Vec<Arc<Peer>>,
    pub(super) probe_requests: ProbeRequests,
}

impl Directory {
    pub(super) fn get_peers(&self) -> &[Arc<Peer>] {
        &self.peers
    }

    pub(super) fn list_role(&self, role: Role) -> impl Iterator<Item = &Arc<Peer>> {
        self.peers.iter().filter(move |peer| peer.role == role)
    }

    pub(super) fn find_index(&self, prefix: &KeyPrefix) -> Option<usize> {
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
    let (prefixes, peers) = peers.unzip();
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
