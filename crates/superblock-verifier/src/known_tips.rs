//! The heavier tips that unready peers know of. No peer serves them, so they can only prevent an adoption.

use superblock_chain::Work;
use superblock_proof::Proof;
use superblock_wire::KnownTip;

use crate::{ClaimRecord, Evidence, PeerIndex, Requirement, TipIndex, evidence::Origin, tip::NamedBlock};

/// A known tip is at most 8 blocks above its ancestor. Twice their work allows for a rising difficulty.
const MAXIMUM_LEAD_BLOCK_COUNT: Work = 16;

/// What a tip lacks against one [`KnownTip`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KnownTipGap {
    /// It has less work, and is not within a few blocks of the known tip.
    Work,
    /// The opening of the block at this height.
    Block(u64),
    /// An audit.
    Audit(Requirement),
}

/// A [`KnownTip`] that a tip has not beaten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnbeatenTip {
    /// The peer that has named it.
    pub peer: PeerIndex,
    /// Its cumulative work.
    pub work: Work,
    /// What the tip lacks.
    pub gap: KnownTipGap,
}

impl Evidence {
    /// Adds the `known_tips` that have come with the claim at `index`. A machine that `is_ready` has obtained those that it
    /// named before, or has found that no seed serves them, so they expire.
    pub(crate) fn update_known_tips(
        &mut self,
        index: usize,
        origin: Origin,
        is_ready: bool,
        known_tips: &[KnownTip],
    ) {
        let replica = if let Origin::Machine { replica, .. } = origin { Some(replica) } else { None };
        let peer = self.claims[index].peer;
        let has_one_machine = self.has_one_machine(peer);
        for claim in self.claims.iter_mut().filter(|claim| is_ready && claim.peer == peer) {
            claim
                .known_tips
                .retain(|(source, _)| !has_one_machine && (replica.is_none() || *source != replica));
        }
        let recorded = &mut self.claims[index].known_tips;
        for entry in known_tips.iter().map(|known| (replica, *known)) {
            if !recorded.contains(&entry) {
                recorded.push(entry);
            }
        }
    }

    /// Returns the known tips that `winner`, whose proof is `proof`, has not beaten. A peer's own claim replaces its known
    /// tips of no more work.
    pub fn list_unbeaten_tips(&self, winner: TipIndex, proof: &Proof) -> Vec<UnbeatenTip> {
        let known_tips = self
            .list_valid_claims()
            .flat_map(|claim| claim.known_tips.iter().map(move |(_, known)| (claim, known)));
        let unbeaten = known_tips.filter_map(|(claim, known)| {
            let mut own_claims = self.list_peer_claims(claim.peer);
            if own_claims.any(|own| self.get_tip(own.tip).block.work >= known.work) {
                return None;
            }
            let gap = self.find_known_tip_gap(winner, proof, claim, known)?;
            Some(UnbeatenTip { peer: claim.peer, work: known.work, gap })
        });
        unbeaten.collect()
    }

    /// The audit starts after the known tip's ancestor or the claimed tip, if `winner` has one of them. A false ancestor
    /// can only weaken its own entry.
    fn find_known_tip_gap(
        &self,
        winner: TipIndex,
        proof: &Proof,
        claim: &ClaimRecord,
        known: &KnownTip,
    ) -> Option<KnownTipGap> {
        let (tip, claimed_block) = (self.get_tip(winner), self.get_tip(claim.tip).to_named_block());
        let is_recent = |named: NamedBlock| {
            named.0 >= self.consensus.get_stable_height(tip.block.height)
                && tip.check_ancestor(named) == Some(true)
        };
        // A hostile seed could name a lighter fork's block with any work, and so displace a true tip.
        let maximum_lead =
            self.consensus.compute_block_work(tip.header()).saturating_mul(MAXIMUM_LEAD_BLOCK_COUNT);
        if known.ancestor.is_some_and(is_recent) && known.work.saturating_sub(tip.block.work) <= maximum_lead
        {
            return None;
        }
        if tip.block.work < known.work {
            return Some(KnownTipGap::Work);
        }
        if is_recent(claimed_block) {
            return None;
        }
        let mut start = self.consensus.genesis().to_reference();
        let named_blocks = known.ancestor.into_iter().chain([claimed_block]);
        for (height, short_hash) in named_blocks.filter(|(height, _)| *height <= tip.block.height) {
            let Some(block) = tip.opened_blocks.get(&height) else { return Some(KnownTipGap::Block(height)) };
            if block.hash.0.starts_with(&short_hash) {
                start = *block;
                break;
            }
        }
        // Contiguous headers decide only if they begin at a block of the opened history.
        let fork_height = proof.find_at_or_below(start.height).header.height;
        if !tip.has_opened(fork_height) {
            return Some(KnownTipGap::Block(fork_height));
        }
        let requirement = Requirement { start, work: known.work, rival: None };
        (!self.meets_requirement(winner, &requirement)).then_some(KnownTipGap::Audit(requirement))
    }
}
