//! The decision for each hello, request and connection.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    net::SocketAddr,
    time::Duration,
};

use superblock_wire::{
    Ticket,
    datagram::{Cookie, CookieFields, CookieKey, CookieKind, DatagramRequest, MAXIMUM_WAIT, RequestFlags},
};

use crate::{
    SESSION_PACKETS,
    bucket::{Bucket, Class},
    busy::BusyDetector,
    calendar::{Calendar, Queue},
    controller::{Controller, Mean},
    forecast::{Forecast, Onset},
    marks::OverloadMarks,
    processor::BASELINE_SECONDS,
    tables::{Session, SessionTable, SourceTable, Usage, compute_age, convert_to_milliseconds},
};

/// The interval of [`Gate::update_rate`] while the node has clients.
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The packets of a connection up to its first response, with the key exchange as its equivalent in packets.
pub const CONNECTION_PACKETS: usize = 16;

/// A relay request and its reply, before any has been measured.
const RELAY_PACKETS: f64 = 3.0;
/// The packets of an admitted connection after [`CONNECTION_PACKETS`].
const STREAM_PACKETS: f64 = 12.0;
/// One admission buys this many packets, within [`SESSION_SECONDS`]. An audit of a deep fork takes several admissions.
const SESSION_PACKET_LIMIT: u16 = 400;
const SESSION_SECONDS: f64 = 30.0;
/// An admission pays for the mean audit of about this time and this many sessions, up to [`MAXIMUM_AUDIT_PACKETS`].
const COST_SECONDS: f64 = 1.0;
const COST_SESSION_COUNT: f64 = 16.0;
const MAXIMUM_AUDIT_PACKETS: f64 = 90.0;
/// The weight of a heavy source in that mean. It matters only where nearly all phones share a few addresses.
const HEAVY_COST_WEIGHT: f64 = 1.0 / 16.0;
/// The time after a deferral in which wallets of 0.4.0 keep to their share. A short queue is often empty.
const CONTENTION_SECONDS: f64 = 2.0;
/// A claimant's cookie books ahead of the calendar only while that wait is shorter than this.
const CLAIMANT_WAIT_SECONDS: f64 = 1.0;
/// The requests of one session that count towards the loss.
const LOSS_SAMPLE_LIMIT: u16 = 6;
/// The reports of a source with more usage count as those of a heavy one.
const PHONE_SESSION_COUNT: f64 = 2.0;
/// A ticket is accepted this much before its due time, which a cookie rounds.
const EARLY_TOLERANCE: Duration = Duration::from_millis(20);
/// With a shorter wait, a hello's sender books for itself at its first request.
const SHORT_WAIT_SECONDS: f64 = 0.25;
/// Otherwise one hello in this many gets no ticket, and books for all of them once its address is proven. That costs two packets, so
/// the second weight applies where [`RARE_SAMPLE_HELLO_RATE`] saturates the cores. The lowest bit of its serial number is the index.
const SAMPLE_WEIGHTS: [u16; 2] = [8, 32];
const RARE_SAMPLE_HELLO_RATE: f64 = 1000.0;
/// After any wait a wallet sends one request and not two, which halves the cost of deferring it.
const SAMPLE_WAIT: Duration = Duration::from_millis(1);
/// During a surge, the listener's backlog holds this many connections, and those that the node can serve in [`BACKLOG_SECONDS`].
const MINIMUM_BACKLOG_LENGTH: u32 = 2;
const BACKLOG_SECONDS: f64 = 0.03;
/// The part of the capacity that [`Queue::Deferred`] books after a surge. At the end of the calendar, those phones would wait twice.
const DEFERRED_SHARE: f64 = 0.15;
/// While hellos saturate the cores, that queue starts after this time.
const DEFERRED_SURGE_SECONDS: f64 = 15.0;
/// The attendance is not measured in this first part of a surge, whose few due tickets say little about the others.
const UNMEASURED_SECONDS: f64 = 25.0;
/// A referred wallet accepts a wait that is longer than this node's by up to this, so that nearly any honest witness can take it.
const REFERRAL_SLACK_SECONDS: f64 = 3.0;
/// What a starved node reports. It books only the few hellos that it answers, and a short wait would attract those of other nodes.
const STARVED_WAIT_SECONDS: f64 = 30.0;
/// The time for which a hello counts as recent.
const HELLO_WAIT_SECONDS: f64 = 0.3;
const DEFERRAL_REPORT_SECONDS: f64 = 1.0;
/// About the time from a hello's reply to the first request.
const ROUND_TRIP_SECONDS: f64 = 0.3;

/// A keyed hash of a client's IPv4 address or IPv6 prefix.
pub type SourceHash = u64;

/// What a node does with a request that has a cookie.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    /// It answers the request.
    Serve,
    /// It answers with the ticket.
    Wait(Ticket),
    /// It sends nothing, because the client accepts no wait.
    Drop,
    /// The cookie is not valid for the address.
    Invalid,
}

/// Packets that a node has received or sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Traffic {
    /// Any that the gate does not admit: hellos, claims, waits, handshakes and invalid datagrams.
    Ungated,
    /// A served data request and its replies.
    Data,
    /// A served query and its replies.
    Query,
    /// A served request for relayed claims or attestations, and its replies.
    Relay,
    /// The other packets of admitted sessions.
    Other,
}

/// The state of a [`Gate`], for operators.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct GateStatus {
    /// The plain syncs that it admits in a second. `None` while it admits all.
    pub session_rate: Option<f64>,
    /// The time until the last ticket is due.
    pub wait: Duration,
    /// The shortest wait in the queue of a recent hello. Sources that hoard tickets cannot lengthen it.
    /// It is above 0 after any deferral, also during a ramp, which books nothing.
    pub hello_wait: Duration,
    /// The first hellos of calls, per second.
    pub hello_rate: f64,
    /// The smoothed delay of the node.
    pub delay: Duration,
    /// Whether wallets should take their claims through the relay.
    pub is_busy: bool,
    /// Lengthens the time between two relay batches that are far from full, if it exceeds 1.
    pub batch_factor: f64,
    /// The connections that may wait for their accept, from a surge of hellos until its queue has drained. The kernel completes
    /// those at about 10 packets each, even while that leaves the node no CPU time.
    pub backlog_length: Option<u32>,
}

/// The admission of one node. Each `now` is the time on one monotonic clock.
pub struct Gate {
    cookie_key: CookieKey,
    controller: Controller,
    bucket: Bucket,
    calendar: Calendar,
    onset: Onset,
    /// Whether [`GateStatus::backlog_length`] is set.
    has_short_backlog: bool,
    /// Set from the time that hellos saturate the cores until their queue has drained.
    has_surge: bool,
    /// The time of the last update without that.
    surge_start_time: f64,
    /// The time of the last sample of the CPU usage.
    usage_time: f64,
    sessions: SessionTable,
    sources: SourceTable,
    update_time: f64,
    serial: u16,
    /// The hellos that have found a long wait.
    deferred_hello_count: u16,
    /// The time of the last of those that was the first of its call.
    arrival_deferral_time: f64,
    /// The packets of the sessions that hellos have been promised in the last round trip.
    promised_packet_count: f64,
    /// [`GateStatus::hello_wait`], and the time of that hello.
    hello_wait: (f64, f64),
    /// Until then, a deferral counts as recent.
    report_end_time: f64,
    /// The mean packets of a relay request, a data request and a query, with their replies.
    relay_packets: f64,
    data_packets: f64,
    query_packets: f64,
    /// The packets of a session's queries and requests for attestations, and those packets and the sessions since the last update.
    audit_packets: Mean,
    audit_samples: (f64, f64),
    /// Until then, wallets that accept waits count as waiting.
    contention_end_time: f64,
    busy: BusyDetector,
    marks: OverloadMarks,
}

/// A request with a proven address.
struct Arrival {
    address: SocketAddr,
    source: SourceHash,
    /// `None` for a connection without a valid one.
    cookie: Option<(Cookie, CookieFields)>,
    flags: RequestFlags,
    packet_count: f64,
    /// Whether a plain sync has no such request.
    is_query: bool,
}

impl Arrival {
    fn get_kind(&self) -> Option<CookieKind> {
        self.cookie.map(|(_, fields)| fields.kind)
    }

    fn hash_session(&self) -> Option<u64> {
        self.cookie.map(|(cookie, _)| hash_session(self.source, cookie))
    }

    /// Returns the class of a cookie's first use.
    fn classify_cookie(&self, usage: Usage) -> Class {
        match self.get_kind() {
            None => Class::Connection,
            Some(CookieKind::Hello | CookieKind::Sample) => Class::Arrival,
            Some(kind) if kind.is_ticket() && usage.count_doublings() > 0.0 => Class::HeavyTicket,
            Some(CookieKind::Ticket) => Class::DueTicket,
            Some(CookieKind::SecondTicket) => Class::Continuation,
            Some(_) => Class::Claimant,
        }
    }

    fn defer_request(&self, ticket: Ticket) -> Decision {
        if self.flags.accepts_wait { Decision::Wait(ticket) } else { Decision::Drop }
    }
}

impl Gate {
    /// `cookie_key` is that of the node's other cookies.
    pub fn new(cookie_key: CookieKey) -> Self {
        Self {
            cookie_key,
            controller: Controller::default(),
            bucket: Bucket::default(),
            calendar: Calendar::default(),
            onset: Onset::default(),
            has_short_backlog: false,
            has_surge: false,
            surge_start_time: 0.0,
            usage_time: f64::MIN,
            sessions: SessionTable::new(),
            sources: SourceTable::new(),
            update_time: 0.0,
            serial: 0,
            deferred_hello_count: 0,
            arrival_deferral_time: f64::MIN,
            promised_packet_count: 0.0,
            hello_wait: (0.0, 0.0),
            report_end_time: 0.0,
            relay_packets: RELAY_PACKETS,
            data_packets: SESSION_PACKETS - RELAY_PACKETS,
            query_packets: SESSION_PACKETS,
            audit_packets: Mean::default(),
            audit_samples: Default::default(),
            contention_end_time: 0.0,
            busy: BusyDetector::new(),
            marks: OverloadMarks::new(),
        }
    }

    fn get_session_packets(&self) -> f64 {
        self.relay_packets + self.data_packets + self.audit_packets.get_value().min(MAXIMUM_AUDIT_PACKETS)
    }

    /// Returns `None` if the gate is open.
    fn refill_bucket(&mut self, now: f64) -> Option<Forecast> {
        match self.controller.get_rates() {
            Some(rates) => self.bucket.refill_tokens(now, rates),
            None => self.bucket.fill_tokens(),
        }
        self.controller.get_forecast()
    }

    fn has_waiting_arrivals(&self, now: f64) -> bool {
        now < self.arrival_deferral_time + HELLO_WAIT_SECONDS
    }

    fn take_serial(&mut self) -> u16 {
        self.serial = self.serial.wrapping_add(1);
        self.serial
    }

    fn create_ticket(&self, fields: CookieFields, address: SocketAddr, now: Duration) -> Ticket {
        Ticket::new(self.cookie_key.create_cookie(fields, address), fields.time.saturating_sub(now))
    }

    /// Returns a due time. Tickets are spread over `spread` after `wait`, because many can find the calendar in one state.
    fn draw_due_time(&self, now: f64, wait: f64, spread: f64) -> Duration {
        let wait = wait + spread * (f64::from(self.serial) * 0.618_033_988_749_895).fract();
        let limit = self.controller.get_wait_limit().min(MAXIMUM_WAIT.as_secs_f64());
        let wait = if wait > limit { limit * (1.0 - 0.5 * wait.fract()) } else { wait };
        // A cookie has hundredths of a second.
        Duration::from_millis(10 * ((now + wait) * 100.0).floor() as u64 + 10)
    }

    /// Returns the ticket for a hello, or `None` if its wait would exceed `wait_limit_ms`. The address can be forged, so
    /// this takes no token and books nothing.
    pub fn answer_hello(
        &mut self,
        now: Duration,
        address: SocketAddr,
        source: SourceHash,
        wait_limit_ms: Option<u32>,
    ) -> Option<Ticket> {
        self.create_hello_ticket(now, address, source, wait_limit_ms, false)
    }

    /// Like [`Self::answer_hello`], for a first hello whose witness has a shorter queue. A long wait is doubled and never booked.
    /// Without load reports, the wallet then asks its witnesses for half of that, and keeps this ticket only if they decline.
    pub fn refer_hello(&mut self, now: Duration, address: SocketAddr, source: SourceHash) -> Option<Ticket> {
        self.create_hello_ticket(now, address, source, None, true)
    }

    fn create_hello_ticket(
        &mut self,
        now: Duration,
        address: SocketAddr,
        source: SourceHash,
        wait_limit_ms: Option<u32>,
        is_referred: bool,
    ) -> Option<Ticket> {
        let (seconds, session_packets) = (now.as_secs_f64(), self.get_session_packets());
        if wait_limit_ms.is_none() {
            let was_surging = self.busy.is_surging();
            self.busy.record_hello();
            self.controller.samples.hello_count += 1.0;
            self.marks.record_hello(seconds, source);
            if !was_surging && self.busy.is_surging() && self.controller.start_ramp(seconds) {
                self.refill_bucket(seconds);
                self.bucket.suspend_penalties();
            }
        }
        let mut fields = CookieFields { kind: CookieKind::Hello, time: now, serial: self.take_serial() };
        if let Some(forecast @ Forecast { capacity, .. }) = self.refill_bucket(seconds) {
            let usage = self.sources.get_usage(source, seconds);
            let wait = self
                .calendar
                .get_wait(Queue::select(usage, capacity), seconds)
                .max(self.onset.get_wait(seconds));
            if wait <= self.hello_wait.0 || seconds >= self.hello_wait.1 + HELLO_WAIT_SECONDS {
                self.hello_wait = (wait, seconds);
            }
            // A wallet with a ticket of another node gains nothing from a spare token that a new arrival would take.
            if self.has_waiting_arrivals(seconds)
                && wait_limit_ms.is_some_and(|limit| 1000.0 * wait > f64::from(limit))
            {
                return None;
            } else if self.bucket.count_spare_packets(usage) > self.promised_packet_count + session_packets {
                self.promised_packet_count += session_packets;
            } else if wait_limit_ms
                .is_some_and(|limit| 1000.0 * (wait + SHORT_WAIT_SECONDS) > f64::from(limit))
            {
                return None;
            } else if wait <= SHORT_WAIT_SECONDS || !self.controller.has_limit() {
                fields.time = now + SAMPLE_WAIT;
            } else if is_referred {
                let time = self.draw_due_time(seconds, 2.0 * (wait + REFERRAL_SLACK_SECONDS), 1.0);
                fields = CookieFields { kind: CookieKind::Ticket, time, ..fields };
            } else {
                if wait_limit_ms.is_none() {
                    self.arrival_deferral_time = seconds;
                }
                self.onset.record_ticket(seconds, wait + session_packets / forecast.get_rate(wait));
                self.deferred_hello_count = self.deferred_hello_count.wrapping_add(1);
                let is_rare =
                    self.controller.is_saturated() && self.busy.get_hello_rate() > RARE_SAMPLE_HELLO_RATE;
                let weight = SAMPLE_WEIGHTS[usize::from(is_rare)];
                fields = if self.deferred_hello_count.is_multiple_of(weight) {
                    let serial = fields.serial << 1 | u16::from(is_rare);
                    CookieFields { kind: CookieKind::Sample, time: now + SAMPLE_WAIT, serial }
                } else {
                    let spread = (2.0 * f64::from(weight) * session_packets / capacity).max(wait.min(1.0));
                    CookieFields {
                        kind: CookieKind::Ticket,
                        time: self.draw_due_time(seconds, wait, spread),
                        ..fields
                    }
                };
            }
        }
        Some(self.create_ticket(fields, address, now))
            .filter(|ticket| wait_limit_ms.is_none_or(|limit| ticket.wait_ms <= limit))
    }

    /// Decides on a datagram that has a cookie.
    pub fn admit_datagram(
        &mut self,
        now: Duration,
        address: SocketAddr,
        source: SourceHash,
        request: &DatagramRequest,
        flags: RequestFlags,
    ) -> Decision {
        let cookie = self.read_cookie(request.get_cookie(), address, now);
        if cookie.is_none() {
            return Decision::Invalid;
        }
        let packet_count = match request {
            DatagramRequest::Data { .. } => self.data_packets,
            DatagramRequest::Query { .. } => self.query_packets,
            _ => self.relay_packets,
        };
        let is_query = matches!(request, DatagramRequest::Query { .. } | DatagramRequest::Attest { .. });
        self.admit_arrival(now, &Arrival { address, source, cookie, flags, packet_count, is_query })
    }

    /// Decides on a connection whose hello has `cookie`. The ticket of an admitted one has no wait.
    pub fn admit_connection(
        &mut self,
        now: Duration,
        address: SocketAddr,
        source: SourceHash,
        cookie: Option<Cookie>,
    ) -> Ticket {
        let (cookie, flags) = (self.read_cookie(cookie, address, now), RequestFlags::default());
        let flags = RequestFlags { accepts_wait: true, ..flags };
        let arrival =
            Arrival { address, source, cookie, flags, packet_count: STREAM_PACKETS, is_query: false };
        if let Decision::Wait(ticket) = self.admit_arrival(now, &arrival) {
            return ticket;
        }
        let cookie = cookie.map_or_else(
            || {
                let fields = CookieFields { kind: CookieKind::Hello, time: now, serial: self.take_serial() };
                let cookie = self.cookie_key.create_cookie(fields, address);
                let time = convert_to_milliseconds(now.as_secs_f64());
                let session = Session::Admitted { time, packet_count: 0, request_count: 1 };
                self.sessions.insert_session(hash_session(source, cookie), session);
                cookie
            },
            |(cookie, _)| cookie,
        );
        Ticket::new(cookie, Duration::ZERO)
    }

    fn read_cookie(
        &self,
        cookie: Option<Cookie>,
        address: SocketAddr,
        now: Duration,
    ) -> Option<(Cookie, CookieFields)> {
        cookie.zip(self.cookie_key.read_cookie(cookie?, address, now))
    }

    fn admit_arrival(&mut self, now: Duration, arrival: &Arrival) -> Decision {
        let (seconds, &Arrival { source, cookie, flags, packet_count, .. }) = (now.as_secs_f64(), arrival);
        match cookie {
            Some((_, fields)) if fields.kind == CookieKind::Monitor => return Decision::Serve,
            Some((cookie, fields)) if fields.time > now + EARLY_TOLERANCE => {
                return arrival.defer_request(Ticket::new(cookie, fields.time - now));
            }
            _ => {}
        }
        let forecast = self.refill_bucket(seconds);
        let usage = self.sources.add_usage(source, seconds, packet_count);
        self.marks.record_proof(seconds, source, Usage::from_session_rate(self.busy.get_session_rate()));
        let session = arrival.hash_session().and_then(|hash| self.sessions.find_session(hash));
        let class = match session {
            Some(Session::Admitted { time, packet_count: used_count, request_count })
                if self.has_credit(used_count, usage) && compute_age(time, seconds) < SESSION_SECONDS =>
            {
                let used_count = used_count + packet_count.ceil() as u16;
                // The admission has paid for a mean sync, and `used_count` rounds each request up.
                let paid_count = self.get_session_packets().ceil() + 1.0;
                self.bucket.take_tokens((f64::from(used_count) - paid_count).clamp(0.0, packet_count));
                let session =
                    Session::Admitted { time, packet_count: used_count, request_count: request_count + 1 };
                return self.serve_request(seconds, arrival, usage, session);
            }
            // The request has left together with the one that got the ticket, or that reply was lost.
            Some(Session::Deferred { due_time, serial }) if compute_age(due_time, seconds) < 0.0 => {
                let time = now.as_millis() as u64 + u64::from(due_time.wrapping_sub(now.as_millis() as u32));
                return self.issue_ticket(now, arrival, Duration::from_millis(time), serial);
            }
            _ if !flags.accepts_wait => Class::Legacy,
            Some(Session::Admitted { time, .. }) if compute_age(time, seconds) < SESSION_SECONDS => {
                Class::Continuation
            }
            Some(_) => Class::Arrival,
            None => arrival.classify_cookie(usage),
        };

        let session_packets = self.get_session_packets().max(packet_count);
        let new_kind = arrival.get_kind().filter(|_| session.is_none());
        if new_kind.is_some_and(CookieKind::is_ticket) {
            self.calendar.record_due_ticket(session_packets);
        }
        let is_admitted =
            self.is_exempt(seconds, class, usage) || self.bucket.admit_session(class, usage, session_packets);
        // The other hellos of a sample have their tickets, even if it is admitted.
        let sample_packets =
            cookie.filter(|_| new_kind == Some(CookieKind::Sample)).map_or(0.0, |(_, fields)| {
                f64::from(SAMPLE_WEIGHTS[usize::from(fields.serial % 2)] - 1) * session_packets
            });
        self.sources.add_usage(source, seconds, sample_packets);
        let booked_packets =
            sample_packets + if !is_admitted && flags.accepts_wait { session_packets } else { 0.0 };
        let wait = forecast.filter(|_| booked_packets > 0.0).map_or(0.0, |forecast| {
            let short_queue = select_queue(usage, forecast.capacity, true);
            let is_continuation = match class {
                Class::Claimant => self.calendar.get_wait(short_queue, seconds) < CLAIMANT_WAIT_SECONDS,
                Class::Continuation => new_kind != Some(CookieKind::SecondTicket),
                _ => false,
            };
            let queue = select_queue(usage, forecast.capacity, is_continuation);
            let [wait, deferred_wait] =
                [queue, Queue::Deferred].map(|queue| self.calendar.get_wait(queue, seconds));
            let offset = f64::from(self.controller.is_saturated()) * DEFERRED_SURGE_SECONDS;
            if new_kind == Some(CookieKind::Ticket) && self.has_surge && offset + deferred_wait < wait {
                let rate = DEFERRED_SHARE * forecast.capacity;
                return offset + self.calendar.book_packets(Queue::Deferred, seconds, booked_packets, rate);
            }
            // Deferred phones fetch second tickets, so in a surge a low attendance is the sign of an overbooking.
            let attendance = if self.has_surge { 1.0 } else { self.calendar.estimate_attendance() };
            self.calendar.book_packets(queue, seconds, booked_packets, forecast.get_rate(wait) / attendance)
        });
        if is_admitted {
            self.busy.session_count += f64::from(session.is_none());
            let (time, packet_count) = (convert_to_milliseconds(seconds), packet_count.ceil() as u16);
            return self.serve_request(
                seconds,
                arrival,
                usage,
                Session::Admitted { time, packet_count, request_count: 1 },
            );
        }
        self.controller.samples.has_deferral = true;
        if self.controller.has_limit() {
            self.record_setback(seconds, source);
        }
        if !flags.accepts_wait {
            return Decision::Drop;
        }
        self.contention_end_time = seconds + CONTENTION_SECONDS;
        let serial = self.take_serial();
        let due_time = self.draw_due_time(seconds, wait.max(TICK_INTERVAL.as_secs_f64()), wait.min(1.0));
        self.issue_ticket(now, arrival, due_time, serial)
    }

    /// Returns whether a session that has used `packet_count` may continue. Cookies are free, so the many sessions of a heavy source get less.
    fn has_credit(&self, packet_count: u16, usage: Usage) -> bool {
        let is_alone = usage.subtract_packets(packet_count.into()).count_doublings() == 0.0;
        packet_count < SESSION_PACKET_LIMIT
            && (is_alone || f64::from(packet_count) < 2.0 * self.get_session_packets())
    }

    /// Returns whether a session needs no token. A wallet of 0.4.0 repeats its requests until it is served, so dropping them only
    /// helps while other wallets hold tickets, or against a heavy source that has caused a queue.
    fn is_exempt(&self, now: f64, class: Class, usage: Usage) -> bool {
        let is_contended = self.controller.has_limit()
            && ((usage.count_doublings() > 0.0 && self.controller.has_had_queue())
                || now < self.contention_end_time
                || self.calendar.get_longest_wait(now) > 0.0);
        self.controller.get_rates().is_none() || (class == Class::Legacy && !is_contended)
    }

    fn serve_request(&mut self, now: f64, arrival: &Arrival, usage: Usage, session: Session) -> Decision {
        arrival.hash_session().inspect(|hash| self.sessions.insert_session(*hash, session));
        // Repeats may not raise the cost, and with it everyone's wait.
        let weight = if usage.count_doublings() == 0.0 { 1.0 } else { HEAVY_COST_WEIGHT };
        self.audit_samples.1 +=
            weight * f64::from(matches!(session, Session::Admitted { request_count: 1, .. }));
        if arrival.is_query && !arrival.flags.follows_loss {
            self.audit_samples.0 += weight * arrival.packet_count;
        }
        if matches!(session, Session::Admitted { request_count: ..=LOSS_SAMPLE_LIMIT, .. }) {
            self.record_request(now, arrival.source, usage, arrival.flags);
        }
        Decision::Serve
    }

    fn issue_ticket(
        &mut self,
        now: Duration,
        arrival: &Arrival,
        due_time: Duration,
        serial: u16,
    ) -> Decision {
        let session = Session::Deferred { due_time: due_time.as_millis() as u32, serial };
        arrival.hash_session().inspect(|hash| self.sessions.insert_session(*hash, session));
        let kind = match arrival.get_kind() {
            None | Some(CookieKind::Hello | CookieKind::Sample) => CookieKind::Ticket,
            Some(_) => CookieKind::SecondTicket,
        };
        arrival.defer_request(self.create_ticket(
            CookieFields { kind, time: due_time, serial },
            arrival.address,
            now,
        ))
    }

    fn record_request(&mut self, now: f64, source: SourceHash, usage: Usage, flags: RequestFlags) {
        if flags.follows_loss {
            self.record_setback(now, source);
        }
        let counts = &mut self.controller.samples.request_counts
            [usize::from(usage.count_sessions() > PHONE_SESSION_COUNT)];
        *counts = (counts.0 + f64::from(flags.follows_loss), counts.1 + 1.0);
    }

    /// Records work that the node has done. For [`Traffic::Data`], [`Traffic::Query`] and [`Traffic::Relay`], it is that of one request.
    pub fn record_traffic(&mut self, traffic: Traffic, packet_count: usize) {
        let packet_count = packet_count as f64;
        self.controller.samples.packet_count += packet_count;
        match traffic {
            Traffic::Ungated => self.controller.samples.ungated_packet_count += packet_count,
            Traffic::Data => self.data_packets += (packet_count - self.data_packets) / 128.0,
            Traffic::Query => self.query_packets += (packet_count - self.query_packets) / 32.0,
            Traffic::Relay => self.relay_packets += (packet_count - self.relay_packets) / 32.0,
            Traffic::Other => {}
        }
    }

    /// Records that the node has dropped a request of `source` for lack of time.
    pub fn record_drop(&mut self, now: Duration, source: SourceHash) {
        self.record_setback(now.as_secs_f64(), source);
    }

    /// Records a hello or a claim request that follows a loss. Its address can be forged, so it can only cause overload marks.
    pub fn record_unproven_loss(&mut self, now: Duration, source: SourceHash) {
        let now = now.as_secs_f64();
        self.marks.record_unproven_loss(now, source, self.sources.get_usage(source, now));
    }

    fn record_setback(&mut self, now: f64, source: SourceHash) {
        let total_usage = Usage::from_session_rate(self.busy.get_session_rate());
        self.marks.record_setback(now, source, self.sources.get_usage(source, now), total_usage);
    }

    /// Returns whether wallets should take their claims through the relay. Each hello can change that.
    pub fn is_busy(&self, now: Duration) -> bool {
        self.controller.has_limit() || self.busy.is_busy() || self.marks.is_marked_for_all(now.as_secs_f64())
    }

    /// Returns whether a hello's reply tells `source` that the node is busy.
    pub fn is_busy_for(&self, now: Duration, source: SourceHash) -> bool {
        self.is_busy(now) || self.marks.is_marked(now.as_secs_f64(), source)
    }

    /// Returns whether a claim for `source` gets the overload mark. To a wallet that accepts waits, it also says that several sources make the node busy.
    pub fn has_overload_mark(&self, now: Duration, source: SourceHash, flags: RequestFlags) -> bool {
        flags.accepts_overload_mark
            && (self.marks.is_marked(now.as_secs_f64(), source)
                || (flags.accepts_wait
                    && self.is_busy(now)
                    && self.marks.has_several_sources(now.as_secs_f64())))
    }

    /// Calls `read_usage` if the next update needs it. That returns the busy part of the time of the node's cores since its last call.
    pub fn sample_cpu_usage(&mut self, now: Duration, read_usage: impl FnOnce() -> Option<f64>) {
        let now = now.as_secs_f64();
        if self.controller.get_rates().is_some() || now >= self.usage_time + BASELINE_SECONDS {
            (self.controller.samples.cpu_usage, self.usage_time) = (read_usage(), now);
        }
    }

    /// Adapts the rate. `delay` is how long a request of a light source has lately waited for the node's attention.
    pub fn update_rate(&mut self, now: Duration, delay: Duration) -> GateStatus {
        let now = now.as_secs_f64();
        // An idle node makes no update.
        let duration = (now - std::mem::replace(&mut self.update_time, now)).max(0.001);
        let is_ramping = self.controller.is_ramping();
        let (packet_count, session_count) = std::mem::take(&mut self.audit_samples);
        let exponent = (duration / COST_SECONDS).min(session_count / COST_SESSION_COUNT);
        self.audit_packets.add_samples(packet_count, session_count, exponent);
        if self.controller.samples.has_deferral {
            self.report_end_time = now + DEFERRAL_REPORT_SECONDS;
        }
        if !self.controller.has_limit() {
            self.calendar = Calendar::default();
        } else if self.onset.is_active(now) {
            self.calendar.clear_slots();
        }
        self.controller.samples.has_tickets = self.calendar.get_longest_wait(now) > 0.0;
        let session_packets = self.get_session_packets();
        self.controller.samples.session_packets = session_packets;
        if self.controller.update_rate(now, duration, delay.as_secs_f64()) {
            if is_ramping {
                self.bucket.restore_penalties();
                if self.controller.is_saturated() {
                    self.onset = Onset::new(now);
                }
            }
            self.bucket.discard_surplus();
        }
        match self.refill_bucket(now) {
            Some(_) => {
                self.calendar.limit_waits(now, self.controller.get_wait_limit());
                // The tickets of the removed time stay valid, so a shorter calendar is booked twice. Only new calls can gain by that.
                let may_shrink = self.has_waiting_arrivals(now)
                    && self.bucket.has_spare_tokens()
                    && !self.controller.has_queue();
                self.calendar.update_attendance(now);
                if self.has_surge && now < self.surge_start_time + UNMEASURED_SECONDS {
                    self.calendar.clear_attendance();
                } else if may_shrink {
                    self.calendar.shrink_waits(now, duration);
                }
            }
            None => self.calendar = Calendar::default(),
        }
        self.promised_packet_count *= (-duration / ROUND_TRIP_SECONDS).exp();

        self.busy.update_rates(now, duration, self.controller.is_strained());
        let gated_rate = self.controller.get_rates().map(|rates| rates.gated);
        let hello_wait =
            (self.hello_wait.0 - (now - self.hello_wait.1)).min(self.calendar.get_longest_wait(now));
        let has_deferral = now < self.report_end_time || self.onset.is_active(now);
        self.has_surge = self.controller.is_saturated()
            || (self.has_surge && (hello_wait > 0.0 || self.controller.has_queue()));
        self.has_short_backlog = self.has_surge
            || self.controller.is_starved()
            || (self.has_short_backlog && self.controller.has_queue());
        if !self.has_surge {
            self.surge_start_time = now;
        }
        let minimum_wait = match self.has_short_backlog && self.controller.is_congested() {
            true => STARVED_WAIT_SECONDS,
            false => SHORT_WAIT_SECONDS * f64::from(has_deferral),
        };
        // A new call gets a spare token then, and a hostile entry could use the report to refuse its wallets.
        let is_idle =
            self.calendar.is_abandoned() && self.bucket.has_spare_tokens() && !self.has_waiting_arrivals(now);
        let hello_wait = if is_idle { 0.0 } else { hello_wait };
        GateStatus {
            backlog_length: self.controller.get_forecast().filter(|_| self.has_short_backlog).map(
                |forecast| {
                    MINIMUM_BACKLOG_LENGTH
                        + (BACKLOG_SECONDS * forecast.capacity / CONNECTION_PACKETS as f64) as u32
                },
            ),
            session_rate: gated_rate.map(|rate| rate / session_packets),
            wait: Duration::from_secs_f64(self.calendar.get_longest_wait(now)),
            hello_wait: Duration::from_secs_f64(hello_wait.max(minimum_wait)),
            hello_rate: self.busy.get_hello_rate(),
            delay: Duration::from_secs_f64(self.controller.get_delay()),
            is_busy: self.is_busy(Duration::from_secs_f64(now)),
            batch_factor: self.busy.get_batch_factor(),
        }
    }
}

fn select_queue(usage: Usage, capacity: f64, is_continuation: bool) -> Queue {
    match (Queue::select(usage, capacity), is_continuation) {
        (Queue::Light, true) => Queue::Continuation,
        (_, true) => Queue::HeavyContinuation,
        (queue, false) => queue,
    }
}

/// `source` is keyed, and the cookie's MAC is too.
fn hash_session(source: SourceHash, cookie: Cookie) -> u64 {
    let mut hasher = DefaultHasher::new();
    (source, cookie).hash(&mut hasher);
    hasher.finish()
}
