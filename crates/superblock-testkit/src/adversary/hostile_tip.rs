//! The responses that are most consistent with one hostile tip.

use std::sync::Arc;

use superblock_chain::{ChainView, ReadError};
use superblock_proof::{AncestryProof, InclusionProof, KnownHeaders, Opening, OpeningRequest, ProofError, Prover};
use superblock_wire::{Request, RespondError, Response, build_responses, message::{get_ancestor_heights, shorten_hash}};

use super::{Adversary, context::Fork};

/// One tip that an adversary claims.
pub(super) struct HostileTip {
    pub prover: Prover,
    /// The blocks of the tip's history tree, which may differ from the prover's.
    pub history: Arc<dyn ChainView>,
    /// The headers of the proof, or `None` if the proof does not verify.
    proof_headers: Option<KnownHeaders>,
}

impl HostileTip {
    pub fn new(Fork { chain, history, .. }: Fork) -> Result<Self, ReadError> {
        let history = history.unwrap_or_else(|| chain.clone());
        let prover = Prover::new(chain)?;
        Ok(Self { proof_headers: verify_proof(&prover).ok(), prover, history })
    }

    /// Returns the responses that are most consistent with the claim.
    pub fn build_responses(
        &self,
        adversary: &Adversary,
        request: &Request,
    ) -> Result<Vec<Response>, RespondError> {
        let mut responses = build_responses(&self.prover, true, request)?;
        for response in &mut responses {
            match (response, request) {
                (Response::Claim(claim), _) if adversary.behaviour.has_honest_ancestors => {
                    let heights = get_ancestor_heights(adversary.honest.consensus(), claim.tip.header.height);
                    for (ancestor, height) in claim.ancestors.iter_mut().zip(heights) {
                        if let Ok(record) = adversary.honest.read_record(height) {
                            *ancestor = shorten_hash(&record.hash);
                        }
                    }
                }
                (Response::Opening(opening), Request::Opening(request)) => *opening = self.build_opening(request)?,
                (
                    Response::Ancestry(ancestry),
                    Request::Update { stored_height } | Request::Ancestry { stored_height },
                ) => *ancestry = AncestryProof::build(&*self.history, *stored_height)?,
                (Response::Inclusion(inclusion), Request::Inclusion { id, stable_height }) => {
                    *inclusion = InclusionProof::build(&*self.history, id, *stable_height)?;
                }
                _ => {}
            }
        }
        Ok(responses)
    }

    /// An opening normally omits the interlink entries that follow from the preceding opened block.
    /// Where the interlinks do not follow the history, each block must list all of its entries.
    fn build_opening(&self, request: &OpeningRequest) -> Result<Opening, ReadError> {
        let (mut opening, tip) = (Opening::build(&*self.history, request)?, self.prover.proof().tip());
        if opening.verify(self.history.consensus(), &tip.header, tip.hash, request).is_err() {
            let blocks = opening.blocks.iter_mut().map(|block| (block.header.height, &mut block.content));
            for (height, content) in blocks.chain([(tip.header.height, &mut opening.tip)]) {
                let records = self.history.read_interlink(height)?.into_iter();
                content.interlink =
                    records.filter(|record| record.header.height > 0).map(|record| record.hash).collect();
            }
        }
        Ok(opening)
    }

    /// Returns whether a client could use `response` as evidence against this tip.
    pub fn is_refuting(&self, request: &Request, response: &Response) -> bool {
        match (request, response) {
            (Request::Opening(request), Response::Opening(opening)) => {
                self.check_opening(request, opening).is_err()
            }
            (_, Response::Segment { .. }) => self.proof_headers.is_none(),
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
