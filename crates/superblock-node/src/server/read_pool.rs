//! Threads for requests that can wait for the disk, so that they never delay a claim.

use std::sync::Arc;

use tokio::{
    runtime::{Builder, Runtime},
    sync::{OwnedSemaphorePermit, Semaphore},
};

/// Threads start on demand and end when idle.
pub(super) struct ReadPool {
    /// `None` only during the drop.
    runtime: Option<Runtime>,
    /// Jobs wait here, where a timeout or an eviction can cancel them.
    free_threads: Arc<Semaphore>,
}

/// Only Linux has priorities per thread.
fn lower_thread_priority(_nice_increment: i32) {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(_nice_increment) {
        tracing::warn!(%error, "cannot lower the priority of a read thread");
    }
}

impl ReadPool {
    pub(super) fn new(thread_count: usize, nice_increment: i32) -> Self {
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(thread_count)
            .thread_name("read-pool")
            .on_thread_start(move || lower_thread_priority(nice_increment))
            .build()
            .expect("a runtime without drivers allocates only memory");
        Self { runtime: Some(runtime), free_threads: Arc::new(Semaphore::new(thread_count)) }
    }

    /// Waits, in arrival order, until a thread is free. Cancel safe.
    pub(super) async fn reserve_thread(&self) -> OwnedSemaphorePermit {
        self.free_threads.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Runs `job` on the reserved thread.
    pub(super) async fn run_job<T: Send + 'static>(
        &self,
        reservation: OwnedSemaphorePermit,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let task = self.runtime.as_ref().expect("the pool is not dropped").spawn_blocking(move || {
            let _reservation = reservation;
            job()
        });
        task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    }
}

impl Drop for ReadPool {
    fn drop(&mut self) {
        // A plain drop would block, which an asynchronous context forbids.
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
