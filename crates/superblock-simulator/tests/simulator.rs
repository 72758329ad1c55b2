//! The seeded share of each simulation experiment, and tests that the simulator detects faults.

use std::{sync::Arc, time::Duration};

use indicatif::ProgressBar;
use strum::VariantArray;
use superblock_chain::{ChainView, MemoryChain};
use superblock_client::sync::{HEADER_BUDGET, PeerOutcome, UndecidedReason};
use superblock_proof::Prover;
use superblock_simulator::{
    Classification, HonestFault, HonestFaultKind, MachinePlan, Oracle, PeerRecord, PeerRole, ReplyFilter,
    SimulatedPeer, SyncPlan, SyncSetup, Trial,
    experiments::{
        audit_bound::run_audit_bound,
        delay::{DelayRow, run_delay},
        denial::{DenialRow, run_denial},
        forks::{ForksOptions, is_preferred_by_plain_rule, run_forks},
        many_forks::{ManyForksRow, run_many_forks},
        partition::{PartitionRow, run_partition},
        population::{PopulationCase, PopulationOptions, run_population},
        proof_size::run_proof_size,
        race::{RaceOptions, run_race},
        replay::{ReplayOptions, ReplayedExperiment, describe_sync},
        silent_score::run_silent_score,
    },
};
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, RelayFault, Strategy},
    chains::{build_branch, build_false_claim, build_history},
};

#[test]
fn random_syncs_break_neither_promise_and_blame_no_honest_peer() {
    let options = ForksOptions {
        seed: 1,
        trial_count: 256,
        syncs_per_trial: 10,
        maximum_depth: 5000,
        uses_random_policy: false,
    };
    let report = run_forks(&options, &ProgressBar::hidden());
    let total = report.sum_syncs();
    assert_eq!(report.count_violations(), 0, "{report}");
    assert_eq!(report.syncs.len(), Strategy::ALL.len());
    assert!(total.get_count(Classification::HonestTip) > 2000, "{report}");
    assert!(10 * total.get_count(Classification::ContestedRefusal) < 2560 - total.eclipsed_count, "{report}");
    assert!(total.get_count(Classification::NeedlessRefusal) <= 5, "{report}");
    assert!(20 * total.get_count(Classification::EclipsedRefusal) < 2560, "{report}");
    for (strategy, tallies) in report.forks.iter().filter(|(strategy, _)| strategy.has_adoptable_fork()) {
        assert!(tallies.values().any(|tally| tally.control_count > 0), "no {strategy} can win: {report}");
    }
    assert!(total.maximum_header_count <= HEADER_BUDGET, "{report}");
    assert!(report.draw_plot().unwrap().contains("plain rule, superblock-fork"));
}

fn assert_classification(trial_index: u64, sync_index: u64, expected: Classification) {
    let options = ReplayOptions {
        experiment: ReplayedExperiment::Forks,
        seed: 1,
        maximum_depth: 5000,
        block_count: 0,
        trial_index,
        sync_index,
    };
    let description = describe_sync(options).unwrap();
    assert!(description.starts_with(&format!("judgement: {expected}")), "{description}");
}

#[test]
fn a_sync_with_two_close_races_at_once_ends() {
    assert_classification(105, 81, Classification::ContestedRefusal);
}

#[test]
fn a_source_without_a_listed_signing_key_is_not_asked_to_relay_its_own_claim() {
    assert_classification(266, 23, Classification::HonestTip);
}

#[test]
fn a_random_policy_adopts_tips_and_no_wrong_one() {
    let options = ForksOptions {
        seed: 1,
        trial_count: 57,
        syncs_per_trial: 10,
        maximum_depth: 500,
        uses_random_policy: true,
    };
    let report = run_forks(&options, &ProgressBar::hidden());
    assert_eq!(report.count_violations(), 0, "{report}");
    assert!(report.sum_syncs().get_count(Classification::HonestTip) > 100, "{report}");
}

#[test]
fn a_report_depends_on_the_seed_and_not_on_the_threads() {
    let run_on_threads = |seed, thread_count| {
        let options = ForksOptions {
            seed,
            trial_count: 16,
            syncs_per_trial: 3,
            maximum_depth: 500,
            uses_random_policy: false,
        };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| run_forks(&options, &ProgressBar::hidden()))
    };
    assert_eq!(run_on_threads(1, 1), run_on_threads(1, 3));
    assert_ne!(run_on_threads(1, 1), run_on_threads(2, 1));
}

#[test]
fn the_plain_rule_prefers_a_lighter_superblock_fork_that_the_client_rejects() {
    let honest = build_history(12_000, 1);
    let cases = [(Strategy::SuperblockFork, true), (Strategy::PrivateFork, false)];
    for ((strategy, is_preferred), is_forged) in
        cases.into_iter().flat_map(|case| [(case, false), (case, true)])
    {
        let options = AdversaryOptions {
            fork_depth: 10_000,
            has_forged_ancestors: Some(is_forged),
            ..AdversaryOptions::new(strategy, 1)
        };
        let adversary = Adversary::build(options, honest.view().clone()).unwrap();
        assert_eq!(is_preferred_by_plain_rule(&honest, adversary.prover()), is_preferred);
        let mut peers = vec![SimulatedPeer::from_adversary(&adversary); 7];
        let control = SyncSetup::new(&honest, peers.clone()).run_sync().outcome.result;
        let expected = if is_forged {
            Err(UndecidedReason::NoVerifiableProof { tried_count: 7 })
        } else {
            Ok(adversary.tip())
        };
        assert_eq!(control.map(|adopted| adopted.tip()), expected, "{}", adversary.variant());
        peers.push(SimulatedPeer::from_prover(&honest));
        assert_eq!(SyncSetup::new(&honest, peers).run_sync().outcome.result.unwrap().tip(), honest.tip());
    }
}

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
        setup: SyncSetup::new(&trial.honest.prover, peers.concat()),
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
        setup: SyncSetup::new(&trial.honest.prover, peers.concat()),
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
    assert_eq!(plan.classify_refusal(&record, &UndecidedReason::Deadline), Classification::EclipsedRefusal);
    record.peers[11] = PeerRecord::default();
    assert_eq!(plan.classify_refusal(&record, &UndecidedReason::Deadline), Classification::NeedlessRefusal);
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
fn the_link_filters_and_duplicates_replies_and_resets_connections() {
    let honest = build_history(2000, 1);
    let mut setup = SyncSetup::new(&honest, vec![SimulatedPeer::from_prover(&honest); 8]);
    setup.peers[7].round_trip = Duration::from_millis(400);
    let sum_counts = |setup: SyncSetup, get_count: fn(&PeerRecord) -> usize| {
        setup.run_sync().peers.iter().map(get_count).sum::<usize>()
    };
    let count_prompt_claims = |peer: &PeerRecord| {
        peer.claims.iter().filter(|claim| claim.time < Duration::from_millis(150)).count()
    };
    for (reply_filter, duplicate_probability, expected_count) in [
        (ReplyFilter::All, 0.0, 7),
        (ReplyFilter::All, 1.0, 14),
        (ReplyFilter::First(3), 0.0, 3),
        (ReplyFilter::OneIn(4), 0.0, 2),
    ] {
        let setup = SyncSetup { reply_filter, duplicate_probability, ..setup.clone() };
        assert_eq!(sum_counts(setup, count_prompt_claims), expected_count, "{reply_filter:?}");
    }
    let resetting = SyncSetup { reset_probability: 0.5, blocks_udp: true, ..setup };
    assert!(sum_counts(resetting, |peer| peer.link_reset_count as usize) > 0);
}

#[test]
fn the_network_applies_round_trips_bandwidth_loss_and_outages() {
    let honest = build_history(2000, 1);
    let setup = SyncSetup::new(&honest, vec![SimulatedPeer::from_prover(&honest); 8]);
    let fast = SyncSetup { link_bits_per_second: u64::MAX, ..setup.clone() }.run_sync();
    assert_eq!(fast.elapsed, Duration::from_millis(100) * fast.outcome.round_trip_count as u32);

    let slow = SyncSetup { link_bits_per_second: 400_000, ..setup.clone() }.run_sync();
    let transfer_duration = Duration::from_micros(20) * slow.count_bytes() as u32;
    assert!(
        (transfer_duration..fast.elapsed + 2 * transfer_duration).contains(&slow.elapsed),
        "{:?}",
        slow.elapsed
    );

    let lossy = SyncSetup { loss_probability: 0.3, blocks_udp: true, ..setup.clone() }.run_sync();
    assert!(lossy.peers.iter().any(|peer| peer.retransmission_delay >= Duration::from_secs(1)));

    let mut faulty = setup;
    faulty.peers[0].pauses.push(Duration::ZERO..Duration::from_secs(2));
    faulty.peers[1] = SimulatedPeer::new_unreachable();
    let record = faulty.run_sync();
    assert_eq!(record.peers[0].claims[0].time.as_millis(), 2050);
    assert_eq!((record.peers[1].byte_count, record.outcome.peers[1].outcome), (0, PeerOutcome::Silent));
}

#[test]
fn hostile_peers_delay_no_sync_beyond_the_limit_of_its_link() {
    let report = run_delay(1, 100, &ProgressBar::hidden());
    assert!(!report.rows.iter().any(DelayRow::is_violation), "{report}");
}

#[test]
fn seven_hostile_peers_of_twenty_cause_no_refusal_and_delay_only_a_phones_first_syncs() {
    let report = run_denial(1, 4, &ProgressBar::hidden());
    for DenialRow { attack, first_seconds: first, later_seconds: later } in &report.rows {
        // A real close race takes 48 samples of each side in every sync.
        let later_limit = if attack == "close-race" { 2.0 } else { 1.0 };
        assert!(first.p99 < 20.0 && later.maximum < later_limit, "{attack}: {report}");
        assert!(
            [first, later].iter().all(|syncs| syncs.wrong_tip_count + syncs.uncontested_refusal_count == 0),
            "{attack}: {report}"
        );
    }
    assert!(report.rows.iter().map(|row| row.later_seconds.sync_count).sum::<usize>() > 1000, "{report}");
}

#[test]
fn a_third_of_100_peers_with_distinct_forks_cost_at_most_600_headers_in_99_percent_of_the_syncs() {
    let report = run_many_forks(1, 30_000, 100, &ProgressBar::hidden());
    assert!(!report.rows.iter().any(ManyForksRow::is_violation), "{report}");
}

#[test]
fn a_deep_partition_costs_at_most_600_headers_in_99_percent_of_the_syncs() {
    let report = run_partition(1, 100_000, 100, &ProgressBar::hidden());
    assert!(!report.rows.iter().any(PartitionRow::is_violation), "{report}");
}

/// Returns the share of the offered load that is verified during `phase`, and whether every sync verifies in the end.
fn run_phase(case: PopulationCase, phase: (u32, u32), has_relays: bool) -> (f64, bool) {
    let options = PopulationOptions {
        seed: 1,
        cases: vec![case],
        phases: vec![phase],
        scale: 50,
        has_relays,
        direct_peer_count: 8,
    };
    let report = run_population(&options, &ProgressBar::hidden());
    let row = &report.rows[0];
    println!("{report}");
    assert!(row.sync_count > 300 && row.wrong_tip_count == 0);
    (row.verified_rate / f64::from(row.offered_rate), row.verified_count == row.sync_count)
}

#[test]
fn relays_carry_an_overload_that_collapses_the_network_without_them() {
    let [with_relays, control] =
        [true, false].map(|has_relays| run_phase(PopulationCase::Overload, (18_000, 10), has_relays));
    assert!(matches!((with_relays, control), ((0.6.., true), (..0.2, _))));
}

#[test]
fn every_sync_of_a_burst_of_five_times_the_capacity_verifies() {
    assert!(run_phase(PopulationCase::Burst, (60_000, 2), true).1);
}

#[test]
fn power_losses_a_fork_and_hostile_sources_cause_no_collapse() {
    use PopulationCase::*;
    for (case, phase) in [(PowerLoss, (6000, 15)), (Fork, (2500, 10)), (HostileSources, (8000, 8))] {
        assert!(matches!(run_phase(case, phase, true), (0.6.., true)));
    }
}

#[test]
fn the_network_records_only_the_authentic_claims_that_a_relay_delivers() {
    let honest = build_history(2000, 1);
    for &relay_fault in RelayFault::VARIANTS {
        let peer = SimulatedPeer { relay_fault, ..SimulatedPeer::from_prover(&honest) };
        let mut setup = SyncSetup::new(&honest, vec![peer; 8]);
        (setup.options.direct_peer_count, setup.options.deadline) = (1, Duration::from_millis(280));
        let record = setup.run_sync();
        let is_relayed = |peer: &&PeerRecord| !peer.claims.is_empty();
        let expected_count = match relay_fault {
            RelayFault::None | RelayFault::OmitOtherTips => 7,
            RelayFault::OmitAllButOne => 1,
            _ => 0,
        };
        assert_eq!(record.peers[1..].iter().filter(is_relayed).count(), expected_count, "{relay_fault}");
        assert_eq!(record.count_asked_peers(), 8);
    }
}

#[test]
fn a_forger_passes_sometimes_at_a_low_security_level_and_within_the_bound() {
    let report = run_audit_bound(1, &[(0.9, 2)], 1000, &ProgressBar::hidden());
    assert!(report.rows[0].pass_count > 0 && !report.rows[0].is_violation(), "{report}");
}

#[test]
fn refusals_in_a_continuous_race_match_the_model() {
    let options = RaceOptions {
        seed: 1,
        hash_share: 0.3,
        suffix_lengths: vec![12],
        close_race_ratios: vec![0.8],
        sync_count: 1000,
    };
    let report = run_race(&options, &ProgressBar::hidden()).unwrap();
    let row = report.rows[0];
    for result in [row.deep_adoption, row.close_race, row.silent_fork] {
        let expected_count = 1000.0 * result.model_rate;
        assert!(
            (result.success_count as f64 - expected_count).abs() < 4.0 * expected_count.sqrt(),
            "{report}"
        );
    }
}

#[test]
fn a_silent_forger_with_30_percent_of_the_hash_power_causes_no_refusal() {
    let report = run_silent_score(1, 0.3, 10, &ProgressBar::hidden()).unwrap();
    assert!(report.rows.iter().all(|row| row.inflated_work_count + row.chain_sewing_count == 0), "{report}");
}

#[test]
fn honest_proofs_stay_small_under_suppression_and_hash_rate_steps() {
    let report = run_proof_size(1, &[20_000], &ProgressBar::hidden()).unwrap();
    assert_eq!(report.sizes.len(), 4);
    assert!(report.sizes.iter().all(|size| (100..450).contains(&size.maximum_header_count)), "{report}");
}
