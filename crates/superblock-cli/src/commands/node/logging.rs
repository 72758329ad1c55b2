//! The node's log on standard error, and its optional event log.

use std::{
    fs::File,
    io::{self, Write},
    os::{fd::AsFd, unix::fs::FileExt},
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use anyhow::Context;
use parking_lot::Mutex;
use serde::Deserialize;
use superblock_node::{NodeEvent, NodeHandle, Problem};
use superblock_store::DataDirectory;
use tracing::Level;
use tracing_subscriber::{EnvFilter, Layer, Registry, filter::Targets, prelude::*, reload};

use super::log_queue::LogQueue;
use crate::{
    output::{Output, read_log_filter},
    output_files::check_output_path,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The duration of one write that counts as a blocked log.
const STALL_DURATION: Duration = Duration::from_secs(2);
/// How long dropped lines remain a problem.
const DROP_REPORT_DURATION: Duration = Duration::from_secs(60);
/// How long an exit waits for the log's reader.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}

/// A file that gets each event before the node acts on it.
#[derive(Default)]
struct EventLog {
    /// The file, and the directory whose lock permits a write to it.
    file: Mutex<Option<(File, DataDirectory)>>,
    failure: OnceLock<io::Error>,
    node: OnceLock<NodeHandle>,
}

impl Write for &EventLog {
    /// Nothing follows a failed write, so the file has no gap.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if let (Some((file, directory)), None) = (&mut *self.file.lock(), self.failure.get())
            && let Err(error) = directory.check_lock().and_then(|()| file.write_all(line))
        {
            self.failure.get_or_init(|| error);
            self.node.get().inspect(|node| node.stop_publication());
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Appends a newline to `file` at `path` if a failed write has left an incomplete line.
fn end_last_line(mut file: &File, path: &Path) -> io::Result<()> {
    let (metadata, mut last_byte) = (file.metadata()?, *b"\n");
    // The node may have permission only to append.
    if metadata.is_file()
        && metadata.len() > 0
        && let Ok(reader) = File::open(path)
    {
        reader.read_exact_at(&mut last_byte, metadata.len() - 1)?;
    }
    if last_byte == *b"\n" { Ok(()) } else { file.write_all(b"\n") }
}

/// The process's subscriber. Dropping it flushes the queue.
pub struct NodeLogging {
    queue: LogQueue,
    event_log: Arc<EventLog>,
    filter: reload::Handle<EnvFilter, Registry>,
}

impl NodeLogging {
    /// Installs the subscriber, and sends panic messages through the queue too.
    pub fn start(output: Output) -> anyhow::Result<Self> {
        // A blocked write through `io::stderr` would hold that stream's lock.
        let queue = LogQueue::start(File::from(io::stderr().as_fd().try_clone_to_owned()?))?;
        let (filter_layer, filter) = reload::Layer::new(read_log_filter());
        let event_log = Arc::new(EventLog::default());
        let event_layer = Output { is_json: true }
            .build_log_layer(event_log.clone())
            .with_filter(Targets::new().with_target(NodeEvent::LOG_TARGET, Level::INFO));
        tracing_subscriber::registry()
            .with(output.build_log_layer(queue.clone()).with_filter(filter_layer))
            .with(event_layer)
            .init();
        let panic_queue = queue.clone();
        std::panic::set_hook(Box::new(move |panic| {
            panic_queue.push_line(format!("{panic}\n{}\n", std::backtrace::Backtrace::capture()).as_bytes());
            panic_queue.flush_lines(FLUSH_TIMEOUT);
        }));
        Ok(Self { queue, event_log, filter })
    }

    /// `None` selects `RUST_LOG`.
    pub fn set_level(&self, level: Option<LogLevel>) -> anyhow::Result<()> {
        Ok(self
            .filter
            .reload(level.map_or_else(read_log_filter, |level| EnvFilter::new(format!("{level:?}"))))?)
    }

    /// Appends all later events to the file that `path` names now, while `directory` is locked. After an error they go to
    /// the previous file.
    pub fn open_event_log(&self, path: &Path, directory: &DataDirectory) -> anyhow::Result<()> {
        check_output_path("--event-log", path)?;
        let open_file = || {
            directory.check_lock()?;
            let file = File::options().create(true).append(true).open(path)?;
            // The previous file can be the same one, whose last line must not be half written.
            let mut current_file = self.event_log.file.lock();
            end_last_line(&file, path)?;
            *current_file = Some((file, directory.clone()));
            io::Result::Ok(())
        };
        open_file().with_context(|| format!("cannot open the event log {}", path.display()))
    }

    /// Keeps `node` from serving a tip whose event could not be appended. Fails if that has happened already.
    pub fn attach_node(&self, node: &NodeHandle) -> anyhow::Result<()> {
        self.event_log.node.get_or_init(|| node.clone());
        self.check_event_log()
    }

    /// Fails if an event could not be appended to the event log.
    pub fn check_event_log(&self) -> anyhow::Result<()> {
        self.event_log.failure.get().map_or(Ok(()), |cause| {
            anyhow::bail!("the node stopped, because it cannot write its event log: {cause}")
        })
    }

    /// Reports the state of the queue to `node` until the event log fails.
    pub async fn report_problems(&self, node: &NodeHandle) {
        let (counter, mut drop_time) = (&node.metrics().dropped_log_line_count, None);
        while self.check_event_log().is_ok() {
            let (dropped_count, stall) = (self.queue.count_dropped_lines(), self.queue.measure_stall());
            if counter.inc_by(dropped_count - counter.get()) < dropped_count {
                drop_time = Some(Instant::now());
            }
            let is_blocked = stall >= STALL_DURATION
                || drop_time.is_some_and(|time| time.elapsed() < DROP_REPORT_DURATION);
            let message = is_blocked.then(|| {
                let seconds = stall.as_secs();
                format!("a write to standard error has waited {seconds} s, and {dropped_count} log lines were dropped")
            });
            node.problems().update_problem(Problem::LogBlocked, message);
            superblock_node::sleep_aligned(POLL_INTERVAL).await;
        }
    }

    pub fn print_line(&self, line: &str) {
        self.queue.push_line(format!("{line}\n").as_bytes());
    }
}

impl Drop for NodeLogging {
    fn drop(&mut self) {
        self.queue.flush_lines(FLUSH_TIMEOUT);
    }
}
