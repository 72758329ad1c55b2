//! What to ask about the tips that the monitors have attested.

use superblock_verifier::{FloorGap, RequestId, TipIndex, UndecidedReason};

use super::{Halt, Planner, known_tips::REFRESHED_CLAIMANT_COUNT};
use crate::sync::dispatch::Service;

impl Planner<'_> {
    /// Asks the claimants of `winner` again, because a new block may have reached the monitors first, and the monitors, because
    /// a reorg may have reached them last. If that does not help, the drawn peers may all be hostile, so more are drawn.
    /// One of the `heavier` tips may have the attested work, so the sync does not refuse before they have stalled.
    pub(super) fn wait_for_floor(
        &mut self,
        winner: TipIndex,
        heavier: &[TipIndex],
        gaps: &[FloorGap],
    ) -> Halt {
        let attested_work = gaps.iter().map(|floor| floor.work).max().unwrap_or(0);
        let reason = UndecidedReason::BelowAttestedWork { work: self.get_work(winner), attested_work };
        (self.plan.blocker, self.plan.needs_attestations) = (Some(reason.clone()), true);
        if self.state.now() >= self.get_blocker_timeout()
            && heavier.iter().all(|tip| self.get_service(*tip) == Service::Stalled)
        {
            return Halt::Refuse(reason);
        }
        let mut peers = self.evidence.list_claimants(&[winner]);
        peers.truncate(REFRESHED_CLAIMANT_COUNT);
        let mut machines = peers.iter().flat_map(|peer| self.state.list_machines(*peer));
        if machines.any(|endpoint| self.state.get_machine(endpoint).known_tip_refresh_count > 2)
            || self.state.now() >= self.evidence.policy().claim_timeout / 2
        {
            self.widen_sample();
        }
        self.plan.known_tip_peers.clone_from(&peers);
        self.refresh_claims(peers, RequestId::default()).ok();
        Halt::Pending
    }
}
