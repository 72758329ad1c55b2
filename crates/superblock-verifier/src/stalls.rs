//! When a claim has stalled, so that supporters can overrule it.

use std::{collections::BTreeSet, time::Duration};

use crate::{ClaimRecord, ClaimState, Evidence, RequestId};

/// The machines of a claimant that have not served a round about its claim.
#[derive(Clone, Debug, Default)]
pub(crate) struct RoundFailures {
    expired_replicas: BTreeSet<usize>,
    /// Those, and the ones that have answered "unknown tip".
    failed_replicas: BTreeSet<usize>,
    /// The number of claims that had arrived before the last such answer.
    lost_claim_count: Option<usize>,
}

impl Evidence {
    /// Returns whether every machine of the claimant has let a round for `claim` time out.
    pub fn has_expired(&self, claim: &ClaimRecord) -> bool {
        claim.failures.expired_replicas.len() == self.peers[claim.peer.0].windows.len()
    }

    pub(crate) fn record_expired_round(&mut self, claim_index: usize, replica: usize) {
        self.claims[claim_index].failures.expired_replicas.insert(replica);
        self.record_failed_round(claim_index, replica);
    }

    /// Records the answer "unknown tip".
    pub(crate) fn record_lost_tip(&mut self, claim_index: usize, replica: usize) {
        self.claims[claim_index].failures.lost_claim_count = Some(self.claims.len());
        self.record_failed_round(claim_index, replica);
    }

    /// In one restart, an honest node can lose every abandoned tip that it has claimed so far. That misses no round.
    fn record_failed_round(&mut self, claim_index: usize, replica: usize) {
        let ClaimRecord { peer, failures, .. } = &mut self.claims[claim_index];
        let peer = &mut self.peers[peer.0];
        failures.failed_replicas.insert(replica);
        peer.has_missed_round |= failures.failed_replicas.len() == peer.windows.len()
            && failures
                .lost_claim_count
                .is_none_or(|count| claim_index >= *peer.lost_claim_count.get_or_insert(count));
    }

    /// Updates the state of each claim after the sync has run for `run_time`. `fresh_from` is the id of the next request.
    ///
    /// Late claims have the same timeouts as others. But one hostile peer could make one after another until any
    /// deadline. So in an old sync, a peer loses those timeouts by a failure of its own: a missed round, or a missed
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
                && (self.peers[claim.peer.0].has_missed_round
                    || (has_failed_late_claim && has_missed_window()));
            self.claims[index].state = match (lacks_timeouts || self.has_expired(claim), claim.state) {
                (false, _) => ClaimState::Standing,
                (true, ClaimState::Standing) => ClaimState::Stalled { fresh_from },
                (true, stalled) => stalled,
            };
        }
    }
}
