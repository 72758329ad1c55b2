//! Measures the main job on real processes. Linux only.
//!
//! `cargo bench -p superblock-cli --bench main_job -- [--blocks N] [--histories N]`

use std::{
    collections::BTreeMap,
    fs,
    path::Path,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde_json::Value;
use superblock_chain::ChainView;
use superblock_harness::devnet::{Devnet, DevnetOptions};
use superblock_store::StoreView;
use superblock_testkit::{
    adversary::{AdversaryOptions, Strategy},
    client_state::OFFLINE_BLOCK_COUNT,
    generator::HistoryOptions,
    interrupt::Interrupt,
    percentile::compute_percentiles,
};

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_superblock");
const SYNC_COUNT: usize = 50;
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    /// The length of each history.
    #[arg(long = "blocks", default_value_t = 4_000_000)]
    block_count: u64,
    /// The number of histories, each with its own seed.
    #[arg(long = "histories", default_value_t = 3)]
    history_count: u64,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The values of each measure, by name.
#[derive(Default)]
struct Samples(BTreeMap<String, Vec<f64>>);

impl Samples {
    fn add_value(&mut self, name: &str, value: f64) {
        self.0.entry(name.to_owned()).or_default().push(value);
    }

    fn add_fields(&mut self, name: &str, report: &Value, fields: &[&str]) -> Result<()> {
        for field in fields {
            let value = report[field].as_f64().with_context(|| format!("no {field} in {report}"))?;
            self.add_value(&format!("{name}: {field}"), value);
        }
        Ok(())
    }

    fn print_table(self) {
        println!("| measure | samples | minimum | median | maximum |\n|---|---|---|---|---|");
        for (name, values) in self.0 {
            let [minimum, median, maximum] = compute_percentiles(values.iter().copied(), [0, 50, 100])
                .map(|value| (value * 1e3).round() / 1e3);
            println!("| {name} | {} | {minimum} | {median} | {maximum} |", values.len());
        }
    }
}

fn main() -> Result<()> {
    let Arguments { block_count, history_count, .. } = Arguments::parse();
    let mut samples = Samples::default();
    for seed in 1..=history_count {
        let directory = tempfile::tempdir()?;
        let command_line =
            format!("generate --blocks {block_count} --seed {seed} --output-directory history");
        samples.add_fields("generate", &run_json(directory.path(), &command_line)?, &["elapsed_ms"])?;
        let start_devnet = |name: &str, honest_count, adversaries| {
            let history = HistoryOptions::new(block_count, seed);
            let options = DevnetOptions {
                history_directory: Some(directory.path().join("history")),
                adversaries,
                ..DevnetOptions::new(EXECUTABLE.as_ref(), &directory.path().join(name), history, honest_count)
            };
            Devnet::start(&options, &Interrupt::default())
        };

        let mut devnet = start_devnet("honest", 20, Vec::new())?;
        measure_syncs(&mut samples, "honest peers", &devnet)?;
        measure_nodes(&mut samples, &mut devnet)?;
        drop(devnet);
        for strategy in [Strategy::PrivateFork, Strategy::SuperblockFork, Strategy::InflatedWork] {
            let devnet =
                start_devnet(&strategy.to_string(), 1, AdversaryOptions::list_for_nodes(strategy, seed, 7))?;
            if strategy.has_adoptable_fork() {
                devnet.check_unopposed_fork()?;
            }
            measure_syncs(&mut samples, &format!("7 of 8 {strategy}"), &devnet)?;
        }
    }
    samples.print_table();
    println!("\nLoad average: {}", fs::read_to_string("/proc/loadavg")?);
    Ok(())
}

/// Runs a command that must succeed. `command_line` holds its arguments, separated by spaces.
fn run_json(directory: &Path, command_line: &str) -> Result<Value> {
    let output = Command::new(EXECUTABLE)
        .args(command_line.split(' '))
        .arg("--json")
        .current_dir(directory)
        .output()?;
    ensure!(output.status.success(), "{command_line}: {output:?}");
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn measure_syncs(samples: &mut Samples, name: &str, devnet: &Devnet) -> Result<()> {
    let expected_tip =
        serde_json::to_value(StoreView::open(devnet.history_directory())?.read_tip()?.to_reference())?;
    for index in 0..SYNC_COUNT {
        let state_name = format!("{index}.state");
        devnet.write_client_state(OFFLINE_BLOCK_COUNT, &devnet.directory().join(&state_name))?;
        for (phone, flags) in [("new", String::new()), ("returning", format!(" --state {state_name}"))] {
            let report = run_json(devnet.directory(), &format!("sync --network network.toml{flags}"))?;
            ensure!(report["tip"] == expected_tip, "{name}: expected tip {expected_tip} in {report}");
            let fields = ["header_count", "byte_count", "round_trip_count", "elapsed_ms"];
            samples.add_fields(&format!("{name}, {phone} phone"), &report, &fields)?;
        }
    }
    Ok(())
}

fn measure_nodes(samples: &mut Samples, devnet: &mut Devnet) -> Result<()> {
    let directory = devnet.directory().to_owned();
    let disk_ratio =
        measure_disk_usage(&directory)? / measure_disk_usage(&devnet.nodes[0].get_data_directory())?;
    samples.add_value("disk of all nodes / disk of one", disk_ratio);
    for node in &mut devnet.nodes {
        let memory =
            fs::read_to_string(format!("/proc/{}/smaps_rollup", node.get_pid().context("no process")?))?;
        let private_lines = memory.lines().filter(|line| line.starts_with("Private_"));
        let kibibytes: f64 =
            private_lines.filter_map(|line| line.split_whitespace().nth(1)?.parse::<f64>().ok()).sum();
        samples.add_value("node: private memory, MB", kibibytes * 1024.0 / 1e6);
    }
    for node in &mut devnet.nodes {
        node.kill()?;
        let start = Instant::now();
        node.start()?;
        node.wait_until(|_| true, TIMEOUT, &Interrupt::default())?;
        let proof = node.fetch_body("/v1/proof")?;
        samples
            .add_value("node: start to readiness and first proof, ms", start.elapsed().as_secs_f64() * 1e3);
        fs::write(directory.join("tip.proof"), proof)?;
        let report = run_json(&directory, "verify --network network.toml tip.proof")?;
        samples.add_fields("verify", &report["proofs"][0], &["header_count", "byte_count", "elapsed_ms"])?;
    }
    Ok(())
}

/// Returns kibibytes. `du` counts a file with several hard links once.
fn measure_disk_usage(directory: &Path) -> Result<f64> {
    let output = String::from_utf8(Command::new("du").arg("-sk").arg(directory).output()?.stdout)?;
    Ok(output.split_whitespace().next().context("du printed nothing")?.parse()?)
}
