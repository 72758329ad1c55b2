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

#[test]
fn a_dead_minority_prevents_no_sync_that_remembers_blocked_udp() {
    let dead_masks = (0..=u8::MAX).filter(|mask| mask.count_ones() == 3);
    let mut refused_seeds = Vec::new();
    for (dead_mask, seed) in dead_masks.cycle().zip(0..280) {
        let mut peers = list_peers(&HONEST, 8);
        for index in (0..8).filter(|index| dead_mask >> index & 1 == 1) {
            peers[index] = list_silent_peers(1).remove(0);
        }
        let mut setup = create_setup(&HONEST, peers);
        (setup.seed, setup.blocks_udp, setup.options.defers_datagrams) = (seed, true, true);
        (setup.options.transport, setup.options.direct_peer_count) =
            (superblock_client_core::sync::Transport::Streams, 1);
        let record = setup.run_sync();
        if record.outcome.result.is_ok() {
            assert_adopts_honest_tip(&record);
        } else {
            refused_seeds.push(seed);
        }
    }
    assert!(refused_seeds.is_empty(), "refused_seeds is {refused_seeds:?}");
}

#[test]
fn connects_during_an_outage_leave_the_allowance_for_after_it() {
    for seed in 0..10 {
        let peers = [list_peers(&HONEST, 8), list_silent_peers(3)].concat().into_iter();
        let mut peers =
            Vec::from_iter(peers.map(|peer| peer.add_partition(to_duration(0)..to_duration(25_000))));
        peers.rotate_left(seed as usize);
        peers
            .iter_mut()
            .for_each(|peer| peer.relay_fault = superblock_testkit::adversary::RelayFault::OmitAll);
        let result = SyncSetup { seed, ..create_setup(&HONEST, peers) }.run_sync().outcome.result;
        assert_eq!(result.err(), None, "seed is {seed}");
    }
}

#[test]
fn a_sync_without_tcp_is_verified_after_a_silent_outage_at_its_start() {
    let peer = SimulatedPeer {
        connect_delay: to_duration(100_000),
        relay_fault: superblock_testkit::adversary::RelayFault::OmitAll,
        ..SimulatedPeer::from_prover(&HONEST)
    };
    let mut failures = Vec::new();
    for (has_used_datagrams, outage_milliseconds) in
        [(false, 3000), (false, 8000), (true, 3000), (true, 8000)]
    {
        let peers = vec![peer.clone().add_partition(to_duration(0)..to_duration(outage_milliseconds)); 8];
        for seed in 0..20 {
            let mut setup = SyncSetup { seed, ..create_setup(&HONEST, peers.clone()) };
            setup.options.has_used_datagrams = has_used_datagrams;
            if setup.run_sync().outcome.result.is_err() {
                failures.push((has_used_datagrams, outage_milliseconds, seed));
            }
        }
    }
    assert_eq!(failures, [], "(has_used_datagrams, outage_milliseconds, seed) of the refusals");
}

#[test]
fn distant_peers_that_answer_only_on_a_connection_complete_the_quorum() {
    let distant = SimulatedPeer {
        datagrams: DatagramService::Dropped,
        round_trip: to_duration(1200),
        ..SimulatedPeer::from_prover(&HONEST)
    };
    let mut peers = [list_peers(&HONEST, 2), list_silent_peers(3), vec![distant; 3]].concat();
    peers.iter_mut().for_each(|peer| peer.relay_fault = superblock_testkit::adversary::RelayFault::OmitAll);
    let record = create_setup(&HONEST, peers).run_sync();
    assert_adopts_honest_tip(&record);
}

#[test]
#[should_panic(expected = "T36: ")]
fn a_dead_minority_delays_no_first_sync_without_udp_by_over_two_windows() {
    for seed in 0..8 {
        let mut peers = [list_silent_peers(3), list_peers(&HONEST, 5)].concat();
        peers.rotate_left(seed as usize);
        let record = SyncSetup { seed, blocks_udp: true, ..create_setup(&HONEST, peers) }.run_sync();
        assert_adopts_honest_tip(&record);
        assert!(record.elapsed <= to_duration(8000), "T36: seed {seed} took {:?}", record.elapsed);
    }
}
