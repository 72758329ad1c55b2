//! Sending a transaction: when it is stored, and which status it gets. It needs no sync.

use std::time::Duration;

use futures_lite::future::{or, zip};
use superblock_chain::{Hash, Transaction};

use super::{ClientError, Flag, Platform, SendReport, Wallet, report::draw_retry_delay};
use crate::{
    query::{Offer, UploadPermission},
    state::{SendStatus, Sends},
};

/// The optional settings of one send. Fields are added over time, so end each literal with `..SendOptions::default()`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions {
    /// States that these bytes were never given to `send`, on any device. Only then can the status be
    /// [`SendStatus::NotSent`]. The transaction is stored when a peer is ready for it or the call is cancelled, so after
    /// a crash, send it again without this.
    pub is_first_attempt: bool,
}

/// Calls its function when it is dropped.
struct CancellationGuard<F: FnMut()>(Option<F>);

impl<F: FnMut()> Drop for CancellationGuard<F> {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|on_cancel| on_cancel());
    }
}

/// Returns the id of the transaction with `bytes`, without the network.
pub fn compute_transaction_id(bytes: &[u8]) -> Hash {
    Transaction(bytes.to_vec()).compute_id()
}

impl<P: Platform> Wallet<P> {
    /// Stores the transaction with `bytes`, and offers it to 8 random peers, and to further ones until more
    /// than half of that number accept it. Sending the same bytes again is safe.
    ///
    /// The transaction can be mined, and later calls resend it until it is confirmed or withdrawn. That also holds after
    /// a cancellation, once the future has been polled: dropping it waits until the transaction is stored. Nothing
    /// leaves before that, and a withdrawn transaction is neither stored nor transmitted.
    ///
    /// Fails only if the transaction is empty or has more than 16 KiB.
    pub async fn send(&self, bytes: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        self.send_with_options(bytes, timeout, SendOptions::default()).await
    }

    /// Like [`Self::send`]. A first attempt also fails if it cannot be stored. After that error, as after
    /// [`SendStatus::NotSent`], the transaction has not left, and no call will transmit it.
    pub async fn send_with_options(
        &self,
        bytes: &[u8],
        timeout: Duration,
        SendOptions { is_first_attempt }: SendOptions,
    ) -> Result<SendReport, ClientError> {
        let transaction = Transaction(bytes.to_vec());
        transaction.check_size().map_err(ClientError::Transaction)?;
        let (id, start) = (transaction.compute_id(), self.get_time());
        let (deadline, unix_time, bytes) =
            (start.saturating_add(timeout), self.get_unix_time(), bytes.to_vec());
        let store = move |sends: &mut Sends| Ok(sends.begin_attempt(id, &bytes, unix_time)?);
        let (mut offer, mut report) = (Offer::new(vec![transaction], false), SendReport::new(id));
        // `None` if no write was attempted.
        let write_result = if is_first_attempt {
            // A transaction that is `NotSent` is never in the state, so no other process and no backup can resend it.
            let mut guard = CancellationGuard(Some(|| self.update_sends_now(deadline, store.clone())));
            let [write_request, write_end, delivery_end] = [(); 3].map(|()| Flag::default());
            let request_permission = |ids: &[Hash]| {
                write_request.set();
                if write_end.is_set() { self.check_upload(ids) } else { UploadPermission::Pending }
            };
            let delivery = async {
                self.deliver_offer(&mut offer, &request_permission, &mut report, start, timeout).await;
                delivery_end.set();
                offer.is_transmitted
            };
            let write = async {
                or(write_request.wait_until_set(), delivery_end.wait_until_set()).await;
                guard.0 = None;
                write_request.is_set().then_some(())?;
                let result = self.update_sends(deadline, store.clone()).await.flatten();
                write_end.set();
                Some(result)
            };
            match zip(delivery, write).await {
                (false, Some(Err(error))) if self.is_absent(id) => return Err(error),
                (_, write_result) => write_result,
            }
        } else {
            let write_result = self.update_sends(deadline, store).await.flatten();
            if self.stage_update(|ledger| ledger.sends.find_send(id).is_some()) {
                self.deliver_offer(&mut offer, &|ids| self.check_upload(ids), &mut report, start, timeout)
                    .await;
            }
            Some(write_result)
        };
        let is_accepted = report.accepted_peer_count > 0;
        report.status = self.stage_update(|ledger| {
            report.is_withdrawn = ledger.sends.is_withdrawn(id);
            match ledger.sends.find_send(id) {
                Some(send) => {
                    is_accepted.then(|| send.record_acceptance());
                    send.payment.status
                }
                None if is_accepted => SendStatus::Pending,
                None if write_result.is_none() && !report.is_withdrawn => SendStatus::NotSent,
                None => SendStatus::Unknown,
            }
        });
        if let Some(write_result) = write_result {
            let final_result = self.update_sends(deadline, |_| ()).await;
            report.save_error = write_result.and(final_result).err().map(|error| error.to_string());
        }
        report.state_recovery = self.update_notices(deadline, |ledger| ledger.state_recovery.take());
        report.retry_after = (!is_accepted && !report.is_withdrawn)
            .then(|| report.retry_after.unwrap_or_else(draw_retry_delay));
        report.elapsed = self.get_time().saturating_sub(start);
        Ok(report)
    }

    /// Returns whether the state is readable and has no record of `id`. A write that fails can have taken effect.
    fn is_absent(&self, id: Hash) -> bool {
        self.read_ledger()
            .is_ok_and(|mut ledger| ledger.sends.find_send(id).is_none() && !ledger.sends.is_withdrawn(id))
    }
}
