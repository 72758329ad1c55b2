//! What it costs to forge confirmations or a stable tip, and how long a forgery locks a phone out.
//!
//! The adversary draws plans of each technique, runs each against simulated phones, and varies the
//! best. It is charged the expected hashes of a plan.

mod plan;
mod trial;

use std::fmt;

use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_pcg::Pcg64Mcg;
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;
use superblock_testkit::table::format_markdown_table;

use self::{
    plan::{Plan, Technique},
    trial::{Gain, Victim, World, list_victims},
};

/// The promised honest blocks per forged confirmation, and per block above a forged stable tip.
const MINIMUM_COST_RATIO: f64 = 0.5;
/// The promised honest work per hash of the adversary for which a phone is locked out: about three.
const MAXIMUM_LOCKOUT_RATIO: f64 = 3.5;
/// The ranks of the plans that are varied and mined again. The first ones may owe theirs to luck.
const BEST_PLAN_RANKS: [usize; 10] = [0, 1, 2, 4, 7, 11, 17, 26, 40, 60];
const GENERATION_COUNT: u64 = 4;

/// Describes a search.
#[derive(Clone, Copy, Debug)]
pub struct CostOptions {
    /// Determines the honest chain and the plans.
    pub seed: u64,
    /// The plans of each technique.
    pub plan_count: u64,
    /// The new forgeries over which the gain of one of the best plans is averaged.
    pub repeat_count: u64,
}

/// The best that the adversary reached, and how.
#[derive(Clone, Copy, Debug, Serialize)]
struct Optimum {
    ratio: f64,
    plan: Plan,
    victim: Victim,
}

#[derive(Debug, Serialize)]
struct CostRow {
    technique: Technique,
    has_honest_peer: bool,
    trial_count: usize,
    adopted_count: usize,
    /// The fewest honest blocks per forged confirmation.
    confirmation: Option<Optimum>,
    /// The fewest honest blocks for a forged stable tip, divided by k.
    stable_tip: Option<Optimum>,
    /// The longest mean lockout per hash.
    lockout: Option<Optimum>,
}

/// The result of [`measure_costs`]. It displays as Markdown.
#[derive(Debug, Serialize)]
pub struct CostReport {
    rows: Vec<CostRow>,
    /// The number of trials in which a phone adopted the forged tip.
    pub adopted_count: usize,
    /// One description per optimum that breaks a promise.
    pub misses: Vec<String>,
}

/// Searches for the cheapest forgeries, with a lagging honest peer and with none.
pub fn measure_costs(options: &CostOptions) -> anyhow::Result<CostReport> {
    let world = World::new(options.seed)?;
    let mut random = Pcg64Mcg::seed_from_u64(options.seed);
    let mut rows = Vec::new();
    for &technique in Technique::VARIANTS {
        let trials = search_plans(&world, technique, options.plan_count, &mut random)?;
        for has_honest_peer in [false, true] {
            let trials = trials
                .iter()
                .copied()
                .filter(|(_, victim, _)| victim.honest_lag.is_some() == has_honest_peer);
            let trials: Vec<_> = trials.collect();
            let mut find_optimum =
                |goal| find_optimum(&world, goal, &trials, options.repeat_count, random.random());
            rows.push(CostRow {
                technique,
                has_honest_peer,
                trial_count: trials.len(),
                adopted_count: trials.iter().filter(|(.., gain)| gain.is_adopted).count(),
                confirmation: find_optimum(Goal::Confirmation)?,
                stable_tip: find_optimum(Goal::StableTip)?,
                lockout: find_optimum(Goal::Lockout)?,
            });
        }
    }
    let (adopted_count, misses) = (
        rows.iter().map(|row| row.adopted_count).sum(),
        rows.iter().flat_map(CostRow::list_misses).collect(),
    );
    Ok(CostReport { rows, adopted_count, misses })
}

type Trial = (Plan, Victim, Gain);

/// Runs random plans, and then generations of variations of the best ones.
fn search_plans(
    world: &World,
    technique: Technique,
    plan_count: u64,
    random: &mut impl Rng,
) -> anyhow::Result<Vec<Trial>> {
    let (victims, mut trials) = (list_victims(), Vec::new());
    for _ in 0..GENERATION_COUNT {
        let parents: Vec<_> =
            Goal::VARIANTS.iter().flat_map(|goal| list_best_plans(*goal, &trials)).collect();
        let draw_plan = |_| {
            let plan = Plan::draw(technique, &**world.honest.view(), random);
            let parent = parents.choose(random).filter(|_| random.random());
            (parent.map_or(plan, |parent| parent.plan.apply_crossover(plan, random)), random.random())
        };
        let plans: Vec<(Plan, u64)> = (0..plan_count.div_ceil(GENERATION_COUNT)).map(draw_plan).collect();
        let gains = plans.par_iter().map(|(plan, seed)| world.run_trial(plan, &victims, *seed));
        for ((plan, _), gains) in plans.iter().zip(gains.collect::<anyhow::Result<Vec<_>>>()?) {
            trials.extend(victims.iter().zip(gains).map(|(victim, gain)| (*plan, *victim, gain)));
        }
    }
    Ok(trials)
}

/// Returns plans with high yields for `goal`.
fn list_best_plans(goal: Goal, trials: &[Trial]) -> Vec<Optimum> {
    let finalists = trials.iter().map(|&(plan, victim, gain)| Optimum {
        ratio: goal.compute_yield(&[gain]),
        plan,
        victim,
    });
    let mut finalists: Vec<_> = finalists.filter(|finalist| finalist.ratio > 0.0).collect();
    finalists.sort_by(|first, second| second.ratio.total_cmp(&first.ratio));
    finalists.dedup_by_key(|finalist| finalist.plan);
    BEST_PLAN_RANKS.iter().filter_map(|rank| finalists.get(*rank).copied()).collect()
}

#[derive(Clone, Copy, PartialEq, Eq, VariantArray)]
enum Goal {
    Confirmation,
    StableTip,
    Lockout,
}

impl Goal {
    /// Returns the gain per unit of cost of `gains` together. A forger can repeat a rejected sync for
    /// free, so only a lockout, which is promised in expectation, is charged for rejected forgeries.
    fn compute_yield(self, gains: &[Gain]) -> f64 {
        let charged = gains.iter().filter(|gain| gain.is_adopted || self == Self::Lockout);
        let get_gain = |gain: &Gain| match self {
            Self::Confirmation => gain.confirmation_count as f64,
            Self::StableTip => gain.stable_block_count as f64,
            Self::Lockout => gain.lockout,
        };
        charged.clone().map(get_gain).sum::<f64>()
            / charged.map(|gain| gain.cost).sum::<f64>().max(f64::MIN_POSITIVE)
    }
}

/// The best results of a search include luck, so their plans are averaged over new forgeries.
fn find_optimum(
    world: &World,
    goal: Goal,
    trials: &[Trial],
    repeat_count: u64,
    first_seed: u64,
) -> anyhow::Result<Option<Optimum>> {
    let mut finalists = list_best_plans(goal, trials);
    for Optimum { ratio, plan, victim } in &mut finalists {
        let run_trial = |index| Ok(world.run_trial(plan, &[*victim], first_seed.wrapping_add(index))?[0]);
        let gains = (0..repeat_count).into_par_iter().map(run_trial).collect::<anyhow::Result<Vec<_>>>()?;
        *ratio = goal.compute_yield(&gains);
    }
    let best = finalists
        .into_iter()
        .filter(|best| best.ratio > 0.0)
        .max_by(|first, second| first.ratio.total_cmp(&second.ratio));
    Ok(best.map(|best| Optimum {
        ratio: if goal == Goal::Lockout { best.ratio } else { best.ratio.recip() },
        ..best
    }))
}

impl CostRow {
    fn list_misses(&self) -> impl Iterator<Item = String> {
        let is_cheap = |optimum: &Optimum| optimum.ratio < MINIMUM_COST_RATIO;
        let misses = [
            ("cost per confirmation", self.confirmation.filter(is_cheap)),
            ("cost of a stable tip", self.stable_tip.filter(is_cheap)),
            ("lockout", self.lockout.filter(|optimum| optimum.ratio > MAXIMUM_LOCKOUT_RATIO)),
        ];
        misses.into_iter().filter_map(|(name, optimum)| {
            optimum
                .map(|Optimum { ratio, plan, victim }| format!("{name} is {ratio:.3}: {victim:?}, {plan:?}"))
        })
    }
}

impl fmt::Display for CostReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_ratio = |optimum: Option<Optimum>| {
            optimum.map_or("none".to_owned(), |optimum| format!("{:.2}", optimum.ratio))
        };
        let rows = self.rows.iter().map(|row| {
            [
                row.technique.to_string(),
                if row.has_honest_peer { "lagging" } else { "none" }.to_owned(),
                format!("{}/{}", row.adopted_count, row.trial_count),
                format_ratio(row.confirmation),
                format_ratio(row.stable_tip),
                format_ratio(row.lockout),
            ]
        });
        let header = [
            "technique",
            "honest peer",
            "adopted",
            "blocks per confirmation",
            "stable tip, in k blocks",
            "lockout per hash",
        ];
        writeln!(
            formatter,
            "{}\n\n{} missed targets",
            format_markdown_table(header, rows),
            self.misses.len()
        )?;
        self.misses.iter().try_for_each(|miss| writeln!(formatter, "- {miss}"))
    }
}
