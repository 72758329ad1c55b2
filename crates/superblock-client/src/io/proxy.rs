//! Detects that the SOCKS5 proxy has stopped working. Its greeting involves no peer, so no peer can delay it.

use std::{
    io, mem,
    net::SocketAddr,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use superblock_client_core::sync::Input;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{Event, Session, dial::connect_to_proxy};

/// Version 5, with the two methods of a real connect: no authentication, or a password.
const GREETING: [u8; 4] = [5, 2, 0, 2];
/// Version 5, the command CONNECT and a reserved byte.
const CONNECT_PREFIX: [u8; 3] = [5, 1, 0];
/// With [`GREETING_TIMEOUT`], this is the longest undetected hang. A window behind a proxy has 20 s.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A slower greeting restarts the timer. If each one did, a peer that refuses its connects would never time out.
const GREETING_TIMEOUT: Duration = Duration::from_secs(4);
/// The least time between two reports for one connection.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Whether a connect through the proxy has not sent its CONNECT yet. Clones share the value.
#[derive(Clone, Default)]
pub(super) struct GreetingFlag(Arc<AtomicBool>);

impl GreetingFlag {
    pub(super) fn set_pending(&self, is_pending: bool) {
        self.0.store(is_pending, Relaxed);
    }

    pub(super) fn is_pending(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// A stream to the proxy that clears `greeting` when the CONNECT is written. `tokio_socks` does not report that step.
pub(super) struct ProxyStream {
    pub(super) stream: TcpStream,
    pub(super) greeting: GreetingFlag,
}

impl AsyncRead for ProxyStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for ProxyStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut self.stream).poll_write(context, bytes);
        if matches!(poll, Poll::Ready(Ok(_))) && bytes.starts_with(&CONNECT_PREFIX) {
            self.greeting.set_pending(false);
        }
        poll
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Greets the proxy periodically, because one that hangs after a CONNECT looks like a silent peer.
#[derive(Default)]
pub(super) struct ProxyMonitor {
    probe: Option<BoxFuture<'static, io::Result<()>>>,
    /// Whether the last probe failed.
    is_unresponsive: bool,
    /// Whether that was so at any time since the last report.
    was_unresponsive: bool,
    next_report_time: Duration,
}

async fn probe_proxy(proxy: SocketAddr) -> io::Result<()> {
    sleep(PROBE_INTERVAL).await;
    let exchange_greetings = async {
        let mut stream = connect_to_proxy(proxy).await?;
        stream.write_all(&GREETING).await?;
        stream.read_u16().await.map(drop)
    };
    timeout(GREETING_TIMEOUT, exchange_greetings).await?
}

impl Session {
    /// Reports the connections whose requests the proxy holds back. Before the first answer, the call may refuse early.
    pub(super) fn check_proxy(&mut self, context: &mut Context<'_>) {
        let is_monitored = self.environment.dialer.is_none() && self.has_answer();
        let Some(proxy) = self.environment.socks5_proxy.filter(|_| is_monitored) else { return };
        let (monitor, now) = (&mut self.proxy, self.environment.clock.get_elapsed_time());
        while let Poll::Ready(result) =
            monitor.probe.get_or_insert_with(|| Box::pin(probe_proxy(proxy))).poll_unpin(context)
        {
            (monitor.probe, monitor.is_unresponsive) = (None, result.is_err());
            monitor.was_unresponsive |= monitor.is_unresponsive;
        }
        if now < monitor.next_report_time {
            return;
        }
        monitor.next_report_time = now + REPORT_INTERVAL;
        let was_unresponsive = mem::replace(&mut monitor.was_unresponsive, monitor.is_unresponsive);
        let unsent = self.connections.iter().filter(|(_, open)| {
            was_unresponsive || (open.greeting.is_pending() && now >= open.opened_at + GREETING_TIMEOUT)
        });
        self.events.extend(unsent.map(|(id, _)| Event::Other(Input::UnsentRequest(*id))));
    }
}
