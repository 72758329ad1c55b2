//! An adversary's tips as the source of the honest responders.

use std::sync::Arc;

use superblock_chain::Hash;
use superblock_proof::{Prover, Update};
use superblock_wire::{
    Claim, ClaimDetails, TipSource, encode,
    message::{ShortHash, shorten_hash},
};

use super::{Adversary, DatagramFault, Fault, hostile_tip::HostileTip};

#[derive(Clone)]
pub(super) struct HostileSource {
    /// The current adversary, followed by those that it replaced.
    adversaries: Vec<Arc<Adversary>>,
    /// The claimed tip of the current adversary.
    pub tip_index: usize,
}

impl HostileSource {
    pub fn new(adversaries: Vec<Arc<Adversary>>) -> Self {
        Self { adversaries, tip_index: 0 }
    }

    pub fn adversary(&self) -> &Arc<Adversary> {
        &self.adversaries[0]
    }

    pub fn get_claimed_tip(&self) -> &Arc<HostileTip> {
        &self.adversary().tips[self.tip_index]
    }

    fn find_tip(&self, hash: &ShortHash) -> Option<&Arc<HostileTip>> {
        let mut tips =
            self.adversaries.iter().flat_map(|adversary| adversary.tips.iter().chain(&adversary.decoy));
        tips.find(|tip| shorten_hash(&tip.prover.tip().hash) == *hash)
    }

    /// Returns the tip of a `prover` that this source has returned.
    pub fn get_tip(&self, prover: &Prover) -> &Arc<HostileTip> {
        self.find_tip(&shorten_hash(&prover.tip().hash)).expect("the prover is one of this source's")
    }

    /// Claims the tip after the one with `hash`. Returns false if that is the last one.
    pub fn advance_past(&mut self, hash: &Hash) -> bool {
        let tips = &self.adversary().tips;
        let next_index =
            tips.iter().position(|tip| tip.prover.tip().hash == *hash).map_or(0, |index| index + 1);
        let has_next = next_index < tips.len();
        self.tip_index = next_index.min(tips.len() - 1);
        has_next
    }
}

impl TipSource for HostileSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.get_claimed_tip().history_prover.clone()
    }

    fn find_prover(&self, hash: &ShortHash) -> Option<Arc<Prover>> {
        let adversary = self.adversary();
        let decoy =
            adversary.decoy.as_ref().filter(|_| adversary.datagram_fault() == DatagramFault::OtherTip);
        decoy.or_else(|| self.find_tip(hash)).map(|tip| tip.history_prover.clone())
    }

    fn get_claim(&self) -> (Claim, ClaimDetails) {
        self.get_claimed_tip().claim
    }

    fn find_update(&self, hash: &ShortHash, rounded_height: u64) -> Option<Arc<[u8]>> {
        let mut update = Update::build(&*self.find_prover(hash)?, rounded_height).ok()?;
        if self.adversary().fault() == Fault::WithholdAncestry {
            (update.ancestry, update.later_hashes) = (None, Vec::new());
        }
        Some(encode(&update).into())
    }
}
