//! Assigns cores to nodes and to the threads that compete with them. Only Linux can pin a thread.

use std::{io, sync::Arc, thread};

#[cfg(target_os = "linux")]
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Returns the cores on which the calling thread may run.
pub fn list_cores() -> io::Result<Vec<usize>> {
    #[cfg(target_os = "linux")]
    return Ok(
        sched_getaffinity(None).map(|set| (0..CpuSet::MAX_CPU).filter(|core| set.is_set(*core)).collect())?
    );
    #[cfg(not(target_os = "linux"))]
    Err(io::Error::other("only Linux lists the cores of a thread"))
}

/// Confines the calling thread, and the threads and processes that it starts later, to `cores`.
pub fn pin_thread(cores: &[usize]) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    {
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        Ok(sched_setaffinity(None, &set)?)
    }
    #[cfg(not(target_os = "linux"))]
    Err(io::Error::other(format!("only Linux can pin a thread to cores {cores:?}")))
}

/// Returns the start of a command line that runs on `cores`.
pub fn build_pinning_prefix(cores: &[usize]) -> [String; 3] {
    ["taskset".into(), "--cpu-list".into(), Vec::from_iter(cores.iter().map(usize::to_string)).join(",")]
}

/// Threads that use all the CPU time that they get, until this is dropped.
#[derive(Default)]
pub struct BusyThreads(Arc<()>);

impl BusyThreads {
    /// Starts `thread_count` threads on each of `cores`, which must be from [`list_cores`].
    pub fn start_threads(&self, cores: &[usize], thread_count: usize) {
        for core in cores.repeat(thread_count) {
            let owner = Arc::downgrade(&self.0);
            thread::spawn(move || {
                pin_thread(&[core]).expect("the process may use the core");
                while owner.strong_count() > 0 {}
            });
        }
    }
}
