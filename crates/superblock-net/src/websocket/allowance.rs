//! Bounds the bytes that TLS and the WebSocket read without delivering any. Endless pings or empty records would otherwise
//! occupy a wallet's thread and link, unseen by its traffic budget.

use std::{
    io,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Stream;

/// Covers a certificate chain, the HTTP response and a partial TLS record.
const MAXIMUM_OVERHEAD_BYTES: i64 = 64 << 10;

/// The bytes that were read, less twice those that were delivered. Its clones share it.
#[derive(Clone, Default)]
pub(super) struct ReadAllowance(Arc<AtomicI64>);

impl ReadAllowance {
    pub(super) fn add_payload(&self, byte_count: usize) {
        self.0.fetch_sub(2 * byte_count as i64, Relaxed);
    }
}

pub(super) struct LimitedReader {
    pub(super) stream: Box<dyn Stream>,
    pub(super) allowance: ReadAllowance,
}

impl AsyncRead for LimitedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.allowance.0.load(Relaxed) > MAXIMUM_OVERHEAD_BYTES {
            let message = format!("the server sent over {MAXIMUM_OVERHEAD_BYTES} bytes that carry no data");
            return Poll::Ready(Err(io::Error::other(message)));
        }
        let filled_length = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        self.allowance.0.fetch_add((buffer.filled().len() - filled_length) as i64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LimitedReader {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
