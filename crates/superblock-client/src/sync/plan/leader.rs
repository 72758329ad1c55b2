//! What to ask of a tip that may win.

use superblock_proof::Proof;
use superblock_verifier::{HEADER_BUDGET, Requirement, TipIndex};

use super::{Halt, Planner, ProofExtent, Step, wait_until};
use crate::sync::{machines::Service, state::Purpose};

/// While few peers have answered, a download starts only if the sync has fewer headers than this, and
/// pauses at half the budget, so that fast liars cannot spend the budget before a slow honest peer is heard.
const EARLY_DOWNLOAD_HEADER_LIMIT: usize = 100;

impl<'a> Planner<'a> {
    /// Once the first claims are in, fetches the heaviest prompt tip's update if a third of them are near it, and waits
    /// for that: the proof makes the search for a fork shorter, and often needless. A lone liar's proof must wait
    /// for its screen.
    pub(super) fn prefetch_proof(&mut self, ranking: &[TipIndex]) -> Step<()> {
        let tip = match self.state.first_download {
            Some(first_id) => self.state.list_requests().find_map(|(id, entry, purpose)| match purpose {
                Purpose::Round { tip, extent: Some(ProofExtent::Prefetch) } => {
                    (id == first_id && !entry.has_datagram_failure && !self.state.is_overdue(entry, purpose))
                        .then_some(tip)
                }
                _ => None,
            }),
            None => ranking
                .iter()
                .copied()
                .find(|tip| self.state.get_service(*tip) == Service::Prompt)
                .filter(|tip| self.is_worth_prefetching(*tip)),
        };
        tip.inspect(|tip| self.get_query(*tip).extent = Some(ProofExtent::Prefetch));
        wait_until(tip.is_none())
    }

    fn is_worth_prefetching(&self, tip: TipIndex) -> bool {
        let (state, evidence) = (self.state, self.evidence);
        let is_imminent = state.now() < state.table.get_retransmission_timeout() && self.is_claim_expected();
        let count_near_claims =
            || evidence.list_valid_claims().filter(|claim| evidence.is_near(tip, claim)).count();
        !is_imminent
            && evidence.get_tip(tip).walk().headers().is_empty()
            && evidence.get_tip(tip).sample_count() == 0
            && state
                .table
                .list_datagram_sources()
                .any(|source| evidence.list_claims(tip).any(|claim| claim.peer.0 == source.peer))
            && !state.list_requests().any(|(.., purpose)| matches!(purpose, Purpose::Round { tip: other, extent: Some(_) } if other == tip))
            && 3 * count_near_claims()
                >= evidence.claims().len().max(state.options.peer_count.min(evidence.peers().len()))
    }

    /// Continues once `leader` has its proof, and has beaten all `lighter` tips but those that have stalled.
    pub(super) fn examine_tip(&mut self, leader: TipIndex, lighter: &[TipIndex]) -> Step<()> {
        let (evidence, tip) = (self.evidence, self.evidence.get_tip(leader));
        evidence.check_floor(leader).map_err(Halt::Refuse)?;
        self.get_query(leader);
        // Each round of a slow claimant takes seconds, so its second one has all that can expose it.
        if self.state.get_service(leader) > Service::Prompt
            && tip.sample_count() > tip.unanswered_points().len()
        {
            self.request_suffix(leader);
            self.require_block(leader, evidence.consensus().get_stable_height(tip.block().height));
        }
        let mut requirements = self.list_rival_requirements(leader, lighter)?;
        let proof = self.request_proof(leader).ok_or(Halt::Pending)?;
        requirements.extend(self.find_stored_requirement(leader)?);
        requirements.extend(evidence.find_sparse_requirement(proof));
        let mut has_passed = tip.unanswered_points().is_empty();
        for requirement in &requirements {
            has_passed &= self.require_audit(leader, proof, requirement).map_err(Halt::Refuse)?;
        }
        wait_until(has_passed)
    }

    /// Requests the last k blocks of `tip`, unless they are known or all its claimants have sent as many
    /// headers already. A peer's further claims thus add no allowance. Returns whether it has.
    pub(super) fn request_suffix(&mut self, tip: TipIndex) -> bool {
        let evidence = self.evidence;
        let mut header_counts =
            evidence.list_claims(tip).map(|claim| evidence.peers()[claim.peer.0].header_count);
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
        let has_started = tip.walk().headers().len() as u64 > evidence.consensus().suffix_length() + 1;
        let header_limit = if has_started { HEADER_BUDGET / 2 } else { EARLY_DOWNLOAD_HEADER_LIMIT };
        let may_download = self.has_heard_each_peer()
            || evidence.list_drawn_peers().filter(|(_, peer)| peer.has_answered()).count()
                >= evidence.policy().peer_count
            || (!self.is_claim_expected() && evidence.count_headers() < header_limit);
        if may_download {
            let query = self.get_query(leader);
            query.extent = tip.proof().is_none().then_some(ProofExtent::Whole);
            query.round.needs_ancestry = needs_ancestry;
        }
        None
    }

    /// A costly close race with the stored chain gets cheaper with the supporter quorum, so more peers are asked.
    fn find_stored_requirement(&mut self, leader: TipIndex) -> Step<Option<Requirement>> {
        let (evidence, requirement) = (self.evidence, self.evidence.find_stored_requirement(leader));
        if requirement.is_some_and(|own| {
            evidence.find_close_race(leader, &own).is_some() && !evidence.is_affordable(leader, &own)
        }) {
            self.widen_sample();
            wait_until(
                self.plan.draw_count == 0 && evidence.list_awaited_machines(Some(leader)).next().is_none(),
            )?;
        }
        Ok(requirement)
    }
}
