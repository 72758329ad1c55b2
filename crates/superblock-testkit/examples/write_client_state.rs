//! Writes the state file of a phone whose last sync ended at a given height of a history.

use std::{path::Path, sync::Arc};

use superblock_chain::{ChainView, MemoryChain};
use superblock_proof::Prover;
use superblock_store::StoreView;
use superblock_testkit::simulator::build_stored_chain;

fn main() -> anyhow::Result<()> {
    let [_, history_directory, height, state_path] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage: write_client_state HISTORY_DIRECTORY HEIGHT STATE_FILE");
    };
    let history = StoreView::open(Path::new(history_directory))?;
    let prover = Prover::new(Arc::new(MemoryChain::fork(history.clone(), height.parse()?)?))?;
    Ok(superblock_client::import_chain(
        Path::new(state_path),
        history.consensus(),
        build_stored_chain(&prover),
    )?)
}
