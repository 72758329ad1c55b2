//! The usage of the processor time that the server can have. Only Linux reports it.

mod cgroup;

use std::{
    fs::File,
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use tokio::runtime::RuntimeMetrics;

use self::cgroup::CgroupReader;

/// The kernel counts idle time in hundredths of a second.
const TICKS_PER_SECOND: f64 = 100.0;
/// The size limit of the line of one core.
const LINE_BYTES: usize = 128;

pub(super) enum UsageReader {
    Cores(CoreReader),
    /// The quota ends before the threads or the cores are busy.
    Cgroup(CgroupReader),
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
        Self::open_for_host(metrics, list_cores()?, Path::new("/"))
    }

    fn open_for_host(metrics: RuntimeMetrics, core_indexes: Vec<usize>, root: &Path) -> Option<Self> {
        let is_limit = |reader: &CgroupReader| {
            reader.core_count <= metrics.num_workers() as f64 && reader.core_count < core_indexes.len() as f64
        };
        let reader = CgroupReader::open(root).filter(is_limit);
        reader.map(Self::Cgroup).or_else(|| Self::open_for_cores(metrics, core_indexes))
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
            Self::Cgroup(reader) => reader.read_usage(Instant::now()),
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
    fn usage_is_relative_to_the_lowest_quota_of_a_cgroup_on_a_host_with_many_cores() {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).build().unwrap();
        let second_version = [
            ("proc/self/cgroup", "0::/pod/node\n"),
            ("sys/fs/cgroup/cpu.max", "150000 100000\n"),
            ("sys/fs/cgroup/cpu.stat", "usage_usec 0\n"),
            ("sys/fs/cgroup/pod/node/cpu.max", "max 100000\n"),
            ("sys/fs/cgroup/pod/cpu.max", "QUOTA 100000\n"),
            ("sys/fs/cgroup/pod/cpu.stat", "usage_usec TIME\nuser_usec 7\n"),
        ];
        // Without a cgroup namespace, a container has its own cgroup as the mount's root.
        let first_version = [
            ("proc/self/cgroup", "5:cpuset:/\n4:cpu,cpuacct:/docker/node\n0::/\n"),
            ("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "QUOTA\n"),
            ("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000\n"),
            ("sys/fs/cgroup/cpu/cpuacct.usage", "TIME000\n"),
        ];
        for (files, ineffective_quota) in
            [(&second_version[..], "max"), (&first_version, "-1"), (&first_version, "300000")]
        {
            let root = tempfile::tempdir().unwrap();
            let write_files = |quota: &str, time_us: &str| {
                for (name, text) in files {
                    let path = root.path().join(name);
                    std::fs::create_dir_all(path.parent().unwrap()).unwrap();
                    std::fs::write(path, text.replace("QUOTA", quota).replace("TIME", time_us)).unwrap();
                }
            };
            let open_reader =
                || UsageReader::open_for_host(runtime.metrics(), (0..64).collect(), root.path());
            write_files("50000", "1000000");
            let Some(UsageReader::Cgroup(mut reader)) = open_reader() else { panic!("{files:?}") };
            let start_time = Instant::now();
            reader.read_usage(start_time);
            write_files("50000", "1400000");
            assert_eq!(reader.read_usage(start_time + Duration::from_secs(1)), Some(0.8));
            write_files(ineffective_quota, "0");
            std::fs::remove_file(root.path().join("sys/fs/cgroup/cpu.max")).ok();
            assert!(matches!(open_reader(), Some(UsageReader::Threads { .. })), "{ineffective_quota}");
        }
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
