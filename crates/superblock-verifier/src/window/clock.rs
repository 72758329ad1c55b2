//! The clock on which timeouts run.

use std::time::Duration;

/// The runtime's timers stop while a phone is suspended, so a driver wakes at least this often.
pub const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A longer pause of the process is a suspension, after which no claim is fresh.
pub const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(5);
/// An input that is later than this shows that the process did not run.
const SCHEDULING_TOLERANCE: Duration = Duration::from_millis(100);
/// The time of one byte on the slowest supported link, 16 kbit/s, with its packet's overhead.
const LONGEST_BYTE_DURATION: Duration = Duration::from_micros(600);
/// The time of one byte at 400 kbit/s. A link that has been faster can still fall to that rate.
const SHORTEST_BYTE_DURATION: Duration = Duration::from_micros(20);
/// The IPv6 and TCP headers. Even an empty packet occupies the link.
const PACKET_HEADER_BYTES: usize = 60;

/// Measures *link time*: the driver's time without the intervals in which the process did not run or
/// the link may have been busy receiving. No peer times out for either.
#[derive(Debug, Default)]
pub struct LinkClock {
    elapsed: Duration,
    /// The driver's time by which the next input is due.
    wake_time: Duration,
    /// The time for which the process has run.
    run_time: Duration,
    /// The part of `run_time` that is attributed to received bytes.
    busy_duration: Duration,
    /// The part of `busy_duration` for unrequested bytes that [`Self::refund_time`] may count as idle.
    refundable_duration: Duration,
    /// The time for which foreign bytes may have occupied the link.
    flood_duration: Duration,
    last_read_time: Duration,
    last_read_duration: Duration,
    read_byte_count: u32,
    /// An upper bound from the best rate that the link has shown.
    byte_duration: Option<Duration>,
    is_suspended: bool,
    /// Added to [`SCHEDULING_TOLERANCE`].
    timer_resolution: Duration,
}

impl LinkClock {
    /// Returns the driver's time.
    pub fn elapsed(&self) -> Duration {
        self.elapsed
    }

    /// Returns the time for which the process has run, in which round trips are measured.
    pub fn run_time(&self) -> Duration {
        self.run_time
    }

    /// Returns the link time.
    pub fn now(&self) -> Duration {
        self.run_time - self.busy_duration
    }

    /// Returns the driver's time by which the next input is due.
    pub fn wake_time(&self) -> Duration {
        self.wake_time
    }

    /// Returns whether the process has been paused for longer than [`SUSPENSION_THRESHOLD`].
    pub fn is_suspended(&self) -> bool {
        self.is_suspended
    }

    /// Returns the longest time that `byte_count` bytes may occupy the link.
    pub fn compute_transfer_time(&self, byte_count: usize) -> Duration {
        self.byte_duration.unwrap_or(LONGEST_BYTE_DURATION) * u32::try_from(byte_count).unwrap_or(u32::MAX)
    }

    /// Expects the next input at `link_time` at the latest, assuming an idle link from now on.
    pub fn set_timer(&mut self, link_time: Duration) {
        self.wake_time = self.elapsed + link_time.saturating_sub(self.now()).min(CLOCK_POLL_INTERVAL);
    }

    /// Declares that the driver's timers can be late by `resolution` while the process runs.
    pub fn set_timer_resolution(&mut self, resolution: Duration) {
        self.timer_resolution = resolution;
    }

    /// Moves to the driver's time `elapsed`.
    pub fn advance_to(&mut self, elapsed: Duration) {
        let elapsed = elapsed.max(self.elapsed);
        let lateness = elapsed.saturating_sub(self.wake_time.max(self.elapsed));
        self.is_suspended |= lateness > SUSPENSION_THRESHOLD;
        if lateness.saturating_sub(self.timer_resolution) > SCHEDULING_TOLERANCE {
            // The pause may have begun at the last input, and the replies that wait in the sockets take time to read.
            self.busy_duration = (self.busy_duration + SCHEDULING_TOLERANCE).min(self.run_time);
            self.last_read_time = self.run_time;
        } else {
            self.run_time += elapsed - self.elapsed;
        }
        self.elapsed = elapsed;
    }

    /// Moves to the driver's time `elapsed`, and counts none of the time since the last input. The caller knows that the process has run.
    pub fn skip_to(&mut self, elapsed: Duration) {
        self.elapsed = elapsed.max(self.elapsed);
        self.wake_time = self.elapsed;
    }

    /// Records an event after which no claim is fresh, as after a suspension.
    pub fn record_interruption(&mut self) {
        self.is_suspended = true;
    }

    /// Records that `byte_count` bytes have just arrived.
    pub fn record_read(&mut self, byte_count: usize) {
        self.read_byte_count = self.read_byte_count.saturating_add(byte_count.try_into().unwrap_or(u32::MAX));
        // Bytes arrive during a pause too.
        let mean_duration = self.elapsed / self.read_byte_count.max(1);
        let byte_duration = mean_duration.clamp(SHORTEST_BYTE_DURATION, self.compute_transfer_time(1));
        // The first bytes waited for a round trip, not for the link.
        if self.byte_duration.replace(byte_duration).is_some() {
            self.last_read_duration = (self.run_time - self.last_read_time)
                .min(self.compute_transfer_time(byte_count.saturating_add(PACKET_HEADER_BYTES)));
            self.busy_duration += self.last_read_duration;
        }
        self.last_read_time = self.run_time;
    }

    /// Records that the bytes of the last read answered no request but a control request.
    pub fn mark_read_unrequested(&mut self) {
        self.refundable_duration += std::mem::take(&mut self.last_read_duration);
    }

    /// Records that the bytes of the last read answered no request at all, so they may be part of a flood.
    pub fn mark_read_foreign(&mut self) {
        self.flood_duration += self.last_read_duration;
        self.mark_read_unrequested();
    }

    /// Records that the device has received `byte_count` bytes that reached no socket of the call. They do not stop the clock,
    /// because other programs can receive at any rate.
    pub fn record_foreign_bytes(&mut self, byte_count: usize) {
        self.flood_duration += self.compute_transfer_time(byte_count);
    }

    pub(super) fn flood_duration(&self) -> Duration {
        self.flood_duration
    }

    /// Returns the time for which unrequested bytes have stopped the clock, and which a prompt answer refunds.
    pub fn refundable_duration(&self) -> Duration {
        self.refundable_duration
    }

    /// Counts up to `limit` of the time of the unrequested bytes since the last call as idle after all.
    pub(crate) fn refund_time(&mut self, limit: Duration) {
        self.busy_duration -= std::mem::take(&mut self.refundable_duration).min(limit);
    }
}
