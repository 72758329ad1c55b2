//! The requests that no source can serve: one of them is sent after each backoff.

use std::{collections::BTreeMap, time::Duration};

use rand::Rng;
use superblock_verifier::{RequestId, WIDE_SAMPLE_SIZE};

use super::{compute_loss_time, has_quorum, is_udp_blocked, relays::Relays, send_once};
use crate::{
    requests::Carrier,
    sync::state::{Purpose, SyncState},
};

const FIRST_LIMIT: Duration = Duration::from_millis(500);
const GROWTH_FACTOR: u32 = 3;
const LONGEST_LIMIT: Duration = Duration::from_secs(16);
/// Without any claim or during congestion, a backoff is at most this much shorter than its limit. The mean of the longest ones decides whether the requests of
/// millions of waiting phones leave the nodes any time to answer.
const LONGEST_SPREAD: Duration = Duration::from_secs(6);
/// A sync that follows an overload omits this many of the first backoffs.
const INHERITED_BACKOFF_COUNT: u32 = 2;
/// The backoffs over which a sync without any answer spreads its search for a live peer.
const SEARCH_BACKOFF_COUNT: usize = 3;
/// Without UDP, each of those is followed by at most this many connects, because the kernel repeats every one of them.
const EARLY_SEARCH_CONNECT_COUNT: usize = 2;
/// While the round-trip time is unknown, an abandoned connect may only have been too short for the link.
const SLOW_LINK_CONNECT_TIMEOUT: Duration = Duration::from_millis(3950);

/// One in this many repeats during congestion goes to the least tried machine, because those with cookies may be hostile.
const REPEAT_CYCLE_LENGTH: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Backoff {
    backoff_count: u32,
    end_time: Option<Duration>,
    /// The requests that have been sent without a backoff.
    immediate_round_count: usize,
    has_tried_replica: bool,
    /// The repeats during congestion.
    repeat_count: u32,
    /// The pending connects, each with the time at which it is abandoned.
    connect_deadlines: Vec<(RequestId, Duration)>,
    abandoned_ids: Vec<RequestId>,
    /// The connects to even and to odd replica indexes. The addresses of a name alternate between the families.
    family_connect_counts: [usize; 2],
}

impl Backoff {
    /// Includes those that count from the sync before.
    pub(super) fn count_backoffs(&self, state: &SyncState) -> u32 {
        self.backoff_count + INHERITED_BACKOFF_COUNT * u32::from(state.options.follows_overload)
    }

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
        relays: &mut Relays,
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
            let (now, limit) = (
                state.now(),
                FIRST_LIMIT.saturating_mul(GROWTH_FACTOR.saturating_pow(self.count_backoffs(state))),
            );
            let is_starting = self.end_time.is_none();
            // The connection that opens with the first backoff gets the time for its handshake.
            let is_connecting = self.count_backoffs(state) == 0
                && matches!(get_connection_schedule(state, relays), [(0, _), ..]);
            let start_time = now + state.table.get_retransmission_timeout() * u32::from(is_connecting);
            let end_time = *self.end_time.get_or_insert_with(|| {
                let limit = limit.min(LONGEST_LIMIT);
                let spread = if state.evidence().claims().is_empty() || state.is_congested {
                    limit.min(LONGEST_SPREAD)
                } else {
                    limit
                };
                start_time + limit - spread.mul_f64(1.0 - state.generator.random::<f64>())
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
        if state.is_congested {
            self.repeat_requests(state, ids, relays);
            return state.now();
        }
        let unsent_count = ids.iter().filter(|id| !state.table.entries()[id].is_sent()).count();
        let is_limited =
            !state.evidence().policy().uses_datagrams && self.backoff_count as usize <= SEARCH_BACKOFF_COUNT;
        let limit = if is_limited { EARLY_SEARCH_CONNECT_COUNT } else { usize::MAX };
        (1..unsent_count.min(count_search_peers(state).1).min(limit))
            .for_each(|_| send_once(state, select_least_tried(state, ids)));
        let id = select_least_tried(state, ids);
        send_once(state, id);
        compute_loss_time(state, id)
    }

    /// Repeats one of `ids` for each tip, and one for the claims. Most repeats go to a machine whose cookie is known, which saves
    /// a second datagram.
    fn repeat_requests(&mut self, state: &mut SyncState, ids: &[RequestId], relays: &mut Relays) {
        self.repeat_count += 1;
        let prefers_cookie = !self.repeat_count.is_multiple_of(REPEAT_CYCLE_LENGTH);
        let mut ids_by_tip = BTreeMap::<_, Vec<_>>::new();
        for &id in ids {
            let tip = if let Some((_, Purpose::Round { tip, .. })) = state.get_request(id) {
                Some(tip)
            } else {
                None
            };
            ids_by_tip.entry(tip).or_default().push(id);
        }
        for (tip, mut ids) in ids_by_tip {
            let has_cookie = |id: &RequestId| state.table.has_cookie(state.table.entries()[id].endpoint);
            if prefers_cookie && tip.is_some() && ids.iter().any(has_cookie) {
                ids.retain(has_cookie);
            }
            if !(prefers_cookie && tip.is_none() && relays.restore_source(state, &ids)) {
                let id = select_least_tried(state, &ids);
                state.table.send_whole_flight(&mut state.verifier, id);
            }
        }
    }

    /// A connection to an unreachable machine costs a node nothing, and is replaced.
    fn open_connections(&mut self, state: &mut SyncState, ids: &[RequestId], relays: &Relays) {
        let schedule = get_connection_schedule(state, relays);
        let limit = schedule.partition_point(|(count, _)| *count <= self.count_backoffs(state));
        let (entries, has_ended) = (state.table.entries(), self.end_time <= Some(state.now()));
        let is_used = |id: &RequestId| entries[id].has_connection() || self.abandoned_ids.contains(id);
        let is_reset = |id: &RequestId| entries[id].failed_attempt_count > 0 && !entries[id].is_unreachable;
        let used_count = ids.iter().filter(|id| is_used(id) || (is_reset(id) && !has_ended)).count();
        let idle_ids = ids.iter().filter(|id| {
            entries[id].uses_datagrams
                && !entries[id].has_connection()
                && (has_ended || (entries[id].failed_attempt_count == 0 && !is_used(id)))
        });
        let may_be_dead = |id: &RequestId| state.is_congested && !entries[id].is_data_request();
        // During congestion, only a connection without a loss is followed by another, even after its request has ended.
        let ended_count = self.abandoned_ids.iter().filter(|id| !ids.contains(id)).count()
            + state.table.slow_handshake_count();
        // A request leaves `ids` while a relay is asked for its claim.
        let is_relayed = |(id, _): &&(RequestId, Duration)| {
            !ids.contains(id) && entries.get(id).is_some_and(|entry| entry.has_connection())
        };
        let relayed_count = self.connect_deadlines.iter().filter(is_relayed).count();
        let used_count = used_count + if state.is_congested { ended_count } else { relayed_count };
        // Until a peer answers, the network may lack the address family of the earlier connects.
        let counts = if state.evidence().claims().is_empty() { self.family_connect_counts } else { [0; 2] };
        let get_family = |id: &RequestId| entries[id].endpoint.replica % 2;
        if let Some(&id) = idle_ids.min_by_key(|id| {
            (counts[get_family(id)], is_used(id), may_be_dead(id), entries[id].failed_attempt_count)
        }) && (used_count < limit
            || (limit > 0 && has_ended && counts != [0; 2] && counts[get_family(&id)] == 0))
        {
            self.family_connect_counts[get_family(&id)] += 1;
            let minimum_timeout = match state.verifier.timeouts().round_trip() {
                Some(round_trip) => 2 * round_trip,
                None if self.abandoned_ids.is_empty() => Duration::ZERO,
                None => SLOW_LINK_CONNECT_TIMEOUT,
            };
            let timeout = Duration::from_millis(schedule[limit - 1].1).max(minimum_timeout);
            state.table.send(&mut state.verifier, id, Carrier::Stream);
            self.connect_deadlines.push((id, state.now() + timeout));
        }
    }

    pub(super) fn find_connect_deadline(&self) -> Duration {
        self.connect_deadlines.iter().map(|(_, time)| *time).min().unwrap_or(Duration::MAX)
    }

    /// Ends each connect at its deadline, unless a quorum has made it part of a full attempt.
    pub(super) fn abandon_connects(&mut self, state: &mut SyncState) {
        let now = state.now();
        for (id, _) in self.connect_deadlines.extract_if(.., |(_, time)| *time <= now) {
            if (state.is_congested || !has_quorum(state))
                && state.table.abandon_connect(state.verifier.timeouts_mut(), id)
            {
                self.abandoned_ids.push(id);
            }
        }
    }
}

/// Returns the backoff counts at which one connection is tried too, each with its connect timeout in milliseconds. An
/// unanswered connect repeats its SYN after 0.3, 1, 1.3 and 2 s, which soon outweighs all datagrams of a waiting phone.
fn get_connection_schedule(state: &SyncState, relays: &Relays) -> &'static [(u32, u64)] {
    if state.is_congested {
        // Only a link that filters datagrams needs a connection then.
        let has_data = relays.count_answering_sources() > 0
            || state.machines.values().any(|machine| !machine.answered_rounds.is_empty());
        // A machine without a mark gets full attempts, which are such a fallback already.
        let has_unmarked_machine = state
            .table
            .list_answering_machines()
            .any(|endpoint| state.table.get_overload_mark(endpoint) == Some(false));
        match (has_data && !state.table.has_prompt_handshake(), has_unmarked_machine) {
            (true, true) => &[],
            (false, false) => &[(4, 250), (5, 950)],
            _ => &[(5, 950)],
        }
    } else if state.options.follows_overload {
        &[(4, 250), (6, 1950)]
    } else if relays.has_only_failures() {
        &[(2, 950), (5, 950)]
    } else if state.has_datagram_answer() {
        &[(3, 950), (5, 950)]
    } else if state.options.has_used_datagrams {
        &[(3, 950), (4, 950)]
    } else {
        &[(0, 1950), (2, 950), (5, 2950)]
    }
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
    // A failed source counts as unanswered instead of answered.
    let count = state
        .table
        .list_answering_machines()
        .count()
        .saturating_sub(unanswered_count + 2 * state.count_failed_sources());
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
    let sample_size = state.evidence().count_eligible_peers().min(WIDE_SAMPLE_SIZE)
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
