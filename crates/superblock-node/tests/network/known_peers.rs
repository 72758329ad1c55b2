//! A node with an old disk hears the peers that it knows, and those that know it, before it mines or vouches.

use std::{net::Ipv6Addr, time::Duration};

use superblock_chain::{ChainView, MemoryChain};
use superblock_node::{MinerConfig, NodeConfig, Problem, RESTORE_MARKER_NAME};
use superblock_wire::PeerAddress;
use tokio::time::sleep;

use crate::{fixture::*, scripted_peer::ScriptedPeer};

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

/// Asserts that `node` neither mines nor vouches for several times [`SHORT_TIMEOUT`].
async fn assert_awaits_peers(node: &TestNode) {
    let handle = node.node.handle();
    let is_waiting = || handle.problems().contains(Problem::UnheardPeers);
    wait_until("the node has decided", || node.is_ready() || is_waiting()).await;
    sleep(10 * SHORT_TIMEOUT).await;
    assert_eq!((node.is_ready(), handle.metrics().mined_block_count.get()), (false, 0));
}

fn enable_mining(config: &mut NodeConfig) {
    config.miner = Some(MinerConfig { block_interval: Some(100 * TIMEOUT) });
    config.peers.minority_timeout = SHORT_TIMEOUT;
}

/// Starts a peer that keeps its port across a restart.
async fn start_peer(chain: &MemoryChain) -> TestNode {
    NodeSetup::new(chain, &[]).reserve_port().start().await
}

async fn assert_keeps_new_blocks(miner: &TestNode) {
    wait_until("the miner has filled the gap", || miner.node.handle().metrics().mined_block_count.get() > 0)
        .await;
    assert_eq!(miner.find_transaction(&build_transaction("extension", 101)), Some(101));
}

/// Returns a chain that ended 20 hours ago, and the same with 36 more blocks.
fn create_chains() -> (MemoryChain, MemoryChain) {
    let old_chain = create_chain(100, 1200);
    let chain = extend_chain(&old_chain, 36);
    (old_chain, chain)
}

/// Returns the directory of a stopped node that has had `seed` as its peer.
async fn follow_and_stop(chain: &MemoryChain, seed: &TestNode) -> NodeSetup {
    let node = TestNode::start(chain, &[seed.address()]).await;
    let path = node.setup.config.data_directory.join("node.known-peers");
    wait_until("the node has saved its peers", || path.exists()).await;
    node.stop().await
}

#[tokio::test]
async fn miner_without_seeds_takes_the_blocks_of_a_peer_that_dials_it_before_it_mines() {
    let (old_chain, chain) = create_chains();
    let miner_config = Some(MinerConfig { block_interval: Some(100 * TIMEOUT) });
    let miner =
        NodeSetup::new(&old_chain, &[]).change_config(|config| config.miner = miner_config).start().await;
    sleep(Duration::from_millis(300)).await;
    ScriptedPeer::new(&chain).start_session(miner.address()).await;
    assert_keeps_new_blocks(&miner).await;
}

#[tokio::test]
async fn miner_that_knows_no_peer_awaits_the_operator_although_new_nodes_follow_it_and_it_restarts() {
    let (old_chain, _) = create_chains();
    let miner = NodeSetup::new(&old_chain, &[]).change_config(enable_mining).start().await;
    let seeds = [miner.address()];
    let followers =
        futures_util::future::join_all([(); 2].map(|()| TestNode::start(&old_chain, &seeds))).await;
    for follower in &followers {
        follower.wait_for_chain(&old_chain).await;
    }
    assert_awaits_peers(&miner).await;
    let miner = miner.stop().await.start().await;
    assert_awaits_peers(&miner).await;
    assert!(miner.node.handle().problems().describe_problems()[0].contains("knows no peer"));
    miner.node.handle().set_trusted_tip(Some(get_tip(&old_chain).hash));
    wait_until("the miner has mined", || miner.get_tip() != get_tip(&old_chain)).await;
}

fn create_listed_miner(chain: &MemoryChain, peers: &[&PeerAddress]) -> NodeSetup {
    NodeSetup::new(chain, peers).change_config(enable_mining).change_config(|config| {
        config.relayed_peers = vec![PeerAddress::from_key_pair(&config.key_pair, ([127, 0, 0, 1], 1).into())];
        config.peers.can_have_replicas = false;
    })
}

#[tokio::test]
async fn miner_that_has_lost_its_chain_does_not_vote_for_the_tip_of_a_lagging_peer() {
    let (old_chain, chain) = create_chains();
    for keeps_other_files in [true, false] {
        let (old_peer, peer) = (TestNode::start(&old_chain, &[]).await, start_peer(&chain).await);
        let mut setup = create_listed_miner(&chain, &[old_peer.address(), peer.address()]);
        let (peer_setup, miner_config) = (peer.stop().await, setup.config.miner.take());
        // The node loses its chain as a follower, or its whole disk as a miner.
        let mut setup = setup.start().await.stop().await;
        for (path, _) in list_files(&setup.config.data_directory) {
            if !keeps_other_files || path.extension().is_some_and(|name| name == "log" || name == "segment") {
                std::fs::remove_file(path).unwrap();
            }
        }
        setup.config.miner = miner_config.filter(|_| !keeps_other_files);
        let node = setup.start().await;
        wait_until("the node has the old chain", || node.get_tip() == get_tip(&old_chain)).await;
        let miner = node.stop().await.change_config(enable_mining).start().await;
        assert_awaits_peers(&miner).await;
        assert_eq!(miner.get_tip(), get_tip(&old_chain));
        let _peer = peer_setup.start().await;
        assert_keeps_new_blocks(&miner).await;
    }
}

#[tokio::test]
async fn miner_in_a_copy_of_its_directory_needs_every_voter() {
    let (old_chain, chain) = create_chains();
    let (old_peer, peer) = (TestNode::start(&old_chain, &[]).await, start_peer(&chain).await);
    let mut setup = create_listed_miner(&old_chain, &[old_peer.address(), peer.address()]);
    let (peer_setup, copy) = (peer.stop().await, tempfile::tempdir().unwrap());
    setup.config.miner = None;
    let mut setup = setup.start().await.stop().await;
    // Creation times have the resolution of the kernel's tick.
    sleep(Duration::from_millis(20)).await;
    for (path, _) in list_files(&setup.config.data_directory) {
        std::fs::copy(&path, copy.path().join(path.file_name().unwrap())).unwrap();
    }
    (setup.config.data_directory, setup.config.trusted_tip) =
        (copy.path().into(), Some(get_tip(&old_chain).hash));
    let miner = setup.change_config(enable_mining).start().await;
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
}

#[tokio::test]
async fn miner_that_starts_in_a_copied_backup_awaits_every_voter() {
    let (old_chain, chain) = create_chains();
    let (old_peer, peer) = (TestNode::start(&old_chain, &[]).await, start_peer(&chain).await);
    let setup = create_listed_miner(&old_chain, &[old_peer.address(), peer.address()]);
    std::fs::write(setup.config.data_directory.join(superblock_store::MANIFEST_FILE_NAME), "{}").unwrap();
    let peer_setup = peer.stop().await;
    let miner = setup.start().await.stop().await.start().await;
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
}

/// The only machine with the blocks has the key of a lagging peer, or of the miner.
#[tokio::test]
async fn restored_miner_awaits_every_listed_replica() {
    let (old_chain, chain) = create_chains();
    let check_replica = async |has_miner_key| {
        let old_peer = TestNode::start(&old_chain, &[]).await;
        let mut miner = start_peer(&old_chain).await;
        let mut replica_setup = start_peer(&chain).await.stop().await;
        let key_pair = if has_miner_key { &miner } else { &old_peer }.setup.config.key_pair.clone();
        let replica_address = PeerAddress::from_key_pair(&key_pair, replica_setup.config.listen_address);
        replica_setup.config.key_pair = key_pair;
        miner.setup.config.network.peers =
            vec![miner.address().clone(), old_peer.address().clone(), replica_address];
        let setup = miner.stop().await.change_config(enable_mining);
        std::fs::write(setup.config.data_directory.join(RESTORE_MARKER_NAME), []).unwrap();
        let miner = setup.start().await;
        assert_awaits_peers(&miner).await;
        let _replica = replica_setup.start().await;
        assert_keeps_new_blocks(&miner).await;
    };
    tokio::join!(check_replica(false), check_replica(true));
}

/// The only machine with the blocks is a listed monitor, or the only listed address of the miner's key.
#[tokio::test]
async fn restored_miner_awaits_a_monitor_and_a_single_address_of_its_key() {
    let (old_chain, chain) = create_chains();
    let check_machine = async |is_monitor: bool| {
        let old_peer = TestNode::start(&old_chain, &[]).await;
        let mut setup =
            NodeSetup::new(&old_chain, &[old_peer.address()]).reserve_port().change_config(enable_mining);
        let mut holder_setup = start_peer(&chain).await.stop().await;
        let (config, holder_config) = (&mut setup.config, &mut holder_setup.config);
        if !is_monitor {
            holder_config.key_pair = config.key_pair.clone();
            holder_config.network.peers = vec![old_peer.address().clone()];
        }
        let address = PeerAddress::from_key_pair(&holder_config.key_pair, holder_config.listen_address);
        match is_monitor {
            true => config.network.roles.monitors.push(address),
            false => config.network.peers.push(address),
        }
        std::fs::write(config.data_directory.join(RESTORE_MARKER_NAME), []).unwrap();
        let miner = setup.start().await;
        assert_awaits_peers(&miner).await;
        // A miner that does not await the machine mines after 4 s.
        sleep(Duration::from_secs(4)).await;
        assert_awaits_peers(&miner).await;
        let _holder = holder_setup.start().await;
        assert_keeps_new_blocks(&miner).await;
    };
    tokio::join!(check_machine(false), check_machine(true));
}

#[tokio::test]
async fn restored_miner_hears_itself_at_the_single_address_of_its_key() {
    let (old_chain, _) = create_chains();
    let (peer, mut miner) = (TestNode::start(&old_chain, &[]).await, start_peer(&old_chain).await);
    miner.setup.config.network.peers = vec![miner.address().clone(), peer.address().clone()];
    let setup = miner.stop().await.change_config(enable_mining);
    std::fs::write(setup.config.data_directory.join(RESTORE_MARKER_NAME), []).unwrap();
    let miner = setup.start().await;
    wait_until("the miner has mined", || miner.get_tip() != get_tip(&old_chain)).await;
}

/// The blocks that the miner lacks show that its disk is not that of its last run. A restart must not hide that.
#[tokio::test]
async fn miner_that_has_taken_over_k_old_blocks_from_a_peer_awaits_every_voter() {
    let (old_chain, lagging_chain) = create_chains();
    let chain = extend_chain(&lagging_chain, 36);
    let (lagging_peer, peer) = (TestNode::start(&lagging_chain, &[]).await, start_peer(&chain).await);
    let setup = create_listed_miner(&old_chain, &[lagging_peer.address(), peer.address()]);
    let peer_setup = peer.stop().await;
    let miner = setup.start().await;
    wait_until("the miner has the lagging peer's blocks", || {
        miner.get_tip().work >= get_tip(&lagging_chain).work
    })
    .await;
    assert_awaits_peers(&miner).await;
    let marker_path = miner.setup.config.data_directory.join(RESTORE_MARKER_NAME);
    wait_until("the directory is marked", || marker_path.exists()).await;
    let miner = miner.stop().await.start().await;
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
    assert_eq!(miner.find_transaction(&build_transaction("extension", 137)), Some(137));
}

/// A new network's miner has the same inputs, and must start beside one dead node.
#[tokio::test]
#[should_panic(expected = "N49: ")]
async fn miner_that_is_installed_again_from_the_history_awaits_the_peer_that_has_its_blocks() {
    let (old_chain, chain) = create_chains();
    let (old_peer, peer) = (TestNode::start(&old_chain, &[]).await, TestNode::start(&chain, &[]).await);
    let setup = create_listed_miner(&old_chain, &[old_peer.address(), peer.address()]);
    peer.stop().await;
    let miner = setup.start().await;
    let has_mined = miner.node.handle().wait_for_snapshot(|snapshot| snapshot.tip() != get_tip(&old_chain));
    assert!(
        tokio::time::timeout(TIMEOUT, has_mined).await.is_err(),
        "N49: the miner has extended the old tip"
    );
}

#[tokio::test]
async fn miner_that_knows_no_peer_awaits_the_peers_of_a_ready_follower_that_lags() {
    let (old_chain, chain) = create_chains();
    let lagging_chain = mine_branch(&chain, 101, 0, BLOCK_INTERVAL, "");
    let (miner, peer) = (start_peer(&old_chain).await, start_peer(&chain).await);
    let seeds = vec![miner.address().clone(), peer.address().clone()];
    let (miner_setup, peer_setup) = (miner.stop().await, peer.stop().await);
    let other_follower = TestNode::start(&lagging_chain, &[]).await;
    let follower = TestNode::start(&lagging_chain, &[other_follower.address()]).await;
    follower.wait_for_chain(&lagging_chain).await;
    let miner = miner_setup.change_config(enable_mining).start().await;
    follower.node.handle().replace_seeds([seeds, vec![other_follower.address().clone()]].concat());
    wait_until("the miner has the follower's blocks", || miner.get_tip().height > 100).await;
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
    assert!(miner.get_tip().work > get_tip(&chain).work);
}

#[tokio::test]
async fn trusted_tip_counts_only_if_it_was_set_after_the_first_start_with_the_directory() {
    let (old_chain, _) = create_chains();
    let tip_hash = get_tip(&old_chain).hash;
    for first_hash in [tip_hash, old_chain.consensus().genesis().hash] {
        let mut setup = NodeSetup::new(&old_chain, &[]).change_config(enable_mining);
        setup.config.trusted_tip = Some(first_hash);
        let miner = setup.start().await;
        assert_awaits_peers(&miner).await;
        let miner =
            miner.stop().await.change_config(|config| config.trusted_tip = Some(tip_hash)).start().await;
        match first_hash == tip_hash {
            true => assert_awaits_peers(&miner).await,
            false => wait_until("the miner has mined", || miner.get_tip() != get_tip(&old_chain)).await,
        }
    }
}

#[tokio::test]
async fn restored_miner_votes_for_its_tip_only_once_it_has_reached_every_voter() {
    let (old_chain, _) = create_chains();
    let dead_peer =
        PeerAddress::new(superblock_wire::KeyPair::generate().public_key(), ([127, 0, 0, 1], 1).into());
    let start_restored_miner = |peers: &[&PeerAddress]| {
        let setup = create_listed_miner(&old_chain, peers);
        std::fs::write(setup.config.data_directory.join(RESTORE_MARKER_NAME), []).unwrap();
        setup.start()
    };
    let follower = TestNode::start(&old_chain, &[]).await;
    let restored_miner = start_restored_miner(&[follower.address(), &dead_peer]).await;
    assert_awaits_peers(&restored_miner).await;
    let miner = create_listed_miner(&old_chain, &[restored_miner.address(), &dead_peer]).start().await;
    assert_awaits_peers(&miner).await;

    let miners = futures_util::future::join_all([start_restored_miner(&[]), start_restored_miner(&[])]).await;
    for (miner, other_miner) in miners.iter().zip(miners.iter().rev()) {
        miner.node.handle().replace_seeds(vec![other_miner.address().clone()]);
    }
    let has_mined = |miner: &TestNode| miner.get_tip() != get_tip(&old_chain);
    wait_until("two restored miners have released each other", || miners.iter().any(has_mined)).await;
}

#[tokio::test]
async fn trusted_tip_from_before_a_restore_counts_only_once_it_is_set_again() {
    let (old_chain, _) = create_chains();
    let hash = Some(get_tip(&old_chain).hash);
    for uses_restart in [false, true] {
        let mut setup = NodeSetup::new(&old_chain, &[]).change_config(enable_mining);
        setup.config.trusted_tip = hash;
        std::fs::write(setup.config.data_directory.join(RESTORE_MARKER_NAME), []).unwrap();
        let mut miner = setup.start().await.stop().await.start().await;
        miner.node.handle().set_trusted_tip(hash);
        assert_awaits_peers(&miner).await;
        for value in [None, hash] {
            match uses_restart {
                true => {
                    miner =
                        miner.stop().await.change_config(|config| config.trusted_tip = value).start().await
                }
                false => miner.node.handle().set_trusted_tip(value),
            }
        }
        wait_until("the miner has mined", || miner.get_tip() != get_tip(&old_chain)).await;
    }
}

#[tokio::test]
async fn node_returns_to_its_outbound_limit_after_it_has_dialed_many_polled_peers() {
    let (old_chain, chain) = create_chains();
    let seed = TestNode::start(&old_chain, &[]).await;
    let peers = futures_util::future::join_all([(); 12].map(|()| TestNode::start(&chain, &[]))).await;
    let setup =
        NodeSetup::new(&old_chain, &[seed.address()]).change_config(enable_mining).change_config(|config| {
            config.relayed_peers = peers.iter().map(|peer| peer.address().clone()).collect();
            (config.peers.outbound_limit, config.peers.rotation_interval) = (2, 100 * TIMEOUT);
        });
    let miner = setup.start().await;
    assert_keeps_new_blocks(&miner).await;
    wait_until("the miner has 2 outbound peers", || miner.count_outbound_peers() == 2).await;
}

#[tokio::test]
async fn one_dead_listed_node_of_three_stops_only_a_restored_miner() {
    let (old_chain, chain) = create_chains();
    let (old_peer, peer) = (TestNode::start(&old_chain, &[]).await, start_peer(&chain).await);
    let (peer_address, peer_setup) = (peer.address().clone(), peer.stop().await);
    let create_setup =
        |other_peer: &TestNode| create_listed_miner(&old_chain, &[other_peer.address(), &peer_address]);
    let miner = create_setup(&old_peer).start().await;
    wait_until("the miner has mined", || miner.get_tip() != get_tip(&old_chain)).await;
    tokio::join!(miner.stop(), old_peer.stop());

    let old_peer = TestNode::start(&old_chain, &[]).await;
    let setup = create_setup(&old_peer);
    let marker_path = setup.config.data_directory.join(RESTORE_MARKER_NAME);
    std::fs::write(&marker_path, []).unwrap();
    let miner = setup.start().await;
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
    wait_until("the miner has removed the marker", || !marker_path.exists()).await;
}

#[tokio::test]
async fn miner_that_reaches_only_an_equally_old_listed_peer_awaits_the_other() {
    let (old_chain, chain) = create_chains();
    let (old_peer, peer) = (TestNode::start(&old_chain, &[]).await, start_peer(&chain).await);
    let setup =
        NodeSetup::new(&old_chain, &[old_peer.address(), peer.address()]).change_config(enable_mining);
    let (peer_setup, miner) = (peer.stop().await, setup.start().await);
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
}

#[tokio::test]
async fn miner_without_seeds_that_reaches_nobody_awaits_an_earlier_peer() {
    let (old_chain, chain) = create_chains();
    let peer = start_peer(&old_chain).await;
    let setup = follow_and_stop(&old_chain, &peer).await.change_config(|config| config.network.peers.clear());
    peer.submit_chain(&chain).await;
    let (peer_setup, miner) = (peer.stop().await, setup.change_config(enable_mining).start().await);
    assert_awaits_peers(&miner).await;
    let _peer = peer_setup.start().await;
    assert_keeps_new_blocks(&miner).await;
}

#[tokio::test]
async fn miner_whose_outbound_peers_are_all_old_downloads_from_a_listed_peer_that_it_has_polled() {
    let (old_chain, chain) = create_chains();
    let (seed, peer) = (TestNode::start(&old_chain, &[]).await, start_peer(&chain).await);
    let setup =
        NodeSetup::new(&old_chain, &[seed.address()]).change_config(enable_mining).change_config(|config| {
            config.relayed_peers = vec![peer.address().clone()];
            (config.peers.outbound_limit, config.peers.rotation_interval) = (1, 100 * TIMEOUT);
        });
    let miner = setup.start().await;
    assert_keeps_new_blocks(&miner).await;
}

#[tokio::test]
async fn node_asks_a_listed_peer_that_is_no_seed() {
    let (old_chain, chain) = create_chains();
    let listed_peer = TestNode::start(&chain, &[]).await;
    let setup = NodeSetup::new(&old_chain, &[])
        .change_config(|config| config.relayed_peers = vec![listed_peer.address().clone()]);
    assert_eq!(setup.start().await.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn node_without_seeds_asks_its_earlier_peers_and_needs_the_operator_if_they_are_gone() {
    let (old_chain, chain) = create_chains();
    let peer = TestNode::start(&old_chain, &[]).await;
    let setup = follow_and_stop(&old_chain, &peer).await.change_config(|config| config.network.peers.clear());
    peer.submit_chain(&chain).await;
    let node = setup.start().await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));

    peer.stop().await;
    let setup = node.stop().await.change_config(|config| {
        (config.peers.minority_timeout, config.trusted_tip) = (SHORT_TIMEOUT, Some(get_tip(&old_chain).hash));
    });
    let node = setup.start().await;
    assert_awaits_peers(&node).await;
    let (handle, hash) = (node.node.handle(), get_tip(&chain).hash);
    assert!(handle.problems().describe_problems()[0].ends_with(&format!("set `trusted_tip` to {hash}")));
    handle.set_trusted_tip(Some(hash));
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn seed_whose_address_no_longer_resolves_is_dialed_at_its_last_socket() {
    let chain = create_chain(100, 0);
    let seed = TestNode::start(&chain, &[]).await;
    // An address outside the family of `source_ip` fails like a missing name, without a query to a name server.
    let setup = follow_and_stop(&chain, &seed).await.change_config(|config| {
        config.network.peers = vec![PeerAddress::new(seed.address().key, (Ipv6Addr::LOCALHOST, 1).into())];
        (config.peers.source_ip, config.peers.is_discovery_enabled) = (Some([127, 0, 0, 1].into()), false);
    });
    assert_eq!(setup.start().await.wait_for_ready_tip().await, get_tip(&chain));
}

/// After a power cut, the clock can be in the past until NTP has set it.
#[tokio::test]
async fn node_awaits_its_earlier_peers_once_a_corrected_clock_shows_that_its_tip_is_old() {
    let (old_chain, _) = create_chains();
    let peer = TestNode::start(&old_chain, &[]).await;
    let setup = follow_and_stop(&old_chain, &peer).await.change_config(|config| {
        config.network.peers.clear();
        config.clock_offset_seconds = -30 * 24 * 3600;
    });
    peer.stop().await;
    let node = setup.start().await;
    let problems = node.node.handle().problems();
    wait_until("the tip is in the future", || problems.contains(Problem::FutureTip)).await;
    // The first dial fails meanwhile.
    sleep(Duration::from_millis(300)).await;
    node.node.handle().clock().set_offset(0);
    wait_until("the node has decided", || node.is_ready() || problems.contains(Problem::UnheardPeers)).await;
    assert!(!node.is_ready(), "the node vouches for an old tip, and has heard no known peer");
}

/// The seed knows no peer, as after the loss of its disk. As a miner, it would listen for only 4 s.
#[tokio::test]
async fn node_with_an_old_tip_and_all_its_outbound_peers_reaches_a_seed_that_has_returned() {
    let (old_chain, chain) = create_chains();
    let other_peer =
        NodeSetup::new(&old_chain, &[]).change_config(|config| config.peers.is_discovery_enabled = false);
    let (seed, other_peer) = (start_peer(&old_chain).await, other_peer.start().await);
    let (seed_address, setup) = (seed.address().clone(), seed.stop().await);
    let follower = NodeSetup::new(&chain, &[&seed_address]).change_config(|config| {
        config.relayed_peers = vec![other_peer.address().clone()];
        (config.peers.outbound_limit, config.peers.rotation_interval) = (1, 100 * TIMEOUT);
    });
    let _follower = follower.start().await;
    other_peer.wait_for_chain(&chain).await;
    setup.start().await.wait_for_chain(&chain).await;
}
