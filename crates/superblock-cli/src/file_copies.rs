//! Durable copies of files, with their digests.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, Read, Seek, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::Context;
use rustix::{
    fs::{Mode, OFlags, openat},
    io::Errno,
};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_net::read_opened_file;
use superblock_store::{check_regular_file, flush_directory, open_regular_file};
use superblock_wire::FileError;

/// Small enough to stay in a core's cache from the read to the write.
const BUFFER_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileDigest {
    pub byte_count: u64,
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
}

/// Returns a function for [`Context::with_context`].
pub fn describe_failure(operation: &str, path: &Path) -> impl Fn() -> String {
    move || format!("cannot {operation} {}", path.display())
}

pub fn open_directory(path: &Path) -> anyhow::Result<File> {
    let result = File::options().read(true).custom_flags(libc::O_DIRECTORY).open(path);
    result.with_context(describe_failure("open", path))
}

/// Reads the regular file at `path`, unless it exceeds `byte_limit`.
pub fn read_regular_file(path: &Path, byte_limit: usize) -> Result<Vec<u8>, FileError> {
    read_opened_file(open_regular_file(path), path, byte_limit)
}

/// Opens the regular file at the relative path `name` below `directory`, without following any symbolic link.
pub fn open_entry(directory: &File, name: &str) -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    let open_component = |parent: File, component| match openat(parent, component, flags, Mode::empty()) {
        Err(Errno::LOOP) => {
            Err(io::Error::other(format!("{component} is a symbolic link, which is not copied")))
        }
        result => Ok(File::from(result?)),
    };
    check_regular_file(name.split('/').try_fold(directory.try_clone()?, open_component)?)
}

/// An open regular file. It stays readable after the process has changed its credentials.
pub struct SourceFile {
    file: File,
    pub path: PathBuf,
    /// The permission bits of a copy.
    pub mode: u32,
}

impl SourceFile {
    fn new(open_result: io::Result<File>, path: PathBuf) -> anyhow::Result<Self> {
        let file = open_result.with_context(describe_failure("read", &path))?;
        let mode = file.metadata().with_context(describe_failure("examine", &path))?.mode() & 0o666;
        Ok(Self { file, path, mode })
    }

    /// Follows symbolic links, so the process must have no more permissions than whoever controls `path`.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        Self::new(open_regular_file(path), path.to_owned())
    }

    /// Opens each of `names` below `directory` with [`open_entry`].
    pub fn open_entries(
        directory: &Path,
        names: impl IntoIterator<Item = String>,
    ) -> anyhow::Result<BTreeMap<String, Self>> {
        // A chain can have hundreds of segments. An open reports a limit that remains too low.
        rlimit::increase_nofile_limit(u64::MAX).ok();
        let directory_file = open_directory(directory)?;
        let open_source = |name: String| {
            Self::new(open_entry(&directory_file, &name), directory.join(&name)).map(|file| (name, file))
        };
        names.into_iter().map(open_source).collect()
    }

    /// Returns a reader at the file's start. Two readers of one file must not overlap.
    pub fn start_reading(&self) -> anyhow::Result<&File> {
        (&self.file).rewind().with_context(describe_failure("read", &self.path))?;
        Ok(&self.file)
    }

    pub fn compute_digest(&self) -> anyhow::Result<FileDigest> {
        digest_chunks(self.start_reading()?, &self.path, |_| Ok(()))
    }

    /// Calls [`write_copy`] for this file.
    pub fn copy_to(&self, directory: &Path, name: &str) -> anyhow::Result<FileDigest> {
        write_copy(self.start_reading()?, &self.path, directory, name, self.mode)
    }
}

/// Passes all bytes of `source`, the file at `path`, to `write_chunk`.
fn digest_chunks(
    mut source: impl Read,
    path: &Path,
    mut write_chunk: impl FnMut(&[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<FileDigest> {
    let (mut buffer, mut hasher, mut byte_count) = (vec![0; BUFFER_BYTES], Sha256::new(), 0);
    loop {
        let length = source.read(&mut buffer).with_context(describe_failure("read", path))?;
        if length == 0 {
            return Ok(FileDigest { byte_count, sha256: hasher.finalize().into() });
        }
        hasher.update(&buffer[..length]);
        write_chunk(&buffer[..length])?;
        byte_count += length as u64;
    }
}

pub fn digest_file(path: &Path) -> anyhow::Result<FileDigest> {
    SourceFile::open(path)?.compute_digest()
}

/// Creates and flushes the file `name` below `directory`, with the bytes of `source`, the file at `source_path`.
/// It gets the permission bits `mode`, less the umask.
pub fn write_copy(
    source: impl Read,
    source_path: &Path,
    directory: &Path,
    name: &str,
    mode: u32,
) -> anyhow::Result<FileDigest> {
    let path = &directory.join(name);
    create_parent_directory(path)?;
    let result = File::options().write(true).create_new(true).mode(mode).open(path);
    let mut file = result.with_context(describe_failure("create", path))?;
    let write_chunk = |chunk: &[u8]| file.write_all(chunk).with_context(describe_failure("write", path));
    let digest = digest_chunks(source, source_path, write_chunk)?;
    file.sync_all().with_context(describe_failure("flush", path))?;
    Ok(digest)
}

pub fn create_parent_directory(path: &Path) -> anyhow::Result<()> {
    let directory = path.parent().expect("the path ends in a file name");
    fs::create_dir_all(directory).with_context(describe_failure("create", directory))
}

/// Makes the entries of `directory` durable, and those of each subdirectory that holds one of `names`.
pub fn flush_directories<'a>(
    directory: &Path,
    names: impl IntoIterator<Item = &'a String>,
) -> anyhow::Result<()> {
    let mut subdirectories =
        Vec::from_iter(names.into_iter().filter_map(|name| Some(name.split_once('/')?.0)));
    subdirectories.dedup();
    for path in subdirectories.into_iter().map(|name| directory.join(name)).chain([directory.to_owned()]) {
        flush_directory(&open_directory(&path)?).with_context(describe_failure("flush", &path))?;
    }
    Ok(())
}

/// Unlike [`Path::exists`], it does not take an error or a dangling link for a missing file.
pub fn has_entry(path: &Path) -> anyhow::Result<bool> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => result.map(|_| true).with_context(describe_failure("examine", path)),
    }
}

/// Returns the sorted names in `directory`.
pub fn list_directory(directory: &Path) -> anyhow::Result<Vec<String>> {
    let get_name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
    let result =
        fs::read_dir(directory).and_then(|entries| entries.map(|entry| entry.map(get_name)).collect());
    let mut names: Vec<_> = result.with_context(describe_failure("list", directory))?;
    names.sort();
    Ok(names)
}

/// Removes the file or the directory at `path`, if it exists.
pub fn remove_path(path: &Path) -> anyhow::Result<()> {
    match if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) } {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.with_context(describe_failure("remove", path)),
    }
}
