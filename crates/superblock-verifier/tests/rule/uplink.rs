//! The exact delay of a window by the client's own queued packets. All times are in milliseconds.

use std::time::Duration;

use superblock_verifier::{ConnectionFailure, RequestId, TimeLimit, Timeouts};

use crate::harness::*;

/// The time of a SYN with its headers, 80 bytes, on the uplink of [`create_timeouts`].
const SYN_DURATION_MS: u128 = 20;

fn open_request(timeouts: &mut Timeouts) -> RequestId {
    let limit = TimeLimit { window: Duration::ZERO, attempt_duration: Duration::ZERO };
    timeouts.open_request(to_endpoint(0), limit, false)
}

/// Opens a request, and queues one packet that has `byte_count` bytes with its 60 bytes of headers.
fn send_packet(timeouts: &mut Timeouts, byte_count: usize) -> RequestId {
    let id = open_request(timeouts);
    timeouts.clock_mut().uplink_mut().record_send(id, byte_count - 60);
    id
}

/// Opens a request whose connect is followed by a packet of 400 bytes.
fn start_connect(timeouts: &mut Timeouts) -> RequestId {
    let id = open_request(timeouts);
    timeouts.clock_mut().uplink_mut().start_connect(id, 340);
    id
}

/// Returns timeouts at 250 ms whose empty uplink has shown 4 bytes a millisecond.
fn create_timeouts() -> Timeouts {
    let mut timeouts = Timeouts::default();
    let id = send_packet(&mut timeouts, 1000);
    advance_time(&mut timeouts, 250);
    timeouts.record_answer(id);
    timeouts
}

/// Like [`create_timeouts`], but so much later that no confirmed packet raises the rate.
fn create_fixed_rate_timeouts() -> Timeouts {
    let mut timeouts = create_timeouts();
    advance_time(&mut timeouts, 60_000);
    timeouts
}

/// Returns the delay of the window of a request that is sent now: the time of the queue, less 1 s.
fn measure_window_delay(timeouts: &mut Timeouts) -> u128 {
    let id = open_request(timeouts);
    timeouts.record_attempt(id);
    let delay = timeouts.find_next_expiry().unwrap() - timeouts.clock().now();
    timeouts.cancel_request(id);
    delay.as_millis()
}

#[test]
fn each_packet_leaves_the_queue_after_its_whole_transfer_time() {
    let mut timeouts = create_fixed_rate_timeouts();
    for byte_count in [4000, 2000, 8000] {
        send_packet(&mut timeouts, byte_count);
    }
    for (duration, expected_delay) in [(0, 2500), (999, 2500), (2, 1500), (498, 1500), (1, 1000), (2000, 0)] {
        advance_time(&mut timeouts, duration);
        assert_eq!(measure_window_delay(&mut timeouts), expected_delay, "after {duration} ms more");
    }
}

#[test]
fn an_answer_confirms_the_first_packet_of_its_request_and_all_earlier_packets() {
    let mut timeouts = create_fixed_rate_timeouts();
    let [_, id, cancelled_id] = [4000, 2000, 400].map(|byte_count| send_packet(&mut timeouts, byte_count));
    timeouts.clock_mut().uplink_mut().record_send(id, 7940);
    advance_time(&mut timeouts, 500);
    timeouts.cancel_request(cancelled_id);
    assert_eq!(measure_window_delay(&mut timeouts), 2600);
    timeouts.record_answer(id);
    // The 500 ms were spent on a confirmed packet, so the next one needs its whole 100 ms.
    for (duration, expected_delay) in [(0, 1100), (99, 1100), (1, 1000)] {
        advance_time(&mut timeouts, duration);
        assert_eq!(measure_window_delay(&mut timeouts), expected_delay, "after {duration} ms more");
    }
}

#[test]
fn the_rate_is_the_best_mean_of_all_confirmed_bytes_within_its_bounds() {
    let mut timeouts = create_timeouts();
    let ids = [1000, 500, 100_000, 100_000].map(|byte_count| send_packet(&mut timeouts, byte_count));
    for (id, expected_delay) in ids.into_iter().zip([24_062, 19_000, 1000]) {
        timeouts.record_answer(id);
        assert_eq!(measure_window_delay(&mut timeouts), expected_delay);
    }

    let mut timeouts = Timeouts::default();
    advance_time(&mut timeouts, 60_000);
    let [id, _] = [100, 10_000].map(|byte_count| send_packet(&mut timeouts, byte_count));
    timeouts.record_answer(id);
    assert_eq!(measure_window_delay(&mut timeouts), 5000);
}

#[test]
fn a_pending_connect_queues_each_repeated_syn_once_until_its_request_ends() {
    let mut timeouts = create_fixed_rate_timeouts();
    send_packet(&mut timeouts, 404_000);
    let id = start_connect(&mut timeouts);
    for (duration, syn_count) in [(0, 1), (299, 1), (1, 2), (1, 2), (999, 4), (4000, 12)] {
        advance_time(&mut timeouts, duration);
        assert_eq!(measure_window_delay(&mut timeouts), 100_000 + syn_count * SYN_DURATION_MS);
    }
    timeouts.cancel_request(id);
    advance_time(&mut timeouts, 10_000);
    assert_eq!(measure_window_delay(&mut timeouts), 100_000 + 12 * SYN_DURATION_MS);
}

#[test]
fn a_completed_connect_confirms_its_first_syn_and_queues_its_request() {
    let mut timeouts = create_fixed_rate_timeouts();
    send_packet(&mut timeouts, 4000);
    let id = start_connect(&mut timeouts);
    send_packet(&mut timeouts, 8000);
    timeouts.record_connect(id);
    assert_eq!(measure_window_delay(&mut timeouts), 1100);
}

#[test]
fn a_failure_ends_a_connect_and_only_a_refusal_removes_its_syns() {
    for (failure, syn_count) in
        [(ConnectionFailure::Unreachable, 2), (ConnectionFailure::Local, 2), (ConnectionFailure::Reset, 3)]
    {
        let mut timeouts = create_fixed_rate_timeouts();
        send_packet(&mut timeouts, 2000);
        let [id, other_ids @ ..] = [(); 3].map(|()| start_connect(&mut timeouts));
        timeouts.clock_mut().uplink_mut().record_send(id, 7940);
        advance_time(&mut timeouts, 100);
        // The refusal of a request without a pending connect removes nothing.
        for other_failure in [ConnectionFailure::Reset, ConnectionFailure::Unreachable] {
            other_ids.iter().for_each(|other_id| timeouts.record_failure(*other_id, other_failure, 0));
        }
        timeouts.record_failure(id, failure, 0);
        // The first packet keeps its 100 ms, and leaves now.
        advance_time(&mut timeouts, 400);
        assert_eq!(measure_window_delay(&mut timeouts), 1000 + syn_count * SYN_DURATION_MS, "{failure:?}");
    }
}
