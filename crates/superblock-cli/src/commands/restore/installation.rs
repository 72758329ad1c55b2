//! Moves verified files into a locked data directory.
//!
//! Nothing is replaced or removed before `old.N` durably has it. The log is renamed last, so after an interruption at
//! any step the directory has its old chain or the backup's.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::{MetadataExt, lchown},
    path::{Path, PathBuf},
};

use anyhow::Context;
use superblock_store::{BACKUP_RECORD_FILE_NAMES, DirectoryLock, LOCK_FILE_NAME, LOG_FILE_NAME};

use crate::file_copies::{
    copy_file, create_parent_directory, describe_failure, flush_directories, has_entry, remove_path,
};

const STAGING_DIRECTORY_NAME: &str = "restore.tmp";

/// Gives `path` to the owner of `data_directory`, because root usually restores for the node's user.
pub(super) fn give_to_owner(path: &Path, data_directory: &Path) -> anyhow::Result<()> {
    let owner = fs::metadata(data_directory).with_context(describe_failure("examine", data_directory))?;
    if fs::symlink_metadata(path).with_context(describe_failure("examine", path))?.uid() != owner.uid() {
        lchown(path, Some(owner.uid()), Some(owner.gid())).with_context(|| {
            format!(
                "cannot give {} to the owner of {}; run as that user or as root",
                path.display(),
                data_directory.display()
            )
        })?;
    }
    Ok(())
}

/// The subdirectory that holds the copies until all are verified. It is removed when this is dropped.
pub(super) struct Staging<'a> {
    pub data_directory: &'a Path,
    pub path: PathBuf,
}

impl<'a> Staging<'a> {
    /// Removes what an interrupted restore has left.
    pub fn create(data_directory: &'a Path) -> anyhow::Result<Self> {
        give_to_owner(&data_directory.join(LOCK_FILE_NAME), data_directory)?;
        let path = data_directory.join(STAGING_DIRECTORY_NAME);
        remove_path(&path).map(|()| Self { data_directory, path })
    }

    /// Links or copies the files `names` into a new `old.N`, and returns it. No node writes to an existing one.
    fn keep_files(&self, names: &BTreeSet<String>) -> anyhow::Result<PathBuf> {
        let get_path = |number: u64| self.data_directory.join(format!("old.{number}"));
        let mut number = 1;
        while has_entry(&get_path(number))? {
            number += 1;
        }
        let directory = get_path(number);
        for name in names {
            let (source_path, path) = (self.data_directory.join(name), directory.join(name));
            create_parent_directory(&path)?;
            if fs::hard_link(&source_path, &path).is_err() {
                copy_file(&source_path, &directory, name)?;
            }
        }
        flush_directories(&directory, names)?;
        flush_directories(self.data_directory, [])?;
        Ok(directory)
    }

    /// Installs `staged_names` in order, and removes the segments other than `segment_names`. Returns the directory with
    /// the replaced files and the whole old chain, if there are any.
    pub fn install_files(
        self,
        staged_names: &[String],
        segment_names: &[String],
        lock: &DirectoryLock,
    ) -> anyhow::Result<Option<PathBuf>> {
        let (directory, locked_directory) = (self.data_directory, lock.to_directory());
        let old_segment_names = locked_directory.list_segment_files()?;
        let unused_names =
            Vec::from_iter(old_segment_names.iter().filter(|name| !segment_names.contains(name)));
        let mut old_names = BTreeSet::new();
        for name in staged_names {
            old_names.extend(has_entry(&directory.join(name))?.then(|| name.clone()));
        }
        let old_directory = if old_names.is_empty() && unused_names.is_empty() {
            None
        } else {
            old_names.extend(old_segment_names.iter().cloned());
            old_names.extend(has_entry(&directory.join(LOG_FILE_NAME))?.then(|| LOG_FILE_NAME.to_owned()));
            Some(self.keep_files(&old_names)?)
        };

        let remove_file = |name: &str| {
            locked_directory.remove_file(name).with_context(describe_failure("remove", &directory.join(name)))
        };
        BACKUP_RECORD_FILE_NAMES.into_iter().try_for_each(remove_file)?;
        for name in staged_names {
            let (staged_path, path) = (self.path.join(name), directory.join(name));
            if name == LOG_FILE_NAME {
                flush_directories(directory, staged_names)?;
            }
            if let Some((subdirectory, _)) = name.split_once('/') {
                create_parent_directory(&path)?;
                give_to_owner(&directory.join(subdirectory), directory)?;
            }
            give_to_owner(&staged_path, directory)?;
            locked_directory
                .rename_file(&format!("{STAGING_DIRECTORY_NAME}/{name}"), name)
                .with_context(describe_failure("replace", &path))?;
        }
        flush_directories(directory, staged_names)?;
        unused_names.iter().try_for_each(|name| remove_file(name))?;
        Ok(old_directory)
    }
}

impl Drop for Staging<'_> {
    fn drop(&mut self) {
        if let Err(error) = remove_path(&self.path) {
            tracing::warn!("{error:#}");
        }
    }
}
