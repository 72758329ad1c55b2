//! When a claim has stalled, so that supporters can overrule it.

use std::{collections::BTreeSet, time::Duration};

use crate::{ClaimRecord, ClaimState, Evidence, RequestId, TipIndex, Window};

/// What the machines of a claimant have done about one claim. Each set has replica indexes.
#[derive(Clone, Debug, Default)]
pub(crate) struct ClaimMachines {
    /// Those that have stated it directly.
    pub(crate) claimants: BTreeSet<usize>,
    /// Whether it has been relayed, from any machine.
    pub(crate) is_relayed: bool,
    /// Those that have stated it in place of a tip that they had lost.
    replacing: BTreeSet<usize>,
    /// Those that have let a round about it time out.
    expired: BTreeSet<usize>,
}

impl Evidence {
    /// Returns whether every machine of the claimant has let a round for `claim` time out.
    pub fn has_expired(&self, claim: &ClaimRecord) -> bool {
        claim.machines.expired.len() == self.peers[claim.peer.0].windows.len()
    }

    /// Opens the closed windows again, and forgets the expired rounds.
    pub(crate) fn discard_timeouts(&mut self) {
        for peer in &mut self.peers {
            peer.failed_replicas.clear();
            peer.addressless_replicas.clear();
            peer.windows
                .iter_mut()
                .filter(|window| **window == Window::Closed)
                .for_each(|window| *window = Window::Open);
        }
        for claim in &mut self.claims {
            claim.machines.expired.clear();
            claim.state = ClaimState::Standing;
        }
    }

    /// The timer of a round runs on after the answer "unknown tip", but that round is not missed.
    pub(crate) fn record_expired_round(&mut self, claim_index: usize, replica: usize, is_answered: bool) {
        let claim = &mut self.claims[claim_index];
        claim.machines.expired.insert(replica);
        self.peers[claim.peer.0].failed_replicas.extend((!is_answered).then_some(replica));
    }

    /// Records the answer "unknown tip", with a claim of `new_tip`. An honest machine lacks the tips of a lagging replica,
    /// and loses its own abandoned tips in a restart. It fails only by losing the replacement too.
    pub(crate) fn record_unknown_tip(&mut self, claim_index: usize, replica: usize, new_tip: TipIndex) {
        let ClaimRecord { peer: index, ref machines, .. } = self.claims[claim_index];
        let peer = &mut self.peers[index.0];
        peer.failed_replicas.extend(machines.replacing.get(&replica));
        let is_own_tip = machines.claimants.contains(&replica) || peer.windows.len() == 1;
        if let Some(new_claim) = self.find_claim(index, new_tip).filter(|_| is_own_tip) {
            self.claims[new_claim].machines.replacing.insert(replica);
        }
    }

    /// Returns whether another claim of the same peer has expired, and each machine that may have made `claim` has failed.
    pub fn has_failed_claimant(&self, claim: &ClaimRecord) -> bool {
        let peer = &self.peers[claim.peer.0];
        claim.machines.claimants.is_subset(&peer.failed_replicas)
            && (!claim.machines.is_relayed || peer.failed_replicas.len() == peer.windows.len())
            && self.list_peer_claims(claim.peer).any(|other| self.has_expired(other))
    }

    /// Updates the state of each claim after the sync has run for `run_time`. `fresh_from` is the id of the next request.
    ///
    /// Late claims have the same timeouts as others. But one hostile peer could make one after another until any
    /// deadline. So in an old sync, a peer loses those timeouts by a failure of its own: a failed round, or a missed
    /// window once any late claim has failed. A peer that answers in time never does.
    pub(crate) fn stall_claims(&mut self, run_time: Duration, fresh_from: RequestId) {
        let is_old = run_time >= self.policy.get_late_claim_limit();
        let has_failed_late_claim = self.claims.iter().any(|claim| {
            claim.is_late && (self.has_expired(claim) || self.peers[claim.peer.0].wrong_reply.is_some())
        });
        for index in 0..self.claims.len() {
            let claim = &self.claims[index];
            let has_missed_window = || self.list_peer_claims(claim.peer).all(|other| other.is_late);
            let lacks_timeouts = claim.is_late
                && is_old
                && (self.has_failed_claimant(claim) || (has_failed_late_claim && has_missed_window()));
            self.claims[index].state = match (lacks_timeouts || self.has_expired(claim), claim.state) {
                (false, _) => ClaimState::Standing,
                (true, ClaimState::Standing) => ClaimState::Stalled { fresh_from },
                (true, stalled) => stalled,
            };
        }
    }
}
