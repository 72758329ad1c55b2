//! A synchronous client of the [`Verifier`], with peers in memory and a virtual clock.

use std::time::Duration;

use superblock_chain::ValidationError;
use superblock_proof::ProofError;
use superblock_responder::build_unknown_tip;
use superblock_verifier::{
    CLOCK_POLL_INTERVAL, Candidate, Carrier, ClaimKind, Endpoint, Evidence, Missing, PeerIndex, Policy,
    RequestId, StoredChain, Timeouts, Tip, TipIndex, VerifiedChain, Verifier, WrongReply,
};
use superblock_wire::{KnownTip, Response, encode};

use crate::chains::Chain;
pub use crate::peers::*;

/// The time after which a timeout takes effect.
pub const READ_DELAY_MS: u64 = 20;

/// Returns the default policy with a `supporter_count` of 12.
pub fn build_quorum_policy() -> Policy {
    Policy { supporter_count: 12, ..Policy::default() }
}

/// Returns the default policy with the `supporter_count` of this test executable.
pub fn build_policy() -> Policy {
    Policy { supporter_count: crate::SUPPORTER_COUNT, ..Policy::default() }
}

pub fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// Returns the first machine of `peer`.
pub fn to_endpoint(peer: usize) -> Endpoint {
    Endpoint { peer, replica: 0 }
}

/// Lets the process run for `milliseconds` on a link that answers each control request at once.
pub fn advance_time(timeouts: &mut Timeouts, milliseconds: u64) {
    for step in (0..milliseconds).step_by(500).map(|start| 500.min(milliseconds - start)) {
        answer_controls(timeouts);
        advance_silently(timeouts, step);
    }
    answer_controls(timeouts);
}

fn answer_controls(timeouts: &mut Timeouts) {
    for carrier in [Carrier::Datagram, Carrier::Stream] {
        let stamp = timeouts.stamp_transmission();
        timeouts.record_control(to_endpoint(0), carrier, stamp);
    }
}

/// Lets the process run for `milliseconds`, in which nothing arrives.
pub fn advance_silently(timeouts: &mut Timeouts, milliseconds: u64) {
    let (clock, mut remaining) = (timeouts.clock_mut(), to_duration(milliseconds));
    while !remaining.is_zero() {
        let step = remaining.min(CLOCK_POLL_INTERVAL);
        clock.set_timer(Duration::MAX);
        clock.advance_to(clock.elapsed() + step);
        remaining -= step;
    }
}

pub fn send_full_attempt(timeouts: &mut Timeouts, id: RequestId) {
    (0..3).for_each(|_| timeouts.record_datagram(id));
    timeouts.record_attempt(id);
}

pub struct Driver {
    pub verifier: Verifier,
    /// Initially the timestamp of the first peer's tip.
    pub unix_time: u64,
    /// The list, in draw order.
    pub peers: Vec<Peer>,
    pub answered: Vec<(TipIndex, Request)>,
}

impl Driver {
    /// Starts a new client's sync, and asks all `peers`.
    pub fn new(peers: impl Into<Vec<Peer>>) -> Self {
        Self::with_stored(None, peers)
    }

    /// Like [`Self::new`], with one peer for each of `chains`.
    pub fn from_chains(chains: &[&Chain]) -> Self {
        Self::new(chains.iter().map(|chain| Peer::new(chain)).collect::<Vec<_>>())
    }

    pub fn with_stored(stored: impl Into<Option<StoredChain>>, peers: impl Into<Vec<Peer>>) -> Self {
        Self::start_sync(build_policy(), stored.into(), peers.into())
    }

    pub fn with_policy(policy: Policy, peers: impl Into<Vec<Peer>>) -> Self {
        Self::start_sync(policy, None, peers.into())
    }

    pub fn start_sync(policy: Policy, stored: Option<StoredChain>, peers: Vec<Peer>) -> Self {
        let mut driver = Self::without_draw(policy, stored, peers);
        driver.ask_peers(driver.peers.len());
        driver
    }

    pub fn without_draw(policy: Policy, stored: Option<StoredChain>, peers: Vec<Peer>) -> Self {
        let candidates = Vec::from_iter(peers.iter().zip(&*KEY_PAIRS).map(|(peer, key_pair)| Candidate {
            key: key_pair.public_key(),
            signing_key: peer.has_signing_key.then(|| key_pair.signing_key()),
            replica_count: peer.replica_count,
            is_remembered: peer.state == PeerState::Skipped,
        }));
        let consensus = peers[0].chain.view().consensus().clone();
        let mut verifier = Verifier::new(consensus, policy, &candidates, stored, [7; 32]);
        verifier.timeouts_mut().record_round_trip(to_duration(10));
        Self { verifier, unix_time: peers[0].claim.tip.header.timestamp, peers, answered: Vec::new() }
    }

    /// Draws `peer_count` peers, and brings each to its [`PeerState`]. After a stall, all claims are refreshed.
    pub fn ask_peers(&mut self, peer_count: usize) {
        let (mut unanswered_ids, mut has_stall) = (Vec::new(), false);
        for _ in 0..peer_count {
            let PeerIndex(index) = self.verifier.draw_peer().unwrap();
            let (peer, endpoint) = (self.peers[index].clone(), to_endpoint(index));
            if peer.state == PeerState::Skipped {
                continue;
            }
            let id = self.verifier.open_claim_request(endpoint, ClaimKind::First);
            match peer.state {
                PeerState::Answered => self.answer_claim_request(id, &peer),
                PeerState::Stalled => {
                    self.answer_claim_request(id, &peer);
                    unanswered_ids.push(self.open_any_round(endpoint, &peer.chain));
                    has_stall = true;
                }
                PeerState::Silent => unanswered_ids.push(id),
                PeerState::Awaited | PeerState::Skipped => {}
            }
        }
        if !unanswered_ids.is_empty() {
            self.time_out_requests(&unanswered_ids);
        }
        if has_stall {
            self.refresh_claims(Vec::from_iter(self.evidence().claims().iter().map(|claim| claim.peer.0)));
        }
    }

    /// Answers `id` over Noise with the claim of `peer`.
    pub fn answer_claim_request(&mut self, id: RequestId, peer: &Peer) {
        let (details, signing_key) = (peer.details, KEY_PAIRS[0].signing_key());
        let details = match peer.claim.is_ready {
            true => Response::Details { details, signing_key },
            false => Response::KnownTips {
                details,
                signing_key,
                known_tips: vec![KnownTip::from_process_id([0; 20])],
            },
        };
        self.send_responses(id, &[details, Response::Claim(peer.claim)]);
    }

    /// Starts an attempt at `id` over Noise, which brings `responses`.
    pub fn send_responses(&mut self, id: RequestId, responses: &[Response]) {
        self.verifier.start_attempt(id);
        responses.iter().for_each(|response| self.verifier.add_message(id, &encode(response)));
    }

    /// Makes `endpoint` answer a new request of `kind` with the claim of `peer`.
    pub fn send_claim(&mut self, endpoint: Endpoint, kind: ClaimKind, peer: &Peer) {
        let id = self.verifier.open_claim_request(endpoint, kind);
        self.answer_claim_request(id, peer);
    }

    /// Makes the drawn peer at `index` claim and serve `chain`.
    pub fn add_claim(&mut self, index: usize, chain: &Chain) {
        self.peers[index] = Peer::new(chain);
        self.send_claim(to_endpoint(index), ClaimKind::First, &Peer::new(chain));
    }

    /// Makes the peers at `indexes` answer a new request for their claims.
    pub fn refresh_claims(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.send_claim(to_endpoint(index), ClaimKind::Refresh, &self.peers[index].clone());
        }
    }

    /// Makes the peer at `index` send an unrequested message.
    pub fn refute_peer(&mut self, index: usize) {
        let id = self.verifier.open_claim_request(to_endpoint(index), ClaimKind::Refresh);
        self.send_responses(id, &[Response::PeerList(None)]);
    }

    /// Lets `milliseconds` pass, and then expires the requests whose time is up.
    pub fn advance_time(&mut self, milliseconds: u64) {
        advance_time(self.verifier.timeouts_mut(), milliseconds);
        let timeouts = self.verifier.timeouts();
        if timeouts.find_next_expiry().is_some_and(|time| time <= timeouts.clock().now()) {
            self.verifier.expire_requests();
            advance_time(self.verifier.timeouts_mut(), READ_DELAY_MS);
        }
        self.verifier.expire_requests();
    }

    /// Gives each of `ids` a full attempt of 5 s.
    pub fn time_out_requests(&mut self, ids: &[RequestId]) {
        ids.iter().for_each(|id| send_full_attempt(self.verifier.timeouts_mut(), *id));
        self.advance_time(5000);
    }

    /// Makes `endpoint` let a round about `chain` time out.
    pub fn time_out_round(&mut self, endpoint: Endpoint, chain: &Chain) {
        let id = self.open_any_round(endpoint, chain);
        self.time_out_requests(&[id]);
    }

    /// Makes the first machine answer a round about `lost` with "unknown tip", and claim `current`.
    pub fn lose_tip(&mut self, lost: &Chain, current: &Chain) {
        let id = self.open_any_round(to_endpoint(0), lost);
        send_full_attempt(self.verifier.timeouts_mut(), id);
        self.send_responses(id, &[build_unknown_tip(current)]);
    }

    /// Returns why `chain` cannot be adopted on the present evidence.
    pub fn find_missing(&self, chain: &Chain) -> Option<Missing> {
        self.evidence().check_adoption(self.find_tip(chain), self.unix_time).err()
    }

    /// Examines the heavier tips and `expected`, which must then be adopted.
    #[track_caller]
    pub fn expect_adoption(&mut self, expected: &Chain) -> VerifiedChain {
        let chain = self.run_sync(expected).expect("the tip must be adopted");
        assert_eq!(chain.tip(), expected.tip());
        assert!(chain.proof() == expected.proof());
        chain
    }

    /// Examines the heavier tips and `chain`, and returns why it cannot be adopted.
    #[track_caller]
    pub fn expect_missing(&mut self, chain: &Chain) -> Missing {
        self.run_sync(chain).map(|chain| chain.tip()).expect_err("the tip must not be adopted")
    }

    /// Asserts that `chain` lacks the comparison with exactly `others`, the heaviest first.
    #[track_caller]
    pub fn expect_missing_comparison(&mut self, chain: &Chain, others: &[&Chain]) {
        assert_eq!(self.expect_missing(chain), Missing::Comparison(self.find_tips(others)));
    }

    /// Asserts that `chain` lacks the supporter quorum against exactly `others`, the heaviest first.
    #[track_caller]
    pub fn expect_missing_support(&mut self, chain: &Chain, others: &[&Chain]) {
        match self.expect_missing(chain) {
            Missing::Support { unserved, .. } => assert_eq!(unserved, self.find_tips(others)),
            missing => panic!("expected Missing::Support, got {missing:?}"),
        }
    }

    pub fn evidence(&self) -> &Evidence {
        self.verifier.evidence()
    }

    pub fn find_tip(&self, chain: &Chain) -> TipIndex {
        let mut tips = self.evidence().claims().iter().map(|claim| claim.tip);
        tips.find(|tip| self.evidence().get_tip(*tip).block() == chain.tip()).unwrap()
    }

    pub fn find_tips(&self, chains: &[&Chain]) -> Vec<TipIndex> {
        chains.iter().map(|chain| self.find_tip(chain)).collect()
    }

    pub fn get_tip(&self, chain: &Chain) -> &Tip {
        self.evidence().get_tip(self.find_tip(chain))
    }

    pub fn get_wrong_reply(&self, peer: usize) -> Option<WrongReply> {
        self.evidence().peers()[peer].wrong_reply.clone()
    }

    pub fn count_samples(&self, chain: &Chain) -> usize {
        self.get_tip(chain).sample_count()
    }

    pub fn is_open(&self, id: RequestId) -> bool {
        self.verifier.timeouts().is_open(id)
    }
}

pub fn has_unmined_block(wrong_reply: Option<WrongReply>) -> bool {
    matches!(wrong_reply, Some(WrongReply::Audit(ProofError::Invalid(ValidationError::Puzzle { .. }))))
}

pub fn build_unrequested_error() -> WrongReply {
    WrongReply::Malformed("it sent a message that does not answer the pending request".to_owned())
}
