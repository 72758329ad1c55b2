//! Judges the node for an operator, which is stricter than its readiness.

use maud::{Markup, html};
use superblock_chain::ChainView;

use super::{
    format::{format_age, format_timestamp},
    peers::PeerTable,
    traffic::RECENT_DURATION,
};
use crate::{NodeHandle, Snapshot, server::RequestCounts};

/// The block intervals after which a tip is stale, as in `deploy/alerts.yml`.
const STALE_INTERVAL_COUNT: u64 = 30;
/// The share of refused requests from which overload is a fault and not a warning.
const OVERLOAD_PERCENT: f64 = 5.0;

/// A result of a check. `Ord` puts the most severe last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Severity {
    Healthy,
    Warning,
    Fault,
}

impl Severity {
    pub fn get_class(self) -> &'static str {
        ["healthy", "warning", "fault"][self as usize]
    }
}

pub(super) struct Health {
    severity: Severity,
    pub headline: String,
    messages: Vec<String>,
}

impl Health {
    pub fn assess_node(
        node: &NodeHandle,
        snapshot: &Snapshot,
        peers: &PeerTable,
        recent_counts: RequestCounts,
        now: u64,
    ) -> Self {
        let problems = node.problems();
        let mut health =
            Self { severity: Severity::Healthy, headline: "Healthy".into(), messages: Vec::new() };
        // A fault precedes the snapshot that ends the readiness.
        if !snapshot.is_ready() || problems.has_fault() {
            health
                .raise_severity(Severity::Fault, &format!("Not ready: {}", problems.get_reason().get_code()));
        }
        health.messages = problems.describe_problems();
        health.check_tip_age(snapshot, now);
        health.check_refusals(recent_counts);
        let (unreachable_count, seed_count) = (peers.count_unreachable(), peers.seed_count);
        if 2 * unreachable_count > seed_count {
            health.messages.push(format!("{unreachable_count} of {seed_count} seeds are unreachable."));
        }
        if !health.messages.is_empty() {
            health.raise_severity(Severity::Warning, "Ready, with warnings");
        }
        health
    }

    /// The first of the most severe results is the headline.
    fn raise_severity(&mut self, severity: Severity, headline: &str) {
        if severity > self.severity {
            (self.severity, self.headline) = (severity, headline.to_owned());
        }
    }

    fn check_tip_age(&mut self, snapshot: &Snapshot, now: u64) {
        let timestamp = snapshot.prover().sealed_tip().header.timestamp;
        let interval = snapshot.view().consensus().parameters().block_interval;
        if now.saturating_sub(timestamp) > interval.saturating_mul(STALE_INTERVAL_COUNT) {
            self.raise_severity(Severity::Fault, "Stale tip");
            let age = format_age(timestamp, now);
            self.messages.push(format!("The tip was mined {age}; a block is expected every {interval} s."));
        }
    }

    fn check_refusals(&mut self, counts: RequestCounts) {
        if counts.refused_count == 0 {
            return;
        }
        let total_count = counts.count_answered() + counts.refused_count;
        let percent = 100.0 * counts.refused_count as f64 / total_count as f64;
        if percent >= OVERLOAD_PERCENT {
            self.raise_severity(Severity::Fault, "Overloaded");
        }
        self.messages.push(format!(
            "The node refused {} of {total_count} requests ({percent:.1}%) in the last {} s.",
            counts.refused_count,
            RECENT_DURATION.as_secs()
        ));
    }

    pub fn render_banner(&self, now: u64) -> Markup {
        html! {
            section #health .banner.(self.severity.get_class()) {
                h2 { (self.headline) }
                @if !self.messages.is_empty() { ul { @for message in &self.messages { li { (message) } } } }
                p { "As of " (format_timestamp(now)) }
            }
        }
    }
}
