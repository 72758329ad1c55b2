//! When each request of a call is sent, and by which carrier.
//!
//! In each step, a state machine passes all its [`Need`]s to [`Scheduler::serve_need`], the most urgent first. Five rules apply:
//!
//! 1. **Send when due.** A request leaves at once, or when its machine's ticket is due. So does the request for the rest of a partial answer.
//! 2. **Hedge.** Once all requests of a need are late, it goes to its next candidates.
//! 3. **Repeat.** Without candidates, the request with the fewest losses is repeated after a jittered, doubling timeout.
//! 4. **Add a carrier** with every third hedge or repeat that follows no answer. Further hedges have it sooner, and so
//!    does the first where UDP has not been shown to work.
//! 5. **Take each hedge and repeat from the call's [`bucket`].** Answers refill it, and time does slowly. A long wait shrinks it.
//!
//! Only a [full attempt](attempt) has a fixed schedule and takes no token. A delay here never causes a timeout. See `journal/scheduler.md`.

mod attempt;
#[cfg(test)]
mod tests;

use std::time::Duration;

#[cfg(test)]
pub(crate) use attempt::find_due_time;
use litemap::LiteMap;
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, Endpoint, RequestId, Timeouts};

use crate::{
    bucket,
    requests::{Carrier, Protocol, RequestTable},
};

const LONGEST_TIMEOUT: Duration = Duration::from_secs(8);
/// The losses of a need after which it tries the other carrier, and between those tries.
const CARRIER_LOSS_COUNT: u32 = 3;
/// The same for repeats, once a datagram has reported an overload. Hedges are slower, and need two fewer.
/// A connection costs a node as much as three syncs.
const BUSY_CARRIER_LOSS_COUNT: u32 = 6;
/// The same whatever has been answered in between, for a link that passes only some replies. After a ticket, which explains
/// losses, it takes this many in a row.
const SCATTERED_LOSS_COUNT: u32 = 12;
/// The further tokens for a connect, or one less to a further machine. The kernel repeats an unanswered SYN.
const CARRIER_TOKEN_COUNT: u32 = 2;
/// The first such connect is abandoned after this time, just before its next SYN. It doubles for each further one.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1950);
/// A call on whose link UDP has worked connects this long after a datagram. Otherwise all the calls that an overload has
/// left unanswered would connect although it has ended, and cause the next.
const CONNECT_DELAY: Duration = Duration::from_millis(600);
const TOKENS_PER_ANSWER: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Each request gets a full attempt, so it can time out. Hedges take no token.
    Timed,
    /// The same for a machine that has been slow before. The connection comes first, so that the timer starts early.
    Overdue,
    /// The first transmission takes no token.
    Normal,
    /// It stands in for a request that has failed, so every transmission takes a token.
    Fallback,
    /// Each request is sent once, without a token.
    Once,
}

/// Something that one answer of any of several machines provides.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Need<'a> {
    /// Its open requests, the oldest first.
    pub(crate) requests: &'a [RequestId],
    /// The machines that its next hedge asks, all at once and for one token.
    pub(crate) candidates: &'a [Endpoint],
    pub(crate) priority: Priority,
    /// How long a machine may take for it, beyond a round trip.
    pub(crate) service_time: Duration,
}

/// A state machine with a table of requests.
pub(crate) trait Requester {
    type Protocol: Protocol;

    fn split_mut(&mut self) -> (&mut RequestTable, &mut Self::Protocol);
}

impl<P: Protocol> Requester for (&mut RequestTable, &mut P) {
    type Protocol = P;

    fn split_mut(&mut self) -> (&mut RequestTable, &mut P) {
        (self.0, self.1)
    }
}

/// What the client assumes about its link before any answer.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LinkProfile {
    /// Whether a datagram has been answered on this network before. If not, the first loss adds the other carrier.
    pub(crate) has_used_datagrams: bool,
    /// Whether a request that has both carriers starts over Noise, until a datagram is answered.
    pub(crate) defers_datagrams: bool,
    /// The lower bound of the retransmission timeout, for a proxy.
    pub(crate) minimum_timeout: Duration,
}

#[derive(Debug, Default)]
struct Schedule {
    /// The transmissions since the last reply, and the link time of the next repeat.
    send_count: u32,
    repeat_time: Duration,
    is_full_attempt: bool,
    /// The link time at which its pending connect is abandoned.
    connect_deadline: Option<Duration>,
    /// The link time of a connect that any answer by datagram cancels.
    connect_time: Option<Duration>,
}

/// The scheduler of one state machine. Its times are link times.
#[derive(Debug)]
pub(crate) struct Scheduler {
    profile: LinkProfile,
    schedules: LiteMap<RequestId, Schedule>,
    /// The answers of the table that have added tokens.
    answer_count: u32,
    /// The hedges and repeats since the last answer or added carrier, and whether one has been added since the last answer.
    repeat_count: u32,
    has_added_carrier: bool,
    /// The hedges and repeats since the last added carrier.
    scattered_count: u32,
    abandoned_connect_count: u32,
    wake_time: Duration,
    /// Draws the jitter.
    generator: StdRng,
}

impl<'a> Need<'a> {
    /// Returns a need without candidates and service time.
    pub(crate) fn new(requests: &'a [RequestId], priority: Priority) -> Self {
        Self { requests, candidates: &[], priority, service_time: Duration::ZERO }
    }
}

impl Scheduler {
    pub(crate) fn new(profile: LinkProfile, seed: [u8; 32]) -> Self {
        Self {
            profile,
            schedules: LiteMap::new(),
            answer_count: 0,
            repeat_count: 0,
            has_added_carrier: false,
            scattered_count: 0,
            abandoned_connect_count: 0,
            wake_time: Duration::MAX,
            generator: StdRng::from_seed(seed),
        }
    }

    pub(crate) fn profile(&self) -> LinkProfile {
        self.profile
    }

    /// Sends what is due of `need`. `open_request` adds the request for a candidate to the table.
    pub(crate) fn serve_need<R: Requester>(
        &mut self,
        requester: &mut R,
        mut need: Need<'_>,
        mut open_request: impl FnMut(&mut R, Endpoint) -> RequestId,
    ) {
        let (table, protocol) = requester.split_mut();
        need.requests.iter().for_each(|id| self.continue_request(table, protocol, &need, *id));
        let timeouts = protocol.timeouts_mut();
        let late_times =
            need.requests.iter().map(|id| self.find_late_time(table, timeouts, *id, need.service_time));
        let late_time = late_times.max().unwrap_or_default();
        if need.candidates.is_empty() {
            return self.repeat_request(table, protocol, &need, late_time);
        } else if !self.is_due(timeouts, late_time)
            || !(self.is_free(&need) || self.take_token(table, timeouts, 0))
        {
            return;
        }
        for &endpoint in need.candidates {
            let id = open_request(requester, endpoint);
            let (table, protocol) = requester.split_mut();
            match need.priority {
                Priority::Timed | Priority::Overdue => self.continue_request(table, protocol, &need, id),
                _ => self.send_request(table, protocol, &need, id),
            }
            self.wake_at(self.find_late_time(table, protocol.timeouts_mut(), id, need.service_time));
            // Only the first can get the other carrier.
            need.requests = &[];
        }
    }

    /// Like [`Self::serve_need`], for a need without candidates.
    pub(crate) fn serve_requests(&mut self, requester: &mut impl Requester, need: Need<'_>) {
        self.serve_need(requester, need, |_, endpoint| unreachable!("{endpoint:?} is no candidate"));
    }

    /// Ends a step. Returns the time of the next one.
    pub(crate) fn finish_step(&mut self, requester: &mut impl Requester) -> Duration {
        let (table, protocol) = requester.split_mut();
        let timeouts = protocol.timeouts_mut();
        self.credit_answers(table, timeouts);
        self.schedules.retain(|id, _| table.entries().contains_key(id));
        for (id, schedule) in &mut self.schedules {
            if schedule.connect_deadline.take_if(|time| *time <= timeouts.clock().now()).is_some() {
                self.abandoned_connect_count += u32::from(table.abandon_connect(timeouts, *id));
            }
            self.wake_time = self.wake_time.min(schedule.connect_deadline.unwrap_or(Duration::MAX));
        }
        std::mem::replace(&mut self.wake_time, Duration::MAX)
    }

    /// Returns a factor for a timeout, which keeps the calls that have started together from repeating together.
    pub(crate) fn draw_jitter(&mut self) -> f64 {
        self.generator.random_range(0.75..1.25)
    }

    /// Returns whether `id` gets a connect unless a datagram is answered first.
    pub(crate) fn plans_connect(&self, id: RequestId) -> bool {
        self.schedules.get(&id).is_some_and(|schedule| schedule.connect_time.is_some())
    }

    /// Makes the next step start at `time` at the latest.
    pub(crate) fn wake_at(&mut self, time: Duration) {
        self.wake_time = self.wake_time.min(time);
    }

    /// Returns whether `time` has come. If not, a step starts then.
    pub(crate) fn is_due(&mut self, timeouts: &Timeouts, time: Duration) -> bool {
        let is_due = time <= timeouts.clock().now();
        if !is_due {
            self.wake_at(time);
        }
        is_due
    }

    /// Returns [`RequestTable::find_late_time`], but no earlier than the profile's minimum allows.
    pub(crate) fn find_late_time(
        &self,
        table: &RequestTable,
        timeouts: &Timeouts,
        id: RequestId,
        service_time: Duration,
    ) -> Duration {
        let time = table.find_late_time(timeouts, id, service_time);
        let extension = self.profile.minimum_timeout.saturating_sub(table.get_retransmission_timeout());
        if time.is_zero() { time } else { time.saturating_add(extension) }
    }

    /// Rule 1, and the full attempt.
    fn continue_request(
        &mut self,
        table: &mut RequestTable,
        protocol: &mut impl Protocol,
        need: &Need<'_>,
        id: RequestId,
    ) {
        if let Some(time) = self.schedules.entry(id).or_default().connect_time.take()
            && !table.has_datagram_answer()
        {
            match self.is_due(protocol.timeouts_mut(), time) {
                true => self.add_connection(table, protocol, id, 1),
                false => self.schedules.entry(id).or_default().connect_time = Some(time),
            }
        }
        let (entry, timeouts) = (&table.entries()[&id], protocol.timeouts_mut());
        let schedule = self.schedules.entry(id).or_default();
        if entry.progress_at.is_some() || !entry.is_sent() {
            schedule.send_count = 0;
        }
        // The timer of a request with three flights and a connection runs, so its datagrams must not be held back.
        schedule.is_full_attempt = !timeouts.has_expired(id)
            && (matches!(need.priority, Priority::Timed | Priority::Overdue)
                || (schedule.is_full_attempt && entry.is_sent())
                || (entry.flight_count >= ATTEMPT_DATAGRAM_COUNT
                    && entry.has_connection()
                    && entry.is_timed()));
        if let Some(due_time) = table.get_due_time(timeouts, id) {
            self.wake_at(timeouts.clock().now() + (due_time - timeouts.clock().elapsed()));
        } else if schedule.is_full_attempt {
            schedule.connect_deadline = None;
            if need.priority == Priority::Overdue && entry.first_attempt_at.is_none() {
                table.send_with_allowance(protocol, id, Carrier::Stream, table.select_attempt_allowance(id));
            }
            self.send_full_attempt(table, protocol, id);
        } else if !entry.is_sent() {
            if entry.is_deferred || self.is_free(need) || self.take_token(table, timeouts, 0) {
                self.send_request(table, protocol, need, id);
            }
        } else if entry.progress_at.is_some()
            && entry.uses_datagrams
            && entry.can_repeat()
            && self.is_due(timeouts, table.compute_loss_time(timeouts, id))
        {
            self.send_request(table, protocol, &Need { requests: &[], ..*need }, id);
        }
    }

    fn send_full_attempt(&mut self, table: &mut RequestTable, protocol: &mut impl Protocol, id: RequestId) {
        let carriers = [Carrier::Stream, Carrier::Datagram, Carrier::Stream];
        for carrier in carriers {
            let timeouts = protocol.timeouts_mut();
            if attempt::find_due_time(table, timeouts, id, carrier)
                .is_some_and(|time| time <= timeouts.clock().now())
            {
                table.send_with_allowance(protocol, id, carrier, table.select_attempt_allowance(id));
            }
        }
        let timeouts = protocol.timeouts_mut();
        let due_times =
            carriers.into_iter().filter_map(|carrier| attempt::find_due_time(table, timeouts, id, carrier));
        self.wake_at(due_times.min().unwrap_or(Duration::MAX));
    }

    /// Rule 3. A request that has timed out leaves half of the bucket to the others.
    fn repeat_request(
        &mut self,
        table: &mut RequestTable,
        protocol: &mut impl Protocol,
        need: &Need<'_>,
        late_time: Duration,
    ) {
        let timeouts = protocol.timeouts_mut();
        let repeatable = need.requests.iter().copied().filter(|id| {
            let entry = &table.entries()[id];
            need.priority != Priority::Once
                && !self.schedules[id].is_full_attempt
                && entry.is_sent()
                && entry.can_repeat()
                && (entry.uses_datagrams || !entry.has_connection())
                && table.get_due_time(timeouts, *id).is_none()
        });
        let Some(id) = repeatable.min_by_key(|id| self.schedules[id].send_count) else { return };
        let reserve = if timeouts.has_expired(id) { bucket::CAPACITY / 2 } else { 0 };
        if self.is_due(timeouts, late_time.max(self.schedules[&id].repeat_time))
            && self.take_token(table, timeouts, reserve)
        {
            self.send_request(table, protocol, need, id);
            self.wake_at(self.schedules[&id].repeat_time);
        }
    }

    /// Sends `id` by its usual carrier, and by the other one if rule 4 says so.
    fn send_request(
        &mut self,
        table: &mut RequestTable,
        protocol: &mut impl Protocol,
        need: &Need<'_>,
        id: RequestId,
    ) {
        let (entry, timeouts) = (&table.entries()[&id], protocol.timeouts_mut());
        let now = timeouts.clock().now();
        let uses_stream = table.prefers_stream(entry)
            || timeouts.has_expired(id)
            || (self.profile.defers_datagrams && !table.has_datagram_answer());
        let (usual, other) = if uses_stream {
            (Carrier::Stream, Carrier::Datagram)
        } else {
            (Carrier::Datagram, Carrier::Stream)
        };
        // A connect that is refused or reset repeats no SYN, and is replaced for free.
        let is_replacement =
            need.requests.last().is_some_and(|id| table.entries()[id].failed_attempt_count > 0);
        if entry.uses_datagrams
            && (is_replacement || (uses_stream && entry.has_connection()) || self.adds_carrier(table, need))
        {
            if other == Carrier::Datagram || entry.has_connection() {
                table.send(protocol, id, other);
            } else if is_replacement {
                self.add_connection(table, protocol, id, 0);
            } else if self.profile.has_used_datagrams && !table.has_datagram_answer() {
                self.schedules.entry(id).or_default().connect_time = Some(now + CONNECT_DELAY);
                self.wake_at(now + CONNECT_DELAY);
            } else {
                let token_count = CARRIER_TOKEN_COUNT - u32::from(!need.candidates.is_empty());
                self.add_connection(table, protocol, id, token_count);
            }
        }
        table.send(protocol, id, usual);
        let is_repeat = self.schedules.get(&id).is_some_and(|schedule| schedule.send_count > 0);
        let jitter = if is_repeat { self.draw_jitter() } else { 1.0 };
        let schedule = self.schedules.entry(id).or_default();
        let timeout =
            (table.get_retransmission_timeout() + need.service_time).max(self.profile.minimum_timeout);
        let timeout = timeout.saturating_mul(1 << schedule.send_count.min(8)).min(LONGEST_TIMEOUT);
        (schedule.send_count, schedule.repeat_time) =
            (schedule.send_count + 1, now + timeout.mul_f64(jitter));
    }

    fn add_connection(
        &mut self,
        table: &mut RequestTable,
        protocol: &mut impl Protocol,
        id: RequestId,
        token_count: u32,
    ) {
        let timeouts = protocol.timeouts_mut();
        table.budget().bucket.remove_tokens(get_client_time(table, timeouts), token_count);
        let timeout = CONNECT_TIMEOUT * (1 << (self.abandoned_connect_count / 3).min(3));
        self.schedules.entry(id).or_default().connect_deadline = Some(timeouts.clock().now() + timeout);
        table.send(protocol, id, Carrier::Stream);
    }

    /// Rule 4.
    fn adds_carrier(&mut self, table: &RequestTable, need: &Need<'_>) -> bool {
        let loss_count = if need.priority == Priority::Once { 0 } else { self.count_losses(need) };
        let is_udp_proven =
            (self.profile.has_used_datagrams || table.has_datagram_answer()) && !table.has_fallback_answer();
        self.repeat_count += u32::from(loss_count > 0);
        self.scattered_count +=
            u32::from(loss_count > 0 && !table.has_had_ticket() && !table.has_fallback_answer());
        // The machine of the last connect may be dead, so a further machine gets one sooner.
        let interval = match (is_udp_proven, self.has_added_carrier, !need.candidates.is_empty()) {
            (true, ..) if table.has_had_ticket() => SCATTERED_LOSS_COUNT,
            (true, false, is_hedge)
                if table
                    .machines()
                    .values()
                    .any(|machine| machine.is_busy && machine.has_datagram_answer) =>
            {
                BUSY_CARRIER_LOSS_COUNT - 2 * u32::from(is_hedge)
            }
            (false, false, _) | (false, true, true) => 1,
            (true, true, true) => CARRIER_LOSS_COUNT - 1,
            _ => CARRIER_LOSS_COUNT,
        };
        let is_due = loss_count > u32::from(is_udp_proven)
            && (self.repeat_count >= interval || self.scattered_count >= SCATTERED_LOSS_COUNT);
        if is_due {
            (self.repeat_count, self.scattered_count, self.has_added_carrier) = (0, 0, true);
        }
        is_due
    }

    fn count_losses(&self, need: &Need<'_>) -> u32 {
        need.requests.iter().filter_map(|id| self.schedules.get(id)).map(|schedule| schedule.send_count).sum()
    }

    /// Returns whether the next first transmission for `need` takes no token.
    fn is_free(&self, need: &Need<'_>) -> bool {
        match need.priority {
            Priority::Timed | Priority::Overdue | Priority::Once => true,
            Priority::Normal => self.count_losses(need) == 0,
            Priority::Fallback => false,
        }
    }

    /// Rule 5. If the bucket has no more than `reserve` tokens, returns false, and a step starts when it has.
    fn take_token(&mut self, table: &RequestTable, timeouts: &Timeouts, reserve: u32) -> bool {
        self.credit_answers(table, timeouts);
        let (bucket, time) = (&table.budget().bucket, get_client_time(table, timeouts));
        let has_token =
            self.is_due(timeouts, timeouts.clock().now() + bucket.compute_wait(time, reserve + 1));
        if has_token {
            bucket.remove_tokens(time, 1);
        }
        has_token
    }

    fn credit_answers(&mut self, table: &RequestTable, timeouts: &Timeouts) {
        let new_count =
            table.answer_count() - std::mem::replace(&mut self.answer_count, table.answer_count());
        if new_count > 0 {
            table.budget().bucket.add_tokens(
                get_client_time(table, timeouts),
                TOKENS_PER_ANSWER * new_count,
                table.is_served(),
            );
            (self.repeat_count, self.has_added_carrier) = (0, false);
        }
    }
}

fn get_client_time(table: &RequestTable, timeouts: &Timeouts) -> Duration {
    table.budget().start_time + timeouts.clock().elapsed()
}
