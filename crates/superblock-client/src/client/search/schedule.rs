//! Which peer is asked for which proof.
//!
//! An item goes to one peer, and to further ones only as those deny it, fail or are late. So the bytes grow
//! linearly with the number of items, and a peer learns only the ids that it is needed for.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use superblock_client_core::query::{Answer, ExchangeState, Exchanges, Query, QueryHandler};
use superblock_wire::{Claim, Request, Response, encode, message::MAXIMUM_PENDING_IDS};

use super::{
    SearchScope,
    proofs::{Item, Proofs},
};

/// The items of one batch. Its requests fit a node's limit per connection.
const BATCH_LENGTH: usize = 256;
/// A peer that delivers valid openings at this rate, 20 KB/s, does not become late.
const OPENING_BYTE_DURATION: Duration = Duration::from_micros(50);
/// The same for the answers about ids, whose requests a link of 32 kbit/s uploads at this rate.
const INCLUSION_DURATION: Duration = Duration::from_millis(10);

/// What a peer gets when it has answered all earlier requests.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NextRound {
    Batch,
    Locations,
    Openings,
    /// It has been asked about every unproven item.
    None,
}

struct SearchPeer {
    index: usize,
    /// `None` once it has been contacted.
    query: Option<Query>,
    batch: Vec<Item>,
    next_round: NextRound,
    /// When its current round becomes late.
    late_time: Duration,
    is_closed: bool,
}

pub(super) struct Schedule<'a, 'b> {
    proofs: &'a mut Proofs<'b>,
    peers: Vec<SearchPeer>,
    /// For each item, the numbers of the batches that contained it.
    batches_by_item: BTreeMap<Item, Vec<usize>>,
    /// For each batch, its peer's position in `peers`.
    batch_positions: Vec<usize>,
    /// The batches that are neither finished nor late.
    timely_batches: BTreeSet<usize>,
    /// Whether a batch has ended or become late since the last assignment.
    needs_assignment: bool,
    /// The peers that answered about every unproven item, for the verified tip.
    pub(super) supporter_count: usize,
    /// The peers that took twice as long as a late one.
    pub(super) slow_peers: BTreeSet<usize>,
}

impl<'a, 'b> Schedule<'a, 'b> {
    pub(super) fn new(proofs: &'a mut Proofs<'b>, queries: Vec<Query>) -> Self {
        let create_peer = |query: Query| SearchPeer {
            index: query.endpoint.peer,
            query: Some(query),
            batch: Vec::new(),
            next_round: NextRound::Batch,
            late_time: Duration::MAX,
            is_closed: false,
        };
        Self {
            proofs,
            peers: queries.into_iter().map(create_peer).collect(),
            batches_by_item: BTreeMap::new(),
            batch_positions: Vec::new(),
            timely_batches: BTreeSet::new(),
            needs_assignment: true,
            supporter_count: 0,
            slow_peers: BTreeSet::new(),
        }
    }

    fn list_batches(&self, item: &Item) -> &[usize] {
        self.batches_by_item.get(item).map_or(&[], Vec::as_slice)
    }

    fn was_asked(&self, position: usize, item: &Item) -> bool {
        self.list_batches(item).iter().any(|batch| self.batch_positions[*batch] == position)
    }

    /// Each failure admits one more peer at a time, or several if so few items remain that repeats are cheap.
    fn needs_another_peer(&self, item: &Item) -> bool {
        let batches = self.list_batches(item);
        let timely_count = batches.iter().filter(|batch| self.timely_batches.contains(batch)).count();
        let growth = (BATCH_LENGTH / self.proofs.unproven.len()).max(1);
        self.proofs.scope == SearchScope::AllPeers || timely_count <= (batches.len() - timely_count) * growth
    }

    fn assign_batch(&mut self, exchanges: &mut Exchanges, position: usize) {
        let items = self.proofs.unproven.iter().copied();
        let items = items.filter(|item| !self.was_asked(position, item) && self.needs_another_peer(item));
        let batch: Vec<_> = items.take(BATCH_LENGTH).collect();
        let (peer, number) = (&mut self.peers[position], self.batch_positions.len());
        // A sample is expected to deny, so its handshakes do not wait for each other.
        let is_needed = !batch.is_empty() || self.proofs.scope.is_sample();
        if let Some(query) = peer.query.take_if(|_| is_needed) {
            exchanges.open(query);
            peer.late_time = exchanges.get_hedge_time();
        }
        if !batch.is_empty() {
            batch.iter().for_each(|item| self.batches_by_item.entry(*item).or_default().push(number));
            self.batch_positions.push(position);
            self.timely_batches.insert(number);
            (peer.batch, peer.next_round) = (batch, NextRound::Locations);
        }
    }

    /// Lets other peers take the items of the peer at `position`.
    fn release_batch(&mut self, position: usize) {
        let timely_count = self.timely_batches.len();
        self.timely_batches.retain(|batch| self.batch_positions[*batch] != position);
        self.needs_assignment |= self.timely_batches.len() < timely_count;
    }

    /// Returns the next requests to an idle peer. Without any, it waits for a batch.
    fn build_round(&mut self, position: usize, claim: &Claim) -> Vec<Request> {
        let peer = &mut self.peers[position];
        let mut requests = Vec::new();
        if peer.next_round == NextRound::Locations {
            (requests, peer.next_round) = (self.proofs.build_inclusions(&peer.batch), NextRound::Openings);
        }
        if requests.is_empty() && peer.next_round == NextRound::Openings {
            requests = self.proofs.build_openings(peer.index, claim, &peer.batch);
            peer.next_round = NextRound::Batch;
        }
        if !requests.is_empty() {
            return requests;
        }
        self.needs_assignment |= !std::mem::take(&mut peer.batch).is_empty();
        self.release_batch(position);
        if self.proofs.unproven.iter().all(|item| self.was_asked(position, item)) {
            self.peers[position].next_round = NextRound::None;
            self.supporter_count += usize::from(self.proofs.is_verified_tip(claim));
            // This comes last, because a node of release 0.3 closes the connection on it.
            let ids = self.proofs.list_unseen_ids();
            requests
                .extend(ids.chunks(MAXIMUM_PENDING_IDS).map(|ids| Request::Pending { ids: ids.to_vec() }));
        }
        requests
    }

    fn advance_peer(&mut self, exchanges: &mut Exchanges, position: usize) {
        let SearchPeer { index, late_time, is_closed: false, query: None, .. } = self.peers[position] else {
            return;
        };
        let now = exchanges.get_time();
        if now.saturating_sub(late_time) > exchanges.get_hedge_time() - now {
            self.slow_peers.insert(index);
        }
        if let ExchangeState::Idle(claim) = exchanges.get_state(index) {
            let is_finished = |schedule: &Self| schedule.peers[position].next_round == NextRound::None;
            let requests = if is_finished(self) { Vec::new() } else { self.build_round(position, &claim) };
            self.peers[position].late_time =
                if requests.is_empty() { Duration::MAX } else { exchanges.get_hedge_time() };
            if !requests.is_empty() {
                exchanges.start_requests(index, requests);
            } else if is_finished(self) {
                exchanges.close(index);
            }
        }
        match exchanges.get_state(index) {
            ExchangeState::Idle(_) => {}
            ExchangeState::Busy if now < self.peers[position].late_time => {
                exchanges.set_timer(self.peers[position].late_time);
            }
            state => {
                self.peers[position].is_closed = state != ExchangeState::Busy;
                self.release_batch(position);
            }
        }
    }
}

impl QueryHandler for Schedule<'_, '_> {
    /// Only a proof that verifies counts, and a denial ends nothing.
    fn handle_answer(
        &mut self,
        exchanges: &mut Exchanges,
        Answer { peer, ref claim, request, response }: Answer,
    ) {
        let mut allowance = Duration::ZERO;
        match (request, response) {
            (Request::Inclusion { id, .. }, Response::Inclusion(inclusion)) => {
                self.proofs.handle_inclusion(peer, claim, id, inclusion);
                allowance = INCLUSION_DURATION;
            }
            (Request::Opening(request), Response::Opening(opening)) => {
                match self.proofs.handle_opening(peer, claim, &request, &opening) {
                    Some(()) => allowance = OPENING_BYTE_DURATION * encode(&opening).len() as u32,
                    None => exchanges.close(peer),
                }
            }
            (Request::Pending { ids }, Response::Pending(flags)) => {
                let pooled = ids.into_iter().zip(flags).filter_map(|(id, is_pooled)| is_pooled.then_some(id));
                self.proofs.search_results.pooled_ids.extend(pooled);
            }
            _ => exchanges.close(peer),
        }
        if let Some(peer) = self.peers.iter_mut().find(|other| other.index == peer) {
            peer.late_time = peer.late_time.saturating_add(allowance);
        }
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        if self.proofs.unproven.is_empty() {
            return exchanges.close_all();
        }
        loop {
            (0..self.peers.len()).for_each(|position| self.advance_peer(exchanges, position));
            if !std::mem::take(&mut self.needs_assignment) {
                return;
            }
            for position in 0..self.peers.len() {
                let peer = &self.peers[position];
                if !peer.is_closed && peer.batch.is_empty() && peer.next_round == NextRound::Batch {
                    self.assign_batch(exchanges, position);
                }
            }
        }
    }
}
