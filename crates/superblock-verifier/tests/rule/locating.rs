//! Step 5: the search for the last common block.

use superblock_proof::{MAXIMUM_PREFIX_SIZES, OpeningRequest};
use superblock_verifier::Service;

use crate::{chains::*, harness::*};

fn find_common_height(driver: &Driver, leader: &Chain, rival: &Chain) -> u64 {
    driver.evidence.find_common_height(driver.find_tip(leader), driver.find_tip(rival))
}

#[test]
fn only_a_prefix_that_both_tips_have_opened_with_equal_roots_is_common() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.send_unrequested(&rival, &[1001, 1801, 1802].map(Request::Prefix));
    assert_eq!(find_common_height(&driver, &honest, &rival), 0);
    for (size, expected_height) in [(1802, 0), (1001, 1000), (1801, 1800)] {
        driver.send_unrequested(&honest, &[Request::Prefix(size)]);
        assert_eq!(find_common_height(&driver, &honest, &rival), expected_height);
    }
}

#[test]
fn an_ancestor_is_located_without_any_answer_of_its_claimant() {
    let [honest, ancestor] = [TIP_HEIGHT, 1500].map(build_honest);
    let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&ancestor, Service::Prompt)]);
    driver.expect_adoption(&honest);
    assert_eq!(find_common_height(&driver, &honest, &ancestor), 1500);
}

/// The search is close where that saves samples: to a 32nd of the depth above a ratio of 0.6, and
/// otherwise to a quarter.
#[test]
fn a_fork_of_any_depth_is_located_in_few_rounds() {
    let honest = build_honest(TIP_HEIGHT);
    for depth in [40, 77, 150, 333, 700, 1201, 1999] {
        // The round limits are those without and with the leader's proof, and include the audit.
        for (percentage, divisor, round_limits) in [(3, 4, [5, 2]), (30, 4, [5, 2]), (65, 32, [8, 6])] {
            let rival = build_fork(TIP_HEIGHT - depth, depth * percentage / 100);
            for (requests, round_limit) in [&[][..], &[WHOLE_PROOF]].into_iter().zip(round_limits) {
                let mut driver = Driver::from_chains(&[&honest, &rival]);
                driver.send_unrequested(&honest, requests);
                driver.expect_adoption(&honest);
                let located_depth = TIP_HEIGHT - find_common_height(&driver, &honest, &rival);
                let answered = driver.list_answered(&rival);
                let prefix_count =
                    answered.iter().filter(|request| matches!(request, Request::Prefix(_))).count();
                let case = format!("depth {depth}, {percentage}%, {requests:?}");
                assert!(
                    (depth..=depth + located_depth / divisor).contains(&located_depth),
                    "{case}: {located_depth}"
                );
                assert!(driver.round_count <= round_limit, "{case}: {} rounds", driver.round_count);
                assert!(prefix_count <= MAXIMUM_PREFIX_SIZES, "{case}: {prefix_count} prefixes");
            }
        }
    }
}

#[test]
fn nothing_is_requested_twice_or_beyond_a_tip() {
    let honest = build_honest(TIP_HEIGHT);
    let longer = Miner::fork_honest(1800, 1).set_step(600).mine_blocks(250).build_chain();
    for rival in [build_fork(1203, 555), longer] {
        for known in [&[][..], &[WHOLE_PROOF]] {
            let mut driver = Driver::from_chains(&[&honest, &rival]);
            driver.send_unrequested(&honest, known);
            driver.expect_adoption(&honest);
            for chain in [&honest, &rival] {
                let requests = driver.list_answered(chain);
                for (index, request) in requests.iter().enumerate() {
                    if let Request::Prefix(height) | Request::Block(height) = request {
                        assert!(
                            *height <= chain.tip().height && !requests[..index].contains(request),
                            "{request:?}"
                        );
                    }
                }
            }
        }
    }
}

#[test]
fn a_request_is_answered_once_its_prefixes_blocks_and_samples_all_are() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.locate_fork([&honest, &rival], 1800);
    driver.expect_needs();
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
    driver.send_unrequested(&honest, &[Request::Prefix(1501)]);
    driver.send_unrequested(&ancestor, &[Request::Prefix(1)]);
    assert_eq!(find_common_height(&driver, &honest, &ancestor), 1500);
}

#[test]
fn the_leaders_proof_guides_the_search_to_one_round_of_few_prefixes() {
    let honest = build_honest(TIP_HEIGHT);
    for depth in [77, 150, 333, 700] {
        let rival = build_fork(TIP_HEIGHT - depth, depth * 3 / 10);
        let mut driver = Driver::from_chains(&[&honest, &rival]);
        driver.send_unrequested(&honest, &[WHOLE_PROOF, Request::Prefix(1)]);
        assert!(driver.list_pending(&rival).len() <= 18);
        driver.run_round();
        assert_eq!(driver.list_pending(&rival), [], "{depth}");
    }
}

#[test]
fn a_fork_one_block_deep_is_located_although_its_claimant_names_no_true_ancestor() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(TIP_HEIGHT - 1, 1)];
    let liar = Peer::new(&rival).alter_claim(|claim| claim.ancestors = [(0, [0; 20]); 5]);
    let mut driver = Driver::new([Peer::new(&honest), liar]);
    driver.expect_adoption(&honest);
    assert_eq!(find_common_height(&driver, &honest, &rival), TIP_HEIGHT - 1);
}
