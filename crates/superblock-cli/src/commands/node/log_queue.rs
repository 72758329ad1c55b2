//! A bounded queue of log lines, so that no reader of the log can block the node.

use std::{
    io::{self, Write},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use superblock_node::NodeEvent;
use tracing::Metadata;
use tracing_subscriber::fmt::MakeWriter;

/// The queued bytes above which lines are dropped.
const BYTE_LIMIT: usize = 8 << 20;
/// The longest wait for an acknowledgement's line. See [`LogQueue::wait_for_acknowledgement`].
const MAXIMUM_WAIT: Duration = Duration::from_millis(100);
/// Such waits take at most the reciprocal of this share of the time.
const WAIT_RATIO: u32 = 20;

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    /// The lines queued so far, and those of them whose write has ended.
    queued_count: u64,
    finished_count: u64,
    dropped_count: u64,
    write_start_time: Option<Instant>,
    /// The time at which the earlier waits have been compensated by time without waiting.
    compensation_time: Option<Instant>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    line_queued: Condvar,
    write_finished: Condvar,
}

/// Lines that one thread writes to the log.
#[derive(Clone, Default)]
pub struct LogQueue(Arc<Shared>);

impl LogQueue {
    pub fn start(destination: impl Write + Send + 'static) -> io::Result<Self> {
        let queue = Self::default();
        let writer = queue.clone();
        thread::Builder::new().name("log".into()).spawn(move || writer.write_lines(destination))?;
        Ok(queue)
    }

    fn write_lines(&self, mut destination: impl Write) {
        let mut logged_drop_count = 0;
        loop {
            let mut state = self.0.state.lock();
            self.0.line_queued.wait_while(&mut state, |state| state.bytes.is_empty());
            let (bytes, queued_count) = (std::mem::take(&mut state.bytes), state.queued_count);
            state.write_start_time = Some(Instant::now());
            if MutexGuard::unlocked(&mut state, || destination.write_all(&bytes)).is_err() {
                state.dropped_count += queued_count - state.finished_count;
            } else if state.dropped_count > logged_drop_count {
                logged_drop_count = state.dropped_count;
                MutexGuard::unlocked(&mut state, || NodeEvent::log_dropped_lines(logged_drop_count));
            }
            (state.finished_count, state.write_start_time) = (queued_count, None);
            self.0.write_finished.notify_all();
        }
    }

    /// Queues `line`, or drops and counts it if the queue is full.
    pub fn push_line(&self, line: &[u8]) {
        let mut state = self.0.state.lock();
        if state.bytes.len() + line.len() > BYTE_LIMIT {
            state.dropped_count += 1;
        } else {
            state.bytes.extend_from_slice(line);
            state.queued_count += 1;
            self.0.line_queued.notify_one();
        }
    }

    /// Waits briefly until the queued lines are written. While the log keeps up, a killed node has
    /// therefore logged every tip that it served.
    fn wait_for_acknowledgement(&self) {
        let (mut state, start_time) = (self.0.state.lock(), Instant::now());
        let compensation_time = state.compensation_time.map_or(start_time, |time| time.max(start_time));
        let timeout = MAXIMUM_WAIT.saturating_sub((compensation_time - start_time) / WAIT_RATIO);
        let deadline = state.write_start_time.unwrap_or(start_time) + timeout;
        let queued_count = state.queued_count;
        self.0.write_finished.wait_while_until(
            &mut state,
            |state| state.finished_count < queued_count,
            deadline,
        );
        state.compensation_time = Some(compensation_time + start_time.elapsed().min(timeout) * WAIT_RATIO);
    }

    /// Waits until the queue is empty, for at most `timeout`.
    pub fn flush_lines(&self, timeout: Duration) {
        let is_pending = |state: &mut State| state.finished_count < state.queued_count;
        self.0.write_finished.wait_while_for(&mut self.0.state.lock(), is_pending, timeout);
    }

    pub fn count_dropped_lines(&self) -> u64 {
        self.0.state.lock().dropped_count
    }

    /// Returns how long the current write has taken.
    pub fn measure_stall(&self) -> Duration {
        self.0.state.lock().write_start_time.map(|time| time.elapsed()).unwrap_or_default()
    }
}

/// Receives one event's line in one call.
pub struct LineWriter<'a> {
    queue: &'a LogQueue,
    is_acknowledgement: bool,
}

impl Write for LineWriter<'_> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.queue.push_line(line);
        if self.is_acknowledgement {
            self.queue.wait_for_acknowledgement();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl<'a> MakeWriter<'a> for LogQueue {
    type Writer = LineWriter<'a>;

    fn make_writer(&'a self) -> LineWriter<'a> {
        LineWriter { queue: self, is_acknowledgement: false }
    }

    fn make_writer_for(&'a self, metadata: &Metadata<'_>) -> LineWriter<'a> {
        LineWriter { queue: self, is_acknowledgement: NodeEvent::is_acknowledgement(metadata) }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn each_line_is_written_or_counted_while_nobody_reads() {
        let (reader, writer) = io::pipe().unwrap();
        let (queue, line) = (LogQueue::start(writer).unwrap(), "x".repeat(1023) + "\n");
        let line_count = 3 * BYTE_LIMIT / line.len();
        for _ in 0..line_count {
            LineWriter { queue: &queue, is_acknowledgement: true }.write_all(line.as_bytes()).unwrap();
        }
        let dropped_count = queue.count_dropped_lines() as usize;
        assert!(dropped_count > 0);
        let mut lines = BufReader::new(reader).lines().map(Result::unwrap);
        assert!(lines.by_ref().take(line_count - dropped_count).all(|written| written == line.trim_end()));
        queue.push_line(b"last\n");
        assert_eq!(lines.next().unwrap(), "last");
    }

    #[test]
    fn lines_for_a_closed_pipe_are_counted() {
        let queue = LogQueue::start(io::pipe().unwrap().1).unwrap();
        (0..3).for_each(|_| queue.push_line(b"line\n"));
        queue.flush_lines(Duration::from_secs(60));
        assert_eq!(queue.count_dropped_lines(), 3);
    }
}
