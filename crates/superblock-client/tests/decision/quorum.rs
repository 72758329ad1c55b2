//! Syncs of a client with a `supporter_count`, each with twins that have default settings, without and with monitors.

use std::sync::Arc;

use superblock_client_core::sync::UndecidedReason;
use superblock_proof::Prover;
use superblock_simulator::{SyncRecord, SyncSetup};

pub trait RunWithQuorum: Sized {
    /// Runs the sync with a `supporter_count` of 12. The same sync with default settings must adopt the tip of
    /// `honest`, or refuse with `silent_higher_claim`. If the quorum adopts that tip, so must the default with monitors.
    #[track_caller]
    fn run_with_quorum(self, honest: &Arc<Prover>) -> SyncRecord {
        self.run_with_private_chain(honest, honest)
    }

    /// The same if a peer has the valid and heavier chain of `private`. With monitors, that may win although its peer is marked.
    fn run_with_private_chain(self, honest: &Arc<Prover>, private: &Prover) -> SyncRecord;
}

impl RunWithQuorum for SyncSetup {
    #[track_caller]
    fn run_with_private_chain(self, honest: &Arc<Prover>, private: &Prover) -> SyncRecord {
        match self.clone().with_supporter_count(None).run_sync().outcome.result {
            Ok(adopted) => assert_eq!(adopted.tip(), honest.tip(), "with default settings"),
            Err(UndecidedReason::SilentHigherClaim { .. }) => {}
            Err(reason) => panic!("with default settings: {reason:?}"),
        }
        let record = self.clone().with_quorum().run_sync();
        if record.outcome.result.as_ref().is_ok_and(|adopted| adopted.tip() == honest.tip()) {
            assert_monitors_replace_quorum(self, honest, private);
        }
        record
    }
}

/// The monitors have the chain of `honest`. They have probed the peers, and have read the complaints of earlier syncs.
#[track_caller]
fn assert_monitors_replace_quorum(setup: SyncSetup, honest: &Arc<Prover>, private: &Prover) {
    let mut setup = setup.with_supporter_count(None).with_probing_monitors(honest);
    if setup.monitors[0].down_keys.len() == setup.peers.len() {
        // No node has that chain at the start, so neither would a monitor.
        return;
    }
    let mut record = setup.run_sync();
    while setup.apply_complaints(&record, honest) {
        record = setup.run_sync();
    }
    let (marked_keys, excluded_peers) = (&setup.monitors[0].down_keys, &record.outcome.excluded_peers);
    match record.outcome.result {
        Ok(adopted) if adopted.tip() == private.tip() => {}
        Ok(adopted) => assert_eq!(adopted.tip(), honest.tip(), "with monitors"),
        // Marks exclude at most two fifths of the list.
        Err(UndecidedReason::SilentHigherClaim { .. })
            if marked_keys.len() > excluded_peers.len() && !excluded_peers.is_empty() => {}
        Err(reason) => panic!("with monitors that mark {marked_keys:?}: {reason:?}"),
    }
}
