//! A relay chooses the replica that it asks, and how often it answers. A simulated relay asks the nearest replica.

use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::chains::build_branch;

use crate::{fixture::*, late_claims::list_consecutive_stallers};

#[test]
fn a_lagging_replica_does_not_end_the_window_of_a_machine_that_was_asked() {
    let lagging = SimulatedPeer::from_prover(&build_branch(&HONEST, HONEST_HEIGHT - 2, 0, 0));
    let run_sync = |replicas| {
        let peer =
            SimulatedPeer { round_trip: to_duration(800), replicas, ..SimulatedPeer::from_prover(&HONEST) };
        create_setup(&HONEST, [vec![peer], list_peers(&build_fork(2, 1), 7)].concat()).run_sync()
    };
    assert_adopts_honest_tip(&run_sync(Vec::new()));
    assert_adopts_honest_tip(&run_sync(vec![lagging]));
}

#[test]
fn a_relayed_claim_of_an_unready_replica_does_not_replace_fresh_support() {
    let mut refusals = Vec::new();
    for (round_trip, seed) in
        [110, 90, 30].into_iter().flat_map(|round_trip| (0..4).map(move |seed| (round_trip, seed)))
    {
        let unready = SimulatedPeer {
            round_trip: to_duration(round_trip),
            ..SimulatedPeer::from_syncing_prover(&LIGHTER)
        };
        let mut peers = [list_consecutive_stallers(), list_peers(&LIGHTER, 12)].concat();
        peers[3].replicas = vec![unready];
        let record = SyncSetup { seed, ..create_setup(&HONEST, peers) }.run_with_quorum(&LIGHTER);
        refusals.extend(
            record.outcome.result.err().map(|reason| (round_trip, seed, reason.get_code(), record.elapsed)),
        );
    }
    assert_eq!(refusals, [], "(round_trip of the unready replica, seed, reason, elapsed)");
}
