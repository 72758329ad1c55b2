//! The results, times and sizes of a group of syncs.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use superblock_testkit::{percentile::compute_percentiles, table::format_markdown_table};

use super::trial::{Sample, TrialOutcome};

#[derive(Debug, Serialize)]
pub(super) struct Distribution {
    median: f64,
    p99: f64,
    pub maximum: f64,
}

impl Distribution {
    fn new(values: impl IntoIterator<Item = f64>) -> Self {
        let [median, p99, maximum] = compute_percentiles(values, [50, 99, 100]);
        Self { median, p99, maximum }
    }
}

impl fmt::Display for Distribution {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let digit_count = formatter.precision().unwrap_or(0);
        write!(
            formatter,
            "{:.digit_count$} / {:.digit_count$} / {:.digit_count$}",
            self.median, self.p99, self.maximum
        )
    }
}

#[derive(Debug, Serialize)]
pub(super) struct Summary {
    pub sync_count: usize,
    pub honest_tip_count: usize,
    other_tip_count: usize,
    refusal_counts: BTreeMap<&'static str, usize>,
    pub seconds: Distribution,
    pub kilobytes: Distribution,
    pub maximum_header_count: usize,
}

impl Summary {
    /// `samples` must not be empty.
    pub fn new(samples: &[&Sample]) -> Self {
        let (mut honest_tip_count, mut other_tip_count, mut refusal_counts) = (0, 0, BTreeMap::new());
        for sample in samples {
            *match &sample.trial_outcome {
                TrialOutcome::HonestTip => &mut honest_tip_count,
                TrialOutcome::OtherTip | TrialOutcome::UnverifiableTip => &mut other_tip_count,
                TrialOutcome::Refused(reason) => refusal_counts.entry(reason.get_code()).or_default(),
            } += 1;
        }
        Self {
            sync_count: samples.len(),
            honest_tip_count,
            other_tip_count,
            refusal_counts,
            seconds: Distribution::new(samples.iter().map(|sample| sample.elapsed.as_secs_f64())),
            kilobytes: Distribution::new(samples.iter().map(|sample| sample.byte_count as f64 / 1000.0)),
            maximum_header_count: samples.iter().map(|sample| sample.header_count).max().unwrap_or(0),
        }
    }

    pub fn format_table<'a>(rows: impl Iterator<Item = (String, &'a Self)>) -> String {
        let rows = rows.map(|(name, summary)| {
            let refusals = summary.refusal_counts.iter().map(|(code, count)| format!("{count} {code}"));
            [
                name,
                format!("{}/{}", summary.honest_tip_count, summary.sync_count),
                summary.other_tip_count.to_string(),
                Vec::from_iter(refusals).join(", "),
                format!("{:.2}", summary.seconds),
                format!("{:.0}", summary.kilobytes),
            ]
        });
        format_markdown_table(
            ["case", "honest tip", "other tip", "refusals", "s: p50 / p99 / worst", "KB"],
            rows,
        )
    }
}
