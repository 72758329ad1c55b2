//! The audit of one tip as evidence for its extensions in the same sync.

use superblock_verifier::Missing;

use crate::{chains::*, harness::*};

/// Returns a sync that has audited the honest chain against a rival, before its peer claims `leader`.
fn start_sync(leader: &Chain) -> (Driver, Chain, Chain) {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 50)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.expect_adoption(&honest);
    driver.add_claim(0, leader);
    driver.fetch_data(leader, &[WHOLE_PROOF]);
    (driver, honest, rival)
}

#[test]
fn an_extension_by_at_most_k_blocks_inherits_and_stores_the_audit() {
    let expected =
        start_sync(&build_honest(TIP_HEIGHT)).0.expect_adoption(&build_honest(TIP_HEIGHT)).chain().audit;
    for leader in [TIP_HEIGHT + 1, TIP_HEIGHT + K].map(build_honest) {
        let (mut driver, ..) = start_sync(&leader);
        assert_eq!(driver.expect_adoption(&leader).chain().audit, Some(expected.unwrap()));
        assert_eq!(driver.list_answered(&leader), [WHOLE_PROOF]);
    }
}

#[test]
fn a_longer_extension_or_a_fork_needs_its_own_audit() {
    for leader in [build_honest(TIP_HEIGHT + K + 1), build_fork(TIP_HEIGHT - 1, 2)] {
        let (mut driver, _, rival) = start_sync(&leader);
        assert_eq!(driver.find_missing(&leader), Some(Missing::Comparison(driver.find_tips(&[&rival]))));
        driver.expect_adoption(&leader);
    }
}

#[test]
fn an_audit_with_an_unanswered_sample_is_not_inherited() {
    let leader = build_honest(TIP_HEIGHT + 1);
    let (mut driver, honest, rival) = start_sync(&leader);
    driver.draw_samples(&honest, 1800, 1);
    assert_eq!(driver.find_missing(&leader), Some(Missing::Comparison(driver.find_tips(&[&rival]))));
}

#[test]
fn no_audit_is_inherited_from_an_ancestor_that_is_lighter_than_the_rival() {
    let [leader, ancestor, rival] = [build_honest(TIP_HEIGHT), build_honest(1970), build_fork(1960, 20)];
    let mut driver = Driver::from_chains(&[&leader, &ancestor, &rival]);
    [&leader, &ancestor].into_iter().for_each(|chain| driver.fetch_data(chain, &[WHOLE_PROOF]));
    driver.locate_fork([&ancestor, &rival], 1960);
    assert_eq!(driver.find_missing(&leader), Some(Missing::Comparison(driver.find_tips(&[&rival]))));
}

#[test]
fn the_audit_of_a_tip_that_contradicts_itself_is_not_inherited() {
    let miner = Miner::fork_honest(1700, 1).mine_with_work(BASE_LEVEL, DIFFICULTY + 1).mine_blocks(299);
    let [ancestor, leader] = [miner.clone(), miner.mine_blocks(1)].map(Miner::build_chain);
    let rival = Miner::fork_chain(&ancestor, 1800, 2).mine_blocks(50).build_chain();
    let mut driver = Driver::from_chains(&[&ancestor, &rival, &build_honest(0)]);
    driver.expect_adoption(&ancestor);
    driver.add_claim(2, &leader);
    driver.fetch_data(&leader, &[WHOLE_PROOF]);
    assert_eq!(driver.find_missing(&leader), None);
    driver.fetch_data(&ancestor, &[1700, 1701].map(Request::Block));
    assert_eq!(driver.find_missing(&leader), Some(Missing::Comparison(driver.find_tips(&[&rival]))));
}
