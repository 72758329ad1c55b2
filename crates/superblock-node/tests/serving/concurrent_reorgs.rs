//! HTTP replies while another thread reorganizes the chain.

use std::{collections::HashSet, thread};

use serde_json::{Value, json};
use superblock_chain::{ChainView, Hash};
use superblock_proof::Proof;
use superblock_store::StoreView;

use crate::fixture::*;

const REORG_COUNT: u8 = 200;

/// Returns the fields of the block at `BLOCK_COUNT` that come from separate reads.
fn describe_block(view: &StoreView) -> Value {
    let interlink: Vec<Hash> =
        view.read_interlink(BLOCK_COUNT).unwrap().iter().map(|record| record.hash).collect();
    let transaction_id = view.read_transactions(BLOCK_COUNT).unwrap()[0].compute_id();
    json!([view.read_record(BLOCK_COUNT).unwrap().hash, interlink[0], interlink, [transaction_id]])
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_http_reply_combines_two_forks() {
    let fixture = Fixture::start(create_limits());
    let fetch_body = |path: &str| {
        let response = create_http_agent().get(format!("http://{}{path}", fixture.http_address)).call();
        response.unwrap().into_body().read_to_vec().unwrap()
    };
    let fetch_block = || {
        Proof::verify_file(&fixture.consensus, &fetch_body("/v1/proof")).unwrap();
        let block: Value = serde_json::from_slice(&fetch_body(&format!("/v1/blocks/{BLOCK_COUNT}"))).unwrap();
        let interlink: Vec<_> =
            block["interlink"].as_array().unwrap().iter().map(|entry| &entry["hash"]).collect();
        json!([block["hash"], block["parent_hash"], interlink, block["transactions"]])
    };
    let describe_current_block = || describe_block(fixture.node.load_snapshot().view());
    let (mut expected, mut received) =
        (HashSet::from([describe_current_block()]), HashSet::from([fetch_block()]));
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            // Every branch forks 6 blocks below `BLOCK_COUNT`.
            for branch_id in 1..=REORG_COUNT {
                fixture.publish_reorg(branch_id, 5 + u64::from(branch_id));
                expected.insert(describe_current_block());
            }
        });
        while !writer.is_finished() {
            received.insert(fetch_block());
        }
    });
    received.insert(fetch_block());
    assert!(received.len() > 1);
    assert_eq!(received.difference(&expected).next(), None);
}
