//! The transactions that this wallet has sent, from before their bytes leave until they are stable.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use super::{evicted_ids::EvictedIds, send_record::SendRecord};
use crate::{BlockId, ClientError, SendStatus, SentPayment};

/// The most sends in a state, and the most bytes of their transactions.
pub(super) const MAXIMUM_SEND_COUNT: usize = 4096;
const MAXIMUM_SEND_BYTES: usize = 2 << 20;
/// The delay after the first attempt. It doubles with each further one, up to the maximum.
const FIRST_BACKOFF_SECONDS: u64 = 2;
/// The same while a peer says that its pool has the transaction. That can be false, so it is resent too.
const FIRST_PENDING_BACKOFF_SECONDS: u64 = 60;
const MAXIMUM_BACKOFF_SECONDS: u64 = 900;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredSend {
    pub(crate) payment: SentPayment,
    /// Empty once it is withdrawn. Its id remains, so that it is never reported as not sent.
    pub(crate) bytes: Vec<u8>,
    /// The attempts since it was stored or orphaned.
    pub(crate) backoff_step: u32,
    /// The Unix time of the last attempt.
    pub(super) attempt_time: u64,
    /// The block that an earlier chain proved, while it is unknown whether the current chain contains it.
    pub(crate) unchecked_block: Option<BlockId>,
    /// The Unix time until which its first attempt may still end as "not sent". No other attempt starts before
    /// that, unless this has been cleared in the file.
    pub(crate) discard_deadline: Option<u64>,
    /// Whether format 3 had `unchecked_block` as stable. A full state drops it if it has no other choice.
    pub(super) was_stable: bool,
    /// Whether a lost file may have had its withdrawal. It is resent only after the app has sent it again, or a reorg
    /// has orphaned it: an app does not repeat a confirmed send.
    pub(super) is_resend_disabled: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sends {
    /// In the order of their first attempts.
    entries: Vec<StoredSend>,
    evicted_ids: EvictedIds,
    /// Whether sends may have been lost without a record, so that no transaction is known to be unsent.
    pub(super) has_lost_ids: bool,
    /// The description of a corruption of the file, until a call reports it.
    pub(crate) state_recovery: Option<String>,
}

impl StoredSend {
    pub(super) fn new(id: Hash) -> Self {
        Self {
            payment: SentPayment::new(id),
            bytes: Vec::new(),
            backoff_step: 0,
            attempt_time: 0,
            unchecked_block: None,
            discard_deadline: None,
            was_stable: false,
            is_resend_disabled: false,
        }
    }

    pub(crate) fn is_discardable(&self, unix_time: u64) -> bool {
        self.discard_deadline.is_some_and(|deadline| unix_time <= deadline)
    }

    /// Returns the block that holds it, or that held it on an earlier chain.
    pub(crate) fn get_last_block(&self) -> Option<BlockId> {
        self.payment.block.or(self.unchecked_block)
    }

    fn clear_block(&mut self, status: SendStatus) {
        let SentPayment { id, attempt_count, .. } = self.payment;
        self.payment = SentPayment { status, attempt_count, ..SentPayment::new(id) };
        (self.unchecked_block, self.was_stable) = (None, false);
    }

    /// Makes its resend due at once.
    pub(crate) fn record_orphaning(&mut self) {
        self.clear_block(SendStatus::Orphaned);
        (self.backoff_step, self.is_resend_disabled) = (0, false);
    }

    fn record_withdrawal(&mut self) {
        (self.bytes, self.discard_deadline) = (Vec::new(), None);
        self.clear_block(SendStatus::Unknown);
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
    fn merge_changes(&mut self, base: Option<&Self>, changed: &Self, is_newer: bool) {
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
            self.was_stable = changed.was_stable;
        }
        if changed_count > attempt_count || (takes_status && changed_count == attempt_count) {
            (self.backoff_step, self.attempt_time) = (changed.backoff_step, changed.attempt_time);
        }
        self.payment.attempt_count = attempt_count.max(changed_count);
        if base.is_some_and(|base| base.is_resend_disabled) {
            self.is_resend_disabled &= changed.is_resend_disabled;
        }
        self.discard_deadline = changed.discard_deadline.and(self.discard_deadline);
    }

    /// Returns whether calls still check it.
    pub(crate) fn is_active(&self) -> bool {
        !self.payment.is_stable && !self.bytes.is_empty()
    }

    /// An attempt far in the future was recorded with a wrong clock.
    pub(crate) fn is_resend_due(&self, unix_time: u64) -> bool {
        let first_backoff = match self.payment.status {
            SendStatus::Pending => FIRST_PENDING_BACKOFF_SECONDS,
            _ => FIRST_BACKOFF_SECONDS,
        };
        let backoff = first_backoff.saturating_mul(2_u64.saturating_pow(self.backoff_step) / 2);
        self.is_active()
            && !self.is_resend_disabled
            && self.get_last_block().is_none()
            && unix_time.abs_diff(self.attempt_time) >= backoff.min(MAXIMUM_BACKOFF_SECONDS)
    }

    pub(crate) fn record_attempt(&mut self, unix_time: u64) {
        self.payment.attempt_count = self.payment.attempt_count.saturating_add(1);
        (self.backoff_step, self.attempt_time) = (self.backoff_step.saturating_add(1), unix_time);
        self.discard_deadline = None;
    }

    /// An orphaned send keeps its status until the next search, so that the app sees it.
    pub(crate) fn record_acceptance(&mut self) {
        if self.payment.status == SendStatus::Unknown {
            self.payment.status = SendStatus::Pending;
        }
    }
}

impl Sends {
    /// For versions 1 and 2, and for clients without a state file, which have no record of earlier transactions.
    pub(super) fn with_lost_ids() -> Self {
        Self { has_lost_ids: true, ..Self::default() }
    }

    /// Version 3 kept no record of evictions, of a corruption, or of its conversion from an earlier version.
    pub(super) fn from_version_3(entries: Vec<StoredSend>) -> Self {
        Self { entries, ..Self::with_lost_ids() }
    }

    /// Returns the sends that are not withdrawn.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &StoredSend> {
        self.entries.iter().filter(|send| !send.bytes.is_empty())
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut StoredSend> {
        self.entries.iter_mut().filter(|send| !send.bytes.is_empty())
    }

    fn find_index(&self, id: Hash) -> Option<usize> {
        self.entries.iter().position(|send| send.payment.id == id)
    }

    /// Returns whether the transaction with `id` is stored, withdrawn or evicted.
    pub(crate) fn has_record(&self, id: Hash) -> bool {
        self.find_index(id).is_some() || self.evicted_ids.may_contain(id)
    }

    pub(crate) fn is_withdrawn(&self, id: Hash) -> bool {
        self.find_index(id).is_some_and(|index| self.entries[index].bytes.is_empty())
    }

    /// Returns true for each `id` that a full state has dropped, and for few others.
    pub(crate) fn may_be_evicted(&self, id: Hash) -> bool {
        self.find_index(id).is_none() && self.evicted_ids.may_contain(id)
    }

    /// Returns false only if the transaction with `id` has never left, and no later call can transmit it.
    pub(crate) fn may_have_sent(&self, id: Hash) -> bool {
        self.has_lost_ids || self.has_record(id)
    }

    pub(super) fn get_last_id(&self) -> Option<Hash> {
        self.entries.last().map(|send| send.payment.id)
    }

    /// For a file that may be an older copy, beside a lock file with `record`. A later file can have held any send, and
    /// can have discarded a discardable one. Returns whether the app must repeat its sends.
    pub(super) fn record_copy(&mut self, record: &SendRecord) -> bool {
        self.has_lost_ids = true;
        let withdrawn_ids = HashSet::<_>::from_iter(&record.withdrawn_ids);
        let has_lost_repeat = self.list_withdrawn_ids().iter().any(|id| !withdrawn_ids.contains(id));
        let mut needs_repeat = record.last_id.is_some_and(|id| has_lost_repeat || !self.has_record(id));
        for send in self.iter_mut() {
            if withdrawn_ids.contains(&send.payment.id) {
                send.record_withdrawal();
                needs_repeat = true;
            } else if send.discard_deadline.is_some() {
                (send.is_resend_disabled, needs_repeat) = (true, true);
            }
        }
        self.prevent_discards(|_| true);
        needs_repeat
    }

    pub(crate) fn is_discardable(&self, id: Hash, unix_time: u64) -> bool {
        self.find_index(id).is_some_and(|index| self.entries[index].is_discardable(unix_time))
    }

    /// The corrupt or deleted file can have held any send.
    pub(super) fn record_corruption(&mut self, description: String) {
        (self.has_lost_ids, self.state_recovery) = (true, Some(description));
    }

    /// For a copy of a lost file. Another process may since have reported a discardable send as not sent, or have
    /// transmitted it.
    pub(super) fn evict_discardable_sends(&mut self) {
        for send in self.entries.extract_if(.., |send| send.discard_deadline.is_some()) {
            self.evicted_ids.insert(send.payment.id);
        }
    }

    /// Keeps the first attempts of the selected sends from ending as "not sent".
    pub(super) fn prevent_discards(&mut self, is_selected: impl Fn(&StoredSend) -> bool) {
        self.entries
            .iter_mut()
            .filter(|send| is_selected(send))
            .for_each(|send| send.discard_deadline = None);
    }

    pub(super) fn list_withdrawn_ids(&self) -> Vec<Hash> {
        self.entries.iter().filter(|send| send.bytes.is_empty()).map(|send| send.payment.id).collect()
    }

    /// For a copy of a lost file that may be outdated. That file had at least the `withdrawn_ids`.
    pub(super) fn disable_resends(&mut self, withdrawn_ids: &[Hash]) {
        let withdrawn_ids = HashSet::<_>::from_iter(withdrawn_ids);
        for send in self.iter_mut() {
            send.is_resend_disabled = true;
            if withdrawn_ids.contains(&send.payment.id) {
                send.record_withdrawal();
            }
        }
    }

    /// Takes the `earlier` sends that the loss of a file has removed, as far as they fit. Returns whether that changed
    /// anything. Only a discardable send leaves a state without a record, so any other missing one shows a loss.
    pub(super) fn restore_lost_sends(
        &mut self,
        earlier: &Self,
        read_withdrawn_ids: impl FnOnce() -> Vec<Hash>,
    ) -> bool {
        let ids = HashSet::<_>::from_iter(self.entries.iter().map(|send| send.payment.id));
        let is_lost = |send: &&StoredSend| {
            send.discard_deadline.is_none()
                && !ids.contains(&send.payment.id)
                && !self.evicted_ids.may_contain(send.payment.id)
        };
        let mut lost =
            Self { entries: earlier.entries.iter().filter(is_lost).cloned().collect(), ..Self::default() };
        if lost.entries.is_empty() && !earlier.has_lost_ids {
            return false;
        }
        let mut has_changed = !std::mem::replace(&mut self.has_lost_ids, true);
        lost.disable_resends(&read_withdrawn_ids());
        for send in lost.iter_mut() {
            if self.reserve_capacity(send.payment.id, send.bytes.len()).is_ok() {
                send.revoke_proof_above(0);
                self.entries.push(send.clone());
                has_changed = true;
            }
        }
        has_changed
    }

    /// Records an attempt to send the transaction with `id` and `bytes`. A failure changes nothing.
    pub(crate) fn begin_attempt(
        &mut self,
        id: Hash,
        bytes: Vec<u8>,
        unix_time: u64,
        discard_deadline: Option<u64>,
    ) -> Result<(), ClientError> {
        let is_first_attempt = !self.may_have_sent(id);
        if self.iter().all(|send| send.payment.id != id) {
            self.reserve_capacity(id, bytes.len())?;
        }
        let index = self.find_index(id).unwrap_or_else(|| {
            self.entries.push(StoredSend::new(id));
            self.entries.len() - 1
        });
        let send = &mut self.entries[index];
        send.record_attempt(unix_time);
        (send.bytes, send.is_resend_disabled) = (bytes, false);
        send.discard_deadline = discard_deadline.filter(|_| is_first_attempt);
        Ok(())
    }

    /// Evicts the oldest stable or withdrawn sends until the one with `id` and `byte_count` bytes fits.
    fn reserve_capacity(&mut self, id: Hash, byte_count: usize) -> Result<(), ClientError> {
        let mut total_byte_count =
            byte_count + self.entries.iter().map(|send| send.bytes.len()).sum::<usize>();
        let inactive = self.entries.iter().filter(|send| !send.is_active());
        let unchecked = self.iter().filter(|send| send.was_stable && send.unchecked_block.is_some());
        let mut candidates = inactive.chain(unchecked).filter(|send| send.payment.id != id);
        let mut ids = Vec::new();
        while self.entries.len() - ids.len() >= MAXIMUM_SEND_COUNT || total_byte_count > MAXIMUM_SEND_BYTES {
            let oldest = candidates.next().ok_or(ClientError::TooManySends {
                maximum_count: MAXIMUM_SEND_COUNT,
                maximum_byte_count: MAXIMUM_SEND_BYTES,
            })?;
            total_byte_count -= oldest.bytes.len();
            ids.push(oldest.payment.id);
        }
        drop(candidates);
        self.entries.retain(|send| !ids.contains(&send.payment.id));
        ids.into_iter().for_each(|id| self.evicted_ids.insert(id));
        Ok(())
    }

    /// Removes a transaction whose only attempt did not leave the device, so that "not sent" remains true.
    /// Returns false if another attempt may have left.
    pub(crate) fn discard_send(&mut self, id: Hash) -> bool {
        let index = self.find_index(id).filter(|&index| {
            self.entries[index].discard_deadline.is_some()
                && self.entries[index].payment.status == SendStatus::Unknown
        });
        index.map(|index| self.entries.remove(index)).is_some()
    }

    /// Returns the status after an attempt that is not discarded. One that was not saved may overlap the first.
    pub(crate) fn finish_attempt(&mut self, id: Hash, is_saved: bool, is_accepted: bool) -> SendStatus {
        let Some(send) = self.iter_mut().find(|send| send.payment.id == id) else {
            return if is_accepted { SendStatus::Pending } else { SendStatus::Unknown };
        };
        send.discard_deadline.take_if(|_| is_saved);
        if is_accepted {
            send.record_acceptance();
        }
        send.payment.status
    }

    /// Returns the last state of the send with `id`. An absent `id` is recorded too, because a cancelled call or a
    /// restored file can bring its send back.
    pub(crate) fn withdraw_send(&mut self, id: Hash) -> Option<SentPayment> {
        if self.find_index(id).is_none() {
            // If all sends are active, the state exceeds `MAXIMUM_SEND_COUNT` by this one entry.
            if self.entries.len() >= MAXIMUM_SEND_COUNT
                && let Some(index) = self.entries.iter().position(|send| !send.is_active())
            {
                self.evicted_ids.insert(self.entries.remove(index).payment.id);
            }
            self.entries.push(StoredSend::new(id));
        }
        let send = self.iter_mut().find(|send| send.payment.id == id)?;
        let payment = send.payment;
        send.record_withdrawal();
        Some(payment)
    }

    /// Takes the statuses and attempts of `changed`. Only a saved change adds, withdraws or removes a send.
    pub(super) fn merge_changes(&mut self, base: &Self, changed: &Self, is_newer: bool) {
        let [base_sends, changed_sends] = [base, changed]
            .map(|sends| sends.iter().map(|send| (send.payment.id, send)).collect::<HashMap<_, _>>());
        for send in self.iter_mut() {
            if let Some(changed_send) = changed_sends.get(&send.payment.id) {
                send.merge_changes(base_sends.get(&send.payment.id).copied(), changed_send, is_newer);
            }
        }
        if self.state_recovery == base.state_recovery {
            self.state_recovery.clone_from(&changed.state_recovery);
        }
    }
}
