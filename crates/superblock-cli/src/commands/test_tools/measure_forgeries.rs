//! `superblock measure-forgeries`.

use clap::value_parser;
use superblock_simulator::costs::{CostOptions, measure_costs};

use crate::output::{ExitStatus, Output};

/// Search for the cheapest forged confirmations and the longest lockouts, in simulated syncs.
///
/// The exit status is 1 if a forgery costs less than docs/adversaries.md promises.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock measure-forgeries --plans 100")]
pub struct Arguments {
    /// The forgeries to try with each technique.
    #[arg(long = "plans", value_name = "COUNT", default_value_t = 200, value_parser = value_parser!(u64).range(1..=1_000_000))]
    plan_count: u64,
    /// How often each of the best forgeries is mined again, to average its lockout.
    #[arg(long = "repeats", value_name = "COUNT", default_value_t = 30, value_parser = value_parser!(u64).range(1..=1_000_000))]
    repeat_count: u64,
    /// Seeds the honest chain and the search.
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(
    Arguments { plan_count, repeat_count, seed }: Arguments,
    output: Output,
) -> anyhow::Result<ExitStatus> {
    let report = measure_costs(&CostOptions { seed, plan_count, repeat_count })?;
    output.print_result(&report, &report)?;
    Ok(if report.misses.is_empty() { ExitStatus::Success } else { ExitStatus::Failure })
}
