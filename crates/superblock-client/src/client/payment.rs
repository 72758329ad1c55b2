//! The search for a payment proof.
//!
//! A block's confirmations are limited by the work of the headers that commit to it. An inclusion
//! proof's path ends at the block k deep, which shows only the work above that block. So a deep
//! payment's block is then opened together with the first proof header above it, its anchor.

use std::collections::BTreeMap;

use superblock_chain::{BlockReference, Consensus, Hash, Header, SealedHeader, payload::compute_path_root};
use superblock_proof::{BlockLocation, InclusionProof, Opening, OpeningRequest};
use superblock_wire::{Claim, Request, Response, encode};

use super::queries::{MAXIMUM_RESPONSE_BYTES, QUERY_TIMEOUT, Queries};
use crate::{
    Confirmation, PaymentReport,
    query::{Step, Suspended},
    sync::VerifiedChain,
};

/// A peer's statement that the transaction is in a block of the anchor's history.
struct DeepInclusion {
    height: u64,
    /// The root that the peer's path from the transaction leads to.
    payload_root: Hash,
    anchor: BlockReference,
    path_byte_count: usize,
}

impl DeepInclusion {
    fn build_request(&self) -> OpeningRequest {
        OpeningRequest { heights: vec![self.height, self.anchor.height], ..OpeningRequest::default() }
    }

    /// Returns the payment's block. An opened block's hash covers the tree before it, so the anchor's
    /// hash fixes that block, whichever tip the peer answers for.
    fn verify_opening(
        &self,
        consensus: &Consensus,
        tip: &SealedHeader,
        opening: &Opening,
    ) -> Option<(Header, Hash)> {
        let tip_hash = tip.compute_hash();
        consensus.check_header(&tip.header, &tip_hash).ok()?;
        let mut blocks = opening.verify(consensus, &tip.header, tip_hash, &self.build_request()).ok()?.blocks;
        blocks.push((tip.header, tip_hash));
        let has_anchor = blocks.iter().any(|(_, hash)| *hash == self.anchor.hash);
        let has_payment = opening.blocks.first()?.content.payload_root == self.payload_root;
        (has_anchor && has_payment).then(|| blocks[0])
    }
}

struct PaymentSearch<'a> {
    consensus: &'a Consensus,
    verified: &'a VerifiedChain,
    id: Hash,
    /// By peer, while the opening is awaited.
    inclusions: BTreeMap<usize, DeepInclusion>,
    report: &'a mut PaymentReport,
}

impl PaymentSearch<'_> {
    fn get_stable_height(&self) -> u64 {
        self.consensus.get_stable_height(self.verified.tip().height)
    }

    /// Only a proof that verifies counts, and a denial ends nothing. A proof that fails blames no
    /// peer: an honest one may hold the transaction on another branch.
    fn handle_response(&mut self, peer: usize, claim: &Claim, response: Response) -> Step {
        let step = match (self.inclusions.remove(&peer), response) {
            (None, Response::Inclusion(None)) => Step::FinishPeer,
            (None, Response::Inclusion(Some(inclusion))) => self.handle_inclusion(peer, claim, &inclusion),
            (Some(inclusion), Response::Opening(opening)) => {
                let byte_count = inclusion.path_byte_count + encode(&opening).len();
                (inclusion.verify_opening(self.consensus, &claim.tip, &opening))
                    .map_or(Step::FinishPeer, |block| {
                        self.record_confirmation(block, inclusion.anchor.height, byte_count)
                    })
            }
            _ => return Step::FinishPeer,
        };
        self.report.answered_peer_count += usize::from(!matches!(step, Step::Ask(_)));
        step
    }

    /// A peer that is far behind or on a deep fork has no path to the adopted chain's newest blocks, but
    /// can open an anchor that it shares. So the other peers cannot hide a payment that it has.
    fn handle_inclusion(&mut self, peer: usize, claim: &Claim, inclusion: &InclusionProof) -> Step {
        let (proof, byte_count) = (self.verified.proof(), encode(inclusion).len());
        let block = inclusion.verify(self.consensus, proof, &self.id).ok();
        if let Some(header) =
            block.and_then(|block| proof.find_header(block.height).filter(|header| header.hash == block.hash))
        {
            return self.record_confirmation((header.header, header.hash), header.header.height, byte_count);
        }
        let BlockLocation::History { block: opened, path } = &inclusion.location else {
            return Step::FinishPeer;
        };
        if let Some(block) = block {
            // This lower count stands if no peer opens the anchor.
            self.record_confirmation((opened.header, block.hash), path.root_height, byte_count);
        }
        let height = opened.header.height;
        let height_limit = self.get_stable_height().min(claim.tip.header.height);
        let anchor =
            height.checked_sub(1).and_then(|parent_height| proof.get_headers_after(parent_height).first());
        let Some(anchor) = anchor.filter(|anchor| anchor.header.height <= height_limit) else {
            return Step::FinishPeer;
        };
        let inclusion = DeepInclusion {
            height,
            payload_root: compute_path_root(&self.id, &inclusion.payload_path),
            anchor: anchor.to_reference(),
            path_byte_count: encode(&inclusion.payload_path).len(),
        };
        let request = Request::Opening(inclusion.build_request());
        self.inclusions.insert(peer, inclusion);
        Step::Ask(request)
    }

    /// Keeps the most confirmations, because a hostile miner can repeat a transaction in a later block.
    /// The search ends once the block is k deep.
    fn record_confirmation(
        &mut self,
        (header, hash): (Header, Hash),
        root_height: u64,
        proof_byte_count: usize,
    ) -> Step {
        let confirmation_count =
            self.verified.count_confirmations(self.consensus, header.height, root_height);
        if self.report.confirmation.is_none_or(|best| confirmation_count > best.confirmation_count) {
            let (block, block_timestamp) = (header.to_reference(hash), header.timestamp);
            self.report.confirmation =
                Some(Confirmation { block, block_timestamp, confirmation_count, proof_byte_count });
        }
        if header.height <= self.get_stable_height() { Step::FinishAll } else { Step::FinishPeer }
    }
}

impl Queries<'_> {
    pub(super) async fn find_payment(
        &mut self,
        verified: &VerifiedChain,
        id: Hash,
        report: &mut PaymentReport,
    ) -> Result<(), Suspended> {
        let consensus = &self.client.network.consensus;
        let mut search = PaymentSearch { consensus, verified, id, inclusions: BTreeMap::new(), report };
        let request = Request::Inclusion { id, stable_height: search.get_stable_height() };
        let queries = self.address_answering_peers(verified, &request);
        search.report.asked_peer_count = queries.len();
        let on_response = |peer, claim: &Claim, response| search.handle_response(peer, claim, response);
        self.run_queries(queries, QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, on_response).await
    }
}
