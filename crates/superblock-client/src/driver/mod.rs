//! Runs a [`SyncMachine`] over real connections.
//!
//! A [`Session`] spawns no task and touches no file, so thousands can run concurrently. Dropping it
//! closes its connections.

mod connection;
mod dial;
mod query;
mod reply;
mod stall;

use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::pin,
    task::{Context, Poll},
    time::Duration,
};

pub use dial::dial_tcp;
pub(crate) use query::QueryCounts;
pub use reply::Reply;
use superblock_chain::Consensus;
use superblock_wire::{PeerAddress, transport::TransportError};

use self::{
    connection::{Connector, PeerConnection, TransportResult},
    stall::StallFilter,
};
use crate::{
    Environment,
    decision::{Action, ConnectionId, PeerOutcome, StoredChain, SyncMachine, SyncOptions, SyncOutcome},
};

/// The runtime's timers stop while a phone is suspended, so the clock is read at least this often.
pub(crate) const CLOCK_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The connections of one sync, and of the queries that follow it.
pub struct Session<'a> {
    consensus: &'a Consensus,
    candidates: &'a [PeerAddress],
    connector: Connector,
    connections: Vec<PeerConnection>,
    closed_byte_count: u64,
}

/// What the connections delivered in one wait.
struct Input {
    byte_count: usize,
    message: Option<(ConnectionId, TransportResult<Vec<u8>>)>,
}

/// Adds each silent peer's last transport error, which the state machine does not see, to its cause.
fn append_errors(outcome: &mut SyncOutcome, last_errors: &BTreeMap<usize, TransportError>) {
    for report in outcome.peers.iter_mut().filter(|report| report.outcome == PeerOutcome::Silent) {
        if let Some((cause, error)) = report.cause.as_mut().zip(last_errors.get(&report.peer)) {
            *cause = format!("{cause}; last error: {error}");
        }
    }
}

impl<'a> Session<'a> {
    /// Prepares a sync that contacts `candidates` in order. The caller has shuffled them.
    pub fn new(consensus: &'a Consensus, candidates: &'a [PeerAddress], environment: Environment) -> Self {
        let connector = Connector { environment, genesis_hash: consensus.genesis().hash };
        Self { consensus, candidates, connector, connections: Vec::new(), closed_byte_count: 0 }
    }

    /// Runs one sync and calls `on_reply` with each authenticated message, before it is verified.
    /// The connections that owe no response stay open until the session is dropped.
    pub async fn run_sync(
        &mut self,
        options: SyncOptions,
        stored: Option<StoredChain>,
        mut on_reply: impl FnMut(Reply<'_>),
    ) -> SyncOutcome {
        self.close_connections(|_| true);
        let clock = self.connector.environment.clock.clone();
        let start = clock.get_elapsed_time();
        let mut stall_filter = StallFilter::new(options.deadline);
        let (consensus, candidate_count) = (self.consensus.clone(), self.candidates.len());
        let mut machine = SyncMachine::new(
            consensus,
            options,
            candidate_count,
            stored,
            clock.get_unix_time(),
            rand::random(),
        );
        let (mut now, mut last_errors) = (Duration::ZERO, BTreeMap::new());
        loop {
            while let Some(action) = machine.poll_action() {
                self.perform_action(action, &machine);
            }
            if let Some(mut outcome) = machine.poll_outcome() {
                append_errors(&mut outcome, &last_errors);
                self.close_connections(|id| machine.get_read_limit(id) > 0);
                return outcome;
            }
            let wait = machine.poll_timeout().saturating_sub(now).min(CLOCK_POLL_INTERVAL);
            let input = self.wait_for_input(wait, |id| machine.get_read_limit(id)).await;
            now = stall_filter.convert_time(clock.get_elapsed_time().saturating_sub(start), now + wait);
            if input.byte_count > 0 {
                machine.handle_bytes(now, input.byte_count);
            }
            match input.message {
                Some((connection, Ok(message))) => {
                    on_reply(Reply { connection, message: &message });
                    machine.handle_message(now, connection, &message);
                }
                Some((id, Err(TransportError::MessageTooLong { .. }))) => {
                    machine.handle_oversized_message(now, id)
                }
                Some((id, Err(error))) => {
                    last_errors.insert(id.peer, error);
                    machine.handle_disconnect(now, id);
                }
                None if now >= machine.poll_timeout() => machine.handle_timeout(now),
                None => {}
            }
        }
    }

    /// Returns the bytes sent and received on all connections so far, handshakes included.
    pub fn count_bytes(&self) -> u64 {
        self.closed_byte_count + self.connections.iter().map(PeerConnection::count_bytes).sum::<u64>()
    }

    fn perform_action(&mut self, action: Action, machine: &SyncMachine) {
        match action {
            Action::Connect { connection, request, .. } => {
                self.open_connection(connection, request, machine.get_read_limit(connection));
            }
            Action::Send { connection, request } => self.send_request(connection, request),
            Action::Close { connection } => self.close_connections(|id| id == connection),
        }
    }

    fn open_connection(&mut self, id: ConnectionId, request: Vec<u8>, read_limit: usize) {
        self.connections.push(self.connector.connect_peer(
            id,
            &self.candidates[id.peer],
            request,
            read_limit,
        ));
    }

    fn send_request(&mut self, id: ConnectionId, request: Vec<u8>) {
        if let Some(connection) = self.connections.iter_mut().find(|connection| connection.id == id) {
            connection.queue_request(request);
        }
    }

    fn close_connections(&mut self, is_selected: impl Fn(ConnectionId) -> bool) {
        let closed = self.connections.extract_if(.., |connection| is_selected(connection.id));
        self.closed_byte_count += closed.map(|connection| connection.count_bytes()).sum::<u64>();
    }

    /// Waits at most `timeout` for bytes, a message or a failure. A failed connection is closed.
    async fn wait_for_input(
        &mut self,
        timeout: Duration,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Input {
        let mut timer = pin!(tokio::time::sleep(timeout));
        let input = poll_fn(|context| {
            let input = self.poll_connections(context, &get_read_limit);
            let has_input = input.byte_count > 0 || input.message.is_some();
            if has_input || timer.as_mut().poll(context).is_ready() {
                Poll::Ready(input)
            } else {
                Poll::Pending
            }
        })
        .await;
        if let Some((failed_id, Err(_))) = input.message {
            self.close_connections(|id| id == failed_id);
        }
        input
    }

    /// Returns at most one message, because handling it can change the read limits.
    fn poll_connections(
        &mut self,
        context: &mut Context<'_>,
        get_read_limit: impl Fn(ConnectionId) -> usize,
    ) -> Input {
        let mut byte_count = 0;
        let message = self.connections.iter_mut().find_map(|connection| {
            let poll = connection.poll_message(context, get_read_limit(connection.id));
            byte_count += connection.take_new_byte_count();
            if let Poll::Ready(result) = poll { Some((connection.id, result)) } else { None }
        });
        Input { byte_count, message }
    }
}
