//! Decides which claim replies get the overload mark. This module performs no I/O and reads no clock.
//!
//! One phone cannot tell an overload from a lossy link or from hostile peers. A node sees the losses of many phones.
//! Anyone can report a loss, or overflow the queue of its own source. So the losses of one source mark only the replies to it,
//! and a mark for all needs losses of many sources. Reports count toward that only from sources that have returned a cookie.

use std::{collections::HashMap, mem, time::Duration};

/// The counts are halved at this interval.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// An overload needs one loss in this many requests.
const REQUESTS_PER_LOSS: u32 = 10;
/// It also needs this many losses, which is more than one phone reports.
const MINIMUM_LOSS_COUNT: u32 = 8;
/// The mark outlasts the losses by this time, because the phones that back off return later.
const MARK_DURATION: Duration = Duration::from_secs(16);
/// A source counts toward the mark for all at most once in this time.
const SOURCE_INTERVAL: Duration = Duration::from_secs(4);
/// The sources that are remembered, in about 3 MB. A collision only restarts the counts of a source.
const SLOT_COUNT: u64 = 28_000;

/// Decaying counts of requests and of their losses.
#[derive(Debug, Default)]
struct LossCounter {
    request_count: u32,
    loss_count: u32,
    /// The number of half-lives up to the last record.
    interval_index: u64,
    marked_until: Duration,
}

impl LossCounter {
    fn record_requests(&mut self, now: Duration, request_count: u32, loss_count: u32) {
        let interval_index = (now.div_duration_f64(HALF_LIFE) as u64).max(self.interval_index);
        let shift = (interval_index - mem::replace(&mut self.interval_index, interval_index)).min(31);
        self.request_count = (self.request_count >> shift).saturating_add(request_count);
        self.loss_count = (self.loss_count >> shift).saturating_add(loss_count);
        if loss_count > 0 && self.loss_count >= MINIMUM_LOSS_COUNT.max(self.request_count / REQUESTS_PER_LOSS)
        {
            self.marked_until = now + MARK_DURATION;
        }
    }
}

#[derive(Debug, Default)]
struct SourceRecord {
    source_hash: u64,
    requests: LossCounter,
    /// The time at which the flags are cleared.
    interval_end: Duration,
    has_cookie: bool,
    has_report: bool,
    has_drop: bool,
}

/// The share of a node's recent datagram requests that were lost, before its socket or in its queues.
///
/// Each `now` is the time on one monotonic clock. Each `source_hash` identifies a source, and clients must not be able to predict it.
#[derive(Debug, Default)]
pub struct OverloadDetector {
    /// By slot index.
    sources: HashMap<u16, SourceRecord>,
    /// Counts the sources, and as losses those of which the node has dropped a request.
    dropped_sources: LossCounter,
    /// Counts the sources that have returned a cookie, and as losses those of them that have reported one.
    reporting_sources: LossCounter,
}

impl OverloadDetector {
    fn update_source(&mut self, now: Duration, source_hash: u64, update: impl FnOnce(&mut SourceRecord)) {
        let record = self.sources.entry((source_hash % SLOT_COUNT) as u16).or_default();
        if record.source_hash != source_hash {
            *record = SourceRecord { source_hash, ..SourceRecord::default() };
        }
        let is_new = now >= record.interval_end;
        if is_new {
            (record.has_cookie, record.has_report, record.has_drop) = (false, false, false);
            record.interval_end = now + SOURCE_INTERVAL;
        }
        let get_counts = |record: &SourceRecord| {
            [record.has_drop, record.has_cookie, record.has_cookie && record.has_report].map(u32::from)
        };
        let old_counts = get_counts(record);
        update(record);
        let [drop_count, cookie_count, report_count] =
            std::array::from_fn(|index| get_counts(record)[index] - old_counts[index]);
        self.dropped_sources.record_requests(now, is_new.into(), drop_count);
        self.reporting_sources.record_requests(now, cookie_count, report_count);
    }

    /// Records a received request. `follows_loss` is its report of a lost one.
    pub fn record_request(
        &mut self,
        now: Duration,
        source_hash: u64,
        has_valid_cookie: bool,
        follows_loss: bool,
    ) {
        self.update_source(now, source_hash, |record| {
            record.requests.record_requests(now, 1, follows_loss.into());
            record.has_cookie |= has_valid_cookie;
            record.has_report |= follows_loss;
        });
    }

    /// Records that the node has dropped a request.
    pub fn record_drop(&mut self, now: Duration, source_hash: u64) {
        self.update_source(now, source_hash, |record| {
            record.requests.record_requests(now, 0, 1);
            record.has_drop = true;
        });
    }

    /// Returns whether a claim reply to the source gets the mark.
    pub fn is_overloaded(&self, now: Duration, source_hash: u64) -> bool {
        let record = self.sources.get(&((source_hash % SLOT_COUNT) as u16));
        now < self.dropped_sources.marked_until.max(self.reporting_sources.marked_until)
            || record
                .is_some_and(|record| record.source_hash == source_hash && now < record.requests.marked_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END_TIME: Duration = Duration::from_secs(100);
    const SOURCE: u64 = 1;
    /// It sends nothing, and has the slot of [`SOURCE`].
    const OTHER_SOURCE: u64 = SOURCE + 1000 * SLOT_COUNT;

    /// Calls `record` with the time, the index within the second and an unused source, `request_rate` times each second.
    fn run_detector(
        request_rate: u64,
        record: impl Fn(&mut OverloadDetector, Duration, u64, u64),
    ) -> OverloadDetector {
        let mut detector = OverloadDetector::default();
        for seconds in 0..=END_TIME.as_secs() {
            for index in 0..request_rate {
                record(
                    &mut detector,
                    Duration::from_secs(seconds),
                    index,
                    2 + seconds * request_rate + index,
                );
            }
        }
        detector
    }

    #[test]
    fn only_a_high_share_of_many_losses_sets_the_mark_and_it_expires() {
        for (request_rate, loss_rate, expected) in
            [(1000, 50, false), (3, 3, false), (1000, 150, true), (50, 10, true)]
        {
            let one_source = run_detector(request_rate, |detector, now, index, _| {
                detector.record_request(now, SOURCE, false, index < loss_rate)
            });
            let reporting_sources = run_detector(request_rate, |detector, now, index, source| {
                detector.record_request(now, source, false, index < loss_rate);
                detector.record_request(now, source, true, false);
            });
            let dropped_sources = run_detector(request_rate, |detector, now, index, source| {
                detector.record_request(now, source, false, false);
                if index < loss_rate {
                    detector.record_drop(now, source);
                }
            });
            for mut detector in [one_source, reporting_sources, dropped_sources] {
                assert_eq!(detector.is_overloaded(END_TIME + MARK_DURATION / 2, SOURCE), expected);
                detector.record_request(END_TIME + MARK_DURATION, SOURCE, true, true);
                assert!(!detector.is_overloaded(END_TIME + MARK_DURATION, SOURCE));
            }
        }
    }

    #[test]
    fn reports_and_drops_of_seven_sources_mark_only_their_own_replies() {
        let detector = run_detector(1000, |detector, now, index, _| {
            detector.record_request(now, index % 7, true, true);
            detector.record_drop(now, index % 7);
            assert!(!detector.is_overloaded(now, OTHER_SOURCE));
        });
        assert!(detector.is_overloaded(END_TIME, SOURCE));
    }

    /// Reports are unauthenticated, and eight sources are a tenth of those of a little-used node. The test above is the ceiling.
    #[test]
    #[should_panic(expected = "L3: eight sources have set the mark for all")]
    fn reports_of_eight_sources_mark_only_their_own_replies() {
        run_detector(1000, |detector, now, index, _| {
            detector.record_request(now, index % 8, true, true);
            assert!(
                !detector.is_overloaded(now, OTHER_SOURCE),
                "L3: eight sources have set the mark for all"
            );
        });
    }

    #[test]
    fn reports_from_forged_sources_set_no_mark() {
        run_detector(1000, |detector, now, _, source| {
            detector.record_request(now, source, false, true);
            assert!(
                !detector.is_overloaded(now, OTHER_SOURCE) && detector.sources.len() as u64 <= SLOT_COUNT
            );
        });
    }
}
