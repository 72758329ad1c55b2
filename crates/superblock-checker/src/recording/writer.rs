//! Writes a history file.

use std::{
    fs::File,
    io::{self, BufWriter, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use superblock_chain::ReadError;
use superblock_testkit::branch::MinedBranch;

use super::{BlockRecord, Record};

const BUFFER_BYTES: usize = 256 << 10;
const RECORD_PREFIX: &[u8] = br#"{"type":"#;

/// A history file that any thread may append to. Clones share the file.
#[derive(Clone, Debug)]
pub struct Recorder {
    path: Arc<PathBuf>,
    /// The first write error replaces the file.
    file: Arc<Mutex<io::Result<BufWriter<File>>>>,
}

impl Recorder {
    /// Creates the file at `path`. It replaces an earlier history, but no other contents.
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        if path.exists() {
            ensure!(path.is_file(), "{} is not a regular file", path.display());
            let mut prefix = Vec::new();
            let result = File::open(path)
                .and_then(|file| file.take(RECORD_PREFIX.len() as u64).read_to_end(&mut prefix));
            result.with_context(|| format!("cannot read {}", path.display()))?;
            ensure!(RECORD_PREFIX.starts_with(&prefix), "{} exists and is not a history", path.display());
        }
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

    /// Writes the new blocks of `branch`, so that the checker knows them.
    pub fn write_branch(&self, branch: &MinedBranch) -> Result<(), ReadError> {
        for height in branch.list_heights() {
            self.write_record(&Record::Block(BlockRecord::read(&branch.chain, height)?));
        }
        Ok(())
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
