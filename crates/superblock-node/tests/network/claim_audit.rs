//! The audit of one peer's claim over a connection, and its effect on the readiness.

use superblock_node::{
    claim_audit::{AuditError, audit_claim},
    peer::protocol::PeerRequest,
};
use superblock_testkit::{
    chains::{build_false_claim, build_prover},
    hostile_peer::{PeerScript, ScriptPlayer},
};
use superblock_wire::{KeyPair, PeerAddress};

use crate::{fixture::*, known_tips::wait_for_known_work, scripted_peer::ScriptedPeer};

#[tokio::test]
async fn node_proves_its_deep_fork_and_no_work_that_it_lacks() {
    let trunk = create_chain(1000, 3000);
    let (local_chain, chain) =
        (build_prover(extend_chain(&trunk, 2000)), mine_branch(&trunk, 1000, 3000, BLOCK_INTERVAL, "fork"));
    let (node, tip) = (TestNode::start(&chain, &[]).await, get_tip(&chain));
    let audited = audit_claim(node.address(), tip.work, &local_chain, None, drop).await.unwrap();
    assert!(audited.tip == tip && audited.proven_work > local_chain.tip().work, "{audited:?}");
    let result = audit_claim(node.address(), tip.work + 1, &local_chain, None, drop).await;
    assert!(matches!(result, Err(AuditError::Unanswered(_))), "{result:?}");
}

#[tokio::test]
async fn unmined_work_is_refuted_and_a_closed_connection_is_unanswered() {
    let chain = create_chain(1000, 0);
    let (local_chain, peer) = (build_prover(chain.clone()), ScriptedPeer::new(&chain));
    let forger = peer.clone().set_prover(build_false_claim(&local_chain, 500, 2.0)).start_listener().await;
    let result = audit_claim(&forger, 0, &local_chain, None, drop).await;
    assert!(matches!(result, Err(AuditError::Refuted(_))), "{result:?}");
    let result = audit_claim(&peer.start_listener().await, 0, &local_chain, None, drop).await;
    assert!(matches!(result, Err(AuditError::Unanswered(_))), "{result:?}");
}

/// A path that drops larger packets would otherwise pass a monitor's probes and fail its audits.
#[tokio::test]
#[cfg(target_os = "linux")]
async fn audit_asks_for_segments_that_fit_packets_of_1280_bytes() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = PeerAddress::from_key_pair(&KeyPair::generate(), listener.local_addr().unwrap());
    let read_segment_size = async { socket2::SockRef::from(&listener.accept().await.unwrap().0).tcp_mss() };
    let local_chain = build_prover(create_chain(10, 0));
    tokio::select! {
        segment_size = read_segment_size => assert!(segment_size.as_ref().is_ok_and(|size| *size <= 1220), "{segment_size:?}"),
        result = audit_claim(&address, 0, &local_chain, None, drop) => panic!("the audit has ended with {result:?}"),
    }
}

#[tokio::test]
async fn audited_fork_of_one_seed_ends_readiness_before_its_first_header() {
    let trunk = create_chain(100, 6000);
    let (old_chain, chain) =
        (extend_chain(&trunk, 3000), mine_branch(&trunk, 100, 6000, BLOCK_INTERVAL, "fork"));
    let stale_seeds = [TestNode::start(&old_chain, &[]).await, TestNode::start(&old_chain, &[]).await];
    let mut seeds = Vec::from_iter(stale_seeds.iter().map(|seed| seed.address().clone()));
    let node = TestNode::start(&old_chain, &Vec::from_iter(&seeds)).await;
    node.wait_for_chain(&old_chain).await;
    let peer = ScriptedPeer::new(&chain)
        .set_prover(build_prover(chain.clone()))
        .filter_responses(|request, response| (*request == PeerRequest::TIME).then_some(response));
    seeds.push(peer.start_listener().await);
    node.node.handle().replace_seeds(seeds);
    wait_until("the node is unready", || !node.is_ready()).await;
    wait_for_known_work(&node, get_tip(&chain).work).await;
    stale_seeds[0].submit_chain(&chain).await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}

#[tokio::test]
async fn seed_that_fails_its_audit_does_not_prevent_readiness() {
    let chain = create_chain(1000, 0);
    let forged_prover = build_false_claim(&build_prover(chain.clone()), 500, 2.0);
    let mut script = PeerScript::new(&mine_branch(&chain, 500, 20, BLOCK_INTERVAL, "fork")).unwrap();
    (script.announcement.tip, script.prover) = (forged_prover.tip(), Some(forged_prover));
    let script =
        script.filter_responses(|request, response| (*request == PeerRequest::TIME).then_some(response));
    let (forger, server) = ScriptPlayer::from(script).bind_listener().await.unwrap();
    tokio::spawn(server);
    let honest_seed = TestNode::start(&chain, &[]).await;
    let node = TestNode::start(&chain, &[&forger, honest_seed.address()]).await;
    assert_eq!(node.wait_for_ready_tip().await, get_tip(&chain));
}
