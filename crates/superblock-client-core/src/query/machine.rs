//! The state machine that runs one handler.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::HeardMachine;
use superblock_wire::{Response, decode, message::MAXIMUM_SIGNED_CLAIM_BYTES};

use super::{
    entry::{EntryState, EntryStep},
    exchanges::{Answer, Exchanges, QuerySetup, SHORT_QUERY_TIMEOUT, Service},
    protocol::RoundRequests,
};
use crate::{
    requests::{Action, Allowance, ConnectionId, Input, StateMachine},
    sync::{DRAIN_TIMEOUT_COUNT, Endpoint, SyncMachine, Transport},
};

/// The subject of the queries.
pub trait QueryHandler {
    /// The time for one round of requests, reconnects included, while the link is idle.
    fn get_timeout(&self) -> Duration;
    /// The part of the call's budget that the queries use.
    fn get_allowance(&self) -> Allowance {
        Allowance::Queries
    }

    /// Returns the first choices for an entry, if a call without a sync needs one.
    fn list_entry_peers(&self) -> Option<Vec<usize>> {
        None
    }

    /// Runs after the admission by that entry, with the peers that have missed their hellos.
    fn handle_admission(&mut self, _silent_peers: &[usize]) {}

    /// Starts again with the WebSocket `entries` in place of the peers, none of which has answered. No exchange is open.
    fn replace_peers(&mut self, _entries: &[Endpoint]) {}

    /// Handles one response.
    fn handle_answer(&mut self, exchanges: &mut Exchanges, answer: Answer);

    /// Runs at the start and after each input. The queries end when it leaves no exchange pending.
    fn advance(&mut self, exchanges: &mut Exchanges);

    /// Returns whether the queries must go on although no exchange is pending. The handler has then set a timer.
    fn is_waiting(&self) -> bool {
        false
    }

    /// Replaces [`Self::advance`] after a suspension or the deadline, while the replies that wait in the sockets are read.
    fn handle_suspension(&mut self, _exchanges: &Exchanges) {}
}

/// The process did not run for so long that the sync's tip is no longer fresh.
#[derive(Debug)]
pub struct Suspended;

/// How the queries of one handler went.
#[derive(Default)]
pub struct QueryOutcome {
    /// The longest sequence of dependent round trips.
    pub round_trip_count: usize,
    /// The peers that delayed the queries, unless the device's own network may be at fault.
    pub slow_peers: BTreeSet<usize>,
    /// The machines that have answered, with the tips of their hello replies.
    pub heard_machines: Vec<HeardMachine>,
    is_over_budget: bool,
    /// The candidates that a failure of the device or its proxy has kept a request from.
    interrupted_peers: BTreeSet<usize>,
    /// The time in which the call did nothing but wait for tickets.
    pub queued_duration: Duration,
    /// Set if it has not waited for a ticket that was due too late: the time until the earliest such ticket is due.
    pub retry_after: Option<Duration>,
    /// The WebSocket entries that have replaced the peers. The slow ones are left out if another was timely.
    pub entries: Vec<Endpoint>,
}

impl QueryOutcome {
    /// Returns whether the budget, or a failure of the device or its proxy, kept a request from a peer. A listed entry
    /// can cause such a failure, and no result depends on its answer, so a candidate that `is_listed_entry` does not count.
    pub(super) fn has_unasked_peer(&self, is_listed_entry: impl Fn(usize) -> bool) -> bool {
        self.is_over_budget || self.interrupted_peers.iter().any(|peer| !is_listed_entry(*peer))
    }
}

/// Runs a [`QueryHandler`].
pub struct QueryMachine<'a> {
    exchanges: Exchanges,
    handler: &'a mut (dyn QueryHandler + Send + Sync),
    sync: Option<&'a mut SyncMachine>,
    /// The timeouts since a suspension, the deadline or the end of the budget was noticed.
    drain_timeout_count: u8,
    /// Set while the call needs an admission, or its queries can still fall back to a WebSocket.
    entry_step: Option<EntryStep>,
    /// The driver's time until which the call waits, and the sum of its waits so far.
    due_time: Option<Duration>,
    queued_duration: Duration,
    on_wait: &'a (dyn Fn(Duration) + Sync),
}

impl<'a> QueryMachine<'a> {
    /// Starts the queries of `handler`. The finished `sync` of the same candidates gets every claim that arrives, and the
    /// machines of each name that resolves.
    ///
    /// `on_wait` gets the length of each wait for admission, at its start.
    pub fn new(
        setup: QuerySetup,
        handler: &'a mut (dyn QueryHandler + Send + Sync),
        mut sync: Option<&'a mut SyncMachine>,
        on_wait: &'a (dyn Fn(Duration) + Sync),
    ) -> Self {
        // Without datagrams a hello costs as much as the handler's own connections, which carry one too.
        let needs_hello = setup.transport == Transport::Datagrams || !setup.websocket_entries.is_empty();
        let entry_peers = handler.list_entry_peers().filter(|_| sync.is_none() && needs_hello);
        let minimum_timeout = match &sync {
            _ if setup.transport == Transport::Proxy => SHORT_QUERY_TIMEOUT,
            Some(sync) => sync.get_retransmission_timeout(),
            None => Duration::ZERO,
        };
        let claim_nonce = sync.as_mut().and_then(|sync| sync.create_query_nonce());
        let mut exchanges = Exchanges::new(setup, handler.get_allowance(), claim_nonce, minimum_timeout);
        exchanges.set_timeout(handler.get_timeout());
        let QuerySetup { entries, websocket_entries, .. } = &exchanges.setup;
        if !entries.is_empty() {
            handler.replace_peers(entries);
        }
        let has_fallback = entries.is_empty() && !websocket_entries.is_empty();
        let mut machine = Self {
            entry_step: (entry_peers.is_some() || has_fallback)
                .then(|| EntryStep::new(&mut exchanges, entry_peers)),
            exchanges,
            handler,
            sync,
            drain_timeout_count: 0,
            due_time: None,
            queued_duration: Duration::ZERO,
            on_wait,
        };
        machine.advance();
        machine
    }

    fn is_interrupted(&self) -> bool {
        let clock = self.exchanges.get_clock();
        clock.is_suspended()
            || clock.elapsed() >= self.exchanges.setup.deadline
            || self.exchanges.requests.table.is_over_budget()
    }

    fn is_draining(&self) -> bool {
        self.is_interrupted() && self.drain_timeout_count < DRAIN_TIMEOUT_COUNT
    }

    fn advance(&mut self) {
        if self.is_draining() {
            return self.handler.handle_suspension(&self.exchanges);
        } else if self.is_interrupted() {
            return self.exchanges.close_all();
        }
        let (mut due_time, now) = (None, self.exchanges.get_clock().elapsed());
        if let Some(step) = self.entry_step.as_mut().filter(|step| step.needs_admission()) {
            match step.seek_admission(&mut self.exchanges) {
                EntryState::Admitted(silent_peers) => {
                    self.handler.handle_admission(&silent_peers);
                    let entries = step.finish_admission(&mut self.exchanges);
                    self.replace_peers(entries);
                }
                EntryState::Pending(time) => due_time = time,
                EntryState::Overloaded(time) => {
                    return (self.entry_step, self.exchanges.refused_due_time) = (None, Some(time));
                }
            }
        }
        if self.entry_step.as_ref().is_none_or(|step| !step.needs_admission()) {
            self.exchanges.close_late_entries();
            self.handler.advance(&mut self.exchanges);
            let entries = self.entry_step.as_mut().map(|step| step.seek_fallback(&mut self.exchanges));
            if self.replace_peers(entries.unwrap_or_default()) {
                self.handler.advance(&mut self.exchanges);
            }
            due_time = self.exchanges.find_common_due_time();
        }
        self.exchanges.send_requests();
        if let Some(due_time) = due_time.filter(|_| self.due_time != due_time) {
            (self.on_wait)(due_time - now);
        }
        self.due_time = due_time;
    }

    /// Gives the queries to `entries`. Returns false if there are none.
    fn replace_peers(&mut self, entries: Vec<Endpoint>) -> bool {
        if entries.is_empty() {
            return false;
        }
        self.handler.replace_peers(&entries);
        self.exchanges.replace_peers(entries);
        self.entry_step = None;
        true
    }

    /// Returns none if few peers were timely, because the device's own network or an overload may then be at fault.
    fn list_slow_peers(&self) -> BTreeSet<usize> {
        let [timely_count, deferred_count, slow_count] = [Service::Timely, Service::Deferred, Service::Slow]
            .map(|service| self.exchanges.count_peers(service));
        let is_slow = |service: Service| match service {
            Service::Timely => false,
            Service::Deferred => 2 * deferred_count < timely_count,
            Service::Slow => timely_count > 0 && slow_count <= timely_count + 1,
        };
        self.exchanges
            .services
            .iter()
            .filter(|(_, service)| is_slow(**service))
            .map(|(peer, _)| *peer)
            .collect()
    }

    fn list_heard_machines(&self) -> Vec<HeardMachine> {
        let machines = self.exchanges.requests.table.machines().iter();
        Vec::from_iter(machines.filter(|(_, machine)| machine.answered_at.is_some()).map(
            |(endpoint, machine)| HeardMachine {
                key: self.exchanges.setup.candidates[endpoint.peer].key,
                tip: machine.stated_tip,
            },
        ))
    }

    fn add_evidence(&mut self, input: &Input<'_>) {
        let Some(sync) = &mut self.sync else { return };
        if let Input::Message(ConnectionId { endpoint, .. }, message) = input
            && message.len() <= MAXIMUM_SIGNED_CLAIM_BYTES
            && let Ok(response) = decode::<Response>(message)
        {
            sync.add_query_response(*endpoint, &response);
        }
        sync.add_late_input(input);
    }
}

impl StateMachine for QueryMachine<'_> {
    type Outcome = Result<QueryOutcome, Suspended>;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.add_evidence(&input);
        if let (Some(step), Input::ReplicaCount { peer, count }) = (&mut self.entry_step, &input) {
            step.search.add_replicas(*peer, *count);
        }
        let wait_end = self.due_time.unwrap_or_default().min(now);
        self.queued_duration += wait_end.saturating_sub(self.exchanges.get_clock().elapsed());
        self.drain_timeout_count += u8::from(self.is_draining() && input == Input::Timeout);
        if let Some(answer) = self.exchanges.handle_input(now, &input) {
            self.handler.handle_answer(&mut self.exchanges, answer);
        }
        self.advance();
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.exchanges.requests.table.poll_action()
    }

    fn poll_timeout(&self) -> Duration {
        let clock = self.exchanges.get_clock();
        match self.is_draining() || !self.exchanges.requests.protocol.draining_requests.is_empty() {
            true => clock.elapsed(),
            false => clock.wake_time().min(self.exchanges.setup.deadline),
        }
    }

    fn poll_outcome(&mut self) -> Option<Self::Outcome> {
        let (RoundRequests { table, protocol }, clock) =
            (&self.exchanges.requests, self.exchanges.get_clock());
        let is_running =
            self.entry_step.as_ref().is_some_and(|step| step.needs_admission() || step.awaits_websocket)
                || self.handler.is_waiting()
                || self.exchanges.has_pending_peer();
        if self.is_draining() || (is_running && !self.is_interrupted()) {
            return None;
        } else if clock.is_suspended() {
            return Some(Err(Suspended));
        }
        protocol.draining_requests.is_empty().then(|| {
            Ok(QueryOutcome {
                round_trip_count: table.round_trip_count(),
                slow_peers: self.list_slow_peers(),
                heard_machines: self.list_heard_machines(),
                is_over_budget: table.is_over_budget(),
                interrupted_peers: self.exchanges.interrupted_peers.clone(),
                queued_duration: self.queued_duration,
                retry_after: self.exchanges.refused_due_time.map(|time| time.saturating_sub(clock.elapsed())),
                entries: self.exchanges.list_timely_entries(),
            })
        })
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        let RoundRequests { table, protocol } = &self.exchanges.requests;
        table.get_read_limit(protocol, connection)
    }
}
