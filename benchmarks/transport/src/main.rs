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
use cpu_time::{ProcessTime, ThreadTime};
use futures_util::future::try_join_all;
use tokio::runtime::{Builder, Runtime};
use transports::{CLAIM, Transport, UPDATE};

fn build_runtime(worker_count: usize) -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()?)
}

async fn run_sync(transport: Arc<Transport>) -> Result<Duration> {
    let start = Instant::now();
    try_join_all((0..8).map(|index| transport.fetch_response(if index == 0 { UPDATE } else { CLAIM })))
        .await?;
    Ok(start.elapsed())
}

/// Saturates one server thread with a closed loop of clients.
fn measure_cpu(name: &str) -> Result<()> {
    const CLIENT_COUNT: u32 = 8;
    const SYNC_COUNT: u32 = 4000;
    let (start, server, client) = (ProcessTime::now(), build_runtime(1)?, build_runtime(4)?);
    let transport = Arc::new(Transport::start(name, Ipv4Addr::LOCALHOST, server.handle(), client.handle())?);
    let run_client = async |transport: Arc<Transport>| {
        for _ in 0..SYNC_COUNT / CLIENT_COUNT {
            run_sync(transport.clone()).await?;
        }
        anyhow::Ok(())
    };
    let clients = (0..CLIENT_COUNT).map(|_| client.spawn(run_client(transport.clone())));
    client.block_on(try_join_all(clients))?.into_iter().collect::<Result<()>>()?;
    let server_time = server.block_on(server.spawn(async { ThreadTime::now().as_duration() }))?;
    let [server_us, client_us] =
        [server_time, start.elapsed() - server_time].map(|time| (time / SYNC_COUNT).as_micros());
    println!("{name}: prover {server_us} µs, client {client_us} µs per sync");
    Ok(())
}

/// Runs an open loop of clients. A failed sync ranks behind all others.
fn measure_latency(name: &str, link: &link::Link) -> Result<()> {
    const SYNC_COUNT: u32 = 2000;
    let (server, client) = (build_runtime(1)?, build_runtime(1)?);
    let transport = Arc::new(Transport::start(name, link::REMOTE_ADDRESS, server.handle(), client.handle())?);
    link.take_byte_count();
    let syncs = (0..SYNC_COUNT).map(|_| {
        std::thread::sleep(Duration::from_millis(10));
        client.spawn(run_sync(transport.clone()))
    });
    let results = client.block_on(try_join_all(syncs))?;
    let failure_count = results.iter().filter(|result| result.is_err()).count();
    let mut latencies: Vec<_> = results.into_iter().map(|result| result.unwrap_or(Duration::MAX)).collect();
    latencies.sort();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100].as_millis());
    let byte_count = link.take_byte_count() / u64::from(SYNC_COUNT);
    println!(
        "{name}: p50 {p50}, p90 {p90}, p99 {p99} ms, {byte_count} IP bytes per sync, {failure_count} failures"
    );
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
