//! The usage of the processor time that the server can have. Only Linux reports it.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    time::{Duration, Instant},
};

use tokio::runtime::RuntimeMetrics;

/// The kernel counts idle time in hundredths of a second.
const TICKS_PER_SECOND: f64 = 100.0;
/// The size limit of the line of one core.
const LINE_BYTES: usize = 128;

pub(super) enum UsageReader {
    Cores(CoreReader),
    /// With fewer threads than cores, the other cores' idle time is not the server's, and neither is their load.
    Threads {
        metrics: RuntimeMetrics,
        /// The last sum of the threads' busy times, and its time.
        last_reading: (Duration, Instant),
    },
}

/// A thread also counts as busy while another process has its core.
fn sum_busy_times(metrics: &RuntimeMetrics) -> (Duration, Instant) {
    let durations = (0..metrics.num_workers()).map(|index| metrics.worker_total_busy_duration(index));
    (durations.sum(), Instant::now())
}

impl UsageReader {
    /// `metrics` are those of the server's runtime.
    pub fn open(metrics: RuntimeMetrics) -> Option<Self> {
        Self::open_for_cores(metrics, list_cores()?)
    }

    fn open_for_cores(metrics: RuntimeMetrics, core_indexes: Vec<usize>) -> Option<Self> {
        match metrics.num_workers() < core_indexes.len() {
            true => Some(Self::Threads { last_reading: sum_busy_times(&metrics), metrics }),
            false => CoreReader::open(core_indexes).map(Self::Cores),
        }
    }

    /// Returns the busy part of the time since the last call. The counters are coarse, so it can be outside 0 to 1.
    pub fn read_usage(&mut self) -> Option<f64> {
        match self {
            Self::Cores(reader) => reader.read_usage(),
            Self::Threads { metrics, last_reading } => {
                let (busy_time, time) = std::mem::replace(last_reading, sum_busy_times(metrics));
                let total_time = (last_reading.1 - time) * metrics.num_workers() as u32;
                Some((last_reading.0 - busy_time).div_duration_f64(total_time.max(Duration::from_millis(1))))
            }
        }
    }
}

/// Measures the cores on which the process may run, with all processes and the kernel.
pub(super) struct CoreReader {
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

impl CoreReader {
    fn open(core_indexes: Vec<usize>) -> Option<Self> {
        let mut reader = Self {
            file: File::open("/proc/stat").ok()?,
            buffer: vec![0; LINE_BYTES * (core_indexes.last()? + 2)],
            core_indexes,
            counts_nice_as_idle: rustix::process::getpriority_process(None).ok()? <= 0,
            last_reading: (0, Instant::now()),
        };
        reader.read_usage().map(|_| reader)
    }

    fn read_usage(&mut self) -> Option<f64> {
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
        assert!(CoreReader::open(list_cores().unwrap()).unwrap().read_usage().unwrap() <= 1.0);
    }

    #[test]
    fn one_busy_thread_has_a_high_usage_on_a_host_with_many_cores() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).build().unwrap();
        let task = runtime.spawn(async {
            let metrics = tokio::runtime::Handle::current().metrics();
            let mut reader = UsageReader::open_for_cores(metrics, (0..64).collect()).unwrap();
            for _ in 0..100 {
                std::thread::sleep(Duration::from_millis(2));
                tokio::task::yield_now().await;
            }
            reader.read_usage().unwrap()
        });
        let usage = runtime.block_on(task).unwrap();
        assert!(usage > 0.65, "{usage}");
    }
}
