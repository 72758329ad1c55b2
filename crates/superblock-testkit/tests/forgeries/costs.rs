//! The two costs of a forgery.

use superblock_testkit::adversary::{
    Fault, ForgedChain,
    costs::{CostOptions, measure_costs},
};

use crate::fixture::*;

#[test]
fn a_small_search_finds_no_cheap_forgery() {
    let report = measure_costs(&CostOptions { seed: 1, plan_count: 12, repeat_count: 4 }).unwrap();
    assert!(report.adopted_count > 100 && report.misses.is_empty(), "{report}");
}

/// The honest blocks that the phone has missed must not pay for lowering its reference difficulty.
#[test]
fn one_cheap_sync_does_not_make_the_next_confirmations_cheap() {
    let consensus = HONEST.view().consensus();
    let mut chain = ForgedChain::new(HONEST.view().clone(), HEIGHT, false).unwrap();
    chain.mine_blocks(100, 600);
    chain.mine_blocks(33, 60);
    let sync_with_forgers = |chain: &ForgedChain, stored| {
        let peers = list_hostile_peers(&build_forger(chain.clone(), Fault::None), 8);
        run_sync(&HONEST, &peers, Some(&stored), 0).outcome.result.unwrap()
    };
    let first = sync_with_forgers(&chain, build_state(4320));
    let payment_height = chain.tip().height + 1;
    chain.mine_blocks(400, 60);
    let second = sync_with_forgers(&chain, first.chain().clone());
    let confirmation_count = second.count_confirmations(consensus, payment_height, payment_height);
    let cost = chain.get_expected_hash_count() / consensus.compute_block_work(&HONEST.proof().tip().header);
    assert!(
        u128::from(confirmation_count) <= 2 * cost,
        "{confirmation_count} confirmations for {cost} blocks"
    );
}
