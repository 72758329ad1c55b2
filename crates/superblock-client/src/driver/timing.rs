//! The driver's delays, for programs that model it. `journal/transport.md` and `journal/overload.md`
//! have the measurements behind them.

use std::time::Duration;

/// The delay between attempts on one address. The kernel repeats a lost SYN only after a second.
pub const HEDGE_DELAY: Duration = Duration::from_millis(300);
/// The attempts of one TCP connect or claim request.
pub const HEDGE_ATTEMPT_COUNT: u32 = 3;
/// The time from the start of the claims until TCP is tried for those that are still missing. It
/// lets a lost datagram be repeated.
pub const FALLBACK_DELAY: Duration = Duration::from_millis(600);
/// The wait for a datagram after TCP has connected. The kernel completes a TCP handshake, while a
/// datagram waits for the node's process.
pub const PROCESSING_ALLOWANCE: Duration = Duration::from_millis(50);
/// The wait for the first peer before all peers are probed.
pub const FIRST_PEER_TIMEOUT: Duration = Duration::from_millis(300);
/// The longest duration of each round of probes. The first is also the wait before a sync
/// starts without any reply: congestion looks the same, and a sync over TCP adds to it.
pub const ROUND_SECONDS: [u64; 5] = [3, 5, 8, 10, 3];
/// The rounds shrink with a shorter deadline, so that a third of it remains for the sync.
const NOMINAL_DEADLINE: Duration = Duration::from_secs(45);

/// Returns the duration of a round of at most `seconds`, for a `draw` that is uniform in 0 to 1.
pub fn compute_round_duration(seconds: u64, deadline: Duration, draw: f64) -> Duration {
    Duration::from_secs(seconds)
        .mul_f64(deadline.div_duration_f64(NOMINAL_DEADLINE).min(1.0) * (3.0 + draw) / 4.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rounds_leave_a_third_of_the_deadline() {
        for (deadline_seconds, expected_ms) in [(90, 29_000), (45, 29_000), (9, 5800)] {
            let deadline = Duration::from_secs(deadline_seconds);
            let total: Duration =
                ROUND_SECONDS.map(|seconds| compute_round_duration(seconds, deadline, 1.0)).iter().sum();
            assert_eq!((total.as_secs_f64() * 1e3).round() as u64, expected_ms);
        }
    }
}
