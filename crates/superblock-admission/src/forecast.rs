//! The rate at which tickets are booked. It depends on their wait, because a surge of hellos takes part of the capacity until it ends.
//!
//! An early ticket costs up to four packets when it is deferred again, and a late one idles the node. The first is worse only while
//! the hellos leave no room for those packets.

/// The part of the capacity that tickets book. The rest is for what their holders send besides: further hellos, and claim requests after a new block.
const BOOKED_SHARE: f64 = 0.9;
/// The expected remaining duration of a surge, and the time in which its probability then falls to 1/e.
const SURGE_SECONDS: f64 = 5.0;
/// The first of those if the hellos and their headroom take [`FULL_SHARE`] of the capacity.
const LONG_SURGE_SECONDS: f64 = 15.0;
const FULL_SHARE: f64 = 0.92;
/// Tickets book at least this part of the capacity during a surge, unless and if it saturates the cores.
const MINIMUM_SHARES: [f64; 2] = [0.25, 0.15];
/// After the surge, the capacity is higher by this part of the hellos' packets. Proof data costs less CPU time per packet.
const DRAIN_GAIN: f64 = 0.2;
/// The time after the gate closes in which [`Onset`] applies, and its first and its longest wait.
const ONSET_SECONDS: f64 = 1.0;
const FIRST_ONSET_WAIT_SECONDS: f64 = 0.5;
const MAXIMUM_ONSET_WAIT_SECONDS: f64 = 2.0;

/// Rates are packets a second.
#[derive(Clone, Copy)]
pub(crate) struct Forecast {
    /// What sessions can book once the hellos have ended.
    pub capacity: f64,
    reserved_rate: f64,
    /// The part of that for first hellos and their headroom, or 0 unless they saturate the cores.
    hello_rate: f64,
}

impl Forecast {
    pub fn new(capacity: f64, reserved_rate: f64, hello_rate: f64) -> Self {
        Self { capacity: BOOKED_SHARE * capacity, reserved_rate, hello_rate }
    }

    /// Returns the rate that sessions probably get after `wait`.
    pub fn get_rate(self, wait: f64) -> f64 {
        let cpu_share = (self.hello_rate / self.capacity).min(1.0);
        let surge_seconds = SURGE_SECONDS.max(LONG_SURGE_SECONDS * (cpu_share / FULL_SHARE).min(1.0).powi(3));
        let probability = ((surge_seconds - wait) / SURGE_SECONDS).min(0.0).exp();
        let drain_rate = self.capacity * (1.0 + (1.0 - probability) * DRAIN_GAIN * cpu_share);
        (drain_rate - probability * self.reserved_rate)
            .max(MINIMUM_SHARES[usize::from(cpu_share > 0.0)] * self.capacity)
    }
}

/// The queue of a surge's first hellos. The calendar is empty until their senders prove their addresses, so each would otherwise
/// send a request to get its ticket. Hellos can be forged, so it is brief and its waits are short.
#[derive(Clone, Copy, Default)]
pub(crate) struct Onset {
    expiry_time: f64,
    end_time: f64,
}

impl Onset {
    pub fn new(now: f64) -> Self {
        Self { expiry_time: now + ONSET_SECONDS, end_time: now + FIRST_ONSET_WAIT_SECONDS }
    }

    pub fn is_active(self, now: f64) -> bool {
        now < self.expiry_time
    }

    pub fn get_wait(self, now: f64) -> f64 {
        if self.is_active(now) { (self.end_time - now).max(0.0) } else { 0.0 }
    }

    /// Records a ticket that is due after `wait`.
    pub fn record_ticket(&mut self, now: f64, wait: f64) {
        self.end_time = now + wait.min(MAXIMUM_ONSET_WAIT_SECONDS);
    }
}
