//! The audit: uniform samples of a tip's work, until less real work than required is improbable.

use superblock_chain::{BlockReference, Work};
use superblock_proof::{MINIMUM_SAMPLE_COUNT, Proof};

use crate::{
    Evidence, OPTIONAL_HEADER_LIMIT, RememberedAudit, RequestId, StoredTipRelation, TipIndex,
    UndecidedReason, chain::compute_dense_work, compute_work_ratio,
};

/// The fewest samples after the start of a requirement.
pub const FORK_SAMPLE_COUNT: usize = 8;
/// Below this share of the leader's work, a rival's audit is too cheap to remember.
const REMEMBERED_RATIO: f64 = 0.1;

/// A tip must be shown to have at least `work`, given that the blocks up to `start` are real.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Requirement {
    /// The block after which samples are drawn.
    pub start: BlockReference,
    /// The cumulative work.
    pub work: Work,
    /// The tip that requires it, with the highest height known to be in both histories.
    pub rival: Option<(TipIndex, u64)>,
}

/// What a tip lacks to meet a [`Requirement`], besides the answers to the samples already drawn.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct AuditGap {
    /// The heights to open.
    pub heights: Vec<u64>,
    /// The work above which further samples must be drawn, and their number.
    pub draws: Vec<(Work, usize)>,
}

impl Evidence {
    /// Returns what `leader` must show against `rival`.
    pub fn build_requirement(&self, leader: TipIndex, rival: TipIndex) -> Requirement {
        let fork = self.locate_fork(leader, rival);
        Requirement {
            start: fork.start,
            work: self.get_tip(rival).block.work,
            rival: Some((rival, fork.common_height)),
        }
    }

    /// Adds `count` further samples of `tip` after `start` to `gap`, or all blocks after it if those are fewer.
    pub fn require_samples(&self, tip: TipIndex, start: &BlockReference, count: usize, gap: &mut AuditGap) {
        let tip = self.get_tip(tip);
        if count == 0 || start.work >= tip.block.work {
        } else if tip.block.height.saturating_sub(start.height) <= count as u64 {
            gap.heights.extend((start.height..tip.block.height).filter(|height| !tip.has_opened(*height)));
        } else {
            gap.draws.push((start.work, count));
        }
    }

    fn count_unopened_blocks(&self, tip: TipIndex, start: &BlockReference) -> usize {
        let tip = self.get_tip(tip);
        let count =
            tip.block.height + 1 - start.height - tip.opened_blocks.range(start.height..).count() as u64;
        // A forged height can exceed the range of a 32-bit platform.
        usize::try_from(count).unwrap_or(usize::MAX)
    }

    /// Returns the number of samples that the bound still needs.
    ///
    /// The i-th tip gets the share `1 / (i * (i + 1))` of the error probability, and those shares sum to
    /// less than 1. Tips are numbered when they are claimed, before any of their samples is drawn.
    pub fn count_missing_samples(
        &self,
        tip: TipIndex,
        Requirement { start, work, .. }: &Requirement,
    ) -> usize {
        if self.count_unopened_blocks(tip, start) == 0 {
            return 0;
        }
        let ordinal = (tip.0 + 1) as f64;
        let security_bits = f64::from(self.policy.security_bits) + (ordinal * (ordinal + 1.0)).log2();
        self.get_tip(tip).samples.count_missing_samples(start.work, *work, security_bits)
    }

    /// Returns the headers of the sync once `tip` meets the bound of `requirement`.
    pub fn estimate_headers(&self, index: TipIndex, requirement: &Requirement) -> usize {
        let (tip, sample_count) = (self.get_tip(index), self.count_missing_samples(index, requirement));
        let opens_all_blocks = tip.block.height - requirement.start.height <= sample_count as u64;
        let block_count = if opens_all_blocks {
            self.count_unopened_blocks(index, &requirement.start)
        } else {
            sample_count
        };
        (self.count_headers() + tip.unanswered_points.len()).saturating_add(block_count)
    }

    /// Returns whether the bound of `requirement` is met already, or is cheap enough to meet without need.
    pub fn is_affordable(&self, tip: TipIndex, requirement: &Requirement) -> bool {
        self.count_missing_samples(tip, requirement) == 0
            || self.estimate_headers(tip, requirement) <= OPTIONAL_HEADER_LIMIT
    }

    /// Returns what `leader`, whose proof is `proof`, lacks for `requirement`, or `None` if that exceeds the budget.
    pub fn find_audit_gap(
        &self,
        leader: TipIndex,
        proof: &Proof,
        requirement: &Requirement,
    ) -> Option<AuditGap> {
        let (tip, Requirement { start, rival, .. }) = (self.get_tip(leader), requirement);
        let fork_point = proof.find_at_or_below(start.height).to_reference();
        // The proof's fork point is on the rival's chain only if the leader's history contains it.
        let heights = rival.iter().flat_map(|(_, common_height)| [fork_point.height, *common_height]);
        let mut gap = AuditGap { heights: heights.collect(), draws: Vec::new() };
        if proof.compute_fork_level(fork_point.height) > 0 {
            if self.estimate_headers(leader, requirement) > crate::HEADER_BUDGET {
                return None;
            }
            // Opening the block k deep binds the history to the proof's contiguous headers.
            gap.heights.extend([fork_point.height, self.consensus.get_stable_height(tip.block.height)]);
            for (start, minimum_count) in [(&fork_point, MINIMUM_SAMPLE_COUNT), (start, FORK_SAMPLE_COUNT)] {
                self.require_samples(
                    leader,
                    start,
                    minimum_count.saturating_sub(tip.count_samples_after(start)),
                    &mut gap,
                );
            }
            self.require_samples(leader, start, self.count_missing_samples(leader, requirement), &mut gap);
        }
        gap.heights.retain(|height| !tip.has_opened(*height));
        Some(gap)
    }

    /// Returns whether `index` has its proof, meets `requirement`, and has answered every sample ever drawn for it.
    pub(crate) fn meets_requirement(&self, index: TipIndex, requirement: &Requirement) -> bool {
        let tip = self.get_tip(index);
        tip.unanswered_points.is_empty()
            && tip.proof().and_then(|proof| self.find_audit_gap(index, proof, requirement))
                == Some(AuditGap::default())
    }

    /// Returns `leader` or one of its last k blocks, if that tip has passed the audit against `rival`.
    /// Contiguous headers only add real work, so an extension needs no new audit.
    pub fn find_audited_tip(&self, leader: TipIndex, rival: TipIndex) -> Option<TipIndex> {
        let has_headers = !self.get_tip(leader).walk().headers().is_empty();
        let candidates = if has_headers { 0..self.tips.len() } else { leader.0..leader.0 + 1 };
        candidates.map(TipIndex).find(|&index| {
            let tip = self.get_tip(index);
            tip.proof().is_some()
                && self.get_tip(leader).has_recent_block(&self.consensus, &tip.block)
                && tip.contradiction.is_none()
                && tip.block.work >= self.get_tip(rival).block.work
                && Some(self.build_requirement(index, rival)).is_some_and(|requirement| {
                    self.find_close_race(leader, &requirement).is_none()
                        && self.meets_requirement(index, &requirement)
                })
        })
    }

    /// Returns the stored audit if it is for at least the work of `rival`, unless `leader` is known not to extend
    /// the stored tip. It replaces a new audit once the rival has opened its anchor.
    pub fn find_remembered_audit(&self, leader: TipIndex, rival: TipIndex) -> Option<RememberedAudit> {
        self.stored()?
            .audit
            .filter(|audit| self.get_tip(rival).block.work <= audit.work && !self.is_reorg(leader))
    }

    /// Returns the refusal if the fork is deeper than k and the two sides have similar work after it.
    pub fn find_close_race(
        &self,
        leader: TipIndex,
        Requirement { start, work, .. }: &Requirement,
    ) -> Option<UndecidedReason> {
        let leader = self.get_tip(leader).block;
        let is_deep = leader.height - start.height > self.consensus.suffix_length();
        (is_deep && compute_work_ratio(start, leader.work, *work) > self.policy.close_race_ratio).then(|| {
            UndecidedReason::CloseRace {
                fork_height: start.height,
                leader_work: leader.work - start.work,
                rival_work: work - start.work,
            }
        })
    }

    /// A stored chain that `leader` does not extend is a rival, up to the start of any sparse span. If it is
    /// a costly close race, and the leader has the supporter quorum, the audit stops at that ratio.
    pub fn find_stored_requirement(&self, leader: TipIndex) -> Option<Requirement> {
        let StoredTipRelation::Reorged { common_block: start } = self.find_stored_tip_relation(leader)?
        else {
            return None;
        };
        let (stored, leader_work) = (self.stored()?, self.get_tip(leader).block.work);
        let work = stored.shown_work.min(compute_dense_work(&self.consensus, &stored.proof));
        let mut requirement = Requirement { start, work, rival: None };
        // This overrules no claim, so it also applies without `supporter_count`.
        let has_quorum = if self.policy.allows_overruling() {
            self.count_support(leader, &[], RequestId::default()).is_quorum(&self.policy)
        } else {
            self.count_near_support(leader).is_minimum_quorum()
        };
        if self.find_close_race(leader, &requirement).is_some()
            && !self.is_affordable(leader, &requirement)
            && has_quorum
        {
            requirement.work =
                start.work + ((leader_work - start.work) as f64 * self.policy.close_race_ratio) as Work;
        }
        Some(requirement)
    }

    /// Returns each tip whose audit can show that `leader` meets `requirement`, the one of the stored chain, with the requirement
    /// that it must meet for that. It is `leader`, or has a common block with it among the last k of both. The headers after that
    /// block are contiguous, so the real work of the two tips differs exactly as their committed work does.
    pub fn list_substitute_audits(
        &self,
        leader: TipIndex,
        requirement: Requirement,
    ) -> impl Iterator<Item = (TipIndex, Requirement)> {
        let (leader_tip, relation) = (self.get_tip(leader), self.find_stored_tip_relation(leader));
        let lead = leader_tip.block.work.saturating_sub(requirement.work);
        (0..self.tips.len()).map(TipIndex).filter_map(move |index| {
            let tip = self.get_tip(index);
            let is_recent_in_both =
                |block| [tip, leader_tip].iter().all(|side| side.has_recent_block(&self.consensus, &block));
            let is_substitute = tip.contradiction.is_none()
                && self.find_stored_tip_relation(index) == relation
                && tip.walk().headers().iter().any(|header| is_recent_in_both(header.to_reference()));
            let work = tip.block.work.saturating_sub(lead);
            is_substitute.then_some((index, Requirement { work, ..requirement }))
        })
    }

    /// Returns whether [any audit](Self::list_substitute_audits) shows that `leader` meets `requirement`, the one of the stored chain.
    pub fn meets_stored_requirement(&self, leader: TipIndex, requirement: Requirement) -> bool {
        self.list_substitute_audits(leader, requirement)
            .any(|(tip, requirement)| self.meets_requirement(tip, &requirement))
    }

    /// New headers with too few superblocks for their committed work must show half of that work.
    pub fn find_sparse_requirement(&self, proof: &Proof) -> Option<Requirement> {
        let checked_height =
            self.stored().map_or(0, |stored| proof.find_common_header(&stored.proof).header.height);
        let start = proof.find_sparse_span(&self.consensus, checked_height)?.to_reference();
        Some(Requirement {
            start,
            work: start.work + (proof.tip().header.work - start.work).div_ceil(2),
            rival: None,
        })
    }

    /// Returns the most work, from that of `requirement` on, that the samples of `tip` show after its start.
    fn compute_sampled_work(&self, tip: TipIndex, mut requirement: Requirement) -> Work {
        let lead = self.get_tip(tip).block.work - requirement.work;
        for shift in 1..=16 {
            let candidate = Requirement { work: requirement.work + (lead >> shift), ..requirement };
            if self.count_missing_samples(tip, &candidate) == 0 {
                requirement = candidate;
            }
        }
        requirement.work
    }

    /// Returns the most work that the samples show after the fork point of the costliest of `audits`, each of which
    /// is an audited tip and its rival.
    pub(crate) fn summarize_audits(&self, audits: &[(TipIndex, TipIndex)]) -> Option<RememberedAudit> {
        let compute_ratio = |(tip, requirement): &(TipIndex, Requirement)| {
            compute_work_ratio(&requirement.start, self.get_tip(*tip).block.work, requirement.work)
        };
        let (tip, shown) = (audits.iter().map(|&(tip, rival)| (tip, self.build_requirement(tip, rival))))
            .filter(|audit| {
                self.count_missing_samples(audit.0, &audit.1) == 0 && compute_ratio(audit) > REMEMBERED_RATIO
            })
            .max_by(|first, second| compute_ratio(first).total_cmp(&compute_ratio(second)))?;
        Some(RememberedAudit { anchor: shown.start, work: self.compute_sampled_work(tip, shown) })
    }
}
