//! Leaders whose history contains the honest tip, followed by a suffix at a lowered difficulty.

use superblock_chain::Work;
use superblock_client_core::sync::PeerOutcome;
use superblock_testkit::adversary::ForgedChain;
use superblock_simulator::SyncSetup;

use super::setup::*;
use crate::fixture::*;

const SUFFIX_BLOCK_COUNT: u64 = 64;

/// Returns a chain whose unmined blocks advance the timestamp by 22 h and commit to `padding_work`,
/// with the work of its solved blocks.
fn build_cheap_extension(fork_depth: u64, padding_work: Work) -> (ForgedChain, Work) {
    let mut chain = ForgedChain::new(HONEST.view().clone(), HONEST_HEIGHT - fork_depth, true).unwrap();
    chain.append_padding(132, 600, Some(padding_work));
    let solved_work = chain.mine_blocks(SUFFIX_BLOCK_COUNT, 60);
    (chain, solved_work)
}

/// Syncs new and returning clients with one peer of `forged` and seven honest peers.
#[track_caller]
fn assert_refuted(forged: ForgedChain) {
    let is_heavier = forged.tip().work > HONEST.tip().work;
    for setup in set_up_both_clients([list_peers(&HONEST, 7), vec![serve_forgery(forged)]].concat()) {
        for seed in 0..20 {
            let record = SyncSetup { seed, ..setup.clone() }.run_sync();
            assert_adopts_honest_tip(&record);
            let report = &record.outcome.peers[7];
            let has_failed_audit = report.cause.as_ref().is_some_and(|cause| cause.contains("audit failed"));
            assert!(
                !is_heavier || (report.outcome == PeerOutcome::WrongReply && has_failed_audit),
                "{report:?}"
            );
        }
    }
}

#[test]
fn a_cheap_suffix_after_the_honest_tip_does_not_become_stable() {
    assert_refuted(build_cheap_extension(0, HONEST.tip().work).0);
}

#[test]
fn a_cheap_suffix_with_a_lead_of_one_hash_does_not_prevent_a_decision() {
    let (_, solved_work) = build_cheap_extension(0, HONEST.tip().work);
    assert_refuted(build_cheap_extension(0, HONEST.tip().work + 1 - solved_work).0);
}

#[test]
fn a_cheap_suffix_in_place_of_the_honest_tip_is_refuted() {
    for fork_depth in [1, 2, 40] {
        let fork_work = HONEST.view().read_record(HONEST.tip().height - fork_depth).unwrap().header.work;
        for padding_work in [fork_work, HONEST.tip().work] {
            assert_refuted(build_cheap_extension(fork_depth, padding_work).0);
        }
    }
}
