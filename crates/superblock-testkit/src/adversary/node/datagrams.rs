//! Performs an adversary's actions on its UDP socket.

use std::{net::SocketAddr, sync::Arc};

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use superblock_wire::{
    KeyPair,
    transport::datagram::{DatagramRequest, MAXIMUM_REQUEST_SIZE},
};
use tokio::{net::UdpSocket, time::sleep};

use super::RecentAdversaries;
use crate::adversary::{Action, Adversary, Session};

pub(super) async fn serve_datagrams(socket: UdpSocket, key_pair: Arc<KeyPair>, recent: RecentAdversaries) {
    let (socket, mut buffer) = (Arc::new(socket), [0; MAXIMUM_REQUEST_SIZE + 1]);
    for seed in 0.. {
        let Ok((length, client)) = socket.recv_from(&mut buffer).await else { continue };
        let Some(request) = DatagramRequest::decode(&buffer[..length]) else { continue };
        let (socket, key_pair, adversary) = (socket.clone(), key_pair.clone(), recent.borrow()[0].clone());
        tokio::spawn(async move {
            if let Err(error) = answer_request(&socket, client, &key_pair, adversary, request, seed).await {
                tracing::debug!("cannot answer a datagram: {error:#}");
            }
        });
    }
}

async fn answer_request(
    socket: &UdpSocket,
    client: SocketAddr,
    key_pair: &KeyPair,
    adversary: Arc<Adversary>,
    request: DatagramRequest,
    seed: u64,
) -> anyhow::Result<()> {
    let genesis_hash = adversary.honest_chain().consensus().genesis().hash;
    let actions = match request {
        DatagramRequest::Probe(_) => adversary.respond_to_probe(&mut Pcg64Mcg::seed_from_u64(seed)),
        DatagramRequest::Claim(_) => Session::new(adversary, seed).respond_to_claim_datagram(),
    };
    for action in actions {
        let datagram = match (action, request) {
            (Action::Send(claim), DatagramRequest::Claim(request)) => {
                request.encrypt_reply(&genesis_hash, key_pair, &claim)?
            }
            (Action::SendRaw(bytes), _) => bytes,
            (Action::Delay(duration), _) => {
                sleep(duration).await;
                continue;
            }
            (action, _) => unreachable!("{action:?} is not a step of a datagram's script"),
        };
        socket.send_to(&datagram, client).await?;
    }
    Ok(())
}
