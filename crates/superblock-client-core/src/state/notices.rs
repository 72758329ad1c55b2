//! The changes that a result reports only once. They are stored with the change until a result has them.

use serde::{Deserialize, Serialize};
use superblock_chain::BlockReference;
use superblock_proof::Proof;

const LOSS_ID_PREFIX: &str = " (loss ";

/// Returns the `state_recovery` for `cause`. `loss_id` distinguishes it from all others, so that no deferred erasure
/// removes a later one.
pub fn add_loss_id(cause: &str, loss_id: u32) -> String {
    format!("{cause}{LOSS_ID_PREFIX}{loss_id})")
}

/// Returns false for a `state_recovery` of release 0.5.0.
pub(super) fn has_loss_id(state_recovery: &str) -> bool {
    state_recovery
        .trim_end_matches(|character: char| matches!(character, '0'..='9' | ')'))
        .ends_with(LOSS_ID_PREFIX)
}

/// Tells the wallet to confirm again every payment in a block above `common_block`. A new client repeats it
/// unless a client that returned it has made another call or been closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reorg {
    /// The earlier tip.
    pub orphaned_tip: BlockReference,
    /// A block that both chains contain, not necessarily the last one.
    pub common_block: BlockReference,
}

impl Reorg {
    /// Returns `None` if the tip of `old` is among the headers of `new`.
    pub(super) fn from_proofs(old: &Proof, new: &Proof) -> Option<Self> {
        let orphaned_tip = old.tip().to_reference();
        (!new.contains_block(&orphaned_tip))
            .then(|| Self { orphaned_tip, common_block: new.find_common_header(old).to_reference() })
    }

    /// Returns one reorg that covers all of `reorgs`, in any order.
    pub fn merge_all(reorgs: &[Option<Self>]) -> Option<Self> {
        let reorgs = reorgs.iter().flatten();
        Some(Self {
            orphaned_tip: reorgs.clone().map(|reorg| reorg.orphaned_tip).min_by_key(|block| block.work)?,
            common_block: reorgs.map(|reorg| reorg.common_block).min_by_key(|block| block.height)?,
        })
    }
}

/// What has become of the tip since the last result that showed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TipNotice {
    /// The tip of that result, or `None` if there has been none.
    pub previous_tip: Option<BlockReference>,
    /// Set if a stored tip has been orphaned since.
    pub reorg: Option<Reorg>,
}

impl TipNotice {
    /// Adds `reorg` to `notice`, which it creates if necessary.
    pub fn add_reorg(notice: &mut Option<Self>, mut reorg: Reorg) {
        let notice = notice.get_or_insert(Self { previous_tip: Some(reorg.orphaned_tip), reorg: None });
        let is_orphaned = |tip: &BlockReference| {
            tip.height > reorg.common_block.height && tip.work < reorg.orphaned_tip.work
        };
        reorg.orphaned_tip = notice.previous_tip.filter(is_orphaned).unwrap_or(reorg.orphaned_tip);
        notice.reorg = Reorg::merge_all(&[notice.reorg, Some(reorg)]);
    }
}
