//! The two costs of a forgery.

use superblock_simulator::costs::{CostOptions, measure_costs};
use superblock_testkit::adversary::{Fault, ForgedChain};

use crate::fixture::*;

#[test]
fn a_small_search_finds_no_cheap_forgery() {
    let report = measure_costs(&CostOptions { seed: 1, plan_count: 12, repeat_count: 4 }).unwrap();
    assert!(report.adopted_count > 100 && report.misses.is_empty(), "{report}");
}

/// Syncs with a forger after `first_count` and after `second_count` more cheap blocks, and asserts that
/// the confirmations of the block at `payment_height` cost half as many honest blocks.
#[track_caller]
fn assert_costly_confirmations(age: u64, payment_height: u64, first_count: u64, second_count: u64) {
    let consensus = HONEST.view().consensus();
    let mut chain = ForgedChain::new(HONEST.view().clone(), HEIGHT, false).unwrap();
    chain.mine_blocks(60, 600);
    let mut stored = build_state(age);
    let [_, verified] = [first_count, second_count].map(|block_count| {
        chain.mine_blocks(block_count, 60);
        let peers = list_hostile_peers(&build_forger(chain.clone(), Fault::None), 8);
        let verified = run_sync(&HONEST, &peers, Some(&stored), 0).outcome.result.unwrap();
        stored = verified.chain().clone();
        verified
    });
    let root_height = verified.proof().get_headers_after(HEIGHT.max(payment_height - 1))[0].header.height;
    let confirmation_count = verified.count_confirmations(consensus, payment_height, root_height);
    let cost = chain.get_expected_hash_count() / consensus.compute_block_work(&HONEST.proof().tip().header);
    assert!(
        u128::from(confirmation_count) <= 2 * cost,
        "{confirmation_count} confirmations for {cost} blocks"
    );
}

/// The honest blocks that the phone has missed must not pay for lowering its reference difficulty.
#[test]
fn one_cheap_sync_does_not_make_the_next_confirmations_cheap() {
    assert_costly_confirmations(4320, HEIGHT + 94, 33, 400);
}

#[test]
fn work_that_has_lowered_the_reference_difficulty_is_not_counted_at_the_lower_one() {
    // The first forged block can commit to a history with an old payment.
    assert_costly_confirmations(0, HEIGHT - 2000, 0, 1);
}

#[test]
fn confirmations_beyond_four_half_lives_are_not_counted_at_a_lowered_reference_difficulty() {
    let (consensus, honest_tip) = (HONEST.view().consensus(), HONEST.proof().tip().header);
    let difficulty = consensus.compute_block_work(&honest_tip);
    let mut chain = ForgedChain::new(HONEST.view().clone(), HEIGHT, false).unwrap();
    chain.mine_blocks(132, 600);
    let mut stored = build_state(0);
    let [first, second] = [700, 1100].map(|cost| {
        while chain.get_expected_hash_count() < cost * difficulty {
            chain.mine_blocks(10, 60);
        }
        let peers = list_hostile_peers(&build_forger(chain.clone(), Fault::None), 8);
        let mut setup = set_up_sync(&HONEST, &peers, Some(&stored), 0);
        setup.unix_time = chain.tip().timestamp;
        let verified = setup.run_sync().outcome.result.unwrap();
        stored = verified.chain().clone();
        verified
    });
    let height = second.proof().get_headers_after(first.tip().height)[0].header.height;
    let count = u128::from(second.count_confirmations(consensus, height, height));
    let cost = chain.get_expected_hash_count() / difficulty;
    assert!((1152..=2 * cost).contains(&count), "C7d: {count} confirmations for {cost} blocks");
}
