//! Step 6: the samples that precede a download.

use superblock_verifier::{Hearing, PeerIndex, ProofExtent, Service, WrongReply};

use crate::{chains::*, harness::*};

const FORK_HEIGHT: u64 = 1800;

#[test]
fn the_leader_answers_twelve_samples_before_its_proof_is_requested() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(FORK_HEIGHT, 150)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.locate_fork([&honest, &rival], FORK_HEIGHT);
    let requests = driver.list_pending(&honest);
    let is_after_fork =
        |request: &Request| matches!(request, Request::Sample(point) if *point > compute_work(FORK_HEIGHT));
    assert!(requests.len() == 12 && requests.iter().all(is_after_fork), "{requests:?}");
    driver.send_unrequested(&honest, &requests[1..]);
    assert_eq!((driver.list_pending(&honest), driver.list_pending(&rival)), (vec![requests[0]], vec![]));
    driver.run_round();
    driver.run_round();
    assert_eq!(driver.list_pending(&honest), [WHOLE_PROOF]);
}

#[test]
fn the_screen_includes_the_common_block() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(FORK_HEIGHT, 50)];
    let common_block = Request::Block(FORK_HEIGHT);
    let leader = Peer::new(&honest).withhold_requests(move |request| request == common_block);
    let mut driver = Driver::new([leader, Peer::new(&rival)]);
    for chain in [&honest, &rival] {
        driver.send_unrequested(chain, &[FORK_HEIGHT + 1, FORK_HEIGHT + 2].map(Request::Prefix));
    }
    driver.expect_pending();
    assert_eq!((driver.count_samples(&honest), driver.list_pending(&honest)), (12, vec![common_block]));
}

#[test]
fn a_forgery_is_refuted_within_three_requests_and_without_its_proof() {
    let honest = build_honest(TIP_HEIGHT);
    for (fork_height, block_count) in [(1990, 300), (1800, 300), (1000, 1100)] {
        let forgery = build_forgery(fork_height, block_count);
        let mut driver = Driver::from_chains(&[&honest, &forgery]);
        while driver.get_wrong_reply(1).is_none() && driver.round_count < 3 {
            driver.run_round();
        }
        assert!(has_unmined_block(driver.get_wrong_reply(1)));
        assert!(!driver.list_answered(&forgery).contains(&WHOLE_PROOF));
        driver.expect_adoption(&honest);
    }
}

/// Returns the samples of each rival, which has its `block_counts` against the leader's 200.
fn count_rival_samples<const N: usize>(block_counts: [u64; N]) -> [usize; N] {
    let honest = build_honest(TIP_HEIGHT);
    let rivals = block_counts.map(|block_count| build_fork(FORK_HEIGHT, block_count));
    let mut driver = Driver::from_chains(&Vec::from_iter(rivals.iter().chain([&honest])));
    rivals.iter().for_each(|rival| driver.locate_fork([&honest, rival], FORK_HEIGHT));
    driver.expect_adoption(&honest);
    rivals.map(|rival| driver.count_samples(&rival))
}

#[test]
fn a_rival_is_screened_above_a_ratio_of_six_tenths() {
    assert_eq!(count_rival_samples([120, 121]), [0, 12]);
}

#[test]
fn among_three_rivals_each_is_screened_above_a_ratio_of_one_tenth() {
    assert_eq!(count_rival_samples([20, 21, 120]), [0, 12, 12]);
}

#[test]
fn a_forged_rival_is_refuted_before_it_costs_the_leader_an_audit() {
    let [honest, forgery] = [build_honest(TIP_HEIGHT), build_forgery(1500, 490)];
    let mut driver = Driver::from_chains(&[&honest, &forgery]);
    driver.expect_adoption(&honest);
    assert!(has_unmined_block(driver.get_wrong_reply(1)));
    assert!(driver.count_samples(&honest) <= 24);
}

/// Returns a sync whose two heaviest tips are `first` and `second`, located against the honest `rival`.
fn start_located_sync(first: &Chain, second: &Chain, rival: &Chain) -> Driver {
    let mut driver = Driver::from_chains(&[first, second, rival, rival]);
    driver.locate_fork([first, rival], FORK_HEIGHT);
    driver.locate_fork([second, rival], FORK_HEIGHT);
    driver
}

#[test]
fn all_heavier_claims_are_screened_in_parallel_once_a_peer_was_slow_or_wrong() {
    let [first, second, honest] =
        [build_forgery(FORK_HEIGHT, 400), build_forgery(FORK_HEIGHT, 300), build_honest(1900)];
    type Alteration = fn(&mut Driver);
    let alterations: [(Alteration, usize); 3] = [
        (|_| {}, 0),
        (|driver| driver.evidence.lower_service(3, Service::Slow), 12),
        (|driver| driver.evidence.refute_peer(PeerIndex(3), WrongReply::Malformed(String::new())), 12),
    ];
    for (alter_sync, expected_count) in alterations {
        let mut driver = start_located_sync(&first, &second, &honest);
        alter_sync(&mut driver);
        driver.expect_needs();
        assert_eq!(
            [&first, &second, &honest].map(|chain| driver.count_samples(chain)),
            [12, expected_count, 0]
        );
        assert_eq!(driver.list_pending(&honest), []);
    }
}

#[test]
fn parallel_screening_stops_at_a_tip_that_has_shown_headers() {
    let [first, second, honest] =
        [build_forgery(FORK_HEIGHT, 400), build_forgery(FORK_HEIGHT, 300), build_honest(1900)];
    let mut driver = start_located_sync(&first, &second, &honest);
    driver.evidence.lower_service(3, Service::Slow);
    driver.send_headers(PeerIndex(0), &first, 1);
    assert_eq!(driver.list_pending(&second), []);
}

#[test]
fn a_claim_that_settles_a_lighter_one_is_screened_by_its_last_blocks() {
    let [first, second, third] = [3, 2, 1].map(|offset| build_honest(TIP_HEIGHT + offset));
    let mut driver = Driver::from_chains(&[&first, &second, &third]);
    driver.evidence.lower_service(2, Service::Slow);
    let requests = [&first, &second, &third].map(|chain| driver.list_pending(chain));
    assert_eq!(requests, [vec![WHOLE_PROOF], vec![Request::Proof(ProofExtent::Suffix)], vec![]]);
}

#[test]
fn a_slow_leader_gets_spare_samples_and_is_asked_for_its_proof_with_them() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(FORK_HEIGHT, 50)];
    let mut driver = Driver::from_chains(&[&honest, &rival]);
    driver.evidence.lower_service(0, Service::Slow);
    assert!(!driver.list_pending(&honest).contains(&WHOLE_PROOF));
    driver.locate_fork([&honest, &rival], FORK_HEIGHT);
    assert!(driver.list_pending(&honest).contains(&WHOLE_PROOF));
    assert_eq!(driver.count_samples(&honest), 15);
}

#[test]
fn eight_earlier_samples_after_a_later_fork_point_suffice_as_its_screen() {
    let [honest, rival] = [build_honest(TIP_HEIGHT), build_fork(1000, 50)];
    for (earlier_count, expected_count) in [(8, 12), (7, 17)] {
        let mut driver =
            Driver::new([Peer::new(&honest), Peer::new(&rival), Peer::without_claim(Hearing::Silent)]);
        driver.locate_fork([&honest, &rival], 1000);
        driver.expect_needs();
        let last_excluded_point = driver.get_tip(&honest).unanswered_points()[11 - earlier_count];
        let fork_height = last_excluded_point.div_ceil(DIFFICULTY) as u64;
        let later_rival = build_fork(fork_height, 30);
        driver.add_claim(2, &later_rival);
        driver.locate_fork([&honest, &later_rival], fork_height);
        driver.expect_needs();
        assert_eq!(driver.count_samples(&honest), expected_count);
    }
}

#[test]
fn a_rival_is_sampled_only_for_a_leader_that_has_passed_a_screen() {
    let [honest, rival, later_rival] =
        [build_honest(TIP_HEIGHT), build_fork(500, 1000), build_fork(1900, 70)];
    let mut driver =
        Driver::new([Peer::new(&honest), Peer::new(&rival), Peer::without_claim(Hearing::Silent)]);
    driver.send_unrequested(&honest, &[WHOLE_PROOF]);
    driver.locate_fork([&honest, &rival], 500);
    assert_eq!([&honest, &rival].map(|chain| driver.list_pending(chain).len()), [12, 0]);
    driver.run_round();
    driver.add_claim(2, &later_rival);
    driver.locate_fork([&honest, &later_rival], 1900);
    assert!(
        [&honest, &rival, &later_rival]
            .iter()
            .all(|chain| driver.list_pending(chain).into_iter().any(is_sample))
    );
}

#[test]
fn a_slow_leader_is_asked_for_its_last_blocks_with_its_first_request() {
    let [winner, heavier] = [build_honest(TIP_HEIGHT), build_fork(1900, 150)];
    let suffix = Request::Proof(ProofExtent::Suffix);
    for (service, expected) in [(Service::Prompt, false), (Service::Slow, true)] {
        let mut driver = Driver::new(repeat_peers([
            (2, Peer { service, ..Peer::new(&heavier) }),
            (1, Peer::new(&winner)),
        ]));
        assert_eq!(driver.list_pending(&heavier).contains(&suffix), expected);
        driver.run_round();
        assert!(!driver.list_pending(&heavier).contains(&suffix));
    }
}
