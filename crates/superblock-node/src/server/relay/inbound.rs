//! Answers the requests of other relays.
//!
//! The first authenticated request from an address arrives on the clients' socket. The node then opens a *link*: a
//! socket on the same port that is connected to that address, to which the kernel delivers all later requests.

use std::{net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use superblock_wire::datagram::{DatagramResponder, MAXIMUM_DATAGRAM_SIZE, PeerRequest};
use tokio::{
    net::UdpSocket,
    task::JoinSet,
    time::{Duration, Instant, timeout_at},
};

use super::rate_limit::RateLimit;
use crate::{
    descriptors::get_relay_socket_limit,
    server::{
        Server,
        datagram_socket::{DatagramSocket, ReplyPath},
        source::NodeSource,
    },
};

/// The links of one key. One more replaces the least recently used.
const MAXIMUM_LINK_COUNT: usize = 16;
/// A link closes this long after its last authenticated request.
pub(super) const LINK_IDLE_TIMEOUT: Duration = Duration::from_secs(120);

struct Link {
    address: SocketAddr,
    expiry_time: Arc<Mutex<Instant>>,
    _reader: JoinSet<()>,
}

/// The links of one key. Dropping it closes them.
#[derive(Default)]
pub(super) struct LinkSet(Vec<Link>);

#[derive(Clone)]
pub(in crate::server) struct InboundLinks {
    pub server: Arc<Server>,
    /// The responder of the clients' socket, so that a cookie is valid on both.
    pub responder: DatagramResponder,
    /// The origin of the responder's clock.
    pub start_time: std::time::Instant,
}

impl InboundLinks {
    /// Opens a link that answers `datagram`. Returns `None` if that should be treated as a client's.
    pub(in crate::server) fn open_link(
        &self,
        socket: &DatagramSocket,
        datagram: &[u8],
        path: ReplyPath,
    ) -> Option<()> {
        let request = PeerRequest::decode(datagram)?;
        let (directory, now) = (self.server.relay.directory.load(), Instant::now());
        let peer = directory.find_peer(&request.sender).filter(|peer| {
            self.responder.verify_cookie(request.cookie, path.client, self.start_time.elapsed())
                && peer.get_authenticator(&self.server).verify_request(&request)
        })?;
        let links = &mut peer.inbound_links.lock().0;
        links.retain(|link| now < *link.expiry_time.lock());
        if links.iter().any(|link| link.address == path.client) || !peer.inbound_limit.take_token(now) {
            return None;
        }
        let link_limit = MAXIMUM_LINK_COUNT.min(get_relay_socket_limit() / directory.get_peers().len());
        links.sort_by_cached_key(|link| std::cmp::Reverse(*link.expiry_time.lock()));
        links.truncate(link_limit.checked_sub(1)?);
        let socket = socket
            .open_connected_socket(path)
            .inspect_err(|error| tracing::debug!(address = %path.client, %error, "cannot open a relay link"))
            .ok()?;
        let expiry_time = Arc::new(Mutex::new(now + LINK_IDLE_TIMEOUT));
        let reader =
            self.clone().serve_link(socket, request, peer.inbound_limit.clone(), expiry_time.clone());
        self.server.metrics.relay().link_count.inc();
        links.push(Link { address: path.client, expiry_time, _reader: JoinSet::from_iter([reader]) });
        Some(())
    }

    /// A link accepts any listed sender: nodes that share an IP address can get each other's closed ports.
    fn verify_request(&self, request: &PeerRequest) -> bool {
        let directory = self.server.relay.directory.load();
        let peer = directory.find_peer(&request.sender);
        peer.is_some_and(|peer| peer.get_authenticator(&self.server).verify_request(request))
    }

    /// Signs the root by itself, so that the claim has no path for every client of the batch to receive.
    fn build_reply(&self, address: SocketAddr, request: &PeerRequest) -> Vec<u8> {
        let (source, requests) = (NodeSource::load(&self.server), [(address, request.to_client_request())]);
        let mut datagram = Vec::new();
        self.responder
            .respond(&source, self.start_time.elapsed(), &requests, |_, reply| datagram = reply.encode());
        self.server.metrics.relay().served_count.inc();
        datagram
    }

    async fn serve_link(
        self,
        socket: UdpSocket,
        first_request: PeerRequest,
        limit: Arc<RateLimit>,
        expiry_time: Arc<Mutex<Instant>>,
    ) {
        let Ok(address) = socket.peer_addr() else { return };
        let (mut request, mut buffer) = (Some(first_request), [0; MAXIMUM_DATAGRAM_SIZE]);
        loop {
            if let Some(request) = request {
                *expiry_time.lock() = Instant::now() + LINK_IDLE_TIMEOUT;
                socket.send(&self.build_reply(address, &request)).await.ok();
            }
            let deadline = *expiry_time.lock();
            let Ok(result) = timeout_at(deadline, socket.recv(&mut buffer)).await else { return };
            limit.wait_for_token().await;
            request = result.ok().and_then(|length| PeerRequest::decode(&buffer[..length]));
            request = request.filter(|request| self.verify_request(request));
        }
    }
}
