//! The requests that follow a sync, without I/O: a short exchange with each of several peers.
//!
//! A connection's first message has no forward secrecy, so it only selects a tip and asks for its
//! claim. Every request, and so every transaction id, follows the handshake.

use std::{collections::VecDeque, time::Duration};

use superblock_chain::Hash;
use superblock_wire::{
    Claim, Request, Response, decode, encode,
    message::{encode_batch, shorten_hash},
};

use crate::sync::{Action, ConnectionId, Endpoint, Input, LinkClock, StateMachine};

const MAXIMUM_CONNECTIONS_PER_PEER: u32 = 3;
const HEDGES_PER_TIMEOUT: u32 = 8;
/// A timeout is at least this multiple of the time that the first claim took.
const LATENCY_FACTOR: u32 = 4;
/// Covers a claim with its details.
const CLAIM_READ_LIMIT: usize = 512;

/// The first request to one peer.
#[derive(Clone)]
pub(crate) struct Query {
    /// The machine to try first.
    pub(crate) endpoint: Endpoint,
    pub(crate) replica_count: usize,
    /// The tip to answer for. A peer that does not serve it answers for its own.
    pub(crate) tip: Option<Hash>,
    pub(crate) request: Request,
}

/// What follows a response.
pub(crate) enum Step {
    /// The same peer gets another request, with a new timeout.
    Ask(Request),
    /// This peer is done.
    FinishPeer,
    /// No other response is needed.
    FinishAll,
}

/// The process did not run for so long that the sync's tip is no longer fresh.
#[derive(Debug)]
pub(crate) struct Suspended;

#[derive(Clone, Copy)]
pub(crate) struct QueryLimits {
    /// The time for one request, reconnects included, while the link is idle.
    pub(crate) timeout: Duration,
    /// The limit on the whole machine.
    pub(crate) deadline: Duration,
    pub(crate) response_bytes: usize,
}

/// One connection. A peer has several while its request is hedged.
#[derive(Clone)]
struct Exchange {
    query: Query,
    connection: ConnectionId,
    connection_count: u32,
    /// The claim for which the connection answers, once it has arrived.
    claim: Option<Claim>,
    expiry: Duration,
    /// When the request goes to another replica as well.
    hedge_time: Option<Duration>,
    round_trip_count: usize,
}

/// Passes each response to `F`, with the peer's index and the claim for which it answered. The outcome
/// is the number of round trips.
pub(crate) struct QueryMachine<F> {
    exchanges: Vec<Exchange>,
    limits: QueryLimits,
    on_response: F,
    clock: LinkClock,
    actions: VecDeque<Action>,
    serial: u32,
    round_trip_count: usize,
    has_claim: bool,
    is_suspended: bool,
}

impl<F: FnMut(usize, &Claim, Response) -> Step> QueryMachine<F> {
    pub(crate) fn new(queries: Vec<Query>, limits: QueryLimits, on_response: F) -> Self {
        let mut machine = Self {
            exchanges: Vec::new(),
            limits,
            on_response,
            clock: LinkClock::default(),
            actions: VecDeque::new(),
            serial: 0,
            round_trip_count: 0,
            has_claim: false,
            is_suspended: false,
        };
        for query in queries.into_iter().filter(|_| !limits.deadline.is_zero()) {
            let connection = ConnectionId { endpoint: query.endpoint, serial: 0 };
            // Before any answer, the link is assumed to be slow.
            let expiry = 2 * limits.timeout;
            machine.connect(Exchange {
                query,
                connection,
                connection_count: 0,
                claim: None,
                expiry,
                hedge_time: None,
                round_trip_count: 0,
            });
        }
        machine
    }

    /// Each connection of an exchange goes to the peer's next replica.
    fn connect(&mut self, mut exchange: Exchange) {
        let Query { endpoint, replica_count, tip, request } = &exchange.query;
        let replica = (endpoint.replica + exchange.connection_count as usize) % replica_count;
        self.serial += 1;
        let connection = ConnectionId { endpoint: Endpoint { replica, ..*endpoint }, serial: self.serial };
        let selection = encode_batch(tip.as_ref().map(shorten_hash), &mut vec![encode(&Request::Claim)]);
        self.actions.push_back(Action::Connect { connection });
        self.actions.extend([selection, encode(request)].map(|request| Action::Send { connection, request }));
        (exchange.connection, exchange.claim) = (connection, None);
        exchange.connection_count += 1;
        exchange.round_trip_count += 1;
        self.await_response(exchange);
    }

    fn await_response(&mut self, exchange: Exchange) {
        let can_hedge =
            exchange.query.replica_count > 1 && exchange.connection_count < MAXIMUM_CONNECTIONS_PER_PEER;
        let hedge_time = can_hedge.then(|| self.clock.now() + self.limits.timeout / HEDGES_PER_TIMEOUT);
        self.exchanges.push(Exchange { hedge_time, ..exchange });
    }

    fn close_exchanges(&mut self, is_closed: impl Fn(&Exchange) -> bool) {
        let closed = self.exchanges.extract_if(.., |exchange| is_closed(exchange));
        self.actions.extend(closed.map(|exchange| Action::Close { connection: exchange.connection }));
    }

    fn take_exchange(&mut self, connection: ConnectionId) -> Option<Exchange> {
        self.exchanges.extract_if(.., |exchange| exchange.connection == connection).next()
    }

    fn handle_message(&mut self, mut exchange: Exchange, message: &[u8]) {
        let connection = exchange.connection;
        exchange.round_trip_count += 1;
        self.round_trip_count = self.round_trip_count.max(exchange.round_trip_count);
        let step = match (&exchange.claim, decode(message)) {
            (None, Ok(Response::Claim(claim) | Response::UnknownTip { claim, .. })) => {
                // The fastest peer shows the link's delay, queues included, and no slow one can raise it.
                if !std::mem::replace(&mut self.has_claim, true) {
                    self.limits.timeout = self.limits.timeout.max(LATENCY_FACTOR * self.clock.get_run_time());
                    self.exchanges
                        .iter_mut()
                        .chain([&mut exchange])
                        .for_each(|exchange| exchange.expiry = self.limits.timeout);
                }
                return self.exchanges.push(Exchange { claim: Some(claim), ..exchange });
            }
            (Some(claim), Ok(response)) => (self.on_response)(connection.endpoint.peer, claim, response),
            _ => Step::FinishPeer,
        };
        self.close_exchanges(|other| other.connection.endpoint.peer == connection.endpoint.peer);
        match step {
            Step::Ask(request) => {
                self.actions.push_back(Action::Send { connection, request: encode(&request) });
                (exchange.query.request, exchange.expiry) = (request, self.clock.now() + self.limits.timeout);
                self.await_response(exchange);
            }
            Step::FinishPeer => self.actions.push_back(Action::Close { connection }),
            Step::FinishAll => self.exchanges.clear(),
        }
    }
}

impl<F: FnMut(usize, &Claim, Response) -> Step> StateMachine for QueryMachine<F> {
    type Outcome = Result<usize, Suspended>;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.is_suspended |= !self.clock.advance_to(now);
        match input {
            Input::Bytes(byte_count) => self.clock.record_read(byte_count),
            Input::Message(connection, message) => {
                if let Some(exchange) = self.take_exchange(connection) {
                    self.handle_message(exchange, message);
                }
            }
            Input::Disconnect { connection, .. } => match self.take_exchange(connection) {
                Some(exchange) if exchange.connection_count < MAXIMUM_CONNECTIONS_PER_PEER => {
                    self.connect(exchange)
                }
                _ => {}
            },
            _ => {}
        }
        let (link_time, is_over) = (self.clock.now(), now >= self.limits.deadline);
        self.close_exchanges(|exchange| is_over || link_time >= exchange.expiry);
        for index in 0..self.exchanges.len() {
            if self.exchanges[index].hedge_time.take_if(|time| link_time >= *time).is_some() {
                self.connect(self.exchanges[index].clone());
                // The hedge makes any further connections.
                self.exchanges[index].connection_count = MAXIMUM_CONNECTIONS_PER_PEER;
            }
        }
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn poll_timeout(&self) -> Duration {
        self.clock.get_wake_time().min(self.limits.deadline)
    }

    fn poll_outcome(&mut self) -> Option<Self::Outcome> {
        if self.is_suspended {
            return Some(Err(Suspended));
        }
        self.exchanges.is_empty().then_some(Ok(self.round_trip_count))
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        let exchange = self.exchanges.iter().find(|exchange| exchange.connection == connection);
        exchange.map_or(0, |exchange| exchange.claim.map_or(CLAIM_READ_LIMIT, |_| self.limits.response_bytes))
    }
}
