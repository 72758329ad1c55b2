//! `superblock restore`.

mod installation;
mod selection;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Instant,
};

use anyhow::{Context, bail, ensure};
use rayon::prelude::*;
use serde_json::json;
use superblock_chain::ChainView;
use superblock_net::StoredFile;
use superblock_store::{
    DirectoryLock, LOG_FILE_NAME, LOG_LENGTH_FILE_NAME, SegmentReader, StoreError, StoreView,
    run_on_all_cores,
};
use superblock_wire::{KeyPair, PublicKey};

use self::{
    installation::{Staging, give_to_owner},
    selection::{check_network, select_node_files},
};
use super::{
    node::identity::{DEFAULT_KEY_FILE_NAME, KEY_PATH_FILE_NAME, read_key_path},
    verify_store::{node_files::NodeFiles, verify_directory},
};
use crate::{
    backup_format::{Manifest, list_node_files},
    file_copies::{copy_file, digest_file, has_entry},
    output::{ExitStatus, Output},
};

/// Replace the chain and the key of a stopped node with those of a backup.
///
/// It changes nothing until the whole backup is verified and copied, and can be repeated after an interruption. The
/// replaced files remain in an old.N subdirectory. The queued transactions and a newer signed list stay in use.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  superblock restore --backup-directory backup --data-directory /var/lib/superblock"
)]
pub struct Arguments {
    /// The output of `superblock backup`, or a backup of an earlier release.
    #[arg(long, value_name = "DIRECTORY")]
    backup_directory: PathBuf,
    /// The node's data directory. It is created if it is missing, and its owner gets the files.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The node's key_file setting. The key is written there too, unless the file exists and has it.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
}

/// A backup that is valid if its files match `manifest`.
struct Backup<'a> {
    directory: &'a Path,
    manifest: Option<Manifest>,
    view: Arc<StoreView>,
    key: Option<PublicKey>,
    /// Whether the backup records the length of its log.
    is_end_verified: bool,
    /// The relative paths beside the chain's.
    node_file_names: Vec<String>,
}

impl<'a> Backup<'a> {
    /// Verifies every file but the segments that a manifest lists, whose digests are computed while they are copied.
    fn open(directory: &'a Path) -> anyhow::Result<Self> {
        let Some(manifest) = Manifest::read(directory)? else {
            return Self::open_without_manifest(directory);
        };
        let is_segment = |name: &&String| name.ends_with(".segment") && !name.contains('/');
        let mut node_file_names =
            Vec::from_iter(manifest.files.keys().filter(|name| !is_segment(name)).cloned());
        for name in &node_file_names {
            manifest.check_file(name, digest_file(&directory.join(name))?)?;
        }
        node_file_names.retain(|name| name != LOG_FILE_NAME);
        let view = StoreView::open(directory)?;
        for name in view.create_segment_readers().iter().map(SegmentReader::format_file_name) {
            ensure!(manifest.files.contains_key(&name), "the manifest does not list {name}");
        }
        let key = NodeFiles::verify_directory(directory, None, &manifest.genesis_hash).verified_key;
        Ok(Self { directory, manifest: Some(manifest), view, key, is_end_verified: true, node_file_names })
    }

    fn open_without_manifest(directory: &'a Path) -> anyhow::Result<Self> {
        // The commands of release 0.4.0 always copy the key, also from outside the data directory.
        let key_path =
            has_entry(&directory.join(LOG_LENGTH_FILE_NAME))?.then(|| directory.join(DEFAULT_KEY_FILE_NAME));
        let view = StoreView::open(directory)?;
        let findings = verify_directory(directory, &view, key_path.as_deref())?;
        ensure!(findings.is_valid(), "{}", findings.format_defects().trim_end());
        let (key, mut node_file_names) = (findings.node_files.verified_key, list_node_files(directory)?);
        node_file_names.extend(key.map(|_| DEFAULT_KEY_FILE_NAME.to_owned()));
        Ok(Self {
            directory,
            manifest: None,
            view,
            key,
            is_end_verified: findings.is_end_verified,
            node_file_names,
        })
    }

    /// Copies the file `source_name` to `staging` as `name`, and returns true, unless the data directory has it already.
    fn stage_file(&self, source_name: &str, name: &str, staging: &Staging) -> anyhow::Result<bool> {
        let source_path = self.directory.join(source_name);
        let check_digest = |digest| {
            self.manifest.as_ref().map_or(Ok(()), |manifest| manifest.check_file(source_name, digest))
        };
        if let Ok(current_digest) = digest_file(&staging.data_directory.join(name))
            && current_digest == digest_file(&source_path)?
        {
            return check_digest(current_digest).map(|()| false);
        }
        check_digest(copy_file(&source_path, &staging.path, name)?).map(|()| true)
    }
}

/// Returns the key to write to `path`, the value of --key-file, or `None` if that file has it.
fn load_missing_key(path: &Path, backup: &Backup) -> anyhow::Result<Option<KeyPair>> {
    let key = backup.key.context("--key-file is given, but the backup does not hold the node's key")?;
    if !has_entry(path)? {
        return Ok(Some(KeyPair::load(&backup.directory.join(DEFAULT_KEY_FILE_NAME))?));
    }
    ensure!(
        has_key(path, key),
        "--key-file {} does not have the backup's key {key}, and a key file is never replaced: move it away, or omit \
         the flag to keep it",
        path.display()
    );
    Ok(None)
}

fn has_key(path: &Path, key: PublicKey) -> bool {
    KeyPair::load(path).is_ok_and(|key_pair| key_pair.public_key() == key)
}

/// Says where the restored node finds its key.
fn describe_key(arguments: &Arguments, key: Option<PublicKey>) -> String {
    let Some(key) = key else { return "The backup does not hold a node's key.".to_owned() };
    let default_path = arguments.data_directory.join(DEFAULT_KEY_FILE_NAME);
    let recorded_path = read_key_path(&arguments.data_directory.join(KEY_PATH_FILE_NAME));
    let path =
        arguments.key_file.clone().or(recorded_path.ok().map(|path| arguments.data_directory.join(path)));
    match path {
        Some(path) if !has_key(&path, key) => format!(
            "The key {key} is in {}, but not in {1}, which the node used. For that key_file, repeat this with --key-file {1}",
            default_path.display(),
            path.display()
        ),
        _ => format!("The node's key {key} is in {}.", path.unwrap_or(default_path).display()),
    }
}

pub fn run(arguments: Arguments, output: Output) -> anyhow::Result<ExitStatus> {
    let (start, Arguments { backup_directory, data_directory, key_file }) = (Instant::now(), &arguments);
    let describe_backup = || format!("cannot restore {}", backup_directory.display());
    let backup = Backup::open(backup_directory).with_context(describe_backup)?;
    ensure!(
        data_directory.canonicalize().ok() != Some(backup_directory.canonicalize()?),
        "--backup-directory and --data-directory are both {}",
        data_directory.display()
    );
    let missing_key = key_file.as_deref().map(|path| load_missing_key(path, &backup)).transpose()?.flatten();
    let lock = match DirectoryLock::acquire(data_directory) {
        Err(error @ StoreError::InUse { .. }) => bail!("{error}: stop the node before a restore"),
        result => result?,
    };
    let staging = Staging::create(data_directory)?;
    check_network(data_directory, backup.view.consensus())?;

    let segment_names =
        Vec::from_iter(backup.view.create_segment_readers().iter().map(SegmentReader::format_file_name));
    let genesis_hash = backup.view.consensus().genesis().hash;
    let mut copies = Vec::from_iter(segment_names.iter().map(|name| (name.clone(), name.clone())));
    copies.extend(select_node_files(&backup, data_directory, &genesis_hash)?);
    copies.push((LOG_FILE_NAME.to_owned(), LOG_FILE_NAME.to_owned()));
    let stage_copy = |(source_name, name): (String, String)| {
        backup
            .stage_file(&source_name, &name, &staging)
            .map(|is_staged| is_staged.then_some(name))
            .transpose()
    };
    let result: anyhow::Result<Vec<_>> =
        run_on_all_cores(|| copies.into_par_iter().with_max_len(1).filter_map(stage_copy).collect());
    let staged_names = result.with_context(describe_backup)?;
    if let Some((path, key_pair)) = key_file.as_ref().zip(missing_key) {
        key_pair.save(path)?;
        give_to_owner(path, data_directory)?;
    }
    let old_directory = staging.install_files(&staged_names, &segment_names, &lock)?;

    let tip = backup.view.get_tip();
    let mut text =
        format!("Restored {}. Tip: {}, height {}\n", data_directory.display(), tip.hash, tip.height);
    text += &describe_key(&arguments, backup.key);
    if !backup.is_end_verified {
        text +=
            "\nThe backup has no manifest, so restore cannot know whether the end of its chain is complete.";
    }
    if let Some(path) = &old_directory {
        let advice = match path.join(DEFAULT_KEY_FILE_NAME).exists() {
            true => {
                "It has the directory's previous key, which is another one: keep that file if wallets know it"
            }
            false => "Delete it once the node is ready",
        };
        text += &format!("\nThe replaced files are in {}. {advice}.", path.display());
    }
    let report = json!({
        "path": data_directory,
        "tip": tip,
        "genesis_hash": genesis_hash,
        "key": backup.key,
        "is_end_verified": backup.is_end_verified,
        "old_directory": old_directory,
        "elapsed_ms": start.elapsed().as_secs_f64() * 1e3,
    });
    output.print_result(&report, text)?;
    Ok(ExitStatus::Success)
}
