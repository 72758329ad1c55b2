//! The time at which the relay next has work.

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

#[derive(Default)]
pub(crate) struct UpdateTimer {
    due_time: Mutex<Option<Instant>>,
    changes: Notify,
}

impl UpdateTimer {
    /// Makes the timer expire at `time`, unless it expires earlier.
    pub fn schedule_update(&self, time: Instant) {
        let mut due_time = self.due_time.lock();
        if due_time.is_none_or(|due_time| time < due_time) {
            *due_time = Some(time);
            self.changes.notify_one();
        }
    }

    /// Returns when the timer expires, but not before `earliest_time`.
    pub async fn wait_for_update(&self, earliest_time: Instant) {
        loop {
            let due_time = self.due_time.lock().map(|time| time.max(earliest_time));
            match due_time {
                Some(time) if time <= Instant::now() => return,
                Some(time) => tokio::select! {
                    () = self.changes.notified() => {}
                    () = sleep_until(time) => {}
                },
                None => self.changes.notified().await,
            }
        }
    }

    pub fn cancel_update(&self) {
        *self.due_time.lock() = None;
    }
}
