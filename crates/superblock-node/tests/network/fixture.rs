//! Chains and nodes for the tests.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use superblock_chain::{BlockReference, ChainView, Consensus, MemoryChain, Parameters, Transaction};
use superblock_node::{Node, NodeConfig, peer::submit_chain};
use superblock_store::{Limits, Store};
use superblock_testkit::{branch::read_blocks, generator::get_unix_time, port::ReservedPort};
use superblock_wire::{NetworkFile, PeerAddress};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const BLOCK_INTERVAL: u64 = 60;
pub const SEGMENT_BLOCK_COUNT: u64 = 1000;

/// Returns a chain on schedule that ends `missing_count` block intervals before now.
pub fn create_chain(block_count: u64, missing_count: u64) -> MemoryChain {
    let genesis_timestamp = get_unix_time() - (block_count + missing_count) * BLOCK_INTERVAL;
    let consensus = Consensus::new(Parameters { genesis_timestamp, ..Parameters::default() }).unwrap();
    mine_branch(&MemoryChain::new(consensus), 0, block_count, BLOCK_INTERVAL, "trunk")
}

/// Returns `base` up to `fork_height`, then `block_count` blocks that are `interval` seconds apart.
/// The first of them, and every 50th after it, holds [`build_transaction`] of `label` and its height.
pub fn mine_branch(
    base: &MemoryChain,
    fork_height: u64,
    block_count: u64,
    interval: u64,
    label: &str,
) -> MemoryChain {
    let mut chain = MemoryChain::fork(Arc::new(base.clone()), fork_height).unwrap();
    for index in 0..block_count {
        let transaction = (index % 50 == 0).then(|| build_transaction(label, fork_height + index + 1));
        chain.mine_block(chain.state().tip().header.timestamp + interval, Vec::from_iter(transaction));
    }
    chain
}

pub fn extend_chain(base: &MemoryChain, block_count: u64) -> MemoryChain {
    mine_branch(base, base.tip_height(), block_count, BLOCK_INTERVAL, "extension")
}

/// Returns `base` with `block_count` more blocks that each hold a transaction.
pub fn extend_with_bodies(base: &MemoryChain, block_count: u64) -> MemoryChain {
    (0..block_count).fold(base.clone(), |chain, _| extend_chain(&chain, 1))
}

/// Returns `base` with `block_count` more blocks that each have the largest payload.
pub fn extend_with_full_blocks(base: &MemoryChain, block_count: u64) -> MemoryChain {
    let mut chain = base.clone();
    for _ in 0..block_count {
        let header = chain.state().tip().header;
        let transactions = (0..16)
            .map(|index| Transaction([header.height, index].map(u64::to_be_bytes).concat().repeat(1024)));
        chain.mine_block(header.timestamp + BLOCK_INTERVAL, transactions.collect());
    }
    chain
}

pub fn build_transaction(label: &str, height: u64) -> Transaction {
    Transaction(format!("{label} {height}").into_bytes())
}

pub fn get_tip(chain: &MemoryChain) -> BlockReference {
    chain.state().tip().to_reference()
}

/// Returns the name and length of every file in `directory`, sorted by name.
pub fn list_files(directory: &Path) -> Vec<(PathBuf, u64)> {
    let entries = fs::read_dir(directory).unwrap().flatten();
    let mut files: Vec<_> =
        entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?.len()))).collect();
    files.sort();
    files
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, poll)
        .await
        .unwrap_or_else(|_| panic!("timeout after {TIMEOUT:?} waiting until {description}"));
}

/// A data directory with the settings of its node.
pub struct NodeSetup {
    pub config: NodeConfig,
    _directory: TempDir,
    reserved_port: Option<ReservedPort>,
}

pub struct TestNode {
    pub node: Node,
    pub setup: NodeSetup,
}

impl NodeSetup {
    /// Stores `chain` in small segments.
    pub fn new(chain: &MemoryChain, seeds: &[&PeerAddress]) -> Self {
        Self::with_segment_length(chain, seeds, SEGMENT_BLOCK_COUNT)
    }

    pub fn with_segment_length(
        chain: &MemoryChain,
        seeds: &[&PeerAddress],
        segment_block_count: u64,
    ) -> Self {
        let (directory, consensus) = (TempDir::new().unwrap(), chain.consensus());
        let limits = Limits { tail_byte_count: 0, segment_block_count, ..Limits::default() };
        let blocks = read_blocks(chain, 0).unwrap();
        Store::open_with_limits(&directory, consensus, limits).unwrap().commit(0, blocks).unwrap();
        let peers = seeds.iter().copied().cloned().collect();
        let network = NetworkFile { peers, ..NetworkFile::new(consensus.clone()) };
        Self {
            config: NodeConfig::new(network, directory.path()),
            _directory: directory,
            reserved_port: None,
        }
    }

    pub fn find_segment_path(&self, first_height: u64) -> PathBuf {
        let prefix = format!("{first_height:012}-");
        let mut paths = list_files(&self.config.data_directory).into_iter().map(|(path, _)| path);
        paths.find(|path| path.file_name().unwrap().to_string_lossy().starts_with(&prefix)).unwrap()
    }

    /// Gives the node a port that no other socket gets while it is stopped.
    pub fn reserve_port(mut self) -> Self {
        self.config.listen_address = self.reserved_port.insert(ReservedPort::reserve().unwrap()).address();
        self
    }

    pub fn change_config(mut self, change: impl FnOnce(&mut NodeConfig)) -> Self {
        change(&mut self.config);
        self
    }

    pub async fn start(self) -> TestNode {
        TestNode { node: Node::start(self.config.clone()).await.unwrap(), setup: self }
    }
}

impl TestNode {
    pub async fn start(chain: &MemoryChain, seeds: &[&PeerAddress]) -> Self {
        NodeSetup::new(chain, seeds).start().await
    }

    pub async fn stop(self) -> NodeSetup {
        self.node.shut_down().await.unwrap();
        self.setup
    }

    pub fn address(&self) -> &PeerAddress {
        self.node.address()
    }

    pub fn get_tip(&self) -> BlockReference {
        self.node.handle().load_snapshot().tip()
    }

    pub fn is_ready(&self) -> bool {
        self.node.handle().load_snapshot().is_ready()
    }

    pub fn count_penalties(&self) -> u64 {
        self.node.handle().metrics().penalty_count.get()
    }

    pub fn count_outbound_peers(&self) -> usize {
        self.node.handle().list_peers().iter().filter(|info| info.peer.is_some()).count()
    }

    pub fn find_transaction(&self, transaction: &Transaction) -> Option<u64> {
        self.node.handle().load_snapshot().view().find_transaction(&transaction.compute_id()).unwrap()
    }

    /// Offers `chain`, and returns the node's tip once that has at least as much work.
    pub async fn submit_chain(&self, chain: &MemoryChain) -> BlockReference {
        submit_chain(self.address(), chain, TIMEOUT).await.unwrap()
    }

    /// Returns the first tip that the node is seen to vouch for.
    pub async fn wait_for_ready_tip(&self) -> BlockReference {
        let snapshot = self.node.handle().wait_for_snapshot(|snapshot| snapshot.is_ready());
        timeout(TIMEOUT, snapshot).await.expect("the node becomes ready").tip()
    }

    pub async fn wait_for_chain(&self, chain: &MemoryChain) {
        wait_until("the node vouches for the expected tip", || {
            self.get_tip() == get_tip(chain) && self.is_ready()
        })
        .await;
    }
}
