//! The least and the greatest value of each option, against hostile peers of several kinds.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    time::Duration,
};

use superblock_client_core::sync::{SyncOptions, Transport};
use superblock_simulator::{SimulatedMonitor, SimulatedPeer, SyncSetup};
use superblock_testkit::chains::{build_false_claim, build_stored_chain};

use crate::fixture::*;

#[test]
fn extreme_options_cause_no_panic_and_no_lighter_tip() {
    let setters: [fn(&mut SyncOptions); 18] = [
        |options| options.peer_count = 0,
        |options| options.peer_count = usize::MAX,
        |options| options.minimum_peers = Some(0),
        |options| options.minimum_peers = Some(usize::MAX),
        |options| options.minimum_work = u128::MAX,
        |options| options.reference_difficulty = Some(0),
        |options| options.reference_difficulty = Some(u128::MAX),
        |options| options.deadline = Duration::MAX,
        |options| options.claim_timeout = Duration::MAX,
        |options| options.request_timeout = Duration::ZERO,
        |options| options.request_timeout = Duration::MAX,
        |options| options.hedge_delay = Duration::ZERO,
        |options| options.hedge_delay = Duration::MAX,
        |options| options.security_bits = 0,
        |options| options.security_bits = u32::MAX,
        |options| options.close_race_ratio = 0.0,
        |options| options.close_race_ratio = -1.0,
        |options| options.close_race_ratio = f64::NAN,
    ];
    let false_claims = [3000, 3100].map(|depth| build_false_claim(&HONEST, depth, 2.0));
    let peers = vec![
        SimulatedPeer::from_prover(&HONEST),
        SimulatedPeer::from_prover(&LIGHTER).add_flood(100),
        SimulatedPeer::from_prover(&build_fork(HONEST_HEIGHT, 0)),
        SimulatedPeer::from_prover(&build_fork(HONEST_HEIGHT, 1)),
        SimulatedPeer::from_prover_sequence(false_claims.into()),
        SimulatedPeer::new_unreachable(),
    ];
    let mut failures = Vec::new();
    let stored = build_stored_chain(&build_fork(2000, 100));
    for (transport, stored) in [(Transport::Datagrams, None), (Transport::Proxy, Some(stored))] {
        for set_option in setters {
            let mut setup = SyncSetup { stored: stored.clone(), ..create_setup(&HONEST, peers.clone()) };
            setup.options.transport = transport;
            set_option(&mut setup.options);
            let attested = setup.clone().with_probing_monitors(&HONEST);
            let mut unattested = attested.clone();
            unattested.monitors.fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
            for (index, setup) in [setup, attested, unattested].into_iter().enumerate() {
                let result = catch_unwind(AssertUnwindSafe(|| setup.run_sync().outcome.result.ok()));
                if !result.is_ok_and(|chain| chain.is_none_or(|chain| chain.tip() == HONEST.tip())) {
                    failures.push((index, setup.options));
                }
            }
        }
    }
    assert_eq!(failures, []);
}
