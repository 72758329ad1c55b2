use superblock_chain::Hash;
use superblock_proof::OpeningRequest;
use superblock_responder::{build_claim, build_details, build_responses, encode_query_body};
use superblock_wire::{
    Request, decode, encode,
    message::{
        MAXIMUM_BATCH_LENGTH, MAXIMUM_PENDING_IDS, MAXIMUM_REQUEST_BYTES, encode_batch, list_named_ancestors,
        shorten_hash,
    },
};

use crate::fixture::PROVER;

#[test]
fn batches_keep_the_order_of_requests_within_both_limits() {
    for (length, expected_counts) in [(1, vec![MAXIMUM_BATCH_LENGTH, 36]), (50, vec![39, 39, 22])] {
        let requests: Vec<Vec<u8>> = (0..100).map(|index| vec![index; length]).collect();
        let (mut remaining, mut batches) = (requests.clone(), Vec::new());
        while !remaining.is_empty() {
            let message = encode_batch(Some([7; 20]), &mut remaining);
            assert!(message.len() <= MAXIMUM_REQUEST_BYTES);
            let Ok(Request::Batch { tip: Some([7, ..]), requests }) = decode(&message) else {
                panic!("expected a batch")
            };
            batches.push(requests);
        }
        assert_eq!(Vec::from_iter(batches.iter().map(Vec::len)), expected_counts);
        assert_eq!(batches.concat(), requests);
    }
}

#[test]
fn the_limit_on_pending_ids_is_the_most_that_fit_a_request() {
    let encode_request = |id_count| encode(&Request::Pending { ids: vec![Hash::ZERO; id_count] });
    let batch = encode_batch(Some([7; 20]), &mut vec![encode_request(MAXIMUM_PENDING_IDS)]);
    assert!(batch.len() <= MAXIMUM_REQUEST_BYTES);
    assert!(encode_request(MAXIMUM_PENDING_IDS + 1).len() > MAXIMUM_REQUEST_BYTES);
}

#[test]
fn a_claim_names_five_blocks_of_its_chain() {
    let view = PROVER.view();
    let expected = [999, 998, 997, 990, 980]
        .map(|height| (height, shorten_hash(&view.read_record(height).unwrap().hash)));
    assert_eq!(
        list_named_ancestors(view.consensus(), &build_claim(&PROVER, true), &build_details(&PROVER, 0)),
        expected
    );
}

#[test]
fn requests_keep_their_documented_numbers() {
    let batch = Request::Batch { tip: None, requests: Vec::new() };
    let requests = [Request::Claim, Request::PeerList, Request::JoinPeerNetwork, batch, Request::Details];
    assert_eq!(requests.map(|request| encode(&request)[0]), [0, 7, 8, 9, 10]);
}

#[test]
fn the_body_of_an_opening_is_the_encoding_of_its_responses() {
    for count in [0, 1, 16] {
        let request = Request::Opening(OpeningRequest {
            prefix_sizes: (0..count).map(|index| 61 * index).collect(),
            heights: (0..count).map(|index| 999 - 59 * index).collect(),
            work_points: (0..count).map(|index| PROVER.tip().work / 17 * u128::from(index)).collect(),
        });
        let expected = encode(&build_responses(&PROVER, false, &request).unwrap());
        assert_eq!(encode_query_body(&PROVER, &request), Ok(Some(expected)));
    }
}
