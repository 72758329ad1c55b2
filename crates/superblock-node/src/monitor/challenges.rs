//! The challenges that date a complaint.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use superblock_wire::{Challenge, PublicKey};

/// How long attestations carry one challenge.
const CHALLENGE_PERIOD: Duration = Duration::from_secs(2);
/// How long a challenge is accepted after its period has begun.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Challenges {
    /// The monitor's own, with the times at which it drew them, the oldest first.
    own: VecDeque<(Challenge, Duration)>,
    /// Those of each other monitor, with the earliest times at which it can have drawn them.
    others: BTreeMap<PublicKey, HashMap<Challenge, Duration>>,
}

impl Challenges {
    /// Returns the challenge for an attestation. `draw_challenge` must be unpredictable.
    pub fn get_current(&mut self, now: Duration, draw_challenge: impl FnOnce() -> Challenge) -> Challenge {
        match self.own.back() {
            Some(&(challenge, time)) if now < time + CHALLENGE_PERIOD => challenge,
            _ => {
                let challenge = draw_challenge();
                self.own.retain(|(_, time)| now < *time + CHALLENGE_LIFETIME);
                self.own.push_back((challenge, now));
                challenge
            }
        }
    }

    /// Records the `challenge` in the verified answer of `monitor` to a request of `request_time`.
    pub fn record_challenge(&mut self, monitor: PublicKey, challenge: Challenge, request_time: Duration) {
        let challenges = self.others.entry(monitor).or_default();
        challenges.retain(|_, time| request_time < *time + CHALLENGE_LIFETIME);
        challenges.entry(challenge).or_insert(request_time.saturating_sub(CHALLENGE_PERIOD));
    }

    /// Returns the time before which nobody can have known all of `challenges`, or `None` if they are not fresh. They need one
    /// of this monitor, or else those of a majority of `monitors`, which is the whole list: one of these is then correct.
    pub fn find_earliest_time(
        &self,
        challenges: &[Challenge],
        monitors: &[PublicKey],
        now: Duration,
    ) -> Option<Duration> {
        let is_fresh = |time: &Duration| now < *time + CHALLENGE_LIFETIME;
        let own_times =
            self.own.iter().filter(|(challenge, _)| challenges.contains(challenge)).map(|(_, time)| *time);
        own_times.filter(is_fresh).max().or_else(|| {
            let find_time = |key| {
                let known = self.others.get(key)?;
                challenges.iter().filter_map(|challenge| known.get(challenge).copied()).filter(is_fresh).max()
            };
            let times = Vec::from_iter(monitors.iter().filter_map(find_time));
            times.iter().copied().min().filter(|_| 2 * times.len() > monitors.len())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MONITORS: [PublicKey; 3] = [PublicKey([0; 32]), PublicKey([1; 32]), PublicKey([2; 32])];

    fn find_second(challenges: &Challenges, bytes: &[u8], second: u64) -> Option<u64> {
        let values = Vec::from_iter(bytes.iter().map(|byte| [*byte; 8]));
        challenges
            .find_earliest_time(&values, &MONITORS, Duration::from_secs(second))
            .map(|time| time.as_secs())
    }

    #[test]
    fn own_challenge_changes_each_period_and_expires() {
        let mut challenges = Challenges::default();
        let bytes = [100, 101, 102]
            .map(|second| challenges.get_current(Duration::from_secs(second), || [second as u8; 8])[0]);
        assert_eq!(bytes, [100, 100, 102]);
        assert_eq!([129, 130].map(|second| find_second(&challenges, &[7, 100], second)), [Some(100), None]);
        assert_eq!(find_second(&challenges, &[101], 103), None);
    }

    #[test]
    fn challenges_of_other_monitors_need_a_majority_and_the_oldest_one_dates_them() {
        let mut challenges = Challenges::default();
        for (index, byte, second) in [(1, 10, 100), (1, 10, 101), (2, 20, 110), (2, 21, 111)] {
            challenges.record_challenge(MONITORS[index], [byte; 8], Duration::from_secs(second));
        }
        assert_eq!(find_second(&challenges, &[20, 21], 112), None);
        assert_eq!([112, 128].map(|second| find_second(&challenges, &[10, 21], second)), [Some(98), None]);
    }
}
