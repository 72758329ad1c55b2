//! Which answers show nothing about the link, because it is flooded.
//!
//! A flood fills the queue in front of the phone, which then drops the honest peer's packets. The flooder's own peers get theirs
//! through by repeating them. Such an answer has waited in that queue, so it is late while foreign bytes arrive.

use std::time::Duration;

use super::{LinkClock, SendStamp, compute_prompt_duration};

#[derive(Debug, Default)]
pub(super) struct FloodCheck {
    /// The lowest time that a peer's answer has taken while no flood arrived. A flood that starts first inflates every other round trip.
    idle_round_trip: Option<Duration>,
}

impl FloodCheck {
    /// Returns whether the answer to the transmission with `stamp`, which arrives now, may have waited behind a flood.
    pub(super) fn is_answer_queued(&mut self, clock: &LinkClock, stamp: SendStamp) -> bool {
        let delay = clock.run_time().saturating_sub(stamp.run_time);
        if 2 * clock.flood_duration().saturating_sub(stamp.flood_duration) < delay {
            self.idle_round_trip = Some(delay.min(self.idle_round_trip.unwrap_or(delay)));
            return false;
        }
        delay > compute_prompt_duration(self.idle_round_trip)
    }
}
