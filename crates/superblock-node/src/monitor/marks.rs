//! One key's marks, and how their durations grow.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const HOUR: Duration = Duration::from_secs(3600);
/// How long a first *down* mark outlasts its last offence.
const FIRST_DOWN_DURATION: Duration = Duration::from_secs(10);
/// The marks that begin with a drain and count as no repeat, until a decay period has passed without any mark. A drained peer
/// can still delay the wallets that ask it directly, so there is a limit.
const UNCOUNTED_DRAIN_LIMIT: u32 = 3;

/// What a monitor says of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Status {
    Faulty,
    Down,
    Healthy,
}

impl Status {
    pub fn get_code(self) -> &'static str {
        match self {
            Self::Faulty => "faulty",
            Self::Down => "down",
            Self::Healthy => "healthy",
        }
    }
}

/// Why a key is marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Cause {
    #[error("it does not answer by UDP")]
    SilentUdp,
    #[error("it does not answer by TCP")]
    SilentTcp,
    #[error("most peers cannot relay a current claim of it")]
    NotRelayed,
    #[error("it is not ready, and knows of no heavier tip")]
    Drained,
    #[error("it is not ready")]
    Unready,
    #[error("it is not ready, and names a heavier tip that nobody serves")]
    UnservedKnownTip,
    #[error("it lacks the newest blocks")]
    Behind,
    #[error("it claims a fork or a stale chain")]
    OtherChain,
    #[error("it claims a heavier tip and does not serve it")]
    UnservedClaim,
}

/// What a peer does to a wallet that draws it, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Impact {
    Refusal,
    /// A refusal if the peer has not heard the network's tip, or does not serve its own.
    PossibleRefusal,
    Delay,
    Replacement,
}

impl Cause {
    /// Returns whether every wallet that draws such a peer refuses.
    pub fn blocks_wallets(self) -> bool {
        self.get_impact() == Impact::Refusal
    }

    pub(super) fn get_impact(self) -> Impact {
        match self {
            Self::UnservedClaim | Self::UnservedKnownTip => Impact::Refusal,
            Self::Unready | Self::OtherChain => Impact::PossibleRefusal,
            Self::SilentUdp | Self::SilentTcp | Self::NotRelayed | Self::Behind => Impact::Delay,
            Self::Drained => Impact::Replacement,
        }
    }

    pub fn get_code(self) -> &'static str {
        match self {
            Self::SilentUdp => "silent_udp",
            Self::SilentTcp => "silent_tcp",
            Self::NotRelayed => "not_relayed",
            Self::Drained | Self::Unready => "unready",
            Self::UnservedKnownTip => "unserved_known_tip",
            Self::Behind => "behind",
            Self::OtherChain => "other_chain",
            Self::UnservedClaim => "unserved_claim",
        }
    }
}

/// How an offence changes the duration of a *down* mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Severity {
    /// The cause is the network or the monitor, as when most peers fail too. A new mark is a first one, and counts as no repeat.
    Widespread,
    Ordinary,
    /// Only wallets have seen it, or the peer has withheld a tip and can stop at will. Nothing would renew a short mark.
    Concealed,
}

/// The times are Unix times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub cause: Cause,
    pub since: Duration,
    pub until: Duration,
    /// How long the mark outlasts an offence.
    duration: Duration,
}

/// The marks of one status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Series {
    mark: Option<Mark>,
    /// The marks that count towards the next one's duration.
    count: u32,
    /// The marks that began with a drain and are not in `count`.
    #[serde(default)]
    drain_count: u32,
    /// When the last mark ended.
    end_time: Duration,
}

struct SeriesRules {
    first_duration: Duration,
    /// It doubles with each further mark.
    second_duration: Duration,
    maximum_duration: Duration,
    /// Each such time without a mark lowers the count by one.
    decay_period: Duration,
}

const DOWN_RULES: SeriesRules = SeriesRules {
    first_duration: FIRST_DOWN_DURATION,
    second_duration: Duration::from_secs(600),
    maximum_duration: HOUR.saturating_mul(6),
    decay_period: HOUR.saturating_mul(6),
};
const FAULTY_RULES: SeriesRules = SeriesRules {
    first_duration: HOUR,
    second_duration: HOUR.saturating_mul(2),
    maximum_duration: HOUR.saturating_mul(7 * 24),
    decay_period: HOUR.saturating_mul(30 * 24),
};
/// With this count, both kinds of marks have their maximum duration.
const MAXIMUM_COUNT: u32 = 9;

impl Series {
    fn get_count(&self, rules: &SeriesRules, now: Duration) -> u32 {
        let period_count = now.saturating_sub(self.end_time).as_secs() / rules.decay_period.as_secs();
        if self.mark.is_some() {
            self.count
        } else {
            u64::from(self.count).saturating_sub(period_count) as u32
        }
    }

    fn get_drain_count(&self, rules: &SeriesRules, now: Duration) -> u32 {
        if self.mark.is_some() || now < self.end_time + rules.decay_period { self.drain_count } else { 0 }
    }

    fn record_offence(&mut self, rules: &SeriesRules, cause: Cause, severity: Severity, now: Duration) {
        let is_new = self.mark.is_none() && severity != Severity::Widespread;
        self.drain_count = self.get_drain_count(rules, now);
        let is_exempt = is_new && cause == Cause::Drained && self.drain_count < UNCOUNTED_DRAIN_LIMIT;
        self.drain_count += u32::from(is_exempt);
        let is_counted = is_new && !is_exempt;
        let least_count = if severity == Severity::Concealed { 2 } else { 0 };
        self.count = (self.get_count(rules, now) + u32::from(is_counted)).clamp(least_count, MAXIMUM_COUNT);
        let mark =
            self.mark.get_or_insert(Mark { cause, since: now, until: now, duration: rules.first_duration });
        if self.count >= 2 && (is_counted || severity == Severity::Concealed) {
            mark.duration = (rules.second_duration * (1 << (self.count - 2))).min(rules.maximum_duration);
        }
        (mark.cause, mark.until) = (cause, mark.until.max(now + mark.duration));
    }

    fn remove_expired(&mut self, now: Duration) -> bool {
        self.mark.take_if(|mark| now >= mark.until).map(|mark| self.end_time = mark.until).is_some()
    }

    /// Bounds the values of a file, which may be from a time of a wrong clock.
    fn clamp_values(&mut self, rules: &SeriesRules, now: Duration) {
        (self.count, self.end_time) = (self.count.min(MAXIMUM_COUNT), self.end_time.min(now));
        if let Some(mark) = &mut self.mark {
            mark.duration = mark.duration.min(rules.maximum_duration);
            (mark.since, mark.until) = (mark.since.min(now), mark.until.min(now + mark.duration));
        }
    }
}

/// What a monitor keeps of one key across its restarts and across lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct MarkHistory {
    down: Series,
    faulty: Series,
}

impl MarkHistory {
    pub fn get_status(&self) -> Status {
        match (self.faulty.mark, self.down.mark) {
            (Some(_), _) => Status::Faulty,
            (None, Some(_)) => Status::Down,
            (None, None) => Status::Healthy,
        }
    }

    pub fn get_mark(&self) -> Option<Mark> {
        self.faulty.mark.or(self.down.mark)
    }

    /// Returns when the last mark ended, or zero.
    pub fn get_end_time(&self) -> Duration {
        self.down.end_time.max(self.faulty.end_time)
    }

    /// Returns whether a key without a history would be treated alike.
    pub fn is_empty(&self, now: Duration) -> bool {
        self.get_mark().is_none()
            && self.down.get_count(&DOWN_RULES, now) + self.faulty.get_count(&FAULTY_RULES, now) == 0
            && self.down.get_drain_count(&DOWN_RULES, now) == 0
    }

    /// Marks the key as *down*, or renews that mark.
    pub fn mark_down(&mut self, cause: Cause, severity: Severity, now: Duration) {
        self.down.record_offence(&DOWN_RULES, cause, severity, now);
    }

    pub fn mark_faulty(&mut self, now: Duration) {
        self.faulty.record_offence(&FAULTY_RULES, Cause::UnservedClaim, Severity::Ordinary, now);
    }

    /// Takes back the *down* offences since `earlier`, because their tips have arrived. The key stays marked like after a first one.
    pub fn restore_down_series(&mut self, earlier: &Self, now: Duration) {
        let Some(mark) = self.down.mark else { return };
        self.down = earlier.down;
        self.down.mark.get_or_insert(Mark { until: now, duration: FIRST_DOWN_DURATION, ..mark });
        self.prolong_down_mark(now);
    }

    /// Removes a *faulty* mark whose failed audits have turned out to be wrong.
    pub fn revoke_faulty_mark(&mut self) {
        self.faulty.count = self.faulty.count.saturating_sub(self.faulty.mark.take().is_some().into());
    }

    /// Keeps a *down* mark, if there is one, for as long as a first one would last from `now`.
    pub fn prolong_down_mark(&mut self, now: Duration) {
        self.down.mark.iter_mut().for_each(|mark| mark.until = mark.until.max(now + FIRST_DOWN_DURATION));
    }

    /// Returns whether a *down* mark has ended.
    pub fn remove_expired(&mut self, now: Duration) -> bool {
        self.faulty.remove_expired(now);
        self.down.remove_expired(now)
    }

    /// Returns the form for a file, which changes once a minute while a mark is renewed.
    pub fn round_times(mut self) -> Self {
        let marks = self.down.mark.iter_mut().chain(&mut self.faulty.mark);
        marks.for_each(|mark| mark.until = Duration::from_secs(mark.until.as_secs() / 60 * 60));
        self
    }

    pub fn clamp_values(&mut self, now: Duration) {
        self.down.clamp_values(&DOWN_RULES, now);
        self.faulty.clamp_values(&FAULTY_RULES, now);
    }
}
