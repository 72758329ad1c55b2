//! The retransmission timeout.

use std::time::Duration;

const FIRST_TIMEOUT: Duration = Duration::from_millis(300);
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
/// The most that slow peers add to the timeout.
const LONGEST_SPREAD_ALLOWANCE: Duration = Duration::from_millis(300);

/// A sample that exceeds the lowest by this much shows a faulty peer, and not a queue.
const OUTLIER_DELAY: Duration = Duration::from_secs(1);

/// The lowest and the highest round-trip time that any peer has shown.
#[derive(Debug, Default)]
pub(super) struct RoundTripEstimate(Option<(Duration, Duration)>);

impl RoundTripEstimate {
    pub(super) fn record_sample(&mut self, sample: Duration) {
        self.0 = Some(self.0.map_or((sample, sample), |(lowest, highest)| {
            (lowest.min(sample), if sample < lowest + OUTLIER_DELAY { highest.max(sample) } else { highest })
        }));
    }

    /// It grows with the spread of the samples, because repeating what only waits in a busy node's queue
    /// doubles that node's load.
    pub(super) fn get_retransmission_timeout(&self) -> Duration {
        self.0.map_or(FIRST_TIMEOUT, |(lowest, _)| (2 * lowest).max(SHORTEST_TIMEOUT))
            + self.get_spread_allowance()
    }

    /// Returns the part of the retransmission timeout that is due to the spread of the samples.
    pub(super) fn get_spread_allowance(&self) -> Duration {
        self.0.map_or(Duration::ZERO, |(lowest, highest)| {
            (4 * (highest - lowest)).min(LONGEST_SPREAD_ALLOWANCE)
        })
    }
}
