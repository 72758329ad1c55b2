//! The read-only status page and the block pages. They load nothing from elsewhere.

mod blocks;
mod format;
mod health;
mod node_details;
mod overview;
mod peers;
mod probes;
mod traffic;
mod wallets;

use axum::{
    http::header,
    response::{Html, IntoResponse, Response},
};
use maud::{DOCTYPE, Markup, PreEscaped, html};

pub(super) use self::{
    blocks::get_block_page, overview::get_status_page, probes::PageProbes, traffic::TrafficHistory,
};

/// The reload interval of a browser that does not run scripts.
const RELOAD_SECONDS: u32 = 10;

/// Returns a whole page, which updates its `main` periodically.
fn render_page(title: &str, network_name: &str, content: Markup) -> Response {
    let nonce = format!("{:032x}", rand::random::<u128>());
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                noscript { meta http-equiv="refresh" content=(RELOAD_SECONDS); }
                title { (title) " · " (network_name) " node" }
                link rel="icon" href="data:,";
                style { (PreEscaped(include_str!("page.css"))) }
            }
            body {
                header {
                    h1 { a href="./" { (network_name) " node" } }
                    form action="block" role="search" {
                        input name="id" required placeholder="Block height or hash" aria-label="Block height or hash";
                        button { "Show" }
                    }
                }
                section #outage .banner.fault role="alert" hidden { h2 { "No response" } p {} }
                main { (content) }
                footer {
                    "superblock " (env!("CARGO_PKG_VERSION")) " · " a href="v1/proof" download { "proof file" }
                    " · " a href="v1/status" { "status" } " · " a href="metrics" { "metrics" }
                }
                script nonce=(nonce) { (PreEscaped(include_str!("refresh.js"))) }
            }
        }
    };
    let policy = format!(
        "default-src 'none'; script-src 'nonce-{nonce}'; style-src 'unsafe-inline'; img-src data:; \
         connect-src 'self'; form-action 'self'; base-uri 'none'"
    );
    let headers = [(header::CONTENT_SECURITY_POLICY, &*policy), (header::CACHE_CONTROL, "no-store")];
    (headers, Html(page.into_string())).into_response()
}
