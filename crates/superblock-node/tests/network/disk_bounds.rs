//! The disk space that inbound peers can make a node use.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::peer::protocol::{MAXIMUM_BATCH_LENGTH, PeerRequest, PeerResponse};
use superblock_testkit::hostile_peer::{PeerScript, ScriptPlayer};

use crate::{fixture::*, scripted_peer::ScriptedPeer};

fn mine_empty_blocks(base: &MemoryChain, block_count: u64) -> MemoryChain {
    let mut chain = base.clone();
    for _ in 0..block_count {
        chain.mine_block(chain.state().tip().header.timestamp + BLOCK_INTERVAL, Vec::new());
    }
    chain
}

async fn assert_unproven_blocks_are_bounded(extend: fn(&MemoryChain, u64) -> MemoryChain) {
    let empty_chain = create_chain(0, 4000);
    let light_chain = extend(&empty_chain, 3000);
    let chain = extend(&light_chain, 1000);
    let setup = NodeSetup::new(&empty_chain, &[]).change_config(|config| {
        (config.network.minimum_work, config.peers.unproven_payload_limit) = (get_tip(&chain).work, 1);
    });
    let node = setup.start().await;
    ScriptedPeer::new(&light_chain).inflate_claim().run_until_closed(node.address()).await;
    assert!(node.get_tip().height <= MAXIMUM_BATCH_LENGTH as u64, "{:?}", node.get_tip());
    assert_eq!(node.submit_chain(&chain).await, get_tip(&chain));
}

#[tokio::test]
async fn transactions_of_a_chain_below_the_minimum_work_are_bounded() {
    assert_unproven_blocks_are_bounded(extend_chain).await;
}

#[tokio::test]
async fn empty_blocks_of_a_chain_below_the_minimum_work_are_bounded() {
    assert_unproven_blocks_are_bounded(mine_empty_blocks).await;
}

#[tokio::test]
async fn stalled_inbound_forks_share_one_fork_of_disk_and_do_not_block_an_outbound_peer() {
    const STALL_HEIGHT: u64 = 9000;
    let chain = create_chain(12_000, 10);
    let mine_fork = |label: &str| mine_branch(&chain, 0, chain.tip_height() + 1, BLOCK_INTERVAL, label);
    let setup = NodeSetup::with_segment_length(&chain, &[], 1 << 18).change_config(|config| {
        (config.peers.inbound_staging_limit, config.peers.timeout) = (0, 10 * TIMEOUT)
    });
    let node = setup.start().await;
    let count_segments = || {
        let files = list_files(&node.setup.config.data_directory).into_iter();
        files.filter(|(path, _)| path.extension().is_some_and(|extension| extension == "segment")).count()
    };
    let (initial_count, body_heights) = (count_segments(), Arc::new([0; 4].map(AtomicU64::new)));
    for index in 0..4 {
        let body_heights = body_heights.clone();
        let script = PeerScript::new(&mine_fork(&index.to_string())).unwrap();
        let player = ScriptPlayer::from(script.filter_responses(move |request, mut response| {
            if let (PeerRequest::Bodies(blocks), PeerResponse::Bodies(bodies)) = (request, &mut response) {
                bodies.truncate(blocks.partition_point(|(height, _)| *height < STALL_HEIGHT));
                body_heights[index].fetch_max(blocks[bodies.len().saturating_sub(1)].0, Relaxed);
            }
            (response != PeerResponse::Bodies(Vec::new())).then_some(response)
        }));
        let link = player.connect(node.address()).await.unwrap();
        tokio::spawn(async move { player.run_session(link).await });
    }
    wait_until("every fork has outgrown memory, and one has stalled", || {
        let heights = body_heights.each_ref().map(|height| height.load(Relaxed));
        heights.iter().all(|height| *height > 3000) && heights.iter().any(|height| *height >= STALL_HEIGHT)
    })
    .await;
    wait_until("one fork remains on disk", || count_segments() == initial_count + 1).await;

    let honest_chain = mine_fork("honest");
    let seed = TestNode::start(&honest_chain, &[]).await;
    node.node.handle().replace_seeds(vec![seed.address().clone()]);
    node.wait_for_chain(&honest_chain).await;
}
