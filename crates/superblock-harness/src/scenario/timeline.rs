//! Performs a scenario's events while its clients run.

use std::{path::Path, time::Duration};

use anyhow::Context;
use rand::{SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_checker::recording::{PhaseRecord, Record, get_unix_micros};
use superblock_testkit::adversary::Schedule;
use tokio::task::JoinSet;

use super::{Action, Scenario, flood::start_flood, network::Network, problem_sampler::sample_problems};
use crate::{
    load::{ClientGroup, Load, LoadOptions, LoadPeer, MetricsSampler, find_group},
    request_flood::{FloodOptions, RequestFlood},
};

struct Timeline<'a> {
    network: &'a mut Network,
    groups: Vec<ClientGroup>,
    load: Load,
    sampler: MetricsSampler,
    flood: JoinSet<()>,
    pool_flood: Option<tokio::runtime::Runtime>,
    request_flood: Option<RequestFlood>,
}

/// Runs the clients and the events. Every started client is recorded, even after an error.
pub(super) fn run_timeline(
    scenario: &Scenario,
    network: &mut Network,
    executable: &Path,
) -> anyhow::Result<()> {
    let groups = scenario.list_groups();
    let options = LoadOptions {
        executable: executable.to_owned(),
        network: network.devnet.network.clone(),
        peers: list_peers(scenario, network),
        groups: groups.clone(),
        chain: Some(network.initial_chain.clone()),
        seed: scenario.seed,
    };
    let urls = network.honest_nodes.iter().map(|node| network.devnet.nodes[*node].get_http_url());
    let sampler = MetricsSampler::start(urls.collect(), network.recorder.clone());
    let affected_nodes = scenario.list_affected_nodes(|_| true).into_iter();
    let _samplers: Vec<_> = affected_nodes
        .map(|node| sample_problems(&network.devnet.nodes[node], network.recorder.clone()))
        .collect();
    let unreachable_keys = network.unreachable_keys.clone();
    let load = Load::start_with_outages(options, unreachable_keys, &network.recorder)?;
    let mut timeline = Timeline {
        network,
        groups,
        load,
        sampler,
        flood: JoinSet::new(),
        pool_flood: None,
        request_flood: None,
    };
    let result = timeline.perform_events(scenario);
    timeline.load.finish(&timeline.network.interrupt)?;
    result
}

fn list_peers(scenario: &Scenario, network: &Network) -> Vec<LoadPeer> {
    let mut ranks: Vec<_> = (0..scenario.nodes.count).collect();
    ranks.shuffle(&mut Pcg64Mcg::seed_from_u64(scenario.seed));
    ranks.resize(scenario.nodes.count_nodes(), 0);
    let addresses = network.devnet.list_addresses(0..ranks.len()).into_iter().enumerate();
    let peers = addresses.map(|(index, address)| LoadPeer {
        extra_delay: scenario
            .nodes
            .delays
            .iter()
            .filter(|entry| entry.nodes.contains(&index))
            .map(|entry| entry.delay)
            .sum(),
        is_honest: network.devnet.nodes[index].role.is_honest(),
        ..LoadPeer::new(address, ranks[index], scenario.nodes.zipf_exponent)
    });
    peers.collect()
}

impl Timeline<'_> {
    fn perform_events(&mut self, scenario: &Scenario) -> anyhow::Result<()> {
        let mut time = Duration::ZERO;
        for event in scenario.events.iter().map(|event| event.get_ref()) {
            self.network.interrupt.sleep(event.at - std::mem::replace(&mut time, event.at))?;
            self.network.check_processes()?;
            let name: &str = (&event.action).into();
            tracing::info!("at {time:?}: {name}");
            self.perform_action(scenario, &event.action)
                .with_context(|| format!("the {name} event at {time:?} failed"))?;
        }
        self.network.interrupt.sleep(scenario.duration - time)?;
        self.network.check_processes()
    }

    /// Resolves the default of `nodes`, and records the fault.
    fn begin_fault(&self, action: &Action, nodes: Option<&Vec<usize>>) -> Vec<usize> {
        let nodes = self.resolve_nodes(nodes);
        self.network.record_fault(action.into(), &nodes);
        nodes
    }

    fn resolve_nodes(&self, nodes: Option<&Vec<usize>>) -> Vec<usize> {
        nodes.cloned().unwrap_or_else(|| self.network.honest_nodes.clone())
    }

    fn perform_action(&mut self, scenario: &Scenario, action: &Action) -> anyhow::Result<()> {
        match action {
            Action::Phase { name } => {
                self.sampler.read_now();
                let phase = PhaseRecord { time_us: get_unix_micros(), name: name.clone() };
                self.network.recorder.write_record(&Record::Phase(phase));
            }
            Action::SetRate { group, rate } => self.load.set_rate(find_group(&self.groups, group)?, *rate),
            Action::Burst { group, count } => self.load.start_burst(find_group(&self.groups, group)?, *count),
            Action::Reorg { node, depth, work_ratio } => {
                self.network.record_fault(action.into(), &[*node]);
                self.network.inject_reorg(*node, *depth, work_ratio.unwrap_or(1.0))?;
            }
            Action::Kill { nodes } => self.network.kill_nodes(&self.begin_fault(action, nodes.as_ref()))?,
            Action::Pause { nodes } => {
                self.network.set_paused(&self.begin_fault(action, nodes.as_ref()), true)?
            }
            Action::Resume { nodes } => {
                self.network.set_paused(&self.begin_fault(action, nodes.as_ref()), false)?
            }
            Action::Restart { nodes, disk, rolling: false } => {
                self.network.restart_nodes(&self.begin_fault(action, nodes.as_ref()), *disk)?;
            }
            Action::Restart { nodes, disk, rolling: true } => {
                for node in self.resolve_nodes(nodes.as_ref()) {
                    self.network.record_fault(action.into(), &[node]);
                    self.network.restart_nodes(&[node], *disk)?;
                    self.network.wait_until_caught_up(&[node])?;
                }
            }
            Action::WaitUntilCaughtUp { nodes } => {
                self.network.wait_until_caught_up(&self.resolve_nodes(nodes.as_ref()))?
            }
            Action::Partition { sides } => {
                sides.iter().for_each(|side| self.network.record_fault(action.into(), side));
                self.network.set_partition(sides);
            }
            Action::Heal {} => {
                self.network.record_fault(action.into(), &[]);
                self.network.heal_links();
            }
            Action::CutOff { nodes } => self.network.cut_off_nodes(&self.begin_fault(action, Some(nodes))),
            Action::StepClock { nodes, offset_seconds } => {
                self.network.step_clocks(&self.begin_fault(action, Some(nodes)), *offset_seconds)?
            }
            Action::ResetClock { nodes } => {
                self.network.step_clocks(&self.begin_fault(action, Some(nodes)), 0)?
            }
            Action::BlockLog { nodes } => {
                self.network.set_logs_blocked(&self.begin_fault(action, Some(nodes)), true)?
            }
            Action::UnblockLog { nodes } => {
                self.network.set_logs_blocked(&self.begin_fault(action, Some(nodes)), false)?
            }
            Action::Corrupt { nodes, damage } => self.network.damage_segments(nodes, *damage)?,
            Action::Misbehave { nodes, behaviour } => {
                self.network.record_fault(action.into(), &[]);
                self.network.set_behaviour(*behaviour, &self.resolve_nodes(nodes.as_ref()))?;
            }
            &Action::TurnHostile { ref nodes, audience, duration, period, stagger } => {
                let nodes = nodes.clone().unwrap_or_else(|| scenario.nodes.list_turning_nodes());
                let [duration, period] = [duration, period].map(|time| time.unwrap_or(Duration::MAX));
                for (node, position) in self.begin_fault(action, Some(&nodes)).into_iter().zip(0..) {
                    let schedule = Schedule { audience, delay: stagger * position, duration, period };
                    self.network.devnet.nodes[node].set_schedule(&schedule)?;
                }
            }
            Action::FloodPool(flood) => {
                self.pool_flood =
                    Some(self.network.fill_pools(flood, &self.begin_fault(action, flood.nodes.as_ref()))?)
            }
            Action::CheckPayments(check) => self.network.check_payments(check)?,
            &Action::RequestFlood { ref nodes, kind, address_count, socket_count } => {
                let Network { devnet, initial_chain, .. } = &*self.network;
                let nodes = self.begin_fault(action, nodes.as_ref());
                let targets = devnet.list_addresses(nodes);
                let options = FloodOptions { kind, address_count, socket_count, thread_count: 1 };
                self.request_flood =
                    Some(RequestFlood::start(options, &targets, &devnet.network.peers, &**initial_chain)?);
            }
            Action::Flood { nodes, idle_count, slow_count } => {
                let Network { devnet, runtime, .. } = &*self.network;
                let nodes = self.begin_fault(action, nodes.as_ref());
                let targets = devnet.list_addresses(nodes);
                self.flood =
                    start_flood(&targets, devnet.network.genesis_hash(), [*idle_count, *slow_count], runtime);
            }
        }
        Ok(())
    }
}
