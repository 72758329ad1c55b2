//! Prepares a devnet for the faults in a scenario's events.

use superblock_checker::recording::Recorder;
use superblock_store::StoreView;
use superblock_testkit::{branch::BranchObserver, hostile_peer::HostilePeers};

use super::{Action, Scenario};
use crate::{
    cores::{BusyThreads, build_pinning_prefix, list_cores},
    devnet::Devnet,
};

/// Pins the stopped nodes to their cores, and starts the threads that compete for those.
pub(super) fn assign_cores(scenario: &Scenario, devnet: &mut Devnet) -> anyhow::Result<BusyThreads> {
    let busy_threads = BusyThreads::default();
    if let Some(core_count) = scenario.nodes.core_count {
        let mut all_cores = list_cores()?.into_iter().cycle();
        for node in devnet.nodes.iter_mut().filter(|node| node.role.is_honest()) {
            let cores = Vec::from_iter(all_cores.by_ref().take(core_count));
            node.arguments.splice(..0, build_pinning_prefix(&cores));
            busy_threads.start_threads(&cores, scenario.nodes.busy_thread_count);
        }
    }
    Ok(busy_threads)
}

/// Prepares the stopped nodes for the faults that the events of `scenario` give them.
pub(super) fn enable_machine_faults(scenario: &Scenario, devnet: &mut Devnet) -> anyhow::Result<()> {
    for node in scenario.list_affected_nodes(|action| matches!(action, Action::StepClock { .. })) {
        devnet.nodes[node].enable_clock_steps();
    }
    for node in scenario.list_affected_nodes(|action| matches!(action, Action::BlockLog { .. })) {
        devnet.nodes[node].enable_log_blocking()?;
    }
    for node in scenario.list_affected_nodes(|action| matches!(action, Action::Corrupt { .. })) {
        devnet.nodes[node].enable_damage()?;
    }
    Ok(())
}

/// Starts the hostile peers on the chain of node 0, and adds them to every honest node's seeds.
pub(super) async fn start_hostile_peers(
    scenario: &Scenario,
    devnet: &mut Devnet,
    recorder: &Recorder,
) -> anyhow::Result<Option<HostilePeers>> {
    let count @ 1.. = scenario.nodes.hostile_peer_count else { return Ok(None) };
    let directory = devnet.nodes[0].get_data_directory();
    let read_chain = Box::new(move || Ok(StoreView::open(&directory)? as _));
    let recorder = recorder.clone();
    let observer: BranchObserver = Box::new(move |branch| recorder.write_branch(branch));
    let peers = HostilePeers::start(count, read_chain, Some(observer)).await?;
    for node in devnet.nodes.iter_mut().filter(|node| node.role.is_honest()) {
        node.peers.extend_from_slice(peers.addresses());
    }
    Ok(Some(peers))
}
