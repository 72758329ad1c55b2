//! Accepted transactions across reorgs and restarts.

use std::{fs, os::unix::fs::MetadataExt, time::Duration};

use superblock_chain::{MemoryChain, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_node::{
    MinerConfig,
    peer::protocol::{PeerRequest, PeerResponse},
};
use superblock_store::Store;

use crate::{fixture::*, scripted_peer::ScriptedPeer};

fn build_large_transaction(index: u64) -> Transaction {
    Transaction(index.to_le_bytes().repeat(MAXIMUM_TRANSACTION_BYTES / size_of::<u64>()))
}

fn count_pooled_transactions(node: &TestNode) -> u64 {
    node.node.handle().metrics().pool_transaction_count.get() as u64
}

/// Submits the transactions from `first_index` on, and returns the index of the first refused one.
fn fill_pool(node: &TestNode, first_index: u64) -> u64 {
    let is_refused =
        |index: &u64| node.node.handle().submit_transaction(build_large_transaction(*index)).is_err();
    (first_index..first_index + 10_000).find(is_refused).expect("the pool is bounded")
}

fn mine_full_blocks(base: &MemoryChain, block_count: u64) -> MemoryChain {
    let mut chain = base.clone();
    for index in 0..block_count {
        let transactions = (16 * index..16 * (index + 1)).map(build_large_transaction).collect();
        chain.mine_block(chain.state().tip().header.timestamp + BLOCK_INTERVAL, transactions);
    }
    chain
}

#[tokio::test]
async fn orphaned_transactions_beyond_the_pool_space_are_mined_after_a_restart() {
    let base = create_chain(10, 80);
    let node = TestNode::start(&mine_full_blocks(&base, 72), &[]).await;
    node.submit_chain(&extend_chain(&base, 80)).await;
    let miner = Some(MinerConfig { block_interval: Some(Duration::from_millis(5)) });
    let node = node.stop().await.change_config(|config| config.miner = miner).start().await;
    wait_until("the pool is empty", || count_pooled_transactions(&node) == 0).await;
    let is_lost = |index: &u64| node.find_transaction(&build_large_transaction(*index)).is_none();
    assert_eq!((0..16 * 72).filter(is_lost).count(), 0);
}

#[tokio::test]
async fn reorg_while_a_segment_is_damaged_requeues_the_orphaned_transactions() {
    let base = create_chain(4100, 10);
    let setup = NodeSetup::new(&mine_full_blocks(&base, 1), &[]);
    // The indexes and the last payloads are lost, so every search fails.
    let file = fs::File::options().write(true).open(setup.find_segment_path(1)).unwrap();
    file.set_len(file.metadata().unwrap().len() - 6600).unwrap();
    let node = setup.start().await;
    let peer = ScriptedPeer::new(&extend_chain(&base, 2)).filter_responses(|request, response| {
        let is_repair = matches!(request, PeerRequest::Bodies(blocks) if blocks[0].0 <= SEGMENT_BLOCK_COUNT);
        Some(if is_repair { PeerResponse::Unavailable } else { response })
    });
    node.node.handle().replace_seeds(vec![peer.start_listener().await]);
    wait_until("the transactions are queued", || count_pooled_transactions(&node) == 16).await;
}

#[tokio::test]
async fn pool_that_is_refilled_after_each_restart_loses_nothing() {
    let (mut node, mut accepted_count) = (TestNode::start(&create_chain(10, 0), &[]).await, 0);
    for _ in 0..5 {
        accepted_count = fill_pool(&node, accepted_count);
        node = node.stop().await.start().await;
        assert_eq!(count_pooled_transactions(&node), accepted_count);
    }
}

#[tokio::test]
async fn pool_is_saved_in_preallocated_space_before_the_directory_is_unlocked() {
    let node = TestNode::start(&create_chain(10, 0), &[]).await;
    let (config, byte_count) =
        (node.setup.config.clone(), fill_pool(&node, 0) * MAXIMUM_TRANSACTION_BYTES as u64);
    let reserved = fs::metadata(config.data_directory.join("pool.reserved")).unwrap();
    assert!(reserved.blocks() * 512 > byte_count);
    let successor = tokio::task::spawn_blocking(move || {
        while Store::open(&config.data_directory, &config.network.consensus).is_err() {
            std::thread::yield_now();
        }
        fs::metadata(config.data_directory.join("pool.transactions")).unwrap()
    });
    let _setup = node.stop().await;
    let saved = successor.await.unwrap();
    assert_eq!(saved.ino(), reserved.ino());
    assert!((byte_count..=reserved.len()).contains(&saved.len()));
}
