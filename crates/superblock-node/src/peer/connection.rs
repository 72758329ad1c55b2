//! One established peer connection: announcements, pipelined requests and timeouts.

use std::{
    collections::VecDeque,
    convert::Infallible,
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use superblock_chain::{BlockReference, Work};
use superblock_net::transport::ByteCounter;
use superblock_wire::{PeerAddress, PublicKey, encode};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    time::{Instant, sleep, sleep_until},
};

use super::{
    PeerError, Violation,
    link::{Link, LinkReader, LinkWriter, split_fragments},
    protocol::{
        Announcement, GossipAddress, HeaderBatch, MAXIMUM_MESSAGE_BYTES, MAXIMUM_PENDING_WEIGHT, Message,
        PeerRequest, PeerResponse,
    },
    relay::{PoolFeed, RelayState, time_arrival},
};
use crate::{NodeHandle, sleep_aligned};

/// The number of keepalive messages per timeout.
const KEEPALIVE_COUNT: u32 = 4;
/// The messages per second, besides responses, above which a connection is read more slowly.
const MAXIMUM_MESSAGE_RATE: u32 = 4096;

/// What the local node publishes to every peer.
#[derive(Clone)]
pub(crate) struct LocalFeeds {
    pub announcement: watch::Receiver<Announcement>,
    /// The node whose pool is relayed, if any.
    pub node: Option<NodeHandle>,
}

struct PendingRequest {
    request: PeerRequest,
    response_sender: oneshot::Sender<PeerResponse>,
    start_time: Instant,
    /// Held until the response arrives, even if the caller has gone.
    _permit: OwnedSemaphorePermit,
}

/// The remote end of a connection.
pub(crate) struct Peer {
    pub id: u64,
    pub socket_address: SocketAddr,
    /// The authenticated address of an outbound peer.
    pub address: Option<PeerAddress>,
    /// The unverified address in the `Hello` of the peer, if that has one.
    pub advertised_address: OnceLock<GossipAddress>,
    pub announcement: watch::Sender<Announcement>,
    pub relay: RelayState,
    /// The last validated header of its download, once that has shown more work than the stored chain.
    pub proven_tip: Mutex<Option<BlockReference>>,
    /// The advancing work in its last answer to [`PeerRequest::ask_pending_chain`], or 0.
    pub pending_work: Mutex<Work>,
    /// The timestamp of the block at which its last download was deferred, or 0.
    pub deferred_timestamp: AtomicU64,
    /// Whether the first request for an outbound peer's time is unanswered.
    pub is_clock_pending: AtomicBool,
    /// Whether its connection has ended for a missing response, although other messages arrived.
    pub has_withheld_response: AtomicBool,
    /// Whether it names the chain of a download that has begun.
    pub is_leader: AtomicBool,
    byte_counter: OnceLock<ByteCounter>,
    latency: Mutex<Duration>,
    request_permits: Arc<Semaphore>,
    requests: mpsc::UnboundedSender<PendingRequest>,
    close_reasons: mpsc::Sender<PeerError>,
}

/// The I/O side of a [`Peer`].
pub(crate) struct ConnectionDriver {
    peer: Arc<Peer>,
    requests: mpsc::UnboundedReceiver<PendingRequest>,
    close_reasons: mpsc::Receiver<PeerError>,
}

impl Peer {
    /// Returns a peer whose first round trip took `latency`, and the driver that must run for it.
    pub fn new(
        id: u64,
        socket_address: SocketAddr,
        address: Option<PeerAddress>,
        announcement: Announcement,
        latency: Duration,
    ) -> (Arc<Self>, ConnectionDriver) {
        let (request_sender, requests) = mpsc::unbounded_channel();
        let (close_sender, close_reasons) = mpsc::channel(1);
        let peer = Arc::new(Self {
            id,
            socket_address,
            is_clock_pending: AtomicBool::new(address.is_some()),
            address,
            advertised_address: OnceLock::new(),
            announcement: watch::Sender::new(announcement),
            relay: RelayState::new(),
            proven_tip: Mutex::default(),
            pending_work: Mutex::default(),
            deferred_timestamp: AtomicU64::new(0),
            has_withheld_response: AtomicBool::new(false),
            is_leader: AtomicBool::new(false),
            byte_counter: OnceLock::new(),
            latency: Mutex::new(latency),
            request_permits: Arc::new(Semaphore::new(MAXIMUM_PENDING_WEIGHT as usize)),
            requests: request_sender,
            close_reasons: close_sender,
        });
        (peer.clone(), ConnectionDriver { peer, requests, close_reasons })
    }

    /// Returns the key of an outbound peer.
    pub fn get_key(&self) -> Option<PublicKey> {
        self.address.as_ref().map(|address| address.key)
    }

    pub fn is_outbound(&self) -> bool {
        self.address.is_some()
    }

    /// Returns whether the peer has sent [`super::protocol::POOL_UPDATE_MARKER`].
    pub fn has_marker(&self) -> bool {
        self.relay.accepts_updates.load(Relaxed)
    }

    /// Returns a response that `request` accepts, or `Unavailable` once the connection has ended.
    pub async fn send_request(&self, request: PeerRequest) -> PeerResponse {
        let permit = self
            .request_permits
            .clone()
            .acquire_many_owned(request.get_weight(self.has_marker()))
            .await
            .expect("the semaphore is never closed");
        let (response_sender, response) = oneshot::channel();
        let pending =
            PendingRequest { request, response_sender, start_time: Instant::now(), _permit: permit };
        self.requests.send(pending).ok();
        response.await.unwrap_or(PeerResponse::Unavailable)
    }

    /// Returns the expected time until a new request is answered.
    pub fn estimate_delay(&self) -> Duration {
        let pending_count = (MAXIMUM_PENDING_WEIGHT - self.request_permits.available_permits() as u32)
            / PeerRequest::TIME.get_weight(false);
        *self.latency.lock() * (pending_count + 1)
    }

    /// Ends the connection. The first reason wins.
    pub fn close(&self, reason: PeerError) {
        self.close_reasons.try_send(reason).ok();
    }

    /// Holds before the end of the connection answers any request with `Unavailable`.
    pub fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }

    pub async fn wait_until_closed(&self) {
        self.requests.closed().await;
    }

    /// Returns the bytes that have arrived on the connection, incomplete messages included.
    pub fn count_received_bytes(&self) -> u64 {
        self.byte_counter.get().map_or(0, ByteCounter::received_byte_count)
    }
}

/// The state that a connection's reading and writing loops share.
struct Exchange<'a> {
    peer: &'a Peer,
    node: Option<NodeHandle>,
    timeout: Duration,
    sent_requests: Mutex<VecDeque<PendingRequest>>,
    last_message_time: Mutex<Instant>,
    last_response_time: Mutex<Instant>,
}

impl ConnectionDriver {
    /// Runs the connection until it fails. `respond` answers the peer's requests, one at a time.
    pub async fn run<F: Future<Output = PeerResponse>>(
        mut self,
        link: Link<impl AsyncRead + AsyncWrite>,
        feeds: LocalFeeds,
        timeout: Duration,
        respond: impl Fn(PeerRequest) -> F,
    ) -> PeerError {
        self.peer.byte_counter.get_or_init(|| link.reader.get_byte_counter());
        let exchange = Exchange {
            peer: &self.peer,
            node: feeds.node.clone(),
            timeout,
            sent_requests: Mutex::default(),
            last_message_time: Mutex::new(Instant::now()),
            last_response_time: Mutex::new(Instant::now()),
        };
        let (received_sender, mut received_requests) = mpsc::unbounded_channel::<(PeerRequest, _)>();
        let (response_sender, responses) = mpsc::channel(1);
        let answer_requests = async {
            // A peer that does not read holds at most this response and the one that is being written.
            while let Ok(permit) = response_sender.reserve().await
                && let Some(request) = received_requests.recv().await.map(|(request, _permit)| request)
            {
                permit.send(respond(request).await);
            }
            std::future::pending().await
        };
        let result: Result<Infallible, PeerError> = tokio::select! {
            biased;
            Some(reason) = self.close_reasons.recv() => Err(reason),
            result = exchange.read_messages(link.reader, received_sender) => result,
            result = answer_requests => result,
            result = exchange.write_messages(link.writer, feeds, &mut self.requests, responses) => result,
            result = exchange.enforce_timeouts() => result,
        };
        self.requests.close();
        let Err(error) = result;
        error
    }
}

impl Exchange<'_> {
    async fn read_messages(
        &self,
        mut reader: LinkReader<impl AsyncRead>,
        received_requests: mpsc::UnboundedSender<(PeerRequest, OwnedSemaphorePermit)>,
    ) -> Result<Infallible, PeerError> {
        let (mut window_start, mut message_count) = (Instant::now(), 0);
        let permits = Arc::new(Semaphore::new(MAXIMUM_PENDING_WEIGHT as usize));
        let byte_counter = reader.get_byte_counter();
        loop {
            if message_count == MAXIMUM_MESSAGE_RATE {
                sleep_until(window_start + Duration::from_secs(1)).await;
                (window_start, message_count) = (Instant::now(), 0);
            }
            let record_fragment = |is_response| {
                *self.last_message_time.lock() = Instant::now();
                if is_response {
                    *self.last_response_time.lock() = Instant::now();
                }
            };
            let read = reader.read_fragments(MAXIMUM_MESSAGE_BYTES, record_fragment);
            let (message, speed_sample) = time_arrival(&byte_counter, read).await;
            let message = message?;
            if let (Some(node), Some(is_slow)) = (&self.node, speed_sample) {
                self.peer.relay.record_speed_sample(node, is_slow);
            }
            message_count += u32::from(!matches!(message, Message::Response(_)));
            match message {
                Message::Hello(_) => return Err(Violation::MessageOrder.into()),
                Message::Announcement(announcement) => {
                    drop(self.peer.announcement.send_replace(announcement))
                }
                Message::PoolSequence(sequence) => self.peer.relay.receive_sequence(sequence),
                Message::PoolUpdate(update) => {
                    if let Some(node) = &self.node {
                        self.peer.relay.receive_update(node, update);
                    }
                }
                Message::Request(request) => {
                    let (weight, limit) = (request.get_weight(true), MAXIMUM_PENDING_WEIGHT as usize);
                    let length = limit - permits.available_permits() + weight as usize;
                    let violation = Violation::Limit { name: "units of pending requests", length, limit };
                    received_requests
                        .send((request, permits.clone().try_acquire_many_owned(weight).or(Err(violation))?))
                        .ok();
                }
                Message::Response(response) => self.deliver_response(response)?,
            }
        }
    }

    fn deliver_response(&self, response: PeerResponse) -> Result<(), Violation> {
        let pending = self.sent_requests.lock().pop_front();
        let pending = pending
            .filter(|pending| pending.request.accepts_response(&response))
            .ok_or(Violation::UnexpectedResponse)?;
        let (mut latency, duration) = (self.peer.latency.lock(), pending.start_time.elapsed());
        *latency = (*latency * 3 + duration) / 4;
        pending.response_sender.send(response).ok();
        Ok(())
    }

    /// Keeps only the last header, if the peer has a slow link and has announced that block or its parent.
    fn shorten_announcement(&self, mut announcement: Announcement) -> Announcement {
        let (tip, peer_hash) = (announcement.tip, self.peer.announcement.borrow().tip.hash);
        if let Some(node) = self.node.as_ref().filter(|_| self.peer.relay.is_peer_slow() && tip.height > 0)
            && let Ok(batch) = HeaderBatch::read(&**node.load_snapshot().view(), tip.height - 1, tip.height)
            && batch.last_hash == tip.hash
            && [batch.parent_hash, batch.last_hash].contains(&peer_hash)
        {
            announcement.recent = batch;
        }
        announcement
    }

    async fn write_messages(
        &self,
        mut writer: LinkWriter<impl AsyncWrite>,
        mut feeds: LocalFeeds,
        requests: &mut mpsc::UnboundedReceiver<PendingRequest>,
        mut responses: mpsc::Receiver<PeerResponse>,
    ) -> Result<Infallible, PeerError> {
        let mut pool_feed = PoolFeed::new(self.node.as_ref(), self.peer, self.timeout / KEEPALIVE_COUNT);
        loop {
            let message = tokio::select! {
                biased;
                Ok(()) = feeds.announcement.changed() => {
                    let announcement = feeds.announcement.borrow_and_update().clone();
                    Message::Announcement(self.shorten_announcement(announcement))
                }
                Some(pending) = requests.recv() => {
                    let message = Message::Request(pending.request.clone());
                    self.sent_requests.lock().push_back(pending);
                    message
                }
                Some(response) = responses.recv() => Message::Response(response),
                message = pool_feed.wait_for_message() => message,
            };
            let bytes = encode(&message);
            drop(message);
            for fragment in split_fragments(&bytes) {
                PeerError::apply_timeout("completed write", self.timeout, writer.write_fragment(fragment))
                    .await?;
            }
        }
    }

    /// A request's timeout starts when it is the oldest, so a slow link can have many in flight.
    /// Each fragment of its response restarts it.
    async fn enforce_timeouts(&self) -> Result<Infallible, PeerError> {
        loop {
            let oldest_request_time = self.sent_requests.lock().front().map(|pending| pending.start_time);
            let response_wait =
                oldest_request_time.map(|time| (time.max(*self.last_response_time.lock()), "response"));
            let message_wait = (*self.last_message_time.lock(), "message");
            let (start_time, expected) = response_wait.map_or(message_wait, |wait| wait.min(message_wait));
            match self.timeout.checked_sub(start_time.elapsed()).filter(|remaining| !remaining.is_zero()) {
                Some(remaining) if remaining.as_secs() > 0 => {
                    sleep_aligned(Duration::from_secs(remaining.as_secs())).await
                }
                Some(remaining) => sleep(remaining).await,
                None => {
                    self.peer
                        .has_withheld_response
                        .store(message_wait.0.elapsed() < self.timeout / 2, Relaxed);
                    return Err(PeerError::Timeout { expected, timeout: self.timeout });
                }
            }
        }
    }
}
