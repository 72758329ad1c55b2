//! The usage of the cores on which the process may run, by all processes and the kernel. Only Linux reports it.

use std::{fs::File, os::unix::fs::FileExt, time::Instant};

/// The kernel counts idle time in hundredths of a second.
const TICKS_PER_SECOND: f64 = 100.0;
/// The size limit of the line of one core.
const LINE_BYTES: usize = 128;

pub(super) struct UsageReader {
    file: File,
    buffer: Vec<u8>,
    core_indexes: Vec<usize>,
    /// Whether processes of a low priority, such as the miner and the scrub, yield to the server.
    counts_nice_as_idle: bool,
    /// The last idle ticks, and their time.
    last_reading: (u64, Instant),
}

#[cfg(target_os = "linux")]
fn list_cores() -> Option<Vec<usize>> {
    let cores = rustix::thread::sched_getaffinity(None).ok()?;
    Some((0..rustix::thread::CpuSet::MAX_CPU).filter(|index| cores.is_set(*index)).collect())
}

#[cfg(not(target_os = "linux"))]
fn list_cores() -> Option<Vec<usize>> {
    None
}

/// Returns the idle ticks of `core_indexes` in the `text` of `/proc/stat`, or `None` if one is missing.
fn sum_idle_ticks(text: &str, core_indexes: &[usize], counts_nice_as_idle: bool) -> Option<u64> {
    let mut lines = text.lines().skip(1).map_while(|line| line.strip_prefix("cpu")?.split_once(' '));
    let read_ticks = |index: &usize| {
        let (_, fields) = lines.find(|(name, _)| name.parse() == Ok(*index))?;
        let mut counts = fields.split(' ').map(|field| field.parse::<u64>().ok());
        let (nice, idle, disk_wait) = (counts.nth(1)??, counts.nth(1)??, counts.next()??);
        Some(idle + disk_wait + if counts_nice_as_idle { nice } else { 0 })
    };
    core_indexes.iter().map(read_ticks).sum()
}

impl UsageReader {
    pub fn open() -> Option<Self> {
        let core_indexes = list_cores()?;
        let mut reader = Self {
            file: File::open("/proc/stat").ok()?,
            buffer: vec![0; LINE_BYTES * (core_indexes.last()? + 2)],
            core_indexes,
            counts_nice_as_idle: rustix::process::getpriority_process(None).ok()? <= 0,
            last_reading: (0, Instant::now()),
        };
        reader.read_usage().map(|_| reader)
    }

    /// Returns the busy part of the time since the last call. The ticks are coarse, so it can be negative.
    pub fn read_usage(&mut self) -> Option<f64> {
        let length = self.file.read_at(&mut self.buffer, 0).ok()?;
        let text = str::from_utf8(&self.buffer[..length]).ok()?;
        let reading = (sum_idle_ticks(text, &self.core_indexes, self.counts_nice_as_idle)?, Instant::now());
        let (ticks, time) = std::mem::replace(&mut self.last_reading, reading);
        let total_ticks =
            TICKS_PER_SECOND * (reading.1 - time).as_secs_f64() * self.core_indexes.len() as f64;
        Some(1.0 - reading.0.saturating_sub(ticks) as f64 / total_ticks.max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_idle_ticks_of_the_own_cores_count() {
        let text = "cpu  9 9 9 9 9 9\ncpu0 1 2 4 8 16 32\ncpu2 7 7 7 7 7 7\ncpu10 100 200 400 800 1600 3200\nintr 5 5 5 5 5";
        assert_eq!(sum_idle_ticks(text, &[0, 10], false), Some(2424));
        assert_eq!(sum_idle_ticks(text, &[0, 10], true), Some(2626));
        assert_eq!(sum_idle_ticks(text, &[0, 1], false), None);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn the_kernel_reports_a_usage() {
        assert!(UsageReader::open().unwrap().read_usage().unwrap() <= 1.0);
    }
}
