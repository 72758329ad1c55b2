//! The only judge of whether a request has timed out.
//!
//! Time counts against a machine only during a *full attempt*: three datagrams have been sent, where UDP
//! applies, and the request is pending on a connection. A caller that delays or omits an attempt thus
//! delays the timeout, and never causes one. The same holds for the [control requests](controls), without whose answers
//! no window closes and no claim stalls.

mod clock;
mod controls;

use std::time::Duration;

use litemap::LiteMap;

use self::controls::{ControlLimits, ControlSeries, JITTER_TOLERANCE};
pub use self::{
    clock::{CLOCK_POLL_INTERVAL, LinkClock, SUSPENSION_THRESHOLD},
    controls::{Carrier, DueControl, SendStamp},
};

/// The datagrams of a full attempt.
pub const ATTEMPT_DATAGRAM_COUNT: u32 = 3;
/// Timeouts grow in proportion to a round-trip time above this.
const NOMINAL_ROUND_TRIP: Duration = Duration::from_millis(500);
/// An answer within this time, or within two round trips, shows that the link has no long queue.
const PROMPT_ANSWER_DURATION: Duration = Duration::from_millis(200);
/// The time after a failed connection that still counts, and within which the caller should retry.
const RESET_RETRY_DELAY: Duration = Duration::from_millis(100);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);
const WRONG_KEY_RETRY_DELAY: Duration = Duration::from_millis(600);
/// Added to that time for each byte that a machine's failed connections have wasted beyond an allowance,
/// which bounds a flood of unfinished frames.
const WASTED_BYTE_RETRY_DELAY: Duration = Duration::from_micros(200);
const WASTED_BYTE_ALLOWANCE: u32 = 32_768;

/// A retry that is later than this starts a new attempt.
const RETRY_TOLERANCE: Duration = Duration::from_millis(250);

/// An overloaded node keeps a handshake queued for longer. A proxy or a load balancer without a backend closes it sooner.
const MINIMUM_QUEUE_DURATION: Duration = Duration::from_secs(1);

/// Why a connection has ended. None of these is authenticated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionFailure {
    /// Its connect was refused, or had no route.
    Unreachable,
    /// It was closed or reset.
    Reset,
    /// The machine could not decrypt the handshake.
    WrongKey,
    /// A frame was too long, arrived in tiny segments, or failed authentication. No fault of an honest machine or of a link causes that.
    Corrupt,
    /// The client lacked a resource, its proxy or any network, so the machine had no chance to answer.
    Local,
}

/// One machine of one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Endpoint {
    /// The index among the candidates.
    pub peer: usize,
    /// The index among that peer's machines.
    pub replica: usize,
}

/// Identifies a request. Later requests have higher ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(usize);

/// The time that one request gets.
#[derive(Clone, Copy, Debug)]
pub struct TimeLimit {
    /// From its first transmission.
    pub window: Duration,
    /// The part of that time in which the attempt is full.
    pub attempt_duration: Duration,
}

#[derive(Debug)]
struct Timer {
    endpoint: Endpoint,
    limit: TimeLimit,
    /// The run time of its creation.
    created_at: Duration,
    first_sent_at: Option<Duration>,
    missing_datagram_count: u32,
    uses_datagrams: bool,

    /// The time until which a connection attempt counts: `Duration::MAX` while one is pending.
    attempt_end: Duration,
    /// The run time at which the retry after a failure is due, however busy the link is.
    retry_run_time: Option<Duration>,
    /// The time that has counted, up to `updated_at`.
    counted_duration: Duration,
    updated_at: Duration,
    /// The counted time that its restart has removed. `None` while it can be restarted.
    restarted_duration: Option<Duration>,
    has_expired: bool,
    /// Set if it needs control requests, to their carrier.
    control_carrier: Option<Carrier>,
    /// Whether its timeout can permit an adoption. If not, one control request at its end suffices.
    permits_adoption: bool,
    /// Whether UDP applied when it was opened.
    accepts_datagram_controls: bool,
    /// The time at which it would have expired, once the answer to its last control request is late.
    completed_at: Option<Duration>,
    /// `None` until its full attempt starts.
    controls: Option<ControlSeries>,
    /// While its machine [may be overloaded](MachineRecord::may_be_overloaded), it does not expire within this time of the
    /// [restart](Timeouts::restart_timers) of the timers.
    overload_deadline: Duration,
    /// The start of its full attempt. A late one gets `overload_deadline` too, less half a window.
    attempted_at: Option<Duration>,
    /// Added to both parts of `limit`.
    extension: Duration,
}

impl Timer {
    fn update_count(&mut self, now: Duration) {
        if self.missing_datagram_count == 0 {
            self.counted_duration += now.min(self.attempt_end).saturating_sub(self.updated_at);
        }
        self.updated_at = self.updated_at.max(now);
    }

    /// Returns whether its full attempt has lasted until `time`.
    fn is_attempted_until(&self, time: Duration) -> bool {
        self.completed_at.is_some() || time <= self.attempt_end
    }

    fn discard_attempt(&mut self) {
        (self.counted_duration, self.controls) = (Duration::ZERO, None);
        (self.attempted_at, self.completed_at) = (None, None);
    }
}

#[derive(Debug, Default)]
struct MachineRecord {
    wasted_byte_count: u32,
    /// The time beyond their limits that its answers have taken, thanks to restarts.
    overtime: Duration,
    /// Set while it has no address, to the start of its first lookup.
    lookup_start: Option<Duration>,
    /// The time at which it got its address, before which nothing was really sent.
    lookup_end: Duration,
    /// The run time of its latest completed connect.
    connected_at: Option<Duration>,
    /// Whether it has answered anything since it last refused a connect.
    has_replied: bool,
    /// Whether the client has closed a pending connect, whose SYN-ACK it then cannot see.
    has_closed_connect: bool,
    /// Whether a connection has failed in a way that no overload explains.
    has_rejected_connection: bool,
}

impl MachineRecord {
    /// Returns whether it has replied or may have completed a connect, and nothing shows that no node is behind it.
    fn may_be_overloaded(&self, has_floor: bool) -> bool {
        (self.connected_at.is_some() || self.has_replied || (self.has_closed_connect && !has_floor))
            && !self.has_rejected_connection
    }
}

/// Received data that waits in the driver's sockets.
#[derive(Clone, Copy, Debug)]
struct Backlog {
    /// Nothing that arrived before this time is unread.
    read_until: Duration,
    pass_started_at: Duration,
}

/// The timers of the open requests. All times are link times. An event for a closed request has no effect.
#[derive(Debug, Default)]
pub struct Timeouts {
    clock: LinkClock,
    timers: LiteMap<RequestId, Timer>,
    machines: LiteMap<Endpoint, MachineRecord>,
    next_id: RequestId,
    /// The lowest that any peer has shown, so that slow peers cannot lengthen their own timeouts.
    round_trip: Option<Duration>,
    backlog: Option<Backlog>,
    awaits_overloaded_machines: bool,
    restarted_at: Duration,
    /// The listed peers, which are the first endpoints, and the claim timeout. Other nodes can have a path of their own.
    peer_count: usize,
    claim_timeout: Duration,
    /// Whether any peer could answer a control request.
    awaits_controls: bool,
    transmission_count: u64,
    /// By carrier, whether any node has answered.
    has_answers: [bool; 2],
    has_had_outage: bool,
    /// Whether the monitors' floor protects the sync against an unheard peer.
    has_floor: bool,
}

impl Timeouts {
    /// Returns timers for which the answers of the first `peer_count` nodes are controls, in windows of `claim_timeout`.
    pub fn with_controls(peer_count: usize, claim_timeout: Duration) -> Self {
        Self { peer_count, claim_timeout, ..Self::default() }
    }

    /// Returns the clock.
    pub fn clock(&self) -> &LinkClock {
        &self.clock
    }

    /// Returns the clock, to advance it.
    pub fn clock_mut(&mut self) -> &mut LinkClock {
        &mut self.clock
    }

    /// Returns the id of the next request.
    pub fn next_id(&self) -> RequestId {
        self.next_id
    }

    /// Returns the lowest recorded round-trip time.
    pub fn round_trip(&self) -> Option<Duration> {
        self.round_trip
    }

    /// Records a round-trip time. No value makes a timeout shorter than its [`TimeLimit`].
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(self.round_trip.map_or(round_trip, |known| known.min(round_trip)));
    }

    /// Creates the timer of a request that has not been sent yet.
    pub fn open_request(&mut self, endpoint: Endpoint, limit: TimeLimit, uses_datagrams: bool) -> RequestId {
        let id = self.next_id;
        self.next_id.0 += 1;
        let timer = Timer {
            endpoint,
            limit,
            created_at: self.clock.run_time(),
            first_sent_at: None,
            missing_datagram_count: if uses_datagrams { ATTEMPT_DATAGRAM_COUNT } else { 0 },
            uses_datagrams,
            restarted_duration: None,
            attempt_end: Duration::ZERO,
            retry_run_time: None,
            counted_duration: Duration::ZERO,
            updated_at: self.clock.now(),
            has_expired: false,
            control_carrier: None,
            permits_adoption: false,
            accepts_datagram_controls: uses_datagrams,
            completed_at: None,
            controls: None,
            overload_deadline: Duration::ZERO,
            attempted_at: None,
            extension: Duration::ZERO,
        };
        self.timers.insert(id, timer);
        id
    }

    /// Keeps `id` from expiring within `deadline` of [`Self::restart_timers`] if its machine completes connects. That
    /// applies only with `awaits_overloaded_machines`.
    pub(crate) fn set_overload_deadline(&mut self, id: RequestId, deadline: Duration) {
        self.timers.entry(id).and_modify(|timer| timer.overload_deadline = deadline);
    }

    /// Gives `id` `extension` more than its [`TimeLimit`].
    pub fn set_extension(&mut self, id: RequestId, extension: Duration) {
        self.timers.entry(id).and_modify(|timer| timer.extension = extension);
    }

    /// Lets the new request `id` expire only with answered control requests, once the sync has a peer to ask.
    pub fn require_controls(&mut self, id: RequestId, permits_adoption: bool) {
        self.timers.entry(id).and_modify(|timer| {
            let uses_datagrams = timer.uses_datagrams && self.has_answers[Carrier::Datagram as usize];
            timer.control_carrier = Some(if uses_datagrams { Carrier::Datagram } else { Carrier::Stream });
            timer.permits_adoption = permits_adoption;
        });
    }

    /// Lets the open requests whose timeouts permit no adoption expire without control requests.
    pub fn waive_controls(&mut self) {
        self.timers
            .iter_mut()
            .filter(|(_, timer)| !timer.permits_adoption)
            .for_each(|(_, timer)| timer.control_carrier = None);
    }

    /// Records whether any peer could answer a control request. Returns whether that is new: the timeouts until then count for no adoption.
    pub(crate) fn await_controls(&mut self, has_peer: bool) -> bool {
        !std::mem::replace(&mut self.awaits_controls, has_peer) && has_peer
    }

    /// Returns the stamp of a transmission that leaves now.
    pub fn stamp_transmission(&mut self) -> SendStamp {
        self.transmission_count += 1;
        SendStamp {
            sequence_number: self.transmission_count - 1,
            time: self.clock.now(),
            run_time: self.clock.run_time(),
            flood_duration: self.clock.flood_duration(),
        }
    }

    /// Records that the sync is attested. Neither a flood nor a closed connect then delays a window, so an unmarked peer has no veto.
    pub(crate) fn record_floor(&mut self) {
        self.has_floor = true;
    }

    /// Returns whether any node has answered by UDP or TCP.
    pub(crate) fn has_direct_answer(&self) -> bool {
        self.has_answers.contains(&true)
    }

    /// Returns whether the full attempt at `id` has lasted its time, whether or not control requests were answered.
    pub(crate) fn has_completed_attempt(&self, id: RequestId) -> bool {
        self.estimate_expiry(id)
            .is_some_and(|time| time <= self.clock.now() && self.timers[&id].is_attempted_until(time))
    }

    /// Records that `endpoint` has answered the transmission with `stamp` by `carrier`, and not by WebSocket.
    ///
    /// Returns the requests that start again because this ends an outage. The caller must close their connections, whose packets
    /// the kernel now repeats too rarely.
    pub fn record_control(
        &mut self,
        endpoint: Endpoint,
        carrier: Carrier,
        stamp: SendStamp,
    ) -> Vec<RequestId> {
        self.has_answers[carrier as usize] = true;
        if endpoint.peer >= self.peer_count {
            return Vec::new();
        }
        self.machines.entry(endpoint).or_default().has_replied = true;
        if self.awaits_overloaded_machines && !self.has_floor && stamp.may_follow_flood(&self.clock) {
            return Vec::new();
        }
        let (now, mut outage_ids) = (self.clock.now(), Vec::new());
        let timers =
            self.timers.iter().filter(|(_, timer)| !timer.has_expired && timer.control_carrier.is_some());
        for (id, limits) in Vec::from_iter(timers.map(|(id, timer)| (*id, self.get_timer_limits(timer)))) {
            let timer = self.timers.get_mut(&id).expect("the timer has just been listed");
            // Connections replace the datagrams only after an outage of those.
            if match carrier {
                Carrier::Datagram => timer.accepts_datagram_controls,
                Carrier::Stream => {
                    timer.controls.is_some_and(|controls| controls.has_gap_before(stamp, limits))
                }
            } {
                timer.control_carrier = Some(carrier);
            }
            let Some(controls) = timer.controls.as_mut().filter(|_| timer.control_carrier == Some(carrier))
            else {
                continue;
            };
            let has_connected =
                self.machines.get(&timer.endpoint).is_some_and(|machine| machine.connected_at.is_some());
            if controls.add_answer(carrier, stamp, now, has_connected, limits) {
                timer
                    .completed_at
                    .take_if(|time| timer.permits_adoption && *time < controls.find_earliest_expiry(limits));
            } else {
                timer.missing_datagram_count = timer.missing_datagram_count.max(timer.uses_datagrams.into());
                self.restart_request(id);
                outage_ids.push(id);
            }
        }
        self.has_had_outage |= !outage_ids.is_empty();
        outage_ids
    }

    /// Returns the control request that each full attempt needs next, if it takes them by `carrier`.
    pub fn list_due_controls(&self, carrier: Carrier) -> impl Iterator<Item = DueControl> {
        let timers = self.timers.iter().filter(move |(_, timer)| {
            self.awaits_controls
                && timer.control_carrier == Some(carrier)
                && timer.is_attempted_until(self.clock.now().saturating_sub(RETRY_TOLERANCE))
        });
        timers.filter_map(|(id, timer)| self.find_due_control(timer, self.estimate_expiry(*id)?))
    }

    /// Returns whether an outage has restarted a timer, or a control request has been due for longer than a window.
    pub fn has_unconfirmed_link(&self) -> bool {
        let mut controls = [Carrier::Datagram, Carrier::Stream]
            .into_iter()
            .flat_map(|carrier| self.list_due_controls(carrier));
        self.has_had_outage
            || controls
                .any(|control| self.clock.now().saturating_sub(control.get_send_time()) > self.claim_timeout)
    }

    fn find_due_control(&self, timer: &Timer, expiry_time: Duration) -> Option<DueControl> {
        let limits = self.get_timer_limits(timer);
        let late_time = timer.first_sent_at?.saturating_add((limits.interval / 2).max(3 * limits.round_trip));
        timer.controls?.find_due_control(expiry_time, late_time, timer.permits_adoption, limits)
    }

    /// Returns whether `id` is neither answered nor cancelled. An expired request stays open.
    pub fn is_open(&self, id: RequestId) -> bool {
        self.timers.contains_key(&id)
    }

    /// Returns whether `id` is open, and needs no full attempt any more: it has expired, or lacks only a control request.
    pub fn has_expired(&self, id: RequestId) -> bool {
        self.timers.get(&id).is_some_and(|timer| timer.has_expired || timer.completed_at.is_some())
    }

    fn update_timer(&mut self, id: RequestId, update: impl FnOnce(&mut Timer, &mut MachineRecord)) {
        let Some(timer) = self.timers.get_mut(&id) else { return };
        let now = self.clock.now();
        let is_counting = |timer: &Timer| timer.missing_datagram_count == 0 && now <= timer.attempt_end;
        timer.update_count(now);
        let (was_counting, counted_duration) =
            (is_counting(timer) && timer.first_sent_at.is_some(), timer.counted_duration);
        timer.first_sent_at.get_or_insert(now);
        update(timer, self.machines.entry(timer.endpoint).or_default());
        if is_counting(timer) && (!was_counting || timer.counted_duration < counted_duration) {
            // Time from before this attempt or restart must not be refunded into it.
            self.clock.refund_time(Duration::ZERO);
        }
        if is_counting(timer) {
            let start = SendStamp {
                sequence_number: self.transmission_count,
                time: timer.updated_at,
                ..SendStamp::default()
            };
            timer.controls.get_or_insert(ControlSeries::new(start));
            timer.attempted_at.get_or_insert(now);
        }
    }

    /// Records that `endpoint` waits for an address, or has got one. Its requests do not expire in between, and their
    /// time starts afterwards.
    pub fn record_lookup(&mut self, endpoint: Endpoint, is_pending: bool) {
        let (machine, now) = (self.machines.entry(endpoint).or_default(), self.clock.now());
        if is_pending {
            machine.lookup_start.get_or_insert(now);
        } else if machine.lookup_start.take().is_some() {
            machine.lookup_end = now;
            let timers = self
                .timers
                .iter()
                .filter(|(_, timer)| timer.endpoint == endpoint && timer.first_sent_at.is_some());
            for id in Vec::from_iter(timers.map(|(id, _)| *id)) {
                self.record_unsent_request(id);
            }
        }
    }

    /// Returns whether `endpoint` has waited for an address for a whole `window` since [`Self::restart_timers`].
    pub(crate) fn has_lookup_expired(&self, endpoint: Endpoint, window: Duration) -> bool {
        self.machines.get(&endpoint).and_then(|machine| machine.lookup_start).is_some_and(|start| {
            let duration = self.clock.now().saturating_sub(start.max(self.restarted_at));
            duration.div_f64(self.compute_scale()) >= window
        })
    }

    /// Discards the time that has counted against the open requests, the expired ones included.
    pub(crate) fn restart_timers(&mut self, awaits_overloaded_machines: bool) {
        (self.awaits_overloaded_machines, self.restarted_at) = (awaits_overloaded_machines, self.clock.now());
        for (_, timer) in &mut self.timers {
            timer.update_count(self.clock.now());
            (timer.counted_duration, timer.has_expired, timer.completed_at) = (Duration::ZERO, false, None);
        }
    }

    /// Records that `id` has been sent by datagram.
    pub fn record_datagram(&mut self, id: RequestId) {
        self.update_timer(id, |timer, _| {
            timer.missing_datagram_count = timer.missing_datagram_count.saturating_sub(1)
        });
    }

    /// Records that the client lacked a resource for a datagram to `endpoint`. Its full attempts need one more, where UDP applies.
    pub fn record_unsent_datagram(&mut self, endpoint: Endpoint) {
        for (_, timer) in
            self.timers.iter_mut().filter(|(_, timer)| timer.endpoint == endpoint && timer.uses_datagrams)
        {
            timer.missing_datagram_count = (timer.missing_datagram_count + 1).min(ATTEMPT_DATAGRAM_COUNT);
            // Its connection stays, so its controls must still show a gap.
            (timer.counted_duration, timer.completed_at) = (Duration::ZERO, None);
        }
    }

    /// Records that the client's device or proxy has held back the attempt at `id` until now. Its timer starts again.
    pub fn record_unsent_request(&mut self, id: RequestId) {
        self.update_timer(id, |timer, _| timer.discard_attempt());
    }

    /// Gives `id` all the time of a request that is first sent now.
    pub fn restart_request(&mut self, id: RequestId) {
        self.timers
            .entry(id)
            .and_modify(|timer| (timer.first_sent_at, timer.restarted_duration) = (None, None));
        self.record_unsent_request(id);
    }

    /// Records that the driver starts a pass over its sockets, which reads all that is queued now. With a backlog,
    /// only the requests whose time was up before the start of the last complete pass can expire.
    pub fn record_read_pass(&mut self, has_backlog: bool) {
        let now = self.clock.now();
        self.backlog = has_backlog.then(|| Backlog {
            read_until: self.backlog.map_or(now, |backlog| backlog.pass_started_at),
            pass_started_at: now,
        });
    }

    /// Returns the time up to which all received data has been read.
    pub(crate) fn get_read_time(&self) -> Duration {
        self.backlog.map_or(Duration::MAX, |backlog| backlog.read_until).min(self.clock.now())
    }

    /// Records that UDP does not apply to `id`: its datagram could not be sent, or the reply was unusable.
    pub fn record_datagram_failure(&mut self, id: RequestId) {
        self.update_timer(id, |timer, _| (timer.missing_datagram_count, timer.uses_datagrams) = (0, false));
    }

    /// Records that `id` has been queued on a connection that carries no other request. After a long interruption, its
    /// timer starts again.
    pub fn record_attempt(&mut self, id: RequestId) {
        let run_time = self.clock.run_time();
        self.update_timer(id, |timer, _| {
            // A machine can recover while a busy link stops the clock.
            let lateness =
                timer.retry_run_time.map_or(timer.updated_at.saturating_sub(timer.attempt_end), |time| {
                    run_time.saturating_sub(time)
                });
            if lateness > RETRY_TOLERANCE && timer.completed_at.is_none() {
                timer.discard_attempt();
            }
            (timer.attempt_end, timer.retry_run_time) = (Duration::MAX, None);
        });
    }

    /// Records that the connect for `id` has completed. The first restarts its timer, until the machine's answers
    /// have together taken one whole timeout more than their limits.
    pub fn record_connect(&mut self, id: RequestId) {
        let run_time = self.clock.run_time();
        self.update_timer(id, |timer, machine| {
            machine.connected_at = Some(run_time);
            if timer.restarted_duration.is_none() {
                let duration =
                    timer.counted_duration.min(timer.limit.window.saturating_sub(machine.overtime));
                timer.counted_duration -= duration;
                timer.restarted_duration = Some(duration);
            }
        });
    }

    /// Records that the client closes the pending connect of `id`. Without a floor, its machine gets the time of one that has completed it.
    pub fn record_closed_connect(&mut self, id: RequestId) {
        self.update_timer(id, |_, machine| machine.has_closed_connect = true);
    }

    /// Records that the connection of `id` has failed, after `wasted_byte_count` bytes that formed no message.
    pub fn record_failure(&mut self, id: RequestId, failure: ConnectionFailure, wasted_byte_count: u32) {
        let run_time = self.clock.run_time();
        self.update_timer(id, |timer, machine| {
            machine.has_rejected_connection |= match failure {
                ConnectionFailure::Local => false,
                ConnectionFailure::Reset => {
                    machine.connected_at.is_some_and(|time| run_time < time + MINIMUM_QUEUE_DURATION)
                }
                _ => machine.connected_at.is_some(),
            };
            machine.has_replied &= failure != ConnectionFailure::Unreachable;
            machine.has_closed_connect &= failure != ConnectionFailure::Unreachable;
            machine.wasted_byte_count = machine.wasted_byte_count.saturating_add(wasted_byte_count);
            let excess_count = machine.wasted_byte_count.saturating_sub(WASTED_BYTE_ALLOWANCE);
            let delay = match failure {
                ConnectionFailure::Unreachable | ConnectionFailure::Local => REFUSAL_RETRY_DELAY,
                ConnectionFailure::Reset => RESET_RETRY_DELAY + WASTED_BYTE_RETRY_DELAY * excess_count,
                ConnectionFailure::WrongKey => WRONG_KEY_RETRY_DELAY,
                ConnectionFailure::Corrupt => Duration::MAX,
            };
            timer.attempt_end = timer.attempt_end.min(timer.updated_at + delay.min(timer.limit.window / 2));
            timer.retry_run_time =
                (delay <= REFUSAL_RETRY_DELAY).then(|| timer.retry_run_time.unwrap_or(run_time + delay));
            if failure == ConnectionFailure::Local {
                timer.discard_attempt();
                timer.updated_at = timer.attempt_end;
            }
        });
    }

    /// Returns the time at which `id` needs its next connection attempt, so that its timer keeps running.
    pub fn get_retry_time(&self, id: RequestId) -> Duration {
        // A busy link stops the timer, and must not make the retries rarer.
        let busy_duration = self.clock.run_time() - self.clock.now();
        self.timers.get(&id).map_or(Duration::MAX, |timer| {
            timer
                .attempt_end
                .min(timer.retry_run_time.map_or(Duration::MAX, |time| time.saturating_sub(busy_duration)))
        })
    }

    /// Returns the bytes that failed connections to `endpoint` have wasted.
    pub fn get_wasted_byte_count(&self, endpoint: Endpoint) -> u32 {
        self.machines.get(&endpoint).map_or(0, |machine| machine.wasted_byte_count)
    }

    /// Closes `id`, which has been answered.
    ///
    /// Received bytes stop the clock for as long as a slow link would need for them, so on a fast link a
    /// modest flood could stop it for good. A prompt answer shows that the flood has built no queue.
    pub fn record_answer(&mut self, id: RequestId) {
        let limit = PROMPT_ANSWER_DURATION.max(2 * self.round_trip.unwrap_or_default());
        let Some(mut timer) = self.timers.remove(&id) else { return };
        timer.update_count(self.clock.now());
        let unused_duration = timer.limit.attempt_duration.saturating_sub(timer.counted_duration);
        self.machines.entry(timer.endpoint).or_default().overtime +=
            timer.restarted_duration.unwrap_or_default().saturating_sub(unused_duration);
        if self.clock.run_time() - timer.created_at <= limit {
            self.clock.refund_time(limit);
        }
    }

    /// Closes `id` without an answer. Its time counts against nobody.
    pub fn cancel_request(&mut self, id: RequestId) {
        self.timers.remove(&id);
    }

    /// Before any answer, the link is assumed to be slow.
    fn compute_scale(&self) -> f64 {
        self.round_trip.map_or(2.0, |round_trip| round_trip.div_duration_f64(NOMINAL_ROUND_TRIP).max(1.0))
    }

    fn scale_duration(&self, duration: Duration) -> Option<Duration> {
        Duration::try_from_secs_f64(duration.as_secs_f64() * self.compute_scale()).ok()
    }

    /// With the default window on a fast link, the interval is about 1.25 s, and the longest gap 1.7 s plus two round trips.
    fn get_timer_limits(&self, timer: &Timer) -> ControlLimits {
        let [window, claim_timeout] = [timer.limit.window, self.claim_timeout]
            .map(|duration| self.scale_duration(duration).unwrap_or(Duration::MAX));
        let round_trip = self.round_trip.unwrap_or_default() + JITTER_TOLERANCE;
        let (interval, duration) = if timer.permits_adoption {
            (claim_timeout / 10 * 3, window / 20 * 17)
        } else {
            (window, Duration::ZERO)
        };
        let longest_gap = interval.saturating_add(claim_timeout / 10 + 2 * round_trip);
        ControlLimits { round_trip, interval: interval.saturating_add(round_trip / 2), longest_gap, duration }
    }

    /// Returns the earliest time at which a request expires if nothing else happens, and its control requests are answered.
    pub fn find_next_expiry(&self) -> Option<Duration> {
        self.timers.keys().filter_map(|id| self.find_expiry(*id)).min()
    }

    /// Like [`Self::estimate_expiry`], but `None` while `id` waits for a connection attempt, or only for a control request.
    fn find_expiry(&self, id: RequestId) -> Option<Duration> {
        let (timer, time) = (&self.timers[&id], self.estimate_expiry(id)?);
        let is_confirmed = !self.awaits_controls
            || timer.control_carrier.is_none()
            || (timer.controls.is_some() && self.find_due_control(timer, time).is_none());
        (timer.is_attempted_until(time) && (is_confirmed || time > self.clock.now())).then_some(time)
    }

    /// Returns the time at which `id` expires if each of its failed connections is retried, and each control request answered, in time.
    pub fn estimate_expiry(&self, id: RequestId) -> Option<Duration> {
        let timer =
            self.timers.get(&id).filter(|timer| timer.missing_datagram_count == 0 && !timer.has_expired)?;
        let machine = self.machines.get(&timer.endpoint).filter(|machine| machine.lookup_start.is_none())?;
        if timer.completed_at.is_some() {
            return timer.completed_at;
        }
        let [window, attempt_duration] = [timer.limit.window, timer.limit.attempt_duration]
            .map(|duration| self.scale_duration(duration)?.checked_add(timer.extension));
        let mut time =
            timer.updated_at.checked_add(attempt_duration?)?.saturating_sub(timer.counted_duration);
        time = time.max(timer.first_sent_at?.max(machine.lookup_end).checked_add(window?)?);
        if let Some(controls) = timer.controls.filter(|_| timer.permits_adoption) {
            time = time.max(controls.find_earliest_expiry(self.get_timer_limits(timer)));
        }
        if self.awaits_overloaded_machines && machine.may_be_overloaded(self.has_floor) {
            time = time.max(
                self.restarted_at
                    .max(timer.attempted_at.unwrap_or_default().saturating_sub(self.claim_timeout / 2))
                    .saturating_add(timer.overload_deadline),
            );
        }
        Some(time)
    }

    /// Returns the requests that have timed out since the last call.
    pub fn expire_requests(&mut self) -> Vec<RequestId> {
        let now = self.get_read_time();
        let ids = self.timers.keys().copied();
        let expired_ids =
            Vec::from_iter(ids.filter(|id| self.find_expiry(*id).is_some_and(|time| time <= now)));
        for id in &expired_ids {
            self.timers.entry(*id).and_modify(|timer| timer.has_expired = true);
        }
        for id in Vec::from_iter(self.timers.keys().copied()) {
            let is_complete = |time: &Duration| {
                *time <= self.timers[&id].attempt_end && time.saturating_add(self.claim_timeout / 8) <= now
            };
            if let Some(time) = self.estimate_expiry(id).filter(is_complete) {
                self.timers.entry(id).and_modify(|timer| timer.completed_at = Some(time));
            }
        }
        expired_ids
    }
}
