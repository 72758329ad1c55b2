//! `superblock verify-store`.

use std::{path::PathBuf, time::Instant};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use superblock_chain::ChainView;
use superblock_store::{Defect, StoreView, Verification};
use superblock_wire::NetworkFile;

use crate::output::{ExitStatus, Output};

/// Revalidate every checksum, block and index entry of a data directory.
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
    let Verification { defects, verified_block_count } = view.verify_chain(|count| progress_bar.inc(count));
    progress_bar.finish_and_clear();

    let elapsed_seconds = start.elapsed().as_secs_f64();
    let tip = defects.is_empty().then(|| view.read_tip()).transpose()?.map(|record| record.to_reference());
    let summary = format!(
        "Verified {} of {} blocks in {elapsed_seconds:.2} s.",
        HumanCount(verified_block_count),
        HumanCount(block_count)
    );
    let details = match tip {
        Some(tip) => format!("No defects. Tip: {}, height {}, work {}", tip.hash, tip.height, tip.work),
        None => defects.iter().map(format_defect).collect(),
    };
    let report = json!({
        "status": if defects.is_empty() { "valid" } else { "corrupt" },
        "tip": tip,
        "genesis_hash": view.consensus().genesis().hash,
        "block_count": block_count,
        "verified_block_count": verified_block_count,
        "segment_count": view.segment_count(),
        "defects": defects,
        "elapsed_ms": elapsed_seconds * 1e3,
    });
    output.print_result(&report, format!("{summary}\n{details}"))?;
    Ok(if defects.is_empty() { ExitStatus::Success } else { ExitStatus::Failure })
}

fn format_defect(Defect { file_name, first_height, last_height, cause }: &Defect) -> String {
    format!("Defect in {file_name}, heights {first_height} to {last_height}: {cause}\n")
}
