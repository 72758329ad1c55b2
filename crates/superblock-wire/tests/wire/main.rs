//! Tests of the crate's public API.

mod files;
mod transport;
