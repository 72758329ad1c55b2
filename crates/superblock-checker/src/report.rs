//! The result of a check, as JSON and as text.

use std::{collections::BTreeMap, fmt};

use serde::{Serialize, Serializer};
use superblock_chain::BlockReference;
use superblock_testkit::table::format_plain_table;

use super::{CallSummary, MarkSummary, NodeSummary, PromiseResults, SyncSummary};

/// The result and the figures of a run.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The violations of all promises.
    pub violation_count: u64,
    /// The checks for which the history lacks evidence.
    pub unchecked_count: u64,
    /// The figures of all syncs.
    #[serde(flatten)]
    pub syncs: SyncSummary,
    /// The figures of the honest nodes.
    #[serde(flatten)]
    pub nodes: NodeSummary,
    /// The figures of all sends.
    pub sends: CallSummary,
    /// The figures of all confirmations.
    pub confirmations: CallSummary,
    /// The nodes whose events the history has.
    pub honest_node_count: usize,
    /// The revalidated data directories.
    pub disk_count: usize,
    /// The checks by promise.
    pub promises: PromiseResults,
    /// The figures by client group.
    pub groups: BTreeMap<String, SyncSummary>,
    /// The figures by phase, in order of time.
    #[serde(serialize_with = "serialize_as_map")]
    pub phases: Vec<(String, PhaseSummary)>,
    /// Every adopted tip that was lighter than an honest claim that had arrived.
    pub lighter_adoptions: Vec<LighterAdoption>,
    /// The bounds of a scenario file that the run missed.
    pub missed_expectations: Vec<String>,
}

/// A sync that adopted less work than an honest peer had claimed to it.
#[derive(Clone, Debug, Serialize)]
pub struct LighterAdoption {
    /// The client group's name.
    pub group: String,
    /// When the sync began.
    pub start_us: u64,
    /// The adopted tip.
    pub tip: BlockReference,
    /// The peers that supported `tip` after the last of `claims` can have stalled.
    pub supporter_count: usize,
    /// The size of the sample.
    pub sample_size: usize,
    /// The heaviest claim of each overruled honest peer.
    pub claims: Vec<OverruledClaim>,
}

/// An honest claim with more work than the adopted tip.
#[derive(Clone, Debug, Serialize)]
pub struct OverruledClaim {
    /// The index in the load's address book.
    pub peer: usize,
    /// The claimed tip.
    pub tip: BlockReference,
    /// Whether the peer had exceeded no timeout, according to the recorded traffic.
    pub was_answering: bool,
}

/// The figures of one phase.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PhaseSummary {
    /// The syncs that were scheduled in the phase.
    #[serde(flatten)]
    pub syncs: SyncSummary,
    /// The attempts that ended without a tip during the phase, whenever they were scheduled.
    pub ended_miss_count: u64,
    /// The nodes during the phase.
    #[serde(flatten)]
    pub nodes: NodeSummary,
    /// The nodes' CPU time per connection, relative to the first phase that has one.
    pub prover_cpu_ratio: Option<f64>,
}

fn serialize_as_map<S: Serializer>(
    phases: &[(String, PhaseSummary)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(phases.iter().map(|(name, summary)| (name, summary)))
}

impl Report {
    /// Returns whether every promise was kept and every expectation met.
    pub fn is_success(&self) -> bool {
        self.violation_count == 0 && self.missed_expectations.is_empty()
    }

    fn format_sync_table(&self) -> String {
        let groups = self.groups.iter().map(|(name, syncs)| (format!("group {name}"), syncs));
        let phases = self.phases.iter().map(|(name, phase)| (format!("phase {name}"), &phase.syncs));
        let rows =
            [("all".to_owned(), &self.syncs)].into_iter().chain(groups).chain(phases).map(|(name, syncs)| {
                [
                    name,
                    syncs.sync_count.to_string(),
                    syncs.undecided_count.to_string(),
                    format!("{:.1}", syncs.p50_ms),
                    format!("{:.1}", syncs.p99_ms),
                    format!("{:.1}", syncs.p999_ms),
                    format!("{:.0} / {}", syncs.mean_header_count, syncs.max_header_count),
                    format!("{:.0} / {}", syncs.mean_byte_count, syncs.max_byte_count),
                ]
            });
        let titles = [
            "clients",
            "syncs",
            "undecided",
            "p50 ms",
            "p99 ms",
            "p99.9 ms",
            "headers mean/max",
            "bytes mean/max",
        ];
        format_plain_table(titles, rows)
    }

    fn format_node_table(&self) -> String {
        let format_figure = |value: Option<f64>| value.map_or("-".to_owned(), |value| format!("{value:.0}"));
        let phases = self.phases.iter().map(|(name, phase)| (format!("phase {name}"), &phase.nodes));
        let rows = [("all".to_owned(), &self.nodes)].into_iter().chain(phases).map(|(name, nodes)| {
            [
                name,
                nodes.reorg_count.to_string(),
                nodes.max_reorg_depth.to_string(),
                nodes.restart_count.to_string(),
                format_figure(nodes.max_recovery_ms),
                format_figure(nodes.max_report_delay_ms),
                nodes.healthy.mined_block_count.to_string(),
                format!("{:.0} / {:.0}", nodes.healthy.max_node_lag_ms, nodes.healthy.max_unready_ms),
                format_figure(nodes.prover_cpu_us_per_sync),
                format_figure(nodes.prover_cpu_us_per_connection),
                format_figure(nodes.max_private_memory_bytes.map(|byte_count| byte_count as f64 / 1e6)),
            ]
        });
        let titles = [
            "nodes",
            "reorgs",
            "deepest",
            "restarts",
            "recovery ms",
            "report ms",
            "mined",
            "lag/unready ms",
            "CPU µs/sync",
            "CPU µs/connection",
            "private MB",
        ];
        format_plain_table(titles, rows)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let promise_rows = self.promises.0.iter().map(|(promise, result)| {
            let counts = [result.check_count, result.unchecked_count, result.violation_count];
            let [checks, unchecked, violations] = counts.map(|count| count.to_string());
            [promise.to_string(), checks, unchecked, violations]
        });
        let promise_table =
            format_plain_table(["promise", "checks", "unchecked", "violations"], promise_rows);
        writeln!(
            formatter,
            "{}\n\n{}\n\n{promise_table}\n",
            self.format_sync_table(),
            self.format_node_table()
        )?;
        let SyncSummary { verified_per_second, p99_lag_ms, max_lag_ms, hostile_tip_count, .. } = self.syncs;
        writeln!(
            formatter,
            "{verified_per_second:.0} verified syncs/s. Scheduling lag: p99 {p99_lag_ms:.1} ms, max {max_lag_ms:.1} ms."
        )?;
        for (name, calls) in [("sends", &self.sends), ("confirmations", &self.confirmations)] {
            if let CallSummary { call_count: count @ 1.., miss_count, p50_ms, p99_ms } = calls {
                writeln!(
                    formatter,
                    "{count} {name}: {miss_count} failed, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms."
                )?;
            }
        }
        for (reason, count) in &self.syncs.misses {
            writeln!(formatter, "{count} attempts were undecided: {reason}")?;
        }
        if let SyncSummary { p99_queued_ms: queued_ms @ 1.., .. } = self.syncs {
            writeln!(formatter, "The p99 of the wait for admission was {queued_ms} ms.")?;
        }
        let MarkSummary { honest_down_mark_count, hostile_down_mark_count, hostile_faulty_mark_count } =
            self.nodes.marks;
        if self.syncs.attested_count > 0 {
            writeln!(
                formatter,
                "{} attempts were attested. Monitors marked honest keys down {honest_down_mark_count} times, and other keys \
                 down {hostile_down_mark_count} and faulty {hostile_faulty_mark_count} times.",
                self.syncs.attested_count
            )?;
        }
        match self.honest_node_count {
            0 => writeln!(formatter, "No node log was read, so only the clients' records were checked.")?,
            node_count => writeln!(
                formatter,
                "Checked {node_count} node logs and {} disks. {hostile_tip_count} adopted tips were on no honest node.",
                self.disk_count
            )?,
        }
        let SyncSummary { lighter_adoption_count, overruled_answering_peer_count, .. } = self.syncs;
        writeln!(
            formatter,
            "{lighter_adoption_count} adopted tips were lighter than an honest claim that had arrived, \
             {overruled_answering_peer_count} of them while its peer was still answering."
        )?;
        for (promise, result) in &self.promises.0 {
            result
                .examples
                .iter()
                .try_for_each(|example| writeln!(formatter, "VIOLATED {promise}: {example}"))?;
        }
        self.missed_expectations.iter().try_for_each(|miss| writeln!(formatter, "MISSED {miss}"))?;
        writeln!(
            formatter,
            "{}: {} violations in {} checks.",
            if self.is_success() { "Passed" } else { "FAILED" },
            self.violation_count,
            self.promises.0.values().map(|result| result.check_count).sum::<u64>()
        )
    }
}
