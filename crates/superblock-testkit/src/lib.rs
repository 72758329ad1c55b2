//! History generator, hostile nodes, devnet, simulator, load and history checker.

pub mod adversary;
pub mod branch;
pub mod checker;
pub mod client_state;
pub mod devnet;
pub mod generator;
pub mod hostile_peer;
mod http;
pub mod interrupt;
pub mod link;
pub mod load;
pub mod percentile;
pub mod plot;
pub mod recording;
pub mod reorg;
pub mod request_flood;
pub mod scenario;
pub mod simulator;
mod table;
