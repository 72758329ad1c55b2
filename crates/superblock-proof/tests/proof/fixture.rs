//! Valid and forged chains, and byte mutations.

use std::sync::Arc;

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};
use superblock_chain::{
    BlockRecord, BlockTemplate, ChainState, ChainView, Consensus, Hash, Level, MemoryChain, Parameters,
    ReadError, Transaction, history::NodePosition,
};
use superblock_proof::{Proof, Prover};

/// Returns a chain with only genesis. On schedule, its blocks have levels of 1 and above.
pub fn create_chain(m: u32, k: u32) -> MemoryChain {
    let parameters = Parameters { m, k, initial_difficulty: 4, ..Parameters::default() };
    MemoryChain::new(Consensus::new(parameters).unwrap())
}

/// Returns the one transaction that [`extend_chain`] puts at `height`.
pub fn create_transaction(height: u64, seed: u64) -> Transaction {
    Transaction([height, seed].map(u64::to_be_bytes).concat())
}

pub fn extend_chain(mut chain: MemoryChain, block_count: u64, seed: u64) -> MemoryChain {
    let mut rng = StdRng::seed_from_u64(seed);
    for _ in 0..block_count {
        let parent = chain.state().tip().header;
        let transactions = vec![create_transaction(parent.height + 1, seed)];
        chain.mine_block(parent.timestamp + rng.random_range(1..120), transactions);
    }
    chain
}

pub fn fork_chain(chain: &MemoryChain, fork_height: u64) -> MemoryChain {
    MemoryChain::fork(Arc::new(chain.clone()), fork_height).unwrap()
}

/// Appends an on-schedule block, changed by `change`, whose hash satisfies `is_selected`. The
/// second argument of `is_selected` says whether the hash solves the puzzle.
pub fn append_block(
    chain: &mut MemoryChain,
    change: impl FnOnce(&mut BlockTemplate, &ChainState),
    is_selected: impl Fn(Level, bool) -> bool,
) {
    let (state, consensus) = (chain.state(), chain.consensus());
    let mut template = state.build_template(state.tip().header.timestamp + 60, Hash::ZERO);
    change(&mut template, state);
    let difficulty = consensus.compute_block_work(&template.header);
    template.find_nonce(0..u64::MAX, |hash| {
        is_selected(consensus.compute_level(hash), hash.meets_difficulty(difficulty))
    });
    chain.append_unchecked(&template, Vec::new());
}

/// Appends valid blocks whose levels satisfy `is_selected`.
pub fn append_levels(mut chain: MemoryChain, count: u64, is_selected: impl Fn(Level) -> bool) -> MemoryChain {
    for _ in 0..count {
        append_block(&mut chain, |_, _| (), |level, is_solved| is_solved && is_selected(level));
    }
    chain
}

/// Appends a valid block to `source`, and the same block to `target`, whose ancestors may differ.
pub fn append_shared_block(source: &mut MemoryChain, target: &mut MemoryChain) {
    let state = source.state().clone();
    append_block(source, |_, _| (), |_, is_solved| is_solved);
    let header = source.state().tip().header;
    target.append_unchecked(&BlockTemplate { header, ..state.build_template(0, Hash::ZERO) }, Vec::new());
}

/// A view that passes each record that is read from `chain` to `intercept_record`.
pub struct InterceptedChain<F> {
    pub chain: MemoryChain,
    pub intercept_record: F,
}

impl<F: Fn(BlockRecord) -> BlockRecord + Send + Sync> ChainView for InterceptedChain<F> {
    fn consensus(&self) -> &Consensus {
        self.chain.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.chain.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        self.chain.read_record(height).map(&self.intercept_record)
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.chain.read_history_node(position)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.chain.read_transactions(height)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.chain.find_transaction(id)
    }
}

pub fn build_prover(chain: &MemoryChain) -> Prover {
    Prover::new(Arc::new(chain.clone())).unwrap()
}

pub fn build_proof(chain: &MemoryChain) -> Proof {
    build_prover(chain).proof().clone()
}

/// Returns `bytes` with one bit flipped, for the lowest and highest bit of each byte, and every
/// proper prefix.
pub fn mutate_bytes(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..bytes.len()).flat_map(|index| {
        let [low, high] = [0x01, 0x80].map(|mask| {
            let mut changed = bytes.to_vec();
            changed[index] ^= mask;
            changed
        });
        [low, high, bytes[..index].to_vec()]
    })
}

/// Returns the values other than `value` that mutations of its encoding decode to.
pub fn mutate_value<T: Serialize + DeserializeOwned + PartialEq>(value: &T) -> Vec<T> {
    let bytes = postcard::to_stdvec(value).unwrap();
    let decoded = mutate_bytes(&bytes).filter_map(|changed| postcard::from_bytes(&changed).ok());
    let values: Vec<T> = decoded.filter(|changed| changed != value).collect();
    assert!(values.len() > bytes.len());
    values
}
