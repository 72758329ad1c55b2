//! Offers transactions to peers until an honest one is likely to have them.
//!
//! A hostile peer can accept a transaction at once and drop it, so the first acceptances end nothing. A late
//! peer is awaited until its timeout, unless as many others accept as a sync needs to overrule a peer.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use litemap::LiteMap;
use superblock_chain::{Hash, Transaction};
use superblock_wire::{Response, SendRefusal};

use super::{
    exchanges::{Answer, ExchangeState, Exchanges, Service},
    machine::QueryHandler,
    peers::QueryPeers,
};
use crate::sync::Endpoint;

/// The time to upload one byte at 16 kbit/s, with its packet's overhead.
const BYTE_DURATION: Duration = Duration::from_micros(600);
/// The groups of peers that one run tries.
const MAXIMUM_GROUP_COUNT: usize = 4;
/// An open upload looks for a withdrawal at most this often, because that reads the state.
const WITHDRAWAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);
/// How often a ready connection looks for the end of the write that precedes its upload.
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Whether the transactions of an offer may leave the device.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UploadPermission {
    /// They are stored.
    Granted,
    /// They are being stored, or the state is being read.
    Pending,
    /// One is withdrawn, or could not be stored. The others are resent after their backoff.
    Denied,
}

/// Transactions and their receipts. It outlives a restart of the call.
#[derive(Default)]
pub struct Offer {
    transactions: Vec<Transaction>,
    awaits_every_peer: bool,
    /// The ids of the transactions.
    pub ids: Vec<Hash>,
    /// By peer, in the order of `ids`.
    pub receipts: LiteMap<usize, Vec<Result<(), SendRefusal>>>,
    /// The peers that have been contacted.
    pub asked_peers: BTreeSet<usize>,
    /// Whether a connection has been given the transactions.
    pub is_transmitted: bool,
    /// The WebSocket entries that have replaced the peers in the last run.
    pub entries: Vec<Endpoint>,
}

impl Offer {
    /// With `awaits_every_peer`, no peer is replaced or skipped for being slow.
    pub fn new(transactions: Vec<Transaction>, awaits_every_peer: bool) -> Self {
        let ids = transactions.iter().map(Transaction::compute_id).collect();
        Self { ids, transactions, awaits_every_peer, ..Self::default() }
    }

    /// Returns the number of peers that accepted every transaction.
    pub fn count_acceptances(&self) -> usize {
        self.receipts.values().filter(|receipts| receipts.iter().flatten().count() == self.ids.len()).count()
    }

    /// Returns the transactions that any peer accepted.
    pub(super) fn list_accepted_ids(&self) -> BTreeSet<Hash> {
        let receipts = self.receipts.values().flat_map(|receipts| receipts.iter().zip(&self.ids));
        receipts.filter_map(|(receipt, id)| receipt.is_ok().then_some(*id)).collect()
    }

    fn list_unanswered(&self, peer: usize) -> &[Transaction] {
        &self.transactions[self.receipts.get(&peer).map_or(0, Vec::len)..]
    }
}

/// Gives an [`Offer`] to peers in the order of their draw.
pub struct OfferRun<'a, F> {
    offer: &'a mut Offer,
    peers: &'a QueryPeers<'a>,
    /// Takes the offer's ids. It is first called when a connection is ready.
    request_permission: F,
    permission: UploadPermission,
    permission_time: Duration,
    group_size: usize,
    unasked_peers: VecDeque<usize>,
    /// The peers that owe a receipt, each with the start of its upload.
    open_peers: LiteMap<usize, Option<Duration>>,
    /// The durations of the answered uploads of the current group.
    upload_durations: Vec<Duration>,
}

impl<'a, F: FnMut(&[Hash]) -> UploadPermission> OfferRun<'a, F> {
    /// Unreliable `peers` are asked last.
    pub fn new(offer: &'a mut Offer, peers: &'a QueryPeers<'a>, request_permission: F) -> Self {
        let mut unasked_peers = peers.eligible_peers.clone();
        let group_size = peers.options.peer_count.max(1).min(unasked_peers.len());
        unasked_peers.sort_by_key(|peer| !offer.awaits_every_peer && peers.unreliable_peers.contains(peer));
        unasked_peers.truncate(MAXIMUM_GROUP_COUNT * group_size);
        unasked_peers.retain(|peer| !offer.list_unanswered(*peer).is_empty());
        offer.entries.clear();
        Self {
            offer,
            peers,
            request_permission,
            permission: UploadPermission::Granted,
            permission_time: Duration::ZERO,
            group_size,
            unasked_peers: unasked_peers.into(),
            open_peers: LiteMap::new(),
            upload_durations: Vec::new(),
        }
    }

    fn contact_peers(&mut self, exchanges: &mut Exchanges, peer_count: usize) {
        for peer in self.unasked_peers.drain(..peer_count.min(self.unasked_peers.len())) {
            let entry = self.offer.entries.iter().copied().find(|entry| entry.peer == peer);
            exchanges.open(entry.unwrap_or(Endpoint { peer, replica: 0 }), None, None);
            self.open_peers.insert(peer, None);
            self.offer.asked_peers.insert(peer);
        }
    }

    fn check_permission(&mut self, exchanges: &mut Exchanges) {
        let now = exchanges.get_time();
        let is_due = self.open_peers.iter().any(|(&peer, upload_time)| match exchanges.get_state(peer) {
            ExchangeState::Idle(_) => !self.offer.list_unanswered(peer).is_empty(),
            // A reconnect repeats an open upload.
            _ => upload_time.is_some() && now >= self.permission_time + WITHDRAWAL_CHECK_INTERVAL,
        });
        if is_due || self.permission == UploadPermission::Pending {
            (self.permission, self.permission_time) = ((self.request_permission)(&self.offer.ids), now);
        }
    }

    fn transmit_transactions(&mut self, exchanges: &mut Exchanges) {
        let now = exchanges.get_time();
        for (&peer, upload_time) in &mut self.open_peers {
            match (exchanges.get_state(peer), self.offer.list_unanswered(peer)) {
                (ExchangeState::Idle(_), []) => {
                    self.upload_durations.extend(upload_time.map(|time| now.saturating_sub(time)));
                    exchanges.close(peer);
                }
                (ExchangeState::Idle(_), transactions) => {
                    exchanges.offer_transactions(peer, transactions);
                    (*upload_time, self.offer.is_transmitted) = (Some(now), true);
                }
                _ => {}
            }
        }
        self.open_peers.retain(|&peer, _| exchanges.get_state(peer) == ExchangeState::Pending);
    }

    /// The uploads share the link, so once half of them are answered, the others need at most as long again.
    fn estimate_upload_duration(&self) -> Duration {
        let byte_count: usize = self.offer.transactions.iter().map(|transaction| transaction.0.len()).sum();
        match self.upload_durations.iter().max() {
            Some(longest) if 2 * self.upload_durations.len() >= self.group_size => 2 * *longest,
            _ => BYTE_DURATION * (byte_count * self.group_size) as u32,
        }
    }

    /// Replaces the late peers by as many as make a quorum.
    fn replace_late_peers(&mut self, exchanges: &mut Exchanges, accepted_count: usize) {
        let late_peers =
            Vec::from_iter(self.open_peers.keys().copied().filter(|peer| exchanges.is_late(*peer)));
        let (skipped, awaited): (Vec<usize>, Vec<_>) =
            late_peers.iter().partition(|peer| self.peers.unreliable_peers.contains(peer));
        skipped
            .into_iter()
            .filter(|_| 2 * accepted_count > self.group_size)
            .for_each(|peer| exchanges.close(peer));
        let quorum = self.peers.compute_quorum(self.offer.asked_peers.len());
        let missing_count = quorum.saturating_sub(accepted_count + self.open_peers.len() - late_peers.len());
        if accepted_count >= quorum {
            exchanges.close_all();
        } else if !awaited.is_empty() && missing_count <= self.unasked_peers.len() && !exchanges.is_queued() {
            self.contact_peers(exchanges, missing_count);
        }
    }
}

impl<F: FnMut(&[Hash]) -> UploadPermission> QueryHandler for OfferRun<'_, F> {
    /// Allows three round trips of 2 s.
    fn get_timeout(&self) -> Duration {
        Duration::from_secs(6)
    }

    fn handle_answer(&mut self, exchanges: &mut Exchanges, Answer { peer, response, .. }: Answer) {
        let expected_id = self.offer.ids[self.offer.receipts.get(&peer).map_or(0, Vec::len)];
        match response {
            Response::Receipt(receipt) if receipt.ok().is_none_or(|id| id == expected_id) => {
                self.offer.receipts.entry(peer).or_default().push(receipt.map(drop));
            }
            _ => exchanges.close(peer),
        }
    }

    fn list_entry_peers(&self) -> Option<Vec<usize>> {
        Some(self.unasked_peers.iter().copied().collect())
    }

    fn handle_admission(&mut self, silent_peers: &[usize]) {
        self.unasked_peers.make_contiguous().sort_by_key(|peer| silent_peers.contains(peer));
    }

    fn replace_peers(&mut self, entries: &[Endpoint]) {
        let peers = entries.iter().map(|entry| entry.peer);
        self.unasked_peers = peers.filter(|peer| !self.offer.list_unanswered(*peer).is_empty()).collect();
        (self.offer.entries, self.group_size) = (entries.to_vec(), entries.len());
    }

    fn is_waiting(&self) -> bool {
        self.permission == UploadPermission::Pending
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        self.check_permission(exchanges);
        match self.permission {
            UploadPermission::Granted => self.transmit_transactions(exchanges),
            UploadPermission::Pending => {
                return exchanges.set_timer(exchanges.get_time() + STORAGE_POLL_INTERVAL);
            }
            UploadPermission::Denied => {
                self.open_peers.clear();
                return exchanges.close_all();
            }
        }
        let accepted_count = self.offer.count_acceptances();
        let has_majority = 2 * accepted_count > self.group_size;
        // Further groups would only add to an overload.
        let is_overloaded = 2 * exchanges.count_peers(Service::Deferred) > self.offer.asked_peers.len();
        if !has_majority && !is_overloaded && self.open_peers.is_empty() {
            self.upload_durations.clear();
            self.contact_peers(exchanges, self.group_size);
        }
        exchanges.set_upload_duration(self.estimate_upload_duration());
        // Half of a group shows that the link is not the cause of the others' delay.
        if 2 * accepted_count >= self.group_size && !self.offer.awaits_every_peer {
            self.replace_late_peers(exchanges, accepted_count);
        }
    }
}
