//! The limit on the datagrams that one peer can make the node process ahead of its clients.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// 500 datagrams per second. A machine with the default batch interval sends 20.
const TOKEN_INTERVAL: Duration = Duration::from_millis(2);
const BURST_COUNT: u32 = 128;

/// A token bucket, stored as the time at which it is full again.
pub(super) struct RateLimit(Mutex<Instant>);

impl RateLimit {
    pub(super) fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    pub(super) fn take_token(&self, now: Instant) -> bool {
        let mut full_time = self.0.lock();
        let next_full_time = now.max(*full_time) + TOKEN_INTERVAL;
        let has_token = next_full_time <= now + BURST_COUNT * TOKEN_INTERVAL;
        if has_token {
            *full_time = next_full_time;
        }
        has_token
    }

    /// While a socket's reader waits here, the kernel drops the excess.
    pub(super) async fn wait_for_token(&self) {
        while !self.take_token(Instant::now()) {
            sleep(8 * TOKEN_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_return_at_the_rate_and_up_to_the_burst() {
        let (limit, start_time) = (RateLimit::new(), Instant::now());
        let count_tokens = |milliseconds| {
            (0..1000).filter(|_| limit.take_token(start_time + Duration::from_millis(milliseconds))).count()
        };
        assert_eq!([0, 1, 100, 60_000].map(count_tokens), [128, 0, 50, 128]);
    }
}
