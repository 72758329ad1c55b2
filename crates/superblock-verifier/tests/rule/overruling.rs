//! Claims that nobody serves or refutes, and the supporters that overrule them.

use superblock_verifier::{ClaimKind, Missing, PeerIndex, Policy, Support, UndecidedReason};

use crate::{chains::*, harness::*};

/// Returns the honest chain, and a heavier fork that does not settle it.
fn build_chains() -> (Chain, Chain) {
    (build_honest(TIP_HEIGHT), build_fork(1900, 150))
}

/// Returns a sync of a stalled heavier claim, `others` and then `supporter_count` honest peers.
fn start_sync(others: Vec<Peer>, supporter_count: usize) -> Driver {
    let (winner, heavier) = build_chains();
    let staller = vec![Peer::new_stalled(&heavier)];
    Driver::new([staller, others, vec![Peer::new(&winner); supporter_count]].concat())
}

/// Asserts that `others` and `supporter_count` supporters overrule the claim, and one supporter fewer does not.
/// With the default policy, they do not.
#[track_caller]
fn check_fewest_supporters(others: Vec<Peer>, supporter_count: usize) {
    let (winner, heavier) = build_chains();
    let chain = start_sync(others.clone(), supporter_count).expect_adoption(&winner);
    let claimant_count = 1 + others.iter().filter(|peer| peer.state == PeerState::Stalled).count();
    assert_eq!(chain.overruled_peers(), Vec::from_iter((0..claimant_count).map(PeerIndex)));
    let peers = start_sync(others.clone(), supporter_count).peers;
    Driver::with_policy(Policy::default(), peers).expect_missing_support(&winner, &[&heavier]);
    start_sync(others, supporter_count - 1).expect_missing_support(&winner, &[&heavier]);
}

#[test]
fn twelve_supporters_overrule_a_stalled_claim_and_eleven_do_not() {
    check_fewest_supporters(Vec::new(), 12);
}

#[test]
fn supporter_count_can_be_raised_but_not_lowered() {
    let (winner, heavier) = build_chains();
    let start_sync = |supporter_count, peer_count| {
        let peers = repeat_peers([(1, Peer::new_stalled(&heavier)), (peer_count, Peer::new(&winner))]);
        Driver::with_policy(Policy { supporter_count, ..build_quorum_policy() }, peers)
    };
    for (required_count, supporter_count) in [(1, 11), (20, 19), (usize::MAX, 31)] {
        start_sync(required_count, supporter_count).expect_missing_support(&winner, &[&heavier]);
    }
    start_sync(20, 20).expect_adoption(&winner);
}

#[test]
fn supporters_must_be_three_fifths_with_silent_peers_and_claimants_counted() {
    let claimant = Peer::new_stalled(&build_chains().1);
    for other in [Peer::without_claim(PeerState::Silent), Peer::without_claim(PeerState::Skipped), claimant] {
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
        Peer::new_stalled(&heavier).mark_unready(),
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
fn a_peer_that_is_refuted_for_a_false_ancestor_is_no_supporter() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(vec![Peer::new(&winner).replace_parent([0; 20])], 11);
    driver.send_answers(1, &winner, &[WHOLE_PROOF]);
    assert_eq!(
        driver.get_wrong_reply(1),
        Some(superblock_verifier::WrongReply::FalseAncestor { height: TIP_HEIGHT - 1 })
    );
    driver.expect_missing_support(&winner, &[&heavier]);
}

#[test]
fn a_peer_supports_the_winner_up_to_k_blocks_behind_or_ahead() {
    for (height, supporter_count) in [(TIP_HEIGHT - K, 11), (TIP_HEIGHT - K - 1, 12), (TIP_HEIGHT + K, 11)] {
        check_fewest_supporters(vec![Peer::new(&build_honest(height))], supporter_count);
    }
    check_fewest_supporters(vec![Peer::without_data(&build_honest(TIP_HEIGHT + 1))], 12);
    check_fewest_supporters(vec![Peer::new(&build_fork(TIP_HEIGHT - 1, 1))], 12);
}

#[test]
fn a_claimant_stays_in_the_sample_when_it_reports_a_heavier_tip_as_unready() {
    let (winner, heavier) = build_chains();
    let newer = Miner::fork_chain(&heavier, heavier.tip().height, 1).mine_blocks(1).build_chain();
    let mut driver = start_sync(vec![Peer::without_claim(PeerState::Silent); 8], 12);
    driver.peers[0] = Peer::without_data(&newer).mark_unready();
    driver.refresh_claims([0]);
    driver.time_out_round(to_endpoint(0), &newer);
    driver.refresh_claims((9..21).chain([0]));
    driver.expect_missing_support(&winner, &[&newer, &heavier]);
    driver.add_claim(1, &winner);
    assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [PeerIndex(0)]);
}

#[test]
fn a_claimant_that_meets_its_timeouts_is_never_overruled() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(vec![Peer::without_data(&heavier)], 30);
    driver.advance_time(60_000);
    driver.expect_missing_comparison(&winner, &[&heavier]);
    driver.time_out_round(to_endpoint(1), &heavier);
    driver.refresh_claims(2..32);
    assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [PeerIndex(0), PeerIndex(1)]);
}

#[test]
fn every_heavier_tip_must_have_stalled() {
    let ((winner, heavier), heaviest) = (build_chains(), build_fork(1900, 160));
    let mut driver = start_sync(vec![Peer::without_data(&heaviest)], 12);
    driver.expect_missing_comparison(&winner, &[&heaviest, &heavier]);
    driver.time_out_round(to_endpoint(1), &heaviest);
    driver.expect_missing_support(&winner, &[&heaviest, &heavier]);
    driver.refresh_claims(2..14);
    assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [PeerIndex(0), PeerIndex(1)]);
}

#[test]
fn a_stalled_claim_that_is_served_after_all_wins() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(Vec::new(), 5);
    driver.expect_missing_support(&winner, &[&heavier]);
    driver.peers[0] = Peer::new(&heavier);
    driver.expect_adoption(&heavier);
}

#[test]
fn supporters_do_not_replace_the_winners_own_checks() {
    let (winner, heavier) = build_chains();
    let (work, minimum_work) = (winner.tip().work, winner.tip().work + 1);
    let peers = repeat_peers([(1, Peer::new_stalled(&heavier)), (20, Peer::new(&winner))]);
    let mut driver = Driver::with_policy(Policy { minimum_work, ..build_quorum_policy() }, peers);
    assert_eq!(
        driver.expect_missing(&winner),
        Missing::Eligibility(UndecidedReason::BelowMinimumWork { work, minimum_work })
    );
}

#[test]
fn a_rival_that_cannot_be_compared_is_overruled_like_a_heavier_claim() {
    for block_count in [50, 100] {
        let (winner, rival) = (build_honest(TIP_HEIGHT), build_fork(1900, block_count));
        let mut driver =
            Driver::new(repeat_peers([(1, Peer::without_data(&rival)), (12, Peer::new(&winner))]));
        driver.expect_missing_comparison(&winner, &[&rival]);
        driver.time_out_round(to_endpoint(0), &rival);
        driver.refresh_claims(1..12);
        driver.expect_missing_support(&winner, &[&rival]);
        driver.refresh_claims([12]);
        assert_eq!(driver.expect_adoption(&winner).overruled_peers(), [PeerIndex(0)]);
    }
}

#[test]
fn a_rival_without_a_pending_request_is_not_overruled_for_a_leader_that_withholds_the_search() {
    let forgery = Miner::fork_honest(1800, 1).append_unmined(150).mine_at_level(150, 6).build_chain();
    let honest = build_honest(TIP_HEIGHT);
    let forger = Peer::new(&forgery).withhold_requests(|request| request != WHOLE_PROOF);
    let mut driver = Driver::new(repeat_peers([(1, Peer::new(&honest)), (20, forger)]));
    driver.expect_missing_comparison(&forgery, &[&honest]);
    driver.advance_time(60_000);
    driver.refresh_claims(1..21);
    driver.expect_missing_comparison(&forgery, &[&honest]);
}

#[test]
fn only_an_answer_to_a_request_after_the_stall_is_support() {
    let (winner, heavier) = build_chains();
    let mut driver = Driver::new(repeat_peers([(1, Peer::without_data(&heavier)), (12, Peer::new(&winner))]));
    let round_id = driver.open_any_round(to_endpoint(0), &heavier);
    let early_id = driver.verifier.open_claim_request(to_endpoint(12), ClaimKind::Refresh);
    driver.time_out_requests(&[round_id]);
    let expected = Missing::Support {
        unserved: driver.find_tips(&[&heavier]),
        fresh_from: driver.verifier.timeouts().next_id(),
    };
    driver.refresh_claims(1..12);
    driver.answer_claim_request(early_id, &Peer::new(&winner));
    driver.advance_time(1);
    assert_eq!(driver.expect_missing(&winner), expected);
    driver.refresh_claims([12]);
    driver.expect_adoption(&winner);
}

#[test]
fn a_peer_leaves_the_sample_only_by_a_fresh_answer() {
    let winner = build_honest(TIP_HEIGHT);
    let peers = [Peer::new(&winner), Peer::new(&winner).mark_unready(), Peer::new(&build_fork(1800, 50))];
    let mut driver = Driver::new(peers.clone());
    let fresh_from = driver.verifier.timeouts().next_id();
    let count_support =
        |driver: &Driver| driver.evidence().count_support(driver.find_tip(&winner), &[], fresh_from);
    assert_eq!(count_support(&driver), Support { supporter_count: 0, sample_size: 3 });
    driver.peers[0] = peers[1].clone();
    driver.refresh_claims(0..3);
    assert_eq!(count_support(&driver), Support { supporter_count: 0, sample_size: 0 });
}

#[test]
fn a_claimant_of_an_overruled_tip_is_never_a_supporter() {
    let (winner, heavier) = build_chains();
    let mut driver = start_sync(Vec::new(), 11);
    driver.add_claim(0, &winner);
    driver.expect_missing_support(&winner, &[&heavier]);
}
