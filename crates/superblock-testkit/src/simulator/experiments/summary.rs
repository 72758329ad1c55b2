//! The distribution of one quantity over many syncs, with their refusals.

use std::collections::BTreeMap;

use serde::Serialize;
use superblock_chain::BlockReference;

use crate::{percentile::compute_percentiles, simulator::SyncRecord};

/// One sync.
pub(super) struct Outcome {
    /// Whether the adopted tip is an expected one, or the code of the refusal.
    result: Result<bool, &'static str>,
    value: f64,
}

impl Outcome {
    pub fn new(record: &SyncRecord, expected_tips: &[BlockReference], value: f64) -> Self {
        let result = record.outcome.result.as_ref();
        let result =
            result.map(|adopted| expected_tips.contains(&adopted.tip())).map_err(|reason| reason.get_code());
        Self { result, value }
    }
}

/// The outcomes of some syncs, refused ones included.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct OutcomeSummary {
    /// The syncs that adopted another tip than the expected one.
    pub wrong_tip_count: usize,
    /// The refusals, by reason.
    pub refusal_counts: BTreeMap<&'static str, usize>,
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
    /// `outcomes` is not empty.
    pub(super) fn new(outcomes: Vec<Outcome>) -> Self {
        let [median, p99, maximum] =
            compute_percentiles(outcomes.iter().map(|outcome| outcome.value), [50, 99, 100]);
        let mut refusal_counts = BTreeMap::new();
        for code in outcomes.iter().filter_map(|outcome| outcome.result.err()) {
            *refusal_counts.entry(code).or_default() += 1;
        }
        let wrong_tip_count = outcomes.iter().filter(|outcome| outcome.result == Ok(false)).count();
        let maximum_index = outcomes.iter().take_while(|outcome| outcome.value < maximum).count();
        Self { wrong_tip_count, refusal_counts, median, p99, maximum, maximum_index }
    }

    pub(super) fn format_row(&self, [first_name, second_name]: [String; 2], precision: usize) -> [String; 8] {
        let [median, p99, maximum] =
            [self.median, self.p99, self.maximum].map(|value| format!("{value:.precision$}"));
        let refusals =
            Vec::from_iter(self.refusal_counts.iter().map(|(code, count)| format!("{count} {code}")));
        let (wrong_tips, index) = (self.wrong_tip_count.to_string(), self.maximum_index.to_string());
        [first_name, second_name, wrong_tips, median, p99, maximum, index, refusals.join(", ")]
    }
}
