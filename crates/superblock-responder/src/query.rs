//! The requests that a datagram can carry, and the bodies of their replies.

use superblock_proof::{MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, Opening, Prover};
use superblock_wire::{Request, Response, datagram::MAXIMUM_BODY_LENGTH, encode, message::ShortHash};

use crate::{RespondError, TipSource, build_responses};

/// Returns whether a [`Query`](superblock_wire::datagram::DatagramRequest::Query) may carry `request`.
pub fn is_query_request(request: &Request) -> bool {
    is_proof_request(request) || matches!(request, Request::NamedPeerList | Request::PeerListWithRoles)
}

fn is_proof_request(request: &Request) -> bool {
    match request {
        Request::Opening(opening) => {
            opening.count_blocks() <= MAXIMUM_OPENED_BLOCKS
                && opening.prefix_sizes.len() <= MAXIMUM_PREFIX_SIZES
        }
        request => matches!(request, Request::Proof { .. } | Request::Ancestry { .. }),
    }
}

/// Returns the body for a [`Query`](superblock_wire::datagram::DatagramRequest::Query). A request for the signed list ignores `tip`.
pub(crate) fn find_body(source: &dyn TipSource, tip: &ShortHash, request: &Request) -> Option<Vec<u8>> {
    let list = match request {
        Request::NamedPeerList => source.get_named_peer_list(),
        Request::PeerListWithRoles => source.get_peer_list_with_roles(),
        _ => return source.find_query_body(tip, request),
    };
    Some(encode(&vec![Response::PeerList(list)])).filter(|body| body.len() <= MAXIMUM_BODY_LENGTH as usize)
}

/// Returns the body for a query about the tip of `prover`: the encoded `Vec<Response>` of [`build_responses`].
/// It is `None` if such a query may not carry `request`, or if it would exceed [`MAXIMUM_BODY_LENGTH`].
pub fn encode_query_body(prover: &Prover, request: &Request) -> Result<Option<Vec<u8>>, RespondError> {
    if !is_proof_request(request) {
        return Ok(None);
    }
    // None of these responses states the node's readiness.
    let body = match &build_responses(prover, false, request)?[..] {
        [Response::Opening(opening)] => encode_opening_body(opening),
        responses => encode(&responses),
    };
    Ok((body.len() <= MAXIMUM_BODY_LENGTH as usize).then_some(body))
}

fn encode_opening_body(opening: &Opening) -> Vec<u8> {
    /// The length of the list, and the variant number of [`Response::Opening`].
    const PREFIX: [u8; 2] = [1, 3];
    let mut body = Vec::with_capacity(MAXIMUM_BODY_LENGTH as usize);
    body.extend(PREFIX);
    opening.append_to(body)
}
