//! Shows that a flood fills the pools, and that payments are still mined within the nodes' bounds.

use std::{
    collections::BTreeMap,
    fs,
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use serde::Deserialize;
use superblock_chain::{ChainView, Hash, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_client::{Client, ClientOptions};
use superblock_node::peer::protocol::{Announcement, SyncStatus};
use superblock_store::StoreView;
use tokio::runtime::Runtime;

use super::{
    network::Network,
    pool_flood::{PoolFlood, connect_from, create_random_transaction},
};
use crate::{devnet::DevnetNode, load::check_range};

/// The documented space for the transactions of wallets and peers.
const POOL_BYTE_LIMIT: u64 = 8 << 20;
/// A full block with its indexes, and a full log during its seal.
const DISK_BYTES_PER_BLOCK: u64 = 300 << 10;
const LOG_BYTE_LIMIT: u64 = 4 << 20;
const SEND_TIMEOUT: Duration = Duration::from_secs(45);
/// Detects a stalled network and is no speed target.
const STALL_TIMEOUT: Duration = Duration::from_secs(180);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Honest payments, each from a new wallet, a quarter of a second apart.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PaymentCheck {
    /// The number of payments.
    pub count: usize,
    /// The size of each.
    pub transaction_bytes: usize,
    /// Each must be in one of so many blocks after its receipt.
    pub block_limit: u64,
    /// Gives each wallet its own address. Otherwise all share 127.0.0.1, as behind a NAT.
    pub distinct_sources: bool,
}

impl Default for PaymentCheck {
    fn default() -> Self {
        Self { count: 1, transaction_bytes: 256, block_limit: 3, distinct_sources: false }
    }
}

impl PaymentCheck {
    pub(super) fn check_settings(&self, mining_interval: Option<Duration>) -> anyhow::Result<()> {
        ensure!(mining_interval.is_some(), "chain.mining_interval is missing, so no payment can be mined");
        check_range("count", self.count, 1..=10_000)?;
        check_range("transaction_bytes", self.transaction_bytes, 8..=MAXIMUM_TRANSACTION_BYTES)?;
        check_range("block_limit", self.block_limit, 1..=1000)
    }
}

fn count_disk_bytes(node: &DevnetNode) -> anyhow::Result<u64> {
    let entries = fs::read_dir(node.get_data_directory())?;
    Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum())
}

/// Fails if the pool of `node` exceeds its limit.
fn fetch_pool_bytes(node: &DevnetNode) -> anyhow::Result<u64> {
    let byte_count = node.fetch_metric("superblock_pool_shared_bytes")? as u64;
    ensure!(
        byte_count <= POOL_BYTE_LIMIT,
        "a pool has {byte_count} bytes, expected at most {POOL_BYTE_LIMIT}"
    );
    Ok(byte_count)
}

impl Network {
    /// Returns the running flood once it has filled nine tenths of the pool of each of `nodes`.
    pub(super) fn fill_pools(&self, flood: &PoolFlood, nodes: &[usize]) -> anyhow::Result<Runtime> {
        let network = &self.devnet.network;
        let targets = self.devnet.list_addresses(nodes.iter().copied());
        let genesis = Announcement::read(&StoreView::from_genesis(&network.consensus), SyncStatus::Behind)?;
        let (senders, start_time) = (flood.start_senders(&targets, &genesis)?, Instant::now());
        for &node in nodes {
            while fetch_pool_bytes(&self.devnet.nodes[node])? < POOL_BYTE_LIMIT / 10 * 9 {
                ensure!(
                    start_time.elapsed() < STALL_TIMEOUT,
                    "the pool of node {node} is not full after {STALL_TIMEOUT:?}"
                );
                self.interrupt.sleep(POLL_INTERVAL)?;
            }
        }
        Ok(senders)
    }

    /// Fails unless every payment is accepted and mined in time on the chain of node 0, and that node's
    /// pool and disk stay within their bounds.
    pub(super) fn check_payments(&self, check: &PaymentCheck) -> anyhow::Result<()> {
        let node = &self.devnet.nodes[0];
        let read_chain = || StoreView::open(node.get_data_directory());
        let (first_height, first_disk_bytes) = (read_chain()?.tip_height(), count_disk_bytes(node)?);
        // Each payment's id, and the height at its receipt.
        let mut receipts: Vec<(Hash, u64)> = Vec::new();
        let (mut longest_send, mut last_send_time) = (Duration::ZERO, Instant::now());
        loop {
            if receipts.len() < check.count {
                last_send_time = Instant::now();
                let id = self.send_payment(check, receipts.len())?;
                longest_send = longest_send.max(last_send_time.elapsed());
                receipts.push((id, read_chain()?.tip_height()));
            }
            let (pool_bytes, disk_growth) =
                (fetch_pool_bytes(node)?, count_disk_bytes(node)?.saturating_sub(first_disk_bytes));
            let chain = read_chain()?;
            let block_count = chain.tip_height().saturating_sub(first_height);
            let disk_limit = block_count * DISK_BYTES_PER_BLOCK + LOG_BYTE_LIMIT;
            ensure!(
                disk_growth <= disk_limit,
                "the disk grew by {disk_growth} bytes in {block_count} blocks, expected at most {disk_limit}"
            );
            let counts = count_mined_payments(&chain, &receipts, check.block_limit)?;
            if counts.values().sum::<usize>() == check.count {
                tracing::info!(
                    "payments by blocks until mined: {counts:?}; longest send: {longest_send:.0?}; pool: {pool_bytes} bytes; \
                     disk growth: {disk_growth} bytes in {block_count} blocks"
                );
                return Ok(());
            }
            ensure!(
                last_send_time.elapsed() < STALL_TIMEOUT,
                "a payment is not mined after {STALL_TIMEOUT:?}"
            );
            self.interrupt.sleep(POLL_INTERVAL)?;
        }
    }

    fn send_payment(&self, check: &PaymentCheck, index: usize) -> anyhow::Result<Hash> {
        let mut options = ClientOptions::default();
        if check.distinct_sources {
            let source = Ipv4Addr::new(127, 254 - (index % 100) as u8, 1 + (index / 100) as u8, 1);
            options.environment.dialer = Some(Arc::new(move |peer| {
                let peer = peer.clone();
                Box::pin(async move { Ok(Box::new(connect_from(source, &peer).await?) as _) })
            }));
        }
        let client = Client::new(self.devnet.network.clone(), None, options)?;
        let report = self
            .runtime
            .block_on(client.send(&create_random_transaction(check.transaction_bytes).0, SEND_TIMEOUT))?;
        ensure!(
            report.accepted_peer_count > 0 && report.refusals.is_empty(),
            "a payment was not accepted: {report:?}"
        );
        Ok(report.id)
    }
}

/// Returns the number of mined payments by the blocks that they took. Fails if one exceeds `block_limit`.
fn count_mined_payments(
    chain: &StoreView,
    receipts: &[(Hash, u64)],
    block_limit: u64,
) -> anyhow::Result<BTreeMap<u64, usize>> {
    let mut counts = BTreeMap::new();
    for (id, receipt_height) in receipts {
        let height = chain.find_transaction(id)?;
        let block_count = height.unwrap_or(chain.tip_height() + 1).saturating_sub(*receipt_height);
        ensure!(
            block_count <= block_limit,
            "payment {id:.16} is in none of the {block_limit} blocks after height {receipt_height}"
        );
        if height.is_some() {
            *counts.entry(block_count).or_default() += 1;
        }
    }
    Ok(counts)
}
