//! The destinations that the kernel must first resolve by ARP or neighbour discovery.

use std::{
    collections::HashSet,
    io,
    net::IpAddr,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags, sys::socket::SockaddrStorage};
use parking_lot::Mutex;

const SUBNET_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const NEIGHBOUR_REFRESH_INTERVAL: Duration = Duration::from_millis(50);

/// The addresses and prefix lengths of the links that resolve addresses.
#[derive(Default)]
struct Subnets {
    prefixes: Vec<(IpAddr, u32)>,
    own_addresses: HashSet<IpAddr>,
}

/// A copy of one of the kernel's tables. Reading those can block, so a thread refreshes the copy while it is in use.
struct CachedTable<T> {
    /// The time is that of the last refresh, or `None` during one.
    state: Arc<Mutex<(T, Option<Instant>)>>,
    refresh_interval: Duration,
    load_table: fn() -> io::Result<T>,
}

impl<T: Default + Send + 'static> CachedTable<T> {
    fn new(refresh_interval: Duration, load_table: fn() -> io::Result<T>) -> Self {
        let table = Self { state: Arc::default(), refresh_interval, load_table };
        table.start_refresh();
        table
    }

    fn start_refresh(&self) {
        let (state, load_table) = (self.state.clone(), self.load_table);
        let refresh_table = move || {
            let table =
                load_table().inspect_err(|error| tracing::debug!(%error, "cannot read a network table"));
            let mut state = state.lock();
            if let Ok(table) = table {
                state.0 = table;
            }
            state.1 = Some(Instant::now());
        };
        if thread::Builder::new().name("network-table".to_owned()).spawn(refresh_table).is_err() {
            self.state.lock().1 = Some(Instant::now());
        }
    }

    fn query_table(&self, query: impl FnOnce(&T) -> bool) -> bool {
        let mut state = self.state.lock();
        let result = query(&state.0);
        if state.1.take_if(|time| time.elapsed() >= self.refresh_interval).is_some() {
            drop(state);
            self.start_refresh();
        }
        result
    }
}

pub(super) struct LocalSubnets {
    subnets: CachedTable<Subnets>,
    resolved_neighbours: CachedTable<HashSet<IpAddr>>,
}

impl LocalSubnets {
    pub(super) fn new() -> Self {
        #[cfg(target_os = "linux")]
        let list_neighbours = super::netlink::list_resolved_neighbours;
        #[cfg(not(target_os = "linux"))]
        let list_neighbours = || Ok(HashSet::new());
        Self {
            subnets: CachedTable::new(SUBNET_REFRESH_INTERVAL, list_subnets),
            resolved_neighbours: CachedTable::new(NEIGHBOUR_REFRESH_INTERVAL, list_neighbours),
        }
    }

    /// Returns whether a datagram to `ip` would wait for the resolution of that address.
    pub(super) fn is_unresolved(&self, ip: IpAddr) -> bool {
        let ip = ip.to_canonical();
        let is_on_link = |subnets: &Subnets| {
            subnets.prefixes.iter().any(|prefix| has_prefix(ip, *prefix))
                && !subnets.own_addresses.contains(&ip)
        };
        !ip.is_loopback()
            && self.subnets.query_table(is_on_link)
            && !self.resolved_neighbours.query_table(|addresses| addresses.contains(&ip))
    }
}

fn has_prefix(ip: IpAddr, (address, prefix_length): (IpAddr, u32)) -> bool {
    match (ip, address) {
        (IpAddr::V4(ip), IpAddr::V4(address)) => {
            (ip.to_bits() ^ address.to_bits()).leading_zeros() >= prefix_length
        }
        (IpAddr::V6(ip), IpAddr::V6(address)) => {
            (ip.to_bits() ^ address.to_bits()).leading_zeros() >= prefix_length
        }
        _ => false,
    }
}

fn list_subnets() -> io::Result<Subnets> {
    let get_ip = |address: SockaddrStorage| {
        let ipv4 = address.as_sockaddr_in().map(|address| IpAddr::from(address.ip()));
        ipv4.or_else(|| address.as_sockaddr_in6().map(|address| address.ip().into()))
    };
    let interfaces = Vec::from_iter(getifaddrs()?.filter(|interface| {
        !interface.flags.intersects(InterfaceFlags::IFF_LOOPBACK | InterfaceFlags::IFF_NOARP)
    }));
    let mut subnets = Subnets::default();
    for interface in &interfaces {
        let Some(address) = interface.address.and_then(get_ip) else { continue };
        subnets.own_addresses.insert(address);
        subnets.prefixes.extend(interface.netmask.and_then(get_ip).map(|netmask| match netmask {
            IpAddr::V4(netmask) => (address, netmask.to_bits().count_ones()),
            IpAddr::V6(netmask) => (address, netmask.to_bits().count_ones()),
        }));
    }
    #[cfg(target_os = "linux")]
    for route in super::netlink::list_on_link_routes().unwrap_or_default() {
        let mut indexes =
            interfaces.iter().filter_map(|interface| Some(interface.address?.as_link_addr()?.ifindex()));
        let is_covered =
            |prefix: &(IpAddr, u32)| prefix.1 <= route.prefix_length && has_prefix(route.address, *prefix);
        if indexes.any(|index| index == route.interface_index as usize)
            && !subnets.prefixes.iter().any(is_covered)
        {
            subnets.prefixes.push((route.address, route.prefix_length));
        }
    }
    Ok(subnets)
}
