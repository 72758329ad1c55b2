//! Lookups of one address family. A lookup of both hides the temporary failure of one behind the other's result.

use std::{
    ffi::CString,
    io,
    net::{IpAddr, Ipv6Addr},
    ptr,
};

use libc::{AF_INET, AF_INET6, c_int};

use super::{has_route, is_resource_exhaustion, is_temporary_lookup_failure};

/// Only an IPv6 default route covers this documentation address. Nothing is sent to it.
const IPV6_ROUTE_ADDRESS: IpAddr = IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1));

/// Returns the `result` of a lookup of `name` if it has an address with a route. Otherwise asks for each missing family,
/// and fails temporarily if one of those does and no other gives such an address.
pub(super) fn complete_lookup(name: &str, result: io::Result<Vec<IpAddr>>) -> io::Result<Vec<IpAddr>> {
    add_missing_families(result, |family| resolve_family(name, family), |address| has_route(*address, 1))
}

fn add_missing_families(
    result: io::Result<Vec<IpAddr>>,
    resolve_family: impl Fn(c_int) -> io::Result<Vec<IpAddr>>,
    has_route: impl Fn(&IpAddr) -> bool,
) -> io::Result<Vec<IpAddr>> {
    let (mut addresses, definite_error) = match result {
        Ok(addresses) => (addresses, None),
        Err(error) if is_temporary_lookup_failure(&error) || is_resource_exhaustion(&error) => {
            return Err(error);
        }
        Err(error) => (Vec::new(), Some(error)),
    };
    let mut temporary_error = None;
    for family in [AF_INET, AF_INET6] {
        if !addresses.iter().any(|address| address.is_ipv4() == (family == AF_INET) || has_route(address)) {
            match resolve_family(family) {
                Ok(family_addresses) => addresses.extend(family_addresses),
                // Some resolvers of IPv4 networks fail every AAAA query.
                Err(_) if family == AF_INET6 && !has_route(&IPV6_ROUTE_ADDRESS) => {}
                Err(error) => temporary_error = Some(error),
            }
        }
    }
    let temporary_error = temporary_error.filter(|_| !addresses.iter().any(has_route));
    temporary_error.or(definite_error.filter(|_| addresses.is_empty())).map_or(Ok(addresses), Err)
}

/// Returns the addresses of `name` in `family`. A definite failure gives none, and only `EAI_AGAIN` is an error.
#[expect(unsafe_code, reason = "the standard library cannot look up one address family")]
fn resolve_family(name: &str, family: c_int) -> io::Result<Vec<IpAddr>> {
    let Ok(name) = CString::new(name) else { return Ok(Vec::new()) };
    // SAFETY: each field of `addrinfo` is an integer or a raw pointer, for which zero is valid.
    let mut hints: libc::addrinfo = unsafe { std::mem::zeroed() };
    (hints.ai_family, hints.ai_socktype) = (family, libc::SOCK_STREAM);
    let mut first_entry = ptr::null_mut();
    // SAFETY: `name`, `hints` and `first_entry` outlive the call, and the service may be null.
    match unsafe { libc::getaddrinfo(name.as_ptr(), ptr::null(), &hints, &mut first_entry) } {
        0 => {}
        libc::EAI_AGAIN => {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "the lookup of one address family failed temporarily",
            ));
        }
        _ => return Ok(Vec::new()),
    }
    let (mut addresses, mut next_entry) = (Vec::new(), first_entry);
    // SAFETY: the list is valid until `freeaddrinfo`, and each `ai_addr` points to an address of its `ai_family`.
    unsafe {
        while let Some(entry) = next_entry.as_ref() {
            if entry.ai_family == AF_INET {
                let address = entry.ai_addr.cast::<libc::sockaddr_in>().read_unaligned();
                addresses.push(address.sin_addr.s_addr.to_ne_bytes().into());
            } else if entry.ai_family == AF_INET6 {
                let address = entry.ai_addr.cast::<libc::sockaddr_in6>().read_unaligned();
                addresses.push(address.sin6_addr.s6_addr.into());
            }
            next_entry = entry.ai_next;
        }
        libc::freeaddrinfo(first_entry);
    }
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use io::ErrorKind::{NotFound, TimedOut};

    use super::*;

    #[test]
    fn a_result_without_a_routed_address_hides_no_temporary_failure_of_one_family() {
        let [routed, unrouted]: [IpAddr; 2] = ["192.0.2.7", "2001:db8::7"].map(|text| text.parse().unwrap());
        for (first_result, ipv4_result, ipv6_result, expected) in [
            (Ok(vec![unrouted]), Err(TimedOut), Ok(vec![]), Err(TimedOut)),
            (Err(NotFound), Err(TimedOut), Ok(vec![]), Err(TimedOut)),
            (Err(NotFound), Ok(vec![]), Err(TimedOut), Err(TimedOut)),
            (Err(NotFound), Ok(vec![]), Ok(vec![]), Err(NotFound)),
            (Err(NotFound), Ok(vec![routed]), Err(TimedOut), Ok(vec![routed])),
            (Ok(vec![unrouted]), Ok(vec![routed]), Ok(vec![]), Ok(vec![unrouted, routed])),
            (Ok(vec![unrouted]), Ok(vec![]), Err(TimedOut), Ok(vec![unrouted])),
            (Ok(vec![routed]), Err(TimedOut), Err(TimedOut), Ok(vec![routed])),
        ] {
            let resolve_family = |family| {
                if family == AF_INET { &ipv4_result } else { &ipv6_result }.clone().map_err(io::Error::from)
            };
            let result = first_result.clone().map_err(io::Error::from);
            let result = add_missing_families(result, resolve_family, |address| {
                [routed, IPV6_ROUTE_ADDRESS].contains(address)
            });
            assert_eq!(
                result.map_err(|error| error.kind()),
                expected,
                "{first_result:?}, {ipv4_result:?}, {ipv6_result:?}"
            );
        }
    }

    #[test]
    fn a_failed_ipv6_lookup_does_not_count_without_an_ipv6_route() {
        let resolve_family = |family| if family == AF_INET { Ok(Vec::new()) } else { Err(TimedOut.into()) };
        let result = add_missing_families(Err(NotFound.into()), resolve_family, IpAddr::is_ipv4);
        assert_eq!(result.unwrap_err().kind(), NotFound);
    }

    #[test]
    #[should_panic(expected = "T28: the lookup succeeded without the failed family")]
    fn a_routed_address_hides_no_temporary_failure_of_the_other_family() {
        let [ipv4, ipv6]: [IpAddr; 2] = ["192.0.2.7", "2001:db8::7"].map(|text| text.parse().unwrap());
        // The A query failed in the lookup of both families, and a retry succeeds.
        let resolve_family = |family| Ok(vec![if family == AF_INET { ipv4 } else { ipv6 }]);
        let addresses = add_missing_families(Ok(vec![ipv6]), resolve_family, |_| true).unwrap();
        assert!(addresses.contains(&ipv4), "T28: the lookup succeeded without the failed family");
    }

    #[test]
    fn a_numeric_host_resolves_in_its_family() {
        for (name, family) in [("127.0.0.1", AF_INET), ("::1", AF_INET6)] {
            assert_eq!(resolve_family(name, family).unwrap(), [name.parse::<IpAddr>().unwrap()]);
        }
    }
}
