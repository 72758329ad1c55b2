//! Whether the nodes report an overload.
//!
//! A *congested* sync repeats single datagrams instead of making full attempts, and keeps to its cheapest plan. That only
//! delays timeouts, so a false report costs time and never selects a tip.
//! See `journal/bugs/l1-lasting-collapse.md`.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{Endpoint, PeerIndex, TipIndex, UndecidedReason};

use super::{
    Transport,
    plan::may_extend,
    state::{Purpose, SyncState},
};

/// A congested sync without a quorum at this time draws the whole sample, because its first peers may be hostile.
const WIDENING_TIME: Duration = Duration::from_secs(18);
/// A sync with [connect losses](SyncState::has_connect_losses) makes no further connect until it has this age.
pub(super) const CONNECT_INTERVAL: Duration = Duration::from_secs(10);

impl SyncState {
    /// With `supporter_count`, the mark of a machine that has failed the stall check does not count, because it must time out.
    fn list_marked_machines(&self) -> impl Iterator<Item = Endpoint> {
        self.table
            .list_answering_machines()
            .filter(|endpoint| !self.needs_timeout(*endpoint))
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
    /// directly asked peers have answered without one.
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
            && self.find_credible_tip().is_some_and(|tip| {
                self.list_marked_machines().any(|endpoint| {
                    evidence.peers()[endpoint.peer].wrong_reply.is_none()
                        && !self.is_on_lighter_chain(endpoint, tip)
                })
            })
    }

    /// Returns whether the sync is congested, and `endpoint` has shown no spare capacity.
    pub(super) fn is_congested_machine(&self, endpoint: Endpoint) -> bool {
        self.is_congested && !self.table.has_spare_capacity(endpoint) && !self.needs_timeout(endpoint)
    }

    /// Returns whether `peer` has failed the stall check, and has answered no round since.
    pub(super) fn has_failed_stall_check(&self, peer: usize) -> bool {
        self.stall_times.get(&peer).is_some_and(|time| {
            self.list_machines(PeerIndex(peer)).all(|endpoint| self.get_machine(endpoint).answered_at < *time)
        })
    }

    fn needs_timeout(&self, endpoint: Endpoint) -> bool {
        self.evidence().policy().allows_overruling() && self.has_failed_stall_check(endpoint.peer)
    }

    /// Returns the heaviest tip of a congested sync if it has an unanswered round, with the rival that it holds up.
    pub(super) fn find_unserved_tip(&self) -> Option<(TipIndex, TipIndex)> {
        let (evidence, ranking) = (self.evidence(), self.evidence().rank_tips());
        let leader = *ranking.first().filter(|_| self.is_congested)?;
        self.list_requests()
            .find(|(.., purpose)| matches!(purpose, Purpose::Round { tip, .. } if *tip == leader))?;
        let rival = ranking[1..].iter().find(|tip| {
            evidence.list_claims(**tip).any(|claim| {
                self.list_machines(claim.peer).any(|endpoint| {
                    !self.is_congested_machine(endpoint) || self.is_on_lighter_chain(endpoint, leader)
                })
            })
        })?;
        Some((leader, *rival))
    }

    /// Returns the refusal for that tip. Without a full attempt, the plan never finds it slow.
    pub(super) fn explain_unserved_tip(&self) -> Option<UndecidedReason> {
        let (evidence, (leader, rival)) = (self.evidence(), self.find_unserved_tip()?);
        Some(UndecidedReason::SilentHigherClaim {
            claimed_work: evidence.get_tip(leader).block().work,
            work: evidence.get_tip(rival).block().work,
            peers: evidence.list_claimants(&[leader]).iter().map(|peer| peer.0).collect(),
        })
    }

    /// Returns the number of chunks and whole answers that rounds have had.
    pub(super) fn count_data_replies(&self) -> usize {
        let round_counts = self.machines.values().map(|machine| machine.answered_rounds.len());
        self.table.round_chunk_count() + round_counts.sum::<usize>()
    }

    /// Returns whether a sync without UDP, which gets no mark, has lost packets of most of its connects. A sync that asks all
    /// peers directly has made its connects by then, and the delays of a proxy show no loss.
    pub(super) fn has_connect_losses(&self) -> bool {
        self.options.transport == Transport::Streams
            && self.options.direct_peer_count < self.options.peer_count
            && !self.has_datagram_answer()
            && self.table.has_connect_losses()
    }

    /// Returns the time until which such a sync holds back its next connect.
    pub(super) fn find_next_connect_time(&self) -> Option<Duration> {
        Some(CONNECT_INTERVAL).filter(|time| self.has_connect_losses() && *time > self.now())
    }

    /// Returns the time from which lasting losses make the sync draw the whole sample.
    pub(super) fn find_widening_time(&self) -> Option<Duration> {
        (self.is_congested && self.evidence().check_quorum().is_err()).then_some(WIDENING_TIME)
    }
}
