//! Answers the requests of other relays.
//!
//! The first authenticated request from an address arrives on the clients' socket. The node then *registers* the address, and
//! opens a *link*: a socket on the same port that is connected to that address, to which the kernel delivers all later requests.
//!
//! An idle link closes, but its registration remains. Requests that arrive on the clients' socket are still answered first,
//! unless that overflows. So the first backlog there reopens the link of every registration. See `journal/large-lists.md`.

use std::{cmp::Reverse, net::SocketAddr, sync::Arc};

use parking_lot::Mutex;
use superblock_responder::DatagramResponder;
use superblock_wire::datagram::{Cookie, DatagramReply, MAXIMUM_DATAGRAM_SIZE, PeerRequest};
use tokio::{
    net::UdpSocket,
    task::JoinSet,
    time::{Duration, Instant, timeout_at},
};

use super::load_reports::ReceivedReport;
use super::{peer::Peer, rate_limit::RateLimit};
use crate::{
    clock::compute_aligned_deadline,
    descriptors::get_relay_socket_limit,
    peer_list::Role,
    server::{
        Server,
        datagram_socket::{DatagramSocket, ReplyPath},
        source::NodeSource,
    },
};

/// The registrations of one key, for each unit of its weight. One more replaces the least recently used.
const MAXIMUM_LINK_COUNT: usize = 16;
/// An entry may have 128 machines, with 4,000 requests a second in all. See `journal/entries.md`.
const ENTRY_WEIGHT: u32 = 8;
/// A registration ends this long after its last authenticated request. Probes renew those of 1,800 machines.
pub(super) const REGISTRATION_LIFETIME: Duration = Duration::from_secs(2 * 3600);
/// A link stays open for this long after a backlog.
const BACKLOG_LINK_DURATION: Duration = Duration::from_secs(60);
/// The datagrams in one turn that count as a backlog. The smallest default buffer holds three times as many.
const BACKLOG_DATAGRAM_COUNT: usize = 32;
/// The least time between two scans for closed links.
pub(super) const REOPENING_INTERVAL: Duration = Duration::from_secs(5);

/// Returns the factor on the links and the request rate of a key with `role`.
pub(super) fn get_link_weight(role: Role) -> u32 {
    if role == Role::Entry { ENTRY_WEIGHT } else { 1 }
}

struct Deadlines {
    registration: Instant,
    link: Instant,
}

impl Deadlines {
    fn record_request(&mut self, link_timeout: Duration) {
        self.registration = Instant::now() + REGISTRATION_LIFETIME;
        self.link = self.link.max(compute_aligned_deadline(link_timeout));
    }
}

struct Registration {
    path: ReplyPath,
    deadlines: Arc<Mutex<Deadlines>>,
    /// The task that owns the link, until that closes.
    reader: JoinSet<()>,
}

impl Registration {
    fn has_link(&mut self) -> bool {
        self.reader.try_join_next();
        !self.reader.is_empty()
    }
}

/// The registrations of one key. Dropping it closes their links.
#[derive(Default)]
pub(super) struct LinkSet(Vec<Registration>);

impl LinkSet {
    fn remove_expired(&mut self, now: Instant) -> &mut Vec<Registration> {
        self.0.retain(|registration| now < registration.deadlines.lock().registration);
        &mut self.0
    }
}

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
        let peer = directory.find_peer(&request.sender)?;
        let links = &mut *peer.inbound_links.lock();
        let registrations = links.remove_expired(now);
        let index = registrations.iter().position(|registration| registration.path.client == path.client);
        let can_open = match index {
            Some(index) => !registrations[index].has_link(),
            None => self.responder.verify_cookie(request.cookie, path.client, self.start_time.elapsed()),
        };
        if !can_open
            || !peer.get_authenticator(&self.server).verify_request(&request)
            || !peer.inbound_limit.take_token(now)
        {
            return None;
        }
        match index {
            Some(index) => drop(registrations.swap_remove(index)),
            // The sender may have restarted, and lost this node's registration.
            None => directory.probe_requests.request_probe(request.sender),
        }
        let total_weight: u32 = directory.get_peers().iter().map(|peer| get_link_weight(peer.role)).sum();
        let link_limit = get_link_weight(peer.role) as usize
            * MAXIMUM_LINK_COUNT.min(get_relay_socket_limit() / total_weight as usize);
        registrations.sort_by_cached_key(|registration| Reverse(registration.deadlines.lock().registration));
        registrations.truncate(link_limit.checked_sub(1)?);
        let deadlines =
            Arc::new(Mutex::new(Deadlines { registration: now + REGISTRATION_LIFETIME, link: now }));
        let mut registration = Registration { path, deadlines, reader: JoinSet::new() };
        let result = self.start_reader(socket, peer, &mut registration, Some(request));
        registrations.push(registration);
        result
    }

    /// Records that a turn has read `datagram_count` datagrams from `socket`. After a backlog, every registration has a link.
    pub(in crate::server) fn record_turn(&self, socket: &DatagramSocket, datagram_count: usize) {
        let relay = &self.server.relay;
        if datagram_count < BACKLOG_DATAGRAM_COUNT || !relay.reopening_limit.lock().take_token(Instant::now())
        {
            return;
        }
        let link_deadline = compute_aligned_deadline(BACKLOG_LINK_DURATION);
        for peer in relay.directory.load().get_peers() {
            for registration in peer.inbound_links.lock().remove_expired(Instant::now()) {
                registration.deadlines.lock().link = link_deadline;
                if !registration.has_link() {
                    self.start_reader(socket, peer, registration, None);
                }
            }
        }
    }

    /// Opens the link of `registration`, which first answers `request`. Returns `None` if the socket cannot be opened.
    fn start_reader(
        &self,
        socket: &DatagramSocket,
        peer: &Peer,
        registration: &mut Registration,
        request: Option<PeerRequest>,
    ) -> Option<()> {
        let Registration { path, deadlines, reader } = registration;
        let socket = socket
            .open_connected_socket(*path)
            .inspect_err(|error| tracing::debug!(address = %path.client, %error, "cannot open a relay link"))
            .ok()?;
        reader.spawn(self.clone().serve_link(socket, request, peer.inbound_limit.clone(), deadlines.clone()));
        self.server.metrics.relay().link_count.inc();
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
        self.responder.respond(&source, self.start_time.elapsed(), &requests, |_, mut reply| {
            // The repeated cookie tells the sender that it is registered.
            if let DatagramReply::Claim { cookie, .. } | DatagramReply::Attestation { cookie, .. } =
                &mut reply
                && request.cookie != Cookie::default()
            {
                *cookie = request.cookie;
            }
            datagram = reply.encode();
        });
        self.server.metrics.relay().served_count.inc();
        datagram
    }

    async fn serve_link(
        self,
        socket: UdpSocket,
        mut request: Option<PeerRequest>,
        limit: Arc<RateLimit>,
        deadlines: Arc<Mutex<Deadlines>>,
    ) {
        let Ok(address) = socket.peer_addr() else { return };
        let mut buffer = [0; MAXIMUM_DATAGRAM_SIZE];
        loop {
            if let Some(request) = request.take() {
                if let Some(peer) = self.server.relay.directory.load().find_peer(&request.sender) {
                    *peer.load_report.lock() = request.load_report.map(|report| {
                        ReceivedReport::new(report, self.server.admission.get_status().hello_wait)
                    });
                }
                deadlines.lock().record_request(self.server.limits.relay_link_timeout);
                socket.send(&self.build_reply(address, &request)).await.ok();
            }
            let deadline = deadlines.lock().link;
            if Instant::now() >= deadline {
                return;
            }
            let Ok(result) = timeout_at(deadline, socket.recv(&mut buffer)).await else { continue };
            limit.wait_for_token().await;
            request = result.ok().and_then(|length| PeerRequest::decode(&buffer[..length]));
            request = request.filter(|request| self.verify_request(request));
        }
    }
}
