//! Prometheus metrics of the monitor role. A node without that role exports none of them.

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{counter::Counter, family::Family, gauge::Gauge},
};

use crate::NodeHandle;

/// What became of a complaint.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ComplaintOutcome {
    Accepted,
    /// Its claim blocks no wallet, or the monitor has counted it or a later one.
    Harmless,
    /// It has no recent challenge.
    Stale,
    RateLimited,
    /// It names no listed peer, or its signature is wrong.
    Invalid,
}

/// In the order of the variants of [`ComplaintOutcome`].
const COMPLAINT_LABELS: [&str; 5] = ["accepted", "harmless", "stale", "rate_limited", "invalid"];

#[derive(Default)]
pub(crate) struct MonitorMetrics {
    complaint_counts: [Counter; COMPLAINT_LABELS.len()],
    probe_counts: Family<[(&'static str, &'static str); 2], Counter>,
}

impl MonitorMetrics {
    pub(super) fn record_complaint(&self, outcome: ComplaintOutcome) {
        self.complaint_counts[outcome as usize].inc();
    }

    pub(super) fn record_probe(&self, path: &'static str, has_passed: bool) {
        self.probe_counts
            .get_or_create(&[("path", path), ("outcome", if has_passed { "passed" } else { "failed" })])
            .inc();
    }
}

pub(crate) struct MonitorCollector(pub NodeHandle);

impl fmt::Debug for MonitorCollector {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("MonitorCollector")
    }
}

impl Collector for MonitorCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let (metrics, Some(report)) = (&self.0.monitor().metrics, self.0.monitor().create_report()) else {
            return Ok(());
        };
        let create_gauge = |value: usize| {
            let gauge: Gauge = Gauge::default();
            gauge.set(value as i64);
            gauge
        };
        let (marks, complaints) = (Family::<_, Gauge>::default(), Family::<_, Counter>::default());
        for (_, peer) in &report.peers {
            if let Some(mark) = peer.mark {
                let labels = [
                    ("peer", peer.key.to_string()),
                    ("status", peer.status.get_code().into()),
                    ("cause", mark.cause.get_code().into()),
                ];
                marks.get_or_create(&labels).set(peer.is_failing.into());
            }
        }
        for (label, counter) in COMPLAINT_LABELS.into_iter().zip(&metrics.complaint_counts) {
            complaints.get_or_create(&[("outcome", label)]).inc_by(counter.get());
        }
        let heard_count = report.peers.iter().filter(|(_, peer)| peer.is_heard).count();
        let series: [(_, _, &dyn EncodeMetric); _] = [
            (
                "monitor_ready",
                "1 if the monitor's attestations are ready.",
                &create_gauge(report.is_ready.into()),
            ),
            ("monitor_listed_peers", "Peers that the monitor probes.", &create_gauge(report.peers.len())),
            ("monitor_heard_peers", "Peers with a signed claim in the last 3 s.", &create_gauge(heard_count)),
            ("monitor_mark", "For each marked peer, 1 if it still fails and otherwise 0.", &marks),
            ("monitor_complaints", "Complaints of wallets.", &complaints),
            ("monitor_probes", "Direct probes, and requests to relays.", &metrics.probe_counts),
        ];
        series.into_iter().try_for_each(|(name, help, metric)| {
            metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        })
    }
}
