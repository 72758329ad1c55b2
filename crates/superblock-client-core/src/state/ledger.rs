//! The sends together with the chain that proves their statuses, and with the notices that no result has had.

use superblock_chain::Hash;
use superblock_proof::Proof;

use super::{Reorg, Sends, TipNotice};
use crate::sync::StoredChain;

/// `chain` contains the `block` of every send. The fields are read, changed and written only together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SendLedger {
    pub(super) chain: Option<StoredChain>,
    /// The sends and withdrawals.
    pub sends: Sends,
    /// Set from a change of the tip until a result reports it.
    pub tip_notice: Option<TipNotice>,
    /// The description of a loss of the stored bytes, until a result reports it.
    pub state_recovery: Option<String>,
}

/// Changes to a ledger that it does not have yet.
#[derive(Clone, Debug, Default)]
pub struct LedgerChanges {
    /// The ledger at the time of the last change, and the changed ledger.
    versions: Option<(SendLedger, SendLedger)>,
}

impl LedgerChanges {
    pub(super) fn is_empty(&self) -> bool {
        self.versions.is_none()
    }

    /// Merges the changes into `ledger`, which another writer may have changed too.
    pub fn apply_to(&self, ledger: &mut SendLedger) {
        if let Some((base, changed)) = &self.versions {
            ledger.merge_changes(base, changed);
        }
    }

    /// Adds `update`, which sees the `current` ledger with the earlier changes.
    pub fn add_update<R>(&mut self, current: SendLedger, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        let mut ledger = current.clone();
        self.apply_to(&mut ledger);
        let result = update(&mut ledger);
        self.versions = (ledger != current).then_some((current, ledger));
        result
    }
}

impl SendLedger {
    /// Returns the last verified chain.
    pub fn get_chain(&self) -> Option<&StoredChain> {
        self.chain.as_ref()
    }

    /// Returns the hash of that chain's tip.
    pub fn get_tip_hash(&self) -> Option<Hash> {
        self.chain.as_ref().map(|chain| chain.proof.tip().hash)
    }

    /// Returns whether that chain has shown more work than `chain`.
    pub fn is_heavier_than(&self, chain: Option<&StoredChain>) -> bool {
        self.chain.as_ref().map(|chain| chain.shown_work) > chain.map(|chain| chain.shown_work)
    }

    /// Replaces the chain. Unless `chain` is known to extend the old one, that is a reorg, which revokes the statuses
    /// above the common block. `ancestor` is a block that `chain` is proved to contain.
    pub fn replace_chain(&mut self, chain: &StoredChain, ancestor: Option<Hash>) {
        let old_proof = self.chain.replace(chain.clone()).map(|old| old.proof);
        let previous_tip = old_proof.as_ref().map(|proof| proof.tip().to_reference());
        if previous_tip != Some(chain.proof.tip().to_reference()) {
            self.tip_notice.get_or_insert(TipNotice { previous_tip, reorg: None });
        }
        let unproved = old_proof.filter(|proof| Some(proof.tip().hash) != ancestor);
        if let Some(reorg) = unproved.and_then(|proof| Reorg::from_proofs(&proof, &chain.proof)) {
            self.sends.iter_mut().for_each(|send| send.revoke_proof_above(reorg.common_block.height));
            TipNotice::add_reorg(&mut self.tip_notice, reorg);
        }
    }

    /// Returns the reorg that a result with the tip of `proof` must report. If another writer has stored a heavier
    /// chain, the notice remains for a result on that chain, and covers this tip too.
    pub fn take_reorg(&mut self, proof: &Proof) -> Option<Reorg> {
        let stored = &self.chain.as_ref()?.proof;
        if stored.tip().hash == proof.tip().hash {
            return self.tip_notice.take()?.reorg;
        }
        TipNotice::add_reorg(&mut self.tip_notice, Reorg::from_proofs(proof, stored)?);
        None
    }

    /// Takes what `changed` has learned since it was `base`, and the heavier of the two chains.
    fn merge_changes(&mut self, base: &Self, changed: &Self) {
        let (mut changed, is_newer) = (changed.clone(), !self.is_heavier_than(changed.chain.as_ref()));
        let has_base_tip = (self.get_tip_hash(), self.tip_notice) == (base.get_tip_hash(), base.tip_notice);
        let changed_notice = changed.tip_notice;
        match (&self.chain, &changed.chain) {
            (Some(chain), _) if !is_newer => changed.replace_chain(chain, None),
            (_, Some(chain)) => self.replace_chain(chain, None),
            _ => {}
        }
        if has_base_tip {
            self.tip_notice = changed_notice;
        }
        if self.state_recovery == base.state_recovery {
            self.state_recovery = changed.state_recovery;
        }
        self.sends.merge_changes(&base.sends, &changed.sends, is_newer);
    }
}
