use std::collections::BTreeSet;

use rand::{SeedableRng, rngs::StdRng};
use superblock_chain::{ChainView, Hash, Header, ValidationError};
use superblock_proof::{KnownHeaders, ProofError, SampleLog};

use crate::fixture::{create_chain, extend_chain};

#[test]
fn points_cover_exactly_the_work_after_the_start() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut log = SampleLog::new(14);
    let points = log.draw_points(10, 200, &mut rng);
    assert!(points.is_sorted());
    assert_eq!(BTreeSet::from_iter(points.iter().copied()), BTreeSet::from([11, 12, 13, 14]));
    assert!(log.draw_points(14, 5, &mut rng).is_empty());
    assert_eq!(log.sample_count(), 200);
    assert_eq!(log.count_samples_after(9), 0);
    assert_eq!(log.count_samples_after(10), 200);
    assert_eq!(log.count_samples_after(12), points.iter().filter(|point| **point > 12).count());
}

#[test]
fn the_sample_count_reaches_the_security_level() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut log = SampleLog::new(8000);
    // 64 / log2(7/3) = 52.4. A ratio of exactly 1/2 takes one sample more, for rounding.
    assert_eq!(log.count_missing_samples(1000, 4000, 64.0), 53);
    assert_eq!(log.count_missing_samples(1000, 4500, 64.0), 65);
    assert_eq!(log.count_missing_samples(1000, 8000, 64.0), usize::MAX);
    log.draw_points(1001, 100, &mut rng);
    assert_eq!(log.count_missing_samples(1000, 4000, 64.0), 53, "later ranges skip disputed work");
    assert_eq!(log.count_missing_samples(1001, 4000, 64.0), 0, "unless that work is common");
    log.draw_points(0, 20, &mut rng);
    assert_eq!(log.count_missing_samples(1000, 4000, 64.0), 36, "wider ranges give 1 bit each");
    log.draw_points(1000, 35, &mut rng);
    assert_eq!(log.count_missing_samples(1000, 4000, 64.0), 1);
    log.draw_points(1000, 1, &mut rng);
    assert_eq!(log.count_missing_samples(1000, 4000, 64.0), 0);
}

/// A sample then has log2(256) = 8 bits, and the rounding margin adds one sample.
#[test]
fn a_rival_without_work_after_the_fork_counts_as_one_hash() {
    for rival_work in [0, 1000, 1001] {
        assert_eq!(SampleLog::new(1256).count_missing_samples(1000, rival_work, 64.0), 9);
    }
}

#[test]
fn no_sample_count_suffices_against_a_rival_with_at_least_the_tips_work() {
    let mut log = SampleLog::new(8000);
    log.draw_points(0, 1000, &mut StdRng::seed_from_u64(1));
    for (fork_work, rival_work) in [(1000, 8000), (1000, 8001), (1000, u128::MAX), (8000, 8000)] {
        assert_eq!(log.count_missing_samples(fork_work, rival_work, 1.0), usize::MAX);
    }
}

#[test]
fn known_headers_are_checked_against_both_neighbours() {
    let chain = extend_chain(create_chain(2, 3), 100, 1);
    let consensus = chain.consensus();
    let [middle, tip] = [50, 100].map(|height| chain.read_record(height).unwrap());
    let unsolved = KnownHeaders::new(consensus, tip.header, Hash([0xff; 32]));
    assert!(matches!(unsolved, Err(ProofError::Invalid(ValidationError::Puzzle { .. }))));
    let infeasible = KnownHeaders::new(consensus, Header { work: 10, ..tip.header }, tip.hash);
    assert!(matches!(infeasible, Err(ProofError::Invalid(ValidationError::InfeasibleWork { work: 10, .. }))));

    let mut known = KnownHeaders::new(consensus, tip.header, tip.hash).unwrap();
    for work in [10, tip.header.work - 10] {
        let result = known.insert_header(consensus, Header { work, ..middle.header }, middle.hash);
        assert!(matches!(result, Err(ProofError::Invalid(ValidationError::InfeasibleWork { .. }))));
    }
    assert_eq!(known.get_header(50), None);
    for _ in 0..2 {
        assert_eq!(known.insert_header(consensus, middle.header, middle.hash), Ok(()));
    }
    assert_eq!(known.get_header(50), Some(&(middle.header, middle.hash)));
    let result = known.insert_header(consensus, middle.header, Hash::ZERO);
    assert!(matches!(result, Err(ProofError::Contradiction { height: 50, .. })));
}
