//! Records the nodes' Prometheus metrics during a run.

use std::{
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread::{self, JoinHandle},
    time::Duration,
};

use superblock_checker::recording::{MetricsRecord, Record, Recorder, get_unix_micros};

use crate::http::{fetch_body, find_metric_value};

const READING_INTERVAL: Duration = Duration::from_secs(1);
/// A paused or unreachable node delays a round by this long.
const HTTP_TIMEOUT: Duration = Duration::from_millis(500);
const THREAD_COUNT: usize = 32;

/// Reads every node's metrics at its start, once a second, and when it is dropped.
pub struct MetricsSampler {
    /// Each message requests a round, and is dropped when that round ends.
    requests: Option<Sender<Sender<()>>>,
    thread: Option<JoinHandle<()>>,
}

impl MetricsSampler {
    /// Starts to read the nodes whose HTTP APIs have the base `urls`.
    pub fn start(urls: Vec<String>, recorder: Recorder) -> Self {
        let (requests, receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            loop {
                let request = receiver.recv_timeout(READING_INTERVAL);
                thread::scope(|scope| {
                    for urls in urls.chunks(urls.len().div_ceil(THREAD_COUNT).max(1)) {
                        let readings = urls.iter().filter_map(|url| fetch_metrics(url).ok());
                        scope.spawn(|| {
                            readings.for_each(|reading| recorder.write_record(&Record::Metrics(reading)))
                        });
                    }
                });
                if matches!(request, Err(RecvTimeoutError::Disconnected)) {
                    return;
                }
            }
        });
        let sampler = Self { requests: Some(requests), thread: Some(thread) };
        sampler.read_now();
        sampler
    }

    /// Reads every node's metrics and waits for the result.
    pub(crate) fn read_now(&self) {
        let (request, completion) = mpsc::channel();
        if self.requests.as_ref().is_some_and(|requests| requests.send(request).is_ok()) {
            let _ = completion.recv();
        }
    }
}

impl Drop for MetricsSampler {
    fn drop(&mut self) {
        self.requests = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Reads the metrics of the node whose HTTP API has the base `url`.
pub fn fetch_metrics(url: &str) -> anyhow::Result<MetricsRecord> {
    let body = fetch_body(&format!("{}/metrics", url.trim_end_matches('/')), HTTP_TIMEOUT)?;
    let text = String::from_utf8(body)?;
    let find_value = |name| find_metric_value(&text, name);
    Ok(MetricsRecord {
        time_us: get_unix_micros(),
        url: url.to_owned(),
        cpu_seconds: find_value("process_cpu_seconds_total")?,
        // Only Linux has this metric.
        private_memory_bytes: find_value("process_private_memory_bytes").unwrap_or(0.0) as u64,
        open_connection_count: find_value("superblock_open_connections")? as u64,
        served_connection_count: (find_value("superblock_served_connections_total")?
            + find_value(r#"superblock_datagrams_total{outcome="claim"}"#).unwrap_or(0.0))
            as u64,
        tip_change_count: find_value("superblock_tip_changes_total")? as u64,
        proof_build_count: find_value("superblock_proof_builds_total")? as u64,
    })
}
