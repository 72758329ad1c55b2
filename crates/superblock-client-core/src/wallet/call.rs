//! The calls that sync, and their restarts.

use std::time::Duration;

use rand::Rng;
use superblock_chain::Hash;
use superblock_wire::Challenge;

use super::{
    BlockCheck, BlocksReport, ClientError, Flag, PaymentReport, PaymentsReport, Platform, SyncReport, Wallet,
    attempt::{AttemptResult, Call},
    create_generator,
    evidence::CallEvidence,
    sync_run::CallContext,
};
use crate::{
    TrafficBudget,
    query::{SearchRequest, SearchResults, SearchScope},
    state::BlockId,
    sync::UndecidedReason,
};

/// A call starts again after a suspension at most this many times.
pub(super) const MAXIMUM_SUSPENSION_RESTARTS: usize = 2;
/// A call syncs again with a newer list at most this many times.
const MAXIMUM_LIST_RESTARTS: usize = 3;
/// A call repeats its queries at most this many times, because their claims have ruled out its tip.
const MAXIMUM_CLAIM_RESTARTS: usize = 3;
/// A longer ticket is the word of a few machines, which may all be hostile.
const MAXIMUM_RETRY_DELAY: Duration = Duration::from_secs(120);

pub(super) struct CallResult {
    pub(super) sync: SyncReport,
    pub(super) search_results: SearchResults,
    /// Those of the monitors, for a follower's polls.
    pub(super) challenges: Vec<Challenge>,
}

impl<P: Platform> Wallet<P> {
    /// Asks random peers for their tips and verifies the one with the most work. After `timeout`
    /// the result is "cannot decide". A suspension restarts the sync. Like every call that syncs but `check_blocks`, it then
    /// checks the stored sends, and resends those that are due.
    pub async fn sync(&self, timeout: Duration) -> Result<SyncReport, ClientError> {
        Ok(self.run_call(Call::default(), timeout).await?.sync)
    }

    /// Like [`Self::confirm_many`], for one transaction.
    pub async fn confirm(
        &self,
        transaction_id: Hash,
        timeout: Duration,
    ) -> Result<PaymentReport, ClientError> {
        let PaymentsReport { payments, sync } = self.confirm_many(&[transaction_id], timeout).await?;
        Ok(PaymentReport::new(payments[0], sync))
    }

    /// Syncs once, then asks one peer for the proof of each transaction in `transaction_ids`, and further
    /// peers only for those without a proof in a stable block. A peer learns the ids that it is asked for.
    pub async fn confirm_many(
        &self,
        transaction_ids: &[Hash],
        timeout: Duration,
    ) -> Result<PaymentsReport, ClientError> {
        let payments: Vec<_> = transaction_ids.iter().map(|id| (*id, None)).collect();
        let search =
            SearchRequest { payments: &payments, scope: SearchScope::AllPeers, ..SearchRequest::default() };
        let CallResult { sync, search_results, .. } =
            self.run_call(Call { search, ..Call::default() }, timeout).await?;
        Ok(PaymentsReport {
            payments: transaction_ids.iter().map(|id| search_results.get_payment(*id)).collect(),
            sync,
        })
    }

    /// Syncs, then proves for each of `blocks` whether the verified chain contains it. Peers learn only the
    /// heights of those that are not among the proof's headers. It neither looks for the stored sends nor resends
    /// them, so its `sends` omit those that had no block.
    pub async fn check_blocks(
        &self,
        blocks: &[BlockId],
        timeout: Duration,
    ) -> Result<BlocksReport, ClientError> {
        let search = SearchRequest { blocks, ..SearchRequest::default() };
        let unchecked_sends: Vec<_> = self.stage_update(|ledger| {
            ledger
                .sends
                .iter()
                .filter(|send| send.get_last_block().is_none())
                .map(|send| send.payment)
                .collect()
        });
        let CallResult { mut sync, search_results, .. } =
            self.run_call(Call { search, hides_sends: true, ..Call::default() }, timeout).await?;
        sync.sends.retain(|send| !unchecked_sends.contains(send));
        let check_block = |&block| BlockCheck {
            block,
            status: search_results.get_block_status(block),
            confirmation_count: search_results
                .find_block(block)
                .map(|proven| proven.confirmation.confirmation_count),
        };
        Ok(BlocksReport { blocks: blocks.iter().map(check_block).collect(), sync })
    }

    /// Returns the `retry_after` of a call whose earliest ticket is due after `delay`. If that is too long to believe, the
    /// retry comes earlier, keeps only that ticket, and so asks other machines.
    pub(super) fn limit_retry_delay(&self, delay: Duration) -> Duration {
        if delay <= MAXIMUM_RETRY_DELAY {
            return delay;
        }
        self.tickets.retain_earliest();
        MAXIMUM_RETRY_DELAY.mul_f64(create_generator().random_range(0.5..1.0))
    }

    pub(super) async fn run_call(
        &self,
        call: Call<'_>,
        timeout: Duration,
    ) -> Result<CallResult, ClientError> {
        let start = self.get_time();
        let mut deadline = start.saturating_add(timeout);
        let Some(mut state_cache) = self.lock_state_cache(timeout).await else {
            let report =
                SyncReport { elapsed: timeout, ..SyncReport::new_undecided(UndecidedReason::Deadline) };
            return Ok(CallResult {
                sync: report,
                search_results: SearchResults::default(),
                challenges: Vec::new(),
            });
        };
        state_cache.known_sends.remove_sends(&std::mem::take(&mut self.lock_own_notices().send_ids));
        let (mut restart_count, mut list_restart_count, mut claim_restart_count, mut byte_count) =
            (0, 0, 0, 0);
        let mut context = CallContext {
            evidence: CallEvidence::new(call.announcement),
            budget: TrafficBudget::new(self.tickets.clone()),
            ..CallContext::default()
        };
        let (mut next_continuation, mut earlier_refusal, mut queued_duration) = (None, None, Duration::ZERO);
        loop {
            let (interruption, continuation) = (Flag::default(), next_continuation.take());
            let attempt =
                self.run_attempt(&mut state_cache, &mut context, call, deadline, continuation, &interruption);
            let AttemptResult {
                mut report,
                search_results,
                proof,
                has_new_list,
                has_network_change,
                continuation,
            } = interruption.set_on_event(self.network_change.wait_for_next(), attempt).await?;
            byte_count += report.byte_count;
            queued_duration += report.queued_duration;
            if has_network_change {
                continue;
            }
            if report.result == Err(UndecidedReason::Suspended) && restart_count < MAXIMUM_SUSPENSION_RESTARTS
            {
                restart_count += 1;
                deadline = self.renew_deadline(deadline, timeout);
                if self.get_time() < deadline {
                    continue;
                }
                report.result = Err(UndecidedReason::Deadline);
            }
            // A sync with a new list may have too little time to name the stallers again.
            if report.result == Err(UndecidedReason::Deadline)
                && report.stalled_peers.is_empty()
                && let Some(refusal) = earlier_refusal.take()
            {
                (report.result, report.stalled_peers) = refusal;
            }
            // An attempt with no time would replace the refusal and its `stalled_peers`.
            let can_restart = list_restart_count < MAXIMUM_LIST_RESTARTS && self.get_time() < deadline;
            if report.result.is_err() && (has_new_list || context.evidence.lacks_draw()) && can_restart {
                list_restart_count += 1;
                earlier_refusal =
                    (!report.stalled_peers.is_empty()).then_some((report.result, report.stalled_peers));
                continue;
            }
            if continuation.is_some() && claim_restart_count < MAXIMUM_CLAIM_RESTARTS {
                next_continuation = continuation;
                claim_restart_count += 1;
                continue;
            }
            // Nothing is awaited from here on, so a cancelled call consumes no notice.
            self.stage_update(|ledger| state_cache.known_sends.record_report(ledger, &report.sends));
            self.take_notices(&mut report, proof.as_ref(), &state_cache.known_sends, deadline);
            state_cache.reported_proof = proof.or(state_cache.reported_proof.take());
            report.retry_after = report.retry_after.map(|delay| self.limit_retry_delay(delay));
            (report.byte_count, report.queued_duration) = (byte_count, queued_duration);
            report.list_version = report.list_version.max(self.get_list_rules().get_shipped_version());
            report.elapsed = self.get_time().saturating_sub(start);
            return Ok(CallResult {
                sync: report,
                search_results,
                challenges: context.evidence.list_challenges(),
            });
        }
    }
}
