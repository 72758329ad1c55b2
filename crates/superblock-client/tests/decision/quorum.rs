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
        self.run_with_monitored_tip(honest, honest, honest)
    }

    /// The same, but the monitors have the chain of `attested`, and with them the tip of `expected` must win.
    fn run_with_monitored_tip(
        self,
        honest: &Arc<Prover>,
        attested: &Arc<Prover>,
        expected: &Prover,
    ) -> SyncRecord;
}

impl RunWithQuorum for SyncSetup {
    #[track_caller]
    fn run_with_monitored_tip(
        self,
        honest: &Arc<Prover>,
        attested: &Arc<Prover>,
        expected: &Prover,
    ) -> SyncRecord {
        match self.clone().with_supporter_count(None).run_sync().outcome.result {
            Ok(adopted) => assert_eq!(adopted.tip(), honest.tip(), "with default settings"),
            Err(UndecidedReason::SilentHigherClaim { .. }) => {}
            Err(reason) => panic!("with default settings: {reason:?}"),
        }
        let record = self.clone().with_quorum().run_sync();
        if record.outcome.result.as_ref().is_ok_and(|adopted| adopted.tip() == honest.tip()) {
            assert_monitors_replace_quorum(self, attested, expected);
        }
        record
    }
}

/// The monitors have the chain of `honest`. They have probed the peers, and have read the complaints of earlier syncs.
#[track_caller]
fn assert_monitors_replace_quorum(setup: SyncSetup, honest: &Arc<Prover>, expected: &Prover) {
    let mut setup = setup.with_supporter_count(None).with_probing_monitors(honest);
    if setup.monitors[0].down_keys.len() == setup.peers.len() {
        // No node has that chain at the start. Monitors that hear no correct peer mark none.
        setup = setup.with_monitors(honest);
    }
    let mut record = setup.run_sync();
    while setup.apply_complaints(&record, honest) {
        record = setup.run_sync();
    }
    let (marked_keys, excluded_peers) = (&setup.monitors[0].down_keys, &record.outcome.excluded_peers);
    let exclusion_limit = (2 * setup.peers.len() / 5).min(setup.peers.len().saturating_sub(8));
    let is_unexcluded_staller = |peer: &usize| {
        marked_keys.contains(&setup.peers[*peer].key_index.unwrap_or(*peer)) && !excluded_peers.contains(peer)
    };
    match record.outcome.result {
        Ok(adopted) => assert_eq!(adopted.tip(), expected.tip(), "with monitors"),
        // Only a marked peer beyond the limit on exclusions may block the sync.
        Err(UndecidedReason::SilentHigherClaim { peers, .. })
            if excluded_peers.len() == exclusion_limit
                && exclusion_limit > 0
                && !peers.is_empty()
                && peers.iter().all(is_unexcluded_staller) => {}
        Err(reason) => panic!("with monitors that mark {marked_keys:?}: {reason:?}"),
    }
}
