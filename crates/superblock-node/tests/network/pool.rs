//! Accepted transactions across reorgs and restarts.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use superblock_chain::{MemoryChain, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_node::{
    MinerConfig,
    peer::{
        protocol::{Message, PeerRequest, PeerResponse},
        respond_from_chain,
    },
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

/// Connects a peer that offers one transaction, counts the requests for it, and answers them after `delay`.
async fn offer_transaction(
    node: &TestNode,
    chain: &MemoryChain,
    delay: Duration,
    request_count: Arc<AtomicUsize>,
) {
    offer_transaction_with_delays(node, chain, [Duration::ZERO, delay], request_count).await;
}

async fn offer_transaction_with_delays(
    node: &TestNode,
    chain: &MemoryChain,
    [list_delay, delay]: [Duration; 2],
    request_count: Arc<AtomicUsize>,
) {
    let (mut link, transaction) =
        (ScriptedPeer::new(chain).connect(node.address()).await, build_large_transaction(0));
    link.writer.write_message(&Message::PoolSequence(1)).await.unwrap();
    tokio::spawn(async move {
        while let Ok(message) = link.reader.read_message().await {
            let response = match message {
                Message::Request(PeerRequest::TransactionIds(_)) => {
                    tokio::time::sleep(list_delay).await;
                    PeerResponse::TransactionIds(vec![(1, transaction.compute_id())])
                }
                Message::Request(PeerRequest::Transactions(_)) => {
                    request_count.fetch_add(1, Relaxed);
                    tokio::time::sleep(delay).await;
                    PeerResponse::Transactions { id_count: 1, transactions: vec![transaction.clone()] }
                }
                _ => continue,
            };
            link.writer.write_message(&Message::Response(response)).await.ok();
        }
    });
}

/// Responses keep their order, so the orphaned transactions of a deep reorg would delay its headers.
#[tokio::test]
async fn transactions_of_a_peer_are_requested_only_after_its_deep_fork() {
    let trunk = create_chain(10, 3000);
    let (old_chain, chain) =
        (extend_chain(&trunk, 2999), mine_branch(&trunk, 10, 3000, BLOCK_INTERVAL, "fork"));
    let node = TestNode::start(&old_chain, &[]).await;
    let mut link = ScriptedPeer::new(&chain).connect(node.address()).await;
    link.writer.write_message(&Message::PoolSequence(1)).await.unwrap();
    loop {
        let response = match link.reader.read_message().await.unwrap() {
            Message::Request(PeerRequest::TransactionIds(_)) => break,
            Message::Request(request) => respond_from_chain(&chain, &request).unwrap(),
            _ => continue,
        };
        link.writer.write_message(&Message::Response(response)).await.unwrap();
    }
    assert_eq!(node.get_tip(), get_tip(&chain));
}

#[tokio::test]
async fn transaction_that_many_peers_offer_is_not_requested_from_each() {
    let (chain, request_count) = (create_chain(10, 0), Arc::new(AtomicUsize::new(0)));
    let (node, start_time) = (TestNode::start(&chain, &[]).await, std::time::Instant::now());
    let offers =
        (0..32).map(|_| offer_transaction(&node, &chain, Duration::from_millis(300), request_count.clone()));
    futures_util::future::join_all(offers).await;
    wait_until("the transaction is queued", || count_pooled_transactions(&node) == 1).await;
    // Each second of silence permits one further request.
    assert!(
        request_count.load(Relaxed) as u64 <= 1 + start_time.elapsed().as_secs(),
        "{request_count:?} requests"
    );
}

#[tokio::test]
async fn peer_that_withholds_a_transaction_loses_its_request_to_another() {
    let (chain, request_count) = (create_chain(10, 0), Arc::new(AtomicUsize::new(0)));
    let node =
        NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = 10 * TIMEOUT).start().await;
    offer_transaction(&node, &chain, 10 * TIMEOUT, request_count.clone()).await;
    wait_until("the first peer is asked", || request_count.load(Relaxed) == 1).await;
    offer_transaction(&node, &chain, Duration::ZERO, request_count).await;
    wait_until("the transaction is queued", || count_pooled_transactions(&node) == 1).await;
}

#[tokio::test]
async fn waiting_peers_take_over_a_slow_request_one_at_a_time() {
    let (chain, request_count) = (create_chain(10, 0), Arc::new(AtomicUsize::new(0)));
    let node =
        NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = TIMEOUT).start().await;
    let start_time = std::time::Instant::now();
    let offers =
        (0..32).map(|_| offer_transaction(&node, &chain, Duration::from_secs(8), request_count.clone()));
    futures_util::future::join_all(offers).await;
    wait_until("the transaction is queued", || count_pooled_transactions(&node) == 1).await;
    assert!(
        request_count.load(Relaxed) as u64 <= 1 + start_time.elapsed().as_secs(),
        "{request_count:?} requests"
    );
}

#[tokio::test]
async fn transaction_is_requested_once_if_all_peers_answer_slowly() {
    let (chain, request_count) = (create_chain(10, 0), Arc::new(AtomicUsize::new(0)));
    let node =
        NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = TIMEOUT).start().await;
    let delays = [6, 3].map(Duration::from_secs);
    let offers = (0..4).map(|_| offer_transaction_with_delays(&node, &chain, delays, request_count.clone()));
    futures_util::future::join_all(offers).await;
    wait_until("the transaction is queued", || count_pooled_transactions(&node) == 1).await;
    assert_eq!(request_count.load(Relaxed), 1);
}

/// While the other peers answer at once, a delayed response looks like a withheld one.
#[tokio::test]
async fn delayed_transaction_is_requested_once_from_each_of_two_peers() {
    let (chain, request_count) = (create_chain(10, 0), Arc::new(AtomicUsize::new(0)));
    let node =
        NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = TIMEOUT).start().await;
    let offers =
        (0..2).map(|_| offer_transaction(&node, &chain, Duration::from_secs(8), request_count.clone()));
    futures_util::future::join_all(offers).await;
    wait_until("the transaction is queued", || count_pooled_transactions(&node) == 1).await;
    assert_eq!(request_count.load(Relaxed), 2);
}
