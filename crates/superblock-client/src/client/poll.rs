//! One peer's claim, as a hint that the chain has grown.

use std::time::Duration;

use rand::Rng;
use superblock_chain::Work;
use superblock_wire::{
    Claim, Request, Response,
    datagram::{DatagramReply, DatagramRequest, Tag},
};

use super::{
    Client,
    queries::{MAXIMUM_RESPONSE_BYTES, Queries, SHORT_QUERY_TIMEOUT},
};
use crate::{
    environment::create_generator,
    io::Session,
    query::Step,
    sync::{Action, ConnectionId, Endpoint, Input, StateMachine, Transport},
};

const ENDPOINT: Endpoint = Endpoint { peer: 0, replica: 0 };

/// Waits for the reply to one datagram.
struct DatagramPoll {
    tag: Tag,
    action: Option<Action>,
    outcome: Option<Option<Work>>,
}

impl StateMachine for DatagramPoll {
    type Outcome = Option<Work>;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        if let Input::Datagram(bytes) = input
            && let Some(DatagramReply::Claim { tag, signed, .. }) = DatagramReply::decode(bytes)
            && tag == self.tag
        {
            self.outcome = Some(Some(signed.get_unverified_claim().0.tip.header.work));
        } else if now >= SHORT_QUERY_TIMEOUT {
            self.outcome = Some(None);
        }
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.action.take()
    }

    fn poll_timeout(&self) -> Duration {
        SHORT_QUERY_TIMEOUT
    }

    fn poll_outcome(&mut self) -> Option<Self::Outcome> {
        self.outcome
    }

    fn get_read_limit(&self, _: ConnectionId) -> usize {
        0
    }
}

impl Client {
    /// Returns the work that the only peer of `session` claims, which nothing proves, or `None` if it does not answer.
    pub(super) async fn poll_work(&self, session: &mut Session) -> Option<Work> {
        let environment = &self.options.environment;
        let is_udp_blocked = self.memory.lock().await.state.is_udp_blocked;
        if !is_udp_blocked
            && environment.select_transport(self.options.sync.transport) == Transport::Datagrams
        {
            let (session_id, request, nonce) = create_generator().random();
            let tag = Tag { session: session_id, request };
            let datagram = DatagramRequest::Claim { tag, nonce, stripe: None }.encode();
            let action = Some(Action::SendDatagram { endpoint: ENDPOINT, datagram });
            return session.run_machine(DatagramPoll { tag, action, outcome: None }, |_| {}).await;
        }
        let (mut queries, mut work) = (Queries::new(self, session, &[], Duration::MAX), None);
        let on_response = |_, claim: &Claim, _: Response| {
            work = Some(claim.tip.header.work);
            Step::FinishAll
        };
        let query = queries.create_query(ENDPOINT, None, Request::Details);
        queries
            .run_queries(vec![query], SHORT_QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, on_response)
            .await
            .ok()?;
        work
    }
}
