//! The sections about the node itself: its past problems, its identity and its resources.

use maud::{Markup, html};
use superblock_chain::ChainView;

use super::{
    format::{format_count, format_duration, render_table},
    wallets::WalletOutlook,
};
use crate::{
    Snapshot,
    http::{HttpState, metrics::read_status_bytes},
    peer_list::Role,
    readiness::ClearedProblem,
    server::ListStatus,
};

pub(super) fn render_cleared_problems(state: &HttpState) -> Markup {
    let problems = state.node.problems().list_cleared_problems().into_iter();
    let mut problems = Vec::from_iter(problems.map(|(problem, cleared)| (problem.get_code(), cleared)));
    problems.extend(state.traffic.find_past_overload().map(|cleared| ("overload", cleared)));
    problems.sort_by_key(|(_, cleared)| std::cmp::Reverse(cleared.end_time));
    let rows = html! {
        @for (code, ClearedProblem { message, end_time, report_count }) in &problems {
            tr data-key=(code) {
                td.text { (code) p.note { (message) } }
                td { (format_duration(end_time.elapsed().as_secs())) " ago" }
                td { (format_count(*report_count)) }
            }
        }
    };
    html! {
        section #problems {
            h2 { "Past problems" }
            @if problems.is_empty() {
                p.note { "None since the node started." }
            } @else {
                (render_table(&["Problem", "Last ended", "Times"], rows))
            }
        }
    }
}

pub(super) fn render_node_details(
    state: &HttpState,
    snapshot: &Snapshot,
    list: &ListStatus,
    outlook: &WalletOutlook,
) -> Markup {
    let node = &state.node;
    html! {
        section #node {
            h2 { "This node" }
            dl {
                @if let Some(key) = list.local_key { dt { "Key" } dd { code { (key) } } }
                dt { "Running for" } dd { (format_duration(state.start_time.elapsed().as_secs())) }
                dt { "CPU, last minute" } dd { (format!("{:.0}", 100.0 * state.traffic.compute_cpu_share())) "% of one core" }
                @if let Some(byte_count) = read_status_bytes("RssAnon:") {
                    dt { "Private memory" } dd { (byte_count / 1_000_000) " MB" }
                }
                dt { "Wallets' peer list" }
                dd #list {
                    @match node.peer_list().get_version() { 0 => "Not signed. ", version => { "Version " (version) ". " } }
                    @if let Some(role) = list.local_role {
                        "It has this node as " (match role { Role::Peer => "a peer", Role::Monitor => "a monitor", Role::Entry => "an entry" })
                        ". Of its other peers, " (list.count_peers(Some(true))) " of " (list.peers.len()) " answer by UDP."
                        @if outlook.count_monitors() > 0 {
                            " Of its monitors, " (outlook.count_ready_monitors()) " of " (outlook.count_monitors()) " are ready."
                        }
                    } @else if list.local_key.is_some() {
                        span.warning { "It lacks this node's key, so wallets with that list do not ask this node." }
                    }
                }
                dt { "Repairs since start" } dd { (node.metrics().repair_count.get()) }
                dt { "Tip hash" } dd { code { (snapshot.tip().hash) } }
                dt { "Cumulative work" } dd { (format_count(snapshot.tip().work)) }
                dt { "Genesis hash" } dd { code { (snapshot.view().consensus().genesis().hash) } }
            }
        }
    }
}
