//! Checks of stored blocks.

use superblock_chain::{ChainView, MemoryChain};
use superblock_client::{BlockId, BlockStatus, Client, PaymentStatus};
use superblock_wire::Request;

use crate::support::*;

pub fn read_block(chain: &MemoryChain, height: u64) -> BlockId {
    chain.read_record(height).unwrap().to_reference().into()
}

async fn check_blocks(client: &Client, blocks: &[BlockId]) -> Vec<(BlockStatus, Option<u64>)> {
    let report = client.check_blocks(blocks, TIMEOUT).await.unwrap();
    report.blocks.iter().map(|check| (check.status, check.confirmation_count)).collect()
}

#[tokio::test(start_paused = true)]
async fn blocks_on_both_sides_of_a_fork_have_the_right_status_although_most_peers_are_on_it() {
    let (network, orphaned) = (TestNetwork::new(8), build_branch("orphan", 2500, TIP_HEIGHT + 5));
    let lighter = build_prover(build_branch("orphan", 2500, 2700));
    network.peers[1..].iter().for_each(|peer| peer.set_prover(&lighter));
    let heights: Vec<_> =
        (0..=TIP_HEIGHT + 5).filter(|height| height % 50 == 0 || *height > 2995).chain([2501]).collect();
    let blocks: Vec<_> = heights.iter().map(|height| read_block(&orphaned, *height)).collect();
    let expected = heights.iter().map(|height| match *height <= 2500 {
        true => (BlockStatus::OnChain, Some(TIP_HEIGHT + 1 - height)),
        false if *height > TIP_HEIGHT => (BlockStatus::Unknown, None),
        false => (BlockStatus::Orphaned, None),
    });
    assert_eq!(check_blocks(&network.open_client(), &blocks).await, expected.collect::<Vec<_>>());
    assert_eq!(network.count_requests(|request| matches!(request, Request::Inclusion { .. })), 0);
}

#[tokio::test(start_paused = true)]
async fn block_without_a_proof_is_unknown_and_a_recent_one_needs_no_peer() {
    let (network, chain) = (TestNetwork::new(8), build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    let (client, blocks) =
        (network.open_client(), [1001, TIP_HEIGHT - 5].map(|height| read_block(&chain, height)));
    assert_eq!(check_blocks(&client, &blocks[1..]).await, [(BlockStatus::OnChain, Some(6))]);
    assert_eq!(network.count_connections(), 0);
    network.set_behavior(|request| {
        if matches!(request, Request::Opening(_)) { Reaction::Ignore } else { Reaction::Answer }
    });
    assert_eq!(
        check_blocks(&client, &blocks).await,
        [(BlockStatus::Unknown, None), (BlockStatus::OnChain, Some(6))]
    );
    network.set_behavior(|_| Reaction::Disconnect);
    assert_eq!(check_blocks(&client, &blocks).await, [(BlockStatus::Unknown, None); 2]);
}

#[tokio::test(start_paused = true)]
async fn clients_that_share_a_state_file_do_not_invalidate_each_others_payments() {
    let network = TestNetwork::new(8);
    let (app, extension) = (network.open_client(), network.open_client());
    expect_verified(&app).await;
    network.set_prover(&build_main_prover(TIP_HEIGHT + 2));
    let id = build_transaction("main", TIP_HEIGHT + 2).compute_id();
    let block = extension.confirm(id, TIMEOUT).await.unwrap().confirmation.unwrap().block.into();

    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    assert_eq!(check_blocks(&app, &[block]).await, [(BlockStatus::Unknown, None)]);
    network.set_prover(&build_main_prover(TIP_HEIGHT + 3));
    assert_eq!(check_blocks(&app, &[block]).await, [(BlockStatus::OnChain, Some(2))]);

    // The extension takes the reorg notice, so a client that opens later gets none.
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, TIP_HEIGHT + 4)));
    assert!(expect_verified(&extension).await.reorg.is_some());
    assert_eq!(check_blocks(&network.open_client(), &[block]).await, [(BlockStatus::Orphaned, None)]);
}

#[tokio::test(start_paused = true)]
async fn block_above_the_verified_tip_is_unknown_until_the_chain_reaches_its_height() {
    let network = TestNetwork::new(8);
    let blocks = ["main", "orphan"]
        .map(|branch| read_block(&build_branch(branch, TIP_HEIGHT, TIP_HEIGHT + 1), TIP_HEIGHT + 1));
    let client = network.open_client();
    assert_eq!(check_blocks(&client, &blocks).await, [(BlockStatus::Unknown, None); 2]);
    let mut follower = client.follow(TIMEOUT, TIMEOUT);
    follower
        .get_watchlist()
        .watch_payment(build_transaction("main", TIP_HEIGHT + 1).compute_id(), Some(blocks[0]));
    let update = follower.wait_for_payments().await.unwrap();
    assert_eq!((update.payments[0].status, update.events), (PaymentStatus::Unknown, Vec::new()));

    network.set_prover(&build_main_prover(TIP_HEIGHT + 1));
    assert_eq!(
        check_blocks(&client, &blocks).await,
        [(BlockStatus::OnChain, Some(1)), (BlockStatus::Orphaned, None)]
    );
}
