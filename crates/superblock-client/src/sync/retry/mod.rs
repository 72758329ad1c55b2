//! When each request is sent, and by which carrier.
//!
//! A phone cannot tell an overloaded node from a dead one, and more traffic keeps an overloaded one silent. So:
//!
//! 1. The drawn peers are asked directly, once.
//! 2. A machine that answers is a *source*. It relays the missing claims and serves the data.
//! 3. If it fails or omits a claim, another source is taken at once.
//! 4. With no source left, one request follows each of a series of growing, random backoffs.
//! 5. Only once a quorum has been heard do omitted peers, and the claimants of a minority's tip, get the full
//!    attempt after which they can time out.
//!
//! Steps 4 and 5 prevent a collapse, and small changes undo that: test each with `simulate population`.

mod backoff;
mod probes;
mod relays;

use std::time::Duration;

use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, PeerIndex, RequestId};

use self::{backoff::Backoff, probes::Probes, relays::Relays};
use super::{
    claims::is_awaiting_claim,
    plan::Plan,
    state::{Purpose, SyncState},
};
use crate::requests::Carrier;

/// This many unreachable machines without any answer show that the cause is no overload.
const FAILED_REQUEST_COUNT: usize = 3;
/// By this time, each peer has had one direct request. No relay brings the claim of one that is slower than its timeout.
const DIRECT_REQUEST_TIME: Duration = Duration::from_secs(20);
/// A node drops a datagram that has waited for this long.
const NODE_QUEUE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct RetryPolicy {
    has_started: bool,
    has_loss: bool,
    relays: Relays,
    backoff: Backoff,
    probes: Probes,
}

impl RetryPolicy {
    /// Sends what is due of the requests that `plan` needs. Returns the time at which more is due.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, plan: &Plan) -> Duration {
        self.probes.send_probe(state);
        let needed = state.list_requests().filter(|(id, _, purpose)| match purpose {
            Purpose::Claim(_) => is_awaiting_claim(state, plan, *id),
            Purpose::Round { tip, .. } => plan.queries.contains_key(tip),
            Purpose::Relay | Purpose::Probe => false,
        });
        let requests: Vec<_> = needed.map(|(id, _, purpose)| (id, purpose)).collect();
        if !std::mem::replace(&mut self.has_started, true) {
            // A sync that skips a peer draws more than `peer_count` at first.
            let options = &state.options;
            let count = if options.direct_peer_count < options.peer_count {
                options.direct_peer_count.max(1)
            } else {
                usize::MAX
            };
            requests.iter().take(count).for_each(|(id, _)| send_once(state, *id));
        }
        let claims = requests.iter().filter(|(_, purpose)| matches!(purpose, Purpose::Claim(_)));
        let claim_ids: Vec<_> = claims.map(|(id, _)| *id).collect();
        self.has_loss |= requests.iter().any(|(id, purpose)| {
            let is_disputed = matches!(purpose, Purpose::Round { tip, .. } if state.is_minority_tip(*tip));
            state.table.entries()[id].is_sent() && !is_in_flight(state, *id) && !is_disputed
        });
        // Until something is lost, further peers are asked like the first, so that no hostile source delays them.
        let is_healthy = !self.has_loss
            && state.has_datagram_answer()
            && state.options.direct_peer_count >= state.options.peer_count;
        if is_healthy
            || (state.clock().run_time() >= DIRECT_REQUEST_TIME && self.relays.count_answering_sources() > 0)
        {
            let unsent_ids =
                Vec::from_iter(claim_ids.iter().filter(|id| !state.table.entries()[id].is_sent()));
            unsent_ids.into_iter().for_each(|id| send_once(state, *id));
        }
        let mut wake_time = self.relays.send_requests(state, &claim_ids);

        let has_quorum = state.evidence().check_quorum().is_ok();
        // While the majority's machines owe data, the omitted ones may be as busy as they are.
        let is_data_pending = requests.iter().any(|(id, purpose)| {
            matches!(purpose, Purpose::Round { tip, .. } if state.table.entries()[id].is_sent() && !state.is_minority_tip(*tip))
        });
        // A flood stops the clock, and with it every backoff.
        let skips_backoff = state.is_flooded()
            || state.evidence().claims().is_empty()
                && state.list_requests().filter(|(_, entry, _)| entry.is_unreachable).count()
                    >= FAILED_REQUEST_COUNT;
        let mut deferred_ids = Vec::new();
        for (id, purpose) in requests {
            let entry = &state.table.entries()[&id];
            let (endpoint, is_unsent) = (entry.endpoint, !entry.is_sent());
            let is_stream_only = !entry.uses_datagrams || state.table.has_idle_connection(endpoint);
            let (is_full, is_due) = match purpose {
                Purpose::Round { tip, .. } => {
                    let has_gap = entry.progress_at.is_some() || entry.has_partial_body();
                    let loss_time = state.table.compute_loss_time(state.verifier.timeouts(), id);
                    wake_time = wake_time.min(if has_gap && loss_time > state.now() {
                        loss_time
                    } else {
                        Duration::MAX
                    });
                    let is_full = is_stream_only
                        || (entry.flight_count > ATTEMPT_DATAGRAM_COUNT && entry.has_partial_body())
                        || (entry.first_attempt_at.is_some() && entry.flight_count == 0)
                        || (has_quorum && state.is_minority_tip(tip));
                    let is_first = is_unsent
                        && !is_full
                        && (state.is_source(endpoint) || self.backoff.take_allowance(&self.relays));
                    (is_full, is_first || (has_gap && loss_time <= state.now()))
                }
                _ => {
                    let peer = &state.evidence().peers()[endpoint.peer];
                    let is_full = peer.candidate.signing_key.is_none()
                        || (entry.first_attempt_at.is_some()
                            && (!entry.uses_datagrams || is_udp_blocked(state) || has_quorum))
                        || (has_quorum
                            && !is_data_pending
                            && self.relays.is_omitted(state, id, claim_ids.len()));
                    // No relay can ask one particular machine.
                    let is_further_machine = plan.awaited_machines.contains(&endpoint)
                        && (peer.has_answered() || endpoint.replica > 0);
                    (is_full, is_unsent && has_quorum && is_further_machine)
                }
            };
            if is_full || entry.has_datagram_failure || skips_backoff {
                if entry.first_attempt_at.is_none() && is_udp_blocked(state) {
                    state.table.send(&mut state.verifier, id, Carrier::Stream);
                }
                wake_time = wake_time.min(state.table.send_full_attempt(&mut state.verifier, id));
                continue;
            } else if is_due {
                send_once(state, id);
            }
            if !self.relays.is_pending(state, PeerIndex(endpoint.peer))
                || matches!(purpose, Purpose::Round { .. })
            {
                deferred_ids.push(id);
            }
        }
        if state.evidence().claims().is_empty()
            && let Some(id) = claim_ids.iter().find(|id| is_in_flight(state, **id))
        {
            return wake_time.min(compute_loss_time(state, *id));
        }
        wake_time.min(self.backoff.send_request(state, &deferred_ids, &self.relays))
    }
}

/// Returns whether machines have answered, and none of them by datagram.
fn is_udp_blocked(state: &SyncState) -> bool {
    !state.has_datagram_answer()
        && state
            .table
            .list_answering_machines()
            .any(|endpoint| state.evidence().uses_datagrams(PeerIndex(endpoint.peer)))
}

fn send_once(state: &mut SyncState, id: RequestId) {
    let carrier = if state.table.entries()[&id].uses_datagrams && !is_udp_blocked(state) {
        Carrier::Datagram
    } else {
        Carrier::Stream
    };
    state.table.send(&mut state.verifier, id, carrier);
}

/// Returns the further time for which a round about the majority's tip may wait in a busy node. It doubles with
/// each earlier round that is unanswered. An audit is too costly to repeat without it.
fn compute_queue_delay(state: &SyncState, id: RequestId) -> Duration {
    let rounds = state.list_requests().filter_map(|(id, entry, purpose)| match purpose {
        Purpose::Round { tip, .. } if entry.progress_at.is_none() && !entry.has_datagram_failure => {
            Some((id, tip))
        }
        _ => None,
    });
    let own_round = rounds.clone().find(|(other, tip)| *other == id && !state.is_minority_tip(*tip));
    let Some((_, tip)) = own_round else { return Duration::ZERO };
    let earlier_count = rounds.filter(|(other, other_tip)| *other < id && *other_tip == tip).count();
    let is_audit = !state.evidence().get_tip(tip).unanswered_points().is_empty();
    NODE_QUEUE_TIMEOUT * ((1 << (earlier_count + usize::from(is_audit)).min(4)) / 2)
}

/// Returns the time at which all that has been sent of `id` counts as lost.
fn compute_loss_time(state: &SyncState, id: RequestId) -> Duration {
    let entry = &state.table.entries()[&id];
    match (entry.flight_count, entry.first_attempt_at) {
        (0, Some(time)) if entry.failed_attempt_count == 0 => {
            time + state.table.get_retransmission_timeout() * 3 / 2
        }
        (0, _) => Duration::ZERO,
        (_, attempt_time) => {
            let handshake_end = attempt_time
                .filter(|_| entry.failed_attempt_count == 0)
                .map(|time| time + state.table.get_retransmission_timeout());
            (state.table.compute_loss_time(state.verifier.timeouts(), id) + compute_queue_delay(state, id))
                .max(handshake_end.unwrap_or_default())
        }
    }
}

/// Returns whether `id` is open, and has been sent too recently to count as lost.
pub(super) fn is_in_flight(state: &SyncState, id: RequestId) -> bool {
    state.table.entries().contains_key(&id) && state.now() < compute_loss_time(state, id)
}
