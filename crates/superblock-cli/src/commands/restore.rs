//! `superblock restore`.

mod installation;
mod selection;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use serde_json::json;
use superblock_chain::ChainView;
use superblock_net::{FileAccess, MAXIMUM_TEXT_BYTES, create_atomically, read_opened_file};
use superblock_node::{RESTORE_MARKER_NAME, format_list_copies, prepare_pool_for_downgrade};
use superblock_store::{
    DirectoryLock, LOCK_FILE_NAME, LOG_FILE_NAME, LOG_LENGTH_FILE_NAME, SegmentReader, StoreError, StoreView,
    run_on_all_cores,
};
use superblock_wire::PublicKey;

use self::{
    installation::Staging,
    selection::{SavedList, check_network, find_newest_list, select_list, select_node_files},
};
use super::{
    node::identity::{DEFAULT_KEY_FILE_NAME, KEY_PATH_FILE_NAME, KeyFile, read_key_path},
    verify_store::{node_files::NodeFiles, verify_directory},
};
use crate::{
    backup_format::{Manifest, PRIVATE_MODE, check_digest, list_node_files, open_sources},
    file_copies::{
        FileDigest, SourceFile, describe_failure, digest_file, has_entry, read_regular_file, write_copy,
    },
    output::{ExitStatus, Output},
    owned_directory::OwnedDirectory,
};

/// Replace the chain and the key of a stopped node with those of a backup.
///
/// It changes nothing until the whole backup is verified and copied, and can be repeated after an interruption. The
/// replaced files remain in an old.N subdirectory. The queued transactions and a newer signed list stay in use.
/// Root uses each directory with the permissions of its owner.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  superblock restore --backup-directory backup --data-directory /var/lib/superblock"
)]
pub struct Arguments {
    /// The output of `superblock backup`, or a backup of an earlier release.
    #[arg(long, value_name = "DIRECTORY")]
    backup_directory: PathBuf,
    /// The node's data directory. If it is missing, its parent's owner creates it. Its owner gets the files.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The node's key_file setting. The key is written there too, unless the file exists and has it.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

/// A backup that is valid if its files match `digests`. They are open, because the data directory's owner cannot open them.
struct Backup {
    /// The expected digests: a manifest's, or else that of the log before the chain was read, because a node may be running.
    digests: BTreeMap<String, FileDigest>,
    view: Arc<StoreView>,
    key_file: Option<KeyFile>,
    list: Option<SavedList>,
    /// Whether the backup records the length of its log.
    is_end_verified: bool,
    segment_names: Vec<String>,
    /// The relative paths beside the chain's.
    node_file_names: Vec<String>,
    /// The log, the segments and the node's files.
    files: BTreeMap<String, SourceFile>,
}

impl Backup {
    /// Verifies every file but the segments that a manifest lists, whose digests are computed while they are copied.
    fn open(directory: &Path) -> anyhow::Result<Self> {
        let Some(manifest) = Manifest::read(directory)? else {
            return Self::open_without_manifest(directory);
        };
        let is_segment = |name: &&String| name.ends_with(".segment") && !name.contains('/');
        let mut node_file_names =
            Vec::from_iter(manifest.files.keys().filter(|name| !is_segment(name)).cloned());
        for (name, file) in open_sources(directory, node_file_names.clone())? {
            manifest.check_file(&name, file.compute_digest()?)?;
        }
        node_file_names.retain(|name| name != LOG_FILE_NAME);
        let key = NodeFiles::verify_directory(directory, None, &manifest.genesis_hash).verified_key;
        let backup = Self::open_files(directory, StoreView::open(directory)?, node_file_names, key)?;
        for name in backup.files.keys() {
            ensure!(manifest.files.contains_key(name), "the manifest does not list {name}");
        }
        Ok(Self { digests: manifest.files, is_end_verified: true, ..backup })
    }

    fn open_without_manifest(directory: &Path) -> anyhow::Result<Self> {
        // The commands of release 0.4.0 always copy the key, also from outside the data directory.
        let key_path =
            has_entry(&directory.join(LOG_LENGTH_FILE_NAME))?.then(|| directory.join(DEFAULT_KEY_FILE_NAME));
        let log_digest = digest_file(&directory.join(LOG_FILE_NAME));
        let view = StoreView::open(directory)?;
        let digests = BTreeMap::from([(LOG_FILE_NAME.to_owned(), log_digest?)]);
        let findings =
            verify_directory(directory, &view, key_path.as_deref().map(|path| (path, KeyFile::load(path))))?;
        ensure!(findings.is_valid(), "{}", findings.format_defects().trim_end());
        let (key, mut node_file_names) = (findings.node_files.verified_key, list_node_files(directory)?);
        node_file_names.extend(key.map(|_| DEFAULT_KEY_FILE_NAME.to_owned()));
        let backup = Self::open_files(directory, view, node_file_names, key)?;
        Ok(Self { digests, is_end_verified: findings.is_end_verified, ..backup })
    }

    /// Returns a backup without digests. `key` is set if its key file is the node's.
    fn open_files(
        directory: &Path,
        view: Arc<StoreView>,
        node_file_names: Vec<String>,
        key: Option<PublicKey>,
    ) -> anyhow::Result<Self> {
        let segment_names =
            Vec::from_iter(view.create_segment_readers().iter().map(SegmentReader::format_file_name));
        let names = [&segment_names[..], &node_file_names, &[LOG_FILE_NAME.to_owned()]].concat();
        let files = open_sources(directory, names)?;
        let list = find_newest_list(directory, view.consensus(), |name| files.contains_key(name))?;
        let read_key = |file: &SourceFile| {
            KeyFile::parse(
                &file.path,
                read_opened_file(Ok(file.start_reading()?), &file.path, MAXIMUM_TEXT_BYTES)?,
            )
        };
        let key_file = key.and(files.get(DEFAULT_KEY_FILE_NAME)).map(read_key).transpose()?;
        let (digests, is_end_verified) = (BTreeMap::new(), false);
        Ok(Self { digests, view, key_file, list, is_end_verified, segment_names, node_file_names, files })
    }

    /// Copies the file `name` to `staging_path`, and returns true, unless `data_directory` has it already.
    fn stage_file(&self, name: &str, data_directory: &Path, staging_path: &Path) -> anyhow::Result<bool> {
        let file = &self.files[name];
        let check_copy =
            |digest| self.digests.get(name).map_or(Ok(()), |expected| check_digest(name, digest, *expected));
        if let Ok(current_digest) = digest_file(&data_directory.join(name))
            && current_digest == file.compute_digest()?
        {
            return check_copy(current_digest).map(|()| false);
        }
        check_copy(file.copy_to(staging_path, name)?).map(|()| true)
    }

    /// Writes the files that `data_directory` needs to `staging_path`, and returns their names, the log's last.
    fn stage_files(&self, data_directory: &Path, staging_path: &Path) -> anyhow::Result<Vec<String>> {
        let mut staged_names = Vec::new();
        let marker_path = data_directory.join(RESTORE_MARKER_NAME);
        if !has_entry(&marker_path)? {
            write_copy(&[][..], &marker_path, staging_path, RESTORE_MARKER_NAME, PRIVATE_MODE)?;
            staged_names.push(RESTORE_MARKER_NAME.to_owned());
        }
        if let Some(SavedList { list, mode }) = select_list(self, data_directory)? {
            for (name, bytes) in format_list_copies(&list) {
                let path = data_directory.join(name);
                if !read_regular_file(&path, bytes.len()).is_ok_and(|current| current == bytes) {
                    write_copy(&bytes[..], &path, staging_path, name, mode)?;
                    staged_names.push(name.to_owned());
                }
            }
        }
        let node_file_names = select_node_files(self, data_directory)?;
        let names = [&self.segment_names[..], &node_file_names, &[LOG_FILE_NAME.to_owned()]].concat();
        let stage_file = |name: String| {
            let result = self.stage_file(&name, data_directory, staging_path);
            result.map(|is_staged| is_staged.then_some(name)).transpose()
        };
        let result: anyhow::Result<Vec<_>> =
            run_on_all_cores(|| names.into_par_iter().with_max_len(1).filter_map(stage_file).collect());
        staged_names.extend(result?);
        Ok(staged_names)
    }
}

/// Returns the key to write to `path`, the value of --key-file, or `None` if that file has it.
fn load_missing_key(path: &Path, backup: &Backup) -> anyhow::Result<Option<Vec<u8>>> {
    let key_file = backup
        .key_file
        .as_ref()
        .context("--key-file is given, but the backup does not hold the node's key")?;
    if !has_entry(path)? {
        return Ok(Some(key_file.bytes.clone()));
    }
    ensure!(
        has_key(path, key_file),
        "--key-file {} does not have the backup's key {}, and a key file is never replaced: move it away, or omit \
         the flag to keep it",
        path.display(),
        key_file.keys.key
    );
    Ok(None)
}

fn has_key(path: &Path, expected: &KeyFile) -> bool {
    KeyFile::load(path).is_ok_and(|file| file.keys.find_difference(expected.keys).is_none())
}

/// Says where the restored node finds its key. `directory` leads to --data-directory.
fn describe_key(arguments: &Arguments, directory: &Path, key_file: Option<&KeyFile>) -> String {
    let Some(key_file) = key_file else { return "The backup does not hold a node's key.".to_owned() };
    let key = key_file.keys.key;
    let default_path = arguments.data_directory.join(DEFAULT_KEY_FILE_NAME);
    let path = match (&arguments.key_file, read_key_path(&directory.join(KEY_PATH_FILE_NAME))) {
        (Some(path), _) => path.clone(),
        (None, Ok(path)) if !has_key(&directory.join(&path), key_file) => {
            return format!(
                "The key {key} is in {}, but not in {path}, which the node used. For that key_file, repeat this with --key-file {path}",
                default_path.display()
            );
        }
        (None, Ok(path)) => arguments.data_directory.join(path),
        (None, Err(_)) => default_path,
    };
    format!("The node's key {key} is in {}.", path.display())
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (start, Arguments { backup_directory, data_directory, key_file }) = (Instant::now(), &arguments);
    let describe_backup = || format!("cannot restore {}", backup_directory.display());
    let source = OwnedDirectory::open_backup(backup_directory)?;
    let backup = source.run_as_owner(Backup::open).with_context(describe_backup)?;
    ensure!(
        data_directory.canonicalize().ok() != Some(backup_directory.canonicalize()?),
        "--backup-directory and --data-directory are both {}",
        data_directory.display()
    );
    let directory = OwnedDirectory::open_for_writing(data_directory)?;
    source.check_destination(&directory)?;
    let missing_key = match key_file {
        Some(path) => directory.run_for_path(path, || load_missing_key(path, &backup))?,
        None => None,
    };
    // Root may have copied a history into the directory.
    directory.give_empty_file(LOCK_FILE_NAME);
    let lock = directory.run_as_owner(|path| match DirectoryLock::acquire(path) {
        Err(error @ StoreError::InUse { .. }) => bail!("{error}: stop the node before a restore"),
        result => Ok(result?),
    })?;
    let staging = Staging::create(&directory)?;
    let staged_names = directory.run_as_owner(|path| {
        check_network(path, backup.view.consensus())?;
        backup.stage_files(path, &staging.path).with_context(describe_backup)
    })?;
    if let Some((path, bytes)) = key_file.as_ref().zip(missing_key) {
        directory.run_for_path(path, || {
            create_atomically(path, &bytes, FileAccess::Private, |file| directory.give_file(file))
                .with_context(describe_failure("write", path))
        })?;
    }
    let (old_name, has_old_key, key_text) = directory.run_as_owner(|path| {
        let old_name = staging.install_files(path, &staged_names, &backup.segment_names, &lock)?;
        if let Err(error) =
            prepare_pool_for_downgrade(lock.to_directory(), backup.view.consensus().genesis().hash)
        {
            tracing::warn!(%error, "release 0.4.0 cannot read the queued transactions");
        }
        let has_old_key = old_name.iter().any(|name| path.join(name).join(DEFAULT_KEY_FILE_NAME).exists());
        Ok((old_name, has_old_key, describe_key(&arguments, path, backup.key_file.as_ref())))
    })?;
    let old_directory = old_name.map(|name| data_directory.join(name));

    let tip = backup.view.get_tip();
    let mut text =
        format!("Restored {}. Tip: {}, height {}\n", data_directory.display(), tip.hash, tip.height);
    text += &key_text;
    if !backup.is_end_verified {
        text +=
            "\nThe backup has no manifest, so restore cannot know whether the end of its chain is complete.";
    }
    if let Some(path) = &old_directory {
        let advice = match has_old_key {
            true => {
                "It has the directory's previous key, which is another one: keep that file if wallets know it"
            }
            false => "Delete it once the node is ready",
        };
        text += &format!("\nThe replaced files are in {}. {advice}.", path.display());
    }
    let report = json!({
        "path": data_directory.to_string_lossy(),
        "tip": tip,
        "genesis_hash": backup.view.consensus().genesis().hash,
        "key": backup.key_file.as_ref().map(|file| file.keys.key),
        "is_end_verified": backup.is_end_verified,
        "old_directory": old_directory.as_deref().map(Path::to_string_lossy),
        "elapsed_ms": start.elapsed().as_secs_f64() * 1e3,
    });
    output.print_result(&report, text)?;
    Ok(ExitStatus::Success)
}
