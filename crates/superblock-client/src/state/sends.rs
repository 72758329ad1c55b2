//! The transactions that this wallet has sent, from before their bytes leave until they are stable.

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;

use crate::{ClientError, SendStatus, SentPayment};

/// The most sends in a state, and the most bytes of their transactions.
const MAXIMUM_SEND_COUNT: usize = 4096;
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
    attempt_time: u64,
}

/// In the order of their first attempts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sends(Vec<StoredSend>);

impl StoredSend {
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
            && self.payment.block.is_none()
            && unix_time.abs_diff(self.attempt_time) >= backoff.min(MAXIMUM_BACKOFF_SECONDS)
    }

    /// Must be saved before the bytes leave.
    pub(crate) fn record_attempt(&mut self, unix_time: u64) {
        self.payment.attempt_count = self.payment.attempt_count.saturating_add(1);
        (self.backoff_step, self.attempt_time) = (self.backoff_step.saturating_add(1), unix_time);
    }

    /// An orphaned send keeps its status until the next search, so that the app sees it.
    pub(crate) fn record_acceptance(&mut self) {
        if self.payment.status == SendStatus::Unknown {
            self.payment.status = SendStatus::Pending;
        }
    }
}

impl Sends {
    /// Returns the sends that are not withdrawn.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &StoredSend> {
        self.0.iter().filter(|send| !send.bytes.is_empty())
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = &mut StoredSend> {
        self.0.iter_mut().filter(|send| !send.bytes.is_empty())
    }

    fn find_index(&self, id: Hash) -> Option<usize> {
        self.0.iter().position(|send| send.payment.id == id)
    }

    /// Records an attempt to send the transaction with `id` and `bytes`.
    pub(crate) fn begin_attempt(
        &mut self,
        id: Hash,
        bytes: Vec<u8>,
        unix_time: u64,
    ) -> Result<(), ClientError> {
        if self.iter().all(|send| send.payment.id != id) {
            self.reserve_capacity(id, bytes.len())?;
        }
        let index = self.find_index(id).unwrap_or_else(|| {
            let payment = SentPayment::new(id);
            self.0.push(StoredSend { payment, bytes: Vec::new(), backoff_step: 0, attempt_time: 0 });
            self.0.len() - 1
        });
        self.0[index].bytes = bytes;
        self.0[index].record_attempt(unix_time);
        Ok(())
    }

    /// Evicts the oldest stable or withdrawn sends until the one with `id` and `byte_count` bytes fits.
    fn reserve_capacity(&mut self, id: Hash, byte_count: usize) -> Result<(), ClientError> {
        let mut total_byte_count = byte_count + self.0.iter().map(|send| send.bytes.len()).sum::<usize>();
        while self.0.len() >= MAXIMUM_SEND_COUNT || total_byte_count > MAXIMUM_SEND_BYTES {
            let oldest = self.0.iter().position(|send| !send.is_active() && send.payment.id != id);
            let oldest = oldest.ok_or(ClientError::TooManySends {
                maximum_count: MAXIMUM_SEND_COUNT,
                maximum_byte_count: MAXIMUM_SEND_BYTES,
            })?;
            total_byte_count -= self.0.remove(oldest).bytes.len();
        }
        Ok(())
    }

    /// Returns the status after an attempt. A transaction whose only attempt did not leave the device is
    /// removed, so that "not sent" remains true.
    pub(crate) fn finish_attempt(&mut self, id: Hash, attempt_status: SendStatus) -> SendStatus {
        let Some(index) = self.find_index(id) else { return SendStatus::Unknown };
        let send = &mut self.0[index];
        match attempt_status {
            SendStatus::Pending => send.record_acceptance(),
            SendStatus::NotSent
                if send.payment == (SentPayment { attempt_count: 1, ..SentPayment::new(id) }) =>
            {
                self.0.remove(index);
                return SendStatus::NotSent;
            }
            _ => {}
        }
        send.payment.status
    }

    /// Returns the last state of the send with `id`.
    pub(crate) fn withdraw_send(&mut self, id: Hash) -> Option<SentPayment> {
        let send = self.iter_mut().find(|send| send.payment.id == id)?;
        send.bytes = Vec::new();
        let unchecked = SentPayment { attempt_count: send.payment.attempt_count, ..SentPayment::new(id) };
        Some(std::mem::replace(&mut send.payment, unchecked))
    }
}
