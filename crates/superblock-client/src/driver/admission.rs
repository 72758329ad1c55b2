//! Asks one peer for admission before a returning phone's sync, while its TCP connection opens.
//!
//! A sync that overloaded nodes cannot complete then costs them a few probes, not 8 key exchanges.
//! Admission changes only the time at which the sync starts and the peer that sends the update,
//! never which peers are asked. Anything but an explicit "busy" starts the sync.

use std::time::Duration;

use superblock_wire::{
    PeerAddress,
    transport::{
        ByteCounter,
        datagram::{Admission, Probe},
    },
};
use tokio::time::{sleep, timeout};

use super::{
    connector::{Connector, FALLBACK_DELAY, PendingStream},
    datagram::{prefer_datagram, send_request},
};
use crate::DatagramExchange;

/// The wait for a peer that answers neither the probe nor the TCP connection.
const PROBE_TIMEOUT: Duration = Duration::from_millis(600);
/// The longest waits after the first "busy" replies. Hostile peers can send those too, so all 8
/// peers are probed within 10 s.
const FIRST_BACKOFFS_MS: [u64; 7] = [0, 600, 1000, 1400, 2000, 2400, 2600];
const LAST_BACKOFF: Duration = Duration::from_secs(12);
/// The backoffs shrink with a deadline below this, so that every peer is probed in its first half.
const NOMINAL_DEADLINE: Duration = Duration::from_secs(20);

/// The start of an admitted sync.
pub(super) struct Admitted {
    /// The index of the peer that was probed last.
    pub(super) peer: usize,
    /// The connection to that peer.
    pub(super) stream: PendingStream,
    /// How long a claim waits for its datagram before TCP is tried too.
    pub(super) fallback_delay: Duration,
}

/// Returns the wait after `busy_count` "busy" replies, for a `draw` that is uniform in 0 to 1.
fn compute_backoff(busy_count: usize, deadline: Duration, draw: f64) -> Duration {
    let backoff = FIRST_BACKOFFS_MS.get(busy_count - 1).map_or(LAST_BACKOFF, |ms| Duration::from_millis(*ms));
    backoff.mul_f64(deadline.div_duration_f64(NOMINAL_DEADLINE).min(1.0) * (2.0 + draw) / 3.0)
}

/// Probes `peers` in turn until one is not busy, and adds the round trips to `round_trip_count`.
pub(super) async fn wait_for_admission(
    connector: &Connector,
    exchange: &DatagramExchange,
    peers: &[PeerAddress],
    deadline: Duration,
    counter: &ByteCounter,
    round_trip_count: &mut usize,
) -> Admitted {
    let mut busy_count = 0;
    loop {
        let (peer, is_repeated) = (busy_count % peers.len(), busy_count > 0);
        let mut stream = connector.prepare_stream(&peers[peer]);
        let probe = Probe { is_repeated }.encode();
        let reply = send_request(exchange, &peers[peer], &probe, counter);
        // A repeated probe is probably refused, so it goes without a connection.
        let stream_delay = if is_repeated { PROBE_TIMEOUT } else { Duration::ZERO };
        let result = timeout(PROBE_TIMEOUT, prefer_datagram(reply, &mut stream, stream_delay)).await;
        *round_trip_count += 1;
        let fallback_delay = match result {
            Ok(Some(Ok(reply))) if Admission::decode(&reply) == Some(Admission::Busy) => {
                drop(stream);
                busy_count += 1;
                sleep(compute_backoff(busy_count, deadline, rand::random())).await;
                continue;
            }
            // TCP works where the probe did not, so the phone's network may block UDP.
            Ok(None) if stream.is_open() => Duration::ZERO,
            _ => FALLBACK_DELAY,
        };
        *round_trip_count += usize::from(is_repeated);
        return Admitted { peer, stream, fallback_delay };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seven_busy_peers_take_at_most_ten_seconds_and_half_of_the_deadline() {
        for (deadline_seconds, expected_ms) in [(45, 10_000), (20, 10_000), (4, 2000)] {
            let deadline = Duration::from_secs(deadline_seconds);
            let total: Duration = (1..=7).map(|busy_count| compute_backoff(busy_count, deadline, 1.0)).sum();
            assert_eq!((total.as_secs_f64() * 1e3).round() as u64, expected_ms);
        }
    }
}
