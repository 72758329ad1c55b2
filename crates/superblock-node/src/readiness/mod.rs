//! Decides whether a node may vouch for its tip, and reports why not.

mod fork_downloads;
mod lease;
mod monitor;
mod problems;
mod progress;
mod seed_reports;
mod tracker;
mod watchdog;

pub use self::{
    lease::READINESS_LEASE,
    problems::{Problem, ProblemSet},
};
pub(crate) use self::{
    monitor::{ReadinessMonitor, record_announcement},
    problems::ClearedProblem,
    progress::ChainProgress,
    seed_reports::{ClockStatus, SeedReports, TimeSample},
    watchdog::run_watchdog,
};
