//! Wrong clocks, future blocks, lag and silent seeds: what a node reports, and what its peers do.

use std::{fs, net::TcpListener, os::unix::fs::FileExt, path::PathBuf, time::Duration};

use futures_util::future::join_all;
use superblock_chain::{ChainView, MemoryChain};
use superblock_node::{MAXIMUM_CLOCK_DRIFT, MinerConfig, Problem, verify_kept_chains};
use superblock_store::StoreView;
use superblock_testkit::generator::get_unix_time;
use superblock_wire::{KeyPair, PeerAddress};

use crate::{
    damage::get_record_offset, fixture::*, known_tips::wait_for_known_work, scripted_peer::ScriptedPeer,
};

const HOUR_SECONDS: i64 = 3600;
const MINER: Option<MinerConfig> = Some(MinerConfig { block_interval: Some(Duration::from_millis(100)) });

impl TestNode {
    fn has_problem(&self, problem: Problem) -> bool {
        self.node.handle().problems().contains(problem)
    }

    async fn wait_for_fault(&self, problem: Problem) {
        wait_until(problem.get_code(), || self.has_problem(problem) && !self.is_ready()).await;
    }

    fn set_clock_offset(&self, offset_seconds: i64) {
        self.node.handle().clock().set_offset(offset_seconds);
    }

    fn count_mined_blocks(&self) -> u64 {
        self.node.handle().metrics().mined_block_count.get()
    }

    fn get_tip_timestamp(&self) -> u64 {
        self.node.handle().load_snapshot().view().read_tip().unwrap().header.timestamp
    }

    async fn wait_for_mined_blocks(&self, block_count: u64) {
        let expected_count = self.count_mined_blocks() + block_count;
        wait_until("the node has mined more blocks", || self.count_mined_blocks() >= expected_count).await;
    }
}

/// Starts one node without seeds for each clock offset.
async fn start_seeds(chain: &MemoryChain, offsets_seconds: impl IntoIterator<Item = i64>) -> Vec<TestNode> {
    join_all(offsets_seconds.into_iter().map(|offset_seconds| {
        NodeSetup::new(chain, &[])
            .change_config(|config| config.clock_offset_seconds = offset_seconds)
            .start()
    }))
    .await
}

fn list_addresses(nodes: &[TestNode]) -> Vec<&PeerAddress> {
    nodes.iter().map(TestNode::address).collect()
}

/// Returns `base` with blocks in maximal steps until `lead_seconds` from now.
pub fn mine_future_chain(base: &MemoryChain, lead_seconds: u64) -> MemoryChain {
    let (mut chain, timestamp) = (base.clone(), get_unix_time() + lead_seconds);
    while chain.mine_block(timestamp, Vec::new()).header.timestamp < timestamp {}
    chain
}

#[tokio::test]
async fn miner_with_a_wrong_clock_reports_it_and_mines_only_after_its_correction() {
    let chain = create_chain(100, 0);
    let seeds = start_seeds(&chain, [0; 3]).await;
    for offset_seconds in [48 * HOUR_SECONDS, 9 * HOUR_SECONDS, -HOUR_SECONDS] {
        let setup = NodeSetup::new(&chain, &list_addresses(&seeds));
        let miner = setup
            .change_config(|config| (config.miner, config.clock_offset_seconds) = (MINER, offset_seconds))
            .start()
            .await;
        miner.wait_for_fault(Problem::ClockSkew).await;
        assert_eq!(miner.count_mined_blocks(), 0);
        miner.set_clock_offset(0);
        miner.wait_for_mined_blocks(2).await;

        miner.set_clock_offset(offset_seconds);
        miner.wait_for_fault(Problem::ClockSkew).await;
        assert!(miner.get_tip_timestamp() < get_unix_time() + 600);
        assert!(seeds.iter().all(TestNode::is_ready));
    }
}

#[tokio::test]
async fn short_step_of_all_clocks_leaves_no_block_from_the_future() {
    let chain = create_chain(100, 0);
    let seed = TestNode::start(&chain, &[]).await;
    let miner =
        NodeSetup::new(&chain, &[seed.address()]).change_config(|config| config.miner = MINER).start().await;
    for offset_seconds in [0, 9 * HOUR_SECONDS, 0] {
        [&seed, &miner].iter().for_each(|node| node.set_clock_offset(offset_seconds));
        miner.wait_for_mined_blocks(3).await;
        assert!(miner.get_tip_timestamp() < get_unix_time() + 600);
    }
}

/// Returns the lead over the true time of the blocks of a miner that starts while its clock and its seed's are 9 hours ahead.
async fn measure_lead_of_start_during_step(has_mined_before: bool) -> u64 {
    let chain = create_chain(100, 0);
    let seed = TestNode::start(&chain, &[]).await;
    let mut setup = NodeSetup::new(&chain, &[seed.address()]).change_config(|config| config.miner = MINER);
    if has_mined_before {
        let miner = setup.start().await;
        miner.wait_for_mined_blocks(1).await;
        setup = miner.stop().await;
    }
    seed.set_clock_offset(9 * HOUR_SECONDS);
    let miner = setup.change_config(|config| config.clock_offset_seconds = 9 * HOUR_SECONDS).start().await;
    miner.wait_for_mined_blocks(3).await;
    miner.get_tip_timestamp().saturating_sub(get_unix_time())
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn restart_during_a_step_of_all_clocks_leaves_no_block_from_the_future() {
    assert!(measure_lead_of_start_during_step(true).await < 600);
}

/// The miner has the same inputs as after an outage of 9 hours.
#[tokio::test]
#[should_panic(expected = "N57: ")]
async fn first_start_during_a_step_of_all_clocks_leaves_no_block_from_the_future() {
    let lead_seconds = measure_lead_of_start_during_step(false).await;
    assert!(lead_seconds < 600, "N57: the tip is {lead_seconds} s ahead of the true time");
}

#[tokio::test]
async fn slow_clock_is_reported_and_the_node_catches_up_after_its_correction() {
    let chain = create_chain(100, 10);
    let seeds = start_seeds(&chain, [0; 2]).await;
    let node = TestNode::start(&chain, &list_addresses(&seeds)).await;
    node.wait_for_chain(&chain).await;
    node.set_clock_offset(-5 * HOUR_SECONDS);
    let longer_chain = extend_chain(&chain, 10);
    join_all(seeds.iter().map(|seed| seed.submit_chain(&longer_chain))).await;
    node.wait_for_fault(Problem::ClockSkew).await;
    wait_until("the node reports deferred blocks", || node.has_problem(Problem::FutureBlocks)).await;
    assert_eq!(node.get_tip(), get_tip(&chain), "a wrong clock removes no block");
    node.set_clock_offset(0);
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&longer_chain));
}

#[tokio::test]
async fn all_seeds_decide_about_the_clock_and_not_the_connected_ones() {
    let chain = create_chain(100, 0);
    let (wrong_seeds, correct_seeds) =
        (start_seeds(&chain, [HOUR_SECONDS; 4]).await, start_seeds(&chain, [0; 6]).await);
    // The only outbound connection stays with a wrong seed.
    let setup = NodeSetup::new(&chain, &[wrong_seeds[0].address()]).change_config(|config| {
        (config.peers.outbound_limit, config.peers.rotation_interval, config.miner) =
            (1, 100 * TIMEOUT, MINER);
    });
    let node = setup.start().await;
    node.wait_for_fault(Problem::ClockSkew).await;
    let seeds = wrong_seeds.iter().chain(&correct_seeds).map(|seed| seed.address().clone());
    node.node.handle().replace_seeds(seeds.collect());
    node.wait_for_mined_blocks(2).await;
    assert_eq!(node.count_outbound_peers(), 1);
    node.set_clock_offset(HOUR_SECONDS);
    node.wait_for_fault(Problem::ClockSkew).await;
}

#[tokio::test]
async fn miner_continues_on_a_tip_at_the_drift_limit() {
    let trunk = create_chain(100, 0);
    let follower = TestNode::start(&trunk, &[]).await;
    let future_chain = mine_future_chain(&trunk, MAXIMUM_CLOCK_DRIFT.as_secs());
    follower.submit_chain(&future_chain).await;
    let miner = NodeSetup::new(&trunk, &[follower.address()])
        .change_config(|config| config.miner = MINER)
        .start()
        .await;
    wait_until("the follower has new blocks", || follower.get_tip().height >= future_chain.tip_height() + 3)
        .await;
    assert_eq!((follower.count_penalties(), miner.count_penalties()), (0, 0));
}

#[tokio::test]
async fn miner_continues_beside_a_seed_whose_chain_is_days_ahead() {
    let trunk = create_chain(100, 0);
    let future_seed =
        ScriptedPeer::new(&mine_future_chain(&trunk, 48 * HOUR_SECONDS as u64)).start_listener().await;
    let seeds = start_seeds(&trunk, [0; 2]).await;
    let addresses = [list_addresses(&seeds), vec![&future_seed]].concat();
    let miner = NodeSetup::new(&trunk, &addresses).change_config(|config| config.miner = MINER).start().await;
    wait_until("the miner has deferred blocks", || miner.has_problem(Problem::FutureBlocks)).await;
    miner.wait_for_mined_blocks(3).await;
    assert!(miner.get_tip_timestamp() <= get_unix_time() + MAXIMUM_CLOCK_DRIFT.as_secs());
}

#[tokio::test]
async fn chain_from_a_wrong_clock_is_not_vouched_for_and_is_removed_once_the_seeds_reject_it() {
    let trunk = create_chain(100, 0);
    let mut future_chain = mine_future_chain(&trunk, 48 * HOUR_SECONDS as u64);
    future_chain.mine_block(0, vec![build_transaction("future", 0)]);
    let node = TestNode::start(&future_chain, &[]).await;
    node.wait_for_fault(Problem::FutureTip).await;
    assert_eq!(node.get_tip(), get_tip(&future_chain));

    let chain = extend_chain(&trunk, 30);
    assert!(get_tip(&chain).work < get_tip(&future_chain).work);
    let seeds = start_seeds(&chain, [0; 2]).await;
    node.node.handle().replace_seeds(list_addresses(&seeds).into_iter().cloned().collect());
    node.wait_for_chain(&chain).await;
    assert_eq!(node.node.handle().metrics().pool_transaction_count.get(), 1);
    assert_eq!(node.stop().await.start().await.get_tip(), get_tip(&chain));
}

/// The node cannot tell these inputs from those of `kept_chain_is_restored_while_the_clocks_of_the_seeds_are_still_slow`,
/// where hiding the kept chain would let wallets adopt less work.
#[tokio::test]
#[should_panic(expected = "N21: ")]
async fn second_clock_jump_restores_no_block_of_the_first() {
    let trunk = create_chain(100, 0);
    let (chain, future_chain) =
        (extend_chain(&trunk, 30), mine_future_chain(&trunk, 48 * HOUR_SECONDS as u64));
    let seeds = start_seeds(&chain, [0; 2]).await;
    let node = TestNode::start(&future_chain, &list_addresses(&seeds)).await;
    node.wait_for_chain(&chain).await;
    node.set_clock_offset(48 * HOUR_SECONDS);
    node.wait_for_fault(Problem::ClockSkew).await;
    let restoration = node.node.handle().wait_for_snapshot(|snapshot| snapshot.tip() != get_tip(&chain));
    let restored_snapshot = tokio::time::timeout(TIMEOUT, restoration).await.ok();
    assert!(!node.is_ready());
    node.set_clock_offset(0);
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
    assert!(restored_snapshot.is_none(), "N21: the node restored the blocks of the first jump");
}

#[tokio::test]
async fn valid_blocks_outlast_a_slow_clock_on_the_node_and_all_its_seeds() {
    let old_chain = create_chain(100, 600);
    let (chain, offset_seconds) = (extend_chain(&old_chain, 600), -8 * HOUR_SECONDS);
    let seeds = start_seeds(&old_chain, [offset_seconds; 2]).await;
    let setup = NodeSetup::new(&chain, &list_addresses(&seeds));
    let node = setup.change_config(|config| config.clock_offset_seconds = offset_seconds).start().await;
    node.wait_for_fault(Problem::FutureTip).await;
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert_eq!(node.get_tip(), get_tip(&chain), "lagging seeds remove no block");

    let fork = mine_branch(&chain, 150, 200, BLOCK_INTERVAL / 2, "fork");
    join_all(seeds.iter().map(|seed| seed.submit_chain(&fork))).await;
    node.wait_for_chain(&fork).await;
    let node = node.stop().await.start().await;
    seeds.iter().chain([&node]).for_each(|node| node.set_clock_offset(0));
    for node in seeds.iter().chain([&node]) {
        node.wait_for_chain(&chain).await;
    }
    wait_until("the copy is deleted", || {
        list_files(&node.setup.config.data_directory).iter().all(|(path, _)| !path.is_dir())
    })
    .await;
}

/// A stopped node that has set `chain` aside, and its running seeds. All their clocks are slow.
struct KeptChainFixture {
    chain: MemoryChain,
    /// The stored chain, which leaves `chain` after height 200.
    fork: MemoryChain,
    setup: NodeSetup,
    seeds: Vec<TestNode>,
}

impl KeptChainFixture {
    async fn new() -> Self {
        let (chain, offset_seconds) = (create_chain(700, 0), -8 * HOUR_SECONDS);
        let fork = mine_branch(&chain, 200, 200, BLOCK_INTERVAL / 2, "fork");
        let seeds = start_seeds(&fork, [offset_seconds; 2]).await;
        let setup = NodeSetup::new(&chain, &list_addresses(&seeds));
        let node = setup.change_config(|config| config.clock_offset_seconds = offset_seconds).start().await;
        node.wait_for_chain(&fork).await;
        Self { chain, fork, setup: node.stop().await, seeds }
    }

    fn find_kept_directory(&self) -> PathBuf {
        list_files(&self.setup.config.data_directory).into_iter().find(|(path, _)| path.is_dir()).unwrap().0
    }

    /// Overwrites the records at `heights` in the segment that both chains share.
    fn erase_records(&self, heights: std::ops::Range<u64>) {
        let [start, end] = [heights.start, heights.end].map(|height| get_record_offset(1, height));
        let file = fs::File::options().write(true).open(self.setup.find_segment_path(1)).unwrap();
        file.write_all_at(&vec![0; (end - start) as usize], start).unwrap();
    }

    fn count_kept_defects(&self) -> usize {
        let directory = &self.setup.config.data_directory;
        verify_kept_chains(directory, &StoreView::open(directory).unwrap()).len()
    }
}

/// The node has the same inputs as one whose blocks are from a clock that was 8 hours fast, and which must serve its seeds' chain.
#[tokio::test]
#[should_panic(expected = "N21: ")]
async fn node_vouches_for_no_less_work_than_it_has_saved_while_all_clocks_are_slow() {
    let fixture = KeptChainFixture::new().await;
    let (work, saved_work) =
        (fixture.setup.start().await.wait_for_ready_tip().await.work, get_tip(&fixture.chain).work);
    assert!(work >= saved_work, "N21: the node vouches for work {work}, and has saved {saved_work}");
}

#[tokio::test]
async fn kept_chain_of_another_network_is_not_deleted() {
    use superblock_chain::{Consensus, Parameters};
    let setup = NodeSetup::new(&create_chain(10, 0), &[]);
    // The cleanup handles the directories first, and then the markers without one.
    let [path, marker_path] =
        ["future-chain-1-1-0", "node.future-chain-2-2-0"].map(|name| setup.config.data_directory.join(name));
    let consensus = Consensus::new(Parameters { name: "other".to_owned(), ..Parameters::default() }).unwrap();
    drop(superblock_store::Store::open(&path, &consensus).unwrap());
    fs::write(&marker_path, []).unwrap();
    let _node = setup.start().await;
    wait_until("the marker is deleted", || !marker_path.exists()).await;
    StoreView::open_for_network(&path, &consensus).unwrap();
}

#[tokio::test]
async fn kept_chain_is_restored_although_its_copy_of_the_common_blocks_is_damaged() {
    let fixture = KeptChainFixture::new().await;
    fixture.erase_records(1..201);
    let node = fixture.setup.start().await;
    wait_until("the segment is repaired", || node.node.handle().metrics().repair_count.get() > 0).await;
    fixture.seeds.iter().chain([&node]).for_each(|node| node.set_clock_offset(0));
    node.wait_for_chain(&fixture.chain).await;
}

#[tokio::test]
async fn kept_chain_is_restored_while_the_clocks_of_the_seeds_are_still_slow() {
    let fixture = KeptChainFixture::new().await;
    let node = fixture.setup.start().await;
    node.wait_for_chain(&fixture.fork).await;
    node.set_clock_offset(0);
    wait_until("the node has its chain again", || node.get_tip() == get_tip(&fixture.chain)).await;
}

#[tokio::test]
async fn kept_chain_is_named_while_its_restoration_awaits_a_repair() {
    let fixture = KeptChainFixture::new().await;
    fixture.erase_records(1..201);
    let setup = fixture.setup.change_config(|config| {
        (config.clock_offset_seconds, config.network.peers) = (0, Vec::new());
    });
    let node = setup.start().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    wait_for_known_work(&node, get_tip(&fixture.chain).work).await;
}

#[tokio::test]
async fn starting_node_first_vouches_for_the_readable_part_of_its_kept_chain() {
    let fixture = KeptChainFixture::new().await;
    fixture.erase_records(690..691);
    let setup = fixture.setup.change_config(|config| {
        (config.clock_offset_seconds, config.network.peers) = (0, Vec::new());
    });
    let expected_tip = fixture.chain.read_record(689).unwrap().to_reference();
    assert_eq!(setup.start().await.wait_for_ready_tip().await, expected_tip);
}

#[tokio::test]
async fn damaged_or_missing_kept_chain_is_a_defect() {
    let fixture = KeptChainFixture::new().await;
    assert_eq!(fixture.count_kept_defects(), 0);
    fixture.erase_records(690..691);
    assert_eq!(fixture.count_kept_defects(), 1);
    // Only release 0.4.0 writes the marker that shows a missing chain.
    let kept_directory = fixture.find_kept_directory();
    let marker_name = format!("node.{}", kept_directory.file_name().unwrap().display());
    fs::write(kept_directory.with_file_name(marker_name), []).unwrap();
    fs::remove_dir_all(kept_directory).unwrap();
    assert_eq!(fixture.count_kept_defects(), 1);
    let node = superblock_node::Node::start(fixture.setup.config.clone()).await.unwrap();
    wait_until("the node has removed the marker", || fixture.count_kept_defects() == 0).await;
    node.shut_down().await.unwrap();
}

#[tokio::test]
async fn ready_node_that_falls_behind_its_seeds_reports_it() {
    // Its clock is within the tolerance, but too slow for these blocks.
    let trunk = mine_future_chain(&create_chain(100, 0), 6000);
    let seeds = start_seeds(&trunk, [0; 3]).await;
    let setup = NodeSetup::new(&trunk, &list_addresses(&seeds));
    let node = setup.change_config(|config| config.clock_offset_seconds = -1000).start().await;
    node.wait_for_chain(&trunk).await;
    let chain = mine_future_chain(&trunk, MAXIMUM_CLOCK_DRIFT.as_secs());
    join_all(seeds.iter().map(|seed| seed.submit_chain(&chain))).await;
    node.wait_for_fault(Problem::BehindPeers).await;
    node.set_clock_offset(0);
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn false_claims_of_most_seeds_only_cause_a_warning() {
    let chain = create_chain(100, 0);
    let honest = TestNode::start(&chain, &[]).await;
    let hostile_peer =
        ScriptedPeer::new(&extend_chain(&chain, 50)).inflate_claim().filter_responses(|_, _| None);
    let hostile_addresses = join_all((0..6).map(|_| hostile_peer.clone().start_listener())).await;
    let setup = NodeSetup::new(&chain, &Vec::from_iter(hostile_addresses.iter().chain([honest.address()])));
    let node = setup.change_config(|config| config.peers.timeout = 2 * TIMEOUT).start().await;
    node.wait_for_chain(&chain).await;
    wait_until("the node has surveyed its seeds", || {
        assert!(node.is_ready());
        node.has_problem(Problem::HeavierClaims)
    })
    .await;
}

#[tokio::test]
async fn node_with_an_old_tip_gets_ready_while_most_seeds_are_paused() {
    let chain = create_chain(100, 1000);
    let seeds = start_seeds(&chain, [0; 5]).await;
    let listeners = Vec::from_iter((0..7).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let paused_seeds =
        Vec::from_iter(listeners.iter().map(|listener| {
            PeerAddress::new(KeyPair::generate().public_key(), listener.local_addr().unwrap())
        }));
    let setup = NodeSetup::new(&chain, &Vec::from_iter(paused_seeds.iter().chain(list_addresses(&seeds))));
    let node = setup.change_config(|config| config.peers.minority_timeout = 100 * TIMEOUT).start().await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}
