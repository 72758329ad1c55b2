//! One client connection, from the handshake to the close.

use std::{
    collections::VecDeque,
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_admission::{CONNECTION_PACKETS, Traffic};
use superblock_chain::{Hash, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_net::transport::{ByteCounter, Connection, EncryptedRequest, TransportError};
use superblock_responder::{
    RespondError, StreamResponder, build_status, build_unknown_tip, encode_responses,
};
use superblock_wire::{
    MAXIMUM_MONITOR_COUNT, MAXIMUM_PEER_LIST_BYTES, StreamHello,
    datagram::Subject,
    message::{DecodeError, MAXIMUM_REQUEST_BYTES, Request, Response, SendRefusal, decode, encode},
    noise::MAXIMUM_MESSAGE_LENGTH,
    relay::{MAXIMUM_RELAYED_PEERS, RelayRequest},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
    time::timeout,
};

use super::{
    Server,
    connection_table::{ConnectionSlot, get_source},
    metrics::{Event, Refusal},
    scheduler::{Promotion, end_job, start_job_after},
    source::NodeSource,
    source_filter::detach_filter,
};
use crate::{
    AdoptListError,
    blocking::run_blocking,
    monitor::Sender,
    pool::{Origin, SubmitError},
};

/// The responses to a batch are written together until they have this many bytes.
const WRITE_LENGTH: usize = 16 << 10;
/// The usual payload of a TCP segment.
const SEGMENT_BYTES: usize = 1400;
/// A job answers no further request of a batch after this time.
const JOB_DURATION: Duration = Duration::from_micros(250);

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Respond(#[from] RespondError),
    #[error("the client sent no whole message within idle_timeout, {0:?}")]
    ReadTimeout(Duration),
    #[error("the client did not read a response within write_timeout, {0:?}")]
    WriteTimeout(Duration),
    #[error(
        "the connection reached a limit with {request_count} requests and {response_byte_count} response bytes in {age:?}"
    )]
    Quota { request_count: usize, response_byte_count: usize, age: Duration },
    #[error("a relay request names {count} keys, expected at most {limit}")]
    RelayedPeerCount { count: usize, limit: usize },
    #[error("the relay has reached its limit of unanswered requests")]
    RelayFull,
    #[error("a node tried to join the peer network through a WebSocket")]
    PeerOverWebSocket,
}

impl CloseReason {
    /// Returns `None` if the client ended the connection.
    fn to_refusal(&self) -> Option<Refusal> {
        Some(match self {
            Self::Transport(TransportError::Closed | TransportError::Io(_)) => return None,
            Self::Respond(RespondError::Read(superblock_chain::ReadError::Corrupt { .. })) => {
                Refusal::ReadError
            }
            Self::Transport(_)
            | Self::Decode(_)
            | Self::Respond(_)
            | Self::RelayedPeerCount { .. }
            | Self::PeerOverWebSocket => Refusal::Invalid,
            Self::RelayFull => Refusal::Overload,
            Self::ReadTimeout(_) | Self::WriteTimeout(_) => Refusal::Timeout,
            Self::Quota { .. } => Refusal::Quota,
        })
    }
}

/// The byte stream of a client. The default methods are those of a WebSocket.
pub(super) trait ClientStream: AsyncRead + AsyncWrite + Send + Sized + 'static {
    /// Each connection would otherwise keep one version of its listener's filter in the kernel's memory.
    fn detach_filter(&self) {}

    /// Returns `connection` if the peer network can take it over.
    fn into_peer_connection(_connection: Connection<Self>) -> Option<Connection> {
        None
    }
}

impl ClientStream for TcpStream {
    fn detach_filter(&self) {
        detach_filter(self.into());
    }

    fn into_peer_connection(connection: Connection) -> Option<Connection> {
        Some(connection)
    }
}

/// Serves a connection under the scheduler.
pub(super) async fn serve(server: Arc<Server>, stream: impl ClientStream, slot: ConnectionSlot) {
    let source = get_source(slot.remote_address());
    let create_future = |promotion| serve_and_report(server.clone(), stream, slot, promotion);
    if !server.scheduler.run_connection(source, create_future).await {
        server.metrics.record_refusal(Refusal::Overload);
    }
}

async fn serve_and_report(
    server: Arc<Server>,
    stream: impl ClientStream,
    mut slot: ConnectionSlot,
    promotion: Promotion,
) {
    let Err(reason) = serve_connection(&server, stream, &mut slot, promotion).await else { return };
    if let CloseReason::Respond(RespondError::Read(error)) = &reason {
        server.node.report_read_error(error);
    }
    if let Some(refusal) = reason.to_refusal() {
        server.metrics.record_refusal(refusal);
        tracing::debug!(address = %slot.remote_address(), %reason, "closed a client connection");
    }
}

/// Returns `Ok` only after a wait, or a hand-over to the peer network.
async fn serve_connection<S: ClientStream>(
    server: &Arc<Server>,
    stream: S,
    slot: &mut ConnectionSlot,
    promotion: Promotion,
) -> Result<(), CloseReason> {
    stream.detach_filter();
    let limits = &server.limits;
    let reception = EncryptedRequest::receive(stream, MAXIMUM_REQUEST_BYTES, ByteCounter::default());
    let encrypted_request = timeout(limits.idle_timeout, reception)
        .await
        .map_err(|_| CloseReason::ReadTimeout(limits.idle_timeout))??;
    let start_time = Instant::now();
    let (incoming, message) = encrypted_request.decrypt(&server.genesis_hash, &server.key_pair).await?;
    // An admitted job can wait behind a stalled disk, and a wallet would take that for silence.
    let mut promotion = Some(promotion);
    if !server.is_disk_slow(start_time) {
        promote_connection(&mut promotion).await;
    }
    let request = decode(&{ message })?;
    if request == Request::JoinPeerNetwork {
        let connection = timeout(limits.write_timeout, incoming.respond(&[[]]))
            .await
            .map_err(|_| CloseReason::WriteTimeout(limits.write_timeout))??;
        let connection = S::into_peer_connection(connection).ok_or(CloseReason::PeerOverWebSocket)?;
        let _context = server.node_runtime.enter();
        let connection = connection.move_to_current_runtime().map_err(TransportError::from)?;
        server.node.accept_peer(connection, slot.remote_address());
        return Ok(());
    }

    server.metrics.clients().record_connection(slot.remote_address().ip(), &request);
    server.admission.record_traffic(Traffic::Ungated, CONNECTION_PACKETS);
    // The key exchange is most of what a wallet without a hello costs, and closing its connection would only make it repeat that.
    let ticket = StreamHello::find_in_request(&request)
        .map(|hello| server.admission.admit_connection(slot.remote_address(), hello));
    if let Some(ticket) = ticket.filter(|ticket| ticket.wait_ms > 0) {
        let response = Response::Wait(build_status(&NodeSource::load(server), ticket));
        timeout(limits.write_timeout, incoming.respond(&[encode(&response)]))
            .await
            .map_err(|_| CloseReason::WriteTimeout(limits.write_timeout))??;
        return Ok(());
    }
    let traffic = if ticket.is_some() { Traffic::Other } else { Traffic::Ungated };
    let mut session = Session {
        server,
        source: get_source(slot.remote_address()),
        responder: StreamResponder::new(server.key_pair.clone()),
        queued_requests: VecDeque::new(),
        received_at: start_time,
        request_count: 0,
        promotion,
        has_sent_update_claim: false,
    };
    session.responder.ticket = ticket.unwrap_or_default();
    let (mut connection, mut frames) = incoming.encrypt_responses(&session.answer_request(request).await?)?;
    server.metrics.record_served_connection();
    let mut response_byte_count = 0;
    loop {
        response_byte_count += frames.len();
        server.metrics.record_response_bytes(frames.len());
        // A request, the segments of its responses, and half as many acknowledgements.
        server.admission.record_traffic(traffic, 2 + 3 * frames.len() / (2 * SEGMENT_BYTES));
        slot.record_activity(frames.len());
        timeout(limits.write_timeout, connection.writer.write_frames(&frames))
            .await
            .map_err(|_| CloseReason::WriteTimeout(limits.write_timeout))??;
        drop(frames);
        slot.record_activity(0);
        if session.request_count >= limits.request_count
            || response_byte_count >= limits.response_byte_count
            || start_time.elapsed() >= limits.connection_lifetime
        {
            return Err(CloseReason::Quota {
                request_count: session.request_count,
                response_byte_count,
                age: start_time.elapsed(),
            });
        }
        let responses = session.answer_next(&mut connection, slot).await?;
        frames = connection.writer.encrypt_messages(&responses)?;
    }
}

async fn promote_connection(promotion: &mut Option<Promotion>) {
    if let Some(promotion) = promotion.take() {
        promotion.promote_connection().await;
    }
}

/// The requests of one connection.
struct Session<'a> {
    server: &'a Arc<Server>,
    source: IpAddr,
    /// Answers for the selected tip, whatever the node publishes later.
    responder: StreamResponder,
    /// The unanswered requests of the last message. They are encoded, which takes up to 16 times less memory.
    queued_requests: VecDeque<Vec<u8>>,
    received_at: Instant,
    request_count: usize,
    /// Set while its jobs are not admitted ones, and so must read only memory.
    promotion: Option<Promotion>,
    /// Whether the first of `queued_requests` is an update whose claim has been sent.
    has_sent_update_claim: bool,
}

impl Session<'_> {
    async fn answer_next(
        &mut self,
        connection: &mut Connection<impl ClientStream>,
        slot: &mut ConnectionSlot,
    ) -> Result<Vec<Vec<u8>>, CloseReason> {
        promote_connection(&mut self.promotion).await;
        if !self.queued_requests.is_empty() {
            end_job().await;
            return self.answer_queued_requests(&NodeSource::load(self.server)).await;
        }
        let idle_timeout = self.server.limits.idle_timeout;
        let message =
            start_job_after(timeout(idle_timeout, connection.reader.read_message(MAXIMUM_REQUEST_BYTES)))
                .await
                .map_err(|_| CloseReason::ReadTimeout(idle_timeout))??;
        let mut request = decode(&message)?;
        if request == Request::OfferPeerList {
            // The table bounds these buffers together with the unsent responses.
            slot.record_activity(MAXIMUM_PEER_LIST_BYTES);
            let bytes = timeout(idle_timeout, connection.reader.read_message(MAXIMUM_PEER_LIST_BYTES))
                .await
                .map_err(|_| CloseReason::ReadTimeout(idle_timeout))??;
            if let Err(error) = self.adopt_peer_list(bytes).await {
                tracing::debug!(address = %slot.remote_address(), %error, "refused a peer list");
            }
            request = Request::Details;
        }
        self.received_at = Instant::now();
        if request == Request::OfferTransaction {
            // Any length is read, so that a transaction that is too long gets its refusal.
            slot.record_activity(MAXIMUM_MESSAGE_LENGTH);
            let bytes = timeout(idle_timeout, connection.reader.read_message(MAXIMUM_MESSAGE_LENGTH))
                .await
                .map_err(|_| CloseReason::ReadTimeout(idle_timeout))??;
            let receipt = self.queue_transaction(Transaction(bytes), slot.remote_address().ip())?;
            self.server.metrics.record_request(&request, self.received_at.elapsed());
            self.request_count += 1;
            return Ok(encode_responses(&[Response::Receipt(receipt)])?);
        }
        self.answer_request(request).await
    }

    /// Only a list that will be adopted leaves the scheduler, to wait for the disk.
    async fn adopt_peer_list(&self, bytes: Vec<u8>) -> Result<(), AdoptListError> {
        let node = self.server.node.clone();
        node.peer_list().check_list(&bytes)?;
        let guard = self.server.list_write_lock.clone().lock_owned().await;
        let adoption = {
            let _context = self.server.node_runtime.enter();
            run_blocking(move || (node.peer_list().adopt_list(bytes), guard).0)
        };
        adoption.await
    }

    fn queue_transaction(
        &mut self,
        transaction: Transaction,
        source: IpAddr,
    ) -> Result<Result<Hash, SendRefusal>, CloseReason> {
        let size_refusal = SendRefusal::Size { maximum_byte_count: MAXIMUM_TRANSACTION_BYTES as u32 };
        match self.server.node.queue_transaction(transaction, Origin::Wallet(source)) {
            Ok(id) => Ok(Ok(id)),
            Err(SubmitError::Invalid(_)) => Ok(Err(size_refusal)),
            Err(SubmitError::PoolFull { .. } | SubmitError::Save(_)) => Ok(Err(SendRefusal::PoolFull)),
            Err(SubmitError::Read(error)) => Err(RespondError::Read(error).into()),
        }
    }

    /// Returns the first responses to `request`, and queues the rest of a batch.
    async fn answer_request(&mut self, request: Request) -> Result<Vec<Vec<u8>>, CloseReason> {
        let source = NodeSource::load(self.server);
        if let Request::Batch { tip: Some(tip), .. } | Request::SignedBatch { tip, .. } = request {
            promote_connection(&mut self.promotion).await;
            source.load_prover(&tip).map_err(RespondError::Read)?;
        }
        let Some(requests) = self.responder.unpack_request(&source, request)? else {
            self.request_count += 1;
            self.server.metrics.record_events(Event::UnknownTip, 1);
            return Ok(encode_responses(&[build_unknown_tip(&source)])?);
        };
        self.queued_requests = requests.iter().map(encode).collect();
        self.answer_queued_requests(&source).await
    }

    async fn relay_request(&self, subject: Subject, request: &RelayRequest) -> Result<Response, CloseReason> {
        let limit = if subject == Subject::Claim { MAXIMUM_RELAYED_PEERS } else { MAXIMUM_MONITOR_COUNT };
        if request.peers.len() > limit {
            return Err(CloseReason::RelayedPeerCount { count: request.peers.len(), limit });
        }
        self.server
            .relay
            .fetch_response(self.source, subject, request.clone())
            .await
            .ok_or(CloseReason::RelayFull)
    }

    async fn answer_queued_requests(&mut self, source: &NodeSource) -> Result<Vec<Vec<u8>>, CloseReason> {
        let (mut messages, start_time) = (Vec::new(), Instant::now());
        while let Some(bytes) = self.queued_requests.pop_front() {
            let request = decode(&bytes)?;
            if self.promotion.is_some()
                && !matches!(request, Request::Claim | Request::Details | Request::SignedClaim { .. })
            {
                if let Request::Update { .. } = request {
                    messages
                        .extend(encode_responses(&self.responder.build_responses(source, &Request::Claim)?)?);
                    self.has_sent_update_claim = true;
                }
                if !messages.is_empty() {
                    self.queued_requests.push_front(bytes);
                    break;
                }
                promote_connection(&mut self.promotion).await;
            }
            let responses = match &request {
                // The earlier responses are written before the wait for other nodes.
                Request::Relay(_) | Request::Attest(_) if !messages.is_empty() => {
                    self.queued_requests.push_front(bytes);
                    break;
                }
                Request::Relay(request) => vec![self.relay_request(Subject::Claim, request).await?],
                Request::Attest(request) => vec![self.relay_request(Subject::Attestation, request).await?],
                Request::Complaint(complaint) => {
                    self.server.node.monitor().add_complaint(Sender::Connection(self.source), complaint);
                    self.server.relay.forward_complaint(complaint).await;
                    self.responder.build_responses(source, &Request::Details)?
                }
                request => self.responder.build_responses(source, request)?,
            };
            let sent_count = usize::from(std::mem::take(&mut self.has_sent_update_claim));
            messages.extend(encode_responses(&responses[sent_count..])?);
            self.server.metrics.record_request(&request, self.received_at.elapsed());
            self.request_count += 1;
            if self.request_count >= self.server.limits.request_count
                || messages.iter().map(Vec::len).sum::<usize>() >= WRITE_LENGTH
                || start_time.elapsed() >= JOB_DURATION
            {
                break;
            }
        }
        Ok(messages)
    }
}
