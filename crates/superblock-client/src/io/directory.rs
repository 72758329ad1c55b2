//! Maps each [`Endpoint`] to a machine. A host is resolved when it is first used, so a name that does
//! not resolve delays only its own peer.

use std::{
    collections::BTreeSet,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_client_core::sync::{Action, Candidate, Endpoint};
use superblock_net::dial::{
    HostAddresses, MissingFamily, is_resource_exhaustion, is_temporary_lookup_failure, resolve_routes,
};
use superblock_wire::{Host, PeerAddress};

use super::routes::RouteProbe;
use crate::{Clock, Resolver};

/// The delay after a temporary failure of a lookup. It doubles with each further one, up to a limit.
const FIRST_LOOKUP_DELAY: Duration = Duration::from_millis(250);
const MAXIMUM_LOOKUP_DELAY: Duration = Duration::from_secs(4);
/// The limit before any answer, when the device may be offline and its lookups may reach no name server.
const MAXIMUM_OFFLINE_LOOKUP_DELAY: Duration = Duration::from_millis(500);
/// How long a family is looked up again if the resolver fails it for every name. After that it counts as unroutable,
/// once a machine of the other family has answered.
const UNSUPPORTED_FAMILY_TIMEOUT: Duration = Duration::from_secs(3);

struct Replica {
    listed: PeerAddress,
    /// The listed address with the IP address to use.
    resolved: Option<PeerAddress>,
    /// The addresses of its host that have had no route so far. They include `resolved` if none had one, because this
    /// machine's window may be over when that route appears.
    unrouted_addresses: Vec<SocketAddr>,
    /// Whether `resolved` is an IPv4 address without a route, whose NAT64 discovery may have failed for lack of a network.
    needs_translation: bool,
    /// Whether its latest lookup has had no definite result.
    is_lookup_pending: bool,
    backoff: Option<LookupBackoff>,
    /// Set if it stands for the machines of an address family whose lookup has failed, to the start of that lookup.
    partial_lookup_time: Option<Duration>,
    /// The addresses of that lookup, if it is complete as soon as one of them authenticates as the peer.
    unconfirmed_addresses: Vec<SocketAddr>,
}

impl Replica {
    fn new(listed: PeerAddress) -> Self {
        Self {
            listed,
            resolved: None,
            unrouted_addresses: Vec::new(),
            needs_translation: false,
            is_lookup_pending: false,
            backoff: None,
            partial_lookup_time: None,
            unconfirmed_addresses: Vec::new(),
        }
    }

    fn set_address(&mut self, address: SocketAddr) {
        self.resolved = Some(PeerAddress { host: Host::Ip(address.ip()), ..self.listed.clone() });
    }

    /// Returns another machine of the same name.
    fn create_sibling(&self, address: SocketAddr) -> Self {
        let mut sibling = Self::new(self.listed.clone());
        sibling.set_address(address);
        sibling
    }

    fn find_backoff(&self, now: Duration) -> Option<&LookupBackoff> {
        self.backoff.as_ref().filter(|backoff| now < backoff.end_time)
    }
}

/// Until `end_time`, a lookup fails with `message` and sends no query.
struct LookupBackoff {
    message: String,
    delay: Duration,
    end_time: Duration,
}

struct Lookup {
    endpoint: Endpoint,
    addresses: BoxFuture<'static, io::Result<HostAddresses>>,
    actions: Vec<Action>,
    is_reported: bool,
    start_time: Duration,
}

pub(super) struct LookupResult {
    pub(super) endpoint: Endpoint,
    /// Whether [`Directory::take_pending_lookups`] has returned it.
    pub(super) is_reported: bool,
    pub(super) result: io::Result<()>,
    /// The deferred actions, in order.
    pub(super) actions: Vec<Action>,
}

/// The addresses that each listed address has resolved to. Clones share them.
#[derive(Clone, Default)]
struct LookupLog(Arc<Mutex<Vec<LoggedLookup>>>);

struct LoggedLookup {
    listed: PeerAddress,
    addresses: Vec<SocketAddr>,
}

impl LookupLog {
    fn lock_lookups(&self) -> MutexGuard<'_, Vec<LoggedLookup>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn add_addresses(&self, listed: &PeerAddress, addresses: &[SocketAddr]) {
        let mut lookups = self.lock_lookups();
        match lookups.iter_mut().find(|lookup| lookup.listed == *listed) {
            Some(lookup) => {
                lookup.addresses.retain(|address| !addresses.contains(address));
                lookup.addresses.extend(addresses);
            }
            None => lookups.push(LoggedLookup { listed: listed.clone(), addresses: addresses.to_vec() }),
        }
    }

    fn find_addresses(&self, listed: &PeerAddress) -> Option<Vec<SocketAddr>> {
        self.lock_lookups()
            .iter()
            .find(|lookup| lookup.listed == *listed)
            .map(|lookup| lookup.addresses.clone())
    }
}

pub(super) struct Directory {
    peers: Vec<Vec<Replica>>,
    /// `None` if a proxy or a dialer resolves the hosts.
    resolver: Option<Resolver>,
    lookups: Vec<Lookup>,
    /// The peers that the running state machine has contacted. It may not know the others.
    contacted_peers: BTreeSet<usize>,
    /// The machines that have authenticated as their peers, among the peers with a partial lookup.
    authenticated_endpoints: BTreeSet<Endpoint>,
    lookup_log: LookupLog,
    /// The `lookup_log` of another directory, whose entries replace lookups.
    reused_lookups: LookupLog,
}

impl Directory {
    pub(super) fn new(addresses: &[PeerAddress], resolver: Option<Resolver>) -> Self {
        let mut directory = Self {
            peers: Vec::new(),
            resolver,
            lookups: Vec::new(),
            contacted_peers: BTreeSet::new(),
            authenticated_endpoints: BTreeSet::new(),
            lookup_log: LookupLog::default(),
            reused_lookups: LookupLog::default(),
        };
        for address in addresses {
            directory.add_address(address);
        }
        directory
    }

    /// Takes the addresses of each name that `other` has resolved by the time of its use. They can lack machines, so
    /// this directory must not serve a sync.
    pub(super) fn reuse_lookups(&mut self, other: &Self) {
        self.reused_lookups = other.lookup_log.clone();
    }

    pub(super) fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        let peer = self.peers.iter().position(|replicas| replicas[0].listed.key == address.key);
        let peer = peer.unwrap_or_else(|| {
            self.peers.push(Vec::new());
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

    pub(super) fn count_peers(&self) -> usize {
        self.peers.len()
    }

    pub(super) fn count_replicas(&self, peer: usize) -> usize {
        self.peers[peer].len()
    }

    pub(super) fn get_listed_address(&self, endpoint: Endpoint) -> &PeerAddress {
        &self.peers[endpoint.peer][endpoint.replica].listed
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

    /// Returns the listed addresses whose latest lookup has had no definite result.
    pub(super) fn list_unresolved_addresses(&self) -> Vec<PeerAddress> {
        let replicas = self.peers.iter().flatten().filter(|replica| replica.is_lookup_pending);
        replicas.map(|replica| replica.listed.clone()).collect()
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

    /// Returns the endpoints for which another NAT64 discovery is due.
    pub(super) fn list_untranslated_endpoints(&self, now: Duration) -> Vec<Endpoint> {
        let endpoints = self.contacted_peers.iter().flat_map(|&peer| {
            let replicas = self.peers[peer].iter().enumerate();
            replicas
                .filter(|(_, replica)| replica.needs_translation && replica.find_backoff(now).is_none())
                .map(move |(replica, _)| Endpoint { peer, replica })
        });
        endpoints.filter(|endpoint| self.lookups.iter().all(|lookup| lookup.endpoint != *endpoint)).collect()
    }

    /// Keeps `action` if its endpoint is not resolved yet, and otherwise returns it.
    pub(super) fn defer_action(
        &mut self,
        action: Action,
        has_route: &RouteProbe,
        now: Duration,
    ) -> Option<Action> {
        let (endpoint, needs_address) = match &action {
            Action::SendDatagram { endpoint, .. } => (*endpoint, true),
            Action::Connect { connection } => (connection.endpoint, true),
            Action::Send { connection, .. } | Action::Close { connection } => (connection.endpoint, false),
        };
        self.contacted_peers.insert(endpoint.peer);
        if let Some(lookup) = self.lookups.iter_mut().find(|lookup| lookup.endpoint == endpoint) {
            lookup.actions.push(action);
            return None;
        }
        let is_resolved = self.peers[endpoint.peer][endpoint.replica].resolved.is_some();
        if self.resolver.is_none() || !needs_address || is_resolved {
            return Some(action);
        }
        self.start_lookup(endpoint, vec![action], has_route, now);
        None
    }

    /// Resolves the host of `endpoint`, or translates its resolved address. `actions` wait for the result.
    pub(super) fn start_lookup(
        &mut self,
        endpoint: Endpoint,
        actions: Vec<Action>,
        has_route: &RouteProbe,
        now: Duration,
    ) {
        let resolver = self.resolver.clone().expect("only a directory with a resolver has lookups");
        let (PeerAddress { host, port, .. }, has_route) =
            (self.get_target(endpoint).clone(), has_route.clone());
        let replica = &mut self.peers[endpoint.peer][endpoint.replica];
        replica.is_lookup_pending = true;
        let message = replica.find_backoff(now).map(|backoff| backoff.message.clone());
        let known_addresses = self.reused_lookups.find_addresses(&replica.listed);
        let known_addresses = known_addresses.filter(|_| replica.resolved.is_none());
        let addresses = Box::pin(async move {
            if let Some(addresses) = known_addresses {
                return Ok(HostAddresses { addresses, ..HostAddresses::default() });
            }
            match message {
                Some(message) => Err(io::Error::new(io::ErrorKind::TimedOut, message)),
                None => {
                    resolve_routes(&resolver, &host, port, |address, port| has_route((address, port).into()))
                        .await
                }
            }
        });
        self.lookups.push(Lookup { endpoint, addresses, actions, is_reported: false, start_time: now });
    }

    /// Starts a backoff after the temporary `error` of a lookup, unless one is running.
    pub(super) fn delay_lookup(
        &mut self,
        endpoint: Endpoint,
        error: &io::Error,
        now: Duration,
        has_answer: bool,
    ) {
        let replica = &mut self.peers[endpoint.peer][endpoint.replica];
        if replica.find_backoff(now).is_none() {
            let limit = if has_answer { MAXIMUM_LOOKUP_DELAY } else { MAXIMUM_OFFLINE_LOOKUP_DELAY };
            let delay =
                replica.backoff.as_ref().map_or(FIRST_LOOKUP_DELAY, |backoff| limit.min(2 * backoff.delay));
            replica.backoff =
                Some(LookupBackoff { message: error.to_string(), delay, end_time: now + delay });
        }
    }

    /// Records the machines of the peers with a partial lookup for which `is_authenticated` holds, and ends the repeated lookups
    /// that this makes needless. Each can take 20 s if the resolver drops queries.
    pub(super) fn record_authentications(&mut self, is_authenticated: impl Fn(Endpoint) -> bool) {
        for (peer, replicas) in self.peers.iter().enumerate() {
            if replicas.iter().any(|replica| replica.partial_lookup_time.is_some()) {
                let endpoints = (0..replicas.len()).map(|replica| Endpoint { peer, replica });
                self.authenticated_endpoints.extend(endpoints.filter(|endpoint| is_authenticated(*endpoint)));
            }
        }
        for index in 0..self.lookups.len() {
            let Endpoint { peer, replica } = self.lookups[index].endpoint;
            if let Some(address) =
                self.find_authenticated_address(peer, &self.peers[peer][replica].unconfirmed_addresses)
            {
                let result = HostAddresses {
                    addresses: vec![address],
                    unrouted_addresses: Vec::new(),
                    discovery_error: None,
                    missing_family: None,
                };
                self.lookups[index].addresses = Box::pin(std::future::ready(Ok(result)));
            }
        }
    }

    /// Returns one of `addresses` whose machine has authenticated as `peer`.
    fn find_authenticated_address(&self, peer: usize, addresses: &[SocketAddr]) -> Option<SocketAddr> {
        let endpoints = self.authenticated_endpoints.iter().filter(|endpoint| endpoint.peer == peer);
        endpoints
            .filter_map(|endpoint| self.find_resolved_address(*endpoint))
            .find(|address| addresses.contains(address))
    }

    pub(super) fn has_pending_lookup(&self) -> bool {
        !self.lookups.is_empty()
    }

    pub(super) fn cancel_lookups(&mut self) {
        self.lookups.clear();
        self.contacted_peers.clear();
    }

    /// Returns the endpoint of each unfinished lookup, once.
    pub(super) fn take_pending_lookups(&mut self) -> impl Iterator<Item = Endpoint> {
        self.lookups.iter_mut().filter_map(|lookup| {
            (!std::mem::replace(&mut lookup.is_reported, true)).then_some(lookup.endpoint)
        })
    }

    /// Returns a lookup that has ended. After a failure, the next action starts another.
    pub(super) fn poll_lookups(
        &mut self,
        context: &mut Context<'_>,
        clock: &dyn Clock,
    ) -> Poll<LookupResult> {
        for index in 0..self.lookups.len() {
            if let Poll::Ready(result) = self.lookups[index].addresses.poll_unpin(context) {
                let Lookup { endpoint, actions, is_reported, start_time, .. } = self.lookups.remove(index);
                let result = result.and_then(|addresses| {
                    self.record_lookup(endpoint, addresses, start_time, clock.get_elapsed_time())
                });
                self.peers[endpoint.peer][endpoint.replica].is_lookup_pending =
                    result.as_ref().is_err_and(is_temporary_lookup_failure);
                return Poll::Ready(LookupResult { endpoint, is_reported, result, actions });
            }
        }
        Poll::Pending
    }

    /// After a partial lookup, one further replica stands for the missing family. It stays unresolved, and so keeps its
    /// window open, until a lookup has both families. A failure that can be permanent also ends once one of the lookup's
    /// addresses has authenticated as the peer.
    fn record_lookup(
        &mut self,
        endpoint: Endpoint,
        mut result: HostAddresses,
        start_time: Duration,
        now: Duration,
    ) -> io::Result<()> {
        let replicas = &self.peers[endpoint.peer];
        let Replica { listed, partial_lookup_time, .. } = &replicas[endpoint.replica];
        let is_routed = result.addresses.iter().all(|address| !result.unrouted_addresses.contains(address));
        if is_routed && matches!(listed.host, Host::Name(_)) {
            self.lookup_log.add_addresses(listed, &result.addresses);
        }
        let first_time = partial_lookup_time.unwrap_or(start_time);
        let may_be_permanent = result.missing_family.is_some_and(|family| match family {
            MissingFamily::Failed => false,
            MissingFamily::Unsupported => now >= first_time + UNSUPPORTED_FAMILY_TIMEOUT,
            MissingFamily::Ambiguous => true,
        });
        let is_partial = result.missing_family.is_some()
            && !(may_be_permanent
                && self.find_authenticated_address(endpoint.peer, &result.addresses).is_some());
        let placeholder = is_partial.then(|| Replica {
            partial_lookup_time: Some(first_time),
            unconfirmed_addresses: if may_be_permanent { result.addresses.clone() } else { Vec::new() },
            ..Replica::new(listed.clone())
        });
        if partial_lookup_time.is_some() {
            let is_new = |address: &SocketAddr| {
                let mut known =
                    replicas.iter().filter_map(|replica| replica.resolved.as_ref()?.to_socket_address());
                known.all(|known| known != *address)
            };
            // Without a new address, a known machine answers for `endpoint` too.
            if result.addresses.iter().any(is_new) {
                result.addresses.retain(is_new);
            } else if is_partial {
                let message =
                    format!("cannot resolve {}: one address family failed temporarily", listed.host);
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            } else {
                result.addresses.truncate(1);
            }
        }
        self.record_addresses(endpoint, result)?;
        self.peers[endpoint.peer].extend(placeholder);
        Ok(())
    }

    /// The first address is that of `endpoint`, and each other one is a new replica.
    /// A repeated NAT64 discovery fails unless its result is definite.
    fn record_addresses(&mut self, endpoint: Endpoint, result: HostAddresses) -> io::Result<()> {
        let HostAddresses { addresses, unrouted_addresses, discovery_error, .. } = result;
        let replica = &mut self.peers[endpoint.peer][endpoint.replica];
        let is_repeated = replica.resolved.is_some();
        let needs_translation =
            |address: &SocketAddr| !is_repeated && discovery_error.is_some() && address.is_ipv4();
        let siblings = Vec::from_iter(addresses[1..].iter().map(|address| Replica {
            needs_translation: needs_translation(address),
            ..replica.create_sibling(*address)
        }));
        let is_untranslated = needs_translation(&addresses[0]);
        if let Some(error) = discovery_error
            && is_repeated
            && (is_temporary_lookup_failure(&error) || is_resource_exhaustion(&error))
        {
            return Err(io::Error::new(io::ErrorKind::TimedOut, error));
        }
        replica.set_address(addresses[0]);
        if !is_repeated {
            replica.unrouted_addresses = unrouted_addresses;
        }
        (replica.needs_translation, replica.backoff) = (is_untranslated, None);
        self.peers[endpoint.peer].extend(siblings);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_lookup_adds_the_family_that_the_first_lacked() {
        let listed: PeerAddress =
            format!("{}@node.test:7400", superblock_wire::KeyPair::generate().public_key()).parse().unwrap();
        let addresses: [SocketAddr; 2] =
            ["[2001:db8::1]:7400", "192.0.2.1:7400"].map(|text| text.parse().unwrap());
        let log = LookupLog::default();
        log.add_addresses(&listed, &addresses[..1]);
        log.add_addresses(&listed, &addresses);
        assert_eq!(log.find_addresses(&listed), Some(addresses.to_vec()));
    }
}
