//! An honest claim that reaches the client only through a relay.

use superblock_simulator::{FOREVER, SimulatedPeer, SyncSetup};
use superblock_wire::datagram::Tag;

use crate::fixture::*;

/// Returns an honest peer that answers only relays, whose simulated requests have the default tag.
pub fn build_relayed_peer() -> SimulatedPeer {
    SimulatedPeer { connect_delay: FOREVER, ..SimulatedPeer::from_prover(&HONEST) }.alter_datagrams(
        |_, request, actions| if request.get_tag() == Tag::default() { actions } else { Vec::new() },
    )
}

#[test]
fn a_claim_that_was_only_relayed_is_overruled_by_12_supporters_and_not_by_11() {
    for blocks_udp in [false, true] {
        let run_sync = |supporter_count| {
            let peers = oppose_peer(build_relayed_peer(), supporter_count);
            SyncSetup { blocks_udp, ..create_setup(&HONEST, peers) }.run_with_quorum(&HONEST)
        };
        assert_blocked_by(&run_sync(11), [0]);
        let record = run_sync(12);
        assert_adopts(&record, &LIGHTER);
        assert!(record.outcome.peers[0].is_overruled);
        assert!(record.elapsed >= record.peers[0].claims[0].time + ROUND_TIMEOUT, "{:?}", record.elapsed);
    }
}
