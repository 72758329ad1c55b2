//! Tracks the stored sends. Every call that syncs, but `check_blocks`, checks them, and resends those that are due.

use std::{
    sync::{Mutex, PoisonError},
    task::{Context, Waker},
    time::Duration,
};

use superblock_chain::{Hash, Transaction};

use super::{ClientError, Platform, Storage, StoredTip, Wallet, queries::Queries};
use crate::{
    query::{OfferRun, QueryPeers, SendCheck, Suspended, UploadPermission},
    state::{Sends, SentPayment},
};

impl<P: Platform> Wallet<P> {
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

    /// Returns the permission check of one offer. Each answer but `Pending` rests on a read of the storage that began
    /// after the previous answer, because another process can withdraw a transaction at any time.
    pub(super) fn create_upload_check(&self) -> impl Fn(&[Hash]) -> UploadPermission {
        let running_refresh = Mutex::new(None);
        move |ids| {
            if let Some(store) = &self.store {
                let mut running_refresh = running_refresh.lock().unwrap_or_else(PoisonError::into_inner);
                let refresh = running_refresh.get_or_insert_with(|| store.storage.clone().refresh());
                if refresh.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                    return UploadPermission::Pending;
                }
                *running_refresh = None;
            }
            // A transaction is missing after a withdrawal, and after a failure to store it. An unreadable state can have its withdrawal.
            let stored_count = self.read_ledger().map_or(0, |ledger| {
                ledger.sends.iter().filter(|send| ids.contains(&send.payment.id)).count()
            });
            if stored_count < ids.len() { UploadPermission::Denied } else { UploadPermission::Granted }
        }
    }

    pub(super) fn has_due_resend(&self) -> bool {
        let unix_time = self.get_unix_time();
        self.stage_update(|ledger| ledger.sends.iter().any(|send| send.is_resend_due(unix_time)))
    }
}

impl<P: Platform> Queries<'_, P> {
    /// Resends the sends that are due. The call's last write stores what remains unsaved, or reports the failure.
    pub(super) async fn resend_transactions(
        &mut self,
        peers: &QueryPeers<'_>,
        check: &mut SendCheck,
    ) -> Result<(), Suspended> {
        let client = self.client;
        if client.get_time() < self.deadline
            && let Some(mut offer) =
                client.stage_update(|ledger| check.begin_resends(ledger, client.get_unix_time()))
        {
            // A process that is killed during the offer keeps its backoffs.
            let _ = client.update_sends(self.deadline, |_| ()).await;
            let check_upload: &(dyn Fn(&[Hash]) -> UploadPermission + Sync) = &client.create_upload_check();
            self.run_handler(&mut OfferRun::new(&mut offer, peers, check_upload)).await?;
            client.stage_update(|ledger| check.record_acceptances(ledger, &offer));
        }
        Ok(())
    }
}
