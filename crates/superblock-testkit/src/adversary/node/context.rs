//! What the tasks of one hostile node share.

use std::{collections::VecDeque, net::SocketAddr, sync::Arc, time::Instant};

use parking_lot::Mutex;
use superblock_responder::TipSource;
use superblock_wire::{Attestation, KeyPair, NetworkFile, relay::shorten_key};
use tokio::sync::watch;

use super::schedule::{Audience, Schedule};
use crate::adversary::{Adversary, source::HostileSource};

pub(super) struct NodeContext {
    pub key_pair: Arc<KeyPair>,
    pub network: NetworkFile,
    /// The current adversary, followed by those that it replaced.
    pub adversaries: watch::Receiver<VecDeque<Arc<Adversary>>>,
    pub backend_address: Option<SocketAddr>,
    /// With the time at which it was set.
    pub schedule: Mutex<(Schedule, Instant)>,
}

impl NodeContext {
    pub fn get_adversary(&self) -> Arc<Adversary> {
        self.adversaries.borrow()[0].clone()
    }

    pub fn create_source(&self) -> HostileSource {
        let mut source = HostileSource::new(self.adversaries.borrow().iter().cloned().collect());
        source.relay_key_pair = Some(self.key_pair.clone());
        source
    }

    pub fn build_attestation(&self) -> Attestation {
        let (source, peers) =
            (self.create_source(), self.network.peers.iter().map(|peer| shorten_key(&peer.key)));
        let fault = source.adversary().options().monitor_fault;
        fault.build_attestation(source.get_claim(), &Vec::from_iter(peers), &mut rand::rng())
    }

    /// Returns whom the adversary answers now.
    pub fn get_audience(&self) -> Audience {
        let (schedule, start) = *self.schedule.lock();
        self.backend_address.map_or(Audience::Everyone, |_| schedule.find_audience(start.elapsed()))
    }
}
