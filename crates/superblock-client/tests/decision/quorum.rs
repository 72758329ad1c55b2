//! Syncs of a client with a `supporter_count`, each with a twin that has default settings.

use superblock_client_core::sync::UndecidedReason;
use superblock_proof::Prover;
use superblock_simulator::{SyncRecord, SyncSetup};

pub trait RunWithQuorum {
    /// Runs the sync with a `supporter_count` of 12. The same sync with default settings must adopt the tip of
    /// `honest`, or refuse with `silent_higher_claim`.
    fn run_with_quorum(self, honest: &Prover) -> SyncRecord;
}

impl RunWithQuorum for SyncSetup {
    #[track_caller]
    fn run_with_quorum(self, honest: &Prover) -> SyncRecord {
        match self.clone().with_supporter_count(None).run_sync().outcome.result {
            Ok(adopted) => assert_eq!(adopted.tip(), honest.tip(), "with default settings"),
            Err(UndecidedReason::SilentHigherClaim { .. }) => {}
            Err(reason) => panic!("with default settings: {reason:?}"),
        }
        self.with_quorum().run_sync()
    }
}
