//! Full nodes on loopback sockets, among honest and hostile peers.

mod damage;
mod fixture;
mod hostile;
mod hostile_seeds;
mod network;
mod readiness;
mod scripted_peer;
mod storage;
