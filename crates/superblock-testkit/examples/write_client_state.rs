//! Writes the state file of a phone whose last sync ended at a given height of a history.

use std::path::Path;

use superblock_store::StoreView;
use superblock_testkit::client_state::write_client_state;

fn main() -> anyhow::Result<()> {
    let [_, history_directory, height, state_path] = &std::env::args().collect::<Vec<_>>()[..] else {
        anyhow::bail!("usage: write_client_state HISTORY_DIRECTORY HEIGHT STATE_FILE");
    };
    write_client_state(StoreView::open(history_directory)?, height.parse()?, Path::new(state_path))
}
