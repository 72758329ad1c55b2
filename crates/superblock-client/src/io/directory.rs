//! Maps each [`Endpoint`] to a machine. A host is resolved when it is first used, so a name that does
//! not resolve delays only its own peer.
//!
//! Actions wait for a machine's first lookup. If that fails, whatever the error is, the machine has no address: its actions
//! are dropped, and repeat the lookup in the background until one succeeds. After a partial lookup it stands for the machines
//! that are still unknown, and the known ones are further replicas.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::{IpAddr, SocketAddr},
    ops::Range,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_client_core::{
    Tickets,
    sync::{Action, Candidate, Endpoint},
};
use superblock_net::dial::{HostAddresses, resolve_routes};
use superblock_wire::{EntryAddress, Host, PeerAddress, WebSocketTarget};
use tokio::time::{Instant, sleep, timeout};

use super::routes::RouteProbe;
use crate::Resolver;

/// A longer lookup has failed. By default, each silent name server takes 5 s.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);
/// The delay before a failed lookup is repeated.
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Once a lookup has taken so long, those of the names that the call may need next start too.
const PREFETCH_DELAY: Duration = Duration::from_millis(400);
/// That applies to so many peers, in the order of the draw, and to so many monitors and entries.
const PREFETCH_NODE_COUNT: usize = 16;
/// A refusal names an unfinished lookup only after this time, and after twice that of the slowest successful one.
const MINIMUM_STALL_DURATION: Duration = Duration::from_secs(2);

type AddressFuture = BoxFuture<'static, io::Result<HostAddresses>>;

struct Replica {
    listed: PeerAddress,
    websocket: Option<WebSocketTarget>,
    /// The listed address with the IP address to use.
    resolved: Option<PeerAddress>,
    /// The addresses of its host that have had no route so far. They include `resolved` if none had one, because this
    /// machine's window may be over when that route appears.
    unrouted_addresses: Vec<SocketAddr>,
    /// The addresses from partial lookups, which are further replicas.
    partial_addresses: Vec<SocketAddr>,
    /// Whether any lookup has started.
    has_lookup: bool,
    /// Its first lookup, if that has started before any action has needed it.
    prefetch: Option<AddressFuture>,
    /// The longest time that one of its lookups has been awaited.
    lookup_duration: Duration,
    /// Why its latest lookup gave no address.
    lookup_error: Option<String>,
}

impl Replica {
    fn new(listed: PeerAddress) -> Self {
        Self {
            listed,
            websocket: None,
            resolved: None,
            unrouted_addresses: Vec::new(),
            partial_addresses: Vec::new(),
            has_lookup: false,
            prefetch: None,
            lookup_duration: Duration::ZERO,
            lookup_error: None,
        }
    }

    /// Returns a machine of the same host at `address`.
    fn create_sibling(&self, address: SocketAddr) -> Self {
        let resolved = PeerAddress { host: Host::Ip(address.ip()), ..self.listed.clone() };
        Self { resolved: Some(resolved), websocket: self.websocket.clone(), ..Self::new(self.listed.clone()) }
    }
}

struct Lookup {
    addresses: AddressFuture,
    start_time: Instant,
    actions: Vec<Action>,
    is_reported: bool,
}

pub(super) struct LookupResult {
    pub(super) endpoint: Endpoint,
    /// Whether the state machine may know that `endpoint` has lacked an address.
    pub(super) is_reported: bool,
    /// Whether it has given any machine its address.
    pub(super) has_new_machine: bool,
    /// The deferred actions, in order.
    pub(super) actions: Vec<Action>,
}

/// What [`Directory::dispatch_action`] has done with an action.
pub(super) enum Dispatch {
    Ready(Action),
    /// It waits for the first lookup of its machine.
    Deferred,
    /// With the error of the latest lookup.
    NoAddress(Action, String),
}

/// Fails if no address of `peer` has a route, because a failed query can hide the other address family or the NAT64
/// prefix. A listed IPv6 address depends on no query.
async fn resolve_peer(
    resolver: Resolver,
    PeerAddress { host, port, .. }: PeerAddress,
    has_route: RouteProbe,
) -> io::Result<HostAddresses> {
    let lookup = resolve_routes(&resolver, &host, port, |address, port| has_route((address, port).into()));
    let result = timeout(LOOKUP_TIMEOUT, lookup)
        .await
        .map_err(|_| io::Error::other(format!("cannot resolve {host} within {LOOKUP_TIMEOUT:?}")))??;
    match result.addresses != result.unrouted_addresses || matches!(host, Host::Ip(IpAddr::V6(_))) {
        true => Ok(result),
        false => Err(io::Error::other(format!("{host} has no address to which this device has a route"))),
    }
}

pub(super) struct Directory {
    peers: Vec<Vec<Replica>>,
    /// `None` if a proxy or a dialer resolves the hosts.
    resolver: Option<Resolver>,
    lookups: BTreeMap<Endpoint, Lookup>,
    /// The peers that the running state machine has contacted. It may not know the others.
    contacted_peers: BTreeSet<usize>,
}

impl Directory {
    pub(super) fn new(addresses: &[PeerAddress], resolver: Option<Resolver>) -> Self {
        let mut directory =
            Self { peers: Vec::new(), resolver, lookups: BTreeMap::new(), contacted_peers: BTreeSet::new() };
        for address in addresses {
            directory.add_address(address);
        }
        directory
    }

    pub(super) fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        self.add_address_from(0, address)
    }

    /// Adds a candidate for each key of `addresses`, even if it has one in another role. Returns their indexes.
    pub(super) fn add_role(&mut self, addresses: impl IntoIterator<Item = EntryAddress>) -> Range<usize> {
        let first_index = self.peers.len();
        for EntryAddress { node, websocket } in addresses {
            let Endpoint { peer, replica } = self.add_address_from(first_index, &node);
            self.peers[peer][replica].websocket = websocket;
        }
        first_index..self.peers.len()
    }

    fn add_address_from(&mut self, first_index: usize, address: &PeerAddress) -> Endpoint {
        let peer =
            (first_index..self.peers.len()).find(|peer| self.peers[*peer][0].listed.key == address.key);
        let peer = peer.unwrap_or_else(|| {
            self.peers.push(Vec::with_capacity(1));
            self.peers.len() - 1
        });
        self.peers[peer].push(Replica::new(address.clone()));
        Endpoint { peer, replica: self.peers[peer].len() - 1 }
    }

    pub(super) fn list_candidates(&self) -> Vec<Candidate> {
        let create_candidate = |replicas: &Vec<Replica>| Candidate {
            key: replicas[0].listed.key,
            signing_key: replicas.iter().find_map(|replica| replica.listed.signing_key),
            replica_count: replicas.len(),
            is_remembered: false,
        };
        self.peers.iter().map(create_candidate).collect()
    }

    pub(super) fn count_replicas(&self, peer: usize) -> usize {
        self.peers[peer].len()
    }

    pub(super) fn get_listed_address(&self, endpoint: Endpoint) -> &PeerAddress {
        &self.peers[endpoint.peer][endpoint.replica].listed
    }

    /// Returns the listed URL of `endpoint`, if it is a WebSocket entry.
    pub(super) fn find_websocket(&self, endpoint: Endpoint) -> Option<EntryAddress> {
        let Replica { listed, websocket, .. } = &self.peers[endpoint.peer][endpoint.replica];
        websocket.is_some().then(|| EntryAddress { node: listed.clone(), websocket: websocket.clone() })
    }

    pub(super) fn get_target(&self, endpoint: Endpoint) -> &PeerAddress {
        let replica = &self.peers[endpoint.peer][endpoint.replica];
        replica.resolved.as_ref().unwrap_or(&replica.listed)
    }

    /// Returns `None` before the lookup, and if a proxy or a dialer resolves the hosts.
    pub(super) fn find_resolved_address(&self, endpoint: Endpoint) -> Option<SocketAddr> {
        self.peers[endpoint.peer][endpoint.replica].resolved.as_ref()?.to_socket_address()
    }

    /// Returns the peers with a name that this directory has still to resolve.
    pub(super) fn list_unresolved_peers(&self) -> impl Iterator<Item = usize> {
        let is_unresolved =
            |replica: &Replica| replica.resolved.is_none() && matches!(replica.listed.host, Host::Name(_));
        (0..self.peers.len())
            .filter(move |peer| self.resolver.is_some() && self.peers[*peer].iter().any(is_unresolved))
    }

    /// Returns the listed addresses whose lookups have failed, or have been cancelled after a stall.
    pub(super) fn list_unresolved_addresses(&self) -> Vec<PeerAddress> {
        let (resolved, unresolved): (Vec<_>, Vec<_>) =
            self.peers.iter().flatten().partition(|replica| replica.resolved.is_some());
        let durations = resolved.iter().map(|replica| 2 * replica.lookup_duration);
        let limit = durations.fold(MINIMUM_STALL_DURATION, Duration::max);
        let is_stalled =
            |replica: &&Replica| replica.lookup_error.is_some() || replica.lookup_duration >= limit;
        unresolved.into_iter().filter(is_stalled).map(|replica| replica.listed.clone()).collect()
    }

    /// While a lookup is slow, starts those of further names, so that a sync waits for a slow resolver only once. The monitors and
    /// entries begin at `first_role_index`, unless that is 0.
    pub(super) fn prefetch_names(&mut self, first_role_index: usize, has_route: &RouteProbe) {
        let is_slow =
            |lookup: &Lookup| !lookup.actions.is_empty() && lookup.start_time.elapsed() >= PREFETCH_DELAY;
        let Some(resolver) = self.resolver.as_ref().filter(|_| self.lookups.values().any(is_slow)) else {
            return;
        };
        let (peers, roles) = self.peers.split_at_mut(first_role_index);
        for replica in
            [peers, roles].into_iter().flat_map(|nodes| nodes.iter_mut().take(PREFETCH_NODE_COUNT)).flatten()
        {
            let is_new = replica.resolved.is_none() && !replica.has_lookup && replica.prefetch.is_none();
            if is_new && matches!(replica.listed.host, Host::Name(_)) {
                let mut lookup =
                    resolve_peer(resolver.clone(), replica.listed.clone(), has_route.clone()).boxed();
                // The first poll starts its thread.
                let result = (&mut lookup).now_or_never();
                replica.prefetch = Some(result.map_or(lookup, |result| std::future::ready(result).boxed()));
            }
        }
    }

    /// Adds a replica for each address that has gained a route since its lookup. Returns their peers.
    pub(super) fn add_routed_addresses(&mut self, has_route: &RouteProbe) -> Vec<usize> {
        let mut peers = Vec::new();
        for &peer in &self.contacted_peers {
            let mut siblings = Vec::new();
            for replica in &mut self.peers[peer] {
                let routed = replica.unrouted_addresses.extract_if(.., |address| has_route(*address));
                siblings.extend(
                    Vec::from_iter(routed).into_iter().map(|address| replica.create_sibling(address)),
                );
            }
            peers.extend((!siblings.is_empty()).then_some(peer));
            self.peers[peer].extend(siblings);
        }
        peers
    }

    /// Ends the failed or pending lookup of each listed IP address that has gained a route. No further action may come to repeat it.
    pub(super) fn resolve_routed_addresses(&mut self, has_route: &RouteProbe) {
        for &peer in &self.contacted_peers {
            for (index, replica) in self.peers[peer].iter().enumerate() {
                let address = replica
                    .listed
                    .to_socket_address()
                    .filter(|_| replica.has_lookup && replica.resolved.is_none());
                let Some(address) = address.filter(|address| has_route(*address)) else { continue };
                let result = Ok(HostAddresses { addresses: vec![address], ..HostAddresses::default() });
                let (endpoint, addresses) =
                    (Endpoint { peer, replica: index }, std::future::ready(result).boxed());
                let (actions, is_reported) = self
                    .lookups
                    .remove(&endpoint)
                    .map(|lookup| (lookup.actions, lookup.is_reported))
                    .unwrap_or_default();
                self.lookups
                    .insert(endpoint, Lookup { addresses, start_time: Instant::now(), actions, is_reported });
            }
        }
    }

    /// Starts the lookup that `action` needs, and keeps `action` during the first one.
    pub(super) fn dispatch_action(&mut self, action: Action, has_route: &RouteProbe) -> Dispatch {
        let (endpoint, needs_address) = match &action {
            Action::SendDatagram { endpoint, .. } => (*endpoint, true),
            Action::Connect { connection } => (connection.endpoint, true),
            Action::Send { connection, .. } | Action::Close { connection } => (connection.endpoint, false),
        };
        self.contacted_peers.insert(endpoint.peer);
        let replica = &mut self.peers[endpoint.peer][endpoint.replica];
        let Some(resolver) = self.resolver.as_ref().filter(|_| replica.resolved.is_none()) else {
            return Dispatch::Ready(action);
        };
        if needs_address && !self.lookups.contains_key(&endpoint) {
            let lookup = resolve_peer(resolver.clone(), replica.listed.clone(), has_route.clone());
            let addresses = match replica.lookup_error {
                Some(_) => sleep(LOOKUP_RETRY_DELAY).then(|()| lookup).boxed(),
                None => replica.prefetch.take().unwrap_or_else(|| lookup.boxed()),
            };
            let lookup =
                Lookup { addresses, start_time: Instant::now(), actions: Vec::new(), is_reported: false };
            self.lookups.insert(endpoint, lookup);
            replica.has_lookup = true;
        }
        match (&replica.lookup_error, self.lookups.get_mut(&endpoint)) {
            (Some(error), _) => Dispatch::NoAddress(action, error.clone()),
            (None, Some(lookup)) => {
                lookup.actions.push(action);
                Dispatch::Deferred
            }
            (None, None) => Dispatch::Ready(action),
        }
    }

    /// Returns whether any action waits for a lookup.
    pub(super) fn has_pending_lookup(&self) -> bool {
        self.lookups.values().any(|lookup| !lookup.actions.is_empty())
    }

    pub(super) fn cancel_lookups(&mut self) {
        for (endpoint, lookup) in std::mem::take(&mut self.lookups) {
            let duration = &mut self.peers[endpoint.peer][endpoint.replica].lookup_duration;
            *duration = lookup.start_time.elapsed().max(*duration);
        }
        self.contacted_peers.clear();
    }

    /// Returns the endpoint of each unfinished lookup, once.
    pub(super) fn take_pending_lookups(&mut self) -> impl Iterator<Item = Endpoint> {
        self.lookups.iter_mut().filter_map(|(endpoint, lookup)| {
            (!std::mem::replace(&mut lookup.is_reported, true)).then_some(*endpoint)
        })
    }

    /// Returns a lookup that has ended. Its first address is that of its endpoint, and each other one is a new replica.
    pub(super) fn poll_lookups(
        &mut self,
        context: &mut Context<'_>,
        tickets: &Tickets,
        entry_indexes: &Range<usize>,
    ) -> Poll<LookupResult> {
        let ended = self.lookups.iter_mut().find_map(|(endpoint, lookup)| {
            let Poll::Ready(result) = lookup.addresses.poll_unpin(context) else { return None };
            Some((*endpoint, result))
        });
        let Some((endpoint, result)) = ended else { return Poll::Pending };
        let Lookup { start_time, actions, is_reported, .. } =
            self.lookups.remove(&endpoint).expect("it was just polled");
        let replicas = &mut self.peers[endpoint.peer];
        let (is_only_name, replica) = (replicas.len() == 1, &mut replicas[endpoint.replica]);
        let is_reported = is_reported || replica.lookup_error.is_some();
        let has_new_machine = match result {
            Ok(HostAddresses { mut addresses, unrouted_addresses, partial_error }) => {
                if is_only_name && partial_error.is_none() {
                    tickets.sort_replicas(
                        replica.listed.key,
                        entry_indexes.contains(&endpoint.peer),
                        &mut addresses,
                    );
                }
                let first_address = addresses[0];
                addresses.retain(|address| !replica.partial_addresses.contains(address));
                if partial_error.is_some() {
                    replica.lookup_error = partial_error;
                    replica.partial_addresses.extend(&addresses);
                } else {
                    // Without a new address, this endpoint repeats a known machine.
                    let address = if addresses.is_empty() { first_address } else { addresses.remove(0) };
                    let lookup_duration = start_time.elapsed();
                    *replica =
                        Replica { unrouted_addresses, lookup_duration, ..replica.create_sibling(address) };
                }
                let has_new_machine = replica.resolved.is_some() || !addresses.is_empty();
                let siblings =
                    Vec::from_iter(addresses.iter().map(|address| replica.create_sibling(*address)));
                replicas.extend(siblings);
                has_new_machine
            }
            Err(error) => {
                replica.lookup_error = Some(error.to_string());
                false
            }
        };
        Poll::Ready(LookupResult { endpoint, is_reported, has_new_machine, actions })
    }
}
