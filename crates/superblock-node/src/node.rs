//! Starts and stops all services of one node.

use std::{io, net::SocketAddr, sync::Arc};

use superblock_chain::ChainView;
use superblock_store::{Store, StoreError};
use superblock_wire::{FileError, PeerAddress};
use tokio::{net::TcpListener, sync::mpsc, task::JoinSet};

use crate::{
    NodeConfig, NodeEvent, NodeHandle, TipState,
    blocking::run_blocking,
    chain_service::ChainService,
    descriptors::fit_reserved_count,
    http,
    miner::run_miner,
    peer::{PeerNetwork, announce_transactions, run_surveys},
    peer_list::exchange_lists,
    pool::PoolFile,
    proof_cache::ProofCache,
    readiness::run_watchdog,
    server,
    server::{ServerMetrics, ServerSockets},
    sync::{SyncContext, maintain_store, record_kept_work},
};

/// A node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum NodeError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Open(StoreError),
    #[error("the node stopped, because it can no longer save blocks: {0}")]
    Save(String),
    #[error("the queued transactions are lost, except those that an earlier stop saved: {0}")]
    SavePool(FileError),
    #[error("cannot restore the queued transactions: {0}; to start without them, move that file")]
    RestorePool(FileError),
}

/// A running full node. Dropping it stops its tasks without waiting for them.
pub struct Node {
    handle: NodeHandle,
    address: PeerAddress,
    http_address: Option<SocketAddr>,
    tasks: JoinSet<()>,
    pool_file: PoolFile,
    /// Keeps the next process from starting before the pool is saved.
    directory_lock: Arc<dyn Send + Sync>,
    /// Closes when the last user of the store has ended.
    failures: mpsc::Receiver<String>,
}

fn bind_socket(address: SocketAddr) -> Result<(TcpListener, SocketAddr), NodeError> {
    server::bind_listener(address)
        .and_then(|listener| listener.local_addr().map(|bound_address| (listener, bound_address)))
        .map_err(|cause| NodeError::Listen { address, cause })
}

impl Node {
    /// Opens the data directory, binds the sockets and spawns the services on the current runtime.
    /// The stored chain's proof is served when this returns.
    pub async fn start(config: NodeConfig) -> Result<Self, NodeError> {
        Self::start_with_setup(config, |_| Ok(())).await
    }

    /// Like [`Self::start`], but calls `set_up_node` once the data directory is locked, before any network traffic.
    pub async fn start_with_setup<E: From<NodeError>>(
        mut config: NodeConfig,
        set_up_node: impl FnOnce(&NodeHandle) -> Result<(), E>,
    ) -> Result<Self, E> {
        config.peers.inbound_limit = fit_reserved_count(config.peers.inbound_limit);
        let (directory, consensus) = (config.data_directory.clone(), config.network.consensus.clone());
        let store =
            run_blocking(move || Store::open(directory, &consensus)).await.map_err(NodeError::Open)?;
        let (key, directory_lock) = (config.key_pair.public_key(), store.retain_lock());
        let tip = store.view().read_tip().unwrap_or(*config.network.consensus.genesis()).to_reference();
        NodeEvent::Started { key, state: TipState { tip, is_ready: false } }.log();

        let (failure_sender, failures) = mpsc::channel(1);
        let (chain, inbox) =
            ChainService::start(store, ProofCache::new(&config.data_directory), failure_sender);
        chain.handle.clock().set_offset(config.clock_offset_seconds);
        chain.handle.set_draining(config.is_draining);
        let pool_file = PoolFile::new(&config.data_directory);
        pool_file.restore_pool(chain.handle.pool()).map_err(NodeError::RestorePool)?;
        chain.remove_confirmed_transactions();
        chain.handle.peer_list().set_publisher(&config.network, &config.data_directory);
        chain.handle.peer_list().set_configured_peers(&config.network, &config.relayed_peers);
        set_up_node(&chain.handle)?;

        // A completed connect restarts a client's timer, so the node listens only once it can answer.
        let mut sockets = ServerSockets::bind(config.listen_address)
            .map_err(|cause| NodeError::Listen { address: config.listen_address, cause })?;
        sockets.source_ip = config.peers.source_ip;
        let listen_address = sockets.address();
        let (http_listener, http_address) = config.http_address.map(bind_socket).transpose()?.unzip();
        let context = Arc::new(SyncContext::new(chain.clone(), &config));
        record_kept_work(&context);
        let (handle, metrics, mut tasks) = (chain.handle.clone(), ServerMetrics::default(), JoinSet::new());
        tasks.spawn(PeerNetwork::new(context.clone(), &config, listen_address).run(inbox.inbound_peers));
        tasks.spawn(announce_transactions(handle.clone()));
        tasks.spawn(run_surveys(handle.clone(), config.peers.source_ip));
        tasks.spawn(run_watchdog(chain.clone()));
        tasks.spawn(maintain_store(context, inbox.corrupt_heights));
        if let Some(miner_config) = config.miner {
            tasks.spawn(run_miner(chain, miner_config));
        }
        tasks.spawn(exchange_lists(handle.clone(), config.peers.source_ip));
        if let Some(listener) = http_listener {
            tasks.spawn(http::run(listener, handle.clone(), metrics.clone()));
        }
        let address = PeerAddress::from_key_pair(&config.key_pair, listen_address);
        tasks.spawn(server::run(sockets, config.key_pair, handle.clone(), metrics, config.server_limits));
        Ok(Self { handle, address, http_address, tasks, pool_file, directory_lock, failures })
    }

    /// Returns the interface to the running node.
    pub fn handle(&self) -> &NodeHandle {
        &self.handle
    }

    /// Returns the node's key and its bound socket.
    pub fn address(&self) -> &PeerAddress {
        &self.address
    }

    /// Returns the bound socket of the HTTP API.
    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// Runs until `shutdown_signal` completes or a write to the disk fails, then stops the node.
    /// A panic in any service resumes here, so that no node runs with a part missing.
    pub async fn run_until(mut self, shutdown_signal: impl Future<Output = ()>) -> Result<(), NodeError> {
        let failure = tokio::select! {
            biased;
            failure = self.failures.recv() => failure,
            Some(Err(error)) = self.tasks.join_next() => std::panic::resume_unwind(error.into_panic()),
            () = shutdown_signal => None,
        };
        self.tasks.shutdown().await;
        let late_failure = self.failures.recv().await;
        while self.failures.recv().await.is_some() {}
        let (pool_file, handle, directory_lock) = (self.pool_file, self.handle, self.directory_lock);
        let save_pool = move || {
            let _directory_lock = directory_lock;
            pool_file.save_pool(handle.pool()).map_err(NodeError::SavePool)
        };
        match (failure.or(late_failure), run_blocking(save_pool).await) {
            (None, pool_result) => pool_result,
            (Some(error), Ok(())) => Err(NodeError::Save(error)),
            (Some(error), Err(pool_error)) => Err(NodeError::Save(format!("{error}; {pool_error}"))),
        }
    }

    /// Closes the sockets, completes a commit in progress, saves the queued transactions and unlocks
    /// the data directory.
    pub async fn shut_down(self) -> Result<(), NodeError> {
        self.run_until(async {}).await
    }
}
