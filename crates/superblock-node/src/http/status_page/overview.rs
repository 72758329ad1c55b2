//! `GET /`. It reads only memory, so it also answers while the disk hangs.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use maud::{Markup, PreEscaped, html};
use superblock_chain::ChainView;
use superblock_proof::Proof;

use super::{
    format::{format_age, render_age, render_block_link, render_short_hash, render_table},
    health::Health,
    peers::PeerTable,
    render_page,
};
use crate::{
    Reorg,
    drawing::{ProofDrawing, draw_proofs, draw_proofs_with_width},
    http::HttpState,
};

const RECENT_BLOCK_COUNT: usize = 9;
/// The width of the proof's picture on a phone.
const NARROW_WIDTH: f64 = 380.0;

pub(in crate::http) async fn get_status_page(State(state): State<Arc<HttpState>>) -> Response {
    let (node, snapshot) = (&state.node, state.node.load_snapshot());
    let (consensus, proof, tip) = (snapshot.view().consensus(), snapshot.prover().proof(), snapshot.tip());
    let now = node.clock().read_time().as_secs();
    let (peers, counts) = (PeerTable::new(node, tip, now), state.traffic.count_recent_requests());
    let health = Health::assess_node(node, &snapshot, &peers, counts, now);
    let content = html! {
        (health.render_banner(now))
        section #summary {
            (render_figure("Tip", render_block_link(tip.height, tip.hash), format!("mined {}", format_age(proof.tip().header.timestamp, now))))
            (render_figure("Clients, last minute", html! { (counts.claim_count + counts.connection_count) }, format!("{} refused", counts.refused_count)))
            (render_figure("Peers", html! { (peers.count_connected()) }, format!("{} in sync, {} unreachable", peers.count_in_sync(), peers.count_unreachable())))
            (render_figure("Queued transactions", html! { (node.metrics().pool_transaction_count.get()) }, "awaiting a block".to_owned()))
        }
        (state.traffic.render_section(counts))
        (render_recent_blocks(proof, now))
        (peers.render_section())
        (render_reorgs(&node.list_reorgs(), now))
        (render_proof(proof))
        section #chain {
            h2 { "Chain" }
            dl {
                dt { "Tip hash" } dd { code { (tip.hash) } }
                dt { "Cumulative work" } dd { (tip.work) }
                dt { "Genesis hash" } dd { code { (consensus.genesis().hash) } }
                dt { "Repairs since start" } dd { (node.metrics().repair_count.get()) }
                dt { "Signed peer list" }
                dd { @match node.peer_list().get_version() { 0 => "none", version => { "version " (version) } } }
            }
        }
    };
    render_page(&health.headline, &consensus.parameters().name, true, content)
}

fn render_figure(name: &str, value: Markup, note: String) -> Markup {
    html! { div { p.note { (name) } p.value { (value) } p.note { (note) } } }
}

/// Lists the consecutive headers at the end of `proof`.
fn render_recent_blocks(proof: &Proof, now: u64) -> Markup {
    let heights = (0..=proof.tip().header.height).rev().take(RECENT_BLOCK_COUNT);
    let rows = html! {
        @for block in heights.map_while(|height| proof.find_header(height)) {
            tr {
                td { (render_block_link(block.header.height, block.hash)) }
                td { (render_short_hash(block.hash)) }
                td { (block.level) }
                td { (render_age(block.header.timestamp, now)) }
            }
        }
    };
    html! { section #blocks { h2 { "Recent blocks" } (render_table(&["Height", "Hash", "Level", "Mined"], rows)) } }
}

fn render_reorgs(reorgs: &[Reorg], now: u64) -> Markup {
    let rows = html! {
        @for Reorg { timestamp, depth, fork_height, old_tip, new_tip } in reorgs {
            tr {
                td { (render_age(*timestamp, now)) }
                td { (depth) }
                td { (fork_height) }
                td { (old_tip.height) " " span.optional { (render_short_hash(old_tip.hash)) } }
                td { (render_block_link(new_tip.height, new_tip.hash)) }
            }
        }
    };
    html! {
        section #reorgs {
            h2 { "Recent reorgs" }
            @if reorgs.is_empty() {
                p.note { "None since the node started." }
            } @else {
                (render_table(&["Time", "Depth", "Fork height", "Old tip", "New tip"], rows))
            }
        }
    }
}

fn render_proof(proof: &Proof) -> Markup {
    let label = format!("{} headers, {} bytes", proof.headers().len(), proof.encode_file().len());
    let drawings = [ProofDrawing { label, proof, fork: None }];
    html! {
        section #proof {
            h2 { "Current proof" }
            figure {
                div.wide { (PreEscaped(draw_proofs(&drawings))) }
                div.narrow { (PreEscaped(draw_proofs_with_width(&drawings, NARROW_WIDTH))) }
                figcaption {
                    "A new wallet downloads these headers. Each level has half as many blocks as the one below, "
                    "so a few high-level blocks stand for the old history."
                }
            }
        }
    }
}
