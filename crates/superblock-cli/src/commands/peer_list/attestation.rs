//! Asks a monitor directly for its attestation, as a relay does.

use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use futures_util::future::select_ok;
use superblock_chain::Hash;
use superblock_net::dial::{get_system_resolver, resolve_host};
use superblock_wire::{
    PeerAddress,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, Tag},
};
use tokio::{net::UdpSocket, time::timeout};

use super::probe::{Finding, MachineStatus};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);

/// Repeats `request` until `address` replies to it.
async fn exchange_datagram(address: SocketAddr, request: &DatagramRequest) -> io::Result<DatagramReply> {
    let local_ip =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let (socket, mut buffer) =
        (UdpSocket::bind(SocketAddr::new(local_ip, 0)).await?, [0; MAXIMUM_DATAGRAM_SIZE]);
    socket.connect(address).await?;
    loop {
        socket.send(&request.encode()).await?;
        if let Ok(length) = timeout(RESEND_INTERVAL, socket.recv(&mut buffer)).await
            && let Some(reply) = DatagramReply::decode(&buffer[..length?])
            && reply.get_tag() == request.get_tag()
        {
            return Ok(reply);
        }
    }
}

/// Returns the fault of `monitor`, unless it gives a valid and ready attestation within `time_limit`.
pub(super) async fn probe_attestation(
    monitor: &PeerAddress,
    genesis_hash: &Hash,
    time_limit: Duration,
) -> Option<Finding> {
    let nonce = rand::random();
    let request = DatagramRequest::Attestation { tag: Tag { session: rand::random(), request: 0 }, nonce };
    let exchange = async {
        let addresses = resolve_host(&get_system_resolver(), &monitor.host, monitor.port).await.ok()?;
        let exchanges =
            Vec::from_iter(addresses.iter().map(|address| Box::pin(exchange_datagram(*address, &request))));
        Some((!exchanges.is_empty()).then(|| select_ok(exchanges))?.await.ok()?.0)
    };
    let cause = match timeout(time_limit, exchange).await.ok().flatten() {
        Some(DatagramReply::Attestation { signed, .. }) => {
            match monitor.signing_key.and_then(|key| signed.verify(genesis_hash, &monitor.key, &key, &nonce))
            {
                Some(attestation) if attestation.claim.is_ready => return None,
                Some(_) => {
                    "its attestation is not ready: its node must be ready, and hear more than half of the peers"
                }
                None => "its attestation does not verify with its listed key",
            }
        }
        Some(_) => "it gives no attestation, because its own list does not name it as a monitor",
        None => "it does not answer a request for its attestation",
    };
    Some(Finding::new(MachineStatus::Unattested, cause))
}
