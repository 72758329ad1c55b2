//! Nodes whose seeds include hostile peers, under each of their behaviours.

use std::sync::Arc;

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::MAXIMUM_CLOCK_DRIFT;
use superblock_testkit::{
    generator::get_unix_time,
    hostile_peer::{Behaviour, HostilePeers},
};

use crate::fixture::*;

/// A node that started under attack with two hostile and three honest seeds, and has become ready.
struct AttackedNode {
    node: TestNode,
    honest_seeds: [TestNode; 3],
    chain: MemoryChain,
    _hostile_peers: HostilePeers,
}

impl AttackedNode {
    async fn start(behaviour: Behaviour) -> Self {
        let chain = create_chain(100, 10);
        let shared_chain: Arc<dyn ChainView> = Arc::new(chain.clone());
        let mut peers =
            HostilePeers::start(2, Box::new(move || Ok(shared_chain.clone())), None).await.unwrap();
        peers.set_behaviour(behaviour, &[]).await.unwrap();
        let honest_seeds = [
            TestNode::start(&chain, &[]).await,
            TestNode::start(&chain, &[]).await,
            TestNode::start(&chain, &[]).await,
        ];
        let seeds: Vec<_> = honest_seeds.iter().map(TestNode::address).chain(peers.addresses()).collect();
        let node = TestNode::start(&chain, &seeds).await;
        peers.set_behaviour(behaviour, std::slice::from_ref(node.address())).await.unwrap();
        node.wait_for_ready_tip().await;
        Self { node, honest_seeds, chain, _hostile_peers: peers }
    }

    /// The honest extension is shorter than any hostile one.
    async fn assert_follows_honest_seeds(&self) {
        let chain = extend_chain(&self.chain, 2);
        for seed in &self.honest_seeds {
            seed.submit_chain(&chain).await;
        }
        wait_until("the node has the honest tip", || self.node.get_tip() == get_tip(&chain)).await;
        assert_eq!(self.node.wait_for_ready_tip().await, get_tip(&chain));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn false_work_and_invalid_blocks_are_penalized() {
    for behaviour in [Behaviour::FalseWork, Behaviour::InvalidBlocks] {
        let attacked = AttackedNode::start(behaviour).await;
        wait_until("a hostile peer is penalized", || attacked.node.count_penalties() > 0).await;
        attacked.assert_follows_honest_seeds().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn withheld_data_does_not_stop_the_honest_chain() {
    for behaviour in [Behaviour::UnservedWork, Behaviour::WithheldBodies] {
        AttackedNode::start(behaviour).await.assert_follows_honest_seeds().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lies_about_time_and_readiness_do_not_hold_a_node_unready() {
    for behaviour in [Behaviour::FalseTime, Behaviour::NeverReady] {
        AttackedNode::start(behaviour).await.assert_follows_honest_seeds().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn floods_do_not_displace_the_honest_seeds() {
    for behaviour in [Behaviour::AddressFlood, Behaviour::ConnectionFlood] {
        let attacked = AttackedNode::start(behaviour).await;
        attacked.assert_follows_honest_seeds().await;
        let limits = attacked.node.setup.config.peers;
        assert!(
            attacked.node.node.handle().list_peers().len() <= limits.inbound_limit + limits.outbound_limit
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn future_blocks_are_adopted_only_within_the_clock_drift() {
    let AttackedNode { node, chain, .. } = &AttackedNode::start(Behaviour::FutureBlocks).await;
    wait_until("the node has the due blocks", || node.get_tip().height > chain.tip_height()).await;
    node.wait_for_ready_tip().await;
    let timestamp = node.node.handle().load_snapshot().prover().sealed_tip().header.timestamp;
    assert!(timestamp <= get_unix_time() + MAXIMUM_CLOCK_DRIFT.as_secs());
    assert_eq!(node.count_penalties(), 0);
}
