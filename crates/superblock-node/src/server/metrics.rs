//! Prometheus metrics of the proof server.

use std::{
    ops::Sub,
    sync::{Arc, Weak, atomic::AtomicU64},
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram},
    registry::Registry,
};
use superblock_chain::Work;
use superblock_wire::Request;

use super::{
    ListStatus,
    admission_metrics::AdmissionMetrics,
    client_counter::ClientCounter,
    connection_table::TableMetrics,
    relay::{Directory, RelayMetrics},
    scheduler::Class,
};
use crate::metrics::create_duration_histogram;

type Label = [(&'static str, &'static str); 1];

/// Why the server closed a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Refusal {
    Overload,
    Timeout,
    Quota,
    Invalid,
    ReadError,
}

/// In the order of the variants of [`Refusal`].
const REFUSAL_LABELS: [&str; 5] = ["overload", "timeout", "quota", "invalid", "read_error"];

/// What became of a received datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DatagramOutcome {
    Claim,
    Data,
    Unavailable,
    Dropped,
    Invalid,
    Relay,
    Hello,
    Attestation,
    Complaint,
    Wait,
    /// Not admitted, and not answered: a hello whose limit the wait exceeds, or a request that accepts no wait.
    Deferred,
}

/// In the order of the variants of [`DatagramOutcome`].
const DATAGRAM_LABELS: [&str; 11] = [
    "claim",
    "data",
    "unavailable",
    "dropped",
    "invalid",
    "relay",
    "hello",
    "attestation",
    "complaint",
    "wait",
    "deferred",
];

/// What the server counts besides datagrams and connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Event {
    DatagramBytes,
    Signature,
    MissingStripe,
    OverloadMark,
    UpdateBuild,
    AncestorProofBuild,
    UnknownTip,
    UnsegmentedReply,
    RingFailure,
    DiskWait,
    DroppedDatagram,
    DroppedSyn,
    TimerDelay,
}

/// The name and help of each counter, in the order of the variants of [`Event`].
const EVENT_DESCRIPTIONS: [(&str, &str); 13] = [
    ("datagram_reply_bytes", "Bytes of sent datagrams"),
    ("claim_signatures", "Signed batches of claims"),
    ("missing_stripes", "Claims that were sent without the requested stripe"),
    ("overload_marks", "Claims that were sent with the overload mark"),
    ("update_builds", "Updates that were built for the cache"),
    ("ancestor_proof_builds", "Proofs that were built for a recent block below the tip"),
    ("unknown_tips", "Batches for a tip that the node does not serve"),
    ("unsegmented_replies", "Replies that the kernel accepted only without segmentation offload"),
    ("io_uring_failures", "Failures of io_uring, after each of which a thread sends without it for 1 s"),
    ("disk_waits", "Long turns of the scheduler with a major page fault"),
    ("kernel_dropped_datagrams", "Datagrams that the full receive buffer or the flood filter dropped"),
    ("kernel_dropped_connections", "Connection attempts that the full backlog or the flood filter dropped"),
    (
        "timer_delay_milliseconds",
        "Time by which a periodic timer of the server was late, for lack of CPU time",
    ),
];

fn get_request_label(request: &Request) -> &'static str {
    match request {
        Request::Claim | Request::SignedClaim { .. } => "claim",
        Request::Attest(_) => "attest",
        Request::Complaint(_) => "complaint",
        Request::Update { .. } => "update",
        Request::Proof { .. } => "proof",
        Request::Ancestry { .. } => "ancestry",
        Request::Argument { .. } => "argument",
        Request::Opening(_) => "opening",
        Request::Inclusion { .. } => "inclusion",
        Request::PeerList | Request::NamedPeerList | Request::PeerListWithRoles => "peer_list",
        Request::OfferPeerList => "offer_peer_list",
        Request::OfferTransaction => "offer_transaction",
        Request::Pending { .. } => "pending",
        Request::Details => "details",
        Request::Relay(_) => "relay",
        Request::JoinPeerNetwork => "join_peer_network",
        Request::Batch { .. } | Request::SignedBatch { .. } => "batch",
    }
}

/// The requests of clients, by outcome. A TCP connection counts as one.
#[derive(Clone, Copy)]
pub(crate) struct RequestCounts {
    /// Calls of wallets, however many requests each one made.
    pub client_count: u64,
    pub claim_count: u64,
    pub relay_count: u64,
    pub data_count: u64,
    pub connection_count: u64,
    /// Dropped datagrams, and connections that were closed for overload or evicted.
    pub refused_count: u64,
    pub kernel_drop_count: u64,
    /// Replies with a wait.
    pub ticket_count: u64,
}

impl RequestCounts {
    pub fn count_answered(self) -> u64 {
        self.claim_count + self.relay_count + self.data_count + self.connection_count
    }

    pub fn count_unanswered(self) -> u64 {
        self.refused_count + self.kernel_drop_count
    }
}

impl Sub for RequestCounts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            client_count: self.client_count - earlier.client_count,
            claim_count: self.claim_count - earlier.claim_count,
            relay_count: self.relay_count - earlier.relay_count,
            data_count: self.data_count - earlier.data_count,
            connection_count: self.connection_count - earlier.connection_count,
            refused_count: self.refused_count - earlier.refused_count,
            kernel_drop_count: self.kernel_drop_count - earlier.kernel_drop_count,
            ticket_count: self.ticket_count - earlier.ticket_count,
        }
    }
}

/// The metrics of one proof server. Clones share the values.
#[derive(Clone)]
pub struct ServerMetrics(Arc<Metrics>);

struct Metrics {
    table: TableMetrics,
    relay: RelayMetrics,
    admission: AdmissionMetrics,
    clients: ClientCounter,
    directory: Mutex<Weak<Directory>>,
    is_listed: Gauge,
    served_count: Counter,
    refused_counts: Family<Label, Counter>,
    request_seconds: Family<Label, Histogram, fn() -> Histogram>,
    response_byte_count: Counter,
    datagram_counts: Family<Label, Counter>,
    /// The members of `datagram_counts`, by outcome.
    datagram_counters: [Counter; DATAGRAM_LABELS.len()],
    job_seconds: Family<Label, Counter<f64, AtomicU64>>,
    /// The members of `job_seconds`, by class.
    job_second_counters: [Counter<f64, AtomicU64>; Class::ALL.len()],
    event_counters: [Counter; EVENT_DESCRIPTIONS.len()],
}

impl Default for ServerMetrics {
    fn default() -> Self {
        let (refused_counts, mut table) = (Family::<Label, Counter>::default(), TableMetrics::default());
        // Every reason is exported from the start, so that a rate over it is defined.
        REFUSAL_LABELS
            .into_iter()
            .for_each(|reason| drop(refused_counts.get_or_create(&[("reason", reason)])));
        table.evicted_count = refused_counts.get_or_create_owned(&[("reason", "evicted")]);
        let datagram_counts = Family::<Label, Counter>::default();
        let job_seconds = Family::<Label, Counter<f64, AtomicU64>>::default();
        Self(Arc::new(Metrics {
            job_second_counters: Class::ALL
                .map(|class| job_seconds.get_or_create_owned(&[("class", class.get_label())])),
            job_seconds,
            datagram_counters: DATAGRAM_LABELS
                .map(|outcome| datagram_counts.get_or_create_owned(&[("outcome", outcome)])),
            datagram_counts,
            event_counters: Default::default(),
            table,
            relay: RelayMetrics::default(),
            admission: AdmissionMetrics::default(),
            clients: ClientCounter::default(),
            directory: Mutex::default(),
            is_listed: Gauge::default(),
            served_count: Counter::default(),
            refused_counts,
            request_seconds: Family::new_with_constructor(create_duration_histogram),
            response_byte_count: Counter::default(),
        }))
    }
}

impl ServerMetrics {
    /// Adds every metric to `registry`.
    pub fn register(&self, registry: &mut Registry) {
        let Metrics {
            table,
            served_count,
            refused_counts,
            request_seconds,
            response_byte_count,
            datagram_counts,
            event_counters,
            ..
        } = &*self.0;
        for ((name, help), counter) in EVENT_DESCRIPTIONS.into_iter().zip(event_counters) {
            registry.register(name, help, counter.clone());
        }
        self.0.relay.register(registry);
        self.0.admission.register(registry);
        registry.register("clients", "Calls of wallets", self.0.clients.client_count.clone());
        registry.register(
            "listed",
            "1 if the list that wallets use has the node's key",
            self.0.is_listed.clone(),
        );
        registry.register("job_cpu_seconds", "CPU time charged to clients", self.0.job_seconds.clone());
        registry.register("datagrams", "Received datagrams", datagram_counts.clone());
        registry.register("open_connections", "Open client connections", table.open_count.clone());
        registry.register("accepted_connections", "Accepted TCP connections", table.accepted_count.clone());
        registry.register(
            "served_connections",
            "Client connections whose first request was answered",
            served_count.clone(),
        );
        registry.register(
            "refused_connections",
            "Connections that the server closed",
            refused_counts.clone(),
        );
        registry.register(
            "request_seconds",
            "Time from reading a request to its responses",
            request_seconds.clone(),
        );
        registry.register(
            "response_bytes",
            "Bytes of responses, handshakes included",
            response_byte_count.clone(),
        );
    }

    /// Returns the number of open client connections.
    pub fn open_connection_count(&self) -> u64 {
        self.0.table.open_count.get().unsigned_abs()
    }

    /// Returns the number of client connections whose first request was answered.
    pub fn served_connection_count(&self) -> u64 {
        self.0.served_count.get()
    }

    pub(crate) fn count_requests(&self) -> RequestCounts {
        let count_datagrams = |outcome: DatagramOutcome| self.0.datagram_counters[outcome as usize].get();
        RequestCounts {
            client_count: self.0.clients.client_count.get(),
            kernel_drop_count: self.0.event_counters[Event::DroppedDatagram as usize].get()
                + self.0.event_counters[Event::DroppedSyn as usize].get(),
            claim_count: [DatagramOutcome::Claim, DatagramOutcome::Hello, DatagramOutcome::Attestation]
                .map(count_datagrams)
                .iter()
                .sum(),
            ticket_count: self.0.admission.count_tickets(),
            relay_count: count_datagrams(DatagramOutcome::Relay),
            data_count: count_datagrams(DatagramOutcome::Data)
                + count_datagrams(DatagramOutcome::Unavailable),
            connection_count: self.served_connection_count(),
            refused_count: count_datagrams(DatagramOutcome::Dropped)
                + self.get_refusal_counter(Refusal::Overload).get()
                + self.0.table.evicted_count.get(),
        }
    }

    /// Returns a sum that rises with each relay request, data request and response on a connection.
    pub(crate) fn count_admitted_work(&self) -> u64 {
        let counts = self.count_requests();
        counts.relay_count + counts.data_count + self.0.response_byte_count.get()
    }

    /// Returns the total time by which the monitor's timer was late.
    pub(crate) fn get_timer_delay(&self) -> Duration {
        Duration::from_millis(self.0.event_counters[Event::TimerDelay as usize].get())
    }

    fn get_refusal_counter(&self, refusal: Refusal) -> Counter {
        self.0.refused_counts.get_or_create_owned(&[("reason", REFUSAL_LABELS[refusal as usize])])
    }

    pub(crate) fn build_list_status(&self, local_work: Work) -> ListStatus {
        let directory = self.0.directory.lock().upgrade();
        directory.unwrap_or_default().build_list_status(local_work)
    }

    pub(super) fn record_directory(&self, directory: &Arc<Directory>) {
        self.0.is_listed.set(directory.local_role.is_some().into());
        *self.0.directory.lock() = Arc::downgrade(directory);
    }

    pub(crate) fn admission(&self) -> &AdmissionMetrics {
        &self.0.admission
    }

    pub(super) fn clients(&self) -> &ClientCounter {
        &self.0.clients
    }

    pub(super) fn relay(&self) -> &RelayMetrics {
        &self.0.relay
    }

    pub(super) fn table(&self) -> &TableMetrics {
        &self.0.table
    }

    pub(super) fn record_served_connection(&self) {
        self.0.served_count.inc();
    }

    pub(super) fn record_datagrams(&self, outcome: DatagramOutcome, count: usize) {
        self.0.datagram_counters[outcome as usize].inc_by(count as u64);
    }

    pub(super) fn record_cost(&self, class: Class, cost: Duration) {
        self.0.job_second_counters[class as usize].inc_by(cost.as_secs_f64());
    }

    pub(super) fn record_events(&self, event: Event, count: usize) {
        self.0.event_counters[event as usize].inc_by(count as u64);
    }

    pub(super) fn record_response_bytes(&self, byte_count: usize) {
        self.0.response_byte_count.inc_by(byte_count as u64);
    }

    pub(super) fn record_refusal(&self, refusal: Refusal) {
        self.get_refusal_counter(refusal).inc();
    }

    pub(super) fn record_request(&self, request: &Request, latency: Duration) {
        self.0
            .request_seconds
            .get_or_create(&[("request", get_request_label(request))])
            .observe(latency.as_secs_f64());
    }
}
