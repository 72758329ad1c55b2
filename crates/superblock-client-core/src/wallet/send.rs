//! Sending a transaction: when it is stored, and which status it gets. It needs no sync.

use std::{future::pending, io, time::Duration};

use futures_lite::future::{or, zip};
use rand::Rng;
use superblock_chain::{Hash, Transaction};

use super::{
    ClientError, Flag, Platform, SendReport, Storage, Wallet, create_generator, report::draw_retry_delay,
    writes::STORAGE_GRACE_PERIOD,
};
use crate::{
    query::{Offer, UploadPermission},
    state::{SendLedger, SendStatus, Sends, add_loss_id},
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
    /// a cancellation, once the future has been polled: dropping it waits until the transaction is stored, and if that
    /// fails, the next result has `state_recovery`. Nothing leaves before it is stored, and a withdrawn transaction is
    /// neither stored nor transmitted.
    ///
    /// Fails only if the transaction is empty or has more than 16 KiB.
    pub async fn send(&self, bytes: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        self.send_with_options(bytes, timeout, SendOptions::default()).await
    }

    /// Like [`Self::send`]. A first attempt also fails if it cannot be stored. After that error, as after
    /// [`SendStatus::NotSent`], the transaction has not left, and no call will transmit it. That does not hold for a
    /// dropped future, as after `tokio::time::timeout`.
    pub async fn send_with_options(
        &self,
        bytes: &[u8],
        timeout: Duration,
        options: SendOptions,
    ) -> Result<SendReport, ClientError> {
        let deadline = self.get_time().saturating_add(timeout);
        let mut guard = CancellationGuard(Some(|| self.store_abandoned_send(bytes, deadline)));
        let result = self.send_until_cancelled(bytes, timeout, options, pending()).await;
        guard.0 = None;
        Ok(result?.expect("a pending future cancels no send"))
    }

    /// Like [`Self::send_with_options`], for the bindings. Once `cancellation` completes, it transmits nothing more, and
    /// stores the transaction. It then returns `None`, unless the app needs the result: an exception would hide a
    /// `save_error`, and after a first attempt it would seem to permit another payment. A failure to store it is then a
    /// `save_error` too, because the next result's `state_recovery` tells the app to send it again.
    #[doc(hidden)]
    pub async fn send_until_cancelled(
        &self,
        bytes: &[u8],
        timeout: Duration,
        options: SendOptions,
        cancellation: impl Future<Output = ()>,
    ) -> Result<Option<SendReport>, ClientError> {
        let (start, cancelled, grace_end) = (self.get_time(), Flag::default(), Flag::default());
        let send = self.store_and_deliver(bytes, start, timeout, options, &cancelled, &grace_end);
        let grace_period = async {
            cancellation.await;
            cancelled.set();
            if P::Storage::IS_ASYNCHRONOUS {
                self.platform.sleep(STORAGE_GRACE_PERIOD).await;
            }
        };
        let mut report = grace_end.set_on_event(grace_period, send).await?;
        if cancelled.is_set() {
            // The app's runtime can discard the outcome of a cancelled call, so its notices are left to the next result.
            self.stage_notice_if_unstored(report.id);
            if !options.is_first_attempt && report.save_error.is_none() {
                return Ok(None);
            }
        } else {
            report.state_recovery = self.stage_notices(|ledger| ledger.state_recovery.take());
        }
        report.retry_after = (report.accepted_peer_count == 0 && !report.is_withdrawn)
            .then(|| report.retry_after.map_or_else(draw_retry_delay, |delay| self.limit_retry_delay(delay)));
        report.elapsed = self.get_time().saturating_sub(start);
        Ok(Some(report))
    }

    /// Stores the transaction with `bytes` of a send whose result the app does not get. If that fails, the next result
    /// has `state_recovery`. `deadline` is a clock reading.
    #[doc(hidden)]
    pub fn store_abandoned_send(&self, bytes: &[u8], deadline: Duration) {
        let transaction = Transaction(bytes.to_vec());
        let (id, unix_time) = (transaction.compute_id(), self.get_unix_time());
        if transaction.check_size().is_ok() && !self.stage_update(|ledger| ledger.sends.has_record(id)) {
            self.update_sends_now(deadline, move |sends| sends.begin_attempt(id, &transaction.0, unix_time));
        }
        self.stage_notice_if_unstored(id);
        self.save_notices(deadline);
    }

    /// Gives the next result `state_recovery`, unless the cancelled send with `id` is stored or withdrawn.
    fn stage_notice_if_unstored(&self, id: Hash) {
        let loss_id = create_generator().random();
        let add_notice = move |ledger: &mut SendLedger| {
            if !ledger.sends.has_record(id) {
                let cause = format!("the cancelled send {id} could not be stored");
                ledger.state_recovery = Some(add_loss_id(&cause, loss_id));
            }
        };
        match &self.store {
            // The send's write can outlast its call.
            Some(store) if P::Storage::IS_ASYNCHRONOUS => store.stage_after_writes(add_notice),
            _ => self.stage_notices(add_notice),
        }
    }

    /// Runs a send that began at the clock reading `start`. The report lacks its notice and its durations.
    async fn store_and_deliver(
        &self,
        bytes: &[u8],
        start: Duration,
        timeout: Duration,
        SendOptions { is_first_attempt }: SendOptions,
        cancelled: &Flag,
        grace_end: &Flag,
    ) -> Result<SendReport, ClientError> {
        let transaction = Transaction(bytes.to_vec());
        transaction.check_size().map_err(ClientError::Transaction)?;
        let (id, deadline) = (transaction.compute_id(), start.saturating_add(timeout));
        let (unix_time, bytes) = (self.get_unix_time(), bytes.to_vec());
        let store = move |sends: &mut Sends| Ok(sends.begin_attempt(id, &bytes, unix_time)?);
        let (mut offer, mut report) = (Offer::new(vec![transaction], false), SendReport::new(id));
        let [write_request, write_end, delivery_end] = [(); 3].map(|()| Flag::default());
        let mut last_deadline = deadline;
        let check_upload = self.create_upload_check();
        let request_permission = |ids: &[Hash]| {
            write_request.set();
            if write_end.is_set() { check_upload(ids) } else { UploadPermission::Pending }
        };
        let delivery = async {
            if is_first_attempt {
                self.refresh_state(deadline).await;
            } else {
                write_request.set();
                write_end.wait_until_set().await;
            }
            if is_first_attempt || self.stage_update(|ledger| ledger.sends.find_send(id).is_some()) {
                last_deadline =
                    self.deliver_offer(&mut offer, &request_permission, &mut report, start, timeout).await;
            }
        };
        let cancellable_delivery = async {
            or(cancelled.wait_until_set(), delivery).await;
            delivery_end.set();
        };
        // A transaction that is `NotSent` is never in the state, so no other process and no backup can resend it.
        let write = async {
            or(write_request.wait_until_set(), delivery_end.wait_until_set()).await;
            (write_request.is_set() || cancelled.is_set()).then_some(())?;
            let write = self.update_sends(deadline, store);
            let result = self.wait_for_storage(grace_end.wait_until_set(), write).await.flatten();
            write_end.set();
            Some(result)
        };
        // `None` if no write was attempted.
        let write_result = match zip(cancellable_delivery, write).await.1 {
            Some(Err(error))
                if is_first_attempt
                    && !cancelled.is_set()
                    && !offer.is_transmitted
                    && self.stays_absent(id, &error) =>
            {
                return Err(error);
            }
            write_result => write_result,
        };
        (report.asked_peer_count, report.accepted_peer_count) =
            (offer.asked_peers.len(), offer.count_acceptances());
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
        let save_result = match write_result {
            Some(Ok(())) => {
                self.wait_for_storage(grace_end.wait_until_set(), self.update_sends(last_deadline, |_| ()))
                    .await
            }
            write_result => write_result.unwrap_or(Ok(())),
        };
        report.save_error = save_result.err().map(|error| error.to_string());
        Ok(report)
    }

    /// Returns whether the write of `id` that has failed with `error` has had no effect, and can have none later.
    fn stays_absent(&self, id: Hash, error: &ClientError) -> bool {
        !matches!(error, ClientError::StateAccess { cause, .. } if cause.kind() == io::ErrorKind::TimedOut)
            && self.read_ledger().is_ok_and(|ledger| !ledger.sends.has_record(id))
    }
}
