//! The listed peers, monitors and entries, which are the only ones that the relay asks or gives priority.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use superblock_wire::{
    PublicKey,
    relay::{KeyPrefix, shorten_key},
};
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::{machine::Machine, peer::Peer, probe_cursor::ProbeCursor};
use crate::{
    peer_list::{ActiveList, Role},
    server::Server,
};

/// The time between two checks of the list. Each also probes at most one machine.
const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// A machine that was asked more recently is not probed.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::server) struct Directory {
    list: Arc<ActiveList>,
    pub local_key: Option<PublicKey>,
    /// The role of the local key in `list`. Only with one do wallets ask this node, and peers open links for it.
    pub local_role: Option<Role>,
    /// The sorted key prefixes of `peers`.
    prefixes: Vec<u64>,
    peers: Vec<Arc<Peer>>,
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

    pub(super) fn find_peer(&self, prefix: &KeyPrefix) -> Option<&Arc<Peer>> {
        self.find_index(prefix).map(|index| &self.peers[index])
    }
}

/// Adopts a changed list. A peer with unchanged addresses keeps its sockets and its state.
fn update_directory(server: &Server) {
    let (previous, list) = (server.relay.directory.load(), server.node.peer_list().get_active_list());
    if Arc::ptr_eq(&previous.list, &list) {
        return;
    }
    let mut groups = BTreeMap::new();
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
    let directory = Arc::new(Directory { list, local_key: Some(local_key), local_role, prefixes, peers });
    server.relay.directory.store(directory.clone());
    server.metrics.record_directory(&directory);
    let metrics = server.metrics.relay();
    metrics.peer_count.set(directory.list_role(Role::Peer).count() as i64);
    metrics.monitor_count.set(directory.list_role(Role::Monitor).count() as i64);
}

fn list_due_machines(peer: &Arc<Peer>) -> Vec<(Arc<Peer>, Arc<Machine>)> {
    let is_due = |machine: &Arc<Machine>| {
        machine.get_request_time().is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
    };
    peer.list_machines().filter(is_due).map(|machine| (peer.clone(), machine)).collect()
}

/// Adopts the node's list at once. The result follows its changes, and probes idle machines, so that their links
/// are open and their round trips known before an overload begins.
pub(in crate::server) fn maintain_directory(server: Arc<Server>) -> impl Future<Output = ()> {
    update_directory(&server);
    async move {
        let (server, mut ticks, mut probes) = (&server, interval(TICK_INTERVAL), FuturesUnordered::new());
        let mut cursor = ProbeCursor::new();
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(_) = probes.next() => continue,
                _ = ticks.tick() => update_directory(server),
            }
            server.relay.socket_pool.close_idle_sockets(Instant::now());
            let directory = server.relay.directory.load();
            if directory.local_role.is_some()
                && let Some((peer, machine)) = cursor.select_target(directory.get_peers(), list_due_machines)
            {
                server.metrics.relay().probe_count.inc();
                probes
                    .push(async move { peer.fetch_first_claim(server, rand::random(), Some(machine)).await });
            }
        }
    }
}
