//! The proof server, the HTTP API and the status page, over loopback sockets.

mod admission;
mod batches;
mod browser;
mod concurrent_reorgs;
mod datagrams;
mod fixture;
mod http;
mod limits;
mod monitor_page;
mod peer_list;
mod public_http;
mod relay;
mod requests;
mod transactions;
mod webdriver;
