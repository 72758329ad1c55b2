//! Step 7: two deep forks of similar work.

use superblock_verifier::{Service, UndecidedReason};

use crate::{chains::*, harness::*};

/// Returns a located sync between the honest chain and `block_count` blocks that fork `depth` deep.
fn start_race(depth: u64, block_count: u64) -> (Driver, Chain, Chain) {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(TIP_HEIGHT - depth, block_count)];
    let mut driver = Driver::new(repeat_peers([(1, Peer::new(&honest)), (49, Peer::new(&rival))]));
    driver.locate_fork([&honest, &rival], TIP_HEIGHT - depth);
    (driver, honest, rival)
}

fn build_reason(depth: u64, block_count: u64) -> UndecidedReason {
    let (leader_work, rival_work) = (compute_work(depth), compute_work(block_count));
    UndecidedReason::CloseRace { fork_height: TIP_HEIGHT - depth, leader_work, rival_work }
}

#[test]
fn a_ratio_above_eight_tenths_is_refused_after_48_samples_of_each_side() {
    for block_count in [161, 200] {
        let (mut driver, honest, rival) = start_race(200, block_count);
        assert_eq!(driver.expect_refusal(), build_reason(200, block_count));
        assert_eq!([driver.count_samples(&honest), driver.count_samples(&rival)], [48, 48]);
        assert_eq!(driver.asked_count, 8);
    }
    let (mut driver, honest, _) = start_race(200, 160);
    driver.expect_adoption(&honest);
}

#[test]
fn close_race_ratio_moves_the_limit() {
    let (mut driver, ..) = start_race(200, 101);
    driver.policy.close_race_ratio = 0.5;
    assert_eq!(driver.expect_refusal(), build_reason(200, 101));
}

#[test]
fn a_race_of_at_most_k_blocks_is_decided() {
    let (mut driver, honest, _) = start_race(K, K - 1);
    driver.expect_adoption(&honest);
    assert_eq!(start_race(K + 1, K).0.expect_refusal(), build_reason(K + 1, K));
}

#[test]
fn neither_side_causes_a_refusal_before_it_has_passed_its_samples() {
    for peer_index in [0, 1] {
        let chains = [build_honest(TIP_HEIGHT), build_fork(1800, 190)];
        let mut driver = Driver::from_chains(&[&chains[0], &chains[1]]);
        driver.locate_fork([&chains[0], &chains[1]], 1800);
        driver.run_round();
        driver.run_round();
        driver.peers[peer_index] = Peer::without_data(&chains[peer_index], Service::Prompt);
        driver.expect_pending();
        assert_eq!(driver.list_pending(&chains[peer_index]).len(), 48 - 12);
    }
}

#[test]
fn a_leader_that_withholds_the_common_block_causes_no_refusal() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 190)];
    let leader = Peer::new(&honest).withhold_requests(|request| request == Request::Block(1800));
    let mut driver = Driver::new([leader, Peer::new(&rival)]);
    driver.send_unrequested(&honest, &[WHOLE_PROOF, Request::Prefix(1801), Request::Prefix(1802)]);
    driver.locate_fork([&rival, &rival], 1800);
    driver.expect_pending();
    assert_eq!(driver.list_pending(&honest), [Request::Block(1800)]);
}

#[test]
fn a_race_is_reported_at_the_located_fork() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1001, 950)];
    let reason = Driver::from_chains(&[&honest, &rival]).expect_refusal();
    let UndecidedReason::CloseRace { fork_height, .. } = reason else { panic!("{reason:?}") };
    assert!((970..=1001).contains(&fork_height), "{fork_height}");
    assert_eq!(reason, build_reason(TIP_HEIGHT - fork_height, rival.tip().height - fork_height));
}

#[test]
fn a_side_that_has_passed_its_samples_owes_no_more_when_it_becomes_slow() {
    let (mut driver, honest, _) = start_race(200, 190);
    driver.expect_refusal();
    driver.evidence.lower_service(0, Service::Slow);
    assert_eq!((driver.expect_refusal(), driver.count_samples(&honest)), (build_reason(200, 190), 48));
}

#[test]
fn a_stalled_rival_that_owes_only_its_samples_or_blocks_needs_supporters_to_be_overruled() {
    for depth in [200, 40] {
        let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(TIP_HEIGHT - depth, depth - 1)];
        let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&rival, Service::Stalled)]);
        driver.locate_fork([&honest, &rival], TIP_HEIGHT - depth);
        assert_eq!(
            driver.expect_pending().blocker.unwrap().reason,
            build_silent_claim_reason(&rival, &honest, &[1])
        );
    }
}

#[test]
fn a_rival_that_is_shorter_than_all_guided_prefixes_is_located() {
    let honest = build_honest(TIP_HEIGHT);
    let rival = Miner::fork_honest(1500, 1).set_step(1).mine_blocks(325).build_chain();
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.send_unrequested(&honest, &[WHOLE_PROOF]);
    let reason = driver.expect_refusal();
    assert!(matches!(reason, UndecidedReason::CloseRace { fork_height: 1485..=1500, .. }), "{reason:?}");
}

#[test]
fn a_fork_that_is_only_roughly_located_is_not_refused_for_its_apparent_ratio() {
    let chains = [build_honest(TIP_HEIGHT), build_fork(1800, 150)];
    let is_prefix = |request| matches!(request, Request::Prefix(_));
    let mut driver =
        Driver::new(chains.each_ref().map(|chain| Peer::new(chain).withhold_requests(is_prefix)));
    for chain in &chains {
        driver.send_unrequested(chain, &[Request::Prefix(1701), Request::Block(1700), Request::Prefix(1850)]);
    }
    driver.expect_pending();
    driver.peers = chains.iter().map(Peer::new).collect();
    driver.expect_adoption(&chains[0]);
}

#[test]
fn a_slow_rival_gets_all_its_samples_in_one_round_once_the_fork_is_bracketed() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1800, 190)];
    let mut driver = Driver::new([Peer::new(&honest), Peer::without_data(&rival, Service::Slow)]);
    driver.expect_pending();
    assert_eq!(driver.count_samples(&rival), 0);
    driver.locate_fork([&honest, &rival], 1800);
    driver.run_round();
    assert!(driver.list_pending(&rival).len() >= 48);
}
