//! What the client takes from the operating system: clocks, random bytes, name resolution and sockets.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures_util::future::BoxFuture;
use superblock_client_core::sync::Transport;
use superblock_net::dial::{Resolver, get_absolute_resolver};
pub use superblock_net::websocket::Stream;
use superblock_wire::PeerAddress;

use crate::datagram_socket::{DatagramSocket, UdpSockets};

/// Opens a stream to a peer. The client authenticates and encrypts what it carries. A failed lookup must have the
/// kind `NotFound`, so that it does not count against the peer.
pub type Dialer = Arc<dyn Fn(&PeerAddress) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> + Send + Sync>;

/// Returns a new [`DatagramSocket`] for each sync.
pub type DatagramSocketFactory = Arc<dyn Fn() -> Box<dyn DatagramSocket> + Send + Sync>;

/// Returns the local address from which the device reaches an address, or `None` if it has no route.
pub type RouteLookup = Arc<dyn Fn(SocketAddr) -> Option<IpAddr> + Send + Sync>;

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

/// The client's access to the outside. Clones are cheap.
#[derive(Clone)]
pub struct Environment {
    /// The clocks.
    pub clock: Arc<dyn Clock>,
    /// Resolves the host names of peers, by default as absolute names. It is never called while `socks5_proxy` or `dialer` is set.
    pub resolver: Resolver,
    /// A SOCKS5 proxy, such as Tor's, that carries every connection and resolves every name.
    pub socks5_proxy: Option<SocketAddr>,
    /// Replaces TCP and `socks5_proxy`, for example with a simulated link.
    pub dialer: Option<Dialer>,
    /// Replaces UDP. Without it, no datagram is sent while `socks5_proxy` or `dialer` is set.
    pub datagram_socket: Option<DatagramSocketFactory>,
    /// Replaces the queries of the routing table. A stale result lets the device's own outage count against a peer.
    pub route_lookup: Option<RouteLookup>,
}

impl Environment {
    /// Returns the system's environment with a clock that is `offset_seconds` ahead.
    pub fn with_clock_offset(offset_seconds: i64) -> Self {
        Self {
            clock: Arc::new(SystemClock::with_offset(offset_seconds)),
            resolver: get_absolute_resolver(),
            socks5_proxy: None,
            dialer: None,
            datagram_socket: None,
            route_lookup: None,
        }
    }

    /// Returns the system's environment with a `datagram_socket`, so that UDP stays in use beside a `dialer`.
    pub fn with_udp_sockets() -> Self {
        Self { datagram_socket: Some(Arc::new(|| Box::new(UdpSockets::default()))), ..Self::default() }
    }

    /// Returns whether connections go straight to the peers, so that no proxy hides the phone.
    pub(crate) fn is_direct(&self) -> bool {
        self.socks5_proxy.is_none() && self.dialer.is_none()
    }

    /// Returns `preferred`, unless the proxy or the dialer rules it out.
    pub(crate) fn select_transport(&self, preferred: Transport) -> Transport {
        match preferred {
            Transport::Datagrams if self.datagram_socket.is_some() || self.is_direct() => preferred,
            _ if self.socks5_proxy.is_some() => Transport::Proxy,
            Transport::Datagrams => Transport::Streams,
            _ => preferred,
        }
    }

    /// Returns `None` if a datagram would bypass the proxy or the dialer.
    pub(crate) fn open_datagram_socket(&self) -> Option<Box<dyn DatagramSocket>> {
        match &self.datagram_socket {
            Some(open_socket) => Some(open_socket()),
            None => self.is_direct().then(|| Box::new(UdpSockets::default()) as _),
        }
    }
}

impl Default for Environment {
    fn default() -> Self {
        Self::with_clock_offset(0)
    }
}
