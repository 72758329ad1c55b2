//! The real gate of a node, in front of the responders of a [`SimulatedPeer`](crate::SimulatedPeer).

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use superblock_admission::{BUSY_HELLO_RATE, Decision, Gate, GateStatus, SourceHash, TICK_INTERVAL, Traffic};
use superblock_testkit::adversary::Action;
use superblock_wire::{
    EntryStatus, Response, StreamHello, Ticket,
    datagram::{CookieKey, DatagramReply, DatagramRequest, RequestFlags, set_overload_mark},
    decode, encode,
};

use crate::honest_node::{CLIENT_ADDRESS, create_cookie_secret};

pub(super) struct Admission {
    gate: Gate,
    status: GateStatus,
    /// The real phones that one simulated phone stands for.
    scale: u32,
    update_time: Duration,
    /// The sum and the number of the times that admitted datagrams have waited since the last update.
    queue_delays: (Duration, u32),
}

/// Each phone is a source, although the cookies of all have one address.
fn hash_source(phone: usize) -> SourceHash {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(phone as u64)
}

impl Admission {
    pub fn new(restart_count: usize, scale: u32) -> Self {
        let gate = Gate::new(CookieKey(create_cookie_secret(restart_count)));
        Self {
            gate,
            status: GateStatus::default(),
            scale,
            update_time: Duration::ZERO,
            queue_delays: Default::default(),
        }
    }

    /// Updates the gate if that is due. `job_time` is the part of a delay that only the scale causes.
    pub fn update_rate(&mut self, now: Duration, timer_delay: Duration, job_time: Duration) {
        if now >= self.update_time {
            let (delay_sum, delay_count) = std::mem::take(&mut self.queue_delays);
            let delay = (timer_delay + delay_sum / delay_count.max(1)).saturating_sub(job_time);
            (self.status, self.update_time) = (self.gate.update_rate(now, delay), now + TICK_INTERVAL);
        }
    }

    /// Returns the wait of its load report, if it signs one.
    pub fn get_reported_wait(&self) -> Option<Duration> {
        Some(self.status.hello_wait).filter(|wait| !wait.is_zero())
    }

    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.queue_delays = (self.queue_delays.0 + delay, self.queue_delays.1 + 1);
    }

    pub fn record_traffic(&mut self, traffic: Traffic, packet_count: usize) {
        self.gate.record_traffic(traffic, packet_count);
    }

    pub fn record_unproven_loss(&mut self, now: Duration, phone: usize) {
        self.gate.record_unproven_loss(now, hash_source(phone));
    }

    pub fn record_drop(&mut self, now: Duration, phone: usize) {
        self.gate.record_drop(now, hash_source(phone));
    }

    pub fn admit_datagram(
        &mut self,
        now: Duration,
        phone: usize,
        request: &DatagramRequest,
        flags: RequestFlags,
    ) -> Decision {
        self.gate.admit_datagram(now, CLIENT_ADDRESS, hash_source(phone), request, flags)
    }

    pub fn admit_connection(&mut self, now: Duration, phone: usize, hello: StreamHello) -> Ticket {
        self.gate.admit_connection(now, CLIENT_ADDRESS, hash_source(phone), hello.cookie)
    }

    fn is_busy(&self) -> bool {
        self.status.is_busy || self.status.hello_rate * f64::from(self.scale) >= BUSY_HELLO_RATE
    }

    fn complete_status(&self, status: EntryStatus, ticket: Ticket) -> EntryStatus {
        EntryStatus { ticket, is_busy: self.is_busy(), ..status }
    }

    /// Gives the responder's replies to `request` the gate's ticket or overload mark, or removes them.
    pub fn complete_datagrams(
        &mut self,
        now: Duration,
        phone: usize,
        request: &DatagramRequest,
        actions: &mut Vec<Action>,
    ) {
        let first_reply = actions.iter().find_map(Action::get_message).and_then(DatagramReply::decode);
        match (request, first_reply) {
            (&DatagramRequest::Hello { wait_limit_ms, .. }, Some(DatagramReply::Hello { tag, status })) => {
                let Some(ticket) =
                    self.gate.answer_hello(now, CLIENT_ADDRESS, hash_source(phone), wait_limit_ms)
                else {
                    return actions.clear();
                };
                let is_attesting = status.is_attesting && ticket.wait_ms == 0;
                let status = EntryStatus { is_attesting, ..self.complete_status(status, ticket) };
                actions.truncate(1 + usize::from(is_attesting));
                actions[0] = Action::Send(DatagramReply::Hello { tag, status }.encode());
            }
            (DatagramRequest::Hello { .. }, _) => {}
            _ if self.is_busy() || self.gate.is_busy_for(now, hash_source(phone)) => {
                for action in actions {
                    if let Action::Send(reply) = action {
                        set_overload_mark(reply);
                    }
                }
            }
            _ => {}
        }
    }

    /// Gives the responses to a message with a hello the gate's `ticket`.
    pub fn complete_responses(&self, ticket: Ticket, actions: &mut Vec<Action>) {
        for action in actions.iter_mut() {
            if let Some(Ok(Response::Hello(status))) = action.get_message().map(decode) {
                let status = self.complete_status(status, ticket);
                *action = Action::Send(encode(&if ticket.wait_ms > 0 {
                    Response::Wait(status)
                } else {
                    Response::Hello(status)
                }));
            }
        }
        actions.extend((ticket.wait_ms > 0).then_some(Action::Close));
    }
}
