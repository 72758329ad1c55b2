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
/// The time within which that proof must follow a report.
const PROOF_SECONDS: f64 = 4.0;
/// A busy node marks the claims of wallets that accept waits only if this many sources have sent hellos within [`MARK_SECONDS`].
const HELLO_SOURCE_COUNT: usize = 4;

fn is_significant(count: f64, usage: Usage) -> bool {
    count >= MINIMUM_COUNT.max(MINIMUM_SHARE * usage.count_sessions())
}

pub(crate) struct OverloadMarks {
    /// By source: the decaying count of setbacks, the time of the last, the time of the last that caused a mark or 0,
    /// and whether a report awaits the proof of its address.
    sources: Vec<(f32, u32, u32, bool)>,
    /// The decaying count of sources with a setback, and its time.
    source_count: (f64, f64),
    expiry_time: f64,
    /// The last few distinct sources of hellos, each with the time of its last one.
    hello_sources: [(u64, f64); HELLO_SOURCE_COUNT],
}

impl OverloadMarks {
    pub fn new() -> Self {
        Self {
            sources: vec![(0.0, 0, 0, false); SOURCE_SLOT_COUNT],
            source_count: (0.0, 0.0),
            expiry_time: 0.0,
            hello_sources: [(0, f64::MIN); HELLO_SOURCE_COUNT],
        }
    }

    /// Counts a setback for the mark of `source`, which has `usage`. Returns whether it is its first in a while.
    fn add_setback(&mut self, now: f64, source: u64, usage: Usage) -> bool {
        let (count, time, mark_time, _) = &mut self.sources[source as usize % SOURCE_SLOT_COUNT];
        let earlier_count = f64::from(*count) * compute_decay(compute_age(*time, now));
        (*count, *time) = (earlier_count as f32 + 1.0, convert_to_milliseconds(now));
        if is_significant(earlier_count + 1.0, usage) {
            *mark_time = (*time).max(1);
        }
        earlier_count < 0.25
    }

    fn add_source(&mut self, now: f64, total_usage: Usage) {
        self.source_count = (1.0 + self.source_count.0 * compute_decay(now - self.source_count.1), now);
        if is_significant(self.source_count.0, total_usage) {
            self.expiry_time = now + MARK_SECONDS;
        }
    }

    /// `usage` is that of `source`, and `total_usage` that of all admitted sessions.
    pub fn record_setback(&mut self, now: f64, source: u64, usage: Usage, total_usage: Usage) {
        if self.add_setback(now, source, usage) {
            self.add_source(now, total_usage);
        }
    }

    /// Like [`Self::record_setback`], but it counts towards the mark for all only after [`Self::record_proof`].
    pub fn record_unproven_loss(&mut self, now: f64, source: u64, usage: Usage) {
        if self.add_setback(now, source, usage) {
            self.sources[source as usize % SOURCE_SLOT_COUNT].3 = true;
        }
    }

    /// Records that `source` has returned a cookie.
    pub fn record_proof(&mut self, now: f64, source: u64, total_usage: Usage) {
        let (_, time, _, is_unproven) = self.sources[source as usize % SOURCE_SLOT_COUNT];
        if is_unproven {
            self.sources[source as usize % SOURCE_SLOT_COUNT].3 = false;
            if compute_age(time, now) < PROOF_SECONDS {
                self.add_source(now, total_usage);
            }
        }
    }

    pub fn record_hello(&mut self, now: f64, source: u64) {
        let index = self.hello_sources.iter().position(|(other, _)| *other == source).unwrap_or(0);
        self.hello_sources[index] = (source, now);
        self.hello_sources[index..].rotate_left(1);
    }

    pub fn has_several_sources(&self, now: f64) -> bool {
        now < self.hello_sources[0].1 + MARK_SECONDS
    }

    pub fn is_marked_for_all(&self, now: f64) -> bool {
        now < self.expiry_time
    }

    pub fn is_marked(&self, now: f64, source: u64) -> bool {
        let (_, _, mark_time, _) = self.sources[source as usize % SOURCE_SLOT_COUNT];
        self.is_marked_for_all(now) || (mark_time != 0 && compute_age(mark_time, now).abs() < MARK_SECONDS)
    }
}
