//! The audit of the leader against all requirements.

use std::task::Poll;

use superblock_proof::{MINIMUM_SAMPLE_COUNT, Proof};

use super::{
    HEADER_BUDGET, SyncMachine, UndecidedReason, requirements::Requirement, responses::WrongReply,
    verdict::Verdict,
};

impl SyncMachine {
    /// Ready once the leader has answered enough samples for every requirement.
    pub(super) fn require_audit(
        &mut self,
        leader: usize,
        proof: &Proof,
        mut requirements: Vec<Requirement>,
    ) -> Verdict<()> {
        let is_exact =
            |requirement: &Requirement| proof.compute_fork_level(requirement.fork_point.height) == 0;
        requirements.retain(|requirement| requirement.anchor.is_some() || !is_exact(requirement));
        if requirements.is_empty() {
            return Poll::Ready(Ok(()));
        }
        // Samples of a longer span also serve the shorter ones.
        requirements.sort_unstable_by_key(|requirement| requirement.fork_point.height);
        let is_bound = if requirements.iter().all(is_exact) {
            Ok(true)
        } else {
            self.tips[leader].require_bound_history(&self.consensus, proof)
        };
        let mut has_passed = match is_bound {
            Ok(is_bound) => is_bound,
            Err(error) => {
                self.eliminate_claimants(leader, &WrongReply::Audit(error));
                return Poll::Pending;
            }
        };
        let security_bits = self.compute_security_bits(leader);
        let remaining_budget = HEADER_BUDGET.saturating_sub(self.count_headers());
        for requirement in &requirements {
            let (tip, fork_point) = (&mut self.tips[leader], &requirement.fork_point);
            let start = requirement.anchor.as_ref().unwrap_or(fork_point);
            has_passed &= tip.require_block(fork_point.height).is_some();
            if !is_exact(requirement) {
                has_passed &= tip.require_block(start.height).is_some();
                let count = tip.samples.count_samples_after(fork_point.work);
                has_passed &= tip.require_samples(
                    fork_point,
                    MINIMUM_SAMPLE_COUNT.saturating_sub(count),
                    &mut self.rng,
                );
                let missing_count =
                    tip.samples.count_missing_samples(start.work, requirement.work, security_bits);
                if tip.count_required_blocks(start, missing_count) > remaining_budget {
                    let reason = self.find_close_race(proof, requirement);
                    return Poll::Ready(Err(reason.unwrap_or(UndecidedReason::HeaderBudget)));
                }
                has_passed &= tip.require_samples(start, missing_count, &mut self.rng);
            }
        }
        if has_passed { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    /// The i-th distinct tip gets the share `1 / (i * (i + 1))` of the error probability, and those
    /// shares sum to less than 1. Tips are numbered before any sample is drawn: screening samples
    /// count towards the audit, so a share assigned after them would reward the luckiest liar.
    fn compute_security_bits(&self, tip: usize) -> f64 {
        let ordinal = (tip + 1) as f64;
        f64::from(self.options.security_bits) + (ordinal * (ordinal + 1.0)).log2()
    }
}
