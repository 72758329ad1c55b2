//! Runs a write of the state file on a blocking thread.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Mutex, PoisonError},
};

/// A write, and then its result.
struct Job<F, R>(Mutex<(Option<F>, Option<R>)>);

impl<F: FnOnce() -> R, R> Job<F, R> {
    /// Waits for the write if another thread has started it.
    fn perform_once(&self) {
        let (write, result) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(write) = write.take() {
            *result = Some(write());
        }
    }
}

/// A runtime that shuts down may never start the thread.
struct CancellationGuard<F: FnOnce() -> R, R>(Arc<Job<F, R>>);

impl<F: FnOnce() -> R, R> Drop for CancellationGuard<F, R> {
    fn drop(&mut self) {
        self.0.perform_once();
    }
}

/// Returns the result of `write`. The calling thread performs it if the future is dropped after its first poll, or
/// if the process can start no thread.
pub(crate) async fn run_write<R: Send + 'static>(write: impl FnOnce() -> R + Send + 'static) -> R {
    let guard = CancellationGuard(Arc::new(Job(Mutex::new((Some(write), None)))));
    let job = guard.0.clone();
    // Tokio panics if it cannot start the thread.
    if let Ok(task) =
        catch_unwind(AssertUnwindSafe(|| tokio::task::spawn_blocking(move || job.perform_once())))
    {
        let _ = task.await;
    }
    guard.0.perform_once();
    let result = guard.0.0.lock().unwrap_or_else(PoisonError::into_inner).1.take();
    result.expect("only a panic of the write leaves no result")
}
