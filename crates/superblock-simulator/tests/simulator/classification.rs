//! The oracle and the classifier, with planted violations.

use std::{sync::Arc, time::Duration};

use superblock_chain::{ChainView, MemoryChain};
use superblock_client_core::sync::{PeerOutcome, UndecidedReason};
use superblock_proof::Prover;
use superblock_simulator::{
    Classification, HonestFault, HonestFaultKind, MachinePlan, Oracle, PeerRecord, PeerRole,
    SimulatedMonitor, SimulatedPeer, SyncPlan, SyncSetup, Trial,
};
use superblock_testkit::{
    adversary::Strategy,
    chains::{build_branch, build_false_claim, build_history},
};

#[test]
fn the_oracle_credits_only_solved_blocks_that_commit_to_their_own_chain() {
    let honest = build_history(500, 1);
    let oracle = Oracle::new(&**honest.view());
    let branch = build_branch(&honest, 400, 50, 2);
    let facts = oracle.measure_chain(&**branch.view());
    assert_eq!((facts.fork_height, facts.real_work), (400, branch.tip().work));

    let measure_extension = |is_solved, extra_work, is_linked: bool| {
        let mut chain = MemoryChain::fork(branch.view().clone(), 450).unwrap();
        let mut template =
            chain.state().build_template(chain.state().tip().header.timestamp + 1, branch.tip().hash);
        let difficulty = chain.consensus().compute_block_work(&template.header);
        template.header.work += extra_work;
        template.interlink_root.0[0] ^= u8::from(!is_linked);
        template.find_nonce(0..u64::MAX, |hash| hash.meets_difficulty(difficulty) == is_solved);
        chain.append_unchecked(&template, Vec::new());
        (oracle.measure_chain(&chain).real_work - facts.real_work) as f64 / difficulty as f64
    };
    assert_eq!(measure_extension(true, 0, true), 1.0);
    assert_eq!(measure_extension(true, 1000, true), 1.0);
    assert_eq!(measure_extension(false, 0, true), 0.0);
    assert_eq!(measure_extension(true, 0, false), 0.0);
}

/// Returns a sync of `trial` whose first peer is honest, has `fault` and sends no data. `fork_count`
/// peers of a lighter fork follow, and then `silent_count` silent ones.
fn plant_lighter_tip(
    trial: &Trial,
    fault: Option<HonestFault>,
    fork_count: usize,
    silent_count: usize,
) -> SyncPlan {
    let honest = SimulatedPeer::from_prover(&trial.honest.prover).withhold_data_from(Duration::ZERO);
    let fork = Arc::new(Prover::new(trial.adversaries[0].adversary.prover().view().clone()).unwrap());
    let peers = [
        vec![honest],
        vec![SimulatedPeer::from_prover(&fork); fork_count],
        vec![SimulatedPeer::new_silent(); silent_count],
    ];
    let mut roles = vec![PeerRole::Hostile("fork".into(), None); 1 + fork_count + silent_count];
    roles[0] = PeerRole::Honest(vec![MachinePlan { fault, ..MachinePlan::new(trial.honest.facts.tip) }]);
    SyncPlan {
        setup: SyncSetup::new(&trial.honest.prover, peers.concat()).with_quorum(),
        roles,
        chains: trial.chains.clone(),
    }
}

/// Returns a trial whose first adversary has a valid, lighter fork that is deeper than k.
fn build_fork_trial() -> Trial {
    let is_suitable = |trial: &Trial| {
        let (honest, fork) = (trial.honest.facts, trial.adversaries[0].facts[0]);
        trial.strategy == Strategy::PrivateFork
            && fork.real_work < honest.real_work
            && fork.fork_height + 100 < honest.tip.height
    };
    (0..).step_by(Strategy::ALL.len()).map(|index| Trial::build(1, index, 500)).find(is_suitable).unwrap()
}

#[test]
fn the_classifier_finds_a_planted_lighter_tip_under_either_promise() {
    let trial = build_fork_trial();
    let overload = Some(HonestFault {
        kind: HonestFaultKind::Overload,
        start: Duration::ZERO,
        duration: Duration::ZERO,
    });
    for (fault, fork_count, silent_count, expected) in [
        (None, 31, 0, Classification::WrongTip),
        (overload, 11, 0, Classification::UnsupportedTip),
        (overload, 12, 0, Classification::OverruledClaim),
        (overload, 17, 12, Classification::UnsupportedTip),
        (overload, 18, 11, Classification::OverruledClaim),
    ] {
        let sync = plant_lighter_tip(&trial, fault, fork_count, silent_count);
        let record = sync.setup.run_sync();
        let classification = sync.classify_adoption(&record, trial.adversaries[0].facts[0].tip);
        assert_eq!(
            classification, expected,
            "{fault:?} with {fork_count} supporters and {silent_count} silent peers"
        );
        assert_eq!(sync.classify_adoption(&record, trial.honest.facts.tip), Classification::HonestTip);
    }

    let sync = plant_lighter_tip(&trial, overload, 12, 0);
    let mut record = sync.setup.run_sync();
    assert_eq!(sync.classify_sync(&record), Classification::OverruledClaim);
    for exchange in &mut record.peers[0].exchanges {
        (exchange.end_time, exchange.is_answered) = (exchange.start_time + Duration::from_secs(4), true);
    }
    assert_eq!(sync.classify_sync(&record), Classification::EarlyOverruling);
    record.peers[1].claims.retain(|delivered| delivered.request_time < Duration::from_secs(5));
    assert_eq!(sync.classify_sync(&record), Classification::UnsupportedTip, "one supporter is not fresh");
}

#[test]
fn the_classifier_does_not_take_the_word_of_the_client() {
    let trial = build_fork_trial();
    let mut sync = plant_lighter_tip(&trial, None, 31, 0);
    sync.setup.peers[0] = SimulatedPeer::new_silent();
    let record = sync.setup.run_sync();
    assert_eq!(
        (record.outcome.peers[0].outcome, sync.classify_sync(&record)),
        (PeerOutcome::Silent, Classification::WrongTip)
    );
    assert_eq!(sync.count_blamed_honest_peers(&record), 0);
    sync.setup.peers[0] = SimulatedPeer::from_prover(&build_false_claim(&trial.honest.prover, 100, 2.0));
    assert_eq!(sync.count_blamed_honest_peers(&sync.setup.run_sync()), 1);
}

/// Returns a sync of `trial` with `honest_count` healthy honest peers, after `hostile_peers`.
fn plan_sync(trial: &Trial, hostile_peers: Vec<SimulatedPeer>, honest_count: usize) -> SyncPlan {
    let mut roles = vec![PeerRole::Hostile("planted".into(), None); hostile_peers.len()];
    roles.extend(vec![PeerRole::new_honest(trial.honest.facts.tip); honest_count]);
    let peers = [hostile_peers, vec![SimulatedPeer::from_prover(&trial.honest.prover); honest_count]];
    SyncPlan {
        setup: SyncSetup::new(&trial.honest.prover, peers.concat()).with_quorum(),
        roles,
        chains: trial.chains.clone(),
    }
}

#[test]
fn the_classifier_exempts_no_remembered_peer_and_no_replica() {
    let trial = build_fork_trial();
    let (lagging, honest_tip) = (&trial.stored_chains[0], trial.honest.facts.tip);
    let mut plan = plan_sync(&trial, vec![SimulatedPeer::from_prover(&lagging.prover); 8], 0);
    let mut record = plan.setup.run_sync();
    assert_eq!(plan.classify_adoption(&record, lagging.facts.tip), Classification::UnopposedTip);

    plan.setup.peers[0].replicas.push(SimulatedPeer::from_prover(&trial.honest.prover));
    plan.roles[0] = PeerRole::Honest([lagging.facts.tip, honest_tip].map(MachinePlan::new).into());
    assert_eq!(plan.classify_adoption(&record, lagging.facts.tip), Classification::LaggingReplica);
    record.peers[0].claims.iter_mut().for_each(|delivered| delivered.claim.is_ready = false);
    assert_eq!(
        plan.classify_adoption(&record, lagging.facts.tip),
        Classification::WrongTip,
        "an unasked replica"
    );

    plan.setup.peers[0].is_remembered = true;
    plan.roles[0] = PeerRole::new_honest(honest_tip);
    record.peers[0].claims.clear();
    assert_eq!(plan.classify_adoption(&record, lagging.facts.tip), Classification::WrongTip, "an asked peer");

    record.peers[0] = PeerRecord::default();
    assert_eq!(plan.classify_adoption(&record, lagging.facts.tip), Classification::UnsupportedSkip);
}

#[test]
fn the_classifier_justifies_each_refusal_only_by_its_own_cause() {
    use UndecidedReason::*;
    let trial = build_fork_trial();
    let reasons = [
        TooFewPeers { completed_count: 0, tried_count: 0 },
        SilentHigherClaim { claimed_work: 0, work: 0, peers: Vec::new() },
        NoVerifiableProof { tried_count: 0 },
        CloseRace { fork_height: 0, leader_work: 0, rival_work: 0 },
        BelowStoredWork { work: 0, stored_work: 0 },
        StaleChain { age_seconds: 0 },
        NoReadyPeer,
        HeaderBudget,
        Deadline,
        Suspended,
    ];
    let list_justified_codes = |hostile_peers, honest_count| {
        let plan = plan_sync(&trial, hostile_peers, honest_count);
        let record = plan.setup.run_sync();
        let justified = reasons
            .iter()
            .filter(|reason| plan.classify_refusal(&record, reason) != Classification::NeedlessRefusal);
        Vec::from_iter(justified.map(UndecidedReason::get_code)).join(" ")
    };
    let forger = SimulatedPeer::from_prover(&build_false_claim(&trial.honest.prover, 100, 2.0));
    let staller = forger.clone().withhold_data_from(Duration::ZERO);
    assert_eq!(list_justified_codes(vec![forger], 7), "");
    assert_eq!(list_justified_codes(vec![staller.clone()], 12), "");
    assert_eq!(list_justified_codes(vec![staller], 11), "silent_higher_claim deadline");
    assert_eq!(list_justified_codes(vec![SimulatedPeer::new_silent(); 4], 5), "");
    assert_eq!(list_justified_codes(vec![SimulatedPeer::new_silent(); 4], 4), "too_few_peers deadline");
}

#[test]
fn the_classifier_accepts_an_eclipse_only_after_the_sample_was_widened() {
    let plan = plan_sync(&build_fork_trial(), vec![SimulatedPeer::new_unreachable(); 12], 0);
    let mut record = plan.setup.run_sync();
    let reasons = [
        UndecidedReason::Deadline,
        UndecidedReason::NoVerifiableProof { tried_count: 12 },
        UndecidedReason::TooFewPeers { completed_count: 0, tried_count: 12 },
    ];
    for reason in &reasons {
        assert_eq!(plan.classify_refusal(&record, reason), Classification::EclipsedRefusal, "{reason}");
    }
    record.peers[11] = PeerRecord::default();
    for reason in &reasons {
        assert_eq!(plan.classify_refusal(&record, reason), Classification::NeedlessRefusal, "{reason}");
    }
}

#[test]
fn the_classifier_accepts_a_saturated_link_only_with_a_queue_and_at_the_deadline() {
    let plan = plan_sync(&build_fork_trial(), Vec::new(), 8);
    let mut record = plan.setup.run_sync();
    for (junk_seconds, queue_seconds, elapsed_seconds, expected) in [
        (41, 4, 45, Classification::SaturatedLinkRefusal),
        (40, 4, 45, Classification::NeedlessRefusal),
        (41, 3, 45, Classification::NeedlessRefusal),
        (41, 4, 44, Classification::NeedlessRefusal),
    ] {
        record.peers[0].junk_byte_count = junk_seconds * plan.setup.link_bits_per_second as usize / 8;
        [record.longest_queue_delay, record.elapsed] =
            [queue_seconds, elapsed_seconds].map(Duration::from_secs);
        assert_eq!(plan.classify_refusal(&record, &UndecidedReason::Deadline), expected);
    }
}

#[test]
fn the_default_classifier_rejects_what_a_quorum_adopts() {
    let trial = build_fork_trial();
    let overload =
        HonestFault { kind: HonestFaultKind::Overload, start: Duration::ZERO, duration: Duration::ZERO };
    let overruled = plant_lighter_tip(&trial, Some(overload), 31, 0);
    let mut skipped = plant_lighter_tip(&trial, None, 31, 0);
    skipped.setup.peers[0].is_remembered = true;
    let mut replicated = plant_lighter_tip(&trial, None, 7, 0);
    let (honest, fork) = (trial.honest.facts.tip, trial.adversaries[0].facts[0].tip);
    let distant = SimulatedPeer {
        round_trip: Duration::from_secs(1),
        ..SimulatedPeer::from_prover(&trial.honest.prover)
    };
    replicated.setup.peers[0] =
        SimulatedPeer { replicas: vec![distant], ..replicated.setup.peers[1].clone() };
    replicated.roles[0] = PeerRole::Honest([fork, honest].map(MachinePlan::new).into());
    for (plan, expected) in [
        (overruled, Classification::UnsupportedTip),
        (skipped, Classification::WrongTip),
        (replicated, Classification::WrongTip),
    ] {
        let record = plan.setup.run_sync();
        assert!(!plan.classify_sync(&record).is_violation());
        let plan = SyncPlan { setup: plan.setup.with_supporter_count(None), ..plan };
        assert_eq!(plan.classify_sync(&record), expected);
        assert!(!plan.classify_sync(&plan.setup.run_sync()).is_violation());
    }
}

/// Returns a sync of `trial` with 3 monitors, whose first peer is honest and dead. Peers of a lighter fork follow.
fn plant_dead_peer(trial: &Trial, fork_count: usize) -> SyncPlan {
    let crash = HonestFault { kind: HonestFaultKind::Crash, start: Duration::ZERO, duration: Duration::ZERO };
    let mut sync = plant_lighter_tip(trial, Some(crash), fork_count, 0);
    sync.setup.peers[0] = SimulatedPeer::new_silent();
    sync.setup = sync.setup.with_monitors(&trial.honest.prover);
    sync
}

#[test]
fn the_classifier_finds_a_planted_lighter_tip_under_the_third_promise() {
    let trial = build_fork_trial();
    let (fork_tip, fork_peer) =
        (trial.adversaries[0].facts[0].tip, plant_dead_peer(&trial, 1).setup.peers.remove(1));
    let correct = SimulatedMonitor::from_prover(&trial.honest.prover);
    let (dead, misled) =
        (SimulatedMonitor::new(SimulatedPeer::new_silent()), SimulatedMonitor::new(fork_peer));
    let unready = SimulatedMonitor::new(SimulatedPeer::from_syncing_prover(&trial.stored_chains[0].prover));
    let compromised = SimulatedMonitor { is_compromised: true, ..misled.clone() };
    for (monitors, expected) in [
        ([&correct, &correct, &correct], Classification::UnattestedTip),
        ([&compromised, &correct, &correct], Classification::UnattestedTip),
        ([&compromised, &unready, &correct], Classification::UnattestedTip),
        ([&compromised, &dead, &dead], Classification::UnattestedTip),
        ([&misled, &correct, &correct], Classification::UnopposedTip),
        ([&compromised, &compromised, &correct], Classification::UnopposedTip),
    ] {
        let mut sync = plant_dead_peer(&trial, 7);
        sync.setup.monitors = monitors.map(Clone::clone).into();
        let mut record = sync.setup.run_sync();
        assert!(!sync.classify_sync(&record).is_violation());
        (record.outcome.is_attested, record.outcome.peers) = (true, Vec::new());
        // A monitor's direct answer would make the planted tip break the first promise too.
        record.monitors.iter_mut().for_each(|monitor| (monitor.answers, monitor.claims) = Default::default());
        assert_eq!(sync.classify_adoption(&record, fork_tip), expected);
    }
}

#[test]
fn the_classifier_excuses_an_unasked_peer_only_for_the_marks_of_a_majority() {
    let trial = build_fork_trial();
    let mut sync = plant_lighter_tip(&trial, None, 23, 0);
    let fork_monitor = SimulatedMonitor::new(sync.setup.peers[1].clone());
    sync.setup.monitors =
        vec![SimulatedMonitor { down_keys: vec![0], is_compromised: true, ..fork_monitor }; 3];
    let mut record = sync.setup.run_sync();
    // The planted peer has answered and withholds its proof, which no honest peer without a fault does.
    assert_eq!(sync.classify_sync(&record), Classification::WrongTip);
    (record.peers[0].answers, record.peers[0].claims) = Default::default();
    assert_eq!((record.count_asked_peers(), sync.classify_sync(&record)), (9, Classification::UnopposedTip));
    record.attestations.retain(|delivered| delivered.monitor == 0);
    assert_eq!(sync.classify_sync(&record), Classification::WrongTip);
}

#[test]
fn a_refusal_for_the_monitors_needs_its_cause() {
    let trial = build_fork_trial();
    let mut sync = plant_dead_peer(&trial, 7);
    sync.setup.peers[1] = SimulatedPeer::from_prover(&trial.honest.prover);
    sync.roles[1] = PeerRole::new_honest(trial.honest.facts.tip);
    let reasons =
        [UndecidedReason::Unattested, UndecidedReason::BelowAttestedWork { work: 0, attested_work: 1 }];
    let classify_refusals = |sync: &SyncPlan| {
        let record = sync.setup.run_sync();
        reasons.each_ref().map(|reason| sync.classify_refusal(&record, reason))
    };
    assert_eq!(classify_refusals(&sync), [Classification::NeedlessRefusal; 2]);
    sync.setup.monitors[..2].fill(SimulatedMonitor::new(SimulatedPeer::new_silent()));
    assert_eq!(classify_refusals(&sync), [Classification::UnattestedRefusal, Classification::FloorRefusal]);
}

#[test]
fn the_classifier_finds_a_planted_lighter_tip_after_the_answer_of_an_undrawn_entry() {
    let trial = build_fork_trial();
    let mut sync = plant_dead_peer(&trial, 7);
    (sync.setup.monitors, sync.setup.entries) =
        (Vec::new(), vec![SimulatedPeer::from_prover(&trial.honest.prover)]);
    sync.setup = sync.setup.with_supporter_count(None);
    let (mut record, fork_tip) = (sync.setup.run_sync(), trial.adversaries[0].facts[0].tip);
    assert_eq!(sync.classify_adoption(&record, fork_tip), Classification::WrongTip);
    record.entries[0].lost_datagram_count = 1;
    assert_eq!(sync.classify_adoption(&record, fork_tip), Classification::OverruledAnswer);
    (record.entries[0].answers, record.entries[0].claims) = Default::default();
    assert_eq!(sync.classify_adoption(&record, fork_tip), Classification::UnopposedTip);
}
