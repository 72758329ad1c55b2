//! The responses that are most consistent with one hostile tip.

use std::sync::Arc;

use superblock_chain::{ChainView, ReadError};
use superblock_proof::{KnownHeaders, Opening, OpeningRequest, ProofError, Prover};
use superblock_responder::{TipSource, build_claim, build_details};
use superblock_wire::{
    Claim, ClaimDetails, Request, Response,
    message::{get_ancestor_heights, get_parent_heights, shorten_hash},
};

use super::context::Fork;

/// One tip that an adversary claims.
pub(super) struct HostileTip {
    /// Its view is the chain that the interlink leads to.
    pub prover: Prover,
    /// The same proof, with the blocks of the tip's history tree as its view.
    pub history_prover: Arc<Prover>,
    pub claim: (Claim, ClaimDetails),
    /// The headers of the proof, or `None` if the proof does not verify.
    proof_headers: Option<KnownHeaders>,
}

impl HostileTip {
    /// The claim names the blocks of `named_chain` as the tip's ancestors, where that has them.
    pub fn new(fork: Fork, named_chain: Option<&dyn ChainView>) -> Result<Arc<Self>, ReadError> {
        let prover = Prover::new(fork.chain.clone())?;
        let history_prover = prover.with_view(fork.history.unwrap_or(fork.chain));
        let history_prover = Arc::new(history_prover.expect("both views of a fork have the same tip"));
        let (mut claim, mut details) = (build_claim(&prover, true), build_details(&prover, 0));
        let tip_height = prover.tip().height;
        let heights = get_ancestor_heights(prover.view().consensus(), tip_height)
            .into_iter()
            .chain(get_parent_heights(tip_height));
        for (ancestor, height) in claim.ancestors.iter_mut().chain(&mut details.parents).zip(heights) {
            if let Some(Ok(record)) = named_chain.map(|chain| chain.read_record(height)) {
                *ancestor = shorten_hash(&record.hash);
            }
        }
        let proof_headers = verify_proof(&prover).ok();
        Ok(Arc::new(Self { prover, history_prover, claim: (claim, details), proof_headers }))
    }

    /// Changes an honest responder's `response` to the one that is most consistent with the claim.
    pub fn adapt_response(&self, request: &Request, response: &mut Response) -> Result<(), ReadError> {
        match (request, response) {
            (_, Response::Claim(claim)) => *claim = self.claim.0,
            (_, Response::Details { details, .. }) => *details = self.claim.1,
            (Request::Opening(request), Response::Opening(opening)) => {
                self.complete_interlinks(request, opening)?
            }
            _ => {}
        }
        Ok(())
    }

    /// An opening normally omits the interlink entries that follow from the preceding opened block.
    /// Where the interlinks do not follow the history, each block must list all of its entries.
    fn complete_interlinks(&self, request: &OpeningRequest, opening: &mut Opening) -> Result<(), ReadError> {
        let (history, tip) = (self.history_prover.view(), self.prover.proof().tip());
        if opening.verify(history.consensus(), &tip.header, tip.hash, request).is_err() {
            let blocks = opening.blocks.iter_mut().map(|block| (block.header.height, &mut block.content));
            for (height, content) in blocks.chain([(tip.header.height, &mut opening.tip)]) {
                let records = history.read_interlink(height)?.into_iter();
                content.interlink =
                    records.filter(|record| record.header.height > 0).map(|record| record.hash).collect();
            }
        }
        Ok(())
    }

    /// Returns whether a client could use `response` as evidence against this tip.
    pub fn is_refuting(&self, request: &Request, response: &Response) -> bool {
        match (request, response) {
            (Request::Opening(request), Response::Opening(opening)) => {
                self.check_opening(request, opening).is_err()
            }
            (_, Response::Segment { .. }) => {
                self.proof_headers.is_none() || self.claim != self.history_prover.get_claim()
            }
            _ => false,
        }
    }

    fn check_opening(&self, request: &OpeningRequest, opening: &Opening) -> Result<(), ProofError> {
        let (consensus, proof) = (self.prover.view().consensus(), self.prover.proof());
        let tip = proof.tip();
        let verified = opening.verify(consensus, &tip.header, tip.hash, request)?;
        verified.check_suffix(proof)?;
        let mut known_headers = match &self.proof_headers {
            Some(proof_headers) => proof_headers.clone(),
            None => KnownHeaders::new(consensus, tip.header, tip.hash)?,
        };
        verified
            .blocks
            .into_iter()
            .try_for_each(|(header, hash)| known_headers.insert_header(consensus, header, hash))
    }
}

fn verify_proof(prover: &Prover) -> Result<KnownHeaders, ProofError> {
    let consensus = prover.view().consensus();
    let proof = superblock_proof::Proof::verify_file(consensus, &prover.proof().encode_file())?;
    let mut known_headers = KnownHeaders::new(consensus, prover.proof().tip().header, prover.tip().hash)?;
    for header in proof.headers() {
        known_headers.insert_header(consensus, header.header, header.hash)?;
    }
    Ok(known_headers)
}
