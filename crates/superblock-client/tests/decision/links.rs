//! Links that filter, duplicate or delay datagrams.

use superblock_simulator::{ReplyFilter, SimulatedPeer, SyncSetup};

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
        assert!(request_count <= 14, "{request_count} requests");
    }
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
