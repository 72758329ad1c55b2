//! Promise 1 for a machine that answers every request at once, some of them with "unknown tip".

use superblock_verifier::{ClaimKind, Endpoint, Missing};

use crate::{chains::*, harness::*};

/// Returns a sync of `honest` and 12 peers of `fork`.
fn start_sync(honest: Peer, fork: &Chain) -> Driver {
    Driver::new(repeat_peers([(1, honest), (12, Peer::new(fork))]))
}

/// Asserts that fresh support in an old sync does not overrule `current`, about which no round was sent.
#[track_caller]
fn assert_claim_stands(mut driver: Driver, current: &Chain, fork: &Chain) {
    assert!(fork.tip().work < current.tip().work);
    driver.advance_time(15_000);
    driver.refresh_claims(1..13);
    driver.fetch_data(fork, &[WHOLE_PROOF]);
    let missing = driver.find_missing(fork);
    assert!(
        matches!(&missing, Some(Missing::Comparison(tips)) if tips.contains(&driver.find_tip(current))),
        "the lighter fork lacks {missing:?}"
    );
}

#[test]
fn a_delayed_claim_from_before_the_restart_is_no_second_loss() {
    for is_delayed in [false, true] {
        let [first, second, fork] = [1, 2, 10].map(|block_count| build_fork(100, block_count));
        let (mut driver, current) = (start_sync(Peer::new(&first), &fork), build_honest(200));
        let id = driver.verifier.open_claim_request(to_endpoint(0), ClaimKind::Refresh);
        // A relay or the path can hold this answer until after the restart.
        if !is_delayed {
            driver.answer_claim_request(id, &Peer::new(&second));
        }
        driver.lose_tip(&first, &current);
        if is_delayed {
            driver.answer_claim_request(id, &Peer::new(&second));
        }
        driver.lose_tip(&second, &current);
        assert_claim_stands(driver, &current, &fork);
    }
}

#[test]
fn the_unserved_claims_of_a_lagging_replica_take_no_timeout_from_a_timely_machine() {
    for lagging_heights in [&[10][..], &[10, 20]] {
        let (first, fork, current) = (build_honest(100), build_fork(100, 1), build_honest(102));
        let mut driver = start_sync(Peer { replica_count: 2, ..Peer::new(&first) }, &fork);
        let replica = Endpoint { peer: 0, replica: 1 };
        for lagging in lagging_heights.iter().map(|height| build_honest(*height)) {
            driver.send_claim(replica, ClaimKind::First, &Peer::new(&lagging).mark_unready());
            // A node serves only its last 2k blocks.
            driver.lose_tip(&lagging, &first);
            driver.time_out_round(replica, &lagging);
        }
        driver.send_claim(to_endpoint(0), ClaimKind::Refresh, &Peer::new(&current));
        assert_claim_stands(driver, &current, &fork);
    }
}
