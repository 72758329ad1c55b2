//! The optimal policy of a miner that works on one private fork and may restart it at any block.

use rand::Rng;

/// The blocks that each side has mined after the fork point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RaceState {
    pub honest_count: usize,
    pub hostile_count: usize,
}

/// Maximizes the share of time in rewarded states. Blocks arrive at a constant total rate, so that
/// share equals the share of steps.
pub(super) struct RacePolicy {
    hash_share: f64,
    /// By honest and hostile count, the reward that continuing gains over restarting.
    values: Vec<Vec<f64>>,
    /// The long-run share of rewarded steps.
    pub gain: f64,
}

impl RacePolicy {
    /// Solves the decision process for forks of at most `length_limit` blocks on each side.
    ///
    /// For a given gain the values follow by backward induction, and the optimal gain is the one at
    /// which a new fork has value 0.
    pub fn solve(hash_share: f64, length_limit: usize, is_rewarded: impl Fn(RaceState) -> bool) -> Self {
        let mut values = vec![vec![0.0; length_limit + 2]; length_limit + 2];
        let (mut low_gain, mut high_gain) = (0.0, 1.0);
        for _ in 0..48 {
            let gain = f64::midpoint(low_gain, high_gain);
            for honest_count in (0..=length_limit).rev() {
                for hostile_count in (0..=length_limit).rev() {
                    let reward = f64::from(is_rewarded(RaceState { honest_count, hostile_count }));
                    let next_value = hash_share * values[honest_count][hostile_count + 1]
                        + (1.0 - hash_share) * values[honest_count + 1][hostile_count];
                    values[honest_count][hostile_count] = (reward - gain + next_value).max(0.0);
                }
            }
            *(if values[0][0] > 0.0 { &mut low_gain } else { &mut high_gain }) = gain;
        }
        Self { hash_share, values, gain: low_gain }
    }

    /// Returns the state after one more block on either side.
    pub fn draw_next_state(&self, mut state: RaceState, random: &mut impl Rng) -> RaceState {
        let is_hostile = random.random_bool(self.hash_share);
        *(if is_hostile { &mut state.hostile_count } else { &mut state.honest_count }) += 1;
        if self.values[state.honest_count][state.hostile_count] > 0.0 { state } else { RaceState::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::random::derive_random;

    #[test]
    fn the_longest_time_in_the_lead_is_that_of_a_reflected_random_walk() {
        let is_ahead = |state: RaceState| state.hostile_count > state.honest_count;
        let policy = RacePolicy::solve(0.3, 200, is_ahead);
        assert!((policy.gain - 3.0 / 7.0).abs() < 1e-6, "gain is {}", policy.gain);

        let (mut state, mut random) = (RaceState::default(), derive_random(1, 0));
        let states = (0..200_000).map(|_| {
            state = policy.draw_next_state(state, &mut random);
            state
        });
        let share = states.filter(|state| is_ahead(*state)).count() as f64 / 200_000.0;
        assert!((share - policy.gain).abs() < 0.01, "measured share is {share}");
    }
}
