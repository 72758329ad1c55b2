//! Transactions that wallets offer.

use superblock_chain::{Hash, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_wire::{Request, Response, SendRefusal, decode, encode};

use crate::fixture::*;

async fn offer_transaction(fixture: &Fixture, bytes: Vec<u8>) -> Result<Hash, SendRefusal> {
    let mut connection = fixture.connect_with_claim().await;
    connection.writer.write_messages(&[encode(&Request::OfferTransaction), bytes]).await.unwrap();
    match decode(&read_messages(&mut connection, 1).await.unwrap()[0]) {
        Ok(Response::Receipt(receipt)) => receipt,
        response => panic!("expected a receipt, found {response:?}"),
    }
}

#[tokio::test]
async fn a_new_repeated_or_mined_transaction_is_accepted_and_queued_at_most_once() {
    let fixture = Fixture::start(create_limits());
    let transaction = Transaction(vec![1; MAXIMUM_TRANSACTION_BYTES]);
    for transaction in [transaction.clone(), transaction, create_transaction(0, 5)] {
        assert_eq!(offer_transaction(&fixture, transaction.0.clone()).await, Ok(transaction.compute_id()));
        assert_eq!(fixture.read_metric("superblock_pool_transactions").await, 1.0);
    }
}

#[tokio::test]
async fn only_a_pooled_transaction_is_pending() {
    let fixture = Fixture::start(create_limits());
    let pooled_id = offer_transaction(&fixture, vec![1]).await.unwrap();
    let ids = vec![Hash::ZERO, pooled_id, create_transaction(0, 5).compute_id()];
    let mut connection = fixture.connect_with_claim().await;
    connection.writer.write_messages(&[encode(&Request::Pending { ids })]).await.unwrap();
    let response = decode(&read_messages(&mut connection, 1).await.unwrap()[0]);
    assert_eq!(response, Ok(Response::Pending(vec![false, true, false])));
}

#[tokio::test]
async fn a_wrong_size_has_its_own_refusal() {
    let fixture = Fixture::start(create_limits());
    for length in [0, MAXIMUM_TRANSACTION_BYTES + 1, 60_000] {
        let expected = Err(SendRefusal::Size { maximum_byte_count: 16_384 });
        assert_eq!(offer_transaction(&fixture, vec![1; length]).await, expected);
    }
    assert_eq!(fixture.read_metric("superblock_pool_transactions").await, 0.0);
}

#[tokio::test]
async fn only_a_full_pool_refuses_an_address_and_it_still_accepts_a_repeat() {
    let fixture = Fixture::start(create_limits());
    let offer = async |index: u64| offer_transaction(&fixture, index.to_le_bytes().repeat(2048)).await;
    let first_receipt = offer(0).await;
    for index in 1..501 {
        offer(index).await.unwrap();
    }
    assert_eq!(offer(501).await, Err(SendRefusal::PoolFull));
    assert_eq!(offer(0).await, Ok(first_receipt.unwrap()));
}

/// Anyone who has recorded a first request can replay it.
#[tokio::test]
async fn an_offer_is_invalid_as_a_first_request() {
    let fixture = Fixture::start(create_limits());
    let batch = Request::Batch { tip: None, requests: vec![encode(&Request::OfferTransaction)] };
    for request in [Request::OfferTransaction, batch] {
        assert!(fixture.connect(&request).await.is_err());
    }
    fixture.wait_for_refusals("invalid", 2).await;
}
