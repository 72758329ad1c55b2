//! What is currently wrong with a node. The log, the metrics and the HTTP API all read this one set.

use std::{collections::BTreeMap, fmt::Display, time::Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::watch;

use crate::{NodeMetrics, metrics::ProblemMetrics};

/// What a problem means for the node.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Severity {
    /// The node is not ready until the problem is cleared.
    Fault,
    /// A normal stage of catching up, which the readiness decision itself reports.
    Stage,
    /// The node stays ready.
    Warning,
}

macro_rules! define_problems {
    ($(#[doc = $help:literal] $variant:ident as $code:literal: $severity:ident,)*) => {
        /// A kind of problem. Of several that prevent readiness, the first is the node's `reason`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        #[non_exhaustive]
        pub enum Problem {
            $(#[doc = $help] $variant,)*
        }

        impl Problem {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$variant,)*];

            /// Returns the name in the log, the metrics and the HTTP API.
            pub fn get_code(self) -> &'static str {
                match self { $(Self::$variant => $code,)* }
            }

            fn get_severity(self) -> Severity {
                match self { $(Self::$variant => Severity::$severity,)* }
            }
        }
    };
}

define_problems! {
    /// A commit, the peer network or the proof server makes no progress, or the process has just been paused.
    ChainStalled as "chain_stalled": Fault,
    /// Stored blocks are missing or corrupt, so the node cannot serve an audit.
    CorruptHistory as "corrupt_history": Fault,
    /// The clock disagrees with the seeds' clocks.
    ClockSkew as "clock_skew": Fault,
    /// The stored tip is dated further ahead of the clock than any peer accepts.
    FutureTip as "future_tip": Fault,
    /// The seeds have had more work for several seconds.
    BehindPeers as "behind_peers": Fault,
    /// The operator took the node out of service.
    Draining as "draining": Fault,
    /// The node has seeds, but no outbound peer.
    NoPeers as "no_peers": Stage,
    /// The tip has less than the network's minimum work.
    BelowMinimumWork as "below_minimum_work": Stage,
    /// Connection attempts or a comparison of clocks are unfinished.
    Connecting as "connecting": Stage,
    /// A peer claims more work.
    CatchingUp as "catching_up": Stage,
    /// The tip is old, and too few of the peers that the node knows have answered.
    UnheardPeers as "unheard_peers": Stage,
    /// Too few peers confirm the tip.
    UnconfirmedTip as "unconfirmed_tip": Stage,
    /// A repair, a merge of segments or a heavier fork waits for free disk space.
    DiskFull as "disk_full": Warning,
    /// A repair, a merge or the transaction index could not be written.
    MaintenanceFailed as "maintenance_failed": Warning,
    /// An outbound peer's chain continues with blocks dated too far ahead of the clock.
    FutureBlocks as "future_blocks": Warning,
    /// Most seeds have claimed more work for several seconds, but one supports the tip.
    HeavierClaims as "heavier_claims": Warning,
    /// Log lines wait for their reader, or were dropped.
    LogBlocked as "log_blocked": Warning,
    /// The data directory was used with another key.
    IdentityChanged as "identity_changed": Warning,
    /// The configuration could not be read again.
    ReloadFailed as "reload_failed": Warning,
}

/// The last end of a problem other than [`Problem::Connecting`], which every start has.
#[derive(Clone)]
pub(crate) struct ClearedProblem {
    pub message: String,
    pub end_time: Instant,
    /// How often the problem had begun by then.
    pub report_count: u64,
}

/// The current problems, each with a message that gives its values.
pub struct ProblemSet {
    messages: watch::Sender<BTreeMap<Problem, String>>,
    cleared_problems: Mutex<BTreeMap<Problem, ClearedProblem>>,
    gauges: ProblemMetrics<Gauge>,
    report_counts: ProblemMetrics<Counter>,
}

impl ProblemSet {
    pub(crate) fn new(metrics: &NodeMetrics) -> Self {
        let problems = Self {
            messages: watch::Sender::default(),
            cleared_problems: Mutex::default(),
            gauges: metrics.problems.clone(),
            report_counts: metrics.problem_report_counts.clone(),
        };
        for problem in Problem::ALL {
            problems.record_metrics(*problem, false);
        }
        problems
    }

    /// Returns how often `problem` has begun.
    fn record_metrics(&self, problem: Problem, is_present: bool) -> u64 {
        let label = [("code", problem.get_code())];
        self.gauges.get_or_create(&label).set(is_present.into());
        self.report_counts.get_or_create(&label).inc_by(is_present.into()) + u64::from(is_present)
    }

    /// Adds `problem` or replaces its message. Only the addition is logged.
    pub fn report_problem(&self, problem: Problem, message: impl Display) {
        self.update_problem(problem, Some(message.to_string()));
    }

    /// Removes `problem` if it is present.
    pub fn clear_problem(&self, problem: Problem) {
        self.update_problem(problem, None);
    }

    pub(crate) fn clear_stages_except(&self, current: Option<Problem>) {
        let stages = Problem::ALL.iter().filter(|problem| problem.get_severity() == Severity::Stage);
        stages.filter(|stage| Some(**stage) != current).for_each(|stage| self.clear_problem(*stage));
    }

    /// Reports `problem` if `message` is set, and clears it otherwise.
    pub fn update_problem(&self, problem: Problem, message: Option<String>) {
        let is_changed = self.messages.send_if_modified(|messages| {
            let previous_message = match &message {
                Some(message) => messages.insert(problem, message.clone()),
                None => messages.remove(&problem),
            };
            let is_changed = previous_message.is_some() != message.is_some();
            if is_changed {
                let report_count = self.record_metrics(problem, message.is_some());
                if let Some(message) = previous_message.filter(|_| problem != Problem::Connecting) {
                    let cleared = ClearedProblem { message, end_time: Instant::now(), report_count };
                    self.cleared_problems.lock().insert(problem, cleared);
                }
            }
            is_changed
        });
        let code = problem.get_code();
        match (message, problem.get_severity()) {
            _ if !is_changed => {}
            (None, Severity::Stage) => {}
            (None, _) => tracing::info!(code, "problem_cleared"),
            (Some(cause), Severity::Stage) => tracing::info!(code, cause, "problem_reported"),
            (Some(cause), _) => tracing::warn!(code, cause, "problem_reported"),
        }
    }

    /// Returns each current problem as `code: message`, the most severe first.
    pub fn describe_problems(&self) -> Vec<String> {
        let describe = |(problem, message): (&Problem, &String)| format!("{}: {message}", problem.get_code());
        self.messages.borrow().iter().map(describe).collect()
    }

    pub(crate) fn list_cleared_problems(&self) -> BTreeMap<Problem, ClearedProblem> {
        self.cleared_problems.lock().clone()
    }

    /// Returns whether `problem` is present.
    pub fn contains(&self, problem: Problem) -> bool {
        self.messages.borrow().contains_key(&problem)
    }

    /// Returns why a node is not ready, given that it is not.
    pub(crate) fn get_reason(&self) -> Problem {
        let first = self.messages.borrow().keys().next().copied();
        // A partial commit ends readiness before the peer network reports the stage.
        first.filter(|problem| problem.get_severity() != Severity::Warning).unwrap_or(Problem::CatchingUp)
    }

    /// Returns whether a problem forbids the node to vouch for any tip.
    pub(crate) fn has_fault(&self) -> bool {
        self.messages.borrow().keys().any(|problem| problem.get_severity() == Severity::Fault)
    }

    /// Returns a receiver that is notified when a problem is added or removed.
    pub(crate) fn subscribe(&self) -> watch::Receiver<BTreeMap<Problem, String>> {
        self.messages.subscribe()
    }
}
