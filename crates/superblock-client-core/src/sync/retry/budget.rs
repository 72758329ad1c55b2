//! The full attempts of a congested sync. Each costs an overloaded node as many packets as two healthy syncs.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{ConnectionFailure, RequestId};

use super::relays::Relays;
use crate::sync::state::SyncState;

/// The first full attempt is held back for this long.
const FIRST_ATTEMPT_DELAY: Duration = Duration::from_secs(4);
/// The least time between the later ones.
const ATTEMPT_INTERVAL: Duration = Duration::from_secs(12);
/// Once this many machines that may be up have lost datagrams, only those that are probably dead get a full attempt.
const LOSSY_MACHINE_LIMIT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct AttemptBudget {
    /// The requests whose attempts continue.
    started_ids: BTreeSet<RequestId>,
    /// The time from which the next attempt may start. `None` until one is held back.
    next_time: Option<Duration>,
    last_start_time: Option<Duration>,
    was_congested: bool,
}

impl AttemptBudget {
    /// Ends the pending connects when the sync first becomes congested or has connect losses, and discards the time that they have counted.
    pub(super) fn abandon_connects(&mut self, state: &mut SyncState) {
        if !(state.is_congested || state.has_connect_losses())
            || std::mem::replace(&mut self.was_congested, true)
        {
            return;
        }
        let requests = state.list_requests().filter(|(_, entry, _)| {
            state.has_connect_losses()
                || (entry.uses_datagrams
                    && !entry.has_datagram_failure
                    && state.is_congested_machine(entry.endpoint))
        });
        for id in Vec::from_iter(requests.map(|(id, ..)| id)) {
            if state.table.abandon_connect(state.verifier.timeouts_mut(), id) {
                state.verifier.timeouts_mut().record_failure(id, ConnectionFailure::Local, 0);
            }
        }
    }

    /// Starts or continues the full attempt at `id`, or returns the time until which it must wait. The attempts at machines that
    /// are probably dead cost no node anything, and start together.
    pub(super) fn start_attempt(
        &mut self,
        state: &SyncState,
        id: RequestId,
        relays: &Relays,
    ) -> Result<(), Duration> {
        let (entry, now) = (&state.table.entries()[&id], state.now());
        if !state.is_congested_machine(entry.endpoint) || self.started_ids.contains(&id) {
            return Ok(());
        }
        let dead_machines = relays.list_dead_machines(state);
        let is_probably_dead = dead_machines.contains(&entry.endpoint);
        let lossy_count =
            BTreeSet::from_iter(state.table.list_unanswered_machines()).difference(&dead_machines).count();
        // The timer of a request runs while it has a connection, so its datagrams must not be held back.
        let is_exempt = entry.has_connection()
            || (is_probably_dead && (lossy_count == 0 || self.last_start_time == Some(now)));
        if !is_exempt {
            let next_time = *self.next_time.get_or_insert(now + FIRST_ATTEMPT_DELAY);
            if !is_probably_dead && lossy_count >= LOSSY_MACHINE_LIMIT {
                return Err(Duration::MAX);
            } else if now < next_time {
                return Err(next_time);
            }
            (self.next_time, self.last_start_time) = (Some(now + ATTEMPT_INTERVAL), Some(now));
        }
        self.started_ids.insert(id);
        Ok(())
    }
}
