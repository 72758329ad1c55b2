//! `GET /`. It reads only memory, so it also answers while the disk hangs.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use maud::{Markup, PreEscaped, html};
use superblock_chain::ChainView;
use superblock_proof::Proof;

use super::{
    format::{format_count, render_age, render_block_link, render_short_hash, render_table},
    health::{Health, compute_pool_percent},
    node_details::{render_cleared_problems, render_node_details},
    peers::PeerTable,
    render_page,
    wallets::WalletOutlook,
};
use crate::{
    Reorg,
    drawing::{ProofDrawing, draw_proofs, draw_proofs_with_width},
    http::HttpState,
};

const RECENT_BLOCK_COUNT: usize = 12;
/// The width of the proof's picture on a phone.
const NARROW_WIDTH: f64 = 380.0;

pub(in crate::http) async fn get_status_page(State(state): State<Arc<HttpState>>) -> Response {
    let node = &state.node;
    let mut list = state.server_metrics.build_list_status(node.load_snapshot().tip().work);
    let (entry_warnings, ()) = tokio::join!(
        state.probes.list_entry_warnings(node),
        state.probes.mark_unserved_peers(node, &mut list)
    );
    let snapshot = node.load_snapshot();
    let (consensus, proof, tip) = (snapshot.view().consensus(), snapshot.prover().proof(), snapshot.tip());
    let now = node.clock().read_time().as_secs();
    let activity = state.traffic.measure_recent_activity();
    let counts = activity.counts;
    let report = node.monitor().create_report();
    let outlook = WalletOutlook::new(&list, report.as_ref());
    let peers = PeerTable::new(node, &list, &outlook, tip, now);
    let mut health = Health::assess_node(node, &snapshot, &peers, &list, &outlook, &activity, now);
    entry_warnings.iter().for_each(|warning| health.add_warning(warning));
    let (refused_count, queued_count) =
        (counts.count_unanswered(), node.metrics().pool_transaction_count.get());
    let figures = [
        (
            "Tip",
            render_block_link(tip.height, tip.hash),
            html! { "mined " (render_age(proof.tip().header.timestamp, now)) },
        ),
        (
            // A wallet does not tell any node whether it has verified a tip.
            "Calls of wallets, last minute",
            html! { (format_count(counts.client_count)) },
            html! { span.fault[refused_count > 0] { (format_count(refused_count)) " requests refused" } },
        ),
        ("Connected peers", html! { a href="#peers" { (peers.count_connected()) } }, peers.render_counts()),
        (
            "Queued transactions",
            html! { (format_count(queued_count.unsigned_abs())) },
            html! { "pool " (compute_pool_percent(node)) "% full" },
        ),
    ];
    let content = html! {
        (health.render_banner(now))
        section #summary {
            @for (name, value, note) in figures { div { p.note { (name) } p.value { (value) } p.note { (note) } } }
        }
        (state.traffic.render_section(counts))
        (render_recent_blocks(proof, now))
        (peers.render_section(&outlook, now))
        (render_cleared_problems(&state))
        (render_reorgs(&node.list_reorgs(), now))
        (render_proof(proof))
        (render_node_details(&state, &snapshot, &list, &outlook))
    };
    render_page(&health.headline, &consensus.parameters().name, content)
}

/// Lists the consecutive headers at the end of `proof`.
fn render_recent_blocks(proof: &Proof, now: u64) -> Markup {
    let heights = (0..=proof.tip().header.height).rev().take(RECENT_BLOCK_COUNT);
    let rows = html! {
        @for block in heights.map_while(|height| proof.find_header(height)) {
            tr data-key=(block.hash) {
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
            tr data-key=(new_tip.hash) {
                td { (render_age(*timestamp, now)) }
                td { (depth) }
                td { a href={ "block?id=" (fork_height) } { (fork_height) } }
                td title=(old_tip.hash) { (old_tip.height) }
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
