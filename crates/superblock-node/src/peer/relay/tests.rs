//! The relay on slow links and in busy networks, with paused time.

use std::{net::SocketAddr, sync::Arc};

use superblock_wire::{KeyPair, PeerAddress};
use tokio::time::{sleep, timeout};

use super::*;
use crate::{
    memory_network::{MemoryLink, MemoryNode, MockPeer, UNLIMITED_RATE, create_genesis, open_link},
    peer::protocol::Message,
};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(2500);

struct Fixture {
    node: MemoryNode,
    peers: Vec<Arc<Peer>>,
}

impl Fixture {
    /// Returns a node with one peer for each of `outbound_flags`, which has sent `marker`.
    fn new(outbound_flags: &[bool], marker: u64) -> Self {
        let genesis = create_genesis(1);
        let node = MemoryNode::start(&genesis, 1, |_| {});
        let announcement = MockPeer::new(&genesis).state.borrow().1.clone();
        let create_peer = |(id, is_outbound): (u64, &bool)| {
            let socket_address = SocketAddr::from(([127, 0, 0, 1], id as u16));
            let address =
                is_outbound.then(|| PeerAddress::from_key_pair(&KeyPair::generate(), socket_address));
            let (peer, _) = Peer::new(id, socket_address, address, announcement.clone(), Duration::ZERO);
            peer.relay.receive_sequence(marker);
            node.context.chain.handle.insert_peer(peer.clone());
            peer
        };
        Self { peers: (1..).zip(outbound_flags).map(create_peer).collect(), node }
    }

    fn get_handle(&self) -> &NodeHandle {
        &self.node.context.chain.handle
    }

    /// Returns the feed of the first peer, after its first update.
    async fn start_feed(&self) -> PoolFeed<'_> {
        let mut feed = PoolFeed::new(Some(self.get_handle()), &self.peers[0], KEEPALIVE_INTERVAL);
        while !matches!(feed.wait_for_message().await, Message::PoolUpdate(_)) {}
        feed
    }

    /// Announces a new transaction of 256 bytes for each of `indexes`.
    fn announce_transactions(&self, indexes: std::ops::Range<u16>) -> Vec<ShortId> {
        let insert = |index: u16| {
            let transaction = Transaction(index.to_le_bytes().repeat(128));
            let id = ShortId::from(&transaction.compute_id());
            insert_transaction(self.get_handle(), transaction, Origin::Local, RankClass::default()).unwrap();
            id
        };
        let ids = indexes.map(insert).collect();
        self.get_handle().pool().update_announced_ids();
        self.peers[0].relay.feed_changes.notify_one();
        ids
    }

    fn receive_offers(&self, subscription: Subscription, ids: &[ShortId]) {
        let offers = ids.iter().map(|id| (RankClass::default(), *id)).collect();
        let update = PoolUpdate { subscription, offers, ..PoolUpdate::default() };
        self.peers[0].relay.receive_update(self.get_handle(), update);
    }

    fn record_samples(&self, peer_index: usize, is_slow: bool) {
        (0..3).for_each(|_| self.peers[peer_index].relay.record_speed_sample(self.get_handle(), is_slow));
    }

    fn list_subscribed_peers(&self, subscription: Subscription) -> Vec<&Arc<Peer>> {
        self.peers.iter().filter(|peer| *peer.relay.own_subscription.lock() == subscription).collect()
    }
}

/// Returns the next update that is not empty, and the milliseconds until it.
async fn read_news(feed: &mut PoolFeed<'_>) -> (PoolUpdate, u128) {
    let start_time = Instant::now();
    loop {
        if let Message::PoolUpdate(update) = feed.wait_for_message().await
            && update.count_entries() > 0
        {
            return (update, start_time.elapsed().as_millis());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn spacing_of_packets_shows_a_slow_link_at_any_round_trip() {
    for (rate, byte_count, expected) in [
        (125_000, 3000, Some(true)),
        (250_000, 12_000, Some(true)),
        (125_000, 300, None),
        (UNLIMITED_RATE, 3000, None),
        (UNLIMITED_RATE, 12_000, Some(false)),
    ] {
        let [mut link, mut peer_link] =
            open_link(vec![MemoryLink::new(rate)], Duration::from_millis(600)).await;
        let transactions = vec![(RankClass::default(), Transaction(vec![0; byte_count]))];
        let message = Message::PoolUpdate(PoolUpdate { transactions, ..PoolUpdate::default() });
        peer_link.writer.write_message(&message).await.unwrap();
        let (_, sample) = time_arrival(&link.reader.get_byte_counter(), link.reader.read_message()).await;
        assert_eq!(sample, expected, "rate {rate}, byte_count {byte_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn node_has_one_outbound_supplier_from_two_slow_outbound_peers_until_a_fast_one() {
    let fixture = Fixture::new(&[false, false, true, true, true], POOL_UPDATE_MARKER);
    (0..3).for_each(|peer_index| fixture.record_samples(peer_index, true));
    assert_eq!(fixture.list_subscribed_peers(Subscription::Full).len(), 5);
    fixture.record_samples(3, true);
    assert_eq!(fixture.list_subscribed_peers(Subscription::Repairs).len(), 4);
    assert!(
        matches!(fixture.list_subscribed_peers(Subscription::Exclusive)[..], [peer] if peer.is_outbound())
    );
    sleep(Duration::from_secs(1)).await;
    fixture.record_samples(4, false);
    assert_eq!(fixture.list_subscribed_peers(Subscription::Full).len(), 5);
}

#[tokio::test(start_paused = true)]
async fn miner_on_a_slow_link_receives_all_offers() {
    let fixture = Fixture::new(&[true; 3], POOL_UPDATE_MARKER);
    fixture.get_handle().pool().is_mined_locally.store(true, Relaxed);
    (0..3).for_each(|peer_index| fixture.record_samples(peer_index, true));
    assert_eq!(fixture.list_subscribed_peers(Subscription::Full).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn node_among_slow_peers_keeps_its_push_links() {
    let fixture = Fixture::new(&[true; 3], REPAIRS_MARKER);
    (0..3).for_each(|peer_index| fixture.record_samples(peer_index, true));
    assert_eq!(fixture.list_subscribed_peers(Subscription::Full).len(), 3);
}

#[tokio::test(start_paused = true)]
async fn keepalive_of_a_slow_peer_is_answered_at_once_and_its_silence_delays_one_by_200_ms() {
    let fixture = Fixture::new(&[true], REPAIRS_MARKER);
    let mut feed = fixture.start_feed().await;
    sleep(KEEPALIVE_INTERVAL).await;
    fixture.receive_offers(Subscription::Repairs, &[]);
    assert!(timeout(Duration::from_millis(1), feed.wait_for_message()).await.is_ok());
    fixture.receive_offers(Subscription::Repairs, &[]);
    assert!(timeout(KEEPALIVE_INTERVAL, feed.wait_for_message()).await.is_err());
    assert!(timeout(Duration::from_millis(201), feed.wait_for_message()).await.is_ok());
}

/// Each block renumbers the announced transactions.
#[tokio::test(start_paused = true)]
async fn slow_peer_is_offered_only_what_its_supplier_withholds_within_8_s_despite_frequent_blocks() {
    let fixture = Fixture::new(&[true], REPAIRS_MARKER);
    let (mut feed, handle) = (fixture.start_feed().await, fixture.get_handle());
    let ids = fixture.announce_transactions(0..10);
    let repeat_blocks_and_offers = async {
        loop {
            sleep(Duration::from_millis(1600)).await;
            handle.pool().remove_mined(&**handle.load_snapshot().view(), 0).unwrap();
            handle.pool().update_announced_ids();
            sleep(Duration::from_millis(1600)).await;
            fixture.receive_offers(Subscription::Repairs, &ids[1..]);
        }
    };
    let check_updates = async {
        for _ in 0..10 {
            let (update, delay_ms) = read_news(&mut feed).await;
            assert!(update.transactions.is_empty() && delay_ms < 8000, "{update:?} after {delay_ms} ms");
            assert!(update.offers.iter().all(|(_, id)| *id == ids[0]), "{update:?}");
        }
    };
    tokio::select! {
        () = repeat_blocks_and_offers => {}
        result = timeout(Duration::from_secs(100), check_updates) => result.unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn new_supplier_offers_what_it_has_deferred_and_then_pushes_in_batches() {
    let fixture = Fixture::new(&[true], REPAIRS_MARKER);
    let (mut feed, ids) = (fixture.start_feed().await, fixture.announce_transactions(0..3));
    assert!(
        matches!(feed.wait_for_message().await, Message::PoolUpdate(update) if update.count_entries() == 0)
    );
    fixture.receive_offers(Subscription::Exclusive, &ids[1..]);
    let (update, delay_ms) = read_news(&mut feed).await;
    assert_eq!((update.offers.len(), update.offers[0].1, delay_ms), (1, ids[0], 0));
    for (index, expected_delay_ms) in [(3, 0), (4, 500)] {
        fixture.announce_transactions(index..index + 1);
        let (update, delay_ms) = read_news(&mut feed).await;
        assert_eq!((update.transactions.len(), delay_ms), (1, expected_delay_ms));
    }
}

#[tokio::test(start_paused = true)]
async fn transactions_are_offered_instead_of_pushed_while_the_pool_is_busy() {
    let fixture = Fixture::new(&[true], POOL_UPDATE_MARKER);
    let mut feed = fixture.start_feed().await;
    for (indexes, expected_counts) in [(0..200, (0, 200)), (200..210, (10, 0))] {
        fixture.announce_transactions(indexes);
        let (update, _) = read_news(&mut feed).await;
        assert_eq!((update.transactions.len(), update.offers.len()), expected_counts);
        sleep(Duration::from_secs(1)).await;
    }
}
