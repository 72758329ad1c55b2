//! Real work, computed from whole chains. Nothing here uses a proof or the client's comparison.

use superblock_chain::{BlockReference, BlockTemplate, ChainState, ChainView, Work};
use superblock_testkit::chains::READABLE;

/// What a whole chain really contains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChainFacts {
    /// The tip, with the work that it claims.
    pub tip: BlockReference,
    /// The sum of the difficulties of the blocks that solve their puzzle and commit to their own
    /// predecessors. No header's `work` field enters it.
    pub real_work: Work,
    /// Whether every block after `fork_height` counts towards `real_work`.
    pub is_fully_mined: bool,
    /// The height up to which the chain equals the oracle's base chain.
    pub fork_height: u64,
    /// The real work up to `fork_height`.
    pub fork_work: Work,
}

/// Measures the chains that fork from one base chain.
pub struct Oracle<'a> {
    base: &'a dyn ChainView,
    /// The real work of the base chain, by height.
    base_work: Vec<Work>,
}

/// Returns the real work of each block of `chain` after `start_height`.
fn replay_blocks(chain: &dyn ChainView, start_height: u64) -> impl Iterator<Item = Work> {
    let mut state = ChainState::load(chain, start_height).expect(READABLE);
    (start_height + 1..=chain.tip_height()).map(move |height| {
        let record = chain.read_record(height).expect(READABLE);
        let difficulty = chain.consensus().compute_difficulty(height, state.tip().header.timestamp);
        let derived = state.build_template(record.header.timestamp, record.payload_root);
        let template = BlockTemplate { header: record.header, ..derived };
        let is_real = template.compute_hash() == record.hash && record.hash.meets_difficulty(difficulty);
        state.connect_unchecked(&template, record.hash);
        if is_real { difficulty } else { 0 }
    })
}

impl<'a> Oracle<'a> {
    /// Replays `base` from genesis.
    pub fn new(base: &'a dyn ChainView) -> Self {
        let mut base_work = vec![0];
        for block_work in replay_blocks(base, 0) {
            base_work.push(base_work[base_work.len() - 1] + block_work);
        }
        Self { base, base_work }
    }

    /// Replays `chain` from its first block that differs from the base chain.
    pub fn measure_chain(&self, chain: &dyn ChainView) -> ChainFacts {
        let read_hash = |view: &dyn ChainView, height| view.read_record(height).expect(READABLE).hash;
        let common_heights = (1..=chain.tip_height().min(self.base.tip_height()))
            .take_while(|height| read_hash(chain, *height) == read_hash(self.base, *height));
        let fork_height = common_heights.last().unwrap_or(0);
        let fork_work = self.base_work[fork_height as usize];
        let block_works: Vec<Work> = replay_blocks(chain, fork_height).collect();
        ChainFacts {
            tip: chain.read_tip().expect(READABLE).to_reference(),
            real_work: fork_work + block_works.iter().sum::<Work>(),
            is_fully_mined: !block_works.contains(&0),
            fork_height,
            fork_work,
        }
    }
}
