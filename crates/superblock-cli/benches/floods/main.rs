//! Floods one node with each kind of request, while other phones sync under a fork, confirm and send.
//! Prints tables, and fails if a figure misses its limit. Linux only; `scripts/measure-floods` runs it.

mod network;
mod phones;

use std::{
    net::Ipv4Addr,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use superblock_checker::recording::get_unix_micros;
use superblock_harness::{
    cores::{BusyThreads, list_cores, pin_thread},
    request_flood::{FloodKind, FloodOptions, RequestFlood},
};
use superblock_node::duration::DurationText;
use tokio::runtime::Runtime;

use crate::{
    network::Network,
    phones::{Call, CallSummary, Phones},
};

const CALL_SECONDS_LIMIT: f64 = 2.0;
const BLOCK_SECONDS_LIMIT: f64 = 1.0;
// The bounds of `docs/architecture.md`.
const MEMORY_MEGABYTE_LIMIT: f64 = 300.0;
const DESCRIPTOR_LIMIT: f64 = 16_384.0 + 1024.0;
/// Requests write nothing, but two nodes seal and index their blocks at different times.
const DISK_MEGABYTE_LIMIT: f64 = 20.0;
const RAMP_DURATION: Duration = Duration::from_millis(1500);
/// Of each of the three calls, during each flood.
const CALL_COUNT: u32 = 100;

#[derive(Parser)]
struct Arguments {
    /// The output of `superblock generate`.
    #[arg(long)]
    history_directory: PathBuf,
    /// The nodes' executable.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_superblock"))]
    executable: PathBuf,
    /// The node's cores, one value per table. Every other process gets the remaining cores.
    #[arg(long = "cores", value_delimiter = ',', default_value = "1,4")]
    core_counts: Vec<usize>,
    /// The kinds of flood [default: all].
    #[arg(long, value_delimiter = ',')]
    kinds: Vec<FloodKind>,
    /// The threads that send a flood.
    #[arg(long = "threads", default_value_t = 2)]
    thread_count: usize,
    /// The nodes that serve the fork. With 13, a phone that gets no answer from the honest node adopts it.
    #[arg(long = "hostile-nodes", default_value_t = 7)]
    hostile_count: usize,
    /// The busy threads that compete with the node for each of its cores, at the same priority.
    #[arg(long = "busy-threads", default_value_t = 0)]
    busy_thread_count: usize,
    /// The time over which phones start during each flood.
    #[arg(long, default_value = "3s")]
    duration: DurationText,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// The target's totals at one time.
struct Reading {
    time: Instant,
    answered_count: f64,
    dropped_count: f64,
    job_seconds: f64,
    memory_megabytes: f64,
    descriptor_count: f64,
}

struct Measurement<'a> {
    arguments: &'a Arguments,
    network: Network,
    phones: Phones,
    runtime: Runtime,
    miss_count: usize,
}

impl Measurement<'_> {
    fn take_reading(&self, kind: FloodKind) -> Result<Reading> {
        let text = String::from_utf8(self.network.get_target().fetch_body("/metrics")?)?;
        let sum_series = |prefix: &str| -> f64 {
            let lines = text.lines().filter(|line| line.starts_with(prefix));
            lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum()
        };
        let dropped_count = sum_series("superblock_datagrams_total{outcome=\"dropped\"");
        Ok(Reading {
            time: Instant::now(),
            answered_count: match kind {
                FloodKind::UdpRelay | FloodKind::Relay => sum_series("superblock_relay_answers_total"),
                _ if kind.is_datagram() => sum_series("superblock_datagrams_total") - dropped_count,
                FloodKind::JoinPeerNetwork => sum_series("superblock_accepted_connections_total"),
                FloodKind::UnknownTip => sum_series("superblock_unknown_tips_total"),
                _ => sum_series("superblock_request_seconds_count"),
            },
            dropped_count: dropped_count
                + sum_series("superblock_refused_connections_total{reason=\"overload\"")
                + sum_series("superblock_refused_connections_total{reason=\"evicted\""),
            job_seconds: sum_series("superblock_job_cpu_seconds_total"),
            memory_megabytes: sum_series("process_private_memory_bytes") / 1e6,
            descriptor_count: self.network.count_descriptors()? as f64,
        })
    }

    /// Formats `value`, and counts a miss if it exceeds `limit`.
    fn check_figure(&mut self, value: f64, limit: f64, precision: usize) -> String {
        self.miss_count += usize::from(value > limit);
        let text = if value.is_finite() { format!("{value:.precision$}") } else { "failed".to_owned() };
        if value > limit { format!("**{text}**") } else { text }
    }

    /// Formats the numbers of failed calls and of wrong tips.
    fn check_outcomes(&mut self, calls: &[CallSummary]) -> [String; 2] {
        let failure_count: usize = calls.iter().map(|summary| summary.failure_count).sum();
        let wrong_tip_count: usize = calls.iter().map(|summary| summary.wrong_tip_count).sum();
        [failure_count, wrong_tip_count].map(|count| self.check_figure(count as f64, 0.0, 0))
    }

    fn measure_flood(
        &mut self,
        kind: FloodKind,
        address_count: u32,
        socket_count: u64,
        ramp_duration: Duration,
    ) -> Result<()> {
        let options =
            FloodOptions { kind, address_count, socket_count, thread_count: self.arguments.thread_count };
        let (targets, start_time) = ([self.network.get_target().peer_address().clone()], get_unix_micros());
        let flood = RequestFlood::start(
            options,
            &targets,
            self.network.get_listed_peers(),
            &*self.network.initial_chain,
        )?;
        thread::sleep(ramp_duration);
        let first = self.take_reading(kind)?;
        let (phones, runtime, duration) = (&self.phones, &self.runtime, self.arguments.duration.0);
        let run_phones = || {
            let [sync, confirm, send] = [Call::Sync, Call::Confirm, Call::Send]
                .map(|call| phones.measure_calls(call, CALL_COUNT, duration, None));
            runtime.block_on(async { tokio::join!(sync, confirm, send).into() })
        };
        // Relayed claims cost most when a slow peer completes many batches at once.
        let calls: [CallSummary; 3] = match kind {
            FloodKind::UdpRelay | FloodKind::Relay => self.network.run_with_slow_miner(run_phones)?,
            _ => run_phones(),
        };
        let (last, end_time) = (self.take_reading(kind)?, get_unix_micros());
        let disk_megabytes = self.network.count_excess_disk_bytes()? as f64 / 1e6;
        drop(flood);
        self.network.wait_until_idle()?;
        let (seconds, answered_count) =
            ((last.time - first.time).as_secs_f64(), last.answered_count - first.answered_count);
        // A flood that does not reach the node would pass every other check.
        let busy_cores = (last.job_seconds - first.job_seconds) / seconds;
        let cost = if busy_cores < 0.1 / (1 + self.arguments.busy_thread_count) as f64 {
            f64::INFINITY
        } else {
            1e6 * busy_cores * seconds / answered_count
        };
        println!(
            "| {kind} | {address_count} | {socket_count} | {:.0} | {:.0} | {} | {} | {} | {} | {} | {} | {} |",
            answered_count / seconds,
            (last.dropped_count - first.dropped_count) / seconds,
            self.check_figure(cost, f64::MAX, 1),
            self.check_outcomes(&calls).join(" | "),
            calls.map(|summary| self.check_figure(summary.p99_seconds, CALL_SECONDS_LIMIT, 2)).join(" | "),
            self.check_figure(
                self.network.measure_block_relay(start_time..end_time)?,
                BLOCK_SECONDS_LIMIT,
                2
            ),
            self.check_figure(first.memory_megabytes.max(last.memory_megabytes), MEMORY_MEGABYTE_LIMIT, 0),
            self.check_figure(first.descriptor_count.max(last.descriptor_count), DESCRIPTOR_LIMIT, 0),
            self.check_figure(disk_megabytes, DISK_MEGABYTE_LIMIT, 0),
        );
        Ok(())
    }

    fn measure_floods(&mut self) -> Result<()> {
        println!(
            "| kind | addresses | sockets | answered/s | dropped/s | CPU µs each | failed calls | wrong tips \
             | sync p99 s | confirm p99 s | send p99 s | slowest block s | memory MB | descriptors | extra disk MB |\n{}|",
            "|---".repeat(15)
        );
        let kinds = &self.arguments.kinds;
        for &kind in if kinds.is_empty() { FloodKind::value_variants() } else { kinds } {
            for address_count in [1, 100] {
                self.measure_flood(
                    kind,
                    address_count,
                    if kind.is_datagram() { 100 } else { 2000 },
                    RAMP_DURATION,
                )?;
                // More connections than the node keeps.
                if kind == FloodKind::Argument {
                    self.measure_flood(kind, address_count, 18_000, 4 * RAMP_DURATION)?;
                }
            }
        }
        Ok(())
    }

    fn measure_shared_address(&mut self) -> Result<()> {
        let mut phones = self.phones.clone();
        phones.network.peers.truncate(1);
        for (name, source) in
            [("5,000 addresses", None), ("one address", Some(Ipv4Addr::new(127, 100, 0, 1)))]
        {
            let first = self.take_reading(FloodKind::Claim)?;
            let calls = self.runtime.block_on(phones.measure_calls(
                Call::Confirm,
                5000,
                Duration::from_secs(10),
                source,
            ));
            let dropped_count = self.take_reading(FloodKind::Claim)?.dropped_count - first.dropped_count;
            let [failure_count, _] = self.check_outcomes(std::slice::from_ref(&calls));
            println!(
                "- 5,000 phones behind {name} sync and confirm within 10 s: {failure_count} failed, \
                 p99 {} s, {} requests dropped",
                self.check_figure(calls.p99_seconds, CALL_SECONDS_LIMIT, 2),
                self.check_figure(dropped_count, 0.0, 0),
            );
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    // The shipped unit lacks this capability, with which some kernels also filter connects.
    #[cfg(target_os = "linux")]
    if rustix::process::geteuid().is_root() {
        rustix::thread::remove_capability_from_bounding_set(rustix::thread::CapabilitySet::NET_ADMIN)?;
    }
    let (arguments, cores, mut miss_count) = (Arguments::parse(), list_cores()?, 0);
    for &core_count in &arguments.core_counts {
        ensure!(core_count < cores.len(), "--cores has {core_count}, expected less than {}", cores.len());
        pin_thread(&cores[core_count..])?;
        // The history is shared by hard links, which need the same file system.
        let directory = tempfile::tempdir_in(arguments.history_directory.join(".."))?;
        let network = Network::start(
            &arguments.executable,
            &arguments.history_directory,
            directory.path(),
            &cores[..core_count],
            arguments.hostile_count,
        )?;
        let busy_threads = BusyThreads::default();
        busy_threads.start_threads(&cores[..core_count], arguments.busy_thread_count);
        let (phones, runtime) = (network.create_phones()?, Runtime::new()?);
        let suffix_length = phones.network.consensus.suffix_length() as f64;
        let mut measurement = Measurement { arguments: &arguments, network, phones, runtime, miss_count };
        println!("\nCores of the node: {core_count}\n");
        measurement.measure_floods()?;
        println!();
        measurement.measure_shared_address()?;
        let lag = measurement.check_figure(measurement.network.measure_ready_lag()? as f64, suffix_length, 0);
        println!("- After a pause of more than k blocks, ready claims were at most {lag} blocks behind");
        miss_count = measurement.miss_count;
    }
    ensure!(miss_count == 0, "{miss_count} figures, shown in bold, miss their limits");
    Ok(())
}
