//! Tests of the crate's public API.

mod datagram;
mod files;
mod fixture;
mod messages;
mod transport;
mod vectors;
