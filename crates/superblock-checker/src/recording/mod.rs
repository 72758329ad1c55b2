//! The recorded history of a run: JSON Lines, one [`Record`] per line, in any order.
//!
//! Times are Unix times in microseconds.

mod contact_log;
mod reader;
mod record;
mod writer;

use std::time::SystemTime;

pub use contact_log::{ContactLog, StreamEvent};
pub use reader::{SyncRecords, read_records};
pub use record::*;
pub use writer::Recorder;

/// Returns the system clock as Unix time in microseconds.
pub fn get_unix_micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
