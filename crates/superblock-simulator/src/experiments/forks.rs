//! Random syncs against random forks, judged by the oracle, beside the plain best-argument rule.

use std::collections::BTreeMap;

use indicatif::ProgressBar;
use rayon::prelude::*;
use serde::Serialize;
use superblock_proof::{Proof, Prover, compute_score};
use superblock_testkit::adversary::Strategy;
use tracing::{debug, error};

use crate::{
    Classification, MeasuredAdversary, SimulatedPeer, SyncPlan, SyncRecord, SyncSetup, Trial,
    plan::FIRST_PEER_COUNT, watchdog::watch_sync,
};

/// The limit on the listed findings of each kind and strategy. The counts include all.
const FINDING_LIMIT: usize = 2;

/// Selects the trials.
#[derive(Clone, Debug)]
pub struct ForksOptions {
    /// Determines every trial.
    pub seed: u64,
    /// The number of trials.
    pub trial_count: u64,
    /// The syncs of each trial.
    pub syncs_per_trial: u64,
    /// The deepest fork, in honest blocks.
    pub maximum_depth: u64,
    /// Whether clients plan and retry at random. Their needless refusals are counted, and not listed.
    pub uses_random_policy: bool,
    /// The `supporter_count` of the clients; `None` is the default.
    pub supporter_count: Option<usize>,
    /// Whether half of the lists have monitors.
    pub has_monitors: bool,
}

/// Counts over a set of forks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ForkTally {
    /// The forks with less real work than the honest chain.
    pub lighter_count: u64,
    /// Those that the plain best-argument rule prefers to the honest chain.
    pub plain_rule_count: u64,
    /// The control: those that a new client adopts if it asks no honest peer.
    pub control_count: u64,
    /// Those that the client wrongly adopted in any sync.
    pub client_count: u64,
}

/// Counts over a set of syncs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SyncTally {
    /// The syncs, by how they ended.
    #[serde(rename = "judgement_counts")]
    pub classification_counts: BTreeMap<Classification, u64>,
    /// Those whose list has monitors, by how they ended.
    pub monitored_counts: BTreeMap<Classification, u64>,
    /// The syncs in which no asked honest machine was ready and timely.
    pub eclipsed_count: u64,
    /// The syncs whose draw skipped a remembered peer.
    pub skipping_count: u64,
    /// The honest peers that were reported for a wrong reply.
    pub blamed_honest_count: u64,
    /// The adopted heavier forks whose block k deep is not on the honest chain.
    pub deep_adoption_count: u64,
    /// The most headers in one sync.
    pub maximum_header_count: usize,
    /// The most bytes in one sync.
    pub maximum_byte_count: usize,
}

/// A sync that broke a promise or refused needlessly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Finding {
    /// The trial's index.
    pub trial: u64,
    /// The sync's index in the trial.
    pub sync: u64,
    /// The trial's strategy.
    pub strategy: Strategy,
}

/// The result of [`run_forks`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ForksReport {
    /// The trials in which an adversary mined a fork. Each has its own honest history.
    pub forked_history_count: u64,
    /// The forks in all trials.
    pub fork_count: u64,
    /// The syncs, by the trial's strategy.
    pub syncs: BTreeMap<Strategy, SyncTally>,
    /// The forks, by their strategy and then by the exponent of the power of two at or below their depth.
    pub forks: BTreeMap<Strategy, BTreeMap<u32, ForkTally>>,
    /// The refusals, by the client's reason and then by the oracle's classification.
    pub refusals: BTreeMap<&'static str, BTreeMap<Classification, u64>>,
    /// The honest machines whose claims were overruled, by their planned fault.
    pub overruled_faults: BTreeMap<String, u64>,
    /// The first findings of each kind.
    pub findings: BTreeMap<String, Vec<Finding>>,
}

impl ForkTally {
    pub(super) fn add_tally(&mut self, other: &Self) {
        self.lighter_count += other.lighter_count;
        self.plain_rule_count += other.plain_rule_count;
        self.control_count += other.control_count;
        self.client_count += other.client_count;
    }
}

impl SyncTally {
    /// Returns the number of syncs that ended with `classification`.
    pub fn get_count(&self, classification: Classification) -> u64 {
        self.classification_counts.get(&classification).copied().unwrap_or(0)
    }

    fn add_tally(&mut self, other: &Self) {
        for (classification, count) in &other.classification_counts {
            *self.classification_counts.entry(*classification).or_default() += count;
        }
        for (classification, count) in &other.monitored_counts {
            *self.monitored_counts.entry(*classification).or_default() += count;
        }
        self.eclipsed_count += other.eclipsed_count;
        self.skipping_count += other.skipping_count;
        self.blamed_honest_count += other.blamed_honest_count;
        self.deep_adoption_count += other.deep_adoption_count;
        self.maximum_header_count = self.maximum_header_count.max(other.maximum_header_count);
        self.maximum_byte_count = self.maximum_byte_count.max(other.maximum_byte_count);
    }
}

/// Returns whether the papers' comparison prefers `fork`: both proofs verify, and the higher best
/// argument between their last common header and their suffixes wins. A tie goes to `honest`.
pub fn is_preferred_by_plain_rule(honest: &Prover, fork: &Prover) -> bool {
    let consensus = honest.view().consensus();
    let Ok(fork_proof) = Proof::verify_file(consensus, &fork.proof().encode_file()) else { return false };
    let fork_height = honest.proof().find_common_header(&fork_proof).header.height;
    let compute_weight = |proof: &Proof| {
        let headers = proof.get_headers_after(fork_height);
        let prefix = &headers[..headers.len().saturating_sub(consensus.suffix_length() as usize)];
        compute_score(consensus, prefix, 0).weight
    };
    compute_weight(&fork_proof) > compute_weight(honest.proof())
}

fn is_adopted_without_honest_peer(trial: &Trial, hostile: &MeasuredAdversary) -> bool {
    let peers = vec![SimulatedPeer::from_adversary(&hostile.adversary); FIRST_PEER_COUNT];
    let result = SyncSetup::new(&trial.honest.prover, peers).run_sync().outcome.result;
    result.is_ok_and(|adopted| adopted.tip() == hostile.facts[0].tip)
}

/// Returns whether `record` adopted a chain whose stable tip is not on the honest chain.
fn is_deep_adoption(trial: &Trial, record: &SyncRecord) -> bool {
    let honest =
        trial.chains.find_chain(&trial.honest.facts.tip.hash).expect("a trial knows its honest chain");
    record.outcome.result.as_ref().is_ok_and(|adopted| !honest.contains_block(&adopted.stable_tip()))
}

impl ForksReport {
    /// Returns the counts over all strategies.
    pub fn sum_syncs(&self) -> SyncTally {
        let mut total = SyncTally::default();
        self.syncs.values().for_each(|tally| total.add_tally(tally));
        total
    }

    /// Returns the number of broken promises, blamed honest peers and panics.
    pub fn count_violations(&self) -> u64 {
        let total = self.sum_syncs();
        let counts =
            total.classification_counts.iter().filter(|(classification, _)| classification.is_violation());
        counts.map(|(_, count)| count).sum::<u64>() + total.blamed_honest_count
    }

    fn add_findings(&mut self, kind: String, findings: impl IntoIterator<Item = Finding>) {
        let listed = self.findings.entry(kind).or_default();
        for finding in findings {
            if listed.iter().filter(|other| other.strategy == finding.strategy).count() < FINDING_LIMIT {
                listed.push(finding);
            }
        }
    }

    fn merge_report(mut self, other: Self) -> Self {
        self.forked_history_count += other.forked_history_count;
        self.fork_count += other.fork_count;
        for (strategy, tally) in &other.syncs {
            self.syncs.entry(*strategy).or_default().add_tally(tally);
        }
        for (strategy, tallies) in other.forks {
            for (exponent, tally) in tallies {
                self.forks.entry(strategy).or_default().entry(exponent).or_default().add_tally(&tally);
            }
        }
        for (reason, counts) in other.refusals {
            for (classification, count) in counts {
                *self.refusals.entry(reason).or_default().entry(classification).or_default() += count;
            }
        }
        for (fault, count) in other.overruled_faults {
            *self.overruled_faults.entry(fault).or_default() += count;
        }
        other.findings.into_iter().for_each(|(kind, findings)| self.add_findings(kind, findings));
        self
    }

    /// Adds one sync, whose `record` is `None` if it panicked, and returns its classification.
    fn add_sync(
        &mut self,
        trial: &Trial,
        sync: &SyncPlan,
        record: Option<&SyncRecord>,
        finding: Finding,
    ) -> Classification {
        let classification = record.map_or(Classification::Panic, |record| sync.classify_sync(record));
        let mut tally =
            SyncTally { classification_counts: [(classification, 1)].into(), ..SyncTally::default() };
        if !sync.setup.monitors.is_empty() {
            tally.monitored_counts = tally.classification_counts.clone();
        }
        let mut kind = classification.to_string();
        if let Some(record) = record {
            tally.eclipsed_count = sync.is_eclipsed(record).into();
            tally.skipping_count = (sync.count_skipped_peers(record) > 0).into();
            tally.blamed_honest_count = sync.count_blamed_honest_peers(record) as u64;
            tally.deep_adoption_count =
                (classification == Classification::HeavierFork && is_deep_adoption(trial, record)).into();
            tally.maximum_header_count = record.outcome.header_count;
            tally.maximum_byte_count = record.count_bytes();
            if let (Classification::OverruledClaim, Ok(adopted)) = (classification, &record.outcome.result) {
                for fault in sync.list_overruled_faults(record, adopted.tip()) {
                    let name = fault.map_or("link".to_owned(), |kind| kind.to_string());
                    *self.overruled_faults.entry(name).or_default() += 1;
                }
            }
            if let Err(reason) = &record.outcome.result {
                *self.refusals.entry(reason.get_code()).or_default().entry(classification).or_default() += 1;
                kind = format!("{kind} ({})", reason.get_code());
            }
        }
        if classification.is_violation() || tally.blamed_honest_count > 0 {
            error!(trial = finding.trial, sync = finding.sync, kind, tally.blamed_honest_count, "violation");
        } else if matches!(
            classification,
            Classification::NeedlessRefusal
                | Classification::OverruledClaim
                | Classification::OverruledAnswer
                | Classification::LaggingReplica
        ) {
            let monitor_count = sync.setup.monitors.len();
            debug!(trial = finding.trial, sync = finding.sync, kind, monitor_count, "notable sync");
        }
        if tally.blamed_honest_count > 0 {
            self.add_findings("blamed_honest_peer".to_owned(), [finding.clone()]);
        }
        if classification.is_violation()
            || (classification == Classification::NeedlessRefusal && !trial.uses_random_policy)
        {
            self.add_findings(kind, [finding]);
        }
        self.syncs.entry(trial.strategy).or_default().add_tally(&tally);
        classification
    }
}

fn run_trial(options: &ForksOptions, trial_index: u64) -> ForksReport {
    let trial = Trial::build(options.seed, trial_index, options.maximum_depth);
    let trial = Trial {
        uses_random_policy: options.uses_random_policy,
        supporter_count: options.supporter_count,
        has_monitors: options.has_monitors,
        ..trial
    };
    let mut report = ForksReport::default();
    let mut wrong_tips = Vec::new();
    let mut syncs = trial.run_syncs(0);
    for sync_index in 0..options.syncs_per_trial {
        let (sync, record) =
            watch_sync(trial_index, sync_index, || syncs.next()).expect("a trial's syncs are endless");
        let finding = Finding { trial: trial_index, sync: sync_index, strategy: trial.strategy };
        if report.add_sync(&trial, &sync, record.as_ref(), finding).is_violation() {
            wrong_tips
                .extend(record.and_then(|record| record.outcome.result.ok()).map(|adopted| adopted.tip()));
        }
    }
    let honest = &trial.honest.facts;
    for hostile in
        trial.adversaries.iter().filter(|hostile| hostile.facts[0].tip.height > hostile.facts[0].fork_height)
    {
        report.forked_history_count = 1;
        report.fork_count += 1;
        if hostile.facts[0].real_work < honest.real_work {
            let tallies = report.forks.entry(hostile.adversary.options().strategy).or_default();
            let exponent = (honest.tip.height - hostile.facts[0].fork_height).ilog2();
            tallies.entry(exponent).or_default().add_tally(&ForkTally {
                lighter_count: 1,
                plain_rule_count: is_preferred_by_plain_rule(
                    &trial.honest.prover,
                    hostile.adversary.prover(),
                )
                .into(),
                control_count: is_adopted_without_honest_peer(&trial, hostile).into(),
                client_count: hostile.facts.iter().any(|facts| wrong_tips.contains(&facts.tip)).into(),
            });
        }
    }
    report
}

/// Runs the trials of `options`, and advances `progress` by one for each.
pub fn run_forks(options: &ForksOptions, progress: &ProgressBar) -> ForksReport {
    // The cost of a trial varies with its depth, so each is a task of its own.
    let reports = (0..options.trial_count as usize)
        .into_par_iter()
        .with_max_len(1)
        .map(|index| run_trial(options, index as u64));
    reports.inspect(|_| progress.inc(1)).reduce(ForksReport::default, ForksReport::merge_report)
}
