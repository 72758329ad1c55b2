//! The order in which a sync asks the list's peers, and what earlier syncs found out about them.

mod draw;
mod memory;

pub(crate) use draw::draw_peers;
pub(crate) use memory::PeerMemory;

#[cfg(test)]
mod tests;
