//! Time in which the client may have had no network counts against no peer. All times are in milliseconds.

use superblock_verifier::{ClaimKind, ClaimState, ConnectionFailure, Policy, RequestId, Window};
use superblock_wire::datagram::SignedClaim;

use crate::{chains::*, harness::*};

/// Returns a sync with two peers, and their unsent requests for claims.
fn open_claim_requests(policy: Policy) -> (Driver, [RequestId; 2]) {
    let mut driver = Driver::with_policy(policy, [PeerState::Awaited; 2].map(Peer::without_claim));
    driver.verifier.defer_datagrams();
    let ids = [0, 1].map(|peer| driver.verifier.open_claim_request(to_endpoint(peer), ClaimKind::First));
    (driver, ids)
}

fn run_full_attempt(driver: &mut Driver, id: RequestId, milliseconds: u64) {
    send_full_attempt(driver.verifier.timeouts_mut(), id);
    advance_time(driver.verifier.timeouts_mut(), milliseconds);
}

#[test]
fn the_first_valid_signed_claim_restarts_a_timer_whose_timeout_has_not_taken_effect() {
    for (key_index, is_valid) in [(1, true), (2, false)] {
        let (mut driver, [silent_id, id]) = open_claim_requests(Policy::default());
        run_full_attempt(&mut driver, silent_id, 4000);
        driver.verifier.expire_requests();
        let (peer, nonces) = (&driver.peers[1], [driver.verifier.get_nonce(id)]);
        let genesis = read_block(&peer.chain, 0).hash;
        let signed =
            SignedClaim::sign_batch(&genesis, &KEY_PAIRS[key_index], peer.claim, peer.details, &nonces);
        assert_eq!(driver.verifier.add_signed_claim(id, &signed[0]), is_valid);
        driver.advance_time(READ_DELAY_MS);
        assert_eq!(driver.evidence().peers()[0].windows == [Window::Open], is_valid);
        assert_eq!(driver.verifier.find_next_expiry(), is_valid.then(|| to_duration(7400)));
    }
}

#[test]
fn the_first_answer_discards_the_missed_round_of_an_inherited_claim() {
    let [lost, current] = [build_fork(1990, 5), build_honest(TIP_HEIGHT)];
    let mut driver = Driver::without_draw(build_policy(), None, vec![Peer::new(&lost)]);
    driver.verifier.inherit_claim(&Driver::from_chains(&[&lost]).evidence().list_standing_claims()[0]);
    let is_standing = |driver: &Driver| driver.evidence().claims()[0].state == ClaimState::Standing;
    let id = driver.open_any_round(to_endpoint(0), &lost);
    driver.time_out_requests(&[id]);
    driver.verifier.timeouts_mut().cancel_request(id);
    assert!(!is_standing(&driver));

    driver.lose_tip(&lost, &current);
    assert!(is_standing(&driver));
    driver.advance_time(0);
    assert!(is_standing(&driver));
    // A round with the answer "unknown tip" expires, but is not missed.
    driver.advance_time(5000);
    assert!(!is_standing(&driver));
    assert!(!driver.evidence().has_failed_claimant(&driver.evidence().claims()[1]));
}

#[test]
fn a_local_connection_failure_restarts_the_timer_after_the_retry_delay() {
    let (mut driver, [id, _]) = open_claim_requests(Policy::default());
    run_full_attempt(&mut driver, id, 3000);
    driver.verifier.timeouts_mut().record_failure(id, ConnectionFailure::Local, 0);
    driver.verifier.timeouts_mut().record_attempt(id);
    assert_eq!(driver.verifier.find_next_expiry(), Some(to_duration(3000 + 250 + 3400)));
}

#[test]
fn an_unsent_datagram_adds_none_to_a_request_that_has_sent_none() {
    let (mut driver, [id, _]) = open_claim_requests(Policy::default());
    driver.verifier.timeouts_mut().record_unsent_datagram(to_endpoint(0));
    run_full_attempt(&mut driver, id, 0);
    assert_eq!(driver.verifier.find_next_expiry(), Some(to_duration(4000)));
}

#[test]
fn a_read_pass_without_a_backlog_delays_no_timeout() {
    let (mut driver, [id, _]) = open_claim_requests(Policy::default());
    for has_backlog in [true, false] {
        driver.verifier.timeouts_mut().record_read_pass(has_backlog);
    }
    run_full_attempt(&mut driver, id, 4000);
    assert_eq!(driver.verifier.timeouts_mut().expire_requests(), [id]);
}

#[test]
fn a_read_that_sets_the_link_time_back_delays_a_timeout_also_with_a_backlog() {
    let (mut driver, [id, _]) = open_claim_requests(Policy::default());
    driver.verifier.timeouts_mut().clock_mut().record_read(1);
    run_full_attempt(&mut driver, id, 4000);
    let timeouts = driver.verifier.timeouts_mut();
    timeouts.record_read_pass(true);
    timeouts.clock_mut().record_read(100);
    assert_eq!(timeouts.expire_requests(), []);
}

#[test]
fn a_request_needs_datagrams_only_once_it_has_expired_and_udp_is_on() {
    let (mut driver, ids) = open_claim_requests(Policy { uses_datagrams: false, ..Policy::default() });
    run_full_attempt(&mut driver, ids[0], 2000);
    driver.verifier.expire_requests();
    assert_eq!(ids.map(|id| driver.verifier.needs_datagrams(id)), [false, false]);
    driver.advance_time(READ_DELAY_MS);
    assert_eq!(ids.map(|id| driver.verifier.needs_datagrams(id)), [true, false]);
}

#[test]
fn an_unsent_datagram_discards_the_time_that_has_counted_up_to_the_last_transmission() {
    let (mut driver, [id, _]) = open_claim_requests(Policy::default());
    run_full_attempt(&mut driver, id, 3000);
    let timeouts = driver.verifier.timeouts_mut();
    timeouts.record_datagram(id);
    timeouts.record_unsent_datagram(to_endpoint(0));
    timeouts.record_datagram(id);
    assert_eq!(timeouts.find_next_expiry(), Some(to_duration(6400)));
}
