//! Judges the node for an operator, which is stricter than its readiness.

use std::time::Duration;

use maud::{Markup, html};
use superblock_chain::ChainView;

use super::{
    format::{Severity, format_age, format_count, format_timestamp},
    peers::PeerTable,
    traffic::{RECENT_DURATION, RecentActivity, is_overloaded},
    wallets::WalletOutlook,
};
use crate::{
    NodeHandle, Snapshot,
    server::{ListStatus, RequestCounts},
};

/// The block intervals after which a tip is stale, as in `deploy/alerts.yml`.
const STALE_INTERVAL_COUNT: u64 = 30;
/// The used share of the pool from which it is about to evict, as in `deploy/alerts.yml`.
const FULL_POOL_PERCENT: i64 = 90;
/// The recent delay of the server's timer from which the node lacks CPU time.
const TIMER_DELAY_LIMIT: Duration = Duration::from_secs(2);

/// The wait for admission from which the node lacks capacity, as in `deploy/alerts.yml`.
const WAIT_LIMIT: Duration = Duration::from_secs(2);

const WARNING_HEADLINE: &str = "Ready, with warnings";

pub(super) struct Health {
    severity: Severity,
    pub headline: String,
    messages: Vec<String>,
}

/// Returns the used share of the fuller part of the pool: that of wallets and peers, or that of the HTTP API.
pub(super) fn compute_pool_percent(node: &NodeHandle) -> i64 {
    let metrics = node.metrics();
    (100 * metrics.pool_byte_count.get() / metrics.pool_byte_limit.get())
        .max(metrics.pool_local_percent.get())
}

impl Health {
    pub fn assess_node(
        node: &NodeHandle,
        snapshot: &Snapshot,
        peers: &PeerTable,
        list: &ListStatus,
        outlook: &WalletOutlook,
        activity: &RecentActivity,
        now: u64,
    ) -> Self {
        let problems = node.problems();
        let mut health =
            Self { severity: Severity::Healthy, headline: "Healthy".into(), messages: Vec::new() };
        if let Some(reason) = node.find_unready_reason(snapshot) {
            health.raise_severity(Severity::Fault, &format!("Not ready: {}", reason.get_code()));
        }
        health.messages = problems.describe_problems();
        health.check_tip_age(snapshot, now);
        health.check_refusals(activity.counts);
        health.check_resources(activity);
        if let Some((rate, wait)) = activity.admission_limit.filter(|(_, wait)| *wait >= WAIT_LIMIT) {
            let seconds = wait.as_secs();
            health.messages.push(format!(
                "Wallets wait up to {seconds} s, because the node admits {rate:.0} syncs per second."
            ));
        }
        health.check_relay(list);
        for (severity, message) in outlook.list_findings(node.find_unready_reason(snapshot).is_none()) {
            if severity == Severity::Fault {
                health.raise_severity(severity, "Wallets refuse");
            }
            health.messages.push(message);
        }
        if let percent @ FULL_POOL_PERCENT.. = compute_pool_percent(node) {
            health.messages.push(format!(
                "The transaction pool is {percent}% full. A full pool evicts or refuses transactions."
            ));
        }
        let (unreachable_count, seed_count) = (peers.unreachable_seed_count, peers.seed_count);
        if 2 * unreachable_count > seed_count {
            health.messages.push(format!("{unreachable_count} of {seed_count} seeds are unreachable."));
        }
        if !health.messages.is_empty() {
            health.raise_severity(Severity::Warning, WARNING_HEADLINE);
        }
        health
    }

    pub fn add_warning(&mut self, message: &str) {
        self.messages.push(message.to_owned());
        self.raise_severity(Severity::Warning, WARNING_HEADLINE);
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
        let (refused_count, kernel_count) = (counts.count_unanswered(), counts.kernel_drop_count);
        if refused_count == 0 {
            return;
        }
        let total_count = counts.count_answered() + refused_count;
        let percent = 100.0 * refused_count as f64 / total_count as f64;
        if is_overloaded(counts) {
            self.raise_severity(Severity::Fault, "Overloaded");
        }
        let mut message = format!(
            "The node refused {} of {} requests ({percent:.1}%) in the last {} s.",
            format_count(refused_count),
            format_count(total_count),
            RECENT_DURATION.as_secs()
        );
        if kernel_count > 0 {
            message += &format!(
                " The kernel dropped {} of those: a socket's queue was full, or a flood was filtered.",
                format_count(kernel_count)
            );
        }
        self.messages.push(message);
    }

    fn check_resources(&mut self, RecentActivity { timer_delay, pool_refusal_count, .. }: &RecentActivity) {
        let period = format!("in the last {} s", RECENT_DURATION.as_secs());
        if *pool_refusal_count > 0 {
            let noun = if *pool_refusal_count == 1 { "transaction" } else { "transactions" };
            let count = format_count(*pool_refusal_count);
            self.messages
                .push(format!("The node refused {count} {noun} {period}: its pool or its disk was full."));
        }
        if *timer_delay >= TIMER_DELAY_LIMIT {
            let seconds = timer_delay.as_secs();
            self.messages.push(format!("The server waited for CPU time for at least {seconds} s {period}."));
        }
    }

    fn check_relay(&mut self, list: &ListStatus) {
        let [silent_count, responsive_count] = [Some(false), Some(true)].map(|state| list.count_peers(state));
        if silent_count > responsive_count {
            self.messages.push(format!(
                "{silent_count} of {} listed peers do not answer by UDP, so this node cannot relay their claims.",
                list.peers.len()
            ));
        }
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
