//! The sockets of one sync, and the actions on them.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    net::SocketAddr,
    task::Context,
};

use superblock_chain::Consensus;
use superblock_client_core::{
    TrafficBudget,
    sync::{Action, ConnectionFailure, ConnectionId, Endpoint, Input},
};
use superblock_net::{
    dial::DEFAULT_ROUTE_ADDRESSES,
    transport::{ByteCounter, ClientConnection, TransportError},
};
use superblock_wire::{Host, PeerAddress, Roles};
use tokio::sync::watch;

use super::{
    diagnosis::{Contact, ContactLog},
    dial,
    directory::{Directory, Dispatch, LookupResult},
    failures::{AcceptedTargets, classify_error, classify_host, is_unreachable},
    foreign_bytes::ForeignByteCounter,
    proxy_probe::ProxyMonitor,
    routes::{Route, RouteMonitor},
};
use crate::{Environment, Stream, datagram_socket::DatagramSocket};

/// The sockets that the current pass has not emptied yet.
#[derive(Default)]
pub(super) struct ReadPass {
    pub(super) remaining_datagram_count: usize,
    pub(super) connections: VecDeque<ConnectionId>,
    /// The connections that have lost their route. The next pass reads what they have received, and then fails them.
    /// This one cannot: after a suspension, the runtime may not have seen yet that a socket is readable.
    pub(super) interrupted_connections: Vec<ConnectionId>,
    /// The `interrupted_connections` of the previous pass.
    pub(super) failing_connections: Vec<ConnectionId>,
    /// The value of the last [`Input::ReadPass`].
    pub(super) has_backlog: bool,
    /// Whether a due timeout precedes the next pass.
    pub(super) allows_timeout: bool,
}

/// An [`Input`] that owns its bytes.
pub(super) enum Event {
    Datagram(Vec<u8>),
    Message(ConnectionId, Vec<u8>),
    Other(Input<'static>),
}

/// The sockets and resolved addresses of one sync, and of the queries that follow it.
pub struct Session {
    pub(super) consensus: Consensus,
    pub(super) environment: Environment,
    pub(super) directory: Directory,
    /// The indexes in `directory` of the monitors, the entries and the WebSocket entries.
    pub(super) role_indexes: [std::ops::Range<usize>; 3],
    /// Created by the first datagram.
    pub(super) datagram_socket: Option<Box<dyn DatagramSocket>>,
    pub(super) connections: Vec<(ConnectionId, ClientConnection<Box<dyn Stream>>)>,
    /// The routes on which the connections depend, as they were at their connects.
    connection_routes: Vec<(ConnectionId, Route)>,
    pub(super) routes: RouteMonitor,
    pub(super) proxy: ProxyMonitor,
    foreign_bytes: ForeignByteCounter,
    pub(super) accepted: AcceptedTargets,
    pub(super) events: VecDeque<Event>,
    pub(super) read_pass: ReadPass,
    pub(super) has_received_datagram: bool,
    pub(super) stream_counter: ByteCounter,
    /// The bytes of `stream_counter` that an [`Input::Bytes`] has reported.
    pub(super) reported_byte_count: u64,
    pub(super) datagram_byte_count: u64,
    pub(super) contact_log: watch::Sender<ContactLog>,
    /// Drawn by the first connect.
    proxy_password: Option<u128>,
    /// A call with several sessions gives all of them its own.
    pub(super) budget: TrafficBudget,
    /// Whether the process was suspended during a machine. Its outcome does not tell that from an interruption.
    pub(super) has_been_suspended: bool,
}

impl Session {
    /// Prepares to contact `peers`, which the caller has shuffled. A repeated key is a replica, so a
    /// peer's index is its position among the distinct keys.
    pub fn new(consensus: &Consensus, peers: &[PeerAddress], environment: Environment) -> Self {
        Self {
            consensus: consensus.clone(),
            directory: Directory::new(peers, environment.is_direct().then(|| environment.resolver.clone())),
            routes: environment
                .route_lookup
                .clone()
                .map_or_else(RouteMonitor::default, RouteMonitor::with_lookup),
            role_indexes: Default::default(),
            environment,
            datagram_socket: None,
            connections: Vec::new(),
            connection_routes: Vec::new(),
            proxy: ProxyMonitor::default(),
            foreign_bytes: ForeignByteCounter::default(),
            accepted: AcceptedTargets::default(),
            events: VecDeque::new(),
            read_pass: ReadPass::default(),
            has_received_datagram: false,
            stream_counter: ByteCounter::default(),
            reported_byte_count: 0,
            datagram_byte_count: 0,
            contact_log: watch::Sender::default(),
            proxy_password: None,
            budget: TrafficBudget::default(),
            has_been_suspended: false,
        }
    }

    /// Lets a new session share the `budget` and the tickets of its call.
    pub fn with_budget(self, budget: TrafficBudget) -> Self {
        budget.tickets.renumber_replicas();
        Self { budget, ..self }
    }

    /// Adds the monitors and entries of the list to a new session.
    pub fn with_roles(mut self, roles: &Roles) -> Self {
        let (websocket_entries, entries) =
            roles.entries.iter().cloned().partition(|entry| entry.websocket.is_some());
        let monitors = Vec::from_iter(roles.monitors.iter().cloned().map(Into::into));
        self.role_indexes =
            [monitors, entries, websocket_entries].map(|addresses| self.directory.add_role(addresses));
        self
    }

    pub(super) fn has_proxy(&self) -> bool {
        self.environment.socks5_proxy.is_some()
    }

    /// An action whose endpoint is being resolved is performed after that.
    pub(super) fn perform_action(&mut self, action: Action) {
        let action = match self.directory.dispatch_action(action, &self.routes.has_route) {
            Dispatch::Ready(action) => action,
            Dispatch::Deferred => return,
            Dispatch::NoAddress(action, cause) => return self.drop_action(action, cause),
        };
        match action {
            Action::SendDatagram { endpoint, datagram } => {
                self.datagram_socket =
                    self.datagram_socket.take().or_else(|| self.environment.open_datagram_socket());
                self.record_routes(endpoint);
                let target = self.directory.get_target(endpoint);
                match self.datagram_socket.as_mut().map(|socket| socket.send_datagram(target, &datagram)) {
                    Some(Ok(())) => {
                        self.datagram_byte_count += datagram.len() as u64;
                        self.accepted.datagram_endpoints.insert(endpoint);
                        if self.accepted.denied_endpoints.remove(&endpoint) {
                            self.fail_connects(endpoint);
                        }
                    }
                    Some(Err(error))
                        if self.accepted.is_datagram_error_local(endpoint, &error)
                            || self.is_new_denial(endpoint, &error, &self.accepted.datagram_endpoints)
                            || self.is_interrupted(endpoint) =>
                    {
                        self.accepted.denied_endpoints.insert(endpoint);
                        self.events.push_back(Event::Other(Input::UnsentDatagram(endpoint)))
                    }
                    _ => self.events.push_back(Event::Other(Input::DatagramError(endpoint))),
                }
            }
            Action::Connect { connection } => {
                self.contact_log
                    .send_modify(|log| log.record_contact(connection.endpoint.peer, Contact::Pending));
                self.connection_routes
                    .retain(|(id, _)| self.connections.iter().any(|(other, _)| id == other));
                for address in self.record_routes(connection.endpoint) {
                    self.connection_routes
                        .extend(self.routes.find_route(address).map(|route| (connection, route)));
                }
                let target = self.directory.get_target(connection.endpoint);
                let proxy_password = *self.proxy_password.get_or_insert_with(dial::draw_proxy_password);
                let address = self.directory.find_resolved_address(connection.endpoint);
                let stream = dial::open_stream(&self.environment, target, address, proxy_password);
                let stream = dial::add_websocket(stream, self.directory.find_websocket(connection.endpoint));
                let (genesis_hash, counter) = (self.consensus.genesis().hash, self.stream_counter.clone());
                self.connections
                    .push((connection, ClientConnection::new(stream, genesis_hash, target.key, counter)));
            }
            Action::Send { connection, request } => {
                if let Some((_, open)) = self.connections.iter_mut().find(|(id, _)| *id == connection) {
                    open.queue_request(request);
                }
            }
            Action::Close { connection } => self.connections.retain(|(id, _)| *id != connection),
        }
    }

    /// Records and returns the addresses without whose routes `endpoint` would be unreachable.
    fn record_routes(&mut self, endpoint: Endpoint) -> Vec<SocketAddr> {
        let target = self.directory.get_target(endpoint).to_socket_address();
        let default_routes = DEFAULT_ROUTE_ADDRESSES.into_iter().filter(|_| self.has_proxy());
        let addresses = Vec::from_iter(default_routes.chain(self.environment.socks5_proxy).chain(target));
        addresses.iter().for_each(|address| self.routes.record_address(*address));
        addresses
    }

    fn is_interrupted(&self, endpoint: Endpoint) -> bool {
        self.routes.is_interrupted(self.directory.find_resolved_address(endpoint))
    }

    /// The counters say nothing about a loopback path, or about one that the environment replaces.
    fn report_foreign_bytes(&mut self) {
        if self.environment.is_direct()
            && self.environment.route_lookup.is_none()
            && self.routes.has_remote_address()
        {
            let own_byte_count = self.datagram_byte_count + self.stream_counter.received_byte_count();
            let byte_count = self.foreign_bytes.read_new_bytes(own_byte_count);
            self.events.extend((byte_count > 0).then_some(Event::Other(Input::ForeignBytes(byte_count))));
        }
    }

    /// If a check is due, prefetches names, adds the machines that have gained a route, and returns the interrupted connections.
    pub(super) fn check_routes(&mut self) -> Vec<ConnectionId> {
        if !self.routes.start_check(self.environment.clock.get_elapsed_time()) {
            return Vec::new();
        }
        self.report_foreign_bytes();
        self.directory.prefetch_names(self.role_indexes[0].start, &self.routes.has_route);
        self.directory.resolve_routed_addresses(&self.routes.has_route);
        for peer in self.directory.add_routed_addresses(&self.routes.has_route) {
            let count = self.directory.count_replicas(peer);
            self.events.push_back(Event::Other(Input::ReplicaCount { peer, count }));
        }
        let is_interrupted = |id: &ConnectionId| {
            let mut routes = self.connection_routes.iter().filter(|(other, _)| id == other);
            self.is_interrupted(id.endpoint)
                || routes.any(|(_, route)| self.routes.has_source_changed(*route))
        };
        self.connections.iter().map(|(id, _)| *id).filter(is_interrupted).collect()
    }

    /// Reports the connections whose requests the proxy may hold back. Before the first answer, the call may refuse early.
    pub(super) fn check_proxy(&mut self, context: &mut Context<'_>) {
        let is_monitored = self.environment.dialer.is_none() && self.has_answer();
        let Some(proxy) = self.environment.socks5_proxy.filter(|_| is_monitored) else { return };
        if self.proxy.poll_hang(context, proxy, self.environment.clock.get_elapsed_time()) {
            self.events
                .extend(self.connections.iter().map(|(id, _)| Event::Other(Input::UnsentRequest(*id))));
        }
    }

    /// Returns whether `error` denies a packet to `endpoint` although the same carrier has reached `accepted_endpoints` of its
    /// address class. That denial may have begun during the sync. A WebSocket entry shows nothing: a firewall can permit only its port.
    fn is_new_denial(
        &self,
        endpoint: Endpoint,
        error: &io::Error,
        accepted_endpoints: &BTreeSet<Endpoint>,
    ) -> bool {
        let classify_endpoint = |endpoint| classify_host(&self.directory.get_target(endpoint).host);
        error.kind() == io::ErrorKind::PermissionDenied
            && accepted_endpoints.iter().any(|other| {
                self.directory.find_websocket(*other).is_none()
                    && classify_endpoint(*other) == classify_endpoint(endpoint)
            })
    }

    fn has_answer(&self) -> bool {
        self.has_received_datagram || self.contact_log.borrow().has_answer
    }

    /// Records `error`, and returns whether it is a failure of the device or of its proxy. A sync that has never had a proxy may
    /// refuse early: its verifier discards the timeouts before the first answer.
    fn record_connection_error(&mut self, endpoint: Endpoint, error: &io::Error) -> bool {
        let is_proxy_lost = self.has_answer()
            && self.has_proxy()
            && is_unreachable(error)
            && error.kind() != io::ErrorKind::HostUnreachable;
        self.accepted.record_connection_error(endpoint, error)
            || is_proxy_lost
            || self.is_interrupted(endpoint)
            || self.is_new_denial(endpoint, error, &self.accepted.connect_endpoints)
    }

    pub(super) fn fail_connection(
        &mut self,
        connection: ConnectionId,
        error: &TransportError,
        cause: String,
    ) {
        let failure = match error {
            TransportError::Io(error) if error.kind() == io::ErrorKind::NotFound => {
                self.events.push_back(Event::Other(Input::NoAddress(connection.endpoint)));
                ConnectionFailure::Local
            }
            TransportError::Io(error) if self.record_connection_error(connection.endpoint, error) => {
                ConnectionFailure::Local
            }
            _ => classify_error(error),
        };
        self.connections.retain(|(id, _)| *id != connection);
        self.events.push_back(Event::Other(Input::Disconnect { connection, failure, cause }));
    }

    /// Fails the pending connects to `endpoint`. After a denial, their next SYN can be later than a window.
    fn fail_connects(&mut self, endpoint: Endpoint) {
        let connects =
            self.connections.iter().filter(|(id, open)| id.endpoint == endpoint && open.is_dialing());
        for id in Vec::from_iter(connects.map(|(id, _)| *id)) {
            let error = io::Error::from(io::ErrorKind::NetworkDown).into();
            self.fail_connection(id, &error, "the device has denied packets to this machine".to_owned());
        }
    }

    /// Reports that `action` was not performed, because its machine has no address.
    fn drop_action(&mut self, action: Action, cause: String) {
        match action {
            Action::SendDatagram { endpoint, .. } => self
                .events
                .extend([Input::NoAddress(endpoint), Input::UnsentDatagram(endpoint)].map(Event::Other)),
            Action::Connect { connection } => {
                self.contact_log
                    .send_modify(|log| log.record_contact(connection.endpoint.peer, Contact::Unreachable));
                self.fail_connection(connection, &io::Error::from(io::ErrorKind::NotFound).into(), cause);
            }
            Action::Send { .. } | Action::Close { .. } => {}
        }
    }

    pub(super) fn finish_lookup(
        &mut self,
        LookupResult { endpoint, is_reported, has_new_machine, actions }: LookupResult,
    ) {
        if is_reported && self.directory.find_resolved_address(endpoint).is_some() {
            self.events.push_back(Event::Other(Input::Lookup { endpoint, is_pending: false }));
        }
        if has_new_machine && matches!(self.directory.get_listed_address(endpoint).host, Host::Name(_)) {
            let (peer, count) = (endpoint.peer, self.directory.count_replicas(endpoint.peer));
            self.events.push_back(Event::Other(Input::ReplicaCount { peer, count }));
        }
        actions.into_iter().for_each(|action| self.perform_action(action));
    }
}
