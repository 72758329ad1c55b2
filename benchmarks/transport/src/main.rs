//! Runs the first exchange of a returning phone, 7 claims and 1 update, over each transport.
//!
//! - `cargo run --release [--features aws-lc] -- cpu TRANSPORT...` prints CPU time on loopback.
//! - `unshare -n target/release/transport-comparison loss 0.02 TRANSPORT...` prints latency and IP
//!   bytes on a 100 ms link that loses that share of its packets in each direction.

mod link;
mod transports;

use std::{
    net::Ipv4Addr,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, bail};
use cpu_time::ThreadTime;
use futures_util::future::{join_all, try_join_all};
use tokio::runtime::{Builder, Handle, Runtime};
use transports::{CLAIM, Transport, UPDATE};

fn build_runtime() -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(1).enable_all().build()?)
}

fn read_cpu_time(runtime: &Handle) -> Result<Duration> {
    Ok(runtime.block_on(runtime.spawn(async { ThreadTime::now().as_duration() }))?)
}

async fn run_sync(transport: &Transport) -> Result<Duration> {
    let start = Instant::now();
    try_join_all((0..8).map(|index| transport.fetch_response(if index == 0 { UPDATE } else { CLAIM })))
        .await?;
    Ok(start.elapsed())
}

/// Returns the sorted latencies of `sync_count` syncs that start `interval` apart.
async fn run_load(transport: Arc<Transport>, sync_count: u32, interval: Duration) -> Result<Vec<Duration>> {
    let (mut ticks, mut tasks) = (tokio::time::interval(interval), Vec::new());
    for _ in 0..sync_count {
        ticks.tick().await;
        let transport = transport.clone();
        tasks.push(tokio::spawn(async move { run_sync(&transport).await }));
    }
    let mut latencies =
        join_all(tasks).await.into_iter().map(|result| result?).collect::<Result<Vec<_>>>()?;
    latencies.sort();
    Ok(latencies)
}

fn measure_cpu(name: &str) -> Result<()> {
    const SYNC_COUNT: u32 = 1500;
    let (server, client) = (build_runtime()?, build_runtime()?);
    let transport = Transport::start(name, Ipv4Addr::LOCALHOST, server.handle(), client.handle())?;
    client.block_on(run_load(Arc::new(transport), SYNC_COUNT, Duration::from_millis(3)))?;
    let [server_time, client_time] = [read_cpu_time(server.handle())?, read_cpu_time(client.handle())?];
    println!(
        "{name}: prover {:.0?}, client {:.0?} per sync",
        server_time / SYNC_COUNT,
        client_time / SYNC_COUNT
    );
    Ok(())
}

fn measure_latency(name: &str, link: &link::Link) -> Result<()> {
    const SYNC_COUNT: u32 = 2000;
    let (server, client) = (build_runtime()?, build_runtime()?);
    let transport = Transport::start(name, link::REMOTE_ADDRESS, server.handle(), client.handle())?;
    link.take_byte_count();
    let latencies = client.block_on(run_load(Arc::new(transport), SYNC_COUNT, Duration::from_millis(8)))?;
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100].as_millis());
    let byte_count = link.take_byte_count() / u64::from(SYNC_COUNT);
    println!("{name}: p50 {p50} ms, p90 {p90} ms, p99 {p99} ms, {byte_count} IP bytes per sync");
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.as_slice() {
        [mode, names @ ..] if mode == "cpu" => names.iter().try_for_each(|name| measure_cpu(name)),
        [mode, loss_rate, names @ ..] if mode == "loss" => {
            let link = link::Link::start(loss_rate.parse()?)?;
            names.iter().try_for_each(|name| measure_latency(name, &link))
        }
        _ => bail!("expected `cpu TRANSPORT...` or `loss RATE TRANSPORT...`"),
    }
}
