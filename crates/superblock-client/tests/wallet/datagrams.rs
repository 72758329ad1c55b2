//! Claims by datagram, the fallback to TCP, and the memory of a blocked network.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use superblock_client::PeerOutcome;
use superblock_wire::{
    Request,
    datagram::{DatagramRequest, Tag},
};

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

fn create_network() -> TestNetwork {
    let network = TestNetwork::new(8);
    network.set_round_trip(ROUND_TRIP);
    network
}

/// Syncs a new phone, and then the same phone 40 blocks later. Every peer must agree.
/// Returns the round trips and the milliseconds of each sync.
async fn sync_new_and_returning(network: &TestNetwork) -> [(usize, u128); 2] {
    let sync_to_height = async |height| {
        let prover = build_main_prover(height);
        network.set_prover(&prover);
        network.clock.offset_seconds.store(60 * (height - TIP_HEIGHT) as i64, Ordering::Relaxed);
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert_eq!(report.result.as_ref().unwrap().tip, prover.tip());
        assert!(report.peers.iter().all(|peer| peer.outcome == PeerOutcome::Agreed), "{report:?}");
        (report.round_trip_count, report.elapsed.as_millis())
    };
    [sync_to_height(TIP_HEIGHT).await, sync_to_height(TIP_HEIGHT + 40).await]
}

#[tokio::test(start_paused = true)]
async fn new_and_returning_phones_need_two_round_trips_and_ten_datagrams() {
    let network = create_network();
    assert_eq!(sync_new_and_returning(&network).await, [(2, 2 * ROUND_TRIP.as_millis()); 2]);
    assert_eq!((network.count_connections(), network.list_datagrams().len()), (0, 20));
}

/// The hello takes a round trip of its own on the connection.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "T67: ")]
async fn blocked_udp_falls_back_to_tcp_after_a_bounded_delay() {
    let network = create_network();
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    let [(_, new_ms), (_, returning_ms)] = sync_new_and_returning(&network).await;
    assert!(new_ms <= 750 && returning_ms <= 400, "{new_ms} ms and {returning_ms} ms");
    assert_eq!(network.count_connections(), 2);
    assert!(returning_ms <= 300, "T67: a sync is slower than in release 0.4.0: {returning_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn only_honest_peer_wins_without_udp() {
    for stored_height in [None, Some(TIP_HEIGHT - 700)].into_iter().cycle().take(16) {
        let network = create_network();
        if let Some(height) = stored_height {
            network.set_prover(&build_main_prover(height));
            expect_verified(&network.open_client()).await;
        }
        let honest_prover = build_main_prover(TIP_HEIGHT);
        network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 600, TIP_HEIGHT - 500)));
        network.peers[0].set_prover(&honest_prover);
        network.peers[0].set_datagram_filter(|_, _| None);
        assert_eq!(expect_verified(&network.open_client()).await.tip, honest_prover.tip());
    }
}

#[tokio::test(start_paused = true)]
async fn lost_datagram_is_repeated_without_a_stream() {
    for lossy_peer_count in [1, 2, 4, 7] {
        let network = create_network();
        for peer in &network.peers[..lossy_peer_count] {
            let is_lost = AtomicBool::new(true);
            peer.set_datagram_filter(move |request, reply| {
                let is_claim = matches!(request, DatagramRequest::Claim { .. });
                (!is_claim || !is_lost.fetch_not(Ordering::Relaxed)).then_some(reply)
            });
        }
        sync_new_and_returning(&network).await;
        assert_eq!(network.count_connections(), 0, "{lossy_peer_count} peers");
    }
}

#[tokio::test(start_paused = true)]
async fn loss_of_one_reply_of_every_peer_costs_no_connection() {
    for is_returning in [true, false].into_iter().cycle().take(32) {
        let network = create_network();
        if is_returning {
            expect_verified(&network.open_client()).await;
        }
        for peer in &network.peers {
            let has_lost = AtomicBool::new(false);
            peer.set_datagram_filter(move |request, reply| {
                (matches!(request, DatagramRequest::Hello { .. }) || has_lost.swap(true, Ordering::Relaxed))
                    .then_some(reply)
            });
        }
        assert_eq!(expect_verified(&network.open_client()).await.tip.height, TIP_HEIGHT);
        assert_eq!(network.count_connections(), 0, "is_returning: {is_returning}");
    }
}

#[tokio::test(start_paused = true)]
async fn forged_replayed_and_malformed_replies_fall_back_to_tcp_and_blame_no_peer() {
    let recorded_network = TestNetwork::new(1);
    let request = DatagramRequest::Claim { tag: Tag::default(), nonce: [7; 16], stripe: None };
    let recorded_reply = recorded_network.peers[0].answer_datagram(&request.encode()).await.remove(0);
    /// Maps the honest reply and a recorded one to the delivered reply.
    type Mutation = fn(Vec<u8>, &[u8]) -> Vec<u8>;
    let mutations: [Mutation; 4] = [
        |_, _| Vec::new(),
        |_, _| vec![0x83; 2000],
        |reply, _| [&reply[..20], &[!reply[20]], &reply[21..]].concat(),
        // The first 9 bytes are the type and the tag.
        |reply, recorded_reply| [&reply[..9], &recorded_reply[9..]].concat(),
    ];
    // A malformed reply is like a lost one, so one connection relays all claims. A false signature moves its own peer to Noise.
    for (mutate, expected_connection_count) in mutations.into_iter().zip([2, 2, 2, 16]) {
        let network = create_network();
        for peer in &network.peers {
            let recorded_reply = recorded_reply.clone();
            peer.set_datagram_filter(move |request, reply| {
                let is_spared =
                    expected_connection_count > 2 && matches!(request, DatagramRequest::Hello { .. });
                Some(if is_spared { reply } else { mutate(reply, &recorded_reply) })
            });
        }
        sync_new_and_returning(&network).await;
        assert_eq!(network.count_connections(), expected_connection_count);
    }
}

/// Returns a network in which every peer reorganizes its chain right after its first claim.
fn create_reorganizing_network(loses_claimed_tip: bool) -> TestNetwork {
    let network = create_network();
    let fork_prover = build_prover(build_branch("fork", TIP_HEIGHT - 3, TIP_HEIGHT + 1));
    for peer in &network.peers {
        if !loses_claimed_tip {
            peer.retained_provers.lock().unwrap().push(build_main_prover(TIP_HEIGHT));
        }
        let (shared_peer, fork_prover) = (peer.clone(), fork_prover.clone());
        peer.set_datagram_filter(move |request, reply| {
            if matches!(request, DatagramRequest::Claim { .. }) {
                shared_peer.set_prover(&fork_prover);
            }
            Some(remove_tip_hint(remove_stripe(&reply)))
        });
    }
    network
}

#[tokio::test(start_paused = true)]
async fn reorg_after_the_claims_changes_the_result_only_if_the_peers_lost_the_tip() {
    for (loses_claimed_tip, expected_height) in [(false, TIP_HEIGHT), (true, TIP_HEIGHT + 1)] {
        let report =
            create_reorganizing_network(loses_claimed_tip).open_client().sync(TIMEOUT).await.unwrap();
        assert!(report.peers.iter().all(|peer| peer.outcome != PeerOutcome::WrongReply), "{report:?}");
        assert_eq!(
            report.result.as_ref().map(|verified| verified.tip.height),
            Ok(expected_height),
            "{report:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn blocked_network_is_remembered_until_a_datagram_is_answered() {
    let network = create_network();
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    let sync_phone = async || {
        let connection_count = network.count_connections();
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert!(report.result.is_ok(), "{report:?}");
        (report.elapsed.as_millis(), network.count_connections() - connection_count)
    };
    assert!(sync_phone().await.0 > 400);
    assert_eq!(sync_phone().await, (300, 1));
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, reply| Some(reply)));
    assert_eq!([sync_phone().await, sync_phone().await], [(300, 1), (200, 0)]);
}

#[tokio::test(start_paused = true)]
async fn outage_is_not_taken_for_blocked_udp() {
    let network = create_network();
    expect_verified(&network.open_client()).await;
    network.set_behavior(|_| Reaction::Ignore);
    assert_eq!(
        network.open_client().sync(TIMEOUT).await.unwrap().result.unwrap_err().get_code(),
        "no_verifiable_proof"
    );
    network.set_behavior(|_| Reaction::Answer);
    assert_eq!(network.open_client().sync(TIMEOUT).await.unwrap().elapsed, 2 * ROUND_TRIP);
}

#[tokio::test(start_paused = true)]
async fn missing_or_wrong_signing_key_is_learned_and_stored() {
    for signing_key in [None, Some(superblock_wire::KeyPair::from_private_key([99; 32]).signing_key())] {
        let mut network = create_network();
        network.network_file.peers.iter_mut().for_each(|peer| peer.signing_key = signing_key);
        expect_verified(&network.open_client()).await;
        let connection_count = network.count_connections();
        assert!(connection_count >= 8);
        expect_verified(&network.open_client()).await;
        assert_eq!(network.count_connections(), connection_count);
    }
}

/// On a slow link with a deep queue, the chunks of the first request arrive before anything else.
#[tokio::test(start_paused = true)]
async fn chunks_that_arrive_after_the_last_retransmission_complete_the_proof() {
    let network = create_network();
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, reply| Some(remove_stripe(&reply))));
    network.set_behavior(|request| match request {
        Request::Update { .. } => Reaction::AnswerAfter(Duration::from_secs(3)),
        Request::Proof { .. } => Reaction::Ignore,
        _ => Reaction::Answer,
    });
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!((report.result.is_ok(), report.elapsed.as_secs()), (true, 3), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn blocked_udp_does_not_widen_the_sample() {
    let network = TestNetwork::new(20);
    network.set_round_trip(ROUND_TRIP);
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!((report.result.is_ok(), report.peers.len(), network.count_connections()), (true, 8, 1));
}
