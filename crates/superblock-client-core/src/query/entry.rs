//! The admission of a call that has no sync. Under an overload, one hello is far cheaper for the nodes than a wait on
//! each of the call's connections.

use std::time::Duration;

use super::{exchanges::Exchanges, protocol::RoundRequests};
use crate::{
    entries::{Admission, EntrySearch},
    sync::{CandidateList, Endpoint, Transport, WebSocketUse},
    websocket_search::WebSocketSearch,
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
    search: EntrySearch,
    websockets: WebSocketSearch,
    order: Vec<usize>,
    /// Whether a due ticket has been presented on a connection. A node books a call only then, and can defer it again.
    has_presented_ticket: bool,
}

impl EntryStep {
    /// The handler contacts the peers in the same `order`, so that it can use the entry's connection.
    pub(super) fn new(exchanges: &mut Exchanges, order: Vec<usize>) -> Self {
        let (setup, generator) = (&exchanges.setup, &mut exchanges.generator);
        let websockets = WebSocketSearch::new(&exchanges.requests.table, setup.websocket_use, generator)
            .with_peer_hellos();
        let mut peers = setup.candidates.clone();
        peers.drain(setup.websocket_entries.clone());
        let (list, uses_datagrams) = (CandidateList::from(peers), setup.transport == Transport::Datagrams);
        let mut search =
            EntrySearch::new(websockets.select_direct_list(&list), uses_datagrams, None, generator);
        search.order.prefer_nodes(&order);
        Self { search, websockets, order, has_presented_ticket: false }
    }

    pub(super) fn add_replicas(&mut self, peer: usize, replica_count: usize) {
        self.search.order.add_replicas(peer, replica_count);
        self.websockets.add_replicas(peer, replica_count);
    }

    /// Returns the machines that replace the peers, if the call has reached only WebSocket entries.
    pub(super) fn finish(mut self, exchanges: &mut Exchanges) -> Vec<Endpoint> {
        self.websockets.cancel_hellos(&mut exchanges.requests);
        self.websockets.list_query_entries(&exchanges.requests.table, &self.search)
    }

    pub(super) fn advance(&mut self, exchanges: &mut Exchanges) -> EntryState {
        if exchanges.has_pending_peer() {
            return EntryState::Pending(None);
        }
        let (now, deadline) = (exchanges.get_clock().elapsed(), exchanges.setup.deadline);
        let admission = self.websockets.seek_entry(
            &mut self.search,
            &mut exchanges.requests,
            &mut exchanges.scheduler,
            deadline,
        );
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
                let earlier_count = self.order.iter().position(|peer| *peer == entry.peer).unwrap_or(0);
                EntryState::Admitted(
                    self.order[..earlier_count].iter().copied().take_while(has_missed_hello).collect(),
                )
            }
            Admission::Overloaded { due_time } => EntryState::Overloaded(due_time),
            // Silence can be an overload, to which connects would add. But only they tell why the device has no network.
            Admission::Pending
                if (self.search.is_offline(table) && !self.websockets.may_succeed())
                    || (due_time.is_none() && 4 * now >= deadline) =>
            {
                self.search.cancel_hellos(&mut exchanges.requests);
                EntryState::Admitted(Vec::new())
            }
            Admission::Pending | Admission::Queued { .. } => EntryState::Pending(due_time),
            Admission::Exhausted => EntryState::Admitted(Vec::new()),
        }
    }
}
