//! What the client takes from the operating system: clocks, name resolution and streams.

use std::{
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures_util::future::BoxFuture;
use superblock_wire::PeerAddress;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::driver::exchange_udp;

/// A byte stream to a peer.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// Opens a stream to a peer. The client authenticates and encrypts what it carries.
pub type Dialer = Arc<dyn Fn(&PeerAddress) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> + Send + Sync>;

/// Sends one datagram to a peer and returns the first reply, which the client authenticates. The
/// future may never end; the client repeats the request and drops it.
pub type DatagramExchange =
    Arc<dyn Fn(&PeerAddress, &[u8]) -> BoxFuture<'static, io::Result<Vec<u8>>> + Send + Sync>;

/// A source of time.
pub trait Clock: Send + Sync {
    /// Returns the monotonic time since any fixed instant, including time spent suspended.
    fn get_elapsed_time(&self) -> Duration;
    /// Returns the Unix time in seconds. A wrong value can only cause "cannot decide".
    fn get_unix_time(&self) -> u64;
}

/// The operating system's clocks.
#[derive(Clone, Copy, Debug)]
pub struct SystemClock {
    /// `std::time::Instant` stops while a phone is suspended; this instant does not.
    start: boot_time::Instant,
    offset_seconds: i64,
}

impl SystemClock {
    /// Returns a clock whose Unix time is `offset_seconds` ahead of the system's.
    pub fn with_offset(offset_seconds: i64) -> Self {
        Self { start: boot_time::Instant::now(), offset_seconds }
    }
}

impl Clock for SystemClock {
    fn get_elapsed_time(&self) -> Duration {
        self.start.elapsed()
    }

    fn get_unix_time(&self) -> u64 {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        unix_time.saturating_add_signed(self.offset_seconds)
    }
}

/// Resolves a host name. It may block: it runs on a thread of its own, which no caller waits for.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync>;

/// The client's access to the outside. Clones are cheap.
#[derive(Clone)]
pub struct Environment {
    /// The clocks.
    pub clock: Arc<dyn Clock>,
    /// Resolves the host names of peers. It is never called while `socks5_proxy` is set.
    pub resolver: Resolver,
    /// A SOCKS5 proxy, such as Tor's, that carries every connection and resolves every name.
    pub socks5_proxy: Option<SocketAddr>,
    /// Replaces TCP and `socks5_proxy`, for example with a simulated link.
    pub dialer: Option<Dialer>,
    /// Replaces UDP. Without it, no datagram is sent while `socks5_proxy` or `dialer` is set.
    pub datagram_exchange: Option<DatagramExchange>,
}

impl Environment {
    /// Returns the system's environment with a clock that is `offset_seconds` ahead.
    pub fn with_clock_offset(offset_seconds: i64) -> Self {
        Self {
            clock: Arc::new(SystemClock::with_offset(offset_seconds)),
            resolver: Arc::new(|name| Ok((name, 0).to_socket_addrs()?.map(|address| address.ip()).collect())),
            socks5_proxy: None,
            dialer: None,
            datagram_exchange: None,
        }
    }

    /// Returns whether connections go straight to the peers, so that no proxy hides the phone.
    pub(crate) fn is_direct(&self) -> bool {
        self.socks5_proxy.is_none() && self.dialer.is_none()
    }

    /// Returns the carrier of datagrams, if any may be sent.
    pub(crate) fn find_datagram_exchange(&self) -> Option<DatagramExchange> {
        if self.datagram_exchange.is_some() || !self.is_direct() {
            return self.datagram_exchange.clone();
        }
        let environment = self.clone();
        Some(Arc::new(move |peer, request| {
            let (environment, peer, request) = (environment.clone(), peer.clone(), request.to_vec());
            Box::pin(async move { exchange_udp(&environment, &peer, &request).await })
        }))
    }

    /// Resolves `name`. Dropping the future does not wait for the resolver.
    pub(crate) async fn resolve_name(&self, name: &str) -> io::Result<Vec<IpAddr>> {
        let (resolver, name) = (self.resolver.clone(), name.to_owned());
        let (sender, receiver) = tokio::sync::oneshot::channel();
        // A runtime waits for its own blocking threads when it shuts down, so this one is detached.
        std::thread::Builder::new()
            .name("superblock-dns".to_owned())
            .spawn(move || sender.send(resolver(&name)))?;
        receiver.await.map_err(io::Error::other)?
    }
}

impl Default for Environment {
    fn default() -> Self {
        Self::with_clock_offset(0)
    }
}
