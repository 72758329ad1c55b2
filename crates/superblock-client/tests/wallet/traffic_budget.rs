//! The bound on the packets and connects of one call with all its restarts, as the peers count them.

use std::time::Duration;

use superblock_client::{Client, PaymentStatus};
use superblock_wire::Request;

use crate::support::*;

/// The sums of a call's allowances in `docs/architecture.md`.
const PACKET_LIMIT: usize = 2944;
const CONNECT_LIMIT: u64 = 1632;
const LONG_TIMEOUT: Duration = Duration::from_secs(600);

#[track_caller]
fn assert_within_budget(network: &TestNetwork) {
    let connect_count = network.count_connections();
    let packet_count = network.list_datagrams().len() + connect_count as usize;
    assert!(
        packet_count <= PACKET_LIMIT && connect_count <= CONNECT_LIMIT,
        "{packet_count} datagrams and handshakes, and {connect_count} connects"
    );
}

/// Restarts `call` every 700 ms.
async fn run_with_network_changes<T>(client: &Client, call: impl Future<Output = T>) -> T {
    let change_networks = async {
        loop {
            tokio::time::sleep(Duration::from_millis(700)).await;
            client.notify_network_change();
        }
    };
    tokio::select! {
        result = call => result,
        never = change_networks => never,
    }
}

fn create_resetting_network() -> TestNetwork {
    let network = TestNetwork::new(32);
    network.set_behavior(|request| match request {
        Request::Claim | Request::Details => Reaction::Answer,
        _ => Reaction::Disconnect,
    });
    network
}

#[tokio::test(start_paused = true)]
async fn restarts_of_a_sync_share_one_budget_and_the_next_call_has_its_own() {
    for build_options in TRANSPORTS {
        let network = create_resetting_network();
        let client = network.open_with_options(build_options(&network));
        let report = run_with_network_changes(&client, client.sync(LONG_TIMEOUT)).await.unwrap();
        assert_within_budget(&network);
        assert!(report.result.is_err() && report.retry_after.is_some() && report.stalled_peers.is_empty());
        network.set_behavior(|_| Reaction::Answer);
        expect_verified(&client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarts_of_a_followers_update_share_one_budget() {
    let network = create_resetting_network();
    let client = network.open_client();
    let mut follower = client.follow(Duration::from_secs(1), LONG_TIMEOUT);
    let report = run_with_network_changes(&client, follower.wait_for_update()).await.unwrap();
    assert_within_budget(&network);
    assert!(report.retry_after.is_some());
}

#[tokio::test(start_paused = true)]
async fn restarts_of_a_send_share_one_budget() {
    let network = create_resetting_network();
    let client = network.open_client();
    let report = run_with_network_changes(&client, client.send(b"payment", LONG_TIMEOUT)).await.unwrap();
    assert_within_budget(&network);
    assert_eq!(report.status, superblock_client::SendStatus::Unknown);
    assert!(report.retry_after.is_some());
}

/// Five peers deny the payment at once. The replicas of two others use up the connects before the last peer answers.
#[tokio::test(start_paused = true)]
async fn a_confirmation_that_has_used_its_budget_does_not_deny_the_payment() {
    let mut network = TestNetwork::new(8);
    (0..120).for_each(|index| network.add_replica(index % 2));
    for (index, peer) in network.peers.iter().enumerate() {
        peer.set_behavior(move |request| match (request, index) {
            (Request::Inclusion { .. }, 2..=6) => {
                Reaction::Replace(Box::new(superblock_wire::Response::Inclusion(None)))
            }
            (Request::Inclusion { .. }, 7) => Reaction::AnswerAfter(Duration::from_secs(5)),
            (Request::Inclusion { .. }, _) => Reaction::Disconnect,
            _ => Reaction::Answer,
        });
    }
    let id = build_transaction("main", 100).compute_id();
    let report = network.open_client().confirm(id, LONG_TIMEOUT).await.unwrap();
    assert!(report.sync.result.is_ok() && network.count_connections() <= 256);
    assert_eq!(report.get_status(), PaymentStatus::Unknown);
}
