//! The clock that peers' timeouts run on, and the rule for suspensions.

use std::time::Duration;

/// The runtime's timers stop while a phone is suspended, so a driver wakes at least this often.
pub const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// An input that is later than this shows that the process did not run.
const SCHEDULING_TOLERANCE: Duration = Duration::from_millis(100);
/// A longer stall is a suspension, after which no claim is fresh.
pub(crate) const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(5);
/// The time of one byte on the slowest supported link, 16 kbit/s, with its packet's overhead.
const LONGEST_BYTE_DURATION: Duration = Duration::from_micros(600);
/// The time of one byte at 400 kbit/s. A link that has been faster can still fall to that rate.
const SHORTEST_BYTE_DURATION: Duration = Duration::from_micros(20);

/// Time without the intervals in which the link was receiving or the process was stalled, so that no
/// peer times out for either. It is also the timer table: it keeps the next time that was asked about.
#[derive(Debug)]
pub struct LinkClock {
    elapsed: Duration,
    paused_duration: Duration,
    /// The part of `paused_duration` in which the process was stalled.
    stalled_duration: Duration,
    last_read: Duration,
    read_byte_count: u32,
    /// An upper bound from the best rate that the link has shown.
    byte_duration: Duration,
    next_timer: Duration,
}

impl Default for LinkClock {
    fn default() -> Self {
        Self {
            elapsed: Duration::ZERO,
            paused_duration: Duration::ZERO,
            stalled_duration: Duration::ZERO,

            last_read: Duration::ZERO,
            read_byte_count: 0,
            byte_duration: LONGEST_BYTE_DURATION,
            next_timer: Duration::MAX,
        }
    }
}

impl LinkClock {
    /// Returns the driver's time.
    pub fn elapsed(&self) -> Duration {
        self.elapsed
    }

    /// Returns the time for which the process has run, in which round trips are measured.
    pub fn get_run_time(&self) -> Duration {
        self.elapsed - self.stalled_duration
    }

    /// Returns this clock's time.
    pub fn now(&self) -> Duration {
        self.elapsed - self.paused_duration
    }

    /// Moves to the driver's time `elapsed`. Returns false if the process was suspended.
    pub fn advance_to(&mut self, elapsed: Duration) -> bool {
        let stall = elapsed.saturating_sub(self.get_wake_time());
        if stall > SCHEDULING_TOLERANCE {
            self.paused_duration += stall;
            self.last_read += stall;
            self.stalled_duration += stall;
        }
        self.elapsed = self.elapsed.max(elapsed);
        stall <= SUSPENSION_THRESHOLD
    }

    /// Records that `byte_count` bytes have just arrived.
    pub fn record_read(&mut self, byte_count: usize) {
        let byte_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        self.read_byte_count = self.read_byte_count.saturating_add(byte_count);
        let mean_duration = self.get_run_time() / self.read_byte_count.max(1);
        self.byte_duration = mean_duration.clamp(SHORTEST_BYTE_DURATION, self.byte_duration);
        // The first bytes waited for a round trip, not for the link.
        if self.read_byte_count > byte_count {
            let busy_duration = (self.elapsed - self.last_read).min(self.byte_duration * byte_count);
            self.paused_duration += busy_duration;
        }
        self.last_read = self.elapsed;
    }

    /// Returns the time that has been attributed to received bytes.
    pub fn get_busy_duration(&self) -> Duration {
        self.paused_duration - self.stalled_duration
    }

    /// Returns whether the link has shown 400 kbit/s, so that bytes may have taken less time than assumed.
    pub fn is_link_fast(&self) -> bool {
        self.byte_duration == SHORTEST_BYTE_DURATION
    }

    /// Counts `duration` of the busy time as idle after all.
    pub fn record_idle_time(&mut self, duration: Duration) {
        self.paused_duration -= duration.min(self.get_busy_duration());
    }

    /// Returns whether this clock has reached `time`, and otherwise sets a timer for it.
    pub fn has_reached(&mut self, time: Duration) -> bool {
        let has_reached = time <= self.now();
        if !has_reached {
            self.next_timer = self.next_timer.min(time);
        }
        has_reached
    }

    /// Removes all timers, before the calls of [`Self::has_reached`] that set them again.
    pub fn clear_timers(&mut self) {
        self.next_timer = Duration::MAX;
    }

    /// Returns the driver's time of the next timer, assuming an idle link from now on.
    pub fn get_wake_time(&self) -> Duration {
        self.next_timer
            .saturating_add(self.paused_duration)
            .clamp(self.elapsed, self.elapsed + CLOCK_POLL_INTERVAL)
    }
}
