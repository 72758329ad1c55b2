//! Opens the TCP stream to a peer, directly or through a SOCKS5 proxy.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use futures_util::future::{select_all, select_ok};
use superblock_wire::{Host, PeerAddress};
use tokio::net::{TcpSocket, TcpStream};
use tokio_socks::{TargetAddr, tcp::Socks5Stream};

use super::timing::{HEDGE_ATTEMPT_COUNT, HEDGE_DELAY};
use crate::Environment;

/// Bounds the bytes that a peer can put on the link before the client reads them. A whole proof fits.
const RECEIVE_BUFFER_BYTES: u32 = 24 * 1024;
/// The delay between attempts on the addresses of one host name, as in RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);
const MAXIMUM_ADDRESSES_PER_NAME: usize = 4;

/// Opens a TCP stream to `peer`. It ignores `environment.dialer`, so a dialer can wrap it.
pub async fn dial_tcp(environment: &Environment, peer: &PeerAddress) -> io::Result<TcpStream> {
    match (environment.socks5_proxy, &peer.host) {
        (Some(proxy), _) => Box::pin(connect_through_proxy(proxy, peer)).await,
        (None, Host::Ip(ip_address)) => connect_socket((*ip_address, peer.port).into()).await,
        (None, Host::Name(name)) => connect_any(environment.resolve_name(name).await?, peer.port).await,
    }
}

async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    hedge_attempts(|| connect_once(address)).await
}

/// Returns the first result of staggered attempts. See `journal/transport.md`.
pub(super) async fn hedge_attempts<F: Future>(start_attempt: impl Fn() -> F) -> F::Output {
    let start_attempt = &start_attempt;
    let attempts = (0..HEDGE_ATTEMPT_COUNT).map(|index| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(HEDGE_DELAY * index).await;
            }
            start_attempt().await
        })
    });
    select_all(attempts).await.0
}

async fn connect_once(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.set_nodelay(true)?;
    // Closing sends one reset: it stops a flooding peer at once and leaves no TIME_WAIT entry.
    socket.set_zero_linger()?;
    // The first request carries the last acknowledgement of the TCP handshake.
    #[cfg(any(target_os = "android", target_os = "linux"))]
    socket2::SockRef::from(&socket).set_tcp_quickack(false)?;
    socket.connect(address).await
}

/// Tries the addresses at intervals, alternating their families, so that a network that drops all
/// IPv6 packets costs one [`ATTEMPT_DELAY`].
async fn connect_any(ip_addresses: Vec<IpAddr>, port: u16) -> io::Result<TcpStream> {
    let Some(first) = ip_addresses.first() else {
        return Err(io::Error::new(io::ErrorKind::NotFound, "the host name has no address"));
    };
    let (preferred, other): (Vec<IpAddr>, _) =
        ip_addresses.iter().partition(|ip| ip.is_ipv4() == first.is_ipv4());
    let alternated =
        (0..ip_addresses.len()).flat_map(|index| [preferred.get(index), other.get(index)]).flatten();
    let attempts = alternated.take(MAXIMUM_ADDRESSES_PER_NAME).zip(0..).map(|(&ip_address, index)| {
        Box::pin(async move {
            if index > 0 {
                tokio::time::sleep(ATTEMPT_DELAY * index).await;
            }
            connect_socket((ip_address, port).into()).await
        })
    });
    let connection = select_ok(attempts);
    Ok(connection.await?.0)
}

async fn connect_through_proxy(proxy: SocketAddr, peer: &PeerAddress) -> io::Result<TcpStream> {
    let target = match &peer.host {
        Host::Ip(ip_address) => TargetAddr::Ip((*ip_address, peer.port).into()),
        Host::Name(name) => TargetAddr::Domain(name.into(), peer.port),
    };
    let create_error =
        |cause: &dyn std::error::Error| io::Error::other(format!("SOCKS5 proxy {proxy}: {cause}"));
    let stream = connect_socket(proxy).await.map_err(|cause| create_error(&cause))?;
    let tunnel =
        Socks5Stream::connect_with_socket(stream, target).await.map_err(|cause| create_error(&cause))?;
    Ok(tunnel.into_inner())
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use tokio::time::{Instant, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_unanswered_connect_is_repeated_a_bounded_number_of_times() {
        for (lost_count, expected_attempt_count, expected_delay_ms) in
            [(0, 1, Some(0)), (1, 2, Some(300)), (2, 3, Some(600)), (3, 3, None)]
        {
            let (attempt_count, start_time) = (Cell::new(0), Instant::now());
            let connection = hedge_attempts(|| async {
                if attempt_count.replace(attempt_count.get() + 1) < lost_count {
                    pending::<()>().await;
                }
                start_time.elapsed().as_millis()
            });
            assert_eq!(timeout(Duration::from_secs(60), connection).await.ok(), expected_delay_ms);
            assert_eq!(attempt_count.get(), expected_attempt_count);
        }
    }
}
