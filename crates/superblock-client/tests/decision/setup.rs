//! Syncs over the transport of the parent module.

use std::time::Duration;

use superblock_proof::Prover;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncRecord;
use superblock_simulator::SyncSetup;
use superblock_testkit::chains::build_stored_chain;

use super::TRANSPORT;
use crate::fixture::{HONEST, RunWithQuorum, build_fork, create_setup};

/// The round trips of a first claim. The first is a hello or a connect.
pub const CLAIM_ROUND_TRIP_COUNT: usize = 2;
/// A time after a peer has sent its claim, and before it gets the next request.
pub const CLAIMED_TIME: Duration = Duration::from_millis(100 * CLAIM_ROUND_TRIP_COUNT as u64 + 20);

pub fn set_up_sync(honest: &Prover, peers: Vec<SimulatedPeer>) -> SyncSetup {
    let mut setup = create_setup(honest, peers);
    setup.options.transport = TRANSPORT;
    setup
}

pub fn set_up_new_client(peers: Vec<SimulatedPeer>) -> SyncSetup {
    set_up_sync(&HONEST, peers)
}

pub fn set_up_returning_client(stored: &Prover, peers: Vec<SimulatedPeer>) -> SyncSetup {
    SyncSetup { stored: Some(build_stored_chain(stored)), ..set_up_new_client(peers) }
}

/// Returns the syncs of a new client and of one that was offline for three days.
pub fn set_up_both_clients(peers: Vec<SimulatedPeer>) -> [SyncSetup; 2] {
    [set_up_new_client(peers.clone()), set_up_returning_client(&build_fork(4320, 0), peers)]
}

pub fn run_both_clients(peers: Vec<SimulatedPeer>) -> [SyncRecord; 2] {
    set_up_both_clients(peers).map(|setup| setup.run_sync())
}

pub fn run_both_with_quorum(peers: Vec<SimulatedPeer>) -> [SyncRecord; 2] {
    set_up_both_clients(peers).map(|setup| setup.run_with_quorum(&HONEST))
}
