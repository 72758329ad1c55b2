//! The proof server: accepts light clients and answers each from one snapshot.
//!
//! Four mechanisms keep it available under overload:
//!
//! - Admission control tells new syncs to wait while requests queue.
//! - The connection table bounds connections and unsent bytes, and evicts the least recently active.
//! - The handshake queue orders key exchanges, and drops those that wait too long.
//! - The read pool runs requests that can wait for the disk on threads of lower priority.

mod admission;
mod admission_rate;
mod announced_snapshots;
mod connection;
pub(crate) mod connection_table;
mod datagrams;
mod handshake_queue;
mod limits;
pub(crate) mod listener;
mod metrics;
mod read_pool;

use std::{sync::Arc, time::Instant};

use superblock_chain::{ChainView, Hash};
use superblock_wire::KeyPair;
use tokio::time::sleep;

use self::{
    admission::AdmissionControl,
    admission_rate::AdmissionRate,
    announced_snapshots::{AnnouncedSnapshots, RETENTION},
    connection_table::ConnectionTable,
    handshake_queue::HandshakeQueue,
    read_pool::ReadPool,
};
pub use self::{
    limits::ServerLimits,
    listener::{ServerSockets, bind_listener},
    metrics::ServerMetrics,
};
use crate::NodeHandle;

/// What all connections of one server share.
struct Server {
    genesis_hash: Hash,
    key_pair: KeyPair,
    node: NodeHandle,
    metrics: ServerMetrics,
    limits: ServerLimits,
    handshake_queue: HandshakeQueue,
    read_pool: ReadPool,
    admission: AdmissionControl,
    admission_rate: Option<AdmissionRate>,
    announced_snapshots: AnnouncedSnapshots,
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
        read_pool: ReadPool::new(thread_count),
        admission: AdmissionControl::default(),
        admission_rate: limits.admission_rate.map(|rate| AdmissionRate::new(rate, Instant::now())),
        announced_snapshots: AnnouncedSnapshots::default(),
    });
    tokio::join!(
        datagrams::serve_datagrams(server.clone(), sockets.datagram_socket, thread_count),
        listener::accept_connections(sockets.listener, table, |stream, slot| {
            connection::serve(server.clone(), stream, slot)
        }),
        release_snapshots(&server),
    );
}

async fn release_snapshots(server: &Server) {
    loop {
        sleep(RETENTION / 4).await;
        server.announced_snapshots.remove_expired(Instant::now());
    }
}
