//! Relayed attestations, and the priority of monitors and entries.

use futures_util::future::join_all;
use superblock_wire::{
    MAXIMUM_MONITOR_COUNT, RelayedAttestations, Request, Response, Roles,
    datagram::{CHUNK_LENGTH, DatagramReply, LARGE_CHUNK_LENGTH, TailRequest},
    encode,
    message::shorten_hash,
};

use super::*;

/// Returns once each of `nodes` has adopted a list with these roles.
async fn set_roles(nodes: &[&Fixture], monitors: &[&PeerAddress], entries: &[&PeerAddress]) {
    let [monitors, entries] =
        [monitors, entries].map(|addresses| Vec::from_iter(addresses.iter().copied().cloned()));
    for node in nodes {
        let expected_count = monitors.len() - usize::from(monitors.contains(&node.address));
        let roles =
            Roles { monitors: monitors.clone(), entries: entries.iter().cloned().map(Into::into).collect() };
        node.node
            .peer_list()
            .set_configured_peers(&NetworkFile { roles, ..NetworkFile::new(node.consensus.clone()) }, &[]);
        wait_until(async || {
            node.read_metric("superblock_relay_monitors").await as usize == expected_count
                && (node.get_http("/v1/peers").await.status() == 200) == monitors.contains(&node.address)
        })
        .await;
    }
}

/// Returns the positions of the attestations in `reply`, and checks that each verifies.
fn verify_attestations(
    relay: &Fixture,
    monitors: &[&PeerAddress],
    request: &RelayRequest,
    reply: &RelayedAttestations,
) -> Vec<usize> {
    let (hash, root) = (relay.consensus.genesis().hash, reply.compute_root(&request.nonce).unwrap());
    let verify_attestation = |(position, signed): (usize, &superblock_wire::SignedAttestation)| {
        let PeerAddress { key, signing_key, .. } = monitors[position];
        // A monitor that hears no peer is not ready.
        assert!(!signed.verify(&hash, key, &signing_key.unwrap(), &root).unwrap().claim.is_ready);
        position
    };
    reply.list_attestations().map(verify_attestation).collect()
}

async fn fetch_attestations(relay: &Fixture, monitors: &[&PeerAddress]) -> Vec<usize> {
    let (client, request) = (Client::connect(relay).await, create_request(monitors));
    client
        .socket
        .send(
            &DatagramRequest::Hello { tag: TAG, nonce: [0; 16], wait_limit_ms: None, attest: None }.encode(),
        )
        .await
        .unwrap();
    let reply = DatagramReply::decode(&client.receive_datagram().await);
    let Some(DatagramReply::Hello { status, .. }) = reply else { panic!("{reply:?}") };
    let cookie = status.ticket.cookie;
    let body = client
        .request_body(DatagramRequest::Attest { tag: TAG, cookie, request: request.clone(), tail: None })
        .await;
    verify_attestations(relay, monitors, &request, &decode(&body.unwrap()).unwrap())
}

#[tokio::test]
async fn attestations_are_relayed_on_both_carriers_and_a_monitor_relays_no_claim() {
    let [relay, monitor] = [(); 2].map(|()| Fixture::start(create_relay_limits()));
    set_roles(&[&relay, &monitor], &[&monitor.address], &[]).await;
    let named = [&relay.address, &monitor.address];
    assert_eq!(fetch_attestations(&relay, &named).await, [1]);
    assert_eq!(fetch_attestations(&monitor, &named).await, [1]);
    assert_eq!(fetch_presence(&relay, &named).await, [true, false]);
    let request = create_request(&named);
    let response = decode(&relay.connect(&Request::Attest(request.clone())).await.unwrap().1).unwrap();
    let Response::Attestations(reply) = response else { panic!("{response:?}") };
    assert_eq!(verify_attestations(&relay, &named, &request, &reply), [1]);
    assert!(
        relay
            .connect(&Request::Attest(create_request(&[&monitor.address; MAXIMUM_MONITOR_COUNT + 1])))
            .await
            .is_err()
    );
}

#[tokio::test]
async fn attestations_follow_the_reply_to_a_hello_that_asks_for_them() {
    let [relay, monitor] = [(); 2].map(|()| Fixture::start(create_relay_limits()));
    let named = [&monitor.address];
    set_roles(&[&relay, &monitor], &named, &[]).await;
    let (client, request) = (Client::connect(&relay).await, create_request(&named));
    let hello = DatagramRequest::Hello {
        tag: TAG,
        nonce: [0; 16],
        wait_limit_ms: None,
        attest: Some(request.clone()),
    };
    client.socket.send(&hello.encode()).await.unwrap();
    let reply = DatagramReply::decode(&client.receive_datagram().await);
    assert!(matches!(reply, Some(DatagramReply::Hello { status, .. }) if status.is_attesting), "{reply:?}");
    let reply = DatagramReply::decode(&client.receive_datagram().await);
    let Some(DatagramReply::Data { tag: TAG, chunk }) = reply else { panic!("{reply:?}") };
    assert_eq!(verify_attestations(&relay, &named, &request, &decode(&chunk.bytes).unwrap()), [0]);
}

#[tokio::test]
async fn a_batch_asks_a_monitor_once_and_an_entry_gets_a_link() {
    let [entry, monitor] = [(); 2].map(|()| Fixture::start(create_relay_limits()));
    set_roles(&[&entry, &monitor], &[&monitor.address], &[&entry.address]).await;
    let named = [&monitor.address];
    assert_eq!(join_all((0..50).map(|_| fetch_attestations(&entry, &named))).await, [[0]; 50]);
    let mut request_count = entry.read_counter("relay_sent_requests").await;
    for name in ["relay_probes", "relay_retransmissions", "relay_batches"] {
        request_count = request_count.saturating_sub(entry.read_counter(name).await);
    }
    assert_eq!((request_count, entry.read_counter("relay_forwarded_attestations").await), (0, 50));
    wait_until(async || monitor.read_counter("relay_served_requests").await > 0).await;
}

#[tokio::test]
async fn a_batch_does_not_wait_for_an_unresponsive_monitor() {
    let [relay, monitor] = [(); 2].map(|()| Fixture::start(create_limits()));
    let named = [&monitor.address];
    // The node gives no attestation until its own list names it.
    set_roles(&[&relay], &named, &[]).await;
    assert!(fetch_attestations(&relay, &named).await.is_empty());
    wait_until(async || relay.read_metric("superblock_relay_unresponsive_monitors").await == 1.0).await;
    set_roles(&[&monitor], &named, &[]).await;
    assert!(fetch_attestations(&relay, &named).await.is_empty());
    wait_until(async || fetch_attestations(&relay, &named).await == [0]).await;
}

#[tokio::test]
async fn attestations_that_agree_fill_one_packet_with_the_tail_of_their_update() {
    let [relay, monitor] = [(); 2].map(|()| Fixture::start(create_relay_limits()));
    let named = [&monitor.address; 3];
    set_roles(&[&relay, &monitor], &named[..1], &[]).await;
    let (client, request, snapshot) =
        (Client::connect(&relay).await, create_request(&named), relay.node.load_snapshot());
    let (_, cookie, _) = client.request_claim(None).await;
    let update = encode(&superblock_proof::Update::build(snapshot.prover(), 0).unwrap());
    for (allows_large_chunk, expected_length) in [(false, CHUNK_LENGTH), (true, LARGE_CHUNK_LENGTH)] {
        let tail = Some(TailRequest { rounded_height: 0, checksum: None, allows_large_chunk });
        client
            .socket
            .send(&DatagramRequest::Attest { tag: TAG, cookie, request: request.clone(), tail }.encode())
            .await
            .unwrap();
        let reply = DatagramReply::decode(&client.receive_datagram().await);
        let Some(DatagramReply::Data { tag: TAG, chunk }) = reply else { panic!("{reply:?}") };
        assert_eq!([chunk.body_length, chunk.bytes.len() as u32], [expected_length; 2]);
        let (relayed, Some(tail)) = RelayedAttestations::decode_with_tail(&chunk.bytes).unwrap() else {
            panic!("no tail")
        };
        assert_eq!(verify_attestations(&relay, &named, &request, &relayed), [0, 1, 2]);
        assert_eq!(tail.tip, shorten_hash(&snapshot.tip().hash));
        assert_eq!(tail.chunk.bytes, update[tail.chunk.offset as usize..]);
        assert!(tail.chunk.bytes.len() > expected_length as usize - 400, "{} bytes", tail.chunk.bytes.len());
    }
}
