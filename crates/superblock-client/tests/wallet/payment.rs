//! Payment proofs.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering},
    },
    time::Duration,
};

use superblock_chain::{ChainView, Hash, MemoryChain};
use superblock_client::{Confirmation, PaymentStatus};
use superblock_proof::InclusionProof;
use superblock_wire::{Request, Response};

use crate::support::*;

/// The height of the block k deep.
pub const STABLE_HEIGHT: u64 = TIP_HEIGHT - SUFFIX_LENGTH;

async fn find_confirmation(network: &TestNetwork, id: Hash) -> Option<Confirmation> {
    let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
    assert!(report.sync.result.is_ok());
    report.confirmation
}

pub fn set_inclusion_reaction(peer: &MockPeer, react: impl Fn() -> Reaction + Send + Sync + 'static) {
    peer.set_behavior(
        move |request| if matches!(request, Request::Inclusion { .. }) { react() } else { Reaction::Answer },
    );
}

pub fn set_inclusion_proof(peer: &MockPeer, proof: Option<InclusionProof>) {
    set_inclusion_reaction(peer, move || Reaction::Replace(Response::Inclusion(proof.clone()).into()));
}

fn build_inclusion(chain: &MemoryChain, id: &Hash) -> Option<InclusionProof> {
    Some(InclusionProof::build(chain, id, 0).unwrap().unwrap())
}

#[tokio::test(start_paused = true)]
async fn payment_at_any_depth_has_the_right_block_and_count() {
    let (network, chain) = (TestNetwork::new(8), build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    for depth in [1, 2, SUFFIX_LENGTH, SUFFIX_LENGTH + 1, SUFFIX_LENGTH + 2, 1000, TIP_HEIGHT] {
        let height = TIP_HEIGHT + 1 - depth;
        let confirmation =
            find_confirmation(&network, build_transaction("main", height).compute_id()).await.unwrap();
        let record = chain.read_record(height).unwrap();
        assert_eq!(
            (confirmation.block, confirmation.block_timestamp),
            (record.to_reference(), record.header.timestamp)
        );
        assert_eq!(confirmation.confirmation_count, depth);
        assert!(confirmation.proof_byte_count < 3000);
    }
}

#[tokio::test(start_paused = true)]
async fn payment_in_an_orphaned_block_is_unconfirmed_although_peers_prove_it() {
    for depth in [3, 200] {
        let network = TestNetwork::new(8);
        let orphaned = build_branch("orphan", TIP_HEIGHT - depth, TIP_HEIGHT - depth / 2 - 1);
        let id = build_transaction("orphan", TIP_HEIGHT - depth + 1).compute_id();
        network.peers[1..].iter().for_each(|peer| peer.set_prover(&build_prover(orphaned.clone())));
        let json = serde_json::to_value(network.open_client().confirm(id, TIMEOUT).await.unwrap()).unwrap();
        assert_eq!((&json["status"], &json["reason"]), (&"unconfirmed".into(), &"no_payment_proof".into()));
        assert_eq!(
            (&json["answered_peer_count"], &json["sync"]["tip"]["height"]),
            (&8.into(), &TIP_HEIGHT.into())
        );
    }
}

#[tokio::test(start_paused = true)]
async fn proof_of_another_transaction_confirms_nothing() {
    let (network, chain) = (TestNetwork::new(8), build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    for (peer, height) in network.peers.iter().zip([5, TIP_HEIGHT].into_iter().cycle()) {
        set_inclusion_proof(peer, build_inclusion(&chain, &build_transaction("main", height).compute_id()));
    }
    assert_eq!(find_confirmation(&network, build_transaction("absent", 5).compute_id()).await, None);
}

#[tokio::test(start_paused = true)]
async fn seven_peers_cannot_hide_what_a_slow_lagging_peer_proves() {
    let network = TestNetwork::new(8);
    let wrong_id = build_transaction("main", 6).compute_id();
    let wrong_proof = build_inclusion(&build_branch("main", TIP_HEIGHT, TIP_HEIGHT), &wrong_id);
    network.peers[1..4].iter().for_each(|peer| set_inclusion_proof(peer, None));
    set_inclusion_proof(&network.peers[4], wrong_proof);
    set_inclusion_reaction(&network.peers[5], || Reaction::Ignore);
    set_inclusion_reaction(&network.peers[6], || Reaction::Disconnect);
    set_inclusion_reaction(&network.peers[7], || {
        Reaction::Replace(Response::PeerList(Some(vec![0; 50_000])).into())
    });
    for lag in [0, 2, SUFFIX_LENGTH + 25, 500] {
        network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - lag));
        let has_disconnected = AtomicBool::new(false);
        set_inclusion_reaction(&network.peers[0], move || {
            match has_disconnected.swap(true, Ordering::Relaxed) {
                true => Reaction::AnswerAfter(Duration::from_secs(4)),
                false => Reaction::Disconnect,
            }
        });
        let confirmation = find_confirmation(&network, build_transaction("main", 5).compute_id()).await;
        assert_eq!(confirmation.map(|found| found.confirmation_count), Some(TIP_HEIGHT - 4), "lag {lag}");
    }
}

#[tokio::test(start_paused = true)]
async fn peer_on_a_deep_fork_proves_only_what_precedes_the_fork() {
    let (network, fork_height) = (TestNetwork::new(8), TIP_HEIGHT - 600);
    network.peers[1..].iter().for_each(|peer| set_inclusion_proof(peer, None));
    network.peers[0].set_prover(&build_prover(build_branch("fork", fork_height, fork_height + 200)));
    let confirmation = find_confirmation(&network, build_transaction("main", 2000).compute_id()).await;
    assert_eq!(confirmation.unwrap().confirmation_count, TIP_HEIGHT - 1999);
    assert_eq!(
        find_confirmation(&network, build_transaction("fork", fork_height + 1).compute_id()).await,
        None
    );

    let chain = build_branch("main", TIP_HEIGHT, TIP_HEIGHT);
    set_inclusion_proof(
        &network.peers[0],
        build_inclusion(&chain, &build_transaction("main", 2000).compute_id()),
    );
    assert_eq!(find_confirmation(&network, build_transaction("absent", 2000).compute_id()).await, None);
}

#[tokio::test(start_paused = true)]
async fn peer_that_changes_its_chain_after_the_sync_proves_nothing() {
    let network = TestNetwork::new(8);
    network.peers[0].set_prover(&build_main_prover(TIP_HEIGHT - 500));
    let (peer, other_prover) =
        (network.peers[0].clone(), build_prover(build_branch("fork", 0, TIP_HEIGHT / 2)));
    let has_switched = AtomicBool::new(false);
    set_inclusion_reaction(&network.peers[0], move || {
        peer.set_prover(&other_prover);
        if has_switched.swap(true, Ordering::Relaxed) { Reaction::Answer } else { Reaction::Disconnect }
    });
    assert_eq!(find_confirmation(&network, build_transaction("fork", 100).compute_id()).await, None);
}

#[tokio::test(start_paused = true)]
async fn repeated_transaction_counts_from_its_first_block() {
    let (network, transaction) = (TestNetwork::new(8), build_transaction("main", 5));
    let (id, mut chain) = (transaction.compute_id(), build_branch("main", TIP_HEIGHT - 1, TIP_HEIGHT - 1));
    chain.mine_block(chain.read_tip().unwrap().header.timestamp + 60, vec![transaction]);
    // The path of a block's only transaction is empty, so this proof fits the repeated one too.
    let repeated = build_inclusion(
        &build_branch("main", TIP_HEIGHT, TIP_HEIGHT),
        &build_transaction("main", TIP_HEIGHT).compute_id(),
    );
    network.set_prover(&build_prover(chain));
    network.peers.iter().for_each(|peer| set_inclusion_proof(peer, repeated.clone()));
    assert_eq!(find_confirmation(&network, id).await.unwrap().confirmation_count, 1);
    set_inclusion_reaction(&network.peers[0], || Reaction::AnswerAfter(Duration::from_secs(1)));
    for _ in 0..160 {
        assert_eq!(find_confirmation(&network, id).await.unwrap().confirmation_count, TIP_HEIGHT - 4);
    }
    network.set_round_trip(Duration::from_millis(600));
    set_inclusion_reaction(&network.peers[0], || Reaction::Answer);
    for _ in 0..8 {
        assert_eq!(find_confirmation(&network, id).await.unwrap().confirmation_count, TIP_HEIGHT - 4);
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_of_a_stable_payment_makes_one_connection_and_a_stalled_peer_adds_two() {
    for height in [7, STABLE_HEIGHT] {
        let (network, id) = (TestNetwork::new(24), build_transaction("main", height).compute_id());
        network.set_round_trip(Duration::from_millis(100));
        assert!(find_confirmation(&network, id).await.is_some());
        assert_eq!(network.count_connections(), 1);

        let has_stalled = Arc::new(AtomicBool::new(false));
        for peer in &network.peers {
            let has_stalled = has_stalled.clone();
            set_inclusion_reaction(peer, move || {
                if has_stalled.swap(true, Ordering::Relaxed) { Reaction::Answer } else { Reaction::Ignore }
            });
        }
        assert!(find_confirmation(&network, id).await.is_some());
        assert_eq!(network.count_connections(), 1 + 3);
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_of_a_recent_payment_asks_each_peer_once_and_waits_2_s_for_a_stalled_one() {
    for (stalled_count, limit_ms) in [(0, 800), (1, 2700)] {
        let (network, id) = (TestNetwork::new(8), build_transaction("main", STABLE_HEIGHT + 1).compute_id());
        network.set_round_trip(Duration::from_millis(100));
        let request_count = Arc::new(AtomicUsize::new(0));
        for peer in &network.peers {
            let request_count = request_count.clone();
            set_inclusion_reaction(peer, move || match request_count.fetch_add(1, Ordering::Relaxed) {
                1 if stalled_count > 0 => Reaction::Ignore,
                _ => Reaction::Answer,
            });
        }
        let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.confirmation.unwrap().confirmation_count, TIP_HEIGHT - STABLE_HEIGHT);
        assert_eq!((network.count_connections(), report.answered_peer_count), (8, 8 - stalled_count));
        assert!(report.sync.elapsed <= Duration::from_millis(limit_ms), "{:?}", report.sync.elapsed);
    }
}

#[tokio::test(start_paused = true)]
async fn confirmation_behind_a_proxy_asks_three_peers_at_once() {
    let network = TestNetwork::new(24);
    network.set_round_trip(Duration::from_millis(100));
    let mut options = network.build_tcp_options();
    options.sync.transport = superblock_client::Transport::Proxy;
    let report =
        network.open_with_options(options).confirm(build_transaction("main", 7).compute_id(), TIMEOUT).await;
    assert_eq!(report.unwrap().get_status(), PaymentStatus::Confirmed);
    assert_eq!(network.count_requests(|request| matches!(request, Request::Inclusion { .. })), 3);
}

#[tokio::test(start_paused = true)]
async fn failure_is_never_reported_as_not_found() {
    let id = build_transaction("absent", 5).compute_id();
    for (silent_count, expected_status, expected_reason) in [
        (0, "not_found", "no_payment_proof"),
        (1, "unknown", "too_few_payment_answers"),
        (3, "unknown", "too_few_payment_answers"),
        (4, "unknown", "too_few_payment_answers"),
        (8, "unknown", "too_few_payment_answers"),
    ] {
        let network = TestNetwork::new(8);
        network.peers[..silent_count]
            .iter()
            .for_each(|peer| set_inclusion_reaction(peer, || Reaction::Ignore));
        let json = serde_json::to_value(network.open_client().confirm(id, TIMEOUT).await.unwrap()).unwrap();
        assert_eq!(
            [&json["status"], &json["payment_status"], &json["reason"]],
            ["unconfirmed", expected_status, expected_reason]
        );
    }
    let network = TestNetwork::new(8);
    network.set_behavior(|_| Reaction::Disconnect);
    assert_eq!(
        network.open_client().confirm(id, TIMEOUT).await.unwrap().get_status(),
        PaymentStatus::Unknown
    );
}

#[tokio::test(start_paused = true)]
async fn suspension_during_either_payment_request_does_not_lose_the_payment() {
    let filters: [fn(&Request) -> bool; 2] = [
        |request| matches!(request, Request::Inclusion { .. }),
        |request| matches!(request, Request::Opening(_)),
    ];
    for (is_interrupted, seconds) in
        filters.into_iter().flat_map(|filter| [3, 9, 12, 25, 3600].map(|seconds| (filter, seconds)))
    {
        let network = TestNetwork::new(8);
        let (clock, has_suspended) = (network.clock.clone(), Arc::new(AtomicBool::new(false)));
        network.set_round_trip(Duration::from_millis(100));
        network.set_behavior(move |request| match is_interrupted(request) {
            true => {
                clock.suspend_for(if has_suspended.swap(true, Ordering::Relaxed) { 0 } else { seconds });
                Reaction::AnswerAfter(Duration::from_millis(600))
            }
            false => Reaction::Answer,
        });
        let confirmation = find_confirmation(&network, build_transaction("main", 1001).compute_id()).await;
        assert_eq!(
            confirmation.map(|found| found.confirmation_count),
            Some(TIP_HEIGHT - 1000),
            "{seconds} s"
        );
    }
}

/// A path to a later header would show only the work above that header, whatever height it states.
#[tokio::test(start_paused = true)]
async fn depth_counts_only_once_the_first_proof_header_above_the_block_is_opened() {
    let (network, height) = (TestNetwork::new(8), 1001);
    let (id, prover) = (build_transaction("main", height).compute_id(), build_main_prover(TIP_HEIGHT));
    let anchor_height = prover.proof().get_headers_after(height - 1)[0].header.height;
    assert!(anchor_height > height);
    assert_eq!(find_confirmation(&network, id).await.unwrap().confirmation_count, TIP_HEIGHT + 1 - height);
    let is_opening = |request: &Request| matches!(request, Request::Opening(opening) if opening.heights == [height, anchor_height]);
    assert!(network.count_requests(is_opening) > 0);

    network.set_behavior(|request| {
        if matches!(request, Request::Opening(_)) { Reaction::Disconnect } else { Reaction::Answer }
    });
    let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
    assert_eq!((report.confirmation, report.get_status()), (None, PaymentStatus::Unknown));
}

/// The first message of a handshake has no forward secrecy.
#[tokio::test(start_paused = true)]
async fn transaction_id_is_never_in_the_first_message_of_a_handshake() {
    let (network, id) = (TestNetwork::new(8), build_transaction("absent", 7).compute_id());
    for peer in &network.peers {
        // The disconnect makes the client send the id on a second connection too.
        let should_disconnect = AtomicBool::new(true);
        set_inclusion_reaction(peer, move || match should_disconnect.fetch_not(Ordering::Relaxed) {
            true => Reaction::Disconnect,
            false => Reaction::Answer,
        });
    }
    for build_options in TRANSPORTS {
        let report = network.open_with_options(build_options(&network)).confirm(id, TIMEOUT).await.unwrap();
        assert_eq!(report.answered_peer_count, 8);
    }
    assert_eq!(network.count_requests(|request| matches!(request, Request::Inclusion { .. })), 32);
    for handshake in network.peers.iter().flat_map(|peer| peer.handshakes.lock().unwrap().clone()) {
        assert!(handshake.windows(32).all(|window| window != id.0));
    }
}

#[tokio::test(start_paused = true)]
async fn payment_in_one_pool_is_pending() {
    let (network, transaction) = (TestNetwork::new(8), build_transaction("pooled", 1));
    network.peers[3].transactions.lock().unwrap().push(transaction.clone());
    let (client, id) = (network.open_client(), transaction.compute_id());
    let json = serde_json::to_value(client.confirm(id, TIMEOUT).await.unwrap()).unwrap();
    assert_eq!([&json["status"], &json["payment_status"]], ["unconfirmed", "pending"]);
    let payments = client.confirm_many(&[id, Hash::ZERO], TIMEOUT).await.unwrap().payments;
    assert_eq!([payments[0].status, payments[1].status], [PaymentStatus::Pending, PaymentStatus::NotFound]);
}

/// The pause lowers the difficulty, so the payment's block shows too little work.
#[tokio::test(start_paused = true)]
async fn payment_after_a_pause_in_mining_is_pending_until_it_has_one_confirmation() {
    let (network, mut chain) = (TestNetwork::new(8), build_branch("main", TIP_HEIGHT, TIP_HEIGHT));
    let (client, id) = (network.open_client(), build_transaction("late", 82).compute_id());
    let restart_time = expect_verified(&client).await.tip_timestamp + 12 * 3600;
    network.clock.offset_seconds.store(12 * 3600, Ordering::Relaxed);
    let mut results = Vec::new();
    for index in 0..90 {
        chain.mine_block(restart_time + index, vec![build_transaction("late", index)]);
        // A block's timestamp advances by at most 10 minutes, so the fall takes 80 blocks.
        if index < 80 {
            continue;
        }
        network.set_prover(&build_prover(chain.clone()));
        let report = client.confirm(id, TIMEOUT).await.unwrap();
        results.push((report.get_status(), report.confirmation.map(|found| found.confirmation_count > 0)));
    }
    results.dedup();
    use PaymentStatus::*;
    assert_eq!(results, [(NotFound, None), (Pending, None), (Confirmed, Some(true))]);
}

#[tokio::test(start_paused = true)]
async fn two_of_24_peers_that_withhold_or_delay_payment_answers_delay_at_most_two_calls() {
    let reactions = [|| Reaction::Ignore, || Reaction::AnswerAfter(Duration::from_secs(7))];
    for (branch, height, expected, milliseconds) in [
        ("main", STABLE_HEIGHT, PaymentStatus::Confirmed, 600),
        ("main", TIP_HEIGHT - 5, PaymentStatus::Confirmed, 800),
        ("absent", TIP_HEIGHT - 5, PaymentStatus::NotFound, 1000),
    ] {
        let fast_duration = Duration::from_millis(milliseconds);
        for react in reactions {
            let (network, id) = (TestNetwork::new(24), build_transaction(branch, height).compute_id());
            network.set_round_trip(Duration::from_millis(100));
            network.peers[..2].iter().for_each(|peer| set_inclusion_reaction(peer, react));
            let mut slow_call_count = 0;
            // Only the first peer gets a request for a stable payment.
            for _ in 0..180 {
                let report = network.open_client().confirm(id, TIMEOUT).await.unwrap();
                let is_slow = report.sync.elapsed > fast_duration;
                let lacks_denial = is_slow && branch == "absent" && matches!(react(), Reaction::Ignore);
                assert_eq!(report.get_status(), if lacks_denial { PaymentStatus::Unknown } else { expected });
                slow_call_count += usize::from(is_slow);
            }
            assert!((1..=2).contains(&slow_call_count), "{branch}: {slow_call_count}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn remembered_peer_is_asked_for_a_payment_that_fewer_than_12_peers_on_the_verified_tip_deny() {
    for (peer_count, is_fork_served) in [(8, false), (16, true)] {
        let id = build_transaction("main", 2900).compute_id();
        for network in TestNetwork::create_twins(|| TestNetwork::new(peer_count)) {
            let lighter = build_prover(build_branch("fork", 2000, 2200));
            for peer in &network.peers[1..] {
                if is_fork_served { peer.set_prover(&lighter) } else { set_inclusion_proof(peer, None) }
            }
            let mut options = network.build_options();
            options.sync.peer_count = peer_count.into();
            let client = network.open_with_options(options);
            set_inclusion_reaction(&network.peers[0], || Reaction::Ignore);
            assert_eq!(client.confirm(id, TIMEOUT).await.unwrap().get_status(), PaymentStatus::Unknown);
            set_inclusion_reaction(&network.peers[0], || Reaction::AnswerAfter(Duration::from_secs(4)));
            assert_eq!(client.confirm(id, TIMEOUT).await.unwrap().get_status(), PaymentStatus::Confirmed);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn remembered_peer_is_asked_first_if_all_others_serve_a_fork() {
    let (network, id) = (TestNetwork::new(8), build_transaction("main", 2900).compute_id());
    let (lighter, has_asked_fork) =
        (build_prover(build_branch("fork", 2000, 2200)), Arc::new(AtomicBool::new(false)));
    network.peers[1..].iter().for_each(|peer| peer.set_prover(&lighter));
    let client = network.open_client();
    set_inclusion_reaction(&network.peers[0], || Reaction::Ignore);
    assert_eq!(client.confirm(id, TIMEOUT).await.unwrap().get_status(), PaymentStatus::Unknown);
    set_inclusion_reaction(&network.peers[0], || Reaction::Answer);
    for peer in &network.peers[1..] {
        let has_asked_fork = has_asked_fork.clone();
        set_inclusion_reaction(peer, move || {
            has_asked_fork.store(true, Ordering::Relaxed);
            Reaction::Answer
        });
    }
    assert_eq!(client.confirm(id, TIMEOUT).await.unwrap().get_status(), PaymentStatus::Confirmed);
    assert!(!has_asked_fork.load(Ordering::Relaxed));
}
