//! The samples of screens and audits.

use superblock_chain::{BlockReference, Work};
use superblock_proof::{MINIMUM_SAMPLE_COUNT, Proof, compute_score};
use superblock_verifier::{AuditGap, FORK_SAMPLE_COUNT, Requirement, TipIndex, UndecidedReason};

use super::Planner;
use crate::sync::{dispatch::Service, openings::ABRIDGED_SAMPLE_COUNT};

/// The samples after a fork point that a claim answers before anything larger is downloaded for it.
pub(super) const SCREEN_SAMPLE_COUNT: usize = 12;
/// The samples with which a screen starts. They expose most forgers.
pub(super) const FIRST_SAMPLE_COUNT: usize = 4;
/// The further samples of a leader whose superblocks do not beat a rival's.
const LOW_SCORE_SAMPLE_COUNT: usize = 64;
/// The blocks by which an interpolation of work errs, besides a quarter of the distance, if the hash rate swings by a quarter.
const INTERPOLATION_MARGIN: u64 = 128;

impl Planner<'_> {
    /// Returns whether the block of `tip` at `height` has been opened, and otherwise requests it.
    pub(super) fn require_block(&mut self, tip: TipIndex, height: u64) -> bool {
        let is_opened = self.evidence.get_tip(tip).has_opened(height);
        if !is_opened {
            self.get_query(tip).round.heights.insert(height);
        }
        is_opened
    }

    /// Returns whether `tip` has answered `count` samples after `start`, and otherwise requests them.
    pub(super) fn require_samples(&mut self, tip: TipIndex, start: &BlockReference, count: usize) -> bool {
        let missing_count = count.saturating_sub(self.evidence.get_tip(tip).count_samples_after(start));
        // A slow claimant gets spare samples, because one that is missing later would cost it a round.
        let spare_count =
            if missing_count > 0 && self.get_service(tip) > Service::Prompt { count / 4 } else { 0 };
        let mut gap = AuditGap::default();
        self.evidence.require_samples(tip, start, missing_count + spare_count, &mut gap);
        self.request_gap(tip, gap)
    }

    /// Like [`Self::require_samples`] for a screen. Two thirds of its samples suffice, so that a fork point
    /// that moves a little costs no further round.
    pub(super) fn require_screen(&mut self, tip: TipIndex, start: &BlockReference) -> bool {
        let is_sufficient = self.evidence.get_tip(tip).count_samples_after(start) >= FORK_SAMPLE_COUNT;
        self.require_samples(tip, start, if is_sufficient { 0 } else { SCREEN_SAMPLE_COUNT })
    }

    /// Starts the screen of a tip before its fork with a rival of `rival_work` is located. If the rival is honest, a forger has
    /// invented at least its lead.
    pub(super) fn start_screen(&mut self, index: TipIndex, rival_work: Work) {
        let tip = self.evidence.get_tip(index);
        if tip.proof().is_none() && tip.sample_count() == 0 {
            let work = tip.block().work;
            // A slow forger that passes by luck costs a round of several seconds.
            let is_slow = self.get_service(index) > Service::Prompt;
            let count = if is_slow { ABRIDGED_SAMPLE_COUNT } else { FIRST_SAMPLE_COUNT };
            let draws = (rival_work < work).then_some((rival_work.saturating_sub(work - rival_work), count));
            self.request_gap(index, AuditGap { heights: Vec::new(), draws: Vec::from_iter(draws) });
        }
    }

    /// Starts the screen of a slow `rival` before its fork is located. In a close race, it has at least four times
    /// the lead of `leader` after the fork.
    pub(super) fn start_rival_screen(&mut self, rival: TipIndex, leader: TipIndex) {
        let (work, lead) = (self.get_work(rival), self.get_work(leader) - self.get_work(rival));
        if lead > 0 && work > 0 && self.evidence.get_tip(rival).sample_count() == 0 {
            let draws = vec![(work.saturating_sub(lead.saturating_mul(4)), FIRST_SAMPLE_COUNT)];
            self.request_gap(rival, AuditGap { heights: Vec::new(), draws });
        }
    }

    /// Returns whether `leader`, whose proof is `proof`, meets `requirement`, and otherwise requests what it lacks.
    /// A low score adds at most `allowance` samples.
    pub(super) fn require_audit(
        &mut self,
        leader: TipIndex,
        proof: &Proof,
        requirement: &Requirement,
        allowance: usize,
    ) -> Result<bool, UndecidedReason> {
        let (evidence, requirement) = (self.evidence, &self.advance_start(proof, requirement));
        let mut gap = evidence.find_audit_gap(leader, proof, requirement).ok_or_else(|| {
            evidence.find_close_race(leader, requirement).unwrap_or(UndecidedReason::HeaderBudget)
        })?;
        let sample_count = evidence.count_missing_samples(leader, requirement);
        if sample_count > 0 && gap != AuditGap::default() && !self.can_afford_audit(leader, requirement) {
            return Ok(false);
        }
        if !gap.draws.is_empty() && sample_count > 0 && self.has_low_score(proof, requirement) {
            evidence.require_samples(
                leader,
                &requirement.start,
                sample_count.saturating_add(allowance.min(LOW_SCORE_SAMPLE_COUNT)),
                &mut gap,
            );
        }
        gap.draws.extend(self.find_deeper_draw(leader, proof, requirement));
        Ok(self.request_gap(leader, gap))
    }

    /// A peer that keeps claiming older tips would cost the fewest samples of an audit for each. So against its third
    /// and later claims, those samples cover twice the span, and serve the next ones too.
    fn find_deeper_draw(
        &self,
        leader: TipIndex,
        proof: &Proof,
        requirement: &Requirement,
    ) -> Option<(Work, usize)> {
        let (evidence, tip, (rival, _)) = (self.evidence, self.evidence.get_tip(leader), requirement.rival?);
        let start = proof.find_at_or_below(requirement.start.height).to_reference();
        let missing_count = MINIMUM_SAMPLE_COUNT.saturating_sub(tip.count_samples_after(&start));
        let is_repeated =
            evidence.list_claims(rival).all(|claim| evidence.list_peer_claims(claim.peer).count() > 2);
        (is_repeated && missing_count > 0 && proof.compute_fork_level(start.height) > 0).then(|| {
            (start.work.saturating_sub(tip.block().work - start.work), 2 * missing_count + FIRST_SAMPLE_COUNT)
        })
    }

    /// Returns `requirement` with a start just below the last common block, whose work is estimated until it has been
    /// opened. That saves samples without a further round. If the estimate is too high, they do not count and are repeated.
    fn advance_start(&self, proof: &Proof, requirement: &Requirement) -> Requirement {
        let Requirement { mut start, rival, .. } = *requirement;
        if let Some((_, common_height)) = rival
            && let Some(next) = proof.get_headers_after(common_height).first().map(|next| next.header)
            && common_height > start.height
        {
            let mean_work = next.work.saturating_sub(start.work) as f64 / (next.height - start.height) as f64;
            let distance = (common_height - start.height).min(next.height - common_height);
            let margin = distance.min(distance / 4 + INTERPOLATION_MARGIN);
            start.work += ((common_height - start.height - margin) as f64 * mean_work) as Work;
        }
        Requirement { start, ..*requirement }
    }

    /// The comparison at the fork level: returns whether the leader's best argument fails to beat the
    /// rival's. The rival's committed work caps its score, and stands in for one that is unknown.
    fn has_low_score(&self, proof: &Proof, requirement: &Requirement) -> bool {
        let fork_point = proof.find_at_or_below(requirement.start.height).header;
        let compute_capped_score = |proof: &Proof, work: Work| {
            compute_score(self.evidence.consensus(), proof.get_headers_after(fork_point.height), work)
                .get_capped_weight()
        };
        let rival_work = requirement.work.saturating_sub(fork_point.work);
        let rival_proof = requirement.rival.and_then(|(rival, _)| self.evidence.get_tip(rival).proof());
        compute_capped_score(proof, proof.tip().header.work - fork_point.work)
            <= rival_proof.map_or(rival_work, |proof| compute_capped_score(proof, rival_work))
    }
}
