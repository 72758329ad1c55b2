//! What the proof server answers.

use superblock_proof::{MAXIMUM_OPENED_BLOCKS, OpeningRequest};
use superblock_responder::respond;
use superblock_wire::{
    Request, Response, decode, encode,
    message::{MAXIMUM_MESSAGE_BYTES, MAXIMUM_REQUEST_BYTES},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::*;

fn create_opening_request(heights: impl IntoIterator<Item = u64>) -> Request {
    Request::Opening(OpeningRequest { heights: heights.into_iter().collect(), ..OpeningRequest::default() })
}

pub fn list_requests() -> Vec<Request> {
    vec![
        Request::Claim,
        Request::Update { stored_height: BLOCK_COUNT - 100 },
        Request::Update { stored_height: u64::MAX },
        FULL_PROOF_REQUEST,
        Request::Proof { after_height: u64::MAX, before_height: 0, header_limit: 0 },
        Request::Ancestry { stored_height: 0 },
        Request::Argument { after_height: 100 },
        Request::Argument { after_height: u64::MAX },
        create_opening_request([1, BLOCK_COUNT - 2, u64::MAX]),
        Request::Inclusion {
            id: create_transaction(0, BLOCK_COUNT - 1).compute_id(),
            stable_height: u64::MAX,
        },
    ]
}

#[tokio::test]
async fn any_request_can_be_the_first() {
    let fixture = Fixture::start(create_limits());
    for request in list_requests() {
        let expected = respond(fixture.node.load_snapshot().prover(), true, &request).unwrap();
        let (mut connection, first_response) = fixture.connect(&request).await.unwrap();
        assert_eq!(first_response, expected[0], "{request:?}");
        assert_eq!(read_messages(&mut connection, expected.len() - 1).await.unwrap(), expected[1..]);
    }
}

#[tokio::test]
async fn a_connection_answers_pipelined_requests_from_its_first_snapshot() {
    let fixture = Fixture::start(create_limits());
    let (old_snapshot, requests) = (fixture.node.load_snapshot(), list_requests());
    let respond_from_old = |request| respond(old_snapshot.prover(), true, request).unwrap();
    let expected: Vec<_> = requests.iter().flat_map(respond_from_old).collect();
    let mut connection = fixture.connect_with_claim().await;
    // The second reorg removes the segment files that the connection reads.
    for (branch_id, depth) in [(1, 6), (2, BLOCK_COUNT)] {
        fixture.publish_reorg(branch_id, depth);
        assert_ne!(fixture.node.load_snapshot().tip(), old_snapshot.tip());
        fixture.connect_with_claim().await;
        connection.writer.write_messages(&requests.iter().map(encode).collect::<Vec<_>>()).await.unwrap();
        assert_eq!(read_messages(&mut connection, expected.len()).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn a_claim_reports_the_readiness_of_its_snapshot() {
    let fixture = Fixture::start(create_limits());
    for is_ready in [true, false, true] {
        fixture.publisher.publish_chain(is_ready).unwrap();
        let response = decode(&fixture.connect(&Request::Claim).await.unwrap().1).unwrap();
        assert!(matches!(response, Response::Claim(claim) if claim.is_ready == is_ready));
    }
}

#[tokio::test]
async fn a_peer_is_passed_to_the_peer_network() {
    let mut fixture = Fixture::start(create_limits());
    let (mut outbound, _) = fixture.connect(&Request::JoinPeerNetwork).await.unwrap();
    let (mut inbound, _) = fixture.inbox.inbound_peers.recv().await.unwrap();
    outbound.writer.write_message(b"announcement").await.unwrap();
    assert_eq!(inbound.reader.read_message(MAXIMUM_MESSAGE_BYTES).await.unwrap(), b"announcement");
    wait_until(async || fixture.metrics.open_connection_count() == 0).await;
}

#[tokio::test]
async fn an_invalid_request_closes_only_its_connection() {
    let fixture = Fixture::start(create_limits());
    let mut valid_connection = fixture.connect_with_claim().await;
    let messages = [
        Vec::new(),
        vec![0x7f],
        [encode(&Request::Claim), vec![0]].concat(),
        vec![0; MAXIMUM_REQUEST_BYTES + 1],
        encode(&create_opening_request(0..=MAXIMUM_OPENED_BLOCKS as u64)),
    ];
    for message in &messages {
        assert!(fixture.send_first_request(fixture.connect_tcp().await, message).await.is_err());
    }
    for message in messages.iter().chain([&encode(&Request::JoinPeerNetwork)]) {
        let mut connection = fixture.connect_with_claim().await;
        connection.writer.write_message(message).await.unwrap();
        assert!(read_messages(&mut connection, 1).await.is_err());
    }
    let mut stream = fixture.connect_tcp().await;
    stream.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(stream.read_u8().await.is_err());
    fixture.wait_for_refusals("invalid", 2 * messages.len() as u64 + 2).await;
    exchange_messages(&mut valid_connection, &Request::Claim, 1).await.unwrap();
}

#[tokio::test]
async fn a_corrupt_block_is_reported_and_not_served() {
    let mut fixture = Fixture::start(create_limits());
    fixture.corrupt_segment(0);

    assert!(fixture.connect(&create_opening_request([1])).await.is_err());
    // That segment holds only genesis, which is on the path of block 1 and ends every interlink.
    assert_eq!(fixture.inbox.corrupt_heights.recv().await, Some(0));
    fixture.wait_for_refusals("read_error", 1).await;
    assert_eq!(fixture.get_http("/v1/blocks/7").await.status(), 500);
    assert_eq!(fixture.inbox.corrupt_heights.recv().await, Some(0));
    fixture.connect_with_claim().await;
}
