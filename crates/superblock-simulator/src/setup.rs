//! The description of one simulated sync.

use std::{ops::Range, time::Duration};

use rand::Rng;
use superblock_chain::Consensus;
use superblock_client_core::sync::{
    Candidate, CandidateList, Endpoint, StoredChain, SyncMachine, SyncOptions,
};
use superblock_proof::Prover;
use superblock_wire::{
    Claim, ClaimDetails, KeyPair,
    datagram::{Nonce, SignedClaim},
};

use super::{
    PeerContext, SimulatedMonitor, SimulatedPeer, SyncRecord,
    network::run_network,
    peer::{PEER_LIMIT, get_key_pair},
};

/// Which of the datagrams that reach the client's network are passed on to the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplyFilter {
    /// All of them.
    All,
    /// This many at the start of the sync, and no later one.
    First(usize),
    /// The first of every so many.
    OneIn(usize),
}

impl ReplyFilter {
    pub(super) fn is_passed(self, reply_index: usize) -> bool {
        match self {
            Self::All => true,
            Self::First(count) => reply_index < count,
            Self::OneIn(count) => reply_index.is_multiple_of(count),
        }
    }
}

/// Describes one sync. Change its fields with struct update syntax.
#[derive(Clone)]
pub struct SyncSetup {
    /// The network's rules.
    pub consensus: Consensus,
    /// The list, in the order of the draw.
    pub peers: Vec<SimulatedPeer>,
    /// The list's monitors; none by default.
    pub monitors: Vec<SimulatedMonitor>,
    /// The nodes that are listed only as entries; none by default.
    pub entries: Vec<SimulatedPeer>,
    /// The number of the last `entries` that are listed only by a WebSocket address. Give them a `connect_delay` for TLS.
    pub websocket_count: usize,
    /// The client's settings.
    pub options: SyncOptions,
    /// Whether the client plans and retries at random, so that only its verifier prevents a wrong tip.
    pub uses_random_policy: bool,
    /// The state of a returning client.
    pub stored: Option<StoredChain>,
    /// The true Unix time at the start.
    pub unix_time: u64,
    /// The error of the client's clock.
    pub clock_offset_seconds: i64,
    /// The client's bandwidth in each direction, which all peers share; 20 Mbit/s by default.
    pub link_bits_per_second: u64,
    /// The probability, below 1, that a packet is lost. Only TCP retransmits it.
    pub loss_probability: f64,
    /// Whether the client's network drops every datagram.
    pub blocks_udp: bool,
    /// Which datagrams the client's network passes to it; all by default.
    pub reply_filter: ReplyFilter,
    /// The probability that the client receives a datagram twice.
    pub duplicate_probability: f64,
    /// The probability that the client's link resets a connection within 1.5 round trips of its connect.
    pub reset_probability: f64,
    /// The times, in order, at which the client's process does not run. Its sockets still receive.
    pub suspensions: Vec<Range<Duration>>,
    /// Determines the client's samples, the delays and the peers' seeds.
    pub seed: u64,
}

impl SyncSetup {
    /// Returns the sync of a new client with default options, at the time of the tip of `honest`.
    pub fn new(honest: &Prover, peers: Vec<SimulatedPeer>) -> Self {
        Self {
            consensus: honest.view().consensus().clone(),
            peers,
            monitors: Vec::new(),
            entries: Vec::new(),
            websocket_count: 0,
            options: SyncOptions::default(),
            uses_random_policy: false,
            stored: None,
            unix_time: honest.proof().tip().header.timestamp,
            clock_offset_seconds: 0,
            link_bits_per_second: 20_000_000,
            loss_probability: 0.0,
            blocks_udp: false,
            reply_filter: ReplyFilter::All,
            duplicate_probability: 0.0,
            reset_probability: 0.0,
            suspensions: Vec::new(),
            seed: 0,
        }
    }

    /// Returns this sync with a `supporter_count`, or with the default for `None`.
    pub fn with_supporter_count(mut self, supporter_count: Option<usize>) -> Self {
        self.options.supporter_count = supporter_count.unwrap_or(SyncOptions::default().supporter_count);
        self
    }

    /// Returns this sync with the least `supporter_count`.
    pub fn with_quorum(self) -> Self {
        self.with_supporter_count(Some(SyncOptions::MINIMUM_SUPPORTER_COUNT))
    }

    /// Returns `None` for the default, and for a list with monitors, which has no quorum.
    pub(super) fn get_supporter_count(&self) -> Option<usize> {
        Some(self.options.supporter_count)
            .filter(|count| *count != SyncOptions::default().supporter_count && self.monitors.is_empty())
    }

    /// Runs the sync to its outcome.
    ///
    /// # Panics
    ///
    /// Panics if the state machine never finishes or emits an action that breaks its contract.
    pub fn run_sync(&self) -> SyncRecord {
        run_network(self)
    }

    /// Unless it `is_returning`, the client knows nothing from earlier syncs, whatever this setup says.
    pub(super) fn create_machine(
        &self,
        candidates: Vec<Candidate>,
        is_returning: bool,
        start_time: Duration,
        random: &mut impl Rng,
    ) -> SyncMachine {
        let unix_time =
            self.unix_time.saturating_add_signed(self.clock_offset_seconds) + start_time.as_secs();
        let create =
            if self.uses_random_policy { SyncMachine::new_with_random_policy } else { SyncMachine::new };
        let options = SyncOptions {
            has_used_datagrams: self.options.has_used_datagrams && is_returning,
            ..self.options.clone()
        };
        let stored = self.stored.as_ref().filter(|_| is_returning).cloned();
        let mut others = (self.peers.len()..self.count_nodes()).map(|index| self.build_candidate(index));
        let monitors = others.by_ref().take(self.monitors.len()).collect();
        let list = CandidateList {
            peers: candidates,
            monitors,
            entries: others.by_ref().take(self.entries.len() - self.websocket_count).collect(),
            websocket_entries: others.collect(),
            ..CandidateList::default()
        };
        create(self.consensus.clone(), options, list, stored, unix_time, random.random(), Default::default())
    }

    pub(super) fn list_candidates(&self) -> Vec<Candidate> {
        (0..self.peers.len()).map(|index| self.build_candidate(index)).collect()
    }

    pub(super) fn build_candidate(&self, index: usize) -> Candidate {
        self.get_node(index).build_candidate(self.get_key_index(index))
    }

    pub(super) fn count_nodes(&self) -> usize {
        self.peers.len() + self.monitors.len() + self.entries.len()
    }

    /// Like that of an [`Endpoint`], `index` counts the peers, then the monitors, and then the entries.
    pub(super) fn get_node(&self, index: usize) -> &SimulatedPeer {
        let Some(index) = index.checked_sub(self.peers.len()) else { return &self.peers[index] };
        self.monitors
            .get(index)
            .map_or_else(|| &self.entries[index - self.monitors.len()], |monitor| &monitor.node)
    }

    pub(super) fn get_machine(&self, endpoint: Endpoint) -> &SimulatedPeer {
        self.get_node(endpoint.peer).get_replica(endpoint.replica)
    }

    pub(super) fn get_key_index(&self, index: usize) -> usize {
        self.peers
            .get(index)
            .map_or_else(|| PEER_LIMIT + index - self.peers.len(), |peer| peer.key_index.unwrap_or(index))
    }

    pub(super) fn get_key_pair(&self, index: usize) -> &'static KeyPair {
        get_key_pair(self.get_key_index(index))
    }

    pub(super) fn build_context(
        &self,
        endpoint: Endpoint,
        now: Duration,
        index: usize,
        seed: u64,
    ) -> PeerContext {
        let restart_count = self.get_machine(endpoint).count_restarts(now);
        PeerContext {
            now,
            index,
            query_round_index: 0,
            restart_count,
            seed,
            key_pair: self.get_key_pair(endpoint.peer),
        }
    }

    pub(super) fn verify_claim(
        &self,
        peer: usize,
        signed: &SignedClaim,
        nonce: &Nonce,
    ) -> Option<(Claim, ClaimDetails)> {
        let key_pair = self.get_key_pair(peer);
        signed.verify(&self.consensus.genesis().hash, &key_pair.public_key(), &key_pair.signing_key(), nonce)
    }

    /// Returns the time that `byte_count` bytes occupy the client's link.
    pub(super) fn compute_transfer_time(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * 8_000_000_000 / self.link_bits_per_second)
    }
}
