//! Requests and verifies the proofs of payments and blocks.
//!
//! A block's confirmations are limited by the work of the headers that commit to it. So a block that is
//! no proof header is opened together with the first proof header above it, its anchor. A peer first
//! locates the payments, and then opens many blocks at once, which share their history nodes.

use std::collections::BTreeSet;

use litemap::LiteMap;
use superblock_chain::{
    BlockReference, Consensus, Hash, Header, interlink::compute_content_hash, payload::compute_path_root,
};
use superblock_proof::{
    BlockLocation, InclusionProof, MAXIMUM_OPENED_BLOCKS, Opening, OpeningRequest, ProofHeader,
};
use superblock_wire::{Claim, Request, encode};

use super::{
    payment::{Confirmation, Payment},
    results::{ProvenBlock, SearchResults},
};
use crate::sync::{Endpoint, VerifiedChain};

/// What a search looks for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Item {
    /// The block at this height.
    Height(u64),
    Payment(Hash),
}

/// A peer's statement that a transaction is in a block that must be opened.
struct Location {
    id: Hash,
    /// The root that the peer's path from the transaction leads to.
    payload_root: Hash,
    byte_count: usize,
}

pub(super) struct Proofs<'a> {
    pub(super) consensus: &'a Consensus,
    pub(super) verified: &'a VerifiedChain,
    /// Only its proofs count.
    listed_entry: Option<Endpoint>,
    pub(super) search_results: SearchResults,
    /// It includes the payments whose proven blocks are not stable. A miner can repeat a transaction, and a hostile peer can
    /// prove the later block.
    pub(super) unproven: BTreeSet<Item>,
    /// What each peer still has to prove, by peer and height.
    locations: LiteMap<(usize, u64), Vec<Location>>,
}

impl<'a> Proofs<'a> {
    pub(super) fn new(
        consensus: &'a Consensus,
        verified: &'a VerifiedChain,
        listed_entry: Option<Endpoint>,
    ) -> Self {
        Self {
            consensus,
            verified,
            listed_entry,
            search_results: SearchResults {
                stable_height: verified.stable_tip().height,
                stable_confirmation_count: consensus.suffix_length(),
                ..SearchResults::default()
            },
            unproven: BTreeSet::new(),
            locations: LiteMap::new(),
        }
    }

    pub(super) fn is_entry(&self, peer: usize) -> bool {
        self.listed_entry.is_some_and(|entry| entry.peer == peer)
    }

    /// Returns whether a peer has answered about the payment `item`.
    pub(super) fn has_answer(&self, item: &Item) -> bool {
        matches!(item, Item::Payment(id) if self.search_results.payments.contains_key(id))
    }

    /// Returns the height of the earliest block that is proved to hold the payment `id`.
    fn find_proven_height(&self, id: &Hash) -> Option<u64> {
        Some(self.search_results.payments.get(id)?.confirmation?.block.height)
    }

    /// Returns whether every open item has a proof, so that further answers can only give earlier blocks.
    pub(super) fn has_all_proofs(&self) -> bool {
        self.unproven
            .iter()
            .all(|item| matches!(item, Item::Payment(id) if self.find_proven_height(id).is_some()))
    }

    /// Returns the first proof header at or above `height`.
    fn find_anchor(&self, height: u64) -> Option<&'a ProofHeader> {
        let proof = self.verified.proof();
        proof.find_header(height).or_else(|| proof.get_headers_after(height).first())
    }

    pub(super) fn record_block(
        &mut self,
        block: BlockReference,
        block_timestamp: u64,
        anchor: BlockReference,
    ) -> Confirmation {
        let confirmation_count =
            self.verified.count_confirmations(self.consensus, block.height, anchor.height);
        let confirmation = Confirmation { block, block_timestamp, confirmation_count, proof_byte_count: 0 };
        self.search_results.blocks.insert(block.height, ProvenBlock { confirmation, anchor });
        self.unproven.remove(&Item::Height(block.height));
        confirmation
    }

    pub(super) fn record_proof_header(&mut self, header: &ProofHeader) -> Confirmation {
        self.record_block(header.to_reference(), header.header.timestamp, header.to_reference())
    }

    /// Counts one peer's answer about `id` for the tip of `claim`. The earliest proven block counts.
    fn record_answer(&mut self, peer: usize, claim: &Claim, id: Hash, confirmation: Option<Confirmation>) {
        let is_counted = !self.is_entry(peer);
        if confirmation.is_none() && is_counted {
            let is_verified_tip = self.is_verified_tip(claim);
            *self.search_results.denials.entry(id).or_default() |= is_verified_tip;
        }
        if confirmation.is_some_and(|found| self.search_results.is_stable(&found)) {
            self.unproven.remove(&Item::Payment(id));
        }
        let payment = self.search_results.payments.entry(id).or_insert(Payment::new_unknown(id));
        payment.answered_peer_count += usize::from(is_counted);
        payment.confirmation =
            payment.confirmation.into_iter().chain(confirmation).min_by_key(|found| found.block.height);
    }

    /// A proof that fails blames no peer: an honest one may hold the transaction on another branch.
    pub(super) fn handle_inclusion(
        &mut self,
        peer: usize,
        claim: &Claim,
        id: Hash,
        inclusion: Option<InclusionProof>,
    ) {
        let byte_count = encode(&inclusion).len();
        let Some(InclusionProof { payload_path, location: BlockLocation::Suffix { height, history_root } }) =
            inclusion
        else {
            return self.record_answer(peer, claim, id, None);
        };
        let payload_root = compute_path_root(&id, &payload_path);
        let header = self.verified.proof().find_header(height);
        if let Some((header, content_hash)) = header.zip(header.and_then(ProofHeader::get_content_hash)) {
            let confirmation = (content_hash == compute_content_hash(&payload_root, &history_root))
                .then(|| Confirmation { proof_byte_count: byte_count, ..self.record_proof_header(header) });
            self.record_answer(peer, claim, id, confirmation);
        } else if self.can_open(claim, height)
            && self.find_proven_height(&id).is_none_or(|proven| height < proven)
        {
            self.locations.entry((peer, height)).or_default().push(Location { id, payload_root, byte_count });
        } else {
            self.record_answer(peer, claim, id, None);
        }
    }

    /// A peer that is far behind or on a deep fork can still open an anchor that it shares. So the other
    /// peers cannot hide a payment that it has.
    fn can_open(&self, claim: &Claim, height: u64) -> bool {
        self.find_anchor(height).is_some_and(|anchor| anchor.header.height <= claim.tip.header.height)
    }

    /// Returns the opened blocks and the tip of `claim` by height, each with its hash and payload root.
    fn verify_opening(
        &self,
        claim: &Claim,
        request: &OpeningRequest,
        opening: &Opening,
    ) -> Option<LiteMap<u64, (Header, Hash, Hash)>> {
        let (tip_header, tip_hash) = (claim.tip.header, claim.tip.compute_hash());
        self.consensus.check_header(&tip_header, &tip_hash).ok().filter(|()| tip_header.height > 0)?;
        let blocks = opening.verify(self.consensus, &tip_header, tip_hash, request).ok()?.blocks;
        let contents = opening.blocks.iter().map(|block| &block.content).chain([&opening.tip]);
        let blocks = blocks.into_iter().chain([(tip_header, tip_hash)]).zip(contents);
        Some(
            blocks
                .map(|((header, hash), content)| (header.height, (header, hash, content.payload_root)))
                .collect(),
        )
    }

    /// An opened block's hash covers the tree before it, so an anchor's hash fixes the blocks below it,
    /// whichever tip the peer answers for.
    pub(super) fn handle_opening(
        &mut self,
        peer: usize,
        claim: &Claim,
        request: &OpeningRequest,
        opening: &Opening,
    ) -> Option<()> {
        let blocks = self.verify_opening(claim, request, opening)?;
        let locations: Vec<_> = request
            .heights
            .iter()
            .map(|height| (*height, self.locations.remove(&(peer, *height)).unwrap_or_default()))
            .collect();
        let location_count: usize = locations.iter().map(|(_, locations)| locations.len()).sum();
        let shared_byte_count = encode(opening).len() / location_count.max(1);
        for (height, locations) in locations {
            // A false location ends the peer's exchange, because its other openings would cost bytes.
            let opened_root = blocks.get(&height).map(|(.., payload_root)| *payload_root);
            locations.iter().all(|location| Some(location.payload_root) == opened_root).then_some(())?;
            let anchor = self.find_anchor(height)?.to_reference();
            let has_anchor = blocks.get(&anchor.height).is_some_and(|(_, hash, _)| *hash == anchor.hash);
            let block = (blocks.get(&height).filter(|_| has_anchor)).map(|(header, hash, _)| {
                self.record_block(header.to_reference(*hash), header.timestamp, anchor)
            });
            for Location { id, byte_count, .. } in locations {
                let confirmation = block
                    .map(|found| Confirmation { proof_byte_count: byte_count + shared_byte_count, ..found });
                self.record_answer(peer, claim, id, confirmation);
            }
        }
        Some(())
    }

    /// With `stable_height` 0, a response has the block's height and no history path.
    pub(super) fn build_inclusions(&self, batch: &BTreeSet<Item>) -> Vec<Request> {
        let build_request = |item: &Item| match *item {
            Item::Payment(id) if self.unproven.contains(item) => {
                Some(Request::Inclusion { id, stable_height: 0 })
            }
            _ => None,
        };
        batch.iter().filter_map(build_request).collect()
    }

    /// Returns the openings of the unproven heights of `batch` and of the payments that `peer` has located,
    /// each with the anchors of its blocks.
    pub(super) fn build_openings(&self, peer: usize, claim: &Claim, batch: &BTreeSet<Item>) -> Vec<Request> {
        let mut heights = BTreeSet::new();
        heights.extend(batch.iter().filter_map(|item| match *item {
            Item::Height(height) if self.unproven.contains(item) && self.can_open(claim, height) => {
                Some(height)
            }
            _ => None,
        }));
        for ((_, height), locations) in self.locations.iter().filter(|((other, _), _)| *other == peer) {
            if locations.iter().any(|location| self.unproven.contains(&Item::Payment(location.id))) {
                heights.insert(*height);
            }
        }
        let mut groups: Vec<BTreeSet<u64>> = Vec::new();
        for height in heights {
            let pair = [height, self.find_anchor(height).map_or(height, |anchor| anchor.header.height)];
            match groups.last_mut().filter(|group| group.len() + pair.len() <= MAXIMUM_OPENED_BLOCKS) {
                Some(group) => group.extend(pair),
                None => groups.push(pair.into()),
            }
        }
        let build_request = |group: BTreeSet<u64>| {
            Request::Opening(OpeningRequest {
                heights: group.into_iter().collect(),
                ..OpeningRequest::default()
            })
        };
        groups.into_iter().map(build_request).collect()
    }

    pub(super) fn is_verified_tip(&self, claim: &Claim) -> bool {
        claim.tip.compute_hash() == self.verified.tip().hash
    }

    /// Returns the payments that no peer has in a block or in its pool.
    pub(super) fn list_unseen_ids(&self) -> Vec<Hash> {
        let select_id = |item: &Item| match item {
            Item::Payment(id)
                if !self.search_results.pooled_ids.contains(id) && self.find_proven_height(id).is_none() =>
            {
                Some(*id)
            }
            _ => None,
        };
        self.unproven.iter().filter_map(select_id).collect()
    }
}
