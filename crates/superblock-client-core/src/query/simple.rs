//! The handler for one request at a time to each of a fixed set of peers.

use superblock_wire::{Claim, Request, Response};

use super::{Answer, Exchanges, Query, QueryHandler};

/// What follows a response.
pub enum Step {
    /// The same peer gets another request, with a new timeout.
    Ask(Request),
    /// This peer is done.
    FinishPeer,
    /// No other response is needed.
    FinishAll,
}

/// Sends `queries`, and passes each response to `on_response`.
pub struct SimpleHandler<F> {
    /// The exchanges to open at the start.
    pub queries: Vec<Query>,
    /// Takes the peer, the claim for which it answered, and its response.
    pub on_response: F,
}

impl<F: FnMut(usize, &Claim, Response) -> Step> QueryHandler for SimpleHandler<F> {
    fn handle_answer(&mut self, exchanges: &mut Exchanges, Answer { peer, claim, response, .. }: Answer) {
        match (self.on_response)(peer, &claim, response) {
            Step::Ask(request) => exchanges.start_requests(peer, vec![request]),
            Step::FinishPeer => exchanges.close(peer),
            Step::FinishAll => exchanges.close_all(),
        }
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        self.queries.drain(..).for_each(|query| exchanges.open(query));
    }
}
