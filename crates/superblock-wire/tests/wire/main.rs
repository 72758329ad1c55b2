//! Tests of the crate's public API.

#[cfg(unix)]
mod atomic_file;
mod datagram;
mod files;
mod fixture;
mod known_tips;
mod messages;
mod peer_list;
mod relay;
mod transport;
mod vectors;
