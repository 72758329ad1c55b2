use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Consensus, Parameters};

use crate::{MAXIMUM_DIFFICULTY, create_consensus};

#[test]
fn each_half_life_of_lead_doubles_the_difficulty() {
    let consensus = create_consensus(1 << 20, 2, 288);
    let start = consensus.parameters().genesis_timestamp;
    assert_eq!(consensus.compute_difficulty(1, start), 1 << 20);
    assert_eq!(consensus.compute_difficulty(1001, start + 60_000), 1 << 20);
    for count in 1..=19 {
        assert_eq!(consensus.compute_difficulty(1 + 288 * count, start), 1 << (20 + count));
        assert_eq!(consensus.compute_difficulty(1, start + 288 * 60 * count), 1 << (20 - count));
    }
}

#[test]
fn difficulty_is_near_the_clamped_exponential() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..200_000 {
        let initial_bits = rng.random_range(1..=87);
        let initial = rng.random_range(2..=1 << initial_bits);
        let half_life = rng.random_range(1..2000);
        let consensus = create_consensus(initial, 2, half_life);
        let height = rng.random_range(1..=130 * half_life);
        let elapsed_seconds = rng.random_range(0..130 * half_life * 60);
        let exponent = ((height - 1) as f64 - elapsed_seconds as f64 / 60.0) / half_life as f64;
        let expected = (initial as f64 * exponent.exp2()).clamp(2.0, MAXIMUM_DIFFICULTY as f64);
        let timestamp = consensus.parameters().genesis_timestamp + elapsed_seconds;
        let difficulty = consensus.compute_difficulty(height, timestamp) as f64;
        assert!((difficulty - expected).abs() <= 1.0 + expected * 1.5e-4, "{difficulty} is not {expected}");
    }
}

/// A half-life of 2^17 s visits every fraction, and 6 s steps cross both clamps.
#[test]
fn difficulty_is_monotonic_in_height_and_parent_timestamp() {
    for (initial_difficulty, half_life, range) in
        [(1 << 60, 1 << 17, 1 << 19), (17, 1 << 17, 1 << 19), (12_345_678_901, 6, 4000), (1 << 87, 1, 4000)]
    {
        let parameters =
            Parameters { initial_difficulty, half_life, block_interval: 1, ..Parameters::default() };
        let middle_timestamp = parameters.genesis_timestamp + range / 2;
        let consensus = Consensus::new(parameters).unwrap();
        assert!((1..range).map(|height| consensus.compute_difficulty(height, middle_timestamp)).is_sorted());
        let timestamps = (middle_timestamp - range / 2..middle_timestamp + range / 2).rev();
        assert!(timestamps.map(|timestamp| consensus.compute_difficulty(range / 2, timestamp)).is_sorted());
    }
}

#[test]
fn extreme_coordinates_are_clamped() {
    for consensus in [create_consensus(16, 2, 1), create_consensus(MAXIMUM_DIFFICULTY, 2, 1_000_000)] {
        assert_eq!(consensus.compute_difficulty(u64::MAX, 0), MAXIMUM_DIFFICULTY);
        assert_eq!(consensus.compute_difficulty(1 << 40, 0), MAXIMUM_DIFFICULTY);
        assert_eq!(consensus.compute_difficulty(0, u64::MAX), 2);
        assert_eq!(consensus.compute_difficulty(1, 1 << 40), 2);
    }
}

/// A half-life of 2^16 s makes the lead equal to the fraction `f` of `docs/protocol.md`.
#[test]
fn every_fraction_has_the_specified_factor() {
    let parameters = Parameters {
        initial_difficulty: 1 << 16,
        half_life: 1 << 16,
        block_interval: 1,
        ..Parameters::default()
    };
    let consensus = Consensus::new(parameters).unwrap();
    for fraction in 0..1_u128 << 16 {
        let cubic = 195_766_423_245_049 * fraction + 971_821_376 * fraction.pow(2) + 5127 * fraction.pow(3);
        let difficulty =
            consensus.compute_difficulty(fraction as u64 + 1, consensus.genesis().header.timestamp);
        assert_eq!(difficulty, 65_536 + (cubic + (1 << 47)) / (1 << 48), "fraction {fraction}");
    }
}
