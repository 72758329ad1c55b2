//! Polls the peers that the node knows, for [`super::known_peers`].

use std::{collections::HashSet, sync::Arc};

use superblock_wire::{PeerAddress, PublicKey};
use tokio::{sync::watch, task::JoinSet};

use super::decision::PeerKind;
use crate::{
    NodeConfig, NodeHandle, PeerConfig,
    peer::{
        poll_peer,
        protocol::{Announcement, GossipAddress, SyncStatus},
    },
};

type PollResult = (PeerAddress, Option<Announcement>);

pub(super) struct PeerPolls {
    handle: NodeHandle,
    config: PeerConfig,
    listed_peers: Arc<Vec<PeerAddress>>,
    listed_keys: HashSet<PublicKey>,
    seeds: watch::Receiver<Vec<PeerAddress>>,
    pub remembered_peers: Vec<PeerAddress>,
    /// The address that only this process's `Hello` has.
    pub own_marker: Option<GossipAddress>,
    /// The running round.
    tasks: JoinSet<PollResult>,
    results: Vec<PollResult>,
}

impl PeerPolls {
    pub fn new(handle: NodeHandle, config: &NodeConfig) -> Self {
        Self {
            config: config.peers,
            listed_peers: Arc::default(),
            listed_keys: HashSet::new(),
            seeds: handle.subscribe_seeds(),
            remembered_peers: Vec::new(),
            own_marker: None,
            tasks: JoinSet::new(),
            results: Vec::new(),
            handle,
        }
    }

    /// Returns the listed peers, the seeds and the remembered peers, if the first two have changed since the last call.
    pub fn take_changed_peers(&mut self) -> Option<[Vec<PeerAddress>; 3]> {
        let listed_peers = self.handle.peer_list().get_peers();
        if Arc::ptr_eq(&listed_peers, &self.listed_peers) && matches!(self.seeds.has_changed(), Ok(false)) {
            return None;
        }
        self.listed_keys = listed_peers.iter().map(|peer| peer.key).collect();
        self.listed_peers = listed_peers;
        let (seeds, mut remembered_peers) =
            (self.seeds.borrow_and_update().clone(), self.remembered_peers.clone());
        if self.config.is_discovery_enabled {
            return Some([self.listed_peers.to_vec(), seeds, remembered_peers]);
        }
        // Without discovery the node dials only its seeds, also at their remembered sockets.
        remembered_peers.retain(|peer| seeds.iter().any(|seed| seed.key == peer.key));
        Some([Vec::new(), seeds, remembered_peers])
    }

    /// Returns the listed monitors, and the listed peers and seeds in `groups` that have `own_key` and may be replicas.
    pub fn list_restore_machines(
        &self,
        groups: &[Vec<PeerAddress>; 3],
        own_key: PublicKey,
    ) -> Vec<PeerAddress> {
        let mut addresses = self.handle.peer_list().get_monitors();
        addresses.retain(|_| self.config.is_discovery_enabled);
        addresses.extend(groups[..2].iter().flatten().filter(|peer| peer.key == own_key).cloned());
        addresses.retain(|peer| peer.key != own_key || self.config.can_have_replicas);
        addresses
    }

    /// `key` is `None` for an inbound peer.
    pub fn classify_peer(&self, key: Option<PublicKey>) -> PeerKind {
        match key {
            None => PeerKind::Inbound,
            Some(key) if self.handle.lock_seed_reports().is_seed(&key) => PeerKind::Seed,
            Some(key) if self.listed_keys.contains(&key) => PeerKind::Listed,
            Some(_) => PeerKind::Discovered,
        }
    }

    /// Returns when a poll has ended. Dropping the future loses nothing.
    pub async fn wait_for_result(&mut self) {
        match self.tasks.join_next().await {
            Some(result) => self
                .results
                .push(result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))),
            None => std::future::pending().await,
        }
    }

    pub fn take_results(&mut self) -> Vec<PollResult> {
        std::mem::take(&mut self.results)
    }

    pub fn is_round_finished(&self) -> bool {
        self.tasks.is_empty()
    }

    pub fn start_round(&mut self, addresses: Vec<PeerAddress>) {
        for address in addresses {
            let (handle, source_ip, own_marker) =
                (self.handle.clone(), self.config.source_ip, self.own_marker);
            self.tasks.spawn(async move {
                let announcement = poll_peer(&handle, &address, source_ip).await.map(|mut hello| {
                    // A restored miner announces `Behind` until it has these answers, so its own must count.
                    if own_marker.is_some_and(|marker| hello.addresses.contains(&marker)) {
                        hello.announcement.status = SyncStatus::Settled;
                    }
                    hello.announcement
                });
                (address, announcement)
            });
        }
    }
}
