//! The node's threads. Each one that the node depends on is created at its start, and kept.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::mpsc,
    thread,
    time::Duration,
};

use tokio::runtime::{Builder, Handle, Runtime};

/// Builds a runtime that continues while the system refuses further threads, as at a container's `pids.max`.
///
/// `spawn_blocking` then panics unless the runtime has a blocking thread, so this one starts one and keeps all.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    builder.enable_all().thread_keep_alive(Duration::from_secs(u32::MAX.into()));
    let start_threads = || builder.build().inspect(|runtime| drop(runtime.spawn_blocking(|| {})));
    // Tokio reports a refused thread, and the lack of a descriptor for signals, only by a panic.
    catch_unwind(AssertUnwindSafe(start_threads)).unwrap_or_else(|panic| {
        let message = panic.downcast::<String>().map_or_else(|_| "unknown cause".to_owned(), |text| *text);
        Err(io::Error::other(message))
    })
}

/// A runtime that an asynchronous task can own. Dropping it waits for its current jobs, and needs no new thread.
pub(crate) struct NestedRuntime {
    pub handle: Handle,
    /// The thread that drops the runtime once the channel closes.
    owner: Option<(mpsc::Sender<()>, thread::JoinHandle<()>)>,
}

impl NestedRuntime {
    pub fn start(mut builder: Builder) -> io::Result<Self> {
        let ((handle_sender, handle_receiver), (stop_sender, stop_receiver)) =
            (mpsc::channel(), mpsc::channel());
        let own_runtime = move || match build_runtime(&mut builder) {
            Ok(runtime) => {
                handle_sender.send(Ok(runtime.handle().clone())).ok();
                stop_receiver.recv().ok();
            }
            Err(error) => drop(handle_sender.send(Err(error))),
        };
        let thread = thread::Builder::new().name("runtime-owner".to_owned()).spawn(own_runtime)?;
        let handle = handle_receiver.recv().map_err(io::Error::other)??;
        Ok(Self { handle, owner: Some((stop_sender, thread)) })
    }
}

impl Drop for NestedRuntime {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.owner.take() {
            drop(stop_sender);
            thread.join().ok();
        }
    }
}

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

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    };

    use super::*;

    #[test]
    fn a_new_runtime_has_a_blocking_thread() {
        let thread_count = Arc::new(AtomicUsize::new(0));
        let (mut builder, counter) = (Builder::new_multi_thread(), thread_count.clone());
        builder.worker_threads(1).on_thread_start(move || _ = counter.fetch_add(1, Relaxed));
        drop(NestedRuntime::start(builder).unwrap());
        assert_eq!(thread_count.load(Relaxed), 2);
    }
}
