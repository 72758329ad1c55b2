//! The proof server: signed claims and updates by datagram, and everything else on connections.
//!
//! Under overload, no kind of work starves another:
//!
//! - Datagrams have threads of their own, and are answered in turns. Each turn has a share for data
//!   requests with a cookie, whose syncs are nearly done.
//! - The connection table bounds connections and unsent bytes, and evicts the least recently active.
//! - The handshake queue orders key exchanges, and drops those that wait too long.
//! - Whatever can wait for the disk runs in a read pool.

mod connection;
pub(crate) mod connection_table;
mod datagram_queue;
mod datagram_socket;
mod datagrams;
mod handshake_queue;
mod limits;
pub(crate) mod listener;
mod metrics;
mod read_pool;
mod source;
mod tip_cache;
mod update_cache;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_chain::{ChainView, Hash};
use superblock_wire::KeyPair;
use tokio::time::sleep;

pub(crate) use self::metrics::RequestCounts;
use self::{
    connection_table::ConnectionTable, handshake_queue::HandshakeQueue, read_pool::ReadPool, source::Tier,
    tip_cache::TipCache, update_cache::UpdateCache,
};
pub use self::{
    limits::ServerLimits,
    listener::{ServerSockets, bind_listener},
    metrics::ServerMetrics,
};
use crate::NodeHandle;

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// The threads and the memory of one [`Tier`].
struct TierResources {
    read_pool: ReadPool,
    updates: UpdateCache,
}

/// What all clients of one server share.
struct Server {
    genesis_hash: Hash,
    key_pair: KeyPair,
    node: NodeHandle,
    metrics: ServerMetrics,
    limits: ServerLimits,
    handshake_queue: HandshakeQueue,
    tips: TipCache,
    /// In the order of the variants of [`Tier`].
    tiers: [TierResources; 2],
}

impl Server {
    fn get_resources(&self, tier: Tier) -> &TierResources {
        &self.tiers[tier as usize]
    }
}

/// Serves the clients of `sockets`, and passes peers to `node`. Dropping the future closes the
/// sockets and every client connection.
///
/// Raises the process's descriptor limit as far as the operating system permits.
pub async fn run(
    sockets: ServerSockets,
    key_pair: KeyPair,
    node: NodeHandle,
    metrics: ServerMetrics,
    limits: ServerLimits,
) {
    let connection_limit = limits::fit_descriptor_limit(limits.connection_count);
    let table = ConnectionTable::new(connection_limit, limits.unsent_byte_count, metrics.table().clone());
    let thread_count = tokio::runtime::Handle::current().metrics().num_workers();
    let server = Arc::new(Server {
        genesis_hash: node.load_snapshot().view().consensus().genesis().hash,
        key_pair,
        node,
        metrics,
        limits,
        handshake_queue: HandshakeQueue::new(thread_count),
        tips: TipCache::new(limits.tip_retention),
        tiers: [
            // The budget holds the updates of one tip for a month of stored heights.
            TierResources { read_pool: ReadPool::new(thread_count, 0), updates: UpdateCache::new(24 << 20) },
            // More threads than cores keep a disk busy while the page cache is cold. At this nice
            // value, they get under a third of a core that the server also needs.
            TierResources {
                read_pool: ReadPool::new(4 * thread_count, 10),
                updates: UpdateCache::new(8 << 20),
            },
        ],
    });
    tokio::join!(
        datagrams::serve_datagrams(server.clone(), sockets.datagram_socket, thread_count),
        listener::accept_connections(sockets.listener, table, |stream, slot| {
            connection::serve(server.clone(), stream, slot)
        }),
        release_tips(&server),
    );
}

async fn release_tips(server: &Arc<Server>) {
    loop {
        sleep(EXPIRY_INTERVAL).await;
        let read_pool = &server.get_resources(Tier::Recent).read_pool;
        let (reservation, server) = (read_pool.reserve_thread().await, server.clone());
        let job = move || server.tips.remove_expired(&server.node.load_snapshot(), Instant::now());
        read_pool.run_job(reservation, job).await;
    }
}
