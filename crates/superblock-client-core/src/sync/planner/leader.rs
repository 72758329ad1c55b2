//! What to ask of a tip that may win.

use superblock_proof::Proof;
use superblock_verifier::{HEADER_BUDGET, OPTIONAL_HEADER_LIMIT, Requirement, TipIndex};

use super::{
    Halt, Planner, Step,
    audit::{FIRST_SAMPLE_COUNT, SCREEN_SAMPLE_COUNT},
    wait_until,
};
use crate::sync::{
    dispatch::Service,
    plan::{ProofExtent, has_large_audit},
};

impl<'a> Planner<'a> {
    /// Once the first claims are in, fetches the heaviest prompt tip's update if a third of them are near it, and waits
    /// for that: the proof makes the search for a fork shorter, and often needless. A lone forger's proof must wait
    /// for its screen.
    pub(super) fn prefetch_proof(&mut self, ranking: &[TipIndex]) -> Step<()> {
        let tip = match self.state.first_download {
            Some(first_id) => self.state.list_rounds().find_map(|round| {
                (round.id == first_id && round.extent == Some(ProofExtent::Prefetch) && round.is_timely)
                    .then_some(round.tip)
            }),
            None => ranking
                .iter()
                .copied()
                .find(|tip| self.get_service(*tip) == Service::Prompt)
                .filter(|tip| self.is_worth_prefetching(*tip)),
        };
        // A hedge may have brought the proof.
        let tip = tip.filter(|tip| self.evidence.get_tip(*tip).proof().is_none());
        tip.inspect(|tip| self.get_query(*tip).extent = Some(ProofExtent::Prefetch));
        wait_until(tip.is_none())
    }

    fn is_worth_prefetching(&self, tip: TipIndex) -> bool {
        let (state, evidence) = (self.state, self.evidence);
        let is_imminent = state.is_claim_imminent() && self.is_claim_expected();
        let count_near_claims =
            || evidence.list_valid_claims().filter(|claim| evidence.is_near(tip, claim)).count();
        !is_imminent
            && !self.is_outranked(tip)
            && evidence.get_tip(tip).walk().headers().is_empty()
            && evidence.get_tip(tip).sample_count() == 0
            && state.has_datagram_answer()
            && !state.list_rounds().any(|round| round.tip == tip && round.extent.is_some())
            && 3 * count_near_claims()
                >= evidence.claims().len().max(state.options.peer_count.min(evidence.count_eligible_peers()))
    }

    /// Continues once `leader` has its proof, and has beaten all `lighter` tips but those that have stalled.
    pub(super) fn examine_tip(&mut self, leader: TipIndex, lighter: &[TipIndex]) -> Step<()> {
        let (evidence, tip) = (self.evidence, self.evidence.get_tip(leader));
        evidence.check_floor(leader).map_err(Halt::Refuse)?;
        self.get_query(leader);
        // Each round of a slow claimant takes seconds, so its second one has all that can expose it.
        if self.get_service(leader) > Service::Prompt && tip.sample_count() > tip.unanswered_points().len() {
            if evidence.count_headers() <= HEADER_BUDGET / 3 {
                self.request_suffix(leader);
            }
            self.require_block(leader, evidence.consensus().get_stable_height(tip.block().height));
        }
        self.wait_for_heavier_known_tips(leader)?;
        let (mut requirements, mut is_complete) = self.list_rival_requirements(leader, lighter)?;
        let proof = self.request_proof(leader).ok_or(Halt::Pending)?;
        if let Some(stored) = self.find_stored_requirement(leader)? {
            match self.continue_substitute_audit(leader, stored) {
                Some(has_passed) => is_complete &= has_passed,
                None => requirements.push(stored),
            }
        }
        if let Some(sparse) = evidence.find_sparse_requirement(proof) {
            // A sparse span is almost never honest, and a screen exposes it.
            wait_until(self.require_screen(leader, &sparse.start))?;
            requirements.push(sparse);
        }
        let is_complete = self.add_known_tip_requirements(leader, proof, &mut requirements) && is_complete;
        // Samples against a deeper fork also count against a shallower one, so the rivals of a widened sample come first.
        let is_widening = self.plan.draw_count > 0 || self.is_claim_expected();
        wait_until(
            !is_widening
                || tip.sample_count() > SCREEN_SAMPLE_COUNT + FIRST_SAMPLE_COUNT
                || requirements.is_empty(),
        )?;
        let mut has_passed = is_complete && tip.unanswered_points().is_empty();
        let sample_counts =
            requirements.iter().map(|requirement| evidence.count_missing_samples(leader, requirement));
        let header_count = sample_counts
            .fold(evidence.count_headers() + tip.unanswered_points().len(), usize::saturating_add);
        let allowance = OPTIONAL_HEADER_LIMIT.saturating_sub(header_count);
        for requirement in &requirements {
            has_passed &= self.require_audit(leader, proof, requirement, allowance).map_err(Halt::Refuse)?;
        }
        wait_until(has_passed)
    }

    /// Requests the last k blocks of `tip`, unless they are known or all its claimants have sent as many
    /// headers already. A peer's further claims thus add no allowance. Returns whether it has.
    pub(super) fn request_suffix(&mut self, tip: TipIndex) -> bool {
        let evidence = self.evidence;
        let mut header_counts =
            evidence.list_claims(tip).map(|claim| evidence.nodes()[claim.peer.0].header_count);
        let is_requested = evidence.get_tip(tip).walk().headers().is_empty()
            && header_counts.any(|count| count as u64 <= evidence.consensus().suffix_length());
        if is_requested {
            self.get_query(tip).extent = Some(ProofExtent::Suffix);
        }
        is_requested
    }

    /// Returns the proof of `leader`, once it is also known whether its chain contains the stored tip.
    /// Until then, it requests what is missing.
    fn request_proof(&mut self, leader: TipIndex) -> Option<&'a Proof> {
        let (evidence, tip) = (self.evidence, self.evidence.get_tip(leader));
        let needs_ancestry = evidence.lacks_ancestry(leader);
        if let Some(proof) = tip.proof().filter(|_| !needs_ancestry) {
            return Some(proof);
        }
        let is_screen_open = tip.proof().is_none() && !tip.unanswered_points().is_empty();
        let extent = match self.is_speculative(leader) {
            _ if is_screen_open && self.get_service(leader) == Service::Prompt => None,
            false => Some(ProofExtent::Whole),
            true => self.can_afford_download(leader).then_some(ProofExtent::Prefetch),
        };
        if extent.is_some() {
            let query = self.get_query(leader);
            query.extent = extent.filter(|_| tip.proof().is_none());
            query.round.needs_ancestry = needs_ancestry;
        }
        None
    }

    /// Continues the large audit of a sibling or an ancestor, if that can replace the audit of `leader` against the stored chain.
    /// Samples belong to one tip, and the budget has no room for a second such audit. Returns whether it is complete.
    fn continue_substitute_audit(&mut self, leader: TipIndex, stored: Requirement) -> Option<bool> {
        let evidence = self.evidence;
        if evidence.meets_stored_requirement(leader, stored) {
            return Some(true);
        }
        let is_candidate = |(tip, _): &(TipIndex, _)| {
            has_large_audit(evidence.get_tip(*tip))
                && evidence.get_tip(*tip).sample_count() > evidence.get_tip(leader).sample_count()
                && self.get_service(*tip) < Service::Stalled
        };
        let (tip, requirement) = evidence.list_substitute_audits(leader, stored).find(is_candidate)?;
        let gap = evidence.find_audit_gap(tip, evidence.get_tip(tip).proof()?, &requirement)?;
        Some(self.request_gap(tip, gap))
    }

    /// A costly close race with the stored chain gets cheaper with the supporter quorum, so more peers are asked.
    fn find_stored_requirement(&mut self, leader: TipIndex) -> Step<Option<Requirement>> {
        let (evidence, requirement) = (self.evidence, self.evidence.find_stored_requirement(leader));
        if requirement.is_some_and(|own| {
            evidence.find_close_race(leader, &own).is_some() && !evidence.is_affordable(leader, &own)
        }) {
            self.widen_sample();
            // The expected winner may be a lighter tip, which needs fewer of them.
            self.plan.awaited_machines.extend(evidence.list_awaited_machines(Some(leader)));
            wait_until(
                self.plan.draw_count == 0 && evidence.list_awaited_machines(Some(leader)).next().is_none(),
            )?;
        }
        Ok(requirement)
    }
}
