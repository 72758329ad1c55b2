//! Durable, atomic file replacement.
//!
//! It needs only an exclusive create, `fsync` and `rename`. Network shares, FUSE mounts and sandboxes can refuse
//! `chmod`, `chown`, hard links and `RENAME_NOREPLACE`.

use std::{
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
};

/// Linux's limit.
const MAXIMUM_LINK_DEPTH: usize = 40;

/// Who may read a new file. Only Unix enforces this.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileAccess {
    /// Mode 0600.
    Private,
    /// Mode 0666, less the process's umask.
    Public,
}

impl FileAccess {
    /// Returns the Unix permission bits before the umask.
    pub fn to_mode(self) -> u16 {
        match self {
            Self::Private => 0o600,
            Self::Public => 0o666,
        }
    }
}

/// Replaces the file at `path` with `contents` and flushes it. A reader, even after a crash, sees
/// either the old contents or the new ones. An existing file keeps its mode, owner and group
/// as far as the process may set them. A symbolic link keeps pointing to it. Only a regular file is replaced.
pub fn write_atomically(path: &Path, contents: &[u8], access: FileAccess) -> io::Result<()> {
    let path = &follow_links(path)?;
    write_temporary_file(path, contents, access, |file| copy_file_access(path, file))?.persist(path)?;
    flush_directory(get_directory(path))
}

/// Like [`write_atomically`], but fails with [`io::ErrorKind::AlreadyExists`] if `path` exists. `set_access` gets the
/// new file before it has its name.
pub fn create_atomically(
    path: &Path,
    contents: &[u8],
    access: FileAccess,
    set_access: impl FnOnce(&fs::File) -> io::Result<()>,
) -> io::Result<()> {
    match write_temporary_file(path, contents, access, set_access)?.persist_noclobber(path) {
        // Without `RENAME_NOREPLACE` and hard links, an empty file reserves the name.
        Err(refusal) if is_refused_operation(&refusal.error) => {
            fs::File::create_new(path)?;
            refusal.file.persist(path).inspect_err(|_| drop(fs::remove_file(path)))?
        }
        result => result?,
    };
    flush_directory(get_directory(path))
}

/// Returns whether `error` says that the file system lacks or forbids an operation, so that no retry would succeed.
pub fn is_refused_operation(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
    matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported)
}

fn write_temporary_file(
    path: &Path,
    contents: &[u8],
    access: FileAccess,
    set_access: impl FnOnce(&fs::File) -> io::Result<()>,
) -> io::Result<tempfile::NamedTempFile> {
    let mut builder = tempfile::Builder::new();
    // If `chmod` is refused, the new file is no more readable than the one that it replaces.
    #[cfg(unix)]
    builder.permissions(fs::metadata(path).map_or_else(
        |_| std::os::unix::fs::PermissionsExt::from_mode(access.to_mode().into()),
        |metadata| metadata.permissions(),
    ));
    let mut file = builder.tempfile_in(get_directory(path))?;
    set_access(file.as_file())?;
    file.write_all(contents)?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// Gives `file` the mode, the owner and the group of the file at `path`, if that exists, as far as the process and the
/// file system permit. A private `file` must therefore be private from its creation.
pub fn copy_file_access(path: &Path, file: &fs::File) -> io::Result<()> {
    let metadata = match fs::metadata(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    #[cfg(unix)]
    copy_ownership(&metadata, file);
    let result = file.set_permissions(metadata.permissions());
    result.or_else(|error| if is_refused_operation(&error) { Ok(()) } else { Err(error) })
}

/// Only a member may set the group, and only root the owner. Any other process keeps its own.
#[cfg(unix)]
fn copy_ownership(metadata: &fs::Metadata, file: &fs::File) {
    use std::os::unix::fs::{MetadataExt, fchown};
    let _ = fchown(file, None, Some(metadata.gid()));
    let _ = fchown(file, Some(metadata.uid()), None);
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Makes the entries of `directory` durable. If the system refuses that, Linux flushes the directory's whole file system.
/// Windows has no such operation, and its file systems journal their directories.
pub fn flush_directory(directory: &Path) -> io::Result<()> {
    if cfg!(windows) {
        return Ok(());
    }
    match fs::File::open(directory).and_then(|directory| directory.sync_all()) {
        #[cfg(target_os = "linux")]
        Err(refusal) if is_refused_operation(&refusal) => {
            // A directory can be writable without being readable.
            let file = fs::File::open(directory).or_else(|_| tempfile::tempfile_in(directory));
            file.and_then(|file| Ok(rustix::fs::syncfs(file)?)).map_err(|_| refusal)
        }
        result => result,
    }
}

/// Returns the file that `path` names through any symbolic links, even if it does not exist yet.
/// Fails for a device, a pipe or a socket, which must not be renamed or replaced.
pub fn follow_links(path: &Path) -> io::Result<PathBuf> {
    if fs::metadata(path).is_ok_and(|metadata| !metadata.is_file() && !metadata.is_dir()) {
        let message = "it is a device, a pipe or a socket, expected a regular file";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
    }
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAXIMUM_LINK_DEPTH {
        let Ok(target) = fs::read_link(&path) else { return Ok(path) };
        path.pop();
        path.push(target);
    }
    Err(io::Error::other(format!("it leads through more than {MAXIMUM_LINK_DEPTH} symbolic links")))
}
