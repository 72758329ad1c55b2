//! The HTTP API, the metrics and the status page. `docs/http.md` describes each route.
//!
//! A handler loads the snapshot once, so no reply mixes two forks.

mod api;
mod error;
mod metrics;
mod peers;
mod status_page;
mod transactions;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    extract::DefaultBodyLimit,
    http::{Method, StatusCode, Uri},
    routing::{get, post},
};
use hyper::{
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use parking_lot::Mutex;
use prometheus_client::registry::Registry;
use superblock_chain::payload::MAXIMUM_TRANSACTION_BYTES;
use tokio::net::{TcpListener, TcpStream};

pub(crate) use self::api::describe_readiness;
use self::{
    error::ApiError,
    status_page::{PageProbes, TrafficHistory},
};
use crate::{
    NodeHandle,
    descriptors::fit_reserved_count,
    server::{
        ServerMetrics,
        connection_table::{ConnectionSlot, ConnectionTable, TableMetrics},
        listener::accept_connections,
    },
};

/// Open connections. One more evicts the least recently active.
const CONNECTION_LIMIT: usize = 256;
/// The time in which the headers of the next request must arrive.
const HEADER_TIMEOUT: Duration = Duration::from_secs(120);
/// The size limit of a request's headers.
const MAXIMUM_HEADER_BYTES: usize = 32 << 10;

struct HttpState {
    node: NodeHandle,
    server_metrics: ServerMetrics,
    start_time: Instant,
    traffic: TrafficHistory,
    probes: PageProbes,
    registry: Registry,
}

/// Serves HTTP/1.1 on `listener`. Dropping the future closes the listener and every connection.
pub async fn run(listener: TcpListener, node: NodeHandle, server_metrics: ServerMetrics) {
    let registry = metrics::build_registry(&node, &server_metrics);
    let traffic = TrafficHistory::new(server_metrics.clone(), node.metrics().pool_refusal_count.clone());
    let state = Arc::new(HttpState {
        node,
        server_metrics,
        start_time: Instant::now(),
        traffic,
        probes: PageProbes::default(),
        registry,
    });
    let router = Router::new()
        .route("/", get(status_page::get_status_page))
        .route("/block", get(status_page::get_block_page))
        .route("/health", get(api::get_health))
        .route("/live", get(async || "live\n"))
        .route("/metrics", get(metrics::get_metrics))
        .route("/v1/status", get(api::get_status))
        .route("/v1/blocks/{block}", get(api::get_block))
        .route("/v1/blocks/{block}/transactions", get(transactions::get_block_transactions))
        .route("/v1/peers", get(peers::get_peers))
        .route("/v1/proof", get(api::get_proof))
        .route("/v1/transactions", post(api::post_transaction))
        .route("/v1/transactions/{id}", get(transactions::get_transaction))
        .fallback(async |uri: Uri| {
            ApiError::new(StatusCode::NOT_FOUND, format!("no route has the path {}", uri.path()))
        })
        .method_not_allowed_fallback(async |method: Method| {
            ApiError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                format!("this route does not allow the method {method}"),
            )
        })
        .layer(DefaultBodyLimit::max(MAXIMUM_TRANSACTION_BYTES))
        .with_state(state.clone());
    let table = ConnectionTable::new(fit_reserved_count(CONNECTION_LIMIT), 0, TableMetrics::default());
    tokio::join!(
        accept_connections(listener, table.into(), |stream, slot| serve_connection(
            router.clone(),
            stream,
            slot
        )),
        state.traffic.record_samples(),
    );
}

async fn serve_connection(router: Router, stream: TcpStream, slot: ConnectionSlot) {
    let (router, slot) = (TowerToHyperService::new(router), Mutex::new(slot));
    let service = service_fn(|request| {
        slot.lock().record_activity(0);
        router.call(request)
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAXIMUM_HEADER_BYTES)
        .max_header_size(MAXIMUM_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.await {
        tracing::debug!(%error, "closed an HTTP connection");
    }
}
