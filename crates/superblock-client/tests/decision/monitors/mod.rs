//! Syncs with default settings whose list has monitors.

mod availability;
mod chain_changes;
mod links;
mod partitions;
mod undrawn_machines;
mod unheard_peers;

use superblock_client_core::sync::Transport;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::chains::build_stored_chain;

use crate::fixture::*;

const LIST_LENGTH: usize = 24;

/// Returns the syncs of a new and of a returning client, each by datagram and over Noise, with 3 monitors of [`HONEST`].
fn set_up_clients(peers: &[SimulatedPeer]) -> Vec<SyncSetup> {
    let (stored, mut setups) = (build_stored_chain(&build_fork(4320, 0)), Vec::new());
    for stored in [None, Some(stored)] {
        for transport in [Transport::Datagrams, Transport::Streams] {
            let mut setup = SyncSetup::new(&HONEST, peers.to_vec()).with_monitors(&HONEST);
            (setup.stored, setup.options.transport) = (stored.clone(), transport);
            setups.push(setup);
        }
    }
    setups
}

/// Returns `peers`, and honest ones up to [`LIST_LENGTH`].
fn fill_list(peers: &[SimulatedPeer]) -> Vec<SimulatedPeer> {
    [peers, &list_peers(&HONEST, LIST_LENGTH - peers.len())].concat()
}
