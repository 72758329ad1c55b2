//! What clients get from a relay whose peers answer.

use std::{collections::BTreeSet, time::Duration};

use futures_util::future::join_all;
use superblock_proof::Update;
use superblock_wire::{
    KeyPair, PeerList, Request, Response,
    datagram::{
        ByteRange, CHUNK_LENGTH, DatagramReply, LARGE_CHUNKS_LENGTH, Tag, extend_bundle, mark_joint_bundle,
        split_replies,
    },
    encode,
    message::shorten_hash,
    relay::{MAXIMUM_RELAY_BATCH_LENGTH, MAXIMUM_RELAYED_PEERS},
};

use super::{mock_machine::*, *};

#[tokio::test]
async fn an_unready_relay_returns_its_own_claim_and_listed_ones_and_omits_other_keys() {
    let relay = Fixture::start(create_relay_limits());
    let (listed, unlisted) = (MockMachine::start(&relay, 1).await, MockMachine::start(&relay, 2).await);
    let without_signing_key = MockMachine::start(&relay, 3).await;
    set_peers(&relay, &[&listed.address, &without_signing_key.address.clone().remove_signing_key()]).await;
    relay.publisher.publish_chain(false).unwrap();
    let claims = fetch_claims(
        &relay,
        &[&unlisted.address, &listed.address, &without_signing_key.address, &relay.address],
    )
    .await;
    let readiness = Vec::from_iter(claims.iter().map(|claim| claim.map(|claim| claim.is_ready)));
    assert_eq!(readiness, [None, Some(true), None, Some(false)]);
    assert_eq!([unlisted, without_signing_key].map(|machine| machine.list_distinct_nonces().len()), [0, 0]);
    assert_eq!(relay.read_counter("relay_omitted_claims").await, 2);
}

#[tokio::test]
async fn the_active_list_adds_its_peers_to_those_that_wallets_with_earlier_lists_draw() {
    let (relay, publisher) = (Fixture::start(create_relay_limits()), KeyPair::generate());
    let machines = join_all([1, 2, 3].map(|key_byte| MockMachine::start(&relay, key_byte))).await;
    let peers = Vec::from_iter(machines.iter().map(|machine| &machine.address));
    set_peers(&relay, &peers[..1]).await;
    assert_eq!(fetch_presence(&relay, &peers).await, [true, false, false]);

    let network =
        NetworkFile { publisher: Some(publisher.signing_key()), ..NetworkFile::new(relay.consensus.clone()) };
    let list = PeerList::new(5, vec![peers[1].clone()]).sign(network.genesis_hash(), &publisher).unwrap();
    let lock = superblock_store::DirectoryLock::acquire(&relay.data_directory.path().join("list")).unwrap();
    relay.node.peer_list().set_publisher(&network, &lock.to_directory());
    relay.node.peer_list().adopt_list(list.to_toml()).unwrap();
    wait_until(async || fetch_presence(&relay, &peers).await == [true, true, false]).await;
    assert_eq!(relay.read_metric("superblock_relay_peers").await, 1.0);

    let network = NetworkFile { minimum_list_version: 6, peers: vec![peers[2].clone()], ..network };
    relay.node.peer_list().set_configured_peers(&network, &[]);
    wait_until(async || fetch_presence(&relay, &peers).await == [true, true, true]).await;
    assert_eq!(relay.read_metric("superblock_relay_peers").await, 1.0);
}

#[tokio::test]
async fn a_delisted_peer_that_stops_counts_in_no_metric() {
    let relay = Fixture::start(ServerLimits { relay_timeout: Duration::from_millis(200), ..create_limits() });
    let machine = MockMachine::start(&relay, 1).await;
    set_peers(&relay, &[&machine.address]).await;
    set_peers(&relay, &[]).await;
    wait_until(async || fetch_presence(&relay, &[&machine.address]).await == [true]).await;
    machine.set_reaction(Reaction::Ignore);
    assert_eq!(fetch_presence(&relay, &[&machine.address]).await, [false]);
    assert_eq!(relay.read_metric("superblock_relay_unresponsive_peers").await, 0.0);
}

#[tokio::test]
async fn a_request_with_the_cookie_of_another_address_gets_a_shorter_reply_and_starts_no_batch() {
    let relay = Fixture::start(create_relay_limits());
    let (owner, client) = (Client::connect(&relay).await, Client::connect(&relay).await);
    let (_, cookie, _) = owner.request_claim(None).await;
    let datagram =
        DatagramRequest::Relay { tag: TAG, cookie, request: create_request(&[&relay.address]) }.encode();
    client.socket.send(&datagram).await.unwrap();
    let reply = client.receive_datagram().await;
    assert_eq!(DatagramReply::decode(&reply), Some(DatagramReply::Unavailable { tag: TAG }));
    assert!(reply.len() < datagram.len());
    assert_eq!(relay.read_counter("relay_batches").await, 0);
}

#[tokio::test]
async fn an_idle_relay_and_a_full_batch_start_at_once_with_one_request_per_peer() {
    let relay = Fixture::start(ServerLimits { relay_batch_interval: 2 * TIMEOUT, ..create_relay_limits() });
    let machines = join_all((1..=9).map(|key_byte| MockMachine::start(&relay, key_byte))).await;
    let peers = Vec::from_iter(machines.iter().map(|machine| &machine.address));
    set_peers(&relay, &peers).await;
    assert_eq!(fetch_presence(&relay, &[&relay.address]).await, [true]);

    // Each client's datagrams fit the smallest default socket buffer.
    let mut clients = Vec::new();
    for _ in 0..MAXIMUM_RELAY_BATCH_LENGTH / 32 {
        let (client, requests) =
            (Client::connect(&relay).await, [(); 32].map(|()| create_request(&peers[..8])));
        let (_, cookie, _) = client.request_claim(None).await;
        for (index, request) in (0..).zip(requests.clone()) {
            let tag = Tag { request: index, ..TAG };
            client.socket.send(&DatagramRequest::Relay { tag, cookie, request }.encode()).await.unwrap();
        }
        clients.push((client, requests));
    }
    let mut roots = BTreeSet::new();
    for (client, requests) in clients {
        for _ in &requests {
            let reply = DatagramReply::decode(&client.receive_datagram().await);
            let Some(DatagramReply::Data { tag, chunk }) = reply else { panic!("{reply:?}") };
            assert!(chunk.body_length <= CHUNK_LENGTH, "8 claims take {} bytes", chunk.body_length);
            let (request, reply) = (&requests[tag.request as usize], decode(&chunk.bytes).unwrap());
            assert!(verify_reply(&relay, &peers[..8], request, &reply).iter().all(Option::is_some));
            roots.insert(reply.compute_root(&request.nonce).unwrap());
        }
    }
    assert_eq!((roots.len(), relay.read_counter("relay_batches").await), (1, 2));
    machines[..8].iter().for_each(|machine| assert_eq!(machine.list_distinct_nonces(), roots));
    assert_eq!(machines[8].list_distinct_nonces().len(), 0);
    let received_count: usize =
        machines.iter().map(|machine| machine.state.lock().received_nonces.len()).sum();
    assert_eq!(received_count as u64, 8 + relay.read_counter("relay_retransmissions").await);
}

#[tokio::test]
async fn a_connection_gets_earlier_responses_before_the_relayed_claims() {
    let relay = Fixture::start(create_relay_limits());
    let machine = MockMachine::start(&relay, 1).await;
    let peers = [&machine.address, &relay.address];
    set_peers(&relay, &peers[..1]).await;
    machine.set_reaction(Reaction::Ignore);
    let request = create_request(&peers);
    let requests =
        [Request::Claim, Request::Relay(request.clone()), Request::Details].iter().map(encode).collect();
    let (mut connection, first) = relay.connect(&Request::Batch { tip: None, requests }).await.unwrap();
    assert!(matches!(decode(&first), Ok(Response::Claim(_))));
    machine.set_reaction(Reaction::Answer);
    let messages = read_messages(&mut connection, 2).await.unwrap();
    assert!(matches!(decode(&messages[1]), Ok(Response::Details { .. })));
    let (_, handshake_response) = relay.connect(&Request::Relay(request.clone())).await.unwrap();
    for message in [&messages[0], &handshake_response] {
        let Ok(Response::RelayedClaims(reply)) = decode(message) else { panic!("expected relayed claims") };
        assert!(verify_reply(&relay, &peers, &request, &reply).iter().all(Option::is_some));
    }

    let oversized = Request::Relay(create_request(&[&relay.address; MAXIMUM_RELAYED_PEERS + 1]));
    assert!(exchange_messages(&mut connection, &oversized, 1).await.is_err());
    relay.wait_for_refusals("invalid", 1).await;
}

#[tokio::test]
async fn a_joint_bundle_gets_the_update_of_the_claimed_tip_and_then_the_claims_in_its_last_packet() {
    let relay = Fixture::start(create_relay_limits());
    let (client, request) = (Client::connect(&relay).await, create_request(&[&relay.address]));
    let (claim, cookie, _) = client.request_claim(None).await;
    let (snapshot, relay_tag) = (relay.node.load_snapshot(), Tag { request: 1, ..TAG });
    let mut packed_count = 0;
    let tips = [([0; 20], 0), (shorten_hash(&claim.tip.compute_hash()), 500)];
    let heights = (0..claim.tip.header.height).step_by(256);
    for (rounded_height, (tip, omitted_length)) in heights.flat_map(|height| tips.map(|tip| (height, tip))) {
        let range = ByteRange { rounded_height, offset: 0, length: LARGE_CHUNKS_LENGTH };
        let mut packet = extend_bundle(
            &DatagramRequest::Data { tag: TAG, tip, range, cookie, checksum: None }.encode(),
            &DatagramRequest::Relay { tag: relay_tag, cookie, request: request.clone() }.encode(),
        )
        .unwrap();
        mark_joint_bundle(&mut packet, 500);
        client.socket.send(&packet).await.unwrap();
        let (mut update, mut claims) = (Vec::new(), None);
        while claims.is_none() {
            for (index, reply) in split_replies(&client.receive_datagram().await).enumerate() {
                match DatagramReply::decode(reply) {
                    Some(DatagramReply::Data { tag: TAG, chunk }) => update.extend(chunk.bytes),
                    Some(DatagramReply::Data { chunk, .. }) => claims = decode(&chunk.bytes).ok(),
                    reply => panic!("{reply:?}"),
                }
                packed_count += index;
            }
        }
        let expected = encode(&Update::build(snapshot.prover(), rounded_height).unwrap());
        assert_eq!(update, expected[..expected.len() - omitted_length]);
        assert_eq!(verify_reply(&relay, &[&relay.address], &request, &claims.unwrap()), [Some(claim)]);
    }
    assert!(packed_count > 0);
}
