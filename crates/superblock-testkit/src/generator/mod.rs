//! Seeded, valid histories with a varying hash rate.
//!
//! [`HistoryOptions`] describes a history and [`HistoryPlan`] mines it. Forks and live extensions
//! of a chain draw their timestamps from the same [`BlockTimeModel`].

mod block_time;
mod plan;
mod schedule;
mod transactions;

pub use block_time::BlockTimeModel;
pub use plan::{GeneratedBlock, HistoryOptions, HistoryPlan, PlanError, get_unix_time};
pub use schedule::{HashRatePoint, HashRateSchedule, ScheduleError};
pub use transactions::{PAYMENT_INTERVAL, RECENT_PAYMENT_COUNT, build_payment};
