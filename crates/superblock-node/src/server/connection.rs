//! One client connection, from the handshake to the close.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use rand::seq::IteratorRandom;
use superblock_wire::{
    RespondError,
    message::{
        DecodeError, FirstRequests, MAXIMUM_ADDRESS_COUNT, MAXIMUM_REQUEST_BYTES, Request, Response, decode,
        encode, shorten_hash,
    },
    respond,
    transport::{ByteCounter, Connection, EncryptedRequest, TransportError},
};
use tokio::{
    net::TcpStream,
    time::{error::Elapsed, timeout},
};

use super::{
    Server,
    connection_table::{ConnectionSlot, get_source},
    metrics::Refusal,
};
use crate::Snapshot;

/// Returning phones keep the history of this many recent blocks in the page cache.
const RECENT_BLOCK_COUNT: u64 = 1 << 16;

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
    #[error("the client resumed a tip that the node has not claimed recently")]
    UnknownTip,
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
            Self::UnknownTip => Refusal::UnknownTip,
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
    server: &Server,
    stream: TcpStream,
    slot: &mut ConnectionSlot,
) -> Result<(), CloseReason> {
    let limits = &server.limits;
    let reception = EncryptedRequest::receive(stream, MAXIMUM_REQUEST_BYTES, ByteCounter::default());
    let encrypted_request = timeout(limits.idle_timeout, reception).await??;
    let start_time = Instant::now();

    let admission = server.handshake_queue.acquire_permit(get_source(slot.remote_address()), start_time);
    let permit =
        timeout(limits.handshake_queue_timeout, admission).await.map_err(|_| CloseReason::Overload)?;
    // A busy runtime fires its timers late.
    if start_time.elapsed() >= limits.handshake_queue_timeout {
        return Err(CloseReason::Overload);
    }
    if !permit.is_above_source_limit() {
        server.admission.record_connection();
    }
    let (incoming, message) = encrypted_request.decrypt(&server.genesis_hash, &server.key_pair)?;
    let FirstRequests { resumed_tip, first: request, rest: queued_requests } =
        FirstRequests::decode(&message)?;
    if request == Request::JoinPeerNetwork && resumed_tip.is_none() {
        drop(permit);
        let connection = timeout(limits.write_timeout, incoming.respond(&[[]])).await??;
        server.node.accept_peer(connection, slot.remote_address());
        return Ok(());
    }

    let snapshot = match (resumed_tip, server.node.load_snapshot()) {
        (Some(tip), current) if tip != shorten_hash(&current.tip().hash) => {
            server.announced_snapshots.find_snapshot(&tip).ok_or(CloseReason::UnknownTip)?
        }
        (_, current) => current,
    };
    let permit = (!can_wait_for_disk(&snapshot, &request)).then_some(permit);
    let (connection, frames) =
        incoming.encrypt_responses(&build_responses(server, &snapshot, &request).await?)?;
    drop(permit);
    server.metrics.record_served_connection();
    server.metrics.record_request(&request, start_time.elapsed(), frames.len());

    let mut session = Session { server, snapshot, connection, queued_requests, slot, response_byte_count: 0 };
    session.write_frames(frames).await?;
    for _ in 1..limits.request_count {
        if session.response_byte_count >= limits.response_byte_count
            || start_time.elapsed() >= limits.connection_lifetime
        {
            break;
        }
        session.serve_request().await?;
    }
    Err(CloseReason::Quota)
}

/// A connection after its first request.
struct Session<'a> {
    server: &'a Server,
    /// Every response comes from this snapshot, whatever the node publishes later.
    snapshot: Arc<Snapshot>,
    connection: Connection,
    /// The unanswered requests of the handshake.
    queued_requests: VecDeque<Request>,
    slot: &'a mut ConnectionSlot,
    response_byte_count: usize,
}

impl Session<'_> {
    async fn receive_request(&mut self) -> Result<Request, CloseReason> {
        if let Some(request) = self.queued_requests.pop_front() {
            // Like a read, this lets other tasks run between the requests of one handshake.
            tokio::task::yield_now().await;
            return Ok(request);
        }
        let reception = self.connection.reader.read_message(MAXIMUM_REQUEST_BYTES);
        Ok(decode(&timeout(self.server.limits.idle_timeout, reception).await??)?)
    }

    async fn serve_request(&mut self) -> Result<(), CloseReason> {
        let request = self.receive_request().await?;
        let start_time = Instant::now();
        let responses = build_responses(self.server, &self.snapshot, &request).await?;
        let frames = self.connection.writer.encrypt_messages(&responses)?;
        drop(responses);
        self.server.metrics.record_request(&request, start_time.elapsed(), frames.len());
        self.write_frames(frames).await
    }

    async fn write_frames(&mut self, frames: Vec<u8>) -> Result<(), CloseReason> {
        self.response_byte_count += frames.len();
        self.slot.record_activity(frames.len());
        timeout(self.server.limits.write_timeout, self.connection.writer.write_frames(&frames)).await??;
        self.slot.record_activity(0);
        Ok(())
    }
}

fn can_wait_for_disk(snapshot: &Snapshot, request: &Request) -> bool {
    match request {
        Request::Opening(_) | Request::Inclusion { .. } => true,
        Request::Update { stored_height } | Request::Ancestry { stored_height } => {
            snapshot.tip().height.saturating_sub(*stored_height) > RECENT_BLOCK_COUNT
        }
        Request::Claim
        | Request::Proof { .. }
        | Request::Argument { .. }
        | Request::Addresses
        | Request::JoinPeerNetwork
        | Request::Resume { .. } => false,
    }
}

async fn build_responses(
    server: &Server,
    snapshot: &Arc<Snapshot>,
    request: &Request,
) -> Result<Vec<Vec<u8>>, CloseReason> {
    if *request == Request::Addresses {
        // Only outbound peers have proved their key at their address.
        let addresses = server.node.list_peers().into_iter().filter_map(|info| Some(info.peer?.to_string()));
        let sample = addresses.choose_multiple(&mut rand::rng(), MAXIMUM_ADDRESS_COUNT);
        return Ok(vec![encode(&Response::Addresses(sample))]);
    }
    if !can_wait_for_disk(snapshot, request) {
        return Ok(respond(snapshot.prover(), snapshot.is_ready(), request)?);
    }
    let reservation = timeout(server.limits.read_queue_timeout, server.read_pool.reserve_thread());
    let reservation = reservation.await.map_err(|_| CloseReason::Overload)?;
    let (snapshot, request) = (snapshot.clone(), request.clone());
    let job = move || respond(snapshot.prover(), snapshot.is_ready(), &request);
    Ok(server.read_pool.run_job(reservation, job).await?)
}
