//! Infers whether the node's downlink is slow from the spacing of the packets of one message.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use superblock_net::transport::ByteCounter;
use tokio::time::Instant;

/// In bytes per second.
const SLOW_RATE: f64 = 500e3;
/// A traffic shaper can pass two packets at once, so only more bytes than this show a fast link.
const BURST_BYTE_COUNT: u64 = 4400;
/// The time for fewer bytes is mostly jitter.
const MINIMUM_BYTE_COUNT: u64 = 512;
/// The consecutive samples of one connection that count as evidence. A reader that was preempted sees a fast link.
const SLOW_SAMPLE_COUNT: i32 = 2;
const FAST_SAMPLE_COUNT: i32 = 3;
/// The longest time between those samples. A lost packet gives a slow one on any link.
const STREAK_TIMEOUT: Duration = Duration::from_secs(5);
/// How long evidence counts before the link is taken to be slow, and afterwards.
const ENTRY_LIFETIME: Duration = Duration::from_secs(5);
const RETENTION_LIFETIME: Duration = Duration::from_secs(60);

/// What one connection has shown.
#[derive(Clone, Copy, Default)]
pub(super) struct SpeedEvidence {
    /// The number of consecutive equal samples, negative for slow ones.
    streak: i32,
    sample_time: Option<Instant>,
    slow_time: Option<Instant>,
    fast_time: Option<Instant>,
}

impl SpeedEvidence {
    /// Returns whether this sample is the first of a streak that counts as evidence.
    pub fn record_sample(&mut self, is_slow: bool) -> bool {
        if self.sample_time.replace(Instant::now()).is_some_and(|time| time.elapsed() > STREAK_TIMEOUT) {
            self.streak = 0;
        }
        let (streak, required_count, time) = match is_slow {
            true => (self.streak.min(0).saturating_sub(1), SLOW_SAMPLE_COUNT, &mut self.slow_time),
            false => (self.streak.max(0).saturating_add(1), FAST_SAMPLE_COUNT, &mut self.fast_time),
        };
        self.streak = streak;
        if streak.saturating_abs() >= required_count {
            *time = Some(Instant::now());
        }
        streak.saturating_abs() == required_count
    }
}

/// Returns whether two connections have been slow since any was last fast, because one may be the peer's fault.
/// If `was_slow`, one suffices: only the supplier's messages are then long enough for samples.
pub(super) fn shows_slow_link(connections: &[SpeedEvidence], was_slow: bool) -> bool {
    let (required_count, lifetime) = if was_slow { (1, RETENTION_LIFETIME) } else { (2, ENTRY_LIFETIME) };
    let fast_time = connections.iter().filter_map(|evidence| evidence.fast_time).max();
    let is_current = |time: &Instant| Some(*time) > fast_time && time.elapsed() < lifetime;
    connections.iter().filter_map(|evidence| evidence.slow_time).filter(is_current).count() >= required_count
}

/// Runs `read`, whose bytes `counter` counts. Also returns whether they arrived slowly, if they were enough to tell.
pub(in crate::peer) async fn time_arrival<T>(
    counter: &ByteCounter,
    read: impl Future<Output = T>,
) -> (T, Option<bool>) {
    let (mut read, initial_count, mut first_part) = (pin!(read), counter.received_byte_count(), None);
    let output = poll_fn(|context| {
        let result = read.as_mut().poll(context);
        let byte_count = counter.received_byte_count() - initial_count;
        if matches!(result, Poll::Pending) && byte_count > 0 && first_part.is_none() {
            first_part = Some((byte_count, Instant::now()));
        }
        result
    })
    .await;
    let byte_count = counter.received_byte_count() - initial_count;
    let is_slow = first_part.is_some_and(|(first_count, time)| {
        let late_count = byte_count - first_count;
        first_count <= BURST_BYTE_COUNT
            && late_count >= MINIMUM_BYTE_COUNT
            && (late_count as f64) < SLOW_RATE * time.elapsed().as_secs_f64()
    });
    (output, (is_slow || byte_count > BURST_BYTE_COUNT).then_some(is_slow))
}
