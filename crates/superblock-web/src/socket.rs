//! A WebSocket as a byte stream.

use std::{
    collections::VecDeque,
    future::poll_fn,
    io::{self, Read},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    task::{Context, Poll, Waker},
};

use send_wrapper::SendWrapper;
use superblock_wire::MAXIMUM_WEBSOCKET_MESSAGE_BYTES;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use wasm_bindgen::closure::Closure;

use crate::host::{Socket, SocketListener, describe_error};

/// A browser has no backpressure. Only an entry that sends without a request can fill this.
const MAXIMUM_BUFFERED_BYTES: usize = 1 << 20;

#[derive(Default)]
struct Inbox {
    is_open: bool,
    bytes: VecDeque<u8>,
    /// Why the socket has ended.
    end_cause: Option<String>,
    waker: Option<Waker>,
}

impl Inbox {
    fn handle_event(&mut self, bytes: Vec<u8>, end_cause: Option<String>) {
        if self.end_cause.is_some() {
            return;
        }
        self.is_open |= end_cause.is_none();
        if bytes.len() > MAXIMUM_WEBSOCKET_MESSAGE_BYTES {
            self.end_cause = Some(format!(
                "a WebSocket message of {} bytes exceeds the limit of {MAXIMUM_WEBSOCKET_MESSAGE_BYTES} bytes",
                bytes.len()
            ));
        } else if self.bytes.len() + bytes.len() > MAXIMUM_BUFFERED_BYTES {
            self.end_cause = Some(format!("the entry sent over {MAXIMUM_BUFFERED_BYTES} unrequested bytes"));
        } else {
            self.bytes.extend(bytes);
            self.end_cause = end_cause;
        }
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Returns the error of a socket that has ended, and otherwise waits for its next event.
    fn poll_end<T>(&mut self, context: &Context<'_>, kind: io::ErrorKind) -> Poll<io::Result<T>> {
        self.waker = Some(context.waker().clone());
        self.end_cause.clone().map_or(Poll::Pending, |cause| Poll::Ready(Err(io::Error::new(kind, cause))))
    }
}

/// Dropping it closes the socket.
pub(crate) struct SocketStream {
    socket: SendWrapper<(Socket, SocketListener)>,
    inbox: Arc<Mutex<Inbox>>,
}

impl SocketStream {
    /// A browser does not tell why a connect has failed, so each failure has the kind `HostUnreachable`.
    pub(crate) async fn connect(url: String) -> io::Result<Self> {
        let stream = Self::create_socket(&url)?;
        poll_fn(|context| match stream.lock_inbox() {
            inbox if inbox.is_open => Poll::Ready(Ok(())),
            mut inbox => inbox.poll_end(context, io::ErrorKind::HostUnreachable),
        })
        .await?;
        Ok(stream)
    }

    fn create_socket(url: &str) -> io::Result<Self> {
        let inbox = Arc::<Mutex<Inbox>>::default();
        let shared_inbox = inbox.clone();
        let listener = Closure::new(move |bytes, end_cause| {
            shared_inbox.lock().expect("a panic aborts").handle_event(bytes, end_cause)
        });
        let socket = Socket::new(url, &listener)
            .map_err(|error| io::Error::new(io::ErrorKind::HostUnreachable, describe_error(error)))?;
        Ok(Self { socket: SendWrapper::new((socket, listener)), inbox })
    }

    fn lock_inbox(&self) -> MutexGuard<'_, Inbox> {
        self.inbox.lock().expect("a panic aborts")
    }
}

impl Drop for SocketStream {
    fn drop(&mut self) {
        self.socket.0.close();
    }
}

impl AsyncRead for SocketStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut inbox = self.lock_inbox();
        if inbox.bytes.is_empty() {
            return inbox.poll_end(context, io::ErrorKind::ConnectionReset);
        }
        let byte_count = inbox.bytes.read(buffer.initialize_unfilled())?;
        buffer.advance(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for SocketStream {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        bytes.chunks(MAXIMUM_WEBSOCKET_MESSAGE_BYTES).for_each(|message| self.socket.0.send(message));
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
