//! `superblock verify-store`.

mod node_files;

use std::{path::PathBuf, time::Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use superblock_chain::ChainView;
use superblock_net::StoredFile;
use superblock_node::verify_kept_chains;
use superblock_store::{Defect, StoreView, Verification};
use superblock_wire::NetworkFile;

use self::node_files::{FileDefect, NodeFiles};
use crate::output::{ExitStatus, Output};

/// Revalidate every checksum, block and index entry of a data directory, and its node's key and peer list.
///
/// It changes nothing, and a node may be running in the directory. The exit status is 1 if a file
/// has a defect. All cores are used; RAYON_NUM_THREADS sets another thread count.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  superblock verify-store --data-directory data --network network.toml")]
pub struct Arguments {
    /// The data directory of a node, or the output directory of `generate`.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Also check that the directory belongs to this network file.
    #[arg(long, value_name = "FILE")]
    network: Option<PathBuf>,
    /// Check that this file has the node's key [default: node.key in the directory, unless the node sets key_file].
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let start = Instant::now();
    let view = match &arguments.network {
        Some(path) => {
            StoreView::open_for_network(&arguments.data_directory, &NetworkFile::load(path)?.consensus)?
        }
        None => StoreView::open(&arguments.data_directory)?,
    };
    let block_count = view.tip_height() + 1;
    let style =
        ProgressStyle::with_template("verifying {wide_bar} {human_pos}/{human_len} blocks, {eta} left")?;
    let progress_bar = ProgressBar::new(block_count).with_style(style);
    let Verification { mut defects, verified_block_count } =
        view.verify_chain(|count| progress_bar.inc(count));
    progress_bar.finish_and_clear();
    defects.extend(view.verify_log(&arguments.data_directory)?);
    let genesis_hash = view.consensus().genesis().hash;
    let mut node_files =
        NodeFiles::verify_directory(&arguments.data_directory, arguments.key_file.as_deref(), &genesis_hash);
    for (file_name, error) in verify_kept_chains(&arguments.data_directory, &view) {
        node_files.defects.push(FileDefect { file_name, cause: error.to_string() });
    }
    let is_valid = defects.is_empty() && node_files.defects.is_empty();

    let elapsed_seconds = start.elapsed().as_secs_f64();
    let tip = defects.is_empty().then(|| view.read_tip()).transpose()?.map(|record| record.to_reference());
    let summary = format!(
        "Verified {} of {} blocks in {elapsed_seconds:.2} s.",
        HumanCount(verified_block_count),
        HumanCount(block_count)
    );
    let format_file_defect =
        |FileDefect { file_name, cause }: &_| format!("Defect in {file_name}: {cause}\n");
    let details = match tip.filter(|_| is_valid) {
        Some(tip) => format!("No defects. Tip: {}, height {}, work {}", tip.hash, tip.height, tip.work),
        None => defects
            .iter()
            .map(format_defect)
            .chain(node_files.defects.iter().map(format_file_defect))
            .collect(),
    };
    let all_defects = defects
        .iter()
        .map(|defect| json!(defect))
        .chain(node_files.defects.iter().map(|defect| json!(defect)));
    let report = json!({
        "status": if is_valid { "valid" } else { "corrupt" },
        "tip": tip,
        "genesis_hash": genesis_hash,
        "key": node_files.verified_key,
        "block_count": block_count,
        "verified_block_count": verified_block_count,
        "segment_count": view.segment_count(),
        "defects": Vec::from_iter(all_defects),
        "elapsed_ms": elapsed_seconds * 1e3,
    });
    output.print_result(&report, format!("{summary}\n{}\n{details}", node_files.describe_key()))?;
    Ok(if is_valid { ExitStatus::Success } else { ExitStatus::Failure })
}

fn format_defect(Defect { file_name, first_height, last_height, cause }: &Defect) -> String {
    format!("Defect in {file_name}, heights {first_height} to {last_height}: {cause}\n")
}
