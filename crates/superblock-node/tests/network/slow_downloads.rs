//! Downloads over a slow link, and from slow or failing sources.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::{
    MinerConfig,
    peer::protocol::{PeerRequest, PeerResponse},
};
use superblock_testkit::{
    chains::build_prover,
    hostile_peer::{PeerScript, ScriptPlayer},
    link::{Link, LinkProfile, LinkProxy},
};
use superblock_wire::PeerAddress;

use crate::{fixture::*, known_tips::wait_for_known_work, scripted_peer::ScriptedPeer};

fn create_link(kilobits_per_second: u64) -> Link {
    Link::new(
        LinkProfile { kilobits_per_second: kilobits_per_second.try_into().ok(), ..LinkProfile::default() },
        0,
    )
}

/// Seeds with one chain behind one link, which count the headers and bodies that they send.
struct LinkedSeeds {
    proxies: Vec<LinkProxy>,
    header_count: Arc<AtomicUsize>,
    body_count: Arc<AtomicUsize>,
}

impl LinkedSeeds {
    async fn start(chain: &MemoryChain, seed_count: usize, link: Link, extra_delay: Duration) -> Self {
        let mut seeds =
            Self { proxies: Vec::new(), header_count: Arc::default(), body_count: Arc::default() };
        let (header_count, body_count) = (seeds.header_count.clone(), seeds.body_count.clone());
        let peer = ScriptedPeer::new(chain).filter_responses(move |_, response| {
            match &response {
                PeerResponse::Headers(batch) => header_count.fetch_add(batch.headers.len(), Relaxed),
                PeerResponse::Bodies(bodies) => body_count.fetch_add(bodies.len(), Relaxed),
                _ => 0,
            };
            Some(response)
        });
        for _ in 0..seed_count {
            let address = peer.clone().start_listener().await;
            seeds.proxies.push(LinkProxy::start(address, link.clone(), extra_delay).await.unwrap());
        }
        seeds
    }

    fn list_addresses(&self) -> Vec<&PeerAddress> {
        self.proxies.iter().map(LinkProxy::peer).collect()
    }
}

#[tokio::test]
async fn fork_of_full_blocks_crosses_a_slow_link_once_although_its_leader_disconnects() {
    let trunk = create_chain(100, 100);
    let (old_chain, chain) = (extend_chain(&trunk, 18), extend_with_full_blocks(&trunk, 20));
    let seeds = LinkedSeeds::start(&chain, 5, create_link(4000), Duration::ZERO).await;
    let addresses = Vec::from_iter(seeds.list_addresses().into_iter().cloned());
    let node = TestNode::start(&old_chain, &[&addresses[0]]).await;
    for (body_count, seed_range) in [(1, 0..5), (14, 1..5)] {
        wait_until("the next bodies are sent", || seeds.body_count.load(Relaxed) >= body_count).await;
        node.node.handle().replace_seeds(addresses[seed_range].to_vec());
    }
    node.wait_for_chain(&chain).await;
    assert!(seeds.body_count.load(Relaxed) <= 30, "{:?} bodies for 20 blocks", seeds.body_count);
}

#[tokio::test]
async fn headers_cross_a_very_slow_link_once() {
    const BLOCK_COUNT: u64 = 8000;
    let old_chain = create_chain(100, BLOCK_COUNT);
    let mut chain = old_chain.clone();
    for height in 0..BLOCK_COUNT {
        chain.mine_block(
            chain.state().tip().header.timestamp + BLOCK_INTERVAL,
            vec![build_transaction("", height)],
        );
    }
    let seeds = LinkedSeeds::start(&chain, 8, create_link(200), Duration::ZERO).await;
    TestNode::start(&old_chain, &seeds.list_addresses()).await.wait_for_chain(&chain).await;
    let header_count = seeds.header_count.load(Relaxed) as u64;
    assert!(header_count <= BLOCK_COUNT * 3 / 2, "{header_count} headers for {BLOCK_COUNT} blocks");
}

#[tokio::test]
async fn response_may_take_longer_than_the_timeout_while_its_fragments_arrive() {
    let old_chain = create_chain(100, 1);
    let chain = extend_with_full_blocks(&old_chain, 1);
    let seeds = LinkedSeeds::start(&chain, 1, create_link(400), Duration::ZERO).await;
    let setup = NodeSetup::new(&old_chain, &seeds.list_addresses())
        .change_config(|config| config.peers.timeout = Duration::from_secs(3));
    setup.start().await.wait_for_chain(&chain).await;
}

#[tokio::test]
async fn slow_repair_keeps_its_headers_when_an_attempt_times_out() {
    const BLOCK_COUNT: u64 = 60_000;
    let chain = create_chain(BLOCK_COUNT, 0);
    let seeds = LinkedSeeds::start(&chain, 2, create_link(280), Duration::ZERO).await;
    let setup = NodeSetup::with_segment_length(&chain, &seeds.list_addresses(), BLOCK_COUNT);
    fs::remove_file(setup.find_segment_path(1)).unwrap();
    setup.start().await.wait_for_chain(&chain).await;
    let header_count = seeds.header_count.load(Relaxed) as u64;
    assert!(header_count <= BLOCK_COUNT * 3 / 2, "{header_count} headers for {BLOCK_COUNT} blocks");
}

#[tokio::test]
async fn nearest_seed_loses_the_download_if_it_sends_one_body_per_response() {
    let (old_chain, request_count) = (create_chain(100, 1000), Arc::new(AtomicUsize::new(0)));
    let (chain, counter) = (extend_with_bodies(&old_chain, 1000), request_count.clone());
    let near_peer = ScriptedPeer::new(&chain).filter_responses(move |request, mut response| {
        if let PeerResponse::Bodies(bodies) = &mut response {
            bodies.truncate(1);
        }
        counter.fetch_add(matches!(request, PeerRequest::Bodies(_)).into(), Relaxed);
        Some(response)
    });
    let near_seed =
        LinkProxy::start(near_peer.start_listener().await, create_link(0), Duration::from_millis(10));
    let near_seed = near_seed.await.unwrap();
    let distant_seeds = LinkedSeeds::start(&chain, 1, create_link(0), Duration::from_millis(100)).await;
    let node = TestNode::start(&old_chain, &[near_seed.peer(), distant_seeds.list_addresses()[0]]).await;
    node.wait_for_chain(&chain).await;
    assert!(request_count.load(Relaxed) < 200, "{request_count:?} requests for one body");
}

#[tokio::test]
async fn single_block_that_takes_over_3_s_crosses_the_link_once() {
    let old_chain = create_chain(100, 1);
    let chain = extend_with_full_blocks(&old_chain, 1);
    let seeds = LinkedSeeds::start(&chain, 2, create_link(300), Duration::ZERO).await;
    TestNode::start(&old_chain, &seeds.list_addresses()).await.wait_for_chain(&chain).await;
    assert!(seeds.body_count.load(Relaxed) == 1, "the block was sent {:?} times", seeds.body_count);
}

#[tokio::test]
async fn fork_crosses_the_link_once_although_both_chains_grow_during_its_download() {
    let trunk = create_chain(100, 100);
    let (old_chain, fork) = (extend_chain(&trunk, 18), extend_with_full_blocks(&trunk, 20));
    let body_count = Arc::new(AtomicUsize::new(0));
    let create_script = |chain| {
        let body_count = body_count.clone();
        PeerScript::new(chain).unwrap().filter_responses(move |_, response| {
            if let PeerResponse::Bodies(bodies) = &response {
                body_count.fetch_add(bodies.len(), Relaxed);
            }
            Some(response)
        })
    };
    let (script_sender, scripts) = tokio::sync::watch::channel(create_script(&fork));
    let (address, server) = ScriptPlayer::from(scripts).bind_listener().await.unwrap();
    tokio::spawn(server);
    let proxy = LinkProxy::start(address, create_link(8000), Duration::ZERO).await.unwrap();
    let node = TestNode::start(&old_chain, &[proxy.peer()]).await;
    wait_until("the download has begun", || body_count.load(Relaxed) > 0).await;
    let chain = extend_chain(&fork, 10);
    script_sender.send_replace(create_script(&chain));
    node.submit_chain(&extend_chain(&old_chain, 6)).await;
    node.wait_for_chain(&chain).await;
    assert!(body_count.load(Relaxed) <= 30, "{body_count:?} bodies for 21 blocks");
}

#[tokio::test]
async fn first_peer_has_a_full_block_as_soon_as_a_slow_uplink_permits() {
    let old_chain = create_chain(100, 1);
    let chain = extend_with_full_blocks(&old_chain, 1);
    let (source, uplink, mut followers) =
        (TestNode::start(&old_chain, &[]).await, create_link(1000), Vec::new());
    let proxy = LinkProxy::start(source.address().clone(), uplink.clone(), Duration::ZERO).await.unwrap();
    for _ in 0..8 {
        let setup = NodeSetup::new(&old_chain, &[proxy.peer()]);
        let follower = setup.change_config(|config| config.peers.is_discovery_enabled = false).start().await;
        follower.wait_for_chain(&old_chain).await;
        followers.push(follower);
    }
    let initial_byte_count = uplink.count_stream_bytes();
    source.submit_chain(&chain).await;
    wait_until("a follower has the block", || followers.iter().any(|node| node.get_tip() == get_tip(&chain)))
        .await;
    let copy_count = (uplink.count_stream_bytes() - initial_byte_count) as f64 / f64::from(256 << 10);
    assert!(copy_count < 2.0, "the first peer waited for {copy_count} copies");
}

#[tokio::test]
async fn ready_miner_names_a_deep_fork_and_mines_nothing_during_its_download_and_is_then_ready_on_it() {
    let trunk = create_chain(100, 6000);
    let (old_chain, chain) =
        (extend_chain(&trunk, 3000), mine_branch(&trunk, 100, 6000, BLOCK_INTERVAL, "fork"));
    let forked_seed = TestNode::start(&old_chain, &[]).await;
    let setup = NodeSetup::new(&old_chain, &[forked_seed.address()]).change_config(|config| {
        config.miner = Some(MinerConfig { block_interval: Some(Duration::from_millis(200)) });
    });
    let node = setup.start().await;
    let count_mined_blocks = || node.node.handle().metrics().mined_block_count.get();
    wait_until("the node mines", || count_mined_blocks() > 0 && node.is_ready()).await;

    let mut script = PeerScript::new(&chain).unwrap();
    script.prover = Some(build_prover(chain.clone()));
    let stalling_script = script.clone().filter_responses(|request, response| {
        Some(response)
            .filter(|_| !matches!(request, PeerRequest::Headers(range) if range.parent_height > 2000))
    });
    let (script_sender, scripts) = tokio::sync::watch::channel(stalling_script);
    let (address, server) = ScriptPlayer::from(scripts).bind_listener().await.unwrap();
    tokio::spawn(server);
    node.node.handle().replace_seeds(vec![forked_seed.address().clone(), address]);
    wait_for_known_work(&node, get_tip(&chain).work).await;
    wait_until("the node is unready", || !node.is_ready()).await;
    let block_count = count_mined_blocks();
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(count_mined_blocks() <= block_count + 1, "the unready node has started a new block");
    script_sender.send_replace(script);
    let transaction = build_transaction("fork", 101);
    wait_until("the node is ready on the fork", || {
        node.find_transaction(&transaction).is_some() && node.is_ready()
    })
    .await;
}

#[tokio::test]
async fn miner_mines_nothing_while_its_only_peer_downloads_a_heavier_fork() {
    let trunk = create_chain(100, 50);
    let (old_chain, chain) = (extend_chain(&trunk, 50), mine_branch(&trunk, 100, 3000, 1, "fork"));
    let setup =
        NodeSetup::new(&old_chain, &[]).change_config(|config| config.peers.is_discovery_enabled = false);
    let peer = setup.start().await;
    let setup = NodeSetup::new(&old_chain, &[peer.address()]).change_config(|config| {
        config.miner = Some(MinerConfig { block_interval: Some(Duration::from_millis(200)) });
    });
    let miner = setup.start().await;
    let count_mined_blocks = || miner.node.handle().metrics().mined_block_count.get();
    wait_until("the miner mines", || count_mined_blocks() > 0).await;
    // A drain, too, makes the peer announce that it is behind.
    peer.node.handle().set_draining(true);
    let block_count = count_mined_blocks();
    wait_until("the miner continues", || count_mined_blocks() > block_count + 10).await;
    peer.node.handle().set_draining(false);

    let source = ScriptedPeer::new(&chain).filter_responses(|request, response| {
        (!matches!(request, PeerRequest::Bodies(_))).then_some(response)
    });
    source.start_session(peer.address()).await;
    wait_until("the miner is unready", || !miner.is_ready()).await;
    let block_count = count_mined_blocks();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(count_mined_blocks() <= block_count + 1, "the miner has started a new block");
    peer.submit_chain(&chain).await;
    let transaction = build_transaction("fork", 101);
    wait_until("the miner is ready on the fork", || {
        miner.find_transaction(&transaction).is_some() && miner.is_ready()
    })
    .await;
}

/// The downloading peer is the miner's seed or dials it. With `is_new`, it has no chain, and has stored a part of the fork.
async fn check_miner_with_supporter_stops(is_outbound: bool, is_new: bool) {
    let trunk = create_chain(100, 50);
    let (old_chain, chain) = (extend_chain(&trunk, 50), mine_branch(&trunk, 100, 3000, 1, "fork"));
    let create_setup = |chain, seeds: &[&PeerAddress]| {
        NodeSetup::new(chain, seeds).change_config(|config| config.peers.is_discovery_enabled = false)
    };
    let supporter = create_setup(&old_chain, &[]).start().await;
    let setup = create_setup(&old_chain, &[supporter.address()]).change_config(|config| {
        config.miner = Some(MinerConfig { block_interval: Some(Duration::from_millis(200)) });
    });
    let miner = setup.start().await;
    let count_mined_blocks = || miner.node.handle().metrics().mined_block_count.get();
    wait_until("the miner mines", || count_mined_blocks() > 0).await;

    let fork_prefix = MemoryChain::fork(Arc::new(chain.clone()), 120).unwrap();
    let peer = create_setup(if is_new { &fork_prefix } else { &old_chain }, &[]).start().await;
    let source = ScriptedPeer::new(&chain).filter_responses(|request, response| {
        (!matches!(request, PeerRequest::Bodies(_))).then_some(response)
    });
    let source_address = source.start_listener().await;
    peer.node.handle().replace_seeds(vec![source_address.clone()]);
    wait_for_known_work(&peer, get_tip(&chain).work).await;
    match is_outbound {
        true => miner.node.handle().replace_seeds(vec![supporter.address().clone(), peer.address().clone()]),
        false => peer.node.handle().replace_seeds(vec![source_address, miner.address().clone()]),
    }
    wait_until("the miner is unready", || !miner.is_ready()).await;
    // The first batch of headers suffices.
    wait_for_known_work(&miner, chain.read_record(1000).unwrap().header.work).await;
    let block_count = count_mined_blocks();
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert!(count_mined_blocks() <= block_count + 1, "the miner has started a new block");
    peer.submit_chain(&chain).await;
    let transaction = build_transaction("fork", 3051);
    wait_until("the miner is ready on the fork", || {
        miner.find_transaction(&transaction).is_some() && miner.is_ready()
    })
    .await;
}

#[tokio::test]
async fn miner_with_a_supporter_mines_nothing_while_another_peer_downloads_a_heavier_fork() {
    tokio::join!(
        check_miner_with_supporter_stops(true, false),
        check_miner_with_supporter_stops(false, false),
        check_miner_with_supporter_stops(true, true),
    );
}

#[tokio::test]
async fn ready_node_becomes_unready_although_the_first_bodies_of_a_fork_end_near_its_tip() {
    let trunk = create_chain(100, 210);
    let old_chain = extend_chain(&trunk, 200);
    let chain = extend_with_full_blocks(&mine_branch(&trunk, 100, 198, BLOCK_INTERVAL, "fork"), 4);
    let forked_seed = TestNode::start(&old_chain, &[]).await;
    let node = TestNode::start(&old_chain, &[forked_seed.address()]).await;
    node.wait_for_chain(&old_chain).await;
    let peer = ScriptedPeer::new(&chain).filter_responses(|request, response| {
        Some(response).filter(|_| !matches!(request, PeerRequest::Bodies(blocks) if blocks[0].0 > 101))
    });
    node.node.handle().replace_seeds(vec![forked_seed.address().clone(), peer.start_listener().await]);
    wait_until("the node is unready", || !node.is_ready()).await;
}

/// The fork replaces only 20 blocks, and leads by fewer than k.
#[tokio::test]
async fn ready_node_becomes_unready_for_an_inbound_fork_that_has_stable_blocks_of_its_own() {
    let trunk = create_chain(100, 50);
    let (old_chain, chain) = (extend_chain(&trunk, 20), mine_branch(&trunk, 100, 45, BLOCK_INTERVAL, "fork"));
    let node = TestNode::start(&old_chain, &[]).await;
    node.wait_for_chain(&old_chain).await;
    let peer = ScriptedPeer::new(&chain).filter_responses(|request, response| {
        (!matches!(request, PeerRequest::Bodies(_))).then_some(response)
    });
    peer.start_session(node.address()).await;
    wait_until("the node is unready", || !node.is_ready()).await;
}

#[tokio::test]
async fn ready_node_is_unready_from_the_first_bytes_of_a_deep_fork_whose_blocks_take_16_s() {
    let trunk = create_chain(100, 50);
    let old_chain = extend_chain(&trunk, 40);
    let chain = extend_chain(&extend_with_full_blocks(&trunk, 2), 40);
    let forked_seed = TestNode::start(&old_chain, &[]).await;
    let node = TestNode::start(&old_chain, &[forked_seed.address()]).await;
    node.wait_for_chain(&old_chain).await;
    let seeds = LinkedSeeds::start(&chain, 1, create_link(128), Duration::ZERO).await;
    node.node.handle().replace_seeds(vec![forked_seed.address().clone(), seeds.list_addresses()[0].clone()]);
    // The node can be unready before its first request has reached the seed.
    wait_until("the node is unready", || seeds.body_count.load(Relaxed) > 0 && !node.is_ready()).await;
    assert_eq!(seeds.body_count.load(Relaxed), 1, "the node was ready until the first block had arrived");
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}
