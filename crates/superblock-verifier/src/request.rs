//! The questions of one request, and the form that an honest node's answers have.
//!
//! Whatever the caller asks for, the questions are ones that an honest node answers.

use std::collections::BTreeSet;

use superblock_chain::Work;
use superblock_proof::{MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, OpeningRequest, ProofError, Segment};
use superblock_wire::{
    MARKED_DETAILS_REQUEST, Request, Response,
    datagram::Nonce,
    encode,
    message::{
        MAXIMUM_MESSAGE_BYTES, SEGMENT_HEADER_LIMIT, UPDATE_HEADER_LIMIT, encode_batch, encode_signed_batch,
        shorten_hash,
    },
    relay::MAXIMUM_RELAYED_CLAIMS_BYTES,
};

use crate::{Evidence, Tip, TipIndex, WrongReply};

/// Covers a claim with its details, or those with known tips.
const MAXIMUM_CLAIM_BYTES: usize = 256;
/// Covers an interlink of 129 entries, or a history path, with the other fields of its message.
const MAXIMUM_PATH_BYTES: usize = 4300;
const MAXIMUM_PROOF_HEADER_BYTES: usize = 80;

/// The purpose of a request for a machine's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimKind {
    /// Its answer or its timeout ends the machine's window.
    First,
    /// The same, and an attempt over Noise asks for the stored chain's update too.
    FirstWithUpdate,
    /// It leaves the window as it is, and its answer is a late claim.
    Refresh,
}

/// The next headers of a proof, which is downloaded from the tip backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProofRange {
    /// Only headers above this height.
    pub after_height: u64,
    /// At most this many.
    pub header_limit: u16,
}

/// What one request asks about one tip, besides its [unanswered samples](Tip::unanswered_points).
#[derive(Clone, Debug, Default)]
pub struct Round {
    /// The block counts whose history roots are requested.
    pub prefix_sizes: BTreeSet<u64>,
    /// The heights to open.
    pub heights: BTreeSet<u64>,
    /// The unanswered samples that belong in the first opening. If it has none, the lowest do.
    pub first_points: BTreeSet<Work>,
    /// Whether to request only the first opening.
    pub is_abridged: bool,
    /// The part of the proof.
    pub proof: Option<ProofRange>,
    /// Whether to request the ancestry proof for the stored tip.
    pub needs_ancestry: bool,
}

/// The next segment of a proof.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ExpectedSegment {
    /// The number of newer proof headers.
    pub(crate) position: usize,
    /// The most headers of this message, and of all that remain.
    message_limit: usize,
    total_limit: usize,
    /// After the last message, the proof must be complete or have this many headers.
    minimum_length: usize,
}

/// The next response to a question.
#[derive(Clone, Debug)]
pub(crate) enum Expected {
    Details,
    Claim,
    SignedClaim,
    RelayedClaims,
    Segment(ExpectedSegment),
    Ancestry,
    Opening(OpeningRequest),
}

#[derive(Clone, Debug)]
pub(crate) struct Question {
    pub(crate) request: Request,
    pub(crate) responses: Vec<Expected>,
}

impl ExpectedSegment {
    fn get_header_limit(&self) -> usize {
        self.message_limit.min(self.total_limit)
    }

    pub(crate) fn check_size(&self, segment: &Segment, is_last: bool) -> Result<(), WrongReply> {
        let (header_count, limit) = (segment.header_count as usize, self.get_header_limit());
        let is_valid =
            if is_last { header_count <= limit } else { header_count == limit && limit < self.total_limit };
        is_valid.then_some(()).ok_or_else(|| {
            WrongReply::Malformed(format!(
                "it sent {header_count} headers in a message for which {limit} were requested"
            ))
        })
    }

    /// Returns what follows `segment`, which has been added to `tip`.
    pub(crate) fn find_next(
        self,
        tip: &Tip,
        segment: &Segment,
        is_last: bool,
    ) -> Result<Option<Expected>, WrongReply> {
        let (header_count, headers) = (segment.header_count as usize, tip.walk().headers());
        if is_last && !tip.walk().is_complete() && headers.len() < self.minimum_length {
            return Err(ProofError::Truncated {
                height: headers.last().map_or(0, |oldest| oldest.header.height),
            }
            .into());
        }
        let next = Self {
            position: self.position + header_count,
            total_limit: self.total_limit - header_count,
            ..self
        };
        Ok((!is_last).then_some(Expected::Segment(next)))
    }
}

impl Expected {
    /// Returns the number of headers that `response` costs.
    pub(crate) fn count_headers(&self, response: &Response) -> usize {
        match (self, response) {
            (Self::Segment(expected), Response::Segment { segment, .. }) => {
                expected.get_header_limit().min(segment.header_count as usize)
            }
            (Self::Opening(request), Response::Opening(opening)) => {
                request.count_blocks().min(opening.blocks.len())
            }
            _ => 0,
        }
    }

    /// Returns the size limit of the response, or of an "unknown tip" in its place.
    pub(crate) fn compute_byte_limit(&self, tip: Option<&Tip>) -> usize {
        match (self, tip) {
            (Self::Segment(segment), _) => {
                MAXIMUM_PATH_BYTES + segment.get_header_limit() * MAXIMUM_PROOF_HEADER_BYTES
            }
            (Self::Ancestry, _) => MAXIMUM_PATH_BYTES,
            (Self::RelayedClaims, _) => MAXIMUM_RELAYED_CLAIMS_BYTES,
            (Self::Opening(request), Some(tip)) => {
                request.compute_byte_limit(tip.header()).clamp(MAXIMUM_CLAIM_BYTES, MAXIMUM_MESSAGE_BYTES)
            }
            _ => MAXIMUM_CLAIM_BYTES,
        }
    }
}

/// Returns the questions for a claim, with the update from `stored_height` if that is given.
pub(crate) fn list_claim_questions(stored_height: Option<u64>) -> Vec<Question> {
    let limit = UPDATE_HEADER_LIMIT;
    let segment =
        ExpectedSegment { position: 0, message_limit: limit, total_limit: limit, minimum_length: 0 };
    let (request, responses) =
        stored_height.map_or((Request::Claim, vec![Expected::Claim]), |stored_height| {
            (
                Request::Update { stored_height },
                vec![Expected::Claim, Expected::Segment(segment), Expected::Ancestry],
            )
        });
    vec![
        Question { request: Request::Details, responses: vec![Expected::Details] },
        Question { request, responses },
    ]
}

fn take_front<T>(values: &mut Vec<T>, limit: usize) -> Vec<T> {
    values.drain(..limit.min(values.len())).collect()
}

/// The openings after the first have neighbouring samples, which share nodes.
fn list_openings(tip: &Tip, round: &Round) -> Vec<Question> {
    let mut points = tip.unanswered_points.clone();
    points.sort_unstable();
    let has_selection = points.iter().any(|point| round.first_points.contains(point));
    let is_first = |point: &mut Work| !has_selection || round.first_points.contains(point);
    let mut work_points: Vec<_> = points.extract_if(.., is_first).take(MAXIMUM_OPENED_BLOCKS).collect();
    let prefix_sizes = round.prefix_sizes.range(..=tip.block.height).copied();
    let mut prefix_sizes: Vec<_> =
        prefix_sizes.filter(|size| *size > 0 && !tip.prefix_roots.contains_key(size)).collect();
    let heights = round.heights.range(..tip.block.height).copied();
    let mut heights: Vec<_> = heights.filter(|height| !tip.opened_blocks.contains_key(height)).collect();
    let mut questions = Vec::new();
    while !(prefix_sizes.is_empty() && heights.is_empty() && work_points.is_empty()) {
        let request = OpeningRequest {
            prefix_sizes: take_front(&mut prefix_sizes, MAXIMUM_PREFIX_SIZES),
            heights: take_front(&mut heights, MAXIMUM_OPENED_BLOCKS - work_points.len()),
            work_points,
        };
        questions.push(Question {
            request: Request::Opening(request.clone()),
            responses: vec![Expected::Opening(request)],
        });
        work_points = take_front(&mut points, MAXIMUM_OPENED_BLOCKS);
    }
    questions.truncate(if round.is_abridged { 1 } else { usize::MAX });
    questions
}

fn build_proof_question(tip: &Tip, ProofRange { after_height, header_limit }: ProofRange) -> Question {
    let (headers, total_limit) = (tip.walk().headers(), usize::from(header_limit));
    let (position, before_height) =
        (headers.len(), headers.last().map_or(u64::MAX, |oldest| oldest.header.height));
    // Above a bound, only the tip is certain to be in the proof.
    let minimum_length = match after_height {
        0 => position + total_limit,
        _ => usize::from(after_height < tip.block.height).min(total_limit),
    };
    let segment =
        ExpectedSegment { position, message_limit: SEGMENT_HEADER_LIMIT, total_limit, minimum_length };
    Question {
        request: Request::Proof { after_height, before_height, header_limit },
        responses: vec![Expected::Segment(segment)],
    }
}

/// Returns the batch with the first of `questions`, and the number of those that fit in it. With a `nonce`, a
/// node that lacks `tip` signs its own.
pub(crate) fn encode_questions(
    tip: Option<&Tip>,
    nonce: Option<Nonce>,
    questions: &[Question],
) -> (Vec<u8>, usize) {
    let mut requests: Vec<_> = questions
        .iter()
        .map(|question| match &question.request {
            Request::Details => MARKED_DETAILS_REQUEST.to_vec(),
            request => encode(request),
        })
        .collect();
    let tip = tip.map(|tip| shorten_hash(&tip.block.hash));
    let batch = match tip.zip(nonce) {
        Some((tip, nonce)) => encode_signed_batch(nonce, tip, &mut requests),
        None => encode_batch(tip, &mut requests),
    };
    (batch, questions.len() - requests.len())
}

impl Evidence {
    /// Returns the questions for what is unknown of `round`, as far as they fit in one batch. Openings come
    /// first, so that a wrong one ends the round before the proof.
    pub(crate) fn list_questions(&self, index: TipIndex, round: &Round) -> Vec<Question> {
        let tip = self.get_tip(index);
        let mut questions = list_openings(tip, round);
        questions.extend(
            round.proof.filter(|_| tip.proof.is_none()).map(|range| build_proof_question(tip, range)),
        );
        if let Some(stored_height) =
            self.get_stored_height().filter(|_| round.needs_ancestry && self.lacks_ancestry(index))
        {
            questions.push(Question {
                request: Request::Ancestry { stored_height },
                responses: vec![Expected::Ancestry],
            });
        }
        if !questions.is_empty() {
            questions.truncate(
                encode_questions(Some(tip), self.has_monitors().then(Nonce::default), &questions).1,
            );
        }
        questions
    }
}
