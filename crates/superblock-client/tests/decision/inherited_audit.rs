//! An extension that inherits the audit of one of its last k blocks.

use superblock_simulator::SimulatedPeer;
use superblock_testkit::chains::{build_branch, build_false_claim};

use crate::fixture::*;

#[test]
fn an_inherited_audit_does_not_suppress_a_close_race() {
    let depth = HONEST.view().consensus().suffix_length();
    let (rival, extension) = (build_fork(depth, depth - 1), build_branch(&HONEST, HONEST_HEIGHT, 4, 1));
    for change_time in [0, 4000] {
        let honest = SimulatedPeer::from_tip_change(&HONEST, to_duration(change_time), &extension);
        let staller = stop_after_claim(&build_false_claim(&HONEST, 3000, 2.0));
        let peers = [vec![staller], list_peers(&rival, 1), vec![honest; 18]].concat();
        let result = create_setup(&HONEST, peers).run_sync().outcome.result;
        assert_eq!(result.ok().map(|chain| chain.stable_tip().height), None, "change_time {change_time}");
    }
}

#[test]
fn a_late_heavier_branch_is_audited_against_the_extension_of_an_audited_rival() {
    let base = build_fork(450, 240);
    let extension = build_branch(&base, base.tip().height, 20, 7);
    let create_peer = |prover, milliseconds| SimulatedPeer {
        round_trip: to_duration(milliseconds),
        ..SimulatedPeer::from_prover(prover)
    };
    let lightest = build_fork(450, 160);
    for round_trip in [400, 1200] {
        let mut peers = vec![create_peer(&base, 40); 5];
        peers.extend([
            create_peer(&lightest, 40),
            create_peer(&extension, round_trip),
            create_peer(&HONEST, round_trip),
        ]);
        assert_adopts_honest_tip(&create_setup(&HONEST, peers).run_sync());
    }
}
