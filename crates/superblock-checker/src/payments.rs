//! Checks and summarizes the sends and confirmations of a load.

use serde::Serialize;
use superblock_testkit::percentile::compute_percentiles;

use super::promise::{Promise, PromiseResults, describe_block};
use crate::recording::{PaymentCall, PaymentRecord};

/// The figures of the sends or of the confirmations.
#[derive(Clone, Debug, Default, Serialize)]
pub struct CallSummary {
    /// The calls that ended.
    pub call_count: usize,
    /// The sends that no peer accepted, or the mined payments that were not confirmed.
    pub miss_count: usize,
    /// The median time from the scheduled start. A miss counts as at least its timeout.
    pub p50_ms: f64,
    /// The 99th percentile of that time.
    pub p99_ms: f64,
}

/// Returns the figures of the sends and of the confirmations.
pub(super) fn check_payments(records: &[PaymentRecord], results: &mut PromiseResults) -> [CallSummary; 2] {
    let (mut sends, mut confirmations) = (Vec::new(), Vec::new());
    for PaymentRecord { scheduled_us, end_us, timeout_us, call } in records {
        let (calls, is_miss) = match call {
            PaymentCall::Send { is_accepted } => (&mut sends, !is_accepted),
            PaymentCall::Confirm { block: None, .. } => (&mut confirmations, true),
            PaymentCall::Confirm { block: Some(block), expected_block } => {
                results.record_check(Promise::VerifiedProof, block == expected_block, || {
                    let [block, expected_block] = [block, expected_block].map(describe_block);
                    format!("a payment of {expected_block} was confirmed in {block} at {end_us} µs")
                });
                (&mut confirmations, false)
            }
        };
        let latency_us = end_us.saturating_sub(*scheduled_us).max(if is_miss { *timeout_us } else { 0 });
        calls.push((latency_us as f64 / 1e3, is_miss));
    }
    [sends, confirmations].map(|calls| {
        let latencies_ms = calls.iter().map(|(latency_ms, _)| *latency_ms);
        let [p50_ms, p99_ms] =
            if calls.is_empty() { [0.0; 2] } else { compute_percentiles(latencies_ms, [50, 99]) };
        let miss_count = calls.iter().filter(|(_, is_miss)| *is_miss).count();
        CallSummary { call_count: calls.len(), miss_count, p50_ms, p99_ms }
    })
}
