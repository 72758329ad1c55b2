//! The requests that follow a sync, without I/O: a short exchange with each of several peers.
//!
//! A connection's first message has no forward secrecy, so it only selects a tip and asks for its
//! claim. Every request, and so every transaction id, follows the handshake.

mod interface;

use std::{collections::VecDeque, time::Duration};

pub(crate) use interface::{Query, QueryHandler, QueryLimits, Step, Suspended};
use superblock_wire::{
    Claim, Request, Response, decode, encode,
    message::{MAXIMUM_MESSAGE_BYTES, encode_batch, shorten_hash},
};

use crate::sync::{Action, ConnectionId, Endpoint, Input, LinkClock, StateMachine};

const MAXIMUM_CONNECTIONS_PER_PEER: u32 = 3;
const HEDGES_PER_TIMEOUT: u32 = 8;
/// A timeout is at least this multiple of the time that the first claim took.
const LATENCY_FACTOR: u32 = 4;
/// Covers a claim with its details.
const CLAIM_READ_LIMIT: usize = 512;
/// Covers the path in a block of 1,024 transactions, and a history root.
const LOCATION_READ_LIMIT: usize = 512;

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

/// Runs the exchanges of a [`QueryHandler`]. The outcome is the number of round trips.
pub(crate) struct QueryMachine<'a, H> {
    exchanges: Vec<Exchange>,
    limits: QueryLimits,
    handler: &'a mut H,
    /// The peers of all waves so far.
    started_count: usize,
    /// The peers that the current wave still takes, and when the next wave starts at the latest.
    wave_vacancy_count: usize,
    next_wave_time: Duration,
    clock: LinkClock,
    actions: VecDeque<Action>,
    serial: u32,
    round_trip_count: usize,
    has_claim: bool,
    is_suspended: bool,
}

impl<'a, H: QueryHandler> QueryMachine<'a, H> {
    pub(crate) fn new(queries: Vec<Query>, limits: QueryLimits, handler: &'a mut H) -> Self {
        let mut machine = Self {
            exchanges: Vec::new(),
            limits,
            handler,
            started_count: 0,
            wave_vacancy_count: limits.wave_size,
            next_wave_time: Duration::MAX,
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
        let Query { endpoint, replica_count, tip, .. } = &exchange.query;
        let replica = (endpoint.replica + exchange.connection_count as usize) % replica_count;
        self.serial += 1;
        let connection = ConnectionId { endpoint: Endpoint { replica, ..*endpoint }, serial: self.serial };
        let request = encode_batch(tip.as_ref().map(shorten_hash), &mut vec![encode(&Request::Claim)]);
        self.actions.extend([Action::Connect { connection }, Action::Send { connection, request }]);
        (exchange.connection, exchange.claim) = (connection, None);
        exchange.connection_count += 1;
        exchange.round_trip_count += 2;
        self.await_response(exchange);
    }

    fn get_hedge_time(&self) -> Duration {
        self.clock.now() + self.limits.timeout / HEDGES_PER_TIMEOUT
    }

    fn await_response(&mut self, exchange: Exchange) {
        let can_hedge =
            exchange.query.replica_count > 1 && exchange.connection_count < MAXIMUM_CONNECTIONS_PER_PEER;
        self.exchanges.push(Exchange { hedge_time: can_hedge.then(|| self.get_hedge_time()), ..exchange });
    }

    /// Several requests go in batches, whose responses a node writes together.
    fn send_requests(&mut self, exchange: &mut Exchange, claim: &Claim) {
        let mut requests: Vec<_> = exchange.query.requests.iter().map(encode).collect();
        let mut messages = Vec::new();
        while requests.len() > 1 {
            messages.push(encode_batch(Some(shorten_hash(&claim.tip.compute_hash())), &mut requests));
        }
        messages.append(&mut requests);
        if exchange.query.requests == [Request::OfferTransaction] {
            messages.push(self.handler.get_transaction());
        }
        let connection = exchange.connection;
        self.actions.extend(messages.into_iter().map(|request| Action::Send { connection, request }));
        exchange.round_trip_count += 1;
    }

    fn start_round(&mut self, mut exchange: Exchange, claim: &Claim, requests: Vec<Request>) {
        if requests.is_empty() {
            return self.actions.push_back(Action::Close { connection: exchange.connection });
        }
        (exchange.query.requests, exchange.expiry) =
            (requests.into(), self.clock.now() + self.limits.timeout);
        // A node closes a connection after a number of requests, so each round may reconnect.
        exchange.query.endpoint = exchange.connection.endpoint;
        exchange.connection_count = 1;
        self.send_requests(&mut exchange, claim);
        self.await_response(exchange);
    }

    /// Starts the exchanges of the waiting peers, in the order of their claims, as far as the waves permit.
    fn advance_waves(&mut self) {
        let is_waiting = |exchange: &Exchange| exchange.claim.is_some() && exchange.query.requests.is_empty();
        while let Some(index) = self.exchanges.iter().position(is_waiting) {
            if self.wave_vacancy_count == 0 {
                let is_busy = self.exchanges.iter().any(|exchange| !exchange.query.requests.is_empty());
                if is_busy && !self.clock.has_reached(self.next_wave_time) {
                    return;
                }
                self.wave_vacancy_count = self.started_count + 1;
            }
            let mut exchange = self.exchanges.remove(index);
            let (peer, claim) = (exchange.connection.endpoint.peer, exchange.claim.expect("it is waiting"));
            if self.started_count >= self.limits.wave_size {
                exchange.round_trip_count = exchange.round_trip_count.max(self.round_trip_count);
            }
            self.started_count += 1;
            self.wave_vacancy_count -= 1;
            self.next_wave_time = self.get_hedge_time();
            let requests = self.handler.list_requests(peer, &claim);
            self.start_round(exchange, &claim, requests);
        }
    }

    fn close_exchanges(&mut self, is_closed: impl Fn(&Exchange) -> bool) {
        let closed = self.exchanges.extract_if(.., |exchange| is_closed(exchange));
        self.actions.extend(closed.map(|exchange| Action::Close { connection: exchange.connection }));
    }

    fn take_exchange(&mut self, connection: ConnectionId) -> Option<Exchange> {
        self.exchanges.extract_if(.., |exchange| exchange.connection == connection).next()
    }

    fn handle_message(&mut self, mut exchange: Exchange, message: &[u8]) {
        let (connection, peer) = (exchange.connection, exchange.connection.endpoint.peer);
        self.round_trip_count = self.round_trip_count.max(exchange.round_trip_count);
        let step = match (exchange.claim, decode(message)) {
            (None, Ok(Response::Claim(claim) | Response::UnknownTip { claim, .. })) => {
                // The fastest peer shows the link's delay, queues included, and no slow one can raise it.
                if !std::mem::replace(&mut self.has_claim, true) {
                    self.limits.timeout = self.limits.timeout.max(LATENCY_FACTOR * self.clock.get_run_time());
                    self.exchanges
                        .iter_mut()
                        .chain([&mut exchange])
                        .for_each(|exchange| exchange.expiry = self.limits.timeout);
                }
                if exchange.query.requests.is_empty() {
                    self.close_exchanges(|other| other.connection.endpoint.peer == peer);
                    (exchange.expiry, exchange.hedge_time) = (self.clock.now() + self.limits.timeout, None);
                } else {
                    self.send_requests(&mut exchange, &claim);
                }
                return self.exchanges.push(Exchange { claim: Some(claim), ..exchange });
            }
            (Some(claim), Ok(response)) => (exchange.query.requests.pop_front())
                .map(|request| (self.handler.handle_response(peer, &claim, request, response), claim)),
            _ => None,
        };
        self.close_exchanges(|other| other.connection.endpoint.peer == peer);
        match step {
            Some((Step::Ask(request), claim)) => self.start_round(exchange, &claim, vec![request]),
            Some((Step::Continue, claim)) if exchange.query.requests.is_empty() => {
                let requests = self.handler.list_requests(peer, &claim);
                self.start_round(exchange, &claim, requests);
            }
            Some((Step::Continue, _)) => self.await_response(exchange),
            Some((Step::FinishPeer, _)) | None => self.actions.push_back(Action::Close { connection }),
            Some((Step::FinishAll, _)) => self.exchanges.clear(),
        }
    }
}

impl<H: QueryHandler> StateMachine for QueryMachine<'_, H> {
    type Outcome = Result<usize, Suspended>;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.is_suspended |= !self.clock.advance_to(now);
        match input {
            Input::Bytes { byte_count, .. } => self.clock.record_read(byte_count),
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
        self.clock.clear_timers();
        self.advance_waves();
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
        exchange.map_or(0, |exchange| match exchange.claim.zip(exchange.query.requests.front()) {
            None => CLAIM_READ_LIMIT,
            Some((_, Request::Inclusion { .. })) => LOCATION_READ_LIMIT,
            Some((claim, Request::Opening(request))) => {
                request.compute_byte_limit(&claim.tip.header).min(MAXIMUM_MESSAGE_BYTES)
            }
            Some(_) => self.limits.response_bytes,
        })
    }
}
