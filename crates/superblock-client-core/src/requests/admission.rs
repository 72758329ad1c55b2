//! Cookies, tickets and hellos: what each machine has said about when it serves the client. None of it is authenticated.

use std::{
    net::SocketAddr,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use litemap::LiteMap;
use superblock_chain::Work;
use superblock_verifier::{Endpoint, RequestId, StatedTip, Timeouts};
use superblock_wire::{
    EntryStatus, MARKED_DETAILS_REQUEST, PublicKey, Request, StreamHello, Ticket,
    datagram::{Cookie, LoadReport, MAXIMUM_WAIT, WitnessId, get_witness_id},
    decode, encode,
    message::{MAXIMUM_BATCH_LENGTH, MAXIMUM_REQUEST_BYTES, ShortHash},
};

use super::RequestTable;

/// How long a cookie is used. Release 0.4.0 accepts one for at least 30 s.
const COOKIE_LIFETIME: Duration = Duration::from_secs(27);
/// The same for a ticket, from its due time.
const TICKET_LIFETIME: Duration = superblock_wire::datagram::TICKET_LIFETIME.saturating_sub(COOKIE_LIFETIME);
/// The least second wait of one machine. It doubles with each further one, so that short waits cannot use up the budget.
const MINIMUM_SECOND_WAIT: Duration = Duration::from_millis(100);

/// A cookie with the driver's times between which it may be used.
#[derive(Clone, Copy, Debug)]
struct TimedCookie {
    cookie: Cookie,
    due_time: Duration,
    expiry_time: Duration,
    /// Whether it came with a wait, and the machine has answered no request with it yet.
    is_unused_ticket: bool,
    /// The latest due time that other machines have confirmed, also for a further wait.
    confirmed_time: Duration,
}

impl TimedCookie {
    fn map_times(self, convert_time: impl Fn(Duration) -> Duration) -> Self {
        let [due_time, expiry_time, confirmed_time] =
            [self.due_time, self.expiry_time, self.confirmed_time].map(convert_time);
        Self { due_time, expiry_time, confirmed_time, ..self }
    }
}

/// The admissions that busy nodes have given to one client, by key and replica. Its clones share them.
///
/// A ticket stays until it is used, so that a retry keeps its position in the queue. Any other cookie would link two calls,
/// and ends with its own.
#[derive(Clone, Debug, Default)]
pub struct Tickets {
    cookies: Arc<Mutex<LiteMap<(PublicKey, usize), TimedCookie>>>,
    names: Arc<Mutex<Vec<ResolvedName>>>,
}

/// A key that is listed by one name, and the machines of its last lookup by replica.
type ResolvedName = (PublicKey, Vec<SocketAddr>);

impl Tickets {
    fn lock_cookies(&self) -> MutexGuard<'_, LiteMap<(PublicKey, usize), TimedCookie>> {
        self.cookies.lock().expect("no holder of the lock can panic")
    }

    fn lock_names(&self) -> MutexGuard<'_, Vec<ResolvedName>> {
        self.names.lock().expect("no holder of the lock can panic")
    }

    /// Makes the machine with the earliest ticket of each name its replica 0. A new driver knows no other before its lookup.
    pub fn renumber_replicas(&self) {
        let (mut names, mut cookies) = (self.lock_names(), self.lock_cookies());
        for (key, addresses) in names.iter_mut() {
            let machines =
                cookies.iter().filter(|((own, replica), _)| own == key && *replica < addresses.len());
            let earliest = machines.min_by_key(|(_, own)| (!own.is_unused_ticket, own.due_time));
            if let Some((&(_, replica), &cookie)) = earliest {
                addresses.swap(0, replica);
                cookies.retain(|(own, _), _| own != key);
                cookies.insert((*key, 0), cookie);
            }
        }
    }

    /// Takes the `addresses` of the only name of `key`, by replica. While one of them has a cookie, they get their last order.
    ///
    /// A lookup can return a part of the machines. That with the cookie then replaces one of an entry, and never one of a peer.
    pub fn sort_replicas(&self, key: PublicKey, is_entry: bool, addresses: &mut [SocketAddr]) {
        let mut names = self.lock_names();
        let earlier = names.extract_if(.., |(own, _)| *own == key).next();
        if let Some((_, order)) = earlier.filter(|_| self.lock_cookies().keys().any(|(own, _)| *own == key)) {
            if let Some(last) =
                addresses.len().checked_sub(1).filter(|_| is_entry && !addresses.contains(&order[0]))
            {
                addresses[last] = order[0];
            }
            addresses
                .sort_by_key(|address| order.iter().position(|own| own == address).unwrap_or(usize::MAX));
        }
        names.extend((addresses.len() > 1).then(|| (key, addresses.to_vec())));
    }

    pub(super) fn remove_used_cookies(&self) {
        self.lock_cookies().retain(|_, cookie| cookie.is_unused_ticket);
    }

    /// Removes all but the unused ticket that is due first.
    pub(crate) fn retain_earliest(&self) {
        let mut cookies = self.lock_cookies();
        let tickets = cookies.iter().filter(|(_, own)| own.is_unused_ticket);
        let earliest = tickets.min_by_key(|(_, own)| own.due_time).map(|(machine, _)| *machine);
        cookies.retain(|machine, _| Some(*machine) == earliest);
    }

    /// Removes all tickets. They are bound to the client's address, so a network change makes them invalid.
    pub fn remove_all(&self) {
        self.lock_cookies().clear();
    }
}

/// The reply to a hello.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Greeting {
    pub(crate) list_version: u64,
    /// The machine's tip with its work, if it is ready and has named one.
    pub(crate) tip: Option<(ShortHash, Work)>,
    pub(crate) is_catching_up: bool,
}

/// What one machine has told the client.
#[derive(Clone, Debug, Default)]
pub(crate) struct Machine {
    cookie: Option<TimedCookie>,
    /// Whether its cookie is from an earlier state machine, and may be for another address.
    is_inherited: bool,
    pub(crate) wait_count: u32,
    /// The driver's time of its first wait since it last answered a request that needs admission.
    pub(crate) queued_at: Option<Duration>,
    /// Set once it has answered a hello or given a ticket. The tip is removed by a wait.
    pub(crate) greeting: Option<Greeting>,
    /// The tip of its last hello reply, whether or not that had a wait.
    pub(crate) stated_tip: Option<StatedTip>,
    /// Whether its last hello reply or claim said so, or it has given a ticket.
    pub(crate) is_busy: bool,
    pub(crate) has_datagram_answer: bool,
    /// Whether it has sent a hello reply or a ticket, which release 0.4.0 never does.
    pub(super) accepts_bundles: bool,
    /// The link time of its last valid reply.
    pub(crate) answered_at: Option<Duration>,
}

impl Machine {
    pub(crate) fn get_cookie(&self) -> Option<Cookie> {
        self.cookie.map(|own| own.cookie)
    }

    /// Returns whether it has made this call or an earlier one wait since its last hello reply.
    pub(crate) fn has_given_ticket(&self) -> bool {
        self.greeting.is_some_and(|own| own.tip.is_none() && !own.is_catching_up)
    }

    /// Returns the driver's time at which its ticket is due, if that is after `now`.
    pub(crate) fn get_due_time(&self, now: Duration) -> Option<Duration> {
        self.cookie.map(|own| own.due_time).filter(|time| *time > now)
    }

    pub(super) fn remove_expired_cookie(&mut self, now: Duration) {
        self.cookie.take_if(|own| own.expiry_time <= now);
    }

    /// Returns false, and keeps the cookie, unless that is inherited.
    pub(super) fn remove_inherited_cookie(&mut self) -> bool {
        std::mem::take(&mut self.is_inherited) && self.cookie.take().is_some()
    }

    /// Takes the cookie of a claim, unless that would replace an admission. Returns whether it is the first.
    pub(super) fn add_claim_cookie(&mut self, cookie: Cookie, now: Duration) -> bool {
        let is_first = self.cookie.is_none();
        if is_first || self.greeting.is_none() {
            let (expiry_time, confirmed_time) = (now + COOKIE_LIFETIME, Duration::ZERO);
            self.cookie = Some(TimedCookie {
                cookie,
                due_time: now,
                expiry_time,
                is_unused_ticket: false,
                confirmed_time,
            });
        }
        is_first
    }
}

/// Returns the first `message` of a connection with `hello` as its first request, unless it has no room for that.
pub(super) fn insert_stream_hello(message: &[u8], hello: StreamHello) -> Option<Vec<u8>> {
    let mut batch = decode(message).ok()?;
    let (Request::Batch { requests, .. } | Request::SignedBatch { requests, .. }) = &mut batch else {
        return None;
    };
    if requests.len() >= MAXIMUM_BATCH_LENGTH || *requests.first()? == MARKED_DETAILS_REQUEST {
        return None;
    }
    requests.insert(0, encode(&hello.to_request()));
    Some(encode(&batch)).filter(|message| message.len() <= MAXIMUM_REQUEST_BYTES)
}

impl RequestTable {
    /// Takes the admissions of earlier state machines.
    pub(super) fn inherit_tickets(&mut self) {
        let start_time = self.budget.start_time;
        let mut cookies = self.budget.tickets.lock_cookies();
        cookies.retain(|_, own| own.expiry_time > start_time);
        for (&(key, replica), own) in cookies.iter() {
            let Some(peer) = self.keys.iter().position(|(other, count)| *other == key && replica < *count)
            else {
                continue;
            };
            let machine = Machine {
                cookie: Some(own.map_times(|time| time.saturating_sub(start_time))),
                is_inherited: true,
                queued_at: own.is_unused_ticket.then_some(Duration::ZERO),
                greeting: Some(Greeting::default()),
                is_busy: true,
                accepts_bundles: true,
                ..Machine::default()
            };
            self.machines.insert(Endpoint { peer, replica }, machine);
        }
    }

    /// Passes the cookie of `endpoint` on to later state machines.
    fn share_cookie(&self, endpoint: Endpoint) {
        if let Some((own, (key, _))) = self.machines[&endpoint].cookie.zip(self.keys.get(endpoint.peer)) {
            let shared = own.map_times(|time| self.budget.start_time.saturating_add(time));
            self.budget.tickets.lock_cookies().insert((*key, endpoint.replica), shared);
        }
    }

    pub(crate) fn get_witness_id(&self, peer: usize) -> WitnessId {
        get_witness_id(&self.keys[peer].0)
    }

    /// Removes the load reports that name `peer`, and returns the last.
    pub(crate) fn take_load_report(&mut self, peer: usize) -> Option<LoadReport> {
        let id = self.get_witness_id(peer);
        self.load_reports.extract_if(.., |report| report.witness == id).last()
    }

    /// Records that the ticket with `due_time` may be deferred until `confirmed_time` without a further check.
    pub(crate) fn confirm_wait(&mut self, due_time: Duration, confirmed_time: Duration) {
        let mut cookies = self
            .machines
            .iter_mut()
            .filter_map(|(endpoint, machine)| Some((*endpoint, machine.cookie.as_mut()?)));
        if let Some((endpoint, own)) = cookies.find(|(_, own)| own.due_time == due_time) {
            own.confirmed_time = confirmed_time;
            drop(cookies);
            self.share_cookie(endpoint);
        }
    }

    /// Returns whether the ticket with `due_time` needs no check. An overload may have ended since an earlier call's ticket.
    pub(crate) fn is_wait_confirmed(&self, due_time: Duration) -> bool {
        let mut cookies = self
            .machines
            .values()
            .filter(|machine| !machine.is_inherited)
            .filter_map(|machine| machine.cookie);
        cookies.any(|own| own.due_time == due_time && due_time <= own.confirmed_time)
    }

    /// Returns whether a machine that answers datagrams has made the call wait.
    pub(crate) fn has_had_ticket(&self) -> bool {
        self.machines.values().any(|machine| machine.wait_count > 0 && machine.has_datagram_answer)
    }

    /// Forgets the tickets that the client has not needed.
    pub(crate) fn discard_unused_tickets(&self) {
        self.budget.tickets.lock_cookies().retain(|_, own| !own.is_unused_ticket);
    }

    /// Records the reply of `endpoint` to a hello.
    pub(super) fn record_status(
        &mut self,
        timeouts: &mut Timeouts,
        endpoint: Endpoint,
        status: &EntryStatus,
    ) {
        let (machine, now) = (self.machines.entry(endpoint).or_default(), timeouts.clock().elapsed());
        let is_admitted = machine.greeting.is_some() && machine.cookie.is_some_and(|own| own.due_time <= now);
        let (tip, is_catching_up) = (status.is_ready.then_some((status.tip, status.work)), !status.is_ready);
        machine.greeting = Some(Greeting { list_version: status.list_version, tip, is_catching_up });
        machine.stated_tip =
            Some(StatedTip { hash: status.tip, work: status.work, is_ready: status.is_ready });
        (machine.is_busy, machine.accepts_bundles) = (status.is_busy, true);
        self.status_count += 1;
        if !is_admitted && status.ticket.wait_ms > 0 {
            self.record_ticket(timeouts, endpoint, status.ticket);
        } else if !is_admitted && status.ticket.cookie != Cookie::default() {
            machine.cookie = None;
            machine.add_claim_cookie(status.ticket.cookie, now);
            if status.is_busy {
                self.share_cookie(endpoint);
            }
        }
    }

    /// Holds the requests to `endpoint` that need admission until `ticket` is due, and discards the time that they have counted.
    pub(crate) fn record_ticket(&mut self, timeouts: &mut Timeouts, endpoint: Endpoint, ticket: Ticket) {
        let (machine, now) = (self.machines.entry(endpoint).or_default(), timeouts.clock().elapsed());
        machine.wait_count += u32::from(machine.get_due_time(now).is_none());
        let minimum_wait = match machine.wait_count.checked_sub(2) {
            Some(exponent) => MINIMUM_SECOND_WAIT * (1 << exponent.min(6)),
            None => Duration::from_millis(1),
        };
        let due_time = now + ticket.get_wait().clamp(minimum_wait, MAXIMUM_WAIT);
        let expiry_time = due_time + TICKET_LIFETIME;
        let confirmed_time = machine.cookie.map_or(Duration::ZERO, |own| own.confirmed_time);
        machine.cookie = Some(TimedCookie {
            cookie: ticket.cookie,
            due_time,
            expiry_time,
            is_unused_ticket: true,
            confirmed_time,
        });
        machine.queued_at.get_or_insert(now);
        machine.greeting.get_or_insert_default().tip = None;
        (machine.is_busy, machine.is_inherited, machine.accepts_bundles) = (true, false, true);
        self.status_count += 1;
        self.share_cookie(endpoint);
    }

    /// Makes `id`, which has been answered with a ticket, an unsent request.
    pub(super) fn defer_request(&mut self, timeouts: &mut Timeouts, id: RequestId) {
        self.restart_request(timeouts, id);
        self.entries.entry(id).and_modify(|entry| entry.is_deferred |= !entry.has_partial_body());
    }

    /// Makes `id` an unsent request, and discards the time that it has counted.
    pub(crate) fn restart_request(&mut self, timeouts: &mut Timeouts, id: RequestId) {
        self.close_connection(timeouts, id);
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| !entry.has_partial_body()) {
            (entry.flight_count, entry.first_attempt_at, entry.progress_at) = (0, None, None);
            (entry.failed_attempt_count, entry.is_unreachable) = (0, false);
            (entry.has_sent_part, entry.resent_at) = (false, None);
        }
        timeouts.restart_request(id);
    }

    /// Records that `endpoint` has answered a request that needs admission.
    pub(super) fn record_admission(&mut self, endpoint: Endpoint, now: Duration) {
        let machine = self.machines.entry(endpoint).or_default();
        machine.is_inherited = false;
        if machine.is_busy {
            machine.greeting.get_or_insert_default();
        }
        if let Some(own) = machine.cookie.as_mut().filter(|own| own.is_unused_ticket && own.due_time <= now) {
            (own.is_unused_ticket, machine.queued_at) = (false, None);
            self.share_cookie(endpoint);
        }
    }

    /// Returns the driver's time until which the open request `id` waits for its machine's ticket.
    pub(crate) fn get_due_time(&self, timeouts: &Timeouts, id: RequestId) -> Option<Duration> {
        let entry = self.entries.get(&id).filter(|entry| entry.needs_admission)?;
        self.get_machine(entry.endpoint).get_due_time(timeouts.clock().elapsed())
    }
}
