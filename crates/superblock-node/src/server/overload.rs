//! Decides whether claim replies get the overload mark. This module performs no I/O and reads no clock.
//!
//! One phone cannot tell an overload from a lossy link or from hostile peers. A node sees the losses of many phones.

use std::time::Duration;

/// The counts are halved at this interval.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// An overload needs one loss in this many requests.
const REQUESTS_PER_LOSS: u64 = 10;
/// It also needs this many losses, which is more than one phone reports.
const MINIMUM_LOSS_COUNT: u64 = 8;
/// The mark outlasts the losses by this time, because the phones that back off return later.
const MARK_DURATION: Duration = Duration::from_secs(16);

/// The share of a node's recent datagram requests that were lost, before its socket or in its queues.
#[derive(Debug, Default)]
pub struct OverloadDetector {
    request_count: u64,
    loss_count: u64,
    /// The number of half-lives up to the last record.
    interval_index: u64,
    marked_until: Duration,
}

impl OverloadDetector {
    /// Records `request_count` received requests, and `loss_count` that the node dropped or that clients report as lost.
    /// `now` is the time on any monotonic clock.
    pub fn record_requests(&mut self, now: Duration, request_count: usize, loss_count: usize) {
        let interval_index = (now.div_duration_f64(HALF_LIFE) as u64).max(self.interval_index);
        let shift = (interval_index - std::mem::replace(&mut self.interval_index, interval_index)).min(63);
        self.request_count = (self.request_count >> shift) + request_count as u64;
        self.loss_count = (self.loss_count >> shift) + loss_count as u64;
        if loss_count > 0 && self.loss_count >= MINIMUM_LOSS_COUNT.max(self.request_count / REQUESTS_PER_LOSS)
        {
            self.marked_until = now + MARK_DURATION;
        }
    }

    /// Returns whether a claim reply at `now` gets the mark.
    pub fn is_overloaded(&self, now: Duration) -> bool {
        now < self.marked_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_high_share_of_many_losses_sets_the_mark_and_it_expires() {
        for (request_rate, loss_rate, expected) in
            [(1000, 50, false), (3, 3, false), (1000, 150, true), (50, 10, true)]
        {
            let (mut detector, end_time) = (OverloadDetector::default(), Duration::from_secs(100));
            for seconds in 0..=end_time.as_secs() {
                detector.record_requests(Duration::from_secs(seconds), request_rate, loss_rate);
            }
            assert_eq!(detector.is_overloaded(end_time + MARK_DURATION / 2), expected);
            detector.record_requests(end_time + MARK_DURATION, 1, 1);
            assert!(!detector.is_overloaded(end_time + MARK_DURATION));
        }
    }
}
