//! `superblock devnet`.

use std::{path::PathBuf, thread, time::Duration};

use anyhow::Context;
use clap::builder::RangedU64ValueParser;
use superblock_chain::ChainView;
use superblock_harness::devnet::{Devnet, DevnetOptions, MAXIMUM_DEVNET_SIZE, RoleOptions};
use superblock_store::StoreView;
use superblock_testkit::{
    adversary::{AdversaryOptions, DEFAULT_FORK_DEPTH, Fault, Strategy},
    generator::HistoryOptions,
    interrupt::Interrupt,
};

use crate::output::{ExitStatus, Output};

const DEFAULT_BLOCK_COUNT: u64 = 200_000;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Run a network of node processes on free loopback ports until SIGINT or SIGTERM.
///
/// When every node is ready, DIRECTORY/network.toml and then DIRECTORY/devnet.json appear. A node
/// that exits is not restarted. There are at most 2,000 nodes, or 100 with monitors or entries. Above 100, each relays only the claims of its seeds.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock devnet --directory net --blocks 200000 --nodes 24 --monitors 3 --hostile 7 --strategy superblock-fork &\n  \
    superblock sync --network net/network.toml")]
pub struct Arguments {
    /// Holds the history, keys, data directories and logs. An earlier run's are reused.
    #[arg(long)]
    directory: PathBuf,
    /// The length of a new history [default: 200000].
    #[arg(long = "blocks", value_name = "N")]
    block_count: Option<u64>,
    /// Start from this output of `superblock generate` instead of a new history.
    #[arg(long, value_name = "DIRECTORY", conflicts_with = "block_count")]
    history_directory: Option<PathBuf>,
    /// The number of peers, hostile ones included.
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 20)]
    #[arg(value_parser = RangedU64ValueParser::<usize>::new().range(1..=MAXIMUM_DEVNET_SIZE as u64))]
    node_count: usize,
    /// The number of hostile nodes.
    #[arg(long = "hostile", value_name = "COUNT", default_value_t = 0)]
    hostile_count: usize,
    /// The number of monitors, beyond --nodes. At most 7.
    #[arg(long = "monitors", value_name = "COUNT", default_value_t = 0)]
    monitor_count: usize,
    /// The number of entries, beyond --nodes.
    #[arg(long = "entries", value_name = "COUNT", default_value_t = 0)]
    entry_count: usize,
    /// List each entry only by a ws:// address.
    #[arg(long = "websocket", requires = "entry_count")]
    uses_websocket: bool,
    /// What the hostile nodes do.
    #[arg(long, value_name = "NAME", default_value = "superblock-fork")]
    strategy: Strategy,
    /// The number of honest blocks after the hostile nodes' fork point.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_FORK_DEPTH)]
    fork_depth: u64,
    /// How the hostile nodes spoil responses [default: chosen by the seed under impostor, stall,
    /// garbage and mixed; otherwise none].
    #[arg(long, value_name = "NAME")]
    fault: Option<Fault>,
    /// Seeds a new history and the hostile nodes.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the tip constant.
    #[arg(long)]
    no_mine: bool,
    /// The mean time between blocks, over all honest peers.
    #[arg(long, value_name = "DURATION", default_value = "5s", conflicts_with = "no_mine")]
    #[arg(value_parser = superblock_node::duration::parse_duration)]
    mining_interval: Duration,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let Arguments { block_count, node_count, hostile_count, seed, .. } = arguments;
    let honest_count = node_count.checked_sub(hostile_count).with_context(|| {
        format!("--hostile is {hostile_count}, expected at most --nodes, which is {node_count}")
    })?;
    let mut adversaries = AdversaryOptions::list_for_nodes(arguments.strategy, seed, hostile_count);
    for adversary in &mut adversaries {
        adversary.fork_depth = arguments.fork_depth;
        adversary.fault = arguments.fault.or(adversary.fault);
    }
    let options = DevnetOptions {
        executable: std::env::current_exe()?,
        directory: arguments.directory,
        history: HistoryOptions::new(block_count.unwrap_or(DEFAULT_BLOCK_COUNT), seed),
        history_directory: arguments.history_directory,
        honest_count,
        adversaries,
        monitors: RoleOptions::new(arguments.monitor_count),
        entries: RoleOptions::new(arguments.entry_count),
        uses_websocket: arguments.uses_websocket,
        mining_interval: (!arguments.no_mine).then_some(arguments.mining_interval),
    };
    let interrupt = Interrupt::register_signals()?;
    let mut devnet = Devnet::start(&options, &interrupt)?;
    let stored_block_count = StoreView::open(devnet.history_directory())?.tip_height();
    if block_count.is_some_and(|block_count| block_count != stored_block_count) {
        tracing::warn!(
            "--blocks is ignored: the directory already has a history of {stored_block_count} blocks"
        );
    }

    let manifest = devnet.build_manifest();
    let mut text = String::new();
    for node in &manifest.nodes {
        text += &format!("{:<7}  {}  {}\n", node.role, node.peer, node.http);
    }
    let network_path = devnet.get_network_path();
    text +=
        &format!("Ready. Press Ctrl-C to stop. Try:\n  superblock sync --network {}", network_path.display());
    output.print_result(&manifest, text)?;

    while interrupt.check().is_ok() {
        for (index, node) in devnet.nodes.iter_mut().enumerate() {
            if let Some(status) = node.poll_exit()? {
                tracing::warn!(
                    "node {index} ended with {status}; its log is {}",
                    node.get_log_path().display()
                );
            }
        }
        thread::sleep(POLL_INTERVAL);
    }
    Ok(ExitStatus::Success)
}
