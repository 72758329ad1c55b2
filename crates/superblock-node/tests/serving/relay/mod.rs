//! Relayed claims. A relay that its own list lacks sends no probes, so its requests can be counted.

mod attestations;
mod failures;
mod links;
mod mock_machine;
mod requests;

use superblock_node::server::ServerLimits;
use superblock_wire::{
    Claim, NetworkFile, PeerAddress,
    datagram::DatagramRequest,
    decode,
    relay::{RelayRequest, RelayedClaims, shorten_key},
};

use crate::{
    datagrams::{Client, TAG},
    fixture::*,
};

/// Returns limits with which a test fails if the relay waits for its timeout, and no link closes.
fn create_relay_limits() -> ServerLimits {
    ServerLimits { relay_timeout: 2 * TIMEOUT, relay_link_timeout: 2 * TIMEOUT, ..create_limits() }
}

/// The number of other keys in `peers` must differ from the previous list's.
async fn set_peers(relay: &Fixture, peers: &[&PeerAddress]) {
    let peers = Vec::from_iter(peers.iter().copied().cloned());
    let expected_count = superblock_wire::count_peers(&peers) - usize::from(peers.contains(&relay.address));
    relay.node.peer_list().set_configured_peers(&NetworkFile::new(relay.consensus.clone()), &peers);
    wait_until(async || relay.read_metric("superblock_relay_peers").await as usize == expected_count).await;
}

fn create_request(peers: &[&PeerAddress]) -> RelayRequest {
    RelayRequest { nonce: rand::random(), peers: peers.iter().map(|peer| shorten_key(&peer.key)).collect() }
}

/// Returns the claim of each of `peers`, and checks that all claims in `reply` verify.
fn verify_reply(
    relay: &Fixture,
    peers: &[&PeerAddress],
    request: &RelayRequest,
    reply: &RelayedClaims,
) -> Vec<Option<Claim>> {
    let (root, mut claims) = (reply.compute_root(&request.nonce).unwrap(), vec![None; peers.len()]);
    for (position, signed) in reply.list_claims() {
        let PeerAddress { key, signing_key, .. } = peers[position];
        let verified = signed.verify(&relay.consensus.genesis().hash, key, &signing_key.unwrap(), &root);
        claims[position] = Some(verified.expect("a relay forwards only valid claims").0);
    }
    claims
}

async fn fetch_body(relay: &Fixture, request: &RelayRequest) -> Vec<u8> {
    let client = Client::connect(relay).await;
    let (_, cookie, _) = client.request_claim(None).await;
    client.request_body(DatagramRequest::Relay { tag: TAG, cookie, request: request.clone() }).await.unwrap()
}

async fn fetch_claims(relay: &Fixture, peers: &[&PeerAddress]) -> Vec<Option<Claim>> {
    let request = create_request(peers);
    verify_reply(relay, peers, &request, &decode(&fetch_body(relay, &request).await).unwrap())
}

/// Returns, for each of `peers`, whether its claim is relayed.
async fn fetch_presence(relay: &Fixture, peers: &[&PeerAddress]) -> Vec<bool> {
    fetch_claims(relay, peers).await.iter().map(Option::is_some).collect()
}
