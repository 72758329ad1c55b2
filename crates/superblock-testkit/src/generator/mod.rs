//! Seeded, valid histories with a varying hash rate.
//!
//! [`HistoryOptions`] describes a history, [`HistoryPlan`] mines it and [`write_history`] stores it.
//! Forks and live extensions of a chain draw their timestamps from the same [`BlockTimeModel`].

mod block_time;
mod directory;
mod plan;
mod schedule;
mod transactions;

pub use block_time::BlockTimeModel;
pub use directory::{NETWORK_FILE_NAME, write_history};
pub use plan::{GeneratedBlock, HistoryOptions, HistoryPlan, PlanError, get_unix_time};
pub use schedule::{HashRatePoint, HashRateSchedule, ScheduleError};
pub use transactions::{PAYMENT_INTERVAL, RECENT_PAYMENT_COUNT, build_payment};
