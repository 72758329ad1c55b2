//! The search for an entry beside a handler.
//!
//! A call without a sync first needs an admission. Under an overload, one hello is far cheaper for the nodes than a wait on
//! each of the call's connections. Queries that no peer answers then fall back to the WebSocket entries, whatever has
//! answered before: a firewall can pass datagrams and no connection.

use std::time::Duration;

use super::{
    exchanges::{Exchanges, QUERY_TIMEOUT},
    protocol::RoundRequests,
};
use crate::{
    entries::{
        Admission, EntrySearch, Fallback, WEBSOCKET_MACHINE_LIMIT, compute_fallback_delay,
        list_connecting_machines,
    },
    requests::BUSY_DELAY,
    sync::{CandidateList, Endpoint, Transport, WebSocketUse},
};

/// The time that the peers get for their hellos if a WebSocket is preferred. A near entry would otherwise replace them for good,
/// and it can drop a transaction.
const PEER_HELLO_DURATION: Duration = Duration::from_millis(500);

/// What the call may do. Times are the driver's.
pub(super) enum EntryState {
    /// The handler may start. The given peers have missed their hellos.
    Admitted(Vec<usize>),
    /// With the due time of the earliest ticket, if there is one.
    Pending(Option<Duration>),
    Overloaded(Duration),
}

pub(super) struct EntryStep {
    pub(super) search: EntrySearch,
    /// The first choices for an entry, until the admission.
    order: Option<Vec<usize>>,
    /// Whether a due ticket has been presented on a connection. A node books a call only then, and can defer it again.
    has_presented_ticket: bool,
    /// The link time of the handler's first connect.
    connect_time: Option<Duration>,
    /// Whether a hello by WebSocket may still give the handler a machine that answers.
    pub(super) awaits_websocket: bool,
}

impl EntryStep {
    /// With an `order`, the call needs an admission. The handler contacts the peers in the same order, so that it can use
    /// the entry's connection.
    pub(super) fn new(exchanges: &mut Exchanges, order: Option<Vec<usize>>) -> Self {
        let (setup, generator) = (&exchanges.setup, &mut exchanges.generator);
        let peers = setup.candidates.iter().take(if order.is_some() { usize::MAX } else { 0 }).enumerate();
        let peers = peers.filter(|(index, _)| !setup.websocket_entries.contains(index));
        let list = CandidateList::from(Vec::from_iter(peers.map(|(_, candidate)| *candidate)));
        // Without the further hellos, two dead peers would leave a send to an entry, which can drop it.
        let fallback =
            Fallback::new(&exchanges.requests.table, setup.websocket_use, WEBSOCKET_MACHINE_LIMIT, generator);
        let mut search = EntrySearch::new(&list, setup.transport == Transport::Datagrams, None, generator)
            .with_fallback(fallback, generator);
        search.order.prefer_nodes(order.as_deref().unwrap_or_default());
        Self { search, order, has_presented_ticket: false, connect_time: None, awaits_websocket: false }
    }

    pub(super) fn needs_admission(&self) -> bool {
        self.order.is_some()
    }

    /// Ends the admission. Returns the machines that replace the peers, if the call has reached only WebSocket entries.
    pub(super) fn finish_admission(&mut self, exchanges: &mut Exchanges) -> Vec<Endpoint> {
        self.order = None;
        self.search.cancel_fallback(&mut exchanges.requests);
        let table = &exchanges.requests.table;
        if self.search.reaches_only_websockets(table) {
            self.search.list_query_entries(table)
        } else {
            Vec::new()
        }
    }

    /// Sends the hellos by WebSocket that the silence of the handler's connections calls for. Returns the machines that
    /// replace the peers, once one of them has answered.
    pub(super) fn seek_fallback(&mut self, exchanges: &mut Exchanges) -> Vec<Endpoint> {
        let RoundRequests { table, protocol } = &mut exchanges.requests;
        // A later connection has answered a hello, so an outage has ended. New connects need not wait for the kernel's backoff.
        if !exchanges.has_reply && list_connecting_machines(table).any(|own| table.has_idle_connection(own)) {
            exchanges.has_reply = true;
            for id in Vec::from_iter(table.entries().keys().copied()) {
                table.abandon_connect(&mut protocol.timeouts, id);
            }
        }
        let (table, now) = (&exchanges.requests.table, exchanges.get_time());
        let attempt_times = table.entries().values().filter_map(|entry| entry.first_attempt_at);
        self.connect_time = self.connect_time.or(attempt_times.min());
        self.awaits_websocket = false;
        let Some(connect_time) = self.connect_time.filter(|_| !exchanges.has_reply) else {
            self.search.cancel_fallback(&mut exchanges.requests);
            return Vec::new();
        };
        // A connection takes two round trips.
        let delay = compute_fallback_delay(&exchanges.scheduler).max(2 * table.get_retransmission_timeout())
            + BUSY_DELAY * u32::from(exchanges.has_busy_node());
        let timeouts = &exchanges.requests.protocol.timeouts;
        if exchanges.has_pending_peer() && !exchanges.scheduler.is_due(timeouts, connect_time + delay) {
            return Vec::new();
        }
        if self.search.check_websockets(table).1 {
            self.search.cancel_fallback(&mut exchanges.requests);
            return self.search.list_query_entries(&exchanges.requests.table);
        }
        self.search.send_websocket_hello(&mut exchanges.requests, &mut exchanges.scheduler, now);
        self.awaits_websocket = self.search.check_websockets(&exchanges.requests.table).0
            && !exchanges
                .scheduler
                .is_due(&exchanges.requests.protocol.timeouts, connect_time + delay + QUERY_TIMEOUT / 2);
        Vec::new()
    }

    pub(super) fn seek_admission(&mut self, exchanges: &mut Exchanges) -> EntryState {
        if exchanges.has_pending_peer() {
            return EntryState::Pending(None);
        }
        let (now, deadline) = (exchanges.get_clock().elapsed(), exchanges.setup.deadline);
        let admission = self.search.seek_entry(&mut exchanges.requests, &mut exchanges.scheduler, deadline);
        let RoundRequests { table, protocol } = &exchanges.requests;
        let due_time = self.search.find_ticket(table, &protocol.timeouts).map(|(due_time, _)| due_time);
        let has_presented_ticket = std::mem::take(&mut self.has_presented_ticket);
        let awaits_peers =
            exchanges.setup.websocket_use == WebSocketUse::Preferred && !table.has_direct_answer();
        match admission {
            Admission::Admitted(_)
                if awaits_peers && !exchanges.scheduler.is_due(&protocol.timeouts, PEER_HELLO_DURATION) =>
            {
                EntryState::Pending(None)
            }
            Admission::Admitted(entry)
                if table.get_machine(entry).queued_at.is_some() && !has_presented_ticket =>
            {
                self.has_presented_ticket = true;
                exchanges.send_hello(entry, false);
                EntryState::Pending(None)
            }
            Admission::Admitted(entry) => {
                let has_missed_hello = |peer: &usize| {
                    table.has_datagram_answer()
                        && table
                            .machines()
                            .iter()
                            .all(|(other, machine)| other.peer != *peer || machine.greeting.is_none())
                };
                let order = self.order.as_deref().unwrap_or_default();
                let earlier_count = order.iter().position(|peer| *peer == entry.peer).unwrap_or(0);
                EntryState::Admitted(
                    order[..earlier_count].iter().copied().take_while(has_missed_hello).collect(),
                )
            }
            Admission::Overloaded { due_time } => EntryState::Overloaded(due_time),
            // Silence can be an overload, to which connects would add. But only they tell why the device has no network.
            Admission::Pending
                if self.search.is_offline(table) || (due_time.is_none() && 4 * now >= deadline) =>
            {
                self.search.cancel_hellos(&mut exchanges.requests);
                EntryState::Admitted(Vec::new())
            }
            Admission::Pending | Admission::Queued { .. } => EntryState::Pending(due_time),
            Admission::Exhausted => EntryState::Admitted(Vec::new()),
        }
    }
}
