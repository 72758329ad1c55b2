//! Seeded chains, hostile peers and shaped links for tests, and the tables and plots of their reports.

pub mod adversary;
pub mod branch;
pub mod chains;
pub mod client_state;
pub mod generator;
pub mod hostile_peer;
pub mod interrupt;
pub mod link;
pub mod percentile;
pub mod plot;
pub mod port;
pub mod table;
