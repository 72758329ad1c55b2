//! Lookups of each absolute name that a relative one can mean. The C library reports the result of only one of them.

use std::{io, net::IpAddr};

use super::{MissingFamily, PartialLookup, is_resource_exhaustion, is_temporary_lookup_failure};

/// Only a wildcard answers for a name with this label.
const WILDCARD_PROBE_LABEL: &str = "no-such-label";

/// Returns the domains that the resolver may append to a name, in its order.
pub(super) fn read_search_domains() -> Vec<String> {
    let read_text = |path| String::from_utf8_lossy(&std::fs::read(path).unwrap_or_default()).into_owned();
    let mut configuration = read_text("/etc/resolv.conf");
    if let Ok(domains) = std::env::var("LOCALDOMAIN") {
        configuration = format!("search . {domains}");
    }
    parse_search_domains(&configuration, &read_text("/proc/sys/kernel/hostname"))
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

/// Returns the result of the first candidate with an address: the absolute `name` if it has a dot, `name` in each of
/// `domains`, and then `name` itself, for sources other than DNS. An earlier temporary failure makes it a [`PartialLookup`].
pub(super) fn resolve_candidates(
    name: &str,
    domains: &[String],
    resolve_name: impl Fn(&str) -> io::Result<Vec<IpAddr>>,
) -> io::Result<Vec<IpAddr>> {
    if domains.is_empty() || name.ends_with('.') {
        return resolve_name(name);
    }
    let (mut absolute_error, mut search_error) = (None, None);
    if name.contains('.') {
        let result = resolve_name(&format!("{name}."));
        match split_result(&result) {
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
        let may_be_wildcard = || {
            let probe_name = candidate.replacen('.', &format!(".{WILDCARD_PROBE_LABEL}."), 1);
            split_result(&resolve_name(&probe_name)) != (Vec::new(), false)
        };
        if search_error.is_some() || (absolute_error.is_some() && may_be_wildcard()) {
            let partial = PartialLookup { addresses, missing_family: MissingFamily::Failed };
            return Err(io::Error::new(io::ErrorKind::TimedOut, partial));
        }
        return result;
    }
    absolute_error.or(search_error).map_or_else(|| resolve_name(name), Err)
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
        let result = resolve_candidates(name, &["lan", "corp"].map(String::from), |candidate| {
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

    #[test]
    #[should_panic(expected = "T48: the relative name did not resolve")]
    fn a_relative_name_resolves_if_each_other_name_of_its_domain_fails() {
        let response = run_lookup("node.test", &[("node.test.lan.", REAL)], Err(TimedOut));
        assert_eq!(response, REAL, "T48: the relative name did not resolve");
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
        assert!(resolve_candidates("node.test", &[], resolve_name).is_ok());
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
