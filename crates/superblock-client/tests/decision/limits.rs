//! The clock, the link and the budgets.

use std::{sync::Arc, time::Duration};

use superblock_client_core::sync::{HEADER_BUDGET, PeerOutcome};
use superblock_proof::Prover;
use superblock_testkit::adversary::Fault;
use superblock_testkit::adversary::Strategy;
use superblock_testkit::branch::mine_branch;
use superblock_simulator::SimulatedPeer;
use superblock_simulator::SyncSetup;

use super::setup::*;
use crate::fixture::*;

const DAY_SECONDS: i64 = 24 * 60 * 60;

#[test]
fn a_wrong_clock_only_prevents_a_decision() {
    // The fork's tip is three days older than the honest one, so a slow clock would favour it.
    let peers = outnumber_honest_peer(SimulatedPeer::from_prover(&build_fork(FORK_DEPTH, 700)));
    let run_sync = |clock_offset_seconds| {
        SyncSetup { clock_offset_seconds, ..set_up_new_client(peers.clone()) }.run_sync()
    };
    let [slow, fast] = [-3 * DAY_SECONDS, 3 * DAY_SECONDS].map(run_sync);
    assert_refuses(&slow, "future_chain");
    assert_refuses(&fast, "stale_chain");
    assert_eq!([list_outcomes(&slow), list_outcomes(&fast)], [[PeerOutcome::Undecided; 8]; 2]);
    for offset in [-DAY_SECONDS / 2, DAY_SECONDS / 2] {
        assert_adopts(&run_sync(offset), &HONEST);
    }
}

#[test]
fn the_only_honest_peer_is_heard_on_a_slow_link_that_others_fill() {
    let faults = [Fault::None, Fault::Flood, Fault::Repeat, Fault::Fragment, Fault::Trickle];
    for (seed, fault) in (0..20).zip(faults.into_iter().cycle()) {
        let strategy = if seed % 2 == 0 { Strategy::Garbage } else { Strategy::InflatedWork };
        let mut peers =
            outnumber_honest_peer(SimulatedPeer::from_adversary(&build_adversary(strategy, fault, seed)));
        peers.extend(list_peers(&build_fork(1000, 300), 12));
        peers.iter_mut().for_each(|peer| peer.round_trip = Duration::from_millis(400));
        peers[7].pauses.push(Duration::ZERO..Duration::from_secs(2));
        let setup = SyncSetup {
            link_bits_per_second: 400_000,
            loss_probability: 0.02,
            seed,
            ..set_up_new_client(peers) };
        let record = setup.run_sync();
        // The length of a frame is not authenticated, so a flood refutes nothing.
        if fault == Fault::Flood {
            assert_honest_or_blocked_by(&record, 0..7);
        } else {
            assert_adopts_honest_tip(&record);
        }
    }
}

#[test]
fn a_link_of_16_or_32_kbit_per_second_is_enough() {
    for link_bits_per_second in [16_000, 32_000] {
        for seed in 0..20 {
            let peers =
                vec![
                    SimulatedPeer { round_trip: to_duration(400), ..SimulatedPeer::from_prover(&HONEST) };
                    20
                ];
            for setup in set_up_both_clients(peers) {
                let record =
                    SyncSetup { link_bits_per_second, loss_probability: 0.02, seed, ..setup }.run_sync();
                assert_adopts_honest_tip(&record);
            }
        }
    }
}

#[test]
fn fast_or_slow_hostile_peers_shorten_no_timeout() {
    for hostile_delay in [0, 1000, 3000].map(to_duration) {
        for honest_index in [0, 7] {
            let hostile = SimulatedPeer {
                round_trip: to_duration(1),
                response_delay: hostile_delay,
                ..SimulatedPeer::from_prover(&LIGHTER)
            };
            let mut peers = vec![hostile; 32];
            peers[honest_index] =
                delay_rounds(&HONEST, to_duration(4700)).add_pause(Duration::ZERO..to_duration(3900));
            assert_adopts_honest_tip(&set_up_new_client(peers).run_sync());
        }
    }
}

#[test]
fn the_deadline_gives_no_lighter_tip() {
    for (peer, expected_code) in [
        (delay_rounds(&HONEST, to_duration(2000)), "silent_higher_claim"),
        (stop_after_claim(&HONEST), "silent_higher_claim"),
        (start_late(&HONEST, to_duration(3500)), "deadline"),
    ] {
        let mut setup = set_up_new_client(oppose_peer(peer, 31));
        setup.options.deadline = to_duration(3000);
        let record = setup.run_sync();
        assert_refuses(&record, expected_code);
        assert_ends_within(&record, 3001);
    }
}

#[test]
fn claims_expire_during_a_suspension() {
    for seed in 0..8 {
        let suspensions = vec![CLAIMED_TIME..Duration::from_secs(3600)];
        let peers = vec![SimulatedPeer::from_prover(&HONEST).withhold_datagram_data(); 8];
        assert_refuses(
            &SyncSetup { suspensions, seed, ..set_up_new_client(peers) }.run_sync(),
            "suspended",
        );
    }
}

/// Returns the most bytes of a sync with seven peers that send more than was requested, each altered by `alter_peer`.
pub fn measure_flooded_sync(alter_peer: fn(SimulatedPeer) -> SimulatedPeer) -> usize {
    let byte_counts = [Fault::Flood, Fault::Repeat, Fault::HugeCount].map(|fault| {
        let peer = alter_peer(SimulatedPeer::from_adversary(&build_adversary(Strategy::Garbage, fault, 1)));
        let record = set_up_new_client([vec![peer; 7], list_peers(&HONEST, 13)].concat()).run_with_quorum(&HONEST);
        assert_adopts(&record, &HONEST);
        record.count_bytes()
    });
    byte_counts.into_iter().max().unwrap()
}

#[test]
fn the_client_reads_from_a_connection_only_what_it_requested() {
    let byte_count = measure_flooded_sync(SimulatedPeer::withhold_datagram_data);
    assert!(byte_count < 100_000, "{byte_count}");
}

#[test]
fn audits_that_together_exceed_the_header_budget_are_refused() {
    let forks = (0..7).map(|index| build_fork(150 << index, 110 << index));
    let peers = forks.map(|fork| SimulatedPeer::from_prover(&fork)).chain(list_peers(&HONEST, 1));
    let mut setup = set_up_new_client(peers.collect());
    (setup.options.security_bits, setup.options.close_race_ratio) = (128, 1.0);
    let record = setup.run_sync();
    assert_refuses(&record, "header_budget");
    assert!(record.outcome.header_count <= HEADER_BUDGET);
}

#[test]
fn a_close_race_with_the_stored_chain_is_refused_once_its_audit_exceeds_the_budget() {
    let stored = mine_branch(HONEST.view().clone(), FORK_DEPTH, 0.98, 1).unwrap().chain;
    let record =
        set_up_returning_client(&Prover::new(Arc::new(stored)).unwrap(), list_peers(&HONEST, 8)).run_sync();
    assert_refuses(&record, "close_race");
    assert!(record.outcome.header_count <= HEADER_BUDGET);
}
