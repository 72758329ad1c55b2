//! Records the traffic between one client and each peer, below the client's own code.

use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{ContactRecord, get_unix_micros};

struct Contact {
    record: ContactRecord,
    /// By stream, the time of its connect or first write since its last byte arrived.
    wait_starts_us: Vec<Option<u64>>,
}

impl Contact {
    fn end_wait(&mut self, stream: usize, time_us: u64) {
        let wait_us =
            self.wait_starts_us[stream].take().map_or(0, |start_us| time_us.saturating_sub(start_us));
        self.record.longest_wait_us = self.record.longest_wait_us.max(wait_us);
    }
}

/// The traffic of one sync. `peer` is an index into the load's address book. Clones share the log.
#[derive(Clone, Default)]
pub struct ContactLog(Arc<Mutex<BTreeMap<usize, Contact>>>);

impl ContactLog {
    fn update_contact<T>(&self, peer: usize, update: impl FnOnce(&mut Contact, u64) -> T) -> T {
        let time_us = get_unix_micros();
        let record = ContactRecord {
            peer,
            asked_us: time_us,
            answered_us: None,
            longest_wait_us: 0,
            has_failed: false,
        };
        update(self.0.lock().entry(peer).or_insert(Contact { record, wait_starts_us: Vec::new() }), time_us)
    }

    /// Records a datagram that the client sends, even if the link then loses it.
    pub fn record_request(&self, peer: usize) {
        self.update_contact(peer, |_, _| {});
    }

    /// Records a datagram that the link delivers to the client.
    pub fn record_reply(&self, peer: usize) {
        self.update_contact(peer, |contact, time_us| _ = contact.record.answered_us.get_or_insert(time_us));
    }

    /// Records a closed port, or a stream that the peer or the link ended.
    pub fn record_failure(&self, peer: usize) {
        self.update_contact(peer, |contact, _| contact.record.has_failed = true);
    }

    /// Runs `connect`, and returns its stream with every read and write recorded.
    pub async fn observe_stream<S>(
        &self,
        peer: usize,
        connect: impl Future<Output = io::Result<S>>,
    ) -> io::Result<ObservedStream<S>> {
        let stream = self.update_contact(peer, |contact, time_us| {
            contact.wait_starts_us.push(Some(time_us));
            contact.wait_starts_us.len() - 1
        });
        let timer = WaitTimer { log: self.clone(), peer, stream };
        Ok(ObservedStream { inner: connect.await.inspect_err(|_| self.record_failure(peer))?, timer })
    }

    /// Returns one record per asked peer. A wait that has not ended counts until `end_us`.
    pub fn list_contacts(&self, end_us: u64) -> Vec<ContactRecord> {
        let finish_contact = |contact: &mut Contact| {
            (0..contact.wait_starts_us.len()).for_each(|stream| contact.end_wait(stream, end_us));
            contact.record
        };
        self.0.lock().values_mut().map(finish_contact).collect()
    }
}

/// Measures how long one stream owes a reply. A peer owes nothing on a stream that the client dropped.
struct WaitTimer {
    log: ContactLog,
    peer: usize,
    stream: usize,
}

impl WaitTimer {
    fn begin_wait(&self) {
        self.log.update_contact(self.peer, |contact, time_us| {
            contact.wait_starts_us[self.stream].get_or_insert(time_us);
        });
    }

    fn end_wait(&self) {
        self.log.update_contact(self.peer, |contact, time_us| contact.end_wait(self.stream, time_us));
    }
}

impl Drop for WaitTimer {
    fn drop(&mut self) {
        self.end_wait();
    }
}

/// A stream whose traffic goes into a [`ContactLog`].
pub struct ObservedStream<S> {
    inner: S,
    timer: WaitTimer,
}

impl<S: AsyncRead + Unpin> AsyncRead for ObservedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let capacity = buffer.remaining();
        let result = ready!(Pin::new(&mut self.inner).poll_read(context, buffer));
        if buffer.remaining() < capacity {
            self.timer.log.record_reply(self.timer.peer);
            self.timer.end_wait();
        } else if capacity > 0 {
            self.timer.log.record_failure(self.timer.peer);
        }
        Poll::Ready(result)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ObservedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.timer.begin_wait();
        let result = ready!(Pin::new(&mut self.inner).poll_write(context, bytes));
        Poll::Ready(result.inspect_err(|_| self.timer.log.record_failure(self.timer.peer)))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn log_distinguishes_answered_unanswered_and_closed_streams() -> io::Result<()> {
        const HOUR_US: u64 = 3_600_000_000;
        let (log, mut open_streams) = (ContactLog::default(), Vec::new());
        for peer in 0..3 {
            let (client, mut server) = duplex(8);
            let mut stream = log.observe_stream(peer, async { Ok(client) }).await?;
            server.write_u8(1).await?;
            stream.read_u8().await?;
            match peer {
                0 => {}
                1 => stream.write_u8(2).await?,
                _ => {
                    server.shutdown().await?;
                    assert_eq!(stream.read(&mut [0]).await?, 0);
                }
            }
            open_streams.push((stream, server));
        }
        log.record_request(3);
        drop(log.observe_stream(3, async { Ok(duplex(8).0) }).await?);
        let summarize_contact = |contact: &ContactRecord| {
            (contact.answered_us.is_some(), contact.longest_wait_us >= HOUR_US, contact.has_failed)
        };
        assert_eq!(
            log.list_contacts(get_unix_micros() + HOUR_US).iter().map(summarize_contact).collect::<Vec<_>>(),
            [(true, false, false), (true, true, false), (true, false, true), (false, false, false)]
        );
        Ok(())
    }
}
