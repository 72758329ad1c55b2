//! Links that filter, duplicate or delay datagrams.

use std::time::Duration;

use superblock_simulator::{ReplyFilter, SimulatedPeer, SyncRecord, SyncSetup};
use superblock_wire::datagram::DatagramRequest;

use crate::{
    datagrams::setup::{run_both_clients, set_up_both_clients},
    fixture::*,
};

#[test]
fn duplicated_replies_cost_no_time() {
    let peer = SimulatedPeer::from_prover(&HONEST).alter_datagrams(|_, _, actions| {
        actions.into_iter().flat_map(|action| [action.clone(), action]).collect()
    });
    for record in run_both_clients(vec![peer; 20]) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 220);
    }
}

#[test]
fn a_dead_peer_on_a_600_ms_link_costs_the_live_ones_few_requests() {
    let peer = SimulatedPeer { round_trip: to_duration(600), ..SimulatedPeer::from_prover(&HONEST) };
    for record in run_both_clients([list_silent_peers(1), vec![peer; 19]].concat()) {
        assert_adopts_honest_tip(&record);
        let request_count: usize =
            record.peers[1..].iter().map(|peer| peer.datagrams.len() + peer.message_count).sum();
        let request_count = request_count
            - list_request_times(&record, |request| matches!(request, DatagramRequest::Hello { .. })).len();
        assert!(request_count <= 15, "{request_count} requests");
    }
}

#[test]
fn seven_silent_peers_cost_less_than_5_s() {
    let record = create_setup(&HONEST, [list_silent_peers(7), list_peers(&HONEST, 13)].concat()).run_sync();
    assert_adopts_honest_tip(&record);
    assert_meets_released_limit(record.elapsed, 5000);
}

#[test]
fn a_link_that_passes_only_some_replies_falls_back_to_tcp() {
    for reply_filter in [ReplyFilter::First(4), ReplyFilter::OneIn(4)] {
        for (setup, seed) in set_up_both_clients(list_peers(&HONEST, 20)).iter().cycle().zip(0..20) {
            let record = SyncSetup { reply_filter, seed, ..setup.clone() }.run_sync();
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, 10_000);
        }
    }
}

fn list_request_times(record: &SyncRecord, is_selected: fn(&DatagramRequest) -> bool) -> Vec<Duration> {
    let datagrams = record.peers.iter().flat_map(|peer| &peer.datagrams);
    datagrams.filter(|(_, request)| is_selected(request)).map(|(time, _)| *time).collect()
}

#[test]
fn the_update_is_requested_together_with_the_claims() {
    let mut peers = [list_silent_peers(1), list_peers(&HONEST, 19)].concat();
    peers[7].round_trip = to_duration(180);
    for record in run_both_clients(peers) {
        assert_adopts_honest_tip(&record);
        let data_times =
            list_request_times(&record, |request| matches!(request, DatagramRequest::Data { .. }));
        assert_eq!(data_times, [record.peers[0].asked_time.unwrap()]);
    }
}

#[test]
fn a_sync_ends_as_soon_as_a_second_source_has_sent_the_update() {
    let withholding = SimulatedPeer::from_prover(&HONEST).withhold_datagram_data();
    let fastest = SimulatedPeer { round_trip: to_duration(99), ..withholding };
    for record in run_both_clients([vec![fastest], list_peers(&HONEST, 19)].concat()) {
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, 550);
    }
}

#[test]
fn a_link_that_loses_a_fifth_of_its_packets_settles_a_dispute() {
    let peers = [list_peers(&LIGHTER, 3), list_peers(&HONEST, 13), list_peers(&LIGHTER, 4)].concat();
    for (setup, seed) in set_up_both_clients(peers).iter().cycle().zip(0..20) {
        assert_adopts_honest_tip(&SyncSetup { loss_probability: 0.2, seed, ..setup.clone() }.run_sync());
    }
}

/// The first address of each name is of a family that the network drops.
#[test]
fn a_link_without_udp_and_one_address_family_syncs() {
    let peer = SimulatedPeer { replicas: list_peers(&HONEST, 1), ..SimulatedPeer::new_silent() };
    for (has_used_datagrams, limit_milliseconds) in [(false, 10_000), (true, 45_000)] {
        for seed in 0..10 {
            let mut setup =
                SyncSetup { seed, blocks_udp: true, ..create_setup(&HONEST, vec![peer.clone(); 20]) };
            setup.options.has_used_datagrams = has_used_datagrams;
            let record = setup.run_sync();
            assert_adopts_honest_tip(&record);
            assert_ends_within(&record, limit_milliseconds);
        }
    }
}
