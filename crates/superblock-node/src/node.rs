//! Starts and stops all services of one node.

use std::{
    io,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use superblock_chain::ChainView;
use superblock_store::{DataDirectory, DirectoryLock, Store, StoreError};
use superblock_wire::{FileError, PeerAddress};
use tokio::{net::TcpListener, sync::mpsc, task::JoinSet, time::timeout};

use crate::{
    NodeConfig, NodeEvent, NodeHandle, TipState,
    blocking::run_blocking,
    chain_service::ChainService,
    descriptors::fit_reserved_count,
    drain::drain_entry,
    http,
    miner::run_miner,
    monitor::MarkFile,
    peer::{PeerNetwork, relay_transactions, run_surveys},
    peer_list::exchange_lists,
    pool::PoolFile,
    proof_cache::find_previous_network,
    readiness::{mark_backup, run_watchdog, update_restore_marker},
    server,
    server::{ServerMetrics, ServerSockets},
    sync::{SyncContext, maintain_store, record_kept_work, run_downloads},
};

/// How long a stopping node waits for its jobs before it saves the pool. Its process may be ended before they finish.
const JOB_TIMEOUT: Duration = Duration::from_secs(5);

/// A node could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum NodeError {
    #[error("cannot listen on {address}: {cause}")]
    Listen { address: SocketAddr, cause: io::Error },
    #[error("cannot start the threads and sockets of the proof server: {0}")]
    Server(io::Error),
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
    public_http_address: Option<SocketAddr>,
    metrics: ServerMetrics,
    tasks: JoinSet<()>,
    pool_file: PoolFile,
    data_directory: DataDirectory,
    /// Keeps the next process from starting before the pool is saved.
    directory_lock: DirectoryLock,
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
    /// The stored chain's proof is served when this returns. A runtime from [`crate::build_runtime`] lets the node
    /// continue while the system refuses threads.
    pub async fn start(config: NodeConfig) -> Result<Self, NodeError> {
        let path = config.data_directory.clone();
        let directory_lock =
            run_blocking(move || DirectoryLock::acquire(&path)).await.map_err(NodeError::Open)?;
        Self::start_with_setup(config, directory_lock, |_| Ok(())).await
    }

    /// Like [`Self::start`], but uses the directory of `directory_lock`, and calls `set_up_node` before any network traffic.
    pub async fn start_with_setup<E: From<NodeError>>(
        mut config: NodeConfig,
        directory_lock: DirectoryLock,
        set_up_node: impl FnOnce(&NodeHandle) -> Result<(), E>,
    ) -> Result<Self, E> {
        config.peers.inbound_limit = fit_reserved_count(config.peers.inbound_limit);
        let (lock, consensus) = (directory_lock.clone(), config.network.consensus.clone());
        let open_store =
            move || mark_backup(&lock.to_directory()).and_then(|()| Store::open_with_lock(lock, &consensus));
        let store = run_blocking(open_store).await.map_err(NodeError::Open)?;
        let (key, genesis_hash) = (config.key_pair.public_key(), config.network.genesis_hash());
        let tip = store.view().read_tip().unwrap_or(*config.network.consensus.genesis()).to_reference();
        NodeEvent::Started {
            key,
            genesis_hash: Some(genesis_hash),
            state: TipState { tip, is_ready: false },
        }
        .log();

        let (failure_sender, failures) = mpsc::channel(1);
        let data_directory = directory_lock.to_directory();
        // The chain service replaces the cached proof that shows this.
        if let Some(hash) = find_previous_network(data_directory.path(), &config.network.consensus) {
            PoolFile::new(data_directory.clone(), hash).name_network().map_err(NodeError::RestorePool)?;
        }
        let ignored_tip =
            update_restore_marker(&data_directory, &store.view(), &config).map_err(NodeError::Open)?;
        let (chain, inbox) = ChainService::start(store, data_directory.clone(), failure_sender);
        chain.handle.clock().set_offset(config.clock_offset_seconds);
        chain.handle.pool().is_mined_locally.store(config.miner.is_some(), Relaxed);
        chain.handle.set_draining(config.is_draining);
        chain.handle.ignore_trusted_tip(ignored_tip);
        chain.handle.set_trusted_tip(config.trusted_tip);
        let pool_file = PoolFile::new(data_directory.clone(), genesis_hash);
        pool_file.restore_pool(chain.handle.pool()).map_err(NodeError::RestorePool)?;
        chain.remove_confirmed_transactions();
        chain.handle.peer_list().set_publisher(&config.network, &data_directory);
        chain.handle.peer_list().set_configured_peers(&config.network, &config.relayed_peers);
        let mark_file = MarkFile::restore_marks(chain.handle.clone(), data_directory.clone(), genesis_hash);
        set_up_node(&chain.handle)?;

        // A completed connect restarts a client's timer, so the node listens only once it can answer.
        let mut sockets = ServerSockets::bind(config.listen_address)
            .map_err(|cause| NodeError::Listen { address: config.listen_address, cause })?;
        sockets.source_ip = config.peers.source_ip;
        let listen_address = sockets.address();
        let (http_listener, http_address) = config.http_address.map(bind_socket).transpose()?.unzip();
        let (public_listener, public_http_address) =
            config.public_http_address.map(bind_socket).transpose()?.unzip();
        if let Some(listener) = public_listener {
            sockets.add_public_listener(listener, config.trusted_proxies.clone());
        }
        let (event_sender, chain_events) = mpsc::unbounded_channel();
        let context = Arc::new(SyncContext::new(chain.clone(), &config, event_sender));
        record_kept_work(&context);
        let (handle, metrics, mut tasks) = (chain.handle.clone(), ServerMetrics::default(), JoinSet::new());
        // Nothing may fail after this, because the server accepts transactions.
        let server = server::start(
            sockets,
            config.key_pair.clone(),
            handle.clone(),
            metrics.clone(),
            config.server_limits,
        );
        tasks.spawn(server.map_err(NodeError::Server)?);
        tasks.spawn(
            PeerNetwork::new(context.clone(), chain_events, &config, listen_address).run(inbox.inbound_peers),
        );
        tasks.spawn(relay_transactions(handle.clone()));
        tasks.spawn(run_surveys(handle.clone(), config.peers.source_ip));
        tasks.spawn(run_watchdog(chain.clone()));
        tasks.spawn(run_downloads(context.clone()));
        tasks.spawn(maintain_store(context, inbox.corrupt_heights));
        if let Some(miner_config) = config.miner {
            tasks.spawn(run_miner(chain, miner_config));
        }
        tasks.spawn(exchange_lists(handle.clone(), config.peers.source_ip));
        tasks.spawn(mark_file.save_changes());
        if let Some(listener) = http_listener {
            tasks.spawn(http::run(listener, handle.clone(), metrics.clone()));
        }
        let address = PeerAddress::from_key_pair(&config.key_pair, listen_address);
        Ok(Self {
            handle,
            address,
            http_address,
            public_http_address,
            metrics,
            tasks,
            pool_file,
            data_directory,
            directory_lock,
            failures,
        })
    }

    /// Returns the interface to the running node.
    pub fn handle(&self) -> &NodeHandle {
        &self.handle
    }

    /// Returns the data directory, which can be changed until the node stops.
    pub fn data_directory(&self) -> &DataDirectory {
        &self.data_directory
    }

    /// Returns the node's key and its bound socket.
    pub fn address(&self) -> &PeerAddress {
        &self.address
    }

    /// Returns the bound socket of the HTTP API.
    pub fn http_address(&self) -> Option<SocketAddr> {
        self.http_address
    }

    /// Returns the bound socket of the HTTP listener for the public.
    pub fn public_http_address(&self) -> Option<SocketAddr> {
        self.public_http_address
    }

    /// Returns a future with which an entry turns new wallets away and finishes the admitted syncs. In any other role it
    /// completes at once. Await it in the signal of [`Self::run_until`].
    pub fn drain_wallets(&self) -> impl Future<Output = ()> + use<> {
        drain_entry(self.handle.clone(), self.metrics.clone(), self.address.key)
    }

    /// Runs until `shutdown_signal` completes or a write to the disk fails, then stops the node.
    /// A panic in any service resumes here once the pool is saved, so that no node runs with a part missing.
    pub async fn run_until(mut self, shutdown_signal: impl Future<Output = ()>) -> Result<(), NodeError> {
        let mut panic = None;
        let failure = tokio::select! {
            biased;
            failure = self.failures.recv() => failure,
            Some(Err(error)) = self.tasks.join_next() => {
                panic = Some(error.into_panic());
                None
            }
            () = shutdown_signal => None,
        };
        let mut wait_for_jobs = pin!(async {
            self.tasks.shutdown().await;
            let late_failure = self.failures.recv().await;
            while self.failures.recv().await.is_some() {}
            late_failure
        });
        // The pool is saved on this thread, because a queued blocking job could wait for one.
        let late_failure = match timeout(JOB_TIMEOUT, &mut wait_for_jobs).await {
            Ok(late_failure) => late_failure,
            Err(_) => {
                self.pool_file.save_pool_early(self.handle.pool());
                wait_for_jobs.await
            }
        };
        let pool_result = self.pool_file.save_pool(self.handle.pool()).map_err(NodeError::SavePool);
        drop(self.directory_lock);
        if let Some(panic) = panic {
            pool_result.inspect_err(|error| tracing::error!("{error}")).ok();
            std::panic::resume_unwind(panic);
        }
        match (failure.or(late_failure), pool_result) {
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

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, Parameters, Transaction};
    use superblock_wire::NetworkFile;

    use super::*;

    #[tokio::test]
    async fn pool_is_saved_while_a_job_delays_the_stop() {
        const CONTENTS: &[u8] = b"a queued transaction";
        let directory = tempfile::tempdir().unwrap();
        let network = NetworkFile::new(Consensus::new(Parameters::default()).unwrap());
        let mut node = Node::start(NodeConfig::new(network, directory.path())).await.unwrap();
        node.handle().submit_transaction(Transaction(CONTENTS.to_vec())).unwrap();
        // Each job holds a sender of the failures.
        let (job, failures) = mpsc::channel(1);
        node.failures = failures;
        let finish_job = async {
            let is_saved = |bytes: Vec<u8>| bytes.windows(CONTENTS.len()).any(|window| window == CONTENTS);
            while !std::fs::read(directory.path().join("pool.reserved")).is_ok_and(is_saved) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            drop(job);
        };
        let stop = async { tokio::join!(node.shut_down(), finish_job).0 };
        timeout(12 * JOB_TIMEOUT, stop).await.expect("the node saves its pool").unwrap();
        assert!(directory.path().join("pool.transactions").exists());
    }

    #[tokio::test]
    async fn pool_is_saved_before_the_panic_of_a_service_resumes() {
        let directory = tempfile::tempdir().unwrap();
        let network = NetworkFile::new(Consensus::new(Parameters::default()).unwrap());
        let config = NodeConfig::new(network, directory.path());
        let mut node = Node::start(config.clone()).await.unwrap();
        let id = node.handle().submit_transaction(Transaction(vec![1])).unwrap();
        node.tasks.spawn(async { panic!("a planted bug") });
        assert!(tokio::spawn(node.run_until(std::future::pending())).await.unwrap_err().is_panic());
        assert!(Node::start(config).await.unwrap().handle().pool().contains(&id));
    }
}
