//! Tests of the crate's public API.

mod admission;
mod datagram;
mod entry_address;
mod fixture;
mod known_tips;
mod messages;
mod monitors;
mod peer_list;
mod relay;
mod vectors;
