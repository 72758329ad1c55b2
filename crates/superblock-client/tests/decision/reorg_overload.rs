//! A 6-block reorg while 16 honest peers are overloaded and 8 are hostile.

use std::{sync::Arc, time::Duration};

use rand::{
    Rng, SeedableRng,
    rngs::StdRng,
    seq::{IndexedRandom, SliceRandom},
};
use superblock_proof::Prover;
use superblock_simulator::{
    HonestFault, HonestFaultKind, KnownChains, MachinePlan, Oracle, PeerRole, SimulatedPeer, SyncPlan,
    SyncSetup,
};
use superblock_testkit::chains::build_false_claim;

use crate::fixture::*;

fn draw_overloaded_peer(
    abandoned: &Arc<Prover>,
    reorg_time: Duration,
    generator: &mut StdRng,
) -> (SimulatedPeer, PeerRole) {
    use HonestFaultKind::*;
    let change_time = reorg_time + to_duration(generator.random_range(0..300));
    let kind = *[Overload, Overload, Pause, Partition].choose(generator).unwrap();
    let fault = HonestFault {
        kind,
        start: change_time + to_duration(generator.random_range(0..200)),
        duration: to_duration(generator.random_range(2000..12_000)),
    };
    let machine =
        MachinePlan { final_tip: HONEST.tip(), fault: Some(fault), ..MachinePlan::new(abandoned.tip()) };
    (
        fault.apply_to(SimulatedPeer::from_tip_change(abandoned, change_time, &HONEST)),
        PeerRole::Honest(vec![machine]),
    )
}

#[test]
fn no_client_that_has_heard_the_new_branch_adopts_the_abandoned_one() {
    let (abandoned, false_claim) = (build_fork(6, 5), build_false_claim(&HONEST, 3000, 2.0));
    let (oracle, mut chains) = (Oracle::new(&**HONEST.view()), KnownChains::default());
    for prover in [&*HONEST, &abandoned, &false_claim] {
        chains.insert_chain(prover, oracle.measure_chain(&**prover.view()));
    }
    let chains = Arc::new(chains);
    let staller = (stop_after_claim(&false_claim), PeerRole::Hostile("staller".into(), None));
    let supporter =
        (SimulatedPeer::from_prover(&abandoned), PeerRole::Colluder(MachinePlan::new(abandoned.tip())));
    let (mut overlap_count, mut control_count) = (0, 0);
    for seed in 0..100 {
        let generator = &mut StdRng::seed_from_u64(seed);
        let reorg_time = to_duration(generator.random_range(0..8000));
        let mut list = vec![staller.clone(); generator.random_range(1..=8)];
        list.resize(8, supporter.clone());
        list.resize_with(24, || draw_overloaded_peer(&abandoned, reorg_time, generator));
        list.shuffle(generator);
        let (peers, roles) = list.into_iter().unzip();
        let setup = SyncSetup { seed, loss_probability: 0.02, ..create_setup(&HONEST, peers) };
        let plan = SyncPlan { setup, roles, chains: chains.clone() };
        let record = plan.setup.run_sync();
        let classification = plan.classify_sync(&record);
        assert!(!classification.is_violation(), "seed {seed}: {classification}");

        let mut claims = record.peers.iter().flat_map(|peer| &peer.claims);
        let has_heard_new_branch = claims.any(|delivered| delivered.compute_tip() == HONEST.tip());
        let is_abandoned = record.outcome.result.is_ok_and(|adopted| adopted.tip() == abandoned.tip());
        assert!(!(has_heard_new_branch && is_abandoned), "seed {seed}: {classification}");
        overlap_count += usize::from(has_heard_new_branch);
        // A sync that ends before the reorg is the control: the abandoned branch can win.
        control_count += usize::from(is_abandoned);
    }
    assert!(
        overlap_count >= 30 && control_count >= 5,
        "overlap_count {overlap_count}, control_count {control_count}"
    );
}
