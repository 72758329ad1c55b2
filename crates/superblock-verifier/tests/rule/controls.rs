//! The control requests without which no window closes. All times are in milliseconds.
//!
//! With the driver's round trip of 10 ms, an answer is prompt within 60 ms, the interval is 1,230 ms, and the longest gap 1,720 ms.

use superblock_verifier::{
    Carrier::{self, Datagram, Stream},
    ClaimKind, ClaimState, ConnectionFailure, Policy, RequestId, Timeouts, Window,
};
use superblock_wire::Response;

use crate::{
    attestations::{add_attestations, build_attestation, create_driver},
    chains::*,
    floor::send_signed_claim,
    harness::*,
};

/// Returns a sync whose first peer has answered by `carrier`, and the full attempt at the claim of its second one.
fn start_window(carrier: Carrier, has_signing_key: bool) -> (Driver, RequestId) {
    let silent = Peer { has_signing_key, ..Peer::without_claim(PeerState::Awaited) };
    let mut driver = Driver::with_policy(Policy::default(), [Peer::new(&build_honest(TIP_HEIGHT)), silent]);
    answer_control(&mut driver, carrier, 0, 0);
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    (driver, id)
}

fn advance_to(driver: &mut Driver, time: u64) {
    let timeouts = driver.verifier.timeouts_mut();
    advance_silently(timeouts, time - timeouts.clock().now().as_millis() as u64);
}

/// Sends a control request at `send_time`, and answers it at `answer_time`. Returns the restarted requests.
fn answer_control(driver: &mut Driver, carrier: Carrier, send_time: u64, answer_time: u64) -> Vec<RequestId> {
    advance_to(driver, send_time);
    let stamp = driver.verifier.timeouts_mut().stamp_transmission();
    advance_to(driver, answer_time);
    driver.verifier.timeouts_mut().record_control(to_endpoint(0), carrier, stamp)
}

fn answer_controls(driver: &mut Driver, carrier: Carrier, times: &[u64]) {
    times.iter().for_each(|time| assert_eq!(answer_control(driver, carrier, *time, *time), [], "at {time}"));
}

fn expire_requests(driver: &mut Driver, time: u64) {
    for time in [time, time + READ_DELAY_MS] {
        advance_to(driver, time);
        driver.verifier.expire_requests();
    }
}

fn is_closed_at(driver: &mut Driver, time: u64) -> bool {
    expire_requests(driver, time);
    driver.evidence().peers()[1].windows == [Window::Closed]
}

fn find_control_times(driver: &Driver) -> [Option<u128>; 2] {
    let list_controls = |carrier| driver.verifier.timeouts().list_due_controls(carrier);
    [Datagram, Stream]
        .map(|carrier| list_controls(carrier).map(|control| control.get_send_time().as_millis()).min())
}

fn estimate_expiry(driver: &Driver, id: RequestId) -> Option<u128> {
    Some(driver.verifier.timeouts().estimate_expiry(id)?.as_millis())
}

#[test]
fn a_window_closes_only_after_a_control_request_from_its_last_round_trip() {
    for (times, expected) in
        [(&[][..], false), (&[600, 1800, 3000, 3939], false), (&[600, 1800, 3000, 3940], true)]
    {
        let (mut driver, _) = start_window(Datagram, true);
        answer_controls(&mut driver, Datagram, times);
        assert_eq!(driver.verifier.find_next_expiry(), Some(to_duration(4000)));
        assert_eq!(is_closed_at(&mut driver, 4000), expected, "{times:?}");
        assert_eq!(driver.verifier.find_next_expiry(), None);
    }
}

#[test]
fn each_control_request_is_due_as_late_as_the_window_allows() {
    let (mut driver, _) = start_window(Datagram, true);
    for time in [615, 1845, 3075, 3940] {
        assert_eq!(find_control_times(&driver), [Some(time.into()), None]);
        answer_controls(&mut driver, Datagram, &[time]);
    }
    assert_eq!(find_control_times(&driver), [None; 2]);
}

#[test]
fn the_first_control_request_follows_a_late_attempt_at_once_but_not_a_recent_request() {
    for (round_trip, attempt_time, expected) in [(10, 1000, 1000), (10, 0, 615), (400, 0, 1350)] {
        let peers = [Peer::new(&build_honest(TIP_HEIGHT)), Peer::without_claim(PeerState::Awaited)];
        let mut driver = Driver::new(peers);
        *driver.verifier.timeouts_mut() = Timeouts::with_controls(2, to_duration(4000));
        driver.verifier.timeouts_mut().record_round_trip(to_duration(round_trip));
        driver.verifier.expire_requests();
        let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
        driver.verifier.timeouts_mut().record_datagram(id);
        assert_eq!(find_control_times(&driver), [None; 2]);
        advance_to(&mut driver, attempt_time);
        send_full_attempt(driver.verifier.timeouts_mut(), id);
        assert_eq!(find_control_times(&driver), [None, Some(expected)]);
    }
}

#[test]
fn a_window_counts_from_one_round_trip_before_the_first_answer_to_a_later_request() {
    let (mut driver, id) = start_window(Datagram, true);
    answer_control(&mut driver, Datagram, 0, 2060);
    assert_eq!(estimate_expiry(&driver, id), Some(5400));
    answer_control(&mut driver, Datagram, 2060, 2060);
    assert_eq!(estimate_expiry(&driver, id), None);
}

#[test]
fn an_answer_to_an_earlier_transmission_or_of_an_entry_is_no_control() {
    let (mut driver, _) = start_window(Datagram, true);
    let earlier_stamp = driver.verifier.timeouts_mut().stamp_transmission();
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    let timeouts = driver.verifier.timeouts_mut();
    send_full_attempt(timeouts, id);
    let later_stamp = timeouts.stamp_transmission();
    advance_silently(timeouts, 1060);
    for (peer, stamp, expected) in [(0, earlier_stamp, 4000), (2, later_stamp, 4000), (1, later_stamp, 4400)]
    {
        timeouts.record_control(to_endpoint(peer), Datagram, stamp);
        assert_eq!(timeouts.estimate_expiry(id), Some(to_duration(expected)), "peer {peer}");
    }
}

#[test]
fn a_control_request_from_before_the_retry_after_a_local_failure_does_not_count() {
    for (time, expected) in [(1249, 1250), (1250, 2480)] {
        let (mut driver, id) = start_window(Datagram, true);
        advance_to(&mut driver, 1000);
        driver.verifier.timeouts_mut().record_failure(id, ConnectionFailure::Local, 0);
        answer_controls(&mut driver, Datagram, &[time]);
        assert_eq!(find_control_times(&driver), [Some(expected), None]);
    }
}

#[test]
fn no_control_request_is_due_for_an_abandoned_attempt() {
    let (mut driver, id) = start_window(Datagram, true);
    driver.verifier.timeouts_mut().record_failure(id, ConnectionFailure::Unreachable, 0);
    for (time, expected) in [(500, Some(615)), (501, None)] {
        advance_to(&mut driver, time);
        assert_eq!(find_control_times(&driver), [expected, None]);
    }
}

#[test]
fn an_outage_restarts_the_whole_window_and_requires_another_datagram() {
    let (mut driver, id) = start_window(Datagram, true);
    answer_controls(&mut driver, Datagram, &[0, 1720]);
    assert!(!driver.verifier.timeouts().has_unconfirmed_link());
    assert_eq!(answer_control(&mut driver, Datagram, 3441, 3441), [id]);
    answer_controls(&mut driver, Datagram, &[3441]);
    assert!(driver.verifier.timeouts().has_unconfirmed_link());
    assert_eq!(estimate_expiry(&driver, id), None);
    driver.verifier.timeouts_mut().record_datagram(id);
    assert_eq!(estimate_expiry(&driver, id), Some(7441));
}

#[test]
fn a_stalled_link_extends_a_window_and_replaces_it_if_the_control_came_on_a_connection() {
    for (carrier, answer_time, is_restarted, expected) in [
        (Datagram, 1720, false, 4000),
        (Datagram, 1721, false, 5061),
        (Stream, 1720, false, 4000),
        (Stream, 1721, true, 5721),
    ] {
        let (mut driver, id) = start_window(Datagram, carrier == Datagram);
        driver.verifier.timeouts_mut().record_connect(id);
        answer_controls(&mut driver, carrier, &[0]);
        assert_eq!(answer_control(&mut driver, carrier, 1000, answer_time) == [id], is_restarted);
        assert_eq!(estimate_expiry(&driver, id), Some(expected), "{carrier:?} at {answer_time}");
    }
}

#[test]
fn before_a_connect_a_queue_extends_a_window_by_its_time_beyond_the_longest_gap() {
    let (mut driver, id) = start_window(Datagram, true);
    answer_controls(&mut driver, Datagram, &[0]);
    assert_eq!(answer_control(&mut driver, Datagram, 1000, 3721), []);
    assert_eq!(estimate_expiry(&driver, id), Some(5341));
}

#[test]
fn only_answers_on_a_usable_carrier_of_the_request_close_its_window() {
    for (first_carrier, has_signing_key, carrier, expected) in [
        (Datagram, false, Datagram, false),
        (Datagram, false, Stream, true),
        (Stream, true, Stream, true),
        (Stream, true, Datagram, true),
    ] {
        let (mut driver, _) = start_window(first_carrier, has_signing_key);
        answer_controls(&mut driver, carrier, &[0, 1000, 2000, 3000, 4000]);
        assert_eq!(
            is_closed_at(&mut driver, 4000),
            expected,
            "{first_carrier:?}, {has_signing_key}, {carrier:?}"
        );
    }
}

#[test]
fn connections_replace_datagrams_only_after_an_outage_of_those() {
    let (mut driver, id) = start_window(Datagram, true);
    answer_controls(&mut driver, Stream, &[0, 1720]);
    assert_eq!(answer_control(&mut driver, Stream, 1721, 1721), [id]);
    driver.verifier.timeouts_mut().record_datagram(id);
    assert_eq!(find_control_times(&driver), [None, Some(2336)]);
}

#[test]
fn the_link_is_unconfirmed_once_a_control_request_has_been_due_for_a_window() {
    for carrier in [Datagram, Stream] {
        let (mut driver, _) = start_window(carrier, true);
        for (time, expected) in [(4615, false), (4616, true)] {
            advance_to(&mut driver, time);
            assert_eq!(driver.verifier.timeouts().has_unconfirmed_link(), expected);
        }
    }
}

#[test]
fn a_round_needs_control_requests_throughout_only_if_its_stall_permits_an_adoption() {
    for (policy, times) in
        [(Policy::default(), &[4940][..]), (build_quorum_policy(), &[750, 1980, 3210, 4440, 4940])]
    {
        let honest = build_honest(TIP_HEIGHT);
        let mut driver = Driver::with_policy(policy, [Peer::new(&honest)]);
        let id = driver.open_any_round(to_endpoint(0), &honest);
        send_full_attempt(driver.verifier.timeouts_mut(), id);
        for time in times {
            assert_eq!(find_control_times(&driver), [None, Some((*time).into())]);
            answer_controls(&mut driver, Stream, &[*time]);
        }
        expire_requests(&mut driver, 5000);
        assert_ne!(driver.evidence().claims()[0].state, ClaimState::Standing);
        answer_controls(&mut driver, Stream, &[20_000]);
    }
}

#[test]
fn without_an_unrefuted_answer_a_window_closes_unconfirmed_and_reopens_at_the_next_answer() {
    let honest = build_honest(TIP_HEIGHT);
    let awaited = Peer::without_claim(PeerState::Awaited);
    let mut driver = Driver::new([Peer::new(&honest), awaited.clone(), awaited]);
    driver.refute_peer(0);
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    assert_eq!(find_control_times(&driver), [None; 2]);
    assert!(is_closed_at(&mut driver, 4000) && driver.verifier.has_answer());
    driver.add_claim(2, &honest);
    assert!(!is_closed_at(&mut driver, 9000));
}

#[test]
fn a_claim_in_the_answer_to_a_query_ends_the_timeouts_without_controls() {
    let mut driver = Driver::new([PeerState::Awaited; 2].map(Peer::without_claim));
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    assert!(!driver.verifier.has_answer());
    let response = Response::Claim(Peer::new(&build_honest(TIP_HEIGHT)).claim);
    driver.verifier.add_query_response(superblock_verifier::Endpoint { peer: 0, replica: 0 }, &response);
    assert!(!is_closed_at(&mut driver, 4000));
}

#[test]
fn the_floor_replaces_a_window_only_while_no_peer_has_answered_directly() {
    let honest = Peer::new(&build_honest(TIP_HEIGHT));
    for (is_attested, has_claim, kind, expected) in [
        (true, true, ClaimKind::First, true),
        (false, true, ClaimKind::First, false),
        (true, false, ClaimKind::First, false),
        (true, true, ClaimKind::Refresh, false),
    ] {
        let mut driver = create_driver(vec![honest.clone(); 2], 3);
        (0..2).for_each(|_| _ = driver.verifier.draw_peer());
        add_attestations(&mut driver, 0..if is_attested { 3 } else { 1 }, &build_attestation(&honest));
        if has_claim {
            send_signed_claim(&mut driver, to_endpoint(0), ClaimKind::First, &honest);
        }
        let id = driver.verifier.open_claim_request(to_endpoint(1), kind);
        send_full_attempt(driver.verifier.timeouts_mut(), id);
        for (time, expected) in [(3999, false), (4000, expected), (4001, expected)] {
            advance_to(&mut driver, time);
            driver.verifier.expire_requests();
            assert_eq!(driver.evidence().lacks_address(to_endpoint(1)), expected, "at {time}");
        }
        answer_control(&mut driver, Stream, 4001, 4001);
        driver.verifier.expire_requests();
        assert!(!driver.evidence().lacks_address(to_endpoint(1)));
    }
}

#[test]
fn a_control_request_has_a_fresh_nonce_and_changes_no_other() {
    let nonces = [0, 2].map(|control_count| {
        let (mut driver, _) = start_window(Datagram, true);
        let mut ids =
            Vec::from_iter((0..control_count).map(|_| driver.verifier.open_control_request(to_endpoint(0))));
        ids.push(driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh));
        Vec::from_iter(ids.into_iter().map(|id| driver.verifier.get_nonce(id)))
    });
    assert_eq!(nonces[0][0], nonces[1][2]);
    assert_eq!(std::collections::BTreeSet::from_iter(&nonces[1]).len(), 3);
}

#[test]
fn only_a_timeout_that_permits_no_adoption_can_do_without_control_requests() {
    let (mut driver, _) = start_window(Datagram, true);
    let id = driver.open_any_round(to_endpoint(0), &build_honest(TIP_HEIGHT));
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    driver.verifier.timeouts_mut().waive_controls();
    assert!(!is_closed_at(&mut driver, 5000));
    assert_ne!(driver.evidence().claims()[0].state, ClaimState::Standing);
}

#[test]
fn a_full_attempt_ends_500_ms_after_its_time_and_its_window_still_closes_with_a_late_answer() {
    let (mut driver, id) = start_window(Datagram, true);
    answer_controls(&mut driver, Datagram, &[0, 1500, 3000]);
    for (time, expected) in [(4499, false), (4500, true)] {
        advance_to(&mut driver, time);
        driver.verifier.expire_requests();
        assert_eq!(driver.verifier.timeouts().has_expired(id), expected);
    }
    let stamp = driver.verifier.timeouts_mut().stamp_transmission();
    driver.verifier.timeouts_mut().record_failure(id, ConnectionFailure::Reset, 0);
    advance_to(&mut driver, 4700);
    assert_eq!(driver.verifier.timeouts_mut().record_control(to_endpoint(0), Datagram, stamp), []);
    advance_to(&mut driver, 6000);
    driver.verifier.timeouts_mut().record_attempt(id);
    assert!(is_closed_at(&mut driver, 6000));
}

#[test]
fn an_ended_attempt_continues_if_it_may_have_left_the_uplink_late() {
    let (mut driver, id) = start_window(Datagram, true);
    let stamp = driver.verifier.timeouts_mut().stamp_transmission();
    expire_requests(&mut driver, 4500);
    assert_eq!(driver.verifier.timeouts_mut().record_control(to_endpoint(0), Datagram, stamp), []);
    assert!(!driver.verifier.timeouts().has_expired(id));
    assert_eq!(estimate_expiry(&driver, id), Some(7860));
}

#[test]
fn a_control_request_by_its_deadline_continues_the_window() {
    for (time, is_restarted) in [(2320, false), (2321, true)] {
        let (mut driver, id) = start_window(Datagram, true);
        let summarize_control = |driver: &Driver| {
            let control = driver.verifier.timeouts().list_due_controls(Datagram).next().unwrap();
            let times = [control.due_time, control.periodic_time, control.deadline];
            (control.is_first, times.map(|time| time.as_millis()))
        };
        assert_eq!(summarize_control(&driver), (true, [615, 1230, 1720]));
        answer_controls(&mut driver, Datagram, &[600]);
        assert_eq!(summarize_control(&driver), (false, [3940, 1830, 2320]));
        assert_eq!(answer_control(&mut driver, Datagram, time, time) == [id], is_restarted);
    }
}

#[test]
fn the_floor_replaces_no_window_without_a_full_attempt() {
    let honest = Peer::new(&build_honest(TIP_HEIGHT));
    let mut driver = create_driver(vec![honest.clone(); 2], 3);
    (0..2).for_each(|_| _ = driver.verifier.draw_peer());
    add_attestations(&mut driver, 0..3, &build_attestation(&honest));
    send_signed_claim(&mut driver, to_endpoint(0), ClaimKind::First, &honest);
    let id = driver.verifier.open_claim_request(to_endpoint(1), ClaimKind::First);
    (0..3).for_each(|_| driver.verifier.timeouts_mut().record_datagram(id));
    expire_requests(&mut driver, 9000);
    assert!(!driver.evidence().lacks_address(to_endpoint(1)));
}
