//! Claims that are not the first answer of their machine.

use superblock_testkit::simulator::{SimulatedPeer, SyncSetup, build_branch, build_false_claim};

use crate::fixture::*;

/// Returns a peer that serves [`LIGHTER`], and from `milliseconds` on claims a false tip without serving it.
fn claim_false_tip_from(milliseconds: u64) -> SimulatedPeer {
    let (time, tip) = (to_duration(milliseconds), build_false_claim(&HONEST, 3000 + milliseconds / 10, 2.0));
    SimulatedPeer::from_tip_change(&LIGHTER, time, &tip).withhold_data_from(time)
}

/// Returns three peers that stall one after another, for 15 s in total.
fn list_consecutive_stallers() -> Vec<SimulatedPeer> {
    [0, 4000, 9000].map(claim_false_tip_from).into()
}

#[test]
fn an_honest_majority_that_changes_its_tip_in_an_old_sync_wins() {
    for new in [build_branch(&HONEST, HONEST_HEIGHT, 5, 1), build_fork(3, 6)] {
        let honest = SimulatedPeer::from_tip_change(&HONEST, to_duration(14_000), &new);
        let peers = [list_consecutive_stallers(), vec![honest; 13]].concat();
        assert_adopts(&SyncSetup::new(&HONEST, peers).run_sync(), &new);
    }
}
