//! Measures provers on a fixed set of cores under a schedule of open-loop loads. Linux only.
//!
//! `cargo bench -p superblock-cli --bench prover_load -- --history-directory history --rates 1000,2000`

use std::{
    collections::HashMap,
    fs::{self, File},
    ops::Range,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::Parser;
use rustix::{
    fs::{Advice, fadvise},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use superblock_checker::{
    Evidence, check_history,
    recording::{
        MetricsRecord, NodeChange, Record, Recorder, SyncRecords, SyncResult, get_unix_micros, read_records,
    },
};
use superblock_harness::{
    devnet::{Devnet, DevnetOptions},
    load::{ClientGroup, Load, LoadOptions, LoadPeer, fetch_metrics},
};
use superblock_store::StoreView;
use superblock_testkit::{
    adversary::{AdversaryOptions, Strategy},
    generator::HistoryOptions,
    interrupt::Interrupt,
    link::LinkProfile,
};

const WARM_UP_DURATION: Duration = Duration::from_secs(1);

#[derive(Parser)]
struct Arguments {
    /// The output of `superblock generate`.
    #[arg(long)]
    history_directory: PathBuf,
    /// The nodes' executable.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_superblock"))]
    executable: PathBuf,
    /// Syncs per second, one value per phase.
    #[arg(long, value_delimiter = ',', required = true)]
    rates: Vec<f64>,
    #[arg(long, default_value = "5s")]
    phase_duration: superblock_node::duration::DurationText,
    /// The number of honest nodes.
    #[arg(long = "nodes", default_value_t = 20)]
    node_count: usize,
    /// The number of additional nodes that serve a fork.
    #[arg(long = "hostile", default_value_t = 0)]
    hostile_count: usize,
    #[arg(long, default_value = "superblock-fork")]
    strategy: Strategy,
    /// The cores that the honest nodes share. Clients and hostile nodes get the others.
    #[arg(long = "cores", default_value_t = 4)]
    core_count: usize,
    /// The cores, and so the worker threads, of one node.
    #[arg(long, default_value_t = 1)]
    cores_per_node: usize,
    /// The skew of node popularity; 0 is uniform.
    #[arg(long, default_value_t = 1.0)]
    zipf_exponent: f64,
    /// The emulated round trip of each client's link.
    #[arg(long, default_value = "0s")]
    round_trip: superblock_node::duration::DurationText,
    /// Connect all clients from one address, as behind a carrier's NAT.
    #[arg(long)]
    one_source: bool,
    /// Evict the history's pages that no process has mapped from the page cache before the load.
    #[arg(long)]
    cold: bool,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The honest nodes' totals at one time.
struct Reading {
    time_us: u64,
    cpu_seconds: f64,
    connection_count: u64,
    maximum_memory_bytes: u64,
}

/// Under overload a node can answer late.
fn fetch_with_retries(url: &str) -> Result<MetricsRecord> {
    (0..200).fold(fetch_metrics(url), |result, _| {
        result.or_else(|_| {
            thread::sleep(Duration::from_millis(5));
            fetch_metrics(url)
        })
    })
}

fn read_metrics(urls: &[String]) -> Result<Reading> {
    let time_us = get_unix_micros();
    let records = thread::scope(|scope| {
        let threads: Vec<_> = urls.iter().map(|url| scope.spawn(|| fetch_with_retries(url))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a fetch does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    Ok(Reading {
        time_us,
        cpu_seconds: records.iter().map(|record| record.cpu_seconds).sum(),
        connection_count: records.iter().map(|record| record.served_connection_count).sum(),
        maximum_memory_bytes: records.iter().map(|record| record.private_memory_bytes).max().unwrap_or(0),
    })
}

/// Starts the devnet, and moves this thread and its later children off the honest nodes' cores.
fn start_devnet(arguments: &Arguments, directory: &Path) -> Result<Devnet> {
    let Arguments { node_count, core_count, cores_per_node, .. } = *arguments;
    let affinity = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| affinity.is_set(*core)).collect();
    ensure!(core_count < cores.len(), "--cores is {core_count}, expected less than {}", cores.len());
    let mut client_cores = CpuSet::new();
    cores[core_count..].iter().for_each(|core| client_cores.set(*core));
    sched_setaffinity(None, &client_cores)?;
    let options = DevnetOptions {
        history_directory: Some(arguments.history_directory.clone()),
        adversaries: AdversaryOptions::list_for_nodes(arguments.strategy, 1, arguments.hostile_count),
        mining_interval: Some(Duration::from_secs(1)),
        ..DevnetOptions::new(&arguments.executable, directory, HistoryOptions::new(0, 1), node_count)
    };
    let mut devnet = Devnet::prepare(&options, &Interrupt::default())?;
    for (index, node) in devnet.nodes[..node_count].iter_mut().enumerate() {
        let node_cores = (0..cores_per_node)
            .map(|offset| cores[(index * cores_per_node + offset) % core_count].to_string());
        node.arguments.splice(..0, ["taskset".into(), "-c".into(), node_cores.collect::<Vec<_>>().join(",")]);
        node.arguments.push("--json".into());
    }
    devnet.start_nodes(&Interrupt::default())?;
    if arguments.hostile_count > 0 && arguments.strategy.has_adoptable_fork() {
        devnet.check_unopposed_fork()?;
    }
    Ok(devnet)
}

/// Waits for the end of the first scrub, in which each node reads its whole history.
fn wait_until_idle(urls: &[String]) -> Result<()> {
    loop {
        let start = read_metrics(urls)?;
        thread::sleep(WARM_UP_DURATION);
        if read_metrics(urls)?.cpu_seconds - start.cpu_seconds < 0.02 * urls.len() as f64 {
            return Ok(());
        }
    }
}

/// Runs the phases and returns the readings at their boundaries.
fn run_load(arguments: &Arguments, devnet: &Devnet, history_path: &Path) -> Result<Vec<Reading>> {
    let options = LoadOptions {
        executable: env!("CARGO_BIN_EXE_superblock").into(),
        network: devnet.network.clone(),
        peers: LoadPeer::list_by_rank(&devnet.network.peers, arguments.zipf_exponent),
        groups: vec![ClientGroup {
            distinct_sources: !arguments.one_source,
            link: LinkProfile { round_trip: arguments.round_trip.0, ..LinkProfile::default() },
            ..ClientGroup::default()
        }],
        chain: Some(StoreView::open(devnet.history_directory())?),
        seed: rand::random(),
    };
    let recorder = Recorder::create(history_path)?;
    let load = Load::start(options, &recorder)?;
    let urls: Vec<_> = devnet.nodes[..arguments.node_count].iter().map(|node| node.get_http_url()).collect();
    wait_until_idle(&urls)?;
    if arguments.cold {
        for entry in fs::read_dir(devnet.history_directory())? {
            fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
        }
    }
    if !arguments.cold {
        load.set_rate(0, arguments.rates[0] / 4.0);
        thread::sleep(WARM_UP_DURATION);
    }
    let mut readings = vec![read_metrics(&urls)?];
    for rate in &arguments.rates {
        load.set_rate(0, *rate);
        thread::sleep(arguments.phase_duration.0);
        readings.push(read_metrics(&urls)?);
    }
    load.finish(&Interrupt::default())?;
    recorder.flush()?;
    Ok(readings)
}

/// Time spans in Unix microseconds.
#[derive(Default)]
struct Spans {
    /// From the scheduled start to the verified tip. A refusal never ends.
    syncs: Vec<Range<u64>>,
    /// The syncs that got replies, but none from an honest node.
    eclipsed_syncs: Vec<Range<u64>>,
    /// For each block, from the first node's flush to the last node's.
    blocks: Vec<Range<u64>>,
}

fn read_spans(paths: &[PathBuf], honest_count: usize) -> Result<Spans> {
    let (mut syncs, mut eclipsed_syncs, mut blocks) = (Vec::new(), Vec::new(), HashMap::new());
    for path in paths {
        read_records(path, SyncRecords::Include, |record| {
            match record {
                Record::Sync(sync) => {
                    let answering_peers = sync.peers.iter().filter(|peer| !peer.replies.is_empty());
                    if answering_peers.map(|peer| peer.peer).min().is_some_and(|index| index >= honest_count)
                    {
                        eclipsed_syncs.push(sync.scheduled_us..sync.end_us);
                    }
                    let is_verified = matches!(sync.result, SyncResult::Verified { .. });
                    syncs.push(sync.scheduled_us..if is_verified { sync.end_us } else { u64::MAX });
                }
                Record::Node(node) if matches!(node.event, NodeChange::Saved { .. }) => {
                    let span = blocks.entry(node.tip.hash).or_insert(node.time_us..node.time_us);
                    *span = span.start.min(node.time_us)..span.end.max(node.time_us);
                }
                _ => {}
            }
            Ok(())
        })?;
    }
    Ok(Spans { syncs, eclipsed_syncs, blocks: blocks.into_values().collect() })
}

/// Formats a percentile, in milliseconds, of those `spans` that start in `phase`.
fn format_percentile(spans: &[Range<u64>], phase: &Range<u64>, percent: usize) -> String {
    let mut spans: Vec<_> = spans.iter().filter(|span| phase.contains(&span.start)).collect();
    spans.sort_by_key(|span| span.end - span.start);
    match spans.get(spans.len().saturating_sub(1) * percent / 100) {
        None => "-".to_owned(),
        Some(span) if span.end == u64::MAX => "miss".to_owned(),
        Some(span) => format!("{:.1}", (span.end - span.start) as f64 / 1e3),
    }
}

fn print_phase(rate: f64, start: &Reading, end: &Reading, spans: &Spans) {
    let phase = start.time_us..end.time_us;
    let sync_count = spans.syncs.iter().filter(|span| phase.contains(&span.end)).count() as f64;
    println!(
        "| {rate} | {:.0} | {} | {} | {:.0} | {:.1} | {} | {} | {} |",
        sync_count * 1e6 / (phase.end - phase.start) as f64,
        format_percentile(&spans.syncs, &phase, 50),
        format_percentile(&spans.syncs, &phase, 99),
        sync_count / (end.cpu_seconds - start.cpu_seconds),
        (end.connection_count - start.connection_count) as f64 / sync_count,
        format_percentile(&spans.blocks, &phase, 100),
        end.maximum_memory_bytes >> 20,
        spans.eclipsed_syncs.iter().filter(|span| phase.contains(&span.start)).count(),
    );
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    // The history is shared by hard links, which need the same file system.
    let directory = tempfile::tempdir_in(arguments.history_directory.join(".."))?;
    let devnet = start_devnet(&arguments, directory.path())?;
    let mut paths = vec![directory.path().join("history.jsonl")];
    let readings = run_load(&arguments, &devnet, &paths[0])?;
    paths.extend(devnet.nodes[..arguments.node_count].iter().map(|node| node.get_log_path()));
    drop(devnet);

    let spans = read_spans(&paths, arguments.node_count)?;
    println!(
        "| offered/s | verified/s | p50 ms | p99 ms | syncs/CPU s | connections/sync | block ms | MiB | eclipsed |"
    );
    println!("{}|", "|---".repeat(9));
    for (rate, pair) in arguments.rates.iter().zip(readings.windows(2)) {
        print_phase(*rate, &pair[0], &pair[1], &spans);
    }
    let report = check_history(Evidence::read_files(&paths)?, &paths, Duration::ZERO)?;
    ensure!(report.violation_count == 0, "a promise was violated: {}", serde_json::to_string(&report)?);
    Ok(())
}
