//! Promise 3: the ways in which a lighter fork wins against an unheard honest peer of a list without monitors.

use std::{sync::Arc, time::Duration};

use strum::VariantArray;
use superblock_client_core::sync::PeerOutcome;
use superblock_client_core::sync::UndecidedReason;
use superblock_proof::Prover;
use superblock_simulator::{FOREVER, SimulatedMonitor, SimulatedPeer, SyncSetup};
use superblock_testkit::{adversary::AttestationFault, chains::build_false_claim};

use super::{fill_list, set_up_clients};
use crate::fixture::*;

/// The last one has a replica on `fork`.
fn list_unheard_peers(fork: &Arc<Prover>) -> [SimulatedPeer; 5] {
    let honest = SimulatedPeer::from_prover(&HONEST);
    [
        SimulatedPeer::new_silent(),
        SimulatedPeer::new_unreachable(),
        start_late(&HONEST, FOREVER),
        honest.clone().add_partition(Duration::ZERO..FOREVER),
        SimulatedPeer { replicas: list_silent_peers(1), ..SimulatedPeer::from_prover(fork) },
    ]
}

#[test]
fn an_unheard_honest_peer_lets_a_fork_win_only_without_monitors() {
    for fork in [build_fork(2, 1), build_fork(120, 60), build_fork(4000, 2800)] {
        for peer in list_unheard_peers(&fork) {
            for setup in set_up_clients(&[vec![peer], list_peers(&fork, 7)].concat()) {
                assert_refuses(&setup.run_sync(), "below_attested_work");
                let setup = SyncSetup { stored: None, ..setup };
                assert_adopts(&SyncSetup { monitors: Vec::new(), ..setup }.run_sync(), &fork);
            }
        }
    }
}

#[test]
fn no_fork_wins_once_the_monitors_are_unheard_too() {
    for peer in list_unheard_peers(&LIGHTER) {
        for dead_count in [2, 3] {
            for mut setup in set_up_clients(&oppose_peer(peer.clone(), 7)) {
                setup.monitors[..dead_count].fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
                assert_refuses(&setup.run_sync(), "unattested");
            }
        }
    }
}

#[test]
fn no_hostile_entry_and_no_single_monitor_lowers_the_floor() {
    for fault in AttestationFault::VARIANTS {
        for mut setup in set_up_clients(&oppose_peer(SimulatedPeer::new_silent(), 7)) {
            setup.peers.iter_mut().for_each(|peer| peer.attestation_fault = *fault);
            setup.monitors[1] =
                SimulatedMonitor { is_compromised: true, ..SimulatedMonitor::from_prover(&LIGHTER) };
            let result = setup.run_sync().outcome.result.map(|chain| chain.tip());
            assert!(
                matches!(
                    result,
                    Err(UndecidedReason::Unattested | UndecidedReason::BelowAttestedWork { .. })
                ),
                "{fault}: {result:?}"
            );
        }
    }
}

#[test]
fn a_forgery_that_claims_the_attested_work_fails_its_audit() {
    for ratio in [1.0, 2.0] {
        let forgers = list_peers(&build_false_claim(&HONEST, 3000, ratio), 7);
        for setup in set_up_clients(&[list_silent_peers(1), forgers].concat()) {
            assert!(setup.run_sync().outcome.result.is_err());
        }
    }
}

/// A resolver can hide the current machines of a name.
#[test]
fn a_peer_whose_only_known_machine_lags_lets_no_stale_chain_win() {
    let stale = build_fork(500, 0);
    for peer in [SimulatedPeer::from_prover(&stale), SimulatedPeer::from_syncing_prover(&stale)] {
        for setup in set_up_clients(&[vec![peer], list_peers(&stale, 7)].concat()) {
            assert_refuses(&setup.run_sync(), "below_attested_work");
        }
    }
}

#[test]
fn a_peer_without_an_address_needs_the_floor() {
    let peer = SimulatedPeer { has_address: false, ..SimulatedPeer::new_silent() };
    for setup in set_up_clients(&oppose_peer(peer.clone(), 7)) {
        assert_refuses(&setup.run_sync(), "below_attested_work");
    }
    for mut setup in set_up_clients(&[vec![peer], list_peers(&HONEST, 7)].concat()) {
        assert_adopts_honest_tip(&setup.run_sync());
        setup.monitors.fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
        assert_refuses(&setup.run_sync(), "unattested");
        setup.monitors.clear();
        assert_refuses(&setup.run_sync(), "unresolved_name");
    }
}

#[test]
fn compromised_monitors_cannot_overrule_a_drawn_honest_peer() {
    let monitor = SimulatedMonitor {
        faulty_keys: vec![0],
        is_compromised: true,
        ..SimulatedMonitor::from_prover(&build_fork(1000, 0))
    };
    let run_syncs = |peer| {
        let setups = set_up_clients(&oppose_peer(peer, 7)).into_iter();
        setups.map(|setup| SyncSetup { monitors: vec![monitor.clone(); 3], ..setup.with_quorum() }.run_sync())
    };
    run_syncs(start_late(&HONEST, to_duration(3500))).for_each(|record| assert_adopts_honest_tip(&record));
    run_syncs(stop_after_claim(&HONEST)).for_each(|record| assert_blocked_by(&record, [0]));
}

/// The floor needs a majority of the listed monitors, which then includes the compromised one.
#[test]
fn a_compromised_monitor_blocks_syncs_while_another_is_dead() {
    let mut setup = SyncSetup::new(&HONEST, list_peers(&HONEST, 24)).with_monitors(&HONEST);
    setup.monitors[0] = SimulatedMonitor::from_prover(&build_false_claim(&HONEST, 3000, 2.0));
    setup.monitors[1] = SimulatedMonitor::new(SimulatedPeer::new_silent());
    assert_refuses(&setup.run_sync(), "below_attested_work");
}

#[test]
fn a_draw_of_only_stallers_is_refused_before_the_deadline() {
    let build_staller = |index: u64| stop_after_claim(&build_false_claim(&HONEST, 1000 + 100 * index, 2.0));
    for mut setup in set_up_clients(&Vec::from_iter((0..7).map(build_staller))) {
        for monitors in [std::mem::take(&mut setup.monitors), Vec::new()] {
            let record = SyncSetup { monitors, ..setup.clone() }.run_sync();
            assert_refuses(&record, "no_verifiable_proof");
            assert_ends_within(&record, 20_000);
        }
    }
}

/// The peer is ready in its first claim. Then it starts to catch up, and says so in place of the data.
#[test]
fn an_unattested_sync_refuses_once_a_ready_peer_has_become_unready() {
    let (old, parent) = (SimulatedPeer::from_prover(&LIGHTER), build_fork(1, 0));
    let new = SimulatedPeer::from_syncing_prover(&parent);
    let peer = SimulatedPeer::new(
        move |context| (new.accept_connection)(context),
        move |context, datagram| (old.answer_datagram)(context, datagram),
    );
    let mut setup =
        SyncSetup::new(&HONEST, fill_list(&[peer.withhold_datagram_data()])).with_monitors(&HONEST);
    setup.monitors.fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
    let record = setup.run_sync();
    assert_eq!(list_outcomes(&record)[0], PeerOutcome::Syncing);
    assert_refuses(&record, "unattested");
}
