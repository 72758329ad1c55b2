//! Measures the real client against each strategy, on a devnet of node processes.

mod batch;
mod client_memory;
mod repeated_syncs;
mod report;
mod summary;
mod trial;

use std::{
    path::{Path, PathBuf},
    time::Duration,
};

use clap::ValueEnum;
use indicatif::ProgressBar;
use rayon::prelude::*;
use superblock_testkit::{
    adversary::{
        AdversaryOptions, DEFAULT_FORK_DEPTH, DatagramFault, Fault, Responsiveness, Strategy,
        build_suppression_filter,
    },
    generator::{HistoryOptions, HistoryPlan, write_history},
    interrupt::Interrupt,
};

pub use self::report::MeasurementReport;
use crate::devnet::{DevnetOptions, RoleOptions};

/// The hostile peers in a client's address book.
const HOSTILE_COUNT: usize = 7;
/// The honest peers in a client's address book.
const HONEST_COUNT: usize = 17;
const MONITOR_COUNT: usize = 3;
/// The syncs start once every hostile peer is marked, or this long after the monitors attest.
const MARK_TIMEOUT: Duration = Duration::from_secs(20);
/// The time between two starts, so that the clients do not queue for one core.
const START_INTERVAL: Duration = Duration::from_millis(15);
/// The hostile nodes against which phones also sync repeatedly.
const REPEATED_CASES: [(Strategy, Fault); 2] =
    [(Strategy::SuperblockFork, Fault::None), (Strategy::Stall, Fault::ClaimOnly)];
/// One fault of each latency class.
const CLASS_FAULTS: [Fault; 3] = [Fault::None, Fault::Silence, Fault::Delay];

/// Describes a measurement.
#[derive(Clone, Debug)]
pub struct MeasurementOptions {
    /// The `superblock` executable.
    pub executable: PathBuf,
    /// The honest history. Its seed is also the first adversary's.
    pub history: HistoryOptions,
    /// The output of `superblock generate` to use instead, except for `suppression`.
    pub history_directory: Option<PathBuf>,
    /// The strategies to measure.
    pub strategies: Vec<Strategy>,
    /// The batches per strategy. Their hostile peers in turn answer, go silent, drip or have datagram
    /// faults. They serve seven new forks in four batches, and one in the next four.
    pub batch_count: u64,
    /// The batches that run at once.
    pub job_count: usize,
}

/// Returns an adversary of the kind of the batch with `batch_index`.
fn choose_fork(strategy: Strategy, seed: u64, batch_index: u64) -> AdversaryOptions {
    match (batch_index % 4) as usize {
        3 => {
            let faults = &DatagramFault::value_variants()[1..];
            let fault = faults[(seed as u32 as usize + 3 * strategy as usize) % faults.len()];
            let is_late = fault.get_responsiveness() == Responsiveness::Dripping;
            let options = choose_fault(strategy, seed, if is_late { Fault::Delay } else { Fault::None });
            AdversaryOptions { datagram_fault: Some(fault), ..options }
        }
        class_index => choose_fault(strategy, seed, CLASS_FAULTS[class_index]),
    }
}

/// Returns an adversary whose fault is in the latency class of `default_fault`. Consecutive seeds
/// take the strategy's faults of that class in turn.
fn choose_fault(strategy: Strategy, seed: u64, default_fault: Fault) -> AdversaryOptions {
    let resolved = strategy.resolve(seed as u32 as usize);
    let has_forged_ancestors = resolved.has_adoptable_fork().then_some(seed.is_multiple_of(2));
    let faults = resolved.list_faults().iter().copied();
    let faults: Vec<_> =
        faults.filter(|fault| fault.get_responsiveness() == default_fault.get_responsiveness()).collect();
    let fault = seed.checked_rem(faults.len() as u64).map_or(default_fault, |index| faults[index as usize]);
    AdversaryOptions { fault: Some(fault), has_forged_ancestors, ..AdversaryOptions::new(strategy, seed) }
}

/// Runs every batch, with its files in the empty `directory`.
pub fn measure_adversaries(
    options: &MeasurementOptions,
    directory: &Path,
    interrupt: &Interrupt,
) -> anyhow::Result<MeasurementReport> {
    let get_history_directory = |strategy| match strategy {
        Strategy::Suppression => directory.join("suppressed-history"),
        _ => options.history_directory.clone().unwrap_or_else(|| directory.join("history")),
    };
    let plan = HistoryPlan::new(options.history.clone())?;
    for &strategy in &options.strategies {
        let suppressed_depth = if strategy == Strategy::Suppression { DEFAULT_FORK_DEPTH } else { 0 };
        let history_directory = get_history_directory(strategy);
        if history_directory.starts_with(directory) && !history_directory.exists() {
            write_history(
                &plan,
                &history_directory,
                build_suppression_filter(&plan, suppressed_depth),
                interrupt,
            )?;
        }
    }
    let batches: Vec<(Strategy, u64)> = options
        .strategies
        .iter()
        .flat_map(|strategy| (0..options.batch_count).map(|index| (*strategy, index)))
        .collect();
    let progress_bar = ProgressBar::new(batches.len() as u64);
    let describe_devnet = |directory: &Path, adversaries: Vec<AdversaryOptions>| DevnetOptions {
        history_directory: Some(get_history_directory(adversaries[0].strategy)),
        adversaries,
        monitors: RoleOptions::new(MONITOR_COUNT),
        ..DevnetOptions::new(&options.executable, directory, options.history.clone(), HONEST_COUNT)
    };
    let run_batch = |(strategy, index): (Strategy, u64)| {
        let first_seed = options.history.seed.wrapping_add(index * HOSTILE_COUNT as u64);
        let fork_count = if index % 8 < 4 { HOSTILE_COUNT } else { 1 };
        let forks = (0..fork_count as u64)
            .map(|offset| choose_fork(strategy, first_seed.wrapping_add(offset), index));
        let devnet_directory = tempfile::tempdir_in(directory)?;
        let adversaries =
            forks.flat_map(|fork| fork.list_for_shared_fork(HOSTILE_COUNT / fork_count)).collect();
        batch::run_batch(&describe_devnet(devnet_directory.path(), adversaries), fork_count, interrupt)
            .inspect(|_| progress_bar.inc(1))
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(options.job_count).build()?;
    let results = pool.install(|| {
        batches.into_par_iter().with_max_len(1).map(run_batch).collect::<anyhow::Result<Vec<_>>>()
    });
    progress_bar.finish_and_clear();
    let mut report = MeasurementReport::new(&results?);
    for (strategy, fault) in
        REPEATED_CASES.into_iter().filter(|(strategy, _)| options.strategies.contains(strategy))
    {
        let adversary =
            AdversaryOptions { fault: Some(fault), ..AdversaryOptions::new(strategy, options.history.seed) };
        let devnet_directory = tempfile::tempdir_in(directory)?;
        let devnet_options =
            describe_devnet(devnet_directory.path(), adversary.list_for_shared_fork(HOSTILE_COUNT));
        let summaries = repeated_syncs::measure_repeated_syncs(devnet_options, interrupt)?;
        if summaries.iter().any(|summary| summary.honest_tip_count < summary.sync_count) {
            report.add_miss(
                report::Target::Result,
                format!("{strategy}: a repeated sync did not give the honest tip"),
            );
        }
        report.repeated_syncs.insert(strategy, summaries);
    }
    Ok(report)
}
