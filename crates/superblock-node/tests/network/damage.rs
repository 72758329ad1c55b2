//! A running node whose files are removed, replaced or damaged.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use superblock_chain::{MemoryChain, history::count_inner_nodes};
use superblock_node::{
    MinerConfig, Problem,
    peer::protocol::{Announcement, Message, PeerRequest, SyncStatus},
};
use superblock_store::{Limits, Store, StoreView};
use superblock_testkit::{
    branch::read_blocks,
    hostile_peer::{PeerScript, ScriptPlayer},
};

use crate::{fixture::*, scripted_peer::ScriptedPeer};

const SECOND_SEGMENT_HEIGHT: u64 = SEGMENT_BLOCK_COUNT + 1;

fn open_file(path: &Path) -> fs::File {
    fs::File::options().read(true).write(true).open(path).unwrap()
}

/// Flips a bit near the start of the file and keeps its modification time, as a fault of the disk does.
fn flip_bit_silently(path: &Path) {
    flip_bit_at(path, 500);
}

/// Returns the offset of the record at `height` in the segment that starts at `first_height`.
pub fn get_record_offset(first_height: u64, height: u64) -> u64 {
    16 + (height - first_height) * 160 + (count_inner_nodes(height) - count_inner_nodes(first_height)) * 36
}

fn flip_bit_at(path: &Path, offset: u64) {
    let (file, mut byte) = (open_file(path), [0]);
    let time = file.metadata().unwrap().modified().unwrap();
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1], offset).unwrap();
    file.set_modified(time).unwrap();
}

fn describe_problems(node: &TestNode) -> String {
    node.node.handle().problems().describe_problems().join("\n")
}

async fn wait_for_damage_report(node: &TestNode, path: &Path) {
    let file_name = path.file_name().unwrap().to_str().unwrap();
    wait_until("the damage is reported", || describe_problems(node).contains(file_name) && !node.is_ready())
        .await;
    assert!(node.node.handle().problems().contains(Problem::CorruptHistory));
}

async fn wait_for_repairs(node: &TestNode, chain: &MemoryChain, expected_count: u64) {
    wait_until("the repairs end", || node.node.handle().metrics().repair_count.get() == expected_count).await;
    node.wait_for_chain(chain).await;
    let metrics = node.node.handle().metrics();
    wait_until("no tip has two proofs", || {
        metrics.proof_build_count.get() <= metrics.tip_change_count.get() + 1
    })
    .await;
    assert_eq!(describe_problems(node), "");
    assert_eq!(StoreView::open(&node.setup.config.data_directory).unwrap().verify_chain(|_| {}).defects, []);
}

#[tokio::test]
async fn node_that_starts_without_a_segment_is_not_ready_until_its_repair() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    // The first run leaves a cached proof, with which a start reads no old segment.
    let setup = TestNode::start(&chain, &[]).await.stop().await;
    let path = setup.find_segment_path(SECOND_SEGMENT_HEIGHT);
    fs::remove_file(&path).unwrap();
    let node = setup.start().await;
    assert!(!node.is_ready());
    assert!(describe_problems(&node).contains("segment is missing"), "{}", describe_problems(&node));
    let _peer = TestNode::start(&chain, &[node.address()]).await;
    let snapshot = node.node.handle().wait_for_snapshot(|snapshot| snapshot.is_ready());
    let snapshot = tokio::time::timeout(TIMEOUT, snapshot).await.unwrap();
    assert_eq!(snapshot.view().verify_chain(|_| {}).defects, []);
}

#[tokio::test]
async fn node_that_cannot_prove_its_tip_claims_its_cached_tip() {
    let chain = create_chain(SEGMENT_BLOCK_COUNT, 2 * SEGMENT_BLOCK_COUNT);
    let old_setup = TestNode::start(&chain, &[]).await.stop().await;
    let setup = NodeSetup::new(&extend_chain(&chain, 2 * SEGMENT_BLOCK_COUNT), &[]);
    let [old_path, path] = [&old_setup, &setup].map(|setup| setup.config.data_directory.join("proof.cache"));
    fs::copy(old_path, path).unwrap();
    fs::remove_file(setup.find_segment_path(SECOND_SEGMENT_HEIGHT)).unwrap();
    let node = setup.start().await;
    assert_eq!((node.get_tip(), node.is_ready()), (get_tip(&chain), false));
}

#[tokio::test]
async fn damage_that_no_client_reads_ends_readiness_until_a_peer_repairs_it() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let changes: [fn(&Path); 2] = [|path| open_file(path).set_len(0).unwrap(), flip_bit_silently];
    for change_file in changes {
        let node = TestNode::start(&chain, &[]).await;
        wait_until("the first scrub ends", || node.node.handle().metrics().scrub_pass_count.get() > 0).await;
        assert!(node.is_ready());
        let path = node.setup.find_segment_path(SECOND_SEGMENT_HEIGHT);
        change_file(&path);
        wait_for_damage_report(&node, &path).await;
        assert!(node.node.handle().load_snapshot().view().read_block(SECOND_SEGMENT_HEIGHT + 2).is_err());
        let _peer = TestNode::start(&chain, &[node.address()]).await;
        wait_for_repairs(&node, &chain, 1).await;
    }
}

#[tokio::test]
async fn node_that_cannot_read_its_last_headers_withdraws_its_announced_readiness() {
    let chain = create_chain(SEGMENT_BLOCK_COUNT, 0);
    let node = TestNode::start(&chain, &[]).await;
    let mut link = ScriptedPeer::new(&chain).connect(node.address()).await;
    flip_bit_at(&node.setup.find_segment_path(1), get_record_offset(1, SEGMENT_BLOCK_COUNT - 2));
    while !matches!(
        link.reader.read_message().await.expect("an announcement precedes the timeout"),
        Message::Announcement(Announcement { status: SyncStatus::Behind, .. })
    ) {}
}

#[tokio::test]
async fn removed_segment_is_written_again_without_a_peer() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let node = TestNode::start(&chain, &[]).await;
    fs::remove_file(node.setup.find_segment_path(SECOND_SEGMENT_HEIGHT)).unwrap();
    wait_for_repairs(&node, &chain, 1).await;
}

#[tokio::test]
async fn heavier_chain_replaces_a_branch_whose_lost_segment_no_peer_has() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 100);
    // The fork is before the lost segment, and then inside it.
    for fork_height in [500, SECOND_SEGMENT_HEIGHT + 500] {
        let heavier = mine_branch(&chain, fork_height, 3050 - fork_height, BLOCK_INTERVAL, "heavier");
        let peer = TestNode::start(&heavier, &[]).await;
        let setup = NodeSetup::new(&chain, &[peer.address()]);
        fs::remove_file(setup.find_segment_path(SECOND_SEGMENT_HEIGHT)).unwrap();
        wait_for_repairs(&setup.start().await, &heavier, 0).await;
    }
}

#[tokio::test]
async fn heavier_chain_replaces_a_lost_first_segment_whose_last_block_is_orphaned() {
    let (chain, directory) = (create_chain(100, 10), tempfile::tempdir().unwrap());
    let limits = Limits { tail_byte_count: 8192, ..Limits::default() };
    let store = Store::open_with_limits(&directory, chain.state().consensus(), limits).unwrap();
    // Single commits stay in the tail, which is then sealed together with the genesis block.
    let mut blocks = read_blocks(&chain, 0).unwrap().into_iter();
    while store.view().segment_count() == 0 {
        store.commit(store.view().get_tip().height, [blocks.next().unwrap()]).unwrap();
    }
    let heavier = mine_branch(&chain, store.view().get_tip().height - 1, 2, BLOCK_INTERVAL, "heavier");
    drop(store);
    let peer = TestNode::start(&heavier, &[]).await;
    let setup = NodeSetup::new(&chain, &[peer.address()])
        .change_config(|config| config.data_directory = directory.path().into());
    fs::remove_file(setup.find_segment_path(0)).unwrap();
    wait_for_repairs(&setup.start().await, &heavier, 1).await;
}

#[tokio::test]
async fn lost_tip_segment_is_replaced_by_a_heavier_chain_and_not_by_a_lighter_one() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 10);
    let setup = NodeSetup::new(&chain, &[]);
    fs::remove_file(setup.find_segment_path(SECOND_SEGMENT_HEIGHT + SEGMENT_BLOCK_COUNT)).unwrap();
    let node = setup.start().await;
    let lighter = mine_branch(&chain, 2900, 99, BLOCK_INTERVAL, "lighter");
    ScriptedPeer::new(&lighter).inflate_claim().run_until_closed(node.address()).await;
    assert_eq!(StoreView::open(&node.setup.config.data_directory).unwrap().get_tip(), get_tip(&chain));

    let heavier = mine_branch(&chain, 2999, 2, BLOCK_INTERVAL, "heavier");
    let _peer = TestNode::start(&heavier, &[node.address()]).await;
    wait_for_repairs(&node, &heavier, 0).await;
}

#[tokio::test]
async fn damage_is_repaired_by_a_peer_that_lacks_the_last_block_of_the_segment() {
    let chain = create_chain(2 * SEGMENT_BLOCK_COUNT, 0);
    let setup = NodeSetup::new(&chain, &[]);
    let path = setup.find_segment_path(SECOND_SEGMENT_HEIGHT);
    flip_bit_silently(&path);
    let node = setup.start().await;
    wait_for_damage_report(&node, &path).await;
    let _peer =
        TestNode::start(&mine_branch(&chain, 1999, 1, BLOCK_INTERVAL, "rival"), &[node.address()]).await;
    wait_for_repairs(&node, &chain, 1).await;
}

#[tokio::test]
async fn unrepairable_segment_delays_no_other_repair_merge_or_index() {
    let chain = create_chain(4000, 0);
    let setup = NodeSetup::with_segment_length(&chain, &[], 10);
    let directory = setup.config.data_directory.clone();
    // The only peer lacks the blocks of the newer segment.
    let (repairable_path, lost_path) = (setup.find_segment_path(51), setup.find_segment_path(2001));
    let backup = fs::read(&lost_path).unwrap();
    fs::remove_file(&lost_path).unwrap();
    let peer = TestNode::start(&mine_branch(&chain, 100, 0, 1, "prefix"), &[]).await;
    let node =
        setup.change_config(|config| config.network.peers = vec![peer.address().clone()]).start().await;
    wait_for_damage_report(&node, &lost_path).await;

    flip_bit_silently(&repairable_path);
    let metrics = node.node.handle().metrics();
    let count_files = |extension: &str| {
        let has_extension =
            |(path, _): &(PathBuf, u64)| path.extension().is_some_and(|other| other == extension);
        list_files(&directory).into_iter().filter(has_extension).count()
    };
    wait_until("the other segment is repaired", || metrics.repair_count.get() == 1).await;
    wait_until("segments are merged", || count_files("segment") <= Limits::default().segment_count).await;
    wait_until("segments are indexed", || count_files("index") > 0).await;
    assert_eq!((node.is_ready(), metrics.damaged_segment_count.get()), (false, 1));

    fs::write(&lost_path, backup).unwrap();
    wait_for_repairs(&node, &chain, 2).await;
}

#[tokio::test]
async fn blocks_acknowledged_after_the_log_was_replaced_survive_a_restart() {
    let chain = create_chain(10, 37);
    let node = TestNode::start(&chain, &[]).await;
    let path = node.setup.config.data_directory.join("chain.log");
    fs::copy(&path, path.with_extension("copy")).unwrap();
    fs::rename(path.with_extension("copy"), &path).unwrap();
    let longer_chain = extend_chain(&chain, 37);
    assert_eq!(node.submit_chain(&longer_chain).await, get_tip(&longer_chain));
    assert_eq!(node.stop().await.start().await.get_tip(), get_tip(&longer_chain));
}

#[tokio::test]
async fn scrub_and_merges_beside_a_miner_report_no_damage() {
    let chain = create_chain(3000, 0);
    let setup = NodeSetup::with_segment_length(&chain, &[], 5);
    let miner = Some(MinerConfig { block_interval: Some(Duration::from_millis(20)) });
    let node = setup.change_config(|config| config.miner = miner).start().await;
    let metrics = node.node.handle().metrics();
    wait_until("segments are merged", || {
        metrics.segment_count.get() <= Limits::default().segment_count as i64
    })
    .await;
    wait_until("a scrub ends", || metrics.scrub_pass_count.get() > 0).await;
    assert_eq!((metrics.repair_count.get(), metrics.damaged_segment_count.get()), (0, 0));
    assert!(metrics.mined_block_count.get() > 0);
}

#[tokio::test]
async fn repair_asks_an_outbound_peer_before_any_inbound_one() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let seed = TestNode::start(&chain, &[]).await;
    let node = TestNode::start(&chain, &[seed.address()]).await;
    node.wait_for_chain(&chain).await;
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = request_count.clone();
    let staller = ScriptPlayer::from(PeerScript::new(&chain).unwrap().filter_responses(move |_, _| {
        counter.fetch_add(1, Relaxed);
        None
    }));
    for _ in 0..30 {
        let (staller, link) = (staller.clone(), staller.connect(node.address()).await.unwrap());
        tokio::spawn(async move { staller.run_session(link).await });
    }
    open_file(&node.setup.find_segment_path(SECOND_SEGMENT_HEIGHT)).set_len(0).unwrap();
    wait_for_repairs(&node, &chain, 1).await;
    assert_eq!(request_count.load(Relaxed), 0);
}

/// Starts a node for each of `setups` with the others as its seeds, and waits for one repair on each.
async fn assert_mutual_repair(chain: &MemoryChain, setups: impl IntoIterator<Item = NodeSetup>) {
    let nodes = futures_util::future::join_all(setups.into_iter().map(NodeSetup::start)).await;
    for node in &nodes {
        let others = nodes.iter().map(TestNode::address).filter(|address| *address != node.address());
        node.node.handle().replace_seeds(others.cloned().collect());
    }
    for node in &nodes {
        wait_for_repairs(node, chain, 1).await;
    }
}

#[tokio::test]
async fn nodes_that_each_lack_another_segment_repair_each_other() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let setups = [0, 1, 2].map(|index| {
        let setup = NodeSetup::new(&chain, &[]);
        fs::remove_file(setup.find_segment_path(index * SEGMENT_BLOCK_COUNT + 1)).unwrap();
        setup
    });
    assert_mutual_repair(&chain, setups).await;
}

#[tokio::test]
async fn nodes_with_different_damaged_records_and_payloads_in_one_batch_repair_each_other() {
    let chain = create_chain(SEGMENT_BLOCK_COUNT, 0);
    let setups =
        [([100, 705], [51, 251]), ([101, 700], [151, 351])].map(|(record_heights, payload_heights)| {
            let setup = NodeSetup::new(&chain, &[]);
            let path = setup.find_segment_path(1);
            let bytes = fs::read(&path).unwrap();
            for payload in payload_heights.map(|height| build_transaction("trunk", height).0) {
                let offset = bytes.windows(payload.len()).position(|window| window == payload).unwrap();
                flip_bit_at(&path, offset as u64);
            }
            record_heights.into_iter().for_each(|height| flip_bit_at(&path, get_record_offset(1, height)));
            setup
        });
    assert_mutual_repair(&chain, setups).await;
}

#[tokio::test]
async fn nodes_that_each_need_the_header_after_a_damaged_record_of_the_other_repair_each_other() {
    let chain = create_chain(SEGMENT_BLOCK_COUNT, 0);
    let setups = [[100, 706], [101, 705]].map(|heights| {
        let setup = NodeSetup::new(&chain, &[]);
        heights
            .into_iter()
            .for_each(|height| flip_bit_at(&setup.find_segment_path(1), get_record_offset(1, height)));
        setup
    });
    assert_mutual_repair(&chain, setups).await;
}

#[tokio::test]
async fn repair_requests_no_body_of_another_chain() {
    let chain = create_chain(2 * SEGMENT_BLOCK_COUNT, 0);
    let setup = NodeSetup::new(&chain, &[]);
    fs::remove_file(setup.find_segment_path(1)).unwrap();
    let node = setup.start().await;
    let request_counts = Arc::new([0; 2].map(AtomicUsize::new));
    let counters = request_counts.clone();
    let fork = mine_branch(&chain, 0, SEGMENT_BLOCK_COUNT, BLOCK_INTERVAL, "fork");
    let source = ScriptedPeer::new(&fork).filter_responses(move |request, response| {
        counters[0].fetch_add(matches!(request, PeerRequest::Headers(_)).into(), Relaxed);
        counters[1].fetch_add(matches!(request, PeerRequest::Bodies(_)).into(), Relaxed);
        Some(response)
    });
    node.node.handle().replace_seeds(vec![source.start_listener().await]);
    let [header_request_count, body_request_count] = &*request_counts;
    wait_until("a third attempt starts", || header_request_count.load(Relaxed) >= 3).await;
    assert_eq!(body_request_count.load(Relaxed), 0);
}

#[tokio::test]
async fn orphaned_tip_is_replaced_after_a_truncation_in_history_nodes_or_in_its_record() {
    let chain = create_chain(SEGMENT_BLOCK_COUNT, 10);
    let heavier = mine_branch(&chain, 999, 2, BLOCK_INTERVAL, "heavier");
    let peer = TestNode::start(&heavier, &[]).await;
    for length in
        [get_record_offset(1, 512) - 1, get_record_offset(1, 998) - 1, get_record_offset(1, 1000) + 1]
    {
        let setup = NodeSetup::new(&chain, &[peer.address()]);
        open_file(&setup.find_segment_path(1)).set_len(length).unwrap();
        let node = setup.start().await;
        node.wait_for_chain(&heavier).await;
        assert_eq!(node.node.handle().load_snapshot().view().verify_chain(|_| {}).defects, []);
    }
}
