//! A hostile node's own requests to the other listed nodes.

use std::{
    net::{Ipv4Addr, SocketAddr},
    time::Duration,
};

use superblock_wire::{
    PeerAddress, RelayedAttestations, SignedAttestation,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Nonce, Tag},
    relay::{RelayRequest, shorten_key},
};
use tokio::{
    net::UdpSocket,
    time::{Instant, sleep, timeout_at},
};

use super::context::NodeContext;

/// A node that has not answered within this time is left out.
const REPLY_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns `None` unless `peer` is on loopback, so that a hostile node sends nothing to a real network.
pub(super) fn find_loopback_address(peer: &PeerAddress) -> Option<SocketAddr> {
    peer.to_socket_address().filter(|address| address.ip().is_loopback())
}

pub(super) async fn bind_socket() -> Option<UdpSocket> {
    UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.ok()
}

/// Sends one request to each of `peers`, and returns the replies that arrive in time with the positions of their peers.
pub(super) async fn fetch_replies(
    peers: &[&PeerAddress],
    create_request: impl Fn(Tag) -> DatagramRequest,
) -> Vec<(usize, DatagramReply)> {
    let Some(socket) = bind_socket().await else { return Vec::new() };
    let (session, deadline) = (rand::random(), Instant::now() + REPLY_TIMEOUT);
    for (peer, request) in peers.iter().zip(0..) {
        if let Some(address) = find_loopback_address(peer) {
            socket.send_to(&create_request(Tag { session, request }).encode(), address).await.ok();
        }
    }
    let (mut replies, mut buffer) = (Vec::new(), [0; MAXIMUM_DATAGRAM_SIZE]);
    while replies.len() < peers.len()
        && let Ok(Ok(length)) = timeout_at(deadline, socket.recv(&mut buffer)).await
    {
        let reply = DatagramReply::decode(&buffer[..length]);
        let reply = reply.filter(|reply| {
            reply.get_tag().session == session && (reply.get_tag().request as usize) < peers.len()
        });
        replies.extend(reply.map(|reply| (reply.get_tag().request as usize, reply)));
    }
    replies
}

impl NodeContext {
    /// Returns the attestations of the listed monitors for `nonce`, each with its monitor.
    pub(super) async fn fetch_attestations(&self, nonce: Nonce) -> Vec<(&PeerAddress, SignedAttestation)> {
        let monitors = Vec::from_iter(&self.network.roles.monitors);
        let replies = fetch_replies(&monitors, |tag| DatagramRequest::Attestation { tag, nonce }).await;
        let select_attestation = |(position, reply): (usize, _)| match reply {
            DatagramReply::Attestation { signed, .. } => Some((monitors[position], signed)),
            _ => None,
        };
        replies.into_iter().filter_map(select_attestation).collect()
    }

    /// Returns the node's reply as an entry, or `None` if it sends none.
    pub(super) async fn relay_attestations(&self, request: &RelayRequest) -> Option<RelayedAttestations> {
        let fault = self.get_adversary().attestation_fault();
        sleep(fault.get_delay()?).await;
        let attestations = self.fetch_attestations(fault.create_batch(request).root()).await;
        Some(fault.build_reply(request, |position, nonce| match position {
            Some(position) => {
                let found = attestations
                    .iter()
                    .find(|(monitor, _)| shorten_key(&monitor.key) == request.peers[position]);
                found.map(|(_, signed)| signed.clone())
            }
            None => Some(self.build_attestation().sign(&self.network.genesis_hash(), &self.key_pair, &nonce)),
        }))
    }
}
