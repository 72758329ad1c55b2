//! Requests to hostile peers that queue on the client's uplink ahead of those to an honest peer.

use superblock_simulator::SyncSetup;
use superblock_testkit::chains::{build_false_claim, build_stored_chain};

use crate::fixture::*;

#[test]
fn a_slow_uplink_with_31_hostile_peers_causes_no_lighter_tip() {
    let stallers = Vec::from_iter(
        (0..11).map(|index| stop_after_claim(&build_false_claim(&HONEST, 3000 + 100 * index, 2.0))),
    );
    let lists = [
        [stallers, list_peers(&LIGHTER, 20), list_peers(&HONEST, 1)].concat(),
        [list_peers(&LIGHTER, 5), list_silent_peers(14), list_peers(&LIGHTER, 12), list_peers(&HONEST, 1)]
            .concat(),
    ];
    let (stored, mut failures) = (build_stored_chain(&LIGHTER), Vec::new());
    for (index, peers) in lists.iter().enumerate() {
        for link_bits_per_second in [16_000, 32_000, 64_000] {
            let setup = SyncSetup {
                link_bits_per_second,
                stored: Some(stored.clone()),
                ..create_setup(&HONEST, peers.clone())
            };
            let record = setup.run_sync();
            if record.outcome.result.is_ok_and(|chain| chain.tip() != HONEST.tip()) {
                failures.push((index, link_bits_per_second));
            }
        }
    }
    assert_eq!(failures, [], "(list index, link_bits_per_second) of the syncs that adopted the lighter fork");
}
