//! The encoding of a resumption.

use superblock_proof::{MAXIMUM_OPENED_BLOCKS, MAXIMUM_PREFIX_SIZES, OpeningRequest};
use superblock_wire::{
    Request, encode,
    message::{DecodeError, FirstRequests, MAXIMUM_REQUEST_BYTES, ShortHash, encode_resumption},
};

const TIP: ShortHash = [5; 20];

fn decode_resumption(requests: Vec<Vec<u8>>) -> Result<FirstRequests, DecodeError> {
    FirstRequests::decode(&encode(&Request::Resume { tip: TIP, requests }))
}

#[test]
fn the_largest_request_fits_and_requests_keep_their_order() {
    let largest = Request::Opening(OpeningRequest {
        prefix_sizes: vec![u64::MAX; MAXIMUM_PREFIX_SIZES],
        heights: Vec::new(),
        work_points: vec![u128::MAX; MAXIMUM_OPENED_BLOCKS],
    });
    let requests = [largest.clone(), Request::Claim, Request::Addresses, largest.clone(), Request::Claim];
    let mut queue: Vec<_> = requests.iter().map(encode).collect();
    let message = encode_resumption(TIP, &mut queue);
    assert!(message.len() <= MAXIMUM_REQUEST_BYTES);
    let expected =
        FirstRequests { resumed_tip: Some(TIP), first: largest, rest: requests[1..3].to_vec().into() };
    assert_eq!(FirstRequests::decode(&message), Ok(expected));
    assert_eq!(queue, requests[3..].iter().map(encode).collect::<Vec<_>>());
}

#[test]
fn a_resumption_is_filled_exactly_to_the_size_limit() {
    // The variant, the tip, the count, a 1-byte request with its length, and a 2-byte length.
    let free_byte_count = MAXIMUM_REQUEST_BYTES - (1 + 20 + 1 + 2 + 2);
    for (excess, expected_sizes) in [(0, (MAXIMUM_REQUEST_BYTES, 0)), (1, (24, 1))] {
        let mut queue = vec![vec![0], vec![0; free_byte_count + excess]];
        assert_eq!((encode_resumption(TIP, &mut queue).len(), queue.len()), expected_sizes);
    }
}

#[test]
fn an_empty_or_malformed_resumption_is_rejected() {
    assert_eq!(decode_resumption(Vec::new()), Err(DecodeError::EmptyResumption));
    assert!(matches!(decode_resumption(vec![vec![0], Vec::new()]), Err(DecodeError::Malformed(_))));
    assert_eq!(decode_resumption(vec![vec![0, 0]]), Err(DecodeError::TrailingBytes(1)));
}

/// The responder refuses the inner one, so decoding never recurses.
#[test]
fn a_nested_resumption_is_not_unpacked() {
    let inner = Request::Resume { tip: [6; 20], requests: vec![encode(&Request::Claim)] };
    let FirstRequests { resumed_tip, first, .. } = decode_resumption(vec![encode(&inner)]).unwrap();
    assert_eq!((resumed_tip, first), (Some(TIP), inner));
}
