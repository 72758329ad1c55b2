//! The subnets of the host's interfaces, in which the kernel resolves each destination by ARP or neighbour discovery.

use std::{
    net::IpAddr,
    time::{Duration, Instant},
};

use nix::{ifaddrs::getifaddrs, net::if_::InterfaceFlags, sys::socket::SockaddrStorage};

const REFRESH_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LocalSubnets {
    /// Pairs of an address and its netmask.
    subnets: Vec<(IpAddr, IpAddr)>,
    refresh_time: Option<Instant>,
}

impl LocalSubnets {
    pub(super) fn contains(&mut self, ip: IpAddr) -> bool {
        if self.refresh_time.is_none_or(|time| time.elapsed() >= REFRESH_INTERVAL) {
            self.refresh_time = Some(Instant::now());
            match list_subnets() {
                Ok(subnets) => self.subnets = subnets,
                Err(error) => tracing::debug!(%error, "cannot list the network interfaces"),
            }
        }
        self.subnets.iter().any(|&(address, netmask)| match (ip.to_canonical(), address, netmask) {
            (IpAddr::V4(ip), IpAddr::V4(address), IpAddr::V4(netmask)) => ip & netmask == address & netmask,
            (IpAddr::V6(ip), IpAddr::V6(address), IpAddr::V6(netmask)) => ip & netmask == address & netmask,
            _ => false,
        })
    }
}

fn list_subnets() -> nix::Result<Vec<(IpAddr, IpAddr)>> {
    let get_ip = |address: SockaddrStorage| {
        let ipv4 = address.as_sockaddr_in().map(|address| IpAddr::from(address.ip()));
        ipv4.or_else(|| address.as_sockaddr_in6().map(|address| address.ip().into()))
    };
    Ok(getifaddrs()?
        .filter(|interface| {
            !interface.flags.intersects(InterfaceFlags::IFF_LOOPBACK | InterfaceFlags::IFF_NOARP)
        })
        .filter_map(|interface| Some((get_ip(interface.address?)?, get_ip(interface.netmask?)?)))
        .collect())
}
