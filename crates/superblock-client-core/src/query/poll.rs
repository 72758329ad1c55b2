//! One peer's claim, as a hint that the chain has grown.

use std::time::Duration;

use superblock_chain::{Consensus, Work};
use superblock_verifier::{StandingClaim, StatedTip};
use superblock_wire::{Complaint, NonceSeed, PeerAddress};

use super::{
    exchanges::{Answer, Exchanges, SHORT_QUERY_TIMEOUT},
    machine::QueryHandler,
    protocol::PolledClaim,
};
use crate::{requests::Allowance, sync::Endpoint};

/// The answer to a poll.
pub struct Announcement {
    /// The polled peer.
    pub peer: PeerAddress,
    /// Nothing proves it.
    pub work: Work,
    pub(crate) tip: StatedTip,
    /// Whether the peer says that it is loaded.
    pub is_busy: bool,
    /// An entry is not drawn, so its tip is advisory.
    pub(crate) is_from_entry: bool,
    /// `None` unless it is authentic and has a valid header.
    pub(crate) claim: Option<StandingClaim>,
}

impl Announcement {
    /// Returns whether its machine is unready, and has less than `verified_work`.
    pub(crate) fn is_catching_up(&self, verified_work: Option<Work>) -> bool {
        !self.tip.is_ready && Some(self.work) < verified_work
    }
}

/// Asks the only candidate for its claim.
pub struct Poll {
    seed: NonceSeed,
    is_started: bool,
    answer: Option<PolledClaim>,
}

impl Poll {
    /// The salt of `seed` must be unpredictable. With challenges, the claim must be signed, so that the monitors can be
    /// told of a false one.
    pub fn new(seed: NonceSeed) -> Self {
        Self { seed, is_started: false, answer: None }
    }

    /// Returns the answer of `peer`, also one from before a suspension.
    pub fn finish(self, consensus: &Consensus, peer: &PeerAddress) -> Option<Announcement> {
        let PolledClaim { claim, signed, known_tips, is_busy } = self.answer?;
        let authentic = match &signed {
            None => Some((claim, None)),
            Some(signed) => (peer.signing_key)
                .and_then(|key| {
                    signed.verify(&consensus.genesis().hash, &peer.key, &key, &self.seed.derive_nonce())
                })
                .map(|(claim, details)| (claim, Some(details))),
        };
        let complaint = signed
            .filter(|_| !self.seed.challenges.is_empty())
            .map(|signed| Complaint::new(&peer.key, self.seed, None, signed));
        Some(Announcement {
            peer: peer.clone(),
            work: claim.tip.header.work,
            tip: StatedTip::from_claim(&claim),
            is_busy,
            is_from_entry: false,
            claim: authentic.and_then(|(claim, details)| {
                let standing = StandingClaim::new(consensus, peer.key, &claim, details.as_ref())?
                    .with_complaint(complaint);
                Some(if claim.is_ready { standing } else { standing.with_known_tips(&known_tips) })
            }),
        })
    }
}

impl QueryHandler for Poll {
    fn get_timeout(&self) -> Duration {
        SHORT_QUERY_TIMEOUT
    }

    fn get_allowance(&self) -> Allowance {
        Allowance::Poll
    }

    fn handle_answer(&mut self, _: &mut Exchanges, _: Answer) {}

    fn advance(&mut self, exchanges: &mut Exchanges) {
        if !std::mem::replace(&mut self.is_started, true) {
            exchanges.open_poll(
                Endpoint { peer: 0, replica: 0 },
                self.seed.derive_nonce(),
                !self.seed.challenges.is_empty(),
            );
        }
        self.handle_suspension(exchanges);
    }

    fn handle_suspension(&mut self, exchanges: &Exchanges) {
        self.answer = exchanges.get_polled_claim();
    }
}

#[cfg(test)]
mod tests {
    use superblock_wire::PublicKey;

    use super::*;
    use crate::{
        query::{QueryMachine, QuerySetup},
        sync::{Action, Candidate, Input, StateMachine},
    };

    #[test]
    fn unanswered_poll_sends_one_datagram_to_each_address_of_a_name() {
        let candidate =
            Candidate { key: PublicKey([0; 32]), signing_key: None, replica_count: 1, is_remembered: false };
        let setup = QuerySetup {
            candidates: vec![candidate],
            deadline: SHORT_QUERY_TIMEOUT,
            ..QuerySetup::default()
        };
        let mut poll = Poll::new(NonceSeed { salt: [0; 16], challenges: Vec::new() });
        let mut machine = QueryMachine::new(setup, &mut poll, None, &drop);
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
