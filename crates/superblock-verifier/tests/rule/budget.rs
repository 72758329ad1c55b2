//! The limit on the headers of a sync.

use superblock_chain::Parameters;
use superblock_proof::{Opening, OpeningRequest};
use superblock_verifier::{PeerIndex, ProofExtent, Service, UndecidedReason, WrongReply};

use crate::{
    audit::{build_leader, compute_required_bits, compute_sample_bits},
    chains::*,
    harness::*,
};

#[test]
fn claims_proof_headers_and_opened_blocks_are_charged_to_their_peers() {
    let [honest, ancestor] = [TIP_HEIGHT, 1999].map(build_honest);
    let mut driver = Driver::from_chains(&[&honest, &ancestor]);
    driver.send_headers(PeerIndex(0), &honest, 10);
    driver.send_unrequested(&ancestor, &[5, 6, 7].map(Request::Block));
    let header_counts = [0, 1].map(|peer| driver.evidence.get_header_count(PeerIndex(peer)));
    assert_eq!((header_counts, driver.evidence.count_headers()), ([11, 4], 15));
}

#[test]
fn unrequested_blocks_refute_their_sender_and_spend_no_budget() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest, &honest]);
    let build_request =
        |end_height| OpeningRequest { heights: (1..end_height).collect(), ..OpeningRequest::default() };
    let opening = Opening::build(&**honest.view(), &build_request(1100)).unwrap();
    driver.evidence.add_opening(PeerIndex(0), driver.find_tip(&honest), &build_request(2), &opening);
    let error = superblock_proof::ProofError::UnrequestedBlock { height: 2 };
    assert_eq!(
        (driver.get_wrong_reply(0), driver.evidence.count_headers()),
        (Some(WrongReply::Audit(error)), 3)
    );
}

#[test]
fn a_sync_may_have_999_headers_and_the_next_one_ends_it_without_blame() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest]);
    driver.expect_adoption(&honest);
    driver.spend_headers(&honest, 999);
    driver.expect_adoption(&honest);
    driver.send_unrequested(&honest, &[Request::Block(5)]);
    driver.evidence.refute_peer(PeerIndex(0), WrongReply::Malformed(String::new()));
    assert_eq!(driver.expect_refusal(), UndecidedReason::HeaderBudget);
    assert_eq!((driver.evidence.count_headers(), driver.get_wrong_reply(0)), (999, None));
}

/// Returns a sync in which the leader owes only samples or blocks after `fork_height`.
fn start_audit(fork_height: u64, rival_count: u64, header_count: usize) -> (Driver, Chain) {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(fork_height, rival_count)];
    let mut driver = Driver::new(repeat_peers([(1, Peer::new(&honest)), (49, Peer::new(&rival))]));
    driver.locate_fork([&honest, &rival], fork_height);
    driver.send_unrequested(&honest, &[WHOLE_PROOF, Request::Block(TIP_HEIGHT - K)]);
    driver.spend_headers(&honest, header_count);
    (driver, honest)
}

#[test]
fn an_audit_that_cannot_fit_is_refused_before_its_samples_and_the_lighter_tip_is_not_adopted() {
    let fork_height = build_leader().1;
    let sample_count =
        (compute_required_bits(1) / compute_sample_bits(260, TIP_HEIGHT - fork_height)).ceil() as usize;
    let (mut driver, honest) = start_audit(fork_height, 260, 999 - sample_count);
    driver.expect_adoption(&honest);
    let (mut driver, honest) = start_audit(fork_height, 260, 1000 - sample_count);
    assert_eq!(driver.expect_refusal(), UndecidedReason::HeaderBudget);
    assert_eq!((driver.count_samples(&honest), driver.asked_count), (0, 8));
}

#[test]
fn an_audit_of_all_blocks_needs_room_for_the_unopened_ones() {
    let fork_height = find_proof_height(&build_honest(TIP_HEIGHT), 1920);
    // The common block, the block k deep and the tip are opened, and every audit has 16 samples.
    let header_count = (TIP_HEIGHT - fork_height) as usize - 2 + 16;
    for has_room in [true, false] {
        let (mut driver, honest) = start_audit(fork_height, 45, 1000 - header_count - usize::from(has_room));
        driver.policy.security_bits = 500;
        if has_room {
            driver.expect_adoption(&honest);
        } else {
            assert_eq!((driver.expect_refusal(), driver.round_count), (UndecidedReason::HeaderBudget, 0));
        }
    }
}

#[test]
fn a_slow_rival_skips_its_screen_only_if_the_audit_fits_580_headers_or_is_done() {
    let (honest, fork_height) = build_leader();
    let rival = build_fork(fork_height, 350);
    for (header_count, is_audited_first, expected) in
        [(200, false, true), (570, false, false), (570, true, true)]
    {
        let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&rival, Service::Slow)]);
        driver.locate_fork([&honest, &rival], fork_height);
        if is_audited_first {
            driver.expect_adoption(&honest);
        }
        driver.spend_headers(&honest, header_count + 20 * usize::from(is_audited_first));
        if expected {
            driver.expect_adoption(&honest);
        } else {
            assert_eq!(
                driver.expect_pending().blocker.unwrap().reason,
                build_silent_claim_reason(&rival, &honest, &[1])
            );
        }
    }
}

#[test]
fn a_peer_is_asked_for_the_last_blocks_of_a_slow_tip_only_until_it_has_sent_k_headers() {
    let [rival, older, newer] = [build_honest(TIP_HEIGHT), build_fork(1900, 150), build_fork(1900, 160)];
    for (header_count, other_count, expected) in [(K, 0, true), (K + 1, 0, false), (K + 1, 1, true)] {
        let peers = [
            (1, Peer::new(&older)),
            (1, Peer::new(&rival)),
            (other_count, Peer::without_data(&newer, Service::Slow)),
        ];
        let mut driver = Driver::new(repeat_peers(peers));
        driver.evidence.add_claim(PeerIndex(0), build_claim(&newer), Service::Slow);
        driver.send_headers(PeerIndex(0), &older, header_count as usize - 2);
        assert_eq!(driver.list_pending(&newer).contains(&Request::Proof(ProofExtent::Suffix)), expected);
    }
}

#[test]
fn a_long_proof_is_not_set_aside_for_a_lighter_tip() {
    let parameters =
        Parameters { m: 2, k: 5, initial_difficulty: 1, minimum_difficulty: 1, ..Parameters::default() };
    let lighter = Miner::new(parameters.clone()).mine_blocks(10).build_chain();
    let miner = (0..12).rev().fold(Miner::new(parameters), |miner, level| miner.mine_at_level(6, level));
    let long = miner.mine_at_level(5, 0).build_chain();
    let mut driver = Driver::new(repeat_peers([(1, Peer::new(&long)), (20, Peer::new(&lighter))]));
    driver.send_headers(PeerIndex(0), &long, long.proof().headers().len() - 2);
    driver.expect_adoption(&long);
}
