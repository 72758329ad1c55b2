//! All that one sync has learned. Each method that adds a fact verifies it first.

use rand::{SeedableRng, rngs::StdRng};
use superblock_chain::{Consensus, SealedHeader};
use superblock_proof::{AncestryProof, HeaderPool, Opening, OpeningRequest, Segment, Update};

use crate::{HEADER_BUDGET, Needs, StoredChain, Tip, WrongReply, tip::NamedBlock};

/// Identifies a peer by the order in which it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerIndex(pub usize);

/// Identifies a tip by the order in which it was first claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TipIndex(pub(crate) usize);

/// The state of the request for a peer's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hearing {
    /// Its window is open.
    Awaited,
    /// Its window is open, but it is replaced as if it were silent.
    Overdue,
    /// Its window has closed.
    Silent,
    /// An earlier sync found it silent or overruled it, so it has no window.
    Remembered,
    /// Its claim has arrived.
    Answered,
}

/// How a claimant serves its claim. It never improves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Service {
    /// It has answered without delay.
    Prompt,
    /// It has been slow, but has met its timeouts. Lighter claims are examined meanwhile.
    Slow,
    /// It has missed a timeout, or the claim came after its window. Supporters can overrule it.
    Stalled,
}

/// A peer's statement, which the caller has authenticated as fresh for this sync.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    /// The tip's header.
    pub tip: SealedHeader,
    /// False while the peer is catching up.
    pub is_ready: bool,
    /// Heights of recent ancestors, with the first 20 bytes of their hashes.
    pub ancestors: [NamedBlock; 5],
}

/// A claim that has arrived. It stands until its peer is refuted.
#[derive(Clone, Copy, Debug)]
pub struct HeardClaim {
    /// The claimant.
    pub peer: PeerIndex,
    /// The claimed tip.
    pub tip: TipIndex,
    /// The statement.
    pub claim: Claim,
    /// How the claimant serves it.
    pub service: Service,
}

#[derive(Debug)]
pub(crate) struct Peer {
    pub(crate) hearing: Hearing,
    pub(crate) wrong_reply: Option<WrongReply>,
    header_count: usize,
}

/// The evidence of one sync.
#[derive(Debug)]
pub struct Evidence {
    pub(crate) consensus: Consensus,
    pub(crate) stored: Option<StoredChain>,
    pub(crate) list_size: usize,
    pub(crate) peers: Vec<Peer>,
    pub(crate) claims: Vec<HeardClaim>,
    pub(crate) tips: Vec<Tip>,
    pub(crate) is_over_budget: bool,
    pool: HeaderPool,
    /// Authenticated ancestry proofs that wait for their tip's proof.
    ancestries: Vec<(PeerIndex, TipIndex, AncestryProof)>,
    /// Accepted updates. Their ancestry proofs can serve any later tip of the same chain.
    updates: Vec<Update>,
    generator: StdRng,
}

impl Evidence {
    /// Starts a sync with a list of `list_size` peers. `seed` determines the samples, so no peer may
    /// be able to predict it.
    pub fn new(consensus: Consensus, stored: Option<StoredChain>, list_size: usize, seed: [u8; 32]) -> Self {
        let mut pool = HeaderPool::default();
        pool.insert_headers(stored.as_ref().map_or(&[], |stored| stored.proof.headers()));
        Self {
            consensus,
            stored,
            list_size,
            peers: Vec::new(),
            claims: Vec::new(),
            tips: Vec::new(),
            is_over_budget: false,
            pool,
            ancestries: Vec::new(),
            updates: Vec::new(),
            generator: StdRng::from_seed(seed),
        }
    }

    /// Records that the next peer has been asked.
    pub fn add_peer(&mut self, is_remembered: bool) -> PeerIndex {
        let hearing = if is_remembered { Hearing::Remembered } else { Hearing::Awaited };
        self.peers.push(Peer { hearing, wrong_reply: None, header_count: 0 });
        PeerIndex(self.peers.len() - 1)
    }

    /// Records that `peer`, whose window is open, is [`Hearing::Overdue`] or [`Hearing::Silent`].
    pub fn set_hearing(&mut self, peer: PeerIndex, hearing: Hearing) {
        self.peers[peer.0].hearing = hearing;
    }

    /// Lowers the service of the claim at `index` in [`Self::claims`].
    pub fn lower_service(&mut self, index: usize, service: Service) {
        self.claims[index].service = self.claims[index].service.max(service);
    }

    /// Records that `peer` gave a reply that no honest node gives. Past the budget, replies are not examined.
    pub fn refute_peer(&mut self, peer: PeerIndex, wrong_reply: WrongReply) {
        if !self.is_over_budget {
            self.peers[peer.0].hearing = Hearing::Answered;
            self.peers[peer.0].wrong_reply.get_or_insert(wrong_reply);
        }
    }

    /// Adds a claim, unless the peer has claimed that tip or more work before. Its earlier claims stand.
    pub fn add_claim(&mut self, peer: PeerIndex, claim: Claim, service: Service) {
        self.peers[peer.0].hearing = Hearing::Answered;
        let (header, hash) = (claim.tip.header, claim.tip.compute_hash());
        let is_same = |known: &&mut HeardClaim| known.peer == peer && known.claim.tip == claim.tip;
        self.claims.iter_mut().filter(is_same).for_each(|known| known.claim.is_ready |= claim.is_ready);
        let is_known =
            |known: &HeardClaim| known.claim.tip.header.work > header.work || known.claim.tip == claim.tip;
        if self.claims.iter().any(|known| known.peer == peer && is_known(known)) {
            return;
        }
        self.charge_headers(peer, 1);
        let index = self.tips.iter().position(|tip| tip.block.hash == hash).unwrap_or(self.tips.len());
        if index == self.tips.len() {
            match Tip::new(&self.consensus, header, hash) {
                Ok(tip) => self.tips.push(tip),
                Err(error) => return self.refute_peer(peer, error.into()),
            }
        }
        self.claims.push(HeardClaim { peer, tip: TipIndex(index), claim, service });
        self.update_tip(TipIndex(index));
    }

    /// Adds an authenticated segment of the proof of `tip`, which precedes the newest `position` headers.
    pub fn add_segment(&mut self, peer: PeerIndex, tip: TipIndex, position: usize, segment: &Segment) {
        if self.charge_headers(peer, segment.header_count as usize) {
            let result = segment.decode(&self.consensus).and_then(|headers| {
                self.tips[tip.0].add_headers(&self.consensus, position, &headers)?;
                self.pool.insert_headers(&headers);
                Ok(())
            });
            self.tips[tip.0].merge_headers(&self.consensus, &self.pool);
            self.record_result(peer, tip, result.map_err(WrongReply::Proof));
        }
    }

    /// Adds an authenticated answer to `request`.
    pub fn add_opening(
        &mut self,
        peer: PeerIndex,
        tip: TipIndex,
        request: &OpeningRequest,
        opening: &Opening,
    ) {
        if self.charge_headers(peer, opening.blocks.len().min(request.count_blocks())) {
            let result = self.tips[tip.0].add_opening(&self.consensus, request, opening);
            self.record_result(peer, tip, result.map_err(WrongReply::Audit));
        }
    }

    /// Adds an authenticated ancestry proof for the stored tip's height.
    pub fn add_ancestry(&mut self, peer: PeerIndex, tip: TipIndex, ancestry: AncestryProof) {
        self.ancestries.push((peer, tip, ancestry));
        self.update_tip(tip);
    }

    /// Adds an update that came without authentication, and returns true. If it is wrong or would
    /// refute anything, it returns false and changes nothing. `peer` only gets the credit.
    pub fn add_update(
        &mut self,
        peer: PeerIndex,
        tip: TipIndex,
        update: Update,
        is_prefetched: bool,
    ) -> bool {
        let Ok(headers) = update.segment.decode(&self.consensus) else { return false };
        let mut updated = self.tips[tip.0].clone();
        let is_valid = !headers.is_empty() && updated.add_headers(&self.consensus, 0, &headers).is_ok();
        updated.merge_headers(&self.consensus, &self.pool);
        let is_accepted = is_valid
            && updated.contradiction.is_none()
            && self.list_claims(tip).all(|heard| find_false_ancestor(&updated, &heard.claim).is_none())
            && self.count_headers() + headers.len() <= HEADER_BUDGET;
        if is_accepted {
            self.charge_headers(peer, headers.len());
            self.pool.insert_headers(&headers);
            updated.is_prefetched = is_prefetched;
            self.tips[tip.0] = updated;
            self.updates.push(update);
            self.update_tip(tip);
        }
        is_accepted
    }

    /// Does the part of `needs` that takes no peer: it draws samples, and continues proofs with known
    /// headers. If it returns true, the evidence has changed and `needs` is out of date.
    pub fn prepare(&mut self, needs: &Needs) -> bool {
        let mut has_changed = false;
        for (&index, query) in &needs.queries {
            let tip = &mut self.tips[index.0];
            if let Some((start_work, count)) = query.draw {
                tip.unanswered_points.extend(tip.samples.draw_points(start_work, count, &mut self.generator));
                has_changed = true;
            }
            if tip.proof.is_none() {
                let header_count = tip.walk().headers().len();
                tip.merge_headers(&self.consensus, &self.pool);
                has_changed |= tip.walk().headers().len() != header_count || tip.contradiction.is_some();
                self.update_tip(index);
            }
        }
        has_changed
    }

    /// Returns false, and ends the sync, if the headers exceed the budget.
    fn charge_headers(&mut self, peer: PeerIndex, header_count: usize) -> bool {
        self.is_over_budget |= self.count_headers() + header_count > HEADER_BUDGET;
        self.peers[peer.0].header_count += if self.is_over_budget { 0 } else { header_count };
        !self.is_over_budget
    }

    fn record_result(&mut self, peer: PeerIndex, tip: TipIndex, result: Result<(), WrongReply>) {
        result.unwrap_or_else(|wrong_reply| self.refute_peer(peer, wrong_reply));
        self.update_tip(tip);
    }

    /// Refutes the claimants that the facts about `index` contradict, and checks its ancestry proofs.
    fn update_tip(&mut self, index: TipIndex) {
        let tip = &mut self.tips[index.0];
        let mut refute = |peer: PeerIndex, wrong_reply| {
            self.peers[peer.0].wrong_reply.get_or_insert(wrong_reply);
        };
        for heard in self.claims.iter().filter(|heard| heard.tip == index) {
            if let Some(wrong_reply) = tip.contradiction.clone().or(find_false_ancestor(tip, &heard.claim)) {
                refute(heard.peer, wrong_reply);
            }
        }
        let Some((proof, stored)) = tip.proof.as_ref().zip(self.stored.as_ref()) else { return };
        for (peer, _, ancestry) in self.ancestries.extract_if(.., |(_, tip, _)| *tip == index) {
            match ancestry.verify(&self.consensus, proof, stored.proof.tip()) {
                Ok(is_ancestor) => tip.contains_stored_tip = Some(is_ancestor),
                Err(error) => refute(peer, error.into()),
            }
        }
        let height = Update::round_height(&self.consensus, stored.proof.tip().header.height);
        let verify_update = |update: &Update| {
            let ancestry = update.ancestry.as_ref()?;
            ancestry.verify_window(&self.consensus, proof, &stored.proof, height, &update.later_hashes).ok()
        };
        tip.contains_stored_tip =
            tip.contains_stored_tip.or_else(|| self.updates.iter().find_map(verify_update));
    }

    pub(crate) fn has_unchecked_ancestry(&self, tip: TipIndex) -> bool {
        self.ancestries.iter().any(|(_, other, _)| *other == tip)
    }
}

fn find_false_ancestor(tip: &Tip, claim: &Claim) -> Option<WrongReply> {
    let (height, _) = claim.ancestors.into_iter().find(|named| tip.check_ancestor(*named) == Some(false))?;
    Some(WrongReply::FalseAncestor { height })
}

impl Evidence {
    /// Returns the network's rules.
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    /// Returns the chain with which the sync began.
    pub fn stored(&self) -> Option<&StoredChain> {
        self.stored.as_ref()
    }

    /// Returns all claims in the order of arrival, the refuted ones included.
    pub fn claims(&self) -> &[HeardClaim] {
        &self.claims
    }

    /// Returns the facts about `tip`.
    pub fn get_tip(&self, tip: TipIndex) -> &Tip {
        &self.tips[tip.0]
    }

    /// Returns the state of the request for the claim of `peer`.
    pub fn get_hearing(&self, peer: PeerIndex) -> Hearing {
        self.peers[peer.0].hearing
    }

    /// Returns the reply that refuted `peer`.
    pub fn get_wrong_reply(&self, peer: PeerIndex) -> Option<&WrongReply> {
        self.peers[peer.0].wrong_reply.as_ref()
    }

    /// Returns the number of headers from `peer`.
    pub fn get_header_count(&self, peer: PeerIndex) -> usize {
        self.peers[peer.0].header_count
    }

    /// Returns the number of headers from all peers, duplicates included.
    pub fn count_headers(&self) -> usize {
        self.peers.iter().map(|peer| peer.header_count).sum()
    }

    /// Returns the heaviest claim of `peer`, refuted or not.
    pub fn find_heaviest_claim(&self, peer: PeerIndex) -> Option<&HeardClaim> {
        self.claims.iter().rfind(|heard| heard.peer == peer)
    }

    /// Returns the claims of `tip` that are not refuted.
    pub fn list_claims(&self, tip: TipIndex) -> impl Iterator<Item = &HeardClaim> + Clone {
        self.claims.iter().filter(move |heard| heard.tip == tip && self.get_wrong_reply(heard.peer).is_none())
    }

    /// Returns the tips that are not refuted, by descending work. The number of claimants never counts.
    /// Among equals, the stored tip and then a tip with a verified proof come first.
    pub fn rank_tips(&self) -> Vec<TipIndex> {
        let mut ranking: Vec<_> = (0..self.tips.len())
            .map(TipIndex)
            .filter(|tip| self.list_claims(*tip).next().is_some())
            .collect();
        let stored_hash = self.stored.as_ref().map(|stored| stored.proof.tip().hash);
        ranking.sort_by_key(|index| {
            let Tip { block, proof, .. } = self.get_tip(*index);
            std::cmp::Reverse((block.work, Some(block.hash) == stored_hash, proof.is_some()))
        });
        ranking
    }
}
