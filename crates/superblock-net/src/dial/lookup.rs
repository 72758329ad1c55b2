//! Name lookups, which block and cannot be cancelled.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
};

use tokio::sync::watch;

use super::address_families::{PartialLookup, add_missing_families};

/// Resolves a host name. It may block: it runs on a thread of its own, which no caller waits for. All errors but a
/// [`PartialLookup`] mean the same, because a C library can report an outage as a missing name.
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

fn call_system_resolver(name: &str) -> io::Result<Vec<IpAddr>> {
    Ok((name, 0).to_socket_addrs()?.map(|address| address.ip()).collect())
}

/// Returns the operating system's resolver, with its search domains. It suits a node, to which a wrong address only
/// costs a failed handshake.
pub fn get_system_resolver() -> Resolver {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| Arc::new(call_system_resolver));
    RESOLVER.clone()
}

/// Returns the operating system's resolver for absolute names. A wallet needs it: after a failed query, a search domain
/// could supply the address of another host, and that host's silence would count against the peer. It also reports a
/// [`PartialLookup`].
pub fn get_absolute_resolver() -> Resolver {
    static RESOLVER: LazyLock<Resolver> = LazyLock::new(|| {
        Arc::new(|name| {
            let name = to_absolute_name(name);
            add_missing_families(&name, call_system_resolver(&name)?)
        })
    });
    RESOLVER.clone()
}

/// `localhost` stays as it is, because its entry in the hosts file has no final dot.
pub(super) fn to_absolute_name(name: &str) -> String {
    if name == "localhost" || name.ends_with('.') { name.to_owned() } else { format!("{name}.") }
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

/// Returns at least one address, and the error if the lookup was partial. Callers share a running lookup until it is
/// invalidated, so a name that never resolves holds one thread in the whole process, until the resolver's own timeout.
pub(super) async fn resolve_name(
    resolver: &Resolver,
    name: &str,
) -> io::Result<(Vec<IpAddr>, Option<String>)> {
    let create_key = |sequence_number| {
        (std::process::id(), Arc::as_ptr(resolver).addr(), name.to_owned(), sequence_number)
    };
    let create_error = |cause: &dyn std::fmt::Display| {
        io::Error::new(io::ErrorKind::NotFound, format!("cannot resolve {name}: {cause}"))
    };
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
                .map_err(|cause| create_error(&cause))?;
            lookups.insert(key.clone(), RunningLookup { receiver, is_invalidated: false });
        }
        lookups[&key].receiver.clone()
    };
    match &*receiver.wait_for(Option::is_some).await.map_err(|cause| create_error(&cause))? {
        Some(Ok(addresses)) if !addresses.is_empty() => Ok((addresses.clone(), None)),
        Some(Err(cause)) => match cause.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(PartialLookup { addresses, .. }) if !addresses.is_empty() => {
                Ok((addresses.clone(), Some(create_error(cause).to_string())))
            }
            _ => Err(create_error(cause)),
        },
        _ => Err(create_error(&"it has no address")),
    }
}
