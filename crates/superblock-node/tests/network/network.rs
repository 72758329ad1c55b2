//! Honest nodes: catch-up, fork choice, relay, discovery and readiness.

use std::time::Duration;

use superblock_chain::{ChainView, Consensus, MemoryChain, Parameters};
use superblock_node::MinerConfig;
use superblock_testkit::{
    generator::get_unix_time,
    link::{Link, LinkProfile, LinkProxy},
};

use crate::fixture::*;

const FAST_MINER: Option<MinerConfig> = Some(MinerConfig { block_interval: Some(Duration::from_millis(50)) });

#[tokio::test]
async fn empty_and_old_nodes_catch_up_before_they_are_ready() {
    let chain = create_chain(12_000, 0);
    let first = TestNode::start(&chain, &[]).await;
    let second = TestNode::start(&chain, &[]).await;
    for stored_height in [0, 11_999, 7000] {
        let stored_chain = mine_branch(&chain, stored_height, 0, 0, "");
        let node = TestNode::start(&stored_chain, &[first.address(), second.address()]).await;
        assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
        assert_eq!(node.find_transaction(&build_transaction("trunk", 11_951)), Some(11_951));
        assert_eq!(node.count_penalties(), 0);
    }
}

#[tokio::test]
async fn work_decides_and_height_does_not() {
    let chain = create_chain(3000, 0);
    let shorter = mine_branch(&chain, 2000, 700, 1, "hard");
    assert!(get_tip(&shorter).work > get_tip(&chain).work);
    let node = TestNode::start(&chain, &[]).await;
    assert_eq!(node.submit_chain(&shorter).await, get_tip(&shorter));
    assert_eq!(node.submit_chain(&chain).await, get_tip(&shorter));
}

#[tokio::test]
async fn reorgs_of_any_depth_reach_a_peer_and_survive_its_restart() {
    let mut chain = create_chain(5000, 100);
    let first = TestNode::start(&chain, &[]).await;
    let mut second = TestNode::start(&chain, &[first.address()]).await;
    for depth in [1, 6, 7, 8, 1023, 1024, 1025, 5000] {
        let fork_height = chain.tip_height() - depth;
        chain = mine_branch(&chain, fork_height, depth + 1, BLOCK_INTERVAL, &format!("depth {depth}"));
        assert_eq!(first.submit_chain(&chain).await, get_tip(&chain));
        second.wait_for_chain(&chain).await;
        let reorg = first.node.handle().list_reorgs()[0];
        assert_eq!((reorg.fork_height, reorg.depth), (fork_height, depth));
        second = second.stop().await.start().await;
        assert_eq!(second.get_tip(), get_tip(&chain));
    }
    assert_eq!(first.count_penalties(), 0);
}

#[tokio::test]
async fn transaction_crosses_two_hops_to_the_miner_and_its_block_returns() {
    let chain = create_chain(10, 0);
    let start_node = async |seeds: &[_], miner| {
        let setup = NodeSetup::new(&chain, seeds);
        setup
            .change_config(|config| (config.peers.is_discovery_enabled, config.miner) = (false, miner))
            .start()
            .await
    };
    let miner = start_node(&[], FAST_MINER).await;
    let relay = start_node(&[miner.address()], None).await;
    let origin = start_node(&[relay.address()], None).await;
    let transaction = build_transaction("payment", 0);
    origin.node.handle().submit_transaction(transaction.clone()).unwrap();
    wait_until("the transaction is confirmed", || origin.find_transaction(&transaction).is_some()).await;
    for node in [&miner, &relay, &origin] {
        wait_until("the pool is empty", || node.node.handle().metrics().pool_transaction_count.get() == 0)
            .await;
    }
    assert_eq!(origin.node.handle().list_peers().len(), 1);
}

#[tokio::test]
async fn orphaned_transaction_is_mined_again() {
    let trunk = create_chain(10, 5);
    let node = TestNode::start(&mine_branch(&trunk, 10, 1, BLOCK_INTERVAL, "orphaned"), &[]).await;
    let (transaction, chain) = (build_transaction("orphaned", 11), extend_chain(&trunk, 2));
    node.submit_chain(&chain).await;
    assert_eq!(node.find_transaction(&transaction), None);
    let _miner = NodeSetup::new(&chain, &[node.address()])
        .change_config(|config| config.miner = FAST_MINER)
        .start()
        .await;
    wait_until("the transaction is confirmed", || node.find_transaction(&transaction) > Some(12)).await;
}

#[tokio::test]
async fn miner_fills_a_timestamp_gap_with_valid_blocks() {
    let (chain, start_time) = (create_chain(10, 3000), get_unix_time());
    let miner = NodeSetup::new(&chain, &[]).change_config(|config| config.miner = FAST_MINER).start().await;
    miner.node.handle().set_trusted_tip(Some(get_tip(&chain).hash));
    let validator = TestNode::start(&chain, &[miner.address()]).await;
    let read_timestamp =
        || validator.node.handle().load_snapshot().view().read_tip().unwrap().header.timestamp;
    wait_until("the tip is current", || read_timestamp() >= start_time).await;
    assert_eq!(validator.count_penalties(), 0);
}

#[tokio::test]
async fn miner_keeps_its_hash_rate_after_an_outage() {
    let start_time = get_unix_time();
    let parameters =
        Parameters { genesis_timestamp: start_time - 4420, block_interval: 1, ..Parameters::default() };
    let chain = mine_branch(&MemoryChain::new(Consensus::new(parameters).unwrap()), 0, 100, 1, "trunk");
    let difficulty = get_tip(&chain).work - chain.read_record(99).unwrap().header.work;
    let setup = NodeSetup::new(&chain, &[]).change_config(|config| {
        config.miner = Some(MinerConfig { block_interval: None });
    });
    let miner = setup.start().await;
    miner.node.handle().set_trusted_tip(Some(get_tip(&chain).hash));
    let read_header = || miner.node.handle().load_snapshot().view().read_tip().unwrap().header;
    wait_until("the tip is current", || read_header().timestamp >= start_time).await;
    // The outage divides the difficulty by 8, so one block in each interval would need twice the timeout.
    let expected_work = read_header().work + difficulty * u128::from(TIMEOUT.as_secs()) / 4;
    wait_until("the miner has added the work", || read_header().work >= expected_work).await;
}

#[tokio::test]
async fn discovered_peers_carry_blocks_after_the_seed_stops() {
    let chain = create_chain(10, 1);
    let (seed, mut nodes) = (TestNode::start(&chain, &[]).await, Vec::new());
    for index in 0..6 {
        let setup =
            NodeSetup::new(&chain, &[seed.address()]).change_config(|config| config.peers.outbound_limit = 7);
        let node = setup.start().await;
        wait_until("the node has dialled all earlier ones", || node.count_outbound_peers() > index).await;
        nodes.push(node);
    }
    seed.stop().await;
    let longer_chain = extend_chain(&chain, 1);
    nodes[0].submit_chain(&longer_chain).await;
    for node in &nodes {
        node.wait_for_chain(&longer_chain).await;
    }
}

#[tokio::test]
async fn partitioned_node_stops_vouching_and_adopts_the_heavier_side() {
    let trunk = create_chain(100, 3000);
    let seed = TestNode::start(&trunk, &[]).await;
    let link = Link::new(LinkProfile::default(), 1);
    let proxy = LinkProxy::start(seed.address().clone(), link, Duration::ZERO).await.unwrap();
    let setup = NodeSetup::new(&trunk, &[proxy.peer()])
        .change_config(|config| config.peers.is_discovery_enabled = false);
    let node = setup.start().await;
    node.wait_for_chain(&trunk).await;

    proxy.set_blocked(true);
    let heavier = mine_branch(&trunk, 100, 3000, BLOCK_INTERVAL, "heavier");
    seed.submit_chain(&heavier).await;
    node.submit_chain(&mine_branch(&trunk, 100, 2000, BLOCK_INTERVAL, "lighter")).await;
    wait_until("the node is syncing", || !node.is_ready()).await;
    proxy.set_blocked(false);
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&heavier));
}

#[tokio::test]
async fn node_below_the_minimum_work_is_not_ready() {
    let chain = create_chain(100, 10);
    let longer_chain = extend_chain(&chain, 10);
    let setup = NodeSetup::new(&chain, &[])
        .change_config(|config| config.network.minimum_work = get_tip(&longer_chain).work);
    let node = setup.start().await;
    assert!(!node.is_ready());
    node.submit_chain(&longer_chain).await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&longer_chain));
}
