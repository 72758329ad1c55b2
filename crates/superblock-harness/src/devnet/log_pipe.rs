//! A pipe between a node and its log file, whose reader can stop.

use std::{
    fs::File,
    io::{self, PipeWriter, Read, Write},
    sync::Arc,
    thread,
};

use parking_lot::{Condvar, Mutex};

/// More than a pipe holds.
const PADDING_BYTES: usize = 2 << 20;

/// Copies what is written to it into a file, unless it is blocked.
#[derive(Debug)]
pub(super) struct LogPipe {
    writer: PipeWriter,
    is_blocked: Arc<(Mutex<bool>, Condvar)>,
}

impl LogPipe {
    /// The copying thread ends with the last writer.
    pub(super) fn start(mut file: File) -> io::Result<Self> {
        let (mut reader, writer) = io::pipe()?;
        let is_blocked = Arc::new((Mutex::new(false), Condvar::new()));
        let shared = is_blocked.clone();
        thread::spawn(move || -> io::Result<()> {
            let mut buffer = [0; 4096];
            while let length @ 1.. = reader.read(&mut buffer)? {
                shared.1.wait_while(&mut shared.0.lock(), |is_blocked| *is_blocked);
                file.write_all(&Vec::from_iter(buffer[..length].iter().copied().filter(|byte| *byte != 0)))?;
            }
            Ok(())
        });
        Ok(Self { writer, is_blocked })
    }

    pub(super) fn clone_writer(&self) -> io::Result<PipeWriter> {
        self.writer.try_clone()
    }

    /// Stops reading and fills the pipe with zero bytes, so that the node's next write blocks.
    pub(super) fn block_writes(&self) -> io::Result<()> {
        *self.is_blocked.0.lock() = true;
        let mut writer = self.clone_writer()?;
        thread::spawn(move || writer.write_all(&vec![0; PADDING_BYTES]));
        Ok(())
    }

    pub(super) fn unblock_writes(&self) {
        *self.is_blocked.0.lock() = false;
        self.is_blocked.1.notify_one();
    }
}

impl Drop for LogPipe {
    fn drop(&mut self) {
        self.unblock_writes();
    }
}
