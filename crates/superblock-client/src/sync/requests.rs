//! The Noise requests that answer a query of the rule.

use superblock_proof::{MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, OpeningRequest};
use superblock_verifier::{ProofExtent, Query, TipIndex};
use superblock_wire::{Request, message::SEGMENT_HEADER_LIMIT};

use super::{SyncMachine, streams::Expected};

/// The samples of a round's first opening. They expose most liars, and bound what a wrong reply costs.
const FIRST_OPENING_POINT_COUNT: usize = 12;
/// The headers that a claimant is asked for first, once another claimant of its tip has given a wrong reply.
const TRIAL_HEADER_COUNT: u16 = 4;
/// The limit of a second request for a proof, when the first ended too early for a merge.
const MERGE_RETRY_HEADER_COUNT: u16 = 2 * SEGMENT_HEADER_LIMIT as u16;

fn take_front<T>(values: &mut Vec<T>, limit: usize) -> Vec<T> {
    values.drain(..limit.min(values.len())).collect()
}

impl SyncMachine {
    /// Returns the openings for `query`. The first has samples from the whole range.
    pub(super) fn build_openings(&self, tip: TipIndex, query: &Query) -> Vec<(Request, Vec<Expected>)> {
        let mut points = self.evidence.get_tip(tip).unanswered_points().to_vec();
        points.sort_unstable();
        let (stride, mut positions) = (points.len().div_ceil(FIRST_OPENING_POINT_COUNT), 0..);
        let mut work_points: Vec<_> = points
            .extract_if(.., |_| positions.next().is_some_and(|position| position % stride == 0))
            .collect();
        let (mut prefix_sizes, mut heights) =
            (Vec::from_iter(query.prefix_sizes.clone()), Vec::from_iter(query.heights.clone()));
        let mut openings = Vec::new();
        while prefix_sizes.len() + heights.len() + work_points.len() > 0 {
            let request = OpeningRequest {
                prefix_sizes: take_front(&mut prefix_sizes, MAXIMUM_PREFIX_SIZES),
                heights: take_front(&mut heights, MAXIMUM_OPENED_BLOCKS - work_points.len()),
                work_points,
            };
            openings.push((Request::Opening(request.clone()), vec![Expected::Opening(request)]));
            work_points = take_front(&mut points, MAXIMUM_OPENED_BLOCKS);
        }
        openings
    }

    /// Returns the highest height up to which the known headers probably are those of the proof of `tip`.
    pub(super) fn find_shared_height(&self, tip: TipIndex) -> u64 {
        let evidence = &self.evidence;
        let proven_tips = evidence
            .claims()
            .iter()
            .map(|heard| heard.tip)
            .filter(|other| evidence.get_tip(*other).proof().is_some());
        let heights = proven_tips.map(|other| {
            let is_near = evidence.list_claims(other).next().is_some()
                && (evidence.is_settled(tip, other) || evidence.is_settled(other, tip));
            if is_near {
                evidence.get_tip(other).block().height
            } else {
                evidence.find_common_height(tip, other)
            }
        });
        heights.chain(self.get_stored_height()).max().unwrap_or(0).min(evidence.get_tip(tip).block().height)
    }

    /// A claimant is asked first for the headers above the shared height. If the merge fails, after a deep
    /// reorg for example, it is asked for more and then for all. `attempt_count` counts its earlier answers, and is `None` for a trial.
    pub(super) fn build_proof_request(
        &self,
        tip: TipIndex,
        extent: ProofExtent,
        attempt_count: Option<u32>,
    ) -> (Request, Vec<Expected>) {
        let (consensus, headers) = (self.evidence.consensus(), self.evidence.get_tip(tip).walk().headers());
        let before_height = headers.last().map_or(u64::MAX, |oldest| oldest.header.height);
        let (shared_height, suffix_length) =
            (consensus.get_stable_height(self.find_shared_height(tip)), consensus.suffix_length() as u16 + 1);
        let (after_height, header_limit, minimum_length) = match (extent, attempt_count) {
            (ProofExtent::Suffix, _) => (0, suffix_length, suffix_length.into()),
            (_, None) => (0, TRIAL_HEADER_COUNT, headers.len() + usize::from(TRIAL_HEADER_COUNT)),
            (_, Some(0)) if (1..before_height - 1).contains(&shared_height) => {
                (shared_height, u16::MAX, headers.len() + usize::from(headers.is_empty()))
            }
            (_, Some(0 | 1)) if shared_height > 0 => {
                (0, MERGE_RETRY_HEADER_COUNT, headers.len() + usize::from(MERGE_RETRY_HEADER_COUNT))
            }
            _ => (0, u16::MAX, usize::MAX),
        };
        let expected = Expected::Segment {
            position: headers.len(),
            header_limit: SEGMENT_HEADER_LIMIT.min(header_limit.into()),
            minimum_length,
        };
        (Request::Proof { after_height, before_height, header_limit }, vec![expected])
    }
}
