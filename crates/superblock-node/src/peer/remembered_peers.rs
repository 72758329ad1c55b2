//! The sockets at which the node has last reached its outbound peers, which outlast a restart.
//!
//! A starting node asks these peers before it trusts an old tip. They also stand in for a seed's name that does not resolve:
//! a name server that omits unready nodes would otherwise keep a whole network unready after a joint restart.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use superblock_chain::{ChainView, Hash};
use superblock_net::{FileAccess, read_bounded_file};
use superblock_wire::{PeerAddress, PublicKey};
use tokio::{task::JoinHandle, time::Instant};

use super::Peer;
use crate::{chain_service::ChainService, replace_data_file};

const FILE_NAME: &str = "node.known-peers";
const MAXIMUM_PEER_COUNT: usize = 32;
const MAXIMUM_FILE_BYTES: usize = 16 << 10;
/// The time between two updates doubles between these, so a new node saves its first peers at once.
const INITIAL_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const MAXIMUM_UPDATE_INTERVAL: Duration = Duration::from_secs(64);

#[derive(Serialize, Deserialize)]
struct PeerFile {
    genesis_hash: Hash,
    /// One address for each key, the most recent first.
    peers: Vec<PeerAddress>,
}

pub(super) struct RememberedPeers {
    chain: Arc<ChainService>,
    own_key: PublicKey,
    file: PeerFile,
    update_interval: Duration,
    next_update_time: Instant,
    save_task: Option<JoinHandle<()>>,
}

impl RememberedPeers {
    /// A file that is missing, damaged or of another network has no peers.
    pub fn load(chain: Arc<ChainService>, own_key: PublicKey) -> Self {
        let (path, genesis_hash) =
            (chain.directory.path().join(FILE_NAME), chain.store.view().consensus().genesis().hash);
        let saved_file = read_bounded_file(&path, MAXIMUM_FILE_BYTES)
            .ok()
            .and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let mut file = saved_file
            .filter(|file: &PeerFile| file.genesis_hash == genesis_hash)
            .unwrap_or(PeerFile { genesis_hash, peers: Vec::new() });
        file.peers.retain(|peer| peer.key != own_key);
        Self {
            chain,
            save_task: None,
            own_key,
            file,
            update_interval: INITIAL_UPDATE_INTERVAL,
            next_update_time: Instant::now(),
        }
    }

    pub fn list_addresses(&self) -> &[PeerAddress] {
        &self.file.peers
    }

    pub fn find_socket(&self, key: &PublicKey) -> Option<SocketAddr> {
        self.file.peers.iter().find(|peer| peer.key == *key)?.to_socket_address()
    }

    /// Adds and saves the outbound members of `peers`, if one is new and an update is due.
    pub fn update_peers(&mut self, peers: &[Arc<Peer>], now: Instant) {
        if now < self.next_update_time || self.save_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let connected =
            peers.iter().filter_map(|peer| Some(PeerAddress::new(peer.get_key()?, peer.socket_address)));
        let mut addresses = Vec::from_iter(connected.filter(|address| address.key != self.own_key));
        if addresses.iter().all(|address| self.file.peers.contains(address)) {
            return;
        }
        self.file.peers.retain(|old| addresses.iter().all(|address| address.key != old.key));
        addresses.append(&mut self.file.peers);
        addresses.truncate(MAXIMUM_PEER_COUNT);
        (self.file.peers, self.next_update_time) = (addresses, now + self.update_interval);
        self.update_interval = (self.update_interval * 2).min(MAXIMUM_UPDATE_INTERVAL);
        // A stopping node waits for every user of `chain`.
        let (chain, bytes) =
            (self.chain.clone(), serde_json::to_vec(&self.file).expect("the file has only strings"));
        self.save_task = Some(tokio::task::spawn_blocking(move || {
            if let Err(error) = replace_data_file(&chain.directory, FILE_NAME, &bytes, FileAccess::Public) {
                tracing::warn!(file = FILE_NAME, %error, "cannot save the addresses of the peers");
            }
        }));
    }
}
