//! Runs a [`StateMachine`] over WebSockets. No other machine can be attempted, so none of them ever times out.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures_lite::future::or;
use superblock_chain::Consensus;
use superblock_client_core::{
    Action, ConnectionId, Input, StateMachine, TrafficBudget,
    sync::{
        CLOCK_POLL_INTERVAL, Candidate, CandidateList, ConnectionFailure, Endpoint, SUSPENSION_THRESHOLD,
        StoredChain, SyncMachine, SyncOptions,
    },
    wallet::{Carrier, Flag, NetworkFailure, NetworkMonitor, Session, draw_seed},
};
use superblock_net::transport::{ByteCounter, ClientConnection, TransportError};
use superblock_wire::{EntryAddress, PeerAddress, Roles};

use crate::{
    host::{get_time, get_unix_time, is_offline, sleep},
    socket::SocketStream,
};

/// A browser without a network can still reach an entry on its own machine.
const OFFLINE_DIAGNOSIS_DELAY: Duration = Duration::from_secs(5);

/// An [`Input`] that owns its bytes.
enum Event {
    Message(ConnectionId, Vec<u8>),
    Other(Input<'static>),
}

pub(crate) struct WebSession {
    consensus: Consensus,
    /// The machines of each candidate.
    nodes: Vec<Vec<EntryAddress>>,
    /// The indexes in `nodes` of the peers, the monitors and the WebSocket entries.
    role_indexes: [Range<usize>; 3],
    budget: TrafficBudget,
    connections: VecDeque<(ConnectionId, ClientConnection<SocketStream>)>,
    events: VecDeque<Event>,
    counter: ByteCounter,
    monitor: WebMonitor,
    has_been_suspended: bool,
}

impl WebSession {
    pub(crate) fn new(
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> Self {
        let convert =
            |addresses: &[PeerAddress]| Vec::from_iter(addresses.iter().cloned().map(EntryAddress::from));
        let entries = roles.entries.iter().filter(|entry| entry.websocket.is_some()).cloned().collect();
        let mut nodes = Vec::new();
        let role_indexes = [convert(peers), convert(&roles.monitors), entries].map(|addresses| {
            let first_index = nodes.len();
            addresses.into_iter().for_each(|address| _ = add_machine(&mut nodes, first_index, address));
            first_index..nodes.len()
        });
        Self {
            consensus: consensus.clone(),
            nodes,
            role_indexes,
            budget,
            connections: VecDeque::new(),
            events: VecDeque::new(),
            counter: ByteCounter::default(),
            monitor: WebMonitor::default(),
            has_been_suspended: false,
        }
    }

    fn perform_action(&mut self, action: Action) {
        match action {
            Action::SendDatagram { endpoint, .. } => self
                .events
                .extend([Input::NoAddress(endpoint), Input::UnsentDatagram(endpoint)].map(Event::Other)),
            Action::Connect { connection } => {
                let address = &self.nodes[connection.endpoint.peer][connection.endpoint.replica];
                if address.websocket.is_some() {
                    let stream = Box::pin(SocketStream::connect(address.format_endpoint()));
                    let (genesis_hash, counter) = (self.consensus.genesis().hash, self.counter.clone());
                    self.connections.push_back((
                        connection,
                        ClientConnection::new(stream, genesis_hash, address.node.key, counter),
                    ));
                } else {
                    let (failure, cause) = (
                        ConnectionFailure::Local,
                        "no entry has relayed its claim, and it has no WebSocket".to_owned(),
                    );
                    let inputs = [
                        Input::NoAddress(connection.endpoint),
                        Input::Disconnect { connection, failure, cause },
                    ];
                    self.events.extend(inputs.map(Event::Other));
                }
            }
            Action::Send { connection, request } => {
                if let Some((_, open)) = self.connections.iter_mut().find(|(id, _)| *id == connection) {
                    open.queue_request(request);
                }
            }
            Action::Close { connection } => self.connections.retain(|(id, _)| *id != connection),
        }
    }

    /// Polls the connections in turn, and reads at most one message, because handling it can change the read limits.
    fn poll_event(&mut self, context: &mut Context<'_>, machine: &impl StateMachine) -> Poll<Event> {
        for _ in 0..self.connections.len() {
            let Some((id, mut connection)) = self.connections.pop_front_if(|_| self.events.is_empty()) else {
                break;
            };
            let old_count = self.counter.received_byte_count();
            let poll = connection.poll_message(context, machine.get_read_limit(id));
            if let byte_count @ 1.. = (self.counter.received_byte_count() - old_count) as usize {
                self.events.push_back(Event::Other(Input::Bytes { connection: Some(id), byte_count }));
            }
            match poll {
                Poll::Ready(Ok(None)) => self.events.push_back(Event::Other(Input::Connected(id))),
                Poll::Ready(Ok(Some(message))) => {
                    self.monitor.record_answer();
                    self.events.push_back(Event::Message(id, message));
                }
                Poll::Ready(Err(error)) => {
                    let (failure, cause) = (classify_error(&error), error.to_string());
                    self.events.push_back(Event::Other(Input::Disconnect { connection: id, failure, cause }));
                    continue;
                }
                Poll::Pending => {}
            }
            self.connections.push_back((id, connection));
        }
        self.events.pop_front().map_or(Poll::Pending, Poll::Ready)
    }
}

/// Adds `address` to the candidate with its key from `first_index` on, or to a new one.
fn add_machine(nodes: &mut Vec<Vec<EntryAddress>>, first_index: usize, address: EntryAddress) -> Endpoint {
    let peer = (first_index..nodes.len()).find(|peer| nodes[*peer][0].node.key == address.node.key);
    let peer = peer.unwrap_or(nodes.len());
    nodes.resize(nodes.len().max(peer + 1), Vec::new());
    nodes[peer].push(address);
    Endpoint { peer, replica: nodes[peer].len() - 1 }
}

fn classify_error(error: &TransportError) -> ConnectionFailure {
    match error {
        TransportError::Io(error) if error.kind() == io::ErrorKind::HostUnreachable => {
            ConnectionFailure::Unreachable
        }
        TransportError::MessageTooLong { .. } | TransportError::Authentication => ConnectionFailure::Corrupt,
        _ => ConnectionFailure::Reset,
    }
}

impl Session for WebSession {
    type Monitor = WebMonitor;

    fn list_candidates(&self) -> Vec<Candidate> {
        let create_candidate = |machines: &Vec<EntryAddress>| Candidate {
            key: machines[0].node.key,
            signing_key: machines.iter().find_map(|machine| machine.node.signing_key),
            replica_count: machines.len(),
            is_remembered: false,
        };
        self.nodes.iter().map(create_candidate).collect()
    }

    fn build_candidate_list(&self) -> CandidateList {
        let candidates = self.list_candidates();
        let [peers, monitors, websocket_entries] =
            self.role_indexes.clone().map(|indexes| candidates[indexes].to_vec());
        CandidateList { peers, monitors, websocket_entries, ..CandidateList::default() }
    }

    fn get_address(&self, endpoint: Endpoint) -> &PeerAddress {
        &self.nodes[endpoint.peer][endpoint.replica].node
    }

    fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        add_machine(&mut self.nodes, 0, address.clone().into())
    }

    fn get_budget(&self) -> &TrafficBudget {
        &self.budget
    }

    fn count_bytes(&self) -> u64 {
        self.counter.count_bytes()
    }

    fn get_stream_carrier(&self) -> Carrier {
        Carrier::WebSocket
    }

    fn create_sync(
        &self,
        options: SyncOptions,
        list: CandidateList,
        stored: Option<StoredChain>,
    ) -> SyncMachine {
        let (consensus, budget) = (self.consensus.clone(), self.budget.clone_at(get_time()));
        SyncMachine::new(consensus, options, list, stored, get_unix_time(), draw_seed(), budget)
    }

    /// A frozen tab runs its timers late. The machine counts none of that time against a node.
    async fn run_machine<M: StateMachine>(&mut self, mut machine: M, interruption: &Flag) -> M::Outcome {
        let (start, mut interruption) = (get_time(), Some(interruption));
        loop {
            while let Some(action) = machine.poll_action() {
                self.perform_action(action);
            }
            if let Some(outcome) = machine.poll_outcome() {
                self.connections.clear();
                self.events.clear();
                return outcome;
            }
            let now = get_time() - start;
            let wake_time = machine.poll_timeout().max(now);
            let interrupt = async {
                match interruption {
                    Some(flag) => flag.wait_until_set().await,
                    None => std::future::pending().await,
                }
                interruption = None;
                Event::Other(Input::Interruption)
            };
            let expire = async {
                sleep(wake_time - now).await;
                Event::Other(Input::Timeout)
            };
            let event =
                or(interrupt, or(poll_fn(|context| self.poll_event(context, &machine)), expire)).await;
            let now = get_time() - start;
            self.has_been_suspended |= now.saturating_sub(machine.poll_timeout()) > SUSPENSION_THRESHOLD;
            match event {
                Event::Message(connection, bytes) => {
                    machine.handle_input(now, Input::Message(connection, &bytes))
                }
                Event::Other(input) => machine.handle_input(now, input),
            }
        }
    }

    fn has_been_suspended(&self) -> bool {
        self.has_been_suspended
    }

    fn create_monitor(&self) -> WebMonitor {
        self.monitor.clone()
    }
}

/// Holds whether an entry has answered. A page learns no other cause of a failure than `navigator.onLine`.
#[derive(Clone, Default)]
pub(crate) struct WebMonitor(Arc<AtomicBool>);

impl NetworkMonitor for WebMonitor {
    fn record_answer(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    fn has_answer(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    fn diagnose_network(&self, _: Duration) -> Option<NetworkFailure> {
        (!self.has_answer())
            .then(|| if is_offline() { NetworkFailure::NoNetwork } else { NetworkFailure::NoEntry })
    }

    fn diagnose_early(&self, duration: Duration) -> Option<NetworkFailure> {
        self.diagnose_network(duration).filter(|_| is_offline() && duration >= OFFLINE_DIAGNOSIS_DELAY)
    }

    async fn wait_for_failure(&self) {
        let start = get_time();
        while self.diagnose_early(get_time() - start).is_none() {
            sleep(CLOCK_POLL_INTERVAL).await;
        }
    }
}
