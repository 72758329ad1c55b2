//! The time of new blocks, which follows a large step ahead of the wall clock only gradually.
//!
//! The seeds cannot dispute a step that their clocks share, as behind one time server. Blocks with that time would keep every node
//! unready after its correction, whereas blocks with an earlier time are always valid. A step shows as a change of the wall clock
//! against the machine's uptime, so the miner saves their difference: after a restart, a step would look like an outage.

use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use superblock_net::{FileAccess, read_bounded_file};
use superblock_store::DataDirectory;

use crate::{readiness::CLOCK_TOLERANCE, replace_data_file};

const FILE_NAME: &str = "mining-clock.json";
const MAXIMUM_FILE_BYTES: usize = 1 << 10;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// Wallets refuse a chain that is a day old, so blocks lag a step of over this size only for [`CONFIRMATION_SECONDS`].
const MAXIMUM_LAG_SECONDS: i64 = 12 * 60 * 60;
const CONFIRMATION_SECONDS: i64 = 10 * 60;
/// A smaller change of the boot time is drift or rounding, and is not recorded.
const DRIFT_SECONDS: i64 = 60;

/// Returns the seconds since the machine has booted. On Linux they include a suspension, which is therefore no step.
fn read_uptime() -> i64 {
    #[cfg(target_os = "linux")]
    let clock = ClockId::CLOCK_BOOTTIME;
    #[cfg(not(target_os = "linux"))]
    let clock = ClockId::CLOCK_MONOTONIC;
    clock.now().expect("the system has this clock").tv_sec()
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct StepFilter {
    /// The latest Unix time of the boot that an accepted reading has implied.
    boot_time: Option<i64>,
    /// The uptime since which the wall clock has been far ahead of that.
    step_uptime: Option<i64>,
}

impl StepFilter {
    /// Returns the Unix time for a block after `tip_time`, if the wall clock gives `wall_time` at `uptime`. All are in seconds.
    ///
    /// After a step it advances at twice the real rate, so no block is further ahead of the true time than the step has lasted.
    fn filter_time(&mut self, wall_time: i64, uptime: i64, tip_time: i64) -> i64 {
        let boot_time = *self.boot_time.get_or_insert(wall_time - uptime);
        let step_duration = uptime - self.step_uptime.unwrap_or(uptime);
        let block_time = (boot_time + uptime + step_duration).max(tip_time);
        let lag = wall_time - block_time;
        if lag > CLOCK_TOLERANCE.as_secs().cast_signed()
            && (lag <= MAXIMUM_LAG_SECONDS || step_duration < CONFIRMATION_SECONDS)
        {
            self.step_uptime.get_or_insert(uptime);
            return block_time;
        }
        if wall_time - uptime > boot_time + DRIFT_SECONDS {
            self.boot_time = Some(wall_time - uptime);
        }
        self.step_uptime = None;
        wall_time
    }
}

#[derive(Serialize, Deserialize)]
struct ClockFile {
    boot_id: String,
    filter: StepFilter,
}

pub(crate) struct MiningClock {
    directory: DataDirectory,
    /// Without it, nothing is saved.
    boot_id: Option<String>,
    filter: StepFilter,
}

impl MiningClock {
    /// Continues the clock of the last miner in `directory`, if that ran since this machine has booted.
    pub fn load(directory: DataDirectory) -> Self {
        let boot_id = std::fs::read_to_string(BOOT_ID_PATH).ok();
        let filter = read_bounded_file(&directory.path().join(FILE_NAME), MAXIMUM_FILE_BYTES)
            .ok()
            .and_then(|bytes| serde_json::from_slice::<ClockFile>(&bytes).ok())
            .filter(|file| Some(&file.boot_id) == boot_id.as_ref())
            .map_or_else(StepFilter::default, |file| file.filter);
        Self { directory, boot_id, filter }
    }

    /// Returns the Unix time for a block after `tip_timestamp`, if the wall clock now gives `unix_seconds`. May write a file.
    pub fn filter_time(&mut self, unix_seconds: u64, tip_timestamp: u64) -> u64 {
        let old_filter = self.filter;
        let time =
            self.filter.filter_time(unix_seconds.cast_signed(), read_uptime(), tip_timestamp.cast_signed());
        if let Some(boot_id) = self.boot_id.clone().filter(|_| self.filter != old_filter) {
            let bytes = serde_json::to_vec(&ClockFile { boot_id, filter: self.filter })
                .expect("JSON has these types");
            if let Err(error) = replace_data_file(&self.directory, FILE_NAME, &bytes, FileAccess::Public) {
                tracing::warn!(file = FILE_NAME, %error, "cannot save the miner's clock");
            }
        }
        time.cast_unsigned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3600;

    /// Each row has the uptime, and the offsets from it of the wall clock, the tip and the expected block.
    fn assert_offsets(rows: &[(i64, i64, i64, i64)]) {
        let mut filter = StepFilter::default();
        for &(uptime, wall_offset, tip_offset, expected_offset) in rows {
            let time = filter.filter_time(uptime + wall_offset, uptime, uptime + tip_offset);
            assert_eq!(time - uptime, expected_offset, "after {uptime} s");
        }
    }

    #[test]
    fn blocks_lead_the_earlier_time_by_no_more_than_a_step_has_lasted() {
        assert_offsets(&[
            (0, 0, 0, 0),
            (10, 9 * HOUR, 0, 0),
            (20, 0, 0, 0),
            (500, 9 * HOUR, 0, 0),
            (1120, 9 * HOUR, 0, 620),
            (500 + 8 * HOUR, 9 * HOUR, 0, 8 * HOUR),
            (500 + 9 * HOUR, 9 * HOUR, 0, 9 * HOUR),
            (600 + 9 * HOUR, 9 * HOUR + 1800, 0, 9 * HOUR + 1800),
        ]);
    }

    #[test]
    fn step_that_would_make_the_chain_stale_is_followed_once_it_has_lasted() {
        assert_offsets(&[
            (0, 0, 0, 0),
            (500, 48 * HOUR, 0, 0),
            (1099, 48 * HOUR, 0, 599),
            (1100, 48 * HOUR, 0, 48 * HOUR),
        ]);
    }

    #[test]
    fn step_is_followed_at_once_if_the_tip_or_an_earlier_reading_has_that_time() {
        assert_offsets(&[(0, 0, 0, 0), (10, 9 * HOUR, 9 * HOUR - 60, 9 * HOUR)]);
        assert_offsets(&[(0, 9 * HOUR, 0, 9 * HOUR), (10, 0, 0, 0), (20, 9 * HOUR, 0, 9 * HOUR)]);
    }
}
