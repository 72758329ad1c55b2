//! Makes an [`Environment`] the platform of the core's wallet.

use std::time::Duration;

use superblock_chain::Consensus;
use superblock_client_core::{TrafficBudget, sync::Transport, wallet::Platform};
use superblock_wire::{PeerAddress, Roles};

use crate::{Environment, file_storage::FileStorage, io::Session};

impl Platform for Environment {
    type Session = Session;
    type Storage = FileStorage;

    fn get_time(&self) -> Duration {
        self.clock.get_elapsed_time()
    }

    fn get_unix_time(&self) -> u64 {
        self.clock.get_unix_time()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await
    }

    fn select_transport(&self, preferred: Transport) -> Transport {
        self.select_transport(preferred)
    }

    fn create_session(
        &self,
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> Session {
        Session::new(consensus, peers, self.clone()).with_roles(roles).with_budget(budget)
    }
}
