//! `GET /v1/peers`: a monitor's marks.

use std::sync::Arc;

use axum::{Json, extract::State, http::StatusCode};
use serde::Serialize;
use superblock_wire::{PeerAddress, relay::shorten_key};

use super::{ApiError, HttpState};
use crate::monitor::{PeerReport, Status};

#[derive(Serialize)]
struct Peer {
    peer: PeerAddress,
    status: &'static str,
    /// What wallets are told, which a long list of marks can make differ from `status`.
    attested_status: &'static str,
    cause: Option<&'static str>,
    since: u64,
    until: Option<u64>,
    is_heard: bool,
}

#[derive(Serialize)]
pub(super) struct Peers {
    ready: bool,
    peers: Vec<Peer>,
}

pub(super) async fn get_peers(State(state): State<Arc<HttpState>>) -> Result<Json<Peers>, ApiError> {
    let report = state.node.monitor().create_report().ok_or_else(|| {
        ApiError::new(
            StatusCode::NOT_FOUND,
            "only a monitor has this route, and the node's list does not name it as one",
        )
    })?;
    let get_attested_status = |key| match shorten_key(&key) {
        prefix if report.marks.faulty.contains(&prefix) => Status::Faulty,
        prefix if report.marks.down.contains(&prefix) => Status::Down,
        _ => Status::Healthy,
    };
    let describe_peer = |(peer, PeerReport { key, status, mark, since, is_heard, .. })| Peer {
        peer,
        status: status.get_code(),
        attested_status: get_attested_status(key).get_code(),
        cause: mark.map(|mark| mark.cause.get_code()),
        since: since.as_secs(),
        until: mark.map(|mark| mark.until.as_secs()),
        is_heard,
    };
    Ok(Json(Peers { ready: report.is_ready, peers: report.peers.into_iter().map(describe_peer).collect() }))
}
