//! Syncs over the transport of the parent module.

use std::time::Duration;

use superblock_proof::Prover;
use superblock_testkit::simulator::{SimulatedPeer, SyncSetup, Transport, build_stored_chain};

use super::TRANSPORT;
use crate::fixture::HONEST;

/// The round trips of a first claim.
pub const CLAIM_ROUND_TRIP_COUNT: usize = if matches!(TRANSPORT, Transport::Tcp) { 2 } else { 1 };
/// One claim timeout and the proof. With datagrams, that timeout starts at the fallback to TCP, after 650 ms.
pub const SILENT_CLAIM_LIMIT_MS: u64 = if matches!(TRANSPORT, Transport::Tcp) { 4000 } else { 4400 };
/// Half a round trip after a new client has received its claims and requested the proof.
pub const DOWNLOAD_TIME: Duration = Duration::from_millis(100 * CLAIM_ROUND_TRIP_COUNT as u64 + 50);

pub fn set_up_sync(honest: &Prover, peers: Vec<SimulatedPeer>) -> SyncSetup {
    SyncSetup { transport: TRANSPORT, ..SyncSetup::new(honest, peers) }
}

pub fn set_up_new_client(peers: Vec<SimulatedPeer>) -> SyncSetup {
    set_up_sync(&HONEST, peers)
}

pub fn set_up_returning_client(stored: &Prover, peers: Vec<SimulatedPeer>) -> SyncSetup {
    SyncSetup { stored: Some(build_stored_chain(stored)), ..set_up_new_client(peers) }
}
