//! Offers transactions to peers until an honest one is likely to have them.
//!
//! A hostile peer can accept a transaction at once and drop it, so the first acceptances end nothing. A late
//! peer is awaited until its timeout, unless as many others accept as a sync needs to overrule a peer.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    convert::Infallible,
    time::Duration,
};

use superblock_chain::{Hash, Transaction};
use superblock_client_core::{
    query::{Answer, ExchangeState, Exchanges, Query, QueryHandler, Suspended},
    sync::Endpoint,
};
use superblock_wire::{Response, SendRefusal};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::{
    Client,
    queries::{MAXIMUM_RESPONSE_BYTES, Queries},
};

/// Allows three round trips of 2 s.
const SEND_TIMEOUT: Duration = Duration::from_secs(6);
/// The time to upload one byte at 16 kbit/s, with its packet's overhead.
const BYTE_DURATION: Duration = Duration::from_micros(600);
/// The groups of peers that one offer tries.
const MAXIMUM_GROUP_COUNT: usize = 4;
/// A peer is late after 1.5 times the majority's time, and at least this much later.
const MINIMUM_LATENESS: Duration = Duration::from_millis(100);
/// An open upload looks for a withdrawal at most this often, because that reads the state.
const WITHDRAWAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// How often a ready connection looks for the end of the write that precedes its upload.
const STORAGE_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Its holder stores the transactions of an offer, and then drops it.
pub(super) type StoragePermit = oneshot::Sender<Infallible>;

/// Transactions and their receipts. It outlives a restart of the call.
pub(super) struct Offer {
    transactions: Vec<Transaction>,
    pub(super) ids: Vec<Hash>,
    awaits_every_peer: bool,
    /// By peer, in the order of `transactions`.
    pub(super) receipts: BTreeMap<usize, Vec<Result<(), SendRefusal>>>,
    pub(super) asked_peers: BTreeSet<usize>,
    /// Whether a connection has been given the transactions.
    pub(super) is_transmitted: bool,
    /// Set until a connection is ready for transactions that are not stored yet.
    storage_request: Option<oneshot::Sender<StoragePermit>>,
    /// No upload starts until the permit of this receiver has been dropped.
    storage_end: Option<oneshot::Receiver<Infallible>>,
    /// The peers that a newer list has removed during the call.
    pub(super) delisted_peers: BTreeSet<usize>,
}

impl Offer {
    pub(super) fn new(transactions: Vec<Transaction>, awaits_every_peer: bool) -> Self {
        Self {
            ids: transactions.iter().map(Transaction::compute_id).collect(),
            transactions,
            awaits_every_peer,
            receipts: BTreeMap::new(),
            asked_peers: BTreeSet::new(),
            is_transmitted: false,
            storage_request: None,
            storage_end: None,
            delisted_peers: BTreeSet::new(),
        }
    }

    /// Makes the first upload wait for the permit that the result then receives.
    pub(super) fn defer_storage(&mut self) -> oneshot::Receiver<StoragePermit> {
        let (sender, receiver) = oneshot::channel();
        self.storage_request = Some(sender);
        receiver
    }

    /// Requests the deferred storage, and returns whether it is still running.
    fn is_awaiting_storage(&mut self) -> bool {
        if let Some(request) = self.storage_request.take() {
            let (permit, storage_end) = oneshot::channel();
            let _ = request.send(permit);
            self.storage_end = Some(storage_end);
        }
        self.storage_end.as_mut().is_some_and(|end| end.try_recv() == Err(TryRecvError::Empty))
    }

    /// Returns the number of peers that accepted every transaction.
    pub(super) fn count_acceptances(&self) -> usize {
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

struct OfferRun<'a> {
    client: &'a Client,
    offer: &'a mut Offer,
    group_size: usize,
    supporter_count: usize,
    /// These are asked last, and not awaited once they are late.
    unreliable_peers: BTreeSet<usize>,
    unasked_peers: VecDeque<usize>,
    /// The peers that owe a receipt, each with the time at which it was contacted.
    start_times: BTreeMap<usize, Duration>,
    /// Known once more than half of a group have accepted.
    late_delay: Option<Duration>,
    timed_out_peers: Vec<usize>,
    /// The time that a group's uploads take on the slowest supported link.
    upload_duration: Duration,
    /// The peers whose upload is unanswered, each with its start.
    upload_times: BTreeMap<usize, Duration>,
    /// The durations of the answered uploads of the current group.
    answer_durations: Vec<Duration>,
    withdrawal_check_time: Duration,
    /// Whether a ready connection waits for the storage of the transactions.
    is_waiting: bool,
}

impl OfferRun<'_> {
    fn contact_peers(&mut self, exchanges: &mut Exchanges, peer_count: usize) {
        for peer in self.unasked_peers.drain(..peer_count.min(self.unasked_peers.len())) {
            exchanges.open(Query { endpoint: Endpoint { peer, replica: 0 }, tip: None, request: None });
            self.start_times.insert(peer, exchanges.get_time());
            self.offer.asked_peers.insert(peer);
        }
    }

    /// A transaction is missing after a withdrawal, and after a failure to store it.
    fn has_missing_transaction(&self) -> bool {
        self.client.stage_update(|ledger| {
            ledger.sends.iter().filter(|send| self.offer.ids.contains(&send.payment.id)).count()
                < self.offer.ids.len()
        })
    }

    /// A withdrawal ends the offer. Its other transactions are resent after their backoff.
    fn transmit_transactions(&mut self, exchanges: &mut Exchanges) {
        let is_ready = |peer: &usize| {
            matches!(exchanges.get_state(*peer), ExchangeState::Idle(_))
                && !self.offer.list_unanswered(*peer).is_empty()
        };
        let has_ready_peer = self.start_times.keys().any(is_ready);
        self.is_waiting = has_ready_peer && self.offer.is_awaiting_storage();
        if self.is_waiting {
            return exchanges.set_timer(exchanges.get_time() + STORAGE_POLL_INTERVAL);
        }
        // A reconnect repeats an open upload.
        let is_check_due = !self.upload_times.is_empty()
            && exchanges.get_time() >= self.withdrawal_check_time + WITHDRAWAL_CHECK_INTERVAL;
        if is_check_due || has_ready_peer {
            self.withdrawal_check_time = exchanges.get_time();
            if self.has_missing_transaction() {
                self.unasked_peers.clear();
                exchanges.close_all();
            }
        }
        self.start_times.retain(|&peer, _| {
            match (exchanges.get_state(peer), self.offer.list_unanswered(peer)) {
                (ExchangeState::Idle(_), []) => {
                    let start_time = self.upload_times.get(&peer);
                    self.answer_durations
                        .extend(start_time.map(|time| exchanges.get_time().saturating_sub(*time)));
                    exchanges.close(peer);
                }
                (ExchangeState::Idle(_), transactions) => {
                    exchanges.offer_transactions(peer, transactions, self.upload_duration);
                    self.upload_times.insert(peer, exchanges.get_time());
                    self.offer.is_transmitted = true;
                }
                (ExchangeState::TimedOut, _) => self.timed_out_peers.push(peer),
                _ => {}
            }
            exchanges.get_state(peer) == ExchangeState::Busy
        });
        self.upload_times.retain(|peer, _| self.start_times.contains_key(peer));
    }

    /// The uploads share the link, so once half of them are answered, the others need at most as long again.
    fn end_stalled_uploads(&mut self, exchanges: &mut Exchanges) {
        let Some(longest) =
            self.answer_durations.iter().max().filter(|_| 2 * self.answer_durations.len() >= self.group_size)
        else {
            return;
        };
        let limit = exchanges.get_timeout() + 2 * *longest;
        for (peer, _) in self
            .upload_times
            .extract_if(.., |_, time| exchanges.get_time() >= *time + limit)
            .collect::<Vec<_>>()
        {
            exchanges.close(peer);
            self.start_times.remove(&peer);
            self.timed_out_peers.push(peer);
        }
        self.upload_times.values().for_each(|time| exchanges.set_timer(*time + limit));
    }
}

impl QueryHandler for OfferRun<'_> {
    fn handle_answer(&mut self, exchanges: &mut Exchanges, Answer { peer, response, .. }: Answer) {
        let expected_id = self.offer.ids[self.offer.receipts.get(&peer).map_or(0, Vec::len)];
        match response {
            Response::Receipt(receipt) if receipt.ok().is_none_or(|id| id == expected_id) => {
                self.offer.receipts.entry(peer).or_default().push(receipt.map(drop));
            }
            _ => exchanges.close(peer),
        }
    }

    fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        self.transmit_transactions(exchanges);
        self.end_stalled_uploads(exchanges);
        let (accepted_count, now) = (self.offer.count_acceptances(), exchanges.get_time());
        if 2 * accepted_count <= self.group_size {
            if self.start_times.is_empty() {
                self.answer_durations.clear();
                self.contact_peers(exchanges, self.group_size);
            }
            return;
        }
        if self.offer.awaits_every_peer {
            return;
        }
        let late_delay = *self.late_delay.get_or_insert(now + MINIMUM_LATENESS.max(now / 2));
        let (mut timely_count, mut has_late_peer) = (0, false);
        for (peer, start_time) in &self.start_times {
            if now < *start_time + late_delay {
                exchanges.set_timer(*start_time + late_delay);
                timely_count += 1;
            } else if self.unreliable_peers.contains(peer) {
                exchanges.close(*peer);
            } else {
                has_late_peer = true;
            }
        }
        let quorum = self.supporter_count.max((3 * self.offer.asked_peers.len()).div_ceil(5));
        let missing_count = quorum.saturating_sub(accepted_count + timely_count);
        if accepted_count >= quorum {
            exchanges.close_all();
        } else if has_late_peer && missing_count <= self.unasked_peers.len() {
            self.contact_peers(exchanges, missing_count);
            exchanges.set_timer(now + late_delay);
        }
    }
}

impl Queries<'_> {
    /// Offers to the session's peers in the order of their draw.
    pub(super) async fn run_offer(&mut self, offer: &mut Offer) -> Result<(), Suspended> {
        let (options, mut peers) = (&self.client.options.sync, self.list_queryable_peers());
        let group_size = options.peer_count.max(1).min(peers.len());
        let unreliable_peers =
            if offer.awaits_every_peer { BTreeSet::new() } else { self.unreliable_peers.clone() };
        peers.retain(|peer| !offer.delisted_peers.contains(peer));
        peers.sort_by_key(|peer| unreliable_peers.contains(peer));
        peers.truncate(MAXIMUM_GROUP_COUNT * group_size);
        peers.retain(|peer| !offer.list_unanswered(*peer).is_empty());
        let byte_count: usize = offer.transactions.iter().map(|transaction| transaction.0.len()).sum();
        let mut run = OfferRun {
            client: self.client,
            offer,
            group_size,
            supporter_count: options.get_query_quorum(),
            unreliable_peers,
            unasked_peers: peers.into(),
            start_times: BTreeMap::new(),
            late_delay: None,
            timed_out_peers: Vec::new(),
            upload_duration: BYTE_DURATION * (byte_count * group_size) as u32,
            upload_times: BTreeMap::new(),
            answer_durations: Vec::new(),
            withdrawal_check_time: Duration::ZERO,
            is_waiting: false,
        };
        self.run_handler(SEND_TIMEOUT, MAXIMUM_RESPONSE_BYTES, &mut run).await?;
        // Otherwise the device's own network may be at fault.
        if 2 * run.offer.receipts.len() > group_size {
            self.slow_peers.extend(run.timed_out_peers);
        }
        Ok(())
    }
}
