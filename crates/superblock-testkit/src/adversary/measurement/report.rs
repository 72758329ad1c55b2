//! The results per strategy, and every result that misses a target.

use std::{collections::BTreeMap, fmt, time::Duration};

use serde::Serialize;
use superblock_client::{UndecidedReason, sync::HEADER_BUDGET};

use super::{
    batch::BatchResult,
    summary::Summary,
    trial::{Condition, TrialResult, Verdict},
};
use crate::{
    adversary::{Responsiveness, Strategy},
    table::format_markdown_table,
};

/// The longest sync on a link with a round trip of 100 ms.
const TIME_TARGET: Duration = Duration::from_secs(20);
const MEMORY_BYTE_TARGET: u64 = 16_000_000;

#[derive(Debug, Default, Serialize)]
struct StrategyReport {
    /// The syncs with a list of 20 on the fast link.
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
    /// One description per result that misses a target.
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
                report.misses.push(format!("{strategy}: a client held {peak_memory_bytes} bytes of memory"));
            }
            report.misses.extend(trials.iter().filter_map(|trial| {
                let (miss, client) =
                    (find_miss(trial)?, if trial.is_returning { "returning" } else { "new" });
                Some(format!(
                    "{strategy}: {miss}; {client} client, {}, {}",
                    trial.condition, trial.hostile.description
                ))
            }));
        }
        report
    }
}

/// Returns the most serious target that `trial` misses.
fn find_miss(
    TrialResult { condition, sample, hostile, is_returning, has_blamed_honest_peer }: &TrialResult,
) -> Option<String> {
    let has_honest_peer = *condition != Condition::NoHonestPeer;
    let is_verdict_allowed = match &sample.verdict {
        Verdict::HonestTip => true,
        Verdict::OtherTip => !has_honest_peer && !is_returning,
        Verdict::UnverifiableTip | Verdict::Refused(UndecidedReason::Deadline) => false,
        Verdict::Refused(_) if hostile.has_close_race => true,
        // Silence refutes nothing, and a short list has too few supporters to overrule it.
        Verdict::Refused(_) => {
            !has_honest_peer
                || (!condition.has_full_list() && hostile.responsiveness != Responsiveness::Answering)
        }
    };
    if !is_verdict_allowed {
        Some(format!("the result is {:?}", sample.verdict))
    } else if *has_blamed_honest_peer {
        Some("the client blamed an honest peer, or called it silent".to_owned())
    } else if sample.header_count > HEADER_BUDGET {
        Some(format!("{} headers exceed {HEADER_BUDGET}", sample.header_count))
    } else {
        (sample.elapsed > TIME_TARGET && !condition.has_slow_link())
            .then(|| format!("{:.2?} exceed {TIME_TARGET:?}", sample.elapsed))
    }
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
        writeln!(formatter, "{strategies}\n\n{cases}\n\n{} missed targets", self.misses.len())?;
        self.misses.iter().try_for_each(|miss| writeln!(formatter, "- {miss}"))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::{
        super::{summary::Sample, trial::HostileSet},
        *,
    };

    fn build_trial(condition: Condition, change_sample: impl FnOnce(&mut Sample)) -> TrialResult {
        let responsiveness = Responsiveness::Answering;
        let hostile = HostileSet {
            peers: Vec::new(),
            responsiveness,
            has_close_race: false,
            description: String::new(),
        };
        let mut sample = Sample {
            verdict: Verdict::HonestTip,
            header_count: HEADER_BUDGET,
            byte_count: 1,
            elapsed: TIME_TARGET,
        };
        change_sample(&mut sample);
        TrialResult {
            condition,
            hostile: Arc::new(hostile),
            is_returning: true,
            has_blamed_honest_peer: false,
            sample,
        }
    }

    #[test]
    fn each_missed_target_is_reported() {
        use Condition::{NoHonestPeer, OneHonestPeer, ShortList, SlowLink};
        assert_eq!(find_miss(&build_trial(OneHonestPeer, |_| {})), None);
        let close_race = UndecidedReason::CloseRace { fork_height: 1, leader_work: 10, rival_work: 9 };
        let cases = [
            (build_trial(ShortList, |sample| sample.verdict = Verdict::OtherTip), "OtherTip"),
            (build_trial(NoHonestPeer, |sample| sample.verdict = Verdict::OtherTip), "OtherTip"),
            (build_trial(OneHonestPeer, |sample| sample.verdict = Verdict::Refused(close_race)), "CloseRace"),
            (
                build_trial(NoHonestPeer, |sample| {
                    sample.verdict = Verdict::Refused(UndecidedReason::Deadline)
                }),
                "Deadline",
            ),
            (TrialResult { has_blamed_honest_peer: true, ..build_trial(SlowLink, |_| {}) }, "blamed"),
            (build_trial(OneHonestPeer, |sample| sample.header_count += 1), "headers exceed"),
            (build_trial(OneHonestPeer, |sample| sample.elapsed += Duration::from_millis(1)), "exceed 20s"),
        ];
        for (trial, expected_text) in cases {
            assert!(find_miss(&trial).is_some_and(|miss| miss.contains(expected_text)), "{expected_text}");
        }
    }
}
