//! A cache of the machine's routes, which must not change during a load.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::RwLock;
use superblock_client::RouteLookup;
use superblock_net::dial::find_source_address;

/// Returns a lookup that asks the operating system only until an address has a route. A wallet asks for each machine,
/// and for each open connection 20 times a second. That was 28% of the generator's CPU time in an overload.
pub(super) fn create_cached_route_lookup() -> RouteLookup {
    let sources = RwLock::new(HashMap::default());
    Arc::new(move |address| {
        let cached_source = sources.read().get(&address).copied();
        cached_source.or_else(|| {
            find_source_address(address).ok().inspect(|source| _ = sources.write().insert(address, *source))
        })
    })
}
