//! Keeps a mistyped output flag from destroying another file.

use std::{
    fs::{self, File},
    io::Read,
    path::Path,
};

use anyhow::{Context, bail, ensure};
use superblock_net::{StoredFile, read_text_file};
use superblock_wire::{KeyPair, NetworkFile, SignedPeerList};

const SVG_PREFIX: &[u8] = b"<svg";

/// Fails if `path`, the value of `flag`, has a key, a network file or a signed list. It suits a file whose own
/// contents may be damaged.
pub fn check_output_path(flag: &str, path: &Path) -> anyhow::Result<()> {
    // A read would consume the contents of a pipe.
    let Some(Ok(file)) = path.is_file().then(|| read_text_file(path)) else { return Ok(()) };
    let kind = if KeyPair::load(path).is_ok() {
        "key file"
    } else if NetworkFile::parse(&file).is_ok() {
        "network file"
    } else if SignedPeerList::parse(file.get_trimmed_text().as_bytes()).is_ok() {
        "peer list"
    } else {
        return Ok(());
    };
    bail!("{flag} names a file to write, but {} is a {kind}", path.display())
}

/// Writes `image` to `path`, the value of `flag`. It replaces an earlier image, but no other contents.
pub fn write_svg(flag: &str, path: &Path, image: &str) -> anyhow::Result<()> {
    if path.is_file() {
        let mut prefix = Vec::new();
        let result =
            File::open(path).and_then(|file| file.take(SVG_PREFIX.len() as u64).read_to_end(&mut prefix));
        result.with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(SVG_PREFIX.starts_with(&prefix), "{flag} {} exists and is not an SVG image", path.display());
    }
    fs::write(path, image).with_context(|| format!("cannot write {}", path.display()))
}
