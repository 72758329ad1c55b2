//! Many honest peers that are catching up, each of which claims another ancestor of the tip in each answer.

use std::{sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use superblock_proof::Prover;
use superblock_responder::TipSource;
use superblock_simulator::{SimulatedPeer, SyncSetup};
use superblock_testkit::chains::{build_branch, build_stored_chain};
use superblock_wire::{
    KnownTip,
    message::{ShortHash, shorten_hash},
};

use crate::fixture::*;

const STEP_COUNT: u64 = 12;
const STEP_DURATION: Duration = Duration::from_millis(150);

/// A node that has imported `provers` up to `index`.
struct Download {
    provers: Arc<Vec<Arc<Prover>>>,
    index: usize,
    known_tip: Arc<Prover>,
    retains_tips: bool,
}

impl TipSource for Download {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.provers[self.index].clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        let first_index = if self.retains_tips { 0 } else { self.index };
        self.provers[first_index..=self.index].iter().find_map(|prover| prover.find_prover(tip))
    }

    fn is_ready(&self) -> bool {
        false
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        let ancestor = self.known_tip.proof().find_at_or_below(self.known_tip.tip().height - 8);
        let ancestor = Some((ancestor.header.height, shorten_hash(&ancestor.hash)));
        vec![KnownTip { work: self.known_tip.tip().work, ancestor }]
    }
}

/// Returns a peer that starts `depth` blocks behind, and imports a thirteenth of them in each step.
fn create_downloading_peer(depth: u64, known_tip: &Arc<Prover>, retains_tips: bool) -> SimulatedPeer {
    let provers = (0..STEP_COUNT).map(|step| build_fork(depth - depth * step / (STEP_COUNT + 1), 0));
    let (provers, known_tip) = (Arc::new(Vec::from_iter(provers)), known_tip.clone());
    SimulatedPeer::from_source(move |context| Download {
        index: (context.now.div_duration_f64(STEP_DURATION) as usize).min(provers.len() - 1),
        provers: provers.clone(),
        known_tip: known_tip.clone(),
        retains_tips,
    })
}

#[test]
fn catching_up_peers_that_know_of_a_new_block_do_not_spend_the_header_budget() {
    let next = build_branch(&HONEST, HONEST_HEIGHT, 1, 5);
    let tips = [HONEST.clone(), next.clone()];
    let ready = SimulatedPeer::from_source(move |context| {
        tips[usize::from(context.now >= to_duration(1500))].clone()
    });
    let depth_functions: [fn(u32) -> u32; 3] = [
        |peer| 29_000 - peer * 1500,
        |peer| (100.0 * 1.37f64.powf(peer.into())) as u32,
        |peer| 20_000 + peer * 37,
    ];
    for (compute_depth, retains_tips) in
        depth_functions.into_iter().flat_map(|depths| [(depths, true), (depths, false)])
    {
        let downloading =
            (0..18).map(|peer| create_downloading_peer(compute_depth(peer).into(), &next, retains_tips));
        let downloading = Vec::from_iter(downloading);
        for (downloading_count, first_ready_count) in [(3, 5), (7, 1), (12, 2), (18, 1), (18, 0)] {
            let mut peers = vec![ready.clone(); 20 - downloading_count];
            peers.splice(
                first_ready_count..first_ready_count,
                downloading[..downloading_count].iter().cloned(),
            );
            for stored in [None, Some(build_stored_chain(&build_fork(4320, 0)))] {
                let record = SyncSetup { stored, ..SyncSetup::new(&HONEST, peers.clone()) }.run_sync();
                assert_adopts(&record, &next);
                assert!(record.outcome.header_count <= 600, "{} headers", record.outcome.header_count);
            }
        }
    }
}

#[test]
#[should_panic(expected = "T62: ")]
fn two_ready_peers_among_many_that_catch_up_suffice() {
    let downloading = (0..32).map(|peer| create_downloading_peer(25_000 - 700 * peer, &HONEST, true));
    let peers = Vec::from_iter(downloading.chain(list_peers(&HONEST, 2)));
    let mut refused_seeds = Vec::new();
    for seed in 0..200 {
        let mut setup = SyncSetup { seed, ..create_setup(&HONEST, peers.clone()) };
        setup.peers.shuffle(&mut StdRng::seed_from_u64(seed));
        match setup.run_sync().outcome.result {
            Ok(chain) => assert_eq!(chain.tip(), HONEST.tip(), "seed {seed}"),
            Err(reason) => refused_seeds.extend((reason.get_code() == "header_budget").then_some(seed)),
        }
    }
    assert!(refused_seeds.is_empty(), "T62: the seeds {refused_seeds:?} spent the header budget");
}
