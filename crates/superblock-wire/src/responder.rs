//! The honest responses to a client's requests.

use superblock_chain::ReadError;
use superblock_proof::{
    AncestryProof, InclusionProof, MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, Opening, Prover,
};

use crate::message::{
    Claim, MAXIMUM_MESSAGE_BYTES, Request, Response, SEGMENT_HEADER_LIMIT, UPDATE_HEADER_LIMIT, encode,
    get_ancestor_heights, shorten_hash,
};

/// A request that has no response. The node closes the connection.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum RespondError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(
        "request for {block_count} blocks and {prefix_count} prefixes exceeds the limits of {MAXIMUM_OPENED_BLOCKS} and {MAXIMUM_PREFIX_SIZES}"
    )]
    RequestTooLarge { block_count: usize, prefix_count: usize },
    #[error("response of {byte_count} bytes exceeds the limit of {MAXIMUM_MESSAGE_BYTES}")]
    ResponseTooLarge { byte_count: usize },
    #[error("a connection can join the peer network or resume a tip only with its first request")]
    NotAClientRequest,
}

/// Returns the claim for the tip of `prover`.
pub fn build_claim(prover: &Prover, is_ready: bool) -> Claim {
    let heights = get_ancestor_heights(prover.view().consensus(), prover.tip().height);
    let ancestors = heights.map(|height| shorten_hash(&prover.proof().find_at_or_below(height).hash));
    Claim { tip: *prover.sealed_tip(), is_ready, ancestors }
}

/// Returns the responses to `request`. A prover knows no addresses, so that list is empty; a node
/// that shares its peers answers [`Request::Addresses`] itself.
pub fn build_responses(
    prover: &Prover,
    is_ready: bool,
    request: &Request,
) -> Result<Vec<Response>, RespondError> {
    let view = &**prover.view();
    Ok(match *request {
        Request::Claim => vec![Response::Claim(build_claim(prover, is_ready))],
        Request::Update { stored_height } => {
            let after_height = view.consensus().get_stable_height(stored_height);
            let indexes = prover.find_header_range(after_height, u64::MAX, UPDATE_HEADER_LIMIT);
            vec![
                Response::Claim(build_claim(prover, is_ready)),
                Response::Segment { segment: prover.slice_segment(indexes), is_last: true },
                Response::Ancestry(AncestryProof::build(view, stored_height)?),
            ]
        }
        Request::Proof { after_height, before_height, header_limit } => {
            let indexes = prover.find_header_range(after_height, before_height, header_limit.into());
            let segment_count = indexes.len().div_ceil(SEGMENT_HEADER_LIMIT).max(1);
            let ends = (0..segment_count).map(|index| indexes.end - index * SEGMENT_HEADER_LIMIT);
            ends.map(|end| {
                let start = end.saturating_sub(SEGMENT_HEADER_LIMIT).max(indexes.start);
                Response::Segment {
                    segment: prover.slice_segment(start..end),
                    is_last: start == indexes.start,
                }
            })
            .collect()
        }
        Request::Ancestry { stored_height } => {
            vec![Response::Ancestry(AncestryProof::build(view, stored_height)?)]
        }
        Request::Argument { after_height } => {
            vec![Response::Segment { segment: prover.build_argument(after_height), is_last: true }]
        }
        Request::Opening(ref request) => {
            let (block_count, prefix_count) = (request.count_blocks(), request.prefix_sizes.len());
            if block_count > MAXIMUM_OPENED_BLOCKS || prefix_count > MAXIMUM_PREFIX_SIZES {
                return Err(RespondError::RequestTooLarge { block_count, prefix_count });
            }
            vec![Response::Opening(Opening::build(view, request)?)]
        }
        Request::Inclusion { id, stable_height } => {
            vec![Response::Inclusion(InclusionProof::build(view, &id, stable_height)?)]
        }
        Request::Addresses => vec![Response::Addresses(Vec::new())],
        Request::JoinPeerNetwork | Request::Resume { .. } => return Err(RespondError::NotAClientRequest),
    })
}

/// Returns the encoded responses to `request`, one per transport message.
pub fn respond(prover: &Prover, is_ready: bool, request: &Request) -> Result<Vec<Vec<u8>>, RespondError> {
    let messages: Vec<Vec<u8>> = build_responses(prover, is_ready, request)?.iter().map(encode).collect();
    match messages.iter().map(Vec::len).find(|byte_count| *byte_count > MAXIMUM_MESSAGE_BYTES) {
        Some(byte_count) => Err(RespondError::ResponseTooLarge { byte_count }),
        None => Ok(messages),
    }
}
