//! The requests that no source can serve: one of them is sent after each backoff.

use std::time::Duration;

use rand::Rng;
use superblock_verifier::{RequestId, WIDE_SAMPLE_SIZE};

use super::{compute_loss_time, relays::Relays, send_once};
use crate::{requests::Carrier, sync::state::SyncState};

const FIRST_LIMIT: Duration = Duration::from_millis(500);
const GROWTH_FACTOR: u32 = 3;
const LONGEST_LIMIT: Duration = Duration::from_secs(16);
/// After this many backoffs, one connection is tried too.
const CONNECTION_BACKOFF_COUNT: u32 = 3;
/// The backoffs within which a sync without any answer tries half of a widened sample.
const SEARCH_BACKOFF_COUNT: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Backoff {
    backoff_count: u32,
    end_time: Option<Duration>,
    /// The requests that have been sent without a backoff.
    immediate_count: usize,
}

impl Backoff {
    /// Returns whether one request may be sent without a backoff. A source that omits claims is alive, so
    /// each pays for the search for another, and any relay pays for reaching a peer whose claim it has brought.
    pub(super) fn take_allowance(&mut self, relays: &Relays) -> bool {
        let has_allowance = self.immediate_count < 2 * relays.count_answering_sources();
        self.immediate_count += usize::from(has_allowance);
        has_allowance
    }

    /// Sends one of `ids` if a backoff has ended. Returns the time at which more is due.
    pub(super) fn send_request(
        &mut self,
        state: &mut SyncState,
        ids: &[RequestId],
        relays: &Relays,
    ) -> Duration {
        let Some(loss_time) = ids.iter().map(|id| compute_loss_time(state, *id)).max() else {
            self.end_time = None;
            return Duration::MAX;
        };
        if state.now() < loss_time {
            self.end_time = None;
            return loss_time;
        }
        if !self.take_allowance(relays) {
            let (now, limit) =
                (state.now(), FIRST_LIMIT.saturating_mul(GROWTH_FACTOR.saturating_pow(self.backoff_count)));
            let is_starting = self.end_time.is_none();
            let end_time = *self
                .end_time
                .get_or_insert_with(|| now + limit.min(LONGEST_LIMIT).mul_f64(state.generator.random()));
            if is_starting && draw_further_peers(state) {
                return now;
            }
            self.backoff_count += u32::from(now >= end_time);
            self.open_connection(state, ids);
            if now < end_time {
                return end_time;
            }
        }
        self.end_time = None;
        let id = select_least_tried(state, ids);
        send_once(state, id);
        compute_loss_time(state, id)
    }

    /// A connection that has failed costs a node nothing, and is replaced.
    fn open_connection(&self, state: &mut SyncState, ids: &[RequestId]) {
        let is_udp_untested = !state.options.has_used_datagrams && !state.has_datagram_answer();
        let limit = u32::from(is_udp_untested)
            + (self.backoff_count + 1)
                .saturating_sub(CONNECTION_BACKOFF_COUNT - 2 * u32::from(is_udp_untested))
                .min(2);
        let entries = state.table.entries();
        let untried =
            ids.iter().find(|id| entries[id].first_attempt_at.is_none() && entries[id].uses_datagrams);
        let retried = || {
            ids.iter().find(|id| !entries[id].has_connection()).filter(|_| self.end_time <= Some(state.now()))
        };
        if let Some(&id) = untried
            .or_else(retried)
            .filter(|_| ids.iter().filter(|id| entries[id].has_connection()).count() < limit as usize)
        {
            state.table.send(&mut state.verifier, id, Carrier::Stream);
        }
    }
}

/// Returns the newest of the requests with the fewest transmissions. The draw is random, so that one is too.
fn select_least_tried(state: &SyncState, ids: &[RequestId]) -> RequestId {
    let count_transmissions = |id: &&RequestId| {
        let entry = &state.table.entries()[id];
        entry.flight_count + u32::from(entry.has_connection())
    };
    *ids.iter().rev().min_by_key(count_transmissions).expect("`ids` is not empty")
}

/// All drawn peers may be dead. While none has answered, draws further ones, up to the half of a widened sample
/// beyond which no quorum is possible. Returns whether it has drawn any.
fn draw_further_peers(state: &mut SyncState) -> bool {
    let evidence = state.evidence();
    let limit =
        evidence.peers().len().min(WIDE_SAMPLE_SIZE).div_ceil(2) * usize::from(evidence.claims().is_empty());
    let step = limit.saturating_sub(state.options.peer_count).div_ceil(SEARCH_BACKOFF_COUNT);
    let count = limit.saturating_sub(evidence.list_drawn_peers().count()).min(step);
    (0..count).filter_map(|_| state.verifier.draw_peer()).count() > 0
}
