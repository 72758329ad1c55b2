//! Which claims get the overload mark, with which wallets of 0.4.0 back off and every wallet waits longer for this node.
//!
//! A *setback* is a request that was dropped or deferred, or whose loss a wallet reports. Any source can cause its
//! own, so those mark only its replies. A mark for all needs many sources.

use crate::tables::{SOURCE_SLOT_COUNT, Usage, compute_age, compute_decay, convert_to_milliseconds};

/// More than one phone causes.
const MINIMUM_COUNT: f64 = 8.0;
/// The setbacks must also be this part of the sessions.
const MINIMUM_SHARE: f64 = 0.1;
/// The mark outlasts the setbacks by this time, because the wallets that back off return later.
const MARK_SECONDS: f64 = 16.0;

pub(crate) struct OverloadMarks {
    /// By source: the decaying count of setbacks, the time of the last, and the time of the last that caused a mark, or 0.
    sources: Vec<(f32, u32, u32)>,
    /// The decaying count of sources with a setback, and its time.
    source_count: (f64, f64),
    expiry_time: f64,
}

impl OverloadMarks {
    pub fn new() -> Self {
        Self { sources: vec![(0.0, 0, 0); SOURCE_SLOT_COUNT], source_count: (0.0, 0.0), expiry_time: 0.0 }
    }

    /// `usage` is that of `source`, and `total_usage` that of all admitted sessions.
    pub fn record_setback(&mut self, now: f64, source: u64, usage: Usage, total_usage: Usage) {
        let is_significant =
            |count: f64, usage: Usage| count >= MINIMUM_COUNT.max(MINIMUM_SHARE * usage.count_sessions());
        let (count, time, mark_time) = &mut self.sources[source as usize % SOURCE_SLOT_COUNT];
        let earlier_count = f64::from(*count) * compute_decay(compute_age(*time, now));
        (*count, *time) = (earlier_count as f32 + 1.0, convert_to_milliseconds(now));
        if is_significant(earlier_count + 1.0, usage) {
            *mark_time = (*time).max(1);
        }
        if earlier_count < 0.25 {
            self.source_count = (1.0 + self.source_count.0 * compute_decay(now - self.source_count.1), now);
            if is_significant(self.source_count.0, total_usage) {
                self.expiry_time = now + MARK_SECONDS;
            }
        }
    }

    pub fn is_marked_for_all(&self, now: f64) -> bool {
        now < self.expiry_time
    }

    pub fn is_marked(&self, now: f64, source: u64) -> bool {
        let (_, _, mark_time) = self.sources[source as usize % SOURCE_SLOT_COUNT];
        self.is_marked_for_all(now) || (mark_time != 0 && compute_age(mark_time, now).abs() < MARK_SECONDS)
    }
}
