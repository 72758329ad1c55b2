//! ASERT difficulty adjustment in integer arithmetic.

use crate::{Consensus, Work, consensus::MAXIMUM_DIFFICULTY};

const FRACTION_BITS: i64 = 16;

/// Approximates `2^16 * 2^(fraction / 2^16)` with the monotonic cubic of aserti3-2d.
fn compute_power_of_two(fraction: u64) -> u64 {
    let cubic = 195_766_423_245_049 * fraction + 971_821_376 * fraction.pow(2) + 5127 * fraction.pow(3);
    (1 << FRACTION_BITS) + ((cubic + (1 << 47)) >> 48)
}

impl Consensus {
    /// Returns the difficulty of a block at `height` whose parent has `parent_timestamp`.
    ///
    /// The result never decreases with `height` and never increases with `parent_timestamp`.
    /// The pair check depends on both properties.
    pub fn compute_difficulty(&self, height: u64, parent_timestamp: u64) -> Work {
        let parameters = self.parameters();
        let to_signed = |seconds: u64| seconds.min(1 << 61) as i64;
        let scheduled_seconds = height.saturating_sub(1).saturating_mul(parameters.block_interval);
        let lead_seconds = to_signed(scheduled_seconds) + to_signed(parameters.genesis_timestamp)
            - to_signed(parent_timestamp);
        let half_life_seconds = to_signed(parameters.half_life * parameters.block_interval);
        let fraction = (lead_seconds.rem_euclid(half_life_seconds) << FRACTION_BITS) / half_life_seconds;
        let scaled = parameters.initial_difficulty * Work::from(compute_power_of_two(fraction as u64));
        let shift = lead_seconds.div_euclid(half_life_seconds) - FRACTION_BITS;
        let difficulty = if shift < 0 {
            scaled >> (-shift).min(127)
        } else if shift < scaled.leading_zeros().into() {
            scaled << shift
        } else {
            Work::MAX
        };
        difficulty.clamp(parameters.minimum_difficulty, MAXIMUM_DIFFICULTY)
    }
}
