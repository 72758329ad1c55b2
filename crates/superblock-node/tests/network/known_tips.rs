//! The tips that an unready node names to a wallet.

use std::{fs, time::Duration};

use superblock_chain::{ChainView, MemoryChain, Work};
use superblock_wire::{
    KnownTip,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Tag},
    mark_nonce,
};
use tokio::{
    net::UdpSocket,
    time::{sleep, timeout},
};

use crate::{fixture::*, scripted_peer::ScriptedPeer};

async fn fetch_known_tips(node: &TestNode) -> Vec<KnownTip> {
    let (socket, mut reply) = (UdpSocket::bind("127.0.0.1:0").await.unwrap(), [0; MAXIMUM_DATAGRAM_SIZE]);
    let request = DatagramRequest::Claim { tag: Tag::default(), nonce: mark_nonce([0; 16]), stripe: None };
    socket.send_to(&request.encode(), node.address().to_socket_address().unwrap()).await.unwrap();
    let length = timeout(TIMEOUT, socket.recv(&mut reply)).await.unwrap().unwrap();
    match DatagramReply::decode(&reply[..length]) {
        Some(DatagramReply::Claim { signed, .. }) => {
            let (last, tips) = signed.known_tips().split_last().unzip();
            assert!(last.is_none_or(|last| last.to_process_id().is_some_and(|id| id != [0; 20])), "{last:?}");
            tips.unwrap_or_default().to_vec()
        }
        reply => panic!("expected a claim, got {reply:?}"),
    }
}

pub async fn wait_for_known_work(node: &TestNode, work: Work) -> Vec<KnownTip> {
    let poll_node = async {
        loop {
            let known_tips = fetch_known_tips(node).await;
            if known_tips.iter().any(|tip| tip.work >= work) {
                return known_tips;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, poll_node).await.expect("the node names a tip with that work")
}

async fn wait_for_no_known_tip(node: &TestNode) {
    let wait_for_empty_list = async {
        while !fetch_known_tips(node).await.is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, wait_for_empty_list).await.expect("a node that has caught up names no tip");
}

#[tokio::test]
async fn node_with_a_slow_clock_names_the_tip_that_it_defers() {
    let chain = create_chain(2000, 0);
    let seed = TestNode::start(&chain, &[]).await;
    let node = TestNode::start(&MemoryChain::new(chain.consensus().clone()), &[]).await;
    node.node.handle().clock().set_offset(-86_400);
    node.node.handle().replace_seeds(vec![seed.address().clone()]);
    wait_for_known_work(&node, get_tip(&chain).work).await;
    assert!(node.get_tip().height < 2000);
}

#[tokio::test]
async fn node_that_awaits_a_repair_names_its_stored_tip() {
    let chain = create_chain(3 * SEGMENT_BLOCK_COUNT, 0);
    let setup = NodeSetup::new(&chain, &[]);
    fs::remove_file(setup.find_segment_path(SEGMENT_BLOCK_COUNT + 1)).unwrap();
    let node = setup.start().await;
    assert_eq!(node.get_tip().height, 0);
    assert_eq!(
        Vec::from_iter(fetch_known_tips(&node).await.iter().map(|tip| tip.work)),
        [get_tip(&chain).work]
    );
    // A chain that has orphaned the tip still has this block.
    let height = chain.tip_height() - chain.consensus().suffix_length() / 2;
    let short_hash = superblock_wire::message::shorten_hash(&chain.read_link(height).unwrap().0);
    assert_eq!(fetch_known_tips(&node).await[0].ancestor, Some((height, short_hash)));
}

#[tokio::test]
async fn unready_node_names_the_tip_of_a_seed_and_not_that_of_a_stranger() {
    let chain = create_chain(100, 100);
    let heavier = extend_chain(&chain, 50);
    let seed = ScriptedPeer::new(&heavier).filter_responses(|_, _| None).start_listener().await;
    let node = TestNode::start(&chain, &[&seed]).await;
    ScriptedPeer::new(&extend_chain(&chain, 90))
        .filter_responses(|_, _| None)
        .start_session(node.address())
        .await;
    wait_until("both peers are connected", || node.node.handle().list_peers().len() == 2).await;
    let wait_for_contact = async {
        while let known_tips = fetch_known_tips(&node).await
            && known_tips.contains(&KnownTip::UNHEARD)
        {
            let is_expected =
                |tip: &KnownTip| *tip == KnownTip::UNHEARD || tip.work == get_tip(&heavier).work;
            assert!(known_tips.iter().all(is_expected), "{known_tips:?}");
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, wait_for_contact).await.expect("the node hears its seed");
    let summaries = wait_for_known_work(&node, get_tip(&heavier).work)
        .await
        .into_iter()
        .map(|tip| (tip.work, tip.ancestor.unwrap().0));
    assert_eq!(Vec::from_iter(summaries), [(get_tip(&heavier).work, 142)]);
}

#[tokio::test]
async fn node_names_the_unheard_tip_until_it_has_heard_a_seed() {
    let chain = create_chain(100, 100);
    let seed = TestNode::start(&extend_chain(&chain, 50), &[]).await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_seed = superblock_wire::PeerAddress::new(seed.address().key, listener.local_addr().unwrap());
    for stored in [MemoryChain::new(chain.consensus().clone()), chain] {
        let node = TestNode::start(&stored, &[&silent_seed]).await;
        assert_eq!(fetch_known_tips(&node).await, [KnownTip::UNHEARD]);

        let handle = node.node.handle();
        handle.problems().report_problem(superblock_node::Problem::Draining, "drained by the test");
        handle.replace_seeds(vec![seed.address().clone()]);
        wait_for_no_known_tip(&node).await;
        assert_eq!(node.get_tip(), seed.get_tip());
    }
}

#[tokio::test]
async fn ready_node_withdraws_the_tip_that_its_seed_has_not_served() {
    let chain = create_chain(100, 100);
    let heavier = extend_chain(&chain, 50);
    let seed = ScriptedPeer::new(&heavier).filter_responses(|_, _| None).start_listener().await;
    let (node, work) = (TestNode::start(&chain, &[&seed]).await, get_tip(&heavier).work);
    wait_for_known_work(&node, work).await;
    let handle = node.node.handle();
    handle.set_trusted_tip(Some(get_tip(&chain).hash));
    handle.replace_seeds(Vec::new());
    wait_until("the node is ready", || handle.load_snapshot().is_ready()).await;
    assert_eq!(fetch_known_tips(&node).await, [KnownTip { work, ancestor: None }]);
}

#[tokio::test]
async fn miner_that_knows_no_peer_names_the_unheard_tip_only_until_a_ready_peer_shares_its_tip() {
    let chain = create_chain(100, 100);
    let miner_config = Some(superblock_node::MinerConfig { block_interval: Some(100 * TIMEOUT) });
    let miner = NodeSetup::new(&chain, &[]).change_config(|config| config.miner = miner_config).start().await;
    assert_eq!(fetch_known_tips(&miner).await, [KnownTip::UNHEARD]);
    let follower = TestNode::start(&chain, &[miner.address()]).await;
    follower.wait_for_chain(&chain).await;
    wait_for_no_known_tip(&miner).await;
    assert_eq!((miner.is_ready(), miner.get_tip()), (false, get_tip(&chain)));
}
