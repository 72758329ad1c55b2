//! The longer window of a silent machine that completes connects. All times are in milliseconds.

use superblock_verifier::{Carrier, ClaimKind, ConnectionFailure, Policy, RequestId};

use crate::{chains::*, harness::*};

const OVERLOAD_DEADLINE_MS: u64 = 13_000;

/// Returns a sync whose first peer has answered, and a request of `kind` to the second one that is in a full attempt.
fn start_full_attempt(policy: Policy, kind: ClaimKind) -> (Driver, RequestId) {
    let peers = [Peer::new(&build_honest(TIP_HEIGHT)), Peer::without_claim(PeerState::Awaited)];
    let mut driver = Driver::with_policy(policy, peers);
    driver.verifier.set_overload_deadline(to_duration(OVERLOAD_DEADLINE_MS));
    driver.verifier.defer_datagrams();
    let id = driver.verifier.open_claim_request(to_endpoint(1), kind);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    (driver, id)
}

fn is_window_extended(driver: &Driver) -> bool {
    driver.verifier.find_next_expiry().unwrap() == to_duration(OVERLOAD_DEADLINE_MS)
}

#[test]
fn a_connect_extends_only_a_request_whose_timeout_closes_a_window_under_the_default_policy() {
    for (policy, kind, expected) in [
        (Policy::default(), ClaimKind::First, true),
        (Policy::default(), ClaimKind::Refresh, false),
        (Policy { uses_datagrams: false, ..Policy::default() }, ClaimKind::First, false),
        (build_quorum_policy(), ClaimKind::First, false),
    ] {
        let (mut driver, id) = start_full_attempt(policy.clone(), kind);
        assert!(!is_window_extended(&driver));
        driver.verifier.timeouts_mut().record_connect(id);
        assert_eq!(is_window_extended(&driver), expected, "{kind:?} with {policy:?}");
    }
}

#[test]
fn after_a_connect_only_a_local_failure_or_a_reset_after_one_second_keeps_the_extension() {
    for (delay, failure, expected) in [
        (0_u64, ConnectionFailure::Local, true),
        (999, ConnectionFailure::Reset, false),
        (1000, ConnectionFailure::Reset, true),
        (1001, ConnectionFailure::Reset, true),
        (2000, ConnectionFailure::Unreachable, false),
        (2000, ConnectionFailure::WrongKey, false),
        (2000, ConnectionFailure::Corrupt, false),
    ] {
        let (mut driver, id) = start_full_attempt(Policy::default(), ClaimKind::First);
        driver.advance_time(1500);
        driver.verifier.timeouts_mut().record_connect(id);
        driver.advance_time(delay);
        for failure in [failure, failure, ConnectionFailure::Local] {
            driver.verifier.timeouts_mut().record_failure(id, failure, 0);
            driver.verifier.timeouts_mut().record_attempt(id);
            // A local failure discards the attempt, so the extension counts from 2 s before the next one.
            let start_time = if failure == ConnectionFailure::Local { delay.saturating_sub(500) } else { 0 };
            let expiry = driver.verifier.find_next_expiry().unwrap();
            assert_eq!(
                (expiry >= to_duration(OVERLOAD_DEADLINE_MS)).then_some(expiry),
                expected.then_some(to_duration(start_time + OVERLOAD_DEADLINE_MS)),
                "{failure:?} after {delay} ms"
            );
        }
    }
}

#[test]
fn a_failure_before_the_first_connect_does_not_prevent_the_extension() {
    for failure in [ConnectionFailure::Reset, ConnectionFailure::Unreachable] {
        let (mut driver, id) = start_full_attempt(Policy::default(), ClaimKind::First);
        let timeouts = driver.verifier.timeouts_mut();
        timeouts.record_failure(id, failure, 0);
        timeouts.record_attempt(id);
        timeouts.record_connect(id);
        assert!(is_window_extended(&driver), "{failure:?}");
    }
}

#[test]
fn a_reply_extends_the_window_until_a_connect_is_refused() {
    let (mut driver, id) = start_full_attempt(Policy::default(), ClaimKind::First);
    let timeouts = driver.verifier.timeouts_mut();
    let stamp = timeouts.stamp_transmission();
    timeouts.record_control(to_endpoint(1), Carrier::Datagram, stamp);
    for (failure, expected) in [(ConnectionFailure::Reset, true), (ConnectionFailure::Unreachable, false)] {
        driver.verifier.timeouts_mut().record_failure(id, failure, 0);
        driver.verifier.timeouts_mut().record_attempt(id);
        assert_eq!(is_window_extended(&driver), expected, "{failure:?}");
    }
}

#[test]
fn the_extension_counts_from_a_late_full_attempt() {
    let (mut driver, id) = start_full_attempt(Policy::default(), ClaimKind::First);
    driver.verifier.timeouts_mut().cancel_request(id);
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    driver.verifier.timeouts_mut().record_datagram(id);
    driver.advance_time(9000);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    driver.verifier.timeouts_mut().record_connect(id);
    assert_eq!(driver.verifier.find_next_expiry(), Some(to_duration(9000 + OVERLOAD_DEADLINE_MS - 2000)));
}
