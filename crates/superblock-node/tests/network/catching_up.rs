//! What may delay a catch-up, and what may end or grant readiness during one.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use superblock_chain::{Hash, MemoryChain};
use superblock_node::{
    MinerConfig,
    peer::protocol::{MAXIMUM_BATCH_LENGTH, PeerRequest, PeerResponse, SyncStatus},
};
use superblock_testkit::hostile_peer::{PeerScript, ScriptPlayer};
use superblock_wire::PeerAddress;
use tokio::{
    task::block_in_place,
    time::{sleep, timeout},
};

use crate::{fixture::*, scripted_peer::ScriptedPeer};

const BATCH_LENGTH: u64 = MAXIMUM_BATCH_LENGTH as u64;

/// Replaces the hashes above `fork_height` in the response to a search for the fork point.
fn falsify_fork_point(request: &PeerRequest, response: &mut PeerResponse, fork_height: u64, tip_height: u64) {
    if let (PeerRequest::Hashes(heights), PeerResponse::Hashes(hashes)) = (request, response) {
        for (height, hash) in heights.iter().zip(hashes) {
            if (fork_height + 1..=tip_height).contains(height) {
                *hash = Hash::ZERO;
            }
        }
    }
}

fn delay_response(duration: Duration) {
    block_in_place(|| std::thread::sleep(duration));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_block_after_a_false_fork_point_does_not_suspend_readiness() {
    let chain = create_chain(BATCH_LENGTH - 1, 100);
    let node = TestNode::start(&chain, &[]).await;
    let peer = ScriptedPeer::new(&extend_chain(&chain, 20)).filter_responses(|request, mut response| {
        falsify_fork_point(request, &mut response, 0, BATCH_LENGTH - 1);
        match request {
            PeerRequest::Headers(range) if range.parent_height > 0 => response = PeerResponse::Unavailable,
            PeerRequest::Bodies(_) => delay_response(Duration::from_millis(2100)),
            _ => {}
        }
        Some(response)
    });
    tokio::select! {
        _ = node.node.handle().wait_for_snapshot(|snapshot| !snapshot.is_ready()) => panic!("the node is unready"),
        () = peer.run_until_closed(node.address()) => assert_eq!(node.get_tip().height, BATCH_LENGTH),
    }
}

#[tokio::test]
async fn peer_that_serves_only_stored_blocks_is_disconnected() {
    let chain = create_chain(2 * BATCH_LENGTH, 100);
    let node = TestNode::start(&chain, &[]).await;
    let peer = ScriptedPeer::new(&extend_chain(&chain, 20)).filter_responses(|request, mut response| {
        falsify_fork_point(request, &mut response, 0, BATCH_LENGTH - 1);
        if *request != PeerRequest::Hashes(vec![BATCH_LENGTH, 2 * BATCH_LENGTH]) {
            falsify_fork_point(request, &mut response, 0, 2 * BATCH_LENGTH);
        }
        Some(response)
    });
    peer.run_until_closed(node.address()).await;
    assert_eq!((node.get_tip(), node.count_penalties()), (get_tip(&chain), 0));
}

#[tokio::test]
async fn peer_that_stalls_a_deep_fork_does_not_block_its_download_from_another() {
    for (is_staller_outbound, is_honest_outbound) in
        [(false, true), (true, true), (false, false), (true, false)]
    {
        let chain = create_chain(1500, 2000);
        let heavier = mine_branch(&chain, 0, 3000, BLOCK_INTERVAL, "heavier");
        let setup = NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = 10 * TIMEOUT);
        let (node, stall_count) = (setup.start().await, Arc::new(AtomicUsize::new(0)));
        let counter = stall_count.clone();
        let staller = ScriptedPeer::new(&heavier).filter_responses(move |request, response| {
            let is_stalled = matches!(request, PeerRequest::Bodies(_));
            counter.fetch_add(is_stalled.into(), Relaxed);
            (!is_stalled).then_some(response)
        });
        let mut seeds = Vec::new();
        if is_staller_outbound {
            seeds.push(staller.start_listener().await);
            node.node.handle().replace_seeds(seeds.clone());
        } else {
            staller.start_session(node.address()).await;
        }
        wait_until("the second pass has stalled", || stall_count.load(Relaxed) > 0).await;
        let honest = ScriptedPeer::new(&heavier);
        if is_honest_outbound {
            seeds.push(honest.start_listener().await);
            node.node.handle().replace_seeds(seeds);
        } else {
            honest.start_session(node.address()).await;
        }
        wait_until("the node has the heavier chain", || node.get_tip() == get_tip(&heavier)).await;
    }
}

/// Returns a peer that serves one body every 500 ms, and counts the bodies in `body_count`.
fn create_slow_peer(chain: &MemoryChain, body_count: Arc<AtomicUsize>) -> ScriptedPeer {
    ScriptedPeer::new(chain).filter_responses(move |_, mut response| {
        if let PeerResponse::Bodies(bodies) = &mut response {
            bodies.truncate(1);
            body_count.fetch_add(1, Relaxed);
            delay_response(Duration::from_millis(500));
        }
        Some(response)
    })
}

async fn start_stale_seed(chain: &MemoryChain, status: SyncStatus) -> PeerAddress {
    let mut script = PeerScript::new(chain).unwrap();
    script.announcement.status = status;
    let (address, server) = ScriptPlayer::from(script).bind_listener().await.unwrap();
    tokio::spawn(server);
    address
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_seed_does_not_confirm_a_node_during_a_slow_download() {
    let old_chain = create_chain(100, 100);
    let chain = extend_with_bodies(&old_chain, 16);
    let stale_seed = start_stale_seed(&old_chain, SyncStatus::Settled).await;
    let slow_seed = create_slow_peer(&chain, Arc::default()).start_listener().await;
    let node = TestNode::start(&old_chain, &[&stale_seed, &slow_seed]).await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_seed_does_not_confirm_the_first_heavier_prefix_of_a_deep_fork() {
    let old_chain = create_chain(1500, 2000);
    let (chain, is_delayed) =
        (mine_branch(&old_chain, 0, 3000, BLOCK_INTERVAL, "heavier"), AtomicBool::new(false));
    let slow_peer = ScriptedPeer::new(&chain).filter_responses(move |request, response| {
        match request {
            PeerRequest::Bodies(_) if !is_delayed.swap(true, Relaxed) => {
                delay_response(Duration::from_secs(6))
            }
            PeerRequest::Headers(range) if range.parent_height == 2 * BATCH_LENGTH => {
                delay_response(Duration::from_secs(1))
            }
            _ => {}
        }
        Some(response)
    });
    let seeds = [start_stale_seed(&old_chain, SyncStatus::Ready).await, slow_peer.start_listener().await];
    let node = TestNode::start(&old_chain, &seeds.each_ref()).await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn ready_stale_seed_does_not_confirm_a_node_that_is_far_behind_most_seeds() {
    let old_chain = create_chain(100, 100);
    let (chain, has_bodies) = (extend_with_bodies(&old_chain, 50), Arc::new(AtomicBool::new(false)));
    let stale_seed = start_stale_seed(&old_chain, SyncStatus::Ready).await;
    let (mut seeds, flag) = (vec![stale_seed.clone()], has_bodies.clone());
    let current_peer = ScriptedPeer::new(&chain).filter_responses(move |request, response| {
        (flag.load(Relaxed) || !matches!(request, PeerRequest::Bodies(_))).then_some(response)
    });
    for _ in 0..3 {
        seeds.push(current_peer.clone().start_listener().await);
    }
    let running_node = TestNode::start(&old_chain, &[&stale_seed]).await;
    running_node.wait_for_ready_tip().await;
    running_node.node.handle().replace_seeds(seeds.clone());
    let starting_node = TestNode::start(&old_chain, &Vec::from_iter(&seeds)).await;
    let ready_tip = timeout(Duration::from_secs(15), starting_node.wait_for_ready_tip()).await.ok();
    assert_eq!((ready_tip, running_node.is_ready()), (None, false));
    has_bodies.store(true, Relaxed);
    starting_node.wait_for_chain(&chain).await;
    running_node.wait_for_chain(&chain).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn slow_catch_up_downloads_each_body_about_once() {
    let (old_chain, body_count) = (create_chain(100, 100), Arc::new(AtomicUsize::new(0)));
    let chain = extend_with_bodies(&old_chain, 12);
    let mut setup = NodeSetup::new(&old_chain, &[]);
    for _ in 0..4 {
        setup.config.network.peers.push(create_slow_peer(&chain, body_count.clone()).start_listener().await);
    }
    setup.start().await.wait_for_chain(&chain).await;
    assert!(
        body_count.load(Relaxed) <= 18,
        "bodies were downloaded repeatedly: {body_count:?} for 12 blocks"
    );
}

#[tokio::test]
async fn miner_does_not_mine_on_an_expired_lease() {
    let miner = Some(MinerConfig { block_interval: Some(Duration::from_millis(20)) });
    let node =
        NodeSetup::new(&create_chain(100, 0), &[]).change_config(|config| config.miner = miner).start().await;
    let mined_block_count = &node.node.handle().metrics().mined_block_count;
    for _ in 0..2 {
        let initial_count = mined_block_count.get();
        wait_until("the node mines", || mined_block_count.get() > initial_count).await;
        // Blocking the runtime's only thread pauses the node for longer than its lease.
        std::thread::sleep(Duration::from_millis(3100));
        let expected_count = mined_block_count.get();
        sleep(Duration::from_millis(200)).await;
        assert_eq!(mined_block_count.get(), expected_count);
    }
}
