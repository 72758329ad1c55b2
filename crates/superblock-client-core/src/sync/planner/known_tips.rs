//! What to ask about the heavier tips that unready peers know of.

use superblock_proof::Proof;
use superblock_verifier::{KnownTipGap, RequestId, Requirement, TipIndex, UnbeatenTip, UndecidedReason};

use super::{Halt, Planner, Step};

/// The winner's claimants that are asked again. All machines of a widened sample would use up the call's budget.
pub(super) const REFRESHED_CLAIMANT_COUNT: usize = 6;

impl Planner<'_> {
    /// Adds the audits that known tips and the floor require of `leader` to `requirements`, if the budget allows them. Returns false
    /// while the blocks at which they start are being requested.
    pub(super) fn add_known_tip_requirements(
        &mut self,
        leader: TipIndex,
        proof: &Proof,
        requirements: &mut Vec<Requirement>,
    ) -> bool {
        let (evidence, mut is_complete) = (self.evidence, true);
        let mut floor_gaps =
            if evidence.is_attested() { evidence.list_floor_gaps(leader, proof) } else { Vec::new() };
        if floor_gaps.iter().any(|floor| floor.gap == KnownTipGap::Work) {
            floor_gaps.clear();
        }
        // Supporters, or newer attestations, cost less than a large audit.
        let is_required = !evidence.policy().allows_overruling();
        let gaps = evidence.list_unbeaten_tips(leader, proof).into_iter().map(|tip| (tip.gap, is_required));
        for (gap, is_required) in gaps.chain(floor_gaps.into_iter().map(|floor| (floor.gap, false))) {
            match gap {
                KnownTipGap::Work => {}
                KnownTipGap::Block(height) => is_complete &= self.require_block(leader, height),
                KnownTipGap::Audit(requirement) => {
                    let is_affordable = match is_required {
                        true => evidence.find_audit_gap(leader, proof, &requirement).is_some(),
                        false => evidence.is_affordable(leader, &requirement),
                    };
                    requirements.extend(is_affordable.then_some(requirement));
                }
            }
        }
        is_complete
    }

    /// Postpones the disputes of `leader` while a known tip has more work. The peers that are asked again meanwhile claim
    /// other tips in each answer, and disputes with all of those would use up the header budget.
    pub(super) fn wait_for_heavier_known_tips(&mut self, leader: TipIndex) -> Step<()> {
        let evidence = self.evidence;
        let is_final = self.ranking.first() == Some(&leader) && !evidence.policy().allows_overruling();
        let Some(proof) = evidence.get_tip(leader).proof().filter(|_| is_final) else { return Ok(()) };
        let unbeaten = evidence.list_unbeaten_tips(leader, proof);
        match unbeaten.iter().any(|tip| tip.work > self.get_work(leader)) {
            true => Err(self.wait_for_known_tips(leader, &unbeaten)),
            false => Ok(()),
        }
    }

    /// Asks more peers, and asks again those that have named the `unbeaten` tips or claimed `winner`, because any of them
    /// may obtain the heavier chain.
    pub(super) fn wait_for_known_tips(&mut self, winner: TipIndex, unbeaten: &[UnbeatenTip]) -> Halt {
        self.widen_sample();
        self.asks_skipped_peers = true;
        let mut peers = Vec::from_iter(unbeaten.iter().map(|tip| tip.peer));
        peers.sort_unstable();
        peers.dedup();
        let reason = UndecidedReason::SilentHigherClaim {
            claimed_work: unbeaten.iter().map(|tip| tip.work).max().unwrap_or(0),
            work: self.get_work(winner),
            peers: peers.iter().map(|peer| peer.0).collect(),
        };
        self.plan.blocker = Some(reason.clone());
        // A node waits for up to 12 s for a seed that withholds its blocks, and must then be asked again.
        if self.state.now().saturating_sub(self.state.get_hold_allowance())
            >= (self.get_blocker_timeout() / 3).saturating_mul(4)
        {
            return Halt::Refuse(reason);
        }
        self.plan.known_tip_peers.clone_from(&peers);
        if unbeaten.iter().any(|tip| tip.work > 0) {
            peers.extend(self.evidence.list_claimants(&[winner]).into_iter().take(REFRESHED_CLAIMANT_COUNT));
        }
        self.refresh_claims(peers, RequestId::default()).ok();
        Halt::Pending
    }
}
