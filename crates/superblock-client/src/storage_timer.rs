//! Measures how long the state file has kept a client waiting.

use std::{
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use crate::ProcessLocal;

/// The start times of the running operations, the earliest first. A forked child has none.
#[derive(Default)]
pub(crate) struct StorageTimer(ProcessLocal<Mutex<Vec<Instant>>>);

/// It ends when it is dropped.
pub(crate) struct Operation<'a> {
    timer: &'a StorageTimer,
    start_time: Instant,
}

impl StorageTimer {
    fn lock_start_times(&self) -> MutexGuard<'_, Vec<Instant>> {
        self.0.get_or_inherit(|_| Mutex::default()).lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(crate) fn start_operation(&self) -> Operation<'_> {
        let start_time = Instant::now();
        self.lock_start_times().push(start_time);
        Operation { timer: self, start_time }
    }

    /// Returns the age of the oldest running operation.
    pub(crate) fn get_wait(&self) -> Duration {
        self.lock_start_times().first().map_or(Duration::ZERO, Instant::elapsed)
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        self.timer.lock_start_times().extract_if(.., |time| *time == self.start_time).next();
    }
}
