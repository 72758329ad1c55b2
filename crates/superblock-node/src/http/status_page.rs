//! The read-only status page. It has no script and loads nothing else.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{
    extract::State,
    http::header,
    response::{Html, IntoResponse},
};
use maud::{DOCTYPE, Markup, PreEscaped, html};
use superblock_chain::{BlockReference, ChainView};

use super::HttpState;
use crate::{
    PeerInfo, Reorg,
    drawing::{ProofDrawing, draw_proofs},
};

const REFRESH_SECONDS: u32 = 10;
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:";

pub(super) async fn get_status_page(State(state): State<Arc<HttpState>>) -> impl IntoResponse {
    let snapshot = state.node.load_snapshot();
    let (consensus, proof, tip) = (snapshot.view().consensus(), snapshot.prover().proof(), snapshot.tip());
    let network_name = &consensus.parameters().name;
    let readiness = if snapshot.is_ready() { "ready" } else { "syncing" };
    let label = format!("{} headers, {} bytes", proof.headers().len(), proof.encode_file().len());
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(REFRESH_SECONDS);
                title { (network_name) " node: " (readiness) " at height " (tip.height) }
                link rel="icon" href="data:,";
                style { (PreEscaped(include_str!("status_page.css"))) }
            }
            body {
                h1 { (network_name) " node " span #readiness class=(readiness) { (readiness) } }
                dl {
                    dt { "Tip height" } dd #tip-height { (tip.height) }
                    dt { "Tip hash" } dd { a href={ "v1/blocks/" (tip.hash) } { code { (tip.hash) } } }
                    dt { "Tip time" } dd { (format_timestamp(proof.tip().header.timestamp)) }
                    dt { "Cumulative work" } dd { (tip.work) }
                    dt { "Genesis hash" } dd { code { (consensus.genesis().hash) } }
                    dt { "Client connections" }
                    dd {
                        (state.server_metrics.open_connection_count()) " open, "
                        (state.server_metrics.served_connection_count()) " served"
                    }
                }
                h2 { "Current proof" }
                (PreEscaped(draw_proofs(&[ProofDrawing { label, proof, fork: None }])))
                (render_peers(&state.node.list_peers()))
                (render_reorgs(&state.node.list_reorgs()))
                footer {
                    "superblock " (env!("CARGO_PKG_VERSION")) " · "
                    a href="v1/proof" { "proof file" } " · " a href="v1/status" { "status" } " · " a href="metrics" { "metrics" }
                }
            }
        }
    };
    ([(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)], Html(page.into_string()))
}

/// RFC 3339 ends with the year 9999, but block timestamps do not.
fn format_timestamp(unix_seconds: u64) -> String {
    const YEAR_10000: u64 = 253_402_300_800;
    if unix_seconds >= YEAR_10000 {
        return format!("Unix time {unix_seconds}");
    }
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds)).to_string()
}

fn render_reference(block: &BlockReference) -> Markup {
    html! { (block.height) " " code title=(block.hash) { (format!("{:.12}", block.hash)) } }
}

fn render_peers(peers: &[PeerInfo]) -> Markup {
    html! {
        h2 { "Peers (" (peers.len()) ")" }
        @if peers.is_empty() {
            p { "No peer is connected." }
        } @else {
            table #peers {
                tr { th { "Address" } th { "Direction" } th { "Key" } th { "Announced tip" } th { "State" } }
                @for info in peers {
                    tr {
                        td { (info.socket_address) }
                        @match &info.peer {
                            Some(peer) => { td { "outbound" } td { code title=(peer) { (format!("{:.12}", peer.key)) } } }
                            None => { td { "inbound" } td {} }
                        }
                        td { (render_reference(&info.tip)) }
                        td { @if info.is_ready { "ready" } @else { "syncing" } }
                    }
                }
            }
        }
    }
}

fn render_reorgs(reorgs: &[Reorg]) -> Markup {
    html! {
        h2 { "Recent reorgs" }
        @if reorgs.is_empty() {
            p { "None since the node started." }
        } @else {
            table #reorgs {
                tr { th { "Time" } th { "Depth" } th { "Fork height" } th { "Old tip" } th { "New tip" } }
                @for reorg in reorgs {
                    tr {
                        td { (format_timestamp(reorg.timestamp)) }
                        td { (reorg.depth) }
                        td { (reorg.fork_height) }
                        td { (render_reference(&reorg.old_tip)) }
                        td { (render_reference(&reorg.new_tip)) }
                    }
                }
            }
        }
    }
}
