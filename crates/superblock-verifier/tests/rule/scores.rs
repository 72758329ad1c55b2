//! A stalled claim whose superblocks score above the winner blocks the adoption.

use superblock_chain::Parameters;
use superblock_verifier::Missing;

use crate::{chains::*, harness::*};

const FORK_HEIGHT: u64 = 1701;

/// Returns a miner whose last block, at [`FORK_HEIGHT`], is in the proof of all its forks.
fn mine_fork_point() -> Miner {
    Miner::fork_honest(FORK_HEIGHT - 1, 1).mine_at_level(1, 8)
}

/// Returns a sync in which the stalled claimant of `heavier` has served only its proof, against 20 supporters of `winner`.
fn start_sync(heavier: &Chain, winner: &Chain) -> Driver {
    let mut driver = Driver::new(repeat_peers([(20, Peer::new(winner)), (1, Peer::new_stalled(heavier))]));
    driver.fetch_data(heavier, &[WHOLE_PROOF]);
    driver.fetch_data(winner, &[WHOLE_PROOF]);
    assert!(driver.get_tip(heavier).proof().is_some());
    driver
}

fn is_adoption_blocked(driver: &Driver, heavier: &Chain, winner: &Chain) -> bool {
    assert_eq!(driver.get_wrong_reply(20), None);
    let expected = Missing::Comparison(driver.find_tips(&[heavier]));
    driver.find_missing(winner).inspect(|missing| assert_eq!(*missing, expected)).is_some()
}

fn blocks_adoption(heavier: &Chain, winner: &Chain) -> bool {
    is_adoption_blocked(&start_sync(heavier, winner), heavier, winner)
}

#[test]
fn a_stalled_claim_that_scores_over_half_of_k_blocks_above_the_winner_prevents_a_decision() {
    let winner = mine_fork_point().mine_blocks(25).build_chain();
    for (lead_count, expected) in [(K / 2, false), (K / 2 + 1, true)] {
        let miner = mine_fork_point().start_branch(2).mine_at_level(25 + lead_count, BASE_LEVEL);
        assert_eq!(blocks_adoption(&miner.build_chain(), &winner), expected);
    }
}

#[test]
fn lucky_superblocks_score_no_more_than_their_committed_work() {
    let winner = mine_fork_point().mine_blocks(25).build_chain();
    let lucky = mine_fork_point().start_branch(2).mine_at_level(25 + K / 2, 5);
    assert!(!blocks_adoption(&lucky.build_chain(), &winner));
}

/// The difficulty doubles with each of these blocks. The first scores 16 and each other one 32, against a margin of 64.
#[test]
fn a_hard_block_scores_at_most_twice_the_winners_difficulty() {
    let miner = Miner::new(Parameters { m: 8, k: 8, half_life: 1, ..Parameters::default() }).mine_blocks(10);
    let winner = miner.clone().mine_blocks(3).build_chain();
    for (hard_count, expected) in [(4, false), (5, true)] {
        let heavier = miner.clone().set_step(1).mine_blocks(hard_count).build_chain();
        assert!(heavier.tip().work > winner.tip().work + 2 * 64);
        assert_eq!(blocks_adoption(&heavier, &winner), expected);
    }
}

#[test]
fn a_proof_with_a_gap_blocks_no_adoption_until_eight_samples_after_the_fork_point_are_answered() {
    let [winner, heavier] =
        [mine_fork_point().mine_blocks(25), mine_fork_point().start_branch(2).mine_blocks(200)]
            .map(Miner::build_chain);
    for (answered_count, unanswered_count, expected) in
        [(0, 0, false), (7, 0, false), (7, 5, false), (8, 0, true), (8, 5, true)]
    {
        let mut driver = start_sync(&heavier, &winner);
        driver.fetch_samples(&heavier, FORK_HEIGHT, answered_count);
        driver.draw_samples(&heavier, FORK_HEIGHT, unanswered_count);
        // Enough that some points are below the fork point's work, and some equal to it.
        driver.draw_samples(&heavier, FORK_HEIGHT - 1, 4000 * unanswered_count);
        assert_eq!(is_adoption_blocked(&driver, &heavier, &winner), expected);
    }
}

#[test]
fn unanswered_samples_of_a_later_range_do_not_unblock_the_adoption() {
    let [winner, heavier] =
        [mine_fork_point().mine_blocks(25), mine_fork_point().start_branch(2).mine_blocks(200)]
            .map(Miner::build_chain);
    let mut driver = start_sync(&heavier, &winner);
    driver.fetch_samples(&heavier, FORK_HEIGHT, 8);
    driver.draw_samples(&heavier, FORK_HEIGHT + 1, 50);
    assert!(is_adoption_blocked(&driver, &heavier, &winner));
}
