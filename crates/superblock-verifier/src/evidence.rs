//! All that a call has learned since its last restart, with the claims from before that. Only the [`Verifier`](crate::Verifier) adds to it.

use std::{cmp::Reverse, collections::BTreeSet};

use litemap::LiteMap;
use superblock_chain::{Consensus, Hash, Header};
use superblock_proof::{AncestryProof, HeaderPool, ProofError, Update};
use superblock_wire::{
    Claim, ClaimDetails, Complaint, PublicKey, SigningKey,
    datagram::{Nonce, SignedClaim},
    message::list_named_ancestors,
};

use crate::{
    Endpoint, HEADER_BUDGET, HeardMachine, KnownTipRecord, Policy, RequestId, StoredChain, Tip, WrongReply,
    advisory::AdvisoryMachine, monitors::Monitor, stalls::ClaimMachines, tip::NamedBlock,
};

/// Identifies a peer by its position in the draw. The other listed nodes follow the peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PeerIndex(pub usize);

/// Identifies a tip by the order in which it was first claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TipIndex(pub(crate) usize);

/// One peer of the list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// Its identity.
    pub key: PublicKey,
    /// The key of its signed claims. Without it, the peer is asked only over Noise.
    pub signing_key: Option<SigningKey>,
    /// The number of its machines.
    pub replica_count: usize,
    /// Whether it was at fault in an earlier sync, so that one which [allows overruling](Policy::allows_overruling) may skip it.
    pub is_remembered: bool,
}

/// The state of the first request for a machine's claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Window {
    /// It has not been sent, or has not timed out.
    Open,
    /// It has timed out.
    Closed,
    /// A claim has arrived.
    Answered,
}

/// What is known about one candidate.
#[derive(Debug)]
pub struct Peer {
    /// Its entry in the list.
    pub candidate: Candidate,
    /// One for each of its machines.
    pub windows: Vec<Window>,
    /// Whether any request has gone to it, or has named it to a relay.
    pub is_asked: bool,
    has_claimed: bool,
    /// Its indexes in [`Evidence::claims`].
    pub(crate) claim_indexes: Vec<usize>,
    pub(crate) is_drawn: bool,
    /// Whether its claims stand although it is not drawn. It has no window, and counts for no quorum.
    pub(crate) is_promoted: bool,
    /// Whether the monitors' marks have left it out of the draw.
    pub is_excluded: bool,
    /// The machines that have answered directly while they were ready.
    pub(crate) ready_replicas: BTreeSet<usize>,
    /// Whether it takes part only because of a claim from before the current list.
    pub(crate) is_delisted: bool,
    /// Whether its name may have further machines.
    pub(crate) is_unresolved: bool,
    /// The machines that [cannot be attempted](Evidence::lacks_address).
    pub(crate) addressless_replicas: BTreeSet<usize>,
    /// The relays whose last answers about it say that its claim is pending. That is no evidence.
    pub pending_relays: BTreeSet<Endpoint>,
    /// The reply that has refuted all its claims.
    pub wrong_reply: Option<WrongReply>,
    /// The number of headers from it.
    pub header_count: usize,
    /// The version of its signed list, or 0.
    pub list_version: u64,
    /// The key of its signed claims, if it has stated one over Noise.
    pub stated_signing_key: Option<SigningKey>,
    /// The machines that have missed a round, or lost a tip and then its replacement.
    pub(crate) failed_replicas: BTreeSet<usize>,
    /// The first request after it last named a known tip.
    pub(crate) known_tips_fresh_from: RequestId,
    /// Whether any of its machines has answered as ready, or with a list of known tips that lacks the unheard one.
    pub(crate) has_heard_network: bool,
}

impl Peer {
    pub(crate) fn new(candidate: Candidate) -> Self {
        Self {
            candidate,
            windows: vec![Window::Open; candidate.replica_count.max(1)],
            is_asked: false,
            has_claimed: false,
            claim_indexes: Vec::new(),
            is_drawn: false,
            is_promoted: false,
            is_excluded: false,
            ready_replicas: BTreeSet::new(),
            is_delisted: false,
            is_unresolved: false,
            addressless_replicas: BTreeSet::new(),
            pending_relays: BTreeSet::new(),
            wrong_reply: None,
            header_count: 0,
            list_version: 0,
            stated_signing_key: None,
            failed_replicas: BTreeSet::new(),
            known_tips_fresh_from: RequestId::default(),
            has_heard_network: false,
        }
    }

    /// Returns whether any authenticated reply has arrived.
    pub fn has_answered(&self) -> bool {
        self.wrong_reply.is_some() || self.has_claimed
    }
}

/// Whether supporters can overrule a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimState {
    /// They cannot.
    Standing,
    /// Every machine of its peer has let a round time out.
    Stalled {
        /// The first request after that. Only answers to it and to later ones count as support.
        fresh_from: RequestId,
    },
}

/// One peer's claim of one tip. No later claim withdraws it.
#[derive(Clone, Debug)]
pub struct ClaimRecord {
    /// The claimant.
    pub peer: PeerIndex,
    /// The machine that stated it last, unless it has only been relayed.
    pub replica: Option<usize>,
    /// The claimed tip.
    pub tip: TipIndex,
    /// Recent ancestors of the tip, by the claimant's unverified statement.
    pub ancestors: [NamedBlock; 5],
    /// The heavier tips that the claimant has named with it while unready.
    pub known_tips: Vec<KnownTipRecord>,
    /// Whether a machine has stated it directly, unready and without a list of known tips, as earlier releases do.
    pub lacks_known_tips: bool,
    /// The newest request that it has answered.
    pub request: RequestId,
    /// The newest request that it has answered while the machine was ready.
    pub ready_request: Option<RequestId>,
    /// False if it was a machine's answer within its window, or the peer's first claim while a window was open.
    pub is_late: bool,
    /// Whether it arrived in an earlier sync of the same call.
    pub is_inherited: bool,
    /// Whether it can be overruled.
    pub state: ClaimState,
    /// Its signed form, if its nonce derives from an attestation.
    pub complaint: Option<Box<Complaint>>,
    pub(crate) machines: ClaimMachines,
}

impl ClaimRecord {
    pub(crate) fn new(
        peer: PeerIndex,
        tip: TipIndex,
        ancestors: [NamedBlock; 5],
        request: RequestId,
    ) -> Self {
        Self {
            peer,
            replica: None,
            tip,
            ancestors,
            known_tips: Vec::new(),
            lacks_known_tips: false,
            request,
            ready_request: None,
            is_late: true,
            is_inherited: false,
            state: ClaimState::Standing,
            complaint: None,
            machines: ClaimMachines::default(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Origin {
    Machine {
        replica: usize,
        ends_window: bool,
    },
    /// A relay or a query chooses which of a peer's machines it asks, so such a claim ends no window.
    AnyMachine,
}

impl Origin {
    pub(crate) fn get_replica(self) -> Option<usize> {
        if let Self::Machine { replica, .. } = self { Some(replica) } else { None }
    }
}

/// Returns the ancestors that `claim` names. Without `details`, its higher aligned ancestor replaces its parents.
pub(crate) fn list_claim_ancestors(
    consensus: &Consensus,
    claim: &Claim,
    details: Option<&ClaimDetails>,
) -> [NamedBlock; 5] {
    let unknown = ClaimDetails::default();
    let mut ancestors = list_named_ancestors(consensus, claim, details.unwrap_or(&unknown));
    if details.is_none() {
        let aligned_ancestor = ancestors[unknown.parents.len()];
        ancestors[..unknown.parents.len()].fill(aligned_ancestor);
    }
    ancestors
}

/// The evidence of one sync and of the queries that follow it.
#[derive(Debug)]
pub struct Evidence {
    pub(crate) consensus: Consensus,
    pub(crate) policy: Policy,
    pub(crate) stored: Option<StoredChain>,
    /// The `peer_count` peers of the list, and then its other nodes. None from `draw_end` on has been drawn.
    pub(crate) peers: Vec<Peer>,
    peer_count: usize,
    pub(crate) draw_end: usize,
    pub(crate) monitors: Vec<Monitor>,
    pub(crate) has_applied_marks: bool,
    pub(crate) claims: Vec<ClaimRecord>,
    pub(crate) advisory_machines: LiteMap<Endpoint, AdvisoryMachine>,
    /// The undrawn machines that have answered before this sync.
    pub(crate) inherited_machines: Vec<HeardMachine>,
    pub(crate) tips: Vec<Tip>,
    pub(crate) is_over_budget: bool,
    /// The headers from all machines.
    header_count: usize,
    pub(crate) pool: HeaderPool,
    /// Ancestry proofs from Noise connections that wait for their tip's proof.
    pub(crate) ancestries: Vec<(PeerIndex, TipIndex, AncestryProof)>,
    /// Accepted updates. Their ancestry proofs can serve any later tip of the same chain.
    pub(crate) updates: Vec<Update>,
}

impl Evidence {
    pub(crate) fn new(
        consensus: Consensus,
        policy: Policy,
        candidates: &[Candidate],
        stored: Option<StoredChain>,
    ) -> Self {
        let pool = HeaderPool::new(stored.as_ref().map(|stored| stored.proof.clone()));
        let may_skip = policy.allows_overruling();
        let create_peer = |candidate: &Candidate| {
            Peer::new(Candidate { is_remembered: candidate.is_remembered && may_skip, ..*candidate })
        };
        Self {
            consensus,
            policy,
            stored,
            peers: candidates.iter().map(create_peer).collect(),
            peer_count: candidates.len(),
            draw_end: 0,
            monitors: Vec::new(),
            has_applied_marks: false,
            claims: Vec::new(),
            advisory_machines: LiteMap::new(),
            inherited_machines: Vec::new(),
            tips: Vec::new(),
            is_over_budget: false,
            header_count: 0,
            pool,
            ancestries: Vec::new(),
            updates: Vec::new(),
        }
    }

    pub(crate) fn mark_drawn(&mut self, PeerIndex(index): PeerIndex) {
        self.peers[index].is_drawn = true;
        self.draw_end = self.draw_end.max(index + 1);
        self.move_advisory_claims(PeerIndex(index));
    }

    pub(crate) fn insert_tip(&mut self, header: Header, hash: Hash) -> Result<TipIndex, ProofError> {
        let index = self.tips.iter().position(|tip| tip.block.hash == hash).unwrap_or(self.tips.len());
        if index == self.tips.len() {
            self.tips.push(Tip::new(&self.consensus, header, hash)?);
        }
        Ok(TipIndex(index))
    }

    /// Returns the index of the claim of `tip` by `peer`, which is added unless it exists.
    pub(crate) fn insert_claim(
        &mut self,
        peer: PeerIndex,
        tip: TipIndex,
        ancestors: [NamedBlock; 5],
        request: RequestId,
    ) -> usize {
        self.find_claim(peer, tip).unwrap_or_else(|| {
            self.charge_headers(Some(peer), 1);
            self.peers[peer.0].claim_indexes.push(self.claims.len());
            self.tips[tip.0].claim_indexes.push(self.claims.len());
            self.claims.push(ClaimRecord::new(peer, tip, ancestors, request));
            self.claims.len() - 1
        })
    }

    /// Adds the authenticated answer of `peer` to `request`. After an error, nothing has changed.
    pub(crate) fn add_claim(
        &mut self,
        peer: PeerIndex,
        origin: Origin,
        request: RequestId,
        claim: &Claim,
        details: Option<&ClaimDetails>,
    ) -> Result<TipIndex, ProofError> {
        let tip = self.insert_tip(claim.tip.header, claim.tip.compute_hash())?;
        let index =
            self.insert_claim(peer, tip, list_claim_ancestors(&self.consensus, claim, details), request);
        self.peers[peer.0].has_heard_network |= claim.is_ready;
        let (record, peer) = (&mut self.claims[index], &mut self.peers[peer.0]);
        let is_first_claim = !std::mem::replace(&mut peer.has_claimed, true);
        record.is_late &= !(is_first_claim && peer.windows.contains(&Window::Open));
        if let Origin::Machine { replica, ends_window } = origin {
            record.replica = Some(replica);
            if let Some(machine) = self.advisory_machines.get_mut(&Endpoint { peer: record.peer.0, replica })
            {
                machine.has_current_claim = true;
            }
            record.machines.claimants.insert(replica);
            peer.ready_replicas.extend(claim.is_ready.then_some(replica));
            record.is_late &= !ends_window
                || std::mem::replace(&mut peer.windows[replica], Window::Answered) != Window::Open;
        }
        record.machines.is_relayed |= matches!(origin, Origin::AnyMachine);
        record.request = record.request.max(request);
        record.ready_request = record.ready_request.max(claim.is_ready.then_some(request));
        peer.list_version = peer.list_version.max(details.map_or(0, |details| details.list_version));
        self.update_tip(tip);
        Ok(tip)
    }

    /// Returns the content of `signed`, if `peer` has signed it for `nonce`.
    pub(crate) fn verify_signature(
        &self,
        peer: PeerIndex,
        nonce: &Nonce,
        signed: &SignedClaim,
    ) -> Option<(Claim, ClaimDetails)> {
        let Candidate { key, signing_key, .. } = self.peers.get(peer.0)?.candidate;
        signed.verify(&self.consensus.genesis().hash, &key, &signing_key?, nonce)
    }

    /// Records that `peer` gave a reply that no honest node gives.
    pub(crate) fn refute_peer(&mut self, peer: PeerIndex, wrong_reply: WrongReply) {
        self.peers[peer.0].wrong_reply.get_or_insert(wrong_reply);
    }

    /// Returns false, and ends the sync, if the headers exceed the budget.
    pub(crate) fn charge_headers(&mut self, peer: Option<PeerIndex>, header_count: usize) -> bool {
        self.is_over_budget |= self.count_headers() + header_count > HEADER_BUDGET;
        if !self.is_over_budget {
            self.header_count += header_count;
            peer.inspect(|peer| self.peers[peer.0].header_count += header_count);
        }
        !self.is_over_budget
    }

    /// Refutes the claimants of a tip that contradicts itself, and checks the ancestry proofs of a complete one.
    pub(crate) fn update_tip(&mut self, index: TipIndex) {
        let tip = &mut self.tips[index.0];
        if let Some(contradiction) = &tip.contradiction {
            for claim in self.claims.iter().filter(|claim| claim.tip == index) {
                self.peers[claim.peer.0].wrong_reply.get_or_insert_with(|| contradiction.clone());
            }
        }
        let Some((proof, stored)) = tip.proof.as_ref().zip(self.stored.as_ref()) else { return };
        for (peer, _, ancestry) in self.ancestries.extract_if(.., |(_, tip, _)| *tip == index) {
            match ancestry.verify(&self.consensus, proof, stored.proof.tip()) {
                Ok(is_ancestor) => tip.contains_stored_tip = Some(is_ancestor),
                Err(error) => drop(self.peers[peer.0].wrong_reply.get_or_insert(error.into())),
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

    pub(crate) fn find_claim(&self, peer: PeerIndex, tip: TipIndex) -> Option<usize> {
        self.claims.iter().position(|claim| claim.peer == peer && claim.tip == tip)
    }

    /// Returns the peer of `endpoint`, if that is drawn or promoted. The claims of any other machine are advisory.
    pub fn find_drawn_peer(&self, endpoint: Endpoint) -> Option<PeerIndex> {
        self.peers
            .get(endpoint.peer)
            .is_some_and(|peer| peer.is_drawn || peer.is_promoted)
            .then_some(PeerIndex(endpoint.peer))
    }

    /// Returns the network's rules.
    pub fn consensus(&self) -> &Consensus {
        &self.consensus
    }

    /// Returns the parameters of the rule.
    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    /// Returns the chain with which the sync began.
    pub fn stored(&self) -> Option<&StoredChain> {
        self.stored.as_ref()
    }

    /// Returns the height of that chain's tip.
    pub fn get_stored_height(&self) -> Option<u64> {
        self.stored().map(|stored| stored.proof.tip().header.height)
    }

    /// Returns all claims in the order of arrival, the refuted ones included.
    pub fn claims(&self) -> &[ClaimRecord] {
        &self.claims
    }

    /// Returns the peers of the list, in the order of the draw.
    pub fn peers(&self) -> &[Peer] {
        &self.peers[..self.peer_count]
    }

    /// Returns the peers, and then the other nodes of the list. Any of them can be a claimant.
    pub fn nodes(&self) -> &[Peer] {
        &self.peers
    }

    /// Returns the drawn peers and the promoted nodes.
    pub fn list_participants(&self) -> impl Iterator<Item = (PeerIndex, &Peer)> {
        let nodes = self.peers.iter().enumerate().map(|(index, peer)| (PeerIndex(index), peer));
        nodes.filter(|(_, peer)| peer.is_drawn || peer.is_promoted)
    }

    /// Returns the peers that have been drawn, the skipped ones included.
    pub fn list_drawn_peers(&self) -> impl Iterator<Item = (PeerIndex, &Peer)> + Clone {
        let peers = self.peers[..self.draw_end].iter().enumerate();
        peers.filter(|(_, peer)| peer.is_drawn).map(|(index, peer)| (PeerIndex(index), peer))
    }

    /// Returns the facts about `tip`.
    pub fn get_tip(&self, tip: TipIndex) -> &Tip {
        &self.tips[tip.0]
    }

    /// Returns the number of headers from all peers, duplicates included.
    pub fn count_headers(&self) -> usize {
        self.header_count
    }

    /// Returns whether a reply has exceeded the header budget, which ends the sync.
    pub fn is_over_budget(&self) -> bool {
        self.is_over_budget
    }

    /// Returns the claims of the peers that are not refuted.
    pub fn list_valid_claims(&self) -> impl Iterator<Item = &ClaimRecord> + Clone {
        self.claims.iter().filter(|claim| self.peers[claim.peer.0].wrong_reply.is_none())
    }

    /// Returns the claims of `tip` that are not refuted.
    pub fn list_claims(&self, tip: TipIndex) -> impl Iterator<Item = &ClaimRecord> + Clone {
        let claims = self.get_tip(tip).claim_indexes.iter().map(|index| &self.claims[*index]);
        claims.filter(|claim| self.peers[claim.peer.0].wrong_reply.is_none())
    }

    /// Returns the tips that are not refuted, by descending work. The number of claimants never counts.
    /// Among equals, the stored tip and then a tip with a verified proof come first.
    pub fn rank_tips(&self) -> Vec<TipIndex> {
        self.rank_tips_by(|_| false)
    }

    /// The same, where `is_preferred` decides among otherwise equal tips.
    pub fn rank_tips_by(&self, is_preferred: impl Fn(TipIndex) -> bool) -> Vec<TipIndex> {
        let tips = (0..self.tips.len()).map(TipIndex);
        let mut ranking: Vec<_> = tips.filter(|tip| self.list_claims(*tip).next().is_some()).collect();
        let stored_hash = self.stored.as_ref().map(|stored| stored.proof.tip().hash);
        ranking.sort_by_cached_key(|index| {
            let Tip { block, proof, .. } = self.get_tip(*index);
            Reverse((block.work, Some(block.hash) == stored_hash, proof.is_some(), is_preferred(*index)))
        });
        ranking
    }
}
