//! One connection to a peer, polled in place so that a sync needs no task per connection.

use std::{
    pin::pin,
    task::{Context, Poll, ready},
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_chain::Hash;
use superblock_wire::{
    PeerAddress,
    transport::{self, ByteCounter, Connection, MessageReader, MessageWriter, TransportError},
};

use super::dial::dial_tcp;
use crate::{Environment, Stream, decision::ConnectionId};

pub(super) type TransportResult<T> = Result<T, TransportError>;
type BoxedStream = Box<dyn Stream>;

enum Phase {
    Connecting(BoxFuture<'static, TransportResult<(Connection<BoxedStream>, Vec<u8>)>>),
    Established {
        reader: MessageReader<BoxedStream>,
        /// `None` while `write` owns it.
        writer: Option<MessageWriter<BoxedStream>>,
        write: Option<BoxFuture<'static, TransportResult<MessageWriter<BoxedStream>>>>,
    },
}

/// A connection from its first request on. Dropping it closes the socket.
pub(super) struct PeerConnection {
    pub(super) id: ConnectionId,
    phase: Phase,
    queued_requests: Vec<Vec<u8>>,
    counter: ByteCounter,
    /// The received bytes that [`Self::take_new_byte_count`] has returned.
    reported_byte_count: u64,
}

/// What every connection of one sync shares.
#[derive(Clone)]
pub(super) struct Connector {
    pub(super) environment: Environment,
    pub(super) genesis_hash: Hash,
}

impl Connector {
    /// Starts a connection whose handshake carries `request` and accepts a response of at most
    /// `read_limit` bytes.
    pub(super) fn connect_peer(
        &self,
        id: ConnectionId,
        address: &PeerAddress,
        request: Vec<u8>,
        read_limit: usize,
    ) -> PeerConnection {
        let counter = ByteCounter::default();
        let (Self { environment, genesis_hash }, address, shared_counter) =
            (self.clone(), address.clone(), counter.clone());
        let phase = Phase::Connecting(Box::pin(async move {
            let stream: BoxedStream = match &environment.dialer {
                Some(dialer) => dialer(&address).await?,
                None => Box::new(dial_tcp(&environment, &address).await?),
            };
            transport::connect(stream, &genesis_hash, &address.key, &request, read_limit, shared_counter)
                .await
        }));
        PeerConnection { id, phase, queued_requests: Vec::new(), counter, reported_byte_count: 0 }
    }
}

impl PeerConnection {
    /// Queues `request`. The next poll sends all queued requests in one write.
    pub(super) fn queue_request(&mut self, request: Vec<u8>) {
        self.queued_requests.push(request);
    }

    /// Returns the bytes sent and received, the handshake included.
    pub(super) fn count_bytes(&self) -> u64 {
        self.counter.sent_byte_count() + self.counter.received_byte_count()
    }

    /// Returns the bytes received since the last call, parts of a message included.
    pub(super) fn take_new_byte_count(&mut self) -> usize {
        let byte_count = self.counter.received_byte_count();
        (byte_count - std::mem::replace(&mut self.reported_byte_count, byte_count)) as usize
    }

    /// Sends the queued requests and returns the next message, of at most `read_limit` bytes. After
    /// an error the connection must be dropped.
    pub(super) fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        read_limit: usize,
    ) -> Poll<TransportResult<Vec<u8>>> {
        match &mut self.phase {
            Phase::Connecting(handshake) => {
                let (Connection { reader, writer }, message) = ready!(handshake.poll_unpin(context))?;
                self.phase = Phase::Established { reader, writer: Some(writer), write: None };
                Poll::Ready(Ok(message))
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
                pin!(reader.read_message(read_limit)).poll(context)
            }
        }
    }
}
