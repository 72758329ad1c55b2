//! The events of a scenario's timeline.

use std::{ops::RangeInclusive, time::Duration};

use anyhow::ensure;
use serde::Deserialize;
use superblock_checker::REPORT_DEADLINE_US;
use superblock_node::duration::deserialize_duration;
use superblock_testkit::{adversary::Audience, hostile_peer::Behaviour};
use toml::Spanned;

use super::{PaymentCheck, PoolFlood, Scenario};
use crate::{
    devnet::Damage,
    load::{MAXIMUM_RATE, check_duration, check_range, find_group},
    request_flood::FloodKind,
};

const MAXIMUM_FLOOD_CONNECTIONS: u64 = 100_000;
/// From an hour, which no node tolerates, to ten years.
const CLOCK_STEP_SECONDS: RangeInclusive<u64> = 3600..=315_360_000;
const MAXIMUM_DEPTH: u64 = 1_000_000;

/// One entry of the timeline.
#[derive(Clone, Debug, Deserialize)]
pub struct Event {
    /// The time on the timeline, whose clock stops while an event is performed.
    #[serde(deserialize_with = "deserialize_duration")]
    pub at: Duration,
    /// What happens.
    #[serde(flatten)]
    pub action: Action,
}

/// What an event does. `nodes` are indexes; where they are optional, the default is every honest node.
#[derive(Clone, Debug, Deserialize, strum::IntoStaticStr)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's documentation covers its fields")]
pub enum Action {
    /// Starts the period that the report lists under `name`.
    Phase { name: String },
    /// Changes the syncs per second of `group`.
    SetRate { group: String, rate: f64 },
    /// Starts `count` clients of `group` at once.
    Burst { group: String, count: u64 },
    /// Replaces the newest `depth` blocks of `node` with a branch of more than `work_ratio` times their work.
    Reorg {
        #[serde(default)]
        node: usize,
        depth: u64,
        work_ratio: Option<f64>,
    },
    /// Sends SIGKILL.
    Kill { nodes: Option<Vec<usize>> },
    /// Sends SIGSTOP.
    Pause { nodes: Option<Vec<usize>> },
    /// Sends SIGCONT.
    Resume { nodes: Option<Vec<usize>> },
    /// Kills the nodes and starts them on `disk`. If `rolling`, each has caught up before the next is killed.
    Restart {
        nodes: Option<Vec<usize>>,
        #[serde(default)]
        disk: Disk,
        #[serde(default)]
        rolling: bool,
    },
    /// Waits until the running nodes are ready with the work of the heaviest node on their side.
    WaitUntilCaughtUp { nodes: Option<Vec<usize>> },
    /// Blocks the traffic between nodes on different `sides`. Unlisted nodes form one more side.
    Partition { sides: Vec<Vec<usize>> },
    /// Blocks all traffic between `nodes` and every other node and client.
    CutOff { nodes: Vec<usize> },
    /// Ends the partition, and reconnects the nodes that are cut off.
    Heal {},
    /// Replaces the flood: this many idle and slow-reading connections, spread over the nodes.
    Flood {
        nodes: Option<Vec<usize>>,
        #[serde(default)]
        idle_count: u64,
        #[serde(default)]
        slow_count: u64,
    },
    /// Replaces the flood of transactions, and waits until it has filled the pools.
    FloodPool(PoolFlood),
    /// Sends honest payments, and waits until they are mined.
    CheckPayments(PaymentCheck),
    /// Replaces the flood of requests: `socket_count` connections or UDP sockets, spread over `address_count`
    /// loopback addresses and the nodes, send requests of `kind` as fast as they can.
    RequestFlood { nodes: Option<Vec<usize>>, kind: FloodKind, address_count: u32, socket_count: u64 },
    /// Sets the clocks of `nodes` `offset_seconds` ahead of the system's.
    StepClock { nodes: Vec<usize>, offset_seconds: i64 },
    /// Sets the clocks back to the system's.
    ResetClock { nodes: Vec<usize> },
    /// Stops reading the standard output and error of `nodes`.
    BlockLog { nodes: Vec<usize> },
    /// Reads them again.
    UnblockLog { nodes: Vec<usize> },
    /// Applies `damage` to the segment in the middle of the history of `nodes`, which may be running.
    Corrupt { nodes: Vec<usize>, damage: Damage },
    /// Makes the hostile peers adopt `behaviour`, and also connect to `nodes` themselves.
    Misbehave { nodes: Option<Vec<usize>>, behaviour: Behaviour },
    /// Makes `nodes`, by default all that start honest, hostile to `audience` for `duration` of each `period`, by default for
    /// ever. Each starts `stagger` after the one before.
    TurnHostile {
        nodes: Option<Vec<usize>>,
        #[serde(default)]
        audience: Audience,
        #[serde(default, deserialize_with = "deserialize_duration")]
        duration: Option<Duration>,
        #[serde(default, deserialize_with = "deserialize_duration")]
        period: Option<Duration>,
        #[serde(default, deserialize_with = "deserialize_duration")]
        stagger: Duration,
    },
}

/// The disk on which a node restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant's documentation covers its fields")]
pub enum Disk {
    /// As the crash left it.
    #[default]
    Same,
    /// Without any block.
    Empty,
    /// Without its newest `depth` blocks.
    Old { depth: u64 },
    /// With a valid branch of `work_ratio` times their work in place of its newest `depth` blocks.
    Fork { depth: u64, work_ratio: f64 },
}

impl Action {
    pub(super) fn scale_load(&mut self, factor: f64) {
        let scale_count = |count: &mut u64| *count = (*count as f64 * factor).ceil() as u64;
        match self {
            Self::SetRate { rate, .. } => *rate = (*rate * factor).min(MAXIMUM_RATE),
            Self::FloodPool(flood) => flood.rate = (flood.rate * factor).max(1.0),
            Self::Burst { count, .. } | Self::RequestFlood { socket_count: count, .. } => scale_count(count),
            Self::Flood { idle_count, slow_count, .. } => {
                [idle_count, slow_count].into_iter().for_each(scale_count)
            }
            _ => {}
        }
    }

    /// Returns the nodes that must report this action's fault.
    pub(super) fn list_affected_nodes(&self) -> &[usize] {
        match self {
            Self::StepClock { nodes, .. } | Self::BlockLog { nodes } | Self::Corrupt { nodes, .. } => nodes,
            _ => &[],
        }
    }

    pub(super) fn get_phase_name(&self) -> Option<&str> {
        if let Self::Phase { name } = self { Some(name) } else { None }
    }
}

impl Event {
    pub(super) fn check_settings(
        &self,
        scenario: &Scenario,
        earlier: &[Spanned<Self>],
    ) -> anyhow::Result<()> {
        let previous_time = earlier.last().map_or(0.0, |event| event.get_ref().at.as_secs_f64());
        check_range("at in seconds", self.at.as_secs_f64(), previous_time..=scenario.duration.as_secs_f64())?;
        let check_nodes = |nodes: &Option<Vec<usize>>| {
            ensure!(nodes.as_ref().is_none_or(|nodes| !nodes.is_empty()), "nodes is empty");
            scenario.nodes.check_indexes(nodes.as_deref().unwrap_or_default())
        };
        let check_honest = |node: &usize| scenario.nodes.check_honest_index(*node);
        let check_group = |name: &str| find_group(&scenario.list_groups(), name).map(drop);
        let check_reported_fault = |nodes: &[usize]| {
            ensure!(!nodes.is_empty(), "nodes is empty");
            ensure!(
                self.at + Duration::from_micros(REPORT_DEADLINE_US) <= scenario.duration,
                "at is {:?}, expected at least 10 s before the end, in which the nodes report the cause",
                self.at
            );
            nodes.iter().try_for_each(check_honest)
        };
        match &self.action {
            Action::StepClock { nodes, offset_seconds } => {
                check_range(
                    "the magnitude of offset_seconds",
                    offset_seconds.unsigned_abs(),
                    CLOCK_STEP_SECONDS,
                )?;
                check_reported_fault(nodes)
            }
            Action::BlockLog { nodes } => check_reported_fault(nodes),
            Action::Corrupt { nodes, .. } => {
                let is_copied = !scenario.nodes.hostile.is_empty() || scenario.nodes.hostile_peer_count > 0;
                ensure!(
                    !(is_copied && nodes.contains(&0)),
                    "nodes contains 0, whose files the hostile nodes read"
                );
                check_reported_fault(nodes)
            }
            Action::ResetClock { nodes } | Action::UnblockLog { nodes } => {
                nodes.iter().try_for_each(check_honest)
            }
            Action::Misbehave { nodes, .. } => {
                ensure!(
                    scenario.nodes.hostile_peer_count > 0,
                    "nodes.hostile_peer_count is 0, expected at least 1"
                );
                check_nodes(nodes).and(nodes.iter().flatten().try_for_each(check_honest))
            }
            Action::TurnHostile { nodes, stagger, .. } => {
                let turning_nodes = scenario.nodes.list_turning_nodes();
                ensure!(!turning_nodes.is_empty(), "no hostile node has starts_honest");
                if let Some(node) = nodes.iter().flatten().find(|node| !turning_nodes.contains(node)) {
                    anyhow::bail!("node {node} lacks starts_honest, expected one of {turning_nodes:?}");
                }
                check_nodes(nodes).and(check_duration("stagger", *stagger))
            }
            Action::Phase { name } => {
                let is_repeated =
                    earlier.iter().any(|event| event.get_ref().action.get_phase_name() == Some(name));
                ensure!(!is_repeated, "an earlier phase is also named {name:?}");
                Ok(())
            }
            Action::SetRate { group, rate } => {
                check_group(group).and(check_range("rate", *rate, 0.0..=MAXIMUM_RATE))
            }
            Action::Burst { group, count } => {
                check_group(group).and(check_range("count", *count, 0..=MAXIMUM_RATE as u64))
            }
            Action::Reorg { node, depth, work_ratio } => {
                check_range("work_ratio", work_ratio.unwrap_or(1.0), 1.0..=100.0)?;
                check_honest(node).and(check_range("depth", *depth, 0..=MAXIMUM_DEPTH))
            }
            Action::Kill { nodes } | Action::Pause { nodes } | Action::Resume { nodes } => check_nodes(nodes),
            Action::Restart { nodes, disk: Disk::Same, .. } => check_nodes(nodes),
            Action::Restart { nodes, disk, .. } => {
                if let Disk::Fork { depth, work_ratio } = *disk {
                    check_range("depth", depth, 1..=MAXIMUM_DEPTH)?;
                    check_range("work_ratio", work_ratio, 0.01..=100.0)?;
                }
                check_nodes(nodes).and(nodes.iter().flatten().try_for_each(check_honest))
            }
            Action::WaitUntilCaughtUp { nodes } => nodes.iter().flatten().try_for_each(check_honest),
            Action::Partition { sides } => {
                let mut nodes = sides.concat();
                nodes.sort_unstable();
                for [left, right] in nodes.array_windows() {
                    ensure!(left != right, "node {left} is on two sides");
                }
                nodes.iter().try_for_each(check_honest)
            }
            Action::FloodPool(flood) => {
                check_nodes(&flood.nodes).and(flood.nodes.iter().flatten().try_for_each(check_honest))?;
                flood.check_settings()
            }
            Action::CheckPayments(check) => check.check_settings(scenario.chain.mining_interval),
            Action::CutOff { nodes } => scenario.nodes.check_indexes(nodes),
            Action::Heal {} => Ok(()),
            Action::RequestFlood { nodes, address_count, socket_count, .. } => {
                check_range("address_count", *address_count, 1..=MAXIMUM_FLOOD_CONNECTIONS as u32)?;
                check_nodes(nodes).and(check_range(
                    "socket_count",
                    *socket_count,
                    0..=MAXIMUM_FLOOD_CONNECTIONS,
                ))
            }
            Action::Flood { nodes, idle_count, slow_count } => {
                let count = idle_count.saturating_add(*slow_count);
                check_nodes(nodes).and(check_range(
                    "idle_count + slow_count",
                    count,
                    0..=MAXIMUM_FLOOD_CONNECTIONS,
                ))
            }
        }
    }
}
