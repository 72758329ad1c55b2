//! Repeated syncs while the wallet is open.

use std::{pin::pin, time::Duration};

use rand::Rng;
use superblock_chain::Hash;

use super::{Call, Client};
use crate::{ClientError, SyncReport, environment::create_generator, sync::CLOCK_POLL_INTERVAL};

/// Bounds the load that a mistaken interval puts on the peers.
const MINIMUM_INTERVAL: Duration = Duration::from_millis(100);

/// Reports new tips. Each comes from a whole sync with newly drawn peers, so no peer can hold the
/// wallet on an old tip by keeping a subscription silent.
pub struct Follower<'a> {
    client: &'a Client,
    interval: Duration,
    timeout: Duration,
    /// The clock reading at which the next sync starts.
    next_sync_time: Duration,
    /// `None` at the start and after an undecided sync.
    last_tip_hash: Option<Hash>,
}

impl<'a> Follower<'a> {
    pub(super) fn new(client: &'a Client, interval: Duration, timeout: Duration) -> Self {
        let interval = interval.max(MINIMUM_INTERVAL);
        Self { client, interval, timeout, next_sync_time: Duration::ZERO, last_tip_hash: None }
    }

    /// Returns the next report that the wallet must act on: the first one, a new tip, every
    /// undecided sync, and the first verified one after that. Dropping the future loses nothing.
    pub async fn wait_for_update(&mut self) -> Result<SyncReport, ClientError> {
        loop {
            self.wait_for_next_sync().await;
            let result = self.client.run_call(Call::default(), self.timeout).await;
            // The jitter keeps phones that woke together from syncing together ever after.
            let delay = self
                .interval
                .saturating_sub(self.interval.mul_f64(create_generator().random_range(0.0..0.2)));
            self.next_sync_time =
                self.client.options.environment.clock.get_elapsed_time().saturating_add(delay);
            let report = result?.sync;
            let tip_hash = report.result.as_ref().ok().map(|verified| verified.tip.hash);
            let is_unchanged = std::mem::replace(&mut self.last_tip_hash, tip_hash) == tip_hash;
            let has_no_reorg = report.result.as_ref().is_ok_and(|verified| verified.reorg.is_none());
            if !(is_unchanged && has_no_reorg && report.state_recovery.is_none()) {
                return Ok(report);
            }
        }
    }

    async fn wait_for_next_sync(&self) {
        let clock = &self.client.options.environment.clock;
        let mut network_change = pin!(self.client.network_change.notified());
        while clock.get_elapsed_time() < self.next_sync_time {
            let remaining = self.next_sync_time.saturating_sub(clock.get_elapsed_time());
            if tokio::time::timeout(remaining.min(CLOCK_POLL_INTERVAL), &mut network_change).await.is_ok() {
                return;
            }
        }
    }
}
