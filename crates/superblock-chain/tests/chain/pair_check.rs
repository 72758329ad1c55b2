use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{Consensus, Header, ValidationError};

use crate::{MAXIMUM_DIFFICULTY, create_consensus};

/// Returns a chain's headers without solving puzzles, which the pair check does not read.
fn build_headers(consensus: &Consensus, timestamp_steps: impl IntoIterator<Item = u64>) -> Vec<Header> {
    let mut headers = vec![consensus.genesis().header];
    for step in timestamp_steps {
        let Header { height, timestamp, work, .. } = headers[headers.len() - 1];
        headers.push(Header {
            height: height + 1,
            timestamp: timestamp + step,
            parent_timestamp: timestamp,
            work: work + consensus.compute_difficulty(height + 1, timestamp),
            nonce: 0,
        });
    }
    headers
}

#[test]
fn pairs_of_a_valid_chain_always_pass() {
    let mut rng = StdRng::seed_from_u64(1);
    for initial_difficulty in [2, 3, 16, 1001, 1 << 40, (1 << 80) + 1, MAXIMUM_DIFFICULTY] {
        for half_life in [1, 3, 35, 288, 5000] {
            let consensus = create_consensus(initial_difficulty, 2, half_life);
            let mut steps = Vec::new();
            while steps.len() < 6000 {
                let range = [1..=1, 1..=1, 1..=1, 600..=600, 60..=60, 1..=120, 1..=600];
                let range = range[rng.random_range(0..range.len())].clone();
                let run_bits = rng.random_range(1..12);
                let run_length = rng.random_range(1..1 << run_bits);
                steps.extend((0..run_length).map(|_| rng.random_range(range.clone())));
            }
            let headers = build_headers(&consensus, steps);
            for _ in 0..5000 {
                let distance_bits = rng.random_range(0..=12);
                let distance = rng.random_range(1..=1 << distance_bits);
                let index = rng.random_range(0..headers.len() - distance);
                assert_eq!(consensus.check_pair(&headers[index], &headers[index + distance]), Ok(()));
            }
        }
    }
}

#[test]
fn the_bound_is_within_20_percent_of_the_cheapest_rise_and_fall() {
    let consensus = create_consensus(1 << 40, 2, 288);
    for (step, block_count) in [(1, 10), (1, 300), (1, 5000), (600, 10), (600, 100), (600, 900)] {
        let headers = build_headers(&consensus, vec![step; block_count]);
        let omitted_work = headers[block_count - 1].work;
        let bound = consensus.compute_minimum_omitted_work(&headers[0], &headers[block_count]);
        assert!((omitted_work / 5 * 4..=omitted_work).contains(&bound), "{bound} against {omitted_work}");
    }
}

#[test]
fn the_bound_counts_every_block_at_the_minimum_difficulty() {
    let consensus = create_consensus(5, 5, 288);
    let headers = build_headers(&consensus, vec![60; 10_001]);
    assert_eq!(consensus.compute_minimum_omitted_work(&headers[0], &headers[10_001]), 50_000);
}

#[test]
fn work_below_the_bound_is_rejected() {
    let consensus = create_consensus(1000, 2, 288);
    let headers = build_headers(&consensus, vec![60; 100]);
    let (older, newer) = (headers[10], headers[100]);
    let minimum_work = 1000 + consensus.compute_minimum_omitted_work(&older, &newer);
    assert_eq!(consensus.check_pair(&older, &Header { work: older.work + minimum_work, ..newer }), Ok(()));
    for work in [0, older.work, older.work + minimum_work - 1] {
        let result = consensus.check_pair(&older, &Header { work, ..newer });
        assert!(matches!(result, Err(ValidationError::InfeasibleWork { .. })), "{result:?}");
    }
}

#[test]
fn a_child_must_match_exactly() {
    let consensus = create_consensus(1000, 2, 288);
    let [_, parent, child] = build_headers(&consensus, [60, 60])[..] else { unreachable!() };
    for work in [child.work - 1, child.work + 1] {
        let result = consensus.check_pair(&parent, &Header { work, ..child });
        assert!(matches!(result, Err(ValidationError::InfeasibleWork { .. })), "{result:?}");
    }
    for parent_timestamp in [parent.timestamp - 1, parent.timestamp + 1] {
        let result = consensus.check_pair(&parent, &Header { parent_timestamp, ..child });
        assert!(matches!(result, Err(ValidationError::InfeasibleTimestamps { .. })), "{result:?}");
    }
    for newer in [parent, child] {
        assert!(matches!(consensus.check_pair(&child, &newer), Err(ValidationError::HeightOrder { .. })));
    }
}

#[test]
fn timestamps_must_be_reachable_by_valid_steps() {
    let consensus = create_consensus(1000, 2, 288);
    let older = consensus.genesis().header;
    for (elapsed_seconds, is_feasible) in [(9, false), (10, true), (6000, true), (6001, false)] {
        let parent_timestamp = older.timestamp + elapsed_seconds;
        let newer = Header { height: 11, parent_timestamp, work: 1 << 40, ..older };
        let error = ValidationError::InfeasibleTimestamps {
            older_height: 0,
            newer_height: 11,
            older_timestamp: older.timestamp,
            parent_timestamp,
        };
        assert_eq!(consensus.check_pair(&older, &newer), is_feasible.then_some(()).ok_or(error));
    }
}

/// An invented height makes one block hard. It must not account for most of the claimed work.
#[test]
fn difficulty_raising_is_rejected() {
    let consensus = create_consensus(16, 2, 288);
    let older = consensus.genesis().header;
    for height in [500, 3000, 20_000] {
        let mut newer = Header { height, parent_timestamp: older.timestamp + height, ..older };
        newer.work = 200 * consensus.compute_block_work(&newer);
        let result = consensus.check_pair(&older, &newer);
        assert!(matches!(result, Err(ValidationError::InfeasibleWork { .. })), "{result:?}");
    }
}

#[test]
fn the_largest_chain_does_not_overflow() {
    let consensus = create_consensus(MAXIMUM_DIFFICULTY, MAXIMUM_DIFFICULTY, 288);
    let older = consensus.genesis().header;
    let height = 1 << 39;
    let newer = Header { height, parent_timestamp: 1 << 40, work: 1 << 126, ..older };
    assert_eq!(consensus.check_pair(&older, &newer), Ok(()));
    let (work, minimum_work) = (newer.work - 1, newer.work);
    assert_eq!(
        consensus.check_pair(&older, &Header { work, ..newer }),
        Err(ValidationError::InfeasibleWork { older_height: 0, newer_height: height, work, minimum_work })
    );
}

/// With a half-life of 36 blocks each step of the sum has one term, so nothing is underestimated.
#[test]
fn the_bound_is_exact_for_a_short_fall() {
    let consensus = create_consensus(1 << 40, 2, 36);
    let headers = build_headers(&consensus, vec![600; 30]);
    let bound = consensus.compute_minimum_omitted_work(&headers[5], &headers[30]);
    assert_eq!(bound, headers[29].work - headers[5].work);
}

/// With a half-life of 3 blocks, each of the first 31 steps has its minimum length of one term.
#[test]
fn the_last_step_of_the_bound_counts_all_remaining_blocks() {
    let consensus = create_consensus(1 << 40, 2, 3);
    let headers = build_headers(&consensus, vec![1; 41]);
    let get_term = |height| consensus.compute_difficulty(height, headers[41].parent_timestamp);
    let expected_work = (10..=40).map(get_term).sum::<u128>() + 9 * get_term(1);
    assert_eq!(consensus.compute_minimum_omitted_work(&headers[0], &headers[41]), expected_work);
}
