//! Threads that yield the CPU to the rest of the node. Only Linux has priorities per thread.

/// Adds `nice_increment` to the calling thread's nice value, which cannot be undone.
pub(crate) fn lower_thread_priority(nice_increment: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(nice_increment)
    {
        tracing::debug!(%error, "cannot lower the priority of a thread");
    }
}
