//! The relay of transactions, as a peer sees it.

use std::collections::HashSet;

use superblock_chain::{MemoryChain, Transaction};
use superblock_node::peer::{
    link::Link,
    protocol::{
        Announcement, Message, POOL_UPDATE_MARKER, PeerRequest, PeerResponse, PoolUpdate, RankClass,
        SaltedId, ShortId, Subscription, SyncStatus,
    },
    respond_from_chain,
};
use tokio::time::timeout;

use crate::{fixture::*, scripted_peer::ScriptedPeer};

fn build_payment(index: u64, byte_count: usize) -> Transaction {
    Transaction(index.to_le_bytes().repeat(byte_count / size_of::<u64>()))
}

fn compute_short_id(transaction: &Transaction) -> ShortId {
    ShortId::from(&transaction.compute_id())
}

fn submit_transaction(node: &TestNode, transaction: &Transaction) {
    node.node.handle().submit_transaction(transaction.clone()).unwrap();
}

async fn wait_for_pool_length(node: &TestNode, expected: i64) {
    let gauge = &node.node.handle().metrics().pool_transaction_count;
    wait_until("the pool has the expected length", || gauge.get() == expected).await;
}

/// Returns a node that keeps silent peers.
async fn start_node(chain: &MemoryChain) -> TestNode {
    NodeSetup::new(chain, &[]).change_config(|config| config.peers.timeout = 10 * TIMEOUT).start().await
}

struct RelayPeer(Link);

impl RelayPeer {
    /// Connects as a peer that accepts updates, and returns the first.
    async fn connect(node: &TestNode, chain: &MemoryChain) -> (Self, PoolUpdate) {
        let mut peer = Self(ScriptedPeer::new(chain).connect(node.address()).await);
        peer.write_message(Message::PoolSequence(POOL_UPDATE_MARKER)).await;
        let update = peer.find_message(select_update).await;
        (peer, update)
    }

    async fn write_message(&mut self, message: Message) {
        self.0.writer.write_message(&message).await.unwrap();
    }

    async fn find_message<T>(&mut self, select: impl Fn(Message) -> Option<T>) -> T {
        let read_messages = async {
            loop {
                if let Some(value) = select(self.0.reader.read_message().await.unwrap()) {
                    return value;
                }
            }
        };
        timeout(TIMEOUT, read_messages).await.expect("the node sends the expected message")
    }

    async fn read_request(&mut self) -> PeerRequest {
        self.find_message(
            |message| if let Message::Request(request) = message { Some(request) } else { None },
        )
        .await
    }

    /// Returns the next update that is not empty.
    async fn read_news(&mut self) -> PoolUpdate {
        let has_news = |update: &PoolUpdate| !update.offers.is_empty() || !update.transactions.is_empty();
        self.find_message(|message| select_update(message).filter(has_news)).await
    }

    async fn push_transactions(&mut self, transactions: &[Transaction]) {
        let transactions = transactions.iter().map(|body| (RankClass::default(), body.clone())).collect();
        self.write_message(Message::PoolUpdate(PoolUpdate {
            is_push_link: true,
            transactions,
            ..Default::default()
        }))
        .await;
    }

    async fn offer_transactions(&mut self, transactions: &[Transaction], is_push_link: bool) {
        let offers = transactions.iter().map(|body| (RankClass::default(), compute_short_id(body))).collect();
        self.write_message(Message::PoolUpdate(PoolUpdate { is_push_link, offers, ..Default::default() }))
            .await;
    }

    /// Answers requests from `transactions` until it has delivered `count` of them.
    async fn deliver_transactions(&mut self, transactions: &[Transaction], mut count: usize) {
        while count > 0 {
            let request = self.read_request().await;
            let PeerRequest::OfferedTransactions(ids) = request else { panic!("unexpected {request:?}") };
            let is_requested = |transaction: &&Transaction| ids.contains(&compute_short_id(transaction));
            let transactions = Vec::from_iter(transactions.iter().filter(is_requested).cloned());
            count -= transactions.len();
            self.write_message(Message::Response(PeerResponse::Transactions {
                id_count: ids.len(),
                transactions,
            }))
            .await;
        }
    }
}

fn select_update(message: Message) -> Option<PoolUpdate> {
    if let Message::PoolUpdate(update) = message { Some(update) } else { None }
}

#[tokio::test]
async fn short_transaction_is_pushed_to_two_peers_and_announced_to_the_others() {
    let (chain, transaction) = (create_chain(10, 0), build_payment(0, 256));
    let (node, mut peers) = (start_node(&chain).await, Vec::new());
    for _ in 0..8 {
        peers.push(RelayPeer::connect(&node, &chain).await.0);
    }
    submit_transaction(&node, &transaction);
    let mut pushed_count = 0;
    for peer in &mut peers {
        let update = peer.read_news().await;
        let pushed_ids = update.transactions.iter().map(|(_, body)| compute_short_id(body));
        let ids = Vec::from_iter(pushed_ids.chain(update.offers.iter().map(|(_, id)| *id)));
        assert_eq!(ids, [compute_short_id(&transaction)]);
        pushed_count += update.transactions.len();
    }
    assert_eq!(pushed_count, 2);
}

/// Each push link brings a copy of a short transaction. With one for each node, they would not connect the network.
#[tokio::test]
#[should_panic(expected = "N7: ")]
async fn node_invites_one_copy_of_each_short_transaction() {
    let chain = create_chain(10, 0);
    let (node, mut peers) = (start_node(&chain).await, Vec::new());
    for _ in 0..8 {
        peers.push(RelayPeer::connect(&node, &chain).await.0);
    }
    submit_transaction(&node, &build_payment(0, 256));
    let mut copy_count = 0;
    for peer in &mut peers {
        let update = peer.read_news().await;
        copy_count += usize::from(update.is_push_link && update.subscription == Subscription::Full);
    }
    assert!(copy_count <= 1, "N7: {copy_count} peers push each short transaction");
}

#[tokio::test]
async fn transaction_is_only_announced_if_it_is_old_long_or_from_that_peer() {
    let (chain, [old, long, returned]) =
        (create_chain(10, 0), [8, 4096, 16].map(|length| build_payment(0, length)));
    let node = start_node(&chain).await;
    let (mut peer, _) = RelayPeer::connect(&node, &chain).await;
    let assert_announced = |update: PoolUpdate, transaction| {
        assert!(update.is_push_link && update.transactions.is_empty(), "{update:?}");
        assert_eq!(update.offers.last().unwrap().1, compute_short_id(transaction));
    };
    peer.push_transactions(std::slice::from_ref(&returned)).await;
    assert_announced(peer.read_news().await, &returned);
    submit_transaction(&node, &long);
    assert_announced(peer.read_news().await, &long);
    submit_transaction(&node, &old);
    assert_eq!(peer.read_news().await.transactions.len(), 1);
    assert_announced(RelayPeer::connect(&node, &chain).await.1, &old);
}

/// Other push links of the receiver can deliver a relayed transaction too.
#[tokio::test]
async fn transaction_over_512_bytes_is_pushed_only_by_the_first_node() {
    let chain = create_chain(10, 0);
    let node = start_node(&chain).await;
    let (mut sender, _) = RelayPeer::connect(&node, &chain).await;
    let (mut receiver, _) = RelayPeer::connect(&node, &chain).await;
    for (byte_count, is_relayed, expected_counts) in
        [(512, true, (1, 0)), (520, true, (0, 1)), (2048, true, (0, 1)), (2040, false, (1, 0))]
    {
        let transaction = build_payment(0, byte_count);
        if is_relayed {
            sender.push_transactions(&[transaction]).await;
        } else {
            submit_transaction(&node, &transaction);
        }
        let update = receiver.read_news().await;
        assert_eq!((update.transactions.len(), update.offers.len()), expected_counts, "{byte_count} bytes");
    }
}

/// The marker takes half a round trip, in which the node treats the peer as one of 0.4.0.
#[tokio::test]
async fn transaction_that_precedes_the_marker_of_a_peer_is_announced_to_it() {
    let (chain, transaction) = (create_chain(10, 0), build_payment(0, 256));
    let node = start_node(&chain).await;
    let mut peer = RelayPeer(ScriptedPeer::new(&chain).connect(node.address()).await);
    submit_transaction(&node, &transaction);
    let is_sequence = |message: &_| matches!(*message, Message::PoolSequence(it) if it > POOL_UPDATE_MARKER);
    peer.find_message(|message| is_sequence(&message).then_some(())).await;
    peer.write_message(Message::PoolSequence(POOL_UPDATE_MARKER)).await;
    let update = peer.find_message(select_update).await;
    assert_eq!(update.offers, [(RankClass::default(), compute_short_id(&transaction))]);
}

#[tokio::test]
async fn peer_that_lacks_several_blocks_gets_no_pushed_transaction() {
    let chain = create_chain(10, 2);
    let node = start_node(&extend_chain(&chain, 2)).await;
    let (mut peer, _) = RelayPeer::connect(&node, &chain).await;
    submit_transaction(&node, &build_payment(0, 256));
    let update = peer.read_news().await;
    assert_eq!((update.is_push_link, update.transactions.len(), update.offers.len()), (true, 0, 1));
}

#[tokio::test]
async fn transaction_that_push_links_withhold_is_requested_from_a_peer_that_announced_it() {
    let (chain, transactions) = (create_chain(10, 0), [build_payment(0, 256)]);
    let node = start_node(&chain).await;
    let (mut withholder, _) = RelayPeer::connect(&node, &chain).await;
    withholder.offer_transactions(&transactions, true).await;
    let expected = PeerRequest::OfferedTransactions(vec![compute_short_id(&transactions[0])]);
    assert_eq!(withholder.read_request().await, expected);
    let (mut peer, _) = RelayPeer::connect(&node, &chain).await;
    peer.offer_transactions(&transactions, false).await;
    peer.deliver_transactions(&transactions, 1).await;
    wait_for_pool_length(&node, 1).await;
}

#[tokio::test]
async fn pushed_transactions_that_exceed_the_buffer_are_requested() {
    let (chain, transactions) =
        (create_chain(10, 0), Vec::from_iter((0..100).map(|index| build_payment(index, 2048))));
    let node = start_node(&chain).await;
    let (mut peer, _) = RelayPeer::connect(&node, &chain).await;
    peer.push_transactions(&transactions).await;
    peer.deliver_transactions(&transactions, 100).await;
    wait_for_pool_length(&node, 100).await;
}

#[tokio::test]
async fn invalid_updates_are_penalized() {
    let chain = create_chain(10, 0);
    let node = start_node(&chain).await;
    let batches =
        [vec![build_payment(0, 0)], vec![build_payment(0, 17 << 10)], vec![build_payment(0, 8); 1025]];
    for (penalty_count, transactions) in (1..).zip(batches) {
        let (mut peer, _) = RelayPeer::connect(&node, &chain).await;
        peer.push_transactions(&transactions).await;
        wait_until("the peer is penalized", || node.count_penalties() == penalty_count).await;
    }
}

/// A node of 0.4.0 sends no marker, and bans a peer for a message that it does not know.
#[tokio::test]
async fn peer_without_the_marker_can_list_and_request_a_transaction() {
    let (chain, transaction) = (create_chain(10, 0), build_payment(0, 256));
    let node = start_node(&chain).await;
    let mut peer = RelayPeer(ScriptedPeer::new(&chain).connect(node.address()).await);
    submit_transaction(&node, &transaction);
    let select_sequence = |message| match message {
        Message::PoolUpdate(_) => panic!("the peer has sent no marker"),
        Message::PoolSequence(sequence) => (sequence > POOL_UPDATE_MARKER).then_some(sequence),
        _ => None,
    };
    let (sequence, id) = (peer.find_message(select_sequence).await, transaction.compute_id());
    for (request, expected) in [
        (PeerRequest::TransactionIds(POOL_UPDATE_MARKER), PeerResponse::TransactionIds(vec![(sequence, id)])),
        (
            PeerRequest::Transactions(vec![id]),
            PeerResponse::Transactions { id_count: 1, transactions: vec![transaction] },
        ),
    ] {
        peer.write_message(Message::Request(request)).await;
        let response =
            peer.find_message(|message| matches!(message, Message::Response(_)).then_some(message)).await;
        assert_eq!(response, Message::Response(expected));
    }
}

#[tokio::test]
async fn transactions_cross_a_line_of_nodes_whose_middle_starts_late() {
    let (chain, transactions) = (create_chain(10, 0), [256, 16 << 10].map(|length| build_payment(0, length)));
    let start_node = async |seeds: &[_]| {
        let setup = NodeSetup::new(&chain, seeds);
        setup.change_config(|config| config.peers.is_discovery_enabled = false).start().await
    };
    let (first, last) = (start_node(&[]).await, start_node(&[]).await);
    transactions.iter().for_each(|transaction| submit_transaction(&first, transaction));
    let _middle = start_node(&[first.address(), last.address()]).await;
    wait_for_pool_length(&last, 2).await;
    (1..=1500).for_each(|index| submit_transaction(&last, &build_payment(index, 256)));
    wait_for_pool_length(&first, 1502).await;
}

/// Announces a block of 100 transactions, of which the node lacks those at 7 and 90, and returns its requests for them.
async fn serve_next_block(change_response: impl Fn(&mut PeerResponse)) -> Vec<PeerRequest> {
    let (mut chain, transactions) =
        (create_chain(10, 1), Vec::from_iter((0..100).map(|index| build_payment(index, 256))));
    let node = start_node(&chain).await;
    let (mut peer, _) = RelayPeer::connect(&node, &chain).await;
    let missing_indexes = HashSet::from([7, 90]);
    (0..100)
        .filter(|index| !missing_indexes.contains(index))
        .for_each(|index| submit_transaction(&node, &transactions[index]));
    chain.mine_block(chain.state().tip().header.timestamp + BLOCK_INTERVAL, transactions);
    peer.write_message(Message::Announcement(Announcement::read(&chain, SyncStatus::Ready).unwrap())).await;
    let mut requests = Vec::new();
    let answer_requests = async {
        loop {
            let request = peer.read_request().await;
            let mut response = respond_from_chain(&chain, &request).unwrap();
            change_response(&mut response);
            requests.push(request);
            peer.write_message(Message::Response(response)).await;
        }
    };
    tokio::select! {
        () = answer_requests => {}
        () = node.wait_for_chain(&chain) => {}
    }
    assert_eq!(node.count_penalties(), 0);
    requests
}

#[tokio::test]
async fn next_block_transfers_only_the_transactions_that_the_pool_lacks() {
    let requests = serve_next_block(|_| {}).await;
    assert!(
        matches!(&requests[..], [PeerRequest::ShortBody(11, ..), PeerRequest::BodyPart(11, _, indexes)] if indexes == &[7, 90]),
        "{requests:?}"
    );
}

#[tokio::test]
async fn next_block_is_requested_whole_if_a_short_id_names_another_transaction() {
    let requests = serve_next_block(|response| {
        if let PeerResponse::ShortBody(ids) = response {
            ids[0] = ids[1];
        }
    });
    assert!(matches!(requests.await.last(), Some(PeerRequest::Bodies(_))));
}

#[test]
fn stable_block_is_served_only_whole() {
    let (mut chain, body) = (create_chain(10, 40), vec![build_payment(0, 16 << 10)]);
    chain.mine_block(chain.state().tip().header.timestamp + BLOCK_INTERVAL, body.clone());
    let payload_root = chain.state().tip().payload_root;
    let requests =
        [PeerRequest::ShortBody(11, payload_root, 7), PeerRequest::BodyPart(11, payload_root, vec![])];
    for (depth, expected) in [
        (
            31,
            [
                PeerResponse::ShortBody(vec![SaltedId::new(&body[0].compute_id(), 7)]),
                PeerResponse::BodyPart(vec![]),
            ],
        ),
        (32, [PeerResponse::Bodies(vec![body]), PeerResponse::Unavailable]),
    ] {
        let chain = extend_chain(&chain, depth);
        assert_eq!(requests.each_ref().map(|request| respond_from_chain(&chain, request).unwrap()), expected);
    }
}
