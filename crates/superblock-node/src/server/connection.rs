//! One client connection, from the handshake to the close.

use std::{collections::VecDeque, net::IpAddr, sync::Arc, time::Instant};

use superblock_chain::{Hash, Transaction, payload::MAXIMUM_TRANSACTION_BYTES};
use superblock_wire::{
    MAXIMUM_PEER_LIST_BYTES, RespondError, StreamResponder, TipSource, build_unknown_tip, encode_responses,
    message::{DecodeError, MAXIMUM_REQUEST_BYTES, Request, Response, SendRefusal, decode},
    transport::{ByteCounter, Connection, EncryptedRequest, MAXIMUM_MESSAGE_LENGTH, TransportError},
};
use tokio::{
    net::TcpStream,
    task::yield_now,
    time::{error::Elapsed, timeout},
};

use super::{
    Server,
    connection_table::{ConnectionSlot, get_source},
    handshake_queue::Permit,
    metrics::{Event, Refusal},
    source::{NodeSource, Tier},
};
use crate::pool::{Origin, SubmitError};

/// The responses to a batch are written together until they have this many bytes.
const WRITE_LENGTH: usize = 16 << 10;

/// Why a connection ended.
#[derive(Debug, thiserror::Error)]
enum CloseReason {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Respond(#[from] RespondError),
    #[error("the client was idle, read too slowly or reached the connection lifetime")]
    Timeout(#[from] Elapsed),
    #[error("a request waited too long in a queue")]
    Overload,
    #[error("the connection reached its limit of requests or response bytes")]
    Quota,
}

impl CloseReason {
    /// Returns `None` if the client ended the connection.
    fn to_refusal(&self) -> Option<Refusal> {
        Some(match self {
            Self::Transport(TransportError::Closed | TransportError::Io(_)) => return None,
            Self::Respond(RespondError::Read(superblock_chain::ReadError::Corrupt { .. })) => {
                Refusal::ReadError
            }
            Self::Transport(_) | Self::Decode(_) | Self::Respond(_) => Refusal::Invalid,
            Self::Timeout(_) => Refusal::Timeout,
            Self::Overload => Refusal::Overload,
            Self::Quota => Refusal::Quota,
        })
    }
}

pub(super) async fn serve(server: Arc<Server>, stream: TcpStream, mut slot: ConnectionSlot) {
    let Err(reason) = serve_connection(&server, stream, &mut slot).await else { return };
    if let CloseReason::Respond(RespondError::Read(error)) = &reason {
        server.node.report_read_error(error);
    }
    if let Some(refusal) = reason.to_refusal() {
        server.metrics.record_refusal(refusal);
        tracing::debug!(address = %slot.remote_address(), %reason, "closed a client connection");
    }
}

/// Returns `Ok` only after a hand-over to the peer network.
async fn serve_connection(
    server: &Arc<Server>,
    stream: TcpStream,
    slot: &mut ConnectionSlot,
) -> Result<(), CloseReason> {
    let limits = &server.limits;
    let reception = EncryptedRequest::receive(stream, MAXIMUM_REQUEST_BYTES, ByteCounter::default());
    let encrypted_request = timeout(limits.idle_timeout, reception).await??;
    let start_time = Instant::now();

    let acquisition = server.handshake_queue.acquire_permit(get_source(slot.remote_address()), start_time);
    let permit =
        timeout(limits.handshake_queue_timeout, acquisition).await.map_err(|_| CloseReason::Overload)?;
    // A busy runtime fires its timers late.
    if start_time.elapsed() >= limits.handshake_queue_timeout {
        return Err(CloseReason::Overload);
    }
    let (incoming, message) = encrypted_request.decrypt(&server.genesis_hash, &server.key_pair)?;
    let request = decode(&message)?;
    if request == Request::JoinPeerNetwork {
        drop(permit);
        let connection = timeout(limits.write_timeout, incoming.respond(&[[]])).await??;
        server.node.accept_peer(connection, slot.remote_address());
        return Ok(());
    }

    let mut session = Session {
        server,
        responder: StreamResponder::new(server.key_pair.signing_key()),
        queued_requests: VecDeque::new(),
        received_at: start_time,
        handshake_permit: Some(permit),
        request_count: 0,
    };
    let (mut connection, mut frames) = incoming.encrypt_responses(&session.answer_request(request).await?)?;
    session.handshake_permit = None;
    server.metrics.record_served_connection();
    let mut response_byte_count = 0;
    loop {
        response_byte_count += frames.len();
        server.metrics.record_response_bytes(frames.len());
        slot.record_activity(frames.len());
        timeout(limits.write_timeout, connection.writer.write_frames(&frames)).await??;
        drop(frames);
        slot.record_activity(0);
        if session.request_count >= limits.request_count
            || response_byte_count >= limits.response_byte_count
            || start_time.elapsed() >= limits.connection_lifetime
        {
            return Err(CloseReason::Quota);
        }
        let responses = session.answer_next(&mut connection, slot).await?;
        frames = connection.writer.encrypt_messages(&responses)?;
    }
}

/// The requests of one connection.
struct Session<'a> {
    server: &'a Arc<Server>,
    /// Answers for the selected tip, whatever the node publishes later.
    responder: StreamResponder,
    /// The unanswered requests of the last message.
    queued_requests: VecDeque<Request>,
    received_at: Instant,
    /// Held for the second key exchange, unless the first responses wait for a read pool.
    handshake_permit: Option<Permit<'a>>,
    request_count: usize,
}

impl Session<'_> {
    async fn answer_next(
        &mut self,
        connection: &mut Connection,
        slot: &mut ConnectionSlot,
    ) -> Result<Vec<Vec<u8>>, CloseReason> {
        if !self.queued_requests.is_empty() {
            // Like a read, this lets other tasks run between the writes of one batch.
            yield_now().await;
            return self.answer_queued_requests(&NodeSource::load(self.server)).await;
        }
        let idle_timeout = self.server.limits.idle_timeout;
        let mut request =
            decode(&timeout(idle_timeout, connection.reader.read_message(MAXIMUM_REQUEST_BYTES)).await??)?;
        if request == Request::OfferPeerList {
            // The table bounds these buffers together with the unsent responses.
            slot.record_activity(MAXIMUM_PEER_LIST_BYTES);
            let bytes =
                timeout(idle_timeout, connection.reader.read_message(MAXIMUM_PEER_LIST_BYTES)).await??;
            let node = self.server.node.clone();
            if let Err(error) =
                self.run_job(Tier::Archive, move || node.peer_list().adopt_list(bytes)).await?
            {
                tracing::debug!(address = %slot.remote_address(), %error, "refused a peer list");
            }
            request = Request::Details;
        }
        self.received_at = Instant::now();
        if request == Request::OfferTransaction {
            // Any length is read, so that a transaction that is too long gets its refusal.
            slot.record_activity(MAXIMUM_MESSAGE_LENGTH);
            let bytes =
                timeout(idle_timeout, connection.reader.read_message(MAXIMUM_MESSAGE_LENGTH)).await??;
            let receipt =
                self.queue_transaction(Transaction(bytes), get_source(slot.remote_address())).await?;
            self.server.metrics.record_request(&request, self.received_at.elapsed());
            self.request_count += 1;
            return Ok(encode_responses(&[Response::Receipt(receipt)])?);
        }
        self.answer_request(request).await
    }

    async fn queue_transaction(
        &mut self,
        transaction: Transaction,
        source: IpAddr,
    ) -> Result<Result<Hash, SendRefusal>, CloseReason> {
        let size_refusal = SendRefusal::Size { maximum_byte_count: MAXIMUM_TRANSACTION_BYTES as u32 };
        let node = self.server.node.clone();
        match self
            .run_job(Tier::Archive, move || node.queue_transaction(transaction, Origin::Wallet(source)))
            .await?
        {
            Ok(id) => Ok(Ok(id)),
            Err(SubmitError::Invalid(_)) => Ok(Err(size_refusal)),
            Err(SubmitError::PoolFull { .. }) => Ok(Err(SendRefusal::PoolFull)),
            Err(SubmitError::Read(error)) => Err(RespondError::Read(error).into()),
        }
    }

    /// Returns the first responses to `request`, and queues the rest of a batch.
    async fn answer_request(&mut self, request: Request) -> Result<Vec<Vec<u8>>, CloseReason> {
        let source = NodeSource::load(self.server);
        if let Request::Batch { tip: Some(tip), .. } = request
            && source.find_prover(&tip).is_none()
        {
            let source = source.clone();
            self.run_job(Tier::Recent, move || source.load_prover(&tip))
                .await?
                .map_err(RespondError::Read)?;
        }
        let Some(requests) = self.responder.unpack_request(&source, request)? else {
            self.request_count += 1;
            self.server.metrics.record_events(Event::UnknownTip, 1);
            return Ok(encode_responses(&[build_unknown_tip(&source)])?);
        };
        self.queued_requests = requests.into();
        self.answer_queued_requests(&source).await
    }

    async fn answer_queued_requests(&mut self, source: &NodeSource) -> Result<Vec<Vec<u8>>, CloseReason> {
        let mut messages = Vec::new();
        while let Some(request) = self.queued_requests.pop_front() {
            messages.extend(self.build_responses(source, &request).await?);
            self.server.metrics.record_request(&request, self.received_at.elapsed());
            self.request_count += 1;
            if self.request_count >= self.server.limits.request_count
                || messages.iter().map(Vec::len).sum::<usize>() >= WRITE_LENGTH
            {
                break;
            }
        }
        Ok(messages)
    }

    async fn build_responses(
        &mut self,
        source: &NodeSource,
        request: &Request,
    ) -> Result<Vec<Vec<u8>>, CloseReason> {
        let tip_height = self.responder.get_prover(source).tip().height;
        let tier = match *request {
            Request::Opening(_) | Request::Inclusion { .. } => Tier::Archive,
            Request::Update { stored_height } | Request::Ancestry { stored_height } => {
                Tier::from_height(stored_height, tip_height)
            }
            _ => return Ok(encode_responses(&self.responder.build_responses(source, request)?)?),
        };
        let (mut responder, source, request) = (self.responder.clone(), source.clone(), request.clone());
        Ok(self
            .run_job(tier, move || encode_responses(&responder.build_responses(&source, &request)?))
            .await??)
    }

    async fn run_job<T: Send + 'static>(
        &mut self,
        tier: Tier,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, CloseReason> {
        self.handshake_permit = None;
        let read_pool = &self.server.get_resources(tier).read_pool;
        let reservation = timeout(self.server.limits.read_queue_timeout, read_pool.reserve_thread());
        Ok(read_pool.run_job(reservation.await.map_err(|_| CloseReason::Overload)?, job).await)
    }
}
