//! Moves verified files into a locked data directory.
//!
//! Nothing is replaced or removed before `old.N` durably has it. The log is renamed last, so after an interruption at
//! any step the directory has its old chain or the backup's.

use std::{
    collections::BTreeSet,
    fs,
    path::{Path, PathBuf},
};

use anyhow::Context;
use superblock_store::{BACKUP_RECORD_FILE_NAMES, DirectoryLock, LOG_FILE_NAME};

use crate::{
    file_copies::{
        SourceFile, create_parent_directory, describe_failure, flush_directories, has_entry, remove_path,
    },
    owned_directory::OwnedDirectory,
};

const STAGING_DIRECTORY_NAME: &str = "restore.tmp";

/// Links or copies the files `names` into a new `old.N`, and returns its name. No node writes to an existing one.
fn keep_files(data_directory: &Path, names: &BTreeSet<String>) -> anyhow::Result<String> {
    let format_name = |number: u64| format!("old.{number}");
    let mut number = 1;
    while has_entry(&data_directory.join(format_name(number)))? {
        number += 1;
    }
    let directory = data_directory.join(format_name(number));
    for name in names {
        let (source_path, path) = (data_directory.join(name), directory.join(name));
        create_parent_directory(&path)?;
        if fs::hard_link(&source_path, &path).is_err() {
            SourceFile::open(&source_path)?.copy_to(&directory, name)?;
        }
    }
    flush_directories(&directory, names)?;
    flush_directories(data_directory, [])?;
    Ok(format_name(number))
}

/// The subdirectory that holds the copies until all are verified. It is removed when this is dropped.
pub(super) struct Staging<'a> {
    data_directory: &'a OwnedDirectory,
    /// Only for use as the data directory's owner.
    pub path: PathBuf,
}

impl<'a> Staging<'a> {
    /// Removes what an interrupted restore has left.
    pub fn create(data_directory: &'a OwnedDirectory) -> anyhow::Result<Self> {
        data_directory.run_as_owner(|directory| {
            let path = directory.join(STAGING_DIRECTORY_NAME);
            remove_path(&path).map(|()| Self { data_directory, path })
        })
    }

    /// Installs `staged_names` in `directory` in order, and removes the segments other than `segment_names`. Returns the
    /// name of the subdirectory with the replaced files and the whole old chain, if there are any.
    pub fn install_files(
        self,
        directory: &Path,
        staged_names: &[String],
        segment_names: &[String],
        lock: &DirectoryLock,
    ) -> anyhow::Result<Option<String>> {
        let locked_directory = lock.to_directory();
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
            Some(keep_files(directory, &old_names)?)
        };

        let remove_file = |name: &str| {
            locked_directory.remove_file(name).with_context(describe_failure("remove", &directory.join(name)))
        };
        BACKUP_RECORD_FILE_NAMES.into_iter().try_for_each(remove_file)?;
        for name in staged_names {
            let path = directory.join(name);
            if name == LOG_FILE_NAME {
                flush_directories(directory, staged_names)?;
            }
            if name.contains('/') {
                create_parent_directory(&path)?;
            }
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
        if let Err(error) = self.data_directory.run_as_owner(|_| remove_path(&self.path)) {
            tracing::warn!("{error:#}");
        }
    }
}
