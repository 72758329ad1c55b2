//! A node whose disk fails or holds corrupt history.

use std::{fs, sync::Arc};

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::{NodeError, peer::submit_chain};
use superblock_proof::Prover;
use superblock_store::StoreView;
use tokio::time::timeout;

use crate::fixture::*;

/// Overwrites the last three quarters of the segment that starts at `first_height`.
fn corrupt_segment(setup: &NodeSetup, first_height: u64) {
    let path = setup.find_segment_path(first_height);
    let mut bytes = fs::read(&path).unwrap();
    let first_offset = bytes.len() / 4;
    bytes[first_offset..].iter_mut().for_each(|byte| *byte ^= 1);
    fs::remove_file(&path).unwrap();
    fs::write(&path, bytes).unwrap();
}

#[tokio::test]
async fn corrupt_history_is_repaired_before_the_node_is_ready() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let seed = TestNode::start(&chain, &[]).await;
    let setup = NodeSetup::new(&chain, &[seed.address()]);
    corrupt_segment(&setup, SEGMENT_BLOCK_COUNT + 1);
    corrupt_segment(&setup, 2 * SEGMENT_BLOCK_COUNT + 1);
    let node = setup.start().await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
    assert_eq!(node.node.handle().metrics().repair_count.get(), 2);
    let view = StoreView::open(&node.setup.config.data_directory).unwrap();
    for height in 0..=chain.tip_height() {
        assert_eq!(view.read_record(height), chain.read_record(height));
        assert_eq!(view.read_transactions(height), chain.read_transactions(height));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_is_unavailable_and_not_unknown_while_a_repair_is_pending() {
    let setup = NodeSetup::new(&create_chain(2 * SEGMENT_BLOCK_COUNT, 0), &[]);
    corrupt_segment(&setup, SEGMENT_BLOCK_COUNT + 1);
    let node = setup.change_config(|config| config.http_address = Some(config.listen_address)).start().await;
    let url = format!("http://{}/v1/blocks/5", node.node.http_address().unwrap());
    let result = ureq::get(url).config().proxy(None).timeout_global(Some(TIMEOUT)).build().call();
    assert!(matches!(result, Err(ureq::Error::StatusCode(503))), "{result:?}");
}

#[tokio::test]
async fn failed_write_stops_the_node_and_publishes_nothing() {
    let chain = create_chain(10, 6000);
    let TestNode { node, setup } = TestNode::start(&chain, &[]).await;
    let (address, handle) = (node.address().clone(), node.handle().clone());
    // A branch of this length needs a new segment file, which a missing directory prevents.
    let longer_chain = extend_chain(&chain, 6000);
    fs::remove_dir_all(&setup.config.data_directory).unwrap();
    let (submission, outcome) = tokio::join!(
        submit_chain(&address, &longer_chain, TIMEOUT),
        timeout(TIMEOUT, node.run_until(std::future::pending()))
    );
    assert!(matches!(outcome, Ok(Err(NodeError::Save(_)))), "{outcome:?}");
    assert!(submission.is_err());
    assert!(handle.load_snapshot().tip().work < get_tip(&longer_chain).work);
}

#[tokio::test]
async fn proof_cache_of_any_content_yields_the_stored_chain_proof() {
    let chain = create_chain(2 * SEGMENT_BLOCK_COUNT, 0);
    let encode_proof = |chain: MemoryChain| Prover::new(Arc::new(chain)).unwrap().proof().encode_file();
    let expected_file = encode_proof(chain.clone());
    let longer_fork_file = encode_proof(mine_branch(&chain, 1500, 900, 1, "fork"));
    let mut damaged_file = expected_file.clone();
    damaged_file[expected_file.len() / 2] ^= 1;
    for file in [Vec::new(), damaged_file, longer_fork_file, expected_file.clone()] {
        let setup = NodeSetup::new(&chain, &[]);
        let path = setup.config.data_directory.join("proof.cache");
        fs::write(&path, file).unwrap();
        let node = setup.start().await;
        assert_eq!(node.node.handle().load_snapshot().prover().proof().encode_file(), expected_file);
        assert_eq!(fs::read(path).unwrap(), expected_file);
    }
}

#[tokio::test]
async fn start_from_the_proof_cache_still_repairs_corrupt_history() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let seed = TestNode::start(&chain, &[]).await;
    let TestNode { node, setup } = TestNode::start(&chain, &[seed.address()]).await;
    node.shut_down().await.unwrap();
    corrupt_segment(&setup, SEGMENT_BLOCK_COUNT + 1);
    let node = setup.start().await;
    assert_eq!(node.node.handle().load_snapshot().tip(), get_tip(&chain));
    wait_until("the segment is repaired", || node.node.handle().metrics().repair_count.get() == 1).await;
}
