//! The part of a node's HTTP API that a devnet needs.

use std::sync::Arc;

use axum::{Json, Router, extract::State, routing::get};
use serde_json::{Value, json};
use tokio::sync::watch;

use crate::adversary::Adversary;

type CurrentAdversary = watch::Receiver<Arc<Adversary>>;

pub(super) fn build_router(current: CurrentAdversary) -> Router {
    Router::new().route("/v1/status", get(get_status)).route("/v1/proof", get(get_proof)).with_state(current)
}

async fn get_status(State(current): State<CurrentAdversary>) -> Json<Value> {
    let adversary = current.borrow();
    Json(json!({
        "ready": true,
        "tip": adversary.tip(),
        "peer_count": 0,
        "strategy": adversary.options().strategy,
        "variant": adversary.variant(),
        "responsiveness": adversary.fault().get_responsiveness(),
        "fork_height": adversary.fork_height(),
        "hashes": adversary.meter(),
    }))
}

async fn get_proof(State(current): State<CurrentAdversary>) -> Vec<u8> {
    current.borrow().prover().proof().encode_file()
}
