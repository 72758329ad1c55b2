//! `GET /metrics`, and the metrics of the whole process.

use std::sync::Arc;

use axum::{extract::State, http::header, response::IntoResponse};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text::encode},
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use super::HttpState;
use crate::{NodeHandle, monitor::MonitorCollector, server::ServerMetrics};

pub(super) fn build_registry(node: &NodeHandle, server_metrics: &ServerMetrics) -> Registry {
    let mut registry = Registry::default();
    registry.register_collector(Box::new(ProcessCollector));
    let prefixed_registry = registry.sub_registry_with_prefix("superblock");
    node.metrics().register(prefixed_registry);
    server_metrics.register(prefixed_registry);
    prefixed_registry.register_collector(Box::new(MonitorCollector(node.clone())));
    registry
}

pub(super) async fn get_metrics(State(state): State<Arc<HttpState>>) -> impl IntoResponse {
    let (node, mut text) = (&state.node, String::new());
    node.metrics().ready.set(node.find_unready_reason(&node.load_snapshot()).is_none().into());
    node.metrics().peer_list_version.set(node.peer_list().get_version().try_into().unwrap_or(i64::MAX));
    encode(&mut text, &state.registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

#[derive(Debug)]
struct ProcessCollector;

fn encode_metric(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    metric: impl EncodeMetric,
) -> std::fmt::Result {
    metric.encode(encoder.encode_descriptor(name, help, None, metric.metric_type())?)
}

/// Returns a size from Linux's `/proc/self/status`.
pub(super) fn read_status_bytes(field: &str) -> Option<i64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let line = status.lines().find_map(|line| line.strip_prefix(field))?;
    Some(line.trim().strip_suffix(" kB")?.parse::<i64>().ok()? * 1024)
}

impl Collector for ProcessCollector {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let cpu_seconds = ConstCounter::new(cpu_time::ProcessTime::now().as_duration().as_secs_f64());
        encode_metric(&mut encoder, "process_cpu_seconds", "User and system CPU time.", cpu_seconds)?;
        for (field, name, help) in [
            ("VmRSS:", "process_resident_memory_bytes", "Resident memory, mapped chain files included."),
            ("RssAnon:", "process_private_memory_bytes", "Resident memory that no file backs."),
        ] {
            if let Some(byte_count) = read_status_bytes(field) {
                encode_metric(&mut encoder, name, help, ConstGauge::new(byte_count))?;
            }
        }
        Ok(())
    }
}
