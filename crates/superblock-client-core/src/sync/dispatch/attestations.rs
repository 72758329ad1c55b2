//! Which entries are asked for attestations. No timeout of these requests counts against anyone, and the verifier validates
//! each attestation.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{Endpoint, PeerIndex, RequestId};
use superblock_wire::{
    MAXIMUM_MONITOR_COUNT, RelayedAttestations, Request, Response, UpdateTail, datagram::Nonce, decode,
};

use super::{prefetch::build_tail_request, state::SyncState};
use crate::{
    requests::{Carrier, Part, PlainRequest},
    scheduler::{Need, Priority, Scheduler},
};

/// The machines of the first hedges. Once all have had their time, a missing attestation no longer delays the draw.
const FIRST_HEDGE_SIZES: [usize; 3] = [1, 3, 4];
/// Each later hedge has two, and follows a delay that doubles up to this many times.
const MAXIMUM_BACKOFF_EXPONENT: usize = 4;
/// The entries that are asked for a newer list.
const LIST_SOURCE_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(super) struct AttestationFetch {
    monitor_count: usize,
    requests: Vec<(RequestId, Nonce)>,
    asked_machines: BTreeSet<Endpoint>,
    hedge_count: usize,
    has_reply: bool,
    /// The request that lets its machine add the tail of an update, and that tail.
    tail_request: Option<(RequestId, Endpoint)>,
    tail: Option<UpdateTail>,
    /// Whether any reply has had an attestation of the monitor with this index, valid or not.
    is_included: [bool; MAXIMUM_MONITOR_COUNT],
    /// The hello replies and tickets before the last hedge.
    status_count: usize,
    /// The link times of the first request and of the earliest next hedge.
    started_at: Option<Duration>,
    backoff_end: Duration,
}

/// Returns the time that a request gets beyond its retransmission timeout: 200 ms by default, and more behind a proxy.
fn get_service_time(state: &SyncState) -> Duration {
    (state.evidence().policy().claim_timeout / 20).clamp(Duration::from_millis(1), Duration::from_secs(60))
}

impl SyncState {
    pub(super) fn is_marked(&self, endpoint: Endpoint) -> bool {
        endpoint.peer < self.evidence().peers().len() && self.evidence().is_marked(PeerIndex(endpoint.peer))
    }

    /// Returns whether the monitors mark every machine that has answered, and less than half of the draw. The answers then show
    /// nothing about the load of most drawn peers.
    pub(super) fn has_only_marked_answers(&self) -> bool {
        let evidence = self.evidence();
        let marked_count = evidence.list_drawn_peers().filter(|(peer, _)| evidence.is_marked(*peer)).count();
        2 * marked_count < evidence.list_drawn_peers().count()
            && self.table.list_answering_machines().all(|endpoint| self.is_marked(endpoint))
    }

    /// Leaves the marked peers out of the draw, and makes them the last choice as entries.
    pub(super) fn apply_marks(&mut self) {
        self.verifier.exclude_marked_peers();
        let marked_peers =
            (0..self.evidence().peers().len()).map(PeerIndex).filter(|peer| self.evidence().is_marked(*peer));
        for endpoint in Vec::from_iter(marked_peers.flat_map(|peer| self.list_machines(peer))) {
            self.marked_entries.extend((!self.entries.is_rejected(endpoint)).then_some(endpoint));
            self.entries.reject_entry(endpoint);
        }
        let further_count = self.evidence().policy().peer_count - self.options.peer_count;
        if self.options.direct_peer_count >= self.options.peer_count {
            self.options.direct_peer_count = self.options.direct_peer_count.saturating_add(further_count);
        }
        self.options.peer_count += further_count;
    }

    /// Returns the machines to ask for a newer list: an entry, and further ones.
    pub(super) fn select_list_sources(&self) -> Vec<Endpoint> {
        let entry = self.list_entries().find(|entry| !self.is_marked(*entry));
        let is_further = |endpoint: Endpoint| {
            !self.is_marked(endpoint) && entry.is_none_or(|entry| entry.peer != endpoint.peer)
        };
        let sources = entry.into_iter().chain(self.entries.list_candidates(LIST_SOURCE_COUNT, is_further));
        sources.take(LIST_SOURCE_COUNT).collect()
    }
}

impl AttestationFetch {
    pub(super) fn new(monitor_count: usize) -> Self {
        Self { monitor_count: monitor_count.min(MAXIMUM_MONITOR_COUNT), ..Self::default() }
    }

    /// Passes the answers to the verifier. Returns whether there was one.
    pub(super) fn add_replies(&mut self, state: &mut SyncState) -> bool {
        let mut has_reply = false;
        for (id, endpoint, nonce) in state.table.take_attachments() {
            self.asked_machines.insert(endpoint);
            self.requests.push((id, nonce));
            self.hedge_count = self.hedge_count.max(1);
        }
        for (id, nonce) in self
            .requests
            .extract_if(.., |(id, _)| !state.table.entries().contains_key(id))
            .collect::<Vec<_>>()
        {
            let reply = match state.table.take_plain_reply(id) {
                Some((Carrier::Datagram, body)) => RelayedAttestations::decode_with_tail(&body),
                Some((Carrier::Stream, message)) => match decode(&message) {
                    Ok(Response::Attestations(relayed)) => Some((relayed, None)),
                    _ => None,
                },
                None => None,
            };
            let Some((relayed, tail)) = reply else { continue };
            if self.tail_request.is_some_and(|(own, _)| own == id) {
                self.tail = tail;
            }
            state.verifier.add_attestations(nonce, &relayed);
            for (index, _) in relayed.list_attestations().filter(|(index, _)| *index < MAXIMUM_MONITOR_COUNT)
            {
                self.is_included[index] = true;
            }
            has_reply = true;
        }
        self.has_reply |= has_reply;
        has_reply
    }

    /// Returns whether the draw is due. A draw without the marks can cost the whole sync, so until `latest_time` it waits for
    /// the first hedges, and for one reply.
    pub(super) fn has_finished(
        &mut self,
        state: &SyncState,
        scheduler: &mut Scheduler,
        latest_time: Duration,
    ) -> bool {
        let (evidence, timeouts) = (state.evidence(), state.verifier.timeouts());
        let duration =
            (evidence.policy().claim_timeout / 2).max(4 * timeouts.round_trip().unwrap_or_default());
        let limit = self.started_at.get_or_insert(state.now()).saturating_add(duration);
        let late_times =
            self.requests.iter().map(|(id, _)| match self.find_monitor_request_time(state, *id) {
                Some(time) => time + state.verifier.get_advisory_timeout(),
                None => scheduler.find_late_time(&state.table, timeouts, *id, get_service_time(state)),
            });
        let late_time = late_times.max().unwrap_or_default();
        let has_silent_monitor =
            self.requests.iter().any(|(id, _)| self.find_monitor_request_time(state, *id).is_some());
        let end_time =
            match has_silent_monitor || (self.has_reply && self.hedge_count >= FIRST_HEDGE_SIZES.len()) {
                true if evidence.is_attested() || self.requests.is_empty() => late_time,
                true => late_time.max(limit),
                false => Duration::MAX,
            };
        !evidence.lacks_attestations() || scheduler.is_due(timeouts, end_time.min(limit.max(latest_time)))
    }

    pub(super) fn take_tail(&mut self) -> Option<(Endpoint, UpdateTail)> {
        Some((self.tail_request?.1, self.tail.take()?))
    }

    fn is_monitor(&self, state: &SyncState, endpoint: Endpoint) -> bool {
        endpoint
            .peer
            .checked_sub(state.evidence().peers().len())
            .is_some_and(|index| index < self.monitor_count)
    }

    /// Returns the time at which `id` was first sent, if it is to a monitor that has not answered.
    fn find_monitor_request_time(&self, state: &SyncState, id: RequestId) -> Option<Duration> {
        let entry = state.table.entries().get(&id).filter(|entry| self.is_monitor(state, entry.endpoint))?;
        entry.first_sent_at.filter(|_| state.table.get_machine(entry.endpoint).answered_at.is_none())
    }

    /// Stops using the entries that have ignored their requests, unless the sync needs their admission.
    pub(super) fn reject_silent_entries(&self, state: &mut SyncState) {
        for (id, _) in self
            .requests
            .iter()
            .filter(|(id, _)| !state.is_loaded() && !state.is_in_flight(*id))
            .collect::<Vec<_>>()
        {
            state.entries.reject_entry(state.table.entries()[id].endpoint);
        }
    }

    /// Sends what is due. Returns false if the sync needs an entry first.
    pub(super) fn send_requests(&mut self, state: &mut SyncState, scheduler: &mut Scheduler) -> bool {
        let expiry_time =
            state.now().saturating_sub(state.evidence().policy().claim_timeout.saturating_mul(3));
        for (id, _) in self.requests.clone() {
            let entry = state.table.entries().get(&id);
            let is_waiting = state.table.get_due_time(state.verifier.timeouts(), id).is_some();
            if entry
                .is_some_and(|entry| entry.has_failed() || (entry.pending_since < expiry_time && !is_waiting))
            {
                state.table.cancel(&mut state.verifier, id);
            } else if let Some(time) = self.find_monitor_request_time(state, id)
                && entry.is_some_and(|entry| entry.flight_count == 1)
                && scheduler
                    .is_due(state.verifier.timeouts(), time + state.verifier.get_advisory_timeout() / 2)
            {
                // Its deadline has no room for a retransmission timeout.
                state.table.send(&mut state.verifier, id, Carrier::Datagram);
            }
        }
        self.add_replies(state);
        let has_entry = state.list_entries().next().is_some() || (state.has_answer() && !state.is_queued());
        let is_due = has_entry && scheduler.is_due(state.verifier.timeouts(), self.backoff_end);
        let candidates = if is_due { self.select_machines(state) } else { Vec::new() };
        let ids = Vec::from_iter(self.requests.iter().map(|(id, _)| *id));
        let priority = if self.hedge_count == 0 { Priority::Normal } else { Priority::Fallback };
        let need =
            Need { requests: &ids, candidates: &candidates, priority, service_time: get_service_time(state) };
        scheduler.serve_need(state, need, |state, endpoint| self.open_request(state, endpoint));
        for (id, _) in &self.requests[ids.len()..] {
            if let Some(time) = self.find_monitor_request_time(state, *id) {
                scheduler.wake_at(time + state.verifier.get_advisory_timeout() / 2);
            }
        }
        if self.requests.len() > ids.len() {
            (self.hedge_count, self.status_count) = (self.hedge_count + 1, state.table.status_count());
            if let Some(exponent) =
                self.hedge_count.checked_sub(FIRST_HEDGE_SIZES.len()).filter(|_| self.has_reply)
            {
                self.backoff_end =
                    state.now() + 2 * need.service_time * (1 << exponent.min(MAXIMUM_BACKOFF_EXPONENT));
            }
        }
        has_entry
    }

    /// Returns the monitors that the entry has omitted, while only a mark delays the draw. Their own
    /// silence shows that no relay is to blame, which otherwise takes all the first hedges of every sync.
    fn list_omitted_monitors(&self, state: &SyncState) -> Vec<Endpoint> {
        let evidence = state.evidence();
        let is_due = evidence.is_attested()
            && evidence.list_drawn_peers().next().is_none()
            && self.hedge_count == 1
            && state.has_datagram_answer()
            && !state.is_loaded();
        let indexes = (0..self.monitor_count).filter(|index| is_due && !self.is_included[*index]);
        indexes.map(|index| Endpoint { peer: evidence.peers().len() + index, replica: 0 }).collect()
    }

    /// Returns an entry that has not been asked, or else the next unmarked machines.
    fn select_machines(&self, state: &SyncState) -> Vec<Endpoint> {
        let is_new = |entry: &Endpoint| {
            self.hedge_count == 0
                || (state.table.is_websocket(*entry) && !self.asked_machines.contains(entry))
        };
        if let Some(entry) = state.list_entries().find(is_new) {
            return vec![entry];
        }
        // Silence of all machines may be due to the link.
        let is_silent = self.hedge_count > 1 && state.table.status_count() == self.status_count;
        let count = if state.is_loaded() || is_silent {
            1
        } else {
            FIRST_HEDGE_SIZES.get(self.hedge_count).copied().unwrap_or(2)
        };
        let is_idle =
            |endpoint| self.requests.iter().all(|(id, _)| state.table.entries()[id].endpoint != endpoint);
        let is_eligible = |endpoint| is_idle(endpoint) && !state.is_marked(endpoint);
        // Each further machine of a loaded network would only add a ticket.
        let entry = state.list_entries().find(|entry| !state.is_marked(*entry));
        let is_early = entry.is_some() && self.hedge_count < FIRST_HEDGE_SIZES.len();
        if state.is_loaded() && state.table.has_had_ticket() && (state.has_ticket() || is_early) {
            return Vec::from_iter(entry);
        }
        let machines = state.entries.list_candidates(count, |endpoint| {
            is_eligible(endpoint) && !self.asked_machines.contains(&endpoint)
        });
        let mut monitors = self.list_omitted_monitors(state);
        if !monitors.is_empty() {
            // The client may have no route to them. Listed entries exist to spare the peers.
            let is_listed = |endpoint: Endpoint| state.entries.order.is_listed_entry(endpoint);
            let relays = machines.into_iter().filter(|own| is_listed(*own) || !entry.is_some_and(is_listed));
            monitors.extend(relays.take(count - 1));
            return monitors;
        }
        match machines.is_empty() {
            _ if state.reaches_only_websockets() => {
                state.list_entries().filter(|own| is_idle(*own)).collect()
            }
            true => state.entries.list_candidates(count, is_eligible),
            false => machines,
        }
    }

    fn open_request(&mut self, state: &mut SyncState, endpoint: Endpoint) -> RequestId {
        state.entries.order.record_choice(endpoint);
        if self.is_monitor(state, endpoint) {
            state.entries.reject_entry(endpoint);
        }
        self.asked_machines.insert(endpoint);
        let request = state.verifier.create_attestation_request();
        if self.tail_request.is_some() && !self.has_reply {
            state.table.record_large_chunk_loss();
        }
        let tail = build_tail_request(state, endpoint).filter(|_| self.tail_request.is_none());
        let (nonce, part) = (request.nonce, Some((Default::default(), Part::Attest(request.clone(), tail))));
        let (request, uses_datagrams) = (
            PlainRequest::Data { message: Some(Request::Attest(request)), part },
            state.evidence().policy().uses_datagrams,
        );
        let id = state.table.insert_plain(state.verifier.timeouts_mut(), endpoint, request, uses_datagrams);
        self.requests.push((id, nonce));
        self.tail_request = self.tail_request.or(tail.map(|_| (id, endpoint)));
        id
    }
}
