//! Small deterministic chains, and a directory for inputs that must be files.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, LazyLock},
};

use superblock_chain::{ChainView, Consensus, MemoryChain, Parameters, Transaction};
use superblock_proof::Prover;
use tempfile::TempDir;

pub const GENESIS_TIMESTAMP: u64 = 1_500_000_000;
pub const TIP_HEIGHT: u64 = 400;

pub static CONSENSUS: LazyLock<Consensus> = LazyLock::new(|| {
    let defaults = Parameters { m: 3, k: 4, initial_difficulty: 4, ..Parameters::default() };
    Consensus::new(Parameters { genesis_timestamp: GENESIS_TIMESTAMP, ..defaults }).unwrap()
});

/// The heaviest chain.
pub static HONEST: LazyLock<Arc<Prover>> =
    LazyLock::new(|| extend_chain(MemoryChain::new(CONSENSUS.clone()), TIP_HEIGHT, 0));

/// Two ancestors of [`HONEST`], a deep fork, a close race and a shallow fork.
pub static RIVALS: LazyLock<[Arc<Prover>; 5]> = LazyLock::new(|| {
    [(300, 300), (398, 398), (200, 280), (100, 390), (397, 399)].map(|(fork_height, tip_height)| {
        extend_chain(MemoryChain::fork(HONEST.view().clone(), fork_height).unwrap(), tip_height, 1)
    })
});

pub static DIRECTORY: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().unwrap());

fn extend_chain(mut chain: MemoryChain, tip_height: u64, marker: u8) -> Arc<Prover> {
    for height in chain.tip_height() + 1..=tip_height {
        let transactions =
            (0..height % 6).map(|index| Transaction(format!("{marker} {height} {index}").into_bytes()));
        chain.mine_block(GENESIS_TIMESTAMP + 60 * height, transactions.collect());
    }
    Arc::new(Prover::new(Arc::new(chain)).unwrap())
}

pub fn write_file(name: &str, bytes: &[u8]) -> PathBuf {
    let path = DIRECTORY.path().join(name);
    // Truncating a file would make ext4 flush it.
    let _ = fs::remove_file(&path);
    fs::write(&path, bytes).unwrap();
    path
}
