//! The state file of a returning client, built from a history.

use std::{path::Path, sync::Arc};

use superblock_chain::{ChainView, MemoryChain};
use superblock_client::import_chain;
use superblock_proof::Prover;

use crate::chains::build_stored_chain;

/// The blocks that a returning client has missed in the demo and the measurements: three days.
pub const OFFLINE_BLOCK_COUNT: u64 = 4320;

/// Writes the state file of a client whose last sync ended at `height` of `history`.
pub fn write_client_state(history: Arc<dyn ChainView>, height: u64, path: &Path) -> anyhow::Result<()> {
    let prover = Prover::new(Arc::new(MemoryChain::fork(history, height)?))?;
    Ok(import_chain(path, prover.view().consensus(), build_stored_chain(&prover))?)
}
