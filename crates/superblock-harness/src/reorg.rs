//! Makes a running node change to another branch.

use std::{path::Path, time::Duration};

use anyhow::{Context, bail};
use superblock_chain::{BlockReference, ChainView};
use superblock_checker::recording::Recorder;
use superblock_node::peer::submit_chain;
use superblock_store::StoreView;
use superblock_testkit::branch::mine_branch;
use superblock_wire::PeerAddress;

/// A live block can overtake a branch between its mining and its arrival. Each attempt takes the next seed.
pub(crate) const REORG_ATTEMPT_COUNT: u64 = 8;
/// Detects a stalled node and is no speed target.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(180);

/// The arguments of [`mine_branch`] for a reorg.
#[derive(Clone, Copy, Debug)]
pub struct Reorg {
    /// The number of replaced blocks.
    pub depth: u64,
    /// The branch has more than this multiple of their work.
    pub work_ratio: f64,
    /// Distinguishes branches from the same block.
    pub seed: u64,
}

impl Reorg {
    /// Offers a heavier branch to the node at `address` as a peer would, waits until the node has
    /// saved it in `data_directory`, and returns the branch's tip.
    pub async fn inject_branch(
        self,
        address: &PeerAddress,
        data_directory: &Path,
        recorder: &Recorder,
    ) -> anyhow::Result<BlockReference> {
        for attempt in 0..REORG_ATTEMPT_COUNT {
            let base = StoreView::open(data_directory)?;
            let branch = mine_branch(base, self.depth, self.work_ratio, self.seed.wrapping_add(attempt))?;
            recorder.write_branch(&branch)?;
            submit_chain(address, &branch.chain, SUBMISSION_TIMEOUT)
                .await
                .with_context(|| format!("cannot offer a branch to {address}"))?;
            let tip = branch.chain.read_tip()?.to_reference();
            if StoreView::open(data_directory)?.find_height(&tip.hash)?.is_some() {
                return Ok(tip);
            }
        }
        bail!(
            "none of {REORG_ATTEMPT_COUNT} branches that were offered to {address} reached {}: live blocks \
             overtook them, or the directory belongs to another node",
            data_directory.display()
        )
    }
}
