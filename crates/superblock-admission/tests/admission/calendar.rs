//! What the calendar books and forgets. The tickets of forgotten bookings stay valid, so their time would be booked twice.

use std::time::Duration;

use superblock_admission::{Gate, GateStatus, TICK_INTERVAL, Traffic};
use superblock_wire::datagram::{CookieKey, RequestFlags};

use crate::model::{create_request, create_source};

/// A gate whose wallets prove their addresses if asked, and never use a longer ticket.
struct Node {
    gate: Gate,
    now: Duration,
    source_count: u32,
}

/// What a node observes in each update.
#[derive(Clone, Copy)]
struct Load {
    hello_count: u32,
    is_referred: bool,
    other_packet_count: usize,
    cpu_usage: f64,
    delay: Duration,
}

const IDLE: Load =
    Load { hello_count: 0, is_referred: false, other_packet_count: 1, cpu_usage: 0.0, delay: Duration::ZERO };
const SURGE: Load = Load { hello_count: 100, other_packet_count: 50, cpu_usage: 0.9, ..IDLE };

impl Node {
    /// Returns a node after a surge of `seconds`, and its longest wait.
    fn create_after_surge(seconds: u32) -> (Self, Duration) {
        let mut node = Self { gate: Gate::new(CookieKey([0; 16])), now: Duration::ZERO, source_count: 0 };
        node.apply_load(1, IDLE);
        let wait = node.apply_load(seconds, SURGE).0.wait;
        assert!(wait > Duration::from_secs(30), "{wait:?}");
        (node, wait)
    }

    /// Returns the last status, and the shortest wait of a hello that got a ticket.
    fn apply_load(&mut self, seconds: u32, load: Load) -> (GateStatus, Duration) {
        let (gate, mut status, mut shortest_wait) = (&mut self.gate, GateStatus::default(), Duration::MAX);
        for _ in 0..20 * seconds {
            for _ in 0..load.hello_count {
                self.source_count += 1;
                let (address, source) = create_source(self.source_count);
                let ticket = match load.is_referred {
                    true => gate.refer_hello(self.now, address, source),
                    false => gate.answer_hello(self.now, address, source, None),
                }
                .expect("the hello has no limit");
                gate.record_traffic(Traffic::Ungated, 2);
                if ticket.wait_ms > 1 {
                    shortest_wait = shortest_wait.min(ticket.get_wait());
                } else {
                    let flags = RequestFlags { accepts_wait: true, ..RequestFlags::default() };
                    gate.admit_datagram(self.now, address, source, &create_request(0, ticket.cookie), flags);
                }
            }
            self.now += TICK_INTERVAL;
            gate.record_traffic(Traffic::Other, load.other_packet_count);
            gate.sample_cpu_usage(self.now, || Some(load.cpu_usage));
            status = gate.update_rate(self.now, load.delay);
        }
        (status, shortest_wait)
    }
}

fn assert_unchanged_end(first_wait: Duration, seconds: u32, status: GateStatus) {
    let end_time = status.wait + Duration::from_secs(seconds.into());
    assert!(end_time.abs_diff(first_wait) < Duration::from_secs(1), "{first_wait:?}, then {status:?}");
}

#[test]
fn a_referred_hello_books_nothing_and_half_of_its_wait_exceeds_the_queue() {
    let (mut node, wait) = Node::create_after_surge(10);
    let (status, shortest_wait) = node.apply_load(2, Load { is_referred: true, ..SURGE });
    assert_unchanged_end(wait, 2, status);
    assert!(shortest_wait / 2 > status.wait + Duration::from_secs(2), "{shortest_wait:?}, {status:?}");
}

#[test]
fn unused_tickets_shorten_the_calendar_only_for_new_calls() {
    let (mut node, wait) = Node::create_after_surge(10);
    assert_unchanged_end(wait, 25, node.apply_load(25, IDLE).0);
    let status = node.apply_load(5, Load { cpu_usage: 0.5, ..SURGE }).0;
    assert!(status.wait < (wait - Duration::from_secs(30)) / 2, "{wait:?}, then {status:?}");
}

#[test]
fn an_idle_node_reports_no_wait_for_abandoned_tickets() {
    let (mut node, _) = Node::create_after_surge(10);
    let status = node.apply_load(18, IDLE).0;
    assert!(status.wait > Duration::from_secs(10) && status.hello_wait.is_zero(), "{status:?}");
}

#[test]
fn a_further_hello_gets_a_spare_token_once_no_new_call_waits() {
    let ((mut node, _), (address, source)) = (Node::create_after_surge(10), create_source(0));
    assert_eq!(node.gate.answer_hello(node.now, address, source, Some(1000)), None);
    node.apply_load(3, IDLE);
    assert_eq!(
        node.gate.answer_hello(node.now, address, source, Some(1000)).map(|ticket| ticket.wait_ms),
        Some(0)
    );
}

#[test]
fn a_node_that_becomes_faster_keeps_its_calendar() {
    let (mut node, wait) = Node::create_after_surge(10);
    assert_unchanged_end(
        wait,
        3,
        node.apply_load(3, Load { other_packet_count: 2000, cpu_usage: 0.5, ..IDLE }).0,
    );
}

#[test]
fn a_node_that_a_surge_starves_reports_a_long_wait_at_once() {
    let mut node = Node { gate: Gate::new(CookieKey([0; 16])), now: Duration::ZERO, source_count: 0 };
    node.apply_load(1, IDLE);
    let status = node.apply_load(1, Load { cpu_usage: 1.0, delay: Duration::from_secs(1), ..SURGE }).0;
    assert!(status.hello_wait > status.wait && status.hello_wait >= Duration::from_secs(30), "{status:?}");
}
