//! Upper bounds on Poisson tails, in bits: `b` bits stand for a probability of at most `2^-b`.

/// Bounds a tail that starts at `count` and whose terms shrink at least by `term_ratio`.
fn compute_tail_bits(count: usize, mean: f64, term_ratio: f64) -> f64 {
    let log_factorial: f64 = (2..=count).map(|factor| (factor as f64).ln()).sum();
    let log_probability = count as f64 * mean.ln() - mean - log_factorial - (1.0 - term_ratio).ln();
    (-log_probability / std::f64::consts::LN_2).max(0.0)
}

/// Bounds the probability of at least `count` events when `mean` are expected.
pub(crate) fn compute_excess_bits(count: usize, mean: f64) -> f64 {
    if count as f64 <= mean { 0.0 } else { compute_tail_bits(count, mean, mean / (count + 1) as f64) }
}

/// Bounds the probability of at most `count` events when `mean` are expected.
pub(crate) fn compute_deficit_bits(count: usize, mean: f64) -> f64 {
    if count as f64 >= mean { 0.0 } else { compute_tail_bits(count, mean, count as f64 / mean) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bounds_are_below_and_near_the_exact_tails() {
        let get_probability = |count: i32, mean: f64| {
            (1..=count).fold((-mean).exp(), |term, index| term * mean / f64::from(index))
        };
        let exact_excess = -(30..200).map(|count| get_probability(count, 12.0)).sum::<f64>().log2();
        let exact_deficit = -(0..=30).map(|count| get_probability(count, 70.0)).sum::<f64>().log2();
        assert!((0.0..0.1).contains(&(exact_excess - compute_excess_bits(30, 12.0))));
        assert!((0.0..0.1).contains(&(exact_deficit - compute_deficit_bits(30, 70.0))));
        assert_eq!(compute_excess_bits(10, 12.0), 0.0);
        assert_eq!(compute_deficit_bits(12, 10.0), 0.0);
    }

    #[test]
    fn counts_near_the_mean_have_no_bits() {
        assert_eq!(compute_excess_bits(1, 1.0), 0.0);
        assert_eq!(compute_excess_bits(100, 99.9), 0.0);
        assert_eq!(compute_deficit_bits(100, 100.1), 0.0);
    }

    #[test]
    fn an_event_is_impossible_at_mean_0() {
        assert_eq!(compute_excess_bits(1, 0.0), f64::INFINITY);
    }
}
