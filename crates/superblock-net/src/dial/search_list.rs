//! Lookups of each absolute name that a relative one can mean. The C library reports the result of only one of them.

use std::{io, net::IpAddr, panic::resume_unwind, thread};

use super::{
    MissingFamily, PartialLookup, family_lookup::merge_addresses, is_resource_exhaustion,
    is_temporary_lookup_failure, name_sources::read_system_file,
};

/// Only a wildcard answers for a name with this label.
const WILDCARD_PROBE_LABEL: &str = "no-such-label";

/// Returns the domains that the resolver may append to a name, in its order.
pub(super) fn read_search_domains() -> io::Result<Vec<String>> {
    let mut configuration = read_system_file("/etc/resolv.conf")?;
    if let Ok(domains) = std::env::var("LOCALDOMAIN") {
        configuration = format!("search . {domains}");
    }
    Ok(parse_search_domains(&configuration, &read_system_file("/proc/sys/kernel/hostname")?))
}

/// Returns the number of dots from which the resolver tries a name before the search domains.
pub(super) fn read_ndots() -> io::Result<usize> {
    let options = std::env::var("RES_OPTIONS").unwrap_or_default();
    Ok(parse_ndots(&format!("{}\noptions {options}", read_system_file("/etc/resolv.conf")?)).unwrap_or(1))
}

fn parse_ndots(configuration: &str) -> Option<usize> {
    let options = configuration.lines().filter_map(|line| line.strip_prefix("options"));
    options
        .flat_map(str::split_whitespace)
        .rev()
        .find_map(|option| option.strip_prefix("ndots:")?.parse().ok())
}

fn parse_search_domains(configuration: &str, host_name: &str) -> Vec<String> {
    let mut options = configuration.lines().filter_map(|line| {
        line.split(['#', ';']).next().unwrap_or_default().trim().split_once(char::is_whitespace)
    });
    let option = options.rfind(|(keyword, _)| matches!(*keyword, "search" | "domain"));
    let (_, domains) = option.or(host_name.split_once('.')).unwrap_or_default();
    let domains = domains.split_whitespace().map(|domain| domain.trim_matches('.').to_owned());
    domains.filter(|domain| !domain.is_empty()).collect()
}

/// Returns the addresses in `result`, and whether it has a temporary or local failure.
fn split_result(result: &io::Result<Vec<IpAddr>>) -> (Vec<IpAddr>, bool) {
    match result {
        Ok(addresses) => (addresses.clone(), false),
        Err(error) => match error.get_ref().and_then(|cause| cause.downcast_ref::<PartialLookup>()) {
            Some(partial) => (partial.addresses.clone(), true),
            None => (Vec::new(), is_temporary_lookup_failure(error) || is_resource_exhaustion(error)),
        },
    }
}

/// Returns the result of the first candidate with an address: the absolute `name` if it has a dot or `ndots` is 0, `name` in each of
/// `domains`, and then `name` itself, for sources other than DNS. An earlier temporary failure makes it a [`PartialLookup`].
///
/// The addresses that the C library would prefer count too: those of a search domain if `name` has fewer dots than `ndots`,
/// and with `has_local_source` those of a `name` without a dot.
pub(super) fn resolve_candidates(
    name: &str,
    domains: &[String],
    ndots: usize,
    has_local_source: bool,
    resolve_name: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Sync,
) -> io::Result<Vec<IpAddr>> {
    if domains.is_empty() || name.ends_with('.') {
        return resolve_name(name);
    }
    let (mut absolute_error, mut search_error) = (None, None);
    let dot_count = name.matches('.').count();
    let add_short_name = |result| {
        if has_local_source && dot_count == 0 { merge_results(result, resolve_name(name)) } else { result }
    };
    if dot_count > 0 || ndots == 0 {
        let result = resolve_name(&format!("{name}."));
        match split_result(&result) {
            (addresses, _) if !addresses.is_empty() && dot_count < ndots => {
                let candidates = Vec::from_iter(domains.iter().map(|domain| format!("{name}.{domain}.")));
                return resolve_concurrently(&candidates, &resolve_name)
                    .into_iter()
                    .fold(result, merge_results);
            }
            (addresses, _) if !addresses.is_empty() => return result,
            (_, has_failed) => absolute_error = result.err().filter(|_| has_failed),
        }
    }
    for domain in domains {
        let candidate = format!("{name}.{domain}.");
        let result = resolve_name(&candidate);
        let (addresses, has_failed) = split_result(&result);
        if addresses.is_empty() {
            search_error = search_error.or(result.err().filter(|_| has_failed));
            continue;
        }
        // A resolver without an upstream fails each absolute name. A record for `candidate` itself shows that `name` is relative.
        let probe_wildcard = |_| {
            let probe_name = candidate.replacen('.', &format!(".{WILDCARD_PROBE_LABEL}."), 1);
            match split_result(&resolve_name(&probe_name)) {
                (addresses, _) if !addresses.is_empty() => Some(MissingFamily::Failed),
                (_, has_failed) => has_failed.then_some(MissingFamily::Ambiguous),
            }
        };
        let partial = result.err().and_then(|error| error.downcast::<PartialLookup>().ok());
        let missing_family = match search_error
            .map(|_| MissingFamily::Failed)
            .or_else(|| absolute_error.and_then(probe_wildcard))
        {
            failure @ Some(MissingFamily::Failed) => failure,
            failure => partial.map(|partial| partial.missing_family).or(failure),
        };
        return add_short_name(build_result(addresses, missing_family));
    }
    absolute_error.or(search_error).map_or_else(|| resolve_name(name), |error| add_short_name(Err(error)))
}

/// Returns the result for each of `names`, in order. The calling thread resolves a name whose thread cannot start.
fn resolve_concurrently(
    names: &[String],
    resolve_name: &(impl Fn(&str) -> io::Result<Vec<IpAddr>> + Sync),
) -> Vec<io::Result<Vec<IpAddr>>> {
    thread::scope(|scope| {
        let handles = Vec::from_iter(names.iter().map(|name| {
            thread::Builder::new()
                .name("superblock-dns".to_owned())
                .spawn_scoped(scope, || resolve_name(name))
        }));
        Vec::from_iter(handles.into_iter().zip(names).map(|(handle, name)| match handle {
            Ok(handle) => handle.join().unwrap_or_else(|payload| resume_unwind(payload)),
            Err(_) => resolve_name(name),
        }))
    })
}

/// Returns the addresses of both results, or `first` if there are none. The failure of a whole lookup makes them ambiguous.
fn merge_results(first: io::Result<Vec<IpAddr>>, second: io::Result<Vec<IpAddr>>) -> io::Result<Vec<IpAddr>> {
    let addresses = merge_addresses(split_result(&first).0, split_result(&second).0);
    let failures = [&first, &second].map(|result| {
        let partial =
            result.as_ref().err()?.get_ref().and_then(|cause| cause.downcast_ref::<PartialLookup>());
        split_result(result)
            .1
            .then(|| partial.map_or(MissingFamily::Ambiguous, |partial| partial.missing_family))
    });
    let mut kinds = [MissingFamily::Failed, MissingFamily::Unsupported, MissingFamily::Ambiguous].into_iter();
    if addresses.is_empty() {
        first
    } else {
        build_result(addresses, kinds.find(|kind| failures.contains(&Some(*kind))))
    }
}

fn build_result(addresses: Vec<IpAddr>, missing_family: Option<MissingFamily>) -> io::Result<Vec<IpAddr>> {
    let Some(missing_family) = missing_family else { return Ok(addresses) };
    Err(io::Error::new(io::ErrorKind::TimedOut, PartialLookup { addresses, missing_family }))
}

#[cfg(test)]
mod tests {
    use io::ErrorKind::{self, NotFound, TimedOut};

    use super::*;

    /// The last byte of an address, or the kind of the error.
    type Response = Result<u8, ErrorKind>;
    const WILDCARD: Response = Ok(7);
    const REAL: Response = Ok(8);

    /// Resolves `name` with `search lan corp`. A name that is not in `records` gets `default_response`.
    #[track_caller]
    fn check_lookup(
        name: &str,
        records: &[(&str, Response)],
        default_response: Response,
        expected: Response,
    ) {
        assert_eq!(run_lookup(name, records, default_response), expected, "{name}, {records:?}");
    }

    fn run_lookup(name: &str, records: &[(&str, Response)], default_response: Response) -> Response {
        let result = resolve_candidates(name, &["lan", "corp"].map(String::from), 1, false, |candidate| {
            let record = records.iter().find(|record| record.0 == candidate);
            Ok(vec![[192, 0, 2, record.map_or(default_response, |record| record.1)?].into()])
        });
        match result.map_err(|error| error.kind())?[..] {
            [IpAddr::V4(address)] => Ok(address.octets()[3]),
            ref addresses => panic!("unexpected addresses: {addresses:?}"),
        }
    }

    #[test]
    fn a_wildcard_search_domain_hides_no_result_of_the_absolute_name() {
        for (response, expected) in [(REAL, REAL), (Err(TimedOut), Err(TimedOut)), (Err(NotFound), WILDCARD)]
        {
            check_lookup("node.test", &[("node.test.", response)], WILDCARD, expected);
        }
        check_lookup("node", &[("node.", Err(TimedOut))], WILDCARD, WILDCARD);
    }

    #[test]
    fn a_wildcard_without_addresses_hides_no_temporary_failure() {
        check_lookup("node.test", &[("node.test.", Err(TimedOut))], Err(NotFound), Err(TimedOut));
    }

    #[test]
    fn no_other_candidate_hides_the_temporary_failure_of_a_relative_name() {
        for name in ["node", "node.test"] {
            for later_response in [Err(NotFound), WILDCARD] {
                let [first, second] = ["lan", "corp"].map(|domain| format!("{name}.{domain}."));
                let records = [(&*first, Err(TimedOut)), (&*second, later_response)];
                check_lookup(name, &records, Err(NotFound), Err(TimedOut));
            }
        }
    }

    #[test]
    fn a_relative_name_without_a_wildcard_needs_no_upstream_resolver() {
        let records = [("node.test.", Err(TimedOut)), ("node.test.lan.", REAL), ("node.test", REAL)];
        check_lookup("node.test", &records, Err(NotFound), REAL);
    }

    /// Resolves `name` with `search lan`. Each name but `existing_name` gets `default_response`.
    fn resolve_with_record(
        name: &str,
        existing_name: &str,
        default_response: Response,
    ) -> io::Result<Vec<IpAddr>> {
        resolve_candidates(name, &["lan".to_owned()], 1, true, |candidate| {
            Ok(vec![[192, 0, 2, if candidate == existing_name { REAL } else { default_response }?].into()])
        })
    }

    #[test]
    fn a_relative_name_is_ambiguous_if_each_other_name_fails() {
        for (name, existing_name) in [("node.test", "node.test.lan."), ("node", "node")] {
            let error = resolve_with_record(name, existing_name, Err(TimedOut)).unwrap_err();
            let PartialLookup { addresses, missing_family } = error.downcast().unwrap();
            assert_eq!((addresses, missing_family), (vec![[192, 0, 2, 8].into()], MissingFamily::Ambiguous));
        }
    }

    #[test]
    fn a_wildcard_search_domain_hides_no_address_of_a_name_without_a_dot() {
        let addresses = resolve_with_record("node", "node", WILDCARD).unwrap();
        assert!(addresses.contains(&[192, 0, 2, 8].into()), "{addresses:?}");
    }

    #[test]
    fn with_ndots_0_a_wildcard_hides_no_failure_of_a_name_without_a_dot() {
        for (configuration, is_complete) in [("options edns0 ndots:0", false), ("# options ndots:0", true)] {
            let result = resolve_candidates(
                "node",
                &["lan".to_owned()],
                parse_ndots(configuration).unwrap_or(1),
                false,
                |name| {
                    if name == "node." { Err(TimedOut.into()) } else { Ok(vec![[192, 0, 2, 7].into()]) }
                },
            );
            assert_eq!(result.is_ok(), is_complete, "{configuration}");
        }
    }

    #[test]
    fn an_absolute_name_with_fewer_dots_than_ndots_hides_no_search_domain() {
        for (ndots, expected_count) in [(1, 1), (5, 2)] {
            let resolve_name = |name: &str| Ok(vec![[192, 0, 2, name.len() as u8].into()]);
            let addresses =
                resolve_candidates("node.test", &["lan".to_owned()], ndots, false, resolve_name).unwrap();
            assert_eq!(addresses.len(), expected_count);
        }
    }

    #[test]
    fn the_search_domains_of_an_existing_name_are_resolved_concurrently() {
        use std::sync::{Condvar, Mutex};
        let domains = ["a", "bb", "ccc"].map(String::from);
        let (start_count, condition) = (Mutex::new(0), Condvar::new());
        let result = resolve_candidates("node.test", &domains, 5, false, |name| {
            if name != "node.test." {
                let mut count = start_count.lock().unwrap();
                *count += 1;
                condition.notify_all();
                let timeout = std::time::Duration::from_secs(30);
                let wait = condition.wait_timeout_while(count, timeout, |count| *count < domains.len());
                assert!(!wait.unwrap().1.timed_out(), "T58: the next lookup waited for that of {name}");
            }
            Ok(vec![[192, 0, 2, name.len() as u8].into()])
        });
        assert_eq!(result.unwrap(), [10, 12, 13, 14].map(|byte| IpAddr::from([192, 0, 2, byte])));
    }

    /// The results are the same if the peer's name is relative, and an unrelated host has the absolute one.
    #[test]
    #[should_panic(expected = "T58: the name of a dead peer stays ambiguous")]
    fn a_full_name_with_fewer_dots_than_ndots_needs_no_authentication_if_a_search_domain_fails() {
        let result = resolve_candidates("node.test", &["lan".to_owned()], 5, false, |name| {
            if name == "node.test." { Ok(vec![[192, 0, 2, 7].into()]) } else { Err(TimedOut.into()) }
        });
        let Err(error) = result else { return };
        let missing_family = error.downcast::<PartialLookup>().unwrap().missing_family;
        assert!(missing_family != MissingFamily::Ambiguous, "T58: the name of a dead peer stays ambiguous");
    }

    #[test]
    fn a_name_without_a_dot_keeps_the_failure_of_its_address_family() {
        let result = resolve_candidates("node", &["lan".to_owned()], 1, true, |name| match name {
            "node" => build_result(vec![[192, 0, 2, 7].into()], Some(MissingFamily::Failed)),
            _ => Err(TimedOut.into()),
        });
        assert_eq!(
            result.unwrap_err().downcast::<PartialLookup>().unwrap().missing_family,
            MissingFamily::Failed
        );
    }

    #[test]
    fn candidates_after_the_first_address_do_not_count() {
        check_lookup("node.test", &[("node.test.", REAL)], Err(TimedOut), REAL);
        check_lookup("node.test.", &[("node.test.", REAL)], Err(TimedOut), REAL);
        check_lookup("node", &[("node.lan.", REAL)], Err(TimedOut), REAL);
    }

    #[test]
    fn a_name_outside_dns_resolves_with_or_without_search_domains() {
        check_lookup("node", &[("node", REAL)], Err(NotFound), REAL);
        let resolve_name =
            |name: &str| if name == "node.test" { Ok(Vec::new()) } else { Err(TimedOut.into()) };
        assert!(resolve_candidates("node.test", &[], 1, false, resolve_name).is_ok());
    }

    #[test]
    fn the_last_search_option_takes_precedence_over_the_host_name() {
        for (configuration, expected) in [
            ("domain old\nsearch\tlan. corp # comment\nnameserver 127.0.0.1", &["lan", "corp"][..]),
            ("search .", &[]),
            ("# search lan", &["home.test"]),
        ] {
            assert_eq!(parse_search_domains(configuration, "host.home.test\n"), expected);
        }
    }
}
