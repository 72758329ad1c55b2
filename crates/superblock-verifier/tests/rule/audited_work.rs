//! The work up to which a later claim of a peer needs no further audit.

use superblock_chain::Work;
use superblock_verifier::{PeerIndex, RememberedAudit, StoredChain};

use crate::{audit::build_leader, chains::*, harness::*};

fn compute_audited_work(driver: &Driver, winner: &Chain, peer: usize) -> Work {
    driver.evidence().compute_audited_work(driver.find_tip(winner), PeerIndex(peer))
}

#[test]
fn samples_show_the_work_of_the_remembered_audit_and_contiguous_headers_show_all_work() {
    let (winner, fork_height) = build_leader();
    let [rival, near_rival] = [build_fork(fork_height, 300), build_fork(TIP_HEIGHT - 40, 30)];
    let mut driver = Driver::from_chains(&[&winner, &rival, &near_rival]);
    driver.fetch_data(&winner, &[WHOLE_PROOF]);
    assert_eq!([1, 2].map(|peer| compute_audited_work(&driver, &winner, peer)), [0, 0]);
    let sampled_work = driver.expect_adoption(&winner).chain().audit.unwrap().work;
    assert!((rival.tip().work..winner.tip().work).contains(&sampled_work));
    assert_eq!(
        [1, 2].map(|peer| compute_audited_work(&driver, &winner, peer)),
        [sampled_work, winner.tip().work]
    );
}

#[test]
fn a_remembered_audit_counts_once_the_rival_has_opened_the_anchor() {
    let [stored, winner, rival] = [build_honest(1990), build_honest(TIP_HEIGHT), build_fork(1500, 150)];
    let audit = RememberedAudit { anchor: read_block(&stored, 1500), work: compute_work(1700) };
    let stored = StoredChain { audit: Some(audit), ..store_chain(&stored) };
    let mut driver = Driver::with_stored(stored, [Peer::new(&winner), Peer::new(&rival)]);
    driver.fetch_data(&winner, &[WHOLE_PROOF]);
    assert_eq!(compute_audited_work(&driver, &winner, 1), 0);
    driver.fetch_data(&rival, &[Request::Block(1500)]);
    assert_eq!(compute_audited_work(&driver, &winner, 1), audit.work);
}
