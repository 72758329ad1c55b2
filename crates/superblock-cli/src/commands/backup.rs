//! `superblock backup`.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File, TryLockError},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use indicatif::HumanBytes;
use rayon::prelude::*;
use serde_json::json;
use superblock_chain::ChainView;
use superblock_net::is_refused_operation;
use superblock_node::{KEPT_CHAIN_PREFIX, verify_kept_chains};
use superblock_store::{
    INCOMPLETE_BACKUP_FILE_NAME, LOG_FILE_NAME, SegmentReader, StoreView, run_on_all_cores,
};
use superblock_wire::PublicKey;

use super::{
    node::identity::{DEFAULT_KEY_FILE_NAME, KeyFile, find_key_file},
    verify_store::{
        node_files::{FileDefect, NodeFiles},
        verify_manifest,
    },
};
use crate::{
    backup_format::{Manifest, PRIVATE_MODE, PUBLIC_MODE, list_node_files, open_sources},
    file_copies::{
        FileDigest, SourceFile, describe_failure, digest_file, flush_directories, list_directory,
        open_directory, remove_path, write_copy,
    },
    output::{ExitStatus, Output},
    owned_directory::OwnedDirectory,
};

/// The only entry of an empty mount point.
const MOUNT_POINT_ENTRY: &str = "lost+found";

/// Copy a node's chain, key and signed list, with a manifest. The node may be running.
///
/// It only reads the data directory, and fails if a block or the key is damaged. Root reads that directory with the
/// permissions of its owner.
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
        let lock = open_directory(path)?;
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
            write_copy(&[][..], path, path, INCOMPLETE_BACKUP_FILE_NAME, PUBLIC_MODE)?;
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

/// Everything that a backup needs from the data directory, so that no path in it is used with root's permissions.
struct Sources {
    view: Arc<StoreView>,
    /// The permission bits that the log and all segments have.
    chain_mode: u32,
    node_files: BTreeMap<String, SourceFile>,
    key_file: Option<KeyFile>,
}

fn check_defects(defects: &[FileDefect], data_directory: &Path) -> anyhow::Result<()> {
    let Some(defect) = defects.first() else { return Ok(()) };
    bail!("{} has a defect: {}", data_directory.join(&defect.file_name).display(), defect.cause)
}

impl Sources {
    fn open(directory: &Path, key_file: Option<anyhow::Result<KeyFile>>) -> anyhow::Result<Self> {
        let view = StoreView::open_intact(directory)?;
        // The source can be a backup, whose manifest alone shows a log that is cut between two commits.
        check_defects(&verify_manifest(directory).unwrap_or_default(), directory)?;
        let segment_names = view.create_segment_readers().into_iter().map(|reader| reader.format_file_name());
        let chain_mode = segment_names
            .chain([LOG_FILE_NAME.to_owned()])
            .flat_map(|name| directory.join(name).metadata())
            .fold(PUBLIC_MODE, |mode, metadata| mode & metadata.mode());
        let node_files = open_sources(directory, list_node_files(directory)?)?;
        Ok(Self { view, chain_mode, node_files, key_file: find_key_file(directory, key_file)? })
    }
}

fn copy_segment(
    mut reader: SegmentReader,
    mode: u32,
    arguments: &Arguments,
) -> anyhow::Result<(String, FileDigest)> {
    let name = reader.format_file_name();
    let source_path = arguments.data_directory.join(&name);
    let digest = write_copy(&mut reader, &source_path, &arguments.output_directory, &name, mode)?;
    reader.verify_copy(&arguments.output_directory).with_context(|| {
        format!(
            "{} is missing or damaged; repeat the backup once the node has repaired it",
            source_path.display()
        )
    })?;
    Ok((name, digest))
}

/// Removes the permission bits of `path` that `mode` lacks, if its file system has any.
fn restrict_mode(path: &Path, mode: u32) -> anyhow::Result<()> {
    let permissions = path.metadata().map(|metadata| PermissionsExt::from_mode(metadata.mode() & mode));
    match permissions.and_then(|permissions| fs::set_permissions(path, permissions)) {
        Err(error) if is_refused_operation(&error) => Ok(()),
        result => result.with_context(describe_failure("set the mode of", path)),
    }
}

/// Returns the manifest and the node's key. Each check reads the copy, which no node changes.
fn write_files(arguments: &Arguments, sources: &Sources) -> anyhow::Result<(Manifest, Option<PublicKey>)> {
    let Arguments { data_directory, output_directory, .. } = arguments;
    let Sources { view, chain_mode, node_files, key_file } = sources;
    let copy_source = |(name, file): (&String, &SourceFile)| {
        file.copy_to(output_directory, name).map(|digest| (name.clone(), digest))
    };
    let mut files = node_files.par_iter().map(copy_source).collect::<Result<BTreeMap<_, _>, _>>()?;
    if let Some(KeyFile { path, bytes, .. }) = key_file {
        let digest = write_copy(&bytes[..], path, output_directory, DEFAULT_KEY_FILE_NAME, PRIVATE_MODE)?;
        files.insert(DEFAULT_KEY_FILE_NAME.to_owned(), digest);
    }
    let genesis_hash = view.consensus().genesis().hash;
    let node_files = NodeFiles::verify_directory(output_directory, None, &genesis_hash);
    check_defects(&node_files.defects, data_directory)?;
    if let Some((name, error)) = verify_kept_chains(output_directory, view).first() {
        bail!("{} has a defect: {error}", data_directory.join(name).display());
    }

    let readers = view.create_segment_readers().into_par_iter().with_max_len(1);
    let copies = readers.map(|reader| copy_segment(reader, *chain_mode, arguments));
    files.extend(copies.collect::<Result<Vec<_>, _>>()?);
    view.write_log(output_directory)?;
    let log_path = output_directory.join(LOG_FILE_NAME);
    restrict_mode(&log_path, *chain_mode)?;
    files.insert(LOG_FILE_NAME.to_owned(), digest_file(&log_path)?);
    flush_directories(output_directory, files.keys())?;
    let manifest = Manifest::new(genesis_hash, view.get_tip(), files);
    manifest.write(output_directory)?;
    Ok((manifest, node_files.verified_key))
}

/// Like [`write_files`], but leaves a complete backup or none.
fn write_backup(arguments: &Arguments, sources: &Sources) -> anyhow::Result<(Manifest, Option<PublicKey>)> {
    let backup = IncompleteBackup::begin(&arguments.output_directory)?;
    match run_on_all_cores(|| write_files(arguments, sources)) {
        Ok(result) => backup.finish().map(|()| result),
        Err(error) => {
            // After a failure here the directory stays marked as incomplete.
            backup.remove_copies().and_then(|()| backup.finish()).ok();
            Err(error)
        }
    }
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (start, path) = (Instant::now(), &arguments.output_directory);
    let directory = OwnedDirectory::open(&arguments.data_directory)?;
    let key_file = arguments.key_file.as_deref().map(|path| KeyFile::load_argument(path, &directory));
    let sources = directory.run_as_owner(|path| Sources::open(path, key_file))?;
    let (Manifest { genesis_hash, tip, files, .. }, key) =
        directory.run_for_path(path, || write_backup(&arguments, &sources))?;
    let byte_count: u64 = files.values().map(|digest| digest.byte_count).sum();
    output.print_result(
        &json!({
            "path": path.to_string_lossy(),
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
