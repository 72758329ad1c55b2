//! The byte stream that the binary messages of a WebSocket form.

mod allowance;
mod tls;

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use futures_util::{SinkExt, StreamExt};
use superblock_wire::{EntryAddress, MAXIMUM_WEBSOCKET_MESSAGE_BYTES};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_tungstenite::{
    WebSocketStream, client_async_with_config,
    tungstenite::{
        Bytes, Message,
        protocol::{Role, WebSocketConfig},
    },
};

use self::allowance::{LimitedReader, ReadAllowance};
pub use self::tls::find_certificate_defect;

/// A byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// It buffers about one message in each direction, so a node's connection table still counts nearly all unsent bytes.
pub struct MessageStream<S> {
    socket: Box<WebSocketStream<S>>,
    /// The rest of the last message.
    unread_bytes: Bytes,
    /// Set for a client.
    allowance: Option<ReadAllowance>,
}

fn build_config(read_buffer_bytes: usize) -> WebSocketConfig {
    WebSocketConfig::default()
        .read_buffer_size(read_buffer_bytes)
        .write_buffer_size(0)
        .max_write_buffer_size(4 * MAXIMUM_WEBSOCKET_MESSAGE_BYTES)
        .max_message_size(Some(MAXIMUM_WEBSOCKET_MESSAGE_BYTES))
        .max_frame_size(Some(MAXIMUM_WEBSOCKET_MESSAGE_BYTES))
}

/// Continues a server's `stream` after its upgrade, in reads of `read_buffer_bytes`. `received_bytes` have followed the HTTP request.
pub async fn accept_websocket<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    received_bytes: Vec<u8>,
    read_buffer_bytes: usize,
) -> MessageStream<S> {
    let config = Some(build_config(read_buffer_bytes));
    let socket = WebSocketStream::from_partially_read(stream, received_bytes, Role::Server, config).await;
    MessageStream { socket: Box::new(socket), unread_bytes: Bytes::new(), allowance: None }
}

/// Opens the WebSocket of `entry` on `stream`, a connection to its host. There is no timeout, and no redirect is followed.
///
/// With `wss://`, any certificate is accepted, so the caller must authenticate and encrypt what it sends.
pub async fn connect_websocket(stream: Box<dyn Stream>, entry: &EntryAddress) -> io::Result<Box<dyn Stream>> {
    let (allowance, url) = (ReadAllowance::default(), entry.format_endpoint());
    let mut stream: Box<dyn Stream> = Box::new(LimitedReader { stream, allowance: allowance.clone() });
    let create_error =
        |cause: &dyn std::error::Error| io::Error::other(format!("cannot open {url}: {cause}"));
    if entry.websocket.as_ref().is_some_and(|target| target.uses_tls) {
        stream =
            Box::new(tls::connect_tls(stream, &entry.node.host).await.map_err(|cause| create_error(&cause))?);
    }
    let config = Some(build_config(MAXIMUM_WEBSOCKET_MESSAGE_BYTES));
    let (socket, _) =
        client_async_with_config(&url, stream, config).await.map_err(|cause| create_error(&cause))?;
    Ok(Box::new(MessageStream {
        socket: Box::new(socket),
        unread_bytes: Bytes::new(),
        allowance: Some(allowance),
    }))
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for MessageStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread_bytes.is_empty() {
            match ready!(self.socket.poll_next_unpin(context)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) => {
                    self.allowance.iter().for_each(|allowance| allowance.add_payload(bytes.len()));
                    self.unread_bytes = bytes
                }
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

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for MessageStream<S> {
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
