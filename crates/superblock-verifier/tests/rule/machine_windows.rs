//! With the default policy, each machine has a whole window in which it could have answered.

use superblock_verifier::{ClaimKind, Missing, PeerIndex, Policy, RequestId, Window};

use crate::{chains::*, harness::*};

fn find_expiry(driver: &Driver) -> Option<u128> {
    driver.verifier.timeouts().find_next_expiry().map(|time| time.as_millis())
}

/// Returns a sync whose first peer has answered, and a request to the second one that is in a full attempt.
fn start_full_attempt() -> (Driver, RequestId) {
    let mut driver =
        Driver::new([Peer::new(&build_honest(TIP_HEIGHT)), Peer::without_claim(PeerState::Awaited)]);
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    (driver, id)
}

#[test]
fn a_supporting_machine_does_not_answer_for_another_or_for_an_unresolved_name() {
    let winner = build_honest(TIP_HEIGHT);
    let mut driver = Driver::new([Peer { replica_count: 2, ..Peer::new(&winner) }]);
    assert_eq!(driver.expect_missing(&winner), Missing::Claims);

    let mut driver = Driver::from_chains(&[&winner]);
    driver.verifier.mark_unresolved(PeerIndex(0));
    assert!(!driver.evidence().accepts_any_machine(PeerIndex(0)));
    driver.verifier.add_replicas(PeerIndex(0), 1);
    assert!(driver.evidence().accepts_any_machine(PeerIndex(0)));
}

#[test]
fn the_first_answer_reopens_the_windows_that_closed_before_it() {
    let mut driver = Driver::new([PeerState::Silent, PeerState::Awaited].map(Peer::without_claim));
    let get_state = |driver: &Driver| (driver.verifier.has_answer(), driver.evidence().peers()[0].windows[0]);
    assert_eq!(get_state(&driver), (false, Window::Closed));
    driver.add_claim(1, &build_honest(TIP_HEIGHT));
    assert_eq!(get_state(&driver), (true, Window::Open));
    driver.advance_time(5000);
    assert_eq!(get_state(&driver), (true, Window::Closed));
    driver.refresh_claims([1]);
    assert_eq!(get_state(&driver), (true, Window::Closed));
}

#[test]
fn a_machine_without_an_address_keeps_its_window_open_and_lacks_it_after_that_time() {
    let (mut driver, _) = start_full_attempt();
    for (delay, lacks_address) in [(0, false), (3999, false), (1, true), (56_000, true)] {
        driver.advance_time(delay);
        driver.verifier.record_failed_lookup(to_endpoint(1));
        assert_eq!(driver.evidence().lacks_address(to_endpoint(1)), lacks_address, "delay {delay}");
        assert_eq!(driver.evidence().peers()[1].windows, [Window::Open]);
        assert!(!driver.evidence().lacks_address(to_endpoint(0)));
    }
    driver.verifier.record_address(to_endpoint(1));
    assert!(!driver.evidence().lacks_address(to_endpoint(1)));
    assert_eq!(find_expiry(&driver), Some(64_000));
}

#[test]
fn an_unsent_datagram_restarts_the_full_attempt_of_its_machine() {
    let (mut driver, id) = start_full_attempt();
    driver.advance_time(3000);
    driver.verifier.timeouts_mut().record_unsent_datagram(to_endpoint(0));
    assert_eq!(find_expiry(&driver), Some(4000));
    driver.verifier.timeouts_mut().record_unsent_datagram(to_endpoint(1));
    assert_eq!(find_expiry(&driver), None);
    driver.verifier.timeouts_mut().record_datagram(id);
    assert_eq!(find_expiry(&driver), Some(6400));
}

#[test]
fn with_a_backlog_a_request_expires_only_after_a_whole_pass_that_began_after_its_deadline() {
    let (mut driver, id) = start_full_attempt();
    let timeouts = driver.verifier.timeouts_mut();
    for (delay, expected_ids) in [(3000, vec![]), (2000, vec![]), (0, vec![id])] {
        advance_time(timeouts, delay);
        timeouts.record_read_pass(true);
        assert_eq!(timeouts.expire_requests(), expected_ids);
    }
}

#[test]
fn the_timeout_of_a_first_request_without_its_datagrams_turns_udp_on_and_closes_no_window() {
    for (kind, defers_datagrams, uses_datagrams, has_signing_key, is_deferred) in [
        (ClaimKind::First, true, false, true, true),
        (ClaimKind::Refresh, true, false, true, false),
        (ClaimKind::First, false, false, true, false),
        (ClaimKind::First, true, true, true, false),
        (ClaimKind::First, true, false, false, false),
    ] {
        let peer = Peer { has_signing_key, ..Peer::without_claim(PeerState::Awaited) };
        let mut driver = Driver::with_policy(Policy { uses_datagrams, ..Policy::default() }, [peer]);
        if defers_datagrams {
            driver.verifier.defer_datagrams();
        }
        let id = driver.verifier.open_claim_request(to_endpoint(0), kind);
        send_full_attempt(driver.verifier.timeouts_mut(), id);
        assert_eq!(find_expiry(&driver), Some(if is_deferred { 2000 } else { 4000 }));
        assert!(!driver.verifier.needs_datagrams(id));
        driver.advance_time(4000);
        assert_eq!(driver.verifier.needs_datagrams(id), is_deferred);
        let is_open = driver.evidence().peers()[0].windows == [Window::Open];
        assert_eq!(is_open, is_deferred || kind == ClaimKind::Refresh);
    }
}

#[test]
fn resuming_datagrams_turns_udp_on_only_if_it_was_deferred() {
    for (uses_datagrams, defers_datagrams) in [(false, false), (false, true), (true, false)] {
        let peer = Peer::without_claim(PeerState::Awaited);
        let mut driver = Driver::with_policy(Policy { uses_datagrams, ..Policy::default() }, [peer]);
        if defers_datagrams {
            driver.verifier.defer_datagrams();
        }
        driver.verifier.resume_datagrams();
        assert_eq!(driver.verifier.uses_datagrams(to_endpoint(0)), uses_datagrams || defers_datagrams);
    }
}

#[test]
fn an_expiry_does_not_forget_a_machine_without_an_address() {
    let mut driver = Driver::new([Peer::new(&build_honest(100)), Peer::without_claim(PeerState::Awaited)]);
    for _ in 0..2 {
        driver.verifier.record_failed_lookup(to_endpoint(1));
        driver.advance_time(4000);
    }
    assert!(driver.evidence().lacks_address(to_endpoint(1)));
}

#[test]
fn the_failed_lookups_before_the_first_answer_do_not_count_after_it() {
    let mut driver = Driver::new([(); 2].map(|()| Peer::without_claim(PeerState::Awaited)));
    let fail_lookup = |driver: &mut Driver, delay| {
        driver.advance_time(delay);
        driver.verifier.record_failed_lookup(to_endpoint(1));
        driver.evidence().lacks_address(to_endpoint(1))
    };
    assert_eq!([0, 3999, 1].map(|delay| fail_lookup(&mut driver, delay)), [false, false, true]);
    driver.add_claim(0, &build_honest(TIP_HEIGHT));
    assert_eq!([0, 3999, 1].map(|delay| fail_lookup(&mut driver, delay)), [false, false, true]);
}
