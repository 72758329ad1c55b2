//! The limits on what one sync sends.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::RequestId;

use crate::sync::state::SyncState;

/// A sync that has sent this many datagrams, or made this many connects, refuses.
const TRANSMISSION_LIMIT: u32 = 1000;
/// During congestion, the first full attempt is held back for this long.
const FIRST_ATTEMPT_DELAY: Duration = Duration::from_secs(4);
/// The least time between the later ones.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(12);

pub(in crate::sync) fn is_over_budget(state: &SyncState) -> bool {
    let (datagram_count, connect_count) = state.table.count_transmissions();
    datagram_count.max(connect_count) >= TRANSMISSION_LIMIT
}

/// Paces the full attempts of a congested sync. Each costs an overloaded node as many packets as two healthy syncs.
#[derive(Debug, Default)]
pub(super) struct AttemptBudget {
    /// The requests whose attempts continue.
    started_ids: BTreeSet<RequestId>,
    /// The time from which the next attempt may start. `None` until one is held back.
    next_time: Option<Duration>,
    last_start_time: Option<Duration>,
}

impl AttemptBudget {
    /// Starts or continues the full attempt at `id`, or returns the time until which it must wait. The attempts at peers that
    /// are probably dead cost no node anything, and start together.
    pub(super) fn start_attempt(
        &mut self,
        state: &SyncState,
        id: RequestId,
        is_probably_dead: bool,
    ) -> Result<(), Duration> {
        let now = state.now();
        if state.is_congested && !self.started_ids.contains(&id) {
            let next_time = self.next_time.get_or_insert(now + FIRST_ATTEMPT_DELAY);
            if now >= *next_time {
                (*next_time, self.last_start_time) = (now + ATTEMPT_INTERVAL, Some(now));
            } else if !(is_probably_dead && self.last_start_time == Some(now)) {
                return Err(*next_time);
            }
        }
        // Without congestion, the datagrams that precede the connection commit the sync to nothing.
        if state.is_congested || state.table.entries()[&id].has_connection() {
            self.started_ids.insert(id);
        }
        Ok(())
    }
}
