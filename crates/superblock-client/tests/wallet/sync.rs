//! Results, reorg notices, deadlines, cancellation and the choice of peers.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use superblock_client::{ClientOptions, Phase, Progress, UndecidedReason};
use superblock_proof::compute_score;
use superblock_wire::{Request, Response, datagram::DatagramRequest};
use tokio::time::{sleep, timeout};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn returning_phone_needs_at_most_two_round_trips_and_fewer_bytes() {
    let network = TestNetwork::new(12);
    let first = network.open_client().sync(TIMEOUT).await.unwrap();
    let prover = build_main_prover(TIP_HEIGHT + 40);
    network.set_prover(&prover);
    let second = network.open_client().sync(TIMEOUT).await.unwrap();
    let json = serde_json::to_value(&second).unwrap();
    assert_eq!((&json["status"], &json["reason"]), (&"verified".into(), &serde_json::Value::Null));
    assert_eq!(json["tip"]["work"], prover.tip().work.to_string());
    assert_eq!(json["tip_timestamp"], prover.sealed_tip().header.timestamp);
    assert_eq!(json["stable_tip"]["height"], TIP_HEIGHT + 40 - SUFFIX_LENGTH);
    assert_eq!(json["peers"][7]["outcome"], "agreed");
    assert_eq!((second.peers.len(), second.round_trip_count <= 2), (8, true));
    assert!(second.byte_count < first.byte_count);
    let verified = second.result.unwrap();
    assert_eq!((verified.previous_tip, verified.reorg), (Some(first.result.unwrap().tip), None));
}

/// Shipped fault: a reorg across a restart, or below the stored suffix, broke the client.
#[tokio::test(start_paused = true)]
async fn reorg_of_any_depth_across_a_restart_is_reported_once() {
    for depth in [1, SUFFIX_LENGTH, SUFFIX_LENGTH + 1, 500, TIP_HEIGHT] {
        for lead in if depth == TIP_HEIGHT { [500, 1000] } else { [1, 1000] } {
            let network = TestNetwork::new(8);
            let old_tip = expect_verified(&network.open_client()).await.tip;
            let prover = build_prover(build_branch("fork", TIP_HEIGHT - depth, TIP_HEIGHT + lead));
            network.set_prover(&prover);
            let client = network.open_client();
            let report = client.sync(TIMEOUT).await.unwrap();
            let verified =
                report.result.unwrap_or_else(|reason| panic!("depth {depth}, lead {lead}: {reason}"));
            let reorg = verified.reorg.unwrap();
            assert_eq!((verified.tip, reorg.orphaned_tip), (prover.tip(), old_tip));
            assert!(reorg.common_block.height <= TIP_HEIGHT - depth);
            assert_eq!(
                prover.view().read_record(reorg.common_block.height).unwrap().hash,
                reorg.common_block.hash
            );
            assert_eq!(expect_verified(&client).await.reorg, None);
        }
    }
}

/// The stored chain is then a rival with nearly the same work, which no audit can afford to exclude.
#[tokio::test(start_paused = true)]
async fn deep_reorg_with_a_thin_lead_is_undecided_until_the_lead_grows() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    expect_verified(&client).await;
    network.set_prover(&build_prover(build_branch("fork", 0, TIP_HEIGHT + 1)));
    assert_eq!(client.sync(TIMEOUT).await.unwrap().result.unwrap_err().get_code(), "close_race");
    network.set_prover(&build_prover(build_branch("fork", 0, TIP_HEIGHT + 500)));
    assert_eq!(expect_verified(&client).await.reorg.unwrap().common_block.height, 0);
}

#[tokio::test(start_paused = true)]
async fn stored_tip_is_never_returned_without_peers() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    expect_verified(&client).await;
    network.set_behavior(|_| Reaction::Disconnect);
    let json = serde_json::to_value(client.sync(TIMEOUT).await.unwrap()).unwrap();
    assert_eq!((&json["status"], &json["reason"]), (&"undecided".into(), &"no_verifiable_proof".into()));
    assert!(json["tip"].is_null() && json["stable_tip"].is_null() && json["can_retry"] == true);
}

#[tokio::test(start_paused = true)]
async fn minimum_work_of_the_network_file_applies() {
    let mut network = TestNetwork::new(8);
    network.network_file.minimum_work = build_main_prover(TIP_HEIGHT).tip().work + 1;
    let result = network.open_client().sync(TIMEOUT).await.unwrap().result;
    assert_eq!(result.unwrap_err().get_code(), "below_minimum_work");
}

#[tokio::test(start_paused = true)]
async fn deadline_also_covers_the_wait_for_another_call() {
    let network = TestNetwork::new(8);
    network.set_behavior(|_| Reaction::Ignore);
    let client = network.open_client();
    let timeouts = [Duration::from_secs(2), Duration::from_secs(1)];
    let (first, second) = tokio::join!(biased; client.sync(timeouts[0]), client.sync(timeouts[1]));
    for (report, timeout) in [first.unwrap(), second.unwrap()].into_iter().zip(timeouts) {
        assert_eq!(report.result, Err(UndecidedReason::Deadline));
        assert!(report.elapsed.abs_diff(timeout) < Duration::from_millis(10), "{:?}", report.elapsed);
    }
}

#[tokio::test(start_paused = true)]
async fn cancelled_call_closes_its_connections_and_keeps_the_reorg_notice() {
    let network = TestNetwork::new(8);
    let client = network.open_client();
    let old_tip = expect_verified(&client).await.tip;
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 3, TIP_HEIGHT + 1)));
    network.set_behavior(|request| {
        if matches!(request, Request::Inclusion { .. }) { Reaction::Ignore } else { Reaction::Answer }
    });
    timeout(Duration::from_secs(1), client.confirm(old_tip.hash, TIMEOUT)).await.unwrap_err();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(network.count_open_connections(), 0);
    assert_eq!(expect_verified(&client).await.reorg.unwrap().orphaned_tip, old_tip);
}

#[tokio::test(start_paused = true)]
async fn progress_passes_through_every_phase() {
    let (network, events) = (TestNetwork::new(8), Arc::new(Mutex::new(Vec::new())));
    let shared_events = events.clone();
    let on_progress =
        Some(Arc::new(move |progress: Progress| shared_events.lock().unwrap().push(progress)) as _);
    let client = network.open_with_options(ClientOptions { on_progress, ..network.build_options() });
    let report = client.confirm(build_transaction("main", 1).compute_id(), TIMEOUT).await.unwrap();
    let mut events = events.lock().unwrap().clone();
    assert!(events.is_sorted_by_key(|progress| progress.received_byte_count));
    events.dedup_by_key(|progress| progress.phase);
    let phases: Vec<_> = events.iter().map(|progress| progress.phase).collect();
    assert_eq!(phases, [Phase::Connecting, Phase::Verifying, Phase::Confirming, Phase::Saving]);
    assert_eq!(events[3].answered_peer_count, 8);
    assert!((1..report.sync.byte_count).contains(&events[3].received_byte_count));
}

#[tokio::test(start_paused = true)]
async fn rival_score_is_fetched_only_on_request() {
    let (network, fork_height) = (TestNetwork::new(8), TIP_HEIGHT - 600);
    let rival = build_prover(build_branch("fork", fork_height, fork_height + 200));
    network.peers[..2].iter().for_each(|peer| peer.set_prover(&rival));
    let is_argument = |request: &Request| matches!(request, Request::Argument { .. });
    // One of the two answers with the argument of another chain.
    let segment = build_main_prover(TIP_HEIGHT).build_argument(fork_height);
    network.peers[0].set_behavior(move |request| match is_argument(request) {
        true => Reaction::Replace(Response::Segment { segment: segment.clone(), is_last: true }.into()),
        false => Reaction::Answer,
    });
    network.peers[1].set_behavior(|_| Reaction::AnswerAfter(Duration::from_millis(50)));
    let client = network.open_client();
    let mut report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!(network.count_requests(is_argument), 0);
    client.explain_forks(&mut report).await;
    let forks: Vec<_> = report.peers.iter().filter_map(|peer| peer.fork).collect();
    assert_eq!(forks.len(), 2);
    for fork in forks {
        let headers = rival.proof().get_headers_after(fork.fork_point.height);
        let expected =
            compute_score(&network.network_file.consensus, headers, rival.tip().work - fork.fork_point.work);
        assert_eq!(fork.peer_score, Some(expected));
    }
}

/// A thread's generator would repeat in the children of a fork; the bindings' tests fork.
#[tokio::test(start_paused = true)]
async fn no_nonce_repeats() {
    let network = TestNetwork::new(8);
    for _ in 0..3 {
        expect_verified(&network.open_client()).await;
    }
    let nonces = network.list_datagrams().into_iter().filter_map(|datagram| match datagram {
        DatagramRequest::Claim { nonce, .. } => Some(nonce),
        _ => None,
    });
    assert_eq!(nonces.collect::<BTreeSet<_>>().len(), 24);
}
