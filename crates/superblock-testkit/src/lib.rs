//! History generator, hostile nodes, devnet, simulator, load and history checker.

pub mod adversary;
pub mod devnet;
pub mod generator;
pub mod interrupt;
pub mod link;
pub mod simulator;
