//! Bounds on the figures of a report.

use anyhow::ensure;
use serde::Deserialize;
use serde_json::Value;
use superblock_checker::Report;

use super::Scenario;

/// The permitted values of one figure.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    /// The lowest permitted value.
    pub minimum: Option<f64>,
    /// The highest permitted value.
    pub maximum: Option<f64>,
}

/// Returns the value at the dotted path `figure` in the JSON of `report`.
fn find_figure(report: &Report, figure: &str) -> Option<Value> {
    let json = serde_json::to_value(report).expect("a report contains only types that JSON supports");
    figure.split('.').try_fold(&json, |value, name| value.get(name)).cloned()
}

impl Bounds {
    pub(super) fn check_settings(&self, figure: &str, scenario: &Scenario) -> anyhow::Result<()> {
        ensure!(self.minimum.or(self.maximum).is_some(), "{figure} has neither a minimum nor a maximum");
        let phase_names = scenario.events.iter().filter_map(|event| event.get_ref().action.get_phase_name());
        let empty_report = Report {
            groups: scenario
                .list_groups()
                .into_iter()
                .map(|group| (group.name, Default::default()))
                .collect(),
            phases: phase_names.map(|name| (name.to_owned(), Default::default())).collect(),
            ..Report::default()
        };
        let is_figure = matches!(find_figure(&empty_report, figure), Some(Value::Number(_) | Value::Null));
        ensure!(is_figure, "the report has no figure {figure:?}");
        Ok(())
    }

    /// Describes how `report` misses these bounds. A figure that was not measured misses them.
    pub(super) fn describe_miss(&self, figure: &str, report: &Report) -> Option<String> {
        let Some(value) = find_figure(report, figure).and_then(|value| value.as_f64()) else {
            return Some(format!("{figure} was not measured"));
        };
        let lower_miss =
            self.minimum.filter(|minimum| value < *minimum).map(|minimum| format!("at least {minimum}"));
        let upper_miss =
            self.maximum.filter(|maximum| value > *maximum).map(|maximum| format!("at most {maximum}"));
        lower_miss.or(upper_miss).map(|expected| format!("{figure} is {value}, expected {expected}"))
    }
}
