//! Name lookups, which block and cannot be cancelled.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
};

use tokio::sync::watch;

use super::{is_resource_exhaustion, nat64::DISCOVERY_NAME};

/// Resolves a host name. It may block: it runs on a thread of its own, which no caller waits for. An error of the
/// kind `TimedOut` means that no name server has answered, and any other that the name has no address.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync>;

/// The process id, the resolver's address, the name and a sequence number. A forked child lacks its parent's threads.
type LookupKey = (u32, usize, String, u64);
type RunningLookups = BTreeMap<LookupKey, RunningLookup>;

struct RunningLookup {
    receiver: watch::Receiver<Option<io::Result<Vec<IpAddr>>>>,
    /// Whether [`invalidate_lookups`] has been called since its start.
    is_invalidated: bool,
}

/// The most running lookups of one name by one resolver. Further callers share the newest, even if it is invalidated.
pub(super) const MAXIMUM_LOOKUPS_PER_NAME: usize = 8;

/// A longer lookup may have lost all queries of one family. By default that takes 10 s or more, and a silent first name server 5 s.
#[cfg(unix)]
pub(super) const SLOW_LOOKUP_DURATION: std::time::Duration = std::time::Duration::from_secs(8);

/// The text of `EAI_AGAIN` in musl and in the other C libraries. The standard library does not expose that code.
const TEMPORARY_FAILURE_MESSAGES: [&str; 2] = ["Try again", "Temporary failure in name resolution"];

/// Returns whether `error`, of a [`Resolver`] or of [`resolve_host`](super::resolve_host), shows nothing about the name.
pub fn is_temporary_lookup_failure(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::TimedOut
        || TEMPORARY_FAILURE_MESSAGES.iter().any(|message| error.to_string().ends_with(message))
}

/// Why a lookup lacks one address family, or may lack both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingFamily {
    /// Its query failed temporarily, so the name may have further machines.
    Failed,
    /// The resolver fails that family's queries for other names too, and answers those of the other family.
    Unsupported,
    /// Another name that a relative one can mean failed temporarily, so the addresses may be those of another host.
    Ambiguous,
}

/// The payload of a [`Resolver`]'s `TimedOut` error if only one address family has failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the lookup of one address family failed temporarily")]
pub struct PartialLookup {
    /// The addresses of the other family.
    pub addresses: Vec<IpAddr>,
    /// The kind of the failure.
    pub missing_family: MissingFamily,
}

fn resolve_both_families(name: &str) -> io::Result<Vec<IpAddr>> {
    let addresses = (name, 0).to_socket_addrs().map_err(|error| {
        // `EAI_SYSTEM`: a system call failed, and later calls may have overwritten its `errno`.
        if error.raw_os_error().is_some() {
            return io::Error::new(io::ErrorKind::QuotaExceeded, error);
        }
        // `getaddrinfo` can report a missing name when it could open no file or socket. Only `errno` shows that.
        Some(io::Error::last_os_error()).filter(is_resource_exhaustion).unwrap_or(error)
    })?;
    Ok(addresses.map(|address| address.ip()).collect())
}

/// Returns the operating system's resolver, for a caller that needs any one machine of a name.
pub fn get_system_resolver() -> Resolver {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| {
        Arc::new(|name| {
            let result = resolve_both_families(name);
            #[cfg(unix)]
            let result = super::family_lookup::complete_lookup(name, result);
            result
        })
    });
    RESOLVER.clone()
}

/// Like [`get_system_resolver`], for a caller that must ask every machine. On Unix it reports a [`PartialLookup`].
pub fn get_exhaustive_resolver() -> Resolver {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| {
        Arc::new(|name| match cfg!(target_os = "linux") {
            true => resolve_all_candidates(name),
            false => confirm_missing_name(resolve_all_candidates(name), resolve_both_families),
        })
    });
    RESOLVER.clone()
}

fn resolve_all_candidates(name: &str) -> io::Result<Vec<IpAddr>> {
    #[cfg(unix)]
    if super::family_lookup::read_static_addresses(name)?.is_empty() {
        use super::search_list::{read_ndots, read_search_domains, resolve_candidates};
        let has_local_source = super::name_sources::NameSources::read_configuration()?.has_local_source();
        return resolve_candidates(
            name,
            &read_search_domains()?,
            read_ndots()?,
            has_local_source,
            resolve_all_families,
        );
    }
    resolve_all_families(name)
}

/// A C library may report a resolver's outage as a missing name. So such a `result` is temporary unless `resolve_name` finds
/// [`DISCOVERY_NAME`], which always exists.
fn confirm_missing_name(
    result: io::Result<Vec<IpAddr>>,
    resolve_name: impl Fn(&str) -> io::Result<Vec<IpAddr>>,
) -> io::Result<Vec<IpAddr>> {
    result.map_err(|error| {
        let is_definite = !is_temporary_lookup_failure(&error) && !is_resource_exhaustion(&error);
        match is_definite && resolve_name(DISCOVERY_NAME).is_err() {
            true => io::Error::new(io::ErrorKind::TimedOut, error),
            false => error,
        }
    })
}

fn resolve_all_families(name: &str) -> io::Result<Vec<IpAddr>> {
    #[cfg(unix)]
    let slow_time = std::time::Instant::now() + SLOW_LOOKUP_DURATION;
    let result = resolve_both_families(name);
    #[cfg(unix)]
    let result =
        super::family_lookup::complete_all_families(name, result, std::time::Instant::now() >= slow_time);
    result
}

fn lock_running_lookups() -> MutexGuard<'static, RunningLookups> {
    static LOOKUPS: Mutex<RunningLookups> = Mutex::new(BTreeMap::new());
    LOOKUPS.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Keeps later callers from sharing the running lookups of `resolver`, which may ask the name servers of an earlier network.
pub fn invalidate_lookups(resolver: &Resolver) {
    for (key, lookup) in lock_running_lookups().iter_mut() {
        lookup.is_invalidated |= key.1 == Arc::as_ptr(resolver).addr();
    }
}

/// Returns at least one address. Callers share a running lookup until it is invalidated, so a name that never
/// resolves holds one thread in the whole process, until the resolver's own timeout.
pub(super) async fn resolve_name(
    resolver: &Resolver,
    name: &str,
) -> io::Result<(Vec<IpAddr>, Option<MissingFamily>)> {
    let create_key = |sequence_number| {
        (std::process::id(), Arc::as_ptr(resolver).addr(), name.to_owned(), sequence_number)
    };
    let create_error =
        |kind, cause: &dyn std::fmt::Display| io::Error::new(kind, format!("cannot resolve {name}: {cause}"));
    let mut receiver = {
        let mut lookups = lock_running_lookups();
        let running = lookups.range(create_key(0)..=create_key(u64::MAX));
        let can_start_lookup = running.clone().count() < MAXIMUM_LOOKUPS_PER_NAME;
        let key = create_key(
            running
                .last()
                .map_or(0, |(key, newest)| key.3 + u64::from(newest.is_invalidated && can_start_lookup)),
        );
        if !lookups.contains_key(&key) {
            let (sender, receiver) = watch::channel(None);
            let (resolver, thread_key) = (resolver.clone(), key.clone());
            // A runtime waits for its own blocking threads when it shuts down, so this one is detached.
            std::thread::Builder::new()
                .name("superblock-dns".to_owned())
                .spawn(move || {
                    let result = catch_unwind(AssertUnwindSafe(|| resolver(&thread_key.2)));
                    lock_running_lookups().remove(&thread_key);
                    sender
                        .send(Some(result.unwrap_or_else(|_| Err(io::Error::other("the resolver panicked")))))
                })
                .map_err(|cause| create_error(io::ErrorKind::QuotaExceeded, &cause))?;
            lookups.insert(key.clone(), RunningLookup { receiver, is_invalidated: false });
        }
        lookups[&key].receiver.clone()
    };
    let result = receiver.wait_for(Option::is_some).await.map_err(io::Error::other)?;
    if let Some(Err(error)) = &*result
        && let Some(partial) = error.get_ref().and_then(|cause| cause.downcast_ref::<PartialLookup>())
        && !partial.addresses.is_empty()
    {
        return Ok((partial.addresses.clone(), Some(partial.missing_family)));
    }
    match &*result {
        Some(Ok(addresses)) if !addresses.is_empty() => Ok((addresses.clone(), None)),
        Some(Err(cause)) if is_resource_exhaustion(cause) => {
            Err(create_error(io::ErrorKind::QuotaExceeded, cause))
        }
        Some(Err(cause)) if is_temporary_lookup_failure(cause) => {
            Err(create_error(io::ErrorKind::TimedOut, cause))
        }
        Some(Err(cause)) => Err(create_error(io::ErrorKind::NotFound, cause)),
        _ => Err(create_error(io::ErrorKind::NotFound, &"it has no address")),
    }
}

#[cfg(test)]
mod tests {
    use io::ErrorKind::{NotFound, TimedOut};

    use super::*;

    fn classify_missing_name(has_discovery_name: bool) -> io::ErrorKind {
        let resolve_name =
            |_: &str| has_discovery_name.then(|| vec![[192, 0, 0, 170].into()]).ok_or(NotFound.into());
        confirm_missing_name(Err(NotFound.into()), resolve_name).unwrap_err().kind()
    }

    #[test]
    fn a_missing_name_is_definite_only_if_the_discovery_name_resolves() {
        assert_eq!([true, false].map(classify_missing_name), [NotFound, TimedOut]);
    }

    /// The results of the C library are those for a removed name.
    #[test]
    #[should_panic(expected = "T46: an outage counted as a missing name")]
    fn an_outage_is_temporary_if_the_discovery_name_is_cached() {
        assert_eq!(classify_missing_name(true), TimedOut, "T46: an outage counted as a missing name");
    }
}
