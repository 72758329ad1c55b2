//! The requests outside a sync, without I/O: payments, sends, polls and lists.
//!
//! A [`QueryHandler`] decides whom to ask what. [`Exchanges`] turns each round of requests to a peer into
//! entries of the table of requests.

mod exchanges;
mod protocol;
mod simple;

use std::time::Duration;

pub use exchanges::{ExchangeState, Exchanges, Query, QueryLimits};
pub use simple::{SimpleHandler, Step};
use superblock_wire::{Claim, Request, Response};

use crate::{
    requests::{Action, ConnectionId, Input, StateMachine},
    sync::DRAIN_TIMEOUT_COUNT,
};

/// One authenticated response.
pub struct Answer {
    /// The index of the candidate that answered.
    pub peer: usize,
    /// The claim for which the peer answered.
    pub claim: Claim,
    /// The request that `response` answers.
    pub request: Request,
    /// The response.
    pub response: Response,
}

/// The subject of the queries.
pub trait QueryHandler {
    /// Handles one response.
    fn handle_answer(&mut self, exchanges: &mut Exchanges, answer: Answer);

    /// Runs at the start and after each input. The queries end when it leaves no exchange busy.
    fn advance(&mut self, exchanges: &mut Exchanges);

    /// Returns whether the queries must go on although no exchange is busy. The handler has then set a timer.
    fn is_waiting(&self) -> bool {
        false
    }

    /// Replaces [`Self::advance`] after a suspension or the deadline, while the replies that wait in the sockets are read.
    fn handle_suspension(&mut self, _exchanges: &Exchanges) {}
}

/// The process did not run for so long that the sync's tip is no longer fresh.
#[derive(Debug)]
pub struct Suspended;

/// Runs a [`QueryHandler`]. The outcome is the number of round trips.
pub struct QueryMachine<'a, H> {
    exchanges: Exchanges,
    handler: &'a mut H,
    /// The timeouts since a suspension, the deadline or the end of the budget was noticed.
    drain_timeout_count: u8,
}

impl<'a, H: QueryHandler> QueryMachine<'a, H> {
    /// Starts the queries of `handler`.
    pub fn new(exchanges: Exchanges, handler: &'a mut H) -> Self {
        let mut machine = Self { exchanges, handler, drain_timeout_count: 0 };
        machine.advance();
        machine
    }

    fn is_draining(&self) -> bool {
        self.exchanges.is_interrupted() && self.drain_timeout_count < DRAIN_TIMEOUT_COUNT
    }

    fn advance(&mut self) {
        if self.is_draining() {
            return self.handler.handle_suspension(&self.exchanges);
        }
        if self.exchanges.is_interrupted() {
            return self.exchanges.close_all();
        }
        self.handler.advance(&mut self.exchanges);
        self.exchanges.send_requests();
        if self.exchanges.table.is_over_budget() {
            self.exchanges.close_all();
        }
    }
}

impl<H: QueryHandler> StateMachine for QueryMachine<'_, H> {
    type Outcome = Result<usize, Suspended>;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.drain_timeout_count += u8::from(self.is_draining() && input == Input::Timeout);
        if let Some(answer) = self.exchanges.handle_input(now, &input) {
            self.handler.handle_answer(&mut self.exchanges, answer);
        }
        self.advance();
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.exchanges.table.poll_action()
    }

    fn poll_timeout(&self) -> Duration {
        if self.is_draining() { self.exchanges.get_clock().elapsed() } else { self.exchanges.get_wake_time() }
    }

    fn poll_outcome(&mut self) -> Option<Self::Outcome> {
        let is_waiting = self.handler.is_waiting() && !self.exchanges.is_interrupted();
        self.exchanges.get_outcome().filter(|_| !self.is_draining() && !is_waiting)
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.exchanges.get_read_limit(connection)
    }
}
