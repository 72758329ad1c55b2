//! Whether the nodes report an overload.
//!
//! A *congested* sync repeats single datagrams instead of making full attempts, and keeps to its cheapest plan. That only
//! delays timeouts, so a false report costs time and never selects a tip. See `journal/l1-lasting-collapse.md`.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{Endpoint, PeerIndex, TipIndex};

use super::{plan::may_extend, state::SyncState};

/// A congested sync without a quorum at this time draws the whole sample, because its first peers may be hostile.
const WIDENING_TIME: Duration = Duration::from_secs(18);

impl SyncState {
    fn list_marked_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.table.overload_marks().iter().filter(|(_, has_mark)| **has_mark).map(|(endpoint, _)| *endpoint)
    }

    /// Returns the heaviest tip that has a proof, or a claimant with an overload mark.
    pub(super) fn find_credible_tip(&self) -> Option<TipIndex> {
        let evidence = self.evidence();
        evidence.rank_tips().into_iter().find(|tip| {
            evidence.get_tip(*tip).proof().is_some()
                || evidence
                    .list_claims(*tip)
                    .any(|claim| self.list_marked_machines().any(|endpoint| endpoint.peer == claim.peer.0))
        })
    }

    /// Returns whether all claims of the peer of `endpoint` are on a lighter chain than `tip`.
    pub(super) fn is_on_lighter_chain(&self, endpoint: Endpoint, tip: TipIndex) -> bool {
        let evidence = self.evidence();
        !evidence.list_peer_claims(PeerIndex(endpoint.peer)).any(|claim| {
            evidence.get_tip(claim.tip).block().work >= evidence.get_tip(tip).block().work
                || evidence.is_near(tip, claim)
                || may_extend(evidence, tip, claim.tip)
        })
    }

    /// Returns whether an unrefuted peer on the credible tip's chain has sent an overload mark, and at most two thirds of the
    /// directly asked machines have answered without one. With `supporter_count` none may have, because stallers must time out.
    pub(super) fn has_overload_report(&self) -> bool {
        let (evidence, marks) = (self.evidence(), self.table.overload_marks());
        let unmarked_count = marks.len() - self.list_marked_machines().count();
        if unmarked_count == marks.len() || (unmarked_count > 0 && evidence.policy().allows_overruling()) {
            return false;
        }
        let asked = BTreeSet::from_iter(marks.keys().copied().chain(self.table.list_unanswered_machines()));
        3 * unmarked_count <= 2 * asked.len()
            && self.find_credible_tip().is_some_and(|tip| {
                self.list_marked_machines().any(|endpoint| {
                    evidence.peers()[endpoint.peer].wrong_reply.is_none()
                        && !self.is_on_lighter_chain(endpoint, tip)
                })
            })
    }

    /// Returns whether the sync is congested, and `endpoint` has not answered without an overload mark.
    pub(super) fn is_congested_machine(&self, endpoint: Endpoint) -> bool {
        self.is_congested && self.table.overload_marks().get(&endpoint) != Some(&false)
    }

    /// Returns the time from which lasting losses make the sync draw the whole sample.
    pub(super) fn find_widening_time(&self) -> Option<Duration> {
        (self.is_congested && self.evidence().check_quorum().is_err()).then_some(WIDENING_TIME)
    }
}
