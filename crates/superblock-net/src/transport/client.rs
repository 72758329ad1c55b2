//! One Noise connection, polled in place so that a sync needs no task per connection.

use std::{
    io, mem,
    pin::pin,
    task::{Context, Poll, ready},
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_chain::Hash;
use superblock_wire::PublicKey;
use tokio::io::{AsyncRead, AsyncWrite};

use super::{ByteCounter, Connection, MessageReader, MessageWriter, TransportError, connect};

type Operation<T> = BoxFuture<'static, Result<T, TransportError>>;

enum Phase<S> {
    Dialing(BoxFuture<'static, io::Result<S>>),
    /// The stream waits for the first request. It is `None` only while the handshake takes it.
    Connected(Option<S>),
    Handshaking(Operation<(Connection<S>, Vec<u8>)>),
    Established {
        reader: MessageReader<S>,
        /// `None` while `write` owns it.
        writer: Option<MessageWriter<S>>,
        write: Option<Operation<MessageWriter<S>>>,
    },
}

/// A connection from its connect on. Dropping it closes its stream.
pub struct ClientConnection<S> {
    phase: Phase<S>,
    genesis_hash: Hash,
    key: PublicKey,
    counter: ByteCounter,
    queued_requests: Vec<Vec<u8>>,
}

impl<S: AsyncRead + AsyncWrite + Send + 'static> ClientConnection<S> {
    /// Returns a connection to the owner of `key`. `stream` starts with the first poll.
    pub fn new(
        stream: BoxFuture<'static, io::Result<S>>,
        genesis_hash: Hash,
        key: PublicKey,
        counter: ByteCounter,
    ) -> Self {
        Self { phase: Phase::Dialing(stream), genesis_hash, key, counter, queued_requests: Vec::new() }
    }

    /// Returns whether its connect has not completed.
    pub fn is_dialing(&self) -> bool {
        matches!(self.phase, Phase::Dialing(_))
    }

    /// Queues `request` for the next poll. The first request is the handshake's payload, which has no
    /// forward secrecy. All others are sent after the handshake.
    pub fn queue_request(&mut self, request: Vec<u8>) {
        self.queued_requests.push(request);
    }

    /// Sends the queued requests and returns the next message, of at most `read_limit` bytes, or `None`
    /// when the connect completes. After an error the connection must be dropped.
    pub fn poll_message(
        &mut self,
        context: &mut Context<'_>,
        read_limit: usize,
    ) -> Poll<Result<Option<Vec<u8>>, TransportError>> {
        loop {
            match &mut self.phase {
                Phase::Dialing(stream) => {
                    self.phase = Phase::Connected(Some(ready!(stream.poll_unpin(context))?));
                    return Poll::Ready(Ok(None));
                }
                Phase::Connected(stream) => {
                    let Some(stream) = stream.take_if(|_| !self.queued_requests.is_empty()) else {
                        return Poll::Pending;
                    };
                    let (genesis_hash, key, counter) = (self.genesis_hash, self.key, self.counter.clone());
                    let request = self.queued_requests.remove(0);
                    self.phase = Phase::Handshaking(Box::pin(async move {
                        connect(stream, &genesis_hash, &key, &request, read_limit, counter).await
                    }));
                }
                Phase::Handshaking(handshake) => {
                    let (Connection { reader, writer }, response) = ready!(handshake.poll_unpin(context))?;
                    self.phase = Phase::Established { reader, writer: Some(writer), write: None };
                    return Poll::Ready(Ok(Some(response)));
                }
                Phase::Established { reader, writer, write } => {
                    if let Some(mut writer) = writer.take_if(|_| !self.queued_requests.is_empty()) {
                        let requests = mem::take(&mut self.queued_requests);
                        *write =
                            Some(Box::pin(
                                async move { writer.write_messages(&requests).await.map(|()| writer) },
                            ));
                    }
                    match write.as_mut().map(|write| write.poll_unpin(context)) {
                        Some(Poll::Ready(result)) => (*writer, *write) = (Some(result?), None),
                        // `read_message` is cancel safe, and the socket keeps the waker after the future is dropped.
                        _ => return pin!(reader.read_message(read_limit)).poll(context).map_ok(Some),
                    }
                }
            }
        }
    }
}
