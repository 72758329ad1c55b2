//! Tells one peer of the pool's announced transactions.

use std::{pin::Pin, sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::{Instant, Sleep};

use super::{needs_supplier, select_push_links};
use crate::{
    NodeHandle,
    clock::compute_aligned_deadline,
    peer::{
        Peer,
        protocol::{
            MAXIMUM_BATCH_LENGTH, Message, POOL_UPDATE_MARKER, PoolUpdate, REPAIRS_MARKER, Subscription,
        },
    },
    pool::{RankClass, ShortId},
    sleep_aligned,
};

/// The longest time until a peer hears of a transaction.
const MAXIMUM_INTERVAL: Duration = Duration::from_millis(2500);
/// The least time from one update with news to the next that pushes nothing. Each such update causes a request, and
/// both take packets of their own.
const OFFER_INTERVAL: Duration = Duration::from_millis(500);
/// How long a keepalive that answers the peer's waits for a late one.
const KEEPALIVE_TOLERANCE: Duration = Duration::from_millis(200);
/// An update ends after the transaction that reaches this size, so that it delays no block for long.
const MAXIMUM_PUSHED_BYTES: usize = 16 << 10;

pub(in crate::peer) struct PoolFeed<'a> {
    /// `None` for a program without a pool.
    node: Option<&'a NodeHandle>,
    peer: &'a Peer,
    interval: Duration,
    timer: Pin<Box<Sleep>>,
    message_time: Instant,
    has_sent_marker: bool,
    sent_sequence: u64,
    /// The `is_selected` and the `subscription` of the last update, if there was one.
    sent_selection: Option<(bool, Subscription)>,
    /// The peer's subscription at the last update.
    served_subscription: Subscription,
    /// Whether the last update had no space for all that was announced.
    is_truncated: bool,
    /// When [`OFFER_INTERVAL`] ends.
    next_offer_time: Instant,
}

impl<'a> PoolFeed<'a> {
    /// Returns a feed that has a message once per `keepalive_interval`, plus at most [`KEEPALIVE_TOLERANCE`].
    pub fn new(node: Option<&'a NodeHandle>, peer: &'a Peer, keepalive_interval: Duration) -> Self {
        let interval = keepalive_interval.min(MAXIMUM_INTERVAL);
        Self {
            node,
            peer,
            interval,
            timer: Box::pin(sleep_aligned(interval)),
            message_time: Instant::now(),
            has_sent_marker: false,
            sent_sequence: 0,
            sent_selection: None,
            served_subscription: Subscription::Full,
            is_truncated: false,
            next_offer_time: Instant::now(),
        }
    }

    /// Returns the next message, which must be sent. Cancel safe.
    pub async fn wait_for_message(&mut self) -> Message {
        if !std::mem::replace(&mut self.has_sent_marker, true) {
            let get_marker = |node| if needs_supplier(node) { REPAIRS_MARKER } else { POOL_UPDATE_MARKER };
            return Message::PoolSequence(self.node.map_or(0, get_marker));
        }
        loop {
            let is_due = self.is_truncated
                || tokio::select! {
                    biased;
                    () = &mut self.timer => true,
                    () = self.peer.relay.feed_changes.notified() => {
                        self.peer.relay.has_repairs_update.swap(false, Relaxed)
                            && self.answers_keepalives()
                            && self.message_time.elapsed() >= self.interval / 4
                    }
                };
            if let Some(message) = self.build_message(is_due) {
                self.message_time = Instant::now();
                let deadline = match self.answers_keepalives() {
                    true => self.message_time + self.interval + KEEPALIVE_TOLERANCE,
                    false => compute_aligned_deadline(self.interval),
                };
                let latest_time = self.peer.relay.deferred_offers.lock().get_latest_time();
                self.timer.as_mut().reset(latest_time.map_or(deadline, |time| time.min(deadline)));
                return message;
            }
        }
    }

    /// Returns whether the keepalive is sent when the peer's arrives, so that it carries TCP's acknowledgement.
    fn answers_keepalives(&self) -> bool {
        let relay = &self.peer.relay;
        *relay.peer_subscription.lock() == Subscription::Repairs
            && *relay.own_subscription.lock() == Subscription::Full
    }

    fn build_message(&mut self, is_due: bool) -> Option<Message> {
        match self.node {
            Some(node) if self.peer.relay.accepts_updates.load(Relaxed) => {
                self.build_update(node, is_due).map(Message::PoolUpdate)
            }
            node => {
                let sequence = node.map_or(0, |node| node.pool().get_last_sequence());
                let has_changed = std::mem::replace(&mut self.sent_sequence, sequence) != sequence;
                (is_due || has_changed).then_some(Message::PoolSequence(sequence))
            }
        }
    }

    /// Unless `is_due`, returns an update only if a push link has news for the peer, or the selection has changed.
    /// News that consists only of ids, and all news for a slow peer, waits for `next_offer_time`.
    fn build_update(&mut self, node: &NodeHandle, is_due: bool) -> Option<PoolUpdate> {
        let (relay, is_first) = (&self.peer.relay, self.sent_selection.is_none());
        if is_first {
            // The peer has ignored each `PoolSequence` that was sent before its marker arrived.
            self.sent_sequence = 0;
        }
        if is_due || is_first {
            select_push_links(node);
        }
        let subscription = *relay.own_subscription.lock();
        let mut update = PoolUpdate {
            is_selected: relay.is_selected.load(Relaxed),
            is_push_link: relay.is_push_link(),
            subscription,
            ..PoolUpdate::default()
        };
        let (selection, demand) = ((update.is_selected, subscription), *relay.peer_subscription.lock());
        // What the peer lacks is unknown if it has had other push links, or none.
        let is_new_demand = demand != self.served_subscription && demand != Subscription::Repairs;
        let is_needed = is_due || is_new_demand || self.sent_selection != Some(selection);
        if !is_needed && (!update.is_push_link || demand == Subscription::Repairs) {
            return None;
        }
        // A peer that downloads several blocks needs its link for them.
        let peer_height = self.peer.announcement.borrow().tip.height;
        let can_push = update.is_push_link
            && !is_first
            && !is_new_demand
            && peer_height.saturating_add(1) >= node.load_snapshot().tip().height
            && (demand == Subscription::Exclusive || !node.pool().is_busy());
        let (mut received_ids, mut deferred) =
            (relay.inbox.received_ids.lock(), relay.deferred_offers.lock());
        let (mut last_sequence, mut has_news, mut byte_count) = (self.sent_sequence, false, 0);
        let (mut later_offers, free_count) = (Vec::new(), deferred.count_free_entries());
        let is_complete = node.pool().visit_announced(self.sent_sequence, |sequence, announced, pushed| {
            let (class, id) = (RankClass::from_sequence(sequence), ShortId::from(&announced.id));
            last_sequence = sequence;
            if demand != Subscription::Full {
                if deferred.has_received(&id) {
                    return true;
                }
                let is_urgent = demand == Subscription::Exclusive && (announced.is_new || is_new_demand);
                if !is_urgent && later_offers.len() < free_count {
                    later_offers.push((class, id));
                    return true;
                }
            }
            let is_news = update.is_push_link
                && !received_ids.contains(&id)
                && (subscription == Subscription::Full || announced.is_new);
            match pushed.filter(|_| can_push && is_news) {
                Some(transaction) => {
                    byte_count += transaction.0.len();
                    update.transactions.push((class, transaction.clone()));
                }
                None => update.offers.push((class, id)),
            }
            has_news |= is_news;
            byte_count < MAXIMUM_PUSHED_BYTES && update.count_entries() < MAXIMUM_BATCH_LENGTH
        });
        if is_complete && !is_needed && (update.transactions.is_empty() || demand != Subscription::Full) {
            if !has_news {
                return None;
            }
            if Instant::now() < self.next_offer_time {
                let deadline = self.timer.deadline().min(self.next_offer_time);
                self.timer.as_mut().reset(deadline);
                return None;
            }
        }
        if has_news {
            self.next_offer_time = Instant::now() + OFFER_INTERVAL;
        }
        if is_complete {
            received_ids.clear();
        }
        deferred.defer_offers(later_offers);
        let limit = MAXIMUM_BATCH_LENGTH - update.count_entries();
        let mut due_offers = deferred.take_offers(limit, is_new_demand);
        self.is_truncated = !is_complete || due_offers.len() == limit;
        node.pool().retain_pooled(&mut due_offers);
        update.offers.extend(due_offers);
        (self.sent_sequence, self.sent_selection) = (last_sequence, Some(selection));
        self.served_subscription = demand;
        Some(update)
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::Transaction;

    use super::*;
    use crate::{
        memory_network::{MemoryNode, MockPeer, create_genesis},
        peer::relay::insert_transaction,
        pool::Origin,
    };

    #[tokio::test(start_paused = true)]
    async fn ids_are_batched_for_the_offer_interval_and_pushed_transactions_are_not_delayed() {
        let genesis = create_genesis(1);
        let node = MemoryNode::start(&genesis, 1, |_| {});
        let (handle, announcement) =
            (&node.context.chain.handle, MockPeer::new(&genesis).state.borrow().1.clone());
        let (peer, _driver) = Peer::new(1, ([127, 0, 0, 1], 1).into(), None, announcement, Duration::ZERO);
        peer.relay.receive_sequence(POOL_UPDATE_MARKER);
        peer.relay.is_selected_by_peer.store(true, Relaxed);
        let mut feed = PoolFeed::new(Some(handle), &peer, MAXIMUM_INTERVAL);
        assert_eq!(feed.wait_for_message().await, Message::PoolSequence(POOL_UPDATE_MARKER));
        assert!(matches!(feed.wait_for_message().await, Message::PoolUpdate(_)));
        for (byte, (byte_count, expected_delay_ms, expected_pushed_count)) in
            (0..).zip([(4096, 0, 0), (4096, 500, 0), (256, 0, 1), (4096, 500, 0)])
        {
            let (transaction, start_time) = (Transaction(vec![byte; byte_count]), Instant::now());
            insert_transaction(handle, transaction, Origin::Local, RankClass::default()).unwrap();
            handle.pool().update_announced_ids();
            peer.relay.feed_changes.notify_one();
            let Message::PoolUpdate(update) = feed.wait_for_message().await else {
                panic!("expected an update")
            };
            assert_eq!(
                (start_time.elapsed().as_millis(), update.transactions.len(), update.count_entries()),
                (expected_delay_ms, expected_pushed_count, 1)
            );
        }
    }
}
