//! Runs a [`StateMachine`] over sockets. All policy is in the machine.
//!
//! A [`Session`] spawns no task and touches no file, so thousands can run concurrently. Dropping it
//! closes its sockets.

mod connection;
mod datagram;
mod diagnosis;
mod dial;
mod directory;
mod portal_probe;
mod read_pass;

use std::{collections::VecDeque, io, time::Duration};

pub use datagram::{DatagramSocket, UdpSockets};
pub use diagnosis::NetworkFailure;
pub(crate) use diagnosis::NetworkMonitor;
pub use dial::dial_tcp;
use superblock_chain::Consensus;
use superblock_wire::{
    PeerAddress,
    dial::is_resource_exhaustion,
    transport::{ByteCounter, TransportError},
};
use tokio::sync::watch;

use self::{
    connection::PeerConnection,
    diagnosis::{Contact, ContactLog},
    directory::{Directory, LookupResult},
    read_pass::ReadPass,
};
use crate::{
    Environment,
    environment::draw_seed,
    sync::{
        Action, Candidate, ConnectionFailure, ConnectionId, Endpoint, Input, StateMachine, StoredChain,
        SyncMachine, SyncOptions, SyncOutcome,
    },
};

/// An [`Input`] that owns its bytes.
enum Event {
    Datagram(Vec<u8>),
    Message(ConnectionId, Vec<u8>),
    Other(Input<'static>),
}

/// The sockets and resolved addresses of one sync, and of the queries that follow it.
pub struct Session {
    consensus: Consensus,
    environment: Environment,
    directory: Directory,
    /// Created by the first datagram.
    datagram_socket: Option<Box<dyn DatagramSocket>>,
    connections: Vec<(ConnectionId, PeerConnection)>,
    events: VecDeque<Event>,
    read_pass: ReadPass,
    has_received_datagram: bool,
    stream_counter: ByteCounter,
    /// The bytes of `stream_counter` that an [`Input::Bytes`] has reported.
    reported_byte_count: u64,
    datagram_byte_count: u64,
    contact_log: watch::Sender<ContactLog>,
    /// Drawn by the first connect.
    proxy_password: Option<u128>,
}

impl Session {
    /// Prepares to contact `peers`, which the caller has shuffled. A repeated key is a replica, so a
    /// peer's index is its position among the distinct keys.
    pub fn new(consensus: &Consensus, peers: &[PeerAddress], environment: Environment) -> Self {
        Self {
            consensus: consensus.clone(),
            directory: Directory::new(peers, environment.is_direct().then(|| environment.resolver.clone())),
            environment,
            datagram_socket: None,
            connections: Vec::new(),
            events: VecDeque::new(),
            read_pass: ReadPass::default(),
            has_received_datagram: false,
            stream_counter: ByteCounter::default(),
            reported_byte_count: 0,
            datagram_byte_count: 0,
            contact_log: watch::Sender::default(),
            proxy_password: None,
        }
    }

    /// Returns one candidate per key. None is remembered.
    pub fn list_candidates(&self) -> Vec<Candidate> {
        self.directory.list_candidates()
    }

    /// Returns the address under which `endpoint` was listed.
    pub fn get_address(&self, endpoint: Endpoint) -> &PeerAddress {
        self.directory.get_listed_address(endpoint)
    }

    pub(crate) fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        self.directory.add_address(address)
    }

    /// Returns the bytes sent and received so far, handshakes included.
    pub fn count_bytes(&self) -> u64 {
        self.stream_counter.count_bytes() + self.datagram_byte_count
    }

    /// Returns a session that runs beside this one. The machine of each gets the other's stream bytes as
    /// [`Input::Bytes`] too, so that no peer times out because the other has filled the link.
    pub(crate) fn create_sibling(&self, peers: &[PeerAddress]) -> Self {
        Self {
            stream_counter: self.stream_counter.clone(),
            ..Self::new(&self.consensus, peers, self.environment.clone())
        }
    }

    /// Returns whether a datagram was sent.
    pub(crate) fn has_sent_datagram(&self) -> bool {
        self.datagram_byte_count > 0
    }

    /// Returns a sync of `candidates`, with a seed from the operating system and a transport that the
    /// environment can carry.
    pub fn create_sync(
        &self,
        mut options: SyncOptions,
        candidates: Vec<Candidate>,
        stored: Option<StoredChain>,
    ) -> SyncMachine {
        options.transport = self.environment.select_transport(options.transport);
        let unix_time = self.environment.clock.get_unix_time();
        SyncMachine::new(self.consensus.clone(), options, candidates, stored, unix_time, draw_seed())
    }

    /// Runs one sync of all candidates.
    pub async fn run_sync(
        &mut self,
        options: SyncOptions,
        stored: Option<StoredChain>,
        on_input: impl FnMut(&Input<'_>),
    ) -> SyncOutcome {
        self.run_machine(self.create_sync(options, self.list_candidates(), stored), on_input).await
    }

    /// Runs `machine` until it has an outcome, and then closes its connections. `on_input` sees each
    /// input before the machine does.
    pub async fn run_machine<M: StateMachine>(
        &mut self,
        mut machine: M,
        mut on_input: impl FnMut(&Input<'_>),
    ) -> M::Outcome {
        let (start, mut now) = (self.environment.clock.get_elapsed_time(), Duration::ZERO);
        self.reported_byte_count = self.stream_counter.received_byte_count();
        loop {
            while let Some(action) = machine.poll_action() {
                self.perform_action(action);
            }
            if let Some(outcome) = machine.poll_outcome() {
                self.connections.clear();
                self.events.clear();
                self.read_pass = ReadPass::default();
                self.directory.cancel_lookups();
                return outcome;
            }
            let timeout = machine.poll_timeout().saturating_sub(now);
            let event = self.read_event(timeout, |connection| machine.get_read_limit(connection)).await;
            let bytes;
            let input = match event {
                Event::Datagram(datagram) => {
                    bytes = datagram;
                    Input::Datagram(&bytes)
                }
                Event::Message(connection, message) => {
                    bytes = message;
                    Input::Message(connection, &bytes)
                }
                Event::Other(input) => input,
            };
            on_input(&input);
            now = self.environment.clock.get_elapsed_time().saturating_sub(start);
            machine.handle_input(now, input);
            tokio::task::coop::consume_budget().await;
        }
    }

    /// An action whose endpoint is being resolved is performed after that.
    pub(crate) fn perform_action(&mut self, action: Action) {
        match self.directory.defer_action(action) {
            None => {}
            Some(Action::SendDatagram { endpoint, datagram }) => {
                self.datagram_socket =
                    self.datagram_socket.take().or_else(|| self.environment.open_datagram_socket());
                let target = self.directory.get_target(endpoint);
                match self.datagram_socket.as_mut().map(|socket| socket.send_datagram(target, &datagram)) {
                    Some(Ok(())) => self.datagram_byte_count += datagram.len() as u64,
                    Some(Err(error)) => self.fail_datagram(endpoint, &error),
                    None => self.events.push_back(Event::Other(Input::DatagramError(endpoint))),
                }
            }
            Some(Action::Connect { connection }) => {
                self.contact_log
                    .send_modify(|log| log.record_contact(connection.endpoint.peer, Contact::Pending));
                let target = self.directory.get_target(connection.endpoint);
                let proxy_password = *self.proxy_password.get_or_insert_with(dial::draw_proxy_password);
                let stream = dial::open_stream(&self.environment, target, proxy_password);
                let (genesis_hash, counter) = (self.consensus.genesis().hash, self.stream_counter.clone());
                self.connections
                    .push((connection, PeerConnection::new(stream, genesis_hash, target.key, counter)));
            }
            Some(Action::Send { connection, request }) => {
                if let Some((_, open)) = self.connections.iter_mut().find(|(id, _)| *id == connection) {
                    open.queue_request(request);
                }
            }
            Some(Action::Close { connection }) => self.connections.retain(|(id, _)| *id != connection),
        }
    }

    /// After an answer, a lost network or proxy must not silence the remaining peers. Before one, it silences all alike.
    fn classify_failure(&self, error: &TransportError) -> ConnectionFailure {
        let failure = classify_error(error);
        let TransportError::Io(error) = error else { return failure };
        let is_disconnected = || match self.has_proxy() {
            true => error.kind() == io::ErrorKind::ConnectionRefused,
            false => self.directory.is_offline(),
        };
        let has_answer = self.has_received_datagram || self.contact_log.borrow().has_answer;
        if has_answer && is_disconnected() { ConnectionFailure::Local } else { failure }
    }

    fn fail_connection(&mut self, connection: ConnectionId, error: &TransportError, cause: String) {
        let failure = self.classify_failure(error);
        self.connections.retain(|(id, _)| *id != connection);
        self.events.push_back(Event::Other(Input::Disconnect { connection, failure, cause }));
    }

    fn fail_datagram(&mut self, endpoint: Endpoint, error: &io::Error) {
        self.events.push_back(Event::Other(match is_resource_exhaustion(error) {
            true => Input::UnsentDatagram(endpoint),
            false => Input::DatagramError(endpoint),
        }));
    }

    fn finish_lookup(&mut self, result: LookupResult) {
        let LookupResult { endpoint, is_reported, added_replica_count, actions } = result;
        self.events
            .extend(is_reported.then_some(Event::Other(Input::Lookup { endpoint, is_pending: false })));
        let (peer, count) = (endpoint.peer, self.directory.count_replicas(endpoint.peer));
        let has_more_replicas = added_replica_count.as_ref().is_ok_and(|count| *count > 0);
        self.events.extend(has_more_replicas.then_some(Event::Other(Input::ReplicaCount { peer, count })));
        for action in actions {
            match (&added_replica_count, action) {
                (Ok(_), action) => self.perform_action(action),
                (Err(error), Action::SendDatagram { endpoint, .. }) => self.fail_datagram(endpoint, error),
                (Err(error), Action::Connect { connection }) => {
                    self.contact_log.send_modify(|log| log.record_contact(peer, Contact::Unreachable));
                    self.fail_connection(
                        connection,
                        &io::Error::from(error.kind()).into(),
                        error.to_string(),
                    );
                }
                (Err(_), _) => {}
            }
        }
    }
}

fn classify_error(error: &TransportError) -> ConnectionFailure {
    match error {
        TransportError::Io(error) if is_resource_exhaustion(error) => ConnectionFailure::Local,
        TransportError::Io(error) if is_unreachable(error) => ConnectionFailure::Unreachable,
        TransportError::MessageTooLong { .. } | TransportError::Authentication => ConnectionFailure::Corrupt,
        _ => ConnectionFailure::Reset,
    }
}

/// Returns whether a connect failed with `error` because nothing listens or there is no route.
pub fn is_unreachable(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(
        error.kind(),
        ConnectionRefused | HostUnreachable | NetworkUnreachable | AddrNotAvailable | NotFound
    )
}
