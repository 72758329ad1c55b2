//! What a report says only once: a reorg, a stable send, and `state_recovery`.
//!
//! The write that stores such a change also stores a notice of it. A call erases the notice only in memory, as its last
//! step. The client's next write stores that, or else its drop. So after a refusal, a cancellation or a crash, the next
//! call of any process reports it.

use std::{
    sync::{
        MutexGuard,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_chain::Hash;
use superblock_proof::Proof;

use super::{
    Platform, SyncReport, Wallet, process_local::lock_mutex, state_cache::OwnNotices, store::FileContents,
};
use crate::state::{KnownStableSends, Reorg, SendLedger, TipNotice};

impl<P: Platform> Drop for Wallet<P> {
    fn drop(&mut self) {
        // A panic can have interrupted the app's use of the last result.
        if !std::thread::panicking() {
            self.save_notices(Duration::ZERO);
        }
    }
}

impl<P: Platform> Wallet<P> {
    /// Takes back the notices of a report that the app has not seen, so that the next calls of this client and of
    /// a new one repeat them. The bindings need this, because a cancellation can discard a finished call's result.
    #[doc(hidden)]
    pub fn restore_notices(&self, reorg: Option<Reorg>, send_ids: &[Hash], state_recovery: Option<String>) {
        let mut own_notices = self.lock_own_notices();
        reorg.into_iter().for_each(|reorg| TipNotice::add_reorg(&mut own_notices.tip_notice, reorg));
        own_notices.send_ids.extend(send_ids);
        drop(own_notices);
        self.stage_notices(|ledger| {
            reorg.into_iter().for_each(|reorg| TipNotice::add_reorg(&mut ledger.tip_notice, reorg));
            let sends = ledger.sends.iter_mut().filter(|send| send_ids.contains(&send.payment.id));
            sends.for_each(|send| send.is_unreported |= send.payment.is_stable);
            ledger.state_recovery = ledger.state_recovery.take().or(state_recovery);
        });
        self.save_notices(Duration::ZERO);
    }

    pub(super) fn lock_own_notices(&self) -> MutexGuard<'_, OwnNotices> {
        lock_mutex(self.own_notices.get_or_inherit(|parent| {
            parent.try_lock().map(|notices| notices.clone()).unwrap_or_default().into()
        }))
    }

    /// A forked child does not know whether the app has used its parent's last result, so its drop erases no notice.
    fn get_unsaved_notice_flag(&self) -> &AtomicBool {
        self.has_unsaved_notices.get_or_inherit(|_| AtomicBool::new(false))
    }

    /// Applies `update` in memory. Only this client sees the change until its next write.
    pub(super) fn stage_notices<R>(&self, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        self.stage_update(|ledger| {
            let old_ledger = ledger.clone();
            let result = update(ledger);
            self.get_unsaved_notice_flag().fetch_or(*ledger != old_ledger, Ordering::Relaxed);
            result
        })
    }

    /// Stores the changes of the notices, once the app has had the results so far. It does not recreate a deleted
    /// state, and a failure only repeats a notice. `deadline` is a clock reading.
    #[doc(hidden)]
    pub fn save_notices(&self, deadline: Duration) {
        let Some(store) = &self.store else { return };
        if self.get_unsaved_notice_flag().swap(false, Ordering::Relaxed) {
            if matches!(store.read_contents(), Ok(FileContents::Valid(_))) && store.has_unsaved_changes() {
                self.update_sends_now(deadline, |_| ());
            }
            self.get_unsaved_notice_flag().fetch_or(store.has_unsaved_changes(), Ordering::Relaxed);
        }
    }

    /// Erases the notice of a tip that only extends the reported one, before the save of a call that is about to
    /// return `proof`. That spares most syncs a second write. A cancellation during the save then hides no reorg: the
    /// next `previous_tip` is merely a descendant of the reported tip.
    pub(super) fn erase_extension_notice(&self, proof: &Proof) {
        self.stage_update(|ledger| {
            if ledger.get_tip_hash() == Some(proof.tip().hash) {
                ledger.tip_notice.take_if(|notice| notice.reorg.is_none());
            }
        });
    }

    /// Moves the notices to `report`, whose tip has `proof` and whose sends are among `known_sends`. The call must return
    /// it without awaiting anything.
    pub(super) fn take_notices(
        &self,
        report: &mut SyncReport,
        proof: Option<&Proof>,
        known_sends: &KnownStableSends,
        deadline: Duration,
    ) {
        let verified = report.result.as_mut().ok().zip(proof);
        let mut has_notice = report.sends.iter().any(|payment| payment.is_stable);
        report.state_recovery = self.stage_notices(|ledger| {
            let mut own_notices = self.lock_own_notices();
            if let Some((verified, proof)) = verified {
                let own_notice = own_notices.tip_notice.take();
                let own_reorg = own_notice.and_then(|notice| notice.reorg);
                let stored_reorg = ledger
                    .take_reorg(proof)
                    .filter(|reorg| own_notices.reported_reorg.replace(*reorg) != Some(*reorg));
                verified.reorg = Reorg::merge_all(&[verified.reorg, own_reorg, stored_reorg]);
                let previous_tip = own_notice.map_or(verified.previous_tip, |notice| notice.previous_tip);
                verified.previous_tip = verified.reorg.map(|reorg| reorg.orphaned_tip).or(previous_tip);
                has_notice |= verified.reorg.is_some();
            }
            for send in ledger.sends.iter_mut().filter(|send| send.is_unreported) {
                send.is_unreported = known_sends.is_unreported(&send.payment)
                    || own_notices.send_ids.contains(&send.payment.id);
            }
            ledger.state_recovery.take()
        });
        if !has_notice && report.state_recovery.is_none() {
            self.save_notices(deadline);
        }
    }
}
