//! The audit: uniform samples of the leader's work, until less real work than required is improbable.

use std::cmp::Reverse;

use superblock_chain::{BlockReference, Work};
use superblock_proof::{MINIMUM_SAMPLE_COUNT, Proof, compute_score};

use crate::{
    HEADER_BUDGET, RememberedAudit, Service, TipIndex, UndecidedReason, dispute::NEGLIGIBLE_RATIO,
    fork::compute_work_ratio, rule::Rule,
};

/// The samples after a fork point that a claim answers before anything larger is downloaded for it.
pub(crate) const SCREEN_SAMPLE_COUNT: usize = 12;
/// The further samples of a leader whose superblocks do not beat a rival's.
const LOW_SCORE_SAMPLE_COUNT: usize = 64;
/// Samples that the rule can do without are drawn only while the sync stays within this many headers.
const OPTIONAL_HEADER_LIMIT: usize = 580;

/// The leader must be shown to have at least `work`, given that the blocks up to `start` are real.
#[derive(Clone, Copy)]
pub(crate) struct Requirement {
    pub(crate) start: BlockReference,
    pub(crate) work: Work,
    /// The claim that requires it, with the highest height known to be in both histories.
    pub(crate) rival: Option<(TipIndex, u64)>,
}

impl Rule<'_> {
    /// Returns whether the block of `tip` at `height` has been opened, and otherwise requests it.
    pub(crate) fn require_block(&mut self, tip: TipIndex, height: u64) -> bool {
        let is_opened = self.evidence.get_tip(tip).opened_blocks.contains_key(&height);
        if !is_opened {
            self.needs.get_query(tip).heights.insert(height);
        }
        is_opened
    }

    /// Returns whether `tip` has answered `count` samples after `start`, and otherwise requests them.
    pub(crate) fn require_samples(&mut self, tip: TipIndex, start: &BlockReference, count: usize) -> bool {
        let drawn_count = self.evidence.get_tip(tip).samples.count_samples_after(start.work);
        // A slow claimant gets spare samples, because one that is missing later would cost it a round.
        let spare_count =
            if drawn_count < count && self.get_service(tip) > Service::Prompt { count / 4 } else { 0 };
        self.require_more_samples(tip, start, count.saturating_sub(drawn_count) + spare_count)
    }

    /// Like [`Self::require_samples`] for a screen. Two thirds of its samples suffice, so that a fork point
    /// that moves a little costs no further round.
    pub(crate) fn require_screen(&mut self, tip: TipIndex, start: &BlockReference) -> bool {
        let is_sufficient =
            3 * self.evidence.get_tip(tip).samples.count_samples_after(start.work) >= 2 * SCREEN_SAMPLE_COUNT;
        self.require_samples(tip, start, if is_sufficient { 0 } else { SCREEN_SAMPLE_COUNT })
    }

    /// Requests `count` new samples after `start`, or all blocks after it if those are fewer. Returns
    /// whether that takes nothing, and every sample that was ever drawn for the tip has been answered.
    fn require_more_samples(&mut self, index: TipIndex, start: &BlockReference, count: usize) -> bool {
        let tip = self.evidence.get_tip(index);
        let query = self.needs.get_query(index);
        let is_complete = if count == 0 || start.work >= tip.block.work {
            true
        } else if tip.block.height.saturating_sub(start.height) <= count as u64 {
            (start.height..tip.block.height).filter(|height| !self.require_block(index, *height)).count() == 0
        } else {
            // Samples of a longer span also serve the shorter ones, so the longest is drawn first.
            query.draw = query
                .draw
                .into_iter()
                .chain([(start.work, count)])
                .min_by_key(|(work, count)| (*work, Reverse(*count)));
            false
        };
        is_complete && tip.unanswered_points.is_empty()
    }

    /// The i-th tip gets the share `1 / (i * (i + 1))` of the error probability, and those shares sum
    /// to less than 1. Tips are numbered when they are claimed, before any of their samples is drawn.
    fn compute_security_bits(&self, tip: TipIndex) -> f64 {
        let ordinal = (tip.0 + 1) as f64;
        f64::from(self.policy.security_bits) + (ordinal * (ordinal + 1.0)).log2()
    }

    fn count_unopened_blocks(&self, tip: TipIndex, start: &BlockReference) -> usize {
        let tip = self.evidence.get_tip(tip);
        (tip.block.height + 1 - start.height) as usize - tip.opened_blocks.range(start.height..).count()
    }

    fn count_missing_samples(&self, tip: TipIndex, Requirement { start, work, .. }: &Requirement) -> usize {
        if self.count_unopened_blocks(tip, start) == 0 {
            return 0;
        }
        self.evidence.get_tip(tip).samples.count_missing_samples(
            start.work,
            *work,
            self.compute_security_bits(tip),
        )
    }

    /// Returns the headers of the sync once `requirement` is met.
    fn estimate_headers(&self, index: TipIndex, requirement: &Requirement) -> usize {
        let (tip, height) = (self.evidence.get_tip(index), requirement.start.height);
        let unopened_count = self.count_unopened_blocks(index, &requirement.start);
        let sample_count = self.count_missing_samples(index, requirement);
        let block_count =
            if tip.block.height - height <= sample_count as u64 { unopened_count } else { sample_count };
        self.evidence.count_headers() + tip.unanswered_points.len() + block_count
    }

    /// Returns whether `requirement` is met already, or is cheap enough to meet without need.
    pub(crate) fn is_affordable(&self, tip: TipIndex, requirement: &Requirement) -> bool {
        self.count_missing_samples(tip, requirement) == 0
            || self.estimate_headers(tip, requirement) <= OPTIONAL_HEADER_LIMIT
    }

    /// Returns whether `leader`, whose proof is `proof`, meets `requirement`, and otherwise requests what it owes.
    pub(crate) fn require_audit(
        &mut self,
        leader: TipIndex,
        proof: &Proof,
        requirement: &Requirement,
    ) -> Result<bool, UndecidedReason> {
        let Requirement { start, rival, .. } = requirement;
        let (tip, fork_point) =
            (proof.tip().to_reference(), proof.find_at_or_below(start.height).to_reference());
        let is_exact = proof.compute_fork_level(fork_point.height) == 0;
        // The proof's fork point is on the rival's chain only if the leader's history contains it.
        let is_anchored = match rival {
            Some((_, common_height)) => {
                self.require_block(leader, fork_point.height) & self.require_block(leader, *common_height)
            }
            None => is_exact || self.require_block(leader, fork_point.height),
        };
        if is_exact {
            return Ok(is_anchored);
        }
        let header_count = self.estimate_headers(leader, requirement);
        if header_count > HEADER_BUDGET {
            return Err(self.find_close_race(tip, requirement).unwrap_or(UndecidedReason::HeaderBudget));
        }
        let mut sample_count = self.count_missing_samples(leader, requirement);
        if sample_count > 0 && self.has_low_score(proof, &fork_point, requirement) {
            let extra_count = LOW_SCORE_SAMPLE_COUNT.min(OPTIONAL_HEADER_LIMIT.saturating_sub(header_count));
            sample_count = sample_count.saturating_add(extra_count);
        }
        // Opening the block k deep binds the history to the proof's contiguous headers.
        let is_bound = self.require_block(leader, self.evidence.consensus.get_stable_height(tip.height));
        let has_passed = self.require_samples(leader, &fork_point, MINIMUM_SAMPLE_COUNT)
            & self.require_screen(leader, start)
            & self.require_more_samples(leader, start, sample_count);
        Ok(is_anchored && is_bound && has_passed)
    }

    /// The comparison at the fork level: returns whether the leader's best argument fails to beat the
    /// rival's. The rival's committed work caps its score, and stands in for one that is unknown.
    fn has_low_score(&self, proof: &Proof, fork_point: &BlockReference, requirement: &Requirement) -> bool {
        let compute_capped_score = |proof: &Proof, work: Work| {
            let headers = proof.get_headers_after(fork_point.height);
            compute_score(&self.evidence.consensus, headers, work).get_capped_weight()
        };
        let rival_work = requirement.work.saturating_sub(fork_point.work);
        let rival_proof = requirement.rival.and_then(|(rival, _)| self.evidence.get_tip(rival).proof());
        compute_capped_score(proof, proof.tip().header.work - fork_point.work)
            <= rival_proof.map_or(rival_work, |proof| compute_capped_score(proof, rival_work))
    }

    /// Returns the most work that the samples show after the start of the costliest requirement.
    pub(crate) fn summarize_audit(
        &self,
        leader: TipIndex,
        requirements: &[Requirement],
    ) -> Option<RememberedAudit> {
        let tip_work = self.evidence.get_tip(leader).block.work;
        let compute_ratio =
            |requirement: &Requirement| compute_work_ratio(&requirement.start, tip_work, requirement.work);
        let is_shown = |requirement: &Requirement| self.count_missing_samples(leader, requirement) == 0;
        let mut shown = *requirements
            .iter()
            .filter(|requirement| requirement.rival.is_some() && is_shown(requirement))
            .filter(|requirement| compute_ratio(requirement) > NEGLIGIBLE_RATIO)
            .max_by(|first, second| compute_ratio(first).total_cmp(&compute_ratio(second)))?;
        let lead = tip_work - shown.work;
        for shift in 1..=16 {
            let candidate = Requirement { work: shown.work + (lead >> shift), ..shown };
            shown = if is_shown(&candidate) { candidate } else { shown };
        }
        Some(RememberedAudit { anchor: shown.start, work: shown.work })
    }
}
