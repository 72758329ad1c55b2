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
/// Beyond the most recent peers, the file keeps only those that the node knows by a name.
const RECENT_PEER_COUNT: usize = 32;
const MAXIMUM_PEER_COUNT: usize = 1024;
const MAXIMUM_FILE_BYTES: usize = 256 << 10;
/// The time between two updates doubles between these, so a new node saves its first peers at once.
const INITIAL_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
const MAXIMUM_UPDATE_INTERVAL: Duration = Duration::from_secs(64);

#[derive(Serialize, Deserialize)]
struct PeerFile {
    genesis_hash: Hash,
    /// One address for each key, the most recent first.
    peers: Vec<PeerAddress>,
}

impl PeerFile {
    fn insert_peers(&mut self, addresses: Vec<PeerAddress>, has_name: impl Fn(&PublicKey) -> bool) {
        self.peers.retain(|old| addresses.iter().all(|address| address.key != old.key));
        let peers = addresses.into_iter().chain(std::mem::take(&mut self.peers)).enumerate();
        let kept_peers = peers.filter(|(index, peer)| *index < RECENT_PEER_COUNT || has_name(&peer.key));
        self.peers = kept_peers.map(|(_, peer)| peer).take(MAXIMUM_PEER_COUNT).collect();
    }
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

    /// Adds and saves the outbound members of `peers`, if one is new and an update is due. `has_name` holds for the keys of the
    /// seeds and listed peers whose addresses are names.
    pub fn update_peers(&mut self, peers: &[Arc<Peer>], has_name: impl Fn(&PublicKey) -> bool, now: Instant) {
        if now < self.next_update_time || self.save_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        let connected =
            peers.iter().filter_map(|peer| Some(PeerAddress::new(peer.get_key()?, peer.socket_address)));
        let addresses = Vec::from_iter(connected.filter(|address| address.key != self.own_key));
        if addresses.iter().all(|address| self.file.peers.contains(address)) {
            return;
        }
        self.file.insert_peers(addresses, has_name);
        self.next_update_time = now + self.update_interval;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_keeps_the_socket_of_each_named_peer_and_only_the_recent_others() {
        let mut file = PeerFile { genesis_hash: Hash::ZERO, peers: Vec::new() };
        let socket =
            SocketAddr::from(([0xfd00, 0x1111, 0x2222, 0x3333, 0x4444, 0x5555, 0x6666, 0x7777], 65535));
        for index in 0..250 {
            file.insert_peers(vec![PeerAddress::new(PublicKey([index; 32]), socket)], |key| key.0[0] < 100);
        }
        let indexes = Vec::from_iter(file.peers.iter().rev().map(|peer| peer.key.0[0]));
        assert_eq!(indexes, Vec::from_iter((0..100).chain(218..250)));
        file.peers = vec![file.peers[0].clone(); MAXIMUM_PEER_COUNT];
        assert!(serde_json::to_vec(&file).unwrap().len() <= MAXIMUM_FILE_BYTES);
    }
}
