//! The whole readiness on an in-memory transport with paused time. It decides only when it asks to, and on the watchdog's ticks.

use std::sync::atomic::AtomicUsize;

use superblock_chain::MemoryChain;
use tokio::{task::JoinHandle, time::sleep};

use super::*;
use crate::{
    memory_network::{MemoryNode, MockPeer, UNLIMITED_RATE, create_genesis, mine_blocks},
    peer::observe_peer,
    readiness::run_watchdog,
};

struct Fixture {
    node: MemoryNode,
    handle: NodeHandle,
    decision_count: Arc<AtomicUsize>,
    decision_task: JoinHandle<()>,
}

impl Fixture {
    /// Starts a node with the recent `chain`, whose seeds are `mocks`. It opens no socket, unless a seed leads by over 8 blocks.
    async fn start(chain: &MemoryChain, mocks: &[&MockPeer]) -> Self {
        let mut node = MemoryNode::start(chain, UNLIMITED_RATE, |_| {});
        let (handle, decision_count) = (node.context.chain.handle.clone(), Arc::<AtomicUsize>::default());
        let peers = futures_util::future::join_all(mocks.iter().map(|mock| node.connect(mock))).await;
        handle.lock_seed_reports().replace_seeds(peers.iter().filter_map(|peer| peer.get_key()));
        for peer in peers {
            let handle = handle.clone();
            tokio::spawn(async move { observe_peer(&handle, &peer).await });
        }
        let events = std::mem::replace(&mut node.events, mpsc::unbounded_channel().1);
        let mut monitor = ReadinessMonitor::new(node.context.clone(), events, &node.config);
        let (task_handle, count) = (handle.clone(), decision_count.clone());
        let decision_task = tokio::spawn(async move {
            let operation = task_handle.progress().peer_network.begin_operation();
            loop {
                monitor.update_status(&task_handle.list_connections(), false);
                operation.record_progress();
                count.fetch_add(1, Relaxed);
                monitor.wait_for_change().await;
            }
        });
        tokio::spawn(run_watchdog(node.context.chain.clone()));
        Self { node, handle, decision_count, decision_task }
    }

    /// Returns the milliseconds until the published readiness is `is_ready`.
    async fn wait_for_readiness(&self, is_ready: bool) -> u128 {
        let (start_time, snapshot) =
            (Instant::now(), self.handle.wait_for_snapshot(|it| it.is_ready() == is_ready));
        tokio::time::timeout(Duration::from_secs(600), snapshot).await.expect("the readiness changes");
        start_time.elapsed().as_millis()
    }
}

fn create_chain() -> MemoryChain {
    mine_blocks(&create_genesis(100), 95, 0)
}

#[tokio::test(start_paused = true)]
async fn node_is_ready_one_round_trip_after_its_connects_and_then_decides_about_once_a_second() {
    let chain = create_chain();
    let fixture = Fixture::start(&chain, &[&MockPeer::new(&chain), &MockPeer::new(&chain)]).await;
    assert!((100..110).contains(&fixture.wait_for_readiness(true).await));
    fixture.decision_count.store(0, Relaxed);
    sleep(Duration::from_secs(100)).await;
    let decision_count = fixture.decision_count.load(Relaxed);
    assert!((100..=115).contains(&decision_count), "decision_count is {decision_count}");
    assert!(fixture.handle.load_snapshot().is_ready());
}

#[tokio::test(start_paused = true)]
async fn starting_node_first_vouches_for_the_heavier_tip_of_one_seed() {
    let chain = create_chain();
    let heavier_chain = mine_blocks(&chain, 5, 1000);
    let fixture = Fixture::start(&chain, &[&MockPeer::new(&chain), &MockPeer::new(&heavier_chain)]).await;
    assert!(fixture.wait_for_readiness(true).await < 500);
    assert_eq!(fixture.node.get_tip(), heavier_chain.state().tip().to_reference());
}

#[tokio::test(start_paused = true)]
async fn unserved_claim_delays_a_start_until_its_deadline_or_its_withdrawal() {
    for (withdrawal_delay, expected_milliseconds) in [(60_000, 8000..8010), (3300, 3350..3360)] {
        let chain = create_chain();
        let mut staller = MockPeer::new(&mine_blocks(&chain, 5, 1000));
        staller.filter = Arc::new(|request, response| {
            Some(response).filter(|_| *request == crate::peer::protocol::PeerRequest::TIME)
        });
        let fixture = Fixture::start(&chain, &[&MockPeer::new(&chain), &staller]).await;
        tokio::spawn(async move {
            sleep(Duration::from_millis(withdrawal_delay)).await;
            staller.replace_chain(&chain);
        });
        let milliseconds = fixture.wait_for_readiness(true).await;
        assert!(expected_milliseconds.contains(&milliseconds), "{milliseconds} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn fault_ends_the_readiness_at_once_and_a_hang_ends_it_within_the_lease() {
    let chain = create_chain();
    let fixture = Fixture::start(&chain, &[&MockPeer::new(&chain)]).await;
    fixture.wait_for_readiness(true).await;
    for is_draining in [true, false] {
        fixture.handle.set_draining(is_draining);
        assert_eq!(fixture.wait_for_readiness(!is_draining).await, 0);
    }
    fixture.decision_task.abort();
    let _operation = fixture.handle.progress().peer_network.begin_operation();
    sleep(crate::READINESS_LEASE).await;
    assert!(!fixture.handle.is_ready(&fixture.handle.load_snapshot()));
    assert!(fixture.wait_for_readiness(false).await <= 1000);
    assert_eq!(fixture.handle.problems().get_reason(), Problem::ChainStalled);
}
