//! With default options, no number of peers overrules a claim, and every drawn machine is heard.

use std::time::Duration;

use superblock_client_core::sync::UndecidedReason;
use superblock_simulator::{DatagramService, SimulatedPeer};
use superblock_testkit::adversary::{Fault, RelayFault, Strategy};

use super::setup::*;
use crate::fixture::*;

#[test]
fn no_number_of_peers_overrules_a_stalled_honest_claim() {
    for hostile_count in [7, 12, 19, 31, 99] {
        for record in run_both_clients(oppose_peer(stop_after_claim(&HONEST), hostile_count)) {
            assert_blocked_by(&record, [0]);
        }
    }
}

#[test]
fn a_remembered_honest_peer_is_heard() {
    let remembered = SimulatedPeer { is_remembered: true, ..SimulatedPeer::from_prover(&HONEST) };
    run_both_clients(oppose_peer(remembered, 23)).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn a_replica_on_the_lighter_fork_does_not_answer_for_a_slower_one() {
    let distant = SimulatedPeer { round_trip: to_duration(600), ..SimulatedPeer::from_prover(&HONEST) };
    let peer = SimulatedPeer { replicas: vec![distant], ..SimulatedPeer::from_prover(&LIGHTER) };
    run_both_clients(oppose_peer(peer, 7)).iter().for_each(assert_adopts_honest_tip);
}

#[test]
fn a_dead_replica_costs_one_window() {
    let peer = SimulatedPeer { replicas: list_silent_peers(1), ..SimulatedPeer::from_prover(&HONEST) };
    for record in run_both_clients([vec![peer], list_peers(&HONEST, 19)].concat()) {
        assert_adopts_honest_tip(&record);
        assert!(record.elapsed >= WINDOW, "{:?}", record.elapsed);
        assert_ends_within(&record, 6000);
    }
}

#[test]
fn a_faulty_peer_gives_the_honest_tip_or_a_refusal_that_names_it() {
    for strategy in [Strategy::InflatedWork, Strategy::PrivateFork] {
        for fault in [Fault::Silence, Fault::Reset, Fault::ClaimOnly, Fault::UnknownTip, Fault::Drip, Fault::Flood] {
            let hostile = SimulatedPeer::from_adversary(&build_adversary(strategy, fault, 0));
            for record in run_both_clients([vec![hostile], list_peers(&HONEST, 23)].concat()) {
                assert_honest_or_blocked_by(&record, [0]);
            }
        }
    }
}

#[test]
fn a_lighter_claim_on_a_short_orphaned_branch_is_beaten_without_its_peer() {
    for record in run_both_clients([vec![stop_after_claim(&build_fork(100, 2))], list_peers(&HONEST, 7)].concat()) {
        assert_adopts_honest_tip(&record);
    }
}

/// The node's kernel completes each connect, and its queues are longer than a window.
#[test]
fn an_honest_peer_that_cannot_serve_repeated_requests_prevents_a_lighter_fork() {
    let overloaded = SimulatedPeer { response_delay: 3 * WINDOW, ..SimulatedPeer::from_prover(&HONEST) };
    let result = set_up_new_client(oppose_peer(overloaded, 7)).run_sync().outcome.result;
    assert!(
        !result.is_ok_and(|chain| chain.tip() == LIGHTER.tip()),
        "T8: an overloaded honest node did not prevent the lighter fork"
    );
}

/// The inputs are those of a paused node, or of a dead one behind a transparent proxy.
#[test]
fn an_honest_peer_that_serves_no_request_for_13_s_prevents_a_lighter_fork_only_with_monitors() {
    let overloaded = SimulatedPeer { response_delay: 5 * WINDOW, ..SimulatedPeer::from_prover(&HONEST) };
    let setup = set_up_new_client(oppose_peer(overloaded, 7));
    assert_adopts(&setup.run_sync(), &LIGHTER);
    assert_refuses(&setup.with_monitors(&HONEST).run_sync(), "below_attested_work");
}

#[test]
#[should_panic(expected = "T8: ")]
fn an_unheard_honest_peer_prevents_a_lighter_fork_without_monitors() {
    let record = set_up_new_client(oppose_peer(start_late(&HONEST, 5 * WINDOW), 7)).run_sync();
    let tip = record.outcome.result.map(|chain| chain.tip()).ok();
    assert!(tip != Some(LIGHTER.tip()), "T8: the lighter fork won");
}

#[test]
fn a_paused_peer_blocks_no_sync() {
    for (deadline_milliseconds, limit_milliseconds) in [(45_000, 14_500), (10_000, 6500)] {
        let paused = start_late(&HONEST, to_duration(3_600_000));
        let mut setup = set_up_new_client([vec![paused], list_peers(&HONEST, 19)].concat());
        setup.options.deadline = to_duration(deadline_milliseconds);
        let record = setup.run_sync();
        assert_adopts_honest_tip(&record);
        assert_ends_within(&record, limit_milliseconds);
    }
}

#[test]
fn a_silent_outage_after_the_claims_names_no_peer() {
    for end in [9, 17, 30, 60].map(Duration::from_secs) {
        let record = crate::uplink::sync_during_outage(Duration::from_secs(2)..end, false, false);
        match &record.outcome.result {
            Err(reason) if end.as_secs() > 17 => assert_eq!(reason, &UndecidedReason::Deadline),
            _ => assert_adopts_honest_tip(&record),
        }
    }
}

/// The hostile peers' silence looks like an outage, after which the honest peer's connection is replaced.
#[test]
fn a_replaced_connection_to_an_overloaded_peer_gets_the_whole_wait() {
    let honest = SimulatedPeer { datagrams: DatagramService::Dropped, ..SimulatedPeer::from_prover(&HONEST) };
    let mut peers = [list_peers(&LIGHTER, 6), list_silent_peers(1)].concat();
    for peer in &mut peers[..6] {
        peer.relay_fault = RelayFault::OmitAll;
        peer.partitions.push(to_duration(2500)..to_duration(5500));
    }
    peers.push(SimulatedPeer { response_delay: to_duration(9000), ..honest });
    let result = create_setup(&HONEST, peers).run_sync().outcome.result;
    assert_ne!(result.map(|chain| chain.tip()), Ok(LIGHTER.tip()));
}
