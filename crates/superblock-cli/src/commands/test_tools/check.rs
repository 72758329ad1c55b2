//! `superblock check`.

use std::{path::PathBuf, time::Duration};

use anyhow::{bail, ensure};
use superblock_checker::{DiskInspector, Evidence, Report, check_history, recording::Recorder};
use superblock_store::StoreView;
use superblock_wire::PublicKey;

use crate::output::{ExitStatus, Output};

/// Merge recorded histories and node logs, and check them against the promises.
///
/// A node counts as honest if its log is among the files. docs/testing.md shows how to record a
/// run across machines.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock check run.jsonl\n  \
    superblock check node.log --disk data --output disk.jsonl\n  \
    superblock check */load.jsonl */node.log */disk.jsonl --chain history --clock-tolerance 10ms")]
pub struct Arguments {
    /// Histories of `load` or `scenario`, and logs of `superblock node --json`.
    #[arg(required = true, value_name = "HISTORY_FILE")]
    files: Vec<PathBuf>,
    /// Revalidate this node's data directory and compare it with its acknowledgements. The key may be
    /// omitted if the files have one node. Repeatable.
    #[arg(long = "disk", value_name = "[KEY=]DIRECTORY")]
    disks: Vec<String>,
    /// A generated history or data directory with the blocks from before the run. Without it, the
    /// proofs in a history of `load` remain unchecked.
    #[arg(long, value_name = "DIRECTORY")]
    chain: Option<PathBuf>,
    /// Write the findings of --disk and --chain to this new file, for a check on another machine.
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// The largest difference between the clocks of the machines.
    #[arg(long, value_name = "DURATION", default_value = "0s", value_parser = superblock_node::duration::parse_duration)]
    clock_tolerance: Duration,
}

fn parse_disk(text: &str, nodes: &[PublicKey]) -> anyhow::Result<(PublicKey, PathBuf)> {
    let keyed = text.split_once('=').and_then(|(key, directory)| Some((key.parse().ok()?, directory)));
    let (node, directory) = match (keyed, nodes) {
        (Some(keyed), _) => keyed,
        (None, [node]) => (*node, text),
        (None, _) => {
            bail!("--disk {text} needs the form KEY=DIRECTORY, because the files have {} nodes", nodes.len())
        }
    };
    let directory = PathBuf::from(directory);
    ensure!(directory.is_dir(), "--disk {} is not a directory", directory.display());
    Ok((node, directory))
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    if let Some(path) = &arguments.output {
        ensure!(!path.exists(), "--output {} already exists", path.display());
    }
    let mut evidence = Evidence::read_files(&arguments.files)?;
    let (mut records, mut inspector) = (Vec::new(), DiskInspector::default());
    for text in &arguments.disks {
        let (node, directory) = parse_disk(text, &evidence.list_nodes())?;
        records.push(inspector.inspect_disk(node, &directory));
    }
    if let Some(directory) = &arguments.chain {
        records.push(evidence.build_chain_record(&*StoreView::open(directory)?)?);
    }
    if let Some(path) = &arguments.output {
        let recorder = Recorder::create(path)?;
        records.iter().for_each(|record| recorder.write_record(record));
        recorder.flush()?;
    }
    records.into_iter().try_for_each(|record| evidence.add_record(record))?;
    print_report(&check_history(evidence, &arguments.files, arguments.clock_tolerance)?, output)
}

/// Prints `report` and returns the exit status of `load`, `scenario` and `check`.
pub(super) fn print_report(report: &Report, output: Output) -> anyhow::Result<ExitStatus> {
    output.print_result(report, report)?;
    Ok(if report.is_success() { ExitStatus::Success } else { ExitStatus::Failure })
}
