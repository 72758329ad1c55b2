//! Confirmations, the stable tip and the reference difficulty.

use superblock_chain::{Parameters, Work};
use superblock_verifier::{Policy, StoredChain, VerifiedChain};

use crate::{chains::*, harness::*};

const STORED_HEIGHT: u64 = 1701;

/// Returns a miner whose last block, at [`STORED_HEIGHT`], is in the proof of all its descendants.
fn mine_stored_tip() -> Miner {
    Miner::fork_honest(STORED_HEIGHT - 1, 1).mine_at_level(1, 9)
}

/// Adopts the chain of `miner` on a client that has stored it up to `stored_height`.
fn adopt_chain(miner: Miner, stored_height: u64, reference_difficulty: Work) -> VerifiedChain {
    let chain = miner.build_chain();
    let stored = store_chain(&Miner::fork_chain(&chain, stored_height, 0).build_chain());
    Driver::with_stored(StoredChain { reference_difficulty, ..stored }, [Peer::new(&chain)])
        .expect_adoption(&chain)
}

fn count_confirmations(chain: &VerifiedChain, block_height: u64, root_height: u64) -> u64 {
    chain.count_confirmations(build_honest(0).view().consensus(), block_height, root_height)
}

#[test]
fn at_a_steady_difficulty_confirmations_are_the_depth_and_the_stable_tip_is_k_deep() {
    let chain = adopt_chain(Miner::fork_honest(TIP_HEIGHT, 0), 1000, DIFFICULTY);
    assert_eq!(chain.stable_tip(), read_block(&build_honest(TIP_HEIGHT), TIP_HEIGHT - K));
    assert_eq!(chain.chain().reference_difficulty, DIFFICULTY);
    for header in &chain.proof().headers()[1..] {
        let height = header.header.height;
        assert_eq!(count_confirmations(&chain, height, height), TIP_HEIGHT + 1 - height);
    }
    assert_eq!(count_confirmations(&chain, TIP_HEIGHT + 1, TIP_HEIGHT), 0);
}

#[test]
fn confirmations_are_at_most_twice_the_shown_work_in_reference_blocks() {
    let chain = adopt_chain(mine_stored_tip().mine_at_level(40, BASE_LEVEL), STORED_HEIGHT, 4 * DIFFICULTY);
    assert_eq!(count_confirmations(&chain, STORED_HEIGHT + 1, STORED_HEIGHT + 1), 20);
    assert_eq!(count_confirmations(&chain, STORED_HEIGHT + 2, STORED_HEIGHT + 2), 19);
}

#[test]
fn only_the_headers_from_the_one_that_commits_to_the_payment_count() {
    let chain = adopt_chain(Miner::fork_honest(TIP_HEIGHT, 0), 1000, DIFFICULTY);
    assert_eq!(count_confirmations(&chain, 1000, TIP_HEIGHT - 9), 20);
}

/// The proof has 63 of the 200 blocks.
#[test]
fn shown_work_is_the_headers_own_or_seven_eighths_of_their_capped_best_argument() {
    for (level, shown_work) in [(BASE_LEVEL, 63 * 16), (4, 63 * 32 * 7 / 8), (5, 200 * 16 * 7 / 8)] {
        let chain = adopt_chain(mine_stored_tip().mine_at_level(200, level), STORED_HEIGHT, 2 * DIFFICULTY);
        assert_eq!(
            count_confirmations(&chain, STORED_HEIGHT + 1, STORED_HEIGHT + 1),
            shown_work / 16,
            "{level}"
        );
    }
}

#[test]
fn the_stable_tip_has_k_confirmations_above_it() {
    for (reference_difficulty, depth) in [(32, K), (33, K + 1), (48, 48)] {
        let chain =
            adopt_chain(mine_stored_tip().mine_at_level(60, BASE_LEVEL), STORED_HEIGHT, reference_difficulty);
        assert_eq!(chain.stable_tip().height, STORED_HEIGHT + 60 - depth);
    }
    assert_eq!(adopt_chain(mine_stored_tip(), STORED_HEIGHT, 1 << 40).stable_tip().height, 0);
}

#[test]
fn blocks_with_the_latest_timestamps_buy_no_cheap_confirmations() {
    let miner = mine_stored_tip().set_step(600).mine_blocks(132).mine_at_level(64, 0);
    let chain = adopt_chain(miner, STORED_HEIGHT, DIFFICULTY);
    let height = chain.tip().height - 61;
    assert_eq!(count_confirmations(&chain, height, height), 2 * 62 * 2 / 16);
    assert!(chain.stable_tip().height < STORED_HEIGHT + 132);
}

#[test]
fn the_reference_and_the_count_follow_a_rise_at_once() {
    let chain = adopt_chain(Miner::fork_honest(TIP_HEIGHT, 0), TIP_HEIGHT - 1, 1);
    assert_eq!(
        (chain.chain().reference_difficulty, count_confirmations(&chain, 1, TIP_HEIGHT)),
        (DIFFICULTY, 2)
    );
}

#[test]
fn the_reference_is_the_lowest_difficulty_of_the_last_k_blocks() {
    let rising = mine_stored_tip().set_step(1).mine_blocks(200).build_chain();
    let header = rising.view().read_record(rising.tip().height + 1 - K).unwrap().header;
    let expected = rising.view().consensus().compute_block_work(&header);
    assert!(expected < rising.tip().work - read_block(&rising, rising.tip().height - 1).work);
    assert_eq!(store_chain(&rising).reference_difficulty, expected);
}

/// 288 blocks of difficulty 16 show 7/8 * 4608 = 4032, which is 63 blocks of difficulty 64.
#[test]
fn halving_the_reference_takes_a_half_life_of_shown_work() {
    let miner = mine_stored_tip().mine_at_level(288, 6);
    assert_eq!(
        adopt_chain(miner.clone(), STORED_HEIGHT, 64).chain().reference_difficulty,
        64 - 32 * 63 / 288
    );
    assert_eq!(adopt_chain(miner.clone(), STORED_HEIGHT + 288, 64).chain().reference_difficulty, 64);
    assert_eq!(adopt_chain(miner, STORED_HEIGHT + 288, 17).chain().reference_difficulty, 17);
}

#[test]
fn honest_work_does_not_pay_for_a_forgers_fall_of_the_reference() {
    let forged = Miner::fork_honest(TIP_HEIGHT, 1).set_step(600).mine_blocks(132 + K);
    let reference_difficulty = adopt_chain(forged, 500, DIFFICULTY).chain().reference_difficulty;
    assert!((DIFFICULTY - 3..=DIFFICULTY).contains(&reference_difficulty), "{reference_difficulty}");
}

#[test]
fn hard_blocks_in_the_past_do_not_raise_the_reference() {
    let miner = mine_stored_tip().set_step(1).mine_blocks(300).set_step(600).mine_blocks(80);
    assert!(adopt_chain(miner, STORED_HEIGHT, DIFFICULTY).chain().reference_difficulty <= DIFFICULTY);
}

#[test]
fn a_new_client_counts_in_the_network_files_reference_or_the_mean_up_to_minimum_work() {
    // The depth of a cheap suffix's stable tip shows the reference.
    let mine_suffix = || mine_stored_tip().set_step(600).mine_blocks(132).mine_at_level(64, 0);
    let chain = mine_suffix().build_chain();
    let below_minimum = StoredChain { reference_difficulty: 1, ..store_chain(&build_honest(999)) };
    let at_minimum = StoredChain { reference_difficulty: 8, ..store_chain(&build_honest(1000)) };
    let cases = [
        (None, Some(64), 64),
        (None, None, 4),
        (Some(below_minimum.clone()), None, 4),
        (Some(below_minimum), Some(64), 64),
        (Some(at_minimum), Some(64), 8),
    ];
    for (stored, reference_difficulty, expected) in cases {
        let policy = Policy { minimum_work: compute_work(1000), reference_difficulty, ..Policy::default() };
        let mut driver = Driver::start_sync(policy, stored, vec![Peer::new(&chain)]);
        let stable_tip = driver.expect_adoption(&chain).stable_tip();
        let has_same_stable_tip =
            |reference| adopt_chain(mine_suffix(), 1000, reference).stable_tip() == stable_tip;
        assert!(has_same_stable_tip(expected) && !has_same_stable_tip(2 * expected), "{expected}");
    }
}

#[test]
fn the_network_files_reference_falls_only_with_the_work_after_minimum_work() {
    let chain = mine_stored_tip().mine_at_level(288, 6).build_chain();
    let policy = Policy {
        minimum_work: compute_work(STORED_HEIGHT),
        reference_difficulty: Some(64),
        ..Policy::default()
    };
    let mut driver = Driver::with_policy(policy, [Peer::new(&chain)]);
    assert_eq!(driver.expect_adoption(&chain).chain().reference_difficulty, 57);
}

#[test]
fn a_chain_of_only_genesis_is_its_own_stable_tip() {
    let genesis = Miner::new(Parameters::default()).build_chain();
    assert_eq!(Driver::from_chains(&[&genesis]).expect_adoption(&genesis).stable_tip(), genesis.tip());
}

#[test]
fn the_reference_survives_a_forgers_fall_at_a_higher_difficulty_too() {
    let miner = Miner::new(Parameters { initial_difficulty: 128, ..Parameters::default() }).mine_blocks(500);
    let reference_difficulty =
        adopt_chain(miner.set_step(600).mine_blocks(64), 10, 128).chain().reference_difficulty;
    assert!((112..=128).contains(&reference_difficulty), "{reference_difficulty}");
}

#[test]
fn the_reference_does_not_fall_in_a_reorg() {
    let [stored, chain] =
        [mine_stored_tip().start_branch(2).mine_blocks(1), mine_stored_tip().mine_at_level(288, 6)]
            .map(Miner::build_chain);
    let mut driver = Driver::with_stored(
        StoredChain { reference_difficulty: 64, ..store_chain(&stored) },
        [Peer::new(&chain)],
    );
    assert_eq!(driver.expect_adoption(&chain).chain().reference_difficulty, 64);
}

#[test]
fn a_payment_counts_in_the_difficulty_before_it_less_the_decay_since() {
    let chain =
        adopt_chain(mine_stored_tip().set_step(600).mine_blocks(132).mine_at_level(64, 0), STORED_HEIGHT, 1);
    let height = chain.tip().height - 61;
    let header = chain.proof().find_at_or_below(height - 1).header;
    let decay = (header.work - compute_work(STORED_HEIGHT)) / 576;
    assert_eq!(
        (decay, Work::from(count_confirmations(&chain, height, height))),
        (1, 2 * 62 * 2 / (DIFFICULTY - 1))
    );
}

#[test]
fn only_a_block_more_than_a_sixteenth_harder_delays_the_fall_of_the_reference() {
    for (fast_count, peak_difficulty, expected) in [(30, 17, DIFFICULTY), (60, 18, 18), (80, 19, 18)] {
        // Fast blocks raise the difficulty, and ten slow ones return it to 16.
        let fast = Miner::fork_honest(TIP_HEIGHT, 1).set_step(1).mine_blocks(fast_count);
        let chain = fast.clone().build_chain();
        assert_eq!(chain.view().consensus().compute_block_work(&chain.sealed_tip().header), peak_difficulty);
        let miner = fast.set_step(60 + fast_count * 59 / 10).mine_blocks(10).set_step(60).mine_blocks(1);
        assert_eq!(adopt_chain(miner, 500, 20).chain().reference_difficulty, expected);
    }
}

#[test]
fn the_mean_difficulty_is_the_minimum_work_over_the_blocks_that_are_due() {
    let consensus = build_honest(1).view().consensus().clone();
    let (start, interval) = (consensus.parameters().genesis_timestamp, consensus.parameters().block_interval);
    let compute_mean = |time| superblock_verifier::compute_mean_difficulty(&consensus, 1000, time);
    assert_eq!([start, start + 10 * interval].map(compute_mean), [1000, 100]);
}

#[test]
fn more_than_four_half_lives_of_confirmations_are_counted_at_the_highest_difficulty() {
    let miner = mine_stored_tip().set_step(600).mine_blocks(132).set_step(60).mine_blocks(8000);
    let chain = adopt_chain(miner, STORED_HEIGHT + 8000, 2);
    let height = chain.proof().get_headers_after(STORED_HEIGHT + 5000)[0].header.height;
    assert_eq!(count_confirmations(&chain, height, height), 4 * 288);
}

#[test]
#[should_panic(expected = "C7d: ")]
fn the_count_of_a_deep_payment_is_its_depth_after_a_fall_of_the_difficulty() {
    let miner = mine_stored_tip().set_step(600).mine_blocks(132).set_step(60).mine_blocks(8000);
    let chain = adopt_chain(miner, STORED_HEIGHT + 8000, 2);
    let height = chain.proof().get_headers_after(STORED_HEIGHT + 5000)[0].header.height;
    let (count, depth) = (count_confirmations(&chain, height, height), chain.tip().height + 1 - height);
    assert!(count == depth, "C7d: {count} confirmations at a depth of {depth}");
}

#[test]
fn a_rise_above_the_payment_limits_the_count_only_with_a_stored_reference() {
    let miner = mine_stored_tip().set_step(1).mine_blocks(600);
    let chain = miner.clone().build_chain();
    let policy = Policy { reference_difficulty: Some(DIFFICULTY), ..Policy::default() };
    let adopted = Driver::with_policy(policy, [Peer::new(&chain)]).expect_adoption(&chain);
    let height = adopted.proof().headers()[1].header.height;
    let depth = chain.tip().height + 1 - height;
    assert_eq!(count_confirmations(&adopted, height, height), depth);
    assert!(count_confirmations(&adopt_chain(miner, STORED_HEIGHT, DIFFICULTY), height, height) < depth);
}

#[test]
fn a_new_client_counts_more_than_four_half_lives_at_the_highest_difficulty_below_the_payment() {
    let chain = mine_stored_tip().set_step(600).mine_blocks(132).set_step(60).mine_blocks(8000).build_chain();
    let policy = Policy { reference_difficulty: Some(2), ..Policy::default() };
    let adopted = Driver::with_policy(policy, [Peer::new(&chain)]).expect_adoption(&chain);
    let height = adopted.proof().get_headers_after(STORED_HEIGHT + 5000)[0].header.height;
    assert_eq!(count_confirmations(&adopted, height, height), 4 * 288);
}
