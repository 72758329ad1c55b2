//! A limit on the rate of events that permits bursts.

use std::time::Duration;

use tokio::time::Instant;

/// Gains one token in each `token_interval`, and holds at most `burst_count`.
#[derive(Clone, Copy)]
pub(crate) struct TokenBucket {
    token_interval: Duration,
    burst_count: u32,
    /// The time at which the bucket is full again, or `None` before its first use.
    full_time: Option<Instant>,
}

impl TokenBucket {
    pub fn new(token_interval: Duration, burst_count: u32) -> Self {
        Self { token_interval, burst_count, full_time: None }
    }

    pub fn take_token(&mut self, now: Instant) -> bool {
        let next_full_time = self.full_time.unwrap_or(now).max(now) + self.token_interval;
        let has_token = next_full_time <= now + self.burst_count * self.token_interval;
        if has_token {
            self.full_time = Some(next_full_time);
        }
        has_token
    }
}
