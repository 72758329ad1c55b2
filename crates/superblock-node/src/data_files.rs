//! Durable, atomic replacement of a file in the locked data directory.

use std::{
    fs::File,
    io::{self, Write},
};

use superblock_net::{FileAccess, copy_file_access};
use superblock_store::DataDirectory;

/// Replaces the file `name` of `directory` with `contents` and flushes it, unless the process has lost the lock. An
/// existing file keeps its access, as for [`copy_file_access`]. Calls for one `name` must not overlap.
pub fn replace_data_file(
    directory: &DataDirectory,
    name: &str,
    contents: &[u8],
    access: FileAccess,
) -> io::Result<()> {
    replace_data_file_with(directory, name, access, |file| file.write_all(contents))
}

/// Like [`replace_data_file`], but `write_contents` fills the new file.
pub(crate) fn replace_data_file_with(
    directory: &DataDirectory,
    name: &str,
    access: FileAccess,
    write_contents: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let temporary_name = format!(".{name}.tmp");
    let write_file = || {
        let mut file = directory.recreate_file(&temporary_name, access.to_mode())?;
        copy_file_access(&directory.path().join(name), &file)?;
        write_contents(&mut file)?;
        file.sync_all()?;
        directory.rename_file(&temporary_name, name)
    };
    write_file().inspect_err(|_| drop(directory.remove_file(&temporary_name)))?;
    directory.flush()
}
