//! The WebSocket of one wallet.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
};

use superblock_net::websocket;
use tokio::{
    io::{AsyncRead, Join, ReadBuf},
    net::tcp::{OwnedReadHalf, OwnedWriteHalf},
};

use super::connection::ClientStream;

/// The bytes of one read from the socket. It holds a usual request.
const READ_BUFFER_BYTES: usize = 1024;

/// Ends the scheduler's job between two reads. Pings and empty frames would otherwise prolong one job without limit.
pub(super) struct YieldingReader {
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

pub(super) type MessageStream = websocket::MessageStream<Join<YieldingReader, OwnedWriteHalf>>;

impl ClientStream for MessageStream {}

/// Continues a connection after its upgrade. `received_bytes` have followed the HTTP request.
pub(super) async fn open_stream(
    reader: OwnedReadHalf,
    writer: OwnedWriteHalf,
    received_bytes: Vec<u8>,
) -> MessageStream {
    let stream = tokio::io::join(YieldingReader { reader, has_read: false }, writer);
    websocket::accept_websocket(stream, received_bytes, READ_BUFFER_BYTES).await
}
