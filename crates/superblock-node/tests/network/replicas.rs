//! Several machines with one key.

use std::time::Duration;

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::{
    Problem,
    peer::protocol::{Message, PeerRequest, PeerResponse},
};
use superblock_wire::{KeyPair, PeerAddress};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    time::sleep,
};

use crate::{fixture::*, readiness::mine_future_chain, scripted_peer::ScriptedPeer};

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
    let node = setup.start().await;
    sleep(Duration::from_secs(1)).await;
    assert!(!node.is_ready(), "a restored configuration also advertises the primary's address");
    let setup = node.stop().await.change_config(|config| config.peers.can_have_replicas = false);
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

/// Returns a node that is connected to `first`, and then also has the seed `second`.
async fn connect_to_first_machine(chain: &MemoryChain, first: &TestNode, second: &TestNode) -> TestNode {
    let setup = NodeSetup::new(chain, &[first.address()]).change_config(|config| {
        (config.peers.rotation_interval, config.peers.is_discovery_enabled) =
            (Duration::from_millis(100), false);
    });
    let node = setup.start().await;
    wait_until("the first machine is connected", || node.count_outbound_peers() == 1).await;
    node.node.handle().replace_seeds(vec![first.address().clone(), second.address().clone()]);
    node
}

async fn start_replica(chain: &MemoryChain, primary: &TestNode) -> TestNode {
    let key_pair = primary.setup.config.key_pair.clone();
    NodeSetup::new(chain, &[]).change_config(|config| config.key_pair = key_pair).start().await
}

#[tokio::test]
async fn node_changes_to_the_machine_of_a_connected_key_that_has_more_work_and_stays() {
    let old_chain = create_chain(100, 100);
    let chain = extend_chain(&old_chain, 100);
    let primary = TestNode::start(&chain, &[]).await;
    let stale_replica = start_replica(&old_chain, &primary).await;
    let node = connect_to_first_machine(&old_chain, &stale_replica, &primary).await;
    node.wait_for_chain(&chain).await;
    for _ in 0..20 {
        let peers = node.node.handle().list_peers();
        let ports = Vec::from_iter(peers.iter().filter_map(|info| Some(info.peer.as_ref()?.port)));
        assert_eq!(ports, [primary.address().port]);
        sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn node_changes_from_a_drained_machine_to_a_ready_one_of_the_same_key() {
    let chain = create_chain(100, 0);
    let primary = TestNode::start(&chain, &[]).await;
    let drained_replica = start_replica(&chain, &primary).await;
    drained_replica.node.handle().set_draining(true);
    wait_until("the replica is drained", || !drained_replica.is_ready()).await;
    sleep(Duration::from_millis(500)).await;
    connect_to_first_machine(&chain, &drained_replica, &primary).await.wait_for_chain(&chain).await;
}

/// Asserts that a stale replica first vouches for its primary's tip. Its only seed is a load balancer that sends it back to
/// itself, until that has happened `own_dial_count` times.
async fn check_replica_behind_load_balancer(own_dial_count: usize, is_advertised: bool) {
    let old_chain = create_chain(100, 100);
    let primary = TestNode::start(&extend_chain(&old_chain, 100), &[]).await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let seed = PeerAddress::new(primary.address().key, listener.local_addr().unwrap());
    let setup = NodeSetup::new(&old_chain, &[&seed]).change_config(|config| {
        config.key_pair = primary.setup.config.key_pair.clone();
        config.peers.advertised_address = seed.to_socket_address().filter(|_| is_advertised);
    });
    let replica = setup.start().await;
    let backends = [&replica, &primary].map(|node| node.address().to_socket_address().unwrap());
    tokio::spawn(async move {
        for index in 0.. {
            let (mut client, _) = listener.accept().await.unwrap();
            let mut backend =
                TcpStream::connect(backends[usize::from(index >= own_dial_count)]).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut backend).await });
        }
    });
    assert_eq!(replica.wait_for_ready_tip().await, primary.get_tip());
}

#[tokio::test]
async fn replica_finds_its_primary_although_a_load_balancer_first_selects_itself() {
    check_replica_behind_load_balancer(10, false).await;
}

#[tokio::test]
async fn replica_stays_unready_for_as_long_as_a_load_balancer_selects_itself() {
    tokio::join!(check_replica_behind_load_balancer(32, false), check_replica_behind_load_balancer(32, true));
}

#[tokio::test]
async fn node_with_a_slow_clock_prefers_the_current_machine_to_a_stale_one_with_the_same_clock() {
    const OFFSET_SECONDS: i64 = -8 * 3600;
    let old_chain = create_chain(100, 600);
    let chain = extend_chain(&old_chain, 600);
    let primary = TestNode::start(&chain, &[]).await;
    for is_primary_first in [true, false] {
        let setup = NodeSetup::new(&old_chain, &[]).change_config(|config| {
            (config.key_pair, config.clock_offset_seconds) =
                (primary.setup.config.key_pair.clone(), OFFSET_SECONDS);
        });
        let stale_replica = setup.start().await;
        let first = if is_primary_first { &primary } else { &stale_replica };
        let setup = NodeSetup::new(&old_chain, &[first.address()]).change_config(|config| {
            config.clock_offset_seconds = OFFSET_SECONDS;
            (config.peers.rotation_interval, config.peers.is_discovery_enabled) =
                (Duration::from_millis(100), false);
        });
        let node = setup.start().await;
        let has_clock_skew =
            || node.node.handle().problems().contains(Problem::ClockSkew) && !node.is_ready();
        wait_until("the node has compared the clocks", || has_clock_skew() || node.is_ready()).await;
        node.node.handle().replace_seeds(vec![primary.address().clone(), stale_replica.address().clone()]);
        wait_until("the node reports its clock", has_clock_skew).await;
        for _ in 0..40 {
            assert!(has_clock_skew(), "the stale replica confirmed the slow clock");
            sleep(Duration::from_millis(50)).await;
        }
        node.node.handle().clock().set_offset(0);
        assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
    }
}

#[tokio::test]
async fn node_prefers_a_healthy_machine_to_one_of_the_same_key_with_future_blocks() {
    let trunk = create_chain(100, 0);
    let (chain, future_chain) = (extend_chain(&trunk, 30), mine_future_chain(&trunk, 48 * 3600));
    assert!(get_tip(&chain).work < get_tip(&future_chain).work);
    let primary = TestNode::start(&chain, &[]).await;
    let future_replica = start_replica(&future_chain, &primary).await;
    connect_to_first_machine(&trunk, &future_replica, &primary).await.wait_for_chain(&chain).await;
}

/// Starts a machine whose only inbound slot is in use, and returns it with a function that asserts that it still is.
async fn start_full_machine(chain: &MemoryChain, key_pair: KeyPair) -> (TestNode, impl Fn()) {
    let setup = NodeSetup::new(chain, &[]);
    let machine = setup
        .change_config(|config| (config.key_pair, config.peers.inbound_limit) = (key_pair, 1))
        .start()
        .await;
    ScriptedPeer::new(chain).start_session(machine.address()).await;
    let handle = machine.node.handle().clone();
    let list_sockets = move || Vec::from_iter(handle.list_peers().iter().map(|info| info.socket_address));
    wait_until("the slot is in use", || !list_sockets().is_empty()).await;
    let sockets = list_sockets();
    (machine, move || assert_eq!(list_sockets(), sockets, "the inbound peer was evicted"))
}

#[tokio::test]
async fn probe_evicts_no_inbound_peer() {
    let chain = create_chain(100, 0);
    let primary = TestNode::start(&chain, &[]).await;
    let (replica, assert_same_peer) = start_full_machine(&chain, primary.setup.config.key_pair.clone()).await;
    let _node = connect_to_first_machine(&chain, &primary, &replica).await;
    sleep(Duration::from_secs(2)).await;
    assert_same_peer();
}

#[tokio::test]
async fn survey_gets_the_time_and_evicts_no_inbound_peer_but_an_empty_node_does() {
    let chain = create_chain(100, 0);
    let (seed, assert_same_peer) = start_full_machine(&chain, KeyPair::generate()).await;
    let empty_chain = MemoryChain::new(chain.consensus().clone());
    let mut link = ScriptedPeer::new(&empty_chain).connect(seed.address()).await;
    link.writer.write_message(&Message::Request(PeerRequest::TIME)).await.unwrap();
    while !matches!(link.reader.read_message().await.unwrap(), Message::Response(PeerResponse::Time(_))) {}
    assert_same_peer();
    let setup = NodeSetup::new(&empty_chain, &[seed.address()]);
    setup
        .change_config(|config| config.peers.is_discovery_enabled = false)
        .start()
        .await
        .wait_for_chain(&chain)
        .await;
}
