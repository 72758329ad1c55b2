//! The proof that the client's link has worked throughout a timeout.
//!
//! A link that drops or queues all packets reports no error. It differs from a dead peer only in that the other peers are
//! silent too. So a full attempt counts only between the answers to *control requests*: any transmissions to a listed peer
//! that followed it.

use std::time::Duration;

use super::{LinkClock, PROMPT_ANSWER_DURATION};

/// A round trip may exceed the lowest by this much without delaying a timeout.
pub(super) const JITTER_TOLERANCE: Duration = Duration::from_millis(50);

/// How a request travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carrier {
    /// UDP.
    Datagram,
    /// A Noise connection.
    Stream,
}

/// The position of one transmission, and the readings of the clock at its time.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendStamp {
    pub(super) sequence_number: u64,
    pub(super) time: Duration,
    pub(super) run_time: Duration,
    pub(super) flood_duration: Duration,
}

impl SendStamp {
    /// Returns whether an answer that arrives now may have waited behind a flood.
    ///
    /// A flood fills the queue in front of the phone, which then drops the honest peer's packets. The flooder's own peers get theirs
    /// through by repeating them, so their answers show nothing. They also choose the round trip, so the limit does not grow with that.
    pub(super) fn may_follow_flood(&self, clock: &LinkClock) -> bool {
        let delay = clock.run_time().saturating_sub(self.run_time);
        delay > PROMPT_ANSWER_DURATION
            && 2 * clock.flood_duration().saturating_sub(self.flood_duration) >= delay
    }
}

/// The control request that one timer needs next. All times are link times.
#[derive(Clone, Copy, Debug)]
pub struct DueControl {
    /// Whether its timeout can permit an adoption. If not, it only names a peer as stalled.
    pub permits_adoption: bool,
    /// Whether none has been answered since the start of the attempt.
    pub is_first: bool,
    /// A later first or last one delays the timeout.
    pub due_time: Duration,
    /// One by this time can be repeated twice before `deadline`.
    pub periodic_time: Duration,
    /// Unless one by this time is answered, the timer starts again.
    pub deadline: Duration,
}

impl DueControl {
    /// Returns the latest time that delays no timeout, and leaves time for repeats.
    pub fn get_send_time(&self) -> Duration {
        self.due_time.min(self.periodic_time)
    }
}

/// What the control requests of one timer must meet.
#[derive(Clone, Copy, Debug)]
pub(super) struct ControlLimits {
    /// The time for a prompt answer.
    pub(super) round_trip: Duration,
    /// The time from one control request to the next.
    pub(super) interval: Duration,
    /// The most time between two answered ones that is no outage. It leaves time to repeat a lost one.
    pub(super) longest_gap: Duration,
    /// The least time from the first one to the timeout.
    pub(super) duration: Duration,
}

/// The answered control requests since the start of a full attempt, without an outage between them.
#[derive(Clone, Copy, Debug)]
pub(super) struct ControlSeries {
    /// The last of them, or the start of the attempt.
    last_stamp: SendStamp,
    /// The times of the first and the last answer. A stall of the link postpones the first.
    answer_times: Option<(Duration, Duration)>,
}

impl ControlSeries {
    pub(super) fn new(start: SendStamp) -> Self {
        Self { last_stamp: start, answer_times: None }
    }

    /// Returns whether an outage can lie between the last answered request and the transmission with `stamp`.
    pub(super) fn has_gap_before(&self, stamp: SendStamp, limits: ControlLimits) -> bool {
        stamp.time.saturating_sub(self.last_stamp.time) > limits.longest_gap
    }

    /// Adds the answer at `now` to the transmission with `stamp`. Returns false if packets may have been lost in an outage.
    /// `has_connected` is whether the timer's machine has completed a connect.
    pub(super) fn add_answer(
        &mut self,
        carrier: Carrier,
        stamp: SendStamp,
        now: Duration,
        has_connected: bool,
        limits: ControlLimits,
    ) -> bool {
        if stamp.sequence_number < self.last_stamp.sequence_number || stamp.time < self.last_stamp.time {
            return true;
        }
        let (first_time, last_time) = self.answer_times.unwrap_or((now, now));
        let (has_gap, excess_delay) = (
            self.has_gap_before(stamp, limits),
            now.saturating_sub(last_time).saturating_sub(limits.longest_gap),
        );
        // The attempt had left before the first answer, so a later queue holds only its reply, or the request that follows a connect.
        let first_time =
            if has_connected && !excess_delay.is_zero() { now } else { first_time + excess_delay };
        (self.last_stamp, self.answer_times) = (stamp, Some((first_time, now)));
        // A delayed datagram has waited in a queue, but a connection also hides a loss as a delay.
        !has_gap && (excess_delay.is_zero() || carrier == Carrier::Datagram)
    }

    /// Returns the earliest time of the timeout. It counts from the time by which the attempt has left the uplink.
    pub(super) fn find_earliest_expiry(&self, limits: ControlLimits) -> Duration {
        let start_time = self
            .answer_times
            .map_or(self.last_stamp.time, |(time, _)| time.saturating_sub(limits.round_trip));
        start_time.saturating_add(limits.duration)
    }

    /// Returns the next control request for a timeout at `expiry_time`, or `None` if the replies that were due by then have passed
    /// the link. The first is not due before `late_time`, when the request's own answer is overdue.
    pub(super) fn find_due_control(
        &self,
        expiry_time: Duration,
        late_time: Duration,
        permits_adoption: bool,
        limits: ControlLimits,
    ) -> Option<DueControl> {
        let (is_first, last_time) = (self.answer_times.is_none(), self.last_stamp.time);
        let due_time = match is_first {
            true => expiry_time.saturating_sub(limits.duration.max(limits.round_trip)).max(late_time),
            false => Some(expiry_time.saturating_sub(limits.round_trip)).filter(|time| *time > last_time)?,
        };
        let [periodic_time, deadline] =
            [limits.interval, limits.longest_gap].map(|duration| last_time.saturating_add(duration));
        Some(DueControl { permits_adoption, is_first, due_time, periodic_time, deadline })
    }
}
