//! Opens the stream to a peer: directly, through a SOCKS5 proxy or with the caller's dialer.

use std::{io, net::SocketAddr};

use futures_util::future::BoxFuture;
use rand::Rng;
use superblock_client_core::wallet::create_generator;
use superblock_net::{
    dial::{connect_first, get_error_kind, resolve_host},
    websocket::connect_websocket,
};
use superblock_wire::{EntryAddress, PeerAddress};
use tokio::net::{TcpSocket, TcpStream};

use super::socks::open_tunnel;
use crate::{Environment, Stream};

/// Bounds the bytes that a peer can put on the link before the client reads them. A whole proof fits.
const RECEIVE_BUFFER_BYTES: u32 = 24 * 1024;

/// Returns the SOCKS5 password of one call. Tor then shares no circuit, and so no exit, with another call.
pub(super) fn draw_proxy_password() -> u128 {
    create_generator().random()
}

/// A `resolved_address` gets no further lookup: the query for a NAT64 prefix would count as a pending connect.
pub(super) fn open_stream(
    environment: &Environment,
    peer: &PeerAddress,
    resolved_address: Option<SocketAddr>,
    proxy_password: u128,
) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
    if let Some(dialer) = &environment.dialer {
        return dialer(peer);
    }
    let (environment, peer) = (environment.clone(), peer.clone());
    Box::pin(async move {
        let stream = match resolved_address {
            Some(address) => connect_first(&[address], configure_socket).await?,
            None => connect_to_peer(&environment, &peer, proxy_password).await?,
        };
        Ok(Box::new(stream) as Box<dyn Stream>)
    })
}

/// Returns `stream`, or the WebSocket of `entry` on it.
pub(super) fn add_websocket(
    stream: BoxFuture<'static, io::Result<Box<dyn Stream>>>,
    entry: Option<EntryAddress>,
) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
    let Some(entry) = entry else { return stream };
    Box::pin(async move { connect_websocket(stream.await?, &entry).await })
}

/// Opens a TCP stream to `peer`. It ignores `environment.dialer`, so a dialer can wrap it.
pub async fn dial_tcp(environment: &Environment, peer: &PeerAddress) -> io::Result<TcpStream> {
    connect_to_peer(environment, peer, draw_proxy_password()).await
}

async fn connect_to_peer(
    environment: &Environment,
    peer: &PeerAddress,
    proxy_password: u128,
) -> io::Result<TcpStream> {
    match environment.socks5_proxy {
        Some(proxy) => Box::pin(connect_through_proxy(proxy, peer, proxy_password)).await.map_err(|cause| {
            io::Error::new(get_error_kind(&cause), format!("SOCKS5 proxy {proxy}: {cause}"))
        }),
        None => {
            let addresses = resolve_host(&environment.resolver, &peer.host, peer.port).await?;
            connect_first(&addresses, configure_socket).await
        }
    }
}

/// Sets the options of a wallet's connection, for a dialer that binds its own `socket`.
pub fn configure_socket(socket: &TcpSocket) -> io::Result<()> {
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    // Closing sends one reset: it stops a flooding peer at once and leaves no TIME_WAIT entry.
    socket.set_zero_linger()?;
    // Apple's systems refuse this option before the connect, and then work as they do without it.
    #[cfg(unix)]
    let _ = socket2::SockRef::from(socket).set_tcp_mss(superblock_net::dial::MAXIMUM_SEGMENT_BYTES);
    // The first request carries the last acknowledgement of the TCP handshake.
    #[cfg(any(target_os = "android", target_os = "linux"))]
    socket2::SockRef::from(socket).set_tcp_quickack(false)?;
    Ok(())
}

pub(super) async fn connect_to_proxy(proxy: SocketAddr) -> io::Result<TcpStream> {
    // `HostUnreachable` is reserved for the proxy's reply about the peer.
    connect_first(&[proxy], configure_socket).await.map_err(|cause| match cause.kind() {
        io::ErrorKind::HostUnreachable | io::ErrorKind::TimedOut => {
            io::Error::new(io::ErrorKind::NetworkUnreachable, cause)
        }
        _ => cause,
    })
}

async fn connect_through_proxy(
    proxy: SocketAddr,
    peer: &PeerAddress,
    password: u128,
) -> io::Result<TcpStream> {
    let mut stream = connect_to_proxy(proxy).await?;
    open_tunnel(&mut stream, peer, password).await?;
    Ok(stream)
}
