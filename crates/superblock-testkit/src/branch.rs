//! Valid branches of a chain: reorgs, abandoned tips and forks on a node's disk.

use std::{ops::RangeInclusive, sync::Arc};

use superblock_chain::{ChainState, ChainView, MemoryChain, ReadError, Transaction, Work};
use superblock_store::Block;

/// A branch in place of a chain's newest blocks.
pub struct MinedBranch {
    /// The chain that ends with the branch.
    pub chain: MemoryChain,
    /// The height of the last block that it shares with the original.
    pub fork_height: u64,
}

/// A callback that receives each newly mined branch.
pub type BranchObserver = Box<dyn Fn(&MinedBranch) -> Result<(), ReadError> + Send>;

impl MinedBranch {
    /// Returns the heights of the new blocks.
    pub fn list_heights(&self) -> RangeInclusive<u64> {
        self.fork_height + 1..=self.chain.tip_height()
    }
}

/// Returns the blocks of the valid `chain` above `fork_height`, in the form that a store commits.
pub fn read_blocks(chain: &dyn ChainView, fork_height: u64) -> anyhow::Result<Vec<Block>> {
    let mut state = ChainState::load(chain, fork_height)?;
    let read_block = |height| {
        let connected = state.connect_header(&chain.read_record(height)?.to_compact_header(), None)?;
        Ok(Block { connected, transactions: chain.read_transactions(height)? })
    };
    (fork_height + 1..=chain.tip_height()).map(read_block).collect()
}

/// Replaces the newest `depth` blocks of `base` with the fewest blocks that have more than
/// `work_ratio` times their work, mined at a constant hash rate over the same period.
pub fn mine_branch(
    base: Arc<dyn ChainView>,
    depth: u64,
    work_ratio: f64,
    seed: u64,
) -> Result<MinedBranch, ReadError> {
    let tip = base.read_tip()?.header;
    let fork_height = tip.height.saturating_sub(depth);
    let fork = base.read_record(fork_height)?.header;
    let target_work = ((tip.work - fork.work) as f64 * work_ratio) as Work;
    let mut chain = MemoryChain::fork(base, fork_height)?;
    // The payload makes the first block differ from the replaced one, and from other seeds'.
    let mut transactions = vec![Transaction(format!("branch seed={seed} height={fork_height}").into_bytes())];
    loop {
        let parent = chain.state().tip().header;
        let work = parent.work - fork.work;
        if work > target_work {
            return Ok(MinedBranch { chain, fork_height });
        }
        let difficulty = chain.consensus().compute_difficulty(parent.height + 1, parent.timestamp);
        let progress = ((work + difficulty) as f64 / target_work as f64).min(1.0);
        let timestamp = fork.timestamp + ((tip.timestamp - fork.timestamp) as f64 * progress) as u64;
        chain.mine_block(timestamp, std::mem::take(&mut transactions));
    }
}
