//! The sends and withdrawals of a wallet.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use super::{
    SentPayment, StoredSend,
    removal::{COUNT_PER_REMOVAL, Removal},
};

/// The most sends in a state, and also the most withdrawals.
pub const MAXIMUM_SEND_COUNT: usize = 4096;
/// The most bytes of transactions in a state.
pub const MAXIMUM_SEND_BYTES: usize = 2 << 20;

/// The state is full of sends that no result has reported as stable.
#[derive(Debug, PartialEq, Eq)]
pub struct CapacityError;

/// An id is stored, withdrawn or neither. Only [`Self::resume_send`] undoes a withdrawal, so a send and a withdrawal
/// have the same result in either order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sends {
    /// The oldest first.
    pub(super) entries: Vec<StoredSend>,
    /// The oldest first.
    pub(super) withdrawn_ids: Vec<Hash>,
    /// Grows with each evicted send, and each evicted or resumed withdrawal. Any other record that disappears has been lost.
    pub(super) removal_count: u64,
    /// The last removals, the oldest first. Release 0.5.0 only counts its own.
    #[serde(skip)]
    pub(super) removals: Vec<Removal>,
}

impl Sends {
    /// Returns the stored sends, the oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &StoredSend> {
        self.entries.iter()
    }

    /// Like [`Self::iter`].
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut StoredSend> {
        self.entries.iter_mut()
    }

    fn find_index(&self, id: Hash) -> Option<usize> {
        self.entries.iter().position(|send| send.payment.id == id)
    }

    /// Returns the stored send with `id`.
    pub fn find_send(&mut self, id: Hash) -> Option<&mut StoredSend> {
        self.find_index(id).map(|index| &mut self.entries[index])
    }

    /// Returns whether `id` is among the last [`MAXIMUM_SEND_COUNT`] withdrawals, and has not been resumed.
    pub fn is_withdrawn(&self, id: Hash) -> bool {
        self.withdrawn_ids.contains(&id)
    }

    /// Returns whether `id` is stored or withdrawn.
    pub fn has_record(&self, id: Hash) -> bool {
        self.find_index(id).is_some() || self.is_withdrawn(id)
    }

    /// Stores the transaction with `id` and `bytes`, and records an attempt, unless it is withdrawn. A failure changes
    /// nothing.
    pub fn begin_attempt(&mut self, id: Hash, bytes: &[u8], unix_time: u64) -> Result<(), CapacityError> {
        if !self.is_withdrawn(id) {
            self.insert_send(id, bytes)?.record_attempt(unix_time);
        }
        Ok(())
    }

    /// Stores the transaction with `id` and `bytes`, even if it is withdrawn. A failure changes nothing.
    pub fn resume_send(&mut self, id: Hash, bytes: &[u8]) -> Result<SentPayment, CapacityError> {
        let payment = self.insert_send(id, bytes)?.payment;
        let removed_ids = self.withdrawn_ids.extract_if(.., |other| *other == id).collect();
        self.record_removals(removed_ids);
        Ok(payment)
    }

    /// Returns the last state of the send with `id`. An absent `id` is recorded too, because its send can run later.
    pub fn withdraw_send(&mut self, id: Hash) -> Option<SentPayment> {
        self.withdrawn_ids.retain(|other| *other != id);
        self.withdrawn_ids.push(id);
        let excess_count = self.withdrawn_ids.len().saturating_sub(MAXIMUM_SEND_COUNT);
        let removed_ids = self.withdrawn_ids.drain(..excess_count).collect();
        self.record_removals(removed_ids);
        self.find_index(id).map(|index| self.entries.remove(index).payment)
    }

    /// Returns the send with `id`, which it adds if necessary, with its resends enabled.
    fn insert_send(&mut self, id: Hash, bytes: &[u8]) -> Result<&mut StoredSend, CapacityError> {
        if self.find_index(id).is_none() {
            self.reserve_capacity(bytes.len())?;
            self.entries.push(StoredSend::new(id, bytes.to_vec()));
        }
        let send = self.find_send(id).expect("the send is present or has just been added");
        send.is_resend_disabled = false;
        Ok(send)
    }

    fn record_removals(&mut self, ids: Vec<Hash>) {
        for id in ids {
            self.removal_count = self.removal_count.saturating_add(COUNT_PER_REMOVAL);
            self.removals.push(Removal::new(id, self.removal_count));
        }
        // Release 0.5.0 takes these for withdrawals. When it repairs a state, it joins two such lists, and evicts the excess.
        let maximum_count = MAXIMUM_SEND_COUNT.saturating_sub(self.withdrawn_ids.len()) / 2;
        self.removals.drain(..self.removals.len().saturating_sub(maximum_count));
    }

    /// Evicts the oldest reported stable sends until one more with `byte_count` bytes fits.
    fn reserve_capacity(&mut self, byte_count: usize) -> Result<(), CapacityError> {
        let mut total_byte_count = byte_count + self.iter().map(|send| send.bytes.len()).sum::<usize>();
        let unchecked = self.iter().filter(|send| send.was_stable && send.unchecked_block.is_some());
        let reported = self.iter().filter(|send| send.payment.is_stable && !send.is_unreported);
        let mut candidates = reported.chain(unchecked);
        let mut ids = Vec::new();
        while self.entries.len() - ids.len() >= MAXIMUM_SEND_COUNT || total_byte_count > MAXIMUM_SEND_BYTES {
            let oldest = candidates.next().ok_or(CapacityError)?;
            total_byte_count -= oldest.bytes.len();
            ids.push(oldest.payment.id);
        }
        drop(candidates);
        self.entries.retain(|send| !ids.contains(&send.payment.id));
        self.record_removals(ids);
        Ok(())
    }

    /// Returns whether these sends lack a record of the `earlier` ones that no removal explains, and then takes those
    /// records as far as they fit and have bytes. The lost state may have had the withdrawal of such a send, so it is not resent.
    pub(super) fn restore_lost_records(&mut self, earlier: &Self) -> bool {
        let later_count = self.removal_count.saturating_sub(earlier.removal_count);
        let later_removals =
            self.removals.iter().filter(|removal| removal.get_removal_count() > earlier.removal_count);
        let unlisted_count =
            later_count.saturating_sub(COUNT_PER_REMOVAL * later_removals.clone().count() as u64);
        let removed_ids =
            HashSet::<_>::from_iter(later_removals.map(|removal| Removal::truncate_id(removal.0)));
        let withdrawn_ids = HashSet::<_>::from_iter(self.withdrawn_ids.iter().copied());
        let is_explained =
            |id| withdrawn_ids.contains(&id) || removed_ids.contains(&Removal::truncate_id(id));
        let stored_ids = HashSet::<_>::from_iter(self.iter().map(|send| send.payment.id));
        let lost_withdrawals = Vec::from_iter(earlier.withdrawn_ids.iter().filter(|id| !is_explained(**id)));
        let lost_sends = Vec::from_iter(
            earlier
                .iter()
                .filter(|send| !stored_ids.contains(&send.payment.id) && !is_explained(send.payment.id)),
        );
        if self.removal_count < earlier.removal_count {
            (self.removal_count, self.removals) = (earlier.removal_count, earlier.removals.clone());
        } else if (lost_withdrawals.len() + lost_sends.len()) as u64 <= unlisted_count {
            return false;
        }
        for id in lost_withdrawals {
            self.withdraw_send(*id);
        }
        for send in lost_sends {
            if !send.bytes.is_empty() && self.reserve_capacity(send.bytes.len()).is_ok() {
                let mut send = StoredSend { is_resend_disabled: true, ..send.clone() };
                send.revoke_proof_above(0);
                self.entries.push(send);
            }
        }
        true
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
    }
}
