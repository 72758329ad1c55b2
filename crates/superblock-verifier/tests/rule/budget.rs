//! The limit on the headers of a sync.

use superblock_chain::Parameters;
use superblock_proof::{Opening, OpeningRequest};
use superblock_verifier::{Missing, Policy, UndecidedReason, WrongReply};
use superblock_wire::Response;

use crate::{
    audit::{build_leader, compute_required_bits, compute_sample_bits},
    chains::*,
    harness::*,
};

#[test]
fn claims_proof_headers_and_opened_blocks_are_charged_to_their_peers() {
    let [honest, ancestor] = [TIP_HEIGHT, 1999].map(build_honest);
    let mut driver = Driver::from_chains(&[&honest, &ancestor]);
    driver.fetch_data(&honest, &[Request::Proof(10)]);
    driver.fetch_data(&ancestor, &[5, 6, 7].map(Request::Block));
    let header_counts = [0, 1].map(|peer| driver.evidence().peers()[peer].header_count);
    assert_eq!((header_counts, driver.evidence().count_headers()), ([11, 4], 15));
}

#[test]
fn headers_from_a_machine_that_is_not_drawn_spend_the_budget_of_the_sync() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::without_draw(build_policy(), None, vec![Peer::new(&honest); 2]);
    driver.ask_peers(1);
    let request = OpeningRequest { heights: vec![1, 2], ..OpeningRequest::default() };
    let opening = Opening::build(&**honest.view(), &request).unwrap();
    let id = driver.open_round(to_endpoint(1), &honest, &[1, 2].map(Request::Block)).unwrap();
    driver.send_responses(id, &[Response::Opening(opening)]);
    let header_counts = [0, 1].map(|peer| driver.evidence().peers()[peer].header_count);
    assert_eq!((header_counts, driver.evidence().count_headers()), ([1, 0], 3));
}

#[test]
fn unrequested_blocks_refute_their_sender_and_spend_no_budget() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest, &honest]);
    let request = OpeningRequest { heights: (1..1100).collect(), ..OpeningRequest::default() };
    let opening = Opening::build(&**honest.view(), &request).unwrap();
    let id = driver.open_round(to_endpoint(0), &honest, &[Request::Block(1)]).unwrap();
    driver.send_responses(id, &[Response::Opening(opening)]);
    let error = superblock_proof::ProofError::UnrequestedBlock { height: 2 };
    assert_eq!(
        (driver.get_wrong_reply(0), driver.evidence().count_headers()),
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
    assert!(!driver.evidence().is_over_budget());
    driver.fetch_data(&honest, &[Request::Block(1500)]);
    driver.fetch_data(&honest, &[Request::Prefix(1500)]);
    assert!(driver.evidence().is_over_budget() && !driver.get_tip(&honest).has_opened(1500));
    assert_eq!(driver.expect_missing(&honest), Missing::Eligibility(UndecidedReason::HeaderBudget));
    assert_eq!((driver.evidence().count_headers(), driver.get_wrong_reply(0)), (999, None));
}

/// Returns a sync in which the leader owes only samples or blocks after `fork_height`, the leader and the rival.
fn start_audit(
    fork_height: u64,
    rival_count: u64,
    header_count: usize,
    security_bits: u32,
) -> (Driver, Chain, Chain) {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(fork_height, rival_count)];
    let policy = Policy { security_bits, ..Policy::default() };
    let mut driver =
        Driver::with_policy(policy, repeat_peers([(1, Peer::new(&honest)), (12, Peer::new(&rival))]));
    driver.locate_fork([&honest, &rival], fork_height);
    driver.fetch_data(&rival, &[WHOLE_PROOF]);
    driver.fetch_data(&honest, &[WHOLE_PROOF, Request::Block(TIP_HEIGHT - K)]);
    driver.spend_headers(&rival, header_count);
    (driver, honest, rival)
}

#[test]
fn an_audit_that_cannot_fit_is_refused_before_its_samples_and_the_lighter_tip_is_not_adopted() {
    let fork_height = build_leader().1;
    let sample_count =
        (compute_required_bits(1) / compute_sample_bits(260, TIP_HEIGHT - fork_height)).ceil() as usize;
    let (mut driver, honest, _) = start_audit(fork_height, 260, 999 - sample_count, 64);
    driver.expect_adoption(&honest);
    let (mut driver, honest, rival) = start_audit(fork_height, 260, 1000 - sample_count, 64);
    assert_eq!(driver.find_audit_gap(&honest, &rival), None);
    driver.expect_missing_comparison(&honest, &[&rival]);
    driver.expect_missing_comparison(&rival, &[&honest]);
}

#[test]
fn an_audit_of_all_blocks_needs_room_for_the_unopened_ones() {
    let fork_height = find_proof_height(&build_honest(TIP_HEIGHT), 1920);
    // The common block, the block k deep and the tip are opened.
    let header_count = (TIP_HEIGHT - fork_height) as usize - 2;
    for has_room in [true, false] {
        let (driver, honest, rival) =
            start_audit(fork_height, 45, 1000 - header_count - usize::from(has_room), 500);
        assert_eq!(driver.find_audit_gap(&honest, &rival).is_some(), has_room);
    }
    // Every audit also has 16 samples.
    for (sample_count, expected) in
        [(16, None), (15, Some(Missing::Eligibility(UndecidedReason::HeaderBudget)))]
    {
        let (mut driver, honest, _) = start_audit(fork_height, 45, 999 - header_count - sample_count, 500);
        driver.fetch_data(&honest, &Vec::from_iter((fork_height..TIP_HEIGHT).map(Request::Block)));
        (0..16).for_each(|_| driver.fetch_samples(&honest, fork_height, 1));
        assert_eq!(driver.find_missing(&honest), expected);
    }
}

#[test]
fn an_audit_is_affordable_if_it_fits_580_headers_with_the_unanswered_samples_or_is_drawn() {
    let fork_height = build_leader().1;
    let sample_count =
        (compute_required_bits(1) / compute_sample_bits(100, TIP_HEIGHT - fork_height)).ceil() as usize;
    for (header_count, expected) in [(580, true), (581, false)] {
        let (mut driver, honest, rival) = start_audit(fork_height, 100, header_count - sample_count, 64);
        let (tip, requirement) = (driver.find_tip(&honest), driver.build_requirement(&honest, &rival));
        driver.draw_samples(&honest, fork_height, 10);
        assert_eq!(driver.evidence().estimate_headers(tip, &requirement), header_count);
        assert_eq!(driver.evidence().is_affordable(tip, &requirement), expected);
        driver.draw_samples(&honest, fork_height, sample_count - 10);
        assert!(driver.evidence().is_affordable(tip, &requirement));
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
    driver.fetch_data(&long, &[Request::Proof(long.proof().headers().len() as u16 - 2)]);
    driver.fetch_data(&lighter, &[WHOLE_PROOF]);
    assert_eq!(driver.find_missing(&lighter), Some(Missing::Comparison(driver.find_tips(&[&long]))));
    driver.expect_adoption(&long);
}

#[test]
fn samples_of_one_block_cost_one_header() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest]);
    driver.fetch_samples(&honest, TIP_HEIGHT - 2, 12);
    assert_eq!(driver.evidence().count_headers(), 2);
}
