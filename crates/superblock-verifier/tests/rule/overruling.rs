//! Step 10: claims that nobody serves or refutes.

use superblock_chain::Parameters;
use superblock_verifier::{Blocker, Hearing, PeerIndex, Service, WrongReply};

use crate::{chains::*, harness::*};

/// Returns the honest chain, and a heavier fork that does not settle it.
fn build_chains() -> (Chain, Chain) {
    (build_honest(TIP_HEIGHT), build_fork(1900, 150))
}

/// Returns a sync of a stalled heavier claim, `others` and then `supporter_count` honest peers.
fn start_sync(others: Vec<Peer>, supporter_count: usize) -> Driver {
    let (winner, heavier) = build_chains();
    let staller = vec![Peer::without_data(&heavier, Service::Stalled)];
    Driver::new([staller, others, vec![Peer::new(&winner); supporter_count]].concat())
}

/// Asserts that `others` and `supporter_count` supporters overrule the claim, and one supporter fewer does not.
#[track_caller]
fn check_fewest_supporters(others: Vec<Peer>, supporter_count: usize) {
    let (winner, heavier) = build_chains();
    let chain = start_sync(others.clone(), supporter_count).expect_adoption(&winner);
    let overruled: Vec<_> = chain.overruled_peers().iter().map(|peer| peer.0).collect();
    assert_eq!(overruled[0], 0);
    let Blocker { reason, has_stalled } =
        start_sync(others, supporter_count - 1).expect_pending().blocker.unwrap();
    assert_eq!((reason, has_stalled), (build_silent_claim_reason(&heavier, &winner, &overruled), true));
}

#[test]
fn twelve_supporters_overrule_a_stalled_claim_and_eleven_do_not() {
    check_fewest_supporters(Vec::new(), 12);
}

#[test]
fn supporter_count_can_be_raised_but_not_lowered() {
    let (winner, heavier) = build_chains();
    for (required_count, supporter_count) in [(1, 11), (20, 19), (usize::MAX, 31)] {
        let mut driver = start_sync(Vec::new(), supporter_count);
        driver.policy.supporter_count = required_count;
        assert_eq!(
            driver.expect_pending().blocker.unwrap().reason,
            build_silent_claim_reason(&heavier, &winner, &[0])
        );
    }
    let mut driver = start_sync(Vec::new(), 20);
    driver.policy.supporter_count = 20;
    driver.expect_adoption(&winner);
}

#[test]
fn supporters_must_be_three_fifths_with_silent_peers_and_claimants_counted() {
    let claimant = Peer::without_data(&build_chains().1, Service::Stalled);
    for other in [Peer::without_claim(Hearing::Silent), Peer::without_claim(Hearing::Remembered), claimant] {
        check_fewest_supporters(vec![other.clone(); 9], 15);
        check_fewest_supporters(vec![other; 8], 14);
    }
}

/// Returns peers that neither support the winner nor stay in the sample.
fn list_departing_peers() -> [Peer; 4] {
    let (winner, heavier) = build_chains();
    [
        Peer::new(&Miner::fork_honest(TIP_HEIGHT, 1).append_unmined(1).build_chain()),
        Peer::new(&winner).mark_unready(),
        Peer::without_data(&heavier, Service::Stalled).mark_unready(),
        Peer::new(&build_fork(1800, 50)),
    ]
}

#[test]
fn refuted_and_unready_peers_and_those_on_a_third_chain_count_for_neither_side() {
    for other in list_departing_peers() {
        check_fewest_supporters(vec![other; 15], 12);
    }
}

#[test]
fn a_peer_with_a_false_ancestor_is_no_supporter() {
    let liar = Peer::new(&build_chains().0).alter_claim(|claim| claim.ancestors[0].1 = [0; 20]);
    check_fewest_supporters(vec![liar], 12);
}

#[test]
fn a_peer_supports_the_winner_down_to_k_deep() {
    for (depth, supporter_count) in [(K, 11), (K + 1, 12)] {
        check_fewest_supporters(vec![Peer::new(&build_honest(TIP_HEIGHT - depth))], supporter_count);
    }
}

#[test]
fn a_claimant_stays_in_the_sample_when_it_reports_a_heavier_tip_as_unready() {
    let (winner, heavier) = build_chains();
    let newer = Miner::fork_chain(&heavier, heavier.tip().height, 1).mine_blocks(1).build_chain();
    let mut driver = start_sync(vec![Peer::without_claim(Hearing::Silent); 8], 12);
    let claim = Peer::new(&newer).mark_unready().claim.unwrap().1;
    driver.evidence.add_claim(PeerIndex(0), claim, Service::Stalled);
    assert_eq!(
        driver.expect_pending().blocker.unwrap().reason,
        build_silent_claim_reason(&newer, &winner, &[0])
    );
}

#[test]
fn peers_that_leave_the_sample_are_replaced_up_to_32_in_it_and_96_in_all() {
    let (winner, _) = build_chains();
    let third = Peer::new(&build_fork(1800, 50));
    for (third_count, expected_count) in [(10, 32), (25, 57), (90, 96)] {
        let others = repeat_peers([(1, Peer::new(&winner)), (third_count, third.clone())]);
        let mut driver = start_sync(others, 100);
        driver.run_sync();
        assert_eq!(driver.asked_count, expected_count);
    }
}

#[test]
fn a_claimant_that_meets_its_timeouts_is_never_overruled() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(vec![Peer::without_data(&heavier, Service::Prompt)], 50);
    assert!(driver.expect_pending().blocker.is_none());
    assert_eq!((driver.asked_count, driver.get_tip(&winner).proof().is_some()), (8, false));
    driver.evidence.lower_service(1, Service::Slow);
    let Blocker { reason, has_stalled } = driver.expect_pending().blocker.unwrap();
    assert_eq!((reason, has_stalled), (build_silent_claim_reason(&heavier, &winner, &[0, 1]), false));
    assert_eq!(driver.asked_count, 32);
    driver.evidence.lower_service(1, Service::Stalled);
    assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [PeerIndex(0), PeerIndex(1)]);
}

#[test]
fn every_heavier_tip_must_have_stalled() {
    let (winner, heavier) = build_chains();
    let slow = Peer::without_data(&build_fork(1900, 140), Service::Slow);
    let Blocker { reason, has_stalled } = start_sync(vec![slow], 30).expect_pending().blocker.unwrap();
    assert_eq!((reason, has_stalled), (build_silent_claim_reason(&heavier, &winner, &[0, 1]), false));
}

#[test]
fn a_stalled_claim_that_is_served_after_all_wins() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(Vec::new(), 5);
    driver.expect_pending();
    assert!(driver.get_tip(&winner).proof().is_some());
    driver.peers[0] = Peer::new(&heavier);
    driver.expect_adoption(&heavier);
}

#[test]
fn the_sample_is_widened_while_the_winner_is_still_being_verified() {
    assert_eq!(start_sync(Vec::new(), 50).expect_needs().peer_count, 24);
}

#[test]
fn the_sample_is_widened_if_the_only_tip_has_stalled() {
    for (service, expected_count) in [(Service::Slow, 0), (Service::Stalled, 24)] {
        let mut driver = Driver::new(vec![Peer::without_data(&build_chains().0, service); 50]);
        assert_eq!(driver.expect_needs().peer_count, expected_count);
    }
}

#[test]
fn a_stalled_claim_is_the_reason_if_the_next_tip_fails_its_own_checks() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(Vec::new(), 20);
    driver.policy.minimum_work = winner.tip().work + 1;
    let Blocker { reason, has_stalled } = driver.expect_pending().blocker.unwrap();
    assert_eq!((reason, has_stalled), (build_silent_claim_reason(&heavier, &winner, &[0]), true));
}

#[test]
fn a_rival_that_cannot_be_compared_is_overruled_like_a_heavier_claim() {
    for block_count in [50, 100] {
        let (winner, rival) = (build_honest(TIP_HEIGHT), build_fork(1900, block_count));
        for supporter_count in [11, 12] {
            let peers =
                [(1, Peer::without_data(&rival, Service::Prompt)), (supporter_count, Peer::new(&winner))];
            let mut driver = Driver::new(repeat_peers(peers));
            driver.send_unrequested(&winner, &[WHOLE_PROOF]);
            assert!(driver.expect_pending().blocker.is_none());
            let expected_reason = build_silent_claim_reason(&rival, &winner, &[0]);
            driver.evidence.lower_service(0, Service::Slow);
            let Blocker { reason, has_stalled } = driver.expect_pending().blocker.unwrap();
            assert_eq!((&reason, has_stalled), (&expected_reason, false));
            driver.evidence.lower_service(0, Service::Stalled);
            if supporter_count == 12 {
                assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [PeerIndex(0)]);
            } else {
                let Blocker { reason, has_stalled } = driver.expect_pending().blocker.unwrap();
                assert_eq!((reason, has_stalled), (expected_reason, true));
            }
        }
    }
}

#[test]
fn a_stalled_rival_that_owes_nothing_is_not_set_aside_for_a_leader_that_withholds_the_search() {
    let [forgery, honest] = [build_forgery(1800, 300), build_honest(TIP_HEIGHT)];
    let forger = Peer::new(&forgery).withhold_requests(|request| request != WHOLE_PROOF);
    let rival = Peer { service: Service::Stalled, ..Peer::new(&honest) };
    let mut driver = Driver::new(repeat_peers([(1, rival), (20, forger)]));
    assert!(driver.expect_pending().blocker.is_none());
    assert_eq!(driver.list_pending(&honest), []);
}

/// Returns whether one honest peer suffices against `claimants` of a heavier tip.
fn is_waived(claimants: &[Peer]) -> bool {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([claimants, &[Peer::new(&winner)]].concat());
    match driver.run_sync() {
        superblock_verifier::Decision::Adopt(chain) => {
            chain.tip() == winner.tip() && chain.overruled_peers().is_empty()
        }
        _ => driver.expect_needs().blocker.map(|_| false).expect("the slow claim is the reason"),
    }
}

#[test]
fn a_slow_claim_is_waived_if_it_names_the_winner_at_most_k_deep() {
    let named = name_block(&build_honest(TIP_HEIGHT), TIP_HEIGHT);
    for (depth, expected) in [(1, true), (K, true), (K + 1, false)] {
        let claimant = Peer::without_data(&build_honest(TIP_HEIGHT + depth), Service::Slow);
        assert_eq!(
            is_waived(&[claimant.alter_claim(|claim| claim.ancestors[4] = named)]),
            expected,
            "{depth}"
        );
    }
}

#[test]
fn the_waiver_needs_every_claimant_to_name_the_winner() {
    let claimant = Peer::without_data(&build_chains().1, Service::Stalled);
    let named = name_block(&build_honest(TIP_HEIGHT), TIP_HEIGHT);
    let heavier = Peer::without_data(&build_fork(1990, 11), Service::Stalled);
    let liar = heavier.clone().alter_claim(|claim| claim.ancestors[0] = named);
    assert!(is_waived(std::slice::from_ref(&liar)));
    assert!(!is_waived(&[liar.clone(), heavier]));
    assert!(!is_waived(&[liar, claimant]));
}

#[test]
fn a_prompt_claim_is_not_waived() {
    let [winner, child] = [TIP_HEIGHT, TIP_HEIGHT + 1].map(build_honest);
    let mut driver = Driver::new([Peer::without_data(&child, Service::Prompt), Peer::new(&winner)]);
    driver.send_unrequested(&winner, &[WHOLE_PROOF]);
    assert_eq!(driver.list_pending(&child), [WHOLE_PROOF]);
    driver.evidence.refute_peer(PeerIndex(0), WrongReply::Malformed(String::new()));
    driver.expect_adoption(&winner);
}

#[test]
fn a_slow_leader_is_asked_for_its_last_blocks_with_its_first_request() {
    let (winner, heavier) = build_chains();
    let suffix = Request::Proof(superblock_verifier::ProofExtent::Suffix);
    for (service, expected) in [(Service::Prompt, false), (Service::Slow, true)] {
        let mut driver = Driver::new([Peer { service, ..Peer::new(&heavier) }, Peer::new(&winner)]);
        assert_eq!(driver.list_pending(&heavier).contains(&suffix), expected);
        driver.run_round();
        assert!(!driver.list_pending(&heavier).contains(&suffix));
    }
}

#[test]
fn a_tip_over_two_hours_ahead_counts_as_stalled_if_all_its_claimants_are_unready() {
    let (winner, heavier) = build_chains();
    for (lead_seconds, is_ready, expected) in
        [(7201, false, &winner), (7200, false, &heavier), (7201, true, &heavier)]
    {
        let second = Peer::new(&heavier).alter_claim(|claim| claim.is_ready = is_ready);
        let voucher = Peer::new(&Miner::fork_chain(&heavier, heavier.tip().height - 1, 0).build_chain());
        let peers = [(1, Peer::new(&heavier).mark_unready()), (1, second), (12, Peer::new(&winner))];
        let mut driver = Driver::new(
            [Vec::from_iter((lead_seconds == 7200).then_some(voucher)), repeat_peers(peers)].concat(),
        );
        driver.unix_time = heavier.sealed_tip().header.timestamp - lead_seconds;
        driver.expect_adoption(expected);
    }
}

#[test]
fn a_future_tip_without_another_claim_is_examined() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([Peer::new(&honest).mark_unready()]);
    driver.unix_time -= 7201;
    assert_eq!(driver.expect_refusal(), superblock_verifier::UndecidedReason::NoReadyPeer);
}

#[test]
fn a_tip_whose_proof_outgrows_its_allowance_counts_as_stalled() {
    let (m, k) = (2, 5);
    let parameters =
        Parameters { m, k, initial_difficulty: 1, minimum_difficulty: 1, ..Parameters::default() };
    let allowance = (32 * m + k) as usize;
    let genesis = Miner::new(parameters);
    let winner = genesis.clone().mine_blocks(10).build_chain();
    let miner = (0..12).rev().fold(genesis, |miner, level| miner.mine_at_level(3 * u64::from(m), level));
    let long = miner.mine_at_level(5, 0).build_chain();
    let start_sync = |peers: &[Peer], header_count: usize| {
        let mut driver = Driver::new([&[Peer::without_data(&long, Service::Prompt)], peers].concat());
        driver.send_headers(PeerIndex(0), &long, header_count);
        driver
    };
    let supporters = vec![Peer::new(&winner); 12];
    assert!(start_sync(&supporters, allowance).expect_pending().blocker.is_none());
    assert_eq!(
        start_sync(&supporters, allowance + 1).expect_adoption(&winner).overruled_peers(),
        [PeerIndex(0)]
    );
    let mut driver = start_sync(&supporters[..11], allowance + 1);
    driver.peers[0] = Peer::new(&long);
    assert_eq!(
        driver.expect_pending().blocker.unwrap().reason,
        build_silent_claim_reason(&long, &winner, &[0])
    );
    assert_eq!(start_sync(&[], allowance + 1).list_pending(&long), [WHOLE_PROOF]);
    let mut driver = start_sync(&supporters, usize::MAX);
    assert!(driver.expect_pending().blocker.is_none());
}
