//! Lookups of one address family. A lookup of both hides the temporary failure of one behind the other's result.

use std::{
    cell::Cell,
    ffi::CString,
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    ptr,
};

use libc::{AF_INET, AF_INET6, c_int};

use super::{
    MissingFamily, has_route, is_resource_exhaustion, is_temporary_lookup_failure,
    lookup::PartialLookup,
    name_sources::{NameSources, read_system_file},
};

/// Without the final dot, the C library repeats an AAAA query that gives no address in each search domain.
const ABSOLUTE_DISCOVERY_NAME: &str = "ipv4only.arpa.";
/// Only a default route covers these documentation addresses. Nothing is sent to them.
const IPV4_ROUTE_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(192, 0, 2, 1));
const IPV6_ROUTE_ADDRESS: IpAddr = IpAddr::V6(Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1));

/// Returns the `result` of a lookup of `name` if it has an address with a route. Otherwise asks for each missing family,
/// and fails temporarily if one of those does and no other gives such an address.
pub(super) fn complete_lookup(name: &str, result: io::Result<Vec<IpAddr>>) -> io::Result<Vec<IpAddr>> {
    let has_route = |address: &IpAddr| has_route(*address, 1);
    if result.as_ref().is_ok_and(|addresses| addresses.iter().any(has_route)) {
        return result;
    }
    add_missing_families(result, |family| resolve_family(name, family), has_route)
}

/// Asks for each family that the `result` of a lookup of `name` lacks. If one fails temporarily beside an address with a
/// route, the error is a [`PartialLookup`]. `is_slow` says whether that lookup may have waited for a lost query.
pub(super) fn complete_all_families(
    name: &str,
    result: io::Result<Vec<IpAddr>>,
    is_slow: bool,
) -> io::Result<Vec<IpAddr>> {
    let static_addresses = read_static_addresses(name)?;
    let is_static = !static_addresses.is_empty() && NameSources::read_configuration()?.prefers_hosts_file();
    // Without `multi on` in `host.conf`, glibc returns only the first entry.
    let result =
        if is_static { result.map(|addresses| merge_addresses(addresses, static_addresses)) } else { result };
    let has_route = |address: &IpAddr| has_route(*address, 1);
    complete_unless_static(result, is_static, has_route, |result| {
        report_missing_family(name, result, is_slow, resolve_family, has_route)
    })
}

/// `is_static` says that `result` is from the hosts file, which overrides DNS for both families if an address has a route.
fn complete_unless_static(
    result: io::Result<Vec<IpAddr>>,
    is_static: bool,
    has_route: impl Fn(&IpAddr) -> bool,
    complete_result: impl FnOnce(io::Result<Vec<IpAddr>>) -> io::Result<Vec<IpAddr>>,
) -> io::Result<Vec<IpAddr>> {
    match result {
        Ok(addresses) if is_static && addresses.iter().any(has_route) => Ok(addresses),
        result => complete_result(result),
    }
}

/// Returns the addresses of `name` in the hosts file. Its entries match no absolute name.
pub(super) fn read_static_addresses(name: &str) -> io::Result<Vec<IpAddr>> {
    Ok(parse_static_addresses(&read_system_file("/etc/hosts")?, name))
}

fn parse_static_addresses(text: &str, name: &str) -> Vec<IpAddr> {
    let parse_entry = |line: &str| {
        let mut words = line.split('#').next()?.split_whitespace();
        words.next()?.parse().ok().filter(|_| words.any(|word| word.eq_ignore_ascii_case(name)))
    };
    text.lines().filter_map(parse_entry).collect()
}

/// Returns `addresses`, followed by those of `other_addresses` that it lacks.
pub(super) fn merge_addresses(addresses: Vec<IpAddr>, mut other_addresses: Vec<IpAddr>) -> Vec<IpAddr> {
    other_addresses.retain(|address| !addresses.contains(address));
    [addresses, other_addresses].concat()
}

/// Returns whether this thread's last lookup ended with a name server's error, such as FORMERR, and clears that state.
/// glibc reports such an error as a missing name.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "the standard library does not expose `h_errno`")]
fn take_server_error() -> bool {
    const NO_RECOVERY: c_int = 3;
    // SAFETY: the pointer is to a thread-local integer, which is valid for the life of this thread.
    unsafe { __h_errno_location().replace(0) == NO_RECOVERY }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[expect(unsafe_code, reason = "the crate `libc` does not declare this function")]
unsafe extern "C" {
    pub(super) fn __h_errno_location() -> *mut c_int;
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn take_server_error() -> bool {
    false
}

/// Returns whether the `error_code` of this thread's last `getaddrinfo` shows nothing about the name.
fn is_resolver_failure(error_code: c_int) -> bool {
    take_server_error() || matches!(error_code, libc::EAI_AGAIN | libc::EAI_FAIL)
}

fn report_missing_family(
    name: &str,
    result: io::Result<Vec<IpAddr>>,
    is_slow: bool,
    resolve_family: impl Fn(&str, c_int) -> io::Result<Vec<IpAddr>>,
    has_route: impl Fn(&IpAddr) -> bool,
) -> io::Result<Vec<IpAddr>> {
    // No peer controls `ABSOLUTE_DISCOVERY_NAME`. If both of its families fail, the resolver has an outage.
    let is_unsupported = |family| {
        (family == AF_INET6 || !has_route(&IPV4_ROUTE_ADDRESS))
            && resolve_family(ABSOLUTE_DISCOVERY_NAME, family)
                .is_err_and(|error| is_temporary_lookup_failure(&error))
            && resolve_family(ABSOLUTE_DISCOVERY_NAME, if family == AF_INET { AF_INET6 } else { AF_INET })
                .is_ok()
    };
    let has_routed_address = result.as_ref().is_ok_and(|addresses| addresses.iter().any(&has_route));
    let failure = Cell::new(None);
    let resolve_missing_family = |family| {
        // A resolver that drops each query of `family` would cost its whole timeout once more.
        if is_slow && has_routed_address && is_unsupported(family) {
            failure.set(Some((family, true)));
            return Err(io::ErrorKind::TimedOut.into());
        }
        resolve_family(name, family).inspect_err(|_| failure.set(Some((family, false))))
    };
    let addresses = add_missing_families(result, resolve_missing_family, &has_route)?;
    let missing_family = match failure.get().filter(|_| addresses.iter().any(&has_route)) {
        None => return Ok(addresses),
        Some((family, is_skipped)) if is_skipped || is_unsupported(family) => MissingFamily::Unsupported,
        Some(_) => MissingFamily::Failed,
    };
    Err(io::Error::new(io::ErrorKind::TimedOut, PartialLookup { addresses, missing_family }))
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
        let is_needed =
            family == AF_INET || has_route(&IPV6_ROUTE_ADDRESS) || !addresses.iter().any(&has_route);
        if is_needed && !addresses.iter().any(|address| address.is_ipv4() == (family == AF_INET)) {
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

/// Returns the addresses of `name` in `family`. A definite failure gives none. A temporary or a local one is an error.
#[expect(unsafe_code, reason = "the standard library cannot look up one address family")]
fn resolve_family(name: &str, family: c_int) -> io::Result<Vec<IpAddr>> {
    let Ok(name) = CString::new(name) else { return Ok(Vec::new()) };
    // SAFETY: each field of `addrinfo` is an integer or a raw pointer, for which zero is valid.
    let mut hints: libc::addrinfo = unsafe { std::mem::zeroed() };
    (hints.ai_family, hints.ai_socktype) = (family, libc::SOCK_STREAM);
    let mut first_entry = ptr::null_mut();
    take_server_error();
    // SAFETY: `name`, `hints` and `first_entry` outlive the call, and the service may be null.
    match unsafe { libc::getaddrinfo(name.as_ptr(), ptr::null(), &hints, &mut first_entry) } {
        0 => {}
        error_code if is_resolver_failure(error_code) => {
            return Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "the lookup of one address family failed temporarily",
            ));
        }
        libc::EAI_MEMORY | libc::EAI_SYSTEM => {
            return Err(io::Error::new(io::ErrorKind::QuotaExceeded, io::Error::last_os_error()));
        }
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        _ if NameSources::read_configuration()?.may_hide_dns_failure(&name.to_string_lossy()) => {
            return super::dns_query::query_addresses(&name, family);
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
    use std::sync::atomic::{AtomicUsize, Ordering};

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
    fn a_routed_address_hides_no_temporary_failure_of_the_other_family() {
        let [ipv4, ipv6]: [IpAddr; 2] = ["192.0.2.7", "2001:db8::7"].map(|text| text.parse().unwrap());
        // The A query failed in the lookup of both families, and a retry succeeds.
        let resolve_family = |family| Ok(vec![if family == AF_INET { ipv4 } else { ipv6 }]);
        let addresses = add_missing_families(Ok(vec![ipv6]), resolve_family, |_| true).unwrap();
        assert!(addresses.contains(&ipv4), "T28: the lookup succeeded without the failed family");
    }

    #[test]
    fn a_family_is_unsupported_only_if_it_alone_fails_for_the_discovery_name_too() {
        use MissingFamily::{Failed, Unsupported};
        let [ipv4, ipv6]: [IpAddr; 2] = ["192.0.2.7", "2001:db8::7"].map(|text| text.parse().unwrap());
        for (address, failed_families, unrouted_address, expected) in [
            (ipv4, &[][..], None, Some(Failed)),
            (ipv6, &[], None, Some(Failed)),
            (ipv4, &[AF_INET6], None, Some(Unsupported)),
            (ipv4, &[AF_INET, AF_INET6], None, Some(Failed)),
            (ipv6, &[AF_INET], None, Some(Failed)),
            (ipv6, &[AF_INET], Some(IPV4_ROUTE_ADDRESS), Some(Unsupported)),
            (ipv4, &[AF_INET6], Some(IPV6_ROUTE_ADDRESS), None),
        ] {
            for is_slow in [false, true] {
                let resolve_family = |name: &str, family| match name == ABSOLUTE_DISCOVERY_NAME {
                    true if !failed_families.contains(&family) => Ok(Vec::new()),
                    _ => Err(TimedOut.into()),
                };
                let has_route = |address: &IpAddr| Some(*address) != unrouted_address;
                let result =
                    report_missing_family("dual.test", Ok(vec![address]), is_slow, resolve_family, has_route);
                let summary = result.map(|addresses| (addresses, None)).unwrap_or_else(|error| {
                    let partial = error.downcast::<PartialLookup>().unwrap();
                    (partial.addresses, Some(partial.missing_family))
                });
                assert_eq!(summary, (vec![address], expected), "{failed_families:?}, {unrouted_address:?}");
            }
        }
    }

    /// Resolves `name` with `search lan corp` and routes for both families. `answer_query` gets an absolute name and a family.
    /// Returns the result and the number of queries, each of which takes 5 s. With `ndots` up to 1 they are sequential.
    fn simulate_lookup(
        name: &str,
        ndots: usize,
        answer_query: impl Fn(&str, c_int) -> io::Result<Vec<IpAddr>> + Sync,
    ) -> (io::Result<Vec<IpAddr>>, usize) {
        let (domains, query_count) = (["lan", "corp"].map(String::from), AtomicUsize::new(0));
        let resolve_family = |name: &str, family| {
            let suffixes = if name.ends_with('.') { &[""][..] } else { &[".", ".lan.", ".corp."] };
            let results = suffixes.iter().map(|suffix| answer_query(&format!("{name}{suffix}"), family));
            results
                .inspect(|_| _ = query_count.fetch_add(1, Ordering::Relaxed))
                .find(|result| !result.as_ref().is_ok_and(Vec::is_empty))
                .unwrap_or(Ok(Vec::new()))
        };
        let is_slow = std::time::Duration::from_secs(5) >= crate::dial::lookup::SLOW_LOOKUP_DURATION;
        let result = crate::dial::search_list::resolve_candidates(name, &domains, ndots, false, |name| {
            report_missing_family(name, resolve_family(name, AF_INET), is_slow, resolve_family, |_| true)
        });
        (result, query_count.into_inner())
    }

    fn answer_from_ipv4_zone(name: &str, family: c_int) -> io::Result<Vec<IpAddr>> {
        let has_record = family == AF_INET && ["node.test.", "node.corp.", "ipv4only.arpa."].contains(&name);
        Ok(Vec::from_iter(has_record.then_some([192, 0, 2, 7].into())))
    }

    #[test]
    fn a_slow_lookup_of_a_full_name_queries_no_search_domain() {
        let (result, query_count) = simulate_lookup("node.test", 1, answer_from_ipv4_zone);
        assert_eq!((result.unwrap().len(), query_count), (1, 2), "T56: the address and query counts");
    }

    /// After 8 queries of 5 s each, a sync of 45 s still has time for a window of 4 s.
    #[test]
    #[should_panic(expected = "T56: a removed name needed")]
    fn a_slow_lookup_of_a_removed_name_ends_before_the_sync_deadline() {
        let (result, query_count) = simulate_lookup("removed.test", 1, answer_from_ipv4_zone);
        assert!(result.unwrap().is_empty());
        assert!(query_count <= 8, "T56: a removed name needed {query_count} sequential queries");
    }

    fn find_missing_family(result: io::Result<Vec<IpAddr>>) -> Option<MissingFamily> {
        Some(result.err()?.downcast::<PartialLookup>().unwrap().missing_family)
    }

    #[test]
    #[should_panic(expected = "T28: the AAAA failure in the first search domain blocks the sync")]
    fn a_failure_of_all_ipv6_lookups_blocks_no_name_in_the_second_search_domain() {
        let (result, _) = simulate_lookup("node", 1, |name, family| match family {
            AF_INET => answer_from_ipv4_zone(name, family),
            _ => Err(TimedOut.into()),
        });
        assert!(
            find_missing_family(result) != Some(MissingFamily::Failed),
            "T28: the AAAA failure in the first search domain blocks the sync"
        );
    }

    /// A resolver that has cached a wildcard's answer gives the same results in an outage.
    #[test]
    #[should_panic(expected = "T48: the name of a dead peer stays ambiguous")]
    fn with_ndots_0_a_short_name_needs_no_authentication_if_each_other_name_fails() {
        let (result, _) = simulate_lookup("node", 0, |name, family| match name {
            "node.lan." => answer_from_ipv4_zone("node.test.", family),
            _ => Err(TimedOut.into()),
        });
        assert!(
            find_missing_family(result) != Some(MissingFamily::Ambiguous),
            "T48: the name of a dead peer stays ambiguous"
        );
    }

    #[test]
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    #[expect(unsafe_code, reason = "it sets `h_errno` as a lookup does")]
    fn a_format_error_of_the_name_server_is_no_missing_name() {
        // The results of glibc 2.36 for FORMERR and NXDOMAIN.
        for (host_error, expected) in [(3, true), (1, false)] {
            // SAFETY: the pointer is to an integer of this thread.
            unsafe { __h_errno_location().write(host_error) };
            assert_eq!(is_resolver_failure(libc::EAI_NONAME), expected);
        }
        assert!(is_resolver_failure(libc::EAI_FAIL));
    }

    #[test]
    fn a_routed_entry_of_the_hosts_file_needs_no_name_server() {
        for (is_static, has_route) in [(true, true), (true, false), (false, true)] {
            let result = Ok(vec![[192, 0, 2, 7].into()]);
            let result = complete_unless_static(result, is_static, |_| has_route, |_| Err(TimedOut.into()));
            assert_eq!(result.is_ok(), is_static && has_route);
        }
    }

    #[test]
    fn each_entry_of_a_name_in_the_hosts_file_counts() {
        let text = "192.0.2.7 node\n192.0.2.8 other # node\n2001:db8::7 alias NODE\n";
        let expected: [IpAddr; 2] = ["192.0.2.7", "2001:db8::7"].map(|text| text.parse().unwrap());
        assert_eq!(merge_addresses(vec![expected[0]], parse_static_addresses(text, "node")), expected);
    }

    #[test]
    fn a_numeric_host_resolves_in_its_family() {
        for (name, family) in [("127.0.0.1", AF_INET), ("::1", AF_INET6)] {
            assert_eq!(resolve_family(name, family).unwrap(), [name.parse::<IpAddr>().unwrap()]);
        }
    }
}
