//! Requests by UDP, and their race against TCP.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
};

use superblock_wire::{
    Host, PeerAddress,
    transport::{ByteCounter, datagram::MAXIMUM_REPLY_SIZE},
};
use tokio::{
    io::Interest,
    net::UdpSocket,
    time::{Instant, sleep, sleep_until},
};

use super::{connector::PendingStream, timing::PROCESSING_ALLOWANCE};
use crate::{DatagramExchange, Environment};

/// Sends `request` to the first address of `peer` from a new UDP socket and returns the first
/// reply. It ignores the proxy and the dialers of `environment`, so a dialer can wrap it.
pub async fn exchange_udp(
    environment: &Environment,
    peer: &PeerAddress,
    request: &[u8],
) -> io::Result<Vec<u8>> {
    let ip_address = match &peer.host {
        Host::Ip(ip_address) => *ip_address,
        Host::Name(name) => *environment.resolve_name(name).await?.first().ok_or(io::ErrorKind::NotFound)?,
    };
    let local_ip: IpAddr =
        if ip_address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    // Sending before the socket is registered saves a wake-up for its writability.
    let socket = std::net::UdpSocket::bind((local_ip, 0))?;
    socket.set_nonblocking(true)?;
    socket.connect(SocketAddr::new(ip_address, peer.port))?;
    socket.send(request)?;
    let socket = UdpSocket::from_std(socket)?;
    let mut reply = vec![0; MAXIMUM_REPLY_SIZE];
    let interest = Interest::READABLE | Interest::ERROR;
    let length = socket
        .async_io(interest, || io::Read::read(&mut &*socket2::SockRef::from(&socket), &mut reply))
        .await?;
    reply.truncate(length);
    Ok(reply)
}

/// Sends `request` once, and returns the reply or error.
pub(super) async fn send_datagram(
    exchange: &DatagramExchange,
    peer: &PeerAddress,
    request: &[u8],
    counter: &ByteCounter,
) -> io::Result<Vec<u8>> {
    counter.record_sent(request.len());
    exchange(peer, request).await.inspect(|reply| counter.record_received(reply.len()))
}

/// Returns `reply`, unless `stream` is open and `fallback_time` has passed well before it. An early
/// stream opens at once, and any other at `fallback_time`.
pub(super) async fn prefer_datagram<T>(
    reply: impl Future<Output = T>,
    stream: &mut PendingStream,
    is_early: bool,
    fallback_time: Instant,
) -> Option<T> {
    let fallback = async {
        if is_early {
            stream.wait_until_done().await;
        }
        sleep_until(fallback_time).await;
        stream.wait_until_done().await;
        sleep(PROCESSING_ALLOWANCE).await;
    };
    tokio::select! {
        biased;
        reply = reply => Some(reply),
        () = fallback => None,
    }
}
