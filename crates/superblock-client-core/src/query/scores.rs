//! Each rival's score, which the decision does not need.

use std::time::Duration;

use litemap::LiteMap;
use superblock_chain::{BlockReference, Consensus, Hash};
use superblock_proof::{OpeningRequest, Score, Segment, compute_score};
use superblock_wire::{Request, Response};

use super::{
    exchanges::{Answer, Exchanges, SHORT_QUERY_TIMEOUT},
    machine::QueryHandler,
};
use crate::sync::Endpoint;

/// A tip, and its fork point with the adopted chain.
pub type Rival = (BlockReference, BlockReference);

/// Returns the score of an argument that ends in one of `linked_hashes`.
fn score_argument(
    consensus: &Consensus,
    argument: &Segment,
    linked_hashes: &[Hash],
    (tip, fork_point): Rival,
) -> Option<Score> {
    let headers = argument.decode(consensus).ok()?;
    let is_valid = linked_hashes.contains(&headers.last()?.hash)
        && headers[0].header.height > fork_point.height
        && headers.iter().all(|header| consensus.check_header(&header.header, &header.hash).is_ok())
        && headers.windows(2).all(|pair| consensus.check_pair(&pair[0].header, &pair[1].header).is_ok());
    is_valid.then(|| compute_score(consensus, &headers, tip.work.saturating_sub(fork_point.work)))
}

/// Asks each candidate for the best argument of its tip.
pub struct ScoreFetch<'a> {
    consensus: &'a Consensus,
    /// By candidate.
    rivals: Vec<Rival>,
    is_started: bool,
    /// By candidate, the blocks to which its tip is proved to link.
    linked_hashes: LiteMap<usize, Vec<Hash>>,
    scores: Vec<(Rival, Score)>,
}

impl<'a> ScoreFetch<'a> {
    /// `rivals` has one entry for each candidate.
    pub fn new(consensus: &'a Consensus, rivals: Vec<Rival>) -> Self {
        Self { consensus, rivals, is_started: false, linked_hashes: LiteMap::new(), scores: Vec::new() }
    }

    /// Returns the score of `rival`, if any candidate has proved it.
    pub fn find_score(&self, rival: Rival) -> Option<Score> {
        self.scores.iter().find_map(|(scored, score)| (*scored == rival).then_some(*score))
    }
}

impl QueryHandler for ScoreFetch<'_> {
    fn get_timeout(&self) -> Duration {
        SHORT_QUERY_TIMEOUT
    }

    fn handle_answer(&mut self, exchanges: &mut Exchanges, Answer { peer, claim, response, .. }: Answer) {
        let rival @ (tip, fork_point) = self.rivals[peer];
        match (self.linked_hashes.remove(&peer), claim, response) {
            (None, Some(claim), Response::Opening(opening)) if claim.tip.compute_hash() == tip.hash => {
                let request = OpeningRequest::default();
                if let Ok(opened) = opening.verify(self.consensus, &claim.tip.header, tip.hash, &request) {
                    let hashes = opened.tip_interlink.iter().map(|entry| entry.hash);
                    self.linked_hashes.insert(peer, hashes.chain([tip.hash]).collect());
                    exchanges
                        .start_requests(peer, vec![Request::Argument { after_height: fork_point.height }]);
                }
            }
            (Some(hashes), _, Response::Segment { segment, .. }) => {
                let score = score_argument(self.consensus, &segment, &hashes, rival);
                self.scores.extend(score.map(|score| (rival, score)));
            }
            _ => {}
        }
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        if !std::mem::replace(&mut self.is_started, true) {
            for (peer, (tip, _)) in self.rivals.iter().enumerate() {
                // An empty opening proves the tip's interlink, which links the argument to the tip.
                let request = Request::Opening(OpeningRequest::default());
                exchanges.open(Endpoint { peer, replica: 0 }, Some(tip.hash), Some(request));
            }
        } else if self.rivals.iter().all(|rival| self.find_score(*rival).is_some()) {
            exchanges.close_all();
        }
    }
}
