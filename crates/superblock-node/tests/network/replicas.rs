//! Nodes whose only seeds have their own key.

use std::time::Duration;

use superblock_node::Problem;
use superblock_wire::{KeyPair, PeerAddress};
use tokio::{net::TcpSocket, time::sleep};

use crate::fixture::*;

#[tokio::test]
async fn replica_catches_up_with_a_seed_that_has_its_key() {
    let old_chain = create_chain(100, 100);
    let chain = extend_chain(&old_chain, 100);
    let primary = TestNode::start(&chain, &[]).await;
    // A restored configuration also has the primary's advertised address.
    for advertised_address in [None, primary.address().to_socket_address()] {
        let setup = NodeSetup::new(&old_chain, &[primary.address()]).change_config(|config| {
            config.key_pair = primary.setup.config.key_pair.clone();
            config.peers.advertised_address = advertised_address;
        });
        assert_eq!(setup.start().await.wait_for_ready_tip().await, get_tip(&chain));
    }
}

#[tokio::test]
async fn unreachable_seed_with_the_own_key_prevents_readiness_unless_it_is_advertised() {
    let closed_socket = TcpSocket::new_v4().unwrap();
    closed_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let socket_address = closed_socket.local_addr().unwrap();
    let setup = NodeSetup::new(&create_chain(100, 0), &[]).change_config(|config| {
        config.network.peers.push(PeerAddress::new(config.key_pair.public_key(), socket_address))
    });
    let node = setup.start().await;
    sleep(Duration::from_secs(1)).await;
    assert!(!node.is_ready() && node.node.handle().problems().contains(Problem::NoPeers));
    let setup =
        node.stop().await.change_config(|config| config.peers.advertised_address = Some(socket_address));
    setup.start().await.wait_for_ready_tip().await;
}

#[tokio::test]
async fn node_whose_only_seed_is_its_own_host_name_is_ready_without_peers() {
    for listen_address in ["127.0.0.1:0", "0.0.0.0:0"] {
        let setup = NodeSetup::new(&create_chain(100, 0), &[])
            .change_config(|config| config.listen_address = listen_address.parse().unwrap());
        let node = setup.start().await;
        let alias = format!("{}@localhost:{}", node.address().key, node.address().port).parse().unwrap();
        node.node.handle().replace_seeds(vec![alias]);
        sleep(Duration::from_millis(500)).await;
        wait_until("the node is ready alone", || {
            node.is_ready() && node.node.handle().list_peers().is_empty()
        })
        .await;
    }
}

#[tokio::test]
async fn replica_follows_a_primary_beside_a_stale_replica() {
    let old_chain = create_chain(100, 100);
    let (chain, key_pair) = (extend_chain(&old_chain, 100), KeyPair::generate());
    let start_machine = |chain, seeds: &[&PeerAddress]| {
        NodeSetup::new(chain, seeds).change_config(|config| config.key_pair = key_pair.clone()).start()
    };
    let stale_replica = start_machine(&old_chain, &[]).await;
    let replica = start_machine(&old_chain, &[stale_replica.address()]).await;
    replica.wait_for_chain(&old_chain).await;
    let primary = start_machine(&chain, &[]).await;
    replica.node.handle().replace_seeds(vec![stale_replica.address().clone(), primary.address().clone()]);
    replica.wait_for_chain(&chain).await;
}
