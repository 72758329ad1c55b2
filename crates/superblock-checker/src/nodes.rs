//! Checks what the nodes acknowledged against their restarts and their disks.

use std::collections::HashMap;

use superblock_chain::{BlockReference, Hash, Work};
use superblock_wire::PublicKey;

use super::{
    Evidence,
    causes::{CauseReport, check_causes},
    progress::MajorityProgress,
    promise::{Promise, PromiseResults, describe_block},
};
use crate::recording::{NodeChange, NodeRecord, REPLACE_DISK_ACTION};

/// A node's change to a chain that lacks its previous tip.
pub(super) struct Reorg {
    pub time_us: u64,
    pub depth: u64,
}

/// One start of a node that has run before.
pub(super) struct Restart {
    pub time_us: u64,
    /// `None` if the process ended before it was ready.
    pub ready_time_us: Option<u64>,
}

/// The time from which a node could serve a tip, until its next start.
struct ServingPeriod {
    start_us: u64,
    end_us: u64,
    is_ready: bool,
}

/// What the honest nodes did.
#[derive(Default)]
pub(super) struct NodeActivity {
    /// By ascending time.
    pub reorgs: Vec<Reorg>,
    pub restarts: Vec<Restart>,
    pub cause_reports: Vec<CauseReport>,
    pub progress: MajorityProgress,
    periods: HashMap<Hash, HashMap<PublicKey, Vec<ServingPeriod>>>,
}

impl NodeActivity {
    /// Checks the node records of `evidence`, which are sorted by time.
    pub(super) fn check_nodes(evidence: &Evidence, results: &mut PromiseResults) -> Self {
        let (cause_reports, progress) = (check_causes(evidence, results), MajorityProgress::new(evidence));
        let mut activity = Self { cause_reports, progress, ..Self::default() };
        for (node, records) in &evidence.nodes {
            let runs: Vec<_> = records.chunk_by(|_, next| next.event != NodeChange::Started).collect();
            for (index, run) in runs.iter().enumerate() {
                let end_us = runs.get(index + 1).map_or(u64::MAX, |next_run| next_run[0].time_us);
                activity.add_run(evidence, run, end_us, results);
                let first_ready = run.iter().find(|record| record.is_ready);
                first_ready.inspect(|ready| check_catch_up(evidence, run[0].time_us, ready, results));
                if index > 0 {
                    let (time_us, ready_time_us) = (run[0].time_us, first_ready.map(|ready| ready.time_us));
                    activity.restarts.push(Restart { time_us, ready_time_us });
                    // If the harness destroyed the segment of the tip, the node must have it again once it is ready.
                    let is_tip_destroyed =
                        run[0].tip.height == 0 && has_lost_tip(evidence, runs[index - 1], time_us);
                    let recovered = first_ready.filter(|_| is_tip_destroyed).unwrap_or(&run[0]);
                    check_recovery(evidence, node, time_us, &recovered.tip, "restarted with", results);
                }
            }
        }
        for disk in &evidence.disks {
            results.record_check(Promise::SavedBlocksSurvive, disk.defects.is_empty(), || {
                format!("the disk of node {} is defective: {}", disk.node, disk.defects.join("; "))
            });
            disk.tip.inspect(|tip| {
                check_recovery(evidence, &disk.node, disk.time_us, tip, "has on disk", results)
            });
        }
        activity.reorgs.sort_by_key(|reorg| reorg.time_us);
        activity
    }

    fn add_run(
        &mut self,
        evidence: &Evidence,
        run: &[NodeRecord],
        end_us: u64,
        results: &mut PromiseResults,
    ) {
        for record in run {
            let period = ServingPeriod { start_us: record.time_us, end_us, is_ready: record.is_ready };
            self.periods.entry(record.tip.hash).or_default().entry(record.node).or_default().push(period);
        }
        for [previous, record] in run.array_windows() {
            let NodeChange::Saved { fork_height } = record.event else { continue };
            // Only blocks that the node saved after its clock was stepped can be from the future.
            let is_rewind = fork_height == record.tip.height
                && evidence.find_clock_step(&record.node, (record.time_us, record.time_us)).is_some_and(
                    |step_us| {
                        evidence
                            .find_state(&record.node, step_us)
                            .is_none_or(|state| state.tip.height <= fork_height)
                    },
                );
            results.record_check(
                Promise::NoLighterTip,
                is_rewind || record.tip.work >= previous.tip.work,
                || {
                    let (old_tip, new_tip) = (describe_block(&previous.tip), describe_block(&record.tip));
                    format!(
                        "node {} changed from {old_tip} to {new_tip} at {} µs",
                        record.node, record.time_us
                    )
                },
            );
            if fork_height < previous.tip.height {
                self.reorgs.push(Reorg { time_us: record.time_us, depth: previous.tip.height - fork_height });
            }
        }
    }

    /// Returns whether any honest node has had `tip` as its tip.
    pub(super) fn is_honest_tip(&self, tip: &BlockReference) -> bool {
        self.periods.contains_key(&tip.hash)
    }

    /// Returns `None` unless a process of `node` that ran between the two times had acknowledged
    /// `tip` by `end_us`, and otherwise whether it had also become ready at that tip.
    pub(super) fn find_readiness(
        &self,
        node: &PublicKey,
        tip: &BlockReference,
        (start_us, end_us): (u64, u64),
    ) -> Option<bool> {
        let periods = self.periods.get(&tip.hash)?.get(node)?.iter();
        let periods = periods.filter(|period| period.start_us <= end_us && period.end_us >= start_us);
        periods.map(|period| period.is_ready).max()
    }
}

/// Returns whether the last tip of `run` is in a segment that has injected damage at `time_us`. A node that
/// has added a block has its tip in the log, which is never damaged.
fn has_lost_tip(evidence: &Evidence, run: &[NodeRecord], time_us: u64) -> bool {
    let NodeRecord { node, tip, .. } = &run[0];
    run.iter().all(|record| record.tip == *tip)
        && evidence.list_faults(node).any(|fault| {
            fault.action == "corrupt"
                && fault.heights.is_some_and(|(first, last)| (first..=last).contains(&tip.height))
                && fault.time_us < time_us
                && !evidence.is_repaired(node, fault.time_us, time_us)
        })
}

/// Compares a tip that was read from disk at `time_us` with the node's last acknowledgement. More
/// work is a commit that was flushed but not yet acknowledged.
fn check_recovery(
    evidence: &Evidence,
    node: &PublicKey,
    time_us: u64,
    tip: &BlockReference,
    verb: &str,
    results: &mut PromiseResults,
) {
    let Some(saved) = evidence.find_state(node, time_us) else {
        return results.record_check(Promise::SavedBlocksSurvive, None, String::new);
    };
    let is_disk_replaced = evidence.faults.iter().any(|fault| {
        fault.action == REPLACE_DISK_ACTION
            && fault.nodes.contains(node)
            && (saved.time_us..=time_us).contains(&fault.time_us)
    });
    if !is_disk_replaced {
        results.record_check(
            Promise::SavedBlocksSurvive,
            *tip == saved.tip || tip.work > saved.tip.work,
            || {
                let (saved_tip, tip) = (describe_block(&saved.tip), describe_block(tip));
                format!("node {node} acknowledged {saved_tip} at {} µs, but {verb} {tip}", saved.time_us)
            },
        );
    }
}

/// A node has caught up when it has the work of the lightest tip that another node vouched for
/// since its start. The lightest one covers a partition, in which it reaches only some of them.
fn check_catch_up(evidence: &Evidence, start_us: u64, ready: &NodeRecord, results: &mut PromiseResults) {
    let find_lowest_work = |records: &Vec<NodeRecord>| -> Option<Work> {
        let first = records.partition_point(|record| record.time_us <= start_us).saturating_sub(1);
        let records = records[first..].iter().take_while(|record| record.time_us < ready.time_us);
        records.filter(|record| record.is_ready).map(|record| record.tip.work).min()
    };
    let other_nodes =
        || evidence.nodes.iter().filter(|(node, _)| **node != ready.node).map(|(_, records)| records);
    let was_ready = |records: &Vec<NodeRecord>| {
        records.iter().rfind(|record| record.time_us <= start_us).is_some_and(|record| record.is_ready)
    };
    if other_nodes().any(was_ready)
        && let Some(work) = other_nodes().filter_map(find_lowest_work).min()
    {
        results.record_check(Promise::ReadyAfterCatchUp, ready.tip.work >= work, || {
            let (node, tip) = (ready.node, describe_block(&ready.tip));
            format!("node {node} became ready at {tip} while every other ready node had at least work {work}")
        });
    }
}
