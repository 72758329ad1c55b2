//! An honest peer whose first claim arrives in an old sync, and which then answers every round.

use superblock_simulator::SimulatedPeer;

use crate::{fixture::*, late_claims::list_consecutive_stallers};

#[test]
fn a_late_first_claim_gets_a_whole_round_before_it_is_overruled() {
    let mut failures = Vec::new();
    for start_time in (11_000..16_000).step_by(500) {
        let honest =
            SimulatedPeer { round_trip: to_duration(300), ..start_late(&HONEST, to_duration(start_time)) };
        let peers = [vec![honest], list_consecutive_stallers(), list_peers(&LIGHTER, 12)].concat();
        let record = create_setup(&HONEST, peers).run_sync();
        if record.outcome.peers[0].is_overruled {
            failures.push((start_time, record.elapsed - record.peers[0].claims[0].time));
        }
    }
    assert_eq!(failures, [], "(start_time, time from the claim to the adoption of the lighter tip)");
}
