//! Text files that people edit, with errors that name the file, the line and the cause.

use std::{
    fmt, io,
    ops::Range,
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::toml_text::parse_toml;

/// A file could not be read, parsed or written.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum FileError {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write {}: {cause}", path.display())]
    Write { path: PathBuf, cause: io::Error },
    #[error("{}, line {line_number}: {cause}", path.display())]
    Invalid { path: PathBuf, line_number: usize, cause: String },
}

pub(crate) fn find_line_number(bytes: &[u8], offset: usize) -> usize {
    1 + bytes.iter().take(offset).filter(|byte| **byte == b'\n').count()
}

/// The contents of a UTF-8 file.
pub struct TextFile {
    path: PathBuf,
    /// It can be a private key.
    text: Zeroizing<String>,
}

impl TextFile {
    /// Wraps `text`. Errors name `path` as its origin.
    pub fn new(path: &Path, text: String) -> Self {
        Self { path: path.to_owned(), text: text.into() }
    }

    /// Returns the contents without a byte order mark and surrounding white space.
    pub fn get_trimmed_text(&self) -> &str {
        self.text.trim_start_matches('\u{feff}').trim()
    }

    /// Deserializes the contents as TOML.
    pub fn parse_toml<T: DeserializeOwned>(&self) -> Result<T, FileError> {
        parse_toml(&self.text).map_err(|error| self.create_error(error.offset..error.offset, error.message))
    }

    /// Returns an error about the value at the byte offsets `span`, as [`toml::Spanned`] gives them.
    pub fn create_error(&self, span: Range<usize>, cause: impl fmt::Display) -> FileError {
        let line_number = find_line_number(self.text.as_bytes(), span.start);
        FileError::Invalid { path: self.path.clone(), line_number, cause: cause.to_string() }
    }
}
