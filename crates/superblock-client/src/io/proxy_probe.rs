//! Greets the SOCKS5 proxy periodically. One that hangs after a CONNECT looks like a silent peer, while its open tunnels
//! can still answer control requests. The greeting involves no peer, so no peer can delay it.

use std::{
    io, mem,
    net::SocketAddr,
    task::{Context, Poll},
    time::Duration,
};

use futures_util::{FutureExt, future::BoxFuture};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use super::dial::connect_to_proxy;

/// Version 5, with the two methods of a real connect: no authentication, or a password.
const GREETING: [u8; 4] = [5, 2, 0, 2];
/// With [`PROBE_TIMEOUT`], this is the longest undetected hang. A window behind a proxy has 20 s.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// The least time between two reports.
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct ProxyMonitor {
    probe: Option<BoxFuture<'static, io::Result<()>>>,
    /// Whether the last probe failed.
    is_unresponsive: bool,
    /// Whether that was so at any time since the last report.
    was_unresponsive: bool,
    next_report_time: Duration,
}

impl ProxyMonitor {
    /// Returns whether a report is due at the clock reading `now`, and `proxy` has been unresponsive since the last one.
    pub(super) fn poll_hang(&mut self, context: &mut Context<'_>, proxy: SocketAddr, now: Duration) -> bool {
        while let Poll::Ready(result) =
            self.probe.get_or_insert_with(|| Box::pin(probe_proxy(proxy))).poll_unpin(context)
        {
            (self.probe, self.is_unresponsive) = (None, result.is_err());
            self.was_unresponsive |= self.is_unresponsive;
        }
        if now < self.next_report_time {
            return false;
        }
        self.next_report_time = now + REPORT_INTERVAL;
        mem::replace(&mut self.was_unresponsive, self.is_unresponsive)
    }
}

async fn probe_proxy(proxy: SocketAddr) -> io::Result<()> {
    sleep(PROBE_INTERVAL).await;
    let exchange_greetings = async {
        let mut stream = connect_to_proxy(proxy).await?;
        stream.write_all(&GREETING).await?;
        stream.read_u16().await.map(drop)
    };
    timeout(PROBE_TIMEOUT, exchange_greetings).await?
}
