//! How wallets and nodes turn a peer's host into socket addresses, and those into a TCP stream.

mod address_families;
mod exhaustion;
mod lookup;
mod nat64;

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    time::Duration,
};

pub use address_families::{DEFAULT_ROUTE_ADDRESSES, PartialLookup};
pub use exhaustion::{get_error_kind, is_resource_exhaustion};
use futures_util::{StreamExt, stream::FuturesUnordered};
pub use lookup::{Resolver, get_absolute_resolver, get_system_resolver, invalidate_lookups};
use superblock_wire::{Host, PeerAddress};
use tokio::{
    net::{TcpSocket, TcpStream},
    time::timeout,
};

/// Further addresses of one name are ignored.
pub const MAXIMUM_ADDRESSES_PER_NAME: usize = 8;
/// With TCP and IPv6 headers this gives 1,280 bytes, which every path carries. Some mobile networks
/// and tunnels drop larger packets without an ICMP message.
pub const MAXIMUM_SEGMENT_BYTES: u32 = 1220;
/// The delay between connection attempts. The kernel repeats a lost SYN only after a second.
const ATTEMPT_DELAY: Duration = Duration::from_millis(300);
/// A single address is tried twice. More would congest a slow link, because the kernels at both ends
/// repeat each attempt's packets.
const MINIMUM_ATTEMPT_COUNT: usize = 2;

/// The result of [`resolve_routes`].
#[derive(Debug, Default)]
pub struct HostAddresses {
    /// The result of [`resolve_host`].
    pub addresses: Vec<SocketAddr>,
    /// The addresses that had no route. If all lacked one, `addresses` has them too, or their translations.
    pub unrouted_addresses: Vec<SocketAddr>,
    /// The error of a [`PartialLookup`], after which the host may have further machines.
    pub partial_error: Option<String>,
}

/// Returns at least one address of `host`, in the order in which to try them.
///
/// Addresses without a route are left out, unless none has one. In that case IPv4 addresses are
/// translated with the network's NAT64 prefix, if it has one. Each failed lookup has the kind `NotFound`.
pub async fn resolve_host(resolver: &Resolver, host: &Host, port: u16) -> io::Result<Vec<SocketAddr>> {
    Ok(resolve_routes(resolver, host, port, has_route).await?.addresses)
}

/// Like [`resolve_host`], with the addresses that a later change of the routes can make usable.
pub async fn resolve_routes(
    resolver: &Resolver,
    host: &Host,
    port: u16,
    has_route: impl Fn(IpAddr, u16) -> bool,
) -> io::Result<HostAddresses> {
    let (addresses, partial_error) = match host {
        Host::Ip(address) => (vec![*address], None),
        Host::Name(name) => {
            let (addresses, partial_error) = lookup::resolve_name(resolver, name).await?;
            (order_addresses(addresses), partial_error)
        }
    };
    let (mut addresses, unrouted): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|address| has_route(*address, port));
    if addresses.is_empty() {
        addresses.clone_from(&unrouted);
        if addresses.iter().any(IpAddr::is_ipv4)
            && let Some(prefix) = nat64::discover_prefix(resolver).await
        {
            addresses.iter_mut().for_each(|address| *address = prefix.translate_address(*address));
        }
    }
    let [addresses, unrouted_addresses] = [addresses, unrouted].map(|addresses| {
        addresses.into_iter().take(MAXIMUM_ADDRESSES_PER_NAME).map(|address| (address, port).into()).collect()
    });
    Ok(HostAddresses { addresses, unrouted_addresses, partial_error })
}

/// Returns a UDP socket on a free port that can send to `target`'s address family.
pub fn bind_udp_socket(target: IpAddr) -> io::Result<UdpSocket> {
    let local: IpAddr =
        if target.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    UdpSocket::bind((local, 0))
}

/// Returns false if the routing table is known to lack `address`. Connecting a UDP socket sends nothing.
pub fn has_route(address: IpAddr, port: u16) -> bool {
    address.is_loopback() || has_source_address((address, port).into())
}

/// Returns the local address from which a new socket would send to `target`.
pub fn find_source_address(target: SocketAddr) -> io::Result<IpAddr> {
    let socket = bind_udp_socket(target.ip())?;
    socket.connect(target)?;
    Ok(socket.local_addr()?.ip())
}

fn has_source_address(target: SocketAddr) -> bool {
    find_source_address(target).err().is_none_or(|error| is_resource_exhaustion(&error))
}

/// A connect fails with `EADDRNOTAVAIL` if the device has no source address for `target`, or no free port.
fn classify_connect_error(error: io::Error, target: SocketAddr) -> io::Error {
    match error.kind() == io::ErrorKind::AddrNotAvailable && has_source_address(target) {
        true => io::Error::new(io::ErrorKind::QuotaExceeded, error),
        false => error,
    }
}

/// Alternates the address families, beginning with the resolver's first, as in RFC 8305. Each family
/// starts at a random address, so that clients spread over a name's machines.
fn order_addresses(addresses: Vec<IpAddr>) -> Vec<IpAddr> {
    let prefers_ipv4 = addresses.first().is_some_and(IpAddr::is_ipv4);
    let offset = getrandom::u32().unwrap_or_default() as usize;
    let families = [prefers_ipv4, !prefers_ipv4].map(|is_ipv4| {
        let mut family: Vec<_> = addresses.iter().filter(|address| address.is_ipv4() == is_ipv4).collect();
        family.sort();
        family.dedup();
        let start = offset % family.len().max(1);
        family.rotate_left(start);
        family
    });
    let get_pair =
        |index: usize| families.iter().filter_map(move |family| family.get(index).map(|address| **address));
    (0..addresses.len()).flat_map(get_pair).collect()
}

/// Returns the first stream that opens to one of `addresses`, with Nagle's algorithm off.
/// `configure` sets further options of each socket. There is no timeout.
pub async fn connect_first(
    addresses: &[SocketAddr],
    configure: impl Fn(&TcpSocket) -> io::Result<()>,
) -> io::Result<TcpStream> {
    let configure = &configure;
    race_attempts(addresses, |address| async move {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_nodelay(true)?;
        configure(&socket)?;
        socket.connect(address).await.map_err(|error| classify_connect_error(error, address))
    })
    .await
}

/// Starts the next attempt after [`ATTEMPT_DELAY`], or as soon as one fails.
async fn race_attempts<T, F: Future<Output = io::Result<T>>>(
    addresses: &[SocketAddr],
    connect: impl Fn(SocketAddr) -> F,
) -> io::Result<T> {
    let attempt_count = addresses.len().max(MINIMUM_ATTEMPT_COUNT);
    let mut waiting: VecDeque<_> = addresses.iter().copied().cycle().take(attempt_count).collect();
    let mut attempts = FuturesUnordered::new();
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the peer has no usable IP address");
    loop {
        if let Some(address) = waiting.pop_front() {
            let attempt = connect(address);
            attempts.push(async move { (address, attempt.await) });
        }
        let delay = if waiting.is_empty() { Duration::MAX } else { ATTEMPT_DELAY };
        match timeout(delay, attempts.next()).await {
            Ok(Some((_, Ok(stream)))) => return Ok(stream),
            Ok(Some((address, Err(error)))) => {
                waiting.retain(|other| *other != address);
                last_error = error;
            }
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

/// Resolves the host of `address` and opens a TCP connection with Nagle's algorithm off.
pub async fn connect_tcp(address: &PeerAddress) -> io::Result<TcpStream> {
    let addresses = resolve_host(&get_system_resolver(), &address.host, address.port).await?;
    connect_first(&addresses, |_| Ok(())).await
}

#[cfg(test)]
mod tests;
