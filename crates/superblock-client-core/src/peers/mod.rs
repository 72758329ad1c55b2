//! The order in which a call asks the list's peers, and what earlier calls found out about them.

mod draw;
mod memory;

pub use draw::draw_peers;
pub use memory::{FaultRecord, PeerMemory};

#[cfg(test)]
mod tests;
