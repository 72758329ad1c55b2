//! An [`Adversary`] as a node on real sockets.

mod complaints;
mod connection;
mod context;
mod datagrams;
mod http;
mod requests;
mod schedule;

use std::{
    collections::VecDeque,
    future::pending,
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use superblock_chain::ChainView;
use superblock_store::StoreView;
use superblock_wire::{KeyPair, NetworkFile};
use tokio::{
    net::{TcpListener, UdpSocket},
    sync::watch,
    task::spawn_blocking,
    time::sleep,
};

use self::context::NodeContext;
pub use self::schedule::{Audience, Schedule};
use super::{Adversary, AdversaryOptions};

/// The least time between two reads of the live honest chain.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Following the honest chain pauses this many times as long as it has computed.
const PAUSE_FACTOR: u32 = 4;
/// The lead of a higher claim over a live chain, which covers the time to mine the next fork.
const LIVE_LEAD_BLOCKS: u64 = 8;
/// The number of adversaries whose tips a client can still ask for.
const RECENT_ADVERSARY_LIMIT: usize = 16;

/// Describes a hostile node.
pub struct HostileNodeOptions {
    /// What the node does.
    pub adversary: AdversaryOptions,
    /// The network. Of its peers and monitors, the node contacts only those on loopback.
    pub network: NetworkFile,
    /// The node's identity.
    pub key_pair: KeyPair,
    /// The generated history. It is only read.
    pub history_directory: PathBuf,
    /// The data directory of a running honest node, whose chain the node keeps up with. It is only read.
    pub honest_directory: Option<PathBuf>,
    /// The loopback address for clients.
    pub listen_address: SocketAddr,
    /// The loopback address of `/v1/status` and `/v1/proof`.
    pub http_address: SocketAddr,
    /// The loopback address of an honest node with the same key, which answers all but `audience`.
    pub backend_address: Option<SocketAddr>,
    /// Whom the adversary answers if there is a backend, until a [`Schedule`] is set.
    pub audience: Audience,
}

/// Mines the adversary's chain and serves it until the future is dropped.
pub async fn run_hostile_node(mut options: HostileNodeOptions) -> anyhow::Result<()> {
    for address in [options.listen_address, options.http_address] {
        ensure!(address.ip().is_loopback(), "a hostile node listens only on loopback, not on {address}");
    }
    if let Some(address) = options.backend_address {
        ensure!(
            address.ip().is_loopback(),
            "the backend of a hostile node must be on loopback, not on {address}"
        );
    }
    let history = StoreView::open_for_network(&options.history_directory, &options.network.consensus)?;
    let live_chain = options.honest_directory.as_ref().and_then(|directory| {
        options.adversary.minimum_lead_blocks = LIVE_LEAD_BLOCKS;
        StoreView::open_for_network(directory, &options.network.consensus).ok()
    });
    // The honest node's disk may be empty or behind the history.
    let honest = live_chain.filter(|chain| chain.tip_height() > history.tip_height()).unwrap_or(history);
    let adversary = spawn_blocking(move || Adversary::build(options.adversary, honest)).await??;
    tracing::info!(
        "serving {} with tip height {}, fork height {} and {}",
        adversary.options().strategy,
        adversary.tip().height,
        adversary.fork_height(),
        adversary.variant()
    );
    let address = options.listen_address;
    let listener = if adversary.accepts_streams() || options.backend_address.is_some() {
        Some(bind_listener(address).await?)
    } else {
        None
    };
    let address = listener.as_ref().map_or(Ok(address), TcpListener::local_addr)?;
    let socket = UdpSocket::bind(address).await.with_context(|| format!("cannot listen on UDP {address}"))?;
    let (sender, receiver) = watch::channel(VecDeque::from([adversary]));
    let node = Arc::new(NodeContext {
        key_pair: Arc::new(options.key_pair),
        network: options.network,
        adversaries: receiver,
        backend_address: options.backend_address,
        schedule: (Schedule::new(options.audience), Instant::now()).into(),
    });
    let http_listener = bind_listener(options.http_address).await?;
    if let Some(directory) = options.honest_directory {
        tokio::spawn(follow_honest_chain(directory, sender));
    }
    tokio::select! {
        result = axum::serve(http_listener, http::build_router(node.clone())) => Ok(result?),
        () = accept_connections(listener, node.clone()) => Ok(()),
        () = complaints::forge_complaints(node.clone()), if options.adversary.forges_complaints => Ok(()),
        () = datagrams::serve_datagrams(socket, node.clone()) => Ok(()),
    }
}

async fn bind_listener(address: SocketAddr) -> anyhow::Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))
}

async fn accept_connections(listener: Option<TcpListener>, node: Arc<NodeContext>) {
    let Some(listener) = listener else { return pending().await };
    for connection_seed in 0.. {
        match listener.accept().await {
            Ok((stream, _)) => {
                tokio::spawn(connection::serve_connection(stream, node.clone(), connection_seed));
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

/// Replaces the adversary whenever the chain in `directory` outdates it.
async fn follow_honest_chain(directory: PathBuf, recent: watch::Sender<VecDeque<Arc<Adversary>>>) {
    while !recent.is_closed() {
        let (start, adversary, directory) = (Instant::now(), recent.borrow()[0].clone(), directory.clone());
        let rebuild = spawn_blocking(move || {
            let honest = StoreView::open_for_network(&directory, adversary.honest_chain().consensus())?;
            anyhow::Ok(adversary.rebuild_if_outdated(honest)?)
        });
        match rebuild.await.expect("building an adversary does not panic") {
            Ok(Some(adversary)) => recent.send_modify(|adversaries| {
                adversaries.push_front(adversary);
                adversaries.truncate(RECENT_ADVERSARY_LIMIT);
            }),
            Ok(None) => {}
            // A fault test may erase or replace the honest node's disk.
            Err(error) => tracing::debug!("cannot follow the honest chain: {error:#}"),
        }
        sleep(POLL_INTERVAL.max(start.elapsed() * PAUSE_FACTOR)).await;
    }
}
