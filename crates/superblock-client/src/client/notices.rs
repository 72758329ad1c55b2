//! What a report says only once. The bindings return it to the client if a cancellation discards the report.

use std::{
    sync::{MutexGuard, PoisonError},
    time::Duration,
};

use superblock_chain::Hash;

use super::Client;
use crate::{Reorg, SyncReport};

/// The notices of discarded reports that no call has repeated yet.
#[derive(Default)]
pub(super) struct RestoredNotices {
    reorg: Option<Reorg>,
    pub(super) send_ids: Vec<Hash>,
}

/// Returns one reorg that covers two successive ones, in either order.
fn merge_reorgs(first: Option<Reorg>, second: Option<Reorg>) -> Option<Reorg> {
    let reorgs = first.iter().chain(&second);
    Some(Reorg {
        orphaned_tip: reorgs.clone().map(|reorg| reorg.orphaned_tip).min_by_key(|block| block.work)?,
        common_block: reorgs.map(|reorg| reorg.common_block).min_by_key(|block| block.height)?,
    })
}

impl Client {
    /// Makes the next verified sync report `reorg` again, and the next sync the sends with `send_ids`.
    #[doc(hidden)]
    pub fn restore_notices(&self, reorg: Option<Reorg>, send_ids: &[Hash]) {
        let mut notices = self.lock_restored_notices();
        notices.reorg = merge_reorgs(notices.reorg, reorg);
        notices.send_ids.extend(send_ids);
    }

    /// Makes the next call of any process report `state_recovery` again. If the write fails, this client keeps it.
    #[doc(hidden)]
    pub fn restore_state_recovery(&self, state_recovery: String) {
        self.stage_update(|ledger| ledger.sends.state_recovery = Some(state_recovery));
        let _ = self.update_sends_blocking(Duration::ZERO, |_| ());
    }

    pub(super) fn lock_restored_notices(&self) -> MutexGuard<'_, RestoredNotices> {
        self.restored_notices.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn add_restored_reorg(&self, report: &mut SyncReport) {
        if let Ok(verified) = &mut report.result
            && let reorg @ Some(_) = self.lock_restored_notices().reorg.take()
        {
            verified.reorg = merge_reorgs(reorg, verified.reorg);
            verified.previous_tip = verified.reorg.map(|reorg| reorg.orphaned_tip);
        }
    }
}
