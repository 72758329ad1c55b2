//! Wrong clocks, blocked logs, damaged segments and hostile peers in a scenario's network.

use superblock_checker::recording::{FLIP_BIT_ACTION, FaultRecord, Record, get_unix_micros};
use superblock_testkit::hostile_peer::Behaviour;

use super::network::Network;
use crate::devnet::Damage;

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
        let targets = self.devnet.list_addresses(running_nodes.copied());
        let Some(peers) = &mut self.hostile_peers else { return Ok(()) };
        self.runtime.block_on(peers.set_behaviour(behaviour, &targets))
    }
}
