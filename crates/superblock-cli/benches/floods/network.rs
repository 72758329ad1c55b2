//! The measured node on cores of its own, a miner, and nodes that serve the superblock fork.

use std::{
    fs,
    net::UdpSocket,
    ops::Range,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use superblock_chain::{
    ChainState, ChainView, Transaction,
    payload::{self, MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_COUNT},
};
use superblock_checker::recording::{NodeChange, Record, SyncRecords, read_records};
use superblock_harness::{
    cores::build_pinning_prefix,
    devnet::{Devnet, DevnetNode, DevnetOptions},
};
use superblock_node::{READINESS_LEASE, server::ServerLimits};
use superblock_store::{Block, Store, StoreView};
use superblock_testkit::{
    adversary::{AdversaryOptions, Strategy},
    generator::HistoryOptions,
    interrupt::Interrupt,
};
use superblock_wire::datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE};

use crate::phones::Phones;

/// Twice what the node's cache of payload trees holds.
const FULL_BLOCK_COUNT: u64 = 500;
/// A probability of 0.001 doubles to 1 within this time.
const FILTER_RELEASE_DURATION: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(120);

fn create_transaction(height: u64, index: usize) -> Transaction {
    let width = MAXIMUM_PAYLOAD_BYTES / MAXIMUM_TRANSACTION_COUNT / 2;
    Transaction(format!("{height:width$}{index:width$}").into_bytes())
}

fn append_full_blocks(devnet: &Devnet, node: &DevnetNode) -> Result<Arc<StoreView>> {
    let store = Store::open(node.get_data_directory(), &devnet.network.consensus)?;
    let tip_height = store.view().tip_height();
    let mut state = ChainState::load(&*store.view(), tip_height)?;
    let blocks = (tip_height + 1..=tip_height + FULL_BLOCK_COUNT).map(|height| {
        let transactions =
            Vec::from_iter((0..MAXIMUM_TRANSACTION_COUNT).map(|index| create_transaction(height, index)));
        let timestamp = state.tip().header.timestamp + 1;
        Block { connected: state.mine_block(timestamp, payload::compute_root(&transactions)), transactions }
    });
    Ok(store.commit(tip_height, blocks)?)
}

/// Returns the height and the Unix microseconds of each tip that `node` has saved.
fn list_saved_tips(node: &DevnetNode) -> Result<Vec<(u64, u64)>> {
    let mut tips = Vec::new();
    read_records(&node.get_log_path(), SyncRecords::Include, |record| {
        if let Record::Node(record) = record
            && matches!(record.event, NodeChange::Saved { .. })
        {
            tips.push((record.tip.height, record.time_us));
        }
        Ok(())
    })?;
    Ok(tips)
}

pub struct Network {
    devnet: Devnet,
    pub initial_chain: Arc<StoreView>,
}

impl Network {
    pub fn start(
        executable: &Path,
        history_directory: &Path,
        directory: &Path,
        cores: &[usize],
        hostile_count: usize,
    ) -> Result<Self> {
        let options = DevnetOptions {
            history_directory: Some(history_directory.to_owned()),
            adversaries: AdversaryOptions::list_for_nodes(Strategy::SuperblockFork, 1, hostile_count),
            mining_interval: None,
            ..DevnetOptions::new(executable, directory, HistoryOptions::new(0, 1), 2)
        };
        let mut devnet = Devnet::prepare(&options, &Interrupt::default())?;
        append_full_blocks(&devnet, &devnet.nodes[0])?;
        let initial_chain = append_full_blocks(&devnet, &devnet.nodes[1])?;
        devnet.nodes[0]
            .arguments
            .extend(["--json", "--mine", "--mining-interval", "500ms"].map(String::from));
        // Without seeds, the miner stays ready while the target is paused.
        devnet.nodes[0].peers.clear();
        devnet.nodes[1].arguments.splice(..0, build_pinning_prefix(cores));
        devnet.nodes[1].arguments.push("--json".into());
        // Nodes that follow the miner see it at different heights, and would then build different forks.
        for node in &mut devnet.nodes {
            if let Some(index) = node.arguments.iter().position(|argument| argument == "--honest-directory") {
                node.arguments.drain(index..index + 2);
            }
        }
        devnet.start_nodes(&Interrupt::default())?;
        devnet.check_unopposed_fork()?;
        let start_time = Instant::now();
        while devnet.nodes[1].fetch_metric("superblock_scrub_passes_total")? == 0.0
            && start_time.elapsed() < START_TIMEOUT / 4
        {
            thread::sleep(Duration::from_millis(200));
        }
        Ok(Self { devnet, initial_chain })
    }

    pub fn get_target(&self) -> &DevnetNode {
        &self.devnet.nodes[1]
    }

    pub fn get_listed_peers(&self) -> &[superblock_wire::PeerAddress] {
        &self.devnet.network.peers
    }

    /// Returns phones that do not know the miner.
    pub fn create_phones(&self) -> Result<Phones> {
        let (mut network, tip) = (self.devnet.network.clone(), self.initial_chain.read_tip()?.header);
        network.peers.remove(0);
        let payment_ids =
            (0..FULL_BLOCK_COUNT).map(|depth| create_transaction(tip.height - depth, 7).compute_id());
        Ok(Phones { network, minimum_work: tip.work, payment_ids: payment_ids.collect() })
    }

    /// Returns the longest seconds until the target had a block that was mined in `period`, in Unix microseconds.
    pub fn measure_block_relay(&self, period: Range<u64>) -> Result<f64> {
        let (mined_tips, target_tips) =
            (list_saved_tips(&self.devnet.nodes[0])?, list_saved_tips(self.get_target())?);
        let delays =
            mined_tips.iter().filter(|(_, time)| period.contains(time)).map(|(height, mined_time)| {
                let arrival = target_tips.iter().find(|(other_height, _)| other_height >= height);
                arrival.map_or(f64::INFINITY, |(_, time)| time.saturating_sub(*mined_time) as f64 / 1e6)
            });
        Ok(delays.fold(0.0, f64::max))
    }

    /// Waits until the target has closed a flood's connections, and its kernel filter has released the sources.
    pub fn wait_until_idle(&self) -> Result<()> {
        thread::sleep(FILTER_RELEASE_DURATION);
        for _ in 0..100 {
            if self.get_target().fetch_metric("superblock_open_connections")? == 0.0 {
                return Ok(());
            }
            thread::sleep(Duration::from_millis(400));
        }
        bail!("the node still has connections 40 s after a flood")
    }

    /// Runs `job` while the miner, whose claims the target relays, answers only just within the relay timeout.
    pub fn run_with_slow_miner<T: Send>(&self, job: impl FnOnce() -> T + Send) -> Result<T> {
        thread::scope(|scope| {
            let (job, miner) = (scope.spawn(job), &self.devnet.nodes[0]);
            while !job.is_finished() {
                miner.pause()?;
                thread::sleep(ServerLimits::default().relay_timeout * 7 / 8);
                miner.resume()?;
                thread::sleep(Duration::from_millis(20));
            }
            Ok(job.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
        })
    }

    pub fn count_descriptors(&self) -> Result<usize> {
        let process_id = self.get_target().get_pid().context("the node has exited")?;
        Ok(fs::read_dir(format!("/proc/{process_id}/fd"))?.count())
    }

    /// Returns the bytes by which the target's data directory exceeds that of the miner, which gets no flood.
    pub fn count_excess_disk_bytes(&self) -> Result<u64> {
        let count_bytes = |node: &DevnetNode| {
            let entries = fs::read_dir(node.get_data_directory())?;
            anyhow::Ok(entries.filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum::<u64>())
        };
        Ok(count_bytes(self.get_target())?.saturating_sub(count_bytes(&self.devnet.nodes[0])?))
    }

    /// Pauses the target until it has been over k blocks behind for its lease, with claim requests in its socket.
    /// Returns the most blocks by which one of its first 100 ready claims is behind.
    pub fn measure_ready_lag(&self) -> Result<u64> {
        let (target, miner, network) = (self.get_target(), &self.devnet.nodes[0], &self.devnet.network);
        let (peer, socket) = (target.peer_address(), UdpSocket::bind("127.0.0.1:0")?);
        socket.connect(peer.to_socket_address().context("the node has no IP address")?)?;
        socket.set_read_timeout(Some(START_TIMEOUT))?;
        target.pause()?;
        let paused_height = miner.fetch_status()?.tip.height;
        while miner.fetch_status()?.tip.height <= paused_height + network.consensus.suffix_length() {
            thread::sleep(Duration::from_millis(100));
        }
        thread::sleep(READINESS_LEASE);
        let request =
            DatagramRequest::Claim { tag: Default::default(), nonce: [0; 16], stripe: None }.encode();
        (0..10).try_for_each(|_| socket.send(&request).map(drop))?;
        let (height, start_time) = (miner.fetch_status()?.tip.height, Instant::now());
        target.resume()?;
        let (mut lags, mut reply) = (Vec::new(), [0; MAXIMUM_DATAGRAM_SIZE]);
        while lags.len() < 100 {
            ensure!(
                start_time.elapsed() < START_TIMEOUT,
                "the node is not ready {START_TIMEOUT:?} after its pause"
            );
            let length = socket.recv(&mut reply)?;
            socket.send(&request)?;
            if let Some(DatagramReply::Claim { signed, .. }) = DatagramReply::decode(&reply[..length])
                && let Some(signing_key) = &peer.signing_key
                && let Some((claim, _)) =
                    signed.verify(&network.genesis_hash(), &peer.key, signing_key, &[0; 16])
            {
                lags.extend(claim.is_ready.then(|| height.saturating_sub(claim.tip.header.height)));
            }
        }
        Ok(lags.into_iter().fold(0, u64::max))
    }
}
