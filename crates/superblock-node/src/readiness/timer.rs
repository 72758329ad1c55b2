//! The time of one decision, and the time at which its result can change without an event.

use tokio::time::Instant;

pub(super) struct Timer {
    pub now: Instant,
    /// The earliest argument of [`Self::has_passed`] that is after `now`.
    pub next_deadline: Option<Instant>,
}

impl Timer {
    pub fn new(now: Instant) -> Self {
        Self { now, next_deadline: None }
    }

    pub fn has_passed(&mut self, deadline: Instant) -> bool {
        self.schedule_update(deadline);
        self.now >= deadline
    }

    /// Does nothing if `deadline` has passed.
    pub fn schedule_update(&mut self, deadline: Instant) {
        if self.now < deadline && self.next_deadline.is_none_or(|earliest| deadline < earliest) {
            self.next_deadline = Some(deadline);
        }
    }
}
