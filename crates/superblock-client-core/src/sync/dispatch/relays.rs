//! Which claims are asked for directly, and which through a relay.
//!
//! On an idle network each claim is first asked for directly. A lost one, and every one on a loaded network, goes into one request to a
//! *source*. Its answer tells a dead peer from a lossy link: only a claim that it omits gets the full attempt, and only once the sync has a quorum.
//! A [held](super::holds) claim is asked for only there.
//!
//! Without a quorum, the silent peers may all be overloaded and the source hostile. Each is then asked at most once, and the sync
//! looks for another entry: one answered hello ends its repeats with a ticket. See `journal/admission.md`.

use std::time::Duration;

use rand::seq::SliceRandom;
use superblock_verifier::{ClaimKind, Endpoint, PeerIndex, RequestId};
use superblock_wire::relay::MAXIMUM_RELAYED_PEERS;

use super::{
    claims::is_awaiting_claim,
    holds::{BATCH_INTERVAL, Holds, RELAY_SERVICE_TIME},
    state::{Purpose, SyncState},
};
use crate::{
    requests::Entry,
    scheduler::{Need, Priority, Scheduler},
    sync::{Transport, plan::Plan},
};

/// The most relay requests for one claim once the sync has a quorum, and the most to one source.
const REQUEST_LIMIT: usize = 3;
const SOURCE_REQUEST_LIMIT: usize = 2;

#[derive(Debug)]
struct Relay {
    id: RequestId,
    source: Endpoint,
    /// The requests for claims that it stands in for.
    claim_ids: Vec<RequestId>,
    has_ended: bool,
    /// Whether its source has brought so many claims that it is neither hostile nor starved.
    has_delivered: bool,
    /// Whether its omissions show that those peers are silent.
    is_credible: bool,
    /// Whether its busy source has answered with at most one claim, and has marked none as pending. It then reaches no peer.
    is_isolated: bool,
}

/// How far the relays have got with a claim.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Pending,
    Omitted,
    /// They have shown nothing about its peer.
    Failed,
}

#[derive(Debug, Default)]
pub(super) struct Relays {
    relays: Vec<Relay>,
    holds: Holds,
    has_started: bool,
    has_seen_load: bool,
    /// Whether the sync has a quorum, or has had one by datagram. A wider draw does not undo what that has shown about the network.
    has_had_quorum: bool,
    /// Whether the search for a further entry has ended without one.
    lacks_entries: bool,
    /// The claims whose stage is [`Stage::Failed`].
    failed_ids: Vec<RequestId>,
}

/// A relay cannot ask one particular machine, and its claims have no known tips. By WebSocket it is still the only way to a peer's new block.
fn is_relayable(state: &SyncState, plan: &Plan, id: RequestId) -> bool {
    let Some((endpoint, purpose)) = state.get_request(id) else { return false };
    let (index, peer) = (PeerIndex(endpoint.peer), &state.evidence().nodes()[endpoint.peer]);
    peer.candidate.signing_key.is_some()
        && state.evidence().list_drawn_peers().any(|(drawn, _)| drawn == index)
        && match purpose {
            Purpose::Claim(ClaimKind::Refresh) => {
                peer.windows.len() == 1
                    && (state.reaches_only_websockets() || !plan.known_tip_peers.contains(&index))
            }
            _ => !peer.has_answered() && endpoint.replica == 0,
        }
}

/// Each connect then takes seconds, so none waits for a token or for a second entry.
fn is_idle_behind_proxy(state: &SyncState) -> bool {
    state.options.transport == Transport::Proxy && state.has_answer() && !state.may_be_loaded()
}

/// Returns whether a hello or a claim request has been lost on a link that carries datagrams. Under an overload only hostile machines answer at once.
/// A new phone's list may be years old, and a further address of a peer is often of a family that the link drops.
pub(super) fn suspects_overload(state: &SyncState) -> bool {
    let is_only_machine = |endpoint: Endpoint| {
        state.evidence().nodes().get(endpoint.peer).is_none_or(|peer| peer.windows.len() == 1)
    };
    let lost_claims = state.list_requests().filter(|(id, entry, purpose)| {
        matches!(purpose, Purpose::Claim(_)) && entry.is_sent() && !state.is_in_flight(*id)
    });
    state.options.has_used_datagrams
        && state.table.has_datagram_answer()
        && state
            .table
            .list_unanswered_hellos()
            .chain(lost_claims.map(|(_, entry, _)| entry.endpoint))
            .any(is_only_machine)
}

impl Relay {
    fn record_end(&mut self, state: &SyncState, earlier_relays: &[Self]) {
        // A request for one replacement shows nothing by itself.
        let last_delivery =
            earlier_relays.iter().rfind(|other| other.source == self.source && other.has_delivered);
        let count = state.evidence().claims().iter().filter(|claim| claim.request == self.id).count();
        // An idle node on a fork has a reason to omit the claims of loaded ones, and an overloaded one loses most.
        let is_busy = state.table.get_machine(self.source).is_busy;
        let length = self.claim_ids.iter().filter(|id| !state.is_pending_claim(**id)).count();
        self.has_delivered =
            2 * count > length || (is_busy && 4 * count >= length.max(1)) || last_delivery.is_some();
        let is_answered = state.get_request(self.id).is_none();
        self.is_isolated =
            is_answered && is_busy && !self.has_delivered && count <= 1 && length == self.claim_ids.len();
        self.has_ended = true;
    }
}

impl Relays {
    fn list_relays(&self, id: RequestId) -> impl Iterator<Item = &Relay> + Clone {
        self.relays.iter().filter(move |relay| relay.claim_ids.contains(&id))
    }

    fn get_stage(&self, id: RequestId) -> Stage {
        let has_failed = self.failed_ids.contains(&id);
        if self.list_relays(id).any(|relay| relay.is_credible || (relay.has_delivered && has_failed)) {
            Stage::Omitted
        } else if has_failed {
            Stage::Failed
        } else {
            Stage::Pending
        }
    }

    fn record_quorum(&mut self, state: &SyncState) {
        self.has_had_quorum =
            state.has_quorum() || (self.has_had_quorum && state.table.has_datagram_answer());
    }

    /// Judges the requests that have ended, and marks the peers that they show to be silent.
    pub(super) fn record_answers(&mut self, state: &mut SyncState) {
        // A request that has got a ticket is opened again once that is due.
        let is_deferred =
            |relay: &mut Relay| state.table.entries().get(&relay.id).is_some_and(|entry| entry.is_deferred);
        for relay in Vec::from_iter(self.relays.extract_if(.., is_deferred)) {
            state.cancel_requests(|_, id, _| id == relay.id);
        }
        self.record_quorum(state);
        let may_be_loaded = state.may_be_loaded();
        // The idle machines are heard first. Their failures say nothing once others turn out to be busy.
        if may_be_loaded && !std::mem::replace(&mut self.has_seen_load, true) {
            (self.failed_ids, self.lacks_entries) = Default::default();
        }
        for index in 0..self.relays.len() {
            let (earlier_relays, [relay, ..]) = self.relays.split_at_mut(index) else { break };
            if !relay.has_ended && state.table.entries().get(&relay.id).is_none_or(Entry::has_failed) {
                relay.record_end(state, earlier_relays);
                state.cancel_requests(|_, id, _| id == relay.id);
            }
            relay.is_credible = relay.has_ended && (!may_be_loaded || relay.has_delivered);
        }
        let is_held = suspects_overload(state) && !self.has_had_quorum;
        let claims = state.list_requests().filter(|(id, entry, _)| {
            (entry.is_sent() || is_held)
                && self.get_stage(*id) == Stage::Omitted
                && !state.is_pending_claim(*id)
                && (entry.flight_count > 1 || !state.is_in_flight(*id))
                && !state.evidence().nodes()[entry.endpoint.peer].has_answered()
        });
        for endpoint in Vec::from_iter(claims.map(|(_, entry, _)| entry.endpoint)) {
            state.machines.entry(endpoint).or_default().is_overdue = true;
        }
    }

    /// Asks a source for the claims that need one. Returns the priority of each direct request, and whether the sync needs an entry first.
    pub(super) fn send_requests(
        &mut self,
        state: &mut SyncState,
        scheduler: &mut Scheduler,
        plan: &Plan,
    ) -> (Vec<(RequestId, Priority)>, bool) {
        self.record_quorum(state);
        let is_unreachable = state.is_offline() || state.is_flooded();
        if state.starts_with_hello() && !state.has_answer() && !is_unreachable && !state.has_ticket() {
            return (Vec::new(), true);
        }
        let claims = state.list_requests().filter(|(id, _, purpose)| {
            matches!(purpose, Purpose::Claim(_)) && is_awaiting_claim(state, plan, *id)
        });
        let mut ids = Vec::from_iter(claims.map(|(id, ..)| id));
        let lacks_entry = !is_unreachable && self.holds.hold_claims(state, scheduler, &mut ids);
        let (mut direct_count, mut relayed_ids) = (self.count_direct_requests(state), Vec::new());
        let (has_quorum, may_be_loaded, mut direct_ids) =
            (state.has_quorum(), state.may_be_loaded(), Vec::new());
        for &id in &ids {
            let is_relayable = is_relayable(state, plan, id);
            let is_sent = state.table.entries()[&id].is_sent();
            let is_direct = is_sent || !is_relayable || is_unreachable || direct_count > 0;
            direct_count = direct_count.saturating_sub(usize::from(!is_sent && is_relayable));
            direct_ids.extend(is_direct.then_some(id));
            let mut is_lost = || {
                state.table.entries()[&id].flight_count > 1
                    || (is_sent && scheduler.is_due(state.verifier.timeouts(), state.find_loss_time(id)))
            };
            if is_relayable
                && !(self.has_had_quorum && self.failed_ids.contains(&id))
                && (!is_direct || is_lost())
            {
                relayed_ids.push(id);
            }
        }
        let needs_entry = self.send_relay_request(state, scheduler, relayed_ids) || lacks_entry;
        if ids.iter().any(|id| state.is_paced_claim(*id) && state.table.entries()[id].flight_count > 1) {
            state.record_hold(scheduler);
        }
        // An idle machine that answers only over Noise shows that silence by datagram need not be an overload.
        let has_stream_peer = state.table.has_fallback_answer()
            && state
                .table
                .list_answering_machines()
                .map(|endpoint| state.table.get_machine(endpoint))
                .any(|machine| !machine.is_busy && !machine.has_datagram_answer);
        let may_repeat = self.has_had_quorum || has_stream_peer || self.lacks_entries;
        let select_priority = |id: RequestId| {
            let (entry, is_direct) = (&state.table.entries()[&id], direct_ids.contains(&id));
            let (machine, is_relayable) =
                (state.table.get_machine(entry.endpoint), is_relayable(state, plan, id));
            let is_idle = machine.answered_at.is_some() && !machine.is_busy;
            let priority = match if is_relayable { self.get_stage(id) } else { Stage::Omitted } {
                _ if is_unreachable || (is_direct && state.table.prefers_stream(entry)) => Priority::Timed,
                _ if is_direct && state.is_paced_claim(id) => Priority::Normal,
                Stage::Omitted if has_quorum => Priority::Timed,
                Stage::Failed if has_quorum && !may_be_loaded => Priority::Timed,
                Stage::Pending if !is_direct => return None,
                Stage::Pending if !has_quorum || may_be_loaded => Priority::Once,
                _ if is_idle || !is_relayable || is_idle_behind_proxy(state) => Priority::Normal,
                _ if (may_repeat && is_direct) || (self.lacks_entries && !may_be_loaded) => Priority::Normal,
                Stage::Omitted if !may_repeat && suspects_overload(state) => return None,
                _ if !is_direct => Priority::Fallback,
                _ => Priority::Once,
            };
            Some((id, priority))
        };
        (ids.into_iter().filter_map(select_priority).collect(), needs_entry)
    }

    /// Returns how many of the unsent requests go directly to their peers. The entry counts as one direct peer.
    fn count_direct_requests(&mut self, state: &SyncState) -> usize {
        let (options, has_started) = (&state.options, std::mem::replace(&mut self.has_started, true));
        let is_idle = state.table.has_datagram_answer()
            && self.relays.is_empty()
            && !(state.may_be_loaded() || suspects_overload(state) || state.has_only_marked_answers());
        match (options.direct_peer_count >= options.peer_count, has_started) {
            (true, false) if !state.starts_with_hello() => usize::MAX,
            (true, false) if is_idle_behind_proxy(state) && state.list_entries().next().is_none() => {
                usize::MAX
            }
            (true, _) if is_idle => usize::MAX,
            (false, false) if is_idle => options.direct_peer_count.saturating_sub(1),
            _ => 0,
        }
    }

    /// Serves the need for the claims of `ids`. Returns whether it lacks a source.
    fn send_relay_request(
        &mut self,
        state: &mut SyncState,
        scheduler: &mut Scheduler,
        mut ids: Vec<RequestId>,
    ) -> bool {
        let (has_quorum, may_be_loaded) = (self.has_had_quorum, state.may_be_loaded());
        // A second source can still bring an omitted claim before its window closes.
        let omission_limit = if may_be_loaded { 1 } else { 2 };
        ids.retain(|id| {
            !has_quorum || self.list_relays(*id).filter(|relay| relay.is_credible).count() < omission_limit
        });
        ids.sort_by_key(|id| self.list_relays(*id).count());
        let is_new = |id: &RequestId| self.get_stage(*id) == Stage::Pending;
        if ids.iter().any(is_new) {
            ids.retain(is_new);
        }
        ids.truncate(MAXIMUM_RELAYED_PEERS);
        let Some(&first_id) = ids.first() else { return false };
        let open_relays =
            self.list_relays(first_id).filter(|relay| state.table.entries().contains_key(&relay.id));
        let (requests, sources): (Vec<_>, Vec<_>) = open_relays.map(|relay| (relay.id, relay.source)).unzip();
        let used_sources = Vec::from_iter(self.list_relays(first_id).map(|relay| relay.source));
        let is_exhausted = match has_quorum {
            true => used_sources.len() >= REQUEST_LIMIT,
            false => self.has_exhausted_relays(state, first_id),
        };
        let may_ask = !is_exhausted || (!has_quorum && self.failed_ids.contains(&first_id));
        let source = self.select_source(state, first_id).filter(|_| may_ask);
        let is_hedge = source.is_some_and(|source| !sources.contains(&source)) && !may_be_loaded;
        let service_time = if is_hedge { BATCH_INTERVAL } else { RELAY_SERVICE_TIME };
        let priority = if self.relays.is_empty() { Priority::Normal } else { Priority::Fallback };
        let need = Need { requests: &requests, candidates: source.as_slice(), priority, service_time };
        scheduler.serve_need(state, need, |state, source| {
            let peers = ids.iter().map(|id| PeerIndex(state.table.entries()[id].endpoint.peer));
            let id = state.open_relay_request(source, &peers.collect());
            self.relays.push(Relay {
                id,
                source,
                claim_ids: ids.clone(),
                has_ended: false,
                has_delivered: false,
                is_credible: false,
                is_isolated: false,
            });
            id
        });
        let timeouts = state.verifier.timeouts();
        let late_times =
            requests.iter().map(|id| scheduler.find_late_time(&state.table, timeouts, *id, service_time));
        if source.is_some() || !scheduler.is_due(timeouts, late_times.max().unwrap_or_default()) {
            return false;
        }
        let has_failed = has_quorum || is_exhausted;
        let is_unsent = |id: &RequestId| match self.get_stage(*id) {
            Stage::Pending => has_failed,
            Stage::Omitted => !suspects_overload(state),
            Stage::Failed => true,
        } && !state.table.entries()[id].is_sent();
        let needs_entry = !has_quorum
            && (may_be_loaded || !self.lacks_entries)
            && !ids.iter().any(is_unsent)
            && !state.is_claim_imminent();
        ids.retain(|id| has_failed && !self.failed_ids.contains(id));
        self.failed_ids.extend(ids);
        for source in if needs_entry { used_sources } else { sources } {
            state.entries.reject_entry(source);
        }
        needs_entry
    }

    /// Returns whether a sync without a quorum stops waiting for the relays of the claim `id`. A ticket is a reason to wait.
    fn has_exhausted_relays(&self, state: &SyncState, id: RequestId) -> bool {
        let relays = self.list_relays(id);
        let admitted_relays = relays.clone().filter(|relay| state.table.get_machine(relay.source).is_busy);
        if !state.may_be_loaded() {
            return self.lacks_entries || relays.count() >= REQUEST_LIMIT;
        }
        // Hostile idle sources would otherwise use up the requests of an honest one.
        let count =
            if state.table.has_fallback_answer() { relays.count() } else { admitted_relays.clone().count() };
        let is_over_limit = count >= REQUEST_LIMIT + 2 * usize::from(suspects_overload(state));
        let has_isolated_source = admitted_relays.clone().any(|relay| relay.is_isolated);
        !state.has_ticket()
            && (self.lacks_entries || has_isolated_source || (is_over_limit && admitted_relays.count() > 0))
    }

    /// Lets the claims that have found no source go directly, because no further machine becomes an entry.
    pub(super) fn record_lack_of_entries(&mut self, scheduler: &mut Scheduler) {
        if !std::mem::replace(&mut self.lacks_entries, true) {
            scheduler.wake_at(Duration::ZERO);
        }
    }

    /// Returns the source for the next request for the claim `id`: an entry, and then others at random. A hostile peer can always be the fastest.
    fn select_source(&self, state: &mut SyncState, id: RequestId) -> Option<Endpoint> {
        let list_relays = |source| self.list_relays(id).filter(move |relay| relay.source == source);
        // A busy machine that has not admitted the sync would only add a ticket.
        let needs_room = state.has_ticket() || (state.may_be_loaded() && !self.has_had_quorum);
        let mut sources = Vec::from_iter(state.table.machines().keys().copied().filter(|source| {
            // An overload explains a busy source's silence or omissions.
            let is_busy = state.table.get_machine(*source).is_busy;
            let is_trusted = is_busy || list_relays(*source).any(|relay| relay.has_delivered);
            let limit = if needs_room && !is_trusted { 1 } else { SOURCE_REQUEST_LIMIT };
            (if needs_room { state.has_room(*source) } else { state.is_source(*source) })
                && list_relays(*source).filter(|relay| !relay.has_delivered).count() < limit
                && list_relays(*source).all(|relay| !relay.has_ended || (is_trusted && !relay.is_credible))
        }));
        sources.shuffle(&mut state.generator);
        sources.into_iter().min_by_key(|source| {
            let machine = state.table.get_machine(*source);
            (
                // A request to a slow machine would also occupy the connection that its rounds need.
                state.get_machine(*source).is_slow,
                !state.table.has_idle_connection(*source),
                state.may_be_loaded() && !machine.is_busy,
                list_relays(*source).count() * usize::from(!state.may_be_loaded()),
                machine.greeting.is_none(),
                !state.has_data_request(*source),
            )
        })
    }
}
