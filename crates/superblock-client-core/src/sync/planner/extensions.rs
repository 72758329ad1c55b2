//! Blocks that are mined during an audit. Samples belong to one tip, so following each new tip would repeat the audit.

use std::cmp::Reverse;

use superblock_verifier::{Missing, TipIndex};

use super::Planner;
use crate::sync::{
    dispatch::Service,
    plan::{ProofExtent, has_large_audit, may_extend},
};

impl Planner<'_> {
    /// Removes from `ranking` the extensions of a tip whose audit has begun, and returns them. They inherit that audit.
    pub(super) fn extract_extensions(&mut self, ranking: &mut Vec<TipIndex>) -> Vec<TipIndex> {
        let evidence = self.evidence;
        let Some(base_rank) = self.find_audited_rank(ranking) else { return Vec::new() };
        let base = ranking[base_rank];
        let extensions =
            Vec::from_iter(ranking[..base_rank].iter().copied().filter(|tip| self.is_extension(*tip, base)));
        if extensions.first().is_none_or(|newest| !self.can_replace(base, *newest, ranking)) {
            return Vec::new();
        }
        // The headers of the heaviest contain those of the others, which an empty query merges.
        let mut is_first = true;
        for &index in extensions.iter().filter(|tip| evidence.get_tip(**tip).proof().is_none()) {
            let tip = evidence.get_tip(index);
            let header_count = tip.block().height.abs_diff(evidence.get_tip(base).block().height) + 1;
            let is_requested = tip.walk().headers().is_empty() && std::mem::take(&mut is_first);
            self.get_query(index).extent =
                is_requested.then_some(ProofExtent::Extension(header_count as u16));
        }
        ranking.retain(|tip| !extensions.contains(tip));
        // A sibling with equal work has been orphaned.
        ranking.sort_by_key(|tip| (Reverse(self.get_work(*tip)), *tip != base));
        extensions
    }

    /// A prompt tip that may extend `base` counts as an extension until its last blocks arrive.
    fn is_extension(&self, tip: TipIndex, base: TipIndex) -> bool {
        match self.evidence.get_tip(tip).walk().headers() {
            [] => may_extend(self.evidence, tip, base) && self.get_service(tip) == Service::Prompt,
            _ => self.evidence.is_on_chain(tip, base),
        }
    }

    /// Returns the rank of the tip with the most samples, among those that have some and a prompt claimant on their chain.
    fn find_audited_rank(&self, ranking: &[TipIndex]) -> Option<usize> {
        let tips = ranking.iter().map(|index| (*index, self.evidence.get_tip(*index))).enumerate().rev();
        let audited = tips.filter(|(_, (index, tip))| {
            tip.sample_count() > 0
                && match self.get_service(*index) {
                    Service::Prompt => true,
                    Service::Slow => {
                        has_large_audit(tip)
                            && ranking.iter().any(|other| {
                                self.get_service(*other) == Service::Prompt
                                    && (self.is_extension(*other, *index)
                                        || self.evidence.is_on_chain(*index, *other))
                            })
                    }
                    Service::Stalled => false,
                }
        });
        audited.max_by_key(|(_, (_, tip))| tip.sample_count()).map(|(rank, _)| rank)
    }

    /// Returns false if `base` would be refused, or blocked by one of `ranking`, where its `extension` need not be.
    fn can_replace(&self, base: TipIndex, extension: TipIndex, ranking: &[TipIndex]) -> bool {
        let evidence = self.evidence;
        let has_same_effect = |other: &TipIndex| {
            if self.get_work(*other) > self.get_work(base) {
                return self.get_work(*other) > self.get_work(extension) || self.is_extension(*other, base);
            }
            let requirement = evidence.build_requirement(base, *other);
            evidence.is_settled(base, *other)
                || evidence.find_close_race(base, &requirement).is_some()
                    == evidence.find_close_race(extension, &requirement).is_some()
        };
        ranking.iter().all(has_same_effect)
            && !matches!(
                evidence.check_adoption(base, self.state.get_unix_time()),
                Err(Missing::Eligibility(_) | Missing::KnownTips(_) | Missing::Floor(_))
            )
    }
}
