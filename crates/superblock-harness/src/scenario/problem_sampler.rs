//! Records the problems that nodes list in `/v1/status`, which still works when a log is blocked.

use std::{
    sync::mpsc::{self, RecvTimeoutError, Sender},
    thread,
    time::Duration,
};

use serde::Deserialize;
use superblock_checker::recording::{ProblemRecord, Record, Recorder, get_unix_micros};

use crate::{devnet::DevnetNode, http::fetch_body};

const READING_INTERVAL: Duration = Duration::from_millis(100);
const HTTP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
struct Status {
    /// Each has the form `code: message`.
    warnings: Vec<String>,
}

/// Reads the status of `node` until the returned sender is dropped.
pub(super) fn sample_problems(node: &DevnetNode, recorder: Recorder) -> Sender<()> {
    let (url, node) = (node.get_http_url() + "/v1/status", node.peer_address().key);
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        while receiver.recv_timeout(READING_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            let body = fetch_body(&url, HTTP_TIMEOUT).ok();
            let status = body.and_then(|body| serde_json::from_slice::<Status>(&body).ok());
            for (code, _) in
                status.iter().flat_map(|status| &status.warnings).filter_map(|text| text.split_once(':'))
            {
                let problem = ProblemRecord { time_us: get_unix_micros(), node, code: code.to_owned() };
                recorder.write_record(&Record::Problem(problem));
            }
        }
    });
    sender
}
