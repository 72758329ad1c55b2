//! The sends together with the chain that proves their statuses.

use superblock_chain::Hash;
use superblock_client_core::sync::StoredChain;

use super::Sends;

/// `chain` contains the `block` of every send. The two are read, changed and written only together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct SendLedger {
    pub(super) chain: Option<StoredChain>,
    pub(crate) sends: Sends,
}

/// Changes to a ledger that it does not have yet.
#[derive(Clone, Debug, Default)]
pub(crate) struct LedgerChanges {
    /// The ledger's sends at the time of the last change, and the changed ledger.
    versions: Option<(Sends, SendLedger)>,
}

impl LedgerChanges {
    pub(super) fn is_empty(&self) -> bool {
        self.versions.is_none()
    }

    pub(crate) fn apply_to(&self, ledger: &mut SendLedger) {
        if let Some((base, changed)) = &self.versions {
            ledger.merge_changes(base, changed);
        }
    }

    /// Adds `update`, which sees the `current` ledger with the earlier changes.
    pub(crate) fn add_update<R>(
        &mut self,
        current: SendLedger,
        update: impl FnOnce(&mut SendLedger) -> R,
    ) -> R {
        let mut ledger = current.clone();
        self.apply_to(&mut ledger);
        let result = update(&mut ledger);
        self.versions = (ledger != current).then_some((current.sends, ledger));
        result
    }
}

impl SendLedger {
    /// Returns the ledger of a client without a state file. An earlier client may have sent any transaction.
    pub(crate) fn without_history() -> Self {
        Self { chain: None, sends: Sends::with_lost_ids() }
    }

    pub(crate) fn get_tip_hash(&self) -> Option<Hash> {
        self.chain.as_ref().map(|chain| chain.proof.tip().hash)
    }

    pub(crate) fn is_heavier_than(&self, chain: Option<&StoredChain>) -> bool {
        self.chain.as_ref().map(|chain| chain.shown_work) > chain.map(|chain| chain.shown_work)
    }

    /// Replaces the chain, and revokes each status that `chain` is not known to support. `ancestor` is a block
    /// that `chain` is proved to contain.
    pub(crate) fn replace_chain(&mut self, chain: Option<&StoredChain>, ancestor: Option<Hash>) {
        let old_chain = std::mem::replace(&mut self.chain, chain.cloned());
        let common_height = match old_chain.as_ref().zip(chain) {
            Some((old, _)) if Some(old.proof.tip().hash) == ancestor => return,
            Some((old, new)) if new.proof.contains_block(&old.proof.tip().to_reference()) => return,
            Some((old, new)) => new.proof.find_common_header(&old.proof).header.height,
            None => 0,
        };
        self.sends.iter_mut().for_each(|send| send.revoke_proof_above(common_height));
    }

    /// Takes what `changed` has learned since its sends were `base`, and the heavier of the two chains.
    fn merge_changes(&mut self, base: &Sends, changed: &Self) {
        let (mut changed, is_newer) = (changed.clone(), !self.is_heavier_than(changed.chain.as_ref()));
        if is_newer {
            self.replace_chain(changed.chain.as_ref(), None);
        } else {
            changed.replace_chain(self.chain.as_ref(), None);
        }
        self.sends.merge_changes(base, &changed.sends, is_newer);
    }
}
