//! Threads that yield the CPU to the rest of the node. Only Linux has priorities per thread.

use std::thread;

/// The distance from the highest priority to the lowest.
const NICE_RANGE: i32 = 39;

/// Adds `nice_increment` to the calling thread's nice value, which cannot be undone.
pub(crate) fn lower_thread_priority(nice_increment: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(nice_increment)
    {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}

/// Runs `job` on a thread of the lowest priority, and waits for it. If the system refuses that thread, `job` runs at the
/// caller's priority. It must hold no shared lock for long.
pub(crate) fn run_on_idle_time<T: Send>(mut job: impl FnMut() -> T + Send) -> T {
    let run_job = || {
        lower_thread_priority(NICE_RANGE);
        job()
    };
    match thread::scope(|scope| {
        thread::Builder::new().spawn_scoped(scope, run_job).map(|thread| thread.join())
    }) {
        Ok(result) => result.unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        Err(_) => job(),
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use rustix::process::getpriority_process;

    #[test]
    fn an_idle_job_has_the_lowest_priority_and_leaves_that_of_its_caller() {
        let own_priority = getpriority_process(None);
        assert_eq!(super::run_on_idle_time(|| getpriority_process(None)), Ok(19));
        assert_eq!(getpriority_process(None), own_priority);
    }
}
