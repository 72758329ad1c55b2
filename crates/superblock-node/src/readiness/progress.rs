//! The progress that the tasks report to the watchdog.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::sync::Notify;

use super::lease::ReadinessLease;

/// The period of the watchdog, which is the only timer of an idle node's readiness. Each tick requests a decision.
pub(super) const TICK: Duration = Duration::from_secs(1);
/// Each decision records the connected peers again, so a report of at most this age is of a connected peer.
pub(super) const CURRENT_REPORT_AGE: Duration = TICK.saturating_mul(2);
/// The ticks without progress that count as a stall. Ticks, unlike time, exclude a suspended process.
const STALL_TICK_COUNT: u32 = 5;

/// Counts the ticks since a task last made progress.
#[derive(Default)]
pub(crate) struct ProgressMonitor {
    active_count: AtomicU64,
    pub(super) idle_tick_count: AtomicU64,
}

/// An operation that must end or record progress within [`STALL_TICK_COUNT`] ticks.
pub(crate) struct MonitoredOperation<'a>(&'a ProgressMonitor);

impl ProgressMonitor {
    pub fn begin_operation(&self) -> MonitoredOperation<'_> {
        self.active_count.fetch_add(1, Relaxed);
        MonitoredOperation(self)
    }

    /// Records one tick, and returns how long the operations have been stalled, if they are.
    pub(super) fn record_tick(&self) -> Option<Duration> {
        let increment = u64::from(self.active_count.load(Relaxed) > 0);
        let tick_count =
            u32::try_from(self.idle_tick_count.fetch_add(increment, Relaxed) + increment).unwrap_or(u32::MAX);
        (tick_count >= STALL_TICK_COUNT).then(|| TICK * tick_count)
    }
}

impl MonitoredOperation<'_> {
    pub fn record_progress(&self) {
        self.0.idle_tick_count.store(0, Relaxed);
    }
}

impl Drop for MonitoredOperation<'_> {
    fn drop(&mut self) {
        self.0.active_count.fetch_sub(1, Relaxed);
        self.record_progress();
    }
}

/// The tasks without which the tip cannot follow the network, or reach a wallet.
#[derive(Default)]
pub(crate) struct ChainProgress {
    pub commit: ProgressMonitor,
    pub peer_network: ProgressMonitor,
    pub proof_server: ProgressMonitor,
    pub lease: ReadinessLease,
    pub(super) decision_requests: Notify,
}

impl ChainProgress {
    /// Makes the node decide its readiness again, because an input has changed.
    pub fn request_decision(&self) {
        self.decision_requests.notify_one();
    }
}
