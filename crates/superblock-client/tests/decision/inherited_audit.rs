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
