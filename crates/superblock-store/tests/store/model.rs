//! The reference chain against which stores are compared.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{
    ChainView, CompactHeader, Consensus, MemoryChain, Parameters, ReadError, Transaction,
    history::NodePosition,
};
use superblock_store::{Block, Limits, Store, StoreError, StoreView};

/// Seals the tail at about 10 blocks, into segments of at most 16.
pub const SMALL_LIMITS: Limits = Limits {
    tail_byte_count: 3000,
    segment_block_count: 16,
    segment_transaction_byte_count: 4000,
    segment_count: 4,
};

pub fn build_consensus() -> Consensus {
    Consensus::new(Parameters::default()).unwrap()
}

/// A chain in memory with the blocks of its last change.
#[derive(Clone)]
pub struct Model {
    pub chain: Arc<MemoryChain>,
    pub fork_height: u64,
    pub blocks: Vec<Block>,
}

impl Model {
    pub fn new(consensus: Consensus) -> Self {
        Self { chain: Arc::new(MemoryChain::new(consensus)), fork_height: 0, blocks: Vec::new() }
    }

    pub fn tip_height(&self) -> u64 {
        self.chain.tip_height()
    }

    /// Mines `block_count` blocks on `fork_height`. Transactions come from a small set, so that
    /// many occur in several blocks and on several branches.
    pub fn mine_branch(&self, fork_height: u64, block_count: u64, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let mut chain = MemoryChain::fork(self.chain.clone(), fork_height).unwrap();
        let mine_block = |_| {
            let transaction_count = random.random_range(0..6u8).saturating_sub(2);
            let transactions: Vec<_> =
                (0..transaction_count).map(|_| build_transaction(random.random())).collect();
            let mut state = chain.state().clone();
            let timestamp = state.tip().header.timestamp + random.random_range(1..120);
            let record = chain.mine_block(timestamp, transactions.clone());
            Block {
                connected: state.connect_header(&record.to_compact_header(), None).unwrap(),
                transactions,
            }
        };
        let blocks = (0..block_count).map(mine_block).collect();
        Self { chain: Arc::new(chain), fork_height, blocks }
    }

    pub fn mine_blocks(&self, block_count: u64, seed: u64) -> Self {
        self.mine_branch(self.tip_height(), block_count, seed)
    }

    pub fn commit_to(&self, store: &Store) -> Result<Arc<StoreView>, StoreError> {
        store.commit(self.fork_height, self.blocks.clone())
    }

    /// Returns what a peer would send from `first_height` on.
    pub fn list_peer_blocks(&self, first_height: u64) -> Vec<(CompactHeader, Vec<Transaction>)> {
        let read_block = |height| {
            (
                self.chain.read_record(height).unwrap().to_compact_header(),
                self.chain.read_transactions(height).unwrap(),
            )
        };
        (first_height.max(1)..=self.tip_height()).map(read_block).collect()
    }

    /// Performs every possible read on `view`. Returns the errors, and panics on a wrong value.
    pub fn compare_reads(&self, view: &StoreView) -> Vec<ReadError> {
        fn compare<T: PartialEq + std::fmt::Debug>(
            actual: Result<T, ReadError>,
            expected: Result<T, ReadError>,
        ) -> Option<ReadError> {
            actual.map(|value| assert_eq!(value, expected.unwrap())).err()
        }
        let chain = &self.chain;
        assert_eq!(view.tip_height(), chain.tip_height());
        let mut errors = Vec::new();
        for height in 0..=chain.tip_height() {
            errors.extend(compare(view.read_record(height), chain.read_record(height)));
            errors.extend(compare(view.read_transactions(height), chain.read_transactions(height)));
            errors.extend(compare(
                view.find_height(&chain.read_record(height).unwrap().hash),
                Ok(Some(height)),
            ));
            for depth in 0..=height.trailing_ones() {
                let position = NodePosition { depth, index: height >> depth };
                errors.extend(compare(view.read_history_node(position), chain.read_history_node(position)));
            }
        }
        for id in (0..=u8::MAX).map(|number| build_transaction(number).compute_id()) {
            errors.extend(compare(view.find_transaction(&id), chain.find_transaction(&id)));
        }
        errors
    }

    pub fn assert_matches(&self, view: &StoreView) {
        assert_eq!(self.compare_reads(view), []);
    }
}

fn build_transaction(number: u8) -> Transaction {
    Transaction(vec![number; 1 + usize::from(number % 40)])
}

/// Returns a store with 40 sealed blocks in several segments and 3 commits in the log.
pub fn populate_store(store: &Store) -> Model {
    let model = Model::new(store.view().consensus().clone());
    [40, 1, 2, 1].into_iter().zip(0..).fold(model, |model, (block_count, seed)| {
        let model = model.mine_blocks(block_count, seed);
        model.commit_to(store).unwrap();
        model
    })
}

pub fn open_store(directory: impl AsRef<Path>) -> Result<Store, StoreError> {
    Store::open_with_limits(directory, &build_consensus(), SMALL_LIMITS)
}

/// Returns a closed data directory as [`populate_store`] fills it.
pub fn create_directory() -> (tempfile::TempDir, Model) {
    let directory = tempfile::tempdir().unwrap();
    let model = populate_store(&open_store(&directory).unwrap());
    (directory, model)
}

/// Returns the segment files by ascending height.
pub fn list_segments(directory: impl AsRef<Path>) -> Vec<PathBuf> {
    list_files(directory, "segment")
}

/// Returns the files with `expected_extension`, sorted by name.
pub fn list_files(directory: impl AsRef<Path>, expected_extension: &str) -> Vec<PathBuf> {
    let mut paths: Vec<_> = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == expected_extension));
    paths.sort();
    paths
}
