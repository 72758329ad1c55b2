//! Connections that select a tip by its hash.

use futures_util::future::join_all;
use superblock_node::server::ServerLimits;
use superblock_proof::Prover;
use superblock_responder::{build_claim, build_details, respond};
use superblock_wire::{
    Request, Response, decode, encode,
    message::{MAXIMUM_BATCH_LENGTH, shorten_hash},
};

use crate::{datagrams::Client, fixture::*, requests::list_requests};

fn build_batch(prover: Option<&Prover>, requests: &[Request]) -> Request {
    let tip = prover.map(|prover| shorten_hash(&prover.tip().hash));
    Request::Batch { tip, requests: requests.iter().map(encode).collect() }
}

/// Checks every request in a first and in a later batch, and one after a batch.
async fn check_batches(fixture: &Fixture, prover: &Prover, is_ready: bool) {
    let requests = list_requests();
    let expected: Vec<_> =
        requests.iter().flat_map(|request| respond(prover, is_ready, request).unwrap()).collect();
    let batch = build_batch(Some(prover), &requests);
    let (mut connection, first) = fixture.connect(&batch).await.unwrap();
    assert_eq!(
        [vec![first], read_messages(&mut connection, expected.len() - 1).await.unwrap()].concat(),
        expected
    );
    let mut connection = fixture.connect_with_claim().await;
    assert_eq!(exchange_messages(&mut connection, &batch, expected.len()).await.unwrap(), expected);
    assert_eq!(exchange_messages(&mut connection, &requests[0], 1).await.unwrap(), expected[..1]);
}

#[tokio::test]
async fn a_claimed_tip_is_served_across_reorgs_but_no_longer_vouched_for() {
    let fixture = Fixture::start(create_limits());
    let prover = fixture.build_ancestor_prover(0);
    Client::connect(&fixture).await.request_claim(None).await;
    for (branch_id, depth) in [(1, 6), (2, BLOCK_COUNT)] {
        fixture.publish_reorg(branch_id, depth);
        check_batches(&fixture, &prover, false).await;
    }
    check_batches(&fixture, &fixture.build_ancestor_prover(0), true).await;
}

/// The fixture starts on a stored chain, like a node after a restart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_2k_blocks_are_served_with_one_build_each() {
    let fixture = Fixture::start(create_limits());
    let served_depth = 2 * fixture.consensus.suffix_length();
    for depth in 1..=served_depth {
        let prover = fixture.build_ancestor_prover(depth);
        join_all((0..3).map(|_| check_batches(&fixture, &prover, false))).await;
    }
    assert_eq!(fixture.read_counter("ancestor_proof_builds").await, served_depth);
}

#[tokio::test]
async fn an_unknown_tip_gets_the_current_claim_and_leaves_the_connection_open() {
    let fixture = Fixture::start(create_limits());
    let unclaimed_prover = fixture.build_ancestor_prover(0);
    fixture.publish_reorg(1, 1);
    let old_prover = fixture.build_ancestor_prover(2 * fixture.consensus.suffix_length() + 1);
    let current = fixture.build_ancestor_prover(0);
    let (claim, details) = (build_claim(&current, true), build_details(&current, 0));
    for prover in [&unclaimed_prover, &old_prover] {
        let (mut connection, response) =
            fixture.connect(&build_batch(Some(prover), &list_requests())).await.unwrap();
        assert_eq!(decode(&response), Ok(Response::UnknownTip { claim, details }));
        let batch = build_batch(None, &[Request::Details, Request::Claim, Request::PeerList]);
        let signing_key = fixture.address.signing_key.unwrap();
        let expected =
            [Response::Details { details, signing_key }, Response::Claim(claim), Response::PeerList(None)];
        assert_eq!(
            exchange_messages(&mut connection, &batch, 3).await.unwrap(),
            expected.each_ref().map(encode)
        );
    }
    assert_eq!(fixture.read_counter("unknown_tips").await, 2);
}

#[tokio::test]
async fn a_batch_without_a_tip_moves_the_connection_to_the_current_one() {
    let fixture = Fixture::start(create_limits());
    let mut connection = fixture.connect_with_claim().await;
    fixture.publish_reorg(1, 1);
    let expected = respond(&fixture.build_ancestor_prover(0), true, &Request::Claim).unwrap();
    assert_eq!(
        exchange_messages(&mut connection, &build_batch(None, &[Request::Claim]), 1).await.unwrap(),
        expected
    );
}

#[tokio::test]
async fn an_empty_long_or_nested_batch_is_invalid() {
    let fixture = Fixture::start(create_limits());
    let cases = [
        vec![],
        vec![Request::Claim; MAXIMUM_BATCH_LENGTH + 1],
        vec![build_batch(None, &[Request::Claim])],
        vec![Request::JoinPeerNetwork],
        vec![Request::OfferPeerList],
    ];
    for requests in &cases {
        assert!(fixture.connect(&build_batch(None, requests)).await.is_err(), "{requests:?}");
    }
    fixture.wait_for_refusals("invalid", cases.len() as u64).await;
}

#[tokio::test]
async fn the_requests_of_a_batch_count_towards_the_quota() {
    let fixture = Fixture::start(ServerLimits { request_count: 4, ..create_limits() });
    let (mut connection, _) = fixture.connect(&build_batch(None, &vec![Request::Claim; 5])).await.unwrap();
    read_messages(&mut connection, 3).await.unwrap();
    assert!(read_messages(&mut connection, 1).await.is_err());
    fixture.wait_for_refusals("quota", 1).await;
}
