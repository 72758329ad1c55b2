//! What a sync sends while most machines, or all relays, bring no claims.

use superblock_simulator::{PeerRecord, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_testkit::adversary::RelayFault;
use superblock_wire::datagram::DatagramRequest;

use crate::fixture::*;

const SYNC_COUNT: usize = 40;

fn run_returning_syncs(peers: &[SimulatedPeer]) -> Vec<(usize, SyncRecord)> {
    let run_sync = |seed: usize| {
        let (mut peers, offset) = (peers.to_vec(), seed % peers.len());
        peers.rotate_right(offset);
        let mut setup = SyncSetup { seed: seed as u64, ..create_setup(&HONEST, peers) };
        setup.options.has_used_datagrams = true;
        (offset, setup.run_sync())
    };
    (0..SYNC_COUNT).map(run_sync).collect()
}

/// Under an overload only the hostile peers answer, and the packets to the others sustain it.
#[test]
#[should_panic(expected = "L1: ")]
fn answers_of_a_hostile_minority_cause_few_packets_to_silent_peers() {
    let hostile = SimulatedPeer { relay_fault: RelayFault::Ignore, ..stop_after_claim(&HONEST) };
    let is_hostile = |index: usize| index.is_multiple_of(3);
    let create_peer = |index| if is_hostile(index) { hostile.clone() } else { SimulatedPeer::new_silent() };
    let (mut datagram_count, mut connect_count) = (0, 0);
    for (offset, record) in run_returning_syncs(&Vec::from_iter((0..21).map(create_peer))) {
        let peers = record.peers.iter().enumerate().filter(|(index, _)| !is_hostile(index + 21 - offset));
        for (_, PeerRecord { datagrams, connection_count, .. }) in peers {
            datagram_count += datagrams.len();
            connect_count += connection_count;
        }
    }
    assert!(
        datagram_count <= 25 * SYNC_COUNT && connect_count <= 2 * SYNC_COUNT,
        "L1: {SYNC_COUNT} syncs sent {datagram_count} datagrams and {connect_count} connects to silent peers"
    );
}

/// Each further entry would add a ticket, and omit the same claims.
#[test]
fn a_sync_whose_busy_relay_reaches_no_peer_needs_no_further_entry() {
    let peer = SimulatedPeer::from_prover(&HONEST).add_overload_marks();
    let peers = vec![SimulatedPeer { relay_fault: RelayFault::OmitAll, ..peer }; 20];
    for (_, record) in run_returning_syncs(&peers) {
        assert_adopts_honest_tip(&record);
        let datagrams = record.peers.iter().flat_map(|peer| &peer.datagrams);
        let hellos = datagrams.filter(|(_, request)| matches!(request, DatagramRequest::Hello { .. }));
        assert_eq!(hellos.count(), 1);
    }
}
