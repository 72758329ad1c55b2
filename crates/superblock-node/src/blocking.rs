//! Runs blocking work outside the asynchronous runtime.

/// Runs `job` on a thread that may block.
pub(crate) fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> + Send + 'static {
    let task = tokio::task::spawn_blocking(job);
    async move {
        match task.await.map_err(tokio::task::JoinError::try_into_panic) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is shutting down, and drops this future next.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
