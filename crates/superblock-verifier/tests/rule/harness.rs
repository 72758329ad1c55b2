//! A synchronous driver that answers the rule's [`Needs`] from provers in memory.

use superblock_chain::{Consensus, Parameters, ValidationError};
use superblock_proof::{AncestryProof, Opening, OpeningRequest, ProofError};
use superblock_verifier::{
    Decision, Evidence, Hearing, Needs, PeerIndex, Policy, ProofExtent, Query, Service, StoredChain, Tip,
    TipIndex, UndecidedReason, VerifiedChain, WrongReply, decide,
};

use crate::chains::{Chain, build_claim};
pub use crate::peers::*;

/// No correct sync takes more rounds, so a rule that makes no progress fails instead of hanging.
const ROUND_LIMIT: usize = 40;

pub struct Driver {
    pub evidence: Evidence,
    pub policy: Policy,
    /// Initially the timestamp of the first claimed tip.
    pub unix_time: u64,
    /// The list, in draw order.
    pub peers: Vec<Peer>,
    pub asked_count: usize,
    /// The rounds in which any request was answered.
    pub round_count: usize,
    answered: Vec<(TipIndex, Request)>,
}

impl Driver {
    /// Starts a new client's sync, and asks the first 8 of `peers`.
    pub fn new(peers: impl Into<Vec<Peer>>) -> Self {
        Self::with_stored(None, peers)
    }

    /// Like [`Self::new`], with one prompt peer for each of `chains`.
    pub fn from_chains(chains: &[&Chain]) -> Self {
        Self::new(chains.iter().map(|chain| Peer::new(chain)).collect::<Vec<_>>())
    }

    pub fn with_stored(stored: impl Into<Option<StoredChain>>, peers: impl Into<Vec<Peer>>) -> Self {
        let peers = peers.into();
        let first = peers.iter().find_map(|peer| peer.claim.as_ref());
        let consensus = first.map_or_else(
            || Consensus::new(Parameters::default()).unwrap(),
            |(chain, _)| chain.view().consensus().clone(),
        );
        let mut driver = Self {
            evidence: Evidence::new(consensus, stored.into(), peers.len(), [7; 32]),
            policy: Policy::default(),
            unix_time: first.map_or(0, |(_, claim)| claim.tip.header.timestamp),
            peers,
            asked_count: 0,
            round_count: 0,
            answered: Vec::new(),
        };
        let peer_count = driver.expect_needs().peer_count;
        driver.ask_peers(peer_count);
        driver
    }

    /// Returns the decision once the rule has drawn its samples.
    pub fn evaluate_rule(&mut self) -> Decision {
        for _ in 0..ROUND_LIMIT {
            match decide(&self.evidence, &self.policy, self.unix_time) {
                Decision::Query(needs) if self.evidence.prepare(&needs) => {}
                decision => return decision,
            }
        }
        panic!("`prepare` reported a change {ROUND_LIMIT} times in a row");
    }

    /// Answers the rule until it decides, or needs only what no peer serves.
    pub fn run_sync(&mut self) -> Decision {
        for _ in 0..ROUND_LIMIT {
            match self.evaluate_rule() {
                Decision::Query(needs) if self.answer_needs(&needs) => {}
                decision => return decision,
            }
        }
        panic!("no decision after {ROUND_LIMIT} rounds");
    }

    /// Runs the sync, which must adopt `expected`.
    #[track_caller]
    pub fn expect_adoption(&mut self, expected: &Chain) -> VerifiedChain {
        let decision = self.run_sync();
        let Decision::Adopt(chain) = decision else { panic!("expected an adoption, got {decision:?}") };
        assert_eq!(chain.tip(), expected.tip());
        assert!(chain.proof() == expected.proof());
        *chain
    }

    /// Runs the sync, which must be refused.
    #[track_caller]
    pub fn expect_refusal(&mut self) -> UndecidedReason {
        match self.run_sync() {
            Decision::Refuse(reason) => reason,
            Decision::Adopt(chain) => panic!("expected a refusal, adopted {:?}", chain.tip()),
            Decision::Query(needs) => panic!("expected a refusal, got {needs:?}"),
        }
    }

    /// Runs the sync, which must end with needs that no peer serves.
    #[track_caller]
    pub fn expect_pending(&mut self) -> Needs {
        self.run_sync();
        self.expect_needs()
    }

    /// Returns what the rule needs now, without answering it.
    #[track_caller]
    pub fn expect_needs(&mut self) -> Needs {
        match self.evaluate_rule() {
            Decision::Query(needs) => needs,
            Decision::Adopt(chain) => panic!("expected a query, adopted {:?}", chain.tip()),
            Decision::Refuse(reason) => panic!("expected a query, got {reason:?}"),
        }
    }

    /// Answers one round of requests.
    #[track_caller]
    pub fn run_round(&mut self) {
        let needs = self.expect_needs();
        assert!(self.answer_needs(&needs), "no peer serves {needs:?}");
    }

    pub fn ask_peers(&mut self, peer_count: usize) {
        for peer in &self.peers[self.asked_count..][..peer_count] {
            let index = self.evidence.add_peer(peer.hearing == Hearing::Remembered);
            match &peer.claim {
                Some((_, claim)) => self.evidence.add_claim(index, *claim, peer.service),
                None if matches!(peer.hearing, Hearing::Awaited | Hearing::Remembered) => {}
                None => self.evidence.set_hearing(index, peer.hearing),
            }
        }
        self.asked_count += peer_count;
    }

    /// Makes the asked peer at `index` claim and serve `chain`.
    pub fn add_claim(&mut self, index: usize, chain: &Chain) {
        self.peers[index] = Peer::new(chain);
        self.evidence.add_claim(PeerIndex(index), build_claim(chain), Service::Prompt);
    }

    /// Returns whether anything was answered. The first claimant that serves a request answers it.
    fn answer_needs(&mut self, needs: &Needs) -> bool {
        let answered_count = self.answered.len();
        for (&tip, query) in &needs.queries {
            let mut requests = self.list_requests(tip, query);
            for peer in self.evidence.list_claims(tip).map(|heard| heard.peer).collect::<Vec<_>>() {
                let Peer { claim, is_withheld, .. } = self.peers[peer.0].clone();
                let hash = self.evidence.get_tip(tip).block().hash;
                if let Some((chain, _)) = claim.filter(|(chain, _)| chain.tip().hash == hash) {
                    let served: Vec<_> = requests.extract_if(.., |request| !is_withheld(*request)).collect();
                    self.send_answers(peer, &chain, &served);
                }
            }
        }
        let has_answered = self.answered.len() > answered_count;
        self.round_count += usize::from(has_answered);
        self.ask_peers(needs.peer_count);
        has_answered || needs.peer_count > 0
    }

    fn list_requests(&self, tip: TipIndex, query: &Query) -> Vec<Request> {
        let mut requests = Vec::from_iter(query.proof.map(Request::Proof));
        requests.extend(query.needs_ancestry.then_some(Request::Ancestry));
        requests.extend(query.prefix_sizes.iter().copied().map(Request::Prefix));
        requests.extend(query.heights.iter().copied().map(Request::Block));
        requests.extend(self.evidence.get_tip(tip).unanswered_points().iter().copied().map(Request::Sample));
        requests
    }

    /// Makes the first claimant of `chain` answer `requests`, whether or not the rule needs them.
    pub fn send_unrequested(&mut self, chain: &Chain, requests: &[Request]) {
        let peer = self.evidence.list_claims(self.find_tip(chain)).next().unwrap().peer;
        self.send_answers(peer, chain, requests);
    }

    fn send_answers(&mut self, peer: PeerIndex, chain: &Chain, requests: &[Request]) {
        let (tip, mut opening_request) = (self.find_tip(chain), OpeningRequest::default());
        for &request in requests {
            self.answered.push((tip, request));
            match request {
                Request::Proof(ProofExtent::Whole) => self.send_headers(peer, chain, usize::MAX),
                Request::Proof(ProofExtent::Suffix) => {
                    self.send_headers(peer, chain, chain.view().consensus().suffix_length() as usize + 1);
                }
                Request::Ancestry => {
                    let height = self.evidence.stored().unwrap().proof.tip().header.height;
                    let ancestry = AncestryProof::build(&**chain.view(), height).unwrap().unwrap();
                    self.evidence.add_ancestry(peer, tip, ancestry);
                }
                Request::Prefix(size) => opening_request.prefix_sizes.push(size),
                Request::Block(height) => opening_request.heights.push(height),
                Request::Sample(point) => opening_request.work_points.push(point),
            }
        }
        if opening_request != OpeningRequest::default() {
            let opening = Opening::build(&**chain.view(), &opening_request).unwrap();
            self.evidence.add_opening(peer, tip, &opening_request, &opening);
        }
    }

    /// Sends the newest `header_limit` proof headers that are neither verified nor at stored heights.
    pub fn send_headers(&mut self, peer: PeerIndex, chain: &Chain, header_limit: usize) {
        let walk = self.get_tip(chain).walk().headers();
        let (position, before_height) = (walk.len(), walk.last().map_or(u64::MAX, |last| last.header.height));
        let stored_tip = self.evidence.stored().map(|stored| &stored.proof);
        let after_height =
            stored_tip.map_or(0, |stored| chain.proof().find_common_header(stored).header.height);
        let after_height = if after_height + 1 < before_height { after_height } else { 0 };
        let segment = chain.slice_segment(chain.find_header_range(after_height, before_height, header_limit));
        self.evidence.add_segment(peer, self.find_tip(chain), position, &segment);
    }

    /// Makes both chains open the prefixes and the block that locate their fork at `height` exactly.
    pub fn locate_fork(&mut self, chains: [&Chain; 2], height: u64) {
        for chain in chains {
            let requests = [Request::Prefix(height + 1), Request::Prefix(height + 2), Request::Block(height)];
            self.send_unrequested(chain, &requests);
        }
    }

    /// Repeats the tip header of `chain` until the sync has `header_count` headers.
    pub fn spend_headers(&mut self, chain: &Chain, header_count: usize) {
        let (tip, segment) =
            (self.find_tip(chain), chain.slice_segment(chain.find_header_range(0, u64::MAX, 1)));
        let peer = self.evidence.list_claims(tip).next().unwrap().peer;
        for _ in self.evidence.count_headers()..header_count {
            self.evidence.add_segment(peer, tip, 0, &segment);
        }
        assert_eq!(self.evidence.count_headers(), header_count);
    }

    pub fn find_tip(&self, chain: &Chain) -> TipIndex {
        self.evidence.claims().iter().find(|heard| heard.claim.tip == *chain.sealed_tip()).unwrap().tip
    }

    pub fn get_tip(&self, chain: &Chain) -> &Tip {
        self.evidence.get_tip(self.find_tip(chain))
    }

    pub fn get_wrong_reply(&self, peer: usize) -> Option<WrongReply> {
        self.evidence.get_wrong_reply(PeerIndex(peer)).cloned()
    }

    /// Returns the requests about `chain` that have been answered.
    pub fn list_answered(&self, chain: &Chain) -> Vec<Request> {
        let tip = self.find_tip(chain);
        self.answered.iter().filter(|(other, _)| *other == tip).map(|(_, request)| *request).collect()
    }

    /// Returns the requests about `chain` that the rule has now.
    #[track_caller]
    pub fn list_pending(&mut self, chain: &Chain) -> Vec<Request> {
        let (needs, tip) = (self.expect_needs(), self.find_tip(chain));
        needs.queries.get(&tip).map_or_else(Vec::new, |query| self.list_requests(tip, query))
    }

    pub fn count_samples(&self, chain: &Chain) -> usize {
        self.get_tip(chain).sample_count()
    }
}

pub fn has_unmined_block(wrong_reply: Option<WrongReply>) -> bool {
    matches!(wrong_reply, Some(WrongReply::Audit(ProofError::Invalid(ValidationError::Puzzle { .. }))))
}

/// Returns the refusal that names `peers`, which claim `unserved` against `winner`.
pub fn build_silent_claim_reason(unserved: &Chain, winner: &Chain, peers: &[usize]) -> UndecidedReason {
    let (claimed_work, work) = (unserved.tip().work, winner.tip().work);
    UndecidedReason::SilentHigherClaim { claimed_work, work, peers: peers.to_vec() }
}
