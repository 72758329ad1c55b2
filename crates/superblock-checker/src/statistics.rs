//! The figures of a set of syncs, and of the nodes during a period.

use std::{collections::BTreeMap, ops::Range};

use hdrhistogram::Histogram;
use serde::Serialize;

use super::{Evidence, HealthyNodeSummary, MarkSummary, nodes::NodeActivity, syncs::SyncCheck};
use crate::recording::{MetricsRecord, SyncRecord, SyncResult};

/// The figures of a set of syncs. A sync is all attempts of one client.
#[derive(Clone, Debug, Default, Serialize)]
pub struct SyncSummary {
    /// The syncs that ended.
    pub sync_count: u64,
    /// The syncs whose last attempt adopted no tip.
    pub undecided_count: u64,
    /// Their fraction of all syncs.
    pub undecided_share: f64,
    /// Those of them whose reason was not `silent_higher_claim`.
    pub other_refusal_count: u64,
    /// The attempts that adopted no tip and were repeated.
    pub retry_count: u64,
    /// All attempts that adopted no tip, by reason.
    pub misses: BTreeMap<String, u64>,
    /// The attempts that ready attestations of most monitors reached.
    pub attested_count: u64,
    /// Verified syncs per second, between the first scheduled start and the last end.
    pub verified_per_second: f64,
    /// The median time from the scheduled start. An undecided sync counts as at least its timeout.
    pub p50_ms: f64,
    /// The 99th percentile of that time.
    pub p99_ms: f64,
    /// The 99.9th percentile of that time.
    pub p999_ms: f64,
    /// The 99th percentile of the time for which an attempt waited for admission.
    pub p99_queued_ms: u64,
    /// The longest attempt that was refused with `overloaded`.
    pub max_overloaded_ms: f64,
    /// The 99th percentile of the load generator's delay in starting a sync.
    pub p99_lag_ms: f64,
    /// The longest such delay.
    pub max_lag_ms: f64,
    /// Downloaded headers per sync.
    pub mean_header_count: f64,
    /// The most headers that one attempt downloaded.
    pub max_header_count: u64,
    /// The most headers in an adopted proof.
    pub max_proof_header_count: u64,
    /// Bytes sent and received per sync.
    pub mean_byte_count: f64,
    /// The most bytes of one attempt.
    pub max_byte_count: u64,
    /// The adopted tips that no honest node ever had.
    pub hostile_tip_count: u64,
    /// The adopted tips that were lighter than that of any one ready honest node, contacted or not, and no recent ancestor of it.
    pub lighter_tip_count: u64,
    /// The adopted tips that were lighter than an honest claim that had arrived.
    pub lighter_adoption_count: u64,
    /// Those of them for which such a claim's peer was still answering. Each is a violation.
    pub overruled_answering_peer_count: u64,
    /// The most blocks between an adopted tip and its stable tip.
    pub max_stable_depth: u64,
    /// The longest time for which most honest nodes had had more work than a sync's tip at its start.
    pub max_tip_lag_ms: f64,
    /// The syncs that adopted a valid, heavier chain more than k blocks from a ready honest peer's.
    pub outmined_peer_count: u64,
    /// The honest peers that were contacted and had not answered when their sync ended.
    pub silent_honest_peer_count: u64,
    /// The attempts during which a node changed to another branch.
    pub reorg_overlap_count: u64,
    /// The syncs that found their stored tip reorged away.
    pub reorged_stored_tip_count: u64,
}

/// Accumulates a [`SyncSummary`].
pub(super) struct SyncStatistics {
    summary: SyncSummary,
    latencies_us: Histogram<u64>,
    lags_us: Histogram<u64>,
    queued_times_ms: Histogram<u64>,
    first_time_us: u64,
    last_time_us: u64,
}

impl Default for SyncStatistics {
    fn default() -> Self {
        let create_histogram =
            || Histogram::new_with_max(u64::MAX, 3).expect("3 digits are a valid precision");
        Self {
            summary: SyncSummary::default(),
            latencies_us: create_histogram(),
            lags_us: create_histogram(),
            queued_times_ms: create_histogram(),
            first_time_us: u64::MAX,
            last_time_us: 0,
        }
    }
}

impl SyncStatistics {
    pub(super) fn add_attempt(&mut self, sync: &SyncRecord, sync_check: &SyncCheck) {
        let summary = &mut self.summary;
        let mut latency_us = sync.end_us.saturating_sub(sync.scheduled_us);
        match &sync.result {
            SyncResult::Verified { tip, stable_tip, is_stored_tip_reorged, .. } => {
                summary.max_stable_depth =
                    summary.max_stable_depth.max(tip.height.saturating_sub(stable_tip.height));
                summary.reorged_stored_tip_count += u64::from(*is_stored_tip_reorged);
            }
            SyncResult::Undecided { reason } => {
                *summary.misses.entry(reason.clone()).or_default() += 1;
                summary.undecided_count += u64::from(!sync.is_retried);
                summary.other_refusal_count += u64::from(!sync.is_retried && reason != "silent_higher_claim");
                latency_us = latency_us.max(sync.timeout_us);
                if reason == "overloaded" {
                    let duration_ms = sync.end_us.saturating_sub(sync.start_us) as f64 / 1e3;
                    summary.max_overloaded_ms = summary.max_overloaded_ms.max(duration_ms);
                }
            }
        }
        self.queued_times_ms.saturating_record(sync.queued_ms);
        if sync.attempt == 0 {
            self.lags_us.saturating_record(sync.start_us.saturating_sub(sync.scheduled_us));
        }
        if sync.is_retried {
            summary.retry_count += 1;
        } else {
            summary.sync_count += 1;
            self.latencies_us.saturating_record(latency_us);
        }
        // `summarize` divides these two sums.
        summary.mean_header_count += sync.header_count as f64;
        summary.mean_byte_count += sync.byte_count as f64;
        summary.max_header_count = summary.max_header_count.max(sync.header_count);
        summary.max_byte_count = summary.max_byte_count.max(sync.byte_count);
        summary.max_proof_header_count = summary.max_proof_header_count.max(sync_check.proof_header_count);
        summary.hostile_tip_count += u64::from(sync_check.is_hostile_tip);
        summary.lighter_tip_count += u64::from(sync_check.is_lighter_tip);
        if let Some(adoption) = &sync_check.lighter_adoption {
            summary.lighter_adoption_count += 1;
            summary.overruled_answering_peer_count +=
                u64::from(adoption.claims.iter().any(|claim| claim.was_answering));
        }
        summary.max_tip_lag_ms = summary.max_tip_lag_ms.max(sync_check.tip_lag_us as f64 / 1e3);
        summary.outmined_peer_count += u64::from(sync_check.has_outmined_peer);
        summary.silent_honest_peer_count += sync_check.silent_honest_peer_count;
        summary.attested_count += u64::from(sync_check.is_attested);
        summary.reorg_overlap_count += u64::from(sync_check.overlaps_reorg);
        self.first_time_us = self.first_time_us.min(sync.scheduled_us);
        self.last_time_us = self.last_time_us.max(sync.end_us);
    }

    pub(super) fn summarize(self) -> SyncSummary {
        let get_latency_ms = |quantile| self.latencies_us.value_at_quantile(quantile) as f64 / 1e3;
        let SyncSummary { sync_count, undecided_count, mean_header_count, mean_byte_count, .. } =
            self.summary;
        let seconds = self.last_time_us.saturating_sub(self.first_time_us).max(1) as f64 / 1e6;
        SyncSummary {
            verified_per_second: (sync_count - undecided_count) as f64 / seconds,
            undecided_share: undecided_count as f64 / sync_count.max(1) as f64,
            p50_ms: get_latency_ms(0.5),
            p99_ms: get_latency_ms(0.99),
            p999_ms: get_latency_ms(0.999),
            p99_queued_ms: self.queued_times_ms.value_at_quantile(0.99),
            p99_lag_ms: self.lags_us.value_at_quantile(0.99) as f64 / 1e3,
            max_lag_ms: self.lags_us.max() as f64 / 1e3,
            mean_header_count: mean_header_count / sync_count.max(1) as f64,
            mean_byte_count: mean_byte_count / sync_count.max(1) as f64,
            ..self.summary
        }
    }
}

/// The figures of the honest nodes. Those from metrics are `None` without readings.
#[derive(Clone, Debug, Default, Serialize)]
pub struct NodeSummary {
    /// The changes to another branch, over all nodes.
    pub reorg_count: usize,
    /// The most blocks that one of them removed.
    pub max_reorg_depth: u64,
    /// The starts of nodes that had run before.
    pub restart_count: usize,
    /// The longest time from such a start until the node was ready.
    pub max_recovery_ms: Option<f64>,
    /// The longest time from a fault until its node reported the cause.
    pub max_report_delay_ms: Option<f64>,
    /// The figures of the nodes without a fault.
    #[serde(flatten)]
    pub healthy: HealthyNodeSummary,
    /// The monitors' marks.
    #[serde(flatten)]
    pub marks: MarkSummary,
    /// The nodes' CPU time per sync.
    pub prover_cpu_us_per_sync: Option<f64>,
    /// The nodes' CPU time per served connection.
    pub prover_cpu_us_per_connection: Option<f64>,
    /// The most proofs that one process built beyond one at its start and one per tip change.
    pub excess_proof_build_count: Option<u64>,
    /// The most private memory of one node.
    pub max_private_memory_bytes: Option<u64>,
    /// The most open client connections of one node.
    pub max_open_connection_count: Option<u64>,
}

impl NodeSummary {
    /// Summarizes `period`, in which `sync_count` syncs were scheduled. The metrics of `evidence` are
    /// sorted by node and time; the difference of two readings counts at the time of the later one.
    pub(super) fn new(
        evidence: &Evidence,
        activity: &NodeActivity,
        period: Range<u64>,
        sync_count: u64,
    ) -> Self {
        let reorgs = || activity.reorgs.iter().filter(|reorg| period.contains(&reorg.time_us));
        let restarts = || activity.restarts.iter().filter(|restart| period.contains(&restart.time_us));
        let recovery_times =
            restarts().filter_map(|restart| Some(restart.ready_time_us?.saturating_sub(restart.time_us)));
        let readings = || evidence.metrics.iter().filter(|reading| period.contains(&reading.time_us));
        let (mut cpu_us, mut connection_count, mut excess_proof_build_count) = (0.0, 0, None);
        for [earlier, later] in evidence.metrics.array_windows() {
            if earlier.url != later.url || !period.contains(&later.time_us) {
                continue;
            }
            let is_same_process = later.cpu_seconds >= earlier.cpu_seconds
                && later.served_connection_count >= earlier.served_connection_count;
            let (start_seconds, start_count) = if is_same_process {
                (earlier.cpu_seconds, earlier.served_connection_count)
            } else {
                (0.0, 0)
            };
            cpu_us += (later.cpu_seconds - start_seconds) * 1e6;
            connection_count = (later.served_connection_count - start_count).saturating_add(connection_count);
            // A reading can fall between the updates of the two counters, but two in a row do not.
            let count_excess = |reading: &MetricsRecord| {
                reading.proof_build_count.saturating_sub(reading.tip_change_count.saturating_add(1))
            };
            excess_proof_build_count =
                excess_proof_build_count.max(Some(count_excess(earlier).min(count_excess(later))));
        }
        let divide_cpu_time = |count: u64| (cpu_us > 0.0 && count > 0).then(|| cpu_us / count as f64);
        let reports = activity.cause_reports.iter().filter(|report| period.contains(&report.fault_time_us));
        Self {
            max_report_delay_ms: reports
                .map(|report| report.delay_us)
                .max()
                .map(|delay_us| delay_us as f64 / 1e3),
            healthy: HealthyNodeSummary::new(evidence, &activity.progress, period.clone()),
            marks: MarkSummary::new(evidence, &period),
            reorg_count: reorgs().count(),
            max_reorg_depth: reorgs().map(|reorg| reorg.depth).max().unwrap_or(0),
            restart_count: restarts().count(),
            max_recovery_ms: recovery_times.max().map(|time_us| time_us as f64 / 1e3),
            prover_cpu_us_per_sync: divide_cpu_time(sync_count),
            prover_cpu_us_per_connection: divide_cpu_time(connection_count),
            excess_proof_build_count,
            max_private_memory_bytes: readings().map(|reading| reading.private_memory_bytes).max(),
            max_open_connection_count: readings().map(|reading| reading.open_connection_count).max(),
        }
    }
}
