//! Measures real node processes. Times come from the nodes' logs and from their HTTP APIs.

mod large_network;
mod single_node;

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use clap::Parser;
use superblock_chain::{ChainView, MemoryChain, Transaction};
use superblock_harness::devnet::{Devnet, DevnetNode, DevnetOptions};
use superblock_node::NodeEvent;
use superblock_testkit::{generator::HistoryOptions, interrupt::Interrupt, percentile::compute_percentiles};

const TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Parser)]
struct Arguments {
    /// The `superblock` executable.
    #[arg(long, default_value = "target/release/superblock")]
    executable: PathBuf,
    /// The length of the history.
    #[arg(long = "blocks", default_value_t = 4_000_000)]
    block_count: u64,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Start-up, memory, publication, catch-up and a deep reorg.
    Single,
    /// Block propagation and a partition. Needs Linux and 20 descriptors per node.
    Network(large_network::Arguments),
}

fn main() -> anyhow::Result<()> {
    let Arguments { executable, block_count, benchmark } = Arguments::parse();
    let (directory, interrupt) = (tempfile::tempdir()?, Interrupt::register_signals()?);
    let prepare_devnet = |node_count| {
        let history = HistoryOptions::new(block_count, 1);
        let options = DevnetOptions::new(&executable, directory.path(), history, node_count);
        let mut devnet = Devnet::prepare(&options, &interrupt)?;
        devnet.nodes.iter_mut().for_each(|node| node.arguments.push("--json".into()));
        anyhow::Ok(devnet)
    };
    let runtime = tokio::runtime::Runtime::new()?;
    match benchmark {
        Benchmark::Single => {
            single_node::run(prepare_devnet(single_node::DEVNET_SIZE)?, &runtime, &interrupt)
        }
        Benchmark::Network(arguments) => {
            large_network::run(prepare_devnet(arguments.node_count)?, &arguments, &runtime, &interrupt)
        }
    }
}

/// Returns the node's logged events with their Unix times in microseconds.
fn read_events(node: &DevnetNode) -> anyhow::Result<Vec<(u64, NodeEvent)>> {
    Ok(fs::read_to_string(node.get_log_path())?.lines().filter_map(NodeEvent::parse_log_line).collect())
}

/// Returns `base` up to `fork_height`, then `block_count` blocks `interval` seconds apart. Each
/// holds a transaction, so relaying it costs a request for its body.
fn mine_branch(
    base: Arc<dyn ChainView>,
    fork_height: u64,
    block_count: u64,
    interval: u64,
) -> anyhow::Result<MemoryChain> {
    let mut chain = MemoryChain::fork(base, fork_height)?;
    for _ in 0..block_count {
        let transaction = Transaction(rand::random::<[u8; 200]>().into());
        chain.mine_block(chain.state().tip().header.timestamp + interval, vec![transaction]);
    }
    Ok(chain)
}

/// Returns the minimum, median, 99th percentile and maximum of `values`.
fn summarize_values(values: Vec<f64>, unit: &str) -> String {
    let [minimum, median, p99, maximum] = compute_percentiles(values.iter().copied(), [0, 50, 99, 100]);
    format!(
        "min {minimum:.2}, median {median:.2}, p99 {p99:.2}, max {maximum:.2} {unit} (n = {})",
        values.len()
    )
}

/// Returns the node's anonymous resident memory in MB.
fn read_private_memory(node: &DevnetNode) -> anyhow::Result<f64> {
    Ok(node.fetch_metric("process_private_memory_bytes")? / 1e6)
}
