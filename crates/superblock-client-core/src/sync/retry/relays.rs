//! The requests with which sources relay the missing claims.

use std::{collections::BTreeSet, time::Duration};

use rand::seq::IteratorRandom;
use superblock_verifier::{ClaimKind, Endpoint, PeerIndex, RequestId};
use superblock_wire::relay::MAXIMUM_RELAYED_PEERS;

use super::{NODE_QUEUE_TIMEOUT, compute_loss_time, compute_relay_lead, is_in_flight, is_undisputed};
use crate::{
    requests::Carrier,
    sync::state::{Purpose, SyncState},
};

/// The longest time for which a relay gathers requests.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
/// The longest time for which it then waits for the claims.
const RELAY_TIMEOUT: Duration = Duration::from_millis(400);
const RELAY_DURATION: Duration = BATCH_INTERVAL.saturating_add(RELAY_TIMEOUT);
/// The sources that are asked for a claim before its peer is asked directly.
const OMISSION_LIMIT: usize = 2;
/// With at most this many missing claims, the first omission suffices.
const FEW_CLAIMS_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum RelayState {
    Pending,
    /// Its source has not answered in time. That shows nothing about the named peers.
    Failed,
    Answered,
    /// A peer that it omitted has answered directly, so its other omissions show nothing either.
    Void,
}

#[derive(Debug)]
struct Relay {
    id: RequestId,
    source: Endpoint,
    sent_at: Duration,
    /// The requests for claims that it stands in for.
    claims: Vec<(RequestId, Endpoint)>,
    /// Those of them whose peers had not been heard.
    unheard_ids: Vec<RequestId>,
    state: RelayState,
}

impl Relay {
    fn contains(&self, id: RequestId) -> bool {
        self.claims.iter().any(|(other, _)| *other == id)
    }
}

fn has_most_direct_answers(state: &SyncState) -> bool {
    state.table.list_datagram_sources().count() + FEW_CLAIMS_COUNT
        >= state.options.peer_count.min(state.evidence().count_eligible_peers())
}

/// Returns whether `id` asks for the first claim of a machine whose peer has answered a congested sync directly from another.
/// A relay would only repeat that claim.
fn is_further_replica(state: &SyncState, id: RequestId) -> bool {
    state.is_congested
        && matches!(state.get_request(id), Some((endpoint, Purpose::Claim(ClaimKind::First)))
        if state.table.list_datagram_sources().any(|other| other.peer == endpoint.peer && other != endpoint))
}

/// Returns whether `id` is such a request, and its datagram is lost.
fn is_silent_replica(state: &SyncState, id: RequestId) -> bool {
    is_further_replica(state, id) && state.table.entries()[&id].is_sent() && !is_in_flight(state, id)
}

/// Returns the machines that have answered. During congestion it excludes those on a lighter chain, which have a reason to omit claims.
fn list_credible_machines(state: &SyncState) -> BTreeSet<Endpoint> {
    let tip = state.is_congested.then(|| state.find_credible_tip()).flatten();
    let machines = state.table.list_answering_machines();
    machines.filter(|endpoint| tip.is_none_or(|tip| !state.is_on_lighter_chain(*endpoint, tip))).collect()
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    relays: Vec<Relay>,
    credible_machines: BTreeSet<Endpoint>,
    /// Whether one of those is a source. The omissions of the others then do not count.
    has_credible_source: bool,
    /// A failed source that gets the next request.
    restored_source: Option<Endpoint>,
}

impl Relays {
    fn count_omissions(&self, id: RequestId) -> usize {
        self.relays
            .iter()
            .filter(|relay| {
                relay.state == RelayState::Answered
                    && relay.contains(id)
                    && (!self.has_credible_source || self.credible_machines.contains(&relay.source))
            })
            .count()
    }

    /// Returns the machines that have never answered, and whose requests are open although a credible source has been asked for them.
    /// A relayed claim may be from any machine of its peer, until one of them has answered directly.
    pub(super) fn list_dead_machines(&self, state: &SyncState) -> BTreeSet<Endpoint> {
        let relays = self.relays.iter().filter(|relay| {
            relay.state == RelayState::Answered && self.credible_machines.contains(&relay.source)
        });
        let claims = relays.flat_map(|relay| &relay.claims).filter(|(id, endpoint)| {
            state.table.entries().contains_key(id)
                && state.table.get_answer_time(*endpoint).is_none()
                && (!state.evidence().peers()[endpoint.peer].has_answered()
                    || state.table.list_answering_machines().any(|other| other.peer == endpoint.peer))
        });
        let replicas = state.list_requests().filter(|(id, ..)| is_silent_replica(state, *id));
        claims.map(|(_, endpoint)| *endpoint).chain(replicas.map(|(_, entry, _)| entry.endpoint)).collect()
    }

    pub(super) fn count_answering_sources(&self) -> usize {
        let answered =
            self.relays.iter().filter(|relay| matches!(relay.state, RelayState::Answered | RelayState::Void));
        answered.map(|relay| relay.source).collect::<BTreeSet<_>>().len()
    }

    /// Returns whether several sources have failed and none has relayed, as on a network that passes only the first replies.
    pub(super) fn has_only_failures(&self) -> bool {
        self.relays.iter().filter(|relay| relay.state == RelayState::Failed).count() > OMISSION_LIMIT
            && self.count_answering_sources() == 0
    }

    /// Returns whether a source may still bring the claim of `peer`.
    pub(super) fn is_pending(&self, state: &SyncState, peer: PeerIndex) -> bool {
        let mut pending = self.relays.iter().filter(|relay| relay.state == RelayState::Pending);
        pending.any(|relay| {
            relay
                .claims
                .iter()
                .any(|(id, endpoint)| endpoint.peer == peer.0 && state.table.entries().contains_key(id))
        })
    }

    /// Returns whether sources have omitted the claim for `id`, one of `missing_count`, and no other is worth waiting for.
    pub(super) fn is_omitted(&self, state: &SyncState, id: RequestId, missing_count: usize) -> bool {
        let (omission_count, peer) =
            (self.count_omissions(id), PeerIndex(state.table.entries()[&id].endpoint.peer));
        // Nodes that have answered nearly all direct requests are not overloaded, so these do not relay at all.
        let failure_count = self
            .relays
            .iter()
            .filter(|relay| relay.state == RelayState::Failed && relay.contains(id))
            .count();
        let lacks_relays = failure_count >= OMISSION_LIMIT
            && missing_count <= FEW_CLAIMS_COUNT
            && has_most_direct_answers(state);
        lacks_relays
            || is_silent_replica(state, id)
            || omission_count >= OMISSION_LIMIT
            || (omission_count > 0 && (missing_count <= FEW_CLAIMS_COUNT || !self.is_pending(state, peer)))
    }

    /// Returns whether a peer has just been omitted, and is to be replaced.
    fn update_states(&mut self, state: &mut SyncState) -> bool {
        let (timeout, mut has_omission) = (state.table.get_retransmission_timeout() + RELAY_DURATION, false);
        for relay in &mut self.relays {
            match (relay.state, state.table.entries().get(&relay.id)) {
                (RelayState::Pending | RelayState::Failed, None) => {
                    relay.state = RelayState::Answered;
                    let is_credible = self.credible_machines.contains(&relay.source);
                    for (_, endpoint) in relay.claims.iter().filter(|_| is_credible) {
                        has_omission |= !state.evidence().peers()[endpoint.peer].has_answered()
                            && state.mark_overdue(*endpoint);
                    }
                }
                (RelayState::Pending, Some(entry))
                    if entry.has_datagram_failure
                        || entry.failed_attempt_count > 0
                        || state.now() >= relay.sent_at + timeout =>
                {
                    relay.state = RelayState::Failed;
                    state.mark_failed_source(relay.source, relay.sent_at);
                }
                (RelayState::Answered, _) => {
                    let has_answered = |(id, endpoint): &(RequestId, Endpoint)| {
                        let mut claims = state.evidence().list_peer_claims(PeerIndex(endpoint.peer));
                        relay.unheard_ids.contains(id)
                            && claims
                                .next()
                                .is_some_and(|first| first.request == *id && first.replica.is_some())
                    };
                    relay.state =
                        if relay.claims.iter().any(has_answered) { RelayState::Void } else { relay.state };
                }
                _ => {}
            }
        }
        has_omission
    }

    /// Returns the time from which a source is asked for the claim for `id`.
    fn find_due_time(&self, state: &SyncState, id: RequestId) -> Option<Duration> {
        let entry = &state.table.entries()[&id];
        let pending =
            self.relays.iter().filter(|relay| relay.state == RelayState::Pending && relay.contains(id));
        // While all claims agree, a delay is more probably due to load than to a hostile peer.
        let queue_delay =
            if has_most_direct_answers(state) { state.table.get_spread_allowance() } else { Duration::MAX };
        let queue_delay =
            queue_delay.min(NODE_QUEUE_TIMEOUT) * u32::from(self.relays.len() == 1 && is_undisputed(state));
        let hedge_times = pending.clone().map(|relay| {
            relay.sent_at + state.table.get_retransmission_timeout() + BATCH_INTERVAL + queue_delay
        });
        let is_pending = pending.clone().next().is_some();
        let is_relayable = state.evidence().peers()[entry.endpoint.peer].candidate.signing_key.is_some()
            && !is_further_replica(state, id)
            && self.count_omissions(id) + pending.count() < OMISSION_LIMIT
            && !(state.is_congested && is_pending);
        let loss_time = compute_loss_time(state, id)
            .saturating_sub(compute_relay_lead(state) * u32::from(entry.flight_count > 0));
        hedge_times.chain([loss_time]).max().filter(|_| is_relayable)
    }

    /// Hostile peers can always be the fastest, so only the first source is chosen by speed.
    fn select_source(&self, state: &mut SyncState, ids: &[RequestId]) -> Option<Endpoint> {
        let list_relays = |source| {
            self.relays
                .iter()
                .filter(move |relay| relay.source == source && relay.state != RelayState::Failed)
        };
        let mut sources: Vec<_> = state.table.list_answering_machines().collect();
        sources.retain(|source| {
            (state.is_source(*source) || self.restored_source == Some(*source))
                && ids.iter().any(|id| !list_relays(*source).any(|relay| relay.contains(*id)))
        });
        // A request to a slow machine would also occupy the connection that its rounds need.
        if !sources.iter().all(|source| state.get_machine(*source).is_slow) {
            sources.retain(|source| !state.get_machine(*source).is_slow);
        }
        if sources.iter().any(|source| self.credible_machines.contains(source)) {
            sources.retain(|source| self.credible_machines.contains(source));
        }
        if let Some(source) =
            sources.iter().find(|source| state.reuses_connection(**source) && state.has_datagram_answer())
        {
            return Some(*source);
        } else if self.relays.is_empty() {
            return sources.into_iter().min_by_key(|source| state.table.get_answer_time(*source));
        }
        let has_omitted = |source: &Endpoint| {
            list_relays(*source).any(|relay| relay.claims.iter().any(|(id, _)| ids.contains(id)))
        };
        let has_unused = !sources.iter().all(has_omitted);
        sources.into_iter().filter(|source| has_omitted(source) != has_unused).choose(&mut state.generator)
    }

    /// Lets a failed source relay the claims for `ids` once more. Returns whether there is one.
    pub(super) fn restore_source(&mut self, state: &mut SyncState, ids: &[RequestId]) -> bool {
        let is_due = |id: &RequestId| self.find_due_time(state, *id).is_some_and(|time| time <= state.now());
        let has_omitted = |source| {
            self.relays.iter().any(|relay| {
                relay.source == source
                    && relay.state != RelayState::Failed
                    && ids.iter().any(|id| relay.contains(*id))
            })
        };
        let sources = Vec::from_iter(state.table.list_datagram_sources().filter(|source| {
            !has_omitted(*source) && self.credible_machines.contains(source) && ids.iter().any(is_due)
        }));
        self.restored_source = sources.into_iter().choose(&mut state.generator);
        self.restored_source.is_some()
    }

    /// Asks a source for those of the claims for `ids` that are due. Returns the time at which more is due.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, ids: &[RequestId]) -> Duration {
        let now = state.now();
        if !ids.is_empty() || state.is_congested {
            self.credible_machines = list_credible_machines(state);
            self.has_credible_source =
                self.credible_machines.iter().any(|endpoint| state.is_source(*endpoint));
        }
        if self.update_states(state) {
            // The plan's replacements go into the next request.
            return now;
        }
        let mut due_ids = ids.to_vec();
        due_ids.retain(|id| self.find_due_time(state, *id).is_some_and(|time| time <= now));
        while let Some(source) =
            self.select_source(state, &due_ids[..due_ids.len().min(MAXIMUM_RELAYED_PEERS)])
        {
            let ids = due_ids.drain(..due_ids.len().min(MAXIMUM_RELAYED_PEERS));
            let claims: Vec<_> = ids.map(|id| (id, state.table.entries()[&id].endpoint)).collect();
            // After a new block, only the source's own claim lets it serve the tip that the others name.
            let own = state.evidence().peers()[source.peer].candidate.signing_key.map(|_| &source);
            let endpoints =
                claims.iter().map(|(_, endpoint)| endpoint).chain(own).take(MAXIMUM_RELAYED_PEERS);
            let id = state
                .open_relay_request(source, &endpoints.map(|endpoint| PeerIndex(endpoint.peer)).collect());
            let carrier = if state.reuses_connection(source) { Carrier::Stream } else { Carrier::Datagram };
            state.table.send(&mut state.verifier, id, carrier);
            let unheard =
                claims.iter().filter(|(_, endpoint)| !state.evidence().peers()[endpoint.peer].has_answered());
            let unheard_ids = unheard.map(|(id, _)| *id).collect();
            self.relays.push(Relay {
                id,
                source,
                sent_at: now,
                claims,
                unheard_ids,
                state: RelayState::Pending,
            });
        }
        self.restored_source = None;
        let timeout = state.table.get_retransmission_timeout() + RELAY_DURATION;
        let timeouts = self
            .relays
            .iter()
            .filter(|relay| relay.state == RelayState::Pending)
            .map(|relay| relay.sent_at + timeout);
        ids.iter()
            .filter_map(|id| self.find_due_time(state, *id))
            .chain(timeouts)
            .filter(|time| *time > now)
            .min()
            .unwrap_or(Duration::MAX)
    }
}
