//! The work that the leader must show to each rival, and the close-race rule.

use std::task::Poll;

use superblock_chain::{BlockReference, Work};
use superblock_proof::{Proof, compute_score};

use super::{
    StoredTipRelation, SyncMachine, UndecidedReason, disputes::compute_work_ratio, peer::PeerState,
    verdict::Verdict,
};

/// The samples that both sides of a close race must pass before it causes "cannot decide".
const CLOSE_RACE_SAMPLE_COUNT: usize = 48;

/// The leader must be shown to have at least `work`, given that `fork_point` is real.
#[derive(Clone, Copy)]
pub(super) struct Requirement {
    /// A header of the leader's own proof.
    pub(super) fork_point: BlockReference,
    pub(super) work: Work,
    /// The highest block known to be in the histories of both the leader and the rival. The fork
    /// point is then common only if the leader's history contains it, which must be shown even if
    /// no sample is needed.
    pub(super) anchor: Option<BlockReference>,
}

/// Returns the work up to which an audit of the sparse span from `start` to `tip_work` vouches.
pub(super) fn compute_sparse_span_work(start: &BlockReference, tip_work: Work) -> Work {
    start.work + (tip_work - start.work).div_ceil(2)
}

impl SyncMachine {
    pub(super) fn find_close_race(
        &self,
        proof: &Proof,
        requirement: &Requirement,
    ) -> Option<UndecidedReason> {
        let (Requirement { fork_point, work, .. }, tip) = (requirement, &proof.tip().header);
        let is_deep = tip.height - fork_point.height > self.consensus.suffix_length();
        (is_deep && compute_work_ratio(fork_point, tip.work, *work) > self.options.close_race_ratio).then(
            || UndecidedReason::CloseRace {
                fork_height: fork_point.height,
                leader_work: tip.work - fork_point.work,
                rival_work: work - fork_point.work,
            },
        )
    }

    /// Returns what the remaining rivals require. Both sides of a close race are sampled first.
    pub(super) fn require_no_close_race(
        &mut self,
        ranking: &[usize],
        proof: &Proof,
    ) -> Verdict<Vec<Requirement>> {
        let mut requirements = Vec::new();
        for rival in self.find_rivals(ranking) {
            let search = self.find_fork_search(ranking[0], rival).filter(|search| search.is_complete());
            let Some(anchor) = search.and_then(|search| search.anchor()) else { return Poll::Pending };
            let fork_point = proof.find_at_or_below(anchor.height).to_reference();
            let requirement =
                Requirement { fork_point, work: self.tips[rival].header.work, anchor: Some(anchor) };
            let is_ancestor = anchor.hash == self.tips[rival].hash;
            if let Some(reason) = self.find_close_race(proof, &requirement).filter(|_| !is_ancestor) {
                let have_passed = [ranking[0], rival].map(|tip| {
                    let tip = &mut self.tips[tip];
                    let count = tip.samples.count_samples_after(anchor.work);
                    tip.require_samples(&anchor, CLOSE_RACE_SAMPLE_COUNT.saturating_sub(count), &mut self.rng)
                });
                return if have_passed == [true; 2] { Poll::Ready(Err(reason)) } else { Poll::Pending };
            }
            requirements.push(requirement);
        }
        Poll::Ready(Ok(requirements))
    }

    /// A silent peer whose proof has verified stays a rival, with its score as its work.
    pub(super) fn list_silent_requirements(
        &self,
        proof: &Proof,
    ) -> Result<Vec<Requirement>, UndecidedReason> {
        let silent_tips = self.list_silent_tips().filter(|tip| self.get_claims(*tip).next().is_none());
        let requirements = silent_tips.filter_map(|tip| self.tips[tip].proof.as_ref()).map(|silent_proof| {
            let fork_point = proof.find_common_header(silent_proof).to_reference();
            let (claimed_work, leader_work) = (silent_proof.tip().header.work, proof.tip().header.work);
            let score = compute_score(
                &self.consensus,
                silent_proof.get_headers_after(fork_point.height),
                claimed_work - fork_point.work,
            );
            let work = fork_point.work + score.get_capped_weight();
            // Otherwise any miner with a private lead of one block could force a refusal.
            let has_common_stable_block =
                fork_point.height >= silent_proof.get_stable_header(&self.consensus).header.height;
            if work > leader_work && !has_common_stable_block {
                return Err(UndecidedReason::SilentHigherClaim { claimed_work, work: leader_work });
            }
            let requirement = Requirement { fork_point, work: work.min(leader_work), anchor: None };
            self.find_close_race(proof, &requirement).map_or(Ok(requirement), Err)
        });
        requirements.collect()
    }

    pub(super) fn list_silent_tips(&self) -> impl Iterator<Item = usize> {
        self.peers
            .iter()
            .filter(|peer| matches!(peer.state, PeerState::Silent(_)))
            .filter_map(|peer| peer.claim)
            .map(|(tip, _)| tip)
    }

    /// Returns what the stored chain requires, and what too few new superblocks require.
    pub(super) fn list_own_requirements(
        &self,
        proof: &Proof,
        relation: Option<StoredTipRelation>,
    ) -> Vec<Requirement> {
        let mut requirements = Vec::new();
        if let (Some(stored), Some(StoredTipRelation::Reorged { common_block })) = (&self.stored, relation) {
            requirements.push(Requirement {
                fork_point: common_block,
                work: stored.shown_work,
                anchor: None,
            });
        }
        let checked_height =
            self.stored.as_ref().map_or(0, |stored| proof.find_common_header(&stored.proof).header.height);
        if let Some(start) =
            proof.find_sparse_span(&self.consensus, checked_height).map(|header| header.to_reference())
        {
            let work = compute_sparse_span_work(&start, proof.tip().header.work);
            requirements.push(Requirement { fork_point: start, work, anchor: None });
        }
        requirements
    }
}
