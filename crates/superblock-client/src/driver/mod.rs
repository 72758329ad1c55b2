//! Runs a [`SyncMachine`] over real connections.
//!
//! A [`Session`] spawns no task and touches no file, so thousands can run concurrently. Dropping it
//! closes its connections.

mod admission;
mod connection;
mod connector;
mod datagram;
mod dial;
mod query;
mod reply;
mod stall;
pub mod timing;

use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::pin,
    task::{Context, Poll},
    time::Duration,
};

pub use datagram::exchange_udp;
pub use dial::dial_tcp;
pub(crate) use query::QueryCounts;
pub use reply::Reply;
use superblock_chain::Consensus;
use superblock_wire::{
    PeerAddress, Request, encode,
    transport::{ByteCounter, TransportError},
};

use tokio::time::Instant;

use self::{
    admission::{Prober, Start},
    connection::{Message, PeerConnection},
    connector::{Connector, PendingStream, TransportResult},
    stall::StallFilter,
    timing::{FALLBACK_DELAY, PROCESSING_ALLOWANCE},
};
use crate::{
    DatagramExchange, Environment,
    decision::{
        Action, ConnectionId, PeerOutcome, SUSPENSION_THRESHOLD, StoredChain, SyncMachine, SyncOptions,
        SyncOutcome, UndecidedReason,
    },
};

/// The runtime's timers stop while a phone is suspended, so the clock is read at least this often.
pub(crate) const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The connections of one sync, and of the queries that follow it.
pub struct Session<'a> {
    consensus: &'a Consensus,
    candidates: &'a [PeerAddress],
    connector: Connector,
    /// `None` if every claim comes over TCP.
    datagram_exchange: Option<DatagramExchange>,
    fallback_time: Instant,
    /// A stream that opens before its peer is asked anything, with the index of that peer.
    early_stream: Option<(usize, PendingStream)>,
    connections: Vec<PeerConnection>,
    closed_byte_count: u64,
    probe_counter: ByteCounter,
}

/// What the connections delivered in one wait.
struct Input {
    byte_count: usize,
    message: Option<(ConnectionId, TransportResult<Message>)>,
}

/// Adds each silent peer's last transport error, which the state machine does not see, to its cause.
fn append_errors(outcome: &mut SyncOutcome, last_errors: &BTreeMap<usize, TransportError>) {
    for report in outcome.peers.iter_mut().filter(|report| report.outcome == PeerOutcome::Silent) {
        if let Some((cause, error)) = report.cause.as_mut().zip(last_errors.get(&report.peer)) {
            *cause = format!("{cause}; last error: {error}");
        }
    }
}

impl<'a> Session<'a> {
    /// Prepares a sync that contacts `candidates` in order. The caller has shuffled them.
    pub fn new(consensus: &'a Consensus, candidates: &'a [PeerAddress], environment: Environment) -> Self {
        let datagram_exchange = environment.find_datagram_exchange();
        let connector = Connector { environment, genesis_hash: consensus.genesis().hash };
        Self {
            consensus,
            candidates,
            connector,
            datagram_exchange,
            fallback_time: Instant::now(),
            early_stream: None,
            connections: Vec::new(),
            closed_byte_count: 0,
            probe_counter: ByteCounter::default(),
        }
    }

    /// Makes every claim come over TCP, and skips the admission.
    pub fn disable_datagrams(&mut self) {
        self.datagram_exchange = None;
    }

    /// Runs one sync and calls `on_reply` with each authenticated message, before it is verified.
    /// The connections that owe no response stay open until the session is dropped.
    pub async fn run_sync(
        &mut self,
        options: SyncOptions,
        stored: Option<StoredChain>,
        on_reply: impl FnMut(Reply<'_>),
    ) -> SyncOutcome {
        let clock = self.connector.environment.clock.clone();
        let (start, mut round_trip_count) = (clock.get_elapsed_time(), 0);
        let runtime_start = Instant::now();
        self.close_connections(|_| true);
        let is_admitted = self.prepare_early_stream(&options, stored.is_some(), &mut round_trip_count).await;
        let elapsed = clock.get_elapsed_time().saturating_sub(start);
        // The runtime's clock stops while the phone is suspended, but not while only the process is.
        let reason = if elapsed > runtime_start.elapsed().min(options.deadline) + SUSPENSION_THRESHOLD {
            UndecidedReason::Suspended
        } else if !is_admitted {
            UndecidedReason::Overloaded
        } else if elapsed >= options.deadline {
            UndecidedReason::Deadline
        } else {
            let options = SyncOptions {
                deadline: options.deadline - elapsed,
                early_peer: self.early_stream.as_ref().map(|(peer, _)| *peer),
                datagram_allowance: self
                    .datagram_exchange
                    .as_ref()
                    .map_or(Duration::ZERO, |_| FALLBACK_DELAY + PROCESSING_ALLOWANCE),
                ..options
            };
            let outcome = self.run_machine(options, stored, on_reply).await;
            return SyncOutcome { round_trip_count: round_trip_count + outcome.round_trip_count, ..outcome };
        };
        SyncOutcome { result: Err(reason), peers: Vec::new(), header_count: 0, round_trip_count }
    }

    /// Chooses the peer that will probably send the headers. A returning phone's claims take one
    /// round trip less than its update, and it spends that one on the admission. Returns false if
    /// the sync is not admitted.
    async fn prepare_early_stream(
        &mut self,
        options: &SyncOptions,
        is_returning: bool,
        round_trip_count: &mut usize,
    ) -> bool {
        let peers = &self.candidates[..self.candidates.len().min(options.peer_count)];
        let Some(exchange) = self.datagram_exchange.as_ref().filter(|_| !peers.is_empty()) else {
            return true;
        };
        let (connector, deadline, counter) = (&self.connector, options.deadline, &self.probe_counter);
        let start;
        (start, *round_trip_count) = if is_returning {
            Prober { connector, exchange, peers, deadline, counter }.wait_for_admission().await
        } else {
            (Start::Admitted(0, connector.prepare_stream(&peers[0])), 0)
        };
        match start {
            Start::Admitted(peer, stream) => self.early_stream = Some((peer, stream)),
            Start::WithoutDatagrams => self.disable_datagrams(),
            Start::Refused => return false,
        }
        true
    }

    async fn run_machine(
        &mut self,
        options: SyncOptions,
        stored: Option<StoredChain>,
        mut on_reply: impl FnMut(Reply<'_>),
    ) -> SyncOutcome {
        self.fallback_time = Instant::now() + FALLBACK_DELAY;
        let clock = self.connector.environment.clock.clone();
        let start = clock.get_elapsed_time();
        let mut stall_filter = StallFilter::new(options.deadline);
        let (consensus, candidate_count) = (self.consensus.clone(), self.candidates.len());
        let mut machine = SyncMachine::new(
            consensus,
            options,
            candidate_count,
            stored,
            clock.get_unix_time(),
            rand::random(),
        );
        let (mut now, mut last_errors) = (Duration::ZERO, BTreeMap::new());
        loop {
            while let Some(action) = machine.poll_action() {
                self.perform_action(action, &machine);
            }
            if let Some(mut outcome) = machine.poll_outcome() {
                append_errors(&mut outcome, &last_errors);
                self.close_connections(|id| machine.get_read_limit(id) > 0);
                return outcome;
            }
            let wait = machine.poll_timeout().saturating_sub(now).min(CLOCK_POLL_INTERVAL);
            let input = self.wait_for_input(wait, |id| machine.get_read_limit(id)).await;
            now = stall_filter.convert_time(clock.get_elapsed_time().saturating_sub(start), now + wait);
            if input.byte_count > 0 {
                machine.handle_bytes(now, input.byte_count);
            }
            match input.message {
                Some((connection, Ok(Message { bytes, is_datagram }))) => {
                    on_reply(Reply { connection, message: &bytes });
                    if is_datagram {
                        machine.handle_datagram(now, connection, &bytes);
                    } else {
                        machine.handle_message(now, connection, &bytes);
                    }
                }
                Some((id, Err(TransportError::MessageTooLong { .. }))) => {
                    machine.handle_oversized_message(now, id)
                }
                Some((id, Err(error))) => {
                    last_errors.insert(id.peer, error);
                    machine.handle_disconnect(now, id);
                }
                None if now >= machine.poll_timeout() => machine.handle_timeout(now),
                None => {}
            }
        }
    }

    /// Returns the bytes sent and received on all connections so far, handshakes included.
    pub fn count_bytes(&self) -> u64 {
        self.closed_byte_count
            + self.probe_counter.count_bytes()
            + self.connections.iter().map(PeerConnection::count_bytes).sum::<u64>()
    }

    fn perform_action(&mut self, action: Action, machine: &SyncMachine) {
        match action {
            Action::Connect { connection, request, .. } => {
                self.open_connection(connection, request, machine.get_read_limit(connection));
            }
            Action::Send { connection, request } => self.send_request(connection, request),
            Action::PrepareStream { connection } => self
                .connections
                .iter_mut()
                .filter(|open| open.id == connection)
                .for_each(PeerConnection::prepare_stream),
            Action::Close { connection } => self.close_connections(|id| id == connection),
        }
    }

    /// Only a peer's first claim is asked for by datagram: a reconnect is for further requests.
    fn open_connection(&mut self, id: ConnectionId, request: Vec<u8>, read_limit: usize) {
        let is_first_claim = id.generation == 1 && request == encode(&Request::Claim);
        let exchange = self
            .datagram_exchange
            .clone()
            .filter(|_| is_first_claim && Instant::now() < self.fallback_time)
            .map(|exchange| (exchange, self.fallback_time));
        let stream = self.early_stream.take_if(|(peer, _)| *peer == id.peer).map(|(_, stream)| stream);
        let address = &self.candidates[id.peer];
        self.connections.push(PeerConnection::open(
            id,
            &self.connector,
            address,
            request,
            read_limit,
            stream,
            exchange,
        ));
    }

    fn send_request(&mut self, id: ConnectionId, request: Vec<u8>) {
        if let Some(connection) = self.connections.iter_mut().find(|connection| connection.id == id) {
            connection.queue_request(request);
        }
    }

    fn close_connections(&mut self, is_selected: impl Fn(ConnectionId) -> bool) {
        self.close_connections_where(|connection| is_selected(connection.id));
    }

    fn close_connections_where(&mut self, is_selected: impl Fn(&PeerConnection) -> bool) {
        let closed = self.connections.extract_if(.., |connection| is_selected(connection));
        self.closed_byte_count += closed.map(|connection| connection.count_bytes()).sum::<u64>();
    }

    /// Waits at most `timeout` for bytes, a message or a failure. A failed connection is closed.
    async fn wait_for_input(
        &mut self,
        timeout: Duration,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Input {
        let mut timer = pin!(tokio::time::sleep(timeout));
        let input = poll_fn(|context| {
            let input = self.poll_connections(context, &get_read_limit);
            let has_input = input.byte_count > 0 || input.message.is_some();
            if has_input || timer.as_mut().poll(context).is_ready() {
                Poll::Ready(input)
            } else {
                Poll::Pending
            }
        })
        .await;
        if let Some((failed_id, Err(_))) = input.message {
            self.close_connections(|id| id == failed_id);
        }
        input
    }

    /// Returns at most one message, because handling it can change the read limits.
    fn poll_connections(
        &mut self,
        context: &mut Context<'_>,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Input {
        let mut byte_count = 0;
        let message = self.connections.iter_mut().find_map(|connection| {
            let poll = connection.poll_message(context, get_read_limit(connection.id));
            byte_count += connection.take_new_byte_count();
            if let Poll::Ready(result) = poll { Some((connection.id, result)) } else { None }
        });
        Input { byte_count, message }
    }
}
