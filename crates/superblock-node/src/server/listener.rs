//! The listening sockets and the accept loop, which the HTTP API uses too.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    os::fd::OwnedFd,
    sync::Arc,
    time::Duration,
};

use ipnet::IpNet;
use socket2::SockRef;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::{coop::unconstrained, yield_now},
};

use super::{
    connection_table::{ConnectionSlot, ConnectionTable},
    datagram_socket::BoundSocket,
};

/// It holds the connections of one turn of a starved worker. The listener's filter drops the SYNs of an overloaded
/// machine by source, and a full backlog would drop everyone's alike.
const BACKLOG_LENGTH: u32 = 1024;
/// The pause after the process runs out of descriptors or memory.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// The TCP ports that are tried for port 0, because the same UDP port can be in use.
const FREE_PORT_ATTEMPT_COUNT: usize = 64;

/// The TCP and UDP sockets of a proof server, which share an address.
pub struct ServerSockets {
    pub(super) listener: TcpListener,
    pub(super) datagram_socket: BoundSocket,
    address: SocketAddr,
    /// The HTTP listener for the public, and its trusted proxies.
    pub(super) public_http: Option<(TcpListener, Vec<IpNet>)>,
    /// The local IP address of the sockets that ask other nodes for claims.
    pub(crate) source_ip: Option<IpAddr>,
}

impl ServerSockets {
    /// Binds both sockets. Port 0 selects a port that is free for both.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let bind_once = || {
            let listener = bind_listener(address)?;
            let address = listener.local_addr()?;
            let datagram_socket = BoundSocket::bind(address)
                .map_err(|cause| io::Error::new(cause.kind(), format!("UDP: {cause}")))?;
            Ok(Self { listener, datagram_socket, address, public_http: None, source_ip: None })
        };
        let retry_count = if address.port() == 0 { FREE_PORT_ATTEMPT_COUNT - 1 } else { 0 };
        (0..retry_count).find_map(|_| bind_once().ok()).map_or_else(bind_once, Ok)
    }

    /// Also serves the WebSocket, `/health` and `/live` on `listener`. Only `trusted_proxies` can name a client's address.
    pub fn add_public_listener(&mut self, listener: TcpListener, trusted_proxies: Vec<IpNet>) {
        self.public_http = Some((listener, trusted_proxies));
    }

    /// Returns the bound address.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}

/// Listens on `address` with the socket options that accepted connections inherit.
pub fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(cfg!(unix))?;
    let options = SockRef::from(&socket);
    options.set_tcp_nodelay(true)?;
    #[cfg(target_os = "linux")]
    {
        // These bound the kernel memory of a client that stops reading, also after the close.
        options.set_tcp_notsent_lowat(16 << 10)?;
        options.set_tcp_user_timeout(Some(Duration::from_secs(60)))?;
    }
    socket.bind(address)?;
    let listener = socket.listen(BACKLOG_LENGTH)?;
    // The response carries the request's acknowledgement. `listen` resets this option.
    #[cfg(target_os = "linux")]
    SockRef::from(&listener).set_tcp_quickack(false)?;
    Ok(listener)
}

/// Shortens the backlog of `listener` to `length`, or restores it.
pub(super) fn limit_backlog(listener: &OwnedFd, length: Option<u32>) {
    let length = length.map_or(BACKLOG_LENGTH, |length| length.min(BACKLOG_LENGTH));
    if let Err(error) = SockRef::from(listener).listen(length as i32) {
        tracing::debug!(%error, length, "cannot change the backlog of the listener");
    }
}

/// Spawns `serve` for each connection. A task ends when `table` evicts it or is dropped.
pub(crate) async fn accept_connections<F>(
    listener: TcpListener,
    table: Arc<ConnectionTable>,
    serve: impl Fn(TcpStream, ConnectionSlot) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    // The runtime's own budget would leave most of a full backlog until after the next turn of a worker.
    for index in (0..BACKLOG_LENGTH).cycle() {
        if index == 0 {
            yield_now().await;
        }
        let descriptor = unconstrained(table.reserve_descriptor()).await;
        match unconstrained(listener.accept()).await {
            Ok((stream, address)) => table.spawn_connection(address, descriptor, |slot| serve(stream, slot)),
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::ConnectionAborted | io::ErrorKind::ConnectionReset
                ) => {}
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsFd;

    use super::*;

    #[tokio::test]
    async fn a_limited_backlog_completes_few_connects_until_it_is_restored() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let (address, descriptor) =
            (listener.local_addr().unwrap(), listener.as_fd().try_clone_to_owned().unwrap());
        let count_connects = |timeout| {
            (0..20).map_while(|_| std::net::TcpStream::connect_timeout(&address, timeout).ok()).count()
        };
        limit_backlog(&descriptor, Some(2));
        assert!(count_connects(Duration::from_millis(200)) < 10);
        limit_backlog(&descriptor, None);
        assert_eq!(count_connects(Duration::from_secs(30)), 20);
    }
}
