//! Clients that compete with the phones of a model for its first node.

use std::time::Duration;

use superblock_admission::{Decision, Gate, TICK_INTERVAL, Traffic};
use superblock_wire::datagram::{Cookie, CookieFields, CookieKey, CookieKind, RequestFlags};

use crate::model::{create_request, create_source};

/// The packets of each served request, with its replies.
pub const REQUEST_PACKETS: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Each hello has a new address, and its reply is never read.
    ForgeHellos,
    /// It uses each cookie at once, and each ticket when that is due.
    HoardTickets,
    /// It repeats one ticket for ever.
    ReplayTicket,
    /// Like [`Self::HoardTickets`], and each request reports a loss.
    ReportLosses,
    /// Each request has the cookie of a new claim, and accepts no wait.
    UseOldRelease,
    /// Each call is a connection without a cookie, and none returns after a wait.
    UseConnections,
}

#[derive(Clone)]
pub struct Rival {
    behaviour: Behaviour,
    /// Calls a second.
    rate: f64,
    address_count: u32,
    call_count: u32,
    /// By due time: the address and the cookie.
    tickets: std::collections::BTreeMap<(Duration, u32), (u32, Cookie)>,
    pub served_count: usize,
}

impl Rival {
    pub fn new(behaviour: Behaviour, rate: f64, address_count: u32) -> Self {
        Self { behaviour, rate, address_count, call_count: 0, tickets: Default::default(), served_count: 0 }
    }

    fn send_request(&mut self, gate: &mut Gate, now: Duration, number: u32, cookie: Cookie) {
        let (address, source) = create_source(number);
        let flags = RequestFlags {
            accepts_wait: self.behaviour != Behaviour::UseOldRelease,
            follows_loss: self.behaviour == Behaviour::ReportLosses,
            accepts_overload_mark: true,
        };
        match gate.admit_datagram(now, address, source, &create_request(2, cookie), flags) {
            Decision::Serve => self.served_count += 1,
            Decision::Wait(ticket) if self.behaviour != Behaviour::ReplayTicket => {
                self.tickets.insert((now + ticket.get_wait(), self.call_count), (number, ticket.cookie));
            }
            _ => {}
        }
    }

    /// Makes the calls of one tick, and returns how many were served. The others cost the bottleneck nothing.
    pub fn make_calls(&mut self, gate: &mut Gate, now: Duration) -> usize {
        let first_count = self.served_count;
        while let Some(entry) = self.tickets.first_entry().filter(|entry| entry.key().0 <= now) {
            let (number, cookie) = entry.remove();
            self.send_request(gate, now, number, cookie);
        }
        for _ in 0..(self.rate * TICK_INTERVAL.as_secs_f64()) as u32 {
            self.call_count += 1;
            let number = (1 << 31) + self.call_count % self.address_count;
            let (address, source) = create_source(number);
            let create_cookie = |kind, time| {
                CookieKey([0; 16]).create_cookie(CookieFields { kind, time, serial: 0 }, address)
            };
            match self.behaviour {
                Behaviour::ForgeHellos => _ = gate.answer_hello(now, address, source, None),
                Behaviour::HoardTickets | Behaviour::ReportLosses => {
                    let ticket =
                        gate.answer_hello(now, address, source, None).expect("the hello has no limit");
                    self.tickets.insert((now + ticket.get_wait(), self.call_count), (number, ticket.cookie));
                }
                Behaviour::ReplayTicket => {
                    self.send_request(gate, now, number, create_cookie(CookieKind::Ticket, Duration::ZERO))
                }
                Behaviour::UseOldRelease => {
                    self.send_request(gate, now, number, create_cookie(CookieKind::Claim, now))
                }
                Behaviour::UseConnections => {
                    self.served_count +=
                        usize::from(gate.admit_connection(now, address, source, None).wait_ms == 0);
                }
            }
        }
        (first_count..self.served_count).for_each(|_| gate.record_traffic(Traffic::Query, REQUEST_PACKETS));
        self.served_count - first_count
    }
}
