//! The audit of one peer's claim, over a connection.

use superblock_node::claim_audit::{AuditError, audit_claim};
use superblock_testkit::chains::{build_false_claim, build_prover};

use crate::{fixture::*, scripted_peer::ScriptedPeer};

#[tokio::test]
async fn node_proves_its_deep_fork_and_no_work_that_it_lacks() {
    let trunk = create_chain(1000, 3000);
    let (local_chain, chain) =
        (build_prover(extend_chain(&trunk, 2000)), mine_branch(&trunk, 1000, 3000, BLOCK_INTERVAL, "fork"));
    let (node, tip) = (TestNode::start(&chain, &[]).await, get_tip(&chain));
    let audited = audit_claim(node.address(), tip.work, &local_chain, None).await.unwrap();
    assert!(audited.tip == tip && audited.proven_work > local_chain.tip().work, "{audited:?}");
    let result = audit_claim(node.address(), tip.work + 1, &local_chain, None).await;
    assert!(matches!(result, Err(AuditError::Unanswered(_))), "{result:?}");
}

#[tokio::test]
async fn unmined_work_is_refuted_and_a_closed_connection_is_unanswered() {
    let chain = create_chain(1000, 0);
    let (local_chain, peer) = (build_prover(chain.clone()), ScriptedPeer::new(&chain));
    let forger = peer.clone().set_prover(build_false_claim(&local_chain, 500, 2.0)).start_listener().await;
    let result = audit_claim(&forger, 0, &local_chain, None).await;
    assert!(matches!(result, Err(AuditError::Refuted(_))), "{result:?}");
    let result = audit_claim(&peer.start_listener().await, 0, &local_chain, None).await;
    assert!(matches!(result, Err(AuditError::Unanswered(_))), "{result:?}");
}
