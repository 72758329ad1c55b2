//! Prometheus metrics of the chain, the peer network and the transaction pool.

use std::sync::atomic::AtomicU64;

use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        gauge::Gauge,
        histogram::{Histogram, exponential_buckets},
    },
    registry::{Metric, Registry},
};

use crate::Snapshot;

macro_rules! define_metrics {
    ($(#[doc = $help:literal] $field:ident as $name:literal: $kind:ty = $initial:expr,)*) => {
        /// One node's metrics. Each field's documentation is its help text.
        pub struct NodeMetrics {
            $(#[doc = $help] pub $field: $kind,)*
        }

        impl Default for NodeMetrics {
            fn default() -> Self {
                Self { $($field: $initial,)* }
            }
        }

        impl NodeMetrics {
            /// Adds every metric to `registry`.
            pub fn register(&self, registry: &mut Registry) {
                $(register_metric(registry, $name, $help, self.$field.clone());)*
            }
        }
    };
}

fn register_metric(registry: &mut Registry, name: &str, help: &str, metric: impl Metric) {
    // The registry appends a full stop.
    registry.register(name, help.trim().trim_end_matches('.'), metric);
}

/// Returns buckets from 62.5 µs to 2 s.
pub(crate) fn create_duration_histogram() -> Histogram {
    Histogram::new(exponential_buckets(0.000_062_5, 2.0, 16))
}

define_metrics! {
    /// 1 if the node vouches for its tip, 0 while it is syncing.
    ready as "ready": Gauge = Gauge::default(),
    /// 1 for each current problem.
    problems as "problem": ProblemMetrics<Gauge> = ProblemMetrics::default(),
    /// Times that each problem began, even between two scrapes.
    problem_report_counts as "problem_reports": ProblemMetrics<Counter> = ProblemMetrics::default(),
    /// Version of the signed peer list, or 0.
    peer_list_version as "peer_list_version": Gauge = Gauge::default(),
    /// Log lines that were dropped instead of written.
    dropped_log_line_count as "dropped_log_lines": Counter = Counter::default(),
    /// Unix time of the tip.
    tip_timestamp as "tip_timestamp_seconds": Gauge = Gauge::default(),
    /// Height of the tip.
    tip_height as "tip_height": Gauge = Gauge::default(),
    /// Cumulative work of the tip.
    tip_work as "tip_work": Gauge<f64, AtomicU64> = Gauge::default(),
    /// Flushed tip changes.
    tip_change_count as "tip_changes": Counter = Counter::default(),
    /// Proofs built, one per tip.
    proof_build_count as "proof_builds": Counter = Counter::default(),
    /// Blocks removed per reorg.
    reorg_depth as "reorg_depth": Histogram = Histogram::new(exponential_buckets(1.0, 4.0, 12)),
    /// Time to write and flush a tip change.
    flush_seconds as "flush_seconds": Histogram = create_duration_histogram(),
    /// Time from the flush to the published proof.
    publish_seconds as "publish_seconds": Histogram = create_duration_histogram(),
    /// Blocks mined by this node.
    mined_block_count as "mined_blocks": Counter = Counter::default(),
    /// Sealed segments.
    segment_count as "segments": Gauge = Gauge::default(),
    /// Segments that await a repair.
    damaged_segment_count as "damaged_segments": Gauge = Gauge::default(),
    /// Bytes verified by the background scrub.
    scrubbed_byte_count as "scrubbed_bytes": Counter = Counter::default(),
    /// Completed passes of the background scrub.
    scrub_pass_count as "scrub_passes": Counter = Counter::default(),
    /// Damaged segments that were replaced.
    repair_count as "repairs": Counter = Counter::default(),
    /// Connected peers, inbound and outbound.
    peer_count as "peers": Gauge = Gauge::default(),
    /// Peers disconnected for invalid data.
    penalty_count as "peer_penalties": Counter = Counter::default(),
    /// Header batches served to peers.
    served_batch_count as "served_header_batches": Counter = Counter::default(),
    /// The pool space that wallets and peers share.
    pool_byte_limit as "pool_shared_limit_bytes": Gauge = Gauge::default(),
    /// Accepted transactions that a limit of the pool evicted.
    pool_eviction_count as "pool_evictions": Counter = Counter::default(),
    /// Transactions of wallets and of the HTTP API for which the pool had no space.
    pool_refusal_count as "pool_refusals": Counter = Counter::default(),
    /// Used percentage of the pool space of the HTTP API.
    pool_local_percent as "pool_local_percent": Gauge = Gauge::default(),
    /// Transactions in the pool, including its overflow files.
    pool_transaction_count as "pool_transactions": Gauge = Gauge::default(),
    /// Used part of the pool space that wallets and peers share.
    pool_byte_count as "pool_shared_bytes": Gauge = Gauge::default(),
}

impl NodeMetrics {
    pub(crate) fn record_snapshot(&self, snapshot: &Snapshot) {
        self.ready.set(snapshot.is_ready().into());
        self.tip_height.set(snapshot.tip().height as i64);
        self.tip_timestamp.set(snapshot.prover().sealed_tip().header.timestamp as i64);
        self.segment_count.set(snapshot.view().segment_count() as i64);
        self.tip_work.set(snapshot.tip().work as f64);
    }
}

/// One metric for each problem, by its code.
pub(crate) type ProblemMetrics<M> = Family<[(&'static str, &'static str); 1], M>;
