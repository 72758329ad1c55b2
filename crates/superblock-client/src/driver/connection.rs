//! One connection to a peer, polled in place so that a sync needs no task per connection.
//!
//! A connection whose claim came in a datagram has no stream until its next request. The stream's
//! handshake then names the claimed tip, so the peer answers for it as if it had stayed connected.

use std::{
    pin::pin,
    task::{Context, Poll, ready},
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_wire::{
    PeerAddress, Response, decode,
    message::{ShortHash, encode_resumption, shorten_hash},
    transport::{ByteCounter, Connection, MessageReader, MessageWriter},
};

use tokio::time::Instant;

use super::connector::{BoxedStream, Connector, PendingStream, TransportResult};
use crate::{DatagramExchange, decision::ConnectionId};

/// An authenticated message.
pub(super) struct Message {
    pub(super) bytes: Vec<u8>,
    pub(super) is_datagram: bool,
}

enum Phase {
    /// Resolves to the next phase and the first response.
    Connecting(BoxFuture<'static, TransportResult<(Phase, Vec<u8>)>>),
    Claimed {
        tip: ShortHash,
        /// A stream that was started in advance.
        stream: Option<PendingStream>,
    },
    Established {
        reader: MessageReader<BoxedStream>,
        /// `None` while `write` owns it.
        writer: Option<MessageWriter<BoxedStream>>,
        write: Option<BoxFuture<'static, TransportResult<MessageWriter<BoxedStream>>>>,
    },
}

/// Returns the tip of a claim. The sync closes a connection whose first response is none.
fn find_claimed_tip(message: &[u8]) -> ShortHash {
    match decode(message) {
        Ok(Response::Claim(claim)) => shorten_hash(&claim.tip.compute_hash()),
        _ => ShortHash::default(),
    }
}

/// What the futures of one connection own.
#[derive(Clone)]
struct Endpoint {
    connector: Connector,
    address: PeerAddress,
    counter: ByteCounter,
}

impl Endpoint {
    /// `early_stream` is kept for later requests if a datagram brings the response.
    fn connect(
        &self,
        request: Vec<u8>,
        read_limit: usize,
        early_stream: Option<PendingStream>,
        exchange: Option<(DatagramExchange, Instant)>,
    ) -> Phase {
        let Self { connector, address, counter } = self.clone();
        Phase::Connecting(Box::pin(async move {
            let is_early = early_stream.is_some();
            let mut stream = early_stream.unwrap_or_else(|| connector.prepare_stream(&address));
            if let Some((exchange, fallback_time)) = exchange
                && let Some(claim) = connector
                    .request_claim(&exchange, &address, &mut stream, is_early, fallback_time, &counter)
                    .await
            {
                let stream = is_early.then_some(stream);
                return Ok((Phase::Claimed { tip: find_claimed_tip(&claim), stream }, claim));
            }
            let handshake =
                Box::pin(connector.run_handshake(stream, &address, &request, read_limit, counter));
            let (Connection { reader, writer }, response) = handshake.await?;
            Ok((Phase::Established { reader, writer: Some(writer), write: None }, response))
        }))
    }
}

/// A connection from its first request on. Dropping it closes its sockets.
pub(super) struct PeerConnection {
    pub(super) id: ConnectionId,
    endpoint: Endpoint,
    phase: Phase,
    queued_requests: Vec<Vec<u8>>,
    /// The received bytes that [`Self::take_new_byte_count`] has returned.
    reported_byte_count: u64,
}

impl PeerConnection {
    /// Starts a connection whose first response has at most `read_limit` bytes. With an `exchange`,
    /// `request` must be for the claim, and TCP is tried too from the given time on.
    pub(super) fn open(
        id: ConnectionId,
        connector: &Connector,
        address: &PeerAddress,
        request: Vec<u8>,
        read_limit: usize,
        early_stream: Option<PendingStream>,
        exchange: Option<(DatagramExchange, Instant)>,
    ) -> Self {
        let endpoint = Endpoint {
            connector: connector.clone(),
            address: address.clone(),
            counter: ByteCounter::default(),
        };
        let phase = endpoint.connect(request, read_limit, early_stream, exchange);
        Self { id, endpoint, phase, queued_requests: Vec::new(), reported_byte_count: 0 }
    }

    /// Starts the TCP handshake of a connection that has no stream yet.
    pub(super) fn prepare_stream(&mut self) {
        if let Phase::Claimed { stream: stream @ None, .. } = &mut self.phase {
            *stream = Some(self.endpoint.connector.prepare_stream(&self.endpoint.address));
        }
    }

    /// Queues `request`. The next poll sends all queued requests in one write.
    pub(super) fn queue_request(&mut self, request: Vec<u8>) {
        self.queued_requests.push(request);
    }

    /// Returns whether a request would be sent after the handshake, and so with forward secrecy.
    pub(super) fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established { .. })
    }

    /// Returns the bytes sent and received, the handshake included.
    pub(super) fn count_bytes(&self) -> u64 {
        self.endpoint.counter.count_bytes()
    }

    /// Returns the bytes received since the last call, parts of a message included.
    pub(super) fn take_new_byte_count(&mut self) -> usize {
        let byte_count = self.endpoint.counter.received_byte_count();
        (byte_count - std::mem::replace(&mut self.reported_byte_count, byte_count)) as usize
    }

    /// Sends the queued requests and returns the next message, of at most `read_limit` bytes. After
    /// an error the connection must be dropped.
    pub(super) fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        read_limit: usize,
    ) -> Poll<TransportResult<Message>> {
        match &mut self.phase {
            Phase::Connecting(first_response) => {
                let (phase, bytes) = ready!(first_response.poll_unpin(context))?;
                self.phase = phase;
                Poll::Ready(Ok(Message { bytes, is_datagram: !self.is_established() }))
            }
            Phase::Claimed { stream, .. } if self.queued_requests.is_empty() => {
                stream.iter_mut().for_each(|stream| stream.poll_progress(context));
                Poll::Pending
            }
            Phase::Claimed { tip, stream } => {
                let request = encode_resumption(*tip, &mut self.queued_requests);
                self.phase = self.endpoint.connect(request, read_limit, stream.take(), None);
                self.poll_message(context, read_limit)
            }
            Phase::Established { reader, writer, write } => {
                loop {
                    if let Some(mut writer) = writer.take_if(|_| !self.queued_requests.is_empty()) {
                        let requests = std::mem::take(&mut self.queued_requests);
                        *write =
                            Some(Box::pin(
                                async move { writer.write_messages(&requests).await.map(|()| writer) },
                            ));
                    }
                    let Some(Poll::Ready(result)) = write.as_mut().map(|write| write.poll_unpin(context))
                    else {
                        break;
                    };
                    (*writer, *write) = (Some(result?), None);
                }
                // `read_message` is cancel safe, and the socket keeps the waker after the future is dropped.
                pin!(reader.read_message(read_limit))
                    .poll(context)
                    .map_ok(|bytes| Message { bytes, is_datagram: false })
            }
        }
    }
}
