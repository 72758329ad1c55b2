//! The downloads of a node on the in-memory transport. Times are simulated, and computing takes none.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use superblock_chain::{
    ChainState, ChainView, Hash, MemoryChain, StateSummary, payload::MAXIMUM_PAYLOAD_BYTES,
};
use superblock_testkit::branch::read_blocks;
use superblock_wire::{decode, encode};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, timeout},
};

use super::{
    repair::repair_segments,
    validate::{PendingBatch, ValidationJob},
};
use crate::{
    memory_network::{MemoryLink, MemoryNode, MockPeer, UNLIMITED_RATE, create_genesis, mine_blocks},
    peer::{
        PeerError, Violation,
        protocol::{HeaderBatch, HeaderRange, PeerRequest, PeerResponse},
        respond_from_chain,
    },
};

const FULL: usize = MAXIMUM_PAYLOAD_BYTES;

fn create_peer(chain: &MemoryChain, is_outbound: bool, bytes_per_second: u64) -> MockPeer {
    MockPeer { is_outbound, uplink: MemoryLink::new(bytes_per_second), ..MockPeer::new(chain) }
}

fn filter_responses(
    peer: MockPeer,
    filter: impl Fn(&PeerRequest, PeerResponse) -> Option<PeerResponse> + Send + Sync + 'static,
) -> MockPeer {
    MockPeer { filter: Arc::new(filter), ..peer }
}

async fn connect_peers(node: &MemoryNode, peer: &MockPeer, count: usize) {
    join_all((0..count).map(|_| node.connect(peer))).await;
}

#[track_caller]
fn assert_below(duration: Duration, limit_seconds: f64) {
    assert!(
        duration.as_secs_f64() < limit_seconds,
        "duration is {duration:?}, expected under {limit_seconds} s"
    );
}

#[track_caller]
fn assert_byte_ratio(node: &MemoryNode, needed_byte_count: usize, limit: f64) {
    let ratio = node.link.count_received_bytes() as f64 / needed_byte_count as f64;
    assert!((0.95..limit).contains(&ratio), "the node received {ratio} times the needed bytes");
}

/// Returns the bytes of the headers of a chain with `block_count` empty blocks.
fn count_header_bytes(block_count: u64) -> usize {
    7 * block_count as usize
}

#[tokio::test(start_paused = true)]
async fn headers_are_pipelined_over_all_peers() {
    let genesis = create_genesis(150_000);
    let (node, chain) =
        (MemoryNode::start(&genesis, UNLIMITED_RATE, |_| {}), mine_blocks(&genesis, 150_000, 0));
    connect_peers(&node, &MockPeer::new(&chain), 4).await;
    assert_below(node.wait_for_chain(&chain).await, 0.8);
    assert_byte_ratio(&node, count_header_bytes(150_000), 1.05);
}

#[tokio::test(start_paused = true)]
async fn upgraded_peer_gets_more_requests_and_its_summaries_are_verified() {
    let genesis = create_genesis(150_000);
    let chain = mine_blocks(&genesis, 150_000, 0);
    let (honest, other_chain) =
        (MockPeer { has_marker: true, ..MockPeer::new(&chain) }, mine_blocks(&genesis, 20_000, 8));
    // Its first summaries are those of another chain.
    let hostile = filter_responses(honest.clone(), move |request, response| match (request, response) {
        (PeerRequest::SummarizedHeaders(range), PeerResponse::SummarizedHeaders(batch, _))
            if range.last_height < 20_000 =>
        {
            let request = PeerRequest::SummarizedHeaders(HeaderRange { last_hash: None, ..*range });
            let Ok(PeerResponse::SummarizedHeaders(_, summary)) = respond_from_chain(&other_chain, &request)
            else {
                panic!("other_chain has {range:?}")
            };
            Some(PeerResponse::SummarizedHeaders(batch, summary))
        }
        (_, response) => Some(response),
    });
    let node = MemoryNode::start(&genesis, UNLIMITED_RATE, |_| {});
    node.connect(&honest).await;
    assert_below(node.wait_for_chain(&chain).await, 0.8);
    assert_byte_ratio(&node, count_header_bytes(150_000), 1.06);

    let node = MemoryNode::start(&genesis, UNLIMITED_RATE, |_| {});
    timeout(Duration::from_secs(2), node.connect(&hostile).await.wait_until_closed())
        .await
        .expect("the peer is banned");
    assert!(node.get_tip().height < 20_000, "the tip is {:?}", node.get_tip());
}

#[tokio::test(start_paused = true)]
async fn full_blocks_fill_the_link_and_cross_it_once_at_any_rate() {
    let genesis = create_genesis(200);
    for (bytes_per_second, block_count) in [(10_000_000, 200), (250_000, 12), (40_000, 12), (8_000, 12)] {
        let chain = mine_blocks(&genesis, block_count as u64, FULL);
        let node = MemoryNode::start(&genesis, bytes_per_second, |_| {});
        connect_peers(&node, &MockPeer::new(&chain), 8).await;
        let transfer_seconds = (block_count * FULL) as f64 / bytes_per_second as f64;
        assert_below(node.wait_for_chain(&chain).await, 1.2 * transfer_seconds);
        assert_byte_ratio(&node, block_count * FULL, 1.2);
    }
}

#[tokio::test(start_paused = true)]
async fn slower_source_does_not_hold_up_faster_ones() {
    let genesis = create_genesis(400);
    let (node, chain) =
        (MemoryNode::start(&genesis, UNLIMITED_RATE, |_| {}), mine_blocks(&genesis, 400, FULL));
    for bytes_per_second in [1_000_000, 20_000_000, 20_000_000] {
        node.connect(&create_peer(&chain, true, bytes_per_second)).await;
    }
    assert_below(node.wait_for_chain(&chain).await, 1.25 * (400 * FULL) as f64 / 40e6);
}

#[tokio::test(start_paused = true)]
async fn new_blocks_cross_a_slow_link_once_whichever_peer_announces_first() {
    // In the last case the blocks come faster than the link carries them.
    for (bytes_per_second, interval) in [(250_000, 3), (60_000, 6), (15_000, 20), (60_000, 2)] {
        let mut chain = create_genesis(30);
        let node = MemoryNode::start(&chain, bytes_per_second, |_| {});
        let peers = Vec::from_iter((0..8).map(|index| create_peer(&chain, index % 2 == 0, UNLIMITED_RATE)));
        join_all(peers.iter().map(|peer| node.connect(peer))).await;
        for index in 0..30 {
            chain = mine_blocks(&chain, 1, FULL);
            for peer in peers.iter().cycle().skip(index).take(peers.len()) {
                peer.replace_chain(&chain);
                sleep(Duration::from_secs(interval) / 8).await;
            }
        }
        node.wait_for_chain(&chain).await;
        assert_byte_ratio(&node, 30 * FULL, 1.15);
    }
}

#[tokio::test(start_paused = true)]
async fn node_learns_that_its_link_has_become_slow() {
    let mut chain = create_genesis(30);
    let (node, fast_peer) = (MemoryNode::start(&chain, UNLIMITED_RATE, |_| {}), MockPeer::new(&chain));
    node.connect(&fast_peer).await;
    chain = mine_blocks(&chain, 1, FULL);
    fast_peer.replace_chain(&chain);
    node.wait_for_chain(&chain).await;
    let peers = create_peer(&chain, true, 30_000);
    connect_peers(&node, &peers, 8).await;
    for _ in 0..20 {
        chain = mine_blocks(&chain, 1, FULL);
        peers.replace_chain(&chain);
        sleep(Duration::from_secs(30)).await;
    }
    assert_eq!(node.get_tip().height, 21);
    assert_byte_ratio(&node, 21 * FULL, 1.15);
}

#[tokio::test(start_paused = true)]
async fn inbound_peer_is_asked_without_delay() {
    let genesis = create_genesis(1);
    let (node, chain) = (MemoryNode::start(&genesis, UNLIMITED_RATE, |_| {}), mine_blocks(&genesis, 1, 100));
    node.connect(&MockPeer::new(&genesis)).await;
    node.connect(&create_peer(&chain, false, UNLIMITED_RATE)).await;
    assert_below(node.wait_for_chain(&chain).await, 0.11);
}

#[tokio::test(start_paused = true)]
async fn silent_or_slow_first_announcer_delays_a_block_by_a_bounded_time() {
    // The node has not seen a fast transfer yet, so 30 KB/s could be its link's rate. The second block shows that it is not.
    for (bytes_per_second, limits) in [(0, [1.0, 0.7]), (2_000, [1.2, 0.7]), (30_000, [9.0, 0.7])] {
        let mut chain = create_genesis(3);
        let (node, honest) = (MemoryNode::start(&chain, UNLIMITED_RATE, |_| {}), MockPeer::new(&chain));
        node.connect(&honest).await;
        for limit_seconds in limits {
            chain = mine_blocks(&chain, 1, FULL);
            let hostile = create_peer(&chain, false, bytes_per_second.max(2_000));
            node.connect(&filter_responses(hostile, move |_, response| {
                (bytes_per_second > 0).then_some(response)
            }))
            .await;
            honest.replace_chain(&chain);
            assert_below(node.wait_for_chain(&chain).await, limit_seconds);
            chain = mine_blocks(&chain, 1, FULL);
            honest.replace_chain(&chain);
            node.wait_for_chain(&chain).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn colluding_outbound_peers_delay_a_block_by_a_bounded_time() {
    let mut chain = create_genesis(8);
    let (node, honest) = (MemoryNode::start(&chain, UNLIMITED_RATE, |_| {}), MockPeer::new(&chain));
    let colluders = [(); 2]
        .map(|()| MockPeer { round_trip: Duration::from_millis(10), ..create_peer(&chain, true, 26_000) });
    join_all(colluders.iter().chain([&honest]).map(|peer| node.connect(peer))).await;
    let mut durations = Vec::new();
    for _ in 0..8 {
        chain = mine_blocks(&chain, 1, FULL);
        colluders.iter().chain([&honest]).for_each(|peer| peer.replace_chain(&chain));
        durations.push(node.wait_for_chain(&chain).await);
        sleep(Duration::from_secs(30)).await;
    }
    assert!(durations.iter().all(|duration| duration.as_secs() < 5), "durations is {durations:?}");
}

#[tokio::test(start_paused = true)]
async fn source_that_becomes_slow_does_not_delay_a_short_catch_up() {
    let genesis = create_genesis(300_000);
    let chain = mine_blocks(&genesis, 300_000, 0);
    // The faster it starts, the more batches it owes.
    for (initial_rate, milliseconds) in [(100_000, 2000), (400_000, 500)] {
        let node = MemoryNode::start(&genesis, UNLIMITED_RATE, |_| {});
        let (round_trip, fast_duration) = (Duration::from_millis(2), Duration::from_millis(milliseconds));
        let peers =
            [(); 3].map(|()| MockPeer { has_marker: true, round_trip, ..create_peer(&chain, true, 100_000) });
        peers[0].uplink.set_rate(initial_rate);
        join_all(peers.iter().map(|peer| node.connect(peer))).await;
        sleep(fast_duration).await;
        peers[0].uplink.set_rate(6000);
        let seconds_without_it = count_header_bytes(300_000) as f64 / 200_000.0;
        assert_below(fast_duration + node.wait_for_chain(&chain).await, 1.4 * seconds_without_it);
    }
}

#[tokio::test(start_paused = true)]
async fn hostile_sources_that_come_first_do_not_stall_a_catch_up() {
    let genesis = create_genesis(20_100);
    let chain = mine_blocks(&mine_blocks(&mine_blocks(&genesis, 10_000, 8), 40, FULL), 10_000, 0);
    let (peer, lighter) = (
        MockPeer { round_trip: Duration::from_millis(10), ..MockPeer::new(&chain) },
        mine_blocks(&genesis, 20_039, 0),
    );
    let hostile_peers = [
        filter_responses(peer.clone(), |_, _| None),
        filter_responses(peer.clone(), |_, _| Some(PeerResponse::Unavailable)),
        filter_responses(peer.clone(), |request, response| {
            (!matches!(request, PeerRequest::Bodies(_))).then_some(response)
        }),
        filter_responses(peer.clone(), |_, mut response| {
            if let PeerResponse::Bodies(bodies) = &mut response {
                bodies.truncate(1);
            }
            Some(response)
        }),
        // It announces the honest tip, and names and serves another chain.
        filter_responses(peer.clone(), move |request, _| respond_from_chain(&lighter, request).ok()),
        MockPeer { uplink: MemoryLink::new(30_000), ..peer },
    ];
    for (index, hostile) in hostile_peers.into_iter().enumerate() {
        for (is_outbound, hostile_count, is_honest_outbound) in
            [(true, 3, true), (false, 30, true), (true, 1, false)]
        {
            let node = MemoryNode::start(&genesis, 10_000_000, |_| {});
            connect_peers(&node, &MockPeer { is_outbound, ..hostile.clone() }, hostile_count).await;
            node.connect(&create_peer(&chain, is_honest_outbound, UNLIMITED_RATE)).await;
            let duration = node.wait_for_chain(&chain).await;
            assert!(
                duration < Duration::from_secs(10),
                "{hostile_count} peers of kind {index} took {duration:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn false_fork_point_repeats_no_stored_body() {
    let old_chain = mine_blocks(&create_genesis(60), 40, FULL);
    let (node, chain) = (MemoryNode::start(&old_chain, 250_000, |_| {}), mine_blocks(&old_chain, 20, 8));
    let hostile = filter_responses(MockPeer::new(&chain), |_, response| match response {
        PeerResponse::Hashes(hashes) => Some(PeerResponse::Hashes(vec![Hash::ZERO; hashes.len()])),
        response => Some(response),
    });
    node.connect(&hostile).await;
    node.connect(&MockPeer::new(&chain)).await;
    assert_below(node.wait_for_chain(&chain).await, 1.0);
}

#[tokio::test(start_paused = true)]
async fn peer_that_reveals_one_block_at_a_time_does_not_slow_a_catch_up() {
    let mut prefix = create_genesis(5000);
    let (node, chain) = (MemoryNode::start(&prefix, UNLIMITED_RATE, |_| {}), mine_blocks(&prefix, 5000, 8));
    let hostile = MockPeer { round_trip: Duration::from_millis(2), ..MockPeer::new(&prefix) };
    node.connect(&hostile).await;
    let reveal_blocks = async {
        loop {
            prefix = mine_blocks(&prefix, 1, 8);
            hostile.replace_chain(&prefix);
            sleep(Duration::from_millis(20)).await;
        }
    };
    let catch_up = async {
        node.connect(&MockPeer::new(&chain)).await;
        node.wait_for_chain(&chain).await
    };
    tokio::select! {
        () = reveal_blocks => {}
        duration = catch_up => assert_below(duration, 1.5),
    }
}

#[tokio::test(start_paused = true)]
async fn reconnecting_peers_that_prove_a_deep_fork_and_then_stall_do_not_delay_an_honest_seed() {
    let trunk = mine_blocks(&create_genesis(5100), 2000, 0);
    let (old_chain, chain) = (mine_blocks(&trunk, 3000, 0), mine_blocks(&trunk, 3100, 8));
    let node = MemoryNode::start(&old_chain, UNLIMITED_RATE, |_| {});
    let stall_connections = (0..12).map(async |index| {
        let peer = create_peer(&mine_blocks(&trunk, 3100 - index, 8), false, UNLIMITED_RATE);
        let peer = filter_responses(peer, |request, response| {
            (!matches!(request, PeerRequest::Bodies(_))).then_some(response)
        });
        loop {
            node.connect(&peer).await;
            sleep(Duration::from_millis(700)).await;
        }
    });
    let connect_seed = async {
        sleep(Duration::from_secs(5)).await;
        assert_eq!(node.get_tip().height, 5000);
        node.connect(&MockPeer::new(&chain)).await;
        node.wait_for_chain(&chain).await
    };
    tokio::select! {
        _ = join_all(stall_connections) => {}
        duration = connect_seed => assert_below(duration, 3.0),
    }
}

#[tokio::test(start_paused = true)]
async fn headers_of_a_deep_fork_cross_the_link_once() {
    let trunk = mine_blocks(&create_genesis(21_000), 100, 0);
    let (old_chain, chain) =
        (mine_blocks(&mine_blocks(&trunk, 1, 8), 20_000, 0), mine_blocks(&trunk, 20_002, 0));
    let node = MemoryNode::start(&old_chain, 50_000, |_| {});
    connect_peers(&node, &MockPeer::new(&chain), 4).await;
    node.wait_for_chain(&chain).await;
    assert_byte_ratio(&node, count_header_bytes(20_002), 1.1);
}

#[tokio::test(start_paused = true)]
async fn download_of_a_fork_continues_after_each_outage_of_the_link() {
    check_download_across_outages(true).await;
}

#[tokio::test(start_paused = true)]
async fn download_of_a_fork_from_inbound_peers_continues_after_each_outage() {
    check_download_across_outages(false).await;
}

async fn check_download_across_outages(is_outbound: bool) {
    let trunk = mine_blocks(&create_genesis(200), 100, 0);
    let (old_chain, chain) = (mine_blocks(&trunk, 59, 0), mine_blocks(&trunk, 60, FULL));
    let (node, seed) =
        (MemoryNode::start(&old_chain, 500_000, |_| {}), MockPeer { is_outbound, ..MockPeer::new(&chain) });
    // The blocks take 31 s.
    for _ in 0..3 {
        let peers = join_all((0..3).map(|_| node.connect(&seed))).await;
        sleep(Duration::from_secs(15)).await;
        peers.iter().for_each(|peer| peer.close(PeerError::Evicted));
        sleep(Duration::from_secs(60)).await;
    }
    assert_eq!(node.get_tip(), chain.state().tip().to_reference(), "each outage restarts the download");
    assert_byte_ratio(&node, 60 * FULL, 1.25);
}

#[tokio::test(start_paused = true)]
async fn headers_beyond_the_memory_limit_are_requested_again_and_must_be_the_proven_ones() {
    const BLOCK_COUNT: u64 = 120_000;
    let genesis = create_genesis(BLOCK_COUNT + 2);
    let [old_chain, heavier, lighter] = [(1, 0), (2, 1), (3, 0)]
        .map(|(label, lead)| mine_blocks(&mine_blocks(&genesis, 1, label), BLOCK_COUNT + lead, 0));
    let (node, first_height) =
        (MemoryNode::start(&old_chain, UNLIMITED_RATE, |_| {}), Arc::new(AtomicU64::new(0)));
    let (highest_height, repeated_height) = (AtomicU64::new(0), first_height.clone());
    let hostile =
        filter_responses(
            create_peer(&heavier, false, UNLIMITED_RATE),
            move |request, response| match request {
                PeerRequest::Headers(range)
                    if highest_height.fetch_max(range.last_height, Relaxed) >= range.last_height =>
                {
                    repeated_height.compare_exchange(0, range.parent_height, Relaxed, Relaxed).ok();
                    respond_from_chain(&lighter, request).ok()
                }
                _ => Some(response),
            },
        );
    node.connect(&hostile).await.wait_until_closed().await;
    assert!((100_000..BLOCK_COUNT).contains(&first_height.load(Relaxed)), "first_height is {first_height:?}");
    assert_eq!(node.get_tip(), old_chain.state().tip().to_reference());
    node.connect(&create_peer(&heavier, false, UNLIMITED_RATE)).await;
    node.wait_for_chain(&heavier).await;
}

#[tokio::test(start_paused = true)]
async fn repair_is_pipelined_and_survives_sources_of_another_chain() {
    let genesis = create_genesis(60_020);
    let chain = mine_blocks(&mine_blocks(&genesis, 60_000, 0), 20, FULL);
    for (other_count, limit_seconds, byte_ratio) in [(0, 1.5, 1.02), (3, 15.0, 1.4)] {
        let node = MemoryNode::start(&chain, UNLIMITED_RATE, |config| {
            let paths = fs::read_dir(&config.data_directory).unwrap().map(|entry| entry.unwrap().path());
            let is_lost = |path: &std::path::PathBuf| {
                path.file_name().unwrap().to_string_lossy().starts_with("000000000001-")
            };
            paths.filter(is_lost).for_each(|path| fs::remove_file(path).unwrap());
        });
        connect_peers(
            &node,
            &MockPeer::new(&mine_blocks(&mine_blocks(&genesis, 1, 8), 3000, 0)),
            other_count,
        )
        .await;
        connect_peers(&node, &MockPeer::new(&chain), 3).await;
        let (context, start_time) = (node.context.clone(), Instant::now());
        assert!(context.chain.store.view().read_record(1).is_err());
        tokio::spawn(async move { repair_segments(&context, mpsc::channel(1).1).await });
        node.wait_for_chain(&chain).await;
        assert_below(start_time.elapsed(), limit_seconds);
        assert_eq!(node.context.chain.store.view().verify_chain(|_| {}).defects, []);
        assert_byte_ratio(&node, count_header_bytes(60_000) + 20 * FULL, byte_ratio);
    }
}

#[tokio::test]
async fn lane_counts_only_if_the_previous_one_ends_in_its_state() {
    let (genesis, mut true_blocks) = (create_genesis(100), Vec::new());
    let chain = mine_blocks(&genesis, 50, 0);
    let true_summary = chain.state().to_summary();
    let (timestamp, work, interlink, peaks): (u64, u128, Vec<(Hash, u64)>, Vec<Hash>) =
        decode(&encode(&true_summary)).unwrap();
    let inflated_summary: StateSummary = decode(&encode(&(timestamp, 2 * work, interlink, peaks))).unwrap();
    let other_summary = mine_blocks(&genesis, 50, 8).state().to_summary();
    for (summary, expected_error) in [
        (true_summary, None),
        (inflated_summary, Some(Some(Violation::WrongSummary { height: 50 }))),
        (other_summary, Some(None)),
    ] {
        let mut state = ChainState::from_summary(chain.consensus().clone(), 50, &summary).unwrap();
        let parent_hash = state.tip().hash;
        let blocks =
            Vec::from_iter((1..=50).map(|index| state.mine_block(timestamp + 60 * index, Hash::ZERO)));
        let headers = blocks.iter().map(|block| block.record.to_compact_header()).collect();
        let batch = HeaderBatch { parent_height: 50, parent_hash, last_hash: state.tip().hash, headers };
        let batches = [
            PendingBatch::new(HeaderBatch::read(&chain, 0, 50).unwrap(), None),
            PendingBatch { summary: Some(Box::new(summary)), ..PendingBatch::new(batch, None) },
        ];
        let job = ValidationJob {
            state: genesis.state().clone(),
            batches: batches.map(Arc::new).into(),
            latest_timestamp: u64::MAX,
        };
        let result = job.validate_lanes().await.remove(1);
        assert_eq!(result.as_ref().err(), expected_error.as_ref());
        true_blocks.extend(result.into_iter().flat_map(|validated| validated.blocks));
    }
    assert_eq!(true_blocks, read_blocks(&mine_blocks(&chain, 50, 0), 50).unwrap());
}

/// Returns a peer with one of `chains`, which answers some requests from another, refuses or shortens some, and may fall silent.
fn create_erratic_peer(chains: &Arc<Vec<MemoryChain>>, random: &mut StdRng) -> MockPeer {
    let peer = MockPeer {
        has_marker: random.random(),
        round_trip: Duration::from_millis(random.random_range(2..300)),
        ..create_peer(chains.choose(random).unwrap(), random.random(), 10_000 << random.random_range(0..10))
    };
    let (chains, fault_period) = (chains.clone(), random.random_range(5..50));
    let random = Mutex::new(StdRng::from_rng(random));
    filter_responses(peer, move |request, response| {
        let random = &mut *random.lock();
        match (random.random_range(0..fault_period), response) {
            (0, _) => None,
            (1, _) => Some(PeerResponse::Unavailable),
            (2, _) => respond_from_chain(chains.choose(random).unwrap(), request).ok(),
            (3, PeerResponse::Bodies(bodies)) => Some(PeerResponse::Bodies(bodies[..1].to_vec())),
            (_, response) => Some(response),
        }
    })
}

#[tokio::test(start_paused = true)]
async fn honest_peer_prevails_over_random_erratic_ones() {
    let trunk = mine_blocks(&create_genesis(9100), 3000, 8);
    let best_chain = mine_blocks(&mine_blocks(&mine_blocks(&trunk, 6000, 0), 3, FULL), 10, 8);
    let mut chains = Vec::new();
    for (height, block_count) in
        [(0, 0), (0, 8000), (3000, 0), (3000, 6010), (8990, 20), (9005, 0), (9008, 4), (9013, 0)]
    {
        chains.push(mine_blocks(
            &MemoryChain::fork(Arc::new(best_chain.clone()), height).unwrap(),
            block_count,
            9,
        ));
    }
    let chains = Arc::new(chains);
    for seed in 0..16 {
        let random = &mut StdRng::seed_from_u64(seed);
        let node = MemoryNode::start(chains[..7].choose(random).unwrap(), 2_000_000, |_| {});
        let honest = create_peer(chains.choose(random).unwrap(), random.random(), UNLIMITED_RATE);
        let honest_peer = node.connect(&honest).await;
        for index in 0..20 {
            let peer = create_erratic_peer(&chains, random);
            let connection = node.connect(&peer).await;
            sleep(Duration::from_millis(random.random_range(0..300))).await;
            match random.random_range(0..4) {
                _ if index == 12 => honest.replace_chain(&best_chain),
                0 => connection.close(PeerError::Evicted),
                1 => peer.replace_chain(chains.choose(random).unwrap()),
                _ => {}
            }
        }
        let duration = node.wait_for_chain(&best_chain).await;
        assert!(duration < Duration::from_secs(60), "seed {seed} took {duration:?}");
        assert!(
            honest_peer.wait_until_closed().now_or_never().is_none(),
            "seed {seed} has disconnected the honest peer"
        );
        assert_eq!(node.context.chain.store.view().verify_chain(|_| {}).defects, []);
    }
}
