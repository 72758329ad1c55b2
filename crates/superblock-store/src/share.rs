//! Creation of a data directory from another one.

use std::path::Path;

use crate::{
    DirectoryLock, StoreError, StoreView,
    directory::Directory,
    format::{LOG_FILE_NAME, TEMPORARY_LOG_FILE_NAME},
    log::Log,
    system_directory::SystemDirectory,
};

/// Creates the data directory `destination` with the chain of `source`, where a node may be running.
///
/// Segments and index files become hard links, or copies where the file system refuses those. The two directories are independent
/// afterwards, because no store writes to an existing segment. An interrupted call can be repeated.
///
/// # Errors
/// [`StoreError::AlreadyExists`] if `destination` holds a chain.
pub fn share_history(source: impl AsRef<Path>, destination: impl AsRef<Path>) -> Result<(), StoreError> {
    let view = StoreView::open(&source)?;
    let directory = SystemDirectory::from_lock(DirectoryLock::acquire(destination.as_ref())?);
    if directory.list_files()?.iter().any(|name| name == LOG_FILE_NAME) {
        return Err(StoreError::AlreadyExists { directory: directory.path().to_owned() });
    }
    for file_name in view.list_file_names() {
        directory.remove_file(&file_name)?;
        directory.link_file(source.as_ref(), &file_name)?;
    }
    directory.remove_file(TEMPORARY_LOG_FILE_NAME)?;
    Log::create(&directory, &view).map(drop)
}
