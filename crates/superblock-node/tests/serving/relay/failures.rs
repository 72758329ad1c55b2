//! Peers and machines that fail.

use std::time::{Duration, Instant};

use superblock_wire::relay::PENDING_DURATION;

use super::{mock_machine::*, *};

#[tokio::test]
async fn a_peer_is_not_awaited_after_a_timeout_but_is_asked_until_it_answers() {
    let relay = Fixture::start(ServerLimits { relay_timeout: Duration::from_secs(3), ..create_limits() });
    let (healthy, failing) = (MockMachine::start(&relay, 1).await, MockMachine::start(&relay, 2).await);
    let peers = [&healthy.address, &failing.address];
    set_peers(&relay, &peers).await;
    failing.set_reaction(Reaction::Ignore);
    assert_eq!(fetch_presence(&relay, &peers).await, [true, false]);
    wait_until(async || relay.read_metric("superblock_relay_unresponsive_peers").await == 1.0).await;
    failing.set_reaction(Reaction::Answer);
    assert_eq!(fetch_presence(&relay, &peers[1..]).await, [false]);
    wait_until(async || relay.read_metric("superblock_relay_unresponsive_peers").await == 0.0).await;
    assert_eq!(fetch_presence(&relay, &peers[1..]).await, [true]);
}

#[tokio::test]
async fn a_lost_datagram_and_an_invalid_claim_are_requested_again_before_the_timeout() {
    let relay = Fixture::start(create_relay_limits());
    let machine = MockMachine::start(&relay, 1).await;
    set_peers(&relay, &[&machine.address]).await;
    machine.state.lock().next_reactions = [Reaction::Ignore, Reaction::SignOtherNonce].into();
    assert_eq!(fetch_presence(&relay, &[&machine.address]).await, [true]);
    assert_eq!(relay.read_counter("relay_invalid_claims").await, 1);
}

#[tokio::test]
async fn a_replica_replaces_a_silent_or_unready_machine_without_an_omission() {
    let relay = Fixture::start(ServerLimits { relay_timeout: TIMEOUT / 2, ..create_limits() });
    let machines = [MockMachine::start(&relay, 1).await, MockMachine::start(&relay, 1).await];
    set_peers(&relay, &[&machines[0].address, &machines[1].address]).await;
    let fetch_readiness =
        async || fetch_claims(&relay, &[&machines[0].address]).await[0].map(|claim| claim.is_ready);
    for (failing_index, failure) in [
        (0, Reaction::Ignore),
        (1, Reaction::Ignore),
        (0, Reaction::Ignore),
        (1, Reaction::AnswerUnready),
        (0, Reaction::AnswerUnready),
    ] {
        machines[failing_index].set_reaction(failure);
        machines[1 - failing_index].set_reaction(Reaction::AnswerAfter(Duration::from_millis(2)));
        for _ in 0..2 {
            assert_eq!(fetch_readiness().await, Some(true), "machine {failing_index} fails");
        }
    }
    for reaction in [Reaction::AnswerUnready, Reaction::Ignore] {
        machines[1].set_reaction(reaction);
        assert_eq!(fetch_readiness().await, Some(false));
    }
}

#[tokio::test]
async fn only_a_claim_of_an_adjacent_block_is_requested_again_and_not_for_ever() {
    let relay = Fixture::start(ServerLimits { relay_timeout: TIMEOUT / 2, ..create_limits() });
    let machine = MockMachine::start(&relay, 1).await;
    set_peers(&relay, &[&machine.address]).await;
    let fetch_height = async || fetch_claims(&relay, &[&machine.address]).await[0].unwrap().tip.header.height;
    let tip_height = fetch_height().await;
    for (depth, expected_depth) in [(1, 0), (2, 2)] {
        machine.set_reaction(Reaction::ClaimAncestor(depth));
        let nonce_count = machine.state.lock().received_nonces.len();
        let catch_up = async {
            wait_until(async || machine.state.lock().received_nonces.len() > nonce_count + 1).await;
            machine.set_reaction(Reaction::Answer);
            std::future::pending().await
        };
        let height = tokio::select! { height = fetch_height() => height, never = catch_up => never };
        assert_eq!(tip_height - height, expected_depth);
    }
    let relay = Fixture::start(ServerLimits { relay_timeout: Duration::from_secs(2), ..create_limits() });
    let machine = MockMachine::start(&relay, 1).await;
    set_peers(&relay, &[&machine.address]).await;
    machine.set_reaction(Reaction::ClaimAncestor(1));
    assert_eq!(fetch_presence(&relay, &[&machine.address]).await, [true]);
}

#[tokio::test]
async fn an_omitted_claim_is_pending_only_after_a_recent_reply_however_late() {
    let (relay, relay_timeout) =
        (Fixture::start(create_marking_limits()), create_marking_limits().relay_timeout);
    let (dead, late) = (MockMachine::start(&relay, 1).await, MockMachine::start(&relay, 2).await);
    dead.set_reaction(Reaction::Ignore);
    late.set_reaction(Reaction::AnswerAfter(4 * relay_timeout));
    let peers = [&dead.address, &late.address];
    set_peers(&relay, &peers).await;
    let fetch_marks = async || {
        let reply: RelayedClaims = decode(&fetch_body(&relay, &create_request(&peers)).await).unwrap();
        [0, 1].map(|position| reply.is_pending(position))
    };
    wait_until(async || fetch_marks().await == [false, true]).await;
    late.set_reaction(Reaction::Ignore);
    wait_until(async || fetch_marks().await == [false, false]).await;
}

async fn fetch_pending_mark(relay: &Fixture, peer: &PeerAddress) -> (usize, bool) {
    let reply: RelayedClaims = decode(&fetch_body(relay, &create_request(&[peer])).await).unwrap();
    (reply.list_claims().count(), reply.is_pending(0))
}

/// A relay that has just started, or has been idle, has no recent reply of any peer when a surge begins.
#[tokio::test]
async fn the_claim_of_a_peer_that_has_never_replied_is_pending_at_first() {
    let relay = Fixture::start(create_marking_limits());
    let machine = MockMachine::start(&relay, 1).await;
    machine.set_reaction(Reaction::Ignore);
    let start_time = Instant::now();
    set_peers(&relay, &[&machine.address]).await;
    wait_until(async || {
        let is_asked = !machine.list_distinct_nonces().is_empty();
        fetch_pending_mark(&relay, &machine.address).await == (0, false) && is_asked
    })
    .await;
    assert!(start_time.elapsed() >= PENDING_DURATION, "the mark ended after {:?}", start_time.elapsed());
}

fn create_marking_limits() -> ServerLimits {
    ServerLimits { relay_timeout: Duration::from_millis(200), relay_pending_hello_rate: 0, ..create_limits() }
}

#[tokio::test]
async fn an_unready_claim_is_pending_after_a_silence() {
    let relay = Fixture::start(create_marking_limits());
    let machine = MockMachine::start(&relay, 1).await;
    machine.set_reaction(Reaction::AnswerUnready);
    set_peers(&relay, &[&machine.address]).await;
    for (reaction, expected) in [
        (Reaction::AnswerUnready, (1, false)),
        (Reaction::Ignore, (0, true)),
        (Reaction::AnswerUnready, (1, true)),
    ] {
        machine.set_reaction(reaction);
        wait_until(async || fetch_pending_mark(&relay, &machine.address).await == expected).await;
    }
}

#[tokio::test]
async fn the_claim_of_a_dead_peer_is_pending_for_less_time_if_the_list_has_monitors() {
    let relays = [(); 2].map(|()| Fixture::start(create_marking_limits()));
    let (machine, monitor) =
        (MockMachine::start(&relays[0], 1).await, MockMachine::start(&relays[0], 2).await);
    let other_machine = MockMachine::start(&relays[1], 1).await;
    let roles = superblock_wire::Roles { monitors: vec![monitor.address.clone()], entries: Vec::new() };
    let network = NetworkFile { roles, ..NetworkFile::new(relays[0].consensus.clone()) };
    relays[0].node.peer_list().set_configured_peers(&network, std::slice::from_ref(&machine.address));
    set_peers(&relays[1], &[&other_machine.address]).await;
    for (relay, machine) in relays.iter().zip([&machine, &other_machine]) {
        wait_until(async || fetch_pending_mark(relay, &machine.address).await == (1, false)).await;
        machine.set_reaction(Reaction::Ignore);
    }
    wait_until(async || fetch_pending_mark(&relays[0], &machine.address).await == (0, false)).await;
    assert_eq!(fetch_pending_mark(&relays[1], &other_machine.address).await, (0, true));
}

#[tokio::test]
async fn a_relay_with_few_wallets_marks_no_claim_as_pending() {
    let relay = Fixture::start(ServerLimits { relay_timeout: Duration::from_millis(200), ..create_limits() });
    let machine = MockMachine::start(&relay, 1).await;
    let peers = [&machine.address];
    set_peers(&relay, &peers).await;
    wait_until(async || fetch_presence(&relay, &peers).await == [true]).await;
    machine.set_reaction(Reaction::Ignore);
    let reply: RelayedClaims = decode(&fetch_body(&relay, &create_request(&peers)).await).unwrap();
    assert!(reply.list_claims().count() == 0 && !reply.is_pending(0), "{reply:?}");
}
