//! Records that the data directory may lack blocks that this node has served.

use superblock_chain::{ChainView, Hash};
use superblock_net::FileAccess;
use superblock_store::{DataDirectory, StoreError, StoreView};

use crate::{NodeConfig, proof_cache::ProofCache, replace_data_file};

/// A file with this name marks a data directory that is from a backup, or has lost its chain. It is empty until the node has
/// started without `trusted_tip`. The node deletes it once it is ready with a recent tip.
pub const RESTORE_MARKER_NAME: &str = "node.restored";
const STARTED_TEXT: &str = "started\n";

/// Marks `directory` if `view` has less work than its last run had, or is a miner's and has no blocks: such a node takes its tip from
/// a peer, and must not vote for it. Call this before the cached proof is replaced.
///
/// Returns the `trusted_tip` of `config` if that may be from before the loss. The node may since have extended that tip.
pub(crate) fn update_restore_marker(
    directory: &DataDirectory,
    view: &StoreView,
    config: &NodeConfig,
) -> Result<Option<Hash>, StoreError> {
    let path = directory.path().join(RESTORE_MARKER_NAME);
    let length = path.metadata().ok().map(|metadata| metadata.len());
    let cached_proof = ProofCache::new(directory.clone()).load_proof(view.consensus());
    let has_lost_blocks = cached_proof.is_some_and(|proof| proof.tip().header.work > view.get_tip().work);
    let is_first_start = has_lost_blocks || length == Some(0);
    let ignored_tip = config.trusted_tip.filter(|_| is_first_start);
    if let Some(hash) = ignored_tip {
        tracing::warn!(%hash, "ignoring `trusted_tip`, which may be from before a restore; to use it, unset it, reload, and set it again");
    }
    let is_new = length.is_none() && (has_lost_blocks || (config.miner.is_some() && view.tip_height() == 0));
    if is_new || (length == Some(0) && ignored_tip.is_none()) {
        let text = if ignored_tip.is_some() { "" } else { STARTED_TEXT };
        match replace_data_file(directory, RESTORE_MARKER_NAME, text.as_bytes(), FileAccess::Private) {
            Err(cause) if is_new && config.miner.is_some() => {
                return Err(StoreError::Io { operation: "create", path, cause });
            }
            Err(error) => {
                tracing::warn!(file = RESTORE_MARKER_NAME, %error, "cannot write the marker of a restore")
            }
            Ok(()) => {}
        }
    }
    Ok(ignored_tip)
}
