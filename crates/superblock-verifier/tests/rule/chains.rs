//! Honest and forged chains. All are deterministic.

use std::{
    ops::RangeInclusive,
    sync::{Arc, LazyLock},
};

use superblock_chain::{
    BlockRecord, BlockReference, ChainView, Consensus, Hash, Header, Level, MemoryChain, Parameters,
    ReadError, Transaction, Work, history::NodePosition,
};
use superblock_proof::Prover;
use superblock_verifier::StoredChain;

/// The height of the usual honest tip.
pub const TIP_HEIGHT: u64 = 2000;
/// The default suffix length k.
pub const K: u64 = 32;
/// The difficulty of a chain that is on schedule.
pub const DIFFICULTY: Work = 16;
/// The lowest level of a block that meets [`DIFFICULTY`].
pub const BASE_LEVEL: Level = 3;
/// The contiguous headers of a proof whose newest blocks all have one level: k + 1 - m + 3m.
pub const CONTIGUOUS_COUNT: u64 = 63;

pub type Chain = Arc<Prover>;

static HONEST: LazyLock<Chain> =
    LazyLock::new(|| Miner::new(Parameters::default()).mine_blocks(TIP_HEIGHT + 400).build_chain());

/// Returns the honest chain up to `height`.
pub fn build_honest(height: u64) -> Chain {
    Miner::fork_honest(height, 0).build_chain()
}

/// Returns a valid chain with `block_count` blocks of its own after the honest one at `fork_height`.
pub fn build_fork(fork_height: u64, block_count: u64) -> Chain {
    Miner::fork_honest(fork_height, block_count).mine_blocks(block_count).build_chain()
}

/// Like [`build_fork`], but only the blocks that the proof shows are mined.
pub fn build_forgery(fork_height: u64, block_count: u64) -> Chain {
    let miner = Miner::fork_honest(fork_height, block_count).append_unmined(block_count - CONTIGUOUS_COUNT);
    miner.mine_at_level(CONTIGUOUS_COUNT, BASE_LEVEL).build_chain()
}

/// Returns the work of `block_count` blocks on schedule.
pub fn compute_work(block_count: u64) -> Work {
    DIFFICULTY * Work::from(block_count)
}

pub fn read_block(chain: &Chain, height: u64) -> BlockReference {
    chain.view().read_record(height).unwrap().to_reference()
}

/// Returns the height of the last proof header of `chain` at or below `height`.
pub fn find_proof_height(chain: &Chain, height: u64) -> u64 {
    chain.proof().find_at_or_below(height).header.height
}

pub fn read_short_hash(chain: &Chain, height: u64) -> [u8; 20] {
    superblock_wire::message::shorten_hash(&read_block(chain, height).hash)
}

pub fn store_chain(chain: &Chain) -> StoredChain {
    StoredChain::new(chain.view().consensus(), chain.proof().clone())
}

/// Appends valid and invalid blocks to a chain.
#[derive(Clone)]
pub struct Miner {
    chain: MemoryChain,
    /// Distinguishes the blocks of different branches.
    payload_root: Hash,
    step_seconds: u64,
}

impl Miner {
    pub fn new(parameters: Parameters) -> Self {
        let chain = MemoryChain::new(Consensus::new(parameters).unwrap());
        Self { chain, payload_root: Hash::ZERO, step_seconds: 60 }
    }

    pub fn fork_chain(base: &Chain, fork_height: u64, branch_id: u64) -> Self {
        let mut payload_root = Hash([1; 32]);
        payload_root.0[..8].copy_from_slice(&branch_id.to_be_bytes());
        Self {
            chain: MemoryChain::fork(base.view().clone(), fork_height).unwrap(),
            payload_root,
            step_seconds: 60,
        }
    }

    pub fn fork_honest(fork_height: u64, branch_id: u64) -> Self {
        Self::fork_chain(&HONEST, fork_height, branch_id)
    }

    /// Makes the following blocks differ from those of all other branches.
    pub fn start_branch(self, branch_id: u64) -> Self {
        let height = self.chain.tip_height();
        Self::fork_chain(&self.build_chain(), height, branch_id)
    }

    /// Sets the time between the following blocks. At 60 s the difficulty is constant.
    pub fn set_step(self, step_seconds: u64) -> Self {
        Self { step_seconds, ..self }
    }

    pub fn mine_blocks(self, block_count: u64) -> Self {
        (0..block_count).fold(self, |miner, _| miner.append_block(0..=Level::MAX, true, |_| {}))
    }

    /// Mines blocks of exactly `level`, which must be high enough for the difficulty.
    pub fn mine_at_level(self, block_count: u64, level: Level) -> Self {
        (0..block_count).fold(self, |miner, _| miner.append_block(level..=level, true, |_| {}))
    }

    /// Mines a block that commits to `work` instead of its difficulty.
    pub fn mine_with_work(self, level: Level, work: Work) -> Self {
        let work = self.chain.state().tip().header.work + work;
        self.append_block(level..=level, true, |header| header.work = work)
    }

    /// Appends blocks of level 0, which fail the puzzle at any difficulty of 4 or more.
    pub fn append_unmined(self, block_count: u64) -> Self {
        (0..block_count).fold(self, |miner, _| miner.append_block(0..=0, false, |_| {}))
    }

    fn append_block(
        mut self,
        levels: RangeInclusive<Level>,
        is_mined: bool,
        alter_header: impl Fn(&mut Header),
    ) -> Self {
        let (state, consensus) = (self.chain.state(), self.chain.consensus());
        let mut template =
            state.build_template(state.tip().header.timestamp + self.step_seconds, self.payload_root);
        alter_header(&mut template.header);
        let difficulty = if is_mined { consensus.compute_block_work(&template.header) } else { 1 };
        let is_solution = |hash: &Hash| {
            hash.meets_difficulty(difficulty) && levels.contains(&consensus.compute_level(hash))
        };
        template.find_nonce(0..1 << 24, is_solution).expect("the levels must be able to meet the difficulty");
        self.chain.append_unchecked(&template, Vec::new());
        self
    }

    /// Makes the following blocks commit to the history of `other`, which must have the same height.
    pub fn replace_history(self, other: &Chain) -> Self {
        self.alter_view(other.view().clone(), None)
    }

    /// Makes the following interlinks omit the blocks between `height` and the last block.
    pub fn skip_interlink(self, height: u64) -> Self {
        let history = Arc::new(self.chain.clone());
        self.alter_view(history, Some(height))
    }

    fn alter_view(self, history: Arc<dyn ChainView>, linked_height: Option<u64>) -> Self {
        let height = self.chain.tip_height();
        let view = AlteredView { chain: self.chain, history, linked_height };
        Self { chain: MemoryChain::fork(Arc::new(view), height).unwrap(), ..self }
    }

    pub fn build_chain(self) -> Chain {
        Arc::new(Prover::new(Arc::new(self.chain)).unwrap())
    }
}

/// The blocks of `chain` with the tree of `history`. The last block's link leads to `linked_height`.
struct AlteredView {
    chain: MemoryChain,
    history: Arc<dyn ChainView>,
    linked_height: Option<u64>,
}

impl ChainView for AlteredView {
    fn consensus(&self) -> &Consensus {
        self.chain.consensus()
    }

    fn tip_height(&self) -> u64 {
        self.chain.tip_height()
    }

    fn read_record(&self, height: u64) -> Result<BlockRecord, ReadError> {
        let record = self.chain.read_record(height)?;
        let linked_height = self.linked_height.filter(|_| height == self.tip_height());
        Ok(BlockRecord { higher_level_height: linked_height.unwrap_or(record.higher_level_height), ..record })
    }

    fn read_history_node(&self, position: NodePosition) -> Result<Hash, ReadError> {
        self.history.read_history_node(position)
    }

    fn read_transactions(&self, height: u64) -> Result<Vec<Transaction>, ReadError> {
        self.chain.read_transactions(height)
    }

    fn find_transaction(&self, id: &Hash) -> Result<Option<u64>, ReadError> {
        self.chain.find_transaction(id)
    }
}
