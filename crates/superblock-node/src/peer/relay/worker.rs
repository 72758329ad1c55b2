//! Limits the CPU time of the relay.

use std::sync::Arc;

use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until},
};

use crate::blocking::run_blocking;

/// The time from the start of one job to the start of the next, per unit of the job's CPU time.
const PERIOD_RATIO: u32 = 8;

/// Runs blocking jobs in first-in, first-out order on at most `1 / PERIOD_RATIO` of a core.
#[derive(Default)]
pub(super) struct ThrottledWorker {
    next_start_time: Arc<Mutex<Option<Instant>>>,
}

impl ThrottledWorker {
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let mut next_start_time = self.next_start_time.clone().lock_owned().await;
        if let Some(time) = next_start_time.filter(|time| *time > Instant::now()) {
            sleep_until(time).await;
        }
        // The job owns the lock, so a peer cannot avoid the pause by disconnecting.
        run_blocking(move || {
            let (start_time, cpu_time) = (Instant::now(), cpu_time::ThreadTime::now());
            let output = job();
            *next_start_time = Some(start_time + cpu_time.elapsed() * PERIOD_RATIO);
            output
        })
        .await
    }
}
