//! Sends an adversary's replies on its UDP socket.

use std::sync::Arc;

use superblock_wire::{KeyPair, datagram::MAXIMUM_DATAGRAM_SIZE};
use tokio::{net::UdpSocket, time::sleep};

use super::{RecentAdversaries, create_source};

pub(super) async fn serve_datagrams(socket: UdpSocket, key_pair: Arc<KeyPair>, recent: RecentAdversaries) {
    let (socket, mut buffer) = (Arc::new(socket), [0; MAXIMUM_DATAGRAM_SIZE]);
    for seed in 0.. {
        let Ok((length, client)) = socket.recv_from(&mut buffer).await else { continue };
        for (delay, reply) in
            create_source(&recent, &key_pair).respond_to_datagram(&key_pair, &buffer[..length], seed)
        {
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
}
