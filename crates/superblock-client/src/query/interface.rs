//! What the user of a [`QueryMachine`](super::QueryMachine) provides.

use std::{collections::VecDeque, time::Duration};

use superblock_chain::Hash;
use superblock_wire::{Claim, Request, Response};

use crate::sync::Endpoint;

/// The start of the exchange with one peer.
#[derive(Clone)]
pub(crate) struct Query {
    /// The machine to try first.
    pub(crate) endpoint: Endpoint,
    pub(crate) replica_count: usize,
    /// The tip to answer for. A peer that does not serve it answers for its own.
    pub(crate) tip: Option<Hash>,
    /// The unanswered requests. Without any, the peer waits for its wave.
    pub(crate) requests: VecDeque<Request>,
}

/// What follows a response.
pub(crate) enum Step {
    /// The same peer gets another request, with a new timeout.
    Ask(Request),
    /// The peer's other requests remain, and then [`QueryHandler::list_requests`] decides.
    Continue,
    /// This peer is done.
    FinishPeer,
    /// No other response is needed.
    FinishAll,
}

/// The subject of the queries. A closure handles responses only.
pub(crate) trait QueryHandler {
    /// Takes the `response` of `peer` to `request`, which it answered for `claim`.
    fn handle_response(&mut self, peer: usize, claim: &Claim, request: Request, response: Response) -> Step;

    /// Returns the next requests to `peer`, which has answered all earlier ones. An empty list ends its exchange.
    fn list_requests(&mut self, _peer: usize, _claim: &Claim) -> Vec<Request> {
        Vec::new()
    }

    /// Returns the message that follows [`Request::OfferTransaction`].
    fn get_transaction(&self) -> Vec<u8> {
        Vec::new()
    }
}

impl<F: FnMut(usize, &Claim, Response) -> Step> QueryHandler for F {
    fn handle_response(&mut self, peer: usize, claim: &Claim, _: Request, response: Response) -> Step {
        self(peer, claim, response)
    }
}

/// The process did not run for so long that the sync's tip is no longer fresh.
#[derive(Debug)]
pub(crate) struct Suspended;

#[derive(Clone, Copy)]
pub(crate) struct QueryLimits {
    /// The time for one round of requests, reconnects included, while the link is idle.
    pub(crate) timeout: Duration,
    /// The limit on the whole machine.
    pub(crate) deadline: Duration,
    pub(crate) response_bytes: usize,
    /// The waiting peers that are asked first. A wave of twice the size follows when they are done or late.
    pub(crate) wave_size: usize,
}
