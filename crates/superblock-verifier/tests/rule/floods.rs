//! Control requests during a flood, and connects that the client has closed. All times are in milliseconds.

use superblock_verifier::{Carrier, ClaimKind, ConnectionFailure, Policy, RequestId, Window};

use crate::{
    attestations::{add_attestations, build_attestation, create_driver},
    chains::*,
    floor::send_signed_claim,
    harness::*,
};

/// The bytes that fill a link of 400 kbit/s for one millisecond.
const FULL_BYTE_RATE: usize = 50;

#[derive(Clone, Copy, Debug)]
enum Protection {
    None,
    Quorum,
    Floor,
}

/// Returns a sync whose first peer has answered, and the full attempt at the claim of its second one.
fn start_window(protection: Protection) -> (Driver, RequestId) {
    let honest = Peer::new(&build_honest(TIP_HEIGHT));
    let peers = [honest.clone(), Peer::without_claim(PeerState::Awaited)];
    let mut driver = match protection {
        Protection::None => Driver::with_policy(Policy::default(), peers),
        Protection::Quorum => Driver::with_policy(build_quorum_policy(), peers),
        Protection::Floor => {
            let mut driver = create_driver(peers.into(), 3);
            (0..2).for_each(|_| _ = driver.verifier.draw_peer());
            add_attestations(&mut driver, 0..3, &build_attestation(&honest));
            send_signed_claim(&mut driver, to_endpoint(0), ClaimKind::First, &honest);
            driver
        }
    };
    driver.verifier.timeouts_mut().clock_mut().record_read(100_000);
    driver.verifier.set_overload_deadline(to_duration(13_000));
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    (driver, id)
}

/// Sends a control request whose answer takes `delay`, while `byte_rate` foreign bytes arrive in each millisecond.
fn answer_control(driver: &mut Driver, delay: u64, byte_rate: usize) {
    let timeouts = driver.verifier.timeouts_mut();
    let stamp = timeouts.stamp_transmission();
    advance_silently(timeouts, delay);
    timeouts.clock_mut().record_foreign_bytes(delay as usize * byte_rate);
    timeouts.record_control(to_endpoint(0), Carrier::Datagram, stamp);
}

/// Returns whether the window closes within 8 s of such control requests.
fn closes_window(driver: &mut Driver, delay: u64, byte_rate: usize) -> bool {
    for _ in 0..8000 / delay {
        answer_control(driver, delay, byte_rate);
        driver.verifier.expire_requests();
    }
    driver.evidence().peers()[1].windows == [Window::Closed]
}

#[test]
fn late_answers_during_a_flood_close_no_window() {
    for (delay, byte_rate, expected) in
        [(400, 0, true), (400, 24, true), (400, 25, false), (201, 5000, false), (200, 5000, true)]
    {
        let mut driver = start_window(Protection::None).0;
        assert_eq!(closes_window(&mut driver, delay, byte_rate), expected, "{delay} ms, {byte_rate} bytes");
    }
}

#[test]
fn a_slow_flood_counts_until_the_link_has_shown_a_higher_rate() {
    let mut driver = Driver::with_policy(
        Policy::default(),
        [Peer::new(&build_honest(TIP_HEIGHT)), Peer::without_claim(PeerState::Awaited)],
    );
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    assert!(!closes_window(&mut driver, 400, 2));
}

#[test]
fn a_slow_answer_before_the_flood_excuses_no_later_one() {
    let mut driver = start_window(Protection::None).0;
    answer_control(&mut driver, 220, 0);
    assert!(!closes_window(&mut driver, 400, FULL_BYTE_RATE));
}

#[test]
fn a_flood_blocks_no_sync_with_a_floor_or_a_quorum() {
    for protection in [Protection::Quorum, Protection::Floor] {
        assert!(closes_window(&mut start_window(protection).0, 400, FULL_BYTE_RATE), "{protection:?}");
    }
}

#[test]
fn foreign_datagrams_are_a_flood_and_the_answers_to_control_requests_are_none() {
    for (is_foreign, expected) in [(true, Window::Open), (false, Window::Closed)] {
        let (mut driver, _) = start_window(Protection::None);
        for _ in 0..40 {
            let timeouts = driver.verifier.timeouts_mut();
            let stamp = timeouts.stamp_transmission();
            advance_silently(timeouts, 400);
            let clock = timeouts.clock_mut();
            clock.record_read(300 * FULL_BYTE_RATE);
            if is_foreign {
                clock.mark_read_foreign()
            } else {
                clock.mark_read_unrequested()
            }
            timeouts.record_control(to_endpoint(0), Carrier::Datagram, stamp);
            advance_silently(timeouts, 400);
            driver.verifier.expire_requests();
        }
        assert_eq!(driver.evidence().peers()[1].windows, [expected]);
    }
}

#[test]
fn a_closed_connect_extends_the_window_until_the_machine_refuses_one() {
    for (protection, expected) in [(Protection::None, 13_000), (Protection::Floor, 4000)] {
        let (mut driver, id) = start_window(protection);
        let timeouts = driver.verifier.timeouts_mut();
        timeouts.record_closed_connect(id);
        assert_eq!(timeouts.estimate_expiry(id), Some(to_duration(expected)), "{protection:?}");
        timeouts.record_failure(id, ConnectionFailure::Unreachable, 0);
        assert_eq!(timeouts.estimate_expiry(id), Some(to_duration(4000)));
    }
}
