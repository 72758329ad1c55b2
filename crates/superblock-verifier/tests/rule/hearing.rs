//! Step 1: who is asked and awaited, and the quorum.

use superblock_verifier::{Hearing, PeerIndex, UndecidedReason, WrongReply};

use crate::{chains::*, harness::*};

/// Returns a sync whose list has `first_count` times `first`, and then honest peers.
fn start_sync(first_count: usize, first: Peer, list_size: usize) -> (Driver, Chain) {
    let honest = build_honest(TIP_HEIGHT);
    (Driver::new(repeat_peers([(first_count, first), (list_size - first_count, Peer::new(&honest))])), honest)
}

fn count_asked_peers(first_count: usize, first: Peer, list_size: usize) -> usize {
    let (mut driver, honest) = start_sync(first_count, first, list_size);
    driver.expect_adoption(&honest);
    driver.asked_count
}

#[test]
fn eight_peers_are_drawn_or_the_whole_of_a_shorter_list() {
    for (list_size, expected_count) in [(1, 1), (7, 7), (8, 8), (9, 8), (100, 8)] {
        assert_eq!(count_asked_peers(0, Peer::without_claim(Hearing::Silent), list_size), expected_count);
    }
}

#[test]
fn peer_count_sets_the_draw_also_above_the_widened_sample() {
    let (mut driver, honest) = start_sync(0, Peer::without_claim(Hearing::Silent), 100);
    driver.policy.peer_count = 40;
    driver.expect_adoption(&honest);
    assert_eq!(driver.asked_count, 40);
}

#[test]
fn two_silent_peers_are_replaced_and_three_widen_the_sample() {
    for (silent_count, list_size, expected_count) in [(1, 50, 9), (2, 50, 10), (3, 50, 32), (3, 20, 20)] {
        assert_eq!(
            count_asked_peers(silent_count, Peer::without_claim(Hearing::Silent), list_size),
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
fn a_remembered_peer_has_a_substitute_and_no_window() {
    assert_eq!(count_asked_peers(3, Peer::without_claim(Hearing::Remembered), 50), 11);
}

#[test]
fn no_tip_is_adopted_while_a_window_is_open() {
    for (hearing, asked_count) in [(Hearing::Awaited, 8), (Hearing::Overdue, 9)] {
        let (mut driver, honest) = start_sync(1, Peer::without_claim(hearing), 50);
        driver.expect_pending();
        assert_eq!((driver.asked_count, driver.evidence.get_hearing(PeerIndex(0))), (asked_count, hearing));
        driver.evidence.set_hearing(PeerIndex(0), Hearing::Silent);
        driver.expect_adoption(&honest);
    }
}

#[test]
fn the_last_claim_of_the_window_can_win() {
    let heavier = build_fork(TIP_HEIGHT - 100, 200);
    let (mut driver, _) = start_sync(1, Peer::without_claim(Hearing::Overdue), 50);
    driver.expect_pending();
    driver.add_claim(0, &heavier);
    driver.expect_adoption(&heavier);
}

#[test]
fn no_data_is_requested_before_the_claims_unless_a_peer_has_misbehaved() {
    let (mut driver, _) = start_sync(1, Peer::without_claim(Hearing::Awaited), 8);
    let heavier = build_fork(1900, 200);
    driver.add_claim(1, &heavier);
    assert!(driver.expect_needs().queries.is_empty());
    driver.evidence.refute_peer(PeerIndex(2), WrongReply::Malformed(String::new()));
    let requests = driver.list_pending(&heavier);
    assert!(!requests.is_empty() && !requests.contains(&WHOLE_PROOF));
}

#[test]
fn more_than_half_of_the_asked_peers_must_answer() {
    let silent = Peer::without_claim(Hearing::Silent);
    for (silent_count, tried_count) in [(4, 8), (4, 7), (16, 32)] {
        assert_eq!(count_asked_peers(silent_count - 1, silent.clone(), tried_count), tried_count);
        assert_eq!(
            start_sync(silent_count, silent.clone(), tried_count).0.expect_refusal(),
            UndecidedReason::TooFewPeers { completed_count: tried_count - silent_count, tried_count }
        );
    }
}

#[test]
fn minimum_peers_replaces_the_quorum() {
    let (mut driver, honest) = start_sync(6, Peer::without_claim(Hearing::Silent), 8);
    driver.policy.minimum_peers = Some(3);
    assert_eq!(driver.expect_refusal(), UndecidedReason::TooFewPeers { completed_count: 2, tried_count: 8 });
    driver.policy.minimum_peers = Some(2);
    driver.expect_adoption(&honest);
}

#[test]
fn a_list_without_any_claim_is_refused() {
    for (list_size, tried_count) in [(5, 5), (50, 32)] {
        let mut driver = Driver::new(vec![Peer::without_claim(Hearing::Silent); list_size]);
        assert_eq!(driver.expect_refusal(), UndecidedReason::NoVerifiableProof { tried_count });
    }
}

#[test]
fn an_empty_list_is_refused() {
    let consensus = build_honest(0).view().consensus().clone();
    let evidence = superblock_verifier::Evidence::new(consensus, None, 0, [0; 32]);
    assert!(matches!(
        superblock_verifier::decide(&evidence, &Default::default(), 0),
        superblock_verifier::Decision::Refuse(UndecidedReason::NoVerifiableProof { tried_count: 0 })
    ));
}

#[test]
fn a_refuted_peer_has_answered_and_is_not_replaced() {
    let honest = build_honest(TIP_HEIGHT);
    let peers = [
        (1, Peer::without_claim(Hearing::Awaited)),
        (1, Peer::new(&honest).mark_unready()),
        (48, Peer::new(&honest)),
    ];
    let mut driver = Driver::new(repeat_peers(peers));
    for peer in [0, 1] {
        driver.evidence.refute_peer(PeerIndex(peer), WrongReply::Malformed(String::new()));
    }
    driver.expect_adoption(&honest);
    assert_eq!(driver.asked_count, 8);
}
