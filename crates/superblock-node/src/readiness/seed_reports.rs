//! Compares the node's clock and tip with its seeds'. This module performs no I/O and reads no clock.
//!
//! Only seeds can count against the node, because other keys cost nothing. The connected seeds are a
//! small sample that hostile ones can dominate, so they only raise a suspicion. A *survey* of all seeds
//! decides.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use superblock_chain::{Hash, Work};
use superblock_wire::PublicKey;
use tokio::time::Instant;

use super::progress::CURRENT_REPORT_AGE;
use crate::peer::protocol::SyncStatus;

/// The largest difference at which two clocks agree.
pub(crate) const CLOCK_TOLERANCE: Duration = Duration::from_secs(30 * 60);
/// How long a sample confirms the local clock, even if its seed has since failed or changed its own.
const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60 * 60);
/// How long after a step of the local clock no sample gets that lifetime. The seeds may have shared the step, and be corrected first.
const STEP_DURATION: Duration = Duration::from_secs(24 * 60 * 60);
/// How long any other report, and a survey, counts.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);
/// The time after a survey in which a minority's disagreeing clocks cause no further one.
const MINORITY_SURVEY_INTERVAL: Duration = Duration::from_secs(10 * 60);
/// The limit on the reports, which is two surveys. It bounds the cost of a vote with any number of seeds.
const MAXIMUM_REPORT_COUNT: usize = 256;
/// How long a claim of more work must stay unreached to cause a survey, and to count against the tip.
const SUSPICIOUS_LAG: Duration = Duration::from_secs(2);
pub(super) const MAXIMUM_LAG: Duration = Duration::from_secs(5);

/// A Unix time at one point of the local monotonic clock.
#[derive(Clone, Copy)]
pub(crate) struct TimeSample {
    pub unix_seconds: u64,
    pub instant: Instant,
}

impl TimeSample {
    /// Returns how far the clock of `local` is ahead of this sample's.
    pub fn compute_skew_seconds(self, local: Self) -> i128 {
        let elapsed_seconds = local.instant.saturating_duration_since(self.instant).as_secs();
        i128::from(local.unix_seconds) - i128::from(self.unix_seconds) - i128::from(elapsed_seconds)
    }

    fn agrees_with(self, local: Self) -> bool {
        self.compute_skew_seconds(local).unsigned_abs() <= CLOCK_TOLERANCE.as_secs().into()
    }

    fn confirms_time(self, local: Self) -> bool {
        self.agrees_with(local) && local.instant <= self.instant + CONFIRMATION_LIFETIME
    }
}

/// What a seed announced.
#[derive(Clone, Copy)]
pub(crate) struct SeedClaim {
    pub height: u64,
    pub hash: Hash,
    pub work: Work,
    pub status: SyncStatus,
    /// Whether no clock that agrees with the local one accepts the tip's timestamp.
    pub has_future_tip: bool,
}

#[derive(Default)]
struct SeedReport {
    latest_sample: Option<TimeSample>,
    /// The last sample that agreed with the local clock while that had not stepped.
    confirming_sample: Option<TimeSample>,
    claim: Option<(Instant, SeedClaim)>,
    /// The oldest claim that the local tip had not reached when `claim` arrived.
    unreached_claim: Option<(Instant, Work)>,
}

/// What the seeds say about the local clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClockStatus {
    /// More seeds agree than disagree.
    Confirmed,
    /// No side prevails, so the node trusts its own clock.
    Undisputed,
    /// More seeds disagree than agree, and no survey has ended yet.
    AwaitingSurvey,
    /// The clock is `skew_seconds` ahead of the median of `seed_count` seeds.
    Wrong { skew_seconds: i128, seed_count: usize },
}

/// The seeds for and against the local clock or tip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Votes {
    pub supporting_count: usize,
    pub opposing_count: usize,
}

/// The reports of the seeds that were heard last.
#[derive(Default)]
pub(crate) struct SeedReports {
    seeds: HashSet<PublicKey>,
    reports: HashMap<PublicKey, SeedReport>,
    /// The recent samples of the other outbound peers.
    discovered_samples: HashMap<PublicKey, TimeSample>,
    survey_end_time: Option<Instant>,
    /// The local time at the last `confirming_sample` of any seed.
    confirmed_time: Option<TimeSample>,
}

impl SeedReports {
    /// Keeps the reports of `keys`, which are the seeds from now on.
    pub fn replace_seeds(&mut self, keys: impl Iterator<Item = PublicKey>) {
        self.seeds = keys.collect();
        self.reports.retain(|key, _| self.seeds.contains(key));
        self.survey_end_time = None;
    }

    pub fn count_seeds(&self) -> usize {
        self.seeds.len()
    }

    pub fn is_seed(&self, key: &PublicKey) -> bool {
        self.seeds.contains(key)
    }

    /// Returns `None` unless `key` is a seed's. A new report may replace the oldest.
    fn open_report(&mut self, key: PublicKey) -> Option<&mut SeedReport> {
        self.seeds.get(&key)?;
        if self.reports.len() >= MAXIMUM_REPORT_COUNT && !self.reports.contains_key(&key) {
            let get_time = |report: &SeedReport| {
                report.claim.map(|(time, _)| time).max(report.latest_sample.map(|sample| sample.instant))
            };
            let oldest_key = *self.reports.iter().min_by_key(|(_, report)| get_time(report))?.0;
            self.reports.remove(&oldest_key);
        }
        Some(self.reports.entry(key).or_default())
    }

    pub fn record_time(&mut self, key: PublicKey, sample: TimeSample, local: TimeSample) {
        let has_stepped = self
            .confirmed_time
            .is_some_and(|time| !time.agrees_with(local) && local.instant < time.instant + STEP_DURATION);
        if let Some(report) = self.open_report(key) {
            report.latest_sample = Some(sample);
            if sample.agrees_with(local) && !has_stepped {
                report.confirming_sample = Some(sample);
                self.confirmed_time = Some(local);
            }
        } else {
            self.discovered_samples.retain(|_, older| local.instant <= older.instant + REPORT_LIFETIME);
            self.discovered_samples.insert(key, sample);
        }
    }

    /// Returns whether the latest sample of the seed with `key` disagrees with `local`.
    pub fn disputes_time(&self, key: &PublicKey, local: TimeSample) -> bool {
        self.reports
            .get(key)
            .and_then(|report| report.latest_sample)
            .is_some_and(|sample| !sample.confirms_time(local))
    }

    /// Records that a better machine now answers for `key`, so the previous one no longer confirms the clock.
    pub fn record_machine_change(&mut self, key: PublicKey) {
        self.reports.entry(key).and_modify(|report| report.confirming_sample = None);
    }

    pub fn record_claim(&mut self, key: PublicKey, claim: SeedClaim, tip_work: Work, now: Instant) {
        if let Some(report) = self.open_report(key) {
            let older = report.unreached_claim.filter(|(_, work)| *work > tip_work);
            let is_heavier = claim.work > tip_work && !claim.has_future_tip;
            report.unreached_claim = is_heavier.then(|| older.unwrap_or((now, claim.work)));
            report.claim = Some((now, claim));
        }
    }

    pub fn record_survey(&mut self, now: Instant) {
        self.survey_end_time = Some(now);
    }

    fn has_survey(&self, now: Instant) -> bool {
        self.survey_end_time.is_some_and(|time| now <= time + REPORT_LIFETIME)
    }

    /// The node votes for itself, except against all of its seeds.
    pub fn is_in_minority(&self, Votes { supporting_count, opposing_count }: Votes, now: Instant) -> bool {
        opposing_count == self.count_seeds().max(1)
            || (self.has_survey(now) && opposing_count > supporting_count + 1)
    }

    /// Returns the number of confirming seeds, and the sorted skews of the largest set of other seeds
    /// that disagree in one direction with samples no older than `maximum_age`.
    fn compare_clocks(&self, local: TimeSample, maximum_age: Duration) -> (usize, Vec<i128>) {
        let (confirming, others): (Vec<_>, Vec<_>) = self.reports.values().partition(|report| {
            let recent_sample =
                report.latest_sample.filter(|sample| local.instant <= sample.instant + REPORT_LIFETIME);
            recent_sample.iter().chain(&report.confirming_sample).any(|sample| sample.confirms_time(local))
        });
        let samples = others.iter().filter_map(|report| report.latest_sample);
        let (ahead, behind): (Vec<_>, Vec<_>) = samples
            .filter(|sample| local.instant <= sample.instant + maximum_age && !sample.agrees_with(local))
            .map(|sample| sample.compute_skew_seconds(local))
            .partition(|skew_seconds| *skew_seconds > 0);
        let mut skews = std::cmp::max_by_key(ahead, behind, Vec::len);
        skews.sort();
        (confirming.len(), skews)
    }

    fn is_clock_suspicious(&self, local: TimeSample) -> bool {
        let (confirming_count, skews) = self.compare_clocks(local, CONFIRMATION_LIFETIME);
        skews.len() > confirming_count
    }

    fn is_confirmed_by_discovered_peers(&self, local: TimeSample) -> bool {
        let samples = self
            .discovered_samples
            .values()
            .filter(|sample| local.instant <= sample.instant + REPORT_LIFETIME);
        let (confirming, others): (Vec<&TimeSample>, Vec<_>) =
            samples.partition(|sample| sample.confirms_time(local));
        confirming.len() > others.len() + 1
    }

    /// A majority of only one seed may be hostile, so the discovered peers can overrule it.
    pub fn classify_clock(&self, local: TimeSample) -> ClockStatus {
        let (supporting_count, skews) = self.compare_clocks(local, REPORT_LIFETIME);
        let opposing_count = skews.len();
        if (opposing_count > 1
            && self.is_in_minority(Votes { supporting_count, opposing_count }, local.instant))
            || (2 * opposing_count > self.count_seeds() && !self.is_confirmed_by_discovered_peers(local))
        {
            ClockStatus::Wrong { skew_seconds: skews[opposing_count / 2], seed_count: opposing_count }
        } else if self.is_clock_suspicious(local) && !self.has_survey(local.instant) {
            ClockStatus::AwaitingSurvey
        } else if supporting_count > opposing_count {
            ClockStatus::Confirmed
        } else {
            ClockStatus::Undisputed
        }
    }

    fn list_claims(
        &self,
        maximum_age: Duration,
        now: Instant,
    ) -> impl Iterator<Item = (&SeedReport, SeedClaim)> {
        self.reports.values().filter_map(move |report| {
            report.claim.filter(|(time, _)| now <= *time + maximum_age).map(|(_, claim)| (report, claim))
        })
    }

    fn compare_tips(&self, tip_work: Work, maximum_age: Duration, lag: Duration, now: Instant) -> Votes {
        let mut votes = Votes::default();
        for (report, claim) in self.list_claims(maximum_age, now) {
            // An unready seed with the same tip counts, or false claims could keep all of them unready.
            let is_current = claim.status != SyncStatus::Behind || claim.work >= tip_work;
            if report.unreached_claim.is_some_and(|(time, work)| work > tip_work && now >= time + lag) {
                votes.opposing_count += 1;
            } else if is_current && !claim.has_future_tip {
                votes.supporting_count += 1;
            }
        }
        votes
    }

    /// Returns the times at which the unreached claims begin to count.
    pub fn list_deadlines(&self) -> impl Iterator<Item = Instant> {
        let claims = self.reports.values().filter_map(|report| report.unreached_claim);
        claims.flat_map(|(time, _)| [time + SUSPICIOUS_LAG, time + MAXIMUM_LAG])
    }

    /// A seed opposes the tip if that has not reached what the seed claimed [`MAXIMUM_LAG`] ago.
    pub fn count_tip_votes(&self, tip_work: Work, now: Instant) -> Votes {
        self.compare_tips(tip_work, REPORT_LIFETIME, MAXIMUM_LAG, now)
    }

    /// Returns whether the seeds that claim more than `tip_work` outnumber the node and the other heard seeds.
    pub fn is_outvoted(&self, tip_work: Work, now: Instant) -> bool {
        let votes = self.compare_tips(tip_work, REPORT_LIFETIME, Duration::ZERO, now);
        votes.opposing_count > votes.supporting_count + 1
    }

    /// Returns whether the network runs on a chain without future blocks, by a clock like the local one.
    /// A seed whose tip `is_stored` may only be lagging, and deferring the later blocks.
    pub fn rejects_future_chain(&self, local: TimeSample, is_stored: impl Fn(u64, Hash) -> bool) -> bool {
        let claims = || self.list_claims(REPORT_LIFETIME, local.instant).map(|(_, claim)| claim);
        let ready_count = claims()
            .filter(|claim| {
                claim.status == SyncStatus::Ready
                    && !claim.has_future_tip
                    && !is_stored(claim.height, claim.hash)
            })
            .count();
        self.has_survey(local.instant)
            && self.classify_clock(local) == ClockStatus::Confirmed
            && ready_count > claims().filter(|claim| claim.has_future_tip).count()
    }

    /// Returns whether known seeds dispute the clock, or the connected ones `tip_work` if it is set.
    pub fn needs_survey(&self, local: TimeSample, tip_work: Option<Work>) -> bool {
        let votes =
            tip_work.map(|work| self.compare_tips(work, CURRENT_REPORT_AGE, SUSPICIOUS_LAG, local.instant));
        let has_clock_mismatch = !self.compare_clocks(local, CONFIRMATION_LIFETIME).1.is_empty();
        (has_clock_mismatch
            && self.survey_end_time.is_none_or(|time| local.instant > time + MINORITY_SURVEY_INTERVAL))
            || self.is_clock_suspicious(local)
            || votes.is_some_and(|votes| votes.opposing_count > votes.supporting_count)
    }
}

#[cfg(test)]
mod tests;
