//! Step 10: claims that nobody serves or refutes.

use superblock_verifier::{Blocker, Hearing, PeerIndex, Service};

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
    let (winner, _) = build_chains();
    let heaviest = build_fork(1900, 160);
    let slow = Peer::without_data(&heaviest, Service::Slow);
    let Blocker { reason, has_stalled } = start_sync(vec![slow], 30).expect_pending().blocker.unwrap();
    assert_eq!((reason, has_stalled), (build_silent_claim_reason(&heaviest, &winner, &[0, 1]), false));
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

#[test]
fn a_slow_rival_widens_the_sample_and_holds_back_the_leaders_proof_until_it_stalls() {
    let [winner, rival] = [build_honest(TIP_HEIGHT), build_fork(1900, 50)];
    let mut driver =
        Driver::new(repeat_peers([(1, Peer::without_data(&rival, Service::Slow)), (49, Peer::new(&winner))]));
    driver.expect_pending();
    assert_eq!((driver.asked_count, driver.list_pending(&winner)), (32, vec![]));
    driver.evidence.lower_service(0, Service::Stalled);
    assert!(!driver.expect_needs().blocker.unwrap().has_stalled, "the winner is not verified yet");
    driver.expect_adoption(&winner);
}

#[test]
fn a_slow_rival_is_not_named_as_the_cause_of_a_slow_leaders_delay() {
    let chains = [build_honest(TIP_HEIGHT), build_fork(1900, 50)];
    let mut driver = Driver::new(chains.map(|chain| Peer::without_data(&chain, Service::Slow)));
    assert!(driver.expect_pending().blocker.is_none());
}
