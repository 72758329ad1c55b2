//! Peers without hash power that spend the header budget on valid headers of cheap chains.

use std::sync::Arc;

use superblock_proof::{ProofHeader, Prover};
use superblock_responder::TipSource;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::adversary::{Action, RelayFault, build_cheap_tip};
use superblock_wire::message::ShortHash;

use crate::{cheap_chains::*, fixture::*};

/// A node that claims `current` and serves `served`.
struct Tips {
    current: Arc<Prover>,
    served: Vec<Arc<Prover>>,
}

impl TipSource for Tips {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.current.clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        self.served.iter().find_map(|prover| prover.find_prover(tip))
    }

    fn is_ready(&self) -> bool {
        true
    }
}

/// Returns a peer that claims each of `provers` in turn, and then serves all but their samples.
fn claim_in_turn(provers: Vec<Arc<Prover>>) -> SimulatedPeer {
    let peer = SimulatedPeer::from_source(move |context| {
        let index = (context.now.as_millis() / 250) as usize;
        let served = if index > provers.len() { provers.clone() } else { Vec::new() };
        Tips { current: provers[index.min(provers.len() - 1)].clone(), served }
    });
    peer.withhold_datagram_data().alter_responses(|_, request, actions| {
        if is_sample_request(request) { vec![Action::Close] } else { actions }
    })
}

#[test]
fn the_last_blocks_of_many_unserved_tips_do_not_spend_the_budget() {
    let build_peer =
        |peer: u64| claim_in_turn((0..4).map(|index| build_cheap_extension(index * 7 + peer)).collect());
    let peers = [(0..7).map(build_peer).collect(), list_peers(&HONEST, 13)].concat();
    assert_adopts_honest_tip(&create_setup(&HONEST, peers).run_with_quorum(&HONEST));
}

#[test]
fn a_proof_that_precedes_the_honest_claims_does_not_spend_the_budget() {
    let cheap = build_forged_prover(build_cheap_tip(HONEST.view().clone(), 16, 0).unwrap());
    let streamer = SimulatedPeer { round_trip: to_duration(10), ..SimulatedPeer::from_prover(&cheap) };
    // A refuted peer ends the wait for the first claims.
    let refuted = streamer.clone().alter_responses(|_, _, _| vec![Action::Send(vec![0xff; 9])]);
    let hostile = vec![SimulatedPeer { is_signing_key_known: false, ..refuted }, streamer];
    assert_adopts_honest_tip(&create_setup(&HONEST, [hostile, list_peers(&HONEST, 22)].concat()).run_sync());
}

#[test]
fn ever_older_claims_of_honest_blocks_share_their_samples() {
    let round_trip = to_duration(20);
    let sparse_headers = HONEST.proof().headers().iter().rev().skip(40).step_by(2);
    let build_machine = |(header, index): (&ProofHeader, u64)| SimulatedPeer {
        relay_fault: RelayFault::OmitAll,
        round_trip,
        ..start_late(&build_fork(HONEST_HEIGHT - header.header.height, 0), to_duration(90 * index))
    };
    let machines = Vec::from_iter(sparse_headers.zip(0..40).map(build_machine));
    let hostile = (0..5).map(|peer| SimulatedPeer {
        replicas: machines[peer + 5..].iter().step_by(5).cloned().collect(),
        ..machines[peer].clone()
    });
    let honest = vec![SimulatedPeer { round_trip, ..SimulatedPeer::from_prover(&HONEST) }; 3];
    let record = SyncSetup::new(&HONEST, hostile.chain(honest).collect()).run_sync();
    assert_adopts_honest_tip(&record);
    assert!(record.outcome.header_count <= 600, "{} headers", record.outcome.header_count);
}
