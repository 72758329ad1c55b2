//! A deterministic chain and keys.

use std::sync::{Arc, LazyLock};

use superblock_chain::{Consensus, Hash, MemoryChain, Parameters};
use superblock_proof::Prover;
use superblock_wire::KeyPair;

pub static PROVER: LazyLock<Arc<Prover>> = LazyLock::new(|| {
    let parameters = Parameters::default();
    let mut chain = MemoryChain::new(Consensus::new(parameters.clone()).unwrap());
    for height in 1..=1000 {
        chain.mine_block(parameters.genesis_timestamp + 60 * height, Vec::new());
    }
    Arc::new(Prover::new(Arc::new(chain)).unwrap())
});

pub fn get_genesis_hash() -> Hash {
    PROVER.view().consensus().genesis().hash
}

pub fn create_key_pair(byte: u8) -> KeyPair {
    KeyPair::from_private_key([byte; 32])
}
