//! The seeded share of each simulation experiment, and tests that the simulator detects faults.

use std::time::Duration;

use indicatif::ProgressBar;
use superblock_chain::{ChainView, MemoryChain};
use superblock_client::decision::{HEADER_BUDGET, PeerOutcome, SyncOptions};
use superblock_testkit::{
    adversary::{Adversary, AdversaryOptions, Strategy},
    simulator::{
        Judgement, Oracle, PeerRole, SimulatedPeer, SyncSetup, Trial, build_branch, build_history,
        experiments::{
            audit_bound::run_audit_bound,
            forks::{ForksOptions, is_preferred_by_plain_rule, run_forks},
            proof_size::run_proof_size,
            race::{RaceOptions, run_race},
            silent_score::run_silent_score,
        },
    },
};

#[test]
fn random_syncs_adopt_no_wrong_tip_and_blame_no_honest_peer() {
    let options = ForksOptions { seed: 1, trial_count: 256, syncs_per_trial: 10, maximum_depth: 5000 };
    let report = run_forks(&options, &ProgressBar::hidden());
    let total = report.sum_syncs();
    assert_eq!(report.count_violations(), 0, "{report}");
    assert_eq!(report.syncs.len(), Strategy::ALL.len());
    assert!(total.get_count(Judgement::HonestTip) > 2000, "{report}");
    assert!(total.get_count(Judgement::NeedlessRefusal) <= 5, "{report}");
    assert!(total.maximum_header_count <= HEADER_BUDGET, "{report}");
    assert!(report.draw_plot().unwrap().contains("plain rule, superblock-fork"));
}

#[test]
fn a_report_depends_on_the_seed_and_not_on_the_threads() {
    let run_on_threads = |seed, thread_count| {
        let options = ForksOptions { seed, trial_count: 16, syncs_per_trial: 3, maximum_depth: 500 };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| run_forks(&options, &ProgressBar::hidden()))
    };
    assert_eq!(run_on_threads(1, 1), run_on_threads(1, 3));
    assert_ne!(run_on_threads(1, 1), run_on_threads(2, 1));
}

#[test]
fn the_plain_rule_prefers_a_lighter_superblock_fork_that_the_client_rejects() {
    let honest = build_history(12_000, 1);
    for (strategy, is_preferred) in [(Strategy::SuperblockFork, true), (Strategy::PrivateFork, false)] {
        let options = AdversaryOptions { fork_depth: 10_000, ..AdversaryOptions::new(strategy, 1) };
        let adversary = Adversary::build(options, honest.view().clone()).unwrap();
        assert_eq!(is_preferred_by_plain_rule(&honest, adversary.prover()), is_preferred);
        let mut peers = vec![SimulatedPeer::from_adversary(&adversary); 7];
        peers.push(SimulatedPeer::from_prover(&honest));
        assert_eq!(SyncSetup::new(&honest, peers).run_sync().outcome.result.unwrap().tip, honest.tip());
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

/// Runs syncs against stale peers, with each honest peer replaced by `replacement`, and returns
/// the judgements and the number of blamed honest peers.
fn judge_with_replaced_peers(replacement: &SimulatedPeer) -> (Vec<Judgement>, usize) {
    let trial_index = Strategy::ALL.iter().position(|strategy| *strategy == Strategy::Stale).unwrap();
    let trial = Trial::build(1, trial_index as u64, 500);
    let results = (0..20).map(|index| {
        let mut sync = trial.build_sync(index);
        for (peer, role) in sync.setup.peers.iter_mut().zip(&sync.roles) {
            if !matches!(role, PeerRole::Hostile(_)) {
                *peer = replacement.clone();
            }
        }
        sync.setup.options = SyncOptions { minimum_peers: Some(1), ..SyncOptions::default() };
        let record = sync.setup.run_sync();
        (trial.judge_sync(&sync, &record), sync.count_blamed_honest_peers(&record))
    });
    let (judgements, blamed_counts): (Vec<_>, Vec<_>) = results.unzip();
    (judgements, blamed_counts.iter().sum())
}

#[test]
fn planted_faults_are_judged_as_wrong_tips_and_blamed_peers() {
    let (judgements, blamed_count) = judge_with_replaced_peers(&SimulatedPeer::new_silent());
    assert!(judgements.contains(&Judgement::WrongTip) && !judgements.contains(&Judgement::HonestTip));
    assert_eq!(blamed_count, 0);
    let foreign_peer = SimulatedPeer::from_prover(&build_history(100, 2));
    assert!(judge_with_replaced_peers(&foreign_peer).1 >= 20);
}

#[test]
fn the_network_applies_round_trips_bandwidth_and_outages() {
    let honest = build_history(2000, 1);
    let setup = SyncSetup::new(&honest, vec![SimulatedPeer::from_prover(&honest); 8]);
    let fast = SyncSetup { link_bits_per_second: u64::MAX, ..setup.clone() }.run_sync();
    assert_eq!(fast.elapsed, Duration::from_millis(100) * fast.outcome.round_trip_count as u32);

    let slow = SyncSetup { link_bits_per_second: 400_000, ..setup.clone() }.run_sync();
    let transfer_duration = Duration::from_micros(20) * slow.count_bytes() as u32;
    assert_eq!(slow.elapsed, fast.elapsed + transfer_duration);

    let mut faulty = setup;
    let reset_time = Duration::from_millis(120);
    faulty.peers[0].outages.push(reset_time..reset_time);
    faulty.peers[1] = SimulatedPeer::new_unreachable();
    let record = faulty.run_sync();
    assert_eq!((record.peers[0].connection_count, record.outcome.peers[0].outcome), (2, PeerOutcome::Agreed));
    assert_eq!((record.peers[1].byte_count, record.outcome.peers[1].outcome), (0, PeerOutcome::Silent));
}

#[test]
fn a_liar_passes_sometimes_at_a_low_security_level_and_within_the_bound() {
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
fn a_silent_liar_with_30_percent_of_the_hash_power_causes_no_refusal() {
    let report = run_silent_score(1, 0.3, 10, &ProgressBar::hidden()).unwrap();
    assert!(report.rows.iter().all(|row| row.inflated_work_count + row.chain_sewing_count == 0), "{report}");
}

#[test]
fn honest_proofs_stay_small_under_suppression_and_hash_rate_steps() {
    let report = run_proof_size(1, &[20_000], &ProgressBar::hidden()).unwrap();
    assert_eq!(report.sizes.len(), 4);
    assert!(report.sizes.iter().all(|size| (100..450).contains(&size.maximum_header_count)), "{report}");
}
