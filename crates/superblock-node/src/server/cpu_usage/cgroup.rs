//! The used part of the CPU quota of the process's cgroup, such as a container's limit.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

pub(in crate::server) struct CgroupReader {
    /// The quota for each period, divided by the period.
    pub(super) core_count: f64,
    /// Its first line ends with the used time.
    file: File,
    units_per_second: f64,
    /// The last used time, and when it was read.
    last_reading: (u64, Instant),
}

impl CgroupReader {
    /// Selects the lowest quota of the process's cgroup and its ancestors. `root` contains `proc` and `sys`.
    pub(super) fn open(root: &Path) -> Option<Self> {
        let text = fs::read_to_string(root.join("proc/self/cgroup")).ok()?;
        let memberships = text.lines().filter_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            let mount = controllers.split(',').find(|name| ["", "cpu"].contains(name))?;
            Some((root.join("sys/fs/cgroup").join(mount), Path::new(path)))
        });
        let directories =
            memberships.flat_map(|(mount, path)| path.ancestors().map(move |path| mount.join(path)));
        let readers = directories.filter_map(|directory| Self::open_directory(&directory));
        readers.min_by(|first, second| first.core_count.total_cmp(&second.core_count))
    }

    /// Returns `None` if the cgroup at `directory` has no quota.
    fn open_directory(directory: &Path) -> Option<Self> {
        let read_text = |name| fs::read_to_string(directory.join(name)).ok();
        let (limit, usage_name, units_per_second) = match read_text("cpu.max") {
            Some(limit) => (limit, "cpu.stat", 1e6),
            None => (read_text("cpu.cfs_quota_us")? + &read_text("cpu.cfs_period_us")?, "cpuacct.usage", 1e9),
        };
        let mut values = limit.split_whitespace().map(|value| value.parse::<u64>().ok());
        let core_count = values.next()?? as f64 / values.next()?? as f64;
        let (file, now) = (File::open(directory.join(usage_name)).ok()?, Instant::now());
        let mut reader = Self { core_count, file, units_per_second, last_reading: (0, now) };
        reader.read_usage(now).map(|_| reader)
    }

    /// A call within a period of the last can return more than 1.
    pub(super) fn read_usage(&mut self, now: Instant) -> Option<f64> {
        let mut buffer = [0; 64];
        let length = self.file.read_at(&mut buffer, 0).ok()?;
        let line = str::from_utf8(&buffer[..length]).ok()?.lines().next()?;
        let used_time = line.rsplit(' ').next()?.parse().ok()?;
        let (last_used_time, last_time) = std::mem::replace(&mut self.last_reading, (used_time, now));
        let total_seconds = self.core_count * (now - last_time).max(Duration::from_millis(1)).as_secs_f64();
        Some(used_time.saturating_sub(last_used_time) as f64 / self.units_per_second / total_seconds)
    }
}
