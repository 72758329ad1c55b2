//! Ends readiness on a fault, from a task that never waits for the disk or for a peer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::time::{MissedTickBehavior, interval};

use super::Problem;
use crate::chain_service::ChainService;

const TICK: Duration = Duration::from_millis(250);
/// The ticks without progress that count as a stall. Ticks, unlike time, exclude a suspended process.
const STALL_TICK_COUNT: u32 = 20;

/// Counts the ticks since a task last made progress.
#[derive(Default)]
pub(crate) struct ProgressMonitor {
    active_count: AtomicU64,
    idle_tick_count: AtomicU64,
}

/// An operation that must end or record progress within [`STALL_TICK_COUNT`] ticks.
pub(crate) struct MonitoredOperation<'a>(&'a ProgressMonitor);

impl ProgressMonitor {
    pub fn begin_operation(&self) -> MonitoredOperation<'_> {
        self.active_count.fetch_add(1, Relaxed);
        MonitoredOperation(self)
    }

    /// Records one tick, and returns how long the operations have been stalled, if they are.
    fn record_tick(&self) -> Option<Duration> {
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

/// The tasks without which the tip cannot follow the network.
#[derive(Default)]
pub(crate) struct ChainProgress {
    pub commit: ProgressMonitor,
    pub peer_network: ProgressMonitor,
}

pub(crate) async fn run_watchdog(chain: Arc<ChainService>) {
    let (problems, progress) = (chain.handle.problems(), chain.handle.progress());
    let (mut changes, mut ticks) = (problems.subscribe(), interval(TICK));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Ok(()) = changes.changed() => {}
            _ = ticks.tick() => {
                let stalls = [("a commit", &progress.commit), ("the peer network", &progress.peer_network)]
                    .map(|(name, monitor)| {
                        Some(format!("{name} has made no progress for {} s", monitor.record_tick()?.as_secs()))
                    });
                problems.update_problem(Problem::ChainStalled, stalls.into_iter().flatten().next());
            }
        }
        if problems.has_fault() {
            chain.set_readiness(&chain.handle.load_snapshot(), false);
        }
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, Parameters};
    use superblock_wire::NetworkFile;

    use super::*;
    use crate::{Node, NodeConfig, Snapshot};

    #[tokio::test]
    async fn stalled_commit_ends_readiness_until_it_finishes() {
        let (directory, consensus) =
            (tempfile::tempdir().unwrap(), Consensus::new(Parameters::default()).unwrap());
        let node = Node::start(NodeConfig::new(NetworkFile::new(consensus), directory.path())).await.unwrap();
        let handle = node.handle();
        let steps = async {
            handle.wait_for_snapshot(Snapshot::is_ready).await;
            let operation = handle.progress().commit.begin_operation();
            handle.wait_for_snapshot(|snapshot| !snapshot.is_ready()).await;
            assert_eq!(handle.problems().get_reason(), Problem::ChainStalled);
            drop(operation);
            handle.wait_for_snapshot(Snapshot::is_ready).await;
        };
        tokio::time::timeout(Duration::from_secs(120), steps).await.unwrap();
    }
}
