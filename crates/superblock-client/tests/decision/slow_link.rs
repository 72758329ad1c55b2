//! The time in which an honest peer's response occupies a slow link does not count against that peer.

use superblock_simulator::{SimulatedPeer, SyncSetup};

use crate::fixture::*;

#[test]
fn a_timely_peer_on_a_slow_link_is_not_overruled() {
    for link_bits_per_second in [16_000, 32_000, 64_000, 128_000] {
        for (round_trip, delay) in [(100, 0), (400, 0), (100, 2500), (400, 2500), (100, 3500)] {
            let peers = oppose_peer(delay_rounds(&HONEST, to_duration(delay)), 12).into_iter();
            let peers = peers.map(|peer| SimulatedPeer { round_trip: to_duration(round_trip), ..peer });
            let setup = SyncSetup { link_bits_per_second, ..create_setup(&HONEST, peers.collect()) };
            assert_adopts_honest_tip(&setup.run_sync());
        }
    }
}
