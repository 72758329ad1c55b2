//! Maps each [`Endpoint`] to a machine. A host is resolved when it is first used, so a name that does
//! not resolve delays only its own peer.

use std::{
    io,
    net::SocketAddr,
    task::{Context, Poll},
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_wire::{Host, PeerAddress, dial::resolve_host};

use crate::{
    Resolver,
    sync::{Action, Candidate, Endpoint},
};

struct Replica {
    listed: PeerAddress,
    /// The listed address with the IP address to use.
    resolved: Option<PeerAddress>,
}

struct Lookup {
    endpoint: Endpoint,
    addresses: BoxFuture<'static, io::Result<Vec<SocketAddr>>>,
    actions: Vec<Action>,
    is_reported: bool,
}

pub(super) struct LookupResult {
    pub(super) endpoint: Endpoint,
    /// Whether [`Directory::take_pending_lookups`] has returned it.
    pub(super) is_reported: bool,
    pub(super) result: io::Result<()>,
    /// The deferred actions, in order.
    pub(super) actions: Vec<Action>,
}

pub(super) struct Directory {
    peers: Vec<Vec<Replica>>,
    /// `None` if a proxy or a dialer resolves the hosts.
    resolver: Option<Resolver>,
    lookups: Vec<Lookup>,
}

impl Directory {
    pub(super) fn new(addresses: &[PeerAddress], resolver: Option<Resolver>) -> Self {
        let mut directory = Self { peers: Vec::new(), resolver, lookups: Vec::new() };
        for address in addresses {
            directory.add_address(address);
        }
        directory
    }

    pub(super) fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        let peer = self.peers.iter().position(|replicas| replicas[0].listed.key == address.key);
        let peer = peer.unwrap_or_else(|| {
            self.peers.push(Vec::new());
            self.peers.len() - 1
        });
        self.peers[peer].push(Replica { listed: address.clone(), resolved: None });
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

    /// Keeps `action` if its endpoint is not resolved yet, and otherwise returns it.
    pub(super) fn defer_action(&mut self, action: Action) -> Option<Action> {
        let (endpoint, needs_address) = match &action {
            Action::SendDatagram { endpoint, .. } => (*endpoint, true),
            Action::Connect { connection } => (connection.endpoint, true),
            Action::Send { connection, .. } | Action::Close { connection } => (connection.endpoint, false),
        };
        if let Some(lookup) = self.lookups.iter_mut().find(|lookup| lookup.endpoint == endpoint) {
            lookup.actions.push(action);
            return None;
        }
        let Replica { listed, resolved } = &self.peers[endpoint.peer][endpoint.replica];
        let Some(resolver) = self.resolver.as_ref().filter(|_| needs_address && resolved.is_none()) else {
            return Some(action);
        };
        let (resolver, host, port) = (resolver.clone(), listed.host.clone(), listed.port);
        let addresses = Box::pin(async move { resolve_host(&resolver, &host, port).await });
        self.lookups.push(Lookup { endpoint, addresses, actions: vec![action], is_reported: false });
        None
    }

    pub(super) fn has_pending_lookup(&self) -> bool {
        !self.lookups.is_empty()
    }

    pub(super) fn cancel_lookups(&mut self) {
        self.lookups.clear();
    }

    /// Returns the endpoint of each unfinished lookup, once.
    pub(super) fn take_pending_lookups(&mut self) -> impl Iterator<Item = Endpoint> {
        self.lookups.iter_mut().filter_map(|lookup| {
            (!std::mem::replace(&mut lookup.is_reported, true)).then_some(lookup.endpoint)
        })
    }

    /// Returns a lookup that has ended. After a failure, the next action starts another.
    pub(super) fn poll_lookups(&mut self, context: &mut Context<'_>) -> Poll<LookupResult> {
        for index in 0..self.lookups.len() {
            if let Poll::Ready(result) = self.lookups[index].addresses.poll_unpin(context) {
                let Lookup { endpoint, actions, is_reported, .. } = self.lookups.remove(index);
                let result = result.map(|addresses| self.record_addresses(endpoint, &addresses));
                return Poll::Ready(LookupResult { endpoint, is_reported, result, actions });
            }
        }
        Poll::Pending
    }

    /// The first address is that of `endpoint`, and each other one is a new replica.
    fn record_addresses(&mut self, endpoint: Endpoint, addresses: &[SocketAddr]) {
        let replicas = &mut self.peers[endpoint.peer];
        let listed = replicas[endpoint.replica].listed.clone();
        let mut resolved =
            addresses.iter().map(|address| PeerAddress { host: Host::Ip(address.ip()), ..listed.clone() });
        replicas[endpoint.replica].resolved = resolved.next();
        replicas.extend(resolved.map(|address| Replica { listed: listed.clone(), resolved: Some(address) }));
    }
}
