//! Runs a scenario file: real node processes, real clients, faults on a timeline, then the checker.

mod event;
mod expectation;
mod fault_setup;
mod file;
mod flood;
mod links;
mod machine_faults;
mod network;
mod pool_checks;
mod pool_flood;
mod problem_sampler;
mod timeline;

use std::{path::PathBuf, time::Duration};

use anyhow::Context;
pub use event::{Action, Disk, Event};
pub use expectation::Bounds;
pub use file::{ChainSettings, HostileSettings, ListedRole, NodeDelay, NodeSettings, Scenario};
pub use pool_checks::PaymentCheck;
pub use pool_flood::{FloodSender, PoolFlood};
use superblock_checker::{Evidence, Report, check_history, recording::Recorder};
use superblock_testkit::interrupt::Interrupt;

use self::{network::Network, timeline::run_timeline};
use crate::devnet::DevnetOptions;

/// The files of one run.
#[derive(Clone, Debug)]
pub struct RunPaths {
    /// The `superblock` executable.
    pub executable: PathBuf,
    /// An empty directory for the nodes' keys, data and logs.
    pub directory: PathBuf,
    /// The output of `superblock generate` to use instead of the scenario's history.
    pub chain_directory: Option<PathBuf>,
    /// The history file to write. It needs no other file for a later check.
    pub history_file: PathBuf,
}

/// Runs `scenario` and checks its history.
///
/// After the timeline every fault ends and the honest nodes must catch up. They are then killed and
/// their disks revalidated. A failed event is reported as a missed expectation.
pub fn run_scenario(scenario: &Scenario, paths: &RunPaths, interrupt: &Interrupt) -> anyhow::Result<Report> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the descriptor limit")?;
    let (recorder, runtime) = (Recorder::create(&paths.history_file)?, tokio::runtime::Runtime::new()?);
    let (history, peers) = (scenario.build_history_options()?, scenario.build_role_options(ListedRole::Peer));
    let options = DevnetOptions {
        history_directory: paths.chain_directory.clone(),
        adversaries: peers.adversaries,
        monitors: scenario.build_role_options(ListedRole::Monitor),
        entries: scenario.build_role_options(ListedRole::Entry),
        uses_websocket: scenario.nodes.uses_websocket,
        mining_interval: scenario.chain.mining_interval,
        ..DevnetOptions::new(&paths.executable, &paths.directory, history, peers.honest_count)
    };
    tracing::info!("preparing the chain and {} nodes", scenario.nodes.count_nodes());
    let mut network =
        Network::start(scenario, &options, recorder.clone(), runtime.handle().clone(), interrupt.clone())?;
    let run_result =
        run_timeline(scenario, &mut network, &paths.executable).and_then(|()| network.recover_nodes());
    interrupt.check()?;

    tracing::info!("checking the history and {} disks", network.honest_nodes.len());
    network.record_nodes()?;
    recorder.flush()?;
    let mut evidence = Evidence::read_files(&[recorder.path()])?;
    let chain_record = evidence.build_chain_record(&network.initial_chain)?;
    recorder.write_record(&chain_record);
    recorder.flush()?;
    evidence.add_record(chain_record)?;
    let mut report = check_history(evidence, &[recorder.path()], Duration::ZERO)?;
    let bounds = scenario.expect.iter().chain(&scenario.targets);
    let misses = bounds.filter_map(|(figure, bounds)| bounds.get_ref().describe_miss(figure, &report));
    report.missed_expectations =
        run_result.err().map(|error| format!("{error:#}")).into_iter().chain(misses).collect();
    Ok(report)
}
