//! `superblock reorg`.

use std::path::PathBuf;

use serde_json::json;
use superblock_checker::recording::Recorder;
use superblock_harness::reorg::Reorg;
use superblock_wire::PeerAddress;

use crate::output::{ExitStatus, Output};

/// Mine a branch that replaces a test node's newest blocks, and offer it to that node as a peer.
///
/// Run it on the node's machine. The node relays the branch to its network. Use it only on a test
/// network that you operate.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock reorg --peer KEY@127.0.0.1:7400 --data-directory data --depth 6 --history reorg.jsonl")]
pub struct Arguments {
    /// The node, as key@host:port.
    #[arg(long, value_name = "PEER")]
    peer: PeerAddress,
    /// That node's data directory. It is only read.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The number of blocks to replace, up to 100,000.
    #[arg(long, value_name = "COUNT", default_value_t = 6, value_parser = clap::value_parser!(u64).range(1..=100_000))]
    depth: u64,
    /// Keep the branch's blocks for `superblock check`.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let temporary_directory = tempfile::tempdir()?;
    let history_path = arguments.history.unwrap_or_else(|| temporary_directory.path().join("history.jsonl"));
    let recorder = Recorder::create(&history_path)?;
    let reorg = Reorg { depth: arguments.depth, work_ratio: 1.0, seed: rand::random() };
    let injection = reorg.inject_branch(&arguments.peer, &arguments.data_directory, &recorder);
    let result = tokio::runtime::Runtime::new()?.block_on(injection);
    recorder.flush()?;
    let tip = result?;
    let summary = format!("The node saved the branch. Tip: {}, height {}", tip.hash, tip.height);
    output.print_result(&json!({ "tip": tip }), summary)?;
    Ok(ExitStatus::Success)
}
