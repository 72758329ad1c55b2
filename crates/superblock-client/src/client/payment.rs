//! The search for a payment proof.

use std::{collections::BTreeMap, ops::ControlFlow};

use superblock_chain::{BlockReference, Hash, SealedHeader, payload::compute_path_root};
use superblock_proof::{BlockLocation, InclusionProof, Opening, OpeningRequest};
use superblock_wire::{Request, Response, encode};

use super::queries::{QUERY_TIMEOUT, Queries};
use crate::{Confirmation, PaymentReport, decision::AdoptedChain};

/// A peer's statement that the transaction is below a block that both chains contain.
struct SharedInclusion {
    height: u64,
    /// The root that the peer's path from the transaction leads to.
    payload_root: Hash,
    /// A header of the adopted proof, at least k deep and below the peer's tip.
    anchor: BlockReference,
    path_byte_count: usize,
}

impl SharedInclusion {
    fn build_request(&self) -> OpeningRequest {
        OpeningRequest { heights: vec![self.height, self.anchor.height], ..OpeningRequest::default() }
    }
}

/// Keeps the lowest block, because a hostile miner can repeat a transaction in a later one. Breaks
/// once that block is k deep.
fn record_confirmation(
    report: &mut PaymentReport,
    adopted: &AdoptedChain,
    block: BlockReference,
    proof_byte_count: usize,
) -> ControlFlow<()> {
    if report.confirmation.is_none_or(|best| block.height < best.block.height) {
        let confirmation_count = adopted.tip.height - block.height + 1;
        report.confirmation = Some(Confirmation { block, confirmation_count, proof_byte_count });
    }
    if block.height <= adopted.stable_tip.height { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
}

impl Queries<'_, '_> {
    /// Only a proof that verifies counts, and a denial ends nothing. A proof that fails blames no
    /// peer: an honest one may hold the transaction on another branch.
    pub(super) async fn find_payment(&mut self, id: Hash, report: &mut PaymentReport) {
        let (consensus, adopted) = (&self.client.network.consensus, self.adopted);
        let mut failed_proofs = Vec::new();
        let on_response = |peer, response| {
            if let Response::Inclusion(Some(inclusion)) = response {
                match inclusion.verify(consensus, &adopted.chain.proof, &id) {
                    Ok(block) => {
                        return record_confirmation(report, adopted, block, encode(&inclusion).len());
                    }
                    Err(_) => failed_proofs.push((peer, inclusion)),
                }
            }
            ControlFlow::Continue(())
        };
        let request = Request::Inclusion { id, stable_height: adopted.stable_tip.height };
        let counts = self.run_query(self.address_answering_peers(&request), QUERY_TIMEOUT, on_response).await;
        (report.asked_peer_count, report.answered_peer_count) = (counts.asked_count, counts.answered_count);
        if report.confirmation.is_none_or(|found| found.block.height > adopted.stable_tip.height) {
            let find_shared =
                |(peer, inclusion)| Some((peer, self.find_shared_inclusion(peer, &inclusion, &id)?));
            let inclusions = failed_proofs.into_iter().filter_map(find_shared).collect();
            self.open_shared_inclusions(&inclusions, report).await;
        }
    }

    fn find_shared_inclusion(
        &self,
        peer: usize,
        inclusion: &InclusionProof,
        id: &Hash,
    ) -> Option<SharedInclusion> {
        let BlockLocation::History { block, .. } = &inclusion.location else { return None };
        let report = self.peers.iter().find(|report| report.peer == peer)?;
        let height_limit = report.fork?.fork_point.height.min(report.tip?.height.checked_sub(1)?);
        let anchor =
            self.adopted.chain.proof.find_at_or_below(height_limit.min(self.adopted.stable_tip.height));
        (1..=anchor.header.height).contains(&block.header.height).then(|| SharedInclusion {
            height: block.header.height,
            payload_root: compute_path_root(id, &inclusion.payload_path),
            anchor: anchor.to_reference(),
            path_byte_count: encode(&inclusion.payload_path).len(),
        })
    }

    /// A peer that is far behind or on a deep fork has no path to the adopted chain's newest blocks.
    /// It opens the payment's block and the anchor in its own history instead, so that the other
    /// peers cannot hide a payment that it has.
    async fn open_shared_inclusions(
        &mut self,
        inclusions: &BTreeMap<usize, SharedInclusion>,
        report: &mut PaymentReport,
    ) {
        let (consensus, adopted) = (&self.client.network.consensus, self.adopted);
        let mut tips = BTreeMap::<usize, SealedHeader>::new();
        let on_claim = |peer, response| {
            if let Response::Claim(claim) = response
                && claim.tip.header.height > inclusions[&peer].anchor.height
                && consensus.check_header(&claim.tip.header, &claim.tip.compute_hash()).is_ok()
            {
                tips.insert(peer, claim.tip);
            }
            ControlFlow::Continue(())
        };
        self.run_query(
            inclusions.keys().map(|peer| (*peer, Request::Claim)).collect(),
            QUERY_TIMEOUT,
            on_claim,
        )
        .await;

        // An opened block's hash covers the tree before it, so the anchor's hash fixes the payment's block.
        let verify_opening = |inclusion: &SharedInclusion, tip: &SealedHeader, opening: &Opening| {
            let verified = opening
                .verify(consensus, &tip.header, tip.compute_hash(), &inclusion.build_request())
                .ok()?;
            let (header, hash) = verified.blocks.first()?;
            let has_anchor = verified.blocks.last()?.1 == inclusion.anchor.hash;
            let has_payment = opening.blocks.first()?.content.payload_root == inclusion.payload_root;
            (has_anchor && has_payment).then(|| header.to_reference(*hash))
        };
        let on_opening = |peer, response| {
            let (Response::Opening(opening), inclusion) = (response, &inclusions[&peer]) else {
                return ControlFlow::Continue(());
            };
            verify_opening(inclusion, &tips[&peer], &opening).map_or(ControlFlow::Continue(()), |block| {
                record_confirmation(
                    report,
                    adopted,
                    block,
                    inclusion.path_byte_count + encode(&opening).len(),
                )
            })
        };
        let requests =
            tips.keys().map(|peer| (*peer, Request::Opening(inclusions[peer].build_request()))).collect();
        self.run_query(requests, QUERY_TIMEOUT, on_opening).await;
    }
}
