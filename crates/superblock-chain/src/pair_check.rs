//! The check that two headers can belong to one valid chain.

use crate::{Consensus, Header, ValidationError, Work};

/// The number of steps in a geometric sum. With four steps per halving, the terms that the last
/// step underestimates are below 0.4% of the sum.
const STEP_COUNT: u64 = 32;

impl Consensus {
    /// Checks that timestamps and work are feasible between `older` and `newer`.
    ///
    /// Both headers must have passed [`Consensus::check_header`]. Two blocks of a valid chain
    /// always pass. For a parent and its child, the check is exact.
    pub fn check_pair(&self, older: &Header, newer: &Header) -> Result<(), ValidationError> {
        let (older_height, newer_height) = (older.height, newer.height);
        if newer_height <= older_height {
            return Err(ValidationError::HeightOrder { older_height, newer_height });
        }
        let omitted_count = newer_height - older_height - 1;
        let feasible_seconds = omitted_count..=omitted_count * self.maximum_timestamp_step();
        let elapsed_seconds = newer.parent_timestamp.checked_sub(older.timestamp);
        if !elapsed_seconds.is_some_and(|seconds| feasible_seconds.contains(&seconds)) {
            return Err(ValidationError::InfeasibleTimestamps {
                older_height,
                newer_height,
                older_timestamp: older.timestamp,
                parent_timestamp: newer.parent_timestamp,
            });
        }
        let minimum_work = self.compute_block_work(newer) + self.compute_minimum_omitted_work(older, newer);
        let work = newer.work.saturating_sub(older.work);
        if work < minimum_work || (omitted_count == 0 && work != minimum_work) {
            return Err(ValidationError::InfeasibleWork { older_height, newer_height, work, minimum_work });
        }
        Ok(())
    }

    /// Returns a lower bound on the work of the blocks strictly between `older` and `newer`.
    ///
    /// An omitted block's parent is no later than `newer`'s parent, which bounds the blocks before
    /// a hard `newer`. It is also no later than maximal steps from `older` reach, which bounds the
    /// blocks that must be mined before the difficulty can fall to that of an easy `newer`.
    pub fn compute_minimum_omitted_work(&self, older: &Header, newer: &Header) -> Work {
        let omitted_count = newer.height.saturating_sub(older.height).saturating_sub(1);
        let half_life = self.parameters().half_life;
        let backward_sum = self.sum_decreasing_difficulties(omitted_count, half_life / 4, |offset| {
            self.compute_difficulty(newer.height - 1 - offset, newer.parent_timestamp)
        });
        let forward_sum = self.sum_decreasing_difficulties(omitted_count, half_life / 36, |offset| {
            let latest_timestamp = older.timestamp + offset * self.maximum_timestamp_step();
            self.compute_difficulty(older.height + 1 + offset, latest_timestamp)
        });
        backward_sum.max(forward_sum)
    }

    /// Sums a non-increasing sequence of `term_count` terms from below, by each step's last term.
    fn sum_decreasing_difficulties(
        &self,
        term_count: u64,
        step_length: u64,
        get_term: impl Fn(u64) -> Work,
    ) -> Work {
        let (mut sum, mut start) = (0, 0);
        for step in 1..=STEP_COUNT {
            if start == term_count {
                break;
            }
            let mut end =
                if step == STEP_COUNT { term_count } else { term_count.min(start + step_length.max(1)) };
            let term = get_term(end - 1);
            if term == self.parameters().minimum_difficulty {
                end = term_count;
            }
            sum += term * Work::from(end - start);
            start = end;
        }
        sum
    }
}
