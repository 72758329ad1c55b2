//! The driver's rounds, and the simplest planner: it knows all chains, so it needs no search and no screen.

use superblock_responder::StreamResponder;
use superblock_verifier::{
    AuditGap, Endpoint, Missing, ProofRange, RequestId, Requirement, Round, TipIndex, VerifiedChain,
};

use crate::{chains::*, harness::*};

/// No audit takes more rounds, so a gap that never closes fails instead of hanging.
const AUDIT_ROUND_LIMIT: usize = 4;

impl Driver {
    /// Opens a round for those of `requests` that are unanswered, if any.
    pub fn open_round(
        &mut self,
        endpoint: Endpoint,
        chain: &Chain,
        requests: &[Request],
    ) -> Option<RequestId> {
        let mut round = Round::default();
        for &request in requests {
            match request {
                Request::Proof(header_limit) => {
                    round.proof = Some(ProofRange { after_height: 0, header_limit })
                }
                Request::Ancestry => round.needs_ancestry = true,
                Request::Prefix(size) => round.prefix_sizes.extend([size]),
                Request::Block(height) => round.heights.extend([height]),
                Request::Samples => {}
            }
        }
        self.verifier.open_round(endpoint, self.find_tip(chain), &round)
    }

    /// Opens a round about `chain` whose answer no test needs.
    pub fn open_any_round(&mut self, endpoint: Endpoint, chain: &Chain) -> RequestId {
        self.open_round(endpoint, chain, &[Request::Block(3)]).unwrap()
    }

    /// Answers `id` over Noise like an honest node of `chain`, and checks each response against its size limit.
    pub fn answer_request(&mut self, id: RequestId, chain: &Chain) {
        let request = self.verifier.start_attempt(id);
        for message in StreamResponder::new(KEY_PAIRS[0].clone()).respond(chain, &request).unwrap() {
            if self.is_open(id) {
                assert!(message.len() <= self.verifier.get_read_limit(id));
                self.verifier.add_message(id, &message);
            }
        }
    }

    /// Makes the peer at `index` answer `requests` about `chain`, and all its samples.
    pub fn send_answers(&mut self, index: usize, chain: &Chain, requests: &[Request]) {
        if let Some(id) = self.open_round(to_endpoint(index), chain, requests) {
            self.answer_request(id, chain);
            let tip = self.find_tip(chain);
            self.answered.extend(requests.iter().map(|request| (tip, *request)));
        }
    }

    /// Makes the first claimant of `chain` answer `requests`, even if it withholds them otherwise.
    pub fn fetch_data(&mut self, chain: &Chain, requests: &[Request]) {
        let peer = self.evidence().list_claims(self.find_tip(chain)).next().unwrap().peer;
        self.send_answers(peer.0, chain, requests);
    }

    /// Makes both chains open the prefixes and the block that locate their fork at `height` exactly.
    pub fn locate_fork(&mut self, chains: [&Chain; 2], height: u64) {
        chains.into_iter().for_each(|chain| self.fetch_data(chain, &list_fork_requests(height)));
    }

    /// Opens the lowest blocks of `chain` until the sync has `header_count` headers.
    pub fn spend_headers(&mut self, chain: &Chain, header_count: usize) {
        let heights = (1..chain.tip().height).filter(|height| !self.get_tip(chain).has_opened(*height));
        let requests =
            Vec::from_iter(heights.take(header_count - self.evidence().count_headers()).map(Request::Block));
        requests.chunks(512).for_each(|requests| self.fetch_data(chain, requests));
        assert_eq!(self.evidence().count_headers(), header_count);
    }

    /// Draws `count` samples of `chain` after its block at `height`.
    pub fn draw_samples(&mut self, chain: &Chain, height: u64, count: usize) {
        self.verifier.draw_samples(self.find_tip(chain), read_block(chain, height).work, count);
    }

    /// Like [`Self::draw_samples`], and the first claimant answers them.
    pub fn fetch_samples(&mut self, chain: &Chain, height: u64, count: usize) {
        self.draw_samples(chain, height, count);
        self.fetch_data(chain, &[Request::Samples]);
    }

    /// Returns the requests about `chain` that have been answered.
    pub fn list_answered(&self, chain: &Chain) -> Vec<Request> {
        let tip = self.find_tip(chain);
        self.answered.iter().filter(|(other, _)| *other == tip).map(|(_, request)| *request).collect()
    }

    pub fn build_requirement(&self, leader: &Chain, rival: &Chain) -> Requirement {
        self.evidence().build_requirement(self.find_tip(leader), self.find_tip(rival))
    }

    /// Returns what `leader` lacks against `rival`, or `None` if that exceeds the budget.
    pub fn find_audit_gap(&self, leader: &Chain, rival: &Chain) -> Option<AuditGap> {
        self.evidence().find_audit_gap(
            self.find_tip(leader),
            leader.proof(),
            &self.build_requirement(leader, rival),
        )
    }

    /// Examines each heavier tip and then `chain`, and checks the adoption of `chain`.
    pub fn run_sync(&mut self, chain: &Chain) -> Result<VerifiedChain, Missing> {
        for heavier in self.list_ranked_chains().iter().filter(|other| other.tip().work > chain.tip().work) {
            self.examine_tip(heavier);
        }
        self.examine_tip(chain);
        self.evidence().check_adoption(self.find_tip(chain), self.unix_time)
    }

    fn list_ranked_chains(&self) -> Vec<Chain> {
        let find_chain = |tip: TipIndex| {
            let block = self.evidence().get_tip(tip).block();
            self.peers.iter().map(|peer| &peer.chain).find(|chain| chain.tip() == block).cloned()
        };
        self.evidence().rank_tips().into_iter().filter_map(find_chain).collect()
    }

    /// Sends each of `requests` to the first claimant of `chain` that serves it. Returns whether all were served.
    fn request_data(&mut self, chain: &Chain, requests: &[Request]) -> bool {
        let mut requests = requests.to_vec();
        for claimant in self.evidence().list_claimants(&[self.find_tip(chain)]) {
            let peer = &self.peers[claimant.0];
            let is_served =
                |request: &mut Request| peer.chain.tip() == chain.tip() && !(peer.is_withheld)(*request);
            let served: Vec<_> = requests.extract_if(.., is_served).collect();
            if !served.is_empty() {
                self.send_answers(claimant.0, chain, &served);
            }
        }
        requests.is_empty()
    }

    /// Requests all that the adoption of `chain` needs, from the peers that serve it.
    fn examine_tip(&mut self, chain: &Chain) {
        let tip = self.find_tip(chain);
        self.verifier.merge_known_headers(tip);
        self.request_data(chain, &[WHOLE_PROOF]);
        self.request_data(chain, &[Request::Ancestry]);
        if self.get_tip(chain).proof().is_none() {
            return;
        }
        for rival in self.list_ranked_chains().iter().filter(|other| other.tip().work <= chain.tip().work) {
            let (evidence, other) = (self.evidence(), self.find_tip(rival));
            if other == tip
                || evidence.is_settled(tip, other)
                || evidence.is_audit_remembered(tip, other)
                || evidence.find_audited_tip(tip, other).is_some()
            {
                continue;
            }
            let requests = list_fork_requests(find_fork_height(chain, rival));
            self.request_data(chain, &requests);
            self.request_data(rival, &requests);
            let requirement = self.build_requirement(chain, rival);
            if self.evidence().find_close_race(tip, &requirement).is_none() {
                self.run_audit(chain, &requirement);
            }
        }
        let evidence = self.evidence();
        let requirements =
            [evidence.find_stored_requirement(tip), evidence.find_sparse_requirement(chain.proof())];
        requirements.iter().flatten().for_each(|requirement| self.run_audit(chain, requirement));
    }

    /// Requests what `chain` lacks for `requirement`, the samples of the longest span first.
    pub fn run_audit(&mut self, chain: &Chain, requirement: &Requirement) {
        let tip = self.find_tip(chain);
        for _ in 0..AUDIT_ROUND_LIMIT {
            let Some(gap) = self.evidence().find_audit_gap(tip, chain.proof(), requirement) else { return };
            self.request_data(chain, &Vec::from_iter(gap.heights.into_iter().map(Request::Block)));
            let Some(&(start_work, count)) = gap.draws.first() else { return };
            assert!(count < 1000, "the gap has {count} samples, which exceeds the budget");
            // A batch has room for about 600 samples.
            for count in [count / 2, count.div_ceil(2)] {
                self.verifier.draw_samples(tip, start_work, count);
                if !self.request_data(chain, &[Request::Samples]) {
                    return;
                }
            }
        }
        panic!("the audit has a gap after {AUDIT_ROUND_LIMIT} rounds");
    }
}

fn list_fork_requests(height: u64) -> [Request; 3] {
    [Request::Prefix(height + 1), Request::Prefix(height + 2), Request::Block(height)]
}

fn find_fork_height(first: &Chain, second: &Chain) -> u64 {
    let heights = Vec::from_iter(1..=first.tip().height.min(second.tip().height));
    heights.partition_point(|height| read_block(first, *height) == read_block(second, *height)) as u64
}
