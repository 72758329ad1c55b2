//! `minimum_work`, readiness, the clock and sparse spans.

use superblock_verifier::{Missing, Policy, UndecidedReason};

use crate::{audit::compute_required_bits, chains::*, harness::*};

#[test]
fn a_tip_below_minimum_work_is_refused_without_a_download() {
    let honest = build_honest(TIP_HEIGHT);
    let start_sync = |minimum_work| {
        Driver::with_policy(Policy { minimum_work, ..Policy::default() }, [Peer::new(&honest)])
    };
    let work = honest.tip().work;
    let expected = UndecidedReason::BelowMinimumWork { work, minimum_work: work + 1 };
    assert_eq!(start_sync(work + 1).find_missing(&honest), Some(Missing::Eligibility(expected)));
    start_sync(work).expect_adoption(&honest);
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
    ] {
        assert_eq!(
            start_sync(other).expect_missing(&honest),
            Missing::Eligibility(UndecidedReason::NoReadyPeer)
        );
    }
    let mut driver = start_sync(Peer::new(&honest));
    driver.refute_peer(1);
    assert_eq!(driver.expect_missing(&honest), Missing::Eligibility(UndecidedReason::NoReadyPeer));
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
    assert_eq!(
        driver.expect_missing(&honest),
        Missing::Eligibility(UndecidedReason::StaleChain { age_seconds: 86_401 })
    );
    driver.unix_time = timestamp - 86_401;
    assert_eq!(
        driver.expect_missing(&honest),
        Missing::Eligibility(UndecidedReason::FutureChain { lead_seconds: 86_401 })
    );
    let mut driver = Driver::with_policy(
        Policy { clock_tolerance_seconds: 86_401, ..Policy::default() },
        [Peer::new(&honest)],
    );
    driver.unix_time = timestamp - 86_401;
    driver.expect_adoption(&honest);
}

#[test]
fn the_clock_never_selects_a_lighter_tip() {
    let honest = build_honest(TIP_HEIGHT);
    let late = Miner::fork_honest(1800, 1).set_step(600).mine_blocks(250).build_chain();
    let mut driver =
        Driver::new(repeat_peers([(1, Peer::new(&late)), (1, Peer::new(&honest)), (20, Peer::new(&late))]));
    assert_eq!(
        driver.expect_missing(&honest),
        Missing::Eligibility(UndecidedReason::StaleChain { age_seconds: 250 * 600 - (200 - K) * 60 })
    );
}

#[test]
fn only_the_reasons_about_the_clock_are_not_worth_a_retry() {
    let cases = [
        (UndecidedReason::StaleChain { age_seconds: 1 }, "stale_chain", false),
        (UndecidedReason::FutureChain { lead_seconds: 1 }, "future_chain", false),
        (UndecidedReason::NoReadyPeer, "no_ready_peer", true),
        (UndecidedReason::UnresolvedName { machines: Vec::new() }, "unresolved_name", true),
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
    let forgery = build_forgery(TIP_HEIGHT, 1000);
    let mut driver = Driver::from_chains(&[&forgery]);
    assert_eq!(driver.expect_missing(&forgery), Missing::Proof);
    assert!(has_unmined_block(driver.get_wrong_reply(0)));
}

#[test]
fn a_sparse_span_is_audited_for_half_of_its_work() {
    let sparse = Miner::fork_honest(TIP_HEIGHT, 1).mine_at_level(300, BASE_LEVEL).build_chain();
    let start = sparse.proof().find_sparse_span(sparse.view().consensus(), 0).unwrap().header;
    let start_block = Request::Block(start.height);
    let mut driver =
        Driver::new([Peer::new(&sparse).withhold_requests(move |request| request == start_block)]);
    assert_eq!(driver.expect_missing(&sparse), Missing::Audit);
    driver.fetch_data(&sparse, &[start_block]);
    assert_eq!(driver.expect_adoption(&sparse).chain().shown_work, start.work);
    // Each sample gives one bit, and the bound has a margin for rounding.
    assert_eq!(driver.count_samples(&sparse), compute_required_bits(1) as usize + 1);
}

#[test]
fn a_slow_clock_does_not_set_aside_an_unready_claim() {
    let [lighter, heavier] = [build_honest(TIP_HEIGHT), build_fork(1900, 150)];
    let mut driver =
        Driver::new(repeat_peers([(1, Peer::new(&heavier).mark_unready()), (20, Peer::new(&lighter))]));
    driver.unix_time -= 3 * 3600;
    assert_eq!(driver.expect_missing(&heavier), Missing::Eligibility(UndecidedReason::NoReadyPeer));
    driver.expect_missing_comparison(&lighter, &[&heavier]);
}
