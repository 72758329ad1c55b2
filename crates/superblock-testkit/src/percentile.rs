//! Exact percentiles for benchmarks.

/// Returns the nearest-rank percentile of `values` for each of `percents`, which range from 0 (the
/// minimum) to 100 (the maximum).
///
/// # Panics
/// Panics if `values` is empty.
pub fn compute_percentiles<const N: usize>(
    values: impl IntoIterator<Item = f64>,
    percents: [usize; N],
) -> [f64; N] {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    percents.map(|percent| values[(values.len() * percent).div_ceil(100).saturating_sub(1)])
}

#[test]
fn percentiles_are_nearest_ranks() {
    let values = (1..=150).rev().map(f64::from);
    assert_eq!(compute_percentiles(values, [0, 50, 99, 100]), [1.0, 75.0, 149.0, 150.0]);
}
