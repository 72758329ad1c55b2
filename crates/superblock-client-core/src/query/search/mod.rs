//! The search for proofs of payments and stored blocks.

mod batches;
mod payment;
mod proofs;
mod results;

use std::{mem, time::Duration};

pub use payment::{BlockStatus, Confirmation, Payment, PaymentEvent, PaymentEventKind, PaymentStatus};
pub use results::{ProvenBlock, SearchResults};
use superblock_chain::{Consensus, Hash};
use superblock_wire::{Request, Response};

use self::{
    batches::Batches,
    proofs::{Item, Proofs},
};
use super::{
    exchanges::{Answer, Exchanges, QUERY_TIMEOUT, SHORT_QUERY_TIMEOUT},
    machine::{QueryHandler, QueryOutcome},
    peers::QueryPeers,
};
use crate::{
    state::BlockId,
    sync::{Endpoint, Transport, VerifiedChain},
};

/// The peers of [`SearchScope::Sample`].
const SAMPLE_SIZE: usize = 3;
/// Twice the round trips in which a peer is connected to, locates a payment and opens its block.
const PROOF_ROUND_TRIP_COUNT: u32 = 8;

/// The peers that are asked for a payment while it is unproven.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum SearchScope {
    /// All that the sync has heard.
    AllPeers,
    /// A few of them, for payments that every call looks for.
    #[default]
    Sample,
    /// The same, and then the other peers if that sample has not seen a payment which was pending.
    ExtendedSample,
}

/// What a call asks for besides the tip.
#[derive(Clone, Copy, Default)]
pub struct SearchRequest<'a> {
    /// Each id with the block that held it. That block is checked, and the id is sent only if it is orphaned.
    pub payments: &'a [(Hash, Option<BlockId>)],
    /// Further blocks to check.
    pub blocks: &'a [BlockId],
    /// The results of an earlier call, which need no new proof while their anchors are proof headers.
    pub proven_blocks: &'a [ProvenBlock],
    /// The peers that are asked for `payments`.
    pub scope: SearchScope,
    /// Whether an unreliable peer that is late gets no more time while nothing is proved. Its payments are then unknown.
    pub skips_late_peers: bool,
}

/// Checks the blocks of a request, and then looks for its payments that have no block on the chain.
pub struct Search<'a> {
    request: SearchRequest<'a>,
    peers: &'a QueryPeers<'a>,
    /// Unless it is empty, these WebSocket entries replace `peers`. Their denials prove nothing.
    entries: Vec<Endpoint>,
    proofs: Proofs<'a>,
    /// `None` while the blocks are being checked.
    searched_ids: Option<Vec<Hash>>,
    scope: SearchScope,
    batches: Batches,
    /// The peers that are asked only if [`Self::needs_reserve`].
    reserve: Vec<Endpoint>,
    /// The time until which further peers can prove earlier blocks, once every payment has a proof.
    end_time: Option<Duration>,
}

impl<'a> Search<'a> {
    /// Takes from the proof of `verified` what needs no request.
    pub fn new(
        consensus: &'a Consensus,
        verified: &'a VerifiedChain,
        peers: &'a QueryPeers<'a>,
        request: SearchRequest<'a>,
    ) -> Self {
        let (proof, mut proofs) = (verified.proof(), Proofs::new(consensus, verified, peers.listed_entry));
        for block in request.payments.iter().filter_map(|(_, block)| block.as_ref()).chain(request.blocks) {
            if let Some(header) = proof.find_header(block.height) {
                proofs.record_proof_header(header);
            } else if block.height < verified.tip().height {
                proofs.unproven.insert(Item::Height(block.height));
            }
        }
        for known in request.proven_blocks.iter().filter(|known| proof.contains_block(&known.anchor)) {
            proofs.record_block(known.confirmation.block, known.confirmation.block_timestamp, known.anchor);
        }
        let known_blocks = request.proven_blocks.iter().map(|known| known.confirmation.block);
        let removed_blocks = known_blocks.filter(|block| block.height > verified.tip().height);
        proofs.search_results.removed_hashes = removed_blocks.map(|block| block.hash).collect();
        let (scope, batches, reserve) = (SearchScope::AllPeers, Batches::default(), Vec::new());
        let mut search = Self {
            request,
            peers,
            entries: Vec::new(),
            proofs,
            searched_ids: None,
            scope,
            batches,
            reserve,
            end_time: None,
        };
        search.select_peers();
        search
    }

    fn select_peers(&mut self) {
        let (peers, mut selected) = (self.peers, self.peers.list_answering_machines());
        let is_unreliable = |endpoint: &Endpoint| peers.is_replaceable(endpoint.peer);
        self.batches = Batches::default();
        if !self.entries.is_empty() {
            (self.reserve, selected) = (Vec::new(), self.entries.clone());
            self.batches.connects_at_once = self.scope != SearchScope::AllPeers;
        } else if self.scope == SearchScope::AllPeers {
            self.batches.add_peers(peers.listed_entry);
            // The sync has reported an entry whose heavier tip it has verified.
            selected.retain(|endpoint| !self.proofs.is_entry(endpoint.peer));
            (self.reserve, selected) = selected.into_iter().partition(is_unreliable);
            let missing_count = peers.options.get_query_quorum().saturating_sub(selected.len());
            let further = peers.list_undrawn_machines().filter(|endpoint| !is_unreliable(endpoint));
            let further = Vec::from_iter(further.take(missing_count));
            if !self.reserve.is_empty() && further.len() == missing_count {
                selected.extend(further);
            }
        } else {
            self.reserve = selected.split_off(SAMPLE_SIZE.min(selected.len()));
            // Memory orders a sample, and excludes nobody from it.
            selected.sort_by_key(is_unreliable);
            self.batches.connects_at_once = true;
        }
        self.batches.add_peers(selected);
    }

    /// As in a sync, an unreliable peer is skipped only if a supporter quorum of others has answered for the
    /// verified tip, or if everything has a proof. It may be the only honest one.
    fn needs_reserve(&self) -> bool {
        let quorum = self.peers.compute_quorum(self.batches.count_peers(&self.proofs) + self.reserve.len());
        match self.scope {
            SearchScope::AllPeers => !self.proofs.has_all_proofs() && self.batches.supporter_count < quorum,
            SearchScope::Sample => false,
            SearchScope::ExtendedSample => !self.proofs.list_unseen_ids().is_empty(),
        }
    }

    fn start_payments(&mut self) {
        let results = &self.proofs.search_results;
        let payments = self.request.payments.iter().filter(|(_, block)| {
            block.is_none_or(|block| results.get_block_status(block) == BlockStatus::Orphaned)
        });
        let has_reorged_payment = payments.clone().any(|(_, block)| block.is_some());
        self.scope = if has_reorged_payment { SearchScope::AllPeers } else { self.request.scope };
        let ids = self.searched_ids.insert(payments.map(|(id, _)| *id).collect());
        self.proofs.unproven = ids.iter().copied().map(Item::Payment).collect();
        self.select_peers();
    }

    /// Ends the wait for earlier blocks early, so that a stalling peer delays a proven payment only briefly.
    fn limit_wait(&mut self, exchanges: &mut Exchanges) {
        if self.proofs.unproven.is_empty() || !self.proofs.has_all_proofs() {
            return;
        }
        let timeout =
            if exchanges.setup.transport == Transport::Proxy { QUERY_TIMEOUT } else { SHORT_QUERY_TIMEOUT };
        let round_trip = exchanges.requests.protocol.timeouts.round_trip().unwrap_or_default();
        let duration = timeout.max(round_trip * PROOF_ROUND_TRIP_COUNT);
        let end_time = *self.end_time.get_or_insert(exchanges.get_time() + duration);
        match exchanges.get_time() < end_time {
            true => exchanges.set_timer(end_time),
            false => self.proofs.unproven.clear(),
        }
    }

    /// Returns whether the search needs no answer from `peer` once that is late.
    fn can_skip(&self, peer: usize, exchanges: &Exchanges) -> bool {
        let mut payments = self.proofs.search_results.payments.values();
        self.request.skips_late_peers
            && self.searched_ids.is_some()
            && self.peers.is_replaceable(peer)
            && !exchanges.has_busy_node()
            && payments.all(|payment| payment.confirmation.is_none())
    }

    /// Returns the results of a search that has ended with `outcome`.
    pub fn finish(self, outcome: &QueryOutcome) -> SearchResults {
        let asked_peer_count =
            self.batches.count_peers(&self.proofs) + self.reserve.len() * usize::from(self.needs_reserve());
        let has_unasked_peer = outcome.has_unasked_peer(|peer| self.proofs.is_entry(peer));
        let mut results = self.proofs.search_results;
        for id in self.searched_ids.into_iter().flatten() {
            results.payments.entry(id).or_insert(Payment::new_unknown(id)).asked_peer_count =
                asked_peer_count;
        }
        results.is_from_entries = !self.entries.is_empty();
        if has_unasked_peer {
            // That peer may have the payments.
            results.denials.clear();
        }
        results
    }
}

impl QueryHandler for Search<'_> {
    fn get_timeout(&self) -> Duration {
        QUERY_TIMEOUT
    }

    fn replace_peers(&mut self, entries: &[Endpoint]) {
        *self = Self::new(self.proofs.consensus, self.proofs.verified, self.peers, self.request);
        self.entries = entries.to_vec();
        self.select_peers();
    }

    /// Only a proof that verifies counts, and a denial ends nothing.
    fn handle_answer(
        &mut self,
        exchanges: &mut Exchanges,
        Answer { peer, claim, request, response }: Answer,
    ) {
        let claim = claim.as_ref().expect("each exchange of a search starts with a claim");
        match (request, response) {
            (Request::Inclusion { id, .. }, Response::Inclusion(inclusion)) => {
                self.proofs.handle_inclusion(peer, claim, id, inclusion)
            }
            (Request::Opening(request), Response::Opening(opening))
                if self.proofs.handle_opening(peer, claim, &request, &opening).is_some() => {}
            (Request::Pending { ids }, Response::Pending(flags)) => {
                let pooled = ids.into_iter().zip(flags).filter_map(|(id, is_pooled)| is_pooled.then_some(id));
                self.proofs.search_results.pooled_ids.extend(pooled);
            }
            _ => exchanges.close(peer),
        }
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        self.limit_wait(exchanges);
        loop {
            match self.proofs.unproven.is_empty() {
                true => exchanges.close_all(),
                false => self.batches.advance(&self.proofs, exchanges),
            }
            // The search needs no answer from the entry, unless the sync has verified its tip.
            if let Some(entry) = self.peers.listed_entry.filter(|entry| exchanges.is_late(entry.peer))
                && exchanges.list_pending_peers().eq([entry.peer])
                && self.peers.reports.iter().all(|report| report.peer != entry.peer)
            {
                exchanges.close(entry.peer);
            } else if exchanges.list_pending_peers().next().is_some()
                && exchanges
                    .list_pending_peers()
                    .all(|peer| exchanges.is_late(peer) && self.can_skip(peer, exchanges))
            {
                Vec::from_iter(exchanges.list_pending_peers())
                    .into_iter()
                    .for_each(|peer| exchanges.close(peer));
            } else if exchanges.has_pending_peer() {
                return;
            } else if !self.reserve.is_empty() && self.needs_reserve() {
                self.batches.add_peers(mem::take(&mut self.reserve));
            } else if self.searched_ids.is_none() {
                self.start_payments();
            } else {
                return;
            }
        }
    }
}
