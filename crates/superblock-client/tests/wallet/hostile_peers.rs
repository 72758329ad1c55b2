//! Hostile peers against the draw and the memory, across syncs.

use std::{
    collections::BTreeSet,
    fs,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_client::{BlockStatus, Client, PeerOutcome, SyncReport};
use superblock_wire::{Request, Response, datagram::DatagramRequest};

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);
pub const HONEST_HEIGHT: u64 = TIP_HEIGHT + 400;
pub const FORK_HEIGHT: u64 = TIP_HEIGHT + 150;

fn create_network(peer_count: u8) -> TestNetwork {
    let network = TestNetwork::new(peer_count);
    network.set_round_trip(ROUND_TRIP);
    network
}

/// Lets the peers at `honest_indexes` serve the heavier chain with `round_trip`, and the others a lighter fork.
pub fn split_network(network: &TestNetwork, honest_indexes: Range<usize>, round_trip: Duration) {
    network.set_behavior(|_| Reaction::Answer);
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT, FORK_HEIGHT)));
    let honest_prover = build_main_prover(HONEST_HEIGHT);
    for peer in &network.peers[honest_indexes] {
        peer.set_prover(&honest_prover);
        *peer.round_trip.lock().unwrap() = round_trip;
    }
}

/// Lists the first `shared_count` peers in one /16, and each other one in its own. The mocks route by port.
fn assign_prefixes(network: &mut TestNetwork, shared_count: usize) {
    for (index, peer) in network.network_file.peers.iter_mut().enumerate() {
        let prefix = if index < shared_count { 0 } else { index };
        peer.host = format!("240.{prefix}.{index}.1").parse().unwrap();
    }
}

/// Returns the heights that `sync_count` syncs adopt, each from the current state file.
async fn list_adopted_heights(network: &TestNetwork, sync_count: usize) -> BTreeSet<u64> {
    let (state, mut heights) = (fs::read(network.get_state_path()).unwrap(), BTreeSet::new());
    for _ in 0..sync_count {
        heights.insert(expect_verified(&network.open_client()).await.tip.height);
        fs::write(network.get_state_path(), &state).unwrap();
    }
    heights
}

/// Makes `peer` answer claims, and over Noise also the requests for which `is_served` holds.
fn withhold_data(peer: &MockPeer, is_served: fn(&Request) -> bool) {
    peer.set_datagram_filter(|request, reply| {
        matches!(request, DatagramRequest::Claim { .. }).then_some(reply)
    });
    peer.set_behavior(move |request| {
        match matches!(request, Request::Claim | Request::Details) || is_served(request) {
            true => Reaction::Answer,
            false => Reaction::Ignore,
        }
    });
}

async fn is_sync_slow(client: &Client) -> bool {
    let report = client.sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result.as_ref().map(|verified| verified.tip.height), Ok(TIP_HEIGHT), "{report:?}");
    report.elapsed > Duration::from_secs(1)
}

#[tokio::test(start_paused = true)]
async fn slow_honest_peers_win_although_they_were_down_in_the_last_sync() {
    for network in TestNetwork::create_twins(|| create_network(8)) {
        network.peers[..2].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
        expect_verified(&network.open_client()).await;
        for (honest_count, expected_height) in [(2, HONEST_HEIGHT), (0, FORK_HEIGHT)] {
            split_network(&network, 0..honest_count, 6 * ROUND_TRIP);
            assert_eq!(list_adopted_heights(&network, 20).await, [expected_height].into());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn third_of_the_peers_gain_nothing_from_prefixes_of_their_own() {
    for (shared_count, stopped_count) in [(17, 0), (16, 2)] {
        for mut network in TestNetwork::create_twins(|| create_network(24)) {
            assign_prefixes(&mut network, shared_count);
            expect_verified(&network.open_client()).await;
            split_network(&network, 0..16, ROUND_TRIP);
            network.peers[..stopped_count].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
            assert_eq!(list_adopted_heights(&network, 40).await, [HONEST_HEIGHT].into());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn third_of_the_peers_gain_nothing_from_six_remembered_honest_ones() {
    for mut network in TestNetwork::create_twins(|| create_network(24)) {
        assign_prefixes(&mut network, 16);
        network.peers[..6].iter().for_each(|peer| peer.set_behavior(|_| Reaction::Ignore));
        let mut options = network.build_options();
        options.sync.peer_count = 24;
        let report = network.open_with_options(options).sync(TIMEOUT).await.unwrap();
        let silent_count = report.peers.iter().filter(|peer| peer.outcome == PeerOutcome::Silent).count();
        assert_eq!((report.result.err(), silent_count), (None, 6));
        split_network(&network, 0..16, 6 * ROUND_TRIP);
        assert_eq!(list_adopted_heights(&network, 40).await, [HONEST_HEIGHT].into());
    }
}

#[tokio::test(start_paused = true)]
async fn each_peer_that_stalls_after_its_first_round_delays_at_most_one_sync() {
    let (network, mut slow_count) = (create_network(20).with_quorum(), 0);
    let heavier = build_prover(build_branch("fork", TIP_HEIGHT - 1000, TIP_HEIGHT + 1000));
    for peer in &network.peers[..7] {
        peer.set_prover(&heavier);
        withhold_data(peer, |request| match request {
            Request::Opening(opening) => opening.work_points.is_empty(),
            Request::Proof { header_limit, .. } => *header_limit < u16::MAX,
            _ => false,
        });
    }
    for _ in 0..50 {
        slow_count += usize::from(is_sync_slow(&network.open_client()).await);
    }
    assert!((1..=7).contains(&slow_count), "{slow_count}");
    network.assert_default_syncs_are_safe(7).await;
}

#[tokio::test(start_paused = true)]
async fn each_peer_that_stalls_in_alternate_syncs_delays_at_most_one_sync() {
    let (network, mut slow_count) = (create_network(20).with_quorum(), 0);
    let provers = [
        build_main_prover(TIP_HEIGHT),
        build_prover(build_branch("fork", TIP_HEIGHT - 100, TIP_HEIGHT + 100)),
    ];
    network.peers[..7].iter().for_each(|peer| withhold_data(peer, |_| false));
    for sync_index in 0..50 {
        (0..7).for_each(|index| network.peers[index].set_prover(&provers[(sync_index + index) % 2]));
        slow_count += usize::from(is_sync_slow(&network.open_client()).await);
    }
    assert!((1..=7).contains(&slow_count), "{slow_count}");
    network.assert_default_syncs_are_safe(7).await;
}

#[tokio::test(start_paused = true)]
async fn peer_with_a_wrong_reply_is_skipped_after_a_restart() {
    let (network, mut outcomes) = (TestNetwork::new(13).with_quorum(), Vec::new());
    network.peers[0].set_behavior(|_| Reaction::Replace(Response::Inclusion(None).into()));
    for _ in 0..30 {
        let report = network.open_client().sync(TIMEOUT).await.unwrap();
        assert_eq!(report.result.unwrap().tip.height, TIP_HEIGHT);
        outcomes.extend(report.peers.iter().filter(|peer| peer.peer.port == 1).map(|peer| peer.outcome));
    }
    assert_eq!(outcomes, [PeerOutcome::WrongReply]);
    network.assert_default_syncs_are_safe(0).await;
}

#[tokio::test(start_paused = true)]
async fn fast_lagging_peer_cannot_orphan_the_tip_of_seven_slow_ones() {
    let network = create_network(8);
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 1));
    for peer in &network.peers[1..] {
        peer.set_behavior(|request| match request {
            Request::Claim | Request::Details => Reaction::Answer,
            _ => Reaction::AnswerAfter(Duration::from_secs(2)),
        });
    }
    let block = build_main_prover(TIP_HEIGHT).tip().into();
    let report = network.open_client().check_blocks(&[block], TIMEOUT).await.unwrap();
    let has_adopted_parent = report.sync.result.unwrap().tip.height < TIP_HEIGHT;
    assert_eq!(
        report.blocks[0].status,
        if has_adopted_parent { BlockStatus::Unknown } else { BlockStatus::OnChain }
    );
}

/// Returns the result of a sync that restarts after its first claims. `peers[0]` then answers nothing more.
async fn restart_after_claims(
    network: &TestNetwork,
    is_suspension: bool,
    on_restart: impl Fn(),
) -> SyncReport {
    withhold_data(&network.peers[0], |_| false);
    network.peers[1..]
        .iter()
        .for_each(|peer| peer.set_datagram_filter(|_, reply| Some(remove_tip_hint(reply))));
    let client = network.open_client();
    let (report, ()) = tokio::join!(client.sync(TIMEOUT), async {
        let is_claim = |request: &DatagramRequest| matches!(request, DatagramRequest::Claim { .. });
        while !network.peers[0].datagrams.lock().unwrap().iter().any(is_claim) {
            tokio::time::sleep(ROUND_TRIP / 10).await;
        }
        tokio::time::sleep(ROUND_TRIP * 3 / 2).await;
        network.peers[0].set_datagram_filter(|_, _| None);
        network.peers[0].set_behavior(|_| Reaction::Ignore);
        on_restart();
        if is_suspension { network.clock.suspend_for(6) } else { client.notify_network_change() }
    });
    report.unwrap()
}

#[tokio::test(start_paused = true)]
async fn heavier_claim_stands_after_a_suspension_or_a_network_change() {
    for is_suspension in [true, false] {
        let network = create_network(8);
        split_network(&network, 0..1, ROUND_TRIP);
        let report = restart_after_claims(&network, is_suspension, || {}).await;
        let result = report.result.map(|verified| verified.tip.height).map_err(|reason| reason.get_code());
        assert_eq!(result, Err("silent_higher_claim"));
        assert_eq!(report.stalled_peers, network.network_file.peers[..1]);
    }
}

#[tokio::test(start_paused = true)]
async fn lighter_claim_from_before_a_restart_is_beaten_without_its_peer() {
    for orphaned_count in [0, 2] {
        let network = create_network(8);
        let later = build_prover(build_branch("fork", TIP_HEIGHT - orphaned_count, TIP_HEIGHT + 60));
        let report = restart_after_claims(&network, true, || network.set_prover(&later)).await;
        assert_eq!(report.result.map(|verified| verified.tip), Ok(later.tip()));

        let network = create_network(8);
        network.peers[1..].iter().for_each(|peer| peer.set_prover(&later));
        let report = restart_after_claims(&network, true, || {}).await;
        assert_eq!(report.result.map(|verified| verified.tip), Ok(later.tip()));
    }
}

#[tokio::test(start_paused = true)]
async fn claim_that_is_queued_at_a_restart_stands() {
    for is_suspension in [true, false] {
        let network = create_network(8);
        split_network(&network, 0..1, Duration::ZERO);
        network.set_round_trip(ROUND_TRIP);
        *network.peers[0].round_trip.lock().unwrap() = Duration::ZERO;
        network.disable_relays();
        let client = Arc::new(network.open_client());
        let (shared_client, clock, is_first) =
            (Arc::downgrade(&client), network.clock.clone(), AtomicBool::new(true));
        // The restart precedes the delivery of the peer's only reply.
        network.peers[0].set_datagram_filter(move |_, reply| {
            is_first.swap(false, Ordering::Relaxed).then_some(())?;
            if is_suspension {
                clock.suspend_for(6)
            } else {
                shared_client.upgrade()?.notify_network_change()
            }
            Some(reply)
        });
        let is_first = AtomicBool::new(true);
        // A reply to a hello has no claim.
        network.peers[0].set_behavior(move |request| {
            match *request == Request::Claim && is_first.swap(false, Ordering::Relaxed) {
                true => Reaction::Answer,
                false => Reaction::Ignore,
            }
        });
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_eq!(report.stalled_peers, network.network_file.peers[..1], "is_suspension {is_suspension}");
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_was_drawn_before_a_restart_is_asked_again() {
    let network = create_network(16);
    network
        .set_behavior(|request| if *request == Request::Claim { Reaction::Ignore } else { Reaction::Answer });
    let client = network.open_client();
    let (report, asked_count) = tokio::join!(client.sync(TIMEOUT), async {
        let is_claim = |request: &DatagramRequest| matches!(request, DatagramRequest::Claim { .. });
        let count_asked_peers = || {
            network.peers.iter().filter(|peer| peer.datagrams.lock().unwrap().iter().any(is_claim)).count()
        };
        while count_asked_peers() <= 8 {
            tokio::time::sleep(ROUND_TRIP).await;
        }
        network.set_behavior(|_| Reaction::Answer);
        client.notify_network_change();
        count_asked_peers()
    });
    assert!(report.unwrap().count_answered_peers() >= asked_count);
}

#[tokio::test(start_paused = true)]
async fn peer_that_extends_a_far_lighter_fork_does_not_restart_the_call() {
    let network = TestNetwork::new(8);
    network.disable_relays();
    let fork_height = TIP_HEIGHT - 1000;
    let provers = Vec::from_iter(
        (100..130).map(|count| build_prover(build_branch("fork", fork_height, fork_height + count))),
    );
    network.peers[0].set_prover(&provers[0]);
    network.peers[0].retained_provers.lock().unwrap().clone_from(&provers);
    let (peer, provers) = (Arc::downgrade(&network.peers[0]), std::sync::Mutex::new(provers.into_iter()));
    network.peers[0].set_behavior(move |_| {
        if let Some((peer, prover)) = peer.upgrade().zip(provers.lock().unwrap().next()) {
            peer.set_prover(&prover);
        }
        Reaction::Answer
    });
    let report = network.open_client().confirm(superblock_client::Hash::ZERO, TIMEOUT).await.unwrap();
    assert!(report.sync.result.is_ok(), "{report:?}");
}

/// Returns the report of a `confirm`, in which one peer changes to the next of `provers` after each signed claim.
async fn confirm_with_rising_claims(
    provers: Vec<Arc<superblock_proof::Prover>>,
    is_ready: bool,
    known_tip: Option<superblock_wire::KnownTip>,
) -> superblock_client::SyncReport {
    let network = TestNetwork::new(8);
    network.peers[0].known_tips.lock().unwrap().extend(known_tip);
    network.disable_relays();
    network.peers[0].set_prover(&provers[0]);
    network.peers[0].is_ready.store(is_ready, std::sync::atomic::Ordering::Relaxed);
    network.peers[0].retained_provers.lock().unwrap().clone_from(&provers);
    let (peer, provers) =
        (Arc::downgrade(&network.peers[0]), std::sync::Mutex::new(provers.into_iter().skip(1)));
    network.peers[0].set_datagram_filter(move |request, reply| {
        if matches!(request, superblock_wire::datagram::DatagramRequest::Claim { .. })
            && let Some((peer, prover)) = peer.upgrade().zip(provers.lock().unwrap().next())
        {
            peer.set_prover(&prover);
        }
        Some(reply)
    });
    let report = network.open_client().confirm(superblock_client::Hash::ZERO, TIMEOUT).await.unwrap().sync;
    assert!(
        network.count_requests(|request| matches!(request, Request::Inclusion { .. })) <= 8,
        "the call has repeated its queries"
    );
    report
}

#[tokio::test(start_paused = true)]
async fn peer_that_gains_over_k_blocks_in_each_query_causes_an_audit_and_no_refusal() {
    let heights = || (0..6).map(|index| 400 + 350 * index);
    let forks = heights().map(|height| build_prover(build_branch("fork", 100, height)));
    for (provers, is_ready) in [(forks.collect(), true), (heights().map(build_main_prover).collect(), false)]
    {
        let report = confirm_with_rising_claims(provers, is_ready, None).await;
        assert!(report.result.is_ok(), "is_ready {is_ready}: {:?}", report.result);
        let lowest_height = report.peers.iter().filter_map(|peer| peer.tip).map(|tip| tip.height).min();
        assert!(lowest_height > heights().next(), "is_ready {is_ready}: no sync had the later claim");
    }
}

/// Each fork's claim names only blocks below the fork point, so it looks like an extension of the verified tip.
#[tokio::test(start_paused = true)]
async fn heavier_fork_in_each_of_two_rounds_of_queries_stands() {
    let network = TestNetwork::new(8);
    network.disable_relays();
    let [first_fork, second_fork] = [("first", 3), ("second", 5)]
        .map(|(name, count)| build_prover(build_branch(name, TIP_HEIGHT - 1, TIP_HEIGHT + count)));
    let (peer, expected_tip) = (Arc::downgrade(&network.peers[0]), second_fork.tip());
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 20));
    // The peer changes its chain after its claim, and again once it has served the first fork.
    network.peers[0].set_datagram_filter(move |request, reply| {
        let is_claim = matches!(request, superblock_wire::datagram::DatagramRequest::Claim { .. });
        peer.upgrade()?.set_prover(if is_claim { &first_fork } else { &second_fork });
        Some(reply)
    });
    let report = network.open_client().confirm(superblock_client::Hash::ZERO, TIMEOUT).await.unwrap().sync;
    assert_eq!(report.result.map(|verified| verified.tip), Ok(expected_tip));
}

#[tokio::test(start_paused = true)]
async fn claim_that_arrives_by_datagram_during_the_queries_stands() {
    let network = TestNetwork::new(8);
    split_network(&network, 0..1, Duration::ZERO);
    network.disable_relays();
    *network.peers[0].round_trip.lock().unwrap() = Duration::from_millis(5500);
    network.set_behavior(|request| match request {
        superblock_wire::Request::Inclusion { .. } => Reaction::AnswerAfter(Duration::from_millis(1500)),
        _ => Reaction::Answer,
    });
    let report = network.open_client().confirm(superblock_client::Hash::ZERO, TIMEOUT).await.unwrap().sync;
    assert!(report.elapsed > Duration::from_millis(5500), "the call ended before the claim arrived");
    assert_ne!(report.result.map(|verified| verified.tip.height), Ok(FORK_HEIGHT));
}

/// The slow peer signs each claim 5.5 s after its request, which is five blocks above the winner of that sync.
#[tokio::test(start_paused = true)]
async fn late_claims_that_extend_the_winner_cause_no_refusal() {
    let network = TestNetwork::new(8);
    network.disable_relays();
    let provers = Vec::from_iter((0..46).map(|count| build_main_prover(TIP_HEIGHT + count)));
    network.peers.iter().for_each(|peer| peer.retained_provers.lock().unwrap().clone_from(&provers));
    network.set_behavior(|request| match request {
        Request::Inclusion { .. } => Reaction::AnswerAfter(Duration::from_millis(1700)),
        _ => Reaction::Answer,
    });
    network.peers[0].set_behavior(|request| match request {
        Request::Claim => Reaction::AnswerAfter(Duration::from_millis(5500)),
        _ => Reaction::Disconnect,
    });
    let client = network.open_client();
    let (report, ()) = tokio::join!(client.confirm(superblock_client::Hash::ZERO, TIMEOUT), async {
        for prover in &provers {
            network.set_prover(prover);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
    let report = report.unwrap().sync;
    assert!(report.result.is_ok(), "T35: late claims of extensions caused {:?}", report.result);
    assert!(report.result.unwrap().tip.height > TIP_HEIGHT, "no late claim restarted the call");
}

#[tokio::test(start_paused = true)]
async fn peer_that_downloads_a_beaten_known_tip_does_not_restart_the_call() {
    let tip = build_main_prover(TIP_HEIGHT).tip();
    let ancestor = Some((tip.height, superblock_wire::message::shorten_hash(&tip.hash)));
    let provers = [250, TIP_HEIGHT - 100].map(build_main_prover).into();
    let report = confirm_with_rising_claims(
        provers,
        false,
        Some(superblock_wire::KnownTip { work: tip.work, ancestor }),
    )
    .await;
    assert!(report.result.is_ok(), "{:?}", report.result);
}

#[tokio::test(start_paused = true)]
async fn sync_that_one_peer_blocks_stores_that_udp_is_blocked() {
    let network = TestNetwork::new(8);
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    network.peers[0].is_ready.store(false, std::sync::atomic::Ordering::Relaxed);
    network.peers[0].known_tips.lock().unwrap().push(superblock_wire::KnownTip::UNHEARD);
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert_eq!(report.result.unwrap_err().get_code(), "silent_higher_claim");
    network.peers[0].is_ready.store(true, std::sync::atomic::Ordering::Relaxed);
    let datagram_count = network.list_datagrams().len();
    expect_verified(&network.open_client()).await;
    assert!(network.list_datagrams().len() <= datagram_count + 2, "the retry sent more than its UDP probes");
}

#[tokio::test(start_paused = true)]
async fn sync_without_udp_draws_no_further_peers_if_no_node_relays() {
    let network = TestNetwork::new(24);
    network.set_round_trip(Duration::from_millis(50));
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    expect_verified(&network.open_client()).await;
    network.disable_relays();
    let report = network.open_client().sync(TIMEOUT).await.unwrap();
    assert!(report.result.is_ok(), "{:?}", report.result);
    assert_eq!(report.peers.len(), 8, "T7: the retry drew further peers");
}
