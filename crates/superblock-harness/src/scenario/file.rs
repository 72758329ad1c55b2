//! The scenario file. `superblock scenario --help` describes every setting.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::Duration,
};

use anyhow::{Context, ensure};
use serde::Deserialize;
use superblock_chain::Parameters;
use superblock_net::read_text_file;
use superblock_node::duration::deserialize_duration;
use superblock_testkit::{
    adversary::{
        AdversaryOptions, AttestationFault, DEFAULT_FORK_DEPTH, DEFAULT_HASH_SHARE, DatagramFault, Fault,
        MonitorFault, Strategy,
    },
    generator::{HashRateSchedule, HistoryOptions},
    link::LinkProfile,
};
use superblock_wire::MAXIMUM_MONITOR_COUNT;
use toml::Spanned;

use super::{
    event::{Action, Event},
    expectation::Bounds,
};
use crate::{
    devnet::{MAXIMUM_DEVNET_SIZE, RoleOptions},
    load::{ClientGroup, MAXIMUM_RATE, check_duration, check_link, check_range, find_group},
};

const MAXIMUM_HOSTILE_PEER_COUNT: usize = 100;

/// A network, its clients, a timeline of events, and bounds on the report.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Determines the history, the adversaries, the node popularity and the clients.
    #[serde(default)]
    pub seed: u64,
    /// The length of the timeline.
    #[serde(deserialize_with = "deserialize_duration")]
    pub duration: Duration,
    /// The chain.
    pub chain: ChainSettings,
    /// The nodes.
    pub nodes: NodeSettings,
    /// The client groups.
    #[serde(default)]
    pub clients: Vec<Spanned<ClientGroup>>,
    /// The timeline, by ascending time.
    #[serde(default)]
    pub events: Vec<Spanned<Event>>,
    /// Bounds on the report's figures that hold on any machine.
    #[serde(default)]
    pub expect: BTreeMap<String, Spanned<Bounds>>,
    /// Bounds that depend on the machine's speed or on the scenario's full size.
    #[serde(default)]
    pub targets: BTreeMap<String, Spanned<Bounds>>,
}

/// The generated history and the live blocks.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainSettings {
    /// The history's length.
    pub block_count: u64,
    /// The history's hash rate, in the text form of [`HashRateSchedule`].
    pub hash_rate: Option<String>,
    /// The mean time between live blocks over all honest nodes; no mining if `None`.
    #[serde(default, deserialize_with = "deserialize_duration")]
    pub mining_interval: Option<Duration>,
    /// Replaces the default network parameter k.
    pub k: Option<u32>,
    /// Replaces the default network parameter m.
    pub m: Option<u32>,
}

/// The nodes. Their indexes count the peers, the monitors and the entries, and in each of these the honest nodes first.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSettings {
    /// The number of peers, hostile ones included.
    pub count: usize,
    /// The number of monitors, hostile ones included.
    #[serde(default, rename = "monitors")]
    pub monitor_count: usize,
    /// The number of entries, hostile ones included.
    #[serde(default, rename = "entries")]
    pub entry_count: usize,
    /// Whether each entry is listed only by a `ws://` address.
    #[serde(default, rename = "websocket")]
    pub uses_websocket: bool,
    /// The cores to which `taskset` pins each honest node. Nodes share cores if the machine has too few.
    pub core_count: Option<usize>,
    /// The busy threads that compete with a node for each of those cores.
    #[serde(default)]
    pub busy_thread_count: usize,
    /// The n-th node of a seeded order is drawn with weight `n^-zipf_exponent`.
    #[serde(default)]
    pub zipf_exponent: f64,
    /// The hostile nodes.
    #[serde(default)]
    pub hostile: Vec<HostileSettings>,
    /// The number of hostile peers, which every honest node has as seeds. `count` does not include them.
    #[serde(default)]
    pub hostile_peer_count: usize,
    /// Nodes that are further from every client.
    #[serde(default)]
    pub delays: Vec<NodeDelay>,
    /// The link between each two nodes.
    #[serde(default)]
    pub link: LinkProfile,
}

/// How the network file lists a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "these are the roles of a list")]
pub enum ListedRole {
    #[default]
    Peer,
    Monitor,
    Entry,
}

/// Hostile nodes with one strategy.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HostileSettings {
    /// The number of nodes.
    pub count: usize,
    /// How they are listed.
    #[serde(default)]
    pub role: ListedRole,
    /// What they do.
    pub strategy: Strategy,
    /// Their fraction of all hash power.
    pub hash_share: Option<f64>,
    /// The honest blocks after their fork point.
    pub fork_depth: Option<u64>,
    /// Replaces the fault that the seed selects.
    pub fault: Option<Fault>,
    /// What happens to their datagrams.
    pub datagram_fault: Option<DatagramFault>,
    /// Whether their claims name honest blocks as ancestors. By default, those of a valid chain do not.
    pub forged_ancestors: Option<bool>,
    /// Whether each node mines its own fork. Under `mixed` they always do.
    #[serde(default)]
    pub distinct_forks: bool,
    /// Replaces the attestation fault that the seed selects.
    pub attestation_fault: Option<AttestationFault>,
    /// What they attest as monitors.
    pub monitor_fault: Option<MonitorFault>,
    /// Whether they send false complaints about the other peers.
    #[serde(default)]
    pub forges_complaints: bool,
    /// Whether they are honest until a `turn_hostile` event.
    #[serde(default)]
    pub starts_honest: bool,
}

/// An addition to the round trip between some nodes and every client.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDelay {
    /// The nodes' indexes.
    pub nodes: Vec<usize>,
    /// The addition.
    #[serde(deserialize_with = "deserialize_duration")]
    pub delay: Duration,
}

impl NodeSettings {
    fn list_role_counts(&self) -> [(ListedRole, usize); 3] {
        [
            (ListedRole::Peer, self.count),
            (ListedRole::Monitor, self.monitor_count),
            (ListedRole::Entry, self.entry_count),
        ]
    }

    /// Returns the number of peers, monitors and entries.
    pub(super) fn count_nodes(&self) -> usize {
        self.count + self.monitor_count + self.entry_count
    }

    fn count_hostile(&self, role: ListedRole) -> usize {
        let groups = self.hostile.iter().filter(|hostile| hostile.role == role);
        groups.fold(0, |count, hostile| count.saturating_add(hostile.count))
    }

    fn count_honest(&self, role: ListedRole) -> usize {
        self.list_role_counts()[role as usize].1.saturating_sub(self.count_hostile(role))
    }

    fn list_honest_nodes(&self) -> Vec<usize> {
        let (mut indexes, mut first_index) = (Vec::new(), 0);
        for (role, count) in self.list_role_counts() {
            indexes.extend(first_index..first_index + self.count_honest(role));
            first_index += count;
        }
        indexes
    }

    /// Returns the indexes of the hostile nodes that start honest.
    pub(super) fn list_turning_nodes(&self) -> Vec<usize> {
        let (mut indexes, mut next_index) = (Vec::new(), 0);
        for (role, _) in self.list_role_counts() {
            next_index += self.count_honest(role);
            for hostile in self.hostile.iter().filter(|hostile| hostile.role == role) {
                indexes.extend((next_index..next_index + hostile.count).filter(|_| hostile.starts_honest));
                next_index += hostile.count;
            }
        }
        indexes
    }

    fn check_settings(&self) -> anyhow::Result<()> {
        check_range("count", self.count, 1..=MAXIMUM_DEVNET_SIZE)?;
        ensure!(
            self.count_honest(ListedRole::Peer) > 0,
            "count is {}, expected more than the hostile nodes",
            self.count
        );
        check_range(
            "monitors",
            self.monitor_count,
            self.count_hostile(ListedRole::Monitor)..=MAXIMUM_MONITOR_COUNT,
        )?;
        check_range(
            "entries",
            self.entry_count,
            self.count_hostile(ListedRole::Entry)..=MAXIMUM_DEVNET_SIZE,
        )?;
        check_range("hostile_peer_count", self.hostile_peer_count, 0..=MAXIMUM_HOSTILE_PEER_COUNT)?;
        self.core_count.map_or(Ok(()), |count| check_range("core_count", count, 1..=1024))?;
        check_range("busy_thread_count", self.busy_thread_count, 0..=16)?;
        ensure!(
            self.busy_thread_count == 0 || self.core_count.is_some(),
            "busy_thread_count needs core_count"
        );
        check_range("zipf_exponent", self.zipf_exponent, 0.0..=10.0)?;
        for hostile in &self.hostile {
            hostile.hash_share.map_or(Ok(()), |share| check_range("hash_share", share, 0.001..=0.499))?;
            hostile
                .fork_depth
                .map_or(Ok(()), |depth| check_range("fork_depth", depth, 1..=u32::MAX.into()))?;
        }
        for NodeDelay { nodes, delay } in &self.delays {
            check_duration("delay", *delay)?;
            self.check_indexes(nodes)?;
        }
        check_link(&self.link)
    }

    pub(super) fn check_indexes(&self, nodes: &[usize]) -> anyhow::Result<()> {
        nodes.iter().try_for_each(|node| check_range("a node index", *node, 0..=self.count_nodes() - 1))
    }

    pub(super) fn check_honest_index(&self, node: usize) -> anyhow::Result<()> {
        self.check_indexes(&[node])?;
        ensure!(self.list_honest_nodes().contains(&node), "node {node} is hostile, expected an honest node");
        Ok(())
    }
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let file = read_text_file(path)?;
        let scenario: Self = file.parse_toml()?;
        let describe_table = |name: &str| format!("{}, {name}", path.display());
        check_duration("duration", scenario.duration).with_context(|| describe_table("top level"))?;
        scenario.build_history_options().with_context(|| describe_table("[chain]"))?;
        scenario.nodes.check_settings().with_context(|| describe_table("[nodes]"))?;
        let groups = scenario.list_groups();
        for (index, group) in scenario.clients.iter().enumerate() {
            scenario.check_group(&groups, index).map_err(|cause| file.create_error(group.span(), cause))?;
        }
        for (index, event) in scenario.events.iter().enumerate() {
            let result = event.get_ref().check_settings(&scenario, &scenario.events[..index]);
            result.map_err(|cause| file.create_error(event.span(), cause))?;
        }
        for (figure, bounds) in scenario.expect.iter().chain(&scenario.targets) {
            let result = bounds.get_ref().check_settings(figure, &scenario);
            result.map_err(|cause| file.create_error(bounds.span(), cause))?;
        }
        Ok(scenario)
    }

    fn check_group(&self, groups: &[ClientGroup], index: usize) -> anyhow::Result<()> {
        let group = &groups[index];
        group.check_settings(self.nodes.count)?;
        ensure!(find_group(groups, &group.name)? == index, "an earlier group is also named {:?}", group.name);
        group.stored_from.as_ref().map(|name| find_group(groups, name)).transpose()?;
        let is_listed = |node: &usize| group.peers.as_ref().is_none_or(|peers| peers.contains(node));
        let honest_count = (0..self.nodes.count_honest(ListedRole::Peer)).filter(is_listed).count();
        group.check_forced_peers(honest_count, (0..self.nodes.count).filter(is_listed).count() - honest_count)
    }

    /// Multiplies every rate, burst and flood by `factor`.
    pub fn scale_load(&mut self, factor: f64) {
        for group in &mut self.clients {
            group.get_mut().rate = (group.get_ref().rate * factor).min(MAXIMUM_RATE);
        }
        self.events.iter_mut().for_each(|event| event.get_mut().action.scale_load(factor));
    }

    /// Replaces the `supporter_count` of every client group.
    pub fn set_supporter_count(&mut self, supporter_count: usize) {
        self.clients.iter_mut().for_each(|group| group.get_mut().supporter_count = supporter_count);
    }

    /// Returns the nodes that must report the fault of an event that `is_selected`.
    pub(super) fn list_affected_nodes(&self, is_selected: impl Fn(&Action) -> bool) -> BTreeSet<usize> {
        let actions =
            self.events.iter().map(|event| &event.get_ref().action).filter(|action| is_selected(action));
        actions.flat_map(Action::list_affected_nodes).copied().collect()
    }

    pub(super) fn list_groups(&self) -> Vec<ClientGroup> {
        self.clients.iter().map(|group| group.get_ref().clone()).collect()
    }

    pub(super) fn build_history_options(&self) -> anyhow::Result<HistoryOptions> {
        let ChainSettings { block_count, ref hash_rate, mining_interval, k, m } = self.chain;
        if let Some(interval) = mining_interval {
            check_range("mining_interval in seconds", interval.as_secs_f64(), 0.001..=86_400.0)?;
        }
        let defaults = Parameters::default();
        Ok(HistoryOptions {
            schedule: hash_rate.as_deref().map_or(Ok(HashRateSchedule::default()), str::parse)?,
            parameters: Parameters { k: k.unwrap_or(defaults.k), m: m.unwrap_or(defaults.m), ..defaults },
            ..HistoryOptions::new(block_count, self.seed)
        })
    }

    /// Describes the nodes with `role`. Hostile nodes with equal options serve the same fork.
    pub(super) fn build_role_options(&self, role: ListedRole) -> RoleOptions {
        let mut adversaries = Vec::new();
        for hostile in self.nodes.hostile.iter().filter(|hostile| hostile.role == role) {
            let first_seed = self.seed.wrapping_add(adversaries.len() as u64);
            let seed_step = u64::from(hostile.distinct_forks || hostile.strategy == Strategy::Mixed);
            adversaries.extend((0..hostile.count as u64).map(|index| AdversaryOptions {
                hash_share: hostile.hash_share.unwrap_or(DEFAULT_HASH_SHARE),
                fork_depth: hostile.fork_depth.unwrap_or(DEFAULT_FORK_DEPTH),
                fault: hostile.fault,
                datagram_fault: hostile.datagram_fault,
                has_forged_ancestors: hostile.forged_ancestors,
                attestation_fault: hostile.attestation_fault,
                monitor_fault: hostile.monitor_fault.unwrap_or(MonitorFault::Mixed),
                forges_complaints: hostile.forges_complaints,
                ..AdversaryOptions::new(hostile.strategy, first_seed.wrapping_add(index * seed_step))
            }));
        }
        RoleOptions { honest_count: self.nodes.count_honest(role), adversaries }
    }
}
