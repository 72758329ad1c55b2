//! The [`LoadReport`]s of this node and of the listed ones. They travel in the relays' requests, which only a loaded node sends often.

use std::time::Duration;

use superblock_wire::datagram::{LoadReport, Nonce, append_load_reports};
use tokio::time::Instant;

use super::Relay;
use crate::server::Server;

/// The node signs a report at most at this interval, and only for at least this wait.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const MINIMUM_WAIT: Duration = Duration::from_millis(100);

impl Relay {
    /// Returns the report for the next request to a listed node.
    pub(super) fn get_load_report(&self, server: &Server) -> Option<LoadReport> {
        let (wait, now) = (server.admission.get_status().hello_wait, Instant::now());
        let mut last_report = self.load_report.lock();
        last_report.take_if(|(time, _)| now >= *time + REPORT_INTERVAL);
        let sign_report =
            || LoadReport::sign(&server.key_pair, server.node.clock().read_time().as_secs(), wait);
        (wait >= MINIMUM_WAIT).then(|| last_report.get_or_insert_with(|| (now, sign_report())).1)
    }

    /// Returns the encoded hello `reply` with the reports of the witnesses in `nonce`. Each client verifies those.
    pub(in crate::server) fn append_load_reports(&self, reply: Vec<u8>, nonce: &Nonce) -> Vec<u8> {
        let directory = self.directory.load();
        append_load_reports(reply, nonce, |witness| *directory.find_witness(witness)?.load_report.lock())
    }
}
