//! Detects a lookup that has failed for only one address family. `getaddrinfo` reports that as a success.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use dns_lookup::{AddrFamily, AddrInfoHints, LookupError, LookupErrorKind, SockType, getaddrinfo};

/// Only a default route covers these documentation addresses. Nothing is sent to them.
pub const DEFAULT_ROUTE_ADDRESSES: [SocketAddr; 2] = [
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1)), 1),
    SocketAddr::new(IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1)), 1),
];

/// The inner error of a [`Resolver`](super::Resolver) that has found only some of a name's machines. A wallet asks
/// those, and treats the others like an unresolved name.
#[derive(Debug, thiserror::Error)]
#[error("the query for one address family failed: {cause}")]
pub struct PartialLookup {
    /// The addresses of the other family.
    pub addresses: Vec<IpAddr>,
    /// The error of the failed query.
    pub cause: io::Error,
}

/// Repeats the query for each family that `addresses` lacks and for which the device has a default route.
pub(super) fn add_missing_families(name: &str, addresses: Vec<IpAddr>) -> io::Result<Vec<IpAddr>> {
    let has_route = |address: SocketAddr| super::has_route(address.ip(), address.port());
    query_missing_families(addresses, has_route, |family| {
        let hints =
            AddrInfoHints { address: family.into(), socktype: SockType::Stream.into(), ..Default::default() };
        let entries = getaddrinfo(Some(name), None, Some(hints));
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        let entries = entries.map_err(|error| correct_error(error, read_h_errno()));
        entries?.map(|entry| Ok(entry?.sockaddr.ip())).collect()
    })
}

/// glibc reports a name server's FORMERR like a missing name. Only `h_errno` tells them apart.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn correct_error(error: LookupError, h_errno: i32) -> LookupError {
    const NO_RECOVERY: i32 = 3;
    if h_errno == NO_RECOVERY { LookupError::new(libc::EAI_FAIL) } else { error }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "no crate exposes `h_errno`")]
fn read_h_errno() -> i32 {
    unsafe extern "C" {
        fn __h_errno_location() -> *const i32;
    }
    // SAFETY: The function returns the address of this thread's initialized variable.
    unsafe { *__h_errno_location() }
}

fn query_missing_families(
    mut addresses: Vec<IpAddr>,
    has_route: impl Fn(SocketAddr) -> bool,
    query_family: impl Fn(AddrFamily) -> Result<Vec<IpAddr>, LookupError>,
) -> io::Result<Vec<IpAddr>> {
    for (family, route) in [AddrFamily::Inet, AddrFamily::Inet6].into_iter().zip(DEFAULT_ROUTE_ADDRESSES) {
        if addresses.iter().any(|address| address.is_ipv4() == route.is_ipv4()) || !has_route(route) {
            continue;
        }
        match query_family(family) {
            Ok(further) => addresses.extend(further),
            Err(error) if matches!(error.kind(), LookupErrorKind::NoName | LookupErrorKind::NoData) => {}
            Err(error) => return Err(io::Error::other(PartialLookup { addresses, cause: error.into() })),
        }
    }
    Ok(addresses)
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    const ADDRESSES: [IpAddr; 2] = [IpAddr::V4(Ipv4Addr::LOCALHOST), IpAddr::V6(Ipv6Addr::LOCALHOST)];

    #[test]
    fn a_failed_query_for_a_routed_family_makes_the_lookup_partial() {
        for (address, code) in ADDRESSES.into_iter().zip([libc::EAI_AGAIN, libc::EAI_FAIL]) {
            let error = query_missing_families(vec![address], |_| true, |_| Err(LookupError::new(code)));
            assert_eq!(error.unwrap_err().downcast::<PartialLookup>().unwrap().addresses, [address]);
        }
    }

    #[test]
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    fn a_format_error_is_no_missing_name() {
        for (h_errno, is_partial) in [(1, false), (3, true)] {
            let query_family = |_| Err(correct_error(LookupError::new(libc::EAI_NONAME), h_errno));
            assert_eq!(
                query_missing_families(ADDRESSES[..1].into(), |_| true, query_family).is_err(),
                is_partial
            );
        }
    }

    #[test]
    fn a_repeated_query_adds_its_addresses_or_shows_that_the_family_has_none() {
        let query_ipv6 = |result: fn() -> _| {
            let query_family = |family| {
                assert_eq!(family, AddrFamily::Inet6);
                result()
            };
            query_missing_families(ADDRESSES[..1].into(), |_| true, query_family).unwrap()
        };
        assert_eq!(query_ipv6(|| Ok(ADDRESSES[1..].into())), ADDRESSES);
        assert_eq!(query_ipv6(|| Err(LookupError::new(libc::EAI_NONAME))), ADDRESSES[..1]);
    }

    #[test]
    fn a_family_with_an_address_or_without_a_route_gets_no_query() {
        let query_family = |family| panic!("{family:?} was queried");
        assert_eq!(query_missing_families(ADDRESSES.into(), |_| true, query_family).unwrap(), ADDRESSES);
        let result = query_missing_families(ADDRESSES[..1].into(), |route| route.is_ipv4(), query_family);
        assert_eq!(result.unwrap(), ADDRESSES[..1]);
    }
}
