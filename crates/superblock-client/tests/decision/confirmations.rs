//! The cost of forged confirmations over several syncs without an honest peer.

use superblock_chain::Work;
use superblock_simulator::SyncSetup;
use superblock_testkit::{adversary::ForgedChain, chains::build_stored_chain};

use crate::fixture::*;

/// Returns a valid branch of `hard_count` blocks at the honest difficulty, then blocks that lower it.
fn start_branch(hard_count: u64, seed: u64) -> ForgedChain {
    let mut chain = ForgedChain::with_skipped_depth(HONEST.view().clone(), HONEST_HEIGHT, 0, seed).unwrap();
    for (block_count, step_seconds) in [(hard_count, 60), (100, 600), (32, 60)] {
        chain.mine_blocks(block_count, step_seconds);
    }
    chain
}

#[test]
fn two_branches_that_alternate_do_not_lower_the_reference_difficulty_with_the_same_work() {
    let mut stored = build_stored_chain(&HONEST);
    let honest_difficulty = stored.reference_difficulty;
    // The first branch has its work in cheap blocks, above the height of the second.
    let mut branches = [start_branch(0, 1), start_branch(40, 2)];
    for _ in 0..50 {
        while branches[0].tip().work <= branches[1].tip().work {
            branches[0].mine_blocks(1, 60);
        }
        let setup = create_setup(&HONEST, vec![serve_forgery(branches[0].clone()); 20]);
        let adopted = SyncSetup { stored: Some(stored), ..setup }.run_sync().outcome.result.unwrap();
        let root_height = adopted.proof().get_headers_after(HONEST_HEIGHT)[0].header.height;
        let count = adopted.count_confirmations(HONEST.view().consensus(), HONEST_HEIGHT + 1, root_height);
        let hash_count: Work = branches.iter().map(ForgedChain::get_expected_hash_count).sum();
        assert!(
            2 * hash_count >= Work::from(count) * honest_difficulty,
            "{count} confirmations cost {} honest blocks",
            hash_count / honest_difficulty
        );
        stored = adopted.chain().clone();
        branches.reverse();
    }
}
