//! Detects that the device has lost its network. A pending connect or an idle stream gets no error from that.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use superblock_wire::dial::has_route;

/// The least time between two checks of the routes of the open connections.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Only a default route covers these documentation addresses. Nothing is sent to them.
pub(super) const DEFAULT_ROUTE_ADDRESSES: [SocketAddr; 2] = [
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1),
    SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)), 1),
];

pub(super) struct RouteMonitor {
    has_route: Box<dyn Fn(SocketAddr) -> bool + Send + Sync>,
    /// Whether each recorded address has had a route.
    addresses: BTreeMap<SocketAddr, bool>,
    next_check_time: Duration,
}

impl Default for RouteMonitor {
    fn default() -> Self {
        Self::new(|address| has_route(address.ip(), address.port()))
    }
}

impl RouteMonitor {
    pub(super) fn new(has_route: impl Fn(SocketAddr) -> bool + Send + Sync + 'static) -> Self {
        Self { has_route: Box::new(has_route), addresses: BTreeMap::new(), next_check_time: Duration::ZERO }
    }

    /// Records whether `address` has a route, unless it has had one. A loopback address shows nothing about the network.
    pub(super) fn record_address(&mut self, address: SocketAddr) {
        if !address.ip().is_loopback() {
            let had_route = self.addresses.entry(address).or_default();
            *had_route = *had_route || (self.has_route)(address);
        }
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
