//! Tracks the stored sends. Every call that syncs checks them, and resends those that are due.

use std::{collections::BTreeMap, sync::PoisonError};

use superblock_chain::{BlockReference, Hash, Transaction};

use super::{Client, offer::Offer, queries::Queries, search_results::SearchResults};
use crate::{
    BlockId, ClientError, PaymentEventKind, PaymentStatus, SendStatus, SentPayment,
    query::Suspended,
    state::{Sends, StoredSend},
};

/// One call resends at most so many transactions, and stops after so many bytes.
const MAXIMUM_RESEND_COUNT: usize = 64;
const MAXIMUM_RESEND_BYTES: usize = 16 * 1024;
/// From this backoff step on, a resend awaits every drawn peer: the fast ones may be dropping the transaction.
const FULL_WINDOW_STEP: u32 = 3;

/// Each id that a call checks, with its stored block.
pub(super) type CheckedSends = BTreeMap<Hash, Option<BlockId>>;

impl Client {
    /// Returns the stored sends as the last call left them, the oldest first, without using the network.
    pub fn list_sends(&self) -> Result<Vec<SentPayment>, ClientError> {
        Ok(self.read_sends()?.iter().map(|send| send.payment).collect())
    }

    /// Stops resending and checking the transaction with `transaction_id`, and returns its last state if it
    /// was stored. This does not recall it: a peer that has it can still mine it.
    pub async fn withdraw_send(&self, transaction_id: Hash) -> Result<Option<SentPayment>, ClientError> {
        self.update_sends(move |sends| sends.withdraw_send(transaction_id)).await
    }

    pub(super) fn read_sends(&self) -> Result<Sends, ClientError> {
        match &self.state_file {
            Some(state_file) => state_file.read_sends(),
            None => Ok(self.unsaved_sends.lock().unwrap_or_else(PoisonError::into_inner).clone()),
        }
    }

    /// Applies `update` atomically and durably. It does not wait for a running call.
    pub(super) async fn update_sends<R: Send + 'static>(
        &self,
        update: impl FnOnce(&mut Sends) -> R + Send + 'static,
    ) -> Result<R, ClientError> {
        let Some(state_file) = &self.state_file else {
            return Ok(update(&mut self.unsaved_sends.lock().unwrap_or_else(PoisonError::into_inner)));
        };
        let shared_file = state_file.clone();
        let result = tokio::task::spawn_blocking(move || shared_file.update_sends(update)).await;
        result.map_err(|cause| state_file.create_access_error(cause.into()))?
    }

    /// Makes calls check the stable sends above `common_block` of a reorg again. It must precede the saving of
    /// the new chain, after which no sync finds that reorg.
    pub(super) async fn reactivate_sends(&self, common_block: BlockReference) -> Result<(), ClientError> {
        let is_affected = move |send: &StoredSend| {
            send.payment.is_stable
                && send.payment.block.is_some_and(|block| block.height > common_block.height)
        };
        if !self.read_sends()?.iter().any(is_affected) {
            return Ok(());
        }
        let update = move |sends: &mut Sends| {
            sends.iter_mut().filter(|send| is_affected(send)).for_each(|send| send.payment.is_stable = false);
        };
        self.update_sends(update).await
    }

    pub(super) fn select_checked_sends(&self) -> Result<CheckedSends, ClientError> {
        let sends = self.read_sends()?;
        Ok(sends
            .iter()
            .filter(|send| send.is_active())
            .map(|send| (send.payment.id, send.payment.block))
            .collect())
    }

    pub(super) fn has_due_resend(&self) -> bool {
        let unix_time = self.get_unix_time();
        self.read_sends().is_ok_and(|sends| sends.iter().any(|send| send.is_resend_due(unix_time)))
    }
}

fn apply_search_results(send: &mut StoredSend, search_results: &SearchResults) {
    let sent = &mut send.payment;
    let (payment, events) = search_results.track_payment(sent.id, &mut sent.block);
    let is_orphaned = events.iter().any(|event| event.kind == PaymentEventKind::Reorged);
    sent.status = match payment.status {
        PaymentStatus::Confirmed => SendStatus::Confirmed,
        _ if is_orphaned => SendStatus::Orphaned,
        PaymentStatus::Pending => SendStatus::Pending,
        PaymentStatus::NotFound if sent.status == SendStatus::Pending => SendStatus::Unknown,
        _ => sent.status,
    };
    if is_orphaned {
        send.backoff_step = 0;
    }
    if is_orphaned || payment.status != PaymentStatus::Unknown {
        sent.confirmation_count = payment.confirmation.map(|found| found.confirmation_count);
    }
    sent.is_stable =
        payment.confirmation.is_some_and(|found| found.block.height <= search_results.stable_height);
}

/// Records an attempt of each due send, those with the fewest attempts first, and returns their offer.
fn begin_resends(sends: &mut Sends, unix_time: u64) -> Option<Offer> {
    let mut due: Vec<_> = sends.iter_mut().filter(|send| send.is_resend_due(unix_time)).collect();
    due.sort_by_key(|send| send.backoff_step);
    let (mut transactions, mut byte_count, mut awaits_every_peer) = (Vec::new(), 0, false);
    for send in due.into_iter().take(MAXIMUM_RESEND_COUNT) {
        if byte_count >= MAXIMUM_RESEND_BYTES {
            break;
        }
        byte_count += send.bytes.len();
        send.record_attempt(unix_time);
        awaits_every_peer |= send.backoff_step >= FULL_WINDOW_STEP;
        transactions.push(Transaction(send.bytes.clone()));
    }
    (!transactions.is_empty()).then(|| Offer::new(transactions, awaits_every_peer))
}

impl Queries<'_> {
    /// Stores the `search_results` about the `checked` sends, and resends the due ones.
    pub(super) async fn track_sends(
        &mut self,
        checked: CheckedSends,
        search_results: SearchResults,
    ) -> Result<Result<(), ClientError>, Suspended> {
        let (client, unix_time) = (self.client, self.client.get_unix_time());
        let may_resend = client.get_time() < self.deadline;
        let update = move |sends: &mut Sends| {
            // Another process may have stored a newer block since the search began.
            let is_unchanged =
                |send: &&mut StoredSend| checked.get(&send.payment.id) == Some(&send.payment.block);
            sends
                .iter_mut()
                .filter(is_unchanged)
                .for_each(|send| apply_search_results(send, &search_results));
            may_resend.then(|| begin_resends(sends, unix_time)).flatten()
        };
        let mut offer = match client.update_sends(update).await {
            Ok(Some(offer)) => offer,
            result => return Ok(result.map(drop)),
        };
        self.run_offer(&mut offer).await?;
        let accepted_ids = offer.list_accepted_ids();
        let update = move |sends: &mut Sends| {
            let accepted = sends.iter_mut().filter(|send| accepted_ids.contains(&send.payment.id));
            accepted.for_each(StoredSend::record_acceptance);
        };
        Ok(client.update_sends(update).await)
    }
}
