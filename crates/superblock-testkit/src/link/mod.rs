//! Slow and unreliable links, emulated in user space on top of real TCP connections.
//!
//! A [`Link`] is one client's access link. It shapes connections of this process, and a
//! [`LinkProxy`] applies it to those of another process. Only received data is shaped, by a whole
//! round trip, which gives both ends the same intervals between messages as a symmetric delay.

mod proxy;
mod stream;

use std::{io, sync::Arc, time::Duration};

use parking_lot::Mutex;
pub use proxy::LinkProxy;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use serde::Deserialize;
pub use stream::ShapedStream;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep},
};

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

/// The properties of a link. The default changes nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkProfile {
    /// The round-trip time.
    #[serde(with = "humantime_serde")]
    pub round_trip: Duration,
    /// The upper bound of a uniformly random addition to each round trip.
    #[serde(with = "humantime_serde")]
    pub jitter: Duration,
    /// The download rate that all connections of the link share; unlimited if `None`.
    pub kilobits_per_second: Option<std::num::NonZeroU64>,
    /// The probability that a packet is lost and arrives after a retransmission timeout.
    pub loss: f64,
    /// The probability that a connection is reset within its first 16 KiB.
    pub reset_probability: f64,
}

#[derive(Debug)]
struct LinkState {
    random: Pcg64Mcg,
    /// The end of the last scheduled transmission.
    busy_until: Instant,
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
        let state = LinkState { random: Pcg64Mcg::seed_from_u64(seed), busy_until: Instant::now() };
        Self { profile, state: Arc::new(Mutex::new(state)) }
    }

    /// Runs `dial` to a peer whose round trip is `extra_delay` longer than the link's.
    pub async fn connect(
        &self,
        dial: impl Future<Output = io::Result<TcpStream>>,
        extra_delay: Duration,
    ) -> io::Result<ShapedStream> {
        let delay = self.draw_delay(2, INITIAL_RETRANSMISSION_TIMEOUT) + extra_delay;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Ok(ShapedStream::new(dial.await?, self.clone(), extra_delay))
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
        let rate = self.profile.kilobits_per_second;
        let duration = Duration::from_nanos(rate.map_or(0, |rate| byte_count as u64 * 8_000_000 / rate));
        let mut state = self.state.lock();
        state.busy_until = state.busy_until.max(Instant::now()) + duration;
        (state.busy_until, state.busy_until + delay)
    }

    /// Returns how many bytes a connection transmits before the next one has its turn: a packet,
    /// or 2 ms of a faster link.
    fn get_quantum(&self) -> usize {
        self.profile.kilobits_per_second.map_or(usize::MAX, |rate| PACKET_BYTES.max(rate.get() as usize / 4))
    }
}
