//! The requests that no source can serve: one of them is sent after each backoff.

use std::time::Duration;

use rand::Rng;
use superblock_verifier::{RequestId, WIDE_SAMPLE_SIZE};

use super::{compute_loss_time, is_udp_blocked, relays::Relays, send_once};
use crate::{
    requests::Carrier,
    sync::state::{Purpose, SyncState},
};

const FIRST_LIMIT: Duration = Duration::from_millis(500);
const GROWTH_FACTOR: u32 = 3;
const LONGEST_LIMIT: Duration = Duration::from_secs(16);
/// After this many backoffs, one connection is tried too.
const CONNECTION_BACKOFF_COUNT: u32 = 3;
/// After this many, one more is, because the first may have gone to a dead machine.
const SECOND_CONNECTION_BACKOFF_COUNT: u32 = 5;
/// The backoffs over which a sync without any answer spreads its search for a live peer.
const SEARCH_BACKOFF_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct Backoff {
    backoff_count: u32,
    end_time: Option<Duration>,
    /// The requests that have been sent without a backoff.
    immediate_round_count: usize,
    has_tried_replica: bool,
}

impl Backoff {
    /// Returns whether a first request for data may go to a machine that is no source, without a backoff. A relay
    /// that answers shows that the network is at work.
    pub(super) fn take_allowance(&mut self, relays: &Relays) -> bool {
        let has_allowance = self.immediate_round_count < 2 * relays.count_answering_sources();
        self.immediate_round_count += usize::from(has_allowance);
        has_allowance
    }

    /// Sends one of `ids` if a backoff has ended. Returns the time at which more is due.
    pub(super) fn send_request(
        &mut self,
        state: &mut SyncState,
        ids: &[RequestId],
        relays: &Relays,
    ) -> Duration {
        if relays.count_answering_sources() > 0 {
            send_covered_requests(state, ids);
        }
        let Some(loss_time) = ids.iter().map(|id| compute_loss_time(state, *id)).max() else {
            self.end_time = None;
            return Duration::MAX;
        };
        if state.now() < loss_time {
            self.end_time = None;
            return loss_time;
        }
        // A peer's first address may be of a family that this network lacks.
        let has_untried_replica =
            |id| state.table.entries()[id].endpoint.replica > 0 && !state.table.entries()[id].is_sent();
        let tries_replica =
            ids.iter().any(has_untried_replica) && !std::mem::replace(&mut self.has_tried_replica, true);
        if !tries_replica {
            let (now, limit) =
                (state.now(), FIRST_LIMIT.saturating_mul(GROWTH_FACTOR.saturating_pow(self.backoff_count)));
            let is_starting = self.end_time.is_none();
            // The connection that a new phone opens with its first backoff gets the time for its handshake.
            let is_connecting = self.backoff_count == 0 && is_udp_untested(state);
            let start_time = now + state.table.get_retransmission_timeout() * u32::from(is_connecting);
            let end_time = *self.end_time.get_or_insert_with(|| {
                start_time + limit.min(LONGEST_LIMIT).mul_f64(state.generator.random())
            });
            if is_starting && self.backoff_count > 1 && draw_further_peers(state) {
                return now;
            }
            self.backoff_count += u32::from(now >= end_time);
            self.open_connections(state, ids, relays);
            if now < end_time {
                return end_time;
            }
        }
        self.end_time = None;
        let unsent_count = ids.iter().filter(|id| !state.table.entries()[id].is_sent()).count();
        (1..unsent_count.min(count_search_peers(state).1))
            .for_each(|_| send_once(state, select_least_tried(state, ids)));
        let id = select_least_tried(state, ids);
        send_once(state, id);
        compute_loss_time(state, id)
    }

    /// A phone that may lack UDP starts sooner. A connection to an unreachable machine costs a node nothing, and is replaced.
    fn open_connections(&self, state: &mut SyncState, ids: &[RequestId], relays: &Relays) {
        let backoff_counts: &[u32] = match is_udp_untested(state) {
            true => &[0, 2, SECOND_CONNECTION_BACKOFF_COUNT],
            false if relays.has_only_failures() => {
                &[CONNECTION_BACKOFF_COUNT - 1, SECOND_CONNECTION_BACKOFF_COUNT]
            }
            false => &[CONNECTION_BACKOFF_COUNT, SECOND_CONNECTION_BACKOFF_COUNT],
        };
        let limit = backoff_counts.iter().filter(|count| **count <= self.backoff_count).count();
        let (entries, has_ended) = (state.table.entries(), self.end_time <= Some(state.now()));
        let used = ids.iter().map(|id| &entries[id]).filter(|entry| {
            entry.has_connection() || (entry.failed_attempt_count > 0 && !entry.is_unreachable && !has_ended)
        });
        let count = limit.saturating_sub(used.count());
        let mut idle_ids = ids.to_vec();
        idle_ids.retain(|id| {
            entries[id].uses_datagrams
                && !entries[id].has_connection()
                && (has_ended || entries[id].failed_attempt_count == 0)
        });
        idle_ids.sort_by_key(|id| entries[id].failed_attempt_count);
        idle_ids
            .into_iter()
            .take(count.min(1))
            .for_each(|id| state.table.send(&mut state.verifier, id, Carrier::Stream));
    }
}

fn is_udp_untested(state: &SyncState) -> bool {
    !state.options.has_used_datagrams && !state.has_datagram_answer()
}

/// Sends those of `ids` that have only been relayed so far, for as long as more machines have answered directly than
/// direct requests are unanswered. That is no overload: the sources are hostile, or the peers too slow for a relay.
fn send_covered_requests(state: &mut SyncState, ids: &[RequestId]) {
    let is_blocked = is_udp_blocked(state);
    let claims = state.list_requests().filter(|(.., purpose)| matches!(purpose, Purpose::Claim(_)));
    let unanswered_count = claims
        .filter(|(_, entry, _)| entry.first_attempt_at.is_some() || (entry.flight_count > 0 && !is_blocked))
        .count();
    let is_untried = |id: &&RequestId| {
        let entry = &state.table.entries()[id];
        !entry.is_data_request()
            && entry.first_attempt_at.is_none()
            && (entry.flight_count == 0 || is_blocked)
    };
    let count = state.table.list_answering_machines().count().saturating_sub(unanswered_count);
    // A peer's first address may be of a family that this network lacks, so its others need no cover.
    let (replica_ids, first_ids): (Vec<&RequestId>, Vec<_>) =
        ids.iter().filter(is_untried).partition(|id| state.table.entries()[id].endpoint.replica > 0);
    first_ids.into_iter().take(count).chain(replica_ids).for_each(|id| send_once(state, *id));
}

/// Returns the newest of the requests with the fewest transmissions. The draw is random, so that one is too.
fn select_least_tried(state: &SyncState, ids: &[RequestId]) -> RequestId {
    let count_transmissions = |id: &&RequestId| {
        let entry = &state.table.entries()[id];
        entry.flight_count + u32::from(entry.has_connection())
    };
    *ids.iter().rev().min_by_key(count_transmissions).expect("`ids` is not empty")
}

/// All drawn peers may be dead. While none has answered, returns the number of peers to try in all, and per backoff.
/// If half of a widened sample is dead, no quorum is possible. But a new phone's list may be years old, and one live
/// peer can replace it.
fn count_search_peers(state: &SyncState) -> (usize, usize) {
    let sample_size = state.evidence().peers().len().min(WIDE_SAMPLE_SIZE)
        * usize::from(state.evidence().claims().is_empty());
    let limit = if state.options.has_used_datagrams { sample_size.div_ceil(2) } else { sample_size };
    (limit, limit.saturating_sub(state.options.peer_count).div_ceil(SEARCH_BACKOFF_COUNT))
}

/// Returns whether it has drawn any.
fn draw_further_peers(state: &mut SyncState) -> bool {
    let (limit, step) = count_search_peers(state);
    let count = limit.saturating_sub(state.evidence().list_drawn_peers().count()).min(step);
    (0..count).filter_map(|_| state.verifier.draw_peer()).count() > 0
}
