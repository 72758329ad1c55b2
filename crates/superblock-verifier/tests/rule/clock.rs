//! Link time, which excludes pauses of the process and the time of received bytes.

use std::time::Duration;

use superblock_verifier::{LinkClock, Timeouts};

use crate::harness::*;

/// Returns timeouts whose process has run for `milliseconds`.
fn start_clock(milliseconds: u64) -> Timeouts {
    let mut timeouts = Timeouts::default();
    advance_time(&mut timeouts, milliseconds);
    timeouts
}

/// Reads `byte_count` bytes after a further `milliseconds`.
fn read_bytes(timeouts: &mut Timeouts, milliseconds: u64, byte_count: usize) -> &mut LinkClock {
    advance_time(timeouts, milliseconds);
    timeouts.clock_mut().record_read(byte_count);
    timeouts.clock_mut()
}

#[test]
fn a_skipped_time_is_no_link_time() {
    let mut timeouts = start_clock(1000);
    let clock = timeouts.clock_mut();
    clock.skip_to(to_duration(60_000));
    assert_eq!((clock.elapsed(), clock.now()), (to_duration(60_000), to_duration(1000)));
}

#[test]
fn an_interruption_counts_as_a_suspension() {
    let mut timeouts = start_clock(1000);
    assert!(!timeouts.clock().is_suspended());
    timeouts.clock_mut().record_interruption();
    assert!(timeouts.clock().is_suspended());
}

#[test]
fn the_driver_wakes_for_the_timer_or_after_500_ms() {
    let mut timeouts = start_clock(1000);
    let clock = timeouts.clock_mut();
    clock.advance_to(to_duration(3000));
    for (link_time, expected) in [(0, 3000), (1200, 3300), (9000, 3500)] {
        clock.set_timer(to_duration(link_time));
        assert_eq!(clock.wake_time(), to_duration(expected));
    }
}

#[test]
fn the_drivers_time_never_decreases() {
    let mut timeouts = start_clock(1000);
    timeouts.clock_mut().advance_to(to_duration(400));
    assert_eq!([timeouts.clock().elapsed(), timeouts.clock().now()], [to_duration(1000); 2]);
}

#[test]
fn an_input_over_100_ms_late_excludes_the_time_since_the_last_one_and_100_ms_more() {
    for (start_time, elapsed, run_time, link_time) in
        [(1000, 1600, 1600, 1600), (1000, 1601, 1000, 900), (50, 2000, 50, 0)]
    {
        let mut timeouts = start_clock(start_time);
        let clock = timeouts.clock_mut();
        clock.set_timer(Duration::MAX);
        clock.advance_to(to_duration(elapsed));
        assert_eq!(
            [clock.elapsed(), clock.run_time(), clock.now()],
            [elapsed, run_time, link_time].map(to_duration)
        );
    }
}

#[test]
fn frequent_inputs_are_no_pause_even_after_the_wake_time() {
    let mut clock = LinkClock::default();
    (1..=3).for_each(|step| clock.advance_to(to_duration(100 * step)));
    assert_eq!(clock.now(), to_duration(300));
}

#[test]
fn a_pause_above_5_s_is_a_permanent_suspension() {
    for (pause, expected) in [(5000, false), (5001, true)] {
        let mut clock = LinkClock::default();
        for elapsed in [pause, pause + 1, 2 * pause + 1] {
            clock.advance_to(to_duration(elapsed));
            assert_eq!(clock.is_suspended(), expected);
        }
    }
}

#[test]
fn each_read_but_the_first_stops_the_clock_for_its_transfer_time_since_the_last_read() {
    let mut timeouts = Timeouts::default();
    for (interval, byte_count, expected) in
        [(1000, 100, 1000), (1000, 940, 1400), (100, 940, 1400), (100, 0, 1464)]
    {
        assert_eq!(read_bytes(&mut timeouts, interval, byte_count).now(), to_duration(expected));
    }
}

#[test]
fn the_assumed_rate_is_the_best_mean_between_16_and_400_kbit_per_second() {
    let mut timeouts = Timeouts::default();
    for (interval, byte_count, expected) in
        [(1000, 0, 600), (0, 5000, 200), (0, 5000, 100), (9000, 1, 100), (0, usize::MAX, 20)]
    {
        assert_eq!(
            read_bytes(&mut timeouts, interval, byte_count).compute_transfer_time(1000),
            to_duration(expected)
        );
    }
}

#[test]
fn a_read_after_a_pause_excludes_no_time_from_before_it() {
    let mut timeouts = Timeouts::default();
    read_bytes(&mut timeouts, 1000, 1);
    advance_time(&mut timeouts, 1000);
    timeouts.clock_mut().advance_to(to_duration(4000));
    assert_eq!(read_bytes(&mut timeouts, 0, 1000).now(), to_duration(1900));
}

#[test]
fn only_the_last_read_becomes_refundable_and_only_once() {
    let mut timeouts = Timeouts::default();
    read_bytes(&mut timeouts, 1000, 1);
    read_bytes(&mut timeouts, 1000, 500);
    for expected in [60, 120] {
        let clock = read_bytes(&mut timeouts, 1000, 40);
        (0..2).for_each(|_| clock.mark_read_unrequested());
        assert_eq!(clock.refundable_duration(), to_duration(expected));
    }
}
