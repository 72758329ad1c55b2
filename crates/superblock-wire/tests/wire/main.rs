//! Tests of the crate's public API.

mod datagram;
mod files;
mod resumption;
mod transport;
