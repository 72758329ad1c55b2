//! The worst results per strategy, and every result that misses a target.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use superblock_client::{UndecidedReason, decision::HEADER_BUDGET};

use super::{
    batch::BatchResult,
    trial::{Condition, HostileSet, TrialResult, Verdict},
};
use crate::{
    adversary::{Responsiveness, Strategy},
    table::format_markdown_table,
};

const HEADER_TARGET: usize = 750;
const ONE_FORK_BYTE_TARGET: u64 = 100_000;
const SEVEN_FORK_BYTE_TARGET: u64 = 250_000;
const MEMORY_BYTE_TARGET: u64 = 16_000_000;

fn get_target_seconds(responsiveness: Responsiveness) -> f64 {
    match responsiveness {
        Responsiveness::Answering => 1.5,
        Responsiveness::Silent => 5.0,
        Responsiveness::Dripping => 10.0,
    }
}

/// How many of some syncs had a property.
#[derive(Clone, Copy, Debug, Default, Serialize)]
struct Fraction {
    count: usize,
    total_count: usize,
}

impl Fraction {
    fn record_sync(&mut self, has_property: bool) {
        self.count += usize::from(has_property);
        self.total_count += 1;
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.count, self.total_count)
    }
}

/// The syncs with an address book of 20, against one number of forks.
#[derive(Debug, Default, Serialize)]
struct CostRow {
    honest_tip: Fraction,
    maximum_header_count: usize,
    maximum_byte_count: u64,
    maximum_seconds: BTreeMap<Responsiveness, f64>,
    maximum_memory_bytes: u64,
}

#[derive(Debug, Default, Serialize)]
struct StrategyReport {
    by_fork_count: BTreeMap<usize, CostRow>,
    heard_on_slow_link: Fraction,
    heard_when_late: Fraction,
    /// With one honest peer and no replacements, against hostile peers that answer.
    adopted_without_replacements: Fraction,
    /// The syncs with no honest peer that adopted no hostile tip.
    returning_client_protected: Fraction,
    new_client_protected: Fraction,
}

/// The result of [`super::measure_adversaries`]. It displays as Markdown.
#[derive(Debug, Default, Serialize)]
pub struct MeasurementReport {
    sync_count: usize,
    maximum_header_count: usize,
    strategies: BTreeMap<Strategy, StrategyReport>,
    /// The costs of all strategies under each datagram fault, which the strategies' rows omit.
    datagram_behaviours: BTreeMap<String, BTreeMap<usize, CostRow>>,
    /// One description per result that misses a target.
    pub misses: Vec<String>,
}

impl MeasurementReport {
    pub(super) fn new(batches: &[BatchResult]) -> Self {
        let mut report = Self::default();
        for BatchResult { strategy, trials, peak_memory } in batches {
            for trial in trials {
                report.strategies.entry(*strategy).or_default().record_trial(trial);
                if trial.condition.has_replacements() {
                    report.get_cost_row(*strategy, &trial.hostile).record_trial(trial);
                }
                report.sync_count += 1;
                report.maximum_header_count = report.maximum_header_count.max(trial.header_count);
                report.misses.extend(find_miss(trial).map(|miss| {
                    let client = if trial.is_returning { "returning" } else { "new" };
                    format!(
                        "{strategy}: {miss}; {client} client, {:?}, {}",
                        trial.condition, trial.hostile.description
                    )
                }));
            }
            for &(ref hostile, byte_count) in peak_memory {
                let row = report.get_cost_row(*strategy, hostile);
                row.maximum_memory_bytes = row.maximum_memory_bytes.max(byte_count);
                if byte_count >= MEMORY_BYTE_TARGET {
                    report.misses.push(format!("{strategy}: a client held {byte_count} bytes of memory"));
                }
            }
        }
        report
    }

    fn get_cost_row(&mut self, strategy: Strategy, hostile: &HostileSet) -> &mut CostRow {
        let rows = match &hostile.datagram_behaviour {
            Some(behaviour) => self.datagram_behaviours.entry(behaviour.clone()).or_default(),
            None => &mut self.strategies.entry(strategy).or_default().by_fork_count,
        };
        rows.entry(hostile.fork_count).or_default()
    }
}

impl StrategyReport {
    fn record_trial(&mut self, trial: &TrialResult) {
        let is_honest_tip = trial.verdict == Verdict::HonestTip;
        let is_protected = is_honest_tip || matches!(trial.verdict, Verdict::Refused(_));
        match trial.condition {
            Condition::RandomPeers | Condition::OneHonestPeer => {}
            Condition::SlowLink => self.heard_on_slow_link.record_sync(!trial.has_lost_honest_peer),
            Condition::LateReply => self.heard_when_late.record_sync(!trial.has_lost_honest_peer),
            Condition::NoHonestPeer if trial.is_returning => {
                self.returning_client_protected.record_sync(is_protected)
            }
            Condition::NoHonestPeer => self.new_client_protected.record_sync(is_protected),
        }
        if matches!(trial.condition, Condition::SlowLink | Condition::LateReply)
            && trial.hostile.responsiveness == Responsiveness::Answering
        {
            self.adopted_without_replacements.record_sync(is_honest_tip);
        }
    }
}

/// Returns the most serious target that `trial` misses.
fn find_miss(trial: &TrialResult) -> Option<String> {
    let has_replacements = trial.condition.has_replacements();
    let has_honest_peer = trial.condition != Condition::NoHonestPeer;
    let is_verdict_allowed = match &trial.verdict {
        Verdict::HonestTip => true,
        Verdict::OtherTip => !has_honest_peer && !trial.is_returning,
        Verdict::UnverifiableTip => false,
        Verdict::Refused(UndecidedReason::CloseRace { .. }) if trial.hostile.has_close_race => true,
        // Silence refutes nothing, so a client that cannot replace silent peers must refuse.
        Verdict::Refused(_) => {
            !has_honest_peer
                || (!has_replacements && trial.hostile.responsiveness != Responsiveness::Answering)
        }
    };
    let header_target = if has_replacements { HEADER_TARGET } else { HEADER_BUDGET };
    let byte_target =
        if trial.hostile.fork_count == 1 { ONE_FORK_BYTE_TARGET } else { SEVEN_FORK_BYTE_TARGET };
    let (seconds, target_seconds) =
        (trial.elapsed.as_secs_f64(), get_target_seconds(trial.hostile.responsiveness));
    if !is_verdict_allowed {
        Some(format!("the result is {:?}", trial.verdict))
    } else if trial.has_lost_honest_peer {
        Some("the client lost an honest peer".to_owned())
    } else if trial.header_count > header_target {
        Some(format!("{} headers exceed {header_target}", trial.header_count))
    } else if has_replacements && trial.byte_count > byte_target {
        Some(format!("{} bytes exceed {byte_target}", trial.byte_count))
    } else {
        (has_replacements && seconds > target_seconds)
            .then(|| format!("{seconds:.2} s exceed {target_seconds} s"))
    }
}

impl CostRow {
    fn record_trial(&mut self, trial: &TrialResult) {
        self.honest_tip.record_sync(trial.verdict == Verdict::HonestTip);
        self.maximum_header_count = self.maximum_header_count.max(trial.header_count);
        self.maximum_byte_count = self.maximum_byte_count.max(trial.byte_count);
        let seconds = self.maximum_seconds.entry(trial.hostile.responsiveness).or_default();
        *seconds = seconds.max(trial.elapsed.as_secs_f64());
    }

    fn format_cells(&self, name: String, fork_count: usize) -> [String; 9] {
        let format_seconds = |class| {
            self.maximum_seconds.get(&class).map(|seconds| format!("{seconds:.2}")).unwrap_or_default()
        };
        [
            name,
            fork_count.to_string(),
            self.honest_tip.to_string(),
            self.maximum_header_count.to_string(),
            self.maximum_byte_count.div_ceil(1000).to_string(),
            format_seconds(Responsiveness::Answering),
            format_seconds(Responsiveness::Silent),
            format_seconds(Responsiveness::Dripping),
            format!("{:.1}", self.maximum_memory_bytes as f64 / 1e6),
        ]
    }
}

fn format_cost_table<'a>(
    first_heading: &str,
    groups: impl Iterator<Item = (impl fmt::Display, &'a BTreeMap<usize, CostRow>)>,
) -> String {
    format_markdown_table(
        [
            first_heading,
            "forks",
            "honest tip",
            "headers",
            "KB",
            "s, answering",
            "s, silent",
            "s, dripping",
            "MB",
        ],
        groups.flat_map(|(name, rows)| {
            rows.iter().map(move |(fork_count, row)| row.format_cells(name.to_string(), *fork_count))
        }),
    )
}

impl fmt::Display for MeasurementReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let costs = format_cost_table(
            "strategy",
            self.strategies.iter().map(|(name, report)| (name, &report.by_fork_count)),
        );
        let datagram_costs = format_cost_table("datagram fault", self.datagram_behaviours.iter());
        let decisions = format_markdown_table(
            [
                "strategy",
                "heard, slow link",
                "heard, late",
                "honest tip",
                "no honest peer: returning",
                "no honest peer: new",
            ],
            self.strategies.iter().map(|(strategy, report)| {
                [
                    strategy.to_string(),
                    report.heard_on_slow_link.to_string(),
                    report.heard_when_late.to_string(),
                    report.adopted_without_replacements.to_string(),
                    report.returning_client_protected.to_string(),
                    report.new_client_protected.to_string(),
                ]
            }),
        );
        writeln!(formatter, "{costs}\n\n{datagram_costs}\n\n{decisions}\n")?;
        writeln!(
            formatter,
            "{} syncs, at most {} headers, {} missed targets",
            self.sync_count,
            self.maximum_header_count,
            self.misses.len()
        )?;
        self.misses.iter().try_for_each(|miss| writeln!(formatter, "- {miss}"))
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use super::*;

    fn build_trial() -> TrialResult {
        let hostile = HostileSet {
            peers: Vec::new(),
            fork_count: 1,
            responsiveness: Responsiveness::Answering,
            has_close_race: false,
            datagram_behaviour: None,
            description: String::new(),
        };
        TrialResult {
            condition: Condition::OneHonestPeer,
            hostile: Arc::new(hostile),
            is_returning: true,
            verdict: Verdict::HonestTip,
            has_lost_honest_peer: false,
            header_count: HEADER_TARGET,
            byte_count: ONE_FORK_BYTE_TARGET,
            elapsed: Duration::from_millis(1500),
        }
    }

    #[test]
    fn each_missed_target_is_reported() {
        assert_eq!(find_miss(&build_trial()), None);
        let close_race = UndecidedReason::CloseRace { fork_height: 1, leader_work: 10, rival_work: 9 };
        let trials = [
            TrialResult { verdict: Verdict::OtherTip, ..build_trial() },
            TrialResult { verdict: Verdict::OtherTip, condition: Condition::NoHonestPeer, ..build_trial() },
            TrialResult { verdict: Verdict::Refused(close_race), ..build_trial() },
            TrialResult { has_lost_honest_peer: true, condition: Condition::SlowLink, ..build_trial() },
            TrialResult { header_count: HEADER_TARGET + 1, ..build_trial() },
            TrialResult { byte_count: ONE_FORK_BYTE_TARGET + 1, ..build_trial() },
            TrialResult { elapsed: Duration::from_millis(1501), ..build_trial() },
        ];
        assert_eq!(trials.iter().position(|trial| find_miss(trial).is_none()), None);
    }
}
