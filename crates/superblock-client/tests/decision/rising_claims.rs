//! A peer that answers "unknown tip" with one false claim after another.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering},
};

use superblock_proof::Prover;
use superblock_responder::{StreamResponder, build_unknown_tip};
use superblock_simulator::{PeerContext, SimulatedPeer, SyncRecord};
use superblock_testkit::adversary::{Action, Fault, Strategy};
use superblock_wire::{Request, encode};

use crate::{cheap_chains::build_cheap_extension, fixture::*};

/// Returns a peer that serves the first round for its newest tip if `serves_first_round`, and answers every
/// other round with the next of `provers`.
fn raise_claims(provers: Vec<Arc<Prover>>, serves_first_round: bool) -> SimulatedPeer {
    let first = SimulatedPeer::from_prover(&provers[0]).withhold_datagram_data();
    let state = Arc::new((provers, AtomicUsize::new(0), AtomicUsize::new(0)));
    let accept_connection = Arc::new(move |_| {
        let state = state.clone();
        Box::new(move |context: PeerContext, request: &Request| {
            let (provers, newest, served) = &*state;
            let index = newest.load(Ordering::Relaxed).min(provers.len() - 1);
            let is_newest = matches!(request, Request::Batch { tip: Some(tip), .. } if provers[index].tip().hash.0.starts_with(tip));
            if serves_first_round && is_newest && served.swap(index, Ordering::Relaxed) != index {
                let mut responder = StreamResponder::new(context.key_pair.clone());
                return responder
                    .respond(&provers[index], &encode(request))
                    .unwrap()
                    .into_iter()
                    .map(Action::Send)
                    .collect();
            }
            let next = (newest.fetch_add(1, Ordering::Relaxed) + 1).min(provers.len() - 1);
            vec![Action::Send(encode(&build_unknown_tip(&provers[next])))]
        }) as _
    });
    SimulatedPeer { accept_connection, ..first }
}

fn run_against(peer: SimulatedPeer) -> SyncRecord {
    create_setup(&HONEST, [vec![peer], list_peers(&HONEST, 19)].concat()).run_with_quorum(&HONEST)
}

#[test]
fn answers_about_new_tips_do_not_excuse_an_unserved_claim() {
    let peer = raise_claims((0..40).map(build_cheap_extension).collect(), true);
    assert_adopts_honest_tip(&run_against(SimulatedPeer { response_delay: to_duration(400), ..peer }));
}

#[test]
fn the_claims_of_one_peer_are_bounded() {
    let peer = raise_claims((0..100).map(build_cheap_extension).collect(), false);
    let record = run_against(SimulatedPeer { round_trip: to_duration(5), ..peer });
    assert_adopts_honest_tip(&record);
    assert!(record.peers[0].claims.len() <= 32, "{} claims", record.peers[0].claims.len());
}

#[test]
fn a_sync_refuses_early_once_its_only_peers_stall_or_answer_with_new_tips() {
    let faults = [Fault::Silence, Fault::Reset, Fault::UnknownTip];
    for first_seed in [8, 15, 22, 29, 36] {
        let adversaries = (first_seed..first_seed + 7)
            .map(|seed| build_adversary(Strategy::Stall, faults[seed as usize % 3], seed));
        let record = create_setup(
            &HONEST,
            adversaries.map(|adversary| SimulatedPeer::from_adversary(&adversary)).collect(),
        )
        .run_sync();
        assert_refuses(&record, "no_verifiable_proof");
        assert_ends_within(&record, 21_000);
    }
}
