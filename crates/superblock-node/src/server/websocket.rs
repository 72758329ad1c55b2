//! The byte stream that the binary messages of a WebSocket form.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures_util::{SinkExt, StreamExt};
use superblock_wire::MAXIMUM_WEBSOCKET_MESSAGE_BYTES;
use tokio::{
    io::{AsyncRead, AsyncWrite, Join, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::{
        Bytes, Message,
        protocol::{Role, WebSocketConfig},
    },
};

use super::connection::ClientStream;

/// The bytes of one read from the socket. It holds a usual request.
const READ_BUFFER_BYTES: usize = 1024;

/// Ends the scheduler's job between two reads. Pings and empty frames would otherwise prolong one job without limit.
struct YieldingReader {
    reader: OwnedReadHalf,
    has_read: bool,
}

impl AsyncRead for YieldingReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if std::mem::take(&mut self.has_read) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let result = Pin::new(&mut self.reader).poll_read(context, buffer);
        self.has_read = result.is_ready();
        result
    }
}

/// It buffers about one message in each direction, so the connection table still counts nearly all unsent bytes.
pub(super) struct MessageStream {
    socket: Box<WebSocketStream<Join<YieldingReader, OwnedWriteHalf>>>,
    /// The rest of the last message.
    unread_bytes: Bytes,
}

impl MessageStream {
    /// Continues `stream` after its upgrade. `received_bytes` have followed the HTTP request.
    pub(super) async fn open(stream: TcpStream, received_bytes: Vec<u8>) -> Self {
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(0)
            .max_write_buffer_size(4 * MAXIMUM_WEBSOCKET_MESSAGE_BYTES)
            .max_message_size(Some(MAXIMUM_WEBSOCKET_MESSAGE_BYTES))
            .max_frame_size(Some(MAXIMUM_WEBSOCKET_MESSAGE_BYTES));
        let (reader, writer) = stream.into_split();
        let stream = tokio::io::join(YieldingReader { reader, has_read: false }, writer);
        let socket = WebSocketStream::from_partially_read(stream, received_bytes, Role::Server, Some(config));
        Self { socket: Box::new(socket.await), unread_bytes: Bytes::new() }
    }
}

impl ClientStream for MessageStream {}

impl AsyncRead for MessageStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread_bytes.is_empty() {
            match ready!(self.socket.poll_next_unpin(context)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) => self.unread_bytes = bytes,
                Some(Message::Text(_)) => {
                    return Poll::Ready(Err(io::Error::other(
                        "received a text message, expected a binary one",
                    )));
                }
                // The next poll answers a ping or a close.
                Some(_) => {}
                None => return Poll::Ready(Ok(())),
            }
        }
        let length = buffer.remaining().min(self.unread_bytes.len());
        buffer.put_slice(&self.unread_bytes.split_to(length));
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MessageStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.as_mut().poll_flush(context))?;
        let length = bytes.len().min(MAXIMUM_WEBSOCKET_MESSAGE_BYTES);
        let result = self.socket.start_send_unpin(Message::binary(bytes[..length].to_vec()));
        Poll::Ready(result.map(|()| length).map_err(io::Error::other))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_flush_unpin(context).map_err(io::Error::other)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.socket.poll_close_unpin(context).map_err(io::Error::other)
    }
}
