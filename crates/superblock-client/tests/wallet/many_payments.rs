//! Many payments in one call.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::Duration,
};

use superblock_chain::{ChainView, Hash};
use superblock_client::{PaymentStatus, PaymentsReport};
use superblock_proof::InclusionProof;
use superblock_wire::{Request, Response};

use crate::{
    payment::{STABLE_HEIGHT, set_inclusion_proof, set_inclusion_reaction},
    support::*,
};

fn list_ids(branch: &str, heights: impl IntoIterator<Item = u64>) -> Vec<Hash> {
    heights.into_iter().map(|height| build_transaction(branch, height).compute_id()).collect()
}

fn count_id_requests(network: &TestNetwork, ids: &[Hash]) -> usize {
    network.count_requests(|request| matches!(request, Request::Inclusion { id, .. } if ids.contains(id)))
}

/// Returns the requests for the payments at `heights`: one for each stable payment, and one from every peer for the others.
fn count_expected_requests(network: &TestNetwork, heights: impl IntoIterator<Item = u64>) -> usize {
    heights.into_iter().map(|height| if height <= STABLE_HEIGHT { 1 } else { network.peers.len() }).sum()
}

fn list_statuses(report: &PaymentsReport) -> Vec<PaymentStatus> {
    report.payments.iter().map(|payment| payment.status).collect()
}

#[tokio::test(start_paused = true)]
async fn every_block_of_the_history_is_confirmed_by_one_peer_with_shared_nodes() {
    let (network, chain) = (TestNetwork::new(8), build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    let heights: Vec<_> = (1..=TIP_HEIGHT).rev().filter(|height| height % 5 == 0 || *height > 2900).collect();
    let (client, ids) = (network.open_client(), list_ids("main", heights.iter().copied()));
    let report = client.confirm_many(&ids, TIMEOUT).await.unwrap();
    let request_count = count_expected_requests(&network, heights.iter().copied());
    for ((payment, id), height) in report.payments.iter().zip(&ids).zip(heights) {
        let (confirmation, record) = (payment.confirmation.unwrap(), chain.read_record(height).unwrap());
        assert_eq!((payment.id, payment.status), (*id, PaymentStatus::Confirmed));
        assert_eq!(
            (confirmation.block, confirmation.block_timestamp),
            (record.to_reference(), record.header.timestamp)
        );
        assert_eq!(confirmation.confirmation_count, TIP_HEIGHT + 1 - height);
    }
    assert_eq!((report.payments.len(), count_id_requests(&network, &ids)), (ids.len(), request_count));
    let single = client.confirm(ids[300], TIMEOUT).await.unwrap().confirmation.unwrap();
    assert!(report.sync.byte_count < (ids.len() * single.proof_byte_count) as u64 * 3 / 4);
}

#[tokio::test(start_paused = true)]
async fn further_peers_are_asked_only_for_unproven_payments() {
    let network = TestNetwork::new(8);
    let (present, absent) = (list_ids("main", [7, 2000, TIP_HEIGHT]), list_ids("absent", [7]));
    let ids = [present[0], absent[0], present[1], present[0], present[2]];
    let report = network.open_client().confirm_many(&ids, TIMEOUT).await.unwrap();
    use PaymentStatus::*;
    assert_eq!(list_statuses(&report), [Confirmed, NotFound, Confirmed, Confirmed, Confirmed]);
    assert_eq!((count_id_requests(&network, &present), count_id_requests(&network, &absent)), (1 + 1 + 8, 8));
    assert_eq!((report.payments[1].asked_peer_count, report.payments[1].answered_peer_count), (8, 8));
}

#[tokio::test(start_paused = true)]
async fn seven_faster_peers_cannot_hide_payments() {
    let ids = list_ids("main", (100..=TIP_HEIGHT).step_by(100));
    let faults: [fn(&MockPeer); 5] = [
        |peer| set_inclusion_proof(peer, None),
        |peer| set_inclusion_reaction(peer, || Reaction::Ignore),
        |peer| set_inclusion_reaction(peer, || Reaction::Disconnect),
        |peer| set_inclusion_reaction(peer, || Reaction::AnswerAfter(Duration::from_secs(7))),
        |peer| {
            peer.set_behavior(|request| match request {
                Request::Opening(_) => Reaction::Ignore,
                _ => Reaction::Answer,
            })
        },
    ];
    for set_fault in faults {
        let network = TestNetwork::new(8);
        *network.peers[0].round_trip.lock().unwrap() = Duration::from_millis(100);
        network.peers[1..].iter().for_each(|peer| set_fault(peer));
        let report = network.open_client().confirm_many(&ids, TIMEOUT).await.unwrap();
        assert_eq!(list_statuses(&report), [PaymentStatus::Confirmed; 30]);
        assert!(report.sync.elapsed < Duration::from_secs(5), "{:?}", report.sync.elapsed);
    }
}

#[tokio::test(start_paused = true)]
async fn false_locations_confirm_nothing_and_cost_no_second_round_of_openings() {
    let (network, chain) = (TestNetwork::new(1), build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    let (ids, next_height) = (list_ids("absent", 1..=600), AtomicU64::new(1));
    set_inclusion_reaction(&network.peers[0], move || {
        let id = build_transaction("main", next_height.fetch_add(1, Ordering::Relaxed)).compute_id();
        Reaction::Replace(Response::Inclusion(InclusionProof::build(&chain, &id, 0).unwrap()).into())
    });
    let report = network.open_client().confirm_many(&ids, TIMEOUT).await.unwrap();
    assert!(report.payments.iter().all(|payment| payment.confirmation.is_none()));
    assert_eq!(count_id_requests(&network, &ids), 256);
}

/// One opening holds blocks from both sides of the fork, so each block needs its own anchor.
#[tokio::test(start_paused = true)]
async fn opening_of_a_fork_confirms_only_the_blocks_before_it() {
    let (network, fork_height) = (TestNetwork::new(8), 2400);
    let fork_prover = build_prover(build_branch("fork", fork_height, fork_height + 300));
    network.peers[1..].iter().for_each(|peer| peer.set_prover(&fork_prover));
    set_inclusion_proof(&network.peers[0], None);
    let ids = [list_ids("main", [1000]), list_ids("fork", [fork_height + 1, fork_height + 300])].concat();
    let report = network.open_client().confirm_many(&ids, TIMEOUT).await.unwrap();
    assert_eq!(
        list_statuses(&report),
        [PaymentStatus::Confirmed, PaymentStatus::NotFound, PaymentStatus::NotFound]
    );
}

#[tokio::test(start_paused = true)]
async fn payments_are_unknown_if_the_peers_the_sync_or_the_timeout_fail() {
    let ids = [list_ids("main", [1001]), list_ids("absent", [5])].concat();
    let network = TestNetwork::new(8);
    network.peers[4..].iter().for_each(|peer| set_inclusion_reaction(peer, || Reaction::Ignore));
    let report = network.open_client().confirm_many(&ids, TIMEOUT).await.unwrap();
    assert_eq!(list_statuses(&report), [PaymentStatus::Confirmed, PaymentStatus::Unknown]);

    let network = TestNetwork::new(8);
    network.set_round_trip(Duration::from_millis(100));
    let mut statuses = Vec::new();
    for milliseconds in (50..1500).step_by(100) {
        let report =
            network.open_client().confirm_many(&ids, Duration::from_millis(milliseconds)).await.unwrap();
        statuses.push(list_statuses(&report));
    }
    statuses.dedup();
    use PaymentStatus::*;
    assert_eq!(statuses, [[Unknown, Unknown], [Confirmed, Unknown], [Confirmed, NotFound]]);
}

#[tokio::test(start_paused = true)]
async fn each_id_is_requested_once_although_the_call_takes_many_seconds() {
    let (network, ids) = (TestNetwork::new(3), list_ids("main", 1..=TIP_HEIGHT));
    network.set_round_trip(Duration::from_millis(400));
    let report = network.open_client().confirm_many(&ids, TIMEOUT).await.unwrap();
    assert_eq!(list_statuses(&report), vec![PaymentStatus::Confirmed; ids.len()]);
    assert_eq!(count_id_requests(&network, &ids), count_expected_requests(&network, 1..=TIP_HEIGHT));
}
