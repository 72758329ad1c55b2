//! What the planner asks of the dispatcher, and the facts about tips on which both decide.

use std::time::Duration;

use litemap::LiteMap;
use superblock_chain::Work;
use superblock_verifier::{
    AdvisoryGap, Endpoint, Evidence, FORK_SAMPLE_COUNT, PeerIndex, RequestId, Round, Tip, TipIndex,
    UndecidedReason, VerifiedChain,
};

/// A sync avoids a second audit with more samples than this.
pub(super) const LARGE_SAMPLE_COUNT: usize = 128;

/// A part of a tip's proof, by ascending size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ProofExtent {
    /// A few headers, which expose most impostors.
    Trial,
    /// This many headers, which reach down to another claimed tip.
    Extension(u16),
    /// The headers down to the block k deep.
    Suffix,
    /// A proof of usual length, before it is known to be needed.
    Prefetch,
    Whole,
}

/// What is needed about one tip, besides its unanswered samples.
#[derive(Debug, Default)]
pub(super) struct Query {
    pub(super) round: Round,
    pub(super) extent: Option<ProofExtent>,
    /// The work above which samples are to be drawn, and their number.
    pub(super) draw: Option<(Work, usize)>,
}

/// What is needed of the undrawn machines.
#[derive(Debug, Default)]
pub(super) struct AdvisoryPlan {
    pub(super) gaps: Vec<(Endpoint, AdvisoryGap)>,
    pub(super) queries: LiteMap<TipIndex, Query>,
    /// The heavier tips that have passed their screens, unless they are at most k blocks on top of the winner.
    pub(super) costly_tips: Vec<TipIndex>,
    /// A heavier tip that has shown its real work.
    pub(super) promoted_tip: Option<TipIndex>,
}

#[derive(Debug, Default)]
pub(super) struct Plan {
    /// Set once the sync is over.
    pub(super) result: Option<Result<VerifiedChain, UndecidedReason>>,
    pub(super) queries: LiteMap<TipIndex, Query>,
    pub(super) advisory: AdvisoryPlan,
    /// The machines whose first claims are needed.
    pub(super) awaited_machines: Vec<Endpoint>,
    /// The peers whose answers to a request from `fresh_from` on are needed.
    pub(super) refreshed_peers: Vec<PeerIndex>,
    pub(super) fresh_from: RequestId,
    /// Those of them that have named known tips. A relayed claim has none, so it cannot replace their own answers.
    pub(super) known_tip_peers: Vec<PeerIndex>,
    /// Whether a newer or a missing attestation could permit an adoption.
    pub(super) needs_attestations: bool,
    pub(super) draw_count: usize,
    /// The rivals whose close races are being checked with new claims, each with its first such request.
    pub(super) race_checks: LiteMap<TipIndex, RequestId>,
    /// The refusal for the slow claims that hold up a tip.
    pub(super) blocker: Option<UndecidedReason>,
}

impl Plan {
    pub(super) fn explain_deadline(&self, evidence: &Evidence, elapsed: Duration) -> UndecidedReason {
        let has_waited = elapsed >= evidence.policy().claim_timeout;
        match (self.blocker.clone(), evidence.check_quorum()) {
            (Some(reason), _) => reason,
            _ if has_waited && evidence.rank_tips().is_empty() => explain_lack_of_tips(evidence),
            (_, Err(reason)) if has_waited => reason,
            _ => UndecidedReason::Deadline,
        }
    }
}

pub(super) fn explain_lack_of_tips(evidence: &Evidence) -> UndecidedReason {
    UndecidedReason::NoVerifiableProof {
        tried_count: evidence.list_drawn_peers().filter(|(_, peer)| peer.is_asked).count(),
    }
}

/// Returns whether `tip` has answered all its samples, and at least those of one screen.
pub(super) fn has_passed_screen(tip: &Tip) -> bool {
    tip.sample_count() >= FORK_SAMPLE_COUNT && tip.unanswered_points().is_empty()
}

/// Returns whether `tip` has too many samples to repeat them for an extension, whose claimants therefore serve it too.
pub(super) fn has_large_audit(tip: &Tip) -> bool {
    tip.proof().is_some() && tip.sample_count() > LARGE_SAMPLE_COUNT
}

/// Returns whether the heights and the work of the two tips suggest that `tip` extends `base` by at most k blocks.
pub(super) fn may_extend(evidence: &Evidence, tip: TipIndex, base: TipIndex) -> bool {
    let (consensus, tip, base) =
        (evidence.consensus(), evidence.get_tip(tip).header(), evidence.get_tip(base).header());
    (consensus.get_stable_height(tip.height)..tip.height).contains(&base.height)
        && tip.work.saturating_sub(base.work) / Work::from(tip.height - base.height)
            <= 2 * consensus.compute_block_work(base)
        && consensus.check_pair(base, tip).is_ok()
}

/// Returns the headers that the proof of `tip` lacks, if it is no longer than those of most honest chains.
pub(super) fn count_usual_headers(evidence: &Evidence, tip: TipIndex) -> usize {
    let (parameters, tip) = (evidence.consensus().parameters(), evidence.get_tip(tip));
    let usual_count = parameters.m * (tip.block().height.max(1).ilog2() + 2) + parameters.k;
    // An update repeats the last k blocks.
    let known_count = tip.walk().headers().len().saturating_sub(parameters.k as usize + 1);
    (usual_count as usize).saturating_sub(known_count) * usize::from(tip.proof().is_none())
}
