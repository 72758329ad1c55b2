//! The published test vectors of `docs/protocol.md`.

use std::{fs, path::Path};

use serde_json::{Value, json};
use superblock_chain::{ChainState, ChainView, MemoryChain};

use crate::fixture::{build_proof, create_chain, create_transaction, fork_chain};

const TIP_HEIGHT: u64 = 40;

fn describe_block(chain: &MemoryChain, height: u64) -> Value {
    let record = chain.read_record(height).unwrap();
    let interlink: Vec<_> = chain.read_interlink(height).unwrap().iter().map(|entry| entry.hash).collect();
    json!({
        "height": height,
        "timestamp": record.header.timestamp,
        "parent_timestamp": record.header.parent_timestamp,
        "work": record.header.work.to_string(),
        "nonce": record.header.nonce,
        "transaction": hex::encode(create_transaction(height, 0).0),
        "payload_root": record.payload_root,
        "history_root": ChainState::load(chain, height - 1).unwrap().history_root(),
        "interlink": interlink,
        "hash": record.hash,
        "level": chain.consensus().compute_level(&record.hash),
    })
}

fn describe_proof(chain: &MemoryChain, tip_height: u64) -> Value {
    let proof = build_proof(&fork_chain(chain, tip_height));
    let heights: Vec<u64> = proof.headers().iter().map(|header| header.header.height).collect();
    json!({"tip": proof.tip().to_reference(), "heights": heights, "file": hex::encode(proof.encode_file())})
}

fn build_vectors() -> Value {
    let mut chain = create_chain(2, 2);
    let consensus = chain.consensus().clone();
    let genesis_timestamp = consensus.parameters().genesis_timestamp;
    for height in 1..=TIP_HEIGHT {
        chain.mine_block(genesis_timestamp + 50 * height + height % 7, vec![create_transaction(height, 0)]);
    }
    let difficulties = [(1, 0), (2, 61), (289, 0), (5000, 12_345), (20_000, 1), (40_000, 0), (10, 50_000)].map(
        |(height, seconds)| {
            let time = genesis_timestamp + seconds;
            json!({"height": height, "time": time, "difficulty": consensus.compute_difficulty(height, time).to_string()})
        },
    );
    json!({
        "parameters": consensus.parameters(),
        "genesis_hash": consensus.genesis().hash,
        "difficulties": difficulties,
        "blocks": (1..=TIP_HEIGHT).map(|height| describe_block(&chain, height)).collect::<Vec<_>>(),
        "proofs": ([0, 1, 3, 20, TIP_HEIGHT].map(|height| describe_proof(&chain, height))),
    })
}

#[test]
fn published_vectors_are_unchanged() {
    assert_eq!(build_vectors(), serde_json::from_str::<Value>(include_str!("../vectors.json")).unwrap());
}

#[test]
#[ignore = "run after a deliberate change of the protocol"]
fn write_vectors() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/vectors.json");
    fs::write(path, format!("{:#}\n", build_vectors())).unwrap();
}
