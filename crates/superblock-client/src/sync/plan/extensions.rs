//! Blocks that are mined during an audit. Samples belong to one tip, so following each new tip would repeat the audit.

use std::cmp::Reverse;

use superblock_verifier::{Missing, TipIndex};

use super::{Planner, ProofExtent};
use crate::sync::machines::Service;

impl Planner<'_> {
    /// Removes from `ranking` the extensions of a tip whose audit has begun, and returns them. They inherit that audit.
    /// A prompt tip that may be one counts as one until its last blocks arrive.
    pub(super) fn extract_extensions(&mut self, ranking: &mut Vec<TipIndex>) -> Vec<TipIndex> {
        let evidence = self.evidence;
        let Some(base_rank) = self.find_audited_rank(ranking) else { return Vec::new() };
        let base = ranking[base_rank];
        let is_extension = |index: &TipIndex| match evidence.get_tip(*index) {
            tip if tip.walk().headers().is_empty() => {
                let heights = evidence.consensus().get_stable_height(tip.block().height)..tip.block().height;
                heights.contains(&evidence.get_tip(base).block().height)
                    && evidence.list_claims(*index).all(|claim| evidence.is_near(base, claim))
                    && self.state.get_service(*index) == Service::Prompt
            }
            _ => evidence.is_on_chain(*index, base),
        };
        let extensions = Vec::from_iter(ranking[..base_rank].iter().copied().filter(is_extension));
        if extensions.first().is_none_or(|newest| !self.can_replace(base, *newest, &ranking[base_rank + 1..]))
        {
            return Vec::new();
        }
        // The last blocks of the heaviest contain those of the others, which an empty query merges.
        let unproven = extensions.iter().filter(|tip| evidence.get_tip(**tip).walk().headers().is_empty());
        for (position, &tip) in unproven.enumerate() {
            self.get_query(tip).extent = (position == 0).then_some(ProofExtent::Suffix);
        }
        ranking.retain(|tip| !extensions.contains(tip));
        // A sibling with equal work has been orphaned.
        ranking.sort_by_key(|tip| (Reverse(self.get_work(*tip)), *tip != base));
        extensions
    }

    /// Returns the rank of the prompt tip with a proof that has the most samples, if any has some.
    fn find_audited_rank(&self, ranking: &[TipIndex]) -> Option<usize> {
        let tips = ranking.iter().map(|index| (*index, self.evidence.get_tip(*index))).enumerate().rev();
        let audited = tips.filter(|(_, (index, tip))| {
            tip.sample_count() > 0
                && tip.proof().is_some()
                && self.state.get_service(*index) == Service::Prompt
        });
        audited.max_by_key(|(_, (_, tip))| tip.sample_count()).map(|(rank, _)| rank)
    }

    /// Returns false if `base` would be refused for a reason that need not apply to its `extension`.
    fn can_replace(&self, base: TipIndex, extension: TipIndex, lighter: &[TipIndex]) -> bool {
        let evidence = self.evidence;
        let is_same_race = |rival: &TipIndex| {
            let requirement = evidence.build_requirement(base, *rival);
            evidence.is_settled(base, *rival)
                || evidence.find_close_race(base, &requirement).is_some()
                    == evidence.find_close_race(extension, &requirement).is_some()
        };
        lighter.iter().all(is_same_race)
            && !matches!(
                evidence.check_adoption(base, self.state.get_unix_time()),
                Err(Missing::Eligibility(_))
            )
    }
}
