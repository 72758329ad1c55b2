//! What a report says only once: a reorg, a stable send, and `state_recovery`.
//!
//! The write that stores such a change also stores a notice of it. A call erases the notice only as its last step, so
//! after a refusal or a cancellation the next call of any process reports it.

use std::{
    collections::BTreeMap,
    sync::{MutexGuard, PoisonError},
    time::Duration,
};

use superblock_chain::Hash;
use superblock_proof::Proof;

use super::{Platform, SyncReport, Wallet, state_cache::OwnNotices};
use crate::state::{Reorg, SendLedger, TipNotice};

impl<P: Platform> Wallet<P> {
    /// Takes back the notices of a report that the app has not seen, so that the next calls of this client and of
    /// a new one repeat them. The bindings need this, because a cancellation can discard a finished call's result.
    #[doc(hidden)]
    pub fn restore_notices(&self, reorg: Option<Reorg>, send_ids: &[Hash], state_recovery: Option<String>) {
        let mut own_notices = self.lock_own_notices();
        reorg.into_iter().for_each(|reorg| TipNotice::add_reorg(&mut own_notices.tip_notice, reorg));
        own_notices.send_ids.extend(send_ids);
        drop(own_notices);
        self.update_notices(Duration::ZERO, |ledger| {
            reorg.into_iter().for_each(|reorg| TipNotice::add_reorg(&mut ledger.tip_notice, reorg));
            let sends = ledger.sends.iter_mut().filter(|send| send_ids.contains(&send.payment.id));
            sends.for_each(|send| send.is_unreported |= send.payment.is_stable);
            ledger.state_recovery = ledger.state_recovery.take().or(state_recovery);
        });
    }

    pub(super) fn lock_own_notices(&self) -> MutexGuard<'_, OwnNotices> {
        self.own_notices.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Applies `update`, and writes at once if that changes anything. If the write fails, only this client sees
    /// the change until its next write.
    pub(super) fn update_notices<R>(
        &self,
        deadline: Duration,
        update: impl FnOnce(&mut SendLedger) -> R,
    ) -> R {
        let (result, has_changed) = self.stage_update(|ledger| {
            let old_ledger = ledger.clone();
            (update(ledger), *ledger != old_ledger)
        });
        if has_changed {
            self.update_sends_now(deadline, |_| ());
        }
        result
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

    /// Moves the notices to `report`, whose tip has `proof`. The call must return it without awaiting anything.
    pub(super) fn take_notices(&self, report: &mut SyncReport, proof: Option<&Proof>, deadline: Duration) {
        let verified = report.result.as_mut().ok().zip(proof);
        let stable_sends = report.sends.iter().filter(|payment| payment.is_stable);
        let stable_blocks = BTreeMap::from_iter(stable_sends.map(|payment| (payment.id, payment.block)));
        report.state_recovery = self.update_notices(deadline, |ledger| {
            if let Some((verified, proof)) = verified {
                let own_notice = self.lock_own_notices().tip_notice.take();
                let own_reorg = own_notice.and_then(|notice| notice.reorg);
                verified.reorg = Reorg::merge_all(&[verified.reorg, own_reorg, ledger.take_reorg(proof)]);
                let previous_tip = own_notice.map_or(verified.previous_tip, |notice| notice.previous_tip);
                verified.previous_tip = verified.reorg.map(|reorg| reorg.orphaned_tip).or(previous_tip);
            }
            for send in ledger.sends.iter_mut() {
                send.is_unreported &= stable_blocks.get(&send.payment.id) != Some(&send.payment.block);
            }
            ledger.state_recovery.take()
        });
    }
}
