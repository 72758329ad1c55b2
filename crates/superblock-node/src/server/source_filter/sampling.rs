//! Decides which sources to sample, and at what rate. This module performs no I/O and reads no clock.

use std::{collections::HashMap, net::IpAddr, time::Duration};

use crate::server::scheduler::JobCounts;

pub(super) const FILTER_INTERVAL: Duration = Duration::from_millis(200);
/// Two filters then fit in the 4,096 instructions of one program.
pub(super) const SOURCE_LIMIT: usize = 256;
/// The connections per second that a starved node accepts from all busy sources, and at least from all others.
const STARVED_ACCEPT_RATE: f64 = 100.0;
/// The same while it also drops most claim requests. A sync by datagram costs it far less than one on a connection.
const OVERLOADED_ACCEPT_RATE: f64 = 10.0;
/// A source with more connections in one interval is busy. One phone opens fewer.
const BUSY_ACCEPT_COUNT: u64 = 4;
/// The invalid datagrams per second that count as served.
const INVALID_DATAGRAM_RATE: f64 = 12_500.0;
/// A priority packet passes with at most 2 to this power times the probability of its source.
pub(super) const PRIORITY_SHIFT: u32 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PacketKind {
    /// Claim requests, with the others that need no cookie, are sampled by themselves, because a phone that hears no honest claim can adopt a fork, and one
    /// whose audit is delayed only waits.
    Claim,
    /// All other datagrams.
    Data,
    Syn,
}

/// The counts per interval below which no source is newly sampled for its unserved jobs.
struct Thresholds {
    /// The unserved jobs of all sources.
    total_count: u64,
    /// The excess of one source's unserved jobs over its served ones.
    excess_count: u64,
}

impl PacketKind {
    fn get_thresholds(self) -> Thresholds {
        match self {
            // Fewer fit in the socket.
            Self::Claim | Self::Data => Thresholds { total_count: 5000, excess_count: 50 },
            Self::Syn => Thresholds { total_count: 256, excess_count: 8 },
        }
    }

    fn count_unserved(self, counts: &JobCounts) -> u64 {
        match self {
            Self::Claim | Self::Data => counts.queued_count.saturating_sub(counts.served_count),
            // A handshake waits for many intervals.
            Self::Syn => counts.waiting_count,
        }
    }
}

/// Returns the counts that give each source of invalid datagrams an equal share of [`INVALID_DATAGRAM_RATE`].
pub(super) fn convert_invalid_counts(
    counts: HashMap<IpAddr, u64>,
    duration: Duration,
) -> impl Iterator<Item = (IpAddr, JobCounts)> {
    let served_count =
        (INVALID_DATAGRAM_RATE * duration.as_secs_f64()) as u64 / counts.len().clamp(1, SOURCE_LIMIT) as u64;
    counts.into_iter().map(move |(source, queued_count)| {
        (source, JobCounts { queued_count, served_count, waiting_count: 0 })
    })
}

/// What the sources of one kind of packet did in the last interval.
pub(super) struct IntervalCounts {
    pub duration: Duration,
    /// A source may occur more than once.
    pub jobs: Vec<(IpAddr, JobCounts)>,
    /// The claim requests among `jobs` that follow a loss.
    pub priority_counts: HashMap<IpAddr, u64>,
    /// The accepted connections if the node is starved, and otherwise none. Most of their cost is then the kernel's,
    /// which no job is charged.
    pub accepts: HashMap<IpAddr, u64>,
    /// The sources with a waiting job, without those that can be forged.
    pub waiting_source_count: usize,
    /// Whether most claim requests were not served.
    pub is_udp_overloaded: bool,
}

#[derive(Clone, PartialEq)]
pub(super) struct SourceFilter {
    pub kind: PacketKind,
    /// The sampled sources, each with the probability that one of its packets passes.
    pub probabilities: HashMap<IpAddr, f64>,
    /// That of all other sources. It falls only while more sources wait than the filter can tell apart.
    pub other_probability: f64,
    /// Replaces [`PRIORITY_SHIFT`] for the sources that have sent priority packets. Those have a quota of their own, so that
    /// they displace no request of a wallet that sets no flags.
    pub priority_shifts: HashMap<IpAddr, u32>,
}

impl SourceFilter {
    pub(super) fn new(kind: PacketKind) -> Self {
        Self { kind, probabilities: HashMap::new(), other_probability: 1.0, priority_shifts: HashMap::new() }
    }

    /// Returns the filter for the interval after that of `counts`.
    pub(super) fn compute_next(&self, counts: &IntervalCounts) -> Self {
        let (kind, Thresholds { total_count, excess_count }) = (self.kind, self.kind.get_thresholds());
        // A probability at most doubles in an interval. An empty sample would otherwise release a flood.
        let factor_limit = counts.duration.div_duration_f64(FILTER_INTERVAL).min(1.0).exp2();
        let mut factors: HashMap<_, _> =
            self.probabilities.keys().map(|source| (*source, factor_limit)).collect();
        let mut limit_source = |source: IpAddr, allowed_count: f64, count: u64| {
            let factor = factors.entry(source).or_insert(factor_limit);
            *factor = factor.min(allowed_count / count as f64);
        };

        let is_overloaded =
            counts.jobs.iter().map(|(_, jobs)| kind.count_unserved(jobs)).sum::<u64>() >= total_count;
        let mut priority_probabilities = HashMap::new();
        for (source, jobs) in &counts.jobs {
            let is_flooding = is_overloaded && kind.count_unserved(jobs) > jobs.served_count + excess_count;
            if is_flooding || self.probabilities.contains_key(source) {
                let (allowed_count, mut queued_count) =
                    ((2 * jobs.served_count + excess_count / 8) as f64, jobs.queued_count);
                if let Some(&count) = counts.priority_counts.get(source) {
                    let (count, probability) =
                        (count.min(queued_count) as f64, self.get_priority_probability(*source));
                    // These passed only by their priority.
                    queued_count -= (count * (1.0 - self.get_probability(*source) / probability)) as u64;
                    priority_probabilities
                        .entry(*source)
                        .or_insert(probability * factor_limit.min(allowed_count / count));
                }
                limit_source(*source, allowed_count, queued_count);
            }
        }

        let accept_rate = if counts.is_udp_overloaded { OVERLOADED_ACCEPT_RATE } else { STARVED_ACCEPT_RATE };
        let accept_limit = accept_rate * counts.duration.as_secs_f64();
        let (busy_sources, other_sources): (Vec<_>, Vec<_>) =
            (counts.accepts.iter()).partition(|(source, count)| {
                **count > BUSY_ACCEPT_COUNT || self.probabilities.contains_key(source)
            });
        for &(source, count) in &busy_sources {
            let share_count = busy_sources.len().max(self.probabilities.len());
            limit_source(*source, accept_limit / share_count as f64, *count);
        }
        let other_count: u64 = match counts.waiting_source_count > SOURCE_LIMIT {
            true => other_sources.into_iter().map(|(_, count)| count).sum(),
            false => 0,
        };
        let other_factor = factor_limit.min(accept_limit / other_count as f64);

        let apply_factor = |(source, factor)| (source, factor * self.get_probability(source));
        let mut sources: Vec<(IpAddr, f64)> = factors.into_iter().map(apply_factor).collect();
        sources.retain(|(_, probability)| *probability < 1.0);
        sources.sort_by(|left, right| left.1.total_cmp(&right.1));
        sources.truncate(SOURCE_LIMIT);
        let compute_shift = |(source, probability): &(IpAddr, f64)| {
            let ratio: f64 = priority_probabilities.get(source)? / probability;
            Some((*source, PRIORITY_SHIFT.min(ratio.log2().round() as u32)))
        };
        Self {
            kind,
            priority_shifts: sources.iter().filter_map(compute_shift).collect(),
            probabilities: sources.into_iter().collect(),
            other_probability: (self.other_probability * other_factor).min(1.0),
        }
    }

    pub(super) fn is_active(&self) -> bool {
        *self != Self::new(self.kind)
    }

    pub(super) fn get_priority_shift(&self, source: IpAddr) -> u32 {
        self.priority_shifts.get(&source).copied().unwrap_or(PRIORITY_SHIFT)
    }

    pub(super) fn get_priority_probability(&self, source: IpAddr) -> f64 {
        (self.get_probability(source) * f64::from(1 << self.get_priority_shift(source))).min(1.0)
    }

    pub(super) fn get_probability(&self, source: IpAddr) -> f64 {
        self.probabilities.get(&source).copied().unwrap_or(self.other_probability)
    }
}
