//! The headers that a tip may cost before it is known to be needed. The other half of the budget is reserved, so that
//! fast forgers cannot spend it before a slow honest peer is heard, or has sent its proof.

use std::collections::BTreeSet;

use superblock_verifier::{HEADER_BUDGET, Requirement, TipIndex};

use super::Planner;
use crate::sync::{
    dispatch::Service,
    plan::{LARGE_SAMPLE_COUNT, ProofExtent, count_usual_headers, has_large_audit},
};

const SPECULATIVE_HEADER_LIMIT: usize = HEADER_BUDGET / 2;
const PROBABLE_WINNER_SAMPLE_COUNT: usize = 16;

impl Planner<'_> {
    fn has_heard_enough_peers(&self) -> bool {
        let answer_count = self.evidence.list_drawn_peers().filter(|(_, peer)| peer.has_answered()).count();
        answer_count >= self.evidence.policy().peer_count || self.has_heard_each_peer()
    }

    pub(super) fn is_speculative(&self, tip: TipIndex) -> bool {
        !self.has_heard_enough_peers() || self.is_outranked(tip)
    }

    /// Returns whether a heavier, slow tip stands that `tip` has too few claimants to overrule.
    pub(super) fn is_outranked(&self, tip: TipIndex) -> bool {
        let evidence = self.evidence;
        let is_preferred = |other: &TipIndex| {
            self.get_work(*other) > self.get_work(tip)
                && !evidence.is_recent_ancestor(tip, *other)
                && self.get_service(*other) == Service::Slow
        };
        let count_near_claims =
            || evidence.list_valid_claims().filter(|claim| evidence.is_near(tip, claim)).count();
        self.ranking.iter().any(is_preferred) && count_near_claims() < evidence.policy().supporter_count
    }

    /// Returns whether the rest of the header budget is kept for one of the `heavier` tips, which is slow but has answered more
    /// samples than most forgers do. `lighter` is then examined only as its rival, unless most peers claim it: a refusal
    /// names the peers that have held that tip up.
    pub(super) fn is_budget_reserved(&self, heavier: &[TipIndex], lighter: TipIndex) -> bool {
        let is_probable_winner = |index: &TipIndex| {
            let tip = self.evidence.get_tip(*index);
            self.get_service(*index) == Service::Slow
                && tip.sample_count() >= PROBABLE_WINNER_SAMPLE_COUNT + tip.unanswered_points().len()
        };
        let open_counts =
            self.ranking.iter().map(|tip| self.evidence.get_tip(*tip).unanswered_points().len());
        heavier.iter().any(is_probable_winner)
            && self.evidence.count_headers() + open_counts.sum::<usize>() > HEADER_BUDGET / 5
            && self.find_common_tip() != Some(lighter)
    }

    /// Returns whether a speculative `tip` may download a proof of usual length, besides those that are requested.
    pub(super) fn can_afford_download(&self, tip: TipIndex) -> bool {
        let evidence = self.evidence;
        let downloads = self.state.list_rounds().filter(|round| round.extent >= Some(ProofExtent::Prefetch));
        let requested_tips = downloads.map(|round| round.tip);
        let tips = BTreeSet::from_iter(requested_tips.chain([tip]));
        let header_count: usize = tips.into_iter().map(|tip| count_usual_headers(evidence, tip)).sum();
        evidence.get_tip(tip).proof().is_some()
            || (!self.is_claim_expected()
                && !self.is_outranked(tip)
                && count_usual_headers(evidence, tip) > 0
                && evidence.count_headers() + header_count <= SPECULATIVE_HEADER_LIMIT)
    }

    /// Returns whether the samples for `requirement` may be drawn now.
    pub(super) fn can_afford_audit(&self, tip: TipIndex, requirement: &Requirement) -> bool {
        let is_large = self.evidence.count_missing_samples(tip, requirement) > LARGE_SAMPLE_COUNT;
        let is_audited = |other: &TipIndex| {
            self.get_work(*other) > self.get_work(tip)
                && has_large_audit(self.evidence.get_tip(*other))
                // The rounds about a tip without a query are not repeated, and never time out.
                && self.plan.queries.contains_key(other)
                && self.get_service(*other) == Service::Slow
        };
        (self.evidence.estimate_headers(tip, requirement) <= SPECULATIVE_HEADER_LIMIT
            || !self.is_speculative(tip))
            && !(is_large && self.ranking.iter().any(is_audited))
    }
}
