//! The search for proofs of payments and stored blocks.
//!
//! A block's confirmations are limited by the work of the headers that commit to it. So a block that is
//! no proof header is opened together with the first proof header above it, its anchor. A peer first
//! locates the payments, and then opens many blocks at once, which share their history nodes.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::SliceRandom;
use superblock_chain::{
    BlockReference, Consensus, Hash, Header, interlink::compute_content_hash, payload::compute_path_root,
};
use superblock_proof::{
    BlockLocation, InclusionProof, MAXIMUM_OPENED_BLOCKS, Opening, OpeningRequest, ProofHeader,
};
use superblock_wire::{Claim, Request, Response, encode};

use super::{
    Call,
    findings::{Findings, ProvenBlock},
    queries::{MAXIMUM_RESPONSE_BYTES, QUERY_TIMEOUT, Queries},
};
use crate::{
    BlockId, BlockStatus, Confirmation, Payment,
    environment::create_generator,
    query::{QueryHandler, Step, Suspended},
    sync::VerifiedChain,
};

/// The ids or heights of one round. Its requests fit a node's limit per connection.
const ROUND_LENGTH: usize = 256;
/// The peers of [`SearchScope::Sample`].
const SAMPLE_SIZE: usize = 3;

/// The peers that are asked for payments.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum SearchScope {
    /// All at once, until a block k deep is proved: a hostile miner can repeat a transaction in a later block.
    AllPeers,
    /// In waves, each for the payments that are still unproven.
    #[default]
    Waves,
    /// Waves of a few random peers, for payments that all peers lacked a moment ago.
    Sample,
}

/// A peer's statement that a transaction is in a block that must be opened.
struct Location {
    id: Hash,
    /// The root that the peer's path from the transaction leads to.
    payload_root: Hash,
    byte_count: usize,
}

/// What one peer has not been asked yet, and what it still has to prove.
#[derive(Default)]
struct PeerTasks {
    ids: Vec<Hash>,
    heights: BTreeSet<u64>,
    /// By height.
    locations: BTreeMap<u64, Vec<Location>>,
}

struct Search<'a> {
    consensus: &'a Consensus,
    verified: &'a VerifiedChain,
    scope: SearchScope,
    findings: Findings,
    /// What still needs a proof.
    unproven_ids: BTreeSet<Hash>,
    unproven_heights: BTreeSet<u64>,
    tasks: BTreeMap<usize, PeerTasks>,
}

impl<'a> Search<'a> {
    /// Returns the first proof header at or above `height`.
    fn find_anchor(&self, height: u64) -> Option<&'a ProofHeader> {
        let proof = self.verified.proof();
        proof.find_header(height).or_else(|| proof.get_headers_after(height).first())
    }

    fn record_block(
        &mut self,
        block: BlockReference,
        block_timestamp: u64,
        anchor: BlockReference,
    ) -> Confirmation {
        let confirmation_count =
            self.verified.count_confirmations(self.consensus, block.height, anchor.height);
        let confirmation = Confirmation { block, block_timestamp, confirmation_count, proof_byte_count: 0 };
        self.findings.blocks.insert(block.height, ProvenBlock { confirmation, anchor });
        self.unproven_heights.remove(&block.height);
        confirmation
    }

    fn record_proof_header(&mut self, header: &ProofHeader) -> Confirmation {
        self.record_block(header.to_reference(), header.header.timestamp, header.to_reference())
    }

    /// Counts one peer's answer about `id`, and keeps the most confirmations.
    fn record_answer(&mut self, id: Hash, confirmation: Option<Confirmation>) {
        let payment = self.findings.payments.entry(id).or_insert(Payment::new_unknown(id));
        payment.answered_peer_count += 1;
        let Some(confirmation) = confirmation else { return };
        if payment.confirmation.is_none_or(|best| confirmation.confirmation_count > best.confirmation_count) {
            payment.confirmation = Some(confirmation);
        }
        let stable_height = self.consensus.get_stable_height(self.verified.tip().height);
        if self.scope != SearchScope::AllPeers || confirmation.block.height <= stable_height {
            self.unproven_ids.remove(&id);
        }
    }

    /// A proof that fails blames no peer: an honest one may hold the transaction on another branch.
    fn handle_inclusion(&mut self, peer: usize, claim: &Claim, id: Hash, inclusion: Option<InclusionProof>) {
        let byte_count = encode(&inclusion).len();
        let Some(InclusionProof { payload_path, location: BlockLocation::Suffix { height, history_root } }) =
            inclusion
        else {
            return self.record_answer(id, None);
        };
        let payload_root = compute_path_root(&id, &payload_path);
        let header = self.verified.proof().find_header(height);
        if let Some((header, content_hash)) = header.zip(header.and_then(ProofHeader::get_content_hash)) {
            let confirmation = (content_hash == compute_content_hash(&payload_root, &history_root))
                .then(|| Confirmation { proof_byte_count: byte_count, ..self.record_proof_header(header) });
            self.record_answer(id, confirmation);
        } else if self.can_open(claim, height) {
            let tasks = self.tasks.entry(peer).or_default();
            tasks.heights.insert(height);
            tasks.locations.entry(height).or_default().push(Location { id, payload_root, byte_count });
        } else {
            self.record_answer(id, None);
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
    ) -> Option<BTreeMap<u64, (Header, Hash, Hash)>> {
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
    fn handle_opening(
        &mut self,
        peer: usize,
        claim: &Claim,
        request: &OpeningRequest,
        opening: &Opening,
    ) -> Option<()> {
        let blocks = self.verify_opening(claim, request, opening)?;
        let locations = &mut self.tasks.get_mut(&peer)?.locations;
        let locations: Vec<_> = request
            .heights
            .iter()
            .map(|height| (*height, locations.remove(height).unwrap_or_default()))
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
                self.record_answer(id, confirmation);
            }
        }
        Some(())
    }

    /// Splits the ascending `heights` into openings, each with the anchors of its blocks.
    fn build_openings(&self, heights: &[u64]) -> Vec<Request> {
        let mut groups: Vec<BTreeSet<u64>> = Vec::new();
        for &height in heights {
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

    fn is_complete(&self) -> bool {
        self.unproven_ids.is_empty() && self.unproven_heights.is_empty()
    }
}

impl QueryHandler for Search<'_> {
    /// Only a proof that verifies counts, and a denial ends nothing.
    fn handle_response(&mut self, peer: usize, claim: &Claim, request: Request, response: Response) -> Step {
        let is_valid = match (request, response) {
            (Request::Inclusion { id, .. }, Response::Inclusion(inclusion)) => {
                self.handle_inclusion(peer, claim, id, inclusion);
                true
            }
            (Request::Opening(request), Response::Opening(opening)) => {
                self.handle_opening(peer, claim, &request, &opening).is_some()
            }
            _ => false,
        };
        match is_valid {
            _ if self.is_complete() => Step::FinishAll,
            true => Step::Continue,
            false => Step::FinishPeer,
        }
    }

    fn list_requests(&mut self, peer: usize, claim: &Claim) -> Vec<Request> {
        let mut tasks = self.tasks.remove(&peer).unwrap_or_else(|| PeerTasks {
            ids: self.unproven_ids.iter().copied().collect(),
            heights: self
                .unproven_heights
                .iter()
                .copied()
                .filter(|height| self.can_open(claim, *height))
                .collect(),
            locations: BTreeMap::new(),
        });
        let is_needed = |height: &u64| {
            let mut locations = tasks.locations.get(height).into_iter().flatten();
            self.unproven_heights.contains(height)
                || locations.any(|location| self.unproven_ids.contains(&location.id))
        };
        let heights: Vec<_> =
            std::iter::from_fn(|| tasks.heights.pop_first()).filter(is_needed).take(ROUND_LENGTH).collect();
        let mut requests = self.build_openings(&heights);
        if requests.is_empty() {
            // With `stable_height` 0, the response has the block's height and no history path.
            let ids = std::iter::from_fn(|| tasks.ids.pop()).filter(|id| self.unproven_ids.contains(id));
            requests.extend(ids.take(ROUND_LENGTH).map(|id| Request::Inclusion { id, stable_height: 0 }));
        }
        self.tasks.insert(peer, tasks);
        requests
    }
}

impl Queries<'_> {
    /// Checks the blocks of `call`, and then looks for its payments that have no block on the chain.
    pub(super) async fn run_search(
        &mut self,
        verified: &VerifiedChain,
        call: Call<'_>,
    ) -> Result<Findings, Suspended> {
        let (proof, tip_height) = (verified.proof(), verified.tip().height);
        let mut search = Search {
            consensus: &self.client.network.consensus,
            verified,
            scope: SearchScope::Waves,
            findings: Findings { tip_height: Some(tip_height), ..Findings::default() },
            unproven_ids: BTreeSet::new(),
            unproven_heights: BTreeSet::new(),
            tasks: BTreeMap::new(),
        };
        for block in call.payments.iter().filter_map(|(_, block)| block.as_ref()).chain(call.blocks) {
            if let Some(header) = proof.find_header(block.height) {
                search.record_proof_header(header);
            } else if block.height < tip_height {
                search.unproven_heights.insert(block.height);
            }
        }
        for known in call.proven_blocks.iter().filter(|known| proof.contains_block(&known.anchor)) {
            search.record_block(known.confirmation.block, known.confirmation.block_timestamp, known.anchor);
        }
        self.ask_peers(&mut search).await?;

        let is_pending = |(_, block): &&(Hash, Option<BlockId>)| {
            block.is_none_or(|block| search.findings.get_block_status(block) == BlockStatus::Orphaned)
        };
        let pending: Vec<_> = call.payments.iter().filter(is_pending).collect();
        let has_reorged_payment = pending.iter().any(|(_, block)| block.is_some());
        search.scope = if has_reorged_payment { SearchScope::Waves } else { call.scope };
        search.unproven_ids = pending.iter().map(|(id, _)| *id).collect();
        search.unproven_heights.clear();
        search.tasks.clear();
        let asked_peer_count = self.ask_peers(&mut search).await?;
        for (id, _) in pending {
            search.findings.payments.entry(*id).or_insert(Payment::new_unknown(*id)).asked_peer_count =
                asked_peer_count;
        }
        Ok(search.findings)
    }

    /// Returns the number of contacted peers.
    async fn ask_peers(&mut self, search: &mut Search<'_>) -> Result<usize, Suspended> {
        if search.is_complete() {
            return Ok(0);
        }
        let mut queries = self.address_answering_peers(search.verified, None);
        if search.scope == SearchScope::Sample {
            queries.shuffle(&mut create_generator());
            queries.truncate(SAMPLE_SIZE);
        }
        let (peer_count, wave_size) =
            (queries.len(), if search.scope == SearchScope::AllPeers { usize::MAX } else { 1 });
        self.run_handler(queries, QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, wave_size, search).await?;
        Ok(peer_count)
    }
}
