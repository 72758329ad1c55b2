//! A stream whose received data passes through a [`Link`].

use std::{
    collections::VecDeque,
    io::{self, Cursor},
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::{Instant, Sleep, sleep},
};

use super::{Link, LinkProfile};

/// The most bytes in flight on one connection, like TCP's receive window.
const WINDOW_BYTES: usize = 4 << 20;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// A transmission is queued this long before the previous one ends, because timers tick in
/// milliseconds.
const TIMER_MARGIN: Duration = Duration::from_millis(2);

/// Delays, throttles and resets what is read from a stream. Writes pass unchanged.
#[derive(Debug)]
pub struct ShapedStream<S = TcpStream> {
    inner: S,
    link: Link,
    extra_delay: Duration,
    /// Data in flight with its arrival time. An empty chunk is the end of the stream.
    chunks: VecDeque<(Instant, io::Result<Cursor<Vec<u8>>>)>,
    in_flight_bytes: usize,
    bytes_until_reset: Option<usize>,
    /// When `inner` may be read again; `None` after its end or error.
    next_read_time: Option<Instant>,
    timer: Option<Pin<Box<Sleep>>>,
}

impl<S: AsyncRead + Unpin> ShapedStream<S> {
    /// Shapes `inner` with `link`, and delays its data by `extra_delay` more.
    pub fn new(inner: S, link: Link, extra_delay: Duration) -> Self {
        let (bytes_until_reset, next_read_time) = (link.draw_reset_offset(), Some(Instant::now()));
        let chunks = VecDeque::new();
        Self {
            inner,
            link,
            extra_delay,
            chunks,
            in_flight_bytes: 0,
            bytes_until_reset,
            next_read_time,
            timer: None,
        }
    }

    /// Moves one chunk from the inner stream onto the link.
    fn poll_transmit(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let mut storage = [MaybeUninit::uninit(); READ_BUFFER_BYTES];
        let limit =
            READ_BUFFER_BYTES.min(self.link.get_quantum()).min(self.bytes_until_reset.unwrap_or(usize::MAX));
        let mut buffer = ReadBuf::uninit(&mut storage[..limit]);
        let result = match limit {
            0 => Err(io::ErrorKind::ConnectionReset.into()),
            _ => ready!(Pin::new(&mut self.inner).poll_read(context, &mut buffer)),
        };
        let byte_count = buffer.filled().len();
        let (end_time, arrival_time) = self.link.schedule_transmission(byte_count);
        self.chunks.push_back((
            arrival_time + self.extra_delay,
            result.map(|()| Cursor::new(buffer.filled().to_vec())),
        ));
        self.in_flight_bytes += byte_count;
        self.bytes_until_reset = self.bytes_until_reset.map(|remaining| remaining - byte_count);
        self.next_read_time = (byte_count > 0).then(|| end_time - TIMER_MARGIN);
        Poll::Ready(())
    }

    fn get_next_read_time(&self) -> Option<Instant> {
        self.next_read_time.filter(|_| self.in_flight_bytes < WINDOW_BYTES)
    }

    /// Copies from the oldest chunk, which has arrived.
    fn deliver_chunk(&mut self, buffer: &mut ReadBuf<'_>) -> io::Result<()> {
        let Some((arrival_time, chunk)) = self.chunks.pop_front() else { return Ok(()) };
        let mut chunk = chunk?;
        let byte_count = io::Read::read(&mut chunk, buffer.initialize_unfilled())?;
        buffer.advance(byte_count);
        self.in_flight_bytes -= byte_count;
        if chunk.position() < chunk.get_ref().len() as u64 {
            self.chunks.push_front((arrival_time, Ok(chunk)));
        }
        Ok(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for ShapedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.link.profile == LinkProfile::default() && this.extra_delay.is_zero() {
            return Pin::new(&mut this.inner).poll_read(context, buffer);
        }
        loop {
            let now = Instant::now();
            while this.get_next_read_time().is_some_and(|time| time <= now)
                && this.poll_transmit(context).is_ready()
            {}
            let arrival_time = this.chunks.front().map(|(time, _)| *time);
            if arrival_time.map_or(this.next_read_time.is_none(), |time| time <= now) {
                return Poll::Ready(this.deliver_chunk(buffer));
            }
            let read_time = this.get_next_read_time().filter(|time| *time > now);
            let Some(wake_time) = arrival_time.into_iter().chain(read_time).min() else {
                return Poll::Pending;
            };
            let timer = this.timer.get_or_insert_with(|| Box::pin(sleep(Duration::ZERO)));
            if timer.deadline() != wake_time {
                timer.as_mut().reset(wake_time);
            }
            ready!(timer.as_mut().poll(context));
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for ShapedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.inner).poll_write(context, bytes)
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
    use tokio::io::AsyncReadExt;

    use super::*;

    /// Returns the virtual time that reading `byte_count` bytes takes, and the bytes.
    async fn read_through(link: &Link, extra_delay: Duration, byte_count: usize) -> io::Result<Duration> {
        let sent: Vec<u8> = (0..byte_count).map(|index| (index % 251) as u8).collect();
        let (start, mut received) = (Instant::now(), Vec::new());
        ShapedStream::new(sent.as_slice(), link.clone(), extra_delay).read_to_end(&mut received).await?;
        assert!(received == sent, "the link changed the data");
        Ok(start.elapsed())
    }

    fn create_link(profile: &str) -> Link {
        Link::new(toml::from_str(profile).unwrap(), 1)
    }

    #[tokio::test(start_paused = true)]
    async fn delay_is_the_round_trip_plus_the_transmission() {
        let link = create_link("round_trip = '400ms'\nkilobits_per_second = 400");
        let elapsed = read_through(&link, Duration::from_millis(100), 50_000).await.unwrap();
        assert!((1500..1510).contains(&elapsed.as_millis()), "{elapsed:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn connections_share_the_bandwidth_in_turns() {
        let link = create_link("kilobits_per_second = 400");
        let (large, small) = tokio::join!(
            read_through(&link, Duration::ZERO, 490_000),
            read_through(&link, Duration::ZERO, 10_000)
        );
        assert!((10_000..10_010).contains(&large.unwrap().as_millis()));
        assert!((380..480).contains(&small.unwrap().as_millis()));
    }

    #[tokio::test(start_paused = true)]
    async fn jitter_loss_and_resets_occur_at_their_rates() {
        let link = create_link("round_trip = '100ms'\njitter = '50ms'\nloss = 0.1\nreset_probability = 0.25");
        let (mut reset_count, mut delays) = (0, Vec::new());
        for _ in 0..1000 {
            reset_count += u32::from(read_through(&link, Duration::ZERO, 20_000).await.is_err());
            delays.extend(read_through(&link, Duration::ZERO, 1).await.map(|delay| delay.as_millis()));
        }
        assert!((200..300).contains(&reset_count), "{reset_count}");
        let loss_count = delays.iter().filter(|delay| **delay >= 400).count();
        assert!((60..140).contains(&loss_count), "{loss_count}");
        assert!(delays.iter().all(|delay| (100..=151).contains(delay) || *delay >= 400));
        assert!(
            delays.iter().any(|delay| *delay < 115) && delays.iter().any(|delay| (140..400).contains(delay))
        );
    }
}
