//! Syncs with a list that has monitors.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use superblock_client::{Client, ClientOptions, SyncReport};
use superblock_responder::{TipSource, build_unknown_tip};
use superblock_wire::{
    KnownTip, Request, Response,
    datagram::{DatagramReply, DatagramRequest, SignedClaim},
    relay::shorten_key,
};
use tokio::time::sleep;

use crate::support::*;

const ROUND_TRIP: Duration = Duration::from_millis(100);

fn create_network(peer_count: u8) -> TestNetwork {
    let network = TestNetwork::new(peer_count).with_monitors(3);
    network.set_round_trip(ROUND_TRIP);
    network
}

async fn run_sync(network: &TestNetwork, options: ClientOptions) -> SyncReport {
    Client::new(network.network_file.clone(), None, options).unwrap().sync(TIMEOUT).await.unwrap()
}

#[track_caller]
fn assert_main_tip(report: &SyncReport, height: u64) {
    assert_eq!(
        report.result.clone().map(|verified| verified.tip),
        Ok(build_main_prover(height).tip()),
        "{report:?}"
    );
}

#[track_caller]
fn assert_refusal(report: &SyncReport, code: &str) {
    assert_eq!(report.result.as_ref().err().map(|reason| reason.get_code()), Some(code), "{report:?}");
}

fn stop_nodes(nodes: &[Arc<MockPeer>]) {
    nodes.iter().for_each(|node| node.set_behavior(|_| Reaction::Ignore));
}

/// Makes `peers` claim a heavier tip and serve nothing of it.
fn start_stallers(peers: &[Arc<MockPeer>]) {
    for peer in peers {
        peer.set_prover(&build_prover(build_branch("stall", TIP_HEIGHT - 5, TIP_HEIGHT + 40)));
        peer.set_behavior(|request| match request {
            Request::Claim | Request::SignedClaim { .. } | Request::Details | Request::Attest(_) => {
                Reaction::Answer
            }
            _ => Reaction::Ignore,
        });
    }
}

fn mark_peers(network: &TestNetwork, monitors: Range<usize>, peers: Range<usize>) {
    let prefixes =
        Vec::from_iter(network.network_file.peers[peers].iter().map(|peer| shorten_key(&peer.key)));
    network.get_monitors()[monitors]
        .iter()
        .for_each(|monitor| monitor.marks.lock().unwrap().faulty.clone_from(&prefixes));
}

/// Returns 8 peers, of which all but the last serve a lighter fork of 120 blocks.
fn create_forked_network() -> TestNetwork {
    let (network, fork) =
        (create_network(8), build_prover(build_branch("fork", TIP_HEIGHT - 120, TIP_HEIGHT - 70)));
    network.peers[..7].iter().for_each(|peer| peer.set_prover(&fork));
    network
}

#[tokio::test(start_paused = true)]
async fn attested_sync_takes_two_round_trips_and_asks_one_entry() {
    let network = create_network(24);
    let report = run_sync(&network, network.build_options()).await;
    assert_main_tip(&report, TIP_HEIGHT);
    assert!(report.is_attested);
    assert_eq!((report.peers.len(), report.round_trip_count, network.count_connections()), (8, 2, 0));
    assert!(report.elapsed < 3 * ROUND_TRIP, "{report:?}");
    let datagrams = network.list_datagrams();
    assert_eq!(
        datagrams
            .iter()
            .filter(|request| matches!(
                request,
                DatagramRequest::Attest { .. } | DatagramRequest::Hello { .. }
            ))
            .count(),
        1
    );
    assert!(network.get_monitors().iter().all(|monitor| monitor.datagrams.lock().unwrap().is_empty()));
}

#[tokio::test(start_paused = true)]
async fn marked_stallers_are_not_drawn() {
    for build_options in TRANSPORTS {
        let network = create_network(24);
        start_stallers(&network.peers[..7]);
        mark_peers(&network, 0..2, 0..7);
        let mut stallers = Vec::from_iter(network.network_file.peers[..7].iter().map(|peer| peer.key));
        stallers.sort_unstable();
        for _ in 0..20 {
            let report = run_sync(&network, build_options(&network)).await;
            assert_main_tip(&report, TIP_HEIGHT);
            // 8 + ceil(12 * 7 / 24)
            assert_eq!((&report.excluded_peers, report.peers.len()), (&stallers, 12));
            assert!(report.elapsed < Duration::from_secs(1), "{report:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn marks_need_a_majority_and_leave_most_peers() {
    for (peer_count, monitor_count, marked_count, expected) in
        [(24, 1, 7, (0, 8)), (24, 3, 24, (9, 13)), (10, 3, 10, (2, 8)), (8, 3, 2, (0, 8))]
    {
        let network = create_network(peer_count);
        mark_peers(&network, 0..monitor_count, 0..marked_count);
        let report = run_sync(&network, network.build_options()).await;
        assert_main_tip(&report, TIP_HEIGHT);
        assert_eq!((report.excluded_peers.len(), report.peers.len()), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn marks_beyond_the_limit_exclude_the_keys_that_most_monitors_name_first() {
    let network = create_network(24);
    start_stallers(&network.peers[..1]);
    mark_peers(&network, 0..3, 0..10);
    network.get_monitors()[0].marks.lock().unwrap().faulty.reverse();
    network.get_monitors().iter().for_each(|monitor| {
        let marks = &mut *monitor.marks.lock().unwrap();
        std::mem::swap(&mut marks.faulty, &mut marks.down);
    });
    for _ in 0..60 {
        assert_main_tip(&run_sync(&network, network.build_options()).await, TIP_HEIGHT);
    }
}

#[tokio::test(start_paused = true)]
async fn entries_that_omit_or_choose_attestations_hide_no_mark() {
    let network = create_network(24);
    start_stallers(&network.peers[..7]);
    mark_peers(&network, 0..2, 0..7);
    for (index, peer) in network.peers[..7].iter().enumerate() {
        peer.monitors.lock().unwrap().drain(..1 + index % 3);
    }
    for _ in 0..40 {
        let report = run_sync(&network, network.build_options()).await;
        assert_main_tip(&report, TIP_HEIGHT);
        assert_eq!(report.excluded_peers.len(), 7);
    }
}

/// Both are marked as faulty. Until its deadline, each looks like an honest heavier peer that is distant.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "T75: ")]
async fn dead_peers_and_a_dead_monitor_cost_at_most_two_hedges() {
    let network = create_network(24);
    stop_nodes(&network.peers[..2]);
    stop_nodes(&network.get_monitors()[2..]);
    mark_peers(&network, 0..2, 0..2);
    let mut durations = Vec::new();
    // About one draw in 20 is slow.
    for _ in 0..300 {
        let report = run_sync(&network, network.build_options()).await;
        assert_main_tip(&report, TIP_HEIGHT);
        durations.push(report.elapsed);
    }
    let longest = durations.into_iter().max().unwrap();
    assert!(longest < Duration::from_millis(750 + 420), "more than one deadline for a claim: {longest:?}");
    assert!(
        longest < Duration::from_millis(750),
        "T75: dead faulty peers have delayed a sync to {longest:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn fork_does_not_win_against_an_unheard_honest_peer() {
    for build_options in TRANSPORTS {
        let network = create_forked_network();
        assert_main_tip(&run_sync(&network, build_options(&network)).await, TIP_HEIGHT);
        stop_nodes(&network.peers[7..8]);
        assert_refusal(&run_sync(&network, build_options(&network)).await, "below_attested_work");
        // One compromised monitor changes nothing.
        network.get_monitors()[0].set_prover(&network.peers[0].get_current_prover());
        assert_refusal(&run_sync(&network, build_options(&network)).await, "below_attested_work");
        stop_nodes(&network.get_monitors()[1..]);
        assert_refusal(&run_sync(&network, build_options(&network)).await, "unattested");
    }
}

/// The sync restarts during the audit, and the link loses that peer's next two claims.
#[tokio::test(start_paused = true)]
async fn heavier_down_peer_is_not_taken_for_dead_after_a_restart() {
    let network = create_network(24);
    network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 120, TIP_HEIGHT - 70)));
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT));
    for monitor in network.get_monitors() {
        monitor.marks.lock().unwrap().down = vec![shorten_key(&network.network_file.peers[0].key)];
    }
    let (client, event_count) = (Arc::new(network.open_client()), Arc::new(AtomicUsize::new(0)));
    let (shared_client, shared_count) = (Arc::downgrade(&client), event_count.clone());
    network.peers[0].set_datagram_filter(move |request, reply| {
        match (request, shared_count.load(Ordering::Relaxed)) {
            (DatagramRequest::Data { .. }, 0) => shared_client.upgrade()?.notify_network_change(),
            (DatagramRequest::Claim { .. }, 1 | 2) => {}
            _ => return Some(reply),
        }
        shared_count.fetch_add(1, Ordering::Relaxed);
        None
    });
    assert_main_tip(&client.sync(TIMEOUT).await.unwrap(), TIP_HEIGHT);
    assert!(event_count.load(Ordering::Relaxed) >= 2, "the sync has not restarted");
}

/// The sync restarts during the audit, and draws another order of that peer's three machines.
#[tokio::test(start_paused = true)]
async fn heavier_replica_is_asked_again_after_a_restart() {
    for _ in 0..24 {
        let mut network = create_network(24);
        (0..2).for_each(|_| network.add_replica(0));
        network.set_round_trip(ROUND_TRIP);
        network.set_prover(&build_prover(build_branch("fork", TIP_HEIGHT - 120, TIP_HEIGHT - 70)));
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT));
        for monitor in &network.peers[24..27] {
            monitor.marks.lock().unwrap().down = vec![shorten_key(&network.network_file.peers[0].key)];
        }
        let (client, data_count) = (Arc::new(network.open_client()), Arc::new(AtomicUsize::new(0)));
        let (shared_client, shared_count) = (Arc::downgrade(&client), data_count.clone());
        network.peers[0].set_datagram_filter(move |request, reply| {
            if matches!(request, DatagramRequest::Data { .. })
                && shared_count.fetch_add(1, Ordering::Relaxed) == 0
            {
                shared_client.upgrade()?.notify_network_change();
            }
            Some(reply)
        });
        assert_main_tip(&client.sync(TIMEOUT).await.unwrap(), TIP_HEIGHT);
        assert!(data_count.load(Ordering::Relaxed) > 0, "the sync has not restarted");
    }
}

#[tokio::test(start_paused = true)]
async fn draw_of_only_hostile_peers_is_widened_to_an_honest_one() {
    let (network, fork) =
        (create_network(24), build_prover(build_branch("fork", TIP_HEIGHT - 120, TIP_HEIGHT - 70)));
    network.peers[..23].iter().for_each(|peer| peer.set_prover(&fork));
    for _ in 0..10 {
        assert_main_tip(&run_sync(&network, network.build_options()).await, TIP_HEIGHT);
    }
}

#[tokio::test(start_paused = true)]
async fn without_monitors_a_sync_needs_every_drawn_machine_ready() {
    for build_options in TRANSPORTS {
        let network = create_network(8);
        stop_nodes(network.get_monitors());
        let report = run_sync(&network, build_options(&network)).await;
        assert_main_tip(&report, TIP_HEIGHT);
        assert!(!report.is_attested && report.elapsed < Duration::from_secs(3), "{report:?}");
        network.peers[0].is_ready.store(false, Ordering::Relaxed);
        assert_refusal(&run_sync(&network, build_options(&network)).await, "unattested");
    }
}

#[tokio::test(start_paused = true)]
async fn unready_attestations_do_not_count() {
    let network = create_forked_network();
    stop_nodes(&network.peers[7..8]);
    for monitor in network.get_monitors() {
        monitor.set_prover(&network.peers[0].get_current_prover());
        monitor.is_ready.store(false, Ordering::Relaxed);
    }
    assert_refusal(&run_sync(&network, network.build_options()).await, "unattested");
}

#[tokio::test(start_paused = true)]
async fn late_attestations_give_the_floor_and_exclude_nobody() {
    let network = create_network(9);
    stop_nodes(&network.peers[..2]);
    stop_nodes(network.get_monitors());
    mark_peers(&network, 0..3, 0..2);
    let (report, ()) = tokio::join!(run_sync(&network, network.build_options()), async {
        sleep(Duration::from_millis(2500)).await;
        network.get_monitors().iter().for_each(|monitor| monitor.set_behavior(|_| Reaction::Answer));
    });
    assert_main_tip(&report, TIP_HEIGHT);
    assert!(report.is_attested && report.excluded_peers.is_empty(), "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn sync_waits_for_a_block_that_reached_the_monitors_first() {
    let (network, next) = (create_network(24), build_main_prover(TIP_HEIGHT + 1));
    network.get_monitors().iter().for_each(|monitor| monitor.set_prover(&next));
    let (report, ()) = tokio::join!(run_sync(&network, network.build_options()), async {
        sleep(Duration::from_millis(450)).await;
        network.set_prover(&next);
    });
    assert_main_tip(&report, TIP_HEIGHT + 1);
    assert!(report.elapsed < Duration::from_secs(1) && report.peers.len() == 8, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn monitors_that_lag_or_have_a_lighter_fork_are_beaten() {
    let fork = build_prover(build_branch("fork", TIP_HEIGHT - 500, TIP_HEIGHT - 450));
    for prover in [build_main_prover(TIP_HEIGHT - 3), build_main_prover(TIP_HEIGHT - 500), fork] {
        let network = create_network(8);
        network.get_monitors().iter().for_each(|monitor| monitor.set_prover(&prover));
        assert_main_tip(&run_sync(&network, network.build_options()).await, TIP_HEIGHT);
    }
}

#[tokio::test(start_paused = true)]
async fn blocking_claim_or_known_tip_is_forwarded_to_every_monitor() {
    for (build_options, names_known_tip) in
        TRANSPORTS.into_iter().flat_map(|build| [(build, false), (build, true)])
    {
        let network = create_network(8);
        let (peer, address) = (&network.peers[0], &network.network_file.peers[0]);
        if names_known_tip {
            peer.is_ready.store(false, Ordering::Relaxed);
            *peer.known_tips.lock().unwrap() = vec![KnownTip { work: 1 << 100, ancestor: None }];
        } else {
            start_stallers(&network.peers[..1]);
        }
        let (report, ()) = tokio::join!(run_sync(&network, build_options(&network)), async {
            sleep(Duration::from_millis(2500)).await;
            for monitor in network.get_monitors() {
                let complaints = monitor.complaints.lock().unwrap().clone();
                let [complaint] = &complaints[..] else { panic!("{complaints:?}") };
                let verified =
                    complaint.verify(&peer.get_genesis_hash(), &address.key, &address.signing_key.unwrap());
                assert_eq!(verified, Some(peer.get_claim()));
                assert_eq!(complaint.signed.known_tips().is_empty(), !names_known_tip);
                assert!(complaint.seed.challenges.contains(&monitor.build_attestation().unwrap().challenge));
            }
        });
        assert_refusal(&report, "silent_higher_claim");
    }
}

/// Asserts that a sync refuses, and that each monitor has received the claim that the first peer makes at its start.
async fn assert_first_peer_is_reported(network: &TestNetwork, options: ClientOptions) {
    let expected_claim = network.peers[0].get_claim();
    assert_refusal(&run_sync(network, options).await, "silent_higher_claim");
    for monitor in network.get_monitors() {
        let complaints = monitor.complaints.lock().unwrap();
        let claims = Vec::from_iter(complaints.iter().map(|own| own.signed.get_unverified_claim()));
        assert_eq!(claims, [expected_claim]);
    }
}

#[tokio::test(start_paused = true)]
async fn monitor_that_attests_a_stallers_tip_prevents_no_complaint() {
    for build_options in TRANSPORTS {
        let network = create_network(8);
        start_stallers(&network.peers[..1]);
        network.get_monitors()[0].set_prover(&network.peers[0].get_current_prover());
        assert_first_peer_is_reported(&network, build_options(&network)).await;
    }
}

/// Returns 8 peers. The first is unready on the tip's parent.
fn create_network_with_unready_peer() -> TestNetwork {
    let network = create_network(8);
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 1));
    network.peers[0].is_ready.store(false, Ordering::Relaxed);
    network
}

#[tokio::test(start_paused = true)]
async fn unready_claim_without_a_list_of_known_tips_is_reported() {
    let network = create_network_with_unready_peer();
    let peer = Arc::downgrade(&network.peers[0]);
    network.peers[0].set_datagram_filter(move |request, bytes| {
        let (peer, mut reply) = (peer.upgrade()?, DatagramReply::decode(&bytes)?);
        if let (DatagramRequest::Claim { nonce, .. }, DatagramReply::Claim { signed, .. }) =
            (request, &mut reply)
        {
            let (claim, details) = peer.get_claim();
            *signed =
                SignedClaim::sign_batch(&peer.get_genesis_hash(), &peer.key_pair, claim, details, &[*nonce])
                    .remove(0);
        }
        Some(reply.encode())
    });
    assert_first_peer_is_reported(&network, network.build_options()).await;
}

#[tokio::test(start_paused = true)]
async fn ready_claim_that_withdraws_too_little_does_not_replace_the_reported_one() {
    let network = create_network_with_unready_peer();
    *network.peers[0].known_tips.lock().unwrap() =
        [1 << 100, 1 << 99].map(|work| KnownTip { work, ancestor: None }).into();
    let peer = Arc::downgrade(&network.peers[0]);
    network.peers[0].set_datagram_filter(move |request, reply| {
        if matches!(request, DatagramRequest::Claim { .. }) {
            let peer = peer.upgrade()?;
            peer.is_ready.store(true, Ordering::Relaxed);
            *peer.named_work.lock().unwrap() = 1 << 99;
        }
        Some(reply)
    });
    assert_first_peer_is_reported(&network, network.build_options()).await;
}

#[tokio::test(start_paused = true)]
async fn slow_honest_peers_cause_no_complaint() {
    let network = create_network(8);
    network.peers[..8].iter().for_each(|peer| {
        peer.set_prover(&build_main_prover(TIP_HEIGHT + 1));
        peer.set_behavior(|request| match request {
            Request::Update { .. } | Request::Proof { .. } => Reaction::AnswerAfter(Duration::from_secs(3)),
            _ => Reaction::Answer,
        });
    });
    assert_main_tip(&run_sync(&network, network.build_options()).await, TIP_HEIGHT + 1);
    assert!(network.get_monitors().iter().all(|monitor| monitor.complaints.lock().unwrap().is_empty()));
}

#[tokio::test(start_paused = true)]
async fn unsigned_claim_over_noise_blocks_no_sync() {
    let network = create_network(8);
    let heavier = build_prover(build_branch("stall", TIP_HEIGHT - 5, TIP_HEIGHT + 40));
    let responses = [Response::Claim(heavier.get_claim().0), build_unknown_tip(&heavier)];
    network.disable_relays();
    for response in responses {
        network.peers[0].set_behavior(move |_| Reaction::Replace(response.clone().into()));
        let report = run_sync(&network, network.build_tcp_options()).await;
        assert_main_tip(&report, TIP_HEIGHT);
    }
}

#[tokio::test(start_paused = true)]
async fn phone_whose_datagrams_are_dropped_is_attested_over_noise() {
    let network = create_network(24);
    network.peers.iter().for_each(|peer| peer.set_datagram_filter(|_, _| None));
    mark_peers(&network, 0..3, 0..2);
    let client = network.open_client();
    for _ in 0..2 {
        let report = client.sync(TIMEOUT).await.unwrap();
        assert_main_tip(&report, TIP_HEIGHT);
        assert_eq!(report.excluded_peers.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn peer_that_stalls_only_after_a_query_is_reported_to_the_monitors() {
    let network = create_network(8);
    network.disable_relays();
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 1));
    let peer = Arc::downgrade(&network.peers[0]);
    network.peers[0].set_datagram_filter(move |request, reply| {
        if matches!(request, DatagramRequest::Claim { .. }) {
            start_stallers(&[peer.upgrade()?]);
        }
        Some(reply)
    });
    let report = network.open_client().confirm(superblock_client::Hash::ZERO, TIMEOUT).await.unwrap().sync;
    assert_refusal(&report, "silent_higher_claim");
    let address = &network.network_file.peers[0];
    for monitor in network.get_monitors() {
        let complaint = monitor.complaints.lock().unwrap().pop().unwrap();
        let verified =
            complaint.verify(&monitor.get_genesis_hash(), &address.key, &address.signing_key.unwrap());
        assert_eq!(verified, Some(network.peers[0].get_claim()));
    }
}

#[tokio::test(start_paused = true)]
async fn queries_and_resends_go_only_to_drawn_peers() {
    let network = create_network(24);
    mark_peers(&network, 0..3, 0..7);
    network.peers[7..9]
        .iter()
        .for_each(|peer| crate::payment::set_inclusion_reaction(peer, || Reaction::Ignore));
    let client = network.open_client();
    let _ = client.send(b"payment", TIMEOUT).await.unwrap();
    network.peers.iter().for_each(|node| node.requests.lock().unwrap().clear());
    for _ in 0..10 {
        network.peers.iter().for_each(|node| node.transactions.lock().unwrap().clear());
        network.clock.offset_seconds.fetch_add(3600, Ordering::Relaxed);
        assert_main_tip(
            &client.confirm(superblock_client::Hash::ZERO, TIMEOUT).await.unwrap().sync,
            TIP_HEIGHT,
        );
    }
    assert!(network.count_requests(|request| *request == Request::OfferTransaction) > 0);
    assert!(
        network.peers[..7].iter().chain(network.get_monitors()).all(|node| node
            .requests
            .lock()
            .unwrap()
            .is_empty())
    );
}

#[tokio::test(start_paused = true)]
async fn send_avoids_the_peers_that_the_last_sync_excluded() {
    let network = create_network(24);
    for (marked_count, is_avoided) in [(9, true), (0, false)] {
        mark_peers(&network, 0..3, 0..marked_count);
        expect_verified(&network.open_client()).await;
        assert!(network.open_client().sync(Duration::from_millis(1)).await.unwrap().result.is_err());
        for byte in 0..10 {
            assert!(network.open_client().send(&[byte], TIMEOUT).await.unwrap().accepted_peer_count >= 8);
        }
        let has_none = network.peers[..9].iter().all(|peer| peer.transactions.lock().unwrap().is_empty());
        assert_eq!(has_none, is_avoided);
    }
}
