//! Each rival's score, which the decision does not need.

use std::{collections::BTreeMap, time::Duration};

use superblock_chain::{BlockReference, Consensus, Hash};
use superblock_client_core::{query::Step, sync::Endpoint};
use superblock_proof::{OpeningRequest, Score, Segment, compute_score};
use superblock_wire::{Claim, Request, Response};

use super::{
    Client,
    queries::{MAXIMUM_RESPONSE_BYTES, Queries, SHORT_QUERY_TIMEOUT},
};
use crate::{PeerOutcome, PeerSummary, SyncReport, io::Session};

/// Returns the tip and the fork point of a peer whose score is missing.
fn find_rival(peer: &PeerSummary) -> Option<(BlockReference, BlockReference)> {
    let fork = peer.fork.filter(|fork| fork.peer_score.is_none() && peer.outcome == PeerOutcome::Lighter)?;
    Some((peer.tip?, fork.fork_point))
}

/// Returns the score of an argument that ends in one of `linked_hashes`.
fn score_argument(
    consensus: &Consensus,
    argument: &Segment,
    linked_hashes: &[Hash],
    (tip, fork_point): (BlockReference, BlockReference),
) -> Option<Score> {
    let headers = argument.decode(consensus).ok()?;
    let is_valid = linked_hashes.contains(&headers.last()?.hash)
        && headers[0].header.height > fork_point.height
        && headers.iter().all(|header| consensus.check_header(&header.header, &header.hash).is_ok())
        && headers.windows(2).all(|pair| consensus.check_pair(&pair[0].header, &pair[1].header).is_ok());
    is_valid.then(|| compute_score(consensus, &headers, tip.work.saturating_sub(fork_point.work)))
}

impl Client {
    /// Asks the peers on lighter forks for their best arguments, and fills in each `fork.peer_score` of
    /// `report` that one of them proves. The report's costs do not include this.
    pub async fn explain_forks(&self, report: &mut SyncReport) {
        let consensus = &self.network.consensus;
        let (addresses, rivals): (Vec<_>, Vec<_>) =
            report.peers.iter().filter_map(|peer| Some((peer.peer.clone(), find_rival(peer)?))).unzip();
        let mut session = Session::new(consensus, &addresses, self.options.environment.clone());
        let mut queries = Queries::new(self, &mut session, &[], Duration::MAX);
        // An empty opening proves the tip's interlink, which links the argument to the tip.
        let request = OpeningRequest::default();
        let create_query = |(peer, (tip, _)): (usize, &(BlockReference, _))| {
            let endpoint = Endpoint { peer, replica: 0 };
            queries.create_query(endpoint, Some(tip.hash), Request::Opening(request.clone()))
        };
        let first_queries = rivals.iter().enumerate().map(create_query).collect();
        let (mut linked_hashes, mut scores) = (BTreeMap::<usize, Vec<Hash>>::new(), Vec::new());
        let on_response = |peer: usize, claim: &Claim, response| {
            let (tip, fork_point) = rivals[peer];
            match (linked_hashes.remove(&peer), response) {
                (None, Response::Opening(opening)) if claim.tip.compute_hash() == tip.hash => {
                    if let Ok(opened) = opening.verify(consensus, &claim.tip.header, tip.hash, &request) {
                        let hashes = opened.tip_interlink.iter().map(|entry| entry.hash);
                        linked_hashes.insert(peer, hashes.chain([tip.hash]).collect());
                        return Step::Ask(Request::Argument { after_height: fork_point.height });
                    }
                }
                (Some(hashes), Response::Segment { segment, .. }) => {
                    scores.extend(
                        score_argument(consensus, &segment, &hashes, rivals[peer])
                            .map(|score| (rivals[peer], score)),
                    );
                }
                _ => {}
            }
            let is_complete = rivals.iter().all(|rival| scores.iter().any(|(scored, _)| scored == rival));
            if is_complete { Step::FinishAll } else { Step::FinishPeer }
        };
        // The scores that arrived before a suspension remain true.
        let _ = queries
            .run_queries(first_queries, SHORT_QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, on_response)
            .await;
        for peer in &mut report.peers {
            let score = scores.iter().find(|(rival, _)| Some(*rival) == find_rival(peer));
            if let Some((fork, (_, score))) = peer.fork.as_mut().zip(score) {
                fork.peer_score = Some(*score);
            }
        }
    }
}
