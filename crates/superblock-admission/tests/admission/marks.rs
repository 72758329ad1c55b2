//! The overload mark, with which wallets of 0.4.0 back off.

use std::time::Duration;

use superblock_admission::{Gate, TICK_INTERVAL};
use superblock_wire::datagram::{Cookie, CookieKey, RequestFlags};

use crate::model::{create_request, create_source};

const END_TIME: Duration = Duration::from_secs(30);
const MARK_DURATION: Duration = Duration::from_secs(16);
/// It sends nothing.
const OTHER_NUMBER: u32 = u32::MAX;

/// Calls `record` with the time and a running index, `request_rate` times each second.
fn run_gate(request_rate: u32, record: impl Fn(&mut Gate, Duration, u32)) -> Gate {
    let (mut gate, mut update_time) = (Gate::new(CookieKey([0; 16])), Duration::ZERO);
    for index in 0..END_TIME.as_secs() as u32 * request_rate {
        let now = Duration::from_secs(index.into()) / request_rate;
        if now >= update_time {
            gate.update_rate(now, Duration::ZERO);
            update_time = now + TICK_INTERVAL;
        }
        record(&mut gate, now, index);
    }
    gate
}

fn send_request(gate: &mut Gate, now: Duration, number: u32, cookie: Cookie, follows_loss: bool) {
    let (address, source) = create_source(number);
    let flags = RequestFlags { accepts_wait: true, follows_loss, accepts_overload_mark: true };
    gate.admit_datagram(now, address, source, &create_request(2, cookie), flags);
}

fn start_session(gate: &mut Gate, now: Duration, number: u32, follows_loss: bool) {
    let (address, source) = create_source(number);
    let ticket = gate.answer_hello(now, address, source, None).expect("the hello has no limit");
    send_request(gate, now, number, ticket.cookie, follows_loss);
}

fn has_mark(gate: &Gate, now: Duration, number: u32) -> bool {
    gate.has_overload_mark(
        now,
        create_source(number).1,
        RequestFlags { accepts_overload_mark: true, ..RequestFlags::default() },
    )
}

fn assert_marks_only_own_replies(source_count: u32) {
    let gate = run_gate(1000, |gate, now, index| {
        start_session(gate, now, index % source_count, true);
        gate.record_drop(now, create_source(index % source_count).1);
        assert!(!has_mark(gate, now, OTHER_NUMBER), "L3: {source_count} sources have set the mark for all");
    });
    assert!(has_mark(&gate, END_TIME, 0));
}

#[test]
fn a_surge_marks_only_the_claims_of_wallets_that_accept_waits() {
    let (mut gate, (address, source)) = (Gate::new(CookieKey([0; 16])), create_source(0));
    (0..10).for_each(|_| _ = gate.answer_hello(Duration::ZERO, address, source, None));
    let has_marks = [false, true].map(|accepts_wait| {
        let flags = RequestFlags { accepts_overload_mark: true, accepts_wait, follows_loss: false };
        gate.has_overload_mark(Duration::ZERO, create_source(OTHER_NUMBER).1, flags)
    });
    assert_eq!(has_marks, [false, true]);
}

#[test]
fn only_a_high_share_of_many_losses_or_drops_sets_the_mark_and_it_expires() {
    for (request_rate, loss_interval, expected) in
        [(1000, 20, false), (1, 1, false), (1000, 6, true), (50, 5, true)]
    {
        let reporting_gate = run_gate(request_rate, |gate, now, index| {
            start_session(gate, now, index, index % loss_interval == 0)
        });
        let dropping_gate = run_gate(request_rate, |gate, now, index| {
            start_session(gate, now, index, false);
            if index % loss_interval == 0 {
                gate.record_drop(now, create_source(index).1);
            }
        });
        for gate in [reporting_gate, dropping_gate] {
            assert_eq!(
                [MARK_DURATION / 2, MARK_DURATION].map(|age| has_mark(&gate, END_TIME + age, OTHER_NUMBER)),
                [expected, false],
                "request_rate {request_rate}, loss_interval {loss_interval}"
            );
        }
    }
}

#[test]
fn reports_from_forged_sources_set_no_mark() {
    let gate = run_gate(1000, |gate, now, index| {
        send_request(gate, now, index, Cookie::default(), true);
        gate.record_unproven_loss(now, create_source(index).1);
    });
    assert!(!has_mark(&gate, END_TIME, OTHER_NUMBER) && !gate.is_busy(END_TIME));
}

#[test]
fn reports_and_drops_of_eight_sources_mark_only_their_own_replies() {
    assert_marks_only_own_replies(8);
}

/// The test above is the ceiling.
#[test]
#[should_panic(expected = "L3: 9 sources have set the mark for all")]
fn reports_and_drops_of_nine_sources_mark_only_their_own_replies() {
    assert_marks_only_own_replies(9);
}
