//! The chains that the peers of a sync can claim, with their real work and ancestry.

use std::{collections::HashMap, sync::Arc};

use superblock_chain::{BlockReference, ChainView, Hash};
use superblock_proof::Prover;
use superblock_testkit::chains::READABLE;
use superblock_wire::message::{ShortHash, shorten_hash};

use super::ChainFacts;

/// A fork with more than this share of the leader's real work after the fork point is in a close race. It is
/// below `close_race_ratio`, because the client locates fork points approximately and samples cannot tell two
/// similar amounts of work apart.
const CLOSE_RACE_RATIO: f64 = 0.7;

/// One whole chain.
#[derive(Clone)]
pub(super) struct KnownChain {
    pub view: Arc<dyn ChainView>,
    pub facts: ChainFacts,
}

/// Chains that one [`Oracle`](super::Oracle) has measured, by the hash of their tip.
#[derive(Clone, Default)]
pub struct KnownChains(HashMap<Hash, KnownChain>);

impl KnownChains {
    /// Adds the chain of `prover`, which has `facts`.
    pub fn insert_chain(&mut self, prover: &Prover, facts: ChainFacts) {
        self.0.insert(facts.tip.hash, KnownChain { view: prover.view().clone(), facts });
    }

    pub(super) fn find_chain(&self, tip_hash: &Hash) -> Option<&KnownChain> {
        self.0.get(tip_hash)
    }

    pub(super) fn find_stated_chain(&self, tip: &ShortHash) -> Option<&KnownChain> {
        self.0.values().find(|chain| shorten_hash(&chain.facts.tip.hash) == *tip)
    }
}

impl KnownChain {
    fn read_block(&self, height: u64) -> BlockReference {
        self.view.read_record(height).expect(READABLE).to_reference()
    }

    pub fn contains_block(&self, block: &BlockReference) -> bool {
        block.height <= self.facts.tip.height && self.read_block(block.height).hash == block.hash
    }

    /// Returns whether `block` is the tip or at most k blocks below it.
    pub fn has_recent_block(&self, block: &BlockReference) -> bool {
        self.contains_block(block)
            && self.facts.tip.height - block.height <= self.view.consensus().suffix_length()
    }

    /// Returns the tip with the work that an adoption is credited with. Unmined heights can justify a lucky
    /// block of any difficulty, so a chain that has any is lighter than its fork point.
    pub fn get_credited_tip(&self) -> BlockReference {
        let ChainFacts { tip, real_work, is_fully_mined, fork_work, .. } = self.facts;
        BlockReference { work: if is_fully_mined { real_work } else { fork_work.saturating_sub(1) }, ..tip }
    }

    /// Returns the block k deep.
    pub fn read_stable_block(&self) -> BlockReference {
        self.read_block(self.view.consensus().get_stable_height(self.facts.tip.height))
    }

    /// Returns the timestamp of the block k deep.
    pub fn read_stable_timestamp(&self) -> u64 {
        let height = self.view.consensus().get_stable_height(self.facts.tip.height);
        self.view.read_record(height).expect(READABLE).header.timestamp
    }

    /// Returns whether `rival` forks more than k blocks deep and has a similar real work after that.
    pub fn is_in_close_race(&self, rival: &Self) -> bool {
        let lowest_height = self.facts.fork_height.min(rival.facts.fork_height);
        let blocks = (lowest_height..=self.facts.tip.height).map(|height| self.read_block(height));
        let fork = blocks.take_while(|block| rival.contains_block(block)).last();
        let fork = fork.expect("both chains have the base chain's block at lowest_height");
        let depth = self.facts.tip.height.max(rival.facts.tip.height) - fork.height;
        let [work, rival_work] =
            [self, rival].map(|chain| chain.facts.real_work.saturating_sub(fork.work) as f64);
        depth > self.view.consensus().suffix_length()
            && work.min(rival_work) > CLOSE_RACE_RATIO * work.max(rival_work)
    }
}
