//! `superblock scenario`.

use std::{fs, path::PathBuf};

use anyhow::ensure;
use superblock_client::SyncOptions;
use superblock_harness::{
    load::check_range,
    scenario::{RunPaths, Scenario, run_scenario},
};
use superblock_testkit::interrupt::Interrupt;

use super::check::print_report;
use crate::output::{ExitStatus, Output};

const EXAMPLE: &str = "Example:\n  \
    superblock scenario scenarios/reorg-burst.toml --history run.jsonl\n  \
    superblock scenario scenarios/partition.toml --blocks 20000 --load-factor 0.1 --no-targets";

/// Run a scenario file on loopback: network, adversary, load and faults, then the checker.
///
/// The exit status is 1 if a promise is violated or a bound of the file is missed.
/// `--help` ends with every key of the file.
#[derive(clap::Args)]
#[command(after_help = EXAMPLE)]
#[command(after_long_help = format!("{EXAMPLE}\n\n{}", include_str!("scenario_reference.toml")))]
pub struct Arguments {
    /// The scenario.
    file: PathBuf,
    /// Keep the history for `superblock check`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Keep the nodes' data and logs in this new or empty directory.
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Start from this output of `superblock generate` instead of the file's history.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "block_count")]
    chain: Option<PathBuf>,
    /// Replace the length of the file's history.
    #[arg(long = "blocks", value_name = "N")]
    block_count: Option<u64>,
    /// Replace the file's seed.
    #[arg(long)]
    seed: Option<u64>,
    /// Multiply every rate, burst and flood.
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    load_factor: f64,
    /// Replace the supporter_count of every client group.
    #[arg(long, value_name = "N")]
    supporter_count: Option<usize>,
    /// Ignore the file's targets, which need the full size and an idle machine.
    #[arg(long)]
    no_targets: bool,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let mut scenario = Scenario::load(&arguments.file)?;
    check_range("--load-factor", arguments.load_factor, 0.0..=100.0)?;
    scenario.scale_load(arguments.load_factor);
    if let Some(count) = arguments.supporter_count {
        check_range("--supporter-count", count, SyncOptions::MINIMUM_SUPPORTER_COUNT..=usize::MAX)?;
        scenario.set_supporter_count(count);
    }
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    scenario.chain.block_count = arguments.block_count.unwrap_or(scenario.chain.block_count);
    if arguments.no_targets {
        scenario.targets.clear();
    }
    if let Some(directory) = &arguments.directory {
        let is_used = fs::read_dir(directory).is_ok_and(|mut entries| entries.next().is_some());
        ensure!(!is_used, "--directory {} is not empty", directory.display());
    }
    let interrupt = Interrupt::register_signals()?;
    let temporary_directory = tempfile::Builder::new().prefix("superblock-scenario-").tempdir()?;
    let paths = RunPaths {
        executable: std::env::current_exe()?,
        directory: arguments.directory.unwrap_or_else(|| temporary_directory.path().to_owned()),
        chain_directory: arguments.chain,
        history_file: arguments.history.unwrap_or_else(|| temporary_directory.path().join("history.jsonl")),
    };
    print_report(&run_scenario(&scenario, &paths, &interrupt)?, output)
}
