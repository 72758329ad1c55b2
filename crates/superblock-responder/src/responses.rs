//! The honest responses to a client's requests.

use superblock_chain::ReadError;
use superblock_proof::{
    AncestryProof, InclusionProof, MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, Opening, Prover,
};
use superblock_wire::message::{
    Claim, ClaimDetails, DecodeError, MAXIMUM_BATCH_LENGTH, MAXIMUM_MESSAGE_BYTES, Request, Response,
    SEGMENT_HEADER_LIMIT, ShortHash, UPDATE_HEADER_LIMIT, encode, get_ancestor_heights, get_parent_heights,
    shorten_hash,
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
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("a batch has {0} requests, expected 1 to {MAXIMUM_BATCH_LENGTH}")]
    BatchLength(usize),
    #[error(
        "batches do not nest, only a first request can join the peer network, and only a later one can be an offer"
    )]
    NotAClientRequest,
}

fn find_short_hash(prover: &Prover, height: u64) -> ShortHash {
    shorten_hash(&prover.proof().find_at_or_below(height).hash)
}

/// Returns the claim for the tip of `prover`.
pub fn build_claim(prover: &Prover, is_ready: bool) -> Claim {
    let heights = get_ancestor_heights(prover.view().consensus(), prover.tip().height);
    Claim {
        tip: *prover.sealed_tip(),
        is_ready,
        ancestors: heights.map(|height| find_short_hash(prover, height)),
    }
}

/// Returns the details of the claim for the tip of `prover`.
pub fn build_details(prover: &Prover, list_version: u64) -> ClaimDetails {
    let parents = get_parent_heights(prover.tip().height).map(|height| find_short_hash(prover, height));
    ClaimDetails { parents, list_version }
}

/// Returns the responses to a `request` about the chain of `prover`. A [`crate::StreamResponder`] also
/// answers those about the node.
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
        Request::PeerList
        | Request::NamedPeerList
        | Request::Details
        | Request::OfferPeerList
        | Request::OfferTransaction
        | Request::Pending { .. }
        | Request::Relay(_)
        | Request::PeerListWithRoles
        | Request::Attest(_)
        | Request::SignedClaim { .. }
        | Request::SignedBatch { .. }
        | Request::Complaint(_)
        | Request::JoinPeerNetwork
        | Request::Batch { .. } => {
            return Err(RespondError::NotAClientRequest);
        }
    })
}

/// Returns one transport message for each of `responses`.
pub fn encode_responses(responses: &[Response]) -> Result<Vec<Vec<u8>>, RespondError> {
    let messages: Vec<Vec<u8>> = responses.iter().map(encode).collect();
    match messages.iter().map(Vec::len).find(|byte_count| *byte_count > MAXIMUM_MESSAGE_BYTES) {
        Some(byte_count) => Err(RespondError::ResponseTooLarge { byte_count }),
        None => Ok(messages),
    }
}

/// Returns [`build_responses`], encoded.
pub fn respond(prover: &Prover, is_ready: bool, request: &Request) -> Result<Vec<Vec<u8>>, RespondError> {
    encode_responses(&build_responses(prover, is_ready, request)?)
}
