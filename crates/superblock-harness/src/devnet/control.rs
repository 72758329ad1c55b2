//! The control of an experiment with a lighter fork.

use anyhow::{Context, ensure};
use superblock_chain::BlockReference;
use superblock_client::{Client, ClientOptions};
use superblock_client_core::sync::SyncOptions;

use super::{Devnet, Role};

impl Devnet {
    /// Syncs a new client without monitors and with only the running hostile nodes, and returns the lighter tip that it adopts.
    ///
    /// # Errors
    /// Fails if it adopts none. The fork would then lose without any honest peer, so its loss shows nothing.
    pub fn check_unopposed_fork(&self) -> anyhow::Result<BlockReference> {
        let hostile_nodes =
            self.nodes.iter().filter(|node| node.role == Role::Hostile && node.get_pid().is_some());
        let peers = hostile_nodes.map(|node| node.peer_address().clone()).collect();
        let client =
            Client::new(self.network.clone(), None, ClientOptions { peers, ..ClientOptions::default() })?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let report = runtime.block_on(client.sync(SyncOptions::default().deadline))?;
        let tip = report.result.context("a client with only hostile peers did not adopt their fork")?.tip;
        let honest_work = self.nodes[0].fetch_status()?.tip.work;
        ensure!(tip.work < honest_work, "the fork has work {}, expected less than {honest_work}", tip.work);
        Ok(tip)
    }
}
