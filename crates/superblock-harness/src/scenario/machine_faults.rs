//! Wrong clocks, blocked logs, damaged segments and hostile peers in a scenario's network.

use superblock_checker::recording::{FLIP_BIT_ACTION, FaultRecord, Record, Recorder, get_unix_micros};
use superblock_store::StoreView;
use superblock_testkit::{
    branch::BranchObserver,
    hostile_peer::{Behaviour, HostilePeers},
};

use super::{Action, Scenario, network::Network};
use crate::devnet::{Damage, Devnet};

/// Pins the stopped nodes to their cores, and prepares them for the faults that the events of `scenario` give them.
pub(super) fn enable_machine_faults(scenario: &Scenario, devnet: &mut Devnet) -> anyhow::Result<()> {
    if let Some(core_count) = scenario.nodes.core_count {
        let mut cores = (0..std::thread::available_parallelism()?.get()).map(|core| core.to_string()).cycle();
        for node in &mut devnet.nodes[..scenario.nodes.count_honest()] {
            let core_list = Vec::from_iter(cores.by_ref().take(core_count)).join(",");
            node.arguments.splice(0..0, ["taskset".to_owned(), "--cpu-list".to_owned(), core_list]);
        }
    }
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
    for node in &mut devnet.nodes[..scenario.nodes.count_honest()] {
        node.peers.extend_from_slice(peers.addresses());
    }
    Ok(Some(peers))
}

impl Network {
    pub(super) fn step_clocks(&self, nodes: &[usize], offset_seconds: i64) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| self.devnet.nodes[*node].step_clock(offset_seconds))
    }

    pub(super) fn set_logs_blocked(&self, nodes: &[usize], is_blocked: bool) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| self.devnet.nodes[*node].set_log_blocked(is_blocked))
    }

    pub(super) fn damage_segments(&self, nodes: &[usize], damage: Damage) -> anyhow::Result<()> {
        for node in nodes.iter().map(|index| &self.devnet.nodes[*index]) {
            self.recorder.write_record(&Record::Fault(FaultRecord {
                time_us: get_unix_micros(),
                action: if damage == Damage::BitFlip { FLIP_BIT_ACTION } else { "corrupt" }.to_owned(),
                nodes: vec![node.peer_address().key],
                heights: node.private_segment_heights,
            }));
            node.damage_segment(damage)?;
        }
        Ok(())
    }

    /// The hostile peers connect to those of `nodes` that are running.
    pub(super) fn set_behaviour(&mut self, behaviour: Behaviour, nodes: &[usize]) -> anyhow::Result<()> {
        let running_nodes = nodes.iter().filter(|node| self.is_running(**node));
        let targets: Vec<_> = running_nodes.map(|node| self.devnet.network.peers[*node].clone()).collect();
        let Some(peers) = &mut self.hostile_peers else { return Ok(()) };
        self.runtime.block_on(peers.set_behaviour(behaviour, &targets))
    }
}
