//! The time that counts against a machine. All times are in milliseconds.

use std::time::Duration;

use superblock_verifier::{
    ConnectionFailure::{self, Corrupt, Reset, Unreachable},
    Endpoint, RequestId, TimeLimit, Timeouts,
};

use self::Event::*;
use crate::harness::*;

const CLAIM_LIMIT: TimeLimit =
    TimeLimit { window: Duration::from_millis(4000), attempt_duration: Duration::from_millis(3400) };

#[derive(Clone, Copy, Debug)]
enum Event {
    Wait(u64),
    /// Unrequested bytes occupy the link for this long.
    Flood(u64),
    Pause,
    Datagram,
    DatagramFailure,
    Attempt,
    FullAttempt,
    Connect,
    Failure(ConnectionFailure, u32),
    Answer,
    Cancel,
}

fn create_timeouts(round_trips: &[u64]) -> Timeouts {
    let mut timeouts = Timeouts::default();
    round_trips.iter().for_each(|round_trip| timeouts.record_round_trip(to_duration(*round_trip)));
    timeouts.clock_mut().record_read(1);
    timeouts
}

fn apply_events(timeouts: &mut Timeouts, id: RequestId, events: &[Event]) {
    for &event in events {
        match event {
            Wait(milliseconds) => advance_time(timeouts, milliseconds),
            Flood(milliseconds) => {
                advance_time(timeouts, milliseconds);
                // 400 kbit/s, with the headers of one packet.
                timeouts.clock_mut().record_read(50 * milliseconds as usize - 60);
                timeouts.clock_mut().mark_read_unrequested();
            }
            Pause => {
                let clock = timeouts.clock_mut();
                clock.advance_to(clock.elapsed() + to_duration(3000));
            }
            Datagram => timeouts.record_datagram(id),
            DatagramFailure => timeouts.record_datagram_failure(id),
            Attempt => timeouts.record_attempt(id),
            FullAttempt => send_full_attempt(timeouts, id),
            Connect => timeouts.record_connect(id),
            Failure(failure, wasted_byte_count) => timeouts.record_failure(id, failure, wasted_byte_count),
            Answer => timeouts.record_answer(id),
            Cancel => timeouts.cancel_request(id),
        }
    }
}

/// Opens a request to the first machine, to which UDP applies, and applies `events`.
fn run_request(timeouts: &mut Timeouts, events: &[Event]) -> RequestId {
    let id = timeouts.open_request(to_endpoint(0), CLAIM_LIMIT, true);
    apply_events(timeouts, id, events);
    id
}

/// Returns the time at which a request expires after `events`.
fn find_expiry(events: &[Event]) -> Option<u128> {
    let mut timeouts = create_timeouts(&[10]);
    run_request(&mut timeouts, events);
    timeouts.find_next_expiry().map(|time| time.as_millis())
}

#[test]
fn a_request_expires_only_with_three_datagrams_and_a_connection() {
    assert_eq!(find_expiry(&[Wait(9000)]), None);
    assert_eq!(find_expiry(&[Datagram, Datagram, Datagram, Wait(9000), Datagram]), None);
    assert_eq!(find_expiry(&[Datagram, Datagram, Attempt, Wait(9000), Attempt]), None);
    assert_eq!(find_expiry(&[FullAttempt, Datagram]), Some(4000));
}

#[test]
fn a_connection_is_a_full_attempt_where_udp_does_not_apply() {
    assert_eq!(find_expiry(&[DatagramFailure, Attempt]), Some(4000));
    let mut timeouts = create_timeouts(&[10]);
    let id = timeouts.open_request(to_endpoint(0), CLAIM_LIMIT, false);
    assert_eq!(timeouts.find_next_expiry(), None);
    timeouts.record_attempt(id);
    assert_eq!(timeouts.find_next_expiry(), Some(to_duration(4000)));
}

#[test]
fn the_window_starts_at_the_first_transmission_and_a_late_attempt_extends_it() {
    assert_eq!(find_expiry(&[Wait(1000), FullAttempt]), Some(5000));
    assert_eq!(find_expiry(&[Datagram, Wait(600), FullAttempt]), Some(4000));
    assert_eq!(find_expiry(&[Datagram, Datagram, Datagram, Wait(601), Attempt]), Some(4001));
    assert_eq!(find_expiry(&[Attempt, Datagram, Datagram, Wait(601), Datagram]), Some(4001));
}

#[test]
fn a_window_closes_only_if_its_last_connect_fails_after_at_least_3150_ms() {
    for (duration, expected) in [(3149, None), (3150, Some(4000))] {
        assert_eq!(
            find_expiry(&[Datagram, Wait(600), FullAttempt, Wait(duration), Failure(Unreachable, 0)]),
            expected
        );
    }
}

#[test]
fn each_request_expires_once_at_its_time_and_stays_open() {
    let mut timeouts = create_timeouts(&[10]);
    let ids = [(); 2].map(|()| run_request(&mut timeouts, &[FullAttempt, Wait(100)]));
    assert!(ids[0] < ids[1] && ids[1] < timeouts.next_id());
    advance_time(&mut timeouts, 3799);
    assert_eq!((timeouts.expire_requests(), timeouts.find_next_expiry()), (vec![], Some(to_duration(4000))));
    advance_time(&mut timeouts, 1);
    assert_eq!(timeouts.expire_requests(), ids[..1]);
    assert_eq!(ids.map(|id| (timeouts.is_open(id), timeouts.has_expired(id))), [(true, true), (true, false)]);
    advance_time(&mut timeouts, 500);
    assert_eq!((timeouts.expire_requests(), timeouts.find_next_expiry()), (vec![ids[1]], None));
}

#[test]
fn a_closed_request_never_expires() {
    for event in [Answer, Cancel] {
        let mut timeouts = create_timeouts(&[10]);
        let id = run_request(
            &mut timeouts,
            &[FullAttempt, event, FullAttempt, Failure(Reset, 0), Wait(9000), Answer],
        );
        assert_eq!((timeouts.expire_requests(), timeouts.get_retry_time(id)), (vec![], Duration::MAX));
        assert!(!timeouts.is_open(id) && !timeouts.has_expired(id));
        assert_eq!(find_expiry(&[FullAttempt, event]), None);
    }
}

#[test]
fn the_retry_interval_depends_on_the_failure_and_is_at_most_half_a_timeout() {
    for (failure, wasted_byte_count, expected) in [
        (Unreachable, 0, 250),
        (Reset, 0, 100),
        (Reset, 32_768, 100),
        (Reset, 33_268, 200),
        (Reset, u32::MAX, 2000),
        (Corrupt, 0, 2000),
    ] {
        let mut timeouts = create_timeouts(&[10]);
        let id = run_request(&mut timeouts, &[FullAttempt, Wait(1000), Failure(failure, wasted_byte_count)]);
        assert_eq!(timeouts.get_retry_time(id), to_duration(1000 + expected));
    }
}

#[test]
fn a_retry_interval_of_at_most_250_ms_also_elapses_while_the_link_is_busy() {
    for (failure, flood_duration, expected_delay) in [
        (Failure(Reset, 0), 60, 40),
        (Failure(Reset, 0), 3000, 0),
        (Failure(Unreachable, 0), 60, 190),
        (Failure(Reset, 33_523), 60, 251),
        (Failure(Corrupt, 0), 60, 2000),
    ] {
        let mut timeouts = create_timeouts(&[10]);
        let events = [FullAttempt, Flood(500), Wait(1000), failure, Flood(flood_duration)];
        let id = run_request(&mut timeouts, &events);
        let delay = timeouts.get_retry_time(id).saturating_sub(timeouts.clock().now());
        assert_eq!(delay, to_duration(expected_delay), "{events:?}");
        timeouts.record_attempt(id);
        assert_eq!(timeouts.get_retry_time(id), Duration::MAX);
    }
}

#[test]
fn wasted_bytes_accumulate_for_each_machine() {
    let mut timeouts = create_timeouts(&[10]);
    let ids = [32_768, 500]
        .map(|byte_count| run_request(&mut timeouts, &[FullAttempt, Failure(Reset, byte_count)]));
    assert_eq!(ids.map(|id| timeouts.get_retry_time(id)), [100, 200].map(to_duration));
    assert_eq!(
        [0, 1].map(|replica| timeouts.get_wasted_byte_count(Endpoint { peer: 0, replica })),
        [33_268, 0]
    );
}

#[test]
fn after_a_failure_only_the_retry_interval_counts() {
    let reset = Failure(Reset, 0);
    assert_eq!(find_expiry(&[FullAttempt, Wait(3899), reset]), None);
    assert_eq!(find_expiry(&[FullAttempt, Wait(3899), reset, Wait(50), reset]), None);
    assert_eq!(find_expiry(&[FullAttempt, Wait(3900), reset]), Some(4000));
    assert_eq!(find_expiry(&[FullAttempt, Wait(1000), reset, Wait(2000), Attempt]), Some(3000 + 3400));
    let retry_after =
        |delay| find_expiry(&[Datagram, Wait(1000), FullAttempt, Wait(1000), reset, Wait(delay), Attempt]);
    assert_eq!([350, 351].map(retry_after), [Some(2350 + 3400 - 1100), Some(2351 + 3400)]);
}

#[test]
fn only_the_first_connect_restarts_the_timer() {
    assert_eq!(find_expiry(&[FullAttempt, Wait(1000), Connect, Wait(1000), Connect]), Some(4400));
}

#[test]
fn restarts_give_the_answers_of_one_machine_one_further_timeout_in_all() {
    let mut timeouts = create_timeouts(&[10]);
    // The answers exceed 3400 ms by 0, 2600 and 1400 ms.
    for (answer_delay, expected) in [(400, 6400), (3000, 6400), (1800, 4800), (0, 4000)] {
        let start_time = timeouts.clock().now();
        let id = run_request(&mut timeouts, &[FullAttempt, Wait(3000), Connect]);
        assert_eq!(timeouts.find_next_expiry(), Some(start_time + to_duration(expected)));
        apply_events(&mut timeouts, id, &[Wait(answer_delay), Answer]);
    }
    let id = timeouts.open_request(Endpoint { peer: 0, replica: 1 }, CLAIM_LIMIT, true);
    apply_events(&mut timeouts, id, &[FullAttempt, Wait(3000), Connect]);
    assert_eq!(timeouts.find_next_expiry(), Some(timeouts.clock().now() + to_duration(3400)));
}

#[test]
fn timeouts_grow_with_the_lowest_round_trip_above_500_ms_and_are_doubled_without_one() {
    for (round_trips, expected) in [(&[][..], 8000), (&[500], 4000), (&[2000, 750, 3000], 6000)] {
        let mut timeouts = create_timeouts(round_trips);
        run_request(&mut timeouts, &[FullAttempt]);
        assert_eq!(timeouts.find_next_expiry(), Some(to_duration(expected)));
        assert_eq!(timeouts.round_trip(), round_trips.iter().copied().min().map(to_duration));
    }
}

#[test]
fn an_unlimited_request_never_expires() {
    let mut timeouts = create_timeouts(&[]);
    let id = timeouts.open_request(
        to_endpoint(0),
        TimeLimit { window: Duration::MAX, attempt_duration: Duration::MAX },
        true,
    );
    apply_events(&mut timeouts, id, &[Wait(1), FullAttempt, Connect, Failure(Corrupt, 0)]);
    assert_eq!(timeouts.find_next_expiry(), None);
}

#[test]
fn the_time_that_a_pause_takes_back_does_not_count_twice() {
    assert_eq!(
        find_expiry(&[Datagram, Wait(1000), FullAttempt, Wait(1000), Datagram, Pause, Datagram]),
        Some(4400)
    );
}

#[test]
fn an_answer_within_200_ms_or_two_round_trips_refunds_at_most_that_much_of_a_flood() {
    for (round_trip, answer_delay, expected) in [(10, 200, 200), (10, 201, 0), (300, 600, 600), (300, 601, 0)]
    {
        let mut timeouts = create_timeouts(&[round_trip]);
        run_request(&mut timeouts, &[Flood(1000)]);
        run_request(&mut timeouts, &[Datagram, Flood(answer_delay), Answer]);
        assert_eq!(timeouts.clock().now(), to_duration(expected));
    }
}

#[test]
fn a_flood_from_before_a_full_attempt_is_not_refunded_into_it() {
    for (uses_datagrams, events, expected) in [
        (true, &[Wait(1), Flood(50), FullAttempt][..], 0),
        (true, &[Attempt, Datagram, Datagram, Flood(50), Datagram], 0),
        (false, &[Flood(50), Attempt], 0),
        (false, &[Attempt, Failure(Reset, 0), Wait(101), Flood(50), Attempt], 0),
        (false, &[Attempt, Failure(Reset, 0), Wait(100), Flood(50), Attempt], 50),
        (true, &[Flood(50), Attempt, Datagram], 50),
    ] {
        let mut timeouts = create_timeouts(&[10]);
        let id = timeouts.open_request(to_endpoint(0), CLAIM_LIMIT, uses_datagrams);
        apply_events(&mut timeouts, id, events);
        assert_eq!(timeouts.clock().refundable_duration(), to_duration(expected), "{events:?}");
    }
}

#[test]
fn a_flood_from_before_a_restart_is_not_refunded_into_the_restarted_timer() {
    let mut timeouts = create_timeouts(&[500]);
    let id = timeouts.open_request(to_endpoint(0), CLAIM_LIMIT, false);
    apply_events(&mut timeouts, id, &[Attempt, Wait(1000), Flood(1000), Connect]);
    run_request(&mut timeouts, &[Datagram, Answer]);
    advance_time(&mut timeouts, 2400);
    assert_eq!(timeouts.expire_requests(), [], "2,400 of 3,400 ms have passed since the connect");
}

#[test]
fn a_late_retry_restarts_the_timer_although_the_link_was_busy() {
    for (flood_duration, expected) in [(350, 4000), (351, 5400)] {
        let mut timeouts = create_timeouts(&[100]);
        run_request(
            &mut timeouts,
            &[FullAttempt, Wait(2000), Failure(Reset, 0), Flood(flood_duration), Attempt],
        );
        assert_eq!(timeouts.find_next_expiry(), Some(to_duration(expected)), "{flood_duration}");
    }
}

#[test]
fn a_request_gets_its_whole_time_after_the_lookup_of_its_machine() {
    let mut timeouts = create_timeouts(&[10]);
    let id = timeouts.open_request(to_endpoint(0), CLAIM_LIMIT, false);
    timeouts.record_attempt(id);
    for (is_pending, delay, expected) in
        [(true, 0, None), (true, 60_000, None), (false, 0, Some(64_000)), (false, 1000, Some(64_000))]
    {
        advance_time(&mut timeouts, delay);
        timeouts.record_lookup(to_endpoint(0), is_pending);
        assert_eq!(timeouts.find_next_expiry(), expected.map(to_duration));
    }
}

#[test]
fn the_end_of_a_lookup_restarts_no_request_to_another_machine() {
    let mut timeouts = create_timeouts(&[10]);
    let id = timeouts.open_request(to_endpoint(1), CLAIM_LIMIT, false);
    timeouts.record_attempt(id);
    timeouts.record_lookup(to_endpoint(0), true);
    advance_time(&mut timeouts, 3000);
    timeouts.record_lookup(to_endpoint(0), false);
    assert_eq!(timeouts.find_next_expiry(), Some(to_duration(4000)));
}

#[test]
fn a_retry_is_due_on_time_although_a_read_has_set_the_link_time_back() {
    let mut timeouts = create_timeouts(&[100]);
    let id = run_request(&mut timeouts, &[Wait(1000), FullAttempt]);
    timeouts.clock_mut().record_read(25_000);
    apply_events(&mut timeouts, id, &[Failure(Reset, 0)]);
    assert_eq!(timeouts.get_retry_time(id), timeouts.clock().now() + to_duration(100));
}

#[test]
fn an_unsent_datagram_delays_no_request_to_which_udp_does_not_apply() {
    let (mut timeouts, endpoint) = (Timeouts::default(), Endpoint { peer: 0, replica: 0 });
    let limit = TimeLimit { window: to_duration(100), attempt_duration: to_duration(100) };
    let ids =
        [false, true, true].map(|uses_datagrams| timeouts.open_request(endpoint, limit, uses_datagrams));
    ids.iter().for_each(|id| timeouts.record_attempt(*id));
    timeouts.record_datagram_failure(ids[1]);
    (0..3).for_each(|_| timeouts.record_datagram(ids[2]));
    timeouts.record_unsent_datagram(endpoint);
    timeouts.clock_mut().set_timer(to_duration(400));
    timeouts.clock_mut().advance_to(to_duration(400));
    assert_eq!(timeouts.expire_requests(), ids[..2]);
}

#[test]
fn a_refused_connect_has_an_estimated_expiry_before_it_has_a_certain_one() {
    let mut timeouts = create_timeouts(&[10]);
    let id = run_request(&mut timeouts, &[FullAttempt, Failure(Unreachable, 0)]);
    assert_eq!((timeouts.estimate_expiry(id), timeouts.find_next_expiry()), (Some(to_duration(4000)), None));
    timeouts.cancel_request(id);
    assert_eq!(timeouts.estimate_expiry(id), None);
}

#[test]
fn an_extension_delays_the_expiry() {
    let mut timeouts = create_timeouts(&[10]);
    let id = run_request(&mut timeouts, &[FullAttempt]);
    timeouts.set_extension(id, to_duration(1500));
    assert_eq!(timeouts.find_next_expiry(), Some(to_duration(5500)));
}

#[test]
fn a_restarted_request_gets_its_whole_window() {
    let mut timeouts = create_timeouts(&[10]);
    let id = run_request(&mut timeouts, &[FullAttempt, Wait(3000)]);
    timeouts.restart_request(id);
    assert_eq!(timeouts.find_next_expiry(), Some(to_duration(7000)));
}

#[test]
fn an_unsent_request_restarts_its_timer() {
    let mut timeouts = create_timeouts(&[10]);
    let id = run_request(&mut timeouts, &[FullAttempt, Wait(3000)]);
    timeouts.record_unsent_request(id);
    assert_eq!(timeouts.find_next_expiry(), Some(to_duration(6400)));
}
