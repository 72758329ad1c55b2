//! Detects a sync that spins.
//!
//! One that keeps emitting actions or timers panics, and the experiment continues. One that loops inside a call of
//! the state machine is found by its thread's CPU time, which does not depend on the machine's load. That needs Linux.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;

/// The limit on the CPU time between two events. Legitimate ones take a few milliseconds.
pub const EVENT_CPU_LIMIT: Duration = Duration::from_millis(800);

/// The limit on the client's actions and timeouts in one second. Retries to 100 resetting machines are 2,000.
const OUTPUT_RATE_LIMIT: usize = 4000;

/// Counts the client's actions and timeouts in the current second of virtual time.
#[derive(Default)]
pub(super) struct OutputCounter {
    second: u64,
    count: usize,
}

impl OutputCounter {
    pub fn record_output(&mut self, now: Duration) {
        if now.as_secs() != self.second {
            *self = Self { second: now.as_secs(), count: 0 };
        }
        self.count += 1;
        assert!(
            self.count <= OUTPUT_RATE_LIMIT,
            "the client spins: more than {OUTPUT_RATE_LIMIT} actions and timeouts in one second, at {now:?}"
        );
    }
}

/// The arguments of `superblock simulate replay`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncId {
    /// The index of the trial, or of the report's row.
    pub trial_index: u64,
    /// The sync's index in that trial or row.
    pub sync_index: u64,
}

struct Worker {
    statistics_path: Option<PathBuf>,
    sync: Option<SyncId>,
    /// Its CPU time at the first poll since its last event.
    polled_cpu_time: Option<Duration>,
}

static WORKERS: Mutex<Vec<Weak<Mutex<Worker>>>> = Mutex::new(Vec::new());

thread_local! {
    static WORKER: Arc<Mutex<Worker>> = register_worker();
}

fn register_worker() -> Arc<Mutex<Worker>> {
    let task_path = fs::read_link("/proc/thread-self").ok();
    let statistics_path = task_path.map(|path| Path::new("/proc").join(path).join("schedstat"));
    let worker = Arc::new(Mutex::new(Worker { statistics_path, sync: None, polled_cpu_time: None }));
    let mut workers = WORKERS.lock();
    workers.retain(|worker| worker.strong_count() > 0);
    workers.push(Arc::downgrade(&worker));
    worker
}

impl Worker {
    fn find_spinning_sync(&mut self) -> Option<SyncId> {
        let sync = self.sync?;
        let statistics = fs::read_to_string(self.statistics_path.as_ref()?).ok()?;
        let cpu_time = Duration::from_nanos(statistics.split(' ').next()?.parse().ok()?);
        (cpu_time >= *self.polled_cpu_time.get_or_insert(cpu_time) + EVENT_CPU_LIMIT).then_some(sync)
    }
}

/// Records that the state machine on this thread has returned from an event.
pub(super) fn record_event() {
    WORKER.with(|worker| worker.lock().polled_cpu_time = None);
}

/// Calls `run_sync`, which runs the sync with these indexes on this thread.
pub(super) fn watch_sync<T>(trial_index: u64, sync_index: u64, run_sync: impl FnOnce() -> T) -> T {
    let set_sync = |sync| WORKER.with(|worker| worker.lock().sync = sync);
    record_event();
    set_sync(Some(SyncId { trial_index, sync_index }));
    let result = run_sync();
    set_sync(None);
    result
}

/// Returns a sync of a running experiment that has exceeded [`EVENT_CPU_LIMIT`] since an earlier call. Poll it
/// from another thread. The spinning thread cannot be stopped, so the caller must end the process.
pub fn find_spinning_sync() -> Option<SyncId> {
    WORKERS.lock().iter().find_map(|worker| worker.upgrade()?.lock().find_spinning_sync())
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "more than 4000 actions and timeouts in one second, at 1.5s")]
    fn outputs_are_limited_in_each_second() {
        let mut outputs = OutputCounter::default();
        for (milliseconds, count) in [(900, OUTPUT_RATE_LIMIT), (1000, OUTPUT_RATE_LIMIT), (1500, 1)] {
            (0..count).for_each(|_| outputs.record_output(Duration::from_millis(milliseconds)));
        }
    }

    #[test]
    fn a_sync_spins_from_the_cpu_limit_until_its_next_event_or_its_end() {
        watch_sync(3, 4, || {
            assert_eq!(find_spinning_sync(), None);
            let found = std::iter::repeat_with(find_spinning_sync).take(10_000_000).flatten().next();
            assert_eq!(found, Some(SyncId { trial_index: 3, sync_index: 4 }));
            record_event();
            assert_eq!(find_spinning_sync(), None);
            WORKER.with(|worker| worker.lock().polled_cpu_time = Some(Duration::ZERO));
        });
        assert_eq!(find_spinning_sync(), None);
    }
}
