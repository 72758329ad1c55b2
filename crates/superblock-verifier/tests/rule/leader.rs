//! Step 9: `minimum_work`, readiness, the clock and sparse spans.

use superblock_verifier::{Hearing, PeerIndex, UndecidedReason, WrongReply};

use crate::{audit::compute_required_bits, chains::*, harness::*};

#[test]
fn a_tip_below_minimum_work_is_refused_after_widening_and_without_a_download() {
    let honest = build_honest(TIP_HEIGHT);
    let (mut driver, work) = (Driver::new(vec![Peer::new(&honest); 50]), honest.tip().work);
    driver.policy.minimum_work = work + 1;
    assert_eq!(driver.expect_refusal(), UndecidedReason::BelowMinimumWork { work, minimum_work: work + 1 });
    assert_eq!((driver.asked_count, driver.list_answered(&honest)), (32, vec![]));
    driver.policy.minimum_work = work;
    driver.expect_adoption(&honest);
}

#[test]
fn a_ready_peer_must_claim_the_tip_or_be_settled_by_it() {
    let honest = build_honest(TIP_HEIGHT);
    let start_sync = |other: Peer| Driver::new([Peer::new(&honest).mark_unready(), other]);
    start_sync(Peer::new(&honest)).expect_adoption(&honest);
    start_sync(Peer::new(&build_honest(TIP_HEIGHT - K))).expect_adoption(&honest);
    for other in [
        Peer::new(&honest).mark_unready(),
        Peer::new(&build_honest(TIP_HEIGHT - K - 1)),
        Peer::new(&build_fork(1800, 100)),
        Peer::new(&honest).alter_claim(|claim| claim.ancestors[0].1 = [0; 20]),
    ] {
        assert_eq!(start_sync(other).expect_refusal(), UndecidedReason::NoReadyPeer);
    }
}

#[test]
fn the_block_k_deep_must_be_within_a_day_of_the_clock() {
    let honest = build_honest(TIP_HEIGHT);
    let timestamp = honest.view().read_record(TIP_HEIGHT - K).unwrap().header.timestamp;
    let mut driver = Driver::from_chains(&[&honest]);
    for unix_time in [timestamp - 86_400, timestamp + 86_400] {
        driver.unix_time = unix_time;
        driver.expect_adoption(&honest);
    }
    driver.unix_time = timestamp + 86_401;
    assert_eq!(driver.expect_refusal(), UndecidedReason::StaleChain { age_seconds: 86_401 });
    driver.unix_time = timestamp - 86_401;
    assert_eq!(driver.expect_refusal(), UndecidedReason::FutureChain { lead_seconds: 86_401 });
    driver.policy.clock_tolerance_seconds = 86_401;
    driver.expect_adoption(&honest);
}

#[test]
fn the_clock_never_selects_a_lighter_tip() {
    let honest = build_honest(TIP_HEIGHT);
    let late = Miner::fork_honest(1800, 1).set_step(600).mine_blocks(250).build_chain();
    let mut driver =
        Driver::new(repeat_peers([(1, Peer::new(&late)), (1, Peer::new(&honest)), (20, Peer::new(&late))]));
    assert_eq!(
        driver.expect_refusal(),
        UndecidedReason::StaleChain { age_seconds: 250 * 600 - (200 - K) * 60 }
    );
}

#[test]
fn only_the_reasons_about_the_clock_are_not_worth_a_retry() {
    let cases = [
        (UndecidedReason::StaleChain { age_seconds: 1 }, "stale_chain", false),
        (UndecidedReason::FutureChain { lead_seconds: 1 }, "future_chain", false),
        (UndecidedReason::NoReadyPeer, "no_ready_peer", true),
    ];
    for (reason, code, can_retry) in cases {
        assert_eq!((reason.get_code(), reason.can_retry()), (code, can_retry));
    }
}

#[test]
fn an_undisputed_dense_proof_needs_no_opening() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest]);
    assert_eq!(driver.expect_adoption(&honest).stored_tip_relation(), None);
    assert_eq!(driver.list_answered(&honest), [WHOLE_PROOF]);
}

#[test]
fn an_undisputed_forgery_fails_the_audit_of_its_sparse_span() {
    let mut driver = Driver::from_chains(&[&build_forgery(TIP_HEIGHT, 1000)]);
    assert_eq!(driver.expect_refusal(), UndecidedReason::NoVerifiableProof { tried_count: 1 });
    assert!(has_unmined_block(driver.get_wrong_reply(0)));
}

#[test]
fn a_sparse_span_is_audited_for_half_of_its_work() {
    let sparse = Miner::fork_honest(TIP_HEIGHT, 1).mine_at_level(300, BASE_LEVEL).build_chain();
    let start = sparse.proof().find_sparse_span(sparse.view().consensus(), 0).unwrap().header;
    let start_block = Request::Block(start.height);
    let mut driver =
        Driver::new([Peer::new(&sparse).withhold_requests(move |request| request == start_block)]);
    driver.expect_pending();
    assert_eq!(driver.list_pending(&sparse), [start_block]);
    driver.send_unrequested(&sparse, &[start_block]);
    assert_eq!(driver.expect_adoption(&sparse).chain().shown_work, start.work);
    // Each sample gives one bit, the bound has a margin for rounding, and the score is low.
    assert_eq!(driver.count_samples(&sparse), compute_required_bits(1) as usize + 1 + 64);
}

/// Returns whether the proof is requested while a window is open, after `header_count` headers.
fn has_early_download(answer_count: usize, header_count: usize, proof_header_count: usize) -> bool {
    let honest = build_honest(TIP_HEIGHT);
    let peers = [(1, Peer::without_claim(Hearing::Overdue)), (answer_count, Peer::new(&honest))];
    let mut driver = Driver::new(repeat_peers(peers));
    driver.ask_peers(answer_count + 1 - driver.asked_count);
    driver.send_headers(PeerIndex(1), &honest, proof_header_count);
    driver.spend_headers(&honest, header_count);
    let has_download = driver.list_pending(&honest) == [WHOLE_PROOF];
    driver.evidence.set_hearing(PeerIndex(0), Hearing::Silent);
    assert_eq!(driver.list_pending(&honest), [WHOLE_PROOF]);
    has_download
}

#[test]
fn downloads_cannot_spend_the_budget_before_eight_peers_are_heard() {
    assert!(has_early_download(7, 99, 1));
    assert!(!has_early_download(7, 100, K as usize + 1));
    assert!(has_early_download(8, 100, 1));
    assert!(has_early_download(7, 498, K as usize + 2));
    assert!(!has_early_download(7, 499, K as usize + 2));
}

#[test]
fn no_proof_is_downloaded_while_one_of_the_first_eight_claims_is_awaited() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver =
        Driver::new(repeat_peers([(1, Peer::without_claim(Hearing::Awaited)), (7, Peer::new(&honest))]));
    driver.evidence.refute_peer(PeerIndex(2), WrongReply::Malformed(String::new()));
    driver.send_headers(PeerIndex(1), &honest, K as usize + 2);
    assert_eq!(driver.list_pending(&honest), []);
}

#[test]
fn a_slow_clock_does_not_set_aside_an_unready_claim() {
    let [lighter, heavier] = [build_honest(TIP_HEIGHT), build_fork(1900, 150)];
    let mut driver =
        Driver::new(repeat_peers([(1, Peer::new(&heavier).mark_unready()), (20, Peer::new(&lighter))]));
    driver.unix_time -= 3 * 3600;
    assert_eq!(driver.expect_refusal(), UndecidedReason::NoReadyPeer);
}
