//! Stops the calls into a language's runtime before it shuts down.
//!
//! A finalizing Python ends a daemon thread that enters it. If that thread is inside a call, the process aborts.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    thread::{self, ThreadId},
    time::{Duration, Instant},
};

use superblock_client::Progress;

use crate::client::ProgressListener;

/// A listener that never returns must not prevent the exit.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

static EXITING_THREAD: OnceLock<ThreadId> = OnceLock::new();
static RUNNING_COUNT: AtomicUsize = AtomicUsize::new(0);

/// For a runtime that is about to shut down: no other thread calls a progress listener after this. The Python
/// package calls it at exit.
#[uniffi::export]
pub fn disable_progress_listeners() {
    EXITING_THREAD.get_or_init(|| thread::current().id());
    let start = Instant::now();
    // Unlike a load, this makes the `EXITING_THREAD` visible to every later increment.
    while RUNNING_COUNT.fetch_add(0, Ordering::AcqRel) > 0 && start.elapsed() < DRAIN_TIMEOUT {
        thread::sleep(Duration::from_millis(1));
    }
}

fn run_if_enabled(callback: impl FnOnce()) {
    RUNNING_COUNT.fetch_add(1, Ordering::AcqRel);
    if EXITING_THREAD.get().is_none_or(|id| *id == thread::current().id()) {
        callback();
    }
    RUNNING_COUNT.fetch_sub(1, Ordering::AcqRel);
}

pub(crate) struct GatedListener(Option<Arc<dyn ProgressListener>>);

impl GatedListener {
    pub(crate) fn new(listener: Arc<dyn ProgressListener>) -> Self {
        Self(Some(listener))
    }

    pub(crate) fn report_progress(&self, progress: Progress) {
        run_if_enabled(|| drop(self.0.as_ref().map(|listener| listener.on_progress(progress.into()))));
    }
}

impl Drop for GatedListener {
    /// Releasing the listener enters its runtime too.
    fn drop(&mut self) {
        run_if_enabled(|| self.0 = None);
        std::mem::forget(self.0.take());
    }
}
