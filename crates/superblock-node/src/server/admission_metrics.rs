//! Prometheus metrics of the admission.

use std::{sync::atomic::AtomicU64, time::Duration};

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use superblock_admission::GateStatus;
use superblock_wire::Ticket;

#[derive(Default)]
pub(crate) struct AdmissionMetrics {
    ticket_count: Counter,
    is_busy: Gauge,
    session_rate: Gauge<f64, AtomicU64>,
    wait_seconds: Gauge<f64, AtomicU64>,
    delay_seconds: Gauge<f64, AtomicU64>,
}

impl AdmissionMetrics {
    pub(super) fn register(&self, registry: &mut Registry) {
        let registry = registry.sub_registry_with_prefix("admission");
        registry.register("tickets", "Replies that told a wallet to return later", self.ticket_count.clone());
        registry.register("busy", "1 while wallets are told to use the relay", self.is_busy.clone());
        registry.register(
            "rate",
            "Syncs that the node admits per second, or 0 without a limit",
            self.session_rate.clone(),
        );
        registry.register("wait_seconds", "Time until the last ticket is due", self.wait_seconds.clone());
        registry.register(
            "delay_seconds",
            "Time that an admitted request waits for the node",
            self.delay_seconds.clone(),
        );
    }

    pub(super) fn record_ticket(&self, ticket: &Ticket) {
        self.ticket_count.inc_by((ticket.wait_ms > 1).into());
    }

    pub(super) fn record_status(&self, status: &GateStatus) {
        self.is_busy.set(status.is_busy.into());
        self.session_rate.set(status.session_rate.unwrap_or(0.0));
        self.wait_seconds.set(status.wait.as_secs_f64());
        self.delay_seconds.set(status.delay.as_secs_f64());
    }

    pub(super) fn count_tickets(&self) -> u64 {
        self.ticket_count.get()
    }

    pub(crate) fn is_busy(&self) -> bool {
        self.is_busy.get() > 0
    }

    /// Returns the admitted syncs per second and the current wait, or `None` while the node admits all.
    pub(crate) fn get_limit(&self) -> Option<(f64, Duration)> {
        Some((self.session_rate.get(), Duration::from_secs_f64(self.wait_seconds.get())))
            .filter(|(rate, _)| *rate > 0.0)
    }
}
