//! Two deep forks of similar work.

use superblock_verifier::{Missing, Policy, UndecidedReason};

use crate::{chains::*, harness::*};

/// Returns whether `block_count` blocks that fork `depth` deep are a close race, which not even an audit of all
/// blocks decides.
fn is_close_race(depth: u64, block_count: u64, policy: Policy) -> bool {
    let fork_height = TIP_HEIGHT - depth;
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(fork_height, block_count)];
    let mut driver = Driver::with_policy(policy, [Peer::new(&honest), Peer::new(&rival)]);
    driver.locate_fork([&honest, &rival], fork_height);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    let requirement = driver.build_requirement(&honest, &rival);
    driver.run_audit(&honest, &requirement);
    assert_eq!(driver.find_audit_gap(&honest, &rival), Some(Default::default()));
    let reason = driver.evidence().find_close_race(driver.find_tip(&honest), &requirement);
    let Some(missing) = driver.find_missing(&honest) else {
        assert_eq!(reason, None);
        return false;
    };
    let (leader_work, rival_work) = (compute_work(depth), compute_work(block_count));
    assert_eq!(reason, Some(UndecidedReason::CloseRace { fork_height, leader_work, rival_work }));
    assert_eq!(missing, Missing::Comparison(driver.find_tips(&[&rival])));
    true
}

#[test]
fn no_audit_beats_a_ratio_above_eight_tenths() {
    for (block_count, expected) in [(160, false), (161, true), (200, true)] {
        assert_eq!(is_close_race(200, block_count, Policy::default()), expected);
    }
}

#[test]
fn close_race_ratio_moves_the_limit() {
    assert!(is_close_race(200, 101, Policy { close_race_ratio: 0.5, ..Policy::default() }));
}

#[test]
fn a_race_of_at_most_k_blocks_is_decided() {
    for (depth, block_count, expected) in [(K, K - 1, false), (K, K, false), (K + 1, K, true)] {
        assert_eq!(is_close_race(depth, block_count, Policy::default()), expected);
    }
}

#[test]
fn a_stalled_rival_in_a_close_race_needs_supporters_to_be_overruled() {
    for depth in [200, 40] {
        let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(TIP_HEIGHT - depth, depth - 1)];
        let mut driver = Driver::new([Peer::new(&honest), Peer::new_stalled(&rival)]);
        driver.locate_fork([&honest, &rival], TIP_HEIGHT - depth);
        driver.expect_missing_support(&honest, &[&rival]);
    }
}

#[test]
fn an_apparent_close_race_is_decided_once_the_fork_is_located() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 150)];
    let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&rival)]);
    driver.locate_fork([&honest, &rival], 1700);
    driver.expect_missing_comparison(&honest, &[&rival]);
    driver.peers[1] = Peer::new(&rival);
    driver.expect_adoption(&honest);
}
