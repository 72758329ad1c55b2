//! Peers that send invalid data, claim work that they lack, or withhold data.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use superblock_chain::{BlockTemplate, ChainState, Hash, MemoryChain, interlink::compute_content_hash};
use superblock_net::{
    dial::connect_tcp,
    transport::{ByteCounter, connect},
};
use superblock_node::{
    MAXIMUM_CLOCK_DRIFT,
    peer::{
        protocol::{HeaderRange, MAXIMUM_BATCH_LENGTH, Message, PeerRequest, PeerResponse},
        respond_from_chain,
    },
};
use superblock_testkit::generator::get_unix_time;
use superblock_wire::{Request, encode};

use crate::{fixture::*, scripted_peer::ScriptedPeer};

/// Appends a block that `corrupt` changed before its puzzle was solved, or left unsolved.
fn append_invalid_block(
    chain: &mut MemoryChain,
    corrupt: fn(&ChainState, &mut BlockTemplate),
    is_solved: bool,
) {
    let state = chain.state();
    let mut template = state.build_template(state.tip().header.timestamp + BLOCK_INTERVAL, Hash::ZERO);
    let difficulty = state.consensus().compute_block_work(&template.header);
    corrupt(state, &mut template);
    template.find_nonce(0..u64::MAX, |hash| hash.meets_difficulty(difficulty) == is_solved).unwrap();
    chain.append_unchecked(&template, Vec::new());
}

/// Offers the invalid block as a new tip, and again beneath 1,500 blocks. The node must penalize
/// both and store no block from the invalid one on.
async fn assert_block_rejected(corrupt: fn(&ChainState, &mut BlockTemplate), is_solved: bool) {
    let chain = create_chain(100, 2000);
    let node = TestNode::start(&chain, &[]).await;
    let mut invalid_chain = chain.clone();
    append_invalid_block(&mut invalid_chain, corrupt, is_solved);
    for (penalty_count, descendant_count) in [(1, 0), (2, 1500)] {
        ScriptedPeer::new(&extend_chain(&invalid_chain, descendant_count))
            .run_until_closed(node.address())
            .await;
        wait_until("the peer is penalized", || node.count_penalties() == penalty_count).await;
        assert_eq!(node.get_tip(), get_tip(&chain));
    }
    let valid_chain = extend_chain(&chain, 1);
    assert_eq!(node.submit_chain(&valid_chain).await, get_tip(&valid_chain));
}

#[tokio::test]
async fn wrong_interlink_is_rejected() {
    assert_block_rejected(|_, template| template.interlink_root = template.content_hash, true).await;
}

#[tokio::test]
async fn wrong_history_root_is_rejected() {
    let corrupt = |state: &ChainState, template: &mut BlockTemplate| {
        template.content_hash = compute_content_hash(&template.payload_root, &state.tip().hash);
        template.interlink_root = state.compute_interlink_root(template.content_hash);
    };
    assert_block_rejected(corrupt, true).await;
}

#[tokio::test]
async fn inflated_work_is_rejected() {
    assert_block_rejected(|_, template| template.header.work += 1, true).await;
}

#[tokio::test]
async fn unsolved_puzzle_is_rejected() {
    assert_block_rejected(|_, _| {}, false).await;
}

#[tokio::test]
async fn oversized_timestamp_step_is_rejected() {
    assert_block_rejected(|_, template| template.header.timestamp += 10 * BLOCK_INTERVAL, true).await;
}

#[tokio::test]
async fn wrong_body_bans_a_seed() {
    let chain = create_chain(100, 10);
    let seed = ScriptedPeer::new(&extend_chain(&chain, 1)).filter_responses(|_, response| match response {
        PeerResponse::Bodies(_) => Some(PeerResponse::Bodies(vec![vec![build_transaction("forged", 0)]])),
        response => Some(response),
    });
    let honest = TestNode::start(&chain, &[]).await;
    let node = TestNode::start(&chain, &[&seed.start_listener().await, honest.address()]).await;
    wait_until("the seed is penalized", || node.count_penalties() > 0).await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
    assert_eq!((node.count_penalties(), node.count_outbound_peers()), (1, 1));
}

#[tokio::test]
async fn low_work_header_flood_writes_nothing() {
    let trunk = create_chain(10, 40_000);
    let chain = mine_branch(&trunk, 10, 2000, 1, "honest");
    let flood = mine_branch(&mine_branch(&trunk, 10, 100, 600, "easy"), 110, 30_000, BLOCK_INTERVAL, "flood");
    assert!(get_tip(&flood).work < get_tip(&chain).work);
    let node = TestNode::start(&chain, &[]).await;
    let directory = node.setup.config.data_directory.clone();
    let (expected_files, batch_count) = (list_files(&directory), Arc::new(AtomicUsize::new(0)));
    let counter = batch_count.clone();
    let peer = ScriptedPeer::new(&flood).inflate_claim().filter_responses(move |request, response| {
        assert!(!matches!(request, PeerRequest::Bodies(_)), "the node requested bodies of a lighter chain");
        assert_eq!(list_files(&directory), expected_files);
        counter.fetch_add(matches!(request, PeerRequest::Headers(_)).into(), Relaxed);
        Some(response)
    });
    peer.run_until_closed(node.address()).await;
    wait_until("the peer is penalized", || node.count_penalties() == 1).await;
    assert!(batch_count.load(Relaxed) >= 30_000 / MAXIMUM_BATCH_LENGTH);
    assert_eq!(node.get_tip(), get_tip(&chain));
}

#[tokio::test]
async fn second_pass_must_repeat_the_proven_headers() {
    let chain = create_chain(3000, 4000);
    let heavier = mine_branch(&chain, 0, 3050, BLOCK_INTERVAL, "first pass");
    let lighter = mine_branch(&chain, 0, 3050, 2 * BLOCK_INTERVAL, "second pass");
    let has_switched = AtomicBool::new(false);
    let peer = ScriptedPeer::new(&heavier).filter_responses(move |request, response| {
        let is_proven = response != PeerResponse::Unavailable;
        assert!(
            is_proven || !matches!(request, PeerRequest::Bodies(_)),
            "the node requested bodies of a lighter chain"
        );
        let is_last_batch = matches!(request, PeerRequest::Headers(range) if range.last_height == 3050);
        match has_switched.fetch_or(is_last_batch, Relaxed) {
            true => Some(respond_from_chain(&lighter, request).unwrap()),
            false => Some(response),
        }
    });
    let node = TestNode::start(&chain, &[]).await;
    peer.run_until_closed(node.address()).await;
    assert_eq!(node.get_tip(), get_tip(&chain));
}

/// The peer proves a heavier fork, serves enough of it to be staged on disk, and then answers the
/// requests for bodies with `refusal`. The proof keeps the node unready.
async fn assert_withheld_bodies_leave_nothing(refusal: Option<PeerResponse>) {
    let chain = create_chain(7000, 100);
    let heavier = mine_branch(&chain, 0, 7050, BLOCK_INTERVAL, "withheld");
    let peer = ScriptedPeer::new(&heavier).filter_responses(move |request, response| match request {
        PeerRequest::Bodies(blocks) if blocks[0].0 > 6000 => refusal.clone(),
        _ => Some(response),
    });
    let node = TestNode::start(&chain, &[]).await;
    let directory = &node.setup.config.data_directory;
    let expected_files = list_files(directory);
    peer.run_until_closed(node.address()).await;
    wait_until("the staged files are removed", || list_files(directory) == expected_files).await;
    assert_eq!((node.get_tip(), node.is_ready()), (get_tip(&chain), false));
    assert_eq!(node.submit_chain(&heavier).await, get_tip(&heavier));
    node.wait_for_chain(&heavier).await;
}

#[tokio::test]
async fn unanswered_body_request_leaves_nothing() {
    assert_withheld_bodies_leave_nothing(None).await;
}

#[tokio::test]
async fn refused_body_request_leaves_nothing() {
    assert_withheld_bodies_leave_nothing(Some(PeerResponse::Unavailable)).await;
}

#[tokio::test]
async fn future_block_is_deferred_without_penalty() {
    let trunk = create_chain(100, 0);
    let (mut chain, drift) = (trunk.clone(), MAXIMUM_CLOCK_DRIFT.as_secs());
    let node = TestNode::start(&trunk, &[]).await;
    let due_time = get_unix_time() + 3;
    while chain.mine_block(due_time + drift, Vec::new()).header.timestamp < due_time + drift {}
    assert_eq!(node.submit_chain(&chain).await, get_tip(&chain));
    assert!(get_unix_time() >= due_time);
    assert_eq!(node.count_penalties(), 0);
}

#[tokio::test]
async fn unproven_claim_does_not_keep_a_node_syncing() {
    let chain = create_chain(100, 100);
    let silent = ScriptedPeer::new(&extend_chain(&chain, 50)).inflate_claim().filter_responses(|_, _| None);
    let honest = TestNode::start(&chain, &[]).await;
    let setup = NodeSetup::new(&chain, &[&silent.start_listener().await, honest.address()]);
    let node = setup.change_config(|config| config.peers.timeout = 2 * TIMEOUT).start().await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn one_honest_seed_outweighs_seven_hostile_seeds() {
    let old_chain = create_chain(1000, 4000);
    let chain = extend_chain(&old_chain, 4000);
    let corrupt_headers = |_: &PeerRequest, mut response| {
        if let PeerResponse::Headers(batch) = &mut response {
            batch.headers[0].nonce += 1;
        }
        Some(response)
    };
    let hostile_peers = [
        ScriptedPeer::new(&old_chain),
        ScriptedPeer::new(&old_chain),
        ScriptedPeer::new(&mine_branch(&old_chain, 1000, 1500, BLOCK_INTERVAL, "lighter")),
        ScriptedPeer::new(&mine_branch(&old_chain, 500, 3000, 2 * BLOCK_INTERVAL, "easy")).inflate_claim(),
        ScriptedPeer::new(&chain).filter_responses(corrupt_headers),
        ScriptedPeer::new(&chain).filter_responses(|_, _| Some(PeerResponse::Unavailable)),
        ScriptedPeer::new(&chain).filter_responses(|_, _| None),
    ];
    let honest = TestNode::start(&chain, &[]).await;
    let mut setup = NodeSetup::new(&old_chain, &[honest.address()]);
    for peer in hostile_peers {
        setup.config.network.peers.push(peer.start_listener().await);
    }
    assert_eq!(setup.start().await.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn protocol_violations_are_penalized() {
    let chain = create_chain(10, 0);
    let node = TestNode::start(&chain, &[]).await;
    let request_headers = |parent_height, last_height| {
        Message::Request(PeerRequest::Headers(HeaderRange { parent_height, last_height, last_hash: None }))
    };
    let messages = [
        request_headers(0, u64::MAX),
        request_headers(5, 4),
        Message::Request(PeerRequest::Hashes(vec![0; 129])),
        Message::Request(PeerRequest::Transactions(vec![Hash::ZERO; 10_000])),
        Message::Response(PeerResponse::Unavailable),
    ];
    for (penalty_count, message) in (1..).zip(messages) {
        let mut link = ScriptedPeer::new(&chain).connect(node.address()).await;
        // The node may close the connection before an oversized message is written.
        link.writer.write_message(&message).await.ok();
        wait_until("the peer is penalized", || node.count_penalties() == penalty_count).await;
    }
}

#[tokio::test]
async fn hello_of_more_than_one_fragment_is_refused_before_it_ends() {
    let chain = create_chain(10, 0);
    let node = TestNode::start(&chain, &[]).await;
    let (stream, request) = (connect_tcp(node.address()).await.unwrap(), encode(&Request::JoinPeerNetwork));
    let (genesis_hash, counter) = (chain.state().consensus().genesis().hash, ByteCounter::default());
    let (mut connection, _) =
        connect(stream, &genesis_hash, &node.address().key, &request, 0, counter).await.unwrap();
    connection.writer.write_message(&[0; 16 * 1024]).await.unwrap();
    wait_until("the peer is penalized", || node.count_penalties() == 1).await;
}

/// A fragment that is shorter than 16 KiB ends the message.
#[tokio::test]
async fn hello_of_more_than_one_fragment_is_refused() {
    const FRAGMENT_LENGTH: usize = 16 * 1024;
    let chain = create_chain(10, 0);
    for lengths in [&[FRAGMENT_LENGTH, 0][..], &[FRAGMENT_LENGTH; 18], &[FRAGMENT_LENGTH]] {
        let node = TestNode::start(&chain, &[]).await;
        let (stream, request) =
            (connect_tcp(node.address()).await.unwrap(), encode(&Request::JoinPeerNetwork));
        let (genesis_hash, counter) = (chain.state().consensus().genesis().hash, ByteCounter::default());
        let (mut connection, _) =
            connect(stream, &genesis_hash, &node.address().key, &request, 0, counter).await.unwrap();
        for length in lengths {
            connection.writer.write_message(&vec![0; *length]).await.unwrap();
        }
        let wait_until_closed =
            async { while connection.reader.read_message(FRAGMENT_LENGTH).await.is_ok() {} };
        tokio::time::timeout(TIMEOUT, wait_until_closed).await.expect("the node closes the connection");
        wait_until("the peer is penalized", || node.count_penalties() >= 1).await;
        assert_eq!(node.count_penalties(), 1, "{lengths:?}");
        assert!(node.node.handle().list_peers().is_empty());
    }
}

#[tokio::test]
async fn a_message_flood_is_read_at_the_rate_limit() {
    let chain = create_chain(10, 0);
    let setup = NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = TIMEOUT);
    let (node, start_time) = (setup.start().await, Instant::now());
    let mut link = ScriptedPeer::new(&chain).connect(node.address()).await;
    for _ in 0..2 * 4096 {
        link.writer.write_message(&Message::PoolSequence(0)).await.unwrap();
    }
    link.writer.write_message(&Message::Request(PeerRequest::Hashes(vec![0]))).await.unwrap();
    while !matches!(link.reader.read_message().await.unwrap(), Message::Response(_)) {}
    // Only a lower bound, which a loaded machine cannot violate.
    assert!(start_time.elapsed() >= Duration::from_secs(2), "answered after {:?}", start_time.elapsed());
    assert_eq!(node.count_penalties(), 0);
}

#[tokio::test]
async fn inbound_peers_are_bounded_and_cannot_exclude_a_new_peer() {
    let chain = create_chain(10, 10);
    let setup = NodeSetup::new(&chain, &[]).change_config(|config| {
        (config.peers.inbound_limit, config.peers.timeout) = (4, Duration::from_secs(3600));
    });
    let (node, peer, mut links) = (setup.start().await, ScriptedPeer::new(&chain), Vec::new());
    for _ in 0..20 {
        links.push(peer.connect(node.address()).await);
        assert!(node.node.handle().list_peers().len() <= 4);
    }
    for link in &mut links {
        // The first message or the close shows that the node has processed this connection.
        link.reader.read_message().await.ok();
    }
    let longer_chain = extend_chain(&chain, 1);
    assert_eq!(node.submit_chain(&longer_chain).await, get_tip(&longer_chain));
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn connections_without_a_hello_do_not_displace_that_of_another_address() {
    use superblock_chain::ChainView;
    use superblock_node::peer::{
        link::Link,
        protocol::{Announcement, Hello, SyncStatus},
    };
    let chain = create_chain(10, 10);
    let setup =
        NodeSetup::new(&chain, &[]).change_config(|config| config.peers.timeout = Duration::from_secs(3600));
    let (node, genesis_hash) = (setup.start().await, chain.consensus().genesis().hash);
    let open_link = async |host_number| {
        let source_ip = Some([127, 0, 0, host_number].into());
        let (mut link, _) = Link::connect(node.address(), source_ip, &genesis_hash).await.unwrap();
        assert!(matches!(link.reader.read_message().await, Ok(Message::Hello(_))));
        link
    };
    let (mut link, mut flood) = (open_link(2).await, Vec::new());
    for _ in 0..260 {
        flood.push(open_link(3).await);
    }
    assert!(flood[0].reader.read_message().await.is_err());
    let announcement = Announcement::read(&chain, SyncStatus::Ready).unwrap();
    let hello = Hello { advertised_address: None, addresses: Vec::new(), announcement };
    link.writer.write_message(&Message::Hello(hello)).await.unwrap();
    link.writer.write_message(&Message::Request(PeerRequest::TransactionIds(0))).await.unwrap();
    while !matches!(link.reader.read_message().await.unwrap(), Message::Response(_)) {}
}
