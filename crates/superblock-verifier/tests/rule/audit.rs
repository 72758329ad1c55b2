//! Step 8: the blocks that the leader opens, and the number of its samples.

use superblock_proof::{OpeningRequest, ProofError};
use superblock_verifier::{Service, WrongReply};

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
        let earlier = (1..ordinal).map(|depth| Peer::new(&build_honest(TIP_HEIGHT - u64::from(depth))));
        let mut driver = Driver::new(Vec::from_iter(earlier.chain([Peer::new(&honest), Peer::new(&rival)])));
        driver.send_unrequested(&honest, &[WHOLE_PROOF]);
        driver.locate_fork([&honest, &rival], fork_height);
        driver.expect_adoption(&honest);
        let sample_bits = compute_sample_bits(rival_count, TIP_HEIGHT - fork_height);
        let expected_count = (compute_required_bits(ordinal) / sample_bits).ceil() as usize;
        assert_eq!(driver.count_samples(&honest), expected_count, "{ordinal}, {rival_count}");
        assert_eq!(
            driver.list_answered(&honest).into_iter().filter(|request| is_sample(*request)).count(),
            expected_count
        );
    }
}

#[test]
fn security_bits_sets_the_bound() {
    let (honest, fork_height) = build_leader();
    let rival = build_fork(fork_height, 260);
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.policy.security_bits = 100;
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
pub fn start_audit(leader: &Chain, fork_height: u64, rival_count: u64) -> (Driver, Chain) {
    let rival = Miner::fork_chain(leader, fork_height, 99).mine_blocks(rival_count).build_chain();
    let mut driver = Driver::with_stored(store_chain(leader), [Peer::new(leader), Peer::new(&rival)]);
    driver.locate_fork([leader, &rival], fork_height);
    (driver, rival)
}

#[test]
fn a_negligible_rival_costs_sixteen_samples_after_the_proofs_fork_point() {
    let (honest, fork_height) = build_leader();
    let (mut driver, _) = start_audit(&honest, fork_height, 1);
    driver.expect_adoption(&honest);
    assert_eq!(driver.count_samples(&honest), 16);
}

#[test]
fn twelve_samples_follow_the_common_block_even_if_the_bound_is_met() {
    let leader = build_leader_with_gap();
    let (mut driver, _) = start_audit(&leader, 1900, 1);
    driver.policy.security_bits = 1;
    driver.send_unrequested(&leader, &[WHOLE_PROOF]);
    driver.expect_adoption(&leader);
    let is_after_fork =
        |request: &Request| matches!(request, Request::Sample(point) if *point > compute_work(1900));
    let late_count = driver.list_answered(&leader).into_iter().filter(is_after_fork).count();
    assert_eq!(late_count, 12);
    assert!((17..=28).contains(&driver.count_samples(&leader)));
}

#[test]
fn samples_of_a_longer_span_count_with_their_own_lower_weight() {
    let honest = build_honest(TIP_HEIGHT);
    let proof_height = find_proof_height(&honest, 1200);
    let fork_height = honest.proof().get_headers_after(1200)[0].header.height - 1;
    assert!(fork_height > proof_height + 10);
    let (mut driver, rival) = start_audit(&honest, fork_height, 200);
    driver.send_unrequested(&honest, &[WHOLE_PROOF]);
    driver.expect_adoption(&honest);
    let compute_bits = |height| compute_sample_bits(rival.tip().height - height, TIP_HEIGHT - height);
    let missing_bits = compute_required_bits(1) - 16.0 * compute_bits(proof_height);
    assert_eq!(
        driver.count_samples(&honest),
        16 + (missing_bits / compute_bits(fork_height)).ceil() as usize
    );
}

/// Returns what remains pending if `leader` withholds `withheld` against a fork at `fork_height`.
fn list_pending_without(leader: &Chain, fork_height: u64, withheld: Request) -> Vec<Request> {
    let rival = Miner::fork_chain(leader, fork_height, 99).mine_blocks(25).build_chain();
    let peer = Peer::new(leader).withhold_requests(move |request| request == withheld);
    let mut driver = Driver::with_stored(store_chain(leader), [peer, Peer::new(&rival)]);
    driver.send_unrequested(
        leader,
        &[WHOLE_PROOF, Request::Prefix(fork_height + 1), Request::Prefix(fork_height + 2)],
    );
    driver.locate_fork([&rival, &rival], fork_height);
    driver.expect_pending();
    driver.list_pending(leader)
}

#[test]
fn the_leader_must_open_the_common_block_the_proofs_fork_point_and_the_block_k_deep() {
    let honest = build_honest(TIP_HEIGHT);
    let proof_height = find_proof_height(&honest, 500);
    assert!((1..500).contains(&proof_height));
    for withheld in [500, proof_height, TIP_HEIGHT - K].map(Request::Block) {
        assert_eq!(list_pending_without(&honest, 500, withheld), [withheld]);
    }
}

#[test]
fn a_contiguous_fork_needs_only_the_common_block() {
    let honest = build_honest(TIP_HEIGHT);
    assert_eq!(list_pending_without(&honest, 1960, Request::Block(1960)), [Request::Block(1960)]);
    let (mut driver, _) = start_audit(&honest, 1960, 20);
    driver.send_unrequested(&honest, &[WHOLE_PROOF]);
    driver.expect_adoption(&honest);
    assert_eq!((driver.round_count, driver.count_samples(&honest)), (0, 0));
}

#[test]
fn one_unanswered_sample_prevents_adoption() {
    let (honest, fork_height) = build_leader();
    let (mut driver, _) = start_audit(&honest, fork_height, 200);
    driver.send_unrequested(&honest, &[WHOLE_PROOF]);
    let requests = driver.list_pending(&honest);
    let withheld = *requests.last().unwrap();
    driver.peers[0] = Peer::new(&honest).withhold_requests(move |request| request == withheld);
    driver.expect_pending();
    assert_eq!(driver.list_pending(&honest), [withheld]);
}

#[test]
fn samples_remain_owed_after_the_rival_is_refuted() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 100)];
    let mut driver = Driver::new([Peer::new(&honest).withhold_requests(is_sample), Peer::new(&rival)]);
    driver.expect_pending();
    driver.evidence.refute_peer(superblock_verifier::PeerIndex(1), WrongReply::Malformed(String::new()));
    driver.expect_pending();
    let requests = driver.list_pending(&honest);
    assert!(!requests.is_empty() && requests.into_iter().all(is_sample));
}

#[test]
fn all_blocks_are_opened_if_they_are_fewer_than_the_samples() {
    let honest = build_honest(TIP_HEIGHT);
    let (mut driver, _) = start_audit(&honest, 1900, 80);
    driver.expect_adoption(&honest);
    let request = OpeningRequest { heights: (1900..TIP_HEIGHT).collect(), ..OpeningRequest::default() };
    assert!(driver.get_tip(&honest).has_answered(&request));
    assert!(driver.count_samples(&honest) <= 28);
}

#[test]
fn one_unopened_block_prevents_adoption_by_all_blocks() {
    let honest = build_honest(TIP_HEIGHT);
    let (mut driver, _) = start_audit(&honest, 1900, 80);
    driver.peers[0] =
        Peer::new(&honest).withhold_requests(|request| matches!(request, Request::Block(1901..1968)));
    driver.expect_pending();
    let requests = driver.list_pending(&honest);
    driver.send_unrequested(&honest, &requests[1..]);
    assert_eq!(driver.list_pending(&honest), requests[..1]);
}

#[test]
fn a_forgery_with_one_block_less_real_work_fails_the_audit() {
    let honest = build_honest(1950);
    let forgery = Miner::fork_honest(1800, 1).append_unmined(51).mine_blocks(149).build_chain();
    let mut driver = Driver::from_chains(&[&honest, &forgery]);
    driver.send_unrequested(&forgery, &[WHOLE_PROOF]);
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
fn a_located_rival_that_stalls_before_its_screen_is_audited_instead_of_overruled() {
    let (honest, fork_height) = build_leader();
    let rival = build_fork(fork_height, 350);
    let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&rival, Service::Prompt)]);
    driver.locate_fork([&honest, &rival], fork_height);
    assert!(driver.expect_pending().blocker.is_none());
    driver.evidence.lower_service(1, Service::Stalled);
    assert_eq!(driver.expect_adoption(&honest).overruled_peers(), []);
    let sample_bits = compute_sample_bits(350, TIP_HEIGHT - fork_height);
    assert_eq!(driver.count_samples(&honest), (compute_required_bits(1) / sample_bits).ceil() as usize);
}

#[test]
fn the_bound_is_required_also_after_the_fewest_samples_are_answered() {
    let (honest, fork_height) = build_leader();
    let (mut driver, _) = start_audit(&honest, fork_height, 1);
    driver.expect_adoption(&honest);
    driver.policy.security_bits = 200;
    let missing_count = (201.0 / compute_sample_bits(1, TIP_HEIGHT - fork_height)).ceil() as usize - 16;
    assert_eq!(driver.list_pending(&honest).len(), missing_count);
}

#[test]
fn the_screen_does_not_replace_the_samples_after_the_proofs_fork_point() {
    let leader = build_leader_with_gap();
    let (mut driver, _) = start_audit(&leader, 1900, 1);
    driver.policy.security_bits = 1;
    driver.evidence.lower_service(0, Service::Slow);
    driver.send_unrequested(&leader, &[1000, TIP_HEIGHT - K].map(Request::Block));
    driver.run_round();
    let screen_count = driver.count_samples(&leader);
    driver.expect_adoption(&leader);
    assert!(driver.count_samples(&leader) >= screen_count + 16);
}
