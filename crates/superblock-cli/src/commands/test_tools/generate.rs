//! `superblock generate`.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use indicatif::HumanCount;
use jiff::{fmt::temporal::Pieces, tz::Offset};
use serde_json::json;
use superblock_chain::Parameters;
use superblock_testkit::{
    generator::{HashRateSchedule, HistoryOptions, HistoryPlan, NETWORK_FILE_NAME, write_history},
    interrupt::Interrupt,
};

use crate::output::{ExitStatus, Output};

/// Mine a history with a varying hash rate, and write it as a data directory with its network.toml.
///
/// It has at most 400 million blocks. Every 100th and each of the last 256 has 1 to 3 transactions. minimum_work
/// is the work of the block 100,000 deep, or of the middle block of a shorter history. Clients refuse a history
/// that is over a day old, until a node has mined on it.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  superblock generate --blocks 4000000 --seed 1 --output-directory history"
)]
pub struct Arguments {
    /// The number of blocks after genesis.
    #[arg(long = "blocks", value_name = "N")]
    block_count: u64,
    /// Seeds block times and transactions. One seed and end time always give the same chain.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// A missing or empty directory.
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The tip's timestamp, in Unix seconds or as 2030-01-01T00:00:00Z [default: now].
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    end_time: Option<u64>,
    /// Hashes per block interval: one rate, or POSITION:RATE points with positions from 0 to 1, such
    /// as 0.5:4,0.5:400 [default: growth from 8 to 32, with drops and oscillation].
    #[arg(long, value_name = "SCHEDULE")]
    hash_rate: Option<HashRateSchedule>,
    /// The target time between blocks. It is halved while the history would begin before 1970.
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = superblock_node::duration::parse_duration)]
    block_interval: Duration,
    /// The network's name.
    #[arg(long, default_value_t = Parameters::default().name)]
    name: String,
    /// The superblock count that makes a level significant.
    #[arg(short, long, default_value_t = Parameters::default().m)]
    m: u32,
    /// The suffix length.
    #[arg(short, long, default_value_t = Parameters::default().k)]
    k: u32,
}

fn parse_time(text: &str) -> anyhow::Result<u64> {
    if let Ok(seconds) = text.parse::<u64>() {
        ensure!(seconds <= u32::MAX.into(), "expected seconds, not milliseconds: at most {}", u32::MAX);
        return Ok(seconds);
    }
    let pieces = Pieces::parse(text).context("expected Unix seconds or an RFC 3339 time")?;
    let offset = pieces.to_numeric_offset().unwrap_or(Offset::UTC);
    let time = offset.to_timestamp(pieces.date().to_datetime(pieces.time().unwrap_or_default()))?;
    time.as_second().try_into().context("expected a time since 1970")
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let start = Instant::now();
    let Arguments { block_count, seed, output_directory, end_time, name, m, k, .. } = arguments;
    ensure!(arguments.block_interval.subsec_nanos() == 0, "--block-interval must be whole seconds");
    let block_interval = arguments.block_interval.as_secs();
    let parameters = Parameters { name, block_interval, m, k, ..Parameters::default() };
    let schedule = arguments.hash_rate.unwrap_or_default();
    let plan = HistoryPlan::new(HistoryOptions { block_count, seed, end_time, schedule, parameters })?;
    let planned_interval = plan.consensus().parameters().block_interval;
    if planned_interval != block_interval {
        tracing::warn!(
            "using a block interval of {planned_interval} s, so that the history begins after 1970"
        );
    }
    let tip = write_history(&plan, &output_directory, |_, _| true, &Interrupt::register_signals()?)?;

    let elapsed_seconds = start.elapsed().as_secs_f64();
    let network_file = output_directory.join(NETWORK_FILE_NAME);
    let text = format!(
        "Generated {} blocks in {elapsed_seconds:.1} s.\nTip: {}, work {}\nData directory: {}\nNetwork file: {}",
        HumanCount(block_count),
        tip.hash,
        tip.work,
        output_directory.display(),
        network_file.display(),
    );
    let report = json!({
        "tip": tip,
        "genesis_hash": plan.consensus().genesis().hash,
        "data_directory": output_directory.to_string_lossy(),
        "network_file": network_file.to_string_lossy(),
        "elapsed_ms": elapsed_seconds * 1e3,
    });
    output.print_result(&report, text)?;
    Ok(ExitStatus::Success)
}
