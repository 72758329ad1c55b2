//! Writes a history file.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use parking_lot::Mutex;

use super::Record;

const BUFFER_BYTES: usize = 256 << 10;

/// A history file that any thread may append to. Clones share the file.
#[derive(Clone, Debug)]
pub struct Recorder {
    path: Arc<PathBuf>,
    /// The first write error replaces the file.
    file: Arc<Mutex<io::Result<BufWriter<File>>>>,
}

impl Recorder {
    /// Creates or truncates the file at `path`.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let file = Arc::new(Mutex::new(Ok(BufWriter::with_capacity(BUFFER_BYTES, file))));
        Ok(Self { path: Arc::new(path.to_owned()), file })
    }

    /// Returns the file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Appends `record`. [`Self::flush`] reports a failure.
    pub fn write_record(&self, record: &Record) {
        let mut line = Vec::with_capacity(1024);
        serde_json::to_writer(&mut line, record).expect("records contain only types that JSON supports");
        line.push(b'\n');
        let mut file = self.file.lock();
        if let Ok(Err(error)) = file.as_mut().map(|file| file.write_all(&line)) {
            *file = Err(error);
        }
    }

    /// Writes the buffered records, or returns the first error since the file was created.
    pub fn flush(&self) -> anyhow::Result<()> {
        let result = match &mut *self.file.lock() {
            Ok(file) => file.flush(),
            Err(error) => Err(io::Error::new(error.kind(), error.to_string())),
        };
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}
