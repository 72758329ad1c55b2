//! The proof server: signed claims, updates and audits by datagram, and every request on connections.
//!
//! Under overload, no kind of work starves another:
//!
//! - The server has threads of its own, so the chain, block relay and the watchdog never wait behind a client.
//! - The gate admits as many wallets as the node can serve, and gives the others a time to return.
//! - On those threads, one scheduler orders all requests by class and source address.
//! - The connection table bounds connections and unsent bytes.

mod admission;
mod admission_metrics;
mod cache;
mod cached_view;
mod client_counter;
mod connection;
pub(crate) mod connection_table;
mod cpu_usage;
mod datagram_socket;
mod datagrams;
mod limits;
pub(crate) mod listener;
mod metrics;
mod monitor;
#[cfg(target_os = "linux")]
mod netlink;
mod public_http;
mod relay;
mod repeat_counter;
mod scheduler;
#[cfg(target_os = "linux")]
mod send_ring;
mod source;
mod source_filter;
mod standby;
mod starvation;
mod subnets;
mod tip_cache;
mod websocket;
mod workers;

use std::{
    os::fd::AsFd,
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_chain::{ChainView, Hash};
use superblock_wire::KeyPair;
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
    task::JoinSet,
};

use self::{
    admission::Admission,
    connection_table::{ConnectionTable, get_source},
    datagrams::DatagramService,
    relay::Relay,
    scheduler::Scheduler,
    source::Caches,
    source_filter::SocketLoad,
    standby::{StallMonitor, run_standby},
    starvation::StarvationMonitor,
    tip_cache::TipCache,
    workers::{DISK_THREADS_PER_CORE, DiskMonitor, Workers},
};
pub use self::{
    limits::ServerLimits,
    listener::{ServerSockets, bind_listener},
    metrics::ServerMetrics,
};
pub(crate) use self::{
    metrics::RequestCounts,
    relay::{ListStatus, ListedKey, ListedMachine, ListedMachines},
};
use crate::{
    NodeHandle,
    blocking::{NestedRuntime, run_blocking},
    descriptors::fit_client_count,
    monitor::run_monitor,
};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);

/// What all clients of one server share.
struct Server {
    genesis_hash: Hash,
    key_pair: KeyPair,
    node: NodeHandle,
    /// The runtime of the chain and the peer network.
    node_runtime: Handle,
    metrics: ServerMetrics,
    limits: ServerLimits,
    admission: Arc<Admission>,
    scheduler: Arc<Scheduler>,
    starvation: StarvationMonitor,
    stalls: StallMonitor,
    disk: parking_lot::Mutex<DiskMonitor>,
    socket_load: SocketLoad,
    tips: TipCache,
    caches: Caches,
    relay: Relay,
    /// Lets offered peer lists occupy at most one of the node's blocking threads.
    list_write_lock: Arc<tokio::sync::Mutex<()>>,
}

impl Server {
    fn new(
        key_pair: KeyPair,
        node: NodeHandle,
        metrics: ServerMetrics,
        limits: ServerLimits,
        source_ip: Option<std::net::IpAddr>,
    ) -> Arc<Self> {
        let admission = Admission::new(metrics.clone());
        Arc::new(Self {
            genesis_hash: node.load_snapshot().view().consensus().genesis().hash,
            key_pair,
            node,
            node_runtime: Handle::current(),
            scheduler: Scheduler::new(limits, metrics.clone(), admission.clone()),
            admission,
            metrics,
            limits,
            starvation: StarvationMonitor::default(),
            stalls: StallMonitor::new(Handle::current().metrics().num_workers()),
            disk: DiskMonitor::new().into(),
            socket_load: SocketLoad::default(),
            tips: TipCache::new(limits.tip_retention),
            caches: Caches::default(),
            relay: Relay::new(source_ip),
            list_write_lock: Arc::default(),
        })
    }
}

/// Serves the clients of `sockets`, and passes peers to `node`. It starts as many threads as the current
/// runtime has. Dropping the returned future closes the sockets and every client connection.
///
/// Raises the process's descriptor limit as far as the operating system permits. Fails if it lacks a thread or a descriptor.
pub fn start(
    sockets: ServerSockets,
    key_pair: KeyPair,
    node: NodeHandle,
    metrics: ServerMetrics,
    limits: ServerLimits,
) -> std::io::Result<impl Future<Output = ()>> {
    start_server(Server::new(key_pair, node, metrics, limits, sockets.source_ip), sockets)
}

fn start_server(server: Arc<Server>, sockets: ServerSockets) -> std::io::Result<impl Future<Output = ()>> {
    let connection_limit = fit_client_count(server.limits.connection_count);
    let table = Arc::new(ConnectionTable::new(
        connection_limit,
        server.limits.unsent_byte_count,
        server.metrics.table().clone(),
    ));
    let descriptors =
        [sockets.datagram_socket.clone_descriptor()?, sockets.listener.as_fd().try_clone_to_owned()?];
    let core_count = server.node_runtime.metrics().num_workers();
    let mut builder = Builder::new_multi_thread();
    builder
        .worker_threads(core_count)
        .max_blocking_threads(DISK_THREADS_PER_CORE * core_count)
        .thread_name("proof-server");
    let runtime = NestedRuntime::start(builder)?;
    server.admission.set_runtime(&runtime.handle);
    let (mut tasks, workers) = {
        let _context = runtime.handle.enter();
        spawn_tasks(&server, sockets, table.clone(), core_count)?
    };
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(1).thread_name("standby");
    let standby_runtime = NestedRuntime::start(builder)?;
    tasks.spawn_on(run_standby(server.clone(), workers, table, descriptors), &standby_runtime.handle);
    Ok(async move {
        // Dropping it waits for the current jobs, so that the sockets are closed afterwards.
        let _runtimes = (standby_runtime, runtime);
        tokio::select! {
            Some(Err(error)) = tasks.join_next() => std::panic::resume_unwind(error.into_panic()),
            () = maintain_tips(&server) => {}
        }
    })
}

fn spawn_tasks(
    server: &Arc<Server>,
    sockets: ServerSockets,
    table: Arc<ConnectionTable>,
    core_count: usize,
) -> std::io::Result<(JoinSet<()>, Arc<Workers>)> {
    let directory_task = relay::maintain_directory(server.clone());
    let listener_descriptor = sockets.listener.as_fd().try_clone_to_owned()?;
    server.admission.set_listener(listener_descriptor.try_clone()?);
    let monitor_task = monitor::monitor_server(
        server.clone(),
        sockets.datagram_socket.clone_descriptor()?,
        listener_descriptor.try_clone()?,
    );
    let filter_task = source_filter::shed_load(
        server.clone(),
        sockets.datagram_socket.clone_descriptor()?,
        listener_descriptor,
    );
    let service =
        DatagramService::new(server.clone(), sockets.datagram_socket.register(server.metrics.clone())?);
    let workers = Workers::new(service, core_count);
    let mut tasks = JoinSet::from_iter((0..core_count).map(|index| workers.clone().run_worker(Some(index))));
    tasks.spawn(directory_task);
    tasks.spawn(monitor_task);
    tasks.spawn(relay::start_batches(server.clone()));
    tasks.spawn(filter_task);
    tasks.spawn(server.admission.clone().adapt_rate());
    tasks.spawn(run_monitor(
        server.node.clone(),
        server.key_pair.public_key(),
        ListedMachines(server.clone()),
        sockets.source_ip,
    ));
    if let Some((listener, trusted_proxies)) = sockets.public_http {
        let (listener, server) = (TcpListener::from_std(listener.into_std()?)?, server.clone());
        let trusted_proxies = Arc::<[_]>::from(trusted_proxies);
        tasks.spawn(listener::accept_connections(listener, table.clone(), move |stream, slot| {
            public_http::serve(server.clone(), trusted_proxies.clone(), stream, slot)
        }));
    }
    tasks.spawn(accept_clients(server.clone(), TcpListener::from_std(sockets.listener.into_std()?)?, table));
    Ok((tasks, workers))
}

async fn accept_clients(server: Arc<Server>, listener: TcpListener, table: Arc<ConnectionTable>) {
    listener::accept_connections(listener, table, move |stream, slot| {
        server.socket_load.record_accept(get_source(slot.remote_address()));
        connection::serve(server.clone(), stream, slot)
    })
    .await
}

async fn maintain_tips(server: &Arc<Server>) {
    loop {
        crate::sleep_aligned(EXPIRY_INTERVAL).await;
        if !server.tips.needs_maintenance(Instant::now()) {
            continue;
        }
        let server = server.clone();
        run_blocking(move || {
            let snapshot = server.node.load_snapshot();
            server.tips.remove_expired(&snapshot, Instant::now());
            server
                .tips
                .refresh_caches(&snapshot)
                .unwrap_or_else(|error| server.node.report_read_error(&error));
        })
        .await;
    }
}
