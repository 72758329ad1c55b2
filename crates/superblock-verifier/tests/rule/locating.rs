//! The last common block of two tips.

use superblock_proof::OpeningRequest;
use superblock_verifier::{Fork, compute_work_ratio};

use crate::{chains::*, harness::*};

fn get_fork(driver: &Driver, leader: &Chain, rival: &Chain) -> Fork {
    driver.evidence().locate_fork(driver.find_tip(leader), driver.find_tip(rival))
}

#[test]
fn only_a_prefix_that_both_tips_have_opened_with_equal_roots_is_common() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.fetch_data(&rival, &[1001, 1801, 1802].map(Request::Prefix));
    assert_eq!(get_fork(&driver, &honest, &rival).common_height, 0);
    for (size, expected_height) in [(1802, 0), (1001, 1000), (1801, 1800)] {
        driver.fetch_data(&honest, &[Request::Prefix(size)]);
        assert_eq!(get_fork(&driver, &honest, &rival).common_height, expected_height);
    }
}

#[test]
fn an_ancestor_is_located_without_any_answer_of_its_claimant() {
    let [honest, ancestor] = [TIP_HEIGHT, 1500].map(build_honest);
    let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&ancestor)]);
    driver.expect_adoption(&honest);
    assert_eq!(get_fork(&driver, &honest, &ancestor).common_height, 1500);
}

#[test]
fn a_request_is_answered_once_its_prefixes_blocks_and_samples_all_are() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.locate_fork([&honest, &rival], 1800);
    driver.draw_samples(&honest, 1800, 1);
    let tip = driver.get_tip(&honest);
    let has_answered = |size, height, work_points: &[u128]| {
        let work_points = work_points.to_vec();
        tip.has_answered(&OpeningRequest { prefix_sizes: vec![size], heights: vec![height], work_points })
    };
    assert!(has_answered(1801, 1800, &[1]));
    assert!(!has_answered(1001, 1800, &[]));
    assert!(!has_answered(1801, 1000, &[]));
    assert!(!has_answered(1801, 1800, &tip.unanswered_points()[..1]));
}

#[test]
fn the_root_that_covers_a_tip_locates_it_as_an_ancestor() {
    let [honest, ancestor] = [TIP_HEIGHT, 1500].map(build_honest);
    let mut driver = Driver::from_chains(&[&honest, &ancestor]);
    driver.fetch_data(&honest, &[Request::Prefix(1501)]);
    driver.fetch_data(&ancestor, &[Request::Prefix(1)]);
    assert_eq!(get_fork(&driver, &honest, &ancestor).common_height, 1500);
}

#[test]
fn a_fork_one_block_deep_is_located_although_its_claimant_names_no_true_ancestor() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(TIP_HEIGHT - 1, 1)];
    let mut forger = Peer::new(&rival);
    (forger.claim.ancestors, forger.details.parents) = Default::default();
    let mut driver = Driver::new([Peer::new(&honest), forger]);
    driver.expect_adoption(&honest);
    assert_eq!(get_fork(&driver, &honest, &rival).common_height, TIP_HEIGHT - 1);
}

#[test]
fn the_uncertainty_ends_at_the_first_different_prefix_or_the_lower_tip() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    assert_eq!(get_fork(&driver, &honest, &rival).uncertainty, 1901);
    for (sizes, expected) in [([1792, 1856], (1791, 64)), ([1801, 1802], (1800, 1))] {
        [&honest, &rival].into_iter().for_each(|chain| driver.fetch_data(chain, &sizes.map(Request::Prefix)));
        let fork = get_fork(&driver, &honest, &rival);
        assert_eq!((fork.common_height, fork.uncertainty), expected);
    }
}

#[test]
fn samples_start_at_the_last_known_block_of_the_common_prefix() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(500, 100)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.fetch_data(&rival, &[Request::Prefix(501)]);
    for (chain, request, expected_height) in [
        (&honest, Request::Prefix(501), 0),
        (&honest, WHOLE_PROOF, find_proof_height(&honest, 498)),
        (&rival, Request::Block(499), 499),
        (&honest, Request::Block(501), 499),
        (&honest, Request::Block(500), 500),
    ] {
        driver.fetch_data(chain, &[request]);
        assert_eq!(get_fork(&driver, &honest, &rival).start, read_block(&honest, expected_height));
    }
}

#[test]
fn a_common_block_with_more_work_than_the_leader_is_no_start() {
    let miner =
        Miner::fork_honest(1800, 1).set_step(600).mine_blocks(100).replace_history(&build_honest(1900));
    let [forgery, honest] = [miner.mine_blocks(1).build_chain(), build_honest(TIP_HEIGHT)];
    let mut driver = Driver::from_chains(&[&forgery, &honest]);
    driver.fetch_data(&forgery, &[Request::Prefix(1900)]);
    driver.fetch_data(&honest, &[Request::Prefix(1900), Request::Block(1899)]);
    let fork = get_fork(&driver, &forgery, &honest);
    assert_eq!((fork.common_height, fork.start.height), (1899, 0));
}

#[test]
fn the_work_ratio_is_finite_for_a_leader_without_work_after_the_start() {
    let start = build_honest(5).tip();
    assert_eq!(compute_work_ratio(&start, start.work, start.work), 0.0);
}
