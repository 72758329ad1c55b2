//! The distribution of one quantity over many syncs whose honest peers have no fault, with their refusals.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;
use superblock_client_core::sync::HEADER_BUDGET;
use superblock_testkit::{percentile::compute_percentiles, table::format_markdown_table};

use crate::{Classification, SyncRecord, phone::SyncRun};

/// The limit on the 99th percentile of the headers of a sync.
const HEADER_TARGET: f64 = 600.0;
const FAILURE_INDEX_LIMIT: usize = 3;

/// One sync.
#[derive(Clone, Copy)]
pub(super) struct Outcome {
    index: usize,
    classification: Classification,
    is_wrong: bool,
    refusal_code: Option<&'static str>,
    value: f64,
}

impl Outcome {
    pub fn new(index: usize, (plan, record): &SyncRun, measure_value: impl Fn(&SyncRecord) -> f64) -> Self {
        let Some(record) = record else {
            return Self {
                index,
                classification: Classification::Panic,
                is_wrong: true,
                refusal_code: None,
                value: 0.0,
            };
        };
        let classification = plan.classify_sync(record);
        let refusal_code = record.outcome.result.as_ref().err().map(|reason| reason.get_code());
        let is_expected =
            classification == Classification::HonestTip || refusal_code.is_some() || plan.is_eclipsed(record);
        let is_wrong =
            !is_expected || classification.is_violation() || plan.count_blamed_honest_peers(record) > 0;
        Self { index, classification, is_wrong, refusal_code, value: measure_value(record) }
    }

    /// Counts the sync as wrong if `is_lighter`, whomever it has asked.
    pub fn with_lighter_tip(self, is_lighter: bool) -> Self {
        Self { is_wrong: self.is_wrong || is_lighter, ..self }
    }
}

/// The outcomes of some syncs, refused ones included.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct OutcomeSummary {
    /// The number of syncs.
    pub sync_count: usize,
    /// The syncs that asked an honest peer and adopted another tip, or broke any other rule.
    pub wrong_tip_count: usize,
    /// The refusals, by reason.
    pub refusal_counts: BTreeMap<&'static str, usize>,
    /// The refusals without a real close race or a really heavier chain.
    pub uncontested_refusal_count: usize,
    /// The refusals that no cause justifies.
    pub needless_refusal_count: usize,
    /// The indexes of the first wrong tips, and then of the first needless refusals.
    pub failure_indexes: Vec<usize>,
    /// The median.
    pub median: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest value.
    pub maximum: f64,
    /// The index of the first sync with that value.
    pub maximum_index: usize,
}

impl OutcomeSummary {
    pub(super) fn new(outcomes: Vec<Outcome>) -> Self {
        let largest = outcomes.iter().rev().max_by(|first, second| first.value.total_cmp(&second.value));
        let Some(largest) = largest else { return Self::default() };
        let [median, p99] = compute_percentiles(outcomes.iter().map(|outcome| outcome.value), [50, 99]);
        let (mut refusal_counts, mut uncontested_refusal_count) = (BTreeMap::new(), 0);
        for outcome in &outcomes {
            let Some(code) = outcome.refusal_code else { continue };
            *refusal_counts.entry(code).or_default() += 1;
            uncontested_refusal_count +=
                usize::from(outcome.classification != Classification::ContestedRefusal);
        }
        let wrong = outcomes.iter().filter(|outcome| outcome.is_wrong);
        let needless =
            outcomes.iter().filter(|outcome| outcome.classification == Classification::NeedlessRefusal);
        let failures = wrong.clone().chain(needless.clone()).take(FAILURE_INDEX_LIMIT);
        Self {
            sync_count: outcomes.len(),
            wrong_tip_count: wrong.count(),
            refusal_counts,
            uncontested_refusal_count,
            needless_refusal_count: needless.count(),
            failure_indexes: failures.map(|outcome| outcome.index).collect(),
            median,
            p99,
            maximum: largest.value,
            maximum_index: largest.index,
        }
    }

    /// Returns whether a sync adopted a wrong tip or refused needlessly.
    pub fn is_violation(&self) -> bool {
        !self.failure_indexes.is_empty()
    }

    /// For a summary of headers, returns whether they exceed the target or the budget.
    pub(super) fn exceeds_header_limits(&self) -> bool {
        self.p99 > HEADER_TARGET || self.maximum > HEADER_BUDGET as f64
    }
}

/// Writes the table of `experiment`. Each of `rows` has the index and the name of its case.
pub(super) fn format_summaries<'a>(
    formatter: &mut fmt::Formatter<'_>,
    experiment: &str,
    unit: &str,
    rows: impl Iterator<Item = (usize, String, &'a OutcomeSummary)>,
) -> fmt::Result {
    let format_row = |(index, name, summary): (usize, String, &OutcomeSummary)| {
        let format_value = |value: f64| ((100.0 * value).round() / 100.0).to_string();
        let refusals = summary.refusal_counts.iter().map(|(code, count)| format!("{count} {code}"));
        [
            index.to_string(),
            name,
            summary.sync_count.to_string(),
            summary.wrong_tip_count.to_string(),
            format_value(summary.median),
            format_value(summary.p99),
            format!("{} (sync {})", format_value(summary.maximum), summary.maximum_index),
            Vec::from_iter(refusals).join(", "),
            summary.needless_refusal_count.to_string(),
            Vec::from_iter(summary.failure_indexes.iter().map(usize::to_string)).join(" "),
        ]
    };
    let median = format!("median {unit}");
    let header = [
        "row",
        "case",
        "syncs",
        "wrong tips",
        &median,
        "p99",
        "most",
        "refusals",
        "needless",
        "failed syncs",
    ];
    writeln!(formatter, "{}\n", format_markdown_table(header, rows.map(format_row)))?;
    writeln!(
        formatter,
        "One sync, with this run's --seed and --blocks: RUST_LOG=trace superblock simulate replay --experiment {experiment} ROW SYNC"
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::experiments::{
        delay::DelayRow,
        partition::{PartitionRow, Phase},
    };

    #[test]
    fn one_needless_refusal_fails_a_row_of_delay_or_partition() {
        for (classification, expected) in
            [(Classification::ContestedRefusal, false), (Classification::NeedlessRefusal, true)]
        {
            let refusal = Outcome {
                index: 0,
                classification,
                is_wrong: false,
                refusal_code: Some("close_race"),
                value: 1.0,
            };
            let summary = OutcomeSummary::new(vec![refusal]);
            let delay = DelayRow {
                round_trip_ms: 100,
                hostile_count: 90,
                list_length: 100,
                seconds: summary.clone(),
            };
            let partition = PartitionRow { work_ratio: 1.1, phase: Phase::During, headers: summary };
            assert_eq!([delay.is_violation(), partition.is_violation()], [expected; 2]);
        }
    }
}
