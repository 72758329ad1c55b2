//! One transaction that this wallet has sent, from before its bytes leave until it is stable.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use super::{BlockId, SendStatus, SentPayment};

/// The delay after the first attempt. It doubles with each further one, up to the maximum.
const FIRST_BACKOFF_SECONDS: u64 = 2;
/// The same while a peer says that its pool has the transaction. That can be false, so it is resent too.
const FIRST_PENDING_BACKOFF_SECONDS: u64 = 60;
const MAXIMUM_BACKOFF_SECONDS: u64 = 900;

/// A transaction with its status and its backoff.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSend {
    /// What results show.
    pub payment: SentPayment,
    /// The transaction.
    pub bytes: Vec<u8>,
    /// The attempts since it was stored or orphaned.
    pub backoff_step: u32,
    /// The Unix time of the last attempt.
    pub(super) attempt_time: u64,
    /// The block that an earlier chain proved, while it is unknown whether the current chain contains it.
    pub unchecked_block: Option<BlockId>,
    /// Whether no result has had it since it became stable.
    pub is_unreported: bool,
    /// Whether format 3 had `unchecked_block` as stable. A full state drops it if it has no other choice.
    pub(super) was_stable: bool,
    /// Whether a lost state may have had its withdrawal. It is resent only after the app has sent it again, or a reorg
    /// has orphaned it: an app does not repeat a confirmed send.
    pub(super) is_resend_disabled: bool,
}

impl StoredSend {
    pub(super) fn new(id: Hash, bytes: Vec<u8>) -> Self {
        Self {
            payment: SentPayment::new(id),
            bytes,
            backoff_step: 0,
            attempt_time: 0,
            unchecked_block: None,
            is_unreported: false,
            was_stable: false,
            is_resend_disabled: false,
        }
    }

    /// Returns the block that holds it, or that held it on an earlier chain.
    pub fn get_last_block(&self) -> Option<BlockId> {
        self.payment.block.or(self.unchecked_block)
    }

    fn clear_block(&mut self, status: SendStatus) {
        let SentPayment { id, attempt_count, .. } = self.payment;
        self.payment = SentPayment { status, attempt_count, ..SentPayment::new(id) };
        (self.unchecked_block, self.was_stable) = (None, false);
    }

    /// Makes its resend due at once.
    pub fn record_orphaning(&mut self) {
        self.clear_block(SendStatus::Orphaned);
        (self.backoff_step, self.is_resend_disabled) = (0, false);
    }

    /// Keeps only what the blocks up to `height` prove, and makes calls check the rest again.
    pub(super) fn revoke_proof_above(&mut self, height: u64) {
        let Some(block) = self.payment.block else { return };
        let depth = (height + 1).saturating_sub(block.height);
        if depth == 0 {
            self.clear_block(SendStatus::Unknown);
            self.unchecked_block = Some(block);
        } else if self.payment.confirmation_count > Some(depth) {
            (self.payment.confirmation_count, self.payment.is_stable) = (Some(depth), false);
        }
    }

    /// Both blocks are on the same chain. `is_newer` says whether that is the one on which `changed` was checked.
    pub(super) fn merge_changes(&mut self, base: Option<&Self>, changed: &Self, is_newer: bool) {
        let get_status = |send: &Self| (send.payment.status, send.get_last_block());
        let takes_status = match (self.payment.block, changed.payment.block) {
            (Some(_), None) => false,
            (None, Some(_)) => true,
            (Some(_), Some(_)) => is_newer,
            (None, None) => is_newer && base.map(get_status) != Some(get_status(changed)),
        };
        let (attempt_count, changed_count) = (self.payment.attempt_count, changed.payment.attempt_count);
        if takes_status {
            (self.payment, self.unchecked_block) = (changed.payment, changed.unchecked_block);
            (self.was_stable, self.is_unreported) = (changed.was_stable, changed.is_unreported);
        }
        if changed_count > attempt_count || (takes_status && changed_count == attempt_count) {
            (self.backoff_step, self.attempt_time) = (changed.backoff_step, changed.attempt_time);
        }
        self.payment.attempt_count = attempt_count.max(changed_count);
        if base.is_some_and(|base| base.is_unreported) && self.get_last_block() == changed.get_last_block() {
            self.is_unreported &= changed.is_unreported;
        }
        if base.is_some_and(|base| base.is_resend_disabled) {
            self.is_resend_disabled &= changed.is_resend_disabled;
        }
    }

    /// Returns whether a call at `unix_time` resends it. An attempt far in the future was recorded with a wrong clock.
    pub fn is_resend_due(&self, unix_time: u64) -> bool {
        let first_backoff = match self.payment.status {
            SendStatus::Pending => FIRST_PENDING_BACKOFF_SECONDS,
            _ => FIRST_BACKOFF_SECONDS,
        };
        let backoff = first_backoff.saturating_mul(2_u64.saturating_pow(self.backoff_step) / 2);
        !self.is_resend_disabled
            && self.get_last_block().is_none()
            && unix_time.abs_diff(self.attempt_time) >= backoff.min(MAXIMUM_BACKOFF_SECONDS)
    }

    /// Doubles the backoff, which starts at `unix_time`.
    pub fn record_attempt(&mut self, unix_time: u64) {
        self.payment.attempt_count = self.payment.attempt_count.saturating_add(1);
        (self.backoff_step, self.attempt_time) = (self.backoff_step.saturating_add(1), unix_time);
    }

    /// An orphaned send keeps its status until the next search, so that the app sees it.
    pub fn record_acceptance(&mut self) {
        if self.payment.status == SendStatus::Unknown {
            self.payment.status = SendStatus::Pending;
        }
    }
}
