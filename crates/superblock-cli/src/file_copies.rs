//! Durable copies of files, with their digests.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_store::flush_directory;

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

pub fn open_file(path: &Path) -> anyhow::Result<File> {
    File::open(path).with_context(describe_failure("read", path))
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
    digest_chunks(open_file(path)?, path, |_| Ok(()))
}

/// Creates and flushes the file `name` below `directory`, with the bytes of `source`, the file at `source_path`.
/// Only the owner can read a `*.key` file.
pub fn write_copy(
    source: impl Read,
    source_path: &Path,
    directory: &Path,
    name: &str,
) -> anyhow::Result<FileDigest> {
    let path = &directory.join(name);
    create_parent_directory(path)?;
    let mode = if name.ends_with(".key") { 0o600 } else { 0o666 };
    let result = File::options().write(true).create_new(true).mode(mode).open(path);
    let mut file = result.with_context(describe_failure("create", path))?;
    let write_chunk = |chunk: &[u8]| file.write_all(chunk).with_context(describe_failure("write", path));
    let digest = digest_chunks(source, source_path, write_chunk)?;
    file.sync_all().with_context(describe_failure("flush", path))?;
    Ok(digest)
}

/// Like [`write_copy`], for the file at `source_path`.
pub fn copy_file(source_path: &Path, directory: &Path, name: &str) -> anyhow::Result<FileDigest> {
    write_copy(open_file(source_path)?, source_path, directory, name)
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
        flush_directory(&open_file(&path)?).with_context(describe_failure("flush", &path))?;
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
