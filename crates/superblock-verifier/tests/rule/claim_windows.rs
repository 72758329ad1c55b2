//! Who is drawn, awaited and skipped, and the quorum of answers.

use superblock_chain::{Consensus, Parameters};
use superblock_verifier::{ClaimKind, Missing, PeerIndex, Policy, UndecidedReason, Verifier};

use crate::{chains::*, harness::*};

/// Returns a sync whose list has `first_count` times `first`, and then honest peers. None has been drawn.
fn create_sync(policy: Policy, first_count: usize, first: Peer, list_size: usize) -> (Driver, Chain) {
    let honest = build_honest(TIP_HEIGHT);
    let peers = repeat_peers([(first_count, first), (list_size - first_count, Peer::new(&honest))]);
    (Driver::without_draw(policy, None, peers), honest)
}

/// Asks the peers that the rule requires, and returns their number.
fn ask_missing_peers(driver: &mut Driver) -> usize {
    for _ in 0..3 {
        driver.ask_peers(driver.evidence().count_missing_peers(|_| true));
    }
    driver.evidence().list_drawn_peers().count()
}

fn start_sync(first_count: usize, state: PeerState, list_size: usize) -> (Driver, Chain) {
    let (mut driver, honest) =
        create_sync(build_quorum_policy(), first_count, Peer::without_claim(state), list_size);
    ask_missing_peers(&mut driver);
    (driver, honest)
}

fn count_asked_peers(first_count: usize, first: Peer, list_size: usize) -> usize {
    let (mut driver, honest) = create_sync(build_quorum_policy(), first_count, first, list_size);
    let asked_count = ask_missing_peers(&mut driver);
    driver.expect_adoption(&honest);
    asked_count
}

#[test]
fn eight_peers_are_drawn_or_the_whole_of_a_shorter_list() {
    for (list_size, expected_count) in [(1, 1), (7, 7), (8, 8), (9, 8), (100, 8)] {
        assert_eq!(count_asked_peers(0, Peer::without_claim(PeerState::Silent), list_size), expected_count);
    }
}

#[test]
fn peer_count_sets_the_draw_also_above_the_widened_sample() {
    let policy = Policy { peer_count: 40, ..build_quorum_policy() };
    let (mut driver, honest) = create_sync(policy, 0, Peer::without_claim(PeerState::Silent), 100);
    assert_eq!(ask_missing_peers(&mut driver), 40);
    driver.expect_adoption(&honest);
}

#[test]
fn two_silent_peers_are_replaced_and_three_widen_the_sample() {
    for (silent_count, list_size, expected_count) in [(1, 50, 9), (2, 50, 10), (3, 50, 32), (3, 20, 20)] {
        assert_eq!(
            count_asked_peers(silent_count, Peer::without_claim(PeerState::Silent), list_size),
            expected_count
        );
    }
}

#[test]
fn unready_peers_are_replaced_without_widening() {
    let unready = Peer::new(&build_honest(TIP_HEIGHT - 1)).mark_unready();
    for unready_count in [1, 3] {
        assert_eq!(count_asked_peers(unready_count, unready.clone(), 50), 8 + unready_count);
    }
}

#[test]
fn a_skipped_peer_has_a_substitute_and_no_window_but_requires_the_supporter_quorum() {
    let (mut driver, honest) = start_sync(3, PeerState::Skipped, 50);
    assert_eq!(driver.evidence().list_drawn_peers().count(), 11);
    driver.ask_peers(3);
    driver.expect_missing_support(&honest, &[]);
    driver.ask_peers(1);
    driver.expect_adoption(&honest);
}

#[test]
fn at_most_two_fifths_of_the_sample_are_skipped() {
    let honest = build_honest(TIP_HEIGHT);
    let start_sync = |skipped_count| {
        Driver::new(repeat_peers([
            (skipped_count, Peer::without_claim(PeerState::Skipped)),
            (12, Peer::new(&honest)),
        ]))
    };
    start_sync(8).expect_adoption(&honest);
    start_sync(9).expect_missing_support(&honest, &[]);
}

#[test]
fn a_remembered_peer_that_is_asked_has_its_window_and_requires_no_supporters() {
    let (mut driver, honest) = start_sync(1, PeerState::Skipped, 8);
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
    assert_eq!(driver.expect_missing(&honest), Missing::Claims);
    driver.time_out_requests(&[id]);
    driver.expect_adoption(&honest);
}

#[test]
fn no_tip_is_adopted_before_the_last_peer_is_drawn_and_asked() {
    let (mut driver, honest) =
        create_sync(build_quorum_policy(), 0, Peer::without_claim(PeerState::Silent), 50);
    driver.ask_peers(7);
    assert_eq!(driver.expect_missing(&honest), Missing::Claims);
    assert_eq!(driver.verifier.draw_peer(), Some(PeerIndex(7)));
    assert_eq!(driver.expect_missing(&honest), Missing::Claims);
    driver.add_claim(7, &honest);
    driver.expect_adoption(&honest);
}

#[test]
fn at_most_96_peers_are_drawn() {
    for (list_size, expected_count) in [(20, 20), (100, 96)] {
        let (mut driver, _) = start_sync(0, PeerState::Silent, list_size);
        assert_eq!(driver.evidence().count_undrawn_peers(), expected_count - 8);
        let indexes = (0..100).filter_map(|_| driver.verifier.draw_peer());
        assert!(indexes.eq((8..expected_count).map(PeerIndex)));
    }
}

#[test]
#[should_panic(expected = "has not been drawn")]
fn the_caller_cannot_select_the_peers_to_ask() {
    start_sync(0, PeerState::Silent, 50).0.verifier.open_claim_request(to_endpoint(8), ClaimKind::First);
}

#[test]
fn the_caller_selects_which_unanswered_peers_are_replaced_early() {
    let (mut driver, _) = create_sync(build_quorum_policy(), 3, Peer::without_claim(PeerState::Awaited), 50);
    driver.ask_peers(8);
    let counts =
        [0, 2, 3].map(|silent_count| driver.evidence().count_missing_peers(|peer| peer.0 < silent_count));
    assert_eq!(counts, [0, 2, 24]);
}

#[test]
fn no_tip_is_adopted_while_a_window_is_open() {
    let (mut driver, honest) = start_sync(1, PeerState::Awaited, 50);
    assert_eq!(driver.expect_missing(&honest), Missing::Claims);
    assert!(driver.evidence().list_awaited_machines(None).eq([to_endpoint(0)]));
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
    driver.time_out_requests(&[id]);
    driver.expect_adoption(&honest);
}

#[test]
fn the_last_claim_of_the_window_can_win() {
    let heavier = build_fork(TIP_HEIGHT - 100, 200);
    let (mut driver, _) = start_sync(1, PeerState::Awaited, 50);
    assert_eq!(driver.expect_missing(&build_honest(TIP_HEIGHT)), Missing::Claims);
    driver.add_claim(0, &heavier);
    driver.expect_adoption(&heavier);
}

#[test]
fn more_than_half_of_the_asked_peers_must_answer() {
    let silent = Peer::without_claim(PeerState::Silent);
    for (silent_count, tried_count) in [(4, 8), (4, 7), (16, 32)] {
        assert_eq!(count_asked_peers(silent_count - 1, silent.clone(), tried_count), tried_count);
        let (mut driver, honest) = start_sync(silent_count, PeerState::Silent, tried_count);
        let expected =
            UndecidedReason::TooFewPeers { completed_count: tried_count - silent_count, tried_count };
        assert_eq!(driver.expect_missing(&honest), Missing::Quorum(expected));
    }
}

#[test]
fn minimum_peers_replaces_the_quorum() {
    let reason = UndecidedReason::TooFewPeers { completed_count: 2, tried_count: 8 };
    for (minimum_count, expected) in [(3, Some(Missing::Quorum(reason))), (2, None)] {
        let policy = Policy { minimum_peers: Some(minimum_count), ..build_quorum_policy() };
        let (mut driver, honest) = create_sync(policy, 6, Peer::without_claim(PeerState::Silent), 8);
        driver.ask_peers(8);
        assert_eq!(driver.run_sync(&honest).err(), expected);
    }
}

#[test]
fn a_list_without_any_claim_is_refused() {
    for (list_size, tried_count) in [(5, 5), (50, 32)] {
        let (driver, _) = start_sync(list_size, PeerState::Silent, list_size);
        assert_eq!(driver.evidence().rank_tips(), []);
        assert_eq!(
            driver.evidence().check_quorum(),
            Err(UndecidedReason::TooFewPeers { completed_count: 0, tried_count })
        );
    }
}

#[test]
fn an_empty_list_is_refused() {
    let consensus = Consensus::new(Parameters::default()).unwrap();
    let mut verifier = Verifier::new(consensus, build_quorum_policy(), &[], None, [0; 32]);
    assert_eq!(verifier.draw_peer(), None);
    assert_eq!(
        verifier.evidence().check_quorum(),
        Err(UndecidedReason::TooFewPeers { completed_count: 0, tried_count: 0 })
    );
}

#[test]
fn a_refuted_peer_has_answered_and_is_not_replaced() {
    let (mut driver, honest) =
        create_sync(build_quorum_policy(), 1, Peer::without_claim(PeerState::Awaited), 50);
    driver.peers[1] = Peer::new(&honest).mark_unready();
    driver.ask_peers(8);
    (0..2).for_each(|index| driver.refute_peer(index));
    driver.expect_adoption(&honest);
}
