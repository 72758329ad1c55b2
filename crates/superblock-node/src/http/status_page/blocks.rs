//! `GET /block?id=`: one block, with links to its neighbours and its interlink.

use std::sync::Arc;

use axum::{
    extract::{Query, State, rejection::QueryRejection},
    response::{IntoResponse, Response},
};
use maud::{Markup, html};
use serde::Deserialize;
use superblock_chain::ChainView;

use super::{
    format::{format_age, format_count, format_timestamp, render_block_link, render_table},
    render_page,
};
use crate::http::{
    ApiError, HttpState,
    api::{BlockDetails, find_block},
};

#[derive(Deserialize)]
pub(in crate::http) struct BlockQuery {
    id: String,
}

/// Removes the thousands separators of a number in the form that the pages print.
fn remove_separators(text: &str) -> String {
    let digits = text.replace(',', "");
    if digits.parse::<u64>().is_ok_and(|number| format_count(number) == text) {
        digits
    } else {
        text.to_owned()
    }
}

pub(in crate::http) async fn get_block_page(
    State(state): State<Arc<HttpState>>,
    query: Result<Query<BlockQuery>, QueryRejection>,
) -> Response {
    let (node, snapshot) = (&state.node, state.node.load_snapshot());
    let network_name = &snapshot.view().consensus().parameters().name;
    let result = match query {
        Ok(query) => find_block(node, snapshot.clone(), &remove_separators(query.id.trim())).await,
        Err(rejection) => Err(ApiError::new(rejection.status(), rejection.body_text())),
    };
    match result {
        Ok(block) => {
            let content = render_block(&block, snapshot.tip().height, node.clock().read_time().as_secs());
            render_page(&format!("Block {}", block.reference.height), network_name, content)
        }
        Err(ApiError { status, message }) => {
            let content =
                html! { section #error .banner.warning { h2 { "Cannot show the block" } p { (message) } } };
            (status, render_page("Cannot show the block", network_name, content)).into_response()
        }
    }
}

fn render_block(block: &BlockDetails, tip_height: u64, now: u64) -> Markup {
    let BlockDetails { reference, parent_hash, timestamp, level, interlink, transactions } = block;
    let interlink_rows = html! {
        @for ancestor in interlink {
            tr {
                td { (render_block_link(ancestor.height, ancestor.hash)) }
                td.text { code { (ancestor.hash) } }
                td { (ancestor.level) }
            }
        }
    };
    html! {
        section #block {
            h2 { "Block " (reference.height) }
            nav {
                @if let Some(hash) = parent_hash { a rel="prev" href={ "block?id=" (hash) } { "← Previous" } }
                @if reference.height < tip_height {
                    a rel="next" href={ "block?id=" (reference.height + 1) } { "Next →" }
                }
                a href={ "v1/blocks/" (reference.hash) } { "JSON" }
            }
            dl {
                dt { "Hash" } dd { code { (reference.hash) } }
                dt { "Mined" } dd { (format_timestamp(*timestamp)) ", " (format_age(*timestamp, now)) }
                dt { "Blocks below the tip" } dd { (format_count(tip_height - reference.height)) }
                dt { "Level" } dd { (level) }
                dt { "Cumulative work" } dd { (format_count(reference.work)) }
            }
        }
        section #transactions {
            h2 { "Transactions (" (transactions.len()) ")" }
            ol { @for id in transactions { li { code { (id) } } } }
        }
        @if !interlink.is_empty() {
            section #interlink { h2 { "Interlink" } (render_table(&["Height", "Hash", "Level"], interlink_rows)) }
        }
    }
}
