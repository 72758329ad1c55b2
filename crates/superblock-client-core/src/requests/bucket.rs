//! The token bucket from which a call takes its repeats.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

/// The most tokens. A call starts with these.
pub(crate) const CAPACITY: u32 = 8;
/// Time adds a token after this interval.
const FIRST_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default)]
struct Level {
    /// It can exceed [`CAPACITY`], so that cheap transmissions cannot starve a costly one.
    missing_count: u32,
    /// The tokens that time has added since the last answer.
    refill_count: u32,
    /// The time from which the next of those is counted.
    refilled_at: Duration,
    /// Whether only hellos have been answered. No gate bounds the number of such calls, so any constant rate would let them
    /// sustain an overload. Their interval doubles with each token.
    backs_off: bool,
    /// The tokens that nothing refills, because the call has met an overload.
    withheld_count: u32,
}

impl Level {
    fn get_refill_time(&self) -> Duration {
        self.refilled_at + FIRST_INTERVAL * (1 << (self.refill_count * u32::from(self.backs_off || self.withheld_count > 0)).min(16))
    }

    fn add_next_token(&mut self) {
        self.refilled_at = self.get_refill_time();
        (self.missing_count, self.refill_count) = (self.missing_count - 1, self.refill_count + 1);
    }
}

/// Its clones share the tokens. Its times are readings of the client's clock.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bucket(Arc<Mutex<Level>>);

impl Bucket {
    fn lock_level(&self, now: Duration) -> MutexGuard<'_, Level> {
        let mut level = self.0.lock().expect("no holder of the lock can panic");
        while level.missing_count > level.withheld_count && level.get_refill_time() <= now {
            level.add_next_token();
        }
        if level.missing_count == level.withheld_count {
            (level.refilled_at, level.refill_count) = (now, 0);
        }
        level
    }

    /// Returns the time from `now` until it has `count` tokens, unless the call is answered.
    pub(crate) fn compute_wait(&self, now: Duration, count: u32) -> Duration {
        let mut level = *self.lock_level(now);
        while level.missing_count > level.withheld_count.max(CAPACITY - count) {
            level.add_next_token();
        }
        level.refilled_at.saturating_sub(now)
    }

    pub(crate) fn remove_tokens(&self, now: Duration, count: u32) {
        self.lock_level(now).missing_count += count;
    }

    /// Lowers the capacity for the rest of the call, and makes the interval double.
    pub(crate) fn record_overload(&self, now: Duration) {
        let mut level = self.lock_level(now);
        level.withheld_count = CAPACITY - crate::entries::knob(11) as u32;
        level.missing_count = level.missing_count.max(level.withheld_count);
    }

    /// Adds the tokens for an answer.
    pub(crate) fn add_tokens(&self, now: Duration, count: u32, is_served: bool) {
        let mut level = self.lock_level(now);
        level.backs_off = !is_served;
        (level.missing_count, level.refill_count) = (level.missing_count.saturating_sub(count).max(level.withheld_count), 0);
        level.refilled_at = level.refilled_at.max(now.saturating_sub(FIRST_INTERVAL));
    }
}
