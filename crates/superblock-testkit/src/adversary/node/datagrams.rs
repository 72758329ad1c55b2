//! Sends an adversary's replies on its UDP socket, or forwards the requests to the backend.

use std::{collections::HashSet, net::SocketAddr, sync::Arc};

use superblock_client::io::UdpSockets;
use superblock_wire::{
    PeerAddress,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, PeerRequest, split_bundle},
};
use tokio::{net::UdpSocket, sync::watch, time::sleep};

use super::{context::NodeContext, schedule::Audience};
use crate::{adversary::source::HostileSource, link::DatagramForwarder};

pub(super) async fn serve_datagrams(socket: UdpSocket, node: Arc<NodeContext>) {
    let (socket, mut buffer) = (Arc::new(socket), [0; MAXIMUM_DATAGRAM_SIZE]);
    let mut forwarder = node.backend_address.map(|address| {
        let backend = PeerAddress::new(node.key_pair.public_key(), address);
        DatagramForwarder::new(socket.clone(), backend, watch::channel(false).1)
    });
    // A monitor gets its cookie with a relay's request, and then asks like a client.
    let mut node_addresses = HashSet::new();
    for seed in 0.. {
        let Ok((length, sender)) = socket.recv_from(&mut buffer).await else { continue };
        let datagram = &buffer[..length];
        if let Some(forwarder) = &mut forwarder {
            match (PeerRequest::decode(datagram), DatagramRequest::decode(datagram)) {
                (Some(_), _) => _ = node_addresses.insert(sender),
                // A client has taken over the port.
                (None, Some(DatagramRequest::Hello { .. } | DatagramRequest::Claim { .. })) => {
                    _ = node_addresses.remove(&sender)
                }
                _ => {}
            }
            let audience = node.get_audience();
            if audience == Audience::Nobody
                || (audience == Audience::Clients && node_addresses.contains(&sender))
            {
                forwarder.forward_datagram(sender, datagram, || Box::<UdpSockets>::default());
                continue;
            }
        }
        for datagram in split_bundle(datagram) {
            let mut source = node.create_source();
            match DatagramRequest::decode(datagram) {
                Some(
                    DatagramRequest::Attest { request, .. }
                    | DatagramRequest::Hello { attest: Some(request), .. },
                ) => {
                    // A hello reply does not wait for the monitors.
                    let is_hello_reply = |reply: &[u8]| {
                        matches!(DatagramReply::decode(reply), Some(DatagramReply::Hello { .. }))
                    };
                    send_replies(
                        &socket,
                        sender,
                        &node,
                        node.create_source(),
                        datagram,
                        seed,
                        is_hello_reply,
                    )
                    .await;
                    let (socket, node, datagram) = (socket.clone(), node.clone(), datagram.to_vec());
                    tokio::spawn(async move {
                        if let Some(relayed) = node.relay_attestations(&request).await {
                            source.relayed_attestations = relayed;
                            send_replies(&socket, sender, &node, source, &datagram, seed, |reply| {
                                !is_hello_reply(reply)
                            })
                            .await;
                        }
                    });
                    continue;
                }
                Some(DatagramRequest::Attestation { .. }) => {
                    source.attestation = Some(node.build_attestation())
                }
                _ => {}
            }
            send_replies(&socket, sender, &node, source, datagram, seed, |_| true).await;
        }
    }
}

async fn send_replies(
    socket: &Arc<UdpSocket>,
    client: SocketAddr,
    node: &NodeContext,
    source: HostileSource,
    datagram: &[u8],
    seed: u64,
    is_selected: impl Fn(&[u8]) -> bool,
) {
    let replies = source.respond_to_datagram(&node.key_pair, datagram, seed);
    for (delay, reply) in replies.into_iter().filter(|(_, reply)| is_selected(reply)) {
        let socket = socket.clone();
        let send_reply = async move {
            if let Err(error) = socket.send_to(&reply, client).await {
                tracing::debug!("cannot answer a datagram: {error}");
            }
        };
        if delay.is_zero() {
            send_reply.await;
        } else {
            tokio::spawn(async move {
                sleep(delay).await;
                send_reply.await;
            });
        }
    }
}
