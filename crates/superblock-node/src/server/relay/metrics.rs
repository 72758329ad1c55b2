//! Prometheus metrics of the relay.

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use superblock_wire::datagram::Subject;

/// [`Self::register`] describes the fields.
#[derive(Default)]
pub(in crate::server) struct RelayMetrics {
    answer_count: Counter,
    claim_count: Counter,
    omission_count: Counter,
    attestation_count: Counter,
    omitted_attestation_count: Counter,
    pub(super) batch_count: Counter,
    pub(super) probe_count: Counter,
    pub(super) sent_count: Counter,
    pub(super) retransmission_count: Counter,
    pub(super) invalid_claim_count: Counter,
    pub(super) served_count: Counter,
    pub(super) link_count: Counter,
    pub(super) is_entry: Gauge,
    pub(super) peer_count: Gauge,
    pub(super) unresponsive_count: Gauge,
    pub(super) monitor_count: Gauge,
    pub(super) unresponsive_monitor_count: Gauge,
}

impl RelayMetrics {
    pub(in crate::server) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("relay");
        for (name, metric, help) in [
            ("answers", &self.answer_count, "Clients' relay requests that were answered"),
            ("forwarded_claims", &self.claim_count, "Claims in those answers"),
            ("omitted_claims", &self.omission_count, "Named peers whose claim an answer lacked"),
            ("forwarded_attestations", &self.attestation_count, "Attestations in those answers"),
            (
                "omitted_attestations",
                &self.omitted_attestation_count,
                "Named monitors whose attestation an answer lacked",
            ),
            ("batches", &self.batch_count, "Started batches"),
            ("probes", &self.probe_count, "Probes of idle machines"),
            ("sent_requests", &self.sent_count, "Requests to peers, probes and retransmissions included"),
            (
                "retransmissions",
                &self.retransmission_count,
                "Requests that repeated another, to the same or another machine",
            ),
            ("invalid_claims", &self.invalid_claim_count, "Replies of peers that did not verify"),
            (
                "served_requests",
                &self.served_count,
                "Authenticated requests of other relays that were answered",
            ),
            ("opened_links", &self.link_count, "Sockets that were opened for the requests of other relays"),
        ] {
            registry.register(name, help, metric.clone());
        }
        for (name, metric, help) in [
            ("is_entry", &self.is_entry, "1 if the list has the node's key as an entry, which no relay asks"),
            ("peers", &self.peer_count, "Other peers in the list"),
            (
                "unresponsive_peers",
                &self.unresponsive_count,
                "Listed peers that lack a signing key, or whose last request timed out",
            ),
            ("monitors", &self.monitor_count, "Other monitors in the list"),
            (
                "unresponsive_monitors",
                &self.unresponsive_monitor_count,
                "Listed monitors whose last request timed out",
            ),
        ] {
            registry.register(name, help, metric.clone());
        }
    }

    pub(super) fn record_answer(&self, subject: Subject, named_count: usize, forwarded_count: usize) {
        let (forwarded, omitted) = match subject {
            Subject::Claim => (&self.claim_count, &self.omission_count),
            Subject::Attestation => (&self.attestation_count, &self.omitted_attestation_count),
        };
        self.answer_count.inc();
        forwarded.inc_by(forwarded_count as u64);
        omitted.inc_by((named_count - forwarded_count) as u64);
    }
}
