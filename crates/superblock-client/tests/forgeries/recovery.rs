//! Phones that have stored a forged chain.

use superblock_client_core::sync::{StoredChain, StoredTipRelation};
use superblock_testkit::adversary::Fault;

use crate::fixture::*;

/// Version 0.2.0 adopted this forgery. It stored the proof, and kept the earlier shown work.
#[test]
fn a_state_with_the_skipping_forgery_recovers_at_once() {
    let proof = build_forger(build_cheap_extension(0, true, None).0, Fault::None).prover().proof().clone();
    for earlier_age in [1, 100, 4320] {
        let shown_work = build_state(earlier_age).shown_work;
        let stored = StoredChain { shown_work, ..StoredChain::new(HONEST.view().consensus(), proof.clone()) };
        for block_count in [0, 10, 50, 200, 1000, 5000] {
            let later = build_honest_chain(HEIGHT + block_count);
            let record = run_sync(&later, &list_honest_peers(&later, 20), Some(&stored), 0);
            assert_adopts(&record, &later);
            let relation = record.outcome.result.unwrap().stored_tip_relation();
            assert!(matches!(relation, Some(StoredTipRelation::Reorged { .. })), "{relation:?}");
        }
    }
}
