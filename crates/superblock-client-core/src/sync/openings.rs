//! The division of a tip's unanswered samples into openings.

use std::collections::BTreeSet;

use superblock_chain::{ValidationError, Work};
use superblock_proof::{MAXIMUM_OPENED_BLOCKS, ProofError};
use superblock_verifier::{Evidence, Round, Tip, TipIndex, WrongReply};

/// The samples that expose a forger, unless it has mined most of its work.
pub(super) const ABRIDGED_SAMPLE_COUNT: usize = 6;

/// Returns the samples of the first opening of `round`. For a machine that `is_suspect`, they cover the whole range. Otherwise they
/// are the lowest, because neighbours share nodes, and as few as leave the other openings full.
pub(super) fn select_first_points(tip: &Tip, round: &Round, is_suspect: bool) -> BTreeSet<Work> {
    let points = BTreeSet::from_iter(tip.unanswered_points().iter().copied());
    let later_opening_count = (points.len() + round.heights.len()).saturating_sub(1) / MAXIMUM_OPENED_BLOCKS;
    let (stride, count) = match is_suspect {
        true => (points.len().div_ceil(ABRIDGED_SAMPLE_COUNT), ABRIDGED_SAMPLE_COUNT),
        false => (1, points.len().saturating_sub(later_opening_count * MAXIMUM_OPENED_BLOCKS)),
    };
    points.into_iter().step_by(stride.max(1)).take(count.max(1)).collect()
}

/// Returns a round with only the block at which a refuted claimant of `index` has failed, unless another has opened it.
pub(super) fn find_challenge(evidence: &Evidence, index: TipIndex) -> Option<Round> {
    let tip = evidence.get_tip(index);
    let claims = evidence.claims().iter().filter(|claim| claim.tip == index);
    claims.filter_map(|claim| evidence.nodes()[claim.peer.0].wrong_reply.as_ref()).find_map(|wrong_reply| {
        let (point, height) = match *wrong_reply {
            WrongReply::Audit(ProofError::UncoveredWork { point }) => (point, None),
            WrongReply::Audit(ProofError::Invalid(ValidationError::Puzzle { height, .. }))
                if !tip.has_opened(height) =>
            {
                (*tip.unanswered_points().last()?, Some(height))
            }
            _ => return None,
        };
        tip.unanswered_points().contains(&point).then(|| Round {
            heights: height.into_iter().collect(),
            first_points: [point].into(),
            is_abridged: true,
            ..Round::default()
        })
    })
}
