//! Slow and unreliable links, emulated in user space on top of real sockets.
//!
//! A [`Link`] is one client's access link. It shapes connections of this process, and a
//! [`LinkProxy`] applies it to those of another process. Only received data is shaped, by a whole
//! round trip, which gives both ends the same intervals between messages as a symmetric delay.

mod datagram;
mod forwarder;
mod proxy;
mod stream;

use std::{io, sync::Arc, time::Duration};

pub(crate) use forwarder::DatagramForwarder;
use parking_lot::Mutex;
pub use proxy::LinkProxy;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::Deserialize;
pub use stream::ShapedStream;
use superblock_client::{
    DatagramSocket, Dialer, Environment, Stream,
    io::{UdpSockets, dial_tcp},
};
use superblock_node::duration::deserialize_duration;
use superblock_wire::PeerAddress;
use tokio::time::{Instant, sleep};

use self::datagram::ShapedSocket;

/// The TCP payload of an Ethernet frame.
const PACKET_BYTES: usize = 1448;
/// TCP's timeout for a lost SYN or SYN-ACK. It doubles with each loss.
const INITIAL_RETRANSMISSION_TIMEOUT: Duration = Duration::from_secs(1);
/// Linux's lower limit on the retransmission timeout, beyond the round trip.
const MINIMUM_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The number of retransmissions after which a packet arrives.
const MAXIMUM_RETRANSMISSIONS: u32 = 6;
/// A reset connection delivers `2^x - 1` bytes first, with `x` uniform below this value.
const RESET_OFFSET_BITS: f64 = 14.0;

/// Returns a peer's addition to the round trip.
type GetExtraDelay = Arc<dyn Fn(&PeerAddress) -> Duration + Send + Sync>;

/// The properties of a link. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    /// The round-trip time.
    #[serde(deserialize_with = "deserialize_duration")]
    pub round_trip: Duration,
    /// The upper bound of a uniformly random addition to each round trip.
    #[serde(deserialize_with = "deserialize_duration")]
    pub jitter: Duration,
    /// The download rate that all connections of the link share; unlimited if `None`.
    pub kilobits_per_second: Option<std::num::NonZeroU64>,
    /// The probability that a packet is lost. One of a stream arrives after a retransmission timeout.
    pub loss: f64,
    /// The probability that a connection is reset within its first 16 KiB.
    pub reset_probability: f64,
    /// Whether the link drops every datagram.
    pub blocks_udp: bool,
}

#[derive(Debug)]
struct LinkState {
    random: Pcg64Mcg,
    /// The end of the last scheduled transmission.
    busy_until: Instant,
    scheduled_byte_count: usize,
}

/// One access link. Clones share its bandwidth and its random generator.
#[derive(Clone, Debug)]
pub struct Link {
    profile: LinkProfile,
    state: Arc<Mutex<LinkState>>,
}

impl Link {
    /// Returns an idle link.
    pub fn new(profile: LinkProfile, seed: u64) -> Self {
        let state = LinkState {
            random: Pcg64Mcg::seed_from_u64(seed),
            busy_until: Instant::now(),
            scheduled_byte_count: 0,
        };
        Self { profile, state: Arc::new(Mutex::new(state)) }
    }

    /// Returns the bytes that this link's streams have transmitted or queued, in both directions.
    pub fn count_stream_bytes(&self) -> usize {
        self.state.lock().scheduled_byte_count
    }

    /// Runs `dial` to a peer whose round trip is `extra_delay` longer than the link's.
    pub async fn connect<S: Stream>(
        &self,
        dial: impl Future<Output = io::Result<S>>,
        extra_delay: Duration,
    ) -> io::Result<ShapedStream<S>> {
        let delay = self.draw_delay(2, INITIAL_RETRANSMISSION_TIMEOUT) + extra_delay;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok(ShapedStream::new(dial.await?, self.clone(), extra_delay))
    }

    /// Returns an environment whose streams and datagrams cross this link. `get_extra_delay` gives
    /// each peer's addition to the round trip.
    pub fn create_environment(
        &self,
        direct: &Environment,
        get_extra_delay: impl Fn(&PeerAddress) -> Duration + Send + Sync + 'static,
    ) -> Environment {
        let get_extra_delay: GetExtraDelay = Arc::new(get_extra_delay);
        let stream_context = Arc::new((self.clone(), direct.clone(), get_extra_delay));
        let datagram_context = stream_context.clone();
        let dialer: Dialer = Arc::new(move |peer| {
            let (context, peer) = (stream_context.clone(), peer.clone());
            Box::pin(async move {
                let (link, direct, get_extra_delay) = &*context;
                let dial = async {
                    match &direct.dialer {
                        Some(dialer) => dialer(&peer).await,
                        None => Ok(Box::new(dial_tcp(direct, &peer).await?) as Box<dyn Stream>),
                    }
                };
                let stream = link.connect(dial, get_extra_delay(&peer)).await?;
                Ok(Box::new(stream) as Box<dyn Stream>)
            })
        });
        let create_socket = move || -> Box<dyn DatagramSocket> {
            let (link, direct, get_extra_delay) = &*datagram_context;
            let create_inner = direct.datagram_socket.as_ref();
            let inner = create_inner.map_or_else(|| Box::<UdpSockets>::default() as _, |create| create());
            Box::new(ShapedSocket::new(inner, link.clone(), get_extra_delay.clone()))
        };
        Environment { dialer: Some(dialer), datagram_socket: Some(Arc::new(create_socket)), ..direct.clone() }
    }

    fn draw_loss(&self) -> bool {
        self.state.lock().random.random::<f64>() < self.profile.loss
    }

    /// Returns a round trip with its jitter and the retransmissions of `packet_count` packets.
    fn draw_delay(&self, packet_count: usize, timeout: Duration) -> Duration {
        let random = &mut self.state.lock().random;
        let mut draw_losses = || {
            (0..MAXIMUM_RETRANSMISSIONS).take_while(|_| random.random::<f64>() < self.profile.loss).count()
        };
        let loss_count = (0..packet_count).map(|_| draw_losses()).max().unwrap_or(0);
        self.profile.round_trip
            + self.profile.jitter.mul_f64(random.random())
            + timeout * ((1 << loss_count) - 1)
    }

    /// Returns the number of bytes after which a new connection is reset.
    fn draw_reset_offset(&self) -> Option<usize> {
        let random = &mut self.state.lock().random;
        let is_reset = random.random::<f64>() < self.profile.reset_probability;
        is_reset.then(|| random.random_range(0.0..RESET_OFFSET_BITS).exp2() as usize - 1)
    }

    /// Queues `byte_count` bytes and returns the end of their transmission and their arrival time.
    fn schedule_transmission(&self, byte_count: usize) -> (Instant, Instant) {
        let timeout = MINIMUM_RETRANSMISSION_TIMEOUT + self.profile.round_trip;
        let delay = self.draw_delay(byte_count.div_ceil(PACKET_BYTES), timeout);
        self.state.lock().scheduled_byte_count += byte_count;
        let end_time = self.occupy_link(byte_count);
        (end_time, end_time + delay)
    }

    /// Queues `byte_count` bytes and returns the end of their transmission.
    fn occupy_link(&self, byte_count: usize) -> Instant {
        let rate = self.profile.kilobits_per_second;
        let duration = Duration::from_nanos(rate.map_or(0, |rate| byte_count as u64 * 8_000_000 / rate));
        let mut state = self.state.lock();
        state.busy_until = state.busy_until.max(Instant::now()) + duration;
        state.busy_until
    }

    /// Returns how many bytes a connection transmits before the next one has its turn: a packet,
    /// or 2 ms of a faster link.
    fn get_quantum(&self) -> usize {
        self.profile.kilobits_per_second.map_or(usize::MAX, |rate| PACKET_BYTES.max(rate.get() as usize / 4))
    }
}
