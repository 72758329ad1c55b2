//! The results per strategy, and every result that misses a target.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;
use superblock_client::UndecidedReason;
use superblock_client_core::sync::HEADER_BUDGET;
use superblock_testkit::{
    adversary::{Responsiveness, Strategy},
    table::format_markdown_table,
};

use super::{
    batch::BatchResult,
    summary::Summary,
    trial::{Condition, Sample, TrialOutcome, TrialResult},
};

// The header and byte targets apply to a list of 24 on a link with a round trip of 100 ms.
const HEADER_TARGET: usize = 750;
const ONE_FORK_BYTE_TARGET: u64 = 100_000;
const SEVEN_FORK_BYTE_TARGET: u64 = 250_000;
const NO_HONEST_PEER_TIME_TARGET: Duration = Duration::from_secs(20);
const MEMORY_BYTE_TARGET: u64 = 16_000_000;

/// Returns the longest sync with a list of 24 on a link with a round trip of 100 ms.
fn get_time_target(responsiveness: Responsiveness) -> Duration {
    Duration::from_millis(match responsiveness {
        Responsiveness::Answering => 1500,
        Responsiveness::Silent => 5000,
        Responsiveness::Dripping => 10_000,
    })
}

/// The kinds of targets, the most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(super) enum Target {
    Result,
    Control,
    Headers,
    Bytes,
    Time,
    Memory,
}

#[derive(Debug, Default, Serialize)]
struct StrategyReport {
    /// The syncs with a list of 24 on the fast link.
    full_list: BTreeMap<Responsiveness, Summary>,
    by_condition: BTreeMap<Condition, Summary>,
    maximum_memory_bytes: u64,
}

/// The result of [`super::measure_adversaries`]. It displays as Markdown.
#[derive(Debug, Default, Serialize)]
pub struct MeasurementReport {
    strategies: BTreeMap<Strategy, StrategyReport>,
    /// All strategies but `close-race`.
    conditions: BTreeMap<Condition, Summary>,
    /// The consecutive syncs of phones that keep their state.
    pub(super) repeated_syncs: BTreeMap<Strategy, Vec<Summary>>,
    miss_counts: BTreeMap<Target, usize>,
    /// One description per result and target that it misses.
    pub misses: Vec<String>,
}

fn summarize_by<'a, Key: Ord>(
    trials: impl Iterator<Item = &'a TrialResult>,
    get_key: impl Fn(&TrialResult) -> Key,
) -> BTreeMap<Key, Summary> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    trials.for_each(|trial| groups.entry(get_key(trial)).or_default().push(&trial.sample));
    groups.into_iter().map(|(key, samples)| (key, Summary::new(&samples))).collect()
}

impl MeasurementReport {
    pub(super) fn new(batches: &[BatchResult]) -> Self {
        let list_trials = |is_selected: &dyn Fn(Strategy) -> bool| -> Vec<_> {
            batches
                .iter()
                .filter(|batch| is_selected(batch.strategy))
                .flat_map(|batch| &batch.trials)
                .collect()
        };
        let trials = list_trials(&|strategy| strategy != Strategy::CloseRace).into_iter();
        let mut report =
            Self { conditions: summarize_by(trials, |trial| trial.condition), ..Self::default() };
        for &BatchResult { strategy, ref trials, peak_memory_bytes } in batches {
            let row = report.strategies.entry(strategy).or_insert_with(|| {
                let trials = list_trials(&|other| other == strategy).into_iter();
                let full_list = trials
                    .clone()
                    .filter(|trial| trial.condition.has_full_list() && !trial.condition.has_slow_link());
                StrategyReport {
                    full_list: summarize_by(full_list, |trial| trial.hostile.responsiveness),
                    by_condition: summarize_by(trials, |trial| trial.condition),
                    maximum_memory_bytes: 0,
                }
            });
            row.maximum_memory_bytes = row.maximum_memory_bytes.max(peak_memory_bytes);
            if peak_memory_bytes >= MEMORY_BYTE_TARGET {
                report.add_miss(
                    Target::Memory,
                    format!("{strategy}: a client held {peak_memory_bytes} bytes of memory"),
                );
            }
            for trial in trials {
                let client = if trial.is_returning { "returning" } else { "new" };
                let case = format!("{client} client, {}, {}", trial.condition, trial.hostile.description);
                for (target, miss) in list_misses(trial) {
                    report.add_miss(target, format!("{strategy}: {miss}; {case}"));
                }
            }
        }
        report
    }

    pub(super) fn add_miss(&mut self, target: Target, description: String) {
        *self.miss_counts.entry(target).or_default() += 1;
        self.misses.push(description);
    }
}

fn is_trial_outcome_allowed(
    TrialResult { condition, sample, hostile, is_returning, .. }: &TrialResult,
) -> bool {
    let has_honest_peer = *condition != Condition::NoHonestPeer;
    match &sample.trial_outcome {
        TrialOutcome::HonestTip => true,
        TrialOutcome::OtherTip => !has_honest_peer && !is_returning,
        TrialOutcome::UnverifiableTip | TrialOutcome::Refused(UndecidedReason::Deadline) => false,
        TrialOutcome::Refused(UndecidedReason::CloseRace { .. }) if hostile.has_close_race => true,
        // Silence refutes nothing, and marks exclude no peer of a short list.
        TrialOutcome::Refused(_) => {
            !has_honest_peer
                || (!condition.has_full_list() && hostile.responsiveness != Responsiveness::Answering)
        }
    }
}

/// Returns every target that `trial` misses, with a description.
fn list_misses(trial: &TrialResult) -> Vec<(Target, String)> {
    let TrialResult {
        condition,
        hostile,
        sample: Sample { trial_outcome, header_count, byte_count, elapsed },
        ..
    } = trial;
    let (header_target, byte_target, time_target) = match condition {
        _ if condition.has_slow_link() => (HEADER_BUDGET, u64::MAX, Duration::MAX),
        Condition::NoHonestPeer => (HEADER_BUDGET, u64::MAX, NO_HONEST_PEER_TIME_TARGET),
        _ => (
            HEADER_TARGET,
            if hostile.fork_count == 1 { ONE_FORK_BYTE_TARGET } else { SEVEN_FORK_BYTE_TARGET },
            get_time_target(hostile.responsiveness),
        ),
    };
    let is_control = hostile.is_adoptable && *condition == Condition::NoHonestPeer && !trial.is_returning;
    let checks = [
        (!is_trial_outcome_allowed(trial), Target::Result, format!("the result is {trial_outcome:?}")),
        (
            trial.has_blamed_honest_peer,
            Target::Result,
            "the client blamed an honest peer, or called it silent".to_owned(),
        ),
        (
            is_control && *trial_outcome != TrialOutcome::OtherTip,
            Target::Control,
            format!("the result is {trial_outcome:?}, expected the unopposed fork"),
        ),
        (
            *header_count > header_target,
            Target::Headers,
            format!("{header_count} headers exceed {header_target}"),
        ),
        (*byte_count > byte_target, Target::Bytes, format!("{byte_count} bytes exceed {byte_target}")),
        (*elapsed > time_target, Target::Time, format!("{elapsed:.2?} exceed {time_target:?}")),
    ];
    checks.into_iter().filter_map(|(is_missed, target, text)| is_missed.then_some((target, text))).collect()
}

impl StrategyReport {
    fn format_cells(&self, strategy: Strategy) -> [String; 9] {
        let summaries = self.full_list.values();
        let format_seconds = |summary: Option<&Summary>| {
            summary.map(|summary| format!("{:.1}", summary.seconds.maximum)).unwrap_or_default()
        };
        let honest_count: usize = summaries.clone().map(|summary| summary.honest_tip_count).sum();
        [
            strategy.to_string(),
            format!("{honest_count}/{}", summaries.clone().map(|summary| summary.sync_count).sum::<usize>()),
            summaries.clone().map(|summary| summary.maximum_header_count).max().unwrap_or(0).to_string(),
            format!("{:.0}", summaries.map(|summary| summary.kilobytes.maximum).fold(0.0, f64::max)),
            format_seconds(self.full_list.get(&Responsiveness::Answering)),
            format_seconds(self.full_list.get(&Responsiveness::Silent)),
            format_seconds(self.full_list.get(&Responsiveness::Dripping)),
            format_seconds(self.by_condition.get(&Condition::SlowLink)),
            format!("{:.1}", self.maximum_memory_bytes as f64 / 1e6),
        ]
    }
}

impl fmt::Display for MeasurementReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let strategies = format_markdown_table(
            [
                "strategy",
                "honest tip",
                "headers",
                "KB",
                "s, answering",
                "s, silent",
                "s, late",
                "s, slow link",
                "MB",
            ],
            self.strategies.iter().map(|(strategy, report)| report.format_cells(*strategy)),
        );
        let conditions = self.conditions.iter().map(|(condition, summary)| (condition.to_string(), summary));
        let repeated_syncs = self.repeated_syncs.iter().flat_map(|(strategy, summaries)| {
            summaries
                .iter()
                .zip(1..)
                .map(move |(summary, ordinal)| (format!("{strategy}, sync {ordinal}"), summary))
        });
        let cases = Summary::format_table(conditions.chain(repeated_syncs));
        writeln!(formatter, "{strategies}\n\n{cases}\n")?;
        self.misses.iter().try_for_each(|miss| writeln!(formatter, "- {miss}"))?;
        write!(formatter, "{} missed targets", self.misses.len())?;
        self.miss_counts.iter().try_for_each(|(target, count)| write!(formatter, "; {target}: {count}"))?;
        writeln!(formatter)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::{super::trial::HostileSet, *};

    /// Returns the misses of a sync that meets each target exactly, after `change_trial`.
    fn list_missed_targets(condition: Condition, change_trial: impl FnOnce(&mut TrialResult)) -> Vec<Target> {
        let hostile = Arc::new(HostileSet {
            peers: Vec::new(),
            fork_count: 1,
            is_adoptable: true,
            responsiveness: Responsiveness::Answering,
            has_close_race: false,
            description: String::new(),
        });
        let elapsed = Duration::from_millis(1500);
        let sample = Sample {
            trial_outcome: TrialOutcome::HonestTip,
            header_count: 750,
            byte_count: 100_000,
            elapsed,
        };
        let mut trial =
            TrialResult { condition, hostile, is_returning: true, has_blamed_honest_peer: false, sample };
        change_trial(&mut trial);
        list_misses(&trial).into_iter().map(|(target, _)| target).collect()
    }

    #[test]
    fn each_wrong_result_is_reported() {
        use Condition::{NoHonestPeer, OneHonestPeer, ShortList, SlowLink};
        let close_race = UndecidedReason::CloseRace { fork_height: 1, leader_work: 10, rival_work: 9 };
        for (condition, trial_outcome, is_returning, expected) in [
            (OneHonestPeer, TrialOutcome::HonestTip, true, &[][..]),
            (ShortList, TrialOutcome::OtherTip, true, &[Target::Result]),
            (NoHonestPeer, TrialOutcome::OtherTip, true, &[Target::Result]),
            (NoHonestPeer, TrialOutcome::OtherTip, false, &[]),
            (NoHonestPeer, TrialOutcome::Refused(close_race.clone()), false, &[Target::Control]),
            (OneHonestPeer, TrialOutcome::Refused(close_race), true, &[Target::Result]),
            (NoHonestPeer, TrialOutcome::Refused(UndecidedReason::Deadline), true, &[Target::Result]),
        ] {
            let set_result = |trial: &mut TrialResult| {
                (trial.sample.trial_outcome, trial.is_returning) = (trial_outcome.clone(), is_returning)
            };
            assert_eq!(
                list_missed_targets(condition, set_result),
                expected,
                "{condition}: {trial_outcome:?}"
            );
        }
        assert_eq!(
            list_missed_targets(SlowLink, |trial| trial.has_blamed_honest_peer = true),
            [Target::Result]
        );
    }

    #[test]
    fn each_cost_is_a_miss_exactly_above_its_target() {
        for (responsiveness, milliseconds, fork_count, byte_count) in [
            (Responsiveness::Answering, 1500, 1, 100_000),
            (Responsiveness::Silent, 5000, 7, 250_000),
            (Responsiveness::Dripping, 10_000, 1, 100_000),
        ] {
            for (excess, expected) in [(0, &[][..]), (1, &[Target::Headers, Target::Bytes, Target::Time])] {
                let set_costs = |trial: &mut TrialResult| {
                    let hostile = Arc::get_mut(&mut trial.hostile).unwrap();
                    (hostile.responsiveness, hostile.fork_count) = (responsiveness, fork_count);
                    trial.sample.header_count += excess as usize;
                    trial.sample.byte_count = byte_count + excess;
                    trial.sample.elapsed = Duration::from_millis(milliseconds + excess);
                };
                assert_eq!(list_missed_targets(Condition::RandomPeers, set_costs), expected);
                assert_eq!(list_missed_targets(Condition::SlowLink, set_costs), []);
            }
        }
        let exceed_limits = |trial: &mut TrialResult| {
            (trial.sample.header_count, trial.sample.elapsed) = (1000, Duration::from_millis(20_001));
        };
        assert_eq!(list_missed_targets(Condition::SlowLink, exceed_limits), [Target::Headers]);
        assert_eq!(
            list_missed_targets(Condition::NoHonestPeer, exceed_limits),
            [Target::Headers, Target::Time]
        );
    }
}
