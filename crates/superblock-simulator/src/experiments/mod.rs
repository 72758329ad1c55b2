//! The experiments of `docs/simulation.md`. Each is parallel on the current `rayon` pool, and its
//! result depends only on its options.

pub mod audit_bound;
pub mod delay;
pub mod denial;
pub mod forks;
mod forks_report;
mod hostile_pool;
pub mod many_forks;
pub mod partition;
pub mod population;
pub mod proof_size;
pub mod race;
mod race_policy;
pub mod replay;
pub mod silent_score;
pub mod summary;

fn format_percent(fraction: f64) -> String {
    format!("{:.3}%", 100.0 * fraction)
}

fn compute_fraction(count: u64, total_count: u64) -> f64 {
    count as f64 / total_count.max(1) as f64
}
