//! The part of a node's HTTP API that a devnet needs.

use std::{sync::Arc, time::Instant};

use axum::{
    Json, Router,
    extract::State,
    routing::{get, put},
};
use serde_json::{Value, json};

use super::{context::NodeContext, schedule::Schedule};

pub(super) fn build_router(node: Arc<NodeContext>) -> Router {
    Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/proof", get(get_proof))
        .route("/v1/schedule", put(set_schedule))
        .with_state(node)
}

async fn get_status(State(node): State<Arc<NodeContext>>) -> Json<Value> {
    let adversary = node.get_adversary();
    Json(json!({
        "ready": true,
        "tip": adversary.tip(),
        "peer_count": 0,
        "strategy": adversary.options().strategy,
        "variant": adversary.variant(),
        "responsiveness": adversary.get_responsiveness(),
        "fork_height": adversary.fork_height(),
        "hashes": adversary.meter(),
    }))
}

async fn get_proof(State(node): State<Arc<NodeContext>>) -> Vec<u8> {
    node.get_adversary().prover().proof().encode_file()
}

async fn set_schedule(State(node): State<Arc<NodeContext>>, Json(schedule): Json<Schedule>) {
    *node.schedule.lock() = (schedule, Instant::now());
}
