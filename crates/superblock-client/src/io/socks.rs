//! Connects through a SOCKS5 proxy, and tells the proxy's own failures from those of the peer.

use std::{
    io,
    pin::{Pin, pin},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    task::{Context, Poll},
    time::Duration,
};

use superblock_wire::{Host, PeerAddress};
use tokio::{
    io::{AsyncWrite, join},
    net::{TcpStream, tcp::WriteHalf},
    time::timeout,
};
use tokio_socks::{Error::*, TargetAddr, tcp::Socks5Stream};

/// Version 5, the command CONNECT and a reserved byte.
const CONNECT_PREFIX: [u8; 3] = [5, 1, 0];
/// The version of the authentication by password.
const CREDENTIALS_PREFIX: [u8; 1] = [1];
/// The time for the proxy's answer to the greeting, and again to the credentials. Neither involves a peer.
const GREETING_TIMEOUT: Duration = Duration::from_secs(4);

/// Records the steps of the handshake, which `tokio_socks` does not report.
struct RequestWriter<'a> {
    writer: WriteHalf<'a>,
    has_credentials: &'a AtomicBool,
    has_request: &'a AtomicBool,
}

impl AsyncWrite for RequestWriter<'_> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.has_credentials.fetch_or(bytes.starts_with(&CREDENTIALS_PREFIX), Relaxed);
        self.has_request.fetch_or(bytes.starts_with(&CONNECT_PREFIX), Relaxed);
        Pin::new(&mut self.writer).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

/// Makes `stream`, which leads to the proxy, a tunnel to `peer`.
///
/// The user name is the peer's key. Tor gives each user name circuits of its own, so that one exit
/// does not carry all peers. A proxy that needs no credentials does not ask for them.
pub(super) async fn open_tunnel(
    stream: &mut TcpStream,
    peer: &PeerAddress,
    password: u128,
) -> io::Result<()> {
    let target = match &peer.host {
        Host::Ip(ip_address) => TargetAddr::Ip((*ip_address, peer.port).into()),
        Host::Name(name) => TargetAddr::Domain(name.into(), peer.port),
    };
    let (user_name, password) = (peer.key.to_string(), format!("{password:032x}"));
    let ((reader, writer), [has_credentials, has_request]) = (stream.split(), &<[AtomicBool; 2]>::default());
    let socket = join(reader, RequestWriter { writer, has_credentials, has_request });
    let mut handshake =
        pin!(Socks5Stream::connect_with_password_and_socket(socket, target, &user_name, &password));
    let mut result = timeout(GREETING_TIMEOUT, &mut handshake).await;
    if result.is_err() && has_credentials.load(Relaxed) {
        result = timeout(GREETING_TIMEOUT, &mut handshake).await;
    }
    let result = match result {
        Ok(result) => result,
        Err(_) if has_request.load(Relaxed) => handshake.await,
        Err(cause) => Err(Io(cause.into())),
    };
    let Err(cause) = result else { return Ok(()) };
    let kind = match cause {
        _ if !has_request.load(Relaxed) => io::ErrorKind::NetworkUnreachable,
        // Tor gives this reply for a failed lookup too.
        HostUnreachable if matches!(peer.host, Host::Name(_)) => io::ErrorKind::NotFound,
        ConnectionRefused | HostUnreachable => io::ErrorKind::HostUnreachable,
        // None of these replies shows that the proxy has contacted the peer.
        GeneralSocksServerFailure
        | ConnectionNotAllowedByRuleset
        | NetworkUnreachable
        | CommandNotSupported
        | AddressTypeNotSupported => io::ErrorKind::NetworkDown,
        _ => io::ErrorKind::Other,
    };
    Err(io::Error::new(kind, cause))
}
