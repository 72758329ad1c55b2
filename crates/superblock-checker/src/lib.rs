//! Checks recorded histories against the promises, and summarizes them.
//!
//! [`Evidence`] holds every record but the syncs, which [`check_history`] streams from the files.

pub mod adoption;
mod answers;
mod block_tree;
mod causes;
mod disks;
mod evidence;
mod honest_peers;
mod monitors;
mod nodes;
mod payments;
mod progress;
mod promise;
pub mod recording;
mod report;
mod statistics;
mod syncs;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, HashMap},
    mem,
    path::Path,
    time::Duration,
};

pub use disks::DiskInspector;
pub use evidence::Evidence;
pub use monitors::MarkSummary;
pub use payments::CallSummary;
pub use progress::HealthyNodeSummary;
pub use promise::{Promise, PromiseResult, PromiseResults, REPORT_DEADLINE_US};
pub use report::{LighterAdoption, OverruledClaim, PhaseSummary, Report};
pub use statistics::{NodeSummary, SyncSummary};

use self::{block_tree::BlockTree, nodes::NodeActivity, statistics::SyncStatistics, syncs::SyncChecker};
use crate::recording::{Record, SyncRecords, SyncResult, read_records};

/// Checks `evidence` and the syncs in the files at `paths`.
///
/// `clock_tolerance` is the largest difference between the clocks of a client and a node.
///
/// # Errors
/// Fails if a file is unreadable or names a record that `evidence` lacks. A violation is no error.
pub fn check_history(
    mut evidence: Evidence,
    paths: &[impl AsRef<Path>],
    clock_tolerance: Duration,
) -> anyhow::Result<Report> {
    evidence.nodes.values_mut().for_each(|records| records.sort_by_key(|record| record.time_us));
    evidence.metrics.sort_by(|left, right| (&left.url, left.time_us).cmp(&(&right.url, right.time_us)));
    evidence.faults.sort_by_key(|fault| fault.time_us);
    evidence.problems.sort_by_key(|problem| problem.time_us);
    evidence.phases.sort_by_key(|phase| phase.time_us);
    let tree = BlockTree::new(mem::take(&mut evidence.reference_chain), mem::take(&mut evidence.blocks));
    let mut results = PromiseResults::default();
    let activity = NodeActivity::check_nodes(&evidence, &mut results);
    monitors::check_marks(&evidence, &mut results);
    let mut checker = SyncChecker {
        evidence: &evidence,
        activity: &activity,
        tree,
        results,
        clock_tolerance_us: clock_tolerance.as_micros().try_into().unwrap_or(u64::MAX),
        chain_checks: HashMap::new(),
        proofs_by_tip: HashMap::new(),
    };

    let (mut total, mut lighter_adoptions) = (SyncStatistics::default(), Vec::new());
    let mut groups = BTreeMap::<String, SyncStatistics>::new();
    let mut phases: Vec<_> = evidence.phases.iter().map(|_| PhaseStatistics::default()).collect();
    let find_phase_index =
        |time_us| evidence.phases.partition_point(|phase| phase.time_us <= time_us).checked_sub(1);
    for path in paths {
        read_records(path.as_ref(), SyncRecords::Include, |record| {
            let Record::Sync(sync) = record else { return Ok(()) };
            let sync_check = checker.check_sync(&sync)?;
            if let (SyncResult::Undecided { .. }, Some(index)) = (&sync.result, find_phase_index(sync.end_us))
            {
                phases[index].ended_miss_count += 1;
            }
            let phase = find_phase_index(sync.scheduled_us).map(|index| &mut phases[index].syncs);
            let group = groups.entry(sync.group.clone()).or_default();
            for statistics in [&mut total, group].into_iter().chain(phase) {
                statistics.add_attempt(&sync, &sync_check);
            }
            lighter_adoptions.extend(sync_check.lighter_adoption);
            Ok(())
        })?;
    }

    let syncs = total.summarize();
    let [sends, confirmations] = payments::check_payments(&evidence.payments, &mut checker.results);
    Ok(Report {
        sends,
        confirmations,
        violation_count: checker.results.0.values().map(|result| result.violation_count).sum(),
        unchecked_count: checker.results.0.values().map(|result| result.unchecked_count).sum(),
        promises: checker.results,
        honest_node_count: evidence.nodes.len(),
        disk_count: evidence.disks.len(),
        nodes: NodeSummary::new(&evidence, &activity, 0..u64::MAX, syncs.sync_count),
        syncs,
        groups: groups.into_iter().map(|(name, statistics)| (name, statistics.summarize())).collect(),
        phases: summarize_phases(&evidence, &activity, phases),
        lighter_adoptions,
        missed_expectations: Vec::new(),
    })
}

#[derive(Default)]
struct PhaseStatistics {
    syncs: SyncStatistics,
    ended_miss_count: u64,
}

fn summarize_phases(
    evidence: &Evidence,
    activity: &NodeActivity,
    statistics: Vec<PhaseStatistics>,
) -> Vec<(String, PhaseSummary)> {
    let mut first_cpu_us = None;
    let summarize_phase = |(index, PhaseStatistics { syncs, ended_miss_count }): (usize, _)| {
        let (phase, syncs) = (&evidence.phases[index], syncs.summarize());
        let end_us = evidence.phases.get(index + 1).map_or(u64::MAX, |next| next.time_us);
        let nodes = NodeSummary::new(evidence, activity, phase.time_us..end_us, syncs.sync_count);
        let cpu_us = nodes.prover_cpu_us_per_connection;
        let prover_cpu_ratio = cpu_us.map(|cpu_us| cpu_us / *first_cpu_us.get_or_insert(cpu_us));
        (phase.name.clone(), PhaseSummary { syncs, ended_miss_count, nodes, prover_cpu_ratio })
    };
    statistics.into_iter().enumerate().map(summarize_phase).collect()
}
