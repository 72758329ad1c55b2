//! Which peer is asked for which proof.
//!
//! An item goes to one peer, and to further ones only as those deny it, prove a block that is not stable, fail or are late. So the bytes grow
//! linearly with the number of items, and a peer learns only the ids that it is needed for.

use std::{collections::BTreeSet, mem};

use litemap::LiteMap;
use superblock_chain::Hash;
use superblock_wire::{Claim, Request, message::MAXIMUM_PENDING_IDS};

use super::proofs::{Item, Proofs};
use crate::{
    query::exchanges::{ExchangeState, Exchanges},
    sync::{Endpoint, Transport},
};

/// The items of one batch. Its requests fit a node's limit per connection.
const BATCH_LENGTH: usize = 256;
/// The circuits of a proxy differ in speed, so this many peers get the items at once there, up to this many items.
const RACE_PEER_COUNT: usize = 3;
const RACE_ITEM_LIMIT: usize = 8;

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
    endpoint: Endpoint,
    is_contacted: bool,
    batch: BTreeSet<Item>,
    next_round: NextRound,
    /// Whether it has a batch and is not late, so that no other peer needs to get those items.
    is_timely: bool,
    /// The ids that it has been asked to look for in its pool.
    pool_ids: BTreeSet<Hash>,
}

/// The assignment of the unproven items to the peers of one search.
#[derive(Default)]
pub(super) struct Batches {
    peers: Vec<SearchPeer>,
    /// For each item, the positions in `peers` of those that have been given it.
    asked_positions: LiteMap<Item, Vec<usize>>,
    /// Whether a batch has ended or become late since the last assignment.
    needs_assignment: bool,
    /// Whether the peers are expected to deny, so that their handshakes do not wait for each other.
    pub(super) connects_at_once: bool,
    /// The peers that answered about every unproven item, for the verified tip.
    pub(super) supporter_count: usize,
}

impl Batches {
    pub(super) fn add_peers(&mut self, endpoints: impl IntoIterator<Item = Endpoint>) {
        self.peers.extend(endpoints.into_iter().map(|endpoint| SearchPeer {
            endpoint,
            is_contacted: false,
            batch: BTreeSet::new(),
            next_round: NextRound::Batch,
            is_timely: false,
            pool_ids: BTreeSet::new(),
        }));
        self.needs_assignment = true;
    }

    /// The listed entry is none.
    pub(super) fn count_peers(&self, proofs: &Proofs<'_>) -> usize {
        self.peers.iter().filter(|peer| !proofs.is_entry(peer.endpoint.peer)).count()
    }

    fn list_asked_positions(&self, item: &Item) -> &[usize] {
        self.asked_positions.get(item).map_or(&[], Vec::as_slice)
    }

    /// Each failure admits one more peer at a time. An answer admits several if so few items remain that repeats are cheap.
    fn needs_another_peer(&self, proofs: &Proofs<'_>, item: &Item) -> bool {
        let asked = self.list_asked_positions(item).iter().map(|position| &self.peers[*position]);
        let timely_count = asked.clone().filter(|peer| peer.is_timely && peer.batch.contains(item)).count();
        let growth = if proofs.has_answer(item) { (BATCH_LENGTH / proofs.unproven.len()).max(1) } else { 1 };
        timely_count <= (asked.len() - timely_count) * growth
    }

    fn assign_batch(&mut self, proofs: &Proofs<'_>, exchanges: &mut Exchanges, position: usize) {
        let is_racing = exchanges.setup.transport == Transport::Proxy
            && position < RACE_PEER_COUNT
            && proofs.unproven.len() <= RACE_ITEM_LIMIT;
        let items = proofs.unproven.iter().filter(|item| {
            !self.list_asked_positions(item).contains(&position)
                && (is_racing || self.needs_another_peer(proofs, item))
        });
        let batch: BTreeSet<_> = items.take(BATCH_LENGTH).copied().collect();
        let peer = &mut self.peers[position];
        if (!batch.is_empty() || self.connects_at_once) && !mem::replace(&mut peer.is_contacted, true) {
            exchanges.open(peer.endpoint, Some(proofs.verified.tip().hash), None);
        }
        if !batch.is_empty() {
            batch.iter().for_each(|item| self.asked_positions.entry(*item).or_default().push(position));
            (peer.batch, peer.next_round, peer.is_timely) = (batch, NextRound::Locations, true);
        }
    }

    /// Returns the next requests to an idle peer. Without any, it waits for a batch.
    fn build_round(&mut self, proofs: &Proofs<'_>, position: usize, claim: &Claim) -> Vec<Request> {
        let peer = &mut self.peers[position];
        // Only the proofs of the listed entry count, so it is not asked about its pool.
        let is_entry = proofs.is_entry(peer.endpoint.peer);
        let list_pool_ids = || if is_entry { Vec::new() } else { proofs.list_unseen_ids() };
        let mut requests = Vec::new();
        if peer.next_round == NextRound::Locations {
            (requests, peer.next_round) = (proofs.build_inclusions(&peer.batch), NextRound::Openings);
            // A payment that one peer has denied is probably not mined, so the question about the pool needs no round of its own.
            let is_denied = |id: &Hash| {
                peer.batch.contains(&Item::Payment(*id)) && proofs.has_answer(&Item::Payment(*id))
            };
            let ids = Vec::from_iter(list_pool_ids().into_iter().filter(is_denied).take(MAXIMUM_PENDING_IDS));
            peer.pool_ids.extend(&ids);
            requests.extend((!ids.is_empty()).then_some(Request::Pending { ids }));
        }
        if requests.is_empty() && peer.next_round == NextRound::Openings {
            requests = proofs.build_openings(peer.endpoint.peer, claim, &peer.batch);
            peer.next_round = NextRound::Batch;
        }
        if !requests.is_empty() || peer.next_round == NextRound::None {
            return requests;
        }
        self.needs_assignment |= !mem::take(&mut peer.batch).is_empty();
        if proofs.unproven.iter().all(|item| self.list_asked_positions(item).contains(&position)) {
            self.peers[position].next_round = NextRound::None;
            self.supporter_count += usize::from(!is_entry && proofs.is_verified_tip(claim));
            let mut ids = list_pool_ids();
            ids.retain(|id| !self.peers[position].pool_ids.contains(id));
            requests
                .extend(ids.chunks(MAXIMUM_PENDING_IDS).map(|ids| Request::Pending { ids: ids.to_vec() }));
        }
        requests
    }

    fn advance_peer(&mut self, proofs: &Proofs<'_>, exchanges: &mut Exchanges, position: usize) {
        let SearchPeer { endpoint: Endpoint { peer: index, .. }, is_contacted: true, .. } =
            self.peers[position]
        else {
            return;
        };
        if let ExchangeState::Idle(Some(claim)) = exchanges.get_state(index) {
            let requests = self.build_round(proofs, position, &claim);
            if !requests.is_empty() {
                exchanges.start_requests(index, requests);
            } else if self.peers[position].next_round == NextRound::None {
                exchanges.close(index);
            }
        }
        let peer = &mut self.peers[position];
        let has_ended =
            !matches!(exchanges.get_state(index), ExchangeState::Pending | ExchangeState::Idle(_));
        if has_ended {
            peer.next_round = NextRound::None;
        }
        if has_ended || exchanges.is_late(index) {
            self.needs_assignment |= mem::take(&mut peer.is_timely);
        }
    }

    /// Starts the rounds that the answers so far call for.
    pub(super) fn advance(&mut self, proofs: &Proofs<'_>, exchanges: &mut Exchanges) {
        loop {
            (0..self.peers.len()).for_each(|position| self.advance_peer(proofs, exchanges, position));
            if exchanges.is_queued() || !mem::take(&mut self.needs_assignment) {
                return;
            }
            for position in 0..self.peers.len() {
                if self.peers[position].next_round == NextRound::Batch
                    && self.peers[position].batch.is_empty()
                {
                    self.assign_batch(proofs, exchanges, position);
                }
            }
        }
    }
}
