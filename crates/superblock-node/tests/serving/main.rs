//! The proof server, the HTTP API and the status page, over loopback sockets.

mod browser;
mod concurrent_reorgs;
mod fixture;
mod http;
mod limits;
mod requests;
