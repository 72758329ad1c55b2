//! The limit on the datagrams that one peer can make the node process ahead of its clients.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::token_bucket::TokenBucket;

/// 500 datagrams per second. A machine with the default batch interval sends 20.
const TOKEN_INTERVAL: Duration = Duration::from_millis(2);
const BURST_COUNT: u32 = 128;

pub(super) struct RateLimit(Mutex<TokenBucket>);

impl RateLimit {
    pub(super) fn new() -> Self {
        Self::with_weight(1)
    }

    /// Returns a limit with `weight` times the rate and the burst.
    pub(super) fn with_weight(weight: u32) -> Self {
        Self(Mutex::new(TokenBucket::new(TOKEN_INTERVAL / weight, BURST_COUNT * weight)))
    }

    pub(super) fn take_token(&self, now: Instant) -> bool {
        self.0.lock().take_token(now)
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
