//! Tracks the stored sends. Every call that syncs, but `check_blocks`, checks them, and resends those that are due.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use superblock_chain::{Hash, Transaction};
use superblock_client_core::{
    query::{Offer, OfferRun, QueryPeers, SearchResults, Suspended, UploadPermission},
    state::{KnownStableSends, LedgerChanges, SendLedger, Sends, StoredSend},
    sync::{StoredChain, StoredTipRelation, VerifiedChain},
};

use super::{context::Client, queries::Queries};
use crate::{BlockId, ClientError, SentPayment, StoredTip};

/// One call resends at most so many transactions, and stops after so many bytes.
const MAXIMUM_RESEND_COUNT: usize = 64;
const MAXIMUM_RESEND_BYTES: usize = 16 * 1024;
/// From this backoff step on, a resend awaits every drawn peer: the fast ones may be dropping the transaction.
const FULL_WINDOW_STEP: u32 = 3;

/// Each id that a call checks, with its stored block.
pub(super) type CheckedSends = BTreeMap<Hash, Option<BlockId>>;

impl Client {
    /// Returns the last tip that a client of this state has verified, without using the network. Only a sync shows
    /// whether it is still on the chain. Fails while the state file is corrupt.
    pub fn get_stored_tip(&self) -> Result<Option<StoredTip>, ClientError> {
        Ok(self.read_ledger()?.get_chain().map(|chain| {
            let (tip, tip_timestamp) = (chain.proof.tip().to_reference(), chain.proof.tip().header.timestamp);
            let age = Duration::from_secs(self.get_unix_time().saturating_sub(tip_timestamp));
            StoredTip { tip, tip_timestamp, age }
        }))
    }

    /// Returns the stored sends as the last call left them, the oldest first, without using the network.
    /// Fails while the state file is corrupt.
    pub fn list_sends(&self) -> Result<Vec<SentPayment>, ClientError> {
        Ok(self.read_ledger()?.sends.iter().map(|send| send.payment).collect())
    }

    /// Stops resending and checking the transaction with `transaction_id`, and returns its last state if it
    /// was stored. No earlier or later `send` undoes this; only [`Self::resume_send`] does. It recalls nothing: a peer
    /// that has the transaction can still mine it. Fails while the state file is corrupt.
    pub async fn withdraw_send(&self, transaction_id: Hash) -> Result<Option<SentPayment>, ClientError> {
        self.read_ledger()?;
        self.update_sends(Duration::MAX, move |sends| sends.withdraw_send(transaction_id)).await
    }

    /// Stores the transaction with `bytes` although it is withdrawn, without using the network. The next `send` or sync
    /// transmits it. Fails while the state file is corrupt or full.
    pub async fn resume_send(&self, bytes: &[u8]) -> Result<SentPayment, ClientError> {
        let transaction = Transaction(bytes.to_vec());
        transaction.check_size().map_err(ClientError::Transaction)?;
        self.read_ledger()?;
        let resume = move |sends: &mut Sends| sends.resume_send(transaction.compute_id(), &transaction.0);
        Ok(self.update_sends(Duration::MAX, resume).await??)
    }

    /// Adds `update` to the `changes` of an attempt. No write stores them and no other call sees them, because a
    /// query can still bring a claim that discards the attempt's chain.
    fn defer_update<R>(&self, changes: &mut LedgerChanges, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        changes.add_update(self.stage_update(|ledger| ledger.clone()), update)
    }

    /// Moves the sends to the `verified` chain of a sync that began with `stored`, unless another process has
    /// stored a heavier one. Returns those that need a check.
    pub(super) fn select_checked_sends(
        &self,
        verified: Option<&VerifiedChain>,
        stored: Option<&StoredChain>,
        changes: &mut LedgerChanges,
    ) -> CheckedSends {
        self.defer_update(changes, |ledger| {
            if let Some(verified) =
                verified.filter(|verified| !ledger.is_heavier_than(Some(verified.chain())))
            {
                let ancestor =
                    stored.filter(|_| verified.stored_tip_relation() == Some(StoredTipRelation::Extended));
                ledger.replace_chain(verified.chain(), ancestor.map(|stored| stored.proof.tip().hash));
                let is_above_tip = |send: &&mut StoredSend| {
                    send.unchecked_block.is_some_and(|block| block.height > verified.tip().height)
                };
                ledger.sends.iter_mut().filter(is_above_tip).for_each(StoredSend::record_orphaning);
            }
            let active_sends = ledger.sends.iter().filter(|send| !send.payment.is_stable);
            active_sends.map(|send| (send.payment.id, send.get_last_block())).collect()
        })
    }

    /// Applies the `search_results` of the `verified` chain to the `checked` sends.
    pub(super) fn apply_search_results(
        &self,
        checked: &CheckedSends,
        verified: Option<&VerifiedChain>,
        search_results: &SearchResults,
        changes: &mut LedgerChanges,
    ) {
        self.defer_update(changes, |ledger| {
            // Another process may have stored a newer chain or block since the search began.
            if verified.is_some_and(|verified| ledger.get_tip_hash() == Some(verified.tip().hash)) {
                let is_unchanged =
                    |send: &&mut StoredSend| checked.get(&send.payment.id) == Some(&send.get_last_block());
                ledger
                    .sends
                    .iter_mut()
                    .filter(is_unchanged)
                    .for_each(|send| search_results.update_send(send));
            }
        });
    }

    /// Returns the `checked` sends, and the stable ones that one of `known_sends` lacks. A block among them is on the
    /// `verified` chain and on every newer stored one.
    pub(super) fn describe_sends(
        &self,
        checked: &CheckedSends,
        known_sends: [Option<&KnownStableSends>; 2],
        verified: Option<&VerifiedChain>,
    ) -> Vec<SentPayment> {
        let mut ledger = self.stage_update(|ledger| ledger.clone());
        let is_reported = |payment: &SentPayment| {
            checked.contains_key(&payment.id)
                || known_sends.iter().flatten().any(|known| known.is_unreported(payment))
        };
        let ids: BTreeSet<_> = ledger
            .sends
            .iter()
            .map(|send| send.payment)
            .filter(is_reported)
            .map(|payment| payment.id)
            .collect();
        if let Some(verified) = verified {
            ledger.replace_chain(verified.chain(), None);
        }
        ledger.sends.iter().map(|send| send.payment).filter(|payment| ids.contains(&payment.id)).collect()
    }

    /// A transaction is missing after a withdrawal, and after a failure to store it.
    pub(super) fn check_upload(&self, ids: &[Hash]) -> UploadPermission {
        let stored_count = self
            .stage_update(|ledger| ledger.sends.iter().filter(|send| ids.contains(&send.payment.id)).count());
        if stored_count < ids.len() { UploadPermission::Denied } else { UploadPermission::Granted }
    }

    pub(super) fn has_due_resend(&self) -> bool {
        let unix_time = self.get_unix_time();
        self.stage_update(|ledger| ledger.sends.iter().any(|send| send.is_resend_due(unix_time)))
    }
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
    /// Resends the sends that are due after `changes`. The call's last write stores what remains unsaved, or reports the failure.
    pub(super) async fn resend_transactions(
        &mut self,
        peers: &QueryPeers<'_>,
        changes: &mut LedgerChanges,
    ) -> Result<(), Suspended> {
        let (client, unix_time) = (self.client, self.client.get_unix_time());
        if client.get_time() >= self.deadline {
            return Ok(());
        }
        let offer = client.stage_update(|ledger| {
            let offer =
                changes.add_update(ledger.clone(), |ledger| begin_resends(&mut ledger.sends, unix_time))?;
            let offered = ledger.sends.iter_mut().filter(|send| offer.ids.contains(&send.payment.id));
            offered.for_each(|send| send.record_attempt(unix_time));
            Some(offer)
        });
        let Some(mut offer) = offer else { return Ok(()) };
        // A process that is killed during the offer keeps its backoffs.
        let _ = client.update_sends(self.deadline, |_| ()).await;
        self.run_handler(&mut OfferRun::new(&mut offer, peers, |ids| client.check_upload(ids))).await?;
        let accepted_ids = offer.list_accepted_ids();
        client.defer_update(changes, |ledger| {
            let accepted = ledger.sends.iter_mut().filter(|send| accepted_ids.contains(&send.payment.id));
            accepted.for_each(StoredSend::record_acceptance);
        });
        Ok(())
    }
}
