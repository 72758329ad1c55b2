//! The event loop of one simulated sync.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_chain::{Consensus, Hash};
use superblock_client::{
    decision::{Action, ConnectionId, StoredChain, SyncMachine, SyncOptions, SyncOutcome},
    driver::timing::{FALLBACK_DELAY, PROCESSING_ALLOWANCE},
};
use superblock_proof::Prover;
use superblock_wire::{Request, Response, decode};

use super::{
    ConnectionContext, SimulatedPeer,
    admission::{SyncStart, simulate_admission},
    connection::Connection,
    stream::Content,
};

/// Far above the events of any sync, so that reaching it shows a livelock.
const EVENT_LIMIT: usize = 1_000_000;

/// How a client asks for claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// By datagram, with TCP as the fallback. A returning client first asks for admission.
    Datagrams,
    /// By TCP only, as through a proxy.
    Tcp,
}

/// Describes one sync. Change its fields with struct update syntax.
#[derive(Clone)]
pub struct SyncSetup {
    /// The network's rules.
    pub consensus: Consensus,
    /// The address book, in the order in which the client tries it.
    pub peers: Vec<SimulatedPeer>,
    /// The client's settings.
    pub options: SyncOptions,
    /// How the client asks for claims; by datagram by default.
    pub transport: Transport,
    /// The state of a returning client.
    pub stored: Option<StoredChain>,
    /// The true Unix time at the start.
    pub unix_time: u64,
    /// The error of the client's clock.
    pub clock_offset_seconds: i64,
    /// The client's download bandwidth, which all connections share; 20 Mbit/s by default.
    pub link_bits_per_second: u64,
    /// The probability that a packet is lost and retransmitted.
    pub loss_probability: f64,
    /// The time at which the client's process is suspended, and for how long.
    pub suspension: Option<(Duration, Duration)>,
    /// Determines the client's samples, the delays and the peers' seeds.
    pub seed: u64,
}

/// What passed between the client and one candidate, as the network saw it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerRecord {
    /// The connections that the client started.
    pub connection_count: usize,
    /// Those of them that opened a stream.
    pub stream_count: usize,
    /// The requests, in order.
    pub requests: Vec<Request>,
    /// The tip of the last claim that reached the client.
    pub claimed_tip: Option<Hash>,
    /// The bytes that the client read, framing included.
    pub byte_count: usize,
}

/// The result of one simulated sync.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SyncRecord {
    /// The client's result.
    pub outcome: SyncOutcome,
    /// The virtual time until the result.
    pub elapsed: Duration,
    /// One record per candidate.
    pub peers: Vec<PeerRecord>,
}

impl SyncRecord {
    /// Returns the bytes that the client read from all peers, framing included.
    pub fn count_bytes(&self) -> usize {
        self.peers.iter().map(|peer| peer.byte_count).sum()
    }
}

impl SyncSetup {
    /// Returns the sync of a new client with default options, at the time of the tip of `honest`.
    pub fn new(honest: &Prover, peers: Vec<SimulatedPeer>) -> Self {
        Self {
            consensus: honest.view().consensus().clone(),
            peers,
            options: SyncOptions::default(),
            transport: Transport::Datagrams,
            stored: None,
            unix_time: honest.proof().tip().header.timestamp,
            clock_offset_seconds: 0,
            link_bits_per_second: 20_000_000,
            loss_probability: 0.0,
            suspension: None,
            seed: 0,
        }
    }

    /// Runs the sync to its outcome.
    ///
    /// # Panics
    ///
    /// Panics if the state machine never finishes or emits an action that breaks its contract.
    pub fn run_sync(&self) -> SyncRecord {
        let mut random = Pcg64Mcg::seed_from_u64(self.seed);
        let machine_seed = random.random();
        let start = simulate_admission(self, &mut random);
        let options = SyncOptions {
            deadline: self.options.deadline.saturating_sub(start.time),
            early_peer: start.early_dial.map(|(peer, _)| peer),
            datagram_allowance: start
                .early_dial
                .map_or(Duration::ZERO, |_| FALLBACK_DELAY + PROCESSING_ALLOWANCE),
            ..self.options.clone()
        };
        let machine = SyncMachine::new(
            self.consensus.clone(),
            options,
            self.peers.len(),
            self.stored.clone(),
            self.unix_time.saturating_add_signed(self.clock_offset_seconds),
            machine_seed,
        );
        let mut simulation = Simulation {
            setup: self,
            machine,
            random,
            now: start.time,
            start,
            link_free_time: Duration::ZERO,
            connections: BTreeMap::new(),
            records: vec![PeerRecord::default(); self.peers.len()],
        };
        for _ in 0..EVENT_LIMIT {
            while let Some(action) = simulation.machine.poll_action() {
                simulation.perform_action(action);
            }
            if let Some(mut outcome) = simulation.machine.poll_outcome() {
                outcome.round_trip_count += simulation.start.round_trip_count;
                return SyncRecord { outcome, elapsed: simulation.now, peers: simulation.records };
            }
            simulation.deliver_event();
        }
        panic!("the sync with seed {} has no outcome after {EVENT_LIMIT} events", self.seed);
    }
}

fn decode_request(request: &[u8]) -> Request {
    decode(request).expect("the client encodes valid requests")
}

struct Simulation<'a> {
    setup: &'a SyncSetup,
    machine: SyncMachine,
    random: Pcg64Mcg,
    start: SyncStart,
    now: Duration,
    link_free_time: Duration,
    /// The open connections, by peer index.
    connections: BTreeMap<usize, Connection<'a>>,
    records: Vec<PeerRecord>,
}

impl Simulation<'_> {
    fn perform_action(&mut self, action: Action) {
        match action {
            Action::Connect { connection: id, peer, request } => {
                let connection_index = self.records[peer].connection_count;
                self.records[peer].connection_count += 1;
                let early_dial =
                    self.start.early_dial.filter(|(early_peer, _)| *early_peer == peer && id.generation == 1);
                let mut connection = Connection::new(
                    &self.setup.peers[peer],
                    id.generation,
                    ConnectionContext { now: self.now, connection_index, seed: self.random.random() },
                    self.setup.loss_probability,
                    early_dial.map(|(_, dial)| dial),
                );
                let request = decode_request(&request);
                let fallback_time = self.start.time + FALLBACK_DELAY;
                let uses_datagrams = self.start.early_dial.is_some() && self.now < fallback_time;
                if uses_datagrams && id.generation == 1 && request == Request::Claim {
                    connection.request_claim_by_datagram(fallback_time, &mut self.random);
                } else {
                    connection.send_request(self.now, &request, &mut self.random);
                }
                self.records[peer].stream_count += usize::from(connection.has_stream());
                self.records[peer].requests.push(request);
                let replaced = self.connections.insert(peer, connection);
                assert!(replaced.is_none(), "the client opened a second connection to peer {peer}");
            }
            Action::Send { connection, request } => self.send_request(connection, decode_request(&request)),
            Action::PrepareStream { connection } => {
                let connection = self.connections.get_mut(&connection.peer);
                connection
                    .expect("the client prepares only open connections")
                    .prepare_stream(self.now, &mut self.random);
            }
            Action::Close { connection } => drop(self.connections.remove(&connection.peer)),
        }
    }

    fn send_request(&mut self, id: ConnectionId, request: Request) {
        let connection = self.connections.get_mut(&id.peer).filter(|open| open.generation == id.generation);
        let connection = connection.expect("the client sends only on open connections");
        self.records[id.peer].stream_count += usize::from(!connection.has_stream());
        connection.send_request(self.now, &request, &mut self.random);
        self.records[id.peer].requests.push(request);
    }

    fn advance_clock(&mut self, time: Duration) {
        self.now = self.now.max(time);
        if let Some((start, duration)) = self.setup.suspension.filter(|(start, _)| *start <= self.now) {
            self.now = self.now.max(start + duration);
        }
    }

    /// Delivers the next packet or timeout, whichever is earlier.
    fn deliver_event(&mut self) {
        let packets = self.connections.iter().filter_map(|(peer, open)| Some((open.peek_packet()?, *peer)));
        let arrival =
            packets.min_by_key(|((ready_time, _), _)| *ready_time).map(|((ready_time, bytes), peer)| {
                let transfer_nanoseconds = bytes as u64 * 8_000_000_000 / self.setup.link_bits_per_second;
                (ready_time.max(self.link_free_time) + Duration::from_nanos(transfer_nanoseconds), peer)
            });
        let timeout = self.start.time + self.machine.poll_timeout();
        match arrival.filter(|(arrival_time, _)| *arrival_time <= timeout) {
            Some((arrival_time, peer)) => {
                self.advance_clock(arrival_time);
                self.link_free_time = self.now;
                self.deliver_packet(peer);
            }
            None => {
                self.advance_clock(timeout);
                self.machine.handle_timeout(self.now - self.start.time);
            }
        }
    }

    fn deliver_packet(&mut self, peer: usize) {
        let connection = self.connections.get_mut(&peer).expect("the packet is from an open connection");
        let id = ConnectionId { peer, generation: connection.generation };
        let (now, is_datagram) = (self.now - self.start.time, !connection.has_stream());
        let packet = connection.read_packet(self.now, &mut self.random);
        self.records[peer].byte_count += packet.byte_count;
        self.machine.handle_bytes(now, packet.byte_count);
        if packet.announced_length.is_some_and(|length| length > self.machine.get_read_limit(id)) {
            self.connections.remove(&peer);
            return self.machine.handle_oversized_message(now, id);
        }
        match packet.content {
            Some(Content::Message(message)) => {
                if let Ok(Response::Claim(claim)) = decode(&message) {
                    self.records[peer].claimed_tip = Some(claim.tip.compute_hash());
                }
                if is_datagram {
                    self.machine.handle_datagram(now, id, &message);
                } else {
                    self.machine.handle_message(now, id, &message);
                }
            }
            Some(Content::Failure) => {
                self.connections.remove(&peer);
                self.machine.handle_disconnect(now, id);
            }
            None => {}
        }
    }
}
