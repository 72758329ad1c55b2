//! Tests of real node processes on loopback: the devnet, load, floods and scenarios.

pub mod cores;
pub mod devnet;
mod http;
pub mod load;
pub mod measurement;
pub mod reorg;
pub mod request_flood;
pub mod scenario;
