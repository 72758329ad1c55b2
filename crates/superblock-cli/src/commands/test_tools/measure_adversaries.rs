//! `superblock measure-adversaries`.

use std::path::PathBuf;

use clap::value_parser;
use superblock_harness::measurement::{MeasurementOptions, measure_adversaries};
use superblock_testkit::{adversary::Strategy, generator::HistoryOptions, interrupt::Interrupt};

use crate::output::{ExitStatus, Output};

/// Measure the light client against each hostile strategy, on node processes on loopback (Linux).
///
/// Prints the worst headers, bytes, time and memory per strategy. The exit status is 1 if a sync
/// misses a target of docs/adversaries.md. Files go to a temporary directory under TMPDIR.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock measure-adversaries --blocks 200000 --strategy mixed")]
pub struct Arguments {
    /// The length of the history.
    #[arg(long = "blocks", value_name = "N", default_value_t = 4_000_000)]
    block_count: u64,
    /// The output of `superblock generate` to use as the history, except for `suppression`. It is only read.
    #[arg(long, value_name = "DIRECTORY")]
    history_directory: Option<PathBuf>,
    /// A strategy to measure; may be repeated [default: all].
    #[arg(long = "strategy", value_name = "NAME")]
    strategies: Vec<Strategy>,
    /// The devnets per strategy. Each serves 84 syncs. Its hostile peers in turn answer, go silent, answer
    /// late or have datagram faults, with 7 new forks in four devnets and with one in the next four.
    #[arg(long = "batches", value_name = "COUNT", default_value_t = 8, value_parser = value_parser!(u64).range(1..=1000))]
    batch_count: u64,
    /// The devnets that run at once, each with 24 peers and 3 monitors.
    #[arg(long = "jobs", value_name = "COUNT", default_value_t = 2, value_parser = value_parser!(u8).range(1..=32))]
    job_count: u8,
    /// Seeds the history and the hostile nodes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let options = MeasurementOptions {
        executable: std::env::current_exe()?,
        history: HistoryOptions::new(arguments.block_count, arguments.seed),
        history_directory: arguments.history_directory,
        strategies: if arguments.strategies.is_empty() {
            Strategy::ALL.to_vec()
        } else {
            arguments.strategies
        },
        batch_count: arguments.batch_count,
        job_count: arguments.job_count.into(),
    };
    let directory = tempfile::tempdir()?;
    let report = measure_adversaries(&options, directory.path(), &Interrupt::register_signals()?)?;
    output.print_result(&report, &report)?;
    Ok(if report.misses.is_empty() { ExitStatus::Success } else { ExitStatus::Failure })
}
