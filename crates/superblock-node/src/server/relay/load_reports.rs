//! The [`LoadReport`]s of this node and of the listed ones. They travel in the relays' requests, which only a loaded node sends often.

use std::time::Duration;

use superblock_wire::datagram::{LoadReport, Nonce, append_load_reports, decode_witnesses};
use tokio::time::Instant;

use super::Relay;
use crate::server::Server;

/// The node signs a report at most at this interval, and only for at least this wait.
const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const MINIMUM_WAIT: Duration = Duration::from_millis(100);
/// An older report causes no referral. During a surge, a queue grows by seconds in this time.
const REFERRAL_REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// The share of referred hellos is 0 up to this excess over the witness's wait, and would be 1 after the span.
/// A steeper rise oscillates, because a report shows its effect half a second later.
const REFERRAL_MARGIN_SECONDS: f64 = 1.5;
const REFERRAL_SPAN_SECONDS: f64 = 5.0;
/// Only a hello's first witness counts, so a node with a short queue gets at most this share of its own hellos in addition.
const MAXIMUM_REFERRAL_SHARE: f64 = 0.8;

/// The last report of a listed node.
#[derive(Clone, Copy)]
pub(in crate::server) struct ReceivedReport {
    report: LoadReport,
    time: Instant,
    /// How much longer this node's wait was at `time`.
    excess_wait: Duration,
}

impl ReceivedReport {
    pub(super) fn new(report: LoadReport, own_wait: Duration) -> Self {
        Self { report, time: Instant::now(), excess_wait: own_wait.saturating_sub(report.get_wait()) }
    }

    fn compute_referral_share(&self) -> f64 {
        let share = (self.excess_wait.as_secs_f64() - REFERRAL_MARGIN_SECONDS) / REFERRAL_SPAN_SECONDS;
        share.clamp(0.0, MAXIMUM_REFERRAL_SHARE) * f64::from(self.time.elapsed() < REFERRAL_REPORT_LIFETIME)
    }
}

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
        append_load_reports(reply, nonce, |witness| {
            Some(directory.find_witness(witness)?.load_report.lock().as_ref()?.report)
        })
    }

    /// Returns whether the wallet of a first hello with `nonce` should queue at its first witness. Machines differ in speed, and
    /// wallets choose among them uniformly, so the slowest would otherwise finish long after the others.
    pub(in crate::server) fn draw_referral(&self, nonce: &Nonce) -> bool {
        let directory = self.directory.load();
        let report =
            directory.find_witness(&decode_witnesses(nonce)[0]).and_then(|peer| *peer.load_report.lock());
        report.is_some_and(|report| rand::random_bool(report.compute_referral_share()))
    }
}
