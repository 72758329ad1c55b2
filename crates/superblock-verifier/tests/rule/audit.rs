//! The blocks that the leader opens, and the number of its samples.

use superblock_proof::{OpeningRequest, ProofError};
use superblock_verifier::{AuditGap, Missing, Policy, WrongReply};

use crate::{chains::*, harness::*};

/// Returns the bits of one sample, where the leader has `leader_count` blocks after the sample's start.
pub fn compute_sample_bits(rival_count: u64, leader_count: u64) -> f64 {
    (leader_count as f64 / rival_count as f64).log2()
}

/// Returns `b` of the `ordinal`-th tip of a sync.
pub fn compute_required_bits(ordinal: u32) -> f64 {
    64.0 + f64::from(ordinal * (ordinal + 1)).log2()
}

/// Returns the honest chain, and the height of one of its proof headers about 500 deep.
pub fn build_leader() -> (Chain, u64) {
    let honest = build_honest(TIP_HEIGHT);
    let height = find_proof_height(&honest, 1500);
    (honest, height)
}

#[test]
fn the_number_of_samples_is_the_fewest_that_reach_the_bound_of_the_tips_ordinal() {
    let (honest, fork_height) = build_leader();
    for (ordinal, rival_count) in [(1, 100), (1, 260), (1, 330), (2, 330), (3, 330), (7, 330)] {
        let rival = build_fork(fork_height, rival_count);
        // A tip with two claimants has one ordinal.
        let earlier =
            (1..ordinal).flat_map(|depth| vec![Peer::new(&build_honest(TIP_HEIGHT - u64::from(depth))); 2]);
        let mut driver = Driver::new(Vec::from_iter(earlier.chain([Peer::new(&honest), Peer::new(&rival)])));
        driver.fetch_data(&honest, &[WHOLE_PROOF]);
        driver.locate_fork([&honest, &rival], fork_height);
        driver.expect_adoption(&honest);
        let sample_bits = compute_sample_bits(rival_count, TIP_HEIGHT - fork_height);
        let expected_count = (compute_required_bits(ordinal) / sample_bits).ceil() as usize;
        assert_eq!(driver.count_samples(&honest), expected_count, "{ordinal}, {rival_count}");
        assert_eq!(driver.get_tip(&honest).unanswered_points(), []);
    }
}

#[test]
fn security_bits_sets_the_bound() {
    let (honest, fork_height) = build_leader();
    let rival = build_fork(fork_height, 260);
    let mut driver = Driver::with_policy(
        Policy { security_bits: 100, ..Policy::default() },
        [Peer::new(&honest), Peer::new(&rival)],
    );
    driver.locate_fork([&honest, &rival], fork_height);
    driver.expect_adoption(&honest);
    let sample_bits = compute_sample_bits(260, TIP_HEIGHT - fork_height);
    assert_eq!(driver.count_samples(&honest), (101.0 / sample_bits).ceil() as usize);
}

/// Returns a leader whose proof has the block at 1000 and then none up to 1900.
fn build_leader_with_gap() -> Chain {
    let miner = Miner::fork_honest(999, 1).mine_at_level(1, 8).mine_at_level(900, BASE_LEVEL);
    miner.mine_at_level(100, BASE_LEVEL).build_chain()
}

/// Returns a located sync of a client that has stored `leader`, so that no sparse span is audited.
fn start_audit(leader: &Chain, fork_height: u64, rival_count: u64, security_bits: u32) -> (Driver, Chain) {
    let rival = Miner::fork_chain(leader, fork_height, 99).mine_blocks(rival_count).build_chain();
    let policy = Policy { security_bits, ..Policy::default() };
    let mut driver =
        Driver::start_sync(policy, Some(store_chain(leader)), vec![Peer::new(leader), Peer::new(&rival)]);
    driver.verifier.merge_known_headers(driver.find_tip(leader));
    driver.locate_fork([leader, &rival], fork_height);
    (driver, rival)
}

#[test]
fn a_negligible_rival_costs_sixteen_samples_after_the_proofs_fork_point() {
    let (honest, fork_height) = build_leader();
    let (mut driver, _) = start_audit(&honest, fork_height, 1, 64);
    driver.expect_adoption(&honest);
    assert_eq!(driver.count_samples(&honest), 16);
}

#[test]
fn eight_samples_follow_the_common_block_even_if_the_bound_is_met() {
    let leader = build_leader_with_gap();
    let (mut driver, _) = start_audit(&leader, 1900, 1, 1);
    driver.expect_adoption(&leader);
    assert_eq!(driver.get_tip(&leader).count_samples_after(&read_block(&leader, 1900)), 8);
    assert!((17..=24).contains(&driver.count_samples(&leader)));
}

#[test]
fn samples_of_a_longer_span_count_with_their_own_lower_weight() {
    let honest = build_honest(TIP_HEIGHT);
    let proof_height = find_proof_height(&honest, 1200);
    let fork_height = honest.proof().get_headers_after(1200)[0].header.height - 1;
    assert!(fork_height > proof_height + 10);
    let (mut driver, rival) = start_audit(&honest, fork_height, 200, 64);
    driver.fetch_data(&honest, &[WHOLE_PROOF]);
    driver.expect_adoption(&honest);
    let compute_bits = |height| compute_sample_bits(rival.tip().height - height, TIP_HEIGHT - height);
    let missing_bits = compute_required_bits(1) - 16.0 * compute_bits(proof_height);
    assert_eq!(
        driver.count_samples(&honest),
        16 + (missing_bits / compute_bits(fork_height)).ceil() as usize
    );
}

/// Asserts that `leader` beats a fork at `fork_height` only once it has opened `height`.
#[track_caller]
fn check_required_block(leader: &Chain, fork_height: u64, height: u64) {
    let rival = Miner::fork_chain(leader, fork_height, 99).mine_blocks(25).build_chain();
    let peer = Peer::new(leader).withhold_requests(move |request| request == Request::Block(height));
    let mut driver = Driver::with_stored(store_chain(leader), [peer, Peer::new(&rival)]);
    driver.expect_missing_comparison(leader, &[&rival]);
    driver.fetch_data(leader, &[Request::Block(height)]);
    assert_eq!(driver.find_missing(leader), None);
}

#[test]
fn the_leader_must_open_the_common_block_the_proofs_fork_point_and_the_block_k_deep() {
    let honest = build_honest(TIP_HEIGHT);
    let proof_height = find_proof_height(&honest, 500);
    assert!((1..500).contains(&proof_height));
    for height in [500, proof_height, TIP_HEIGHT - K] {
        check_required_block(&honest, 500, height);
    }
}

#[test]
fn a_contiguous_fork_needs_only_the_common_block() {
    let honest = build_honest(TIP_HEIGHT);
    check_required_block(&honest, 1960, 1960);
    assert_eq!(start_audit(&honest, 1960, 20, 64).0.find_missing(&honest), None);
}

#[test]
fn one_unanswered_sample_prevents_adoption() {
    let (honest, fork_height) = build_leader();
    let (mut driver, _) = start_audit(&honest, fork_height, 200, 64);
    driver.expect_adoption(&honest);
    driver.draw_samples(&honest, fork_height, 1);
    assert_eq!(driver.find_missing(&honest), Some(Missing::Audit));
}

#[test]
fn samples_remain_pending_after_the_rival_is_refuted() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let leader = Peer::new(&honest).withhold_requests(|request| request == Request::Samples);
    let mut driver = Driver::new([leader, Peer::new(&rival)]);
    assert_eq!(driver.expect_missing(&honest), Missing::Audit);
    driver.refute_peer(1);
    assert_eq!(driver.find_missing(&honest), Some(Missing::Audit));
    driver.fetch_data(&honest, &[Request::Samples]);
    assert_eq!(driver.find_missing(&honest), None);
}

#[test]
fn all_blocks_are_opened_if_they_are_fewer_than_the_samples() {
    let honest = build_honest(TIP_HEIGHT);
    let (mut driver, _) = start_audit(&honest, 1900, 80, 64);
    driver.expect_adoption(&honest);
    let request = OpeningRequest { heights: (1900..TIP_HEIGHT).collect(), ..OpeningRequest::default() };
    assert!(driver.get_tip(&honest).has_answered(&request));
    assert!(driver.count_samples(&honest) <= 24);
}

#[test]
fn one_unopened_block_prevents_adoption_by_all_blocks() {
    let honest = build_honest(TIP_HEIGHT);
    let (mut driver, rival) = start_audit(&honest, 1900, 80, 64);
    driver.peers[0] =
        Peer::new(&honest).withhold_requests(|request| matches!(request, Request::Block(1901..1968)));
    driver.expect_missing_comparison(&honest, &[&rival]);
    let heights = (1901..1968).filter(|height| !driver.get_tip(&honest).has_opened(*height));
    let requests = Vec::from_iter(heights.map(Request::Block));
    driver.fetch_data(&honest, &requests[1..]);
    driver.expect_missing_comparison(&honest, &[&rival]);
    driver.fetch_data(&honest, &requests[..1]);
    assert_eq!(driver.find_missing(&honest), None);
}

#[test]
fn a_forgery_with_one_block_less_real_work_fails_the_audit() {
    let honest = build_honest(1950);
    let forgery = Miner::fork_honest(1800, 1).append_unmined(51).mine_blocks(149).build_chain();
    let mut driver = Driver::from_chains(&[&honest, &forgery]);
    driver.fetch_data(&forgery, &[WHOLE_PROOF]);
    driver.expect_adoption(&honest);
    assert!(driver.get_tip(&forgery).proof().is_some());
    assert!(has_unmined_block(driver.get_wrong_reply(1)));
}

#[test]
fn committed_work_that_no_block_covers_fails_the_audit() {
    let honest = build_honest(TIP_HEIGHT);
    let miner = Miner::fork_honest(1800, 1).mine_with_work(BASE_LEVEL, compute_work(300));
    let forgery = miner.mine_blocks(100).build_chain();
    let mut driver = Driver::from_chains(&[&honest, &forgery]);
    driver.expect_adoption(&honest);
    assert!(matches!(driver.get_wrong_reply(1), Some(WrongReply::Audit(ProofError::UncoveredWork { .. }))));
}

#[test]
fn the_leader_is_audited_against_the_heaviest_of_several_rivals() {
    let (honest, fork_height) = build_leader();
    let rivals = [50, 300].map(|block_count| build_fork(fork_height, block_count));
    let mut driver = Driver::from_chains(&[&honest, &rivals[0], &rivals[1]]);
    rivals.iter().for_each(|rival| driver.locate_fork([&honest, rival], fork_height));
    driver.expect_adoption(&honest);
    let sample_bits = compute_sample_bits(300, TIP_HEIGHT - fork_height);
    assert_eq!(driver.count_samples(&honest), (compute_required_bits(1) / sample_bits).ceil() as usize);
}

#[test]
fn a_located_rival_that_stalls_is_audited_instead_of_overruled() {
    let (honest, fork_height) = build_leader();
    let rival = build_fork(fork_height, 350);
    let mut driver = Driver::new([Peer::new(&honest), Peer::new_stalled(&rival)]);
    driver.locate_fork([&honest, &rival], fork_height);
    assert_eq!(driver.expect_adoption(&honest).overruled_peers(), []);
    let sample_bits = compute_sample_bits(350, TIP_HEIGHT - fork_height);
    assert_eq!(driver.count_samples(&honest), (compute_required_bits(1) / sample_bits).ceil() as usize);
}

#[test]
fn the_bound_is_required_also_after_the_fewest_samples_are_answered() {
    let (honest, fork_height) = build_leader();
    let (mut driver, rival) = start_audit(&honest, fork_height, 1, 200);
    let sample_count = (201.0 / compute_sample_bits(1, TIP_HEIGHT - fork_height)).ceil() as usize;
    assert!(sample_count > 17);
    driver.fetch_data(&honest, &[Request::Block(TIP_HEIGHT - K)]);
    driver.fetch_samples(&honest, fork_height, sample_count - 1);
    assert_eq!(driver.find_missing(&honest), Some(Missing::Comparison(driver.find_tips(&[&rival]))));
    driver.fetch_samples(&honest, fork_height, 1);
    assert_eq!(driver.find_missing(&honest), None);
}

#[test]
fn samples_after_the_common_block_do_not_replace_those_after_the_proofs_fork_point() {
    let leader = build_leader_with_gap();
    let (mut driver, _) = start_audit(&leader, 1900, 1, 1);
    driver.fetch_samples(&leader, 1900, 20);
    driver.expect_adoption(&leader);
    assert_eq!(driver.count_samples(&leader), 20 + 16);
}

#[test]
fn a_gap_has_blocks_in_place_of_at_least_as_many_samples() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::from_chains(&[&honest]);
    driver.fetch_data(&honest, &[Request::Block(1998)]);
    let start = read_block(&honest, 1997);
    let heavy_start = superblock_chain::BlockReference { work: honest.tip().work, ..start };
    for (start, count, heights, draws) in [
        (start, 0, vec![], vec![]),
        (start, 2, vec![], vec![(start.work, 2)]),
        (start, 3, vec![1997, 1999], vec![]),
        (heavy_start, 2, vec![], vec![]),
    ] {
        let mut gap = AuditGap::default();
        driver.evidence().require_samples(driver.find_tip(&honest), &start, count, &mut gap);
        assert_eq!(gap, AuditGap { heights, draws });
    }
}
