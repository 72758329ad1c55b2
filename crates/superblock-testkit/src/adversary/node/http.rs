//! The part of a node's HTTP API that a devnet needs.

use axum::{Json, Router, extract::State, routing::get};
use serde_json::{Value, json};

use super::RecentAdversaries;

pub(super) fn build_router(recent: RecentAdversaries) -> Router {
    Router::new().route("/v1/status", get(get_status)).route("/v1/proof", get(get_proof)).with_state(recent)
}

async fn get_status(State(recent): State<RecentAdversaries>) -> Json<Value> {
    let adversary = &recent.borrow()[0];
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

async fn get_proof(State(recent): State<RecentAdversaries>) -> Vec<u8> {
    recent.borrow()[0].prover().proof().encode_file()
}
