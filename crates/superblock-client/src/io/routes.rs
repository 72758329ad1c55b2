//! Detects that the device has lost a route or changed its address. A pending connect or an idle stream gets no error from
//! that, and control requests over another route or on a new connection are still answered.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use superblock_net::dial::{find_source_address, has_route};

use crate::RouteLookup;

/// The least time between two checks of the routes of the open connections.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A multipath route has several source addresses, so one is gone only if this many probes all return others.
const SOURCE_PROBE_COUNT: usize = 16;

pub(super) type RouteProbe = Arc<dyn Fn(SocketAddr) -> bool + Send + Sync>;

/// A remote address, and the local address from which it was reached.
pub(super) type Route = (SocketAddr, IpAddr);

pub(super) struct RouteMonitor {
    pub(super) has_route: RouteProbe,
    pub(super) find_source_address: Box<dyn Fn(SocketAddr) -> Option<IpAddr> + Send + Sync>,
    /// Whether each recorded address has had a route.
    addresses: BTreeMap<SocketAddr, bool>,
    next_check_time: Duration,
}

impl Default for RouteMonitor {
    fn default() -> Self {
        Self {
            find_source_address: Box::new(|address| find_source_address(address).ok()),
            ..Self::new(|address| has_route(address.ip(), address.port()))
        }
    }
}

impl RouteMonitor {
    pub(super) fn with_lookup(lookup: RouteLookup) -> Self {
        let shared = lookup.clone();
        Self {
            find_source_address: Box::new(move |address| shared(address)),
            ..Self::new(move |address| lookup(address).is_some())
        }
    }

    pub(super) fn new(has_route: impl Fn(SocketAddr) -> bool + Send + Sync + 'static) -> Self {
        Self {
            has_route: Arc::new(has_route),
            find_source_address: Box::new(|_| None),
            addresses: BTreeMap::new(),
            next_check_time: Duration::ZERO,
        }
    }

    /// Records whether `address` has a route, unless it has had one. A loopback address shows nothing about the network.
    /// A new route makes the next check due, because a reply over it can decide the sync.
    pub(super) fn record_address(&mut self, address: SocketAddr) {
        if !address.ip().is_loopback() {
            let had_route = self.addresses.entry(address).or_default();
            if !*had_route && (self.has_route)(address) {
                (*had_route, self.next_check_time) = (true, Duration::ZERO);
            }
        }
    }

    /// Returns whether any recorded address is no loopback address.
    pub(super) fn has_remote_address(&self) -> bool {
        !self.addresses.is_empty()
    }

    /// Returns the present route to `address`, unless that is a loopback address.
    pub(super) fn find_route(&self, address: SocketAddr) -> Option<Route> {
        (!address.ip().is_loopback())
            .then(|| (self.find_source_address)(address))
            .flatten()
            .map(|source| (address, source))
    }

    /// Returns whether new sockets reach `address` from another local address than `source`, as after a handover.
    pub(super) fn has_source_changed(&self, (address, source): Route) -> bool {
        (0..SOURCE_PROBE_COUNT)
            .all(|_| (self.find_source_address)(address).is_some_and(|other| other != source))
    }

    /// Returns true at most once per [`CHECK_INTERVAL`] of the clock reading `now`.
    pub(super) fn start_check(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_check_time;
        if is_due {
            self.next_check_time = now + CHECK_INTERVAL;
        }
        is_due
    }

    /// Returns whether `target` has no route while any earlier route is gone. An address that is merely unroutable is its
    /// peer's fault. Without a `target`, as behind a proxy, all earlier routes must be gone.
    pub(super) fn is_interrupted(&self, target: Option<SocketAddr>) -> bool {
        let routed = self.addresses.iter().filter(|(_, had_route)| **had_route);
        let mut losses = routed.map(|(address, _)| !(self.has_route)(*address));
        match target {
            Some(address) => !(self.has_route)(address) && losses.any(|is_lost| is_lost),
            None => losses.next() == Some(true) && losses.all(|is_lost| is_lost),
        }
    }
}
