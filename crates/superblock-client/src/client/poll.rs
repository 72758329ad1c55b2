//! One peer's claim, as a hint that the chain has grown.

use std::time::Duration;

use superblock_chain::Work;
use superblock_client_core::{
    Allowance,
    query::{Answer, ExchangeState, Exchanges, QueryHandler},
    sync::{Endpoint, Transport},
};
use superblock_verifier::StandingClaim;
use superblock_wire::{
    Claim, KnownTip, PeerAddress,
    datagram::{Nonce, SignedClaim},
};

use super::{
    Client,
    queries::{Queries, SHORT_QUERY_TIMEOUT},
};
use crate::io::Session;

const ENDPOINT: Endpoint = Endpoint { peer: 0, replica: 0 };

/// The answer to a poll.
pub(super) struct Announcement {
    pub(super) peer: PeerAddress,
    /// Nothing proves it.
    pub(super) work: Work,
    /// `None` unless it is authentic and has a valid header.
    pub(super) claim: Option<StandingClaim>,
}

#[derive(Default)]
struct Poll {
    uses_datagrams: bool,
    is_started: bool,
    claim: Option<Claim>,
    signed_claim: Option<(SignedClaim, Nonce)>,
    /// Those of a poll over Noise.
    known_tips: Vec<KnownTip>,
}

impl QueryHandler for Poll {
    fn handle_answer(&mut self, _: &mut Exchanges, _: Answer) {}

    fn advance(&mut self, exchanges: &mut Exchanges) {
        match std::mem::replace(&mut self.is_started, true) {
            false if self.uses_datagrams => exchanges.open_by_datagram(ENDPOINT),
            false => exchanges.open_with_known_tips(ENDPOINT),
            true => self.record_claim(exchanges),
        }
    }

    fn handle_suspension(&mut self, exchanges: &Exchanges) {
        self.record_claim(exchanges);
    }
}

impl Poll {
    fn record_claim(&mut self, exchanges: &Exchanges) {
        if let ExchangeState::Idle(claim) = exchanges.get_state(ENDPOINT.peer) {
            (self.claim, self.signed_claim) = (Some(claim), exchanges.get_signed_claim().cloned());
            self.known_tips = exchanges.get_known_tips().to_vec();
        }
    }
}

impl Client {
    /// Returns `None` if `peer`, the only one of `session`, does not answer.
    pub(super) async fn poll_peer(&self, peer: &PeerAddress, session: &mut Session) -> Option<Announcement> {
        let transport = self.options.environment.select_transport(self.options.sync.transport);
        let uses_datagrams =
            transport == Transport::Datagrams && !self.get_state_cache().lock().await.state.is_udp_blocked;
        let deadline = if uses_datagrams { self.get_time() + SHORT_QUERY_TIMEOUT } else { Duration::MAX };
        let mut poll = Poll { uses_datagrams, ..Poll::default() };
        let mut queries = Queries::new(self, session, &[], deadline);
        queries.allowance = Allowance::Poll;
        // A claim from before a suspension stands too.
        let _ = queries.run_handler(SHORT_QUERY_TIMEOUT, 0, &mut poll).await;
        let (claim, consensus) = (poll.claim?, &self.network.consensus);
        let known_tips =
            poll.signed_claim.as_ref().map_or(poll.known_tips, |(signed, _)| signed.known_tips().to_vec());
        let authentic = match poll.signed_claim {
            None => Some((claim, None)),
            Some((signed, nonce)) => (peer.signing_key)
                .and_then(|key| signed.verify(&consensus.genesis().hash, &peer.key, &key, &nonce))
                .map(|(claim, details)| (claim, Some(details))),
        };
        Some(Announcement {
            peer: peer.clone(),
            work: claim.tip.header.work,
            claim: authentic.and_then(|(claim, details)| {
                let standing = StandingClaim::new(consensus, peer.key, &claim, details.as_ref())?;
                Some(if claim.is_ready { standing } else { standing.with_known_tips(&known_tips) })
            }),
        })
    }
}

#[cfg(test)]
mod tests {
    use superblock_client_core::{
        query::{QueryLimits, QueryMachine},
        sync::{Action, Candidate, Input, StateMachine},
    };
    use superblock_wire::PublicKey;

    use super::*;

    #[test]
    fn unanswered_poll_sends_one_datagram_to_each_address_of_a_name() {
        let candidate =
            Candidate { key: PublicKey([0; 32]), signing_key: None, replica_count: 1, is_remembered: false };
        let limits =
            QueryLimits { timeout: SHORT_QUERY_TIMEOUT, deadline: SHORT_QUERY_TIMEOUT, response_bytes: 0 };
        let mut poll = Poll { uses_datagrams: true, ..Poll::default() };
        let exchanges = Exchanges::new(vec![candidate], limits, Default::default(), Allowance::Poll, [0; 32]);
        let mut machine = QueryMachine::new(exchanges, &mut poll);
        machine.handle_input(Duration::ZERO, Input::ReplicaCount { peer: 0, count: 2 });
        while machine.poll_outcome().is_none() {
            machine.handle_input(machine.poll_timeout(), Input::Timeout);
        }
        let replicas = std::iter::from_fn(|| machine.poll_action()).map(|action| match action {
            Action::SendDatagram { endpoint, .. } => endpoint.replica,
            action => panic!("unexpected {action:?}"),
        });
        assert_eq!(replicas.collect::<Vec<_>>(), [0, 1]);
    }
}
