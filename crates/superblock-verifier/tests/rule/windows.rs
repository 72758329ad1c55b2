//! The window of each machine of a peer.

use superblock_verifier::{ClaimKind, Endpoint, Missing, PeerIndex, Policy, Window};

use crate::{chains::*, harness::*};

const SECOND_MACHINE: Endpoint = Endpoint { peer: 0, replica: 1 };

fn get_windows(driver: &Driver) -> &[Window] {
    &driver.evidence().peers()[0].windows
}

#[test]
fn a_window_closes_after_4_s_of_which_3400_ms_are_a_full_attempt() {
    for (attempt_delay, closing_time) in [(0, 4000), (1000, 4400)] {
        let mut driver = Driver::new([Peer::without_claim(PeerState::Awaited)]);
        let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
        driver.verifier.timeouts_mut().record_datagram(id);
        driver.advance_time(attempt_delay);
        send_full_attempt(driver.verifier.timeouts_mut(), id);
        driver.advance_time(closing_time - attempt_delay - 1);
        assert_eq!(get_windows(&driver), [Window::Open]);
        driver.advance_time(1);
        assert_eq!(get_windows(&driver), [Window::Closed]);
    }
}

#[test]
fn a_window_needs_datagrams_only_with_udp_and_a_signing_key() {
    for (uses_datagrams, has_signing_key, expected) in
        [(true, true, Window::Open), (true, false, Window::Closed), (false, true, Window::Closed)]
    {
        let peer = Peer { has_signing_key, ..Peer::without_claim(PeerState::Awaited) };
        let mut driver = Driver::with_policy(Policy { uses_datagrams, ..Policy::default() }, [peer]);
        let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
        driver.verifier.timeouts_mut().record_attempt(id);
        driver.advance_time(4000);
        assert_eq!(get_windows(&driver), [expected]);
    }
}

#[test]
fn neither_a_refresh_nor_a_round_ends_a_window() {
    let honest = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([Peer::without_claim(PeerState::Awaited), Peer::new(&honest)]);
    let ids = [
        driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh),
        driver.open_any_round(to_endpoint(0), &honest),
    ];
    driver.time_out_requests(&ids);
    driver.refresh_claims([0]);
    assert_eq!(get_windows(&driver), [Window::Open]);
}

#[test]
fn an_answered_window_stays_answered() {
    let mut driver = Driver::from_chains(&[&build_honest(TIP_HEIGHT)]);
    let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::First);
    driver.time_out_requests(&[id]);
    assert_eq!(get_windows(&driver), [Window::Answered]);
}

#[test]
fn a_peer_has_at_least_one_machine_and_never_loses_one() {
    let mut driver = Driver::new([Peer { replica_count: 0, ..Peer::new(&build_honest(TIP_HEIGHT)) }]);
    for replica_count in [2, 1] {
        driver.verifier.add_replicas(PeerIndex(0), replica_count);
        assert_eq!(get_windows(&driver), [Window::Answered, Window::Open]);
    }
}

#[test]
fn one_machine_answers_for_its_replicas_only_if_it_has_the_winner() {
    let honest = build_honest(TIP_HEIGHT);
    for (first, expected) in [
        (Peer::new(&honest), None),
        (Peer::new(&build_honest(TIP_HEIGHT - 1)), Some(Missing::Claims)),
        (Peer::new(&build_honest(TIP_HEIGHT - K - 1)), Some(Missing::Claims)),
        (Peer::new(&build_fork(TIP_HEIGHT - 2, 1)), Some(Missing::Claims)),
        (Peer::new(&honest).mark_unready(), Some(Missing::Claims)),
    ] {
        let mut driver = Driver::new([Peer { replica_count: 2, ..first }, Peer::new(&honest)]);
        assert_eq!(driver.run_sync(&honest).err(), expected);
        assert!(driver.evidence().list_awaited_machines(None).eq([SECOND_MACHINE]));
        let id = driver.verifier.open_claim_request(SECOND_MACHINE, ClaimKind::First);
        driver.time_out_requests(&[id]);
        driver.expect_adoption(&honest);
    }
}

#[test]
fn the_claim_of_a_second_machine_stands_and_the_peer_counts_once() {
    let [honest, heavier] = [build_honest(TIP_HEIGHT), build_fork(1900, 150)];
    let mut driver = Driver::new([Peer { replica_count: 2, ..Peer::new(&honest) }]);
    for chain in [&heavier, &honest] {
        driver.send_claim(SECOND_MACHINE, ClaimKind::First, &Peer::new(chain));
    }
    driver.expect_missing_comparison(&honest, &[&heavier]);
    assert_eq!(driver.evidence().claims()[0].replica, Some(1));
    assert_eq!(
        driver.evidence().count_support(driver.find_tip(&honest), &[], Default::default()).supporter_count,
        1
    );
}
