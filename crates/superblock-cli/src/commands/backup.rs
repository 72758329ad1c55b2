//! `superblock backup`.

use std::{
    collections::BTreeMap,
    fs::{DirBuilder, File, TryLockError},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use indicatif::HumanBytes;
use rayon::prelude::*;
use serde_json::json;
use superblock_chain::ChainView;
use superblock_node::{KEPT_CHAIN_PREFIX, verify_kept_chains};
use superblock_store::{
    INCOMPLETE_BACKUP_FILE_NAME, LOG_FILE_NAME, SegmentReader, StoreView, run_on_all_cores,
};
use superblock_wire::PublicKey;

use super::{
    node::identity::{DEFAULT_KEY_FILE_NAME, find_key_file},
    verify_store::node_files::NodeFiles,
};
use crate::{
    backup_format::{Manifest, list_node_files},
    file_copies::{
        FileDigest, copy_file, describe_failure, digest_file, flush_directories, list_directory, open_file,
        remove_path, write_copy,
    },
    output::{ExitStatus, Output},
};

/// The only entry of an empty mount point.
const MOUNT_POINT_ENTRY: &str = "lost+found";

/// Copy a node's chain, key and signed list, with a manifest. The node may be running.
///
/// It only reads the data directory, and fails if a block or the key is damaged.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  \
    superblock backup --data-directory /var/lib/superblock --output-directory \"backup-$(date +%F)\"")]
pub struct Arguments {
    /// The data directory of a node.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// Where the backup is written. It must be missing, empty, or the remains of an interrupted backup.
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// The node's key [default: the file that the node last used].
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

/// A locked directory that holds [`INCOMPLETE_BACKUP_FILE_NAME`] until [`Self::finish`].
struct IncompleteBackup<'a> {
    path: &'a Path,
    _lock: File,
}

impl<'a> IncompleteBackup<'a> {
    fn begin(path: &'a Path) -> anyhow::Result<Self> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path)
            .with_context(describe_failure("create", path))?;
        let lock = open_file(path)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another backup is writing to {}", path.display()),
            result => result.with_context(describe_failure("lock", path))?,
        }
        let (backup, names) = (Self { path, _lock: lock }, list_directory(path)?);
        if names.iter().any(|name| name == INCOMPLETE_BACKUP_FILE_NAME) {
            backup.remove_copies()?;
        } else {
            ensure!(
                names.iter().all(|name| name == MOUNT_POINT_ENTRY),
                "--output-directory {} is not empty, and a backup replaces nothing: give a new directory",
                path.display()
            );
            write_copy(&[][..], path, path, INCOMPLETE_BACKUP_FILE_NAME)?;
            flush_directories(path, [])?;
        }
        Ok(backup)
    }

    /// Removes only the kinds of file that a backup has.
    fn remove_copies(&self) -> anyhow::Result<()> {
        let is_copy = |name: &&String| {
            name.ends_with(".segment")
                || ["chain.", "node.", "manifest.", "peer-list.", KEPT_CHAIN_PREFIX]
                    .iter()
                    .any(|prefix| name.starts_with(prefix))
        };
        list_directory(self.path)?
            .iter()
            .filter(is_copy)
            .try_for_each(|name| remove_path(&self.path.join(name)))
    }

    /// Keeps the files that are in the directory now.
    fn finish(self) -> anyhow::Result<()> {
        flush_directories(self.path, [])?;
        remove_path(&self.path.join(INCOMPLETE_BACKUP_FILE_NAME))?;
        flush_directories(self.path, [])
    }
}

fn copy_segment(mut reader: SegmentReader, arguments: &Arguments) -> anyhow::Result<(String, FileDigest)> {
    let name = reader.format_file_name();
    let source_path = arguments.data_directory.join(&name);
    let digest = write_copy(&mut reader, &source_path, &arguments.output_directory, &name)?;
    reader.verify_copy(&arguments.output_directory).with_context(|| {
        format!(
            "{} is missing or damaged; repeat the backup once the node has repaired it",
            source_path.display()
        )
    })?;
    Ok((name, digest))
}

/// Returns the manifest and the node's key. Each check reads the copy, which no node changes.
fn write_backup(arguments: &Arguments, view: &StoreView) -> anyhow::Result<(Manifest, Option<PublicKey>)> {
    let Arguments { data_directory, output_directory, key_file } = arguments;
    let mut sources = Vec::from_iter(
        list_node_files(data_directory)?.into_iter().map(|name| (data_directory.join(&name), name)),
    );
    let key_path = find_key_file(data_directory, key_file.as_deref())?;
    sources.extend(key_path.map(|path| (path, DEFAULT_KEY_FILE_NAME.to_owned())));
    let copy_source =
        |(path, name): (PathBuf, String)| anyhow::Ok((copy_file(&path, output_directory, &name)?, name));
    let mut files = BTreeMap::new();
    for (digest, name) in sources.into_par_iter().map(copy_source).collect::<Result<Vec<_>, _>>()? {
        files.insert(name, digest);
    }
    let genesis_hash = view.consensus().genesis().hash;
    let node_files = NodeFiles::verify_directory(output_directory, None, &genesis_hash);
    if let Some(defect) = node_files.defects.first() {
        bail!("{} has a defect: {}", data_directory.join(&defect.file_name).display(), defect.cause);
    }
    if let Some((name, error)) = verify_kept_chains(output_directory, view).first() {
        bail!("{} has a defect: {error}", data_directory.join(name).display());
    }

    let readers = view.create_segment_readers().into_par_iter().with_max_len(1);
    files.extend(readers.map(|reader| copy_segment(reader, arguments)).collect::<Result<Vec<_>, _>>()?);
    view.write_log(output_directory)?;
    files.insert(LOG_FILE_NAME.to_owned(), digest_file(&output_directory.join(LOG_FILE_NAME))?);
    flush_directories(output_directory, files.keys())?;
    let manifest = Manifest::new(genesis_hash, view.get_tip(), files);
    manifest.write(output_directory)?;
    Ok((manifest, node_files.verified_key))
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (start, path) = (Instant::now(), &arguments.output_directory);
    let view = StoreView::open(&arguments.data_directory)?;
    let backup = IncompleteBackup::begin(path)?;
    let (Manifest { genesis_hash, tip, files, .. }, key) =
        match run_on_all_cores(|| write_backup(&arguments, &view)) {
            Ok(result) => backup.finish().map(|()| result)?,
            Err(error) => {
                // After a failure here the directory stays marked as incomplete.
                backup.remove_copies().and_then(|()| backup.finish()).ok();
                return Err(error);
            }
        };
    let byte_count: u64 = files.values().map(|digest| digest.byte_count).sum();
    output.print_result(
        &json!({
            "path": path,
            "tip": tip,
            "genesis_hash": genesis_hash,
            "key": key,
            "file_count": files.len(),
            "byte_count": byte_count,
            "elapsed_ms": start.elapsed().as_secs_f64() * 1e3,
        }),
        format_args!(
            "Wrote {} to {}. Tip: {}, height {}\n{}",
            HumanBytes(byte_count),
            path.display(),
            tip.hash,
            tip.height,
            key.map_or("No node has used the directory, so it has no key.".to_owned(), |key| {
                format!("The backup holds the private key of the node {key}.")
            })
        ),
    )?;
    Ok(ExitStatus::Success)
}
