//! Decides whether a node may vouch for its tip, and reports why not.
//!
//! The rules are in `decision`. Downloads and audits reach them only as [`ChainEvent`]s.

mod audits;
mod clock_checks;
mod decision;
mod heavier_chains;
mod known_peers;
mod known_tips;
mod lease;
mod monitor;
mod polls;
mod problems;
mod progress;
mod restore_marker;
mod seed_reports;
mod timer;
mod watchdog;

pub(crate) use self::{
    heavier_chains::{ChainEvent, MINING_DELAY, ProvenChain},
    known_tips::KnownTips,
    monitor::{ReadinessMonitor, record_announcement},
    problems::ClearedProblem,
    progress::ChainProgress,
    restore_marker::{mark_backup, renew_start_record, update_restore_marker},
    seed_reports::{CLOCK_TOLERANCE, ClockStatus, SeedReports, TimeSample},
    watchdog::run_watchdog,
};
pub use self::{
    lease::READINESS_LEASE,
    problems::{Problem, ProblemSet},
    restore_marker::RESTORE_MARKER_NAME,
};
