//! What superblocks decide: the further samples of a low score, and the veto of a high one.

use superblock_proof::Update;
use superblock_verifier::{Decision, PeerIndex, Service};

use crate::{
    audit::{compute_required_bits, compute_sample_bits},
    chains::*,
    harness::*,
};

const FORK_HEIGHT: u64 = 1701;
const LEADER_COUNT: u64 = 299;

/// Returns a miner whose last block, at [`FORK_HEIGHT`], is in the proof of all its forks.
fn mine_fork_point() -> Miner {
    Miner::fork_honest(FORK_HEIGHT - 1, 1).mine_at_level(1, 8)
}

/// Returns the samples beyond the bound of a leader whose score is that of [`CONTIGUOUS_COUNT`] blocks.
fn count_extra_samples(rival: Miner, has_rival_proof: bool, header_count: usize) -> usize {
    let (leader, rival) = (
        mine_fork_point().start_branch(2).mine_at_level(LEADER_COUNT, BASE_LEVEL).build_chain(),
        rival.build_chain(),
    );
    let mut driver = Driver::with_stored(store_chain(&leader), [Peer::new(&leader), Peer::new(&rival)]);
    driver.locate_fork([&leader, &rival], FORK_HEIGHT);
    driver.send_unrequested(&leader, &[Request::Block(TIP_HEIGHT - K)]);
    driver.send_unrequested(&rival, Vec::from_iter(has_rival_proof.then_some(WHOLE_PROOF)).as_slice());
    driver.spend_headers(&leader, header_count);
    driver.expect_adoption(&leader);
    let sample_bits = compute_sample_bits(rival.tip().height - FORK_HEIGHT, LEADER_COUNT);
    driver.count_samples(&leader) - (compute_required_bits(1) / sample_bits).ceil() as usize
}

#[test]
fn a_leader_whose_score_does_not_beat_the_rivals_work_answers_64_more_samples() {
    for (rival_count, expected_count) in [(CONTIGUOUS_COUNT - 1, 0), (CONTIGUOUS_COUNT, 64)] {
        assert_eq!(
            count_extra_samples(mine_fork_point().mine_blocks(rival_count), false, 200),
            expected_count
        );
    }
}

#[test]
fn the_rivals_own_score_replaces_its_work_and_is_capped_by_it() {
    // The proof has only the last 48 of these 88 blocks.
    let miner =
        mine_fork_point().mine_at_level(40, BASE_LEVEL).mine_at_level(15, 4).mine_at_level(33, BASE_LEVEL);
    assert_eq!([false, true].map(|has_proof| count_extra_samples(miner.clone(), has_proof, 200)), [64, 0]);
    assert_eq!(count_extra_samples(mine_fork_point().mine_at_level(88, BASE_LEVEL), true, 200), 64);
    assert_eq!(count_extra_samples(mine_fork_point().mine_at_level(CONTIGUOUS_COUNT - 1, 5), true, 200), 0);
}

#[test]
fn the_further_samples_stop_at_580_headers_and_cause_no_refusal() {
    // The bound takes 29 samples.
    for (header_count, expected_count) in [(580 - 29 - 10, 10), (900, 0)] {
        let rival = mine_fork_point().mine_blocks(CONTIGUOUS_COUNT);
        assert_eq!(count_extra_samples(rival, false, header_count), expected_count);
    }
}

/// Returns whether `heavier`, whose claimant serves only its proof, keeps 20 supporters from adopting `winner`.
fn has_veto(heavier: &Chain, winner: &Chain) -> bool {
    let mut driver = Driver::new(repeat_peers([
        (1, Peer::new(winner)),
        (1, Peer::without_data(heavier, Service::Stalled)),
        (19, Peer::new(winner)),
    ]));
    driver.send_unrequested(heavier, &[WHOLE_PROOF]);
    assert!(driver.get_tip(heavier).proof().is_some());
    if matches!(driver.run_sync(), Decision::Adopt(_)) {
        driver.expect_adoption(winner);
        return false;
    }
    assert_eq!(
        driver.expect_needs().blocker.unwrap().reason,
        build_silent_claim_reason(heavier, winner, &[1])
    );
    true
}

#[test]
fn a_stalled_claim_that_scores_over_half_of_k_blocks_above_the_winner_prevents_a_decision() {
    let winner = mine_fork_point().mine_blocks(25).build_chain();
    for (lead_count, expected) in [(K / 2, false), (K / 2 + 1, true)] {
        let miner = mine_fork_point().start_branch(2).mine_at_level(25 + lead_count, BASE_LEVEL);
        assert_eq!(has_veto(&miner.build_chain(), &winner), expected);
    }
}

#[test]
fn lucky_superblocks_score_no_more_than_their_committed_work() {
    let winner = mine_fork_point().mine_blocks(25).build_chain();
    let lucky = mine_fork_point().start_branch(2).mine_at_level(25 + K / 2, 5);
    assert!(!has_veto(&lucky.build_chain(), &winner));
}

/// The 63 cheap blocks score 126, and each hard one 32, against a margin of 256.
#[test]
fn a_hard_block_scores_at_most_twice_the_winners_difficulty() {
    let winner = mine_fork_point().build_chain();
    for (hard_count, expected) in [(4, false), (5, true)] {
        let miner = mine_fork_point().set_step(1).append_unmined(600).mine_blocks(hard_count);
        let heavier = miner.set_step(600).append_unmined(170).mine_at_level(CONTIGUOUS_COUNT, 0);
        assert_eq!(has_veto(&heavier.build_chain(), &winner), expected);
    }
}

#[test]
fn the_further_samples_are_not_drawn_once_all_blocks_are_opened() {
    let leader = mine_fork_point().start_branch(2).mine_at_level(150, BASE_LEVEL).build_chain();
    let rival = mine_fork_point().mine_blocks(105).build_chain();
    let mut driver = Driver::with_stored(store_chain(&leader), [Peer::new(&leader), Peer::new(&rival)]);
    driver.locate_fork([&leader, &rival], FORK_HEIGHT);
    driver.spend_headers(&leader, 350);
    driver.expect_adoption(&leader);
    assert!(driver.evidence.count_headers() <= 580, "{}", driver.evidence.count_headers());
}

#[test]
fn a_prefetched_proof_has_no_veto_until_its_claimant_has_answered_a_sample() {
    let [winner, heavier] =
        [mine_fork_point().mine_blocks(25), mine_fork_point().start_branch(2).mine_blocks(200)]
            .map(Miner::build_chain);
    for (is_prefetched, answered_count, has_veto) in [(false, 0, true), (true, 0, false), (true, 1, true)] {
        let peers = [(1, Peer::without_data(&heavier, Service::Stalled)), (20, Peer::new(&winner))];
        let mut driver = Driver::new(repeat_peers(peers));
        let update = Update::build(&heavier, 0).unwrap();
        assert!(driver.evidence.add_update(PeerIndex(0), driver.find_tip(&heavier), update, is_prefetched));
        driver.locate_fork([&heavier, &winner], FORK_HEIGHT);
        let samples =
            Vec::from_iter(driver.list_pending(&heavier).into_iter().filter(|request| is_sample(*request)));
        driver.send_unrequested(&heavier, &samples[..answered_count]);
        if has_veto {
            assert_eq!(
                driver.expect_pending().blocker.unwrap().reason,
                build_silent_claim_reason(&heavier, &winner, &[0])
            );
        } else {
            driver.expect_adoption(&winner);
        }
    }
}
