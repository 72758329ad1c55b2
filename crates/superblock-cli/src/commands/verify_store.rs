//! `superblock verify-store`.

pub(super) mod node_files;

use std::{
    path::{Path, PathBuf},
    time::Instant,
};

use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use rayon::prelude::*;
use serde_json::json;
use superblock_chain::ChainView;
use superblock_net::StoredFile;
use superblock_node::verify_kept_chains;
use superblock_store::{
    Defect, LOG_LENGTH_FILE_NAME, MANIFEST_FILE_NAME, StoreView, Verification, run_on_all_cores,
};
use superblock_wire::NetworkFile;

use self::node_files::{FileDefect, GivenKey, NodeFiles};
use super::node::identity::KeyFile;
use crate::{
    backup_format::Manifest,
    file_copies::digest_file,
    output::{ExitStatus, Output},
    owned_directory::OwnedDirectory,
};

/// Revalidate every checksum, block and index entry of a data directory or a backup, and its key and peer list.
///
/// It changes nothing, and a node may be running in the directory. The exit status is 1 if a file
/// has a defect. Only the manifest of `superblock backup` shows that a copy's newest blocks are not cut off.
/// All cores are used; RAYON_NUM_THREADS sets another thread count.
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

/// The result of [`verify_directory`].
pub(super) struct Findings {
    verification: Verification,
    pub node_files: NodeFiles,
    /// Whether the log matches a record of its length. Without one, a log that is cut between two commits is valid.
    pub is_end_verified: bool,
}

impl Findings {
    pub fn is_valid(&self) -> bool {
        self.verification.defects.is_empty() && self.node_files.defects.is_empty()
    }

    pub fn format_defects(&self) -> String {
        let format_file_defect =
            |FileDefect { file_name, cause }: &_| format!("Defect in {file_name}: {cause}\n");
        let chain_lines = self.verification.defects.iter().map(format_defect);
        chain_lines.chain(self.node_files.defects.iter().map(format_file_defect)).collect()
    }
}

/// Returns the files that differ from the manifest, or `None` if `directory` has no manifest.
pub(super) fn verify_manifest(directory: &Path) -> Option<Vec<FileDefect>> {
    let create_defect =
        |name: &str, error| FileDefect { file_name: name.to_owned(), cause: format!("{error:#}") };
    Some(match Manifest::read(directory).transpose()? {
        Err(error) => vec![create_defect(MANIFEST_FILE_NAME, error)],
        Ok(manifest) => {
            let find_defect = |(name, _): (&String, _)| {
                let result =
                    digest_file(&directory.join(name)).and_then(|digest| manifest.check_file(name, digest));
                result.err().map(|error| create_defect(name, error))
            };
            run_on_all_cores(|| manifest.files.par_iter().filter_map(find_defect).collect())
        }
    })
}

/// Verifies `directory`, whose chain is `view`. `key_file` replaces its key.
pub(super) fn verify_directory(
    directory: &Path,
    view: &StoreView,
    key_file: Option<GivenKey>,
) -> anyhow::Result<Findings> {
    let style =
        ProgressStyle::with_template("verifying {wide_bar} {human_pos}/{human_len} blocks, {eta} left")?;
    let progress_bar = ProgressBar::new(view.tip_height() + 1).with_style(style);
    let mut verification = view.verify_chain(|count| progress_bar.inc(count));
    progress_bar.finish_and_clear();
    verification.defects.extend(view.verify_log(directory)?);
    let mut node_files = NodeFiles::verify_directory(directory, key_file, &view.consensus().genesis().hash);
    for (file_name, error) in verify_kept_chains(directory, view) {
        node_files.defects.push(FileDefect { file_name, cause: error.to_string() });
    }
    let manifest_defects = verify_manifest(directory);
    let has_record = manifest_defects.is_some() || directory.join(LOG_LENGTH_FILE_NAME).exists();
    node_files.defects.extend(manifest_defects.into_iter().flatten());
    let findings = Findings { verification, node_files, is_end_verified: false };
    Ok(Findings { is_end_verified: has_record && findings.is_valid(), ..findings })
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let start = Instant::now();
    let network = arguments.network.as_deref().map(NetworkFile::load).transpose()?;
    let directory = OwnedDirectory::open_backup(&arguments.data_directory)?;
    let key_file = arguments.key_file.as_deref().map(|path| (path, KeyFile::load_argument(path, &directory)));
    let (findings, view) = directory.run_as_owner(|path| {
        let view = match &network {
            Some(network) => StoreView::open_for_network(path, &network.consensus)?,
            None => StoreView::open(path)?,
        };
        Ok((verify_directory(path, &view, key_file)?, view))
    })?;
    let Findings {
        verification: Verification { defects, verified_block_count },
        node_files,
        is_end_verified,
    } = &findings;
    let (block_count, is_valid) = (view.tip_height() + 1, findings.is_valid());

    let elapsed_seconds = start.elapsed().as_secs_f64();
    let tip = defects.is_empty().then(|| view.read_tip()).transpose()?.map(|record| record.to_reference());
    let summary = format!(
        "Verified {} of {} blocks in {elapsed_seconds:.2} s.",
        HumanCount(*verified_block_count),
        HumanCount(block_count)
    );
    let end_line = if *is_end_verified {
        ""
    } else {
        "The directory has no manifest, so verify-store cannot know whether the end of the chain is complete."
    };
    let details = match tip.filter(|_| is_valid) {
        Some(tip) => {
            format!("No defects. Tip: {}, height {}, work {}\n{end_line}", tip.hash, tip.height, tip.work)
        }
        None => findings.format_defects(),
    };
    let all_defects = defects
        .iter()
        .map(|defect| json!(defect))
        .chain(node_files.defects.iter().map(|defect| json!(defect)));
    let report = json!({
        "status": if is_valid { "valid" } else { "corrupt" },
        "tip": tip,
        "is_end_verified": is_end_verified,
        "genesis_hash": view.consensus().genesis().hash,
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
