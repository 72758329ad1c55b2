//! Reports a wrong clock and blocks from the future, and sets those blocks aside once the seeds reject them.

use std::{sync::Arc, time::Duration};

use tokio::{task::JoinHandle, time::Instant};

use super::{ClockStatus, Problem, seed_reports::CLOCK_TOLERANCE};
use crate::{
    MAXIMUM_CLOCK_DRIFT, Snapshot,
    chain_service::contains_block,
    peer::{Peer, PeerError},
    sync::{SyncContext, remove_future_blocks},
};

/// How far ahead of the local clock a block is that no agreeing clock accepts.
pub(super) const MAXIMUM_TIP_LEAD: Duration = MAXIMUM_CLOCK_DRIFT.saturating_add(CLOCK_TOLERANCE);
/// The time between attempts to remove future blocks.
const REWIND_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct ClockChecks {
    context: Arc<SyncContext>,
    rewind_task: Option<JoinHandle<()>>,
    next_rewind_time: Instant,
}

impl ClockChecks {
    pub fn new(context: Arc<SyncContext>) -> Self {
        Self { context, rewind_task: None, next_rewind_time: Instant::now() }
    }

    /// Updates the problems that concern the time, and returns what the seeds say about the clock.
    pub fn run_checks(&mut self, snapshot: &Snapshot, peers: &[Arc<Peer>]) -> ClockStatus {
        let handle = &self.context.chain.handle;
        let clock_status = handle.lock_seed_reports().classify_clock(handle.clock().take_sample());
        self.check_clock(clock_status, peers);
        self.check_tip_timestamp(snapshot);
        clock_status
    }

    fn check_clock(&self, clock_status: ClockStatus, peers: &[Arc<Peer>]) {
        let problems = self.context.chain.handle.problems();
        let message = match clock_status {
            ClockStatus::Wrong { skew_seconds, seed_count } => Some(format!(
                "the clock is {} s {} the clocks of {seed_count} seeds",
                skew_seconds.unsigned_abs(),
                if skew_seconds > 0 { "ahead of" } else { "behind" }
            )),
            _ => None,
        };
        problems.update_problem(Problem::ClockSkew, message);
        let deferred_count =
            peers.iter().filter(|peer| peer.is_outbound() && self.context.is_deferred(peer)).count();
        let message = (deferred_count > 0).then(|| {
            let drift_seconds = MAXIMUM_CLOCK_DRIFT.as_secs();
            format!("{deferred_count} outbound peers have blocks over {drift_seconds} s ahead of the clock")
        });
        problems.update_problem(Problem::FutureBlocks, message);
    }

    /// A stored chain from a wrong clock is heavier than the network's, and wallets refuse it. Once the
    /// seeds show that the clock is right now, and continue another chain, its future blocks are set aside.
    fn check_tip_timestamp(&mut self, snapshot: &Snapshot) {
        let handle = &self.context.chain.handle;
        let local = handle.clock().take_sample();
        let lead_seconds = snapshot.prover().sealed_tip().header.timestamp.saturating_sub(local.unix_seconds);
        let is_future = lead_seconds > MAXIMUM_TIP_LEAD.as_secs();
        let message = is_future.then(|| format!("the tip is dated {lead_seconds} s ahead of the clock"));
        handle.problems().update_problem(Problem::FutureTip, message);
        if !is_future {
            return;
        }
        handle.survey_requests().notify_waiters();
        if local.instant >= self.next_rewind_time
            && self.rewind_task.as_ref().is_none_or(JoinHandle::is_finished)
            && handle
                .lock_seed_reports()
                .rejects_future_chain(local, |height, hash| contains_block(snapshot.view(), height, hash))
        {
            let context = self.context.clone();
            self.next_rewind_time = local.instant + REWIND_INTERVAL;
            self.rewind_task = Some(tokio::task::spawn_blocking(move || {
                match remove_future_blocks(&context, local.unix_seconds + MAXIMUM_CLOCK_DRIFT.as_secs()) {
                    // New connections compare their claims with the new tip.
                    Ok(()) => context
                        .chain
                        .handle
                        .list_connections()
                        .iter()
                        .for_each(|peer| peer.close(PeerError::Evicted)),
                    Err(error) => tracing::warn!(%error, "cannot remove the blocks from the future"),
                }
            }));
        }
    }
}
