//! A scenario's node processes, and the faults that act on them.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, bail};
use superblock_chain::ChainView;
use superblock_checker::{
    DiskInspector,
    recording::{
        FaultRecord, REPLACE_DISK_ACTION, Record, Recorder, SyncRecords, get_unix_micros, read_records,
    },
};
use superblock_node::MAXIMUM_CLOCK_DRIFT;
use superblock_store::{Store, StoreView};
use superblock_testkit::{
    branch::{MinedBranch, mine_branch, read_blocks},
    generator::get_unix_time,
    hostile_peer::{Behaviour, HostilePeers},
    interrupt::Interrupt,
};
use tokio::runtime::Handle;

use super::{
    Scenario,
    event::Disk,
    fault_setup::{assign_cores, enable_machine_faults, start_hostile_peers},
    links::NodeLinks,
};
use crate::{
    cores::BusyThreads,
    devnet::{Devnet, DevnetOptions},
    load::UnreachableKeys,
    reorg::{REORG_ATTEMPT_COUNT, Reorg},
};

/// The limit on a catch-up. It detects a stalled network and is no speed target.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(180);

/// The running nodes of a scenario.
pub(super) struct Network {
    pub devnet: Devnet,
    /// The heaviest chain before the start.
    pub initial_chain: Arc<StoreView>,
    /// The indexes of the honest peers, monitors and entries.
    pub honest_nodes: Vec<usize>,
    pub recorder: Recorder,
    pub runtime: Handle,
    pub interrupt: Interrupt,
    pub hostile_peers: Option<HostilePeers>,
    /// The nodes that are cut off.
    pub unreachable_keys: UnreachableKeys,
    links: NodeLinks,
    /// By node, its side of the partition.
    sides: Vec<Option<usize>>,
    is_paused: Vec<bool>,
    next_branch_seed: u64,
    _busy_threads: BusyThreads,
}

impl Network {
    /// Starts every node and waits until all are ready.
    pub(super) fn start(
        scenario: &Scenario,
        options: &DevnetOptions,
        recorder: Recorder,
        runtime: Handle,
        interrupt: Interrupt,
    ) -> anyhow::Result<Self> {
        let mut devnet = Devnet::prepare(options, &interrupt)?;
        scenario
            .nodes
            .list_turning_nodes()
            .into_iter()
            .try_for_each(|node| devnet.add_backend(options, node))?;
        let mut chains = Vec::new();
        for node in devnet.nodes.iter_mut().filter(|node| node.role.is_honest()) {
            chains.push(StoreView::open(node.get_data_directory())?);
            // The history comes from the nodes' logs, whatever this process's log level is.
            node.arguments.splice(0..0, ["env".to_owned(), "RUST_LOG=info".to_owned()]);
            node.arguments.push("--json".to_owned());
        }
        let links = NodeLinks::start(scenario, &mut devnet)?;
        let busy_threads = assign_cores(scenario, &mut devnet)?;
        enable_machine_faults(scenario, &mut devnet)?;
        let hostile_peers = runtime.block_on(start_hostile_peers(scenario, &mut devnet, &recorder))?;
        devnet.start_nodes(&interrupt)?;
        Ok(Self {
            is_paused: vec![false; devnet.nodes.len()],
            sides: vec![None; devnet.nodes.len()],
            honest_nodes: devnet.list_honest_nodes(),
            devnet,
            initial_chain: chains
                .into_iter()
                .max_by_key(|chain| chain.tip_height())
                .context("no honest node")?,
            recorder,
            runtime,
            interrupt,
            hostile_peers,
            unreachable_keys: UnreachableKeys::default(),
            links,
            next_branch_seed: scenario.seed,
            _busy_threads: busy_threads,
        })
    }

    pub(super) fn record_fault(&self, action: &str, nodes: &[usize]) {
        let nodes = nodes.iter().map(|node| self.devnet.nodes[*node].peer_address().key).collect();
        let fault =
            FaultRecord { time_us: get_unix_micros(), action: action.to_owned(), nodes, heights: None };
        self.recorder.write_record(&Record::Fault(fault));
    }

    /// Fails if a node has ended by itself.
    pub(super) fn check_processes(&mut self) -> anyhow::Result<()> {
        for (index, node) in self.devnet.nodes.iter_mut().enumerate() {
            if let Some(status) = node.poll_exit()? {
                bail!("node {index} ended with {status}; {}", node.read_log_tail());
            }
        }
        Ok(())
    }

    pub(super) fn kill_nodes(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        for &node in nodes {
            self.devnet.nodes[node].kill()?;
            self.is_paused[node] = false;
        }
        Ok(())
    }

    pub(super) fn set_paused(&mut self, nodes: &[usize], is_paused: bool) -> anyhow::Result<()> {
        for &index in nodes {
            let node = &self.devnet.nodes[index];
            if is_paused { node.pause() } else { node.resume() }?;
            self.is_paused[index] = is_paused;
        }
        Ok(())
    }

    /// Kills all `nodes`, and then starts them all on `disk`.
    pub(super) fn restart_nodes(&mut self, nodes: &[usize], disk: Disk) -> anyhow::Result<()> {
        self.kill_nodes(nodes)?;
        if disk != Disk::Same {
            self.record_fault(REPLACE_DISK_ACTION, nodes);
            nodes.iter().try_for_each(|node| self.replace_disk(*node, disk))?;
        }
        nodes.iter().try_for_each(|node| self.devnet.nodes[*node].start())
    }

    fn replace_disk(&mut self, node: usize, disk: Disk) -> anyhow::Result<()> {
        let (directory, consensus) =
            (self.devnet.nodes[node].get_data_directory(), &self.devnet.network.consensus);
        match disk {
            Disk::Same => {}
            Disk::Empty => self.devnet.nodes[node].erase_disk()?,
            Disk::Old { depth } => {
                let store = Store::open(directory, consensus)?;
                store.commit(store.view().tip_height().saturating_sub(depth), [])?;
            }
            Disk::Fork { depth, work_ratio } => {
                let store = Store::open(directory, consensus)?;
                let branch = self.mine_recorded_branch(store.view(), depth, work_ratio)?;
                store.commit(branch.fork_height, read_blocks(&branch.chain, branch.fork_height)?)?;
            }
        }
        Ok(())
    }

    fn mine_recorded_branch(
        &mut self,
        base: Arc<StoreView>,
        depth: u64,
        work_ratio: f64,
    ) -> anyhow::Result<MinedBranch> {
        self.next_branch_seed = self.next_branch_seed.wrapping_add(1);
        let branch = mine_branch(base, depth, work_ratio, self.next_branch_seed)?;
        self.recorder.write_branch(&branch)?;
        Ok(branch)
    }

    /// Offers a heavier branch to `node` as a peer would, and waits until the node has saved it.
    pub(super) fn inject_reorg(&mut self, node: usize, depth: u64, work_ratio: f64) -> anyhow::Result<()> {
        let (node, seed) = (&self.devnet.nodes[node], self.next_branch_seed.wrapping_add(1));
        self.next_branch_seed = self.next_branch_seed.wrapping_add(REORG_ATTEMPT_COUNT);
        let reorg = Reorg { depth, work_ratio, seed };
        self.runtime.block_on(reorg.inject_branch(
            node.peer_address(),
            &node.get_data_directory(),
            &self.recorder,
        ))?;
        Ok(())
    }

    /// Without `sides` this ends the partition.
    pub(super) fn set_partition(&mut self, sides: &[Vec<usize>]) {
        for (node, side) in self.sides.iter_mut().enumerate() {
            *side = sides.iter().position(|nodes| nodes.contains(&node));
        }
        self.update_links();
    }

    pub(super) fn cut_off_nodes(&mut self, nodes: &[usize]) {
        let addresses = self.devnet.list_addresses(nodes.iter().copied());
        self.unreachable_keys.write().extend(addresses.iter().map(|address| address.key));
        self.update_links();
    }

    pub(super) fn heal_links(&mut self) {
        self.unreachable_keys.write().clear();
        self.set_partition(&[]);
    }

    fn is_cut_off(&self, node: usize) -> bool {
        self.unreachable_keys.read().contains(&self.devnet.nodes[node].peer_address().key)
    }

    fn is_separated(&self, nodes: [usize; 2]) -> bool {
        // A hostile node is on no side.
        let are_honest = nodes.iter().all(|node| self.devnet.nodes[*node].role.is_honest());
        (nodes[0] != nodes[1] && nodes.iter().any(|node| self.is_cut_off(*node)))
            || (are_honest && self.sides[nodes[0]] != self.sides[nodes[1]])
    }

    fn update_links(&self) {
        self.links.block_links(|nodes| self.is_separated(nodes));
    }

    pub(super) fn is_running(&self, node: usize) -> bool {
        self.devnet.nodes[node].get_pid().is_some() && !self.is_paused[node]
    }

    /// Waits until each running node of `nodes` is ready, and an honest one has the work that the
    /// heaviest running node on its side has on disk now.
    pub(super) fn wait_until_caught_up(&mut self, nodes: &[usize]) -> anyhow::Result<()> {
        let mut works = Vec::new();
        for node in self.honest_nodes.iter().copied().filter(|node| self.is_running(*node)) {
            // A node that has just started on an empty disk has no chain yet.
            if let Ok(view) = StoreView::open(self.devnet.nodes[node].get_data_directory()) {
                // A node whose clock was ahead removes its blocks from the future.
                let tip = view.read_tip()?.header;
                let is_due = tip.timestamp <= get_unix_time() + MAXIMUM_CLOCK_DRIFT.as_secs();
                works.extend(is_due.then_some((node, tip.work)));
            }
        }
        for &node in nodes {
            let side_works = works
                .iter()
                .filter(|(other, _)| self.honest_nodes.contains(&node) && !self.is_separated([node, *other]));
            let work = side_works.map(|(_, work)| *work).max().unwrap_or(0);
            if self.is_running(node) {
                self.devnet.nodes[node]
                    .wait_until(|status| status.tip.work >= work, CATCH_UP_TIMEOUT, &self.interrupt)
                    .with_context(|| format!("node {node} did not catch up to work {work}"))?;
            }
        }
        Ok(())
    }

    /// Ends every fault, and waits until all honest nodes have caught up.
    pub(super) fn recover_nodes(&mut self) -> anyhow::Result<()> {
        let nodes = self.honest_nodes.clone();
        self.heal_links();
        self.set_paused(&nodes, false)?;
        self.step_clocks(&nodes, 0)?;
        self.set_logs_blocked(&nodes, false)?;
        self.set_behaviour(Behaviour::None, &[])?;
        let stopped_nodes: Vec<_> = nodes.iter().copied().filter(|node| !self.is_running(*node)).collect();
        self.restart_nodes(&stopped_nodes, Disk::Same)?;
        self.wait_until_caught_up(&nodes)
    }

    /// Kills every node, and records the honest ones' events and revalidated disks.
    pub(super) fn record_nodes(&mut self) -> anyhow::Result<()> {
        // A running node would become unready once its peers are killed, and that would count for the run.
        self.devnet.nodes.iter().try_for_each(|node| node.pause())?;
        self.devnet.nodes.iter().try_for_each(|node| node.wait_until_paused())?;
        self.devnet.nodes.iter_mut().try_for_each(|node| node.kill())?;
        let mut inspector = DiskInspector::default();
        for node in self.devnet.nodes.iter().filter(|node| node.role.is_honest()) {
            self.interrupt.check()?;
            self.recorder
                .write_record(&inspector.inspect_disk(node.peer_address().key, &node.get_data_directory()));
            read_records(&node.get_event_log_path(), SyncRecords::Skip, |record| {
                self.recorder.write_record(&record);
                Ok(())
            })?;
        }
        Ok(())
    }
}
