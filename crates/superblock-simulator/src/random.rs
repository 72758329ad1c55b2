//! Seeded draws that are the same on every platform.

use std::{ops::RangeInclusive, time::Duration};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;

/// Returns a generator that depends on `seed` and `index`, and is independent of those for other pairs.
pub(super) fn derive_random(seed: u64, index: u64) -> Pcg64Mcg {
    Pcg64Mcg::seed_from_u64(Pcg64Mcg::seed_from_u64(seed).random::<u64>() ^ index)
}

pub(super) fn draw_log_uniform(random: &mut impl Rng, range: RangeInclusive<u64>) -> u64 {
    let (start, end) = (*range.start(), *range.end().max(range.start()));
    let ratio = (end + 1) as f64 / start as f64;
    ((start as f64 * libm::pow(ratio, random.random())) as u64).min(end)
}

pub(super) fn draw_duration(random: &mut impl Rng, milliseconds: RangeInclusive<u64>) -> Duration {
    Duration::from_millis(random.random_range(milliseconds))
}

pub(super) fn draw_log_duration(random: &mut impl Rng, milliseconds: RangeInclusive<u64>) -> Duration {
    Duration::from_millis(draw_log_uniform(random, milliseconds))
}

/// Returns a uniform element of `choices`, which is not empty.
pub(super) fn draw_element<T: Clone>(random: &mut impl Rng, choices: &[T]) -> T {
    choices[random.random_range(0..choices.len())].clone()
}
