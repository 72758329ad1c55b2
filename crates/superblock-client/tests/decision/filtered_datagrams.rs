//! Honest peers of which too few answer by datagram for a quorum.

use superblock_simulator::{DatagramService, SimulatedPeer, SyncSetup};

use crate::fixture::*;

#[test]
fn peers_that_answer_only_on_a_connection_complete_the_quorum() {
    let filtered =
        SimulatedPeer { datagrams: DatagramService::Dropped, ..SimulatedPeer::from_prover(&HONEST) };
    for seed in 0..10 {
        let mut peers = [list_peers(&HONEST, 2), list_silent_peers(3), vec![filtered.clone(); 3]].concat();
        peers.rotate_left(seed as usize % 8);
        peers
            .iter_mut()
            .for_each(|peer| peer.relay_fault = superblock_testkit::adversary::RelayFault::OmitAll);
        assert_adopts_honest_tip(&SyncSetup { seed, ..create_setup(&HONEST, peers) }.run_sync());
    }
}

#[test]
fn a_dead_minority_prevents_no_first_sync_without_udp() {
    let datagrams = DatagramService::Dropped;
    let live = SimulatedPeer { datagrams, ..SimulatedPeer::from_prover(&HONEST) };
    let result =
        create_setup(&HONEST, [list_silent_peers(3), vec![live; 5]].concat()).run_sync().outcome.result;
    assert!(result.is_ok(), "T36: a dead minority prevented a sync without UDP");
}
