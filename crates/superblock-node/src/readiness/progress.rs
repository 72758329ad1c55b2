//! The progress that the tasks report to the watchdog.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use super::lease::ReadinessLease;

pub(super) const TICK: Duration = Duration::from_millis(250);
/// The ticks without progress that count as a stall. Ticks, unlike time, exclude a suspended process.
pub(super) const STALL_TICK_COUNT: u32 = 20;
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
            u32::try_from(self.idle_tick_count.fetch_add(increment, Relaxed)).unwrap_or(u32::MAX);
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
}
