//! Checks that each strategy is what its name says, by validating its whole chain.

use std::{collections::BTreeSet, sync::LazyLock};

use superblock_chain::{ChainState, Level, Work};
use superblock_proof::{Comparison, KnownHeaders, Proof, compare_proofs};

use super::super::*;
use crate::{
    chains::{HISTORY_END_TIME, build_branch, build_history},
    generator::{HistoryOptions, HistoryPlan},
};

const BLOCK_COUNT: u64 = 6000;
const FORK_DEPTH: u64 = 3000;
const SEED_COUNT: u64 = 12;

pub static HONEST: LazyLock<Arc<Prover>> = LazyLock::new(|| build_history(BLOCK_COUNT, 1));

pub fn build_options(strategy: Strategy, seed: u64) -> AdversaryOptions {
    AdversaryOptions { fork_depth: FORK_DEPTH, ..AdversaryOptions::new(strategy, seed) }
}

pub fn build_adversaries(strategy: Strategy) -> impl Iterator<Item = Arc<Adversary>> {
    (0..SEED_COUNT)
        .map(move |seed| Adversary::build(build_options(strategy, seed), HONEST.view().clone()).unwrap())
}

pub fn describe_adversary(adversary: &Adversary) -> String {
    format!("{:?} {}", adversary.options(), adversary.variant())
}

fn is_valid(adversary: &Adversary) -> bool {
    let view = adversary.prover().view();
    let mut state = ChainState::load(&**HONEST.view(), adversary.fork_height()).unwrap();
    (adversary.fork_height() + 1..=view.tip_height()).all(|height| {
        let record = view.read_record(height).unwrap();
        state.connect_header(&record.to_compact_header(), Some(record.hash)).is_ok()
    })
}

fn has_verifying_proof(adversary: &Adversary) -> bool {
    Proof::verify_file(HONEST.view().consensus(), &adversary.prover().proof().encode_file()).is_ok()
}

fn compare_with_honest(adversary: &Adversary) -> Comparison {
    compare_proofs(HONEST.view().consensus(), HONEST.proof(), adversary.prover().proof())
}

/// Returns the work of the solved blocks after the fork point, as a fraction of the honest work there.
fn compute_real_work_ratio(adversary: &Adversary) -> f64 {
    let view = adversary.prover().view();
    let records =
        (adversary.fork_height() + 1..=view.tip_height()).map(|height| view.read_record(height).unwrap());
    let solved_work = records.filter_map(|record| {
        Some(view.consensus().compute_block_work(&record.header))
            .filter(|work| record.hash.meets_difficulty(*work))
    });
    let fork_work = HONEST.view().read_record(adversary.fork_height()).unwrap().header.work;
    solved_work.sum::<Work>() as f64 / (HONEST.tip().work - fork_work) as f64
}

#[test]
fn valid_forks_pass_full_validation_with_less_work() {
    for (strategy, expected_ratios) in [
        (Strategy::PrivateFork, 0.38..0.48),
        (Strategy::SuperblockFork, 0.38..0.48),
        (Strategy::CloseRace, 0.85..0.991),
        (Strategy::Stale, 0.0..0.001),
    ] {
        for adversary in build_adversaries(strategy) {
            let (ratio, description) = (compute_real_work_ratio(&adversary), describe_adversary(&adversary));
            assert!(is_valid(&adversary) && has_verifying_proof(&adversary), "{description}");
            assert!(adversary.tip().work < HONEST.tip().work, "{description}");
            assert!(expected_ratios.contains(&ratio), "work ratio {ratio}: {description}");
        }
    }
}

#[test]
fn plain_best_argument_rule_picks_the_superblock_fork_but_not_the_private_fork() {
    for (strategy, is_picked) in [(Strategy::SuperblockFork, true), (Strategy::PrivateFork, false)] {
        for adversary in build_adversaries(strategy) {
            let comparison = compare_with_honest(&adversary);
            assert_eq!(comparison.rival.weight > comparison.leader.weight, is_picked, "{comparison:?}");
            assert_eq!(adversary.meter().unbudgeted_count > 0, is_picked);
        }
    }
}

#[test]
fn padded_forks_are_invalid_and_light_but_their_proofs_verify() {
    for strategy in [Strategy::InflatedWork, Strategy::InflatedSuperblocks, Strategy::NearClaim] {
        for adversary in build_adversaries(strategy) {
            let description = describe_adversary(&adversary);
            assert!(!is_valid(&adversary) && has_verifying_proof(&adversary), "{description}");
            assert!(compute_real_work_ratio(&adversary) < 0.5, "{description}");
            let comparison = compare_with_honest(&adversary);
            let claim_ratio =
                comparison.rival.committed_work as f64 / comparison.leader.committed_work as f64;
            assert!(claim_ratio > 0.89, "claim ratio {claim_ratio}: {description}");
            assert_eq!(claim_ratio > 1.0, strategy != Strategy::NearClaim, "{description}");
            if strategy == Strategy::InflatedSuperblocks {
                assert!(comparison.rival.weight >= comparison.leader.committed_work, "{description}");
            }
        }
    }
}

#[test]
fn stalling_claims_are_higher_and_invalid_at_shallow_and_deep_forks() {
    let depths = build_adversaries(Strategy::Stall).map(|adversary| {
        assert!(adversary.tip().work > HONEST.tip().work && !is_valid(&adversary));
        let view = adversary.prover().view();
        let is_honest = |height| view.read_record(height).ok() == HONEST.view().read_record(height).ok();
        BLOCK_COUNT - (0..BLOCK_COUNT).rfind(|height| is_honest(*height)).unwrap()
    });
    assert_eq!(BTreeSet::from_iter(depths), [2, 300, FORK_DEPTH].into());
}

#[test]
fn easy_forks_end_in_the_future_and_gradual_ones_have_more_blocks() {
    let adversaries: Vec<_> = build_adversaries(Strategy::EasyFork).collect();
    for adversary in &adversaries {
        assert!(adversary.prover().proof().tip().header.timestamp > HISTORY_END_TIME + 3600);
        assert!(compute_real_work_ratio(adversary) < 0.5, "{}", describe_adversary(adversary));
        assert_eq!(is_valid(adversary), adversary.variant().contains("Gradual"));
    }
    assert!(adversaries.iter().any(|adversary| is_valid(adversary) && adversary.tip().height > BLOCK_COUNT));
}

#[test]
fn difficulty_raising_claims_more_work_with_a_very_hard_block() {
    for adversary in build_adversaries(Strategy::DifficultyRaising) {
        let view = adversary.prover().view();
        let compute_work =
            |height| view.consensus().compute_block_work(&view.read_record(height).unwrap().header);
        let hardest_work = (adversary.fork_height()..=view.tip_height()).map(compute_work).max().unwrap();
        assert!(hardest_work > 50 * compute_work(adversary.fork_height()));
        assert!(adversary.tip().work > HONEST.tip().work && !is_valid(&adversary));
    }
}

#[test]
fn spliced_forks_are_invalid_and_only_a_spliced_interlink_can_invalidate_their_proofs() {
    for adversary in
        [Strategy::ChainSewing, Strategy::HiddenForkPoint].into_iter().flat_map(build_adversaries)
    {
        let description = describe_adversary(&adversary);
        assert!(!is_valid(&adversary), "{description}");
        assert!(has_verifying_proof(&adversary) || description.contains("seam=Both"), "{description}");
    }
}

#[test]
fn garbage_has_a_verifying_proof_with_many_new_headers() {
    for adversary in build_adversaries(Strategy::Garbage) {
        let header_count = adversary.prover().proof().get_headers_after(adversary.fork_height()).len();
        assert!(has_verifying_proof(&adversary) && header_count > 200, "{header_count} headers");
    }
}

#[test]
fn cheap_extensions_cost_a_few_honest_blocks_and_their_proofs_verify() {
    let block_work = HONEST.view().consensus().compute_block_work(&HONEST.proof().tip().header);
    let has_skips = build_adversaries(Strategy::CheapExtension).map(|adversary| {
        let (tip, description) = (adversary.tip(), describe_adversary(&adversary));
        assert!(Work::from(adversary.meter().spent_count) < 8 * block_work, "{description}");
        assert!(tip.work > HONEST.tip().work && tip.height > BLOCK_COUNT + 64, "{description}");
        let has_padding_work = description.contains("has_padding_work=true");
        assert!(
            !is_valid(&adversary) && (has_verifying_proof(&adversary) || !has_padding_work),
            "{description}"
        );
        let last_honest_header = adversary.prover().proof().find_at_or_below(adversary.fork_height());
        let interlink = HONEST.view().read_interlink(adversary.fork_height() + 1).unwrap();
        let skips_interlink = description.contains("skips_interlink=true");
        assert_eq!(
            last_honest_header.hash == interlink[interlink.len() - 2].hash,
            skips_interlink,
            "{description}"
        );
        skips_interlink
    });
    assert_eq!(BTreeSet::from_iter(has_skips).len(), 2);
}

#[test]
fn two_seeds_share_a_cheap_tip_and_one_names_the_honest_ancestors() {
    let adversaries: Vec<_> = build_adversaries(Strategy::SharedCheapTip).collect();
    for [streamer, voucher] in adversaries.as_chunks().0 {
        assert_eq!(streamer.tip(), voucher.tip());
        assert!(streamer.tip().work > HONEST.tip().work && has_verifying_proof(streamer));
        let honest_ancestors = superblock_responder::build_claim(&HONEST, true).ancestors;
        assert_ne!(streamer.tips[0].claim.0.ancestors, honest_ancestors);
        assert_eq!(voucher.tips[0].claim.0.ancestors, honest_ancestors);
    }
}

#[test]
fn stalling_rivals_claim_less_work_on_a_fork() {
    for adversary in build_adversaries(Strategy::StallingRival) {
        assert!(adversary.tip().work < HONEST.tip().work && adversary.tip().height > adversary.fork_height());
        assert_ne!(adversary.get_responsiveness(), Responsiveness::Answering);
    }
}

#[test]
fn suppression_removes_most_superblocks_of_the_deciding_levels() {
    let options = HistoryOptions { end_time: Some(HISTORY_END_TIME), ..HistoryOptions::new(BLOCK_COUNT, 1) };
    let plan = HistoryPlan::new(options).unwrap();
    let count_superblocks = |fork_depth, level: Level| {
        let blocks = plan.mine_blocks(build_suppression_filter(&plan, fork_depth));
        let hashes =
            blocks.skip((BLOCK_COUNT - FORK_DEPTH) as usize).map(|generated| generated.block.record.hash);
        hashes.filter(|hash| plan.consensus().compute_level(hash) >= level).count()
    };
    let deciding_level =
        compare_with_honest(&build_adversaries(Strategy::PrivateFork).next().unwrap()).fork_level;
    assert!(4 * count_superblocks(FORK_DEPTH, deciding_level) < count_superblocks(0, deciding_level));
}

#[test]
fn every_strategy_builds_reproducibly_on_short_chains_within_its_budget() {
    for block_count in [0, 1, 30, 300] {
        let honest = build_history(block_count, 2);
        for (&strategy, seed) in
            Strategy::ALL.iter().flat_map(|strategy| (0..6).map(move |seed| (strategy, seed)))
        {
            let [first, second] = [(); 2]
                .map(|()| Adversary::build(build_options(strategy, seed), honest.view().clone()).unwrap());
            assert_eq!(first.tip(), second.tip());
            assert!(first.meter().spent_count <= first.meter().budget);
        }
    }
}

#[test]
fn claims_keep_their_rank_when_the_honest_chain_grows() {
    let grown = build_branch(&HONEST, BLOCK_COUNT, 30, 1);
    let rebuild = |strategy, honest: &Prover| {
        let adversary = build_adversaries(strategy).next().unwrap();
        adversary.rebuild_if_outdated(honest.view().clone()).unwrap().map(|adversary| adversary.tip())
    };
    assert_eq!(rebuild(Strategy::Impostor, &HONEST), None);
    assert_eq!(rebuild(Strategy::Impostor, &grown), Some(grown.tip()));
    assert!(rebuild(Strategy::Stall, &grown).unwrap().work > grown.tip().work);
    assert_eq!(rebuild(Strategy::PrivateFork, &grown), None);
}

#[test]
fn options_out_of_range_are_refused() {
    let options = build_options(Strategy::PrivateFork, 1);
    let build = |options| Adversary::build(options, HONEST.view().clone()).err();
    assert_eq!(build(AdversaryOptions { hash_share: 0.5, ..options }), Some(BuildError::HashShare(0.5)));
    assert_eq!(build(AdversaryOptions { fork_depth: 0, ..options }), Some(BuildError::ForkDepth));
}

#[test]
fn every_claim_passes_the_checks_of_a_single_header() {
    for adversary in Strategy::ALL.iter().copied().flat_map(build_adversaries) {
        let tip = adversary.prover().proof().tip();
        let result = KnownHeaders::new(HONEST.view().consensus(), tip.header, tip.hash).map(drop);
        assert_eq!(result, Ok(()), "{}", describe_adversary(&adversary));
    }
}
