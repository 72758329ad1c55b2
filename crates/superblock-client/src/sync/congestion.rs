//! Whether the nodes report an overload.
//!
//! A *congested* sync repeats single datagrams instead of making full attempts, and keeps to its cheapest plan. That only
//! delays timeouts, so a false report costs time and never selects a tip. See `journal/l1-lasting-collapse.md`.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{Endpoint, PeerIndex, TipIndex, UndecidedReason};

use super::{
    plan::may_extend,
    state::{Purpose, SyncState},
};

/// A congested sync without a quorum at this time draws the whole sample, because its first peers may be hostile.
const WIDENING_TIME: Duration = Duration::from_secs(18);

impl SyncState {
    fn list_marked_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.table
            .list_answering_machines()
            .filter(|endpoint| self.table.get_overload_mark(*endpoint) == Some(true))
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
    /// directly asked peers have answered without one. With `supporter_count`
    /// none may have, because stallers must time out.
    pub(super) fn has_overload_report(&self) -> bool {
        let (evidence, marked) =
            (self.evidence(), BTreeSet::from_iter(self.list_marked_machines().map(|endpoint| endpoint.peer)));
        if marked.is_empty() {
            return false;
        }
        let machines = BTreeSet::from_iter(
            self.table.list_answering_machines().chain(self.table.list_unanswered_machines()),
        );
        let unmarked =
            machines.iter().filter(|endpoint| self.table.get_overload_mark(**endpoint) == Some(false));
        let unmarked_count = BTreeSet::from_iter(unmarked.map(|endpoint| endpoint.peer)).len();
        let asked_count = BTreeSet::from_iter(machines.iter().map(|endpoint| endpoint.peer)).len();
        3 * unmarked_count <= 2 * asked_count
            && (unmarked_count == 0 || !evidence.policy().allows_overruling())
            && self.find_credible_tip().is_some_and(|tip| {
                self.list_marked_machines().any(|endpoint| {
                    evidence.peers()[endpoint.peer].wrong_reply.is_none()
                        && !self.is_on_lighter_chain(endpoint, tip)
                })
            })
    }

    /// Returns whether the sync is congested, and `endpoint` has shown no spare capacity.
    pub(super) fn is_congested_machine(&self, endpoint: Endpoint) -> bool {
        self.is_congested && !self.table.has_spare_capacity(endpoint)
    }

    /// Returns the refusal of a congested sync whose heaviest tip has left a round unanswered for a whole timeout, and holds up
    /// another chain. Without a full attempt, the plan never finds that tip slow.
    pub(super) fn explain_unserved_tip(&self) -> Option<UndecidedReason> {
        let (evidence, ranking) = (self.evidence(), self.evidence().rank_tips());
        let leader = *ranking.first().filter(|_| self.is_congested)?;
        self.list_requests().find(|(_, entry, purpose)| {
            matches!(purpose, Purpose::Round { tip, .. } if *tip == leader)
                && entry.is_sent()
                && self.now().saturating_sub(entry.pending_since) >= evidence.policy().request_timeout
        })?;
        let rival = ranking[1..].iter().find(|tip| {
            evidence.list_claims(**tip).any(|claim| {
                self.list_machines(claim.peer).any(|endpoint| {
                    !self.is_congested_machine(endpoint) || self.is_on_lighter_chain(endpoint, leader)
                })
            })
        })?;
        Some(UndecidedReason::SilentHigherClaim {
            claimed_work: evidence.get_tip(leader).block().work,
            work: evidence.get_tip(*rival).block().work,
            peers: evidence.list_claimants(&[leader]).iter().map(|peer| peer.0).collect(),
        })
    }

    /// Returns the time from which lasting losses make the sync draw the whole sample.
    pub(super) fn find_widening_time(&self) -> Option<Duration> {
        (self.is_congested && self.evidence().check_quorum().is_err()).then_some(WIDENING_TIME)
    }
}
