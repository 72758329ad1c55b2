//! The clock that peers' timeouts run on.

use std::time::Duration;

/// The time that one byte occupies on the slowest supported link, 160 kbit/s.
const BYTE_DURATION: Duration = Duration::from_micros(50);
/// A longer interval between two reads shows that the link was idle.
const MAXIMUM_BUSY_INTERVAL: Duration = Duration::from_millis(150);
/// A first claim slower than this scales the timeouts, up to [`MAXIMUM_TIMEOUT_FACTOR`].
const NOMINAL_CLAIM_LATENCY: Duration = Duration::from_millis(400);
const MAXIMUM_TIMEOUT_FACTOR: f64 = 2.0;

/// Time without the intervals in which the link was receiving, so that no peer times out because
/// others saturate the link. It also estimates the link's latency from the first claim.
#[derive(Debug, Default)]
pub(super) struct LinkClock {
    elapsed: Duration,
    busy_duration: Duration,
    last_read: Duration,
    first_claim_latency: Option<Duration>,
}

impl LinkClock {
    /// Returns the caller's time.
    pub(super) fn elapsed(&self) -> Duration {
        self.elapsed
    }

    /// Returns this clock's time.
    pub(super) fn now(&self) -> Duration {
        self.elapsed - self.busy_duration
    }

    /// Converts one of this clock's times to the caller's, assuming an idle link from now on.
    pub(super) fn to_elapsed(&self, time: Duration) -> Duration {
        time + self.busy_duration
    }

    pub(super) fn advance_to(&mut self, elapsed: Duration) {
        self.elapsed = self.elapsed.max(elapsed);
    }

    pub(super) fn record_read(&mut self, byte_count: usize) {
        let transfer_duration = BYTE_DURATION * u32::try_from(byte_count).unwrap_or(u32::MAX);
        self.busy_duration +=
            (self.elapsed - self.last_read).min(transfer_duration).min(MAXIMUM_BUSY_INTERVAL);
        self.last_read = self.elapsed;
    }

    pub(super) fn record_claim(&mut self, latency: Duration) {
        self.first_claim_latency.get_or_insert(latency);
    }

    /// Before any claim arrives, the link is assumed to be slow.
    pub(super) fn scale_timeout(&self, timeout: Duration) -> Duration {
        let factor = self
            .first_claim_latency
            .map_or(f64::MAX, |latency| latency.div_duration_f64(NOMINAL_CLAIM_LATENCY));
        timeout.mul_f64(factor.clamp(1.0, MAXIMUM_TIMEOUT_FACTOR))
    }

    /// A slow link or overloaded peers lengthen the delay, so that hedging does not add to the load.
    /// Before the first claim it outlasts the longest wait in a prover's queue.
    pub(super) fn scale_hedge_delay(&self, delay: Duration) -> Duration {
        self.first_claim_latency.map_or(delay * 8, |latency| delay.max(latency * 2))
    }
}
