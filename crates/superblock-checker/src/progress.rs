//! How the network advanced, and how closely the nodes without an injected fault followed it.

use std::ops::Range;

use serde::Serialize;
use superblock_chain::Work;

use super::Evidence;
use crate::recording::NodeRecord;

/// The times at which more than half of the honest nodes first had each amount of work.
#[derive(Default)]
pub(super) struct MajorityProgress(Vec<(u64, Work)>);

impl MajorityProgress {
    pub(super) fn new(evidence: &Evidence) -> Self {
        let nodes = evidence.nodes.values().enumerate();
        let mut changes: Vec<_> = nodes
            .flat_map(|(index, records)| {
                records.iter().map(move |record| (record.time_us, index, record.tip.work))
            })
            .collect();
        changes.sort_unstable();
        let (mut works, mut steps) = (vec![0; evidence.nodes.len()], Vec::new());
        for (time_us, index, work) in changes {
            works[index] = work;
            let majority_work = *works.clone().select_nth_unstable((works.len() - 1) / 2).1;
            if steps.last().is_none_or(|(_, last_work)| *last_work < majority_work) {
                steps.push((time_us, majority_work));
            }
        }
        Self(steps)
    }

    /// Returns for how long, at `time_us`, the majority had had more than `work`.
    pub(super) fn compute_lag_us(&self, work: Work, time_us: u64) -> u64 {
        let step = self.0.get(self.0.partition_point(|(_, majority_work)| *majority_work <= work));
        step.map_or(0, |(step_us, _)| time_us.saturating_sub(*step_us))
    }
}

/// The figures of the honest nodes that no recorded fault names, from their first readiness on.
#[derive(Clone, Debug, Default, Serialize)]
pub struct HealthyNodeSummary {
    /// The blocks that they mined.
    pub mined_block_count: usize,
    /// The longest time for which one of them had less work than most honest nodes.
    pub max_node_lag_ms: f64,
    /// The most time that one of them spent unready.
    pub max_unready_ms: f64,
}

impl HealthyNodeSummary {
    pub(super) fn new(evidence: &Evidence, progress: &MajorityProgress, period: Range<u64>) -> Self {
        let is_healthy = |node| !evidence.faults.iter().any(|fault| fault.nodes.contains(node));
        let last_times_us = evidence.nodes.values().filter_map(|records| Some(records.last()?.time_us));
        let run_end_us = last_times_us.chain(evidence.metrics.iter().map(|reading| reading.time_us)).max();
        let end_us = period.end.min(run_end_us.unwrap_or(0));
        let (mut max_lag_us, mut max_unready_us) = (0, 0);
        for (_, records) in evidence.nodes.iter().filter(|(node, _)| is_healthy(node)) {
            let records: &[NodeRecord] =
                &records[records.iter().take_while(|record| !record.is_ready).count()..];
            let next_times_us = records.iter().skip(1).map(|record| record.time_us).chain([end_us]);
            let mut unready_us = 0;
            for (record, next_us) in records.iter().zip(next_times_us) {
                let (start_us, next_us) = (record.time_us.max(period.start), next_us.min(end_us));
                if start_us < next_us {
                    max_lag_us = max_lag_us.max(progress.compute_lag_us(record.tip.work, next_us));
                    unready_us += if record.is_ready { 0 } else { next_us - start_us };
                }
            }
            max_unready_us = max_unready_us.max(unready_us);
        }
        let mined_blocks = evidence.mined_blocks.iter();
        Self {
            mined_block_count: mined_blocks
                .filter(|mined| period.contains(&mined.time_us) && is_healthy(&mined.node))
                .count(),
            max_node_lag_ms: max_lag_us as f64 / 1e3,
            max_unready_ms: max_unready_us as f64 / 1e3,
        }
    }
}
