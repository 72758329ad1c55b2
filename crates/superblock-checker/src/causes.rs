//! Checks that a node reports each injected fault of its own machine.

use super::{
    Evidence,
    promise::{Promise, PromiseResults},
};
use crate::{
    promise::REPORT_DEADLINE_US,
    recording::{FLIP_BIT_ACTION, FaultRecord, NodeChange, NodeRecord},
};

/// One node's report of a fault.
pub(super) struct CauseReport {
    pub fault_time_us: u64,
    pub delay_us: u64,
}

/// Returns the code of the problem that `action` causes, and the action that ends it.
fn get_cause(action: &str) -> Option<(&'static str, Option<&'static str>)> {
    match action {
        "step_clock" => Some(("clock_skew", Some("reset_clock"))),
        "block_log" => Some(("log_blocked", Some("unblock_log"))),
        "corrupt" | FLIP_BIT_ACTION => Some(("corrupt_history", None)),
        _ => None,
    }
}

/// The faults and problems of `evidence` are sorted by time.
pub(super) fn check_causes(evidence: &Evidence, results: &mut PromiseResults) -> Vec<CauseReport> {
    let mut reports = Vec::new();
    for FaultRecord { time_us: fault_time_us, action, nodes, .. } in &evidence.faults {
        let Some((code, end_action)) = get_cause(action) else { continue };
        for node in nodes {
            let records = evidence.nodes.get(node).map_or(&[][..], Vec::as_slice);
            let (earlier, later) =
                records.split_at(records.partition_point(|record| record.time_us < *fault_time_us));
            let faults = || evidence.list_faults(node);
            // A node that is down at the time of the fault has the whole deadline after its next start.
            let is_start = |record: &&NodeRecord| record.event == NodeChange::Started;
            let running_period_us =
                earlier.iter().rfind(is_start).map_or(0, |start| start.time_us)..=*fault_time_us;
            let is_down =
                faults().any(|fault| fault.action == "kill" && running_period_us.contains(&fault.time_us));
            let start_us = if is_down {
                later.iter().find(is_start).map(|start| start.time_us)
            } else {
                Some(*fault_time_us)
            };
            let Some(start_us) = start_us else {
                results.record_check(Promise::CauseReported, None, String::new);
                continue;
            };
            let mut problems = evidence.problems.iter().filter(|problem| problem.time_us >= *fault_time_us);
            let report_us = problems
                .find(|problem| problem.node == *node && problem.code == code)
                .map(|problem| problem.time_us);
            let delay_us = report_us.map(|report_us| report_us.saturating_sub(start_us));
            reports.extend(delay_us.map(|delay_us| CauseReport { fault_time_us: *fault_time_us, delay_us }));

            let is_in_time = delay_us.is_some_and(|delay_us| delay_us <= REPORT_DEADLINE_US);
            let has_ended_early = faults().any(|fault| {
                (Some(fault.action.as_str()) == end_action
                    || matches!(fault.action.as_str(), "kill" | "pause"))
                    && (start_us..start_us.saturating_add(REPORT_DEADLINE_US)).contains(&fault.time_us)
            });
            results.record_check(
                Promise::CauseReported,
                (is_in_time || !has_ended_early).then_some(is_in_time),
                || format!("node {node} did not report {code} within 10 s of {action} at {fault_time_us} µs"),
            );
            if is_down && action == "corrupt" {
                let ready_us =
                    later.iter().find(|record| record.is_ready).map_or(u64::MAX, |ready| ready.time_us);
                results.record_check(Promise::CauseReported, report_us.unwrap_or(u64::MAX) <= ready_us, || {
                    format!("node {node} started with a damaged segment and was ready at {ready_us} µs, before it reported {code}")
                });
            }
        }
    }
    reports
}
