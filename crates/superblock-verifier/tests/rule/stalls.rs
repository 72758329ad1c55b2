//! When a claim stalls, also a late one.

use superblock_responder::build_unknown_tip;
use superblock_verifier::{ClaimKind, ClaimState, Endpoint, PeerIndex, RequestId};

use crate::{chains::*, harness::*};

/// Returns whether each claim has stalled, in the order of arrival.
fn list_stalls(driver: &Driver) -> Vec<bool> {
    driver.evidence().claims().iter().map(|claim| claim.state != ClaimState::Standing).collect()
}

/// Returns a sync of three peers of one chain, with `replica_count` machines each.
fn start_sync(replica_count: usize) -> (Driver, Chain) {
    let chain = build_honest(100);
    (Driver::new(vec![Peer { replica_count, ..Peer::new(&chain) }; 3]), chain)
}

/// Makes `peer` answer a second request with a new tip.
fn add_late_claim(driver: &mut Driver, peer: usize) -> Chain {
    let chain = build_honest(101 + peer as u64);
    driver.send_claim(to_endpoint(peer), ClaimKind::Refresh, &Peer::new(&chain));
    chain
}

fn start_round(driver: &mut Driver, chain: &Chain) -> RequestId {
    let id = driver.open_any_round(to_endpoint(0), chain);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    id
}

#[test]
fn a_peer_that_loses_its_first_and_a_late_tip_in_one_restart_keeps_its_timeouts() {
    let (mut driver, first) = start_sync(1);
    let (late, current) = (add_late_claim(&mut driver, 0), build_honest(110));
    for lost in [&late, &first] {
        driver.lose_tip(lost, &current);
        driver.advance_time(10_000);
    }
    assert_eq!(list_stalls(&driver), [true, false, false, true, false]);
}

#[test]
fn a_round_of_5_s_stalls_only_its_own_peers_claim_of_its_own_tip() {
    let (mut driver, chain) = start_sync(1);
    add_late_claim(&mut driver, 0);
    start_round(&mut driver, &chain);
    driver.advance_time(4999);
    assert_eq!(list_stalls(&driver), [false; 4]);
    driver.advance_time(1);
    assert_eq!(list_stalls(&driver), [true, false, false, false]);
}

#[test]
fn an_answer_that_is_read_within_20_ms_of_its_timeout_stalls_nothing() {
    for (read_delay, expected) in [(READ_DELAY_MS - 1, false), (READ_DELAY_MS, true)] {
        let (mut driver, chain) = start_sync(1);
        let id = start_round(&mut driver, &chain);
        advance_time(driver.verifier.timeouts_mut(), 5000);
        driver.verifier.expire_requests();
        assert_eq!(driver.verifier.find_next_expiry(), Some(to_duration(5000 + READ_DELAY_MS)));
        driver.advance_time(read_delay);
        driver.answer_request(id, &chain);
        driver.advance_time(1);
        assert_eq!(list_stalls(&driver)[0], expected);
    }
}

#[test]
fn a_round_that_is_answered_or_never_sent_stalls_nothing() {
    let (mut driver, chain) = start_sync(1);
    driver.open_any_round(to_endpoint(1), &chain);
    let id = start_round(&mut driver, &chain);
    driver.answer_request(id, &chain);
    driver.advance_time(20_000);
    assert_eq!(list_stalls(&driver), [false; 3]);
}

#[test]
fn a_round_that_began_before_a_claim_does_not_stall_it() {
    let chain = build_honest(100);
    let mut driver = Driver::new([Peer::without_claim(PeerState::Awaited), Peer::new(&chain)]);
    start_round(&mut driver, &chain);
    driver.add_claim(0, &chain);
    driver.advance_time(5000);
    assert_eq!(list_stalls(&driver), [false; 2]);
}

#[test]
fn every_machine_must_time_out_also_one_that_is_added_later() {
    let (mut driver, chain) = start_sync(2);
    for (replica, expected) in [(0, false), (0, false), (1, true)] {
        driver.time_out_round(Endpoint { peer: 0, replica }, &chain);
        assert_eq!(list_stalls(&driver)[0], expected);
    }
    driver.verifier.add_replicas(PeerIndex(0), 3);
    assert_eq!(list_stalls(&driver), [false; 3]);
}

#[test]
fn a_claim_is_late_after_its_window_or_in_answer_to_a_second_request() {
    let [first, second] = [100, 101].map(|height| Peer::new(&build_honest(height)));
    for (state, replica_count, replica, kind, expected) in [
        (PeerState::Awaited, 1, 0, ClaimKind::First, false),
        (PeerState::Awaited, 1, 0, ClaimKind::Refresh, false),
        (PeerState::Silent, 1, 0, ClaimKind::First, true),
        (PeerState::Answered, 2, 0, ClaimKind::First, true),
        (PeerState::Answered, 2, 1, ClaimKind::First, false),
        (PeerState::Answered, 2, 1, ClaimKind::Refresh, true),
    ] {
        let mut driver = Driver::new([Peer { state, replica_count, ..first.clone() }]);
        for _ in 0..2 {
            driver.send_claim(Endpoint { peer: 0, replica }, kind, &second);
            assert_eq!(
                driver.evidence().claims().last().unwrap().is_late,
                expected,
                "{state:?}, {replica}, {kind:?}"
            );
        }
    }
}

#[test]
fn a_late_claim_keeps_its_timeouts_while_only_other_peers_timely_claims_fail() {
    let (mut driver, chain) = start_sync(1);
    add_late_claim(&mut driver, 2);
    driver.time_out_round(to_endpoint(0), &chain);
    driver.refute_peer(1);
    driver.advance_time(20_000);
    assert_eq!(list_stalls(&driver), [true, false, false, false]);
}

#[test]
fn from_15_s_on_a_late_claim_stalls_if_its_own_peer_has_failed() {
    let failures: [fn(&mut Driver, &Chain); 2] = [
        |driver, chain| driver.time_out_round(to_endpoint(0), chain),
        |driver, _| {
            let [late, second, third] = [110, 111, 112].map(build_honest);
            driver.send_claim(to_endpoint(0), ClaimKind::Refresh, &Peer::new(&late));
            driver.lose_tip(&late, &second);
            driver.lose_tip(&second, &third);
            driver.advance_time(5000);
        },
    ];
    for apply_failure in failures {
        let (mut driver, chain) = start_sync(1);
        add_late_claim(&mut driver, 0);
        apply_failure(&mut driver, &chain);
        driver.advance_time(9999 - READ_DELAY_MS);
        assert_eq!(list_stalls(&driver)[1..4], [false; 3]);
        driver.advance_time(1);
        assert_eq!(list_stalls(&driver)[1..4], [false, false, true]);
    }
}

#[test]
fn the_failure_of_another_late_claim_stalls_only_a_peer_that_missed_its_window() {
    let chain = build_honest(100);
    for (state, expected) in [(PeerState::Answered, false), (PeerState::Silent, true)] {
        for is_refuted in [false, true] {
            let mut driver = Driver::new([Peer { state, ..Peer::new(&chain) }, Peer::new(&chain)]);
            let index = driver.evidence().claims().len();
            let [_, other] = [0, 1].map(|peer| add_late_claim(&mut driver, peer));
            driver.advance_time(15_000);
            assert!(!list_stalls(&driver)[index]);
            if is_refuted {
                driver.refute_peer(1);
            } else {
                driver.time_out_round(to_endpoint(1), &other);
            }
            driver.advance_time(1);
            assert_eq!(list_stalls(&driver)[index], expected, "{state:?}, is_refuted {is_refuted}");
        }
    }
}

#[test]
fn a_peer_has_missed_a_round_once_all_its_machines_have_for_one_claim() {
    for (replicas, expected) in [(&[0][..], false), (&[0, 1], true), (&[0, 1, 1], true)] {
        let (mut driver, chain) = start_sync(2);
        let late = add_late_claim(&mut driver, 0);
        replicas.iter().for_each(|&replica| driver.time_out_round(Endpoint { peer: 0, replica }, &chain));
        driver.time_out_round(to_endpoint(0), &late);
        driver.advance_time(15_000);
        assert_eq!(list_stalls(&driver)[3], expected);
    }
}

#[test]
fn an_unknown_tip_stalls_and_the_new_claim_keeps_its_timeouts() {
    for answer_delay in [0, 4999] {
        let (mut driver, chain) = start_sync(1);
        let id = driver.open_round(to_endpoint(0), &chain, &[Request::Block(3), WHOLE_PROOF]).unwrap();
        send_full_attempt(driver.verifier.timeouts_mut(), id);
        driver.advance_time(answer_delay);
        driver.send_responses(id, &[build_unknown_tip(&build_honest(101))]);
        assert_eq!((driver.get_wrong_reply(0), driver.verifier.get_read_limit(id)), (None, 0));
        driver.advance_time(4999 - answer_delay);
        assert_eq!(list_stalls(&driver), [false; 4]);
        driver.advance_time(15_000);
        assert_eq!(list_stalls(&driver), [true, false, false, false]);
    }
}

#[test]
fn the_failure_of_a_timely_claim_does_not_stall_a_peer_that_missed_its_window() {
    let chain = build_honest(100);
    let mut driver = Driver::new([Peer { state: PeerState::Silent, ..Peer::new(&chain) }, Peer::new(&chain)]);
    add_late_claim(&mut driver, 0);
    driver.time_out_round(to_endpoint(1), &chain);
    driver.advance_time(15_000);
    assert_eq!(list_stalls(&driver), [true, false]);
}

#[test]
fn a_timely_claim_keeps_its_timeouts_after_its_peer_has_failed() {
    let (mut driver, _) = start_sync(1);
    let late = add_late_claim(&mut driver, 0);
    driver.time_out_round(to_endpoint(0), &late);
    driver.advance_time(15_000);
    assert_eq!(list_stalls(&driver), [false, false, false, true]);
}
