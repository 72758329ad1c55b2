//! When batches start. Each costs every named machine a signature and two packets, which only many requests repay.

use std::time::Duration;

use tokio::time::Instant;

/// A strained node lengthens the batch interval until a batch has this many requests.
const EFFICIENT_BATCH_LENGTH: f64 = 200.0;
/// While wallets wait in the node's queue, requests for claims wait for this part of that time. Those for attestations
/// name few machines, and do not.
const QUEUE_WAIT_SHARE: f64 = 0.25;
/// The limit of that wait in batch intervals. With the relay timeout, it is within the time that a client gives a busy node.
const MAXIMUM_INTERVAL_COUNT: u32 = 5;

/// What a batch does with the requests for claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ClaimHandling {
    /// They stay for a later batch.
    Postpone,
    /// Their answers are spread over this duration, so that a long batch delays no other job.
    Include(Duration),
}

pub(super) struct BatchSchedule {
    interval: Duration,
    /// The factor on `interval` after the last batch.
    factor: f64,
    pub next_time: Instant,
    /// The start of the last batch that included the requests for claims.
    claim_time: Option<Instant>,
}

impl BatchSchedule {
    pub(super) fn new(interval: Duration, now: Instant) -> Self {
        Self { interval, factor: 1.0, next_time: now, claim_time: None }
    }

    /// Records that a batch starts at `now`, with `length` waiting requests. `maximum_factor` limits the factor on the interval, and
    /// `queue_wait` is the wait of a new wallet.
    pub(super) fn start_batch(
        &mut self,
        now: Instant,
        length: usize,
        maximum_factor: f64,
        queue_wait: Duration,
    ) -> ClaimHandling {
        let is_full = now < self.next_time;
        self.factor = maximum_factor.min(EFFICIENT_BATCH_LENGTH / length as f64 * self.factor).max(1.0);
        self.next_time = now + self.interval.mul_f64(self.factor);
        let claim_interval = queue_wait.mul_f64(QUEUE_WAIT_SHARE).min(self.interval * MAXIMUM_INTERVAL_COUNT);
        let elapsed = self.claim_time.map(|time| now - time);
        if let Some(elapsed) = elapsed.filter(|elapsed| *elapsed < claim_interval && !is_full) {
            self.next_time = self.next_time.min(now + (claim_interval - elapsed));
            return ClaimHandling::Postpone;
        }
        self.claim_time = Some(now);
        let spread = elapsed.filter(|_| claim_interval > self.interval);
        ClaimHandling::Include(spread.unwrap_or_default().min(claim_interval))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(50);

    /// Returns the number of batches in the second after the first, and the spreads of those that include claims.
    fn list_batches(queue_wait: Duration) -> (usize, Vec<Duration>) {
        let start_time = Instant::now();
        let (mut schedule, mut batches) = (BatchSchedule::new(INTERVAL, start_time), Vec::new());
        assert_eq!(
            schedule.start_batch(start_time, 1, 1.0, queue_wait),
            ClaimHandling::Include(Duration::ZERO)
        );
        while schedule.next_time <= start_time + Duration::from_secs(1) {
            batches.push(schedule.start_batch(schedule.next_time, 200, 1.0, queue_wait));
        }
        let spreads = batches.iter().filter_map(|handling| match handling {
            ClaimHandling::Include(spread) => Some(*spread),
            ClaimHandling::Postpone => None,
        });
        (batches.len(), spreads.collect())
    }

    #[test]
    fn only_a_queue_postpones_the_claims_and_spreads_their_answers() {
        assert_eq!(list_batches(Duration::ZERO), (20, vec![Duration::ZERO; 20]));
        assert_eq!(list_batches(4 * INTERVAL), (20, vec![Duration::ZERO; 20]));
        assert_eq!(list_batches(8 * INTERVAL), (20, vec![2 * INTERVAL; 10]));
        assert_eq!(list_batches(Duration::from_secs(900)), (20, vec![5 * INTERVAL; 4]));
    }

    #[test]
    fn a_full_batch_includes_the_claims_despite_a_queue() {
        let (now, queue_wait) = (Instant::now(), Duration::from_secs(10));
        let mut schedule = BatchSchedule::new(INTERVAL, now);
        schedule.start_batch(now, 1, 1.0, queue_wait);
        let handling = schedule.start_batch(now + INTERVAL / 2, 1024, 1.0, queue_wait);
        assert_eq!(handling, ClaimHandling::Include(INTERVAL / 2));
    }
}
