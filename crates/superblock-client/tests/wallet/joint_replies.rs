//! Syncs at a node with a queue, which sends a part of the update with the attestations and the rest with the claims.

use std::{
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    task::{Context, Poll},
    time::Duration,
};

use superblock_client::DatagramSocket;
use superblock_proof::Prover;
use superblock_responder::{TipSource, split_body, split_body_without_tail};
use superblock_wire::{
    PeerAddress, RelayedAttestations,
    datagram::{
        DatagramReply, DatagramRequest, LARGE_CHUNK_LENGTH, LARGE_CHUNKS_LENGTH, find_joint_tail_length,
        get_segment_size, pack_reply, split_bundle,
    },
    decode,
    message::shorten_hash,
};
use tokio::{sync::mpsc, time::Instant};

use crate::support::*;

/// Returns the packets of `peer` for a joint bundle, or `None` for any other `packet`.
async fn answer_joint_bundle(peer: &MockPeer, packet: &[u8]) -> Option<Vec<Vec<u8>>> {
    let (tail_length, requests) = (find_joint_tail_length(packet)?, Vec::from_iter(split_bundle(packet)));
    let DatagramRequest::Data { tag, tip, range, checksum, .. } = DatagramRequest::decode(requests[0])?
    else {
        return None;
    };
    let (claims, own_tip) =
        (peer.answer_datagram(requests[1]).await.remove(0), peer.get_current_prover().tip());
    let update = peer.find_update(&shorten_hash(&own_tip.hash), range.rounded_height, checksum)?;
    let tail_length = if tip == shorten_hash(&own_tip.hash) { tail_length } else { 0 };
    let replies = split_body_without_tail(tag, &update, 0, range.length, tail_length);
    let mut bytes = replies.fold(Vec::new(), |bytes, reply| reply.append_to(bytes));
    let claims = (!pack_reply(&mut bytes, &claims)).then_some(claims);
    Some(bytes.chunks(get_segment_size(&bytes)).map(<[u8]>::to_vec).chain(claims).collect())
}

/// Returns `reply` with the tail that `request` asks for.
fn add_tail(peer: &MockPeer, request: &DatagramRequest, reply: &[u8]) -> Option<Vec<u8>> {
    let (DatagramRequest::Attest { tail: Some(tail), .. }, DatagramReply::Data { tag, chunk }) =
        (request, DatagramReply::decode(reply)?)
    else {
        return None;
    };
    let relayed: RelayedAttestations = decode(&chunk.bytes).unwrap();
    let update = peer.find_update(&relayed.find_common_tip()?, tail.rounded_height, tail.checksum)?;
    let body = relayed.encode_with_tail(&update, LARGE_CHUNK_LENGTH as usize)?;
    split_body(tag, &body, 0, LARGE_CHUNKS_LENGTH).next().map(|reply| reply.encode())
}

struct JointSocket {
    peers: Vec<Arc<MockPeer>>,
    /// The packets in both directions.
    packet_count: Arc<AtomicUsize>,
    /// The tip of all nodes from the joint bundle on.
    next_prover: Arc<Prover>,
    sender: mpsc::UnboundedSender<(SocketAddr, Vec<u8>)>,
    receiver: mpsc::UnboundedReceiver<(SocketAddr, Vec<u8>)>,
}

impl DatagramSocket for JointSocket {
    fn send_datagram(&mut self, address: &PeerAddress, packet: &[u8]) -> io::Result<()> {
        if find_joint_tail_length(packet).is_some() {
            self.peers.iter().for_each(|peer| peer.set_prover(&self.next_prover));
        }
        let (peer, source) = (find_peer(&self.peers, address), address.to_socket_address().unwrap());
        let (packet, sender, count) = (packet.to_vec(), self.sender.clone(), self.packet_count.clone());
        tokio::spawn(async move {
            let replies = match answer_joint_bundle(&peer, &packet).await {
                Some(replies) => replies,
                None => peer.answer_datagram(&packet).await,
            };
            let request = DatagramRequest::decode(&packet);
            // A hello and its ticket do not count.
            let is_counted = !matches!(request, Some(DatagramRequest::Hello { .. }));
            count.fetch_add((1 + replies.len()) * usize::from(is_counted), Ordering::Relaxed);
            for reply in replies {
                let with_tail = request.as_ref().and_then(|request| add_tail(&peer, request, &reply));
                sender.send((source, with_tail.unwrap_or(reply))).ok();
            }
        });
        Ok(())
    }

    fn poll_datagram(&mut self, context: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        self.receiver.poll_recv(context).map(Option::unwrap)
    }
}

#[tokio::test(start_paused = true)]
async fn a_queued_sync_sends_two_packets_and_gets_full_ones_also_if_a_block_precedes_its_claims() {
    for (height, block_count) in
        (TIP_HEIGHT - 200..TIP_HEIGHT).step_by(25).flat_map(|own| [(own, 0), (own, 1)])
    {
        let (network, next_prover) =
            (TestNetwork::new(12).with_monitors(3), build_main_prover(height + block_count));
        network.set_prover(&build_main_prover(height));
        network.set_round_trip(Duration::from_millis(100));
        for peer in &network.peers {
            *peer.admission_time.lock().unwrap() = Some(Instant::now() + Duration::from_secs(5));
            peer.is_busy.store(true, Ordering::Relaxed);
        }
        let (mut options, packet_count) = (network.build_options(), Arc::<AtomicUsize>::default());
        let parts = (network.peers.clone(), packet_count.clone(), next_prover.clone());
        options.environment.datagram_socket = Some(Arc::new(move || {
            let ((peers, packet_count, next_prover), (sender, receiver)) =
                (parts.clone(), mpsc::unbounded_channel());
            Box::new(JointSocket { peers, packet_count, next_prover, sender, receiver })
        }));
        assert_eq!(expect_verified(&network.open_with_options(options)).await.tip, next_prover.tip());

        let update = network.peers[0].find_update(&shorten_hash(&next_prover.tip().hash), 0, None).unwrap();
        // The claims add under 800 bytes, and the tail saves more.
        let byte_count = update.len() + 800 * block_count as usize;
        let (count, limit) =
            (packet_count.load(Ordering::Relaxed), 3 + byte_count.div_ceil(LARGE_CHUNK_LENGTH as usize));
        assert!(count <= limit, "{count} packets, expected {limit} at height {height} + {block_count}");
        assert_eq!(network.count_connections(), 0);
    }
}
