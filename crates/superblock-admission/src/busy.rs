//! When wallets should take their claims through the relay, and how long its batches may take to fill.

use crate::controller::Mean;

/// From this many hellos a second on, the relay's batches are full enough to save most packets, for 25 ms of delay.
pub const BUSY_HELLO_RATE: f64 = 100.0;
/// Below this rate a relay saves nothing.
const MINIMUM_BUSY_HELLO_RATE: f64 = 2.0;
/// The relay removes the strain, so the node stays busy down to this part of the load at which it was strained.
const BUSY_SHARE: f64 = 0.4;
/// It remembers that load for this long.
const BUSY_SECONDS: f64 = 60.0;
/// A *surge* is a load that the node has not carried lately. Its cost shows only a round trip later, when the direct claim
/// requests of a surge would already have filled every queue. It is this many hellos beyond a multiple of the usual rate.
const SURGE_HELLO_COUNT: f64 = 6.0;
const SURGE_FACTOR: f64 = 1.5;
const SURGE_MINIMUM_RATE: f64 = 12.0;
const USUAL_RATE_SECONDS: f64 = 3.0;
const MAXIMUM_BATCH_FACTOR: f64 = 4.0;
/// The times in which the batch factor changes by a factor of e.
const BATCH_RISE_SECONDS: f64 = 0.5;
const BATCH_FALL_SECONDS: f64 = 20.0;

pub(crate) struct BusyDetector {
    /// The hellos and the admitted sessions since the last update.
    hello_count: f64,
    pub session_count: f64,
    hello_rate: f64,
    /// The mean over [`USUAL_RATE_SECONDS`].
    usual_hello_rate: f64,
    /// The recent hellos beyond what `usual_hello_rate` explains.
    excess_count: f64,
    session_rate: Mean,
    busy_hello_rate: f64,
    /// When `busy_hello_rate` returns to [`BUSY_HELLO_RATE`].
    expiry_time: f64,
    batch_factor: f64,
}

impl BusyDetector {
    pub fn new() -> Self {
        let (hello_count, session_count, hello_rate, session_rate, expiry_time) = Default::default();
        Self {
            hello_count,
            session_count,
            hello_rate,
            session_rate,
            busy_hello_rate: BUSY_HELLO_RATE,
            expiry_time,
            usual_hello_rate: 0.0,
            excess_count: 0.0,
            batch_factor: 1.0,
        }
    }

    pub fn record_hello(&mut self) {
        self.hello_count += 1.0;
        self.excess_count += 1.0;
    }

    pub fn is_surging(&self) -> bool {
        self.excess_count > SURGE_HELLO_COUNT + self.get_allowed_rate() * crate::TICK_INTERVAL.as_secs_f64()
    }

    fn get_allowed_rate(&self) -> f64 {
        SURGE_FACTOR * self.usual_hello_rate + SURGE_MINIMUM_RATE
    }

    pub fn update_rates(&mut self, now: f64, duration: f64, is_strained: bool) {
        let hello_rate = std::mem::take(&mut self.hello_count) / duration;
        let excess_limit = 2.0 * SURGE_HELLO_COUNT + 0.5 * self.get_allowed_rate();
        self.excess_count = (self.excess_count - duration * self.get_allowed_rate()).clamp(0.0, excess_limit);
        self.usual_hello_rate +=
            (duration / USUAL_RATE_SECONDS).min(1.0) * (hello_rate - self.usual_hello_rate);
        // The mean covers about 16 hellos.
        let time_constant = (16.0 / hello_rate.max(self.hello_rate)).clamp(0.2, 2.0);
        self.hello_rate += (duration / time_constant).min(1.0) * (hello_rate - self.hello_rate);
        self.session_rate.add_samples(std::mem::take(&mut self.session_count), duration, duration);
        if is_strained {
            let rate = (BUSY_SHARE * self.session_rate.get_value()).max(MINIMUM_BUSY_HELLO_RATE);
            (self.busy_hello_rate, self.expiry_time) = (self.busy_hello_rate.min(rate), now + BUSY_SECONDS);
        } else if now >= self.expiry_time {
            self.busy_hello_rate = BUSY_HELLO_RATE;
        }
        let exponent =
            if is_strained { duration.min(0.1) / BATCH_RISE_SECONDS } else { -duration / BATCH_FALL_SECONDS };
        self.batch_factor = (self.batch_factor * exponent.exp()).clamp(1.0, MAXIMUM_BATCH_FACTOR);
    }

    pub fn is_busy(&self) -> bool {
        self.hello_rate >= self.busy_hello_rate || self.is_surging()
    }

    pub fn get_hello_rate(&self) -> f64 {
        self.hello_rate
    }

    pub fn get_session_rate(&self) -> f64 {
        self.session_rate.get_value()
    }

    pub fn get_batch_factor(&self) -> f64 {
        self.batch_factor
    }
}
