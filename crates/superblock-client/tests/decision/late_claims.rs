//! Claims that are not the first answer of their machine.

use superblock_simulator::SimulatedPeer;
use superblock_testkit::chains::{build_branch, build_false_claim};

use crate::fixture::*;

/// Returns a peer that serves [`LIGHTER`], and from `milliseconds` on claims a false tip without serving it.
fn claim_false_tip_from(milliseconds: u64) -> SimulatedPeer {
    let (time, tip) = (to_duration(milliseconds), build_false_claim(&HONEST, 3000 + milliseconds / 10, 2.0));
    SimulatedPeer::from_tip_change(&LIGHTER, time, &tip).withhold_data_from(time)
}

/// Returns three peers that stall one after another, for 15 s in total.
pub fn list_consecutive_stallers() -> Vec<SimulatedPeer> {
    [0, 4000, 9000].map(claim_false_tip_from).into()
}

#[test]
fn the_failure_of_a_hostile_late_claim_does_not_stall_an_honest_one() {
    let honest = SimulatedPeer::from_tip_change(&LIGHTER, to_duration(14_000), &HONEST);
    let honest = SimulatedPeer { round_trip: to_duration(80), ..honest };
    let peers = [vec![honest], list_consecutive_stallers(), list_peers(&LIGHTER, 12)].concat();
    assert_honest_or_blocked_by(&create_setup(&HONEST, peers).run_sync(), 1..4);
}

#[test]
fn honest_peers_that_claim_a_new_block_in_an_old_sync_are_not_remembered() {
    let extension = build_branch(&HONEST, HONEST_HEIGHT, 1, 1);
    let honest = SimulatedPeer::from_tip_change(&HONEST, to_duration(3000), &extension);
    let record = create_setup(&HONEST, [list_consecutive_stallers(), vec![honest; 17]].concat())
        .run_with_quorum(&extension);
    assert_adopts(&record, &extension);
    assert_eq!(Vec::from_iter(record.outcome.peers[3..].iter().map(|peer| peer.fault)), [None; 17]);
}

#[test]
fn an_honest_majority_that_changes_its_tip_in_an_old_sync_wins() {
    for new in [build_branch(&HONEST, HONEST_HEIGHT, 5, 1), build_fork(3, 6)] {
        let honest = SimulatedPeer::from_tip_change(&HONEST, to_duration(14_000), &new);
        let peers = [list_consecutive_stallers(), vec![honest; 13]].concat();
        // With monitors, the sync ends before the change.
        assert_adopts(&create_setup(&HONEST, peers).run_with_monitored_tip(&new, &HONEST, &HONEST), &new);
    }
}

#[test]
fn a_quorum_overrules_stallers_with_slow_connects() {
    let delay_connect = |peer, delay| SimulatedPeer { connect_delay: to_duration(delay), ..peer };
    let mut peers = Vec::from([0, 4000].map(|time| delay_connect(claim_false_tip_from(time), 4700)));
    peers[0].response_delay = to_duration(3500);
    peers.extend(list_peers(&HONEST, 18));
    peers[1].round_trip = to_duration(50);
    let record = create_setup(&HONEST, peers).run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 25_000);
    assert_meets_delay_target(record.elapsed);
}

/// Each late claim starts a timeout of its own, and these follow one another.
#[test]
#[should_panic(expected = "T13: hostile peers delayed a sync by 20 s or more")]
fn a_quorum_overrules_stallers_that_claim_at_the_end_of_their_windows_within_20_s() {
    let delay_claim = |depth| SimulatedPeer {
        connect_delay: to_duration(3300),
        response_delay: to_duration(6700),
        ..stop_after_claim(&build_false_claim(&HONEST, depth, 2.0))
    };
    let mut peers = list_peers(&HONEST, 20);
    (peers[0], peers[19]) = (delay_claim(3000), delay_claim(3100));
    peers[1] = SimulatedPeer {
        connect_delay: to_duration(4700),
        round_trip: to_duration(50),
        ..claim_false_tip_from(16_000)
    };
    let record = create_setup(&HONEST, peers).run_with_quorum(&HONEST);
    assert_adopts_honest_tip(&record);
    assert_ends_within(&record, 32_000);
    assert_meets_delay_target(record.elapsed);
}
