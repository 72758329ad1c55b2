//! Tests of the crate's public API.

mod datagram;
mod files;
mod fixture;
mod messages;
mod peer_list;
mod relay;
mod transport;
mod vectors;
